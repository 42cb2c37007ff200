"""What `watch` says of a run, held against the run's own files."""

import csv
import shutil
from collections import Counter
from pathlib import Path

import pytest

from frostline.csv_files import rows_of, write_rows
from frostline.drone.archive import open_archive
from frostline.drone.whereabouts import archive_at
from frostline.errors import UserError
from frostline.formats.survey_file import read_survey
from frostline.record.log import EVENTS
from frostline.record.mote_events import MOTE_EVENTS
from tests.support.commands import frostline, told_in_json
from tests.support.drone.flights import fly, real
from tests.support.report.runs import MOTES, SLID
from tests.support.small_mesh import contents, play_mesh, small_mesh, uncount_lines
from tests.support.watch.watching import Watched, samples_in, short_of_room

pytestmark = pytest.mark.slow


def destroyed_in(run: Path) -> set[int]:
    return {int(row["mote"]) for row in rows_of(run / "faults.csv") if row["kind"] == "destroy"}


@pytest.mark.tour
def test_the_page_and_the_metrics_agree_with_the_ledger(run: Path) -> None:
    watched, dead = Watched(run), destroyed_in(run)
    accepted = [row for row in rows_of(run / "ledger.csv") if row["outcome"] == "accepted"]
    pending = [row for row in accepted if not row["sealed_at"]]
    orphans = sum(int(row["mote"]) in dead for row in pending)
    with open_archive(archive_at(run)) as archive:
        archived = {one.reading for one in archive.readings()}
    assert len(dead) == SLID and 0 < orphans < len(pending) and 0 < len(archived) < len(accepted)

    readings = watched.metric("readings", by="state")
    assert (readings["sealed"], readings["pending"]) == (len(accepted) - len(pending), len(pending))
    causes = watched.metric("pending_readings", by="cause")
    assert (causes["Its source is dead"], sum(causes.values())) == (orphans, len(pending))
    assert watched.metric("archived_readings") == len(archived)
    assert watched.metric("epochs", by="verdict") == {
        "complete": 4, "unconfirmed": 0, "undecodable": 0, "not fetched": 0
    }  # fmt: skip
    assert watched.metric("next_flight_due_seconds") is None  # the run is over

    header = watched.words("header")
    assert "slope <b>" in header and "Finished at hour 4.00" in header
    tiles = watched.words("tiles")
    assert f"Motes up {MOTES - SLID} " in tiles and f"Pending {len(pending)} " in tiles
    lost = sum(int(row["mote"]) in dead and row["reading"] not in archived for row in pending)
    assert f"come home {len(archived)} readings" in header and f"died or lost data: {lost} reading" in header
    assert set(watched.traces("map")[f"dead {SLID}"]["customdata"]) == dead

    by_hour = Counter(int(float(row["at"])) for row in rows_of(run / "ledger.csv"))  # the refused too
    stacks = [trace["y"] for trace in watched.traces("hours").values() if "stackgroup" in trace]
    assert [sum(stack[hour] for stack in stacks) for hour in range(4)] == [by_hour[hour] for hour in range(4)]


def test_the_rounds_show_the_landslide(run: Path) -> None:
    sealed = Watched(run).traces("rounds")["sealed"]
    members = list(zip(sealed["x"], sealed["y"], strict=True))
    assert max(count for hour, count in members if hour < 2.4) == MOTES
    assert max(count for hour, count in members if hour > 2.5) == MOTES - SLID


def test_a_mesh_that_needs_a_roll_call_says_so_at_the_top(run: Path, tmp_path: Path) -> None:
    assert "Sealing is held up" not in Watched(run).words("header")
    play_mesh(
        tmp_path / "stalled",
        motes=100,
        hours=1,
        fault=[{"at": 0.1, "kind": "destroy", "fraction": 0.35}],
        neighbours=16,
    )
    assert "Sealing is held up. Too many motes are silent. Fly a roll call" in Watched(
        tmp_path / "stalled"
    ).words("header")


def test_the_list_for_the_next_trip_has_every_destroyed_mote_and_its_place(run: Path) -> None:
    listed = csv.DictReader(Watched(run).client.get("/replace.csv").text.splitlines())
    places = {int(row["id"]): (float(row["x"]), float(row["y"])) for row in rows_of(run / "motes.csv")}
    assert {int(row["mote"]): (row["reason"], float(row["x"]), float(row["y"])) for row in listed} == {
        mote: ("destroyed", *places[mote]) for mote in destroyed_in(run)
    }


