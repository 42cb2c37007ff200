"""Layouts and loggers' files go in, and every value comes out under its own name, place, depth and time."""

import json
import random
import re
import shutil
from datetime import UTC, datetime, timedelta, timezone
from pathlib import Path

import pytest
import xarray

from frostline.analysis import load
from frostline.cli.logger_file import LoggerFile
from frostline.csv_files import rows_of, write_rows
from frostline.errors import UserError
from tests.support.bench import SIX
from tests.support.commands import frostline
from tests.support.desk import Desk
from tests.support.watch.watching import DEPTHS, PROBE, Watched

pytestmark = [pytest.mark.slow, pytest.mark.filterwarnings("ignore:GAP")]

Place = tuple[float, float]
Values = dict[tuple[datetime, float], float]  # °C by time and depth

ZONES = [UTC, *(timezone(timedelta(hours=hours)) for hours in (-9, -8, 1, 5.75, 13))]
SITES = [(10.75, 46.8), (-145.58, 65.41), (179.99, -78.0)]
OWN_IDS = {
    "from 1": lambda rng: [str(number) for number in rng.sample(range(1, 7), 6)],
    "from 1, and one in its own row": lambda rng: ["2", "1", *map(str, rng.sample(range(3, 7), 4))],
    "with gaps": lambda rng: [str(number) for number in rng.sample(range(10, 200), 6)],
    "in words": lambda rng: [f"HEF-{letter}" for letter in rng.sample("ABCDEF", 6)],
}


class Team:
    """A survey of six boreholes, and the team's own notes of what is true of it."""

    def __init__(self, folder: Path, patch: pytest.MonkeyPatch, ids: str = "in words", seed: int = 0) -> None:
        self.rng = random.Random(f"{ids} {seed}")
        self.folder = folder
        self.site = SITES[seed % len(SITES)]
        self.names: list[str] = OWN_IDS[ids](self.rng)
        self.places = [self.place(0, 0.02) for _ in self.names]
        self.values: dict[int, Values] = {}
        self.sheet = folder / "sheet.csv"
        rows = [(name, *place) for name, place in zip(self.names, self.places, strict=True)]
        write_rows(self.sheet, "id,longitude,latitude", rows)
        self.desk = Desk(folder, patch, ["--layout", self.sheet, *SIX[2:], *DEPTHS])
        self.layout = self.desk.survey.with_name("motes.csv")
        self.desk.provision()
        self.desk.start(*range(6))

    def place(self, least: float, most: float) -> Place:
        longitude, latitude = (degrees + self.rng.uniform(least, most) for degrees in self.site)
        return round((longitude + 180) % 360 - 180, 6), round(latitude, 6)

    def add(self, motes: int) -> None:
        """To the south-west of the others, which moves a layout's origin."""
        self.desk.provision("--add", motes)
        for mote in range(len(self.names), len(self.names) + motes):
            self.names.append(f"new-{mote}")
            self.places.append(self.place(-0.03, -0.01))
            with self.layout.open("a") as file:
                print(mote, "", "", "", self.names[mote], *self.places[mote], sep=",", file=file)
            self.desk.start(mote)

    def log(self, *motes: int) -> None:
        """Each is handed a file whose rows are in any order, and in any zone."""
        for mote in motes:
            values, rows = self.values.setdefault(mote, {}), []
            first = datetime(2026, self.rng.randint(1, 12), 1, minute=len(values), tzinfo=UTC)
            for time in (first + timedelta(hours=hour) for hour in self.rng.sample(range(3), 3)):
                profile = [round(self.rng.uniform(-20, 10), 3) for _ in PROBE.depths_m]
                values |= {(time, depth): one for depth, one in zip(PROBE.depths_m, profile, strict=True)}
                written = time.astimezone(self.rng.choice(ZONES)).isoformat()
                rows.append((written, *profile))
            write_rows(self.folder / "logger.csv", f"time,{DEPTHS[1]}", rows)
            LoggerFile(self.folder / "logger.csv", PROBE.depths_m).submit(self.desk.awake()[mote].offer)

    def shuffle(self, path: Path, without: int | None = None) -> None:
        header, *lines = path.read_text().splitlines()
        lines = [line for line in lines if not line.startswith(f"{without},")]
        path.write_text("\n".join([header, *self.rng.sample(lines, len(lines))]) + "\n")

    def assert_exported(self, *options: object) -> None:
        out = self.folder / "exports"
        frostline("export", self.folder / "drone", "--out", out, "--netcdf", *options)
        features = json.loads((out / "motes.geojson").read_text())["features"]
        assert [one["properties"]["name"] for one in features] == self.names
        assert [one["geometry"]["coordinates"] for one in features] == list(map(near, self.places))
        for mote, values in self.values.items():
            lines = (out / f"boreholes/mote-{mote}.csv").read_text().splitlines()
            facts = dict(line[2:].split("=") for line in lines if line.startswith("#"))
            (_, *depths), *rows = (line.split(",") for line in lines if not line.startswith("#"))
            assert facts["site_id"] == f"survey-{self.names[mote]}"
            assert [float(facts["longitude"]), float(facts["latitude"])] == near(self.places[mote])
            assert values == {
                (datetime.fromisoformat(time), float(depth)): float(cell)
                for time, *cells in rows
                for depth, cell in zip(depths, cells, strict=True)
            }
            dataset = xarray.load_dataset(out / f"boreholes/mote-{mote}.nc")
            assert dataset.site_id.item().decode() == facts["site_id"]
            assert [dataset.longitude.item(), dataset.latitude.item()] == near(self.places[mote])
            series = dataset.ground_temperature.to_series()
            assert values == {(time.tz_localize(UTC), depth): one for (time, depth), one in series.items()}

    def assert_loaded(self) -> None:
        table = load(self.folder / "drone").temperatures
        for mote, values in self.values.items():
            rows = list(table[table["name"] == self.names[mote]].itertuples())
            assert values == {(row.Index, row.depth_m): row.temperature_c for row in rows}
            assert all([row.longitude, row.latitude] == near(self.places[mote]) for row in rows)

    def assert_watched(self) -> None:
        watched = Watched(self.folder / "drone")
        latest = watched.metric("ground_temperature_celsius", by="name")
        for mote, values in self.values.items():
            heading = watched.words("mote", mote=mote)
            name = self.names[mote]
            assert heading.startswith(f"Mote {mote} ({name})")
            shown = [float(degrees) for degrees in re.findall(r"([\d.]+)°", heading)[1::-1]]
            assert shown == pytest.approx(list(map(abs, self.places[mote])), abs=1e-5)
            curves = watched.traces("temperatures", mote=mote)
            assert values == {
                (datetime.fromtimestamp(ms / 1_000, UTC), depth): one
                for depth in PROBE.depths_m
                for ms, one in zip(curves[f"{depth:g} m"]["x"], curves[f"{depth:g} m"]["y"], strict=True)
                if one is not None
            }
            assert latest[name] == values[max(values)]


