"""No command replaces, adds to or deletes a file that it did not write, and each replaces its own."""

import shutil
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path

import pytest

from frostline.device import provision
from frostline.errors import UserError
from frostline.formats.probe import ProbeLayout
from tests.support.bench import SIX
from tests.support.commands import frostline
from tests.support.desk import Desk
from tests.support.small_mesh import contents
from tests.support.stub_motes import write_toy

pytestmark = pytest.mark.slow

LAYOUT = "name,longitude,latitude,notes\n" + "".join(f"B{n},10.77{n},46.8,drilled\n" for n in range(6))
SETTINGS = "--readings-per-hour", 6, "--quorum", 3, "--holders", 3


@pytest.fixture(scope="module")
def played(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("played")
    frostline("sim", write_toy(folder, hours=1, flight=[{"at": 0.9}]), "--out", folder / "run")
    return folder


@pytest.fixture
def run(played: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """It is `run` in the working folder, beside its `toy.toml`."""
    monkeypatch.chdir(shutil.copytree(played, tmp_path / "here"))
    return Path("run")


@pytest.fixture
def flown(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Desk:
    """A real survey with one profile in its archive."""
    desk = Desk(tmp_path, monkeypatch, (*SIX, "--depths", "0"))
    desk.provision()
    desk.start(*range(6))
    host = desk.hosts[2]
    host.mote.submit_reading(ProbeLayout([0]).pack([-3.2], datetime(2026, 8, 1, tzinfo=UTC)), host.clock_s)
    desk.seal(2)
    desk.fly()
    return desk


def assert_spared(path: Path, command: Callable[[], object], text: str = "the team's own\n") -> None:
    """The command is refused with nothing changed, and works once the file has been moved."""
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    before = contents(path.parent)
    with pytest.raises(UserError, match=path.name):
        command()
    assert contents(path.parent) == before
    path.rename(path.with_name("moved"))
    command()


@pytest.mark.parametrize(
    "name",
    ["readings.csv", "hours.csv", "motes.geojson", "health.csv", "links.csv"]
    + [f"boreholes/mote-2.{suffix}" for suffix in ("csv", "nc")],
)
def test_export_replaces_only_an_export(flown: Desk, tmp_path: Path, name: str) -> None:
    def export() -> None:
        frostline("export", flown.survey, "--out", tmp_path / "out", "--netcdf")

    assert_spared(tmp_path / "out" / name, export, '{"type": "FeatureCollection", "features": [{}]}')
    export()


def test_export_spares_a_runs_links(flown: Desk, run: Path) -> None:
    before = contents(run)
    with pytest.raises(UserError, match=r"links\.csv is in the way"):
        frostline("export", flown.survey, "--out", run)
    assert contents(run) == before


@pytest.mark.parametrize("name", ["readings.csv", "hours.csv", "suspects.csv"])
def test_decode_replaces_only_a_decode(run: Path, name: str) -> None:
    def decode() -> None:
        frostline("decode", "--survey", run / "survey.toml", "--out", "out", *run.glob("flights/0/*.bin"))

    assert_spared(Path("out", name), decode, "reading,mote,at,payload,state,batch,time\nan export's\n")
    decode()


@pytest.mark.parametrize("name", ["visits.csv", "next.csv", "next.waypoints"])
def test_a_flight_spares_the_teams_files(run: Path, name: str) -> None:
    assert_spared(Path("out", name), lambda: frostline("fly", run, "--out", "out"))
    frostline("fly", run, "--out", "out")


def test_a_real_flight_does_too(flown: Desk, tmp_path: Path) -> None:
    flown.forget_archives()
    assert_spared(tmp_path / "card/next.csv", lambda: flown.fly(out="card"), "x,y\n0,0\n")


def test_a_report_replaces_only_a_report(run: Path) -> None:
    assert_spared(run / "report.html", lambda: frostline("report", run, "--quick"), "<!doctype html>Ours")
    frostline("report", run, "--quick")


def test_a_capture_replaces_only_a_dissector(run: Path) -> None:
    def capture() -> None:
        frostline("sim", "toy.toml", "--out", "again", "--overwrite", "--pcap", "air/frames")

    assert_spared(Path("air/frames.lua"), capture)
    Path("air/frames").unlink()
    capture()


@pytest.mark.parametrize("name", ["hosts.csv", "flash", "report.html", "mote-events.jsonl"])
def test_a_new_run_takes_over_no_file_that_it_would_later_delete(run: Path, name: str) -> None:
    assert_spared(Path("new", name), lambda: frostline("sim", "toy.toml", "--out", "new"))


@pytest.mark.parametrize(("real", "name"), [("drone", "drone"), ("survey/survey.toml", "survey.toml")])
def test_overwrite_spares_a_real_surveys_archive_and_keys(
    flown: Desk, run: Path, real: str, name: str
) -> None:
    (flown.folder / real).replace(run / name)
    before = contents(run)
    with pytest.raises(UserError, match="choose another --out"):
        frostline("sim", "toy.toml", "--out", run, "--overwrite")
    assert contents(run) == before
    (run / name).replace(flown.folder / real)
    frostline("sim", "toy.toml", "--out", run, "--overwrite")


def test_overwrite_leaves_other_files_in_the_drones_folder(run: Path) -> None:
    frostline("fly", run)
    (run / "drone/photo.jpg").write_text("mine")
    frostline("sim", "toy.toml", "--out", run, "--overwrite")
    assert contents(run / "drone") == {"photo.jpg": b"mine"}


def test_a_new_survey_spares_the_teams_layout(tmp_path: Path) -> None:
    def new() -> None:
        frostline("survey", "new", tmp_path, "--layout", next(tmp_path.iterdir()), *SETTINGS)

    assert_spared(tmp_path / "motes.csv", new, LAYOUT)
    assert (tmp_path / "moved").read_text() == LAYOUT


def test_a_new_survey_keeps_an_earlier_ones_record_of_ids(flown: Desk) -> None:
    ids = flown.survey.with_name("provisioned.txt").read_bytes()
    flown.survey.unlink()
    frostline("survey", "new", flown.survey.parent, *SIX)
    assert ids in contents(flown.survey.parent).values()


def test_of_two_new_surveys_in_one_folder_the_first_keeps_its_keys(tmp_path: Path, monkeypatch) -> None:
    def come_between(folder: Path) -> None:
        monkeypatch.undo()
        frostline("survey", "new", folder, *SIX)

    monkeypatch.setattr(provision, "make_private_folder", come_between)
    with pytest.raises(UserError, match=r"survey\.toml exists"):
        frostline("survey", "new", tmp_path, *SIX)
