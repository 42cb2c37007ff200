"""What is not in the archive never passes for it, and a mesh that cannot seal calls for a flight at once."""

from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from frostline.assessment.ledger import Readings, states_at
from frostline.csv_files import rows_of
from frostline.formats.health import Battery
from frostline.formats.survey import HOUR_S
from frostline.report.states import STATES
from tests.support.bench import wait_until
from tests.support.commands import frostline
from tests.support.live_mesh import live_mesh
from tests.support.small_mesh import play_mesh
from tests.support.watch.watching import PROBE, Watched, real_survey, record_flight, report, short_of_room

pytestmark = pytest.mark.slow


@pytest.mark.long
def test_readings_that_are_lost_or_still_on_their_mote_are_counted_and_on_no_line(tmp_path: Path) -> None:
    """Mote 0 seals two, loses the three between them to a wipe, and takes one after the flight."""
    start = datetime(2026, 8, 1, tzinfo=UTC)
    profiles = [PROBE.pack([hour] * 3, start + timedelta(hours=hour)) for hour in range(6)]
    with live_mesh(tmp_path, hour_seconds=2, motes=12, k=6, neighbours=11, quorum=4, holders=3) as mesh:
        watched = Watched(mesh.run, PROBE)

        for profile in profiles[0], profiles[4]:
            mesh.wait(mesh.submit(0, profile).id)
        mesh.inject("partition", motes=[0], for_hours=1_000)
        for profile in profiles[1:4]:
            mesh.submit(0, profile)
        mesh.inject("wipe", motes=[0], for_hours=0)
        assert frostline("fly", mesh.run).exit_code == 0
        mesh.wait(mesh.submit(1, bytes(64)).id)
        wait_until(lambda: watched.metric("readings", by="state")["sealed"] == 3, "the page has seen it")
        assert "Still on the motes: 1 reading." in watched.words("header")
        mesh.submit(0, profiles[5])
        mesh.down()

    traces = watched.traces("temperatures", mote=0)
    assert traces["0 m"]["y"] == traces["heatmap"]["z"][0] == [0, None, None, None, 4, None]
    assert [one for one in traces["0 m, not home yet"]["y"] if one is not None] == [5]
    assert traces["lost or in doubt"]["x"] == traces["0 m"]["x"][1:4]
    envelope = watched.traces("envelope", mote=0)
    assert [envelope[name]["x"][0] for name in ("least", "mean", "most", "latest")] == [0, 2, 4, 4]
    assert watched.traces("comparison", mote=0, compare=1)["0"]["y"] == traces["0 m"]["y"]
    assert "Left out: 5 readings not in the archive" in watched.words("compare", mote=0, compare=1)

    words = watched.words("mote", mote=0)
    assert "2 readings in the archive" in words and "Not home yet: 1 reading" in words
    assert "Missing: 3 readings. Their mote died or lost data" in words
    assert "3, 3, 3 °C" not in watched.words("readings", mote=0)
    assert "all sealed" not in words + watched.words("header")
    assert max(watched.traces("hours")["lost or in doubt"]["y"]) > 0
    assert watched.metric("offered_readings", by="where") == {"home": 2, "basin": 2, "doubt": 3, "lost": 0}
    assert watched.metric("ground_temperature_celsius", by="mote") == {"0": 4}


@pytest.mark.parametrize("kind", ["partition", "crash"], ids=["expired", "refused"])
def test_a_mote_whose_series_has_holes_is_not_called_all_sealed(tmp_path: Path, kind: str) -> None:
    fault = {"kind": kind, "at": 1, "until": 6, "motes": [0]}
    settings = {"motes": 12, "neighbours": 11, "readings_per_hour": 12, "quorum": 5, "holders": 3}
    play_mesh(tmp_path, factory=short_of_room(4), fault=[fault], hours=9, window_hours=3, **settings)
    ledger = [row for row in rows_of(tmp_path / "ledger.csv") if row["mote"] == "0"]
    holes = [row for row in ledger if row["expired_at"] or row["outcome"] != "accepted"]
    history = Watched(tmp_path).watcher.view().mesh.history
    sealed_at = max(float(row["sealed_at"] or 0) for row in ledger)
    assert holes and any(row["expired_at"] for row in holes) == (kind == "partition")
    assert (
        STATES[states_at(history, Readings(history.record), sealed_at + 1e-3)[0]].label == "some never sealed"
    )


def test_nor_is_one_whose_pending_readings_went_with_a_wipe_called_pending(tmp_path: Path) -> None:
    faults = [
        {"kind": "partition", "at": 1, "until": 3, "motes": [0]},
        {"kind": "wipe", "at": 2.9, "until": 3, "motes": [0]},
    ]
    settings = {"motes": 12, "neighbours": 11, "readings_per_hour": 12, "quorum": 5, "holders": 3}
    play_mesh(tmp_path, fault=faults, hours=9, **settings)
    history = Watched(tmp_path).watcher.view().mesh.history
    sealed_at = max(row.sealed_at for row in history.record.ledger if row.mote == 0 and row.sealed_at < 9)
    states = states_at(history, Readings(history.record), sealed_at + 1e-3)
    assert STATES[states[0]].label == "some never sealed"


def test_a_landslide_that_stops_sealing_calls_for_a_flight_before_any_reading_waits(tmp_path: Path) -> None:
    with live_mesh(tmp_path, hour_seconds=4, motes=16, k=4, neighbours=15, quorum=4, holders=3) as mesh:
        watched = Watched(mesh.run)

        def is_calm() -> bool:
            header = watched.words("header")
            return "No sign of trouble" in header and "fly next Within" in header

        assert is_calm(), watched.words("header")
        mesh.inject("destroy", motes=[0, 1, 2, 3])
        wait_until(lambda: watched.metric("motes", by="state")["dead"] == 4, "the page has seen it")
        header = watched.words("header")
        assert "at risk Sealing has stopped" in header and "fly next Now" in header
        assert "Fly a roll call" in header.partition("fly next")[2]
        assert (watched.metric("next_flight_due_seconds"), watched.metric("sealing_stopped")) == (0, 1)

        assert frostline("fly", mesh.run, "--roll-call").exit_code == 0
        wait_until(is_calm, "the roll call has cured it")
        assert watched.metric("next_flight_due_seconds") > 40 * HOUR_S
        assert watched.metric("sealing_stopped") == 0


def test_so_does_a_real_flight_that_found_too_many_silent_and_nothing_pending(tmp_path: Path) -> None:
    survey = real_survey(tmp_path, hours_ago=20)
    record_flight(tmp_path / "drone/archive.sqlite", survey, 19, {n: report(n, Battery()) for n in range(3)})
    watched = Watched(tmp_path)
    header = watched.words("header")
    assert "at risk Sealing may have stopped" in header and "fly next Now" in header
    assert (watched.metric("next_flight_due_seconds"), watched.metric("sealing_stopped")) == (0, 1)