def near(place: Place) -> object:
    return pytest.approx(list(place), abs=1e-6)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(len(SITES)))
@pytest.mark.parametrize("ids", OWN_IDS)
def test_every_value_comes_out_under_its_own_name_place_depth_and_time(
    tmp_path, monkeypatch, ids, seed
) -> None:
    team = Team(tmp_path, monkeypatch, ids, seed)
    older = team.layout.read_bytes()
    team.log(*range(6))
    team.desk.fly()

    dead = team.rng.randrange(6)
    team.desk.kill(dead)
    team.add(2)
    team.shuffle(team.layout, without=dead)
    team.log(*(mote for mote in range(8) if mote != dead))
    team.desk.fly("--retire", dead, "--roll-call")
    team.assert_exported()

    team.layout.write_bytes(older)
    team.desk.fly()
    team.shuffle(team.sheet)
    team.assert_exported("--places", team.sheet)
    team.assert_loaded()
    team.assert_watched()


def test_an_added_mote_may_be_placed_before_an_earlier_one(tmp_path: Path, monkeypatch) -> None:
    team = Team(tmp_path, monkeypatch)
    team.add(2)
    team.shuffle(team.layout, without=6)
    team.desk.fly()
    motes = load(tmp_path / "drone").motes
    assert list(motes["name"][6:]) == ["mote-6", "new-7"] and list(motes.x.isna()[6:]) == [True, False]