def test_logs_that_grow_by_half_lines_give_the_same_figures_as_whole_ones(run: Path) -> None:
    whole = samples_in(Watched(run).client.get("/metrics").text)
    logs = {path: path.read_bytes() for path in (run / EVENTS, run / MOTE_EVENTS)}
    uncount_lines(run)
    watched, sealed = Watched(run), []
    for sevenths in range(8):
        for path, log in logs.items():
            path.write_bytes(log[: len(log) * sevenths // 7])
        watched.state()
        sealed.append(watched.metric("readings", by="state")["sealed"])
    assert sealed == sorted(sealed) and len(set(sealed)) > 3
    assert samples_in(watched.client.get("/metrics").text) == whole


def test_watching_changes_no_file_and_shows_no_key(run: Path) -> None:
    before, watched = contents(run), Watched(run)
    key = read_survey(run / "survey.toml").master_key.hex()
    for route in "/", "/state", "/metrics", "/replace.csv":
        assert key not in watched.client.get(route).text
    for route in "/survey.toml", "/../survey.toml", "/..%2fsurvey.js", "/static/survey.toml":
        assert watched.client.get(route).status_code == 404
    assert contents(run) == before


def test_an_archive_that_is_removed_takes_its_verdicts_with_it(run: Path) -> None:
    watched = Watched(run)
    assert watched.metric("epochs", by="verdict")["complete"] == 4
    shutil.rmtree(run / "drone")
    assert watched.metric("epochs", by="verdict")["complete"] == 0
    assert "Hours 0 to 3: not fetched" in watched.words("hours")


@pytest.mark.parametrize("layer", ["State", "Drone", "Battery", "Replace"])
def test_motes_that_were_added_after_the_last_flight_are_on_the_map(tmp_path: Path, layer: str) -> None:
    simulator = small_mesh(tmp_path / "run", motes=16, hours=1.1, add=[{"at": 0.8, "motes": [3, 4]}])
    simulator.run_until(0.5)
    fly(real(simulator), tmp_path / "run" / "drone", range(16))
    simulator.run()
    traces = Watched(tmp_path / "run").traces("map", layer=layer).values()
    assert sorted(mote for trace in traces if trace["meta"] for mote in trace["customdata"]) == list(
        range(18)
    )


def test_motes_that_a_roll_call_wrote_off_are_no_margin_even_once_they_have_rejoined(tmp_path: Path) -> None:
    frozen = {"at": 0.1, "kind": "freeze", "motes": list(range(7, 12)), "until": 0.6}
    flights = [{"at": at} for at in (0.3, 0.8)]
    settings = {"motes": 12, "neighbours": 11, "readings_per_hour": 6, "quorum": 4, "holders": 3, "hours": 1}
    play_mesh(tmp_path / "run", fault=[frozen], flight=flights, **settings)
    assert "the loss of 3 of the 7 motes that are sound" in Watched(tmp_path / "run").words("header")

    slide = {"at": 0.4, "kind": "destroy", "motes": list(range(7))}
    play_mesh(tmp_path / "slid", fault=[frozen, slide], flight=flights[:1], **settings)
    header = Watched(tmp_path / "slid").words("header")
    assert "outlast" not in header and "No sign of trouble" not in header


def test_motes_that_cannot_read_their_flash_are_no_margin_while_that_lasts(tmp_path: Path) -> None:
    def header(name: str, motes: int, until: float) -> str:
        fault = {"at": 2, "kind": "unreadable", "motes": list(range(motes)), "chance": 1, "until": until}
        settings = {"neighbours": 11, "readings_per_hour": 6, "quorum": 4, "holders": 3, "hours": 3}
        play_mesh(tmp_path / name, motes=12, fault=[fault], flight=[], **settings)
        return Watched(tmp_path / name).words("header")

    assert "the loss of 3 of the 7 motes that are sound" in header("some", 5, 4)
    assert "the loss of 8 of the 12 motes that are sound" in header("over", 5, 2.5)
    most = header("most", 9, 4)
    assert "No sign of trouble" not in most and "Fewer than a quorum are sure" in most, most


def test_a_log_that_is_restored_is_read_anew(run: Path) -> None:
    (run / "run.json").unlink()
    watched = Watched(run)
    whole, lines = watched.words("header"), (run / "events.jsonl").read_bytes().splitlines(keepends=True)
    (run / "events.jsonl").write_bytes(b"".join(lines[: len(lines) // 2]))
    assert watched.words("header") == Watched(run).words("header") != whole


def test_a_runs_layout_that_has_lost_a_row_is_not_numbered_afresh(run: Path) -> None:
    rows = [(mote, "", "", "", 10 + mote / 1_000, 46) for mote in range(MOTES + 1) if mote != 2]
    write_rows(run / "motes.csv", "id,x,y,battery_j,longitude,latitude", rows)
    with pytest.raises(UserError, match="unknown mote"):
        frostline("fly", run)


@pytest.mark.parametrize(("hours", "is_late"), [(2.5, False), (6, True)])
def test_readings_of_cut_off_motes_that_have_waited_long_are_trouble(
    tmp_path: Path, hours: float, is_late: bool
) -> None:
    cut = {"at": 0, "kind": "partition", "motes": [0], "until": 40}
    settings = {"motes": 12, "neighbours": 11, "readings_per_hour": 12, "quorum": 8, "holders": 3}
    play_mesh(tmp_path / "run", fault=[cut], hours=hours, **settings)
    assert ("1 mote had waited over 3 hours" in Watched(tmp_path / "run").words("header")) == is_late


def test_what_a_runs_own_flights_may_have_brought_is_not_called_late(tmp_path: Path) -> None:
    play_mesh(tmp_path, window_hours=2, hours=4, flight=[{"at": 1.9}, {"at": 3.5}])
    header = Watched(tmp_path).words("header")
    assert "not fetched in time" not in header and "Not looked at" in header
    frostline("fly", tmp_path, "--flight", 0)
    assert "Not looked at" in Watched(tmp_path).words("header")
    frostline("fly", tmp_path, "--flight", 1)
    assert "Not looked at" not in Watched(tmp_path).words("header")


def test_a_run_whose_flights_were_not_all_looked_at_is_not_called_free_of_trouble(tmp_path: Path) -> None:
    play_mesh(tmp_path, hours=4, flight=[{"at": 1.9}, {"at": 3.5}])
    frostline("fly", tmp_path, "--flight", 0)
    assert "Not all was looked at" in Watched(tmp_path).words("header")
    frostline("fly", tmp_path, "--flight", 1)
    assert "No sign of trouble" in Watched(tmp_path).words("header")


def test_nor_are_expired_readings_called_lost_before_a_flight_is_looked_at(tmp_path: Path) -> None:
    cut = {"kind": "partition", "at": 1, "until": 8, "motes": [0, 1, 2]}
    settings = {"motes": 12, "neighbours": 11, "readings_per_hour": 24, "quorum": 5, "holders": 3}
    play_mesh(
        tmp_path,
        factory=short_of_room(5),
        fault=[cut],
        hours=8,
        window_hours=4,
        flight=[{"at": 7.9}],
        **settings,
    )
    header = Watched(tmp_path).words("header")
    assert "Expired, unless a flight took them" in header and "Never sealed" not in header
    assert set(told_in_json("report", tmp_path, "--quick")["readings"]) >= {"expired_unopened"}


@pytest.mark.parametrize(("dies_at", "is_in_doubt"), [(2.9, True), (3.01, False)])
def test_pending_readings_that_a_runs_own_flight_may_have_taken_are_not_called_lost(
    tmp_path: Path, dies_at: float, is_in_doubt: bool
) -> None:
    faults = [{"kind": "partition", "at": 1, "until": 4, "motes": [0]}]
    faults.append({"kind": "destroy", "at": dies_at, "motes": [0]})
    settings = {"motes": 12, "neighbours": 11, "readings_per_hour": 24, "quorum": 5, "holders": 3}
    play_mesh(tmp_path, fault=faults, hours=5, flight=[{"at": 3}], **settings)
    assert ("Their mote died" in Watched(tmp_path).words("header")) == is_in_doubt