def test_a_layout_that_disagrees_is_refused_until_it_is_mended_or_vouched_for(tmp_path, monkeypatch) -> None:
    team = Team(tmp_path, monkeypatch)
    team.log(1, 3)
    team.desk.fly()
    right, rows = team.layout.read_bytes(), rows_of(team.layout)
    rows[1]["name"], rows[3]["latitude"] = "renamed", str(team.places[3][1] - 0.1)
    write_rows(tmp_path / "edited.csv", ",".join(rows[0]), (list(row.values()) for row in rows))
    shutil.copy(tmp_path / "edited.csv", team.layout)
    differences = (
        rf"calls mote 1 \({team.names[1]}\) 'renamed'; it puts mote 3 \S+ 11,1\d\d m from .*--trust-layout"
    )
    with pytest.raises(UserError, match=differences):
        team.desk.fly()
    with pytest.raises(UserError, match=differences):
        team.assert_exported("--places", team.layout)
    team.layout.write_bytes(right)
    assert team.desk.facts()["flight"] == 1
    team.assert_exported()

    shutil.copy(tmp_path / "edited.csv", team.layout)
    team.shuffle(team.layout, without=0)
    team.names[1], team.places[3] = "renamed", (team.places[3][0], team.places[3][1] - 0.1)
    team.assert_exported("--places", team.layout, "--trust-layout")
    team.desk.fly("--trust-layout")
    team.desk.fly()
    team.assert_exported()


def test_a_new_mote_cannot_take_the_name_of_a_dead_one(tmp_path: Path, monkeypatch) -> None:
    team = Team(tmp_path, monkeypatch)
    team.desk.fly()
    team.add(1)
    team.shuffle(team.layout, without=2)
    team.layout.write_text(team.layout.read_text().replace("new-6", team.names[2]))
    with pytest.raises(UserError, match="give each its own name"):
        team.desk.fly()
    team.layout.write_text(team.layout.read_text().replace(team.names[2], "new-6"))
    team.desk.fly()
    team.assert_exported()


def test_degrees_replace_metres_that_have_no_origin_only_for_all_motes(tmp_path: Path, monkeypatch) -> None:
    team = Team(tmp_path, monkeypatch)
    in_degrees = team.layout.read_bytes()
    write_rows(team.layout, "id,x,y", [(mote, 50 * mote, 0) for mote in range(6)])
    team.desk.fly()
    team.layout.write_bytes(in_degrees)
    team.shuffle(team.layout, without=4)
    with pytest.raises(UserError, match="lacks mote 4, which the archive has only in metres"):
        team.desk.fly("--trust-layout")
    team.layout.write_bytes(in_degrees)
    team.desk.fly("--trust-layout")
    team.assert_exported()


def test_rows_that_nothing_ties_to_a_mote_are_not_taken_in_their_order(tmp_path: Path, monkeypatch) -> None:
    team = Team(tmp_path, monkeypatch, "from 1")
    team.layout.rename(tmp_path / "own.csv")
    team.log(0)
    team.desk.fly()
    team.shuffle(team.sheet)
    with pytest.raises(UserError, match=r"use the survey's own motes\.csv"):
        frostline("export", tmp_path / "drone", "--out", tmp_path / "exports", "--places", team.sheet)
    team.assert_exported("--places", tmp_path / "own.csv")


def test_readings_of_a_mote_that_no_flight_was_told_of_are_in_every_table(
    tmp_path: Path, monkeypatch
) -> None:
    team = Team(tmp_path, monkeypatch)
    older = {path: path.read_bytes() for path in (team.desk.survey, team.layout)}
    team.add(2)
    team.log(7)
    team.desk.seal(7)
    team.desk.kill(6, 7)
    for path, content in older.items():
        path.write_bytes(content)
    team.desk.fly()

    frostline("export", tmp_path / "drone", "--out", tmp_path / "exports")
    assert (tmp_path / "exports/boreholes/mote-7.csv").read_text().count("\n2026-") == 3
    last = json.loads((tmp_path / "exports/motes.geojson").read_text())["features"][-1]
    assert (last["properties"]["mote"], last["properties"]["readings"], last["geometry"]) == (7, 4, None)
    assert list(load(tmp_path / "drone").readings["mote"]) == [7] * 4
    assert len(Watched(tmp_path / "drone").traces("temperatures", mote=7)["0 m"]["y"]) == 3


def test_a_teams_number_is_not_taken_for_the_id_of_an_added_mote(tmp_path: Path, monkeypatch) -> None:
    team = Team(tmp_path, monkeypatch, "from 1")
    team.add(1)
    team.layout.write_text(team.layout.read_text().replace("new-6", ""))
    team.desk.fly()
    for options in [], ["--trust-layout"]:
        frostline("export", tmp_path / "drone", "--out", tmp_path / "out", "--places", team.sheet, *options)
        features = json.loads((tmp_path / "out/motes.geojson").read_text())["features"]
        assert [one["geometry"]["coordinates"] for one in features] == list(map(near, team.places))
