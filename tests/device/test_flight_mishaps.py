"""Flights that are killed, meet few motes, or are flown with a slow clock that was confirmed."""

import errno
import json
import os
from collections.abc import Iterable, Sequence
from pathlib import Path

import pytest

from frostline.analysis import load
from frostline.cli import flight_report, next_route
from frostline.csv_files import Cells, append_rows, rows_of
from frostline.drone.collector import Collector
from frostline.drone.coverage import Cover
from frostline.drone.flight import Flight
from frostline.errors import writing
from frostline.formats.survey import HOUR_S
from tests.support.bench import SIX
from tests.support.desk import Desk
from tests.support.drone.overflight import Killed
from tests.support.seasons_on_a_desk import started
from tests.support.watch.watching import Watched

pytestmark = pytest.mark.slow

ALL = range(6)


def running(folder: Path, patch: pytest.MonkeyPatch, *options: object) -> Desk:
    desk = Desk(folder, patch, (*SIX, *options))
    desk.provision()
    desk.start(*ALL)
    return desk


def fly_and_die(desk: Desk, route: Sequence[int] | None = None, lead_hours: float = 0) -> None:
    def kill(_: Flight) -> None:
        raise Killed

    with pytest.MonkeyPatch.context() as patch, pytest.raises(Killed):
        patch.setattr(Flight, "land", kill)
        desk.fly("--trust-clock", route=route, lead_hours=lead_hours)


def wipe(desk: Desk, *motes: int) -> None:
    desk.kill(*motes)
    desk.wipe(*motes)
    desk.start(*motes)


@pytest.mark.long
@pytest.mark.parametrize("killed", [None, 0, -1])
@pytest.mark.parametrize("slow_hours", [[2], [2, 2], [2, 1], [2, -500]], ids=str)
def test_a_right_flight_undoes_what_a_slow_clock_dated(tmp_path, monkeypatch, slow_hours, killed) -> None:
    desk = running(tmp_path, monkeypatch)
    desk.seal(0)
    desk.until(3.02)
    reading = desk.seal(0)
    desk.kill(0, 1, 2)
    wipe(desk, 3, 4, 5)
    leads = [*(-hours for hours in slow_hours), 0]
    for place, lead_hours in enumerate(leads):
        if killed is not None and place == killed % len(leads):
            fly_and_die(desk, lead_hours=lead_hours)
        else:
            desk.fly("--trust-clock", lead_hours=lead_hours)
    for _ in range(2):
        readings, hours = desk.export()
        assert reading not in readings and hours[3] != "complete"
        desk.fly("--trust-clock")
    desk.until(6)
    later = desk.awake()[3].offer()
    desk.fly()
    readings, hours = desk.export()
    assert later in readings and hours[6] == "complete"


def test_a_second_slow_clock_does_not_erase_what_was_shown_of_the_first(tmp_path, monkeypatch) -> None:
    desk = running(tmp_path, monkeypatch)
    desk.fly()
    desk.until(3.3)
    reading = desk.seal(0)
    desk.kill(0, 1, 2)
    wipe(desk, 3, 4, 5)
    desk.until(4.25)
    desk.fly("--trust-clock", lead_hours=-3)
    desk.until(5.5)
    for lead_hours in 0, -3.5, 0:
        desk.fly("--trust-clock", lead_hours=lead_hours)
    readings, hours = desk.export()
    assert reading not in readings and hours[3] != "complete"


def test_its_own_killed_flight_is_not_one_that_an_archive_has_missed(tmp_path, monkeypatch) -> None:
    desk = running(tmp_path, monkeypatch)
    desk.fly()
    desk.until(2)
    monkeypatch.setattr("tests.support.desk._CALL_S", 60)
    fly_and_die(desk, route=range(3))
    desk.until(3)
    assert not desk.facts(lead_hours=-0.5)["is_dated"]
    assert desk.facts("--trust-clock", route=range(3))["motes"]["current"] == 3


def test_a_slow_clock_is_found_out_by_the_few_motes_that_it_met(tmp_path, monkeypatch) -> None:
    """Its own cover would join the flight before it to those after."""
    desk = running(tmp_path, monkeypatch, "--quorum", 2)
    desk.until(3.02)
    desk.fly()
    desk.seal(0)
    wipe(desk, 4, 5)
    desk.apart = {4, 5}
    desk.fly("--trust-clock", lead_hours=-2, route=[4, 5])
    wipe(desk, 0, 1, 2, 3)
    desk.fly(route=[0, 1])
    desk.fly()
    assert desk.export()[1][3] != "complete"


def test_a_slow_clock_that_dated_no_loss_leaves_no_gap(tmp_path, monkeypatch) -> None:
    desk = running(tmp_path, monkeypatch)
    desk.seal(0)
    desk.fly()
    desk.until(5)
    for lead_hours in -2, 0:
        desk.fly("--trust-clock", lead_hours=lead_hours)
    assert desk.verdicts() == {"complete"}


def test_a_batch_that_few_motes_gave_is_neither_undecodable_nor_pending(tmp_path, monkeypatch) -> None:
    desk = running(tmp_path, monkeypatch, "--quorum", 2)
    readings = {desk.seal(2), desk.seal(3)}
    desk.fly(route=[0])
    assert desk.export()[0] == readings and desk.verdicts() == {"unconfirmed"}
    desk.fly(route=[0, 1])
    assert desk.verdicts() == {"complete"}
    assert {row["state"] for row in rows_of(tmp_path / "exports/readings.csv")} == {"sealed"}


def test_what_a_killed_flight_had_of_two_motes_is_readings_at_once(tmp_path, monkeypatch) -> None:
    desk = running(tmp_path, monkeypatch)
    reading = desk.seal(4)
    fly_and_die(desk, route=[0, 1])
    assert reading in desk.export()[0] and desk.verdicts() == {"unconfirmed"}


def test_a_killed_flight_remembers_the_flashes_that_it_met(tmp_path, monkeypatch) -> None:
    desk = running(tmp_path, monkeypatch, "--window-hours", 2)
    desk.seal(1)
    desk.fly("--trust-clock")
    wipe(desk, 0)
    desk.wait(60)
    fly_and_die(desk)
    desk.wait(3.1 * HOUR_S)
    assert desk.facts("--trust-clock")["motes"]["behind"] == 0


@pytest.mark.parametrize("room_bytes", [0, 10, 150])
def test_a_disk_that_fills_at_the_list_of_visits_spoils_no_flight(tmp_path, monkeypatch, room_bytes) -> None:
    def fill(path: Path, rows: Iterable[Cells]) -> None:
        append_rows(path, rows)
        os.truncate(path, room_bytes)
        with writing(path):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    desk = started(tmp_path, monkeypatch, *SIX)
    desk.seal(0)
    with monkeypatch.context() as patch:
        patch.setattr(flight_report, "append_rows", fill)
        flown = desk.fly()
    assert flown.exit_code == 0 and "complete" in flown.stdout and "visits.csv" in flown.stderr
    assert desk.fly().exit_code == desk.fly().exit_code == 0
    assert [row["flight"] for row in rows_of(tmp_path / "drone" / "visits.csv")] == ["1"] * 6 + ["2"] * 6


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("lead_hours", [6, -2])
def test_no_export_or_page_dates_an_undated_flight(tmp_path: Path, monkeypatch, lead_hours: float) -> None:
    desk = running(tmp_path, monkeypatch)
    desk.fly()
    desk.until(4)
    desk.seal(1)
    assert not desk.facts(lead_hours=lead_hours)["is_dated"]
    assert desk.export()[1][4] == "unconfirmed"
    for feature in json.loads((tmp_path / "exports" / "motes.geojson").read_text())["features"]:
        assert {feature["properties"][name] for name in ("heard_at", "heard_time", "clock_error_s")} == {None}
    path = tmp_path / "drone" / "archive.sqlite"
    assert load(path).motes.heard.isna().all()
    page = str(Watched(path).state(mote=0)["panels"])
    assert "clock was in doubt" in page and "last heard it at" not in page and "flight was at" not in page


@pytest.mark.parametrize("is_first", [False, True])
def test_nor_do_the_list_of_flights_and_the_metrics(tmp_path: Path, monkeypatch, is_first: bool) -> None:
    desk = Desk(tmp_path, monkeypatch, is_met_at_once=False)
    desk.provision()
    desk.start(*ALL)
    if not is_first:
        desk.fly("--trust-clock")
    desk.until(4)
    assert not desk.facts(lead_hours=6)["is_dated"]
    watched = Watched(tmp_path / "drone" / "archive.sqlite")
    panels = watched.state()["panels"]
    assert panels["rounds"].count("<td>no date") == 1 and "Archive at" not in panels["header"]
    assert (watched.metric("last_flight_seconds") is None) == is_first


def test_a_loss_before_the_first_cover_is_not_put_down_to_the_first_meeting(
    tmp_path: Path, monkeypatch
) -> None:
    desk = Desk(tmp_path, monkeypatch, is_met_at_once=False)
    desk.provision()
    desk.start(*ALL)
    with monkeypatch.context() as patch:  # as when no round has yet cleared their boots
        patch.setattr(Collector, "cover", lambda _: Cover(desk.now_s))
        desk.fly("--trust-clock")
    desk.until(2.5)
    desk.kill(*ALL)
    desk.wipe(*ALL)
    desk.start(*ALL)
    desk.fly("--trust-clock")
    desk.seal(1)
    assert desk.facts("--trust-clock")["unwatched_hours"] == 1


def test_a_source_is_asked_whether_its_archived_reading_has_sealed(tmp_path: Path, monkeypatch) -> None:
    """The holders have lost the outcome, and the flight is sure before it meets the source."""
    desk = started(tmp_path, monkeypatch, *SIX)
    for mote in range(5):
        monkeypatch.setattr(desk.hosts[mote].mote.state.pages, "note_outcome", lambda *_: None)
    reading = desk.seal(5)
    desk.fly("--trust-clock", route=ALL)
    desk.export()
    states = {row["reading"]: row["state"] for row in rows_of(tmp_path / "exports" / "readings.csv")}
    assert states[reading] == "sealed"


def test_a_full_disk_at_the_next_route_does_not_hide_the_flights_report(tmp_path: Path, monkeypatch) -> None:
    def fill(folder: Path, *_: object) -> None:
        with writing(folder):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    desk = started(tmp_path, monkeypatch, *SIX)
    desk.survey.with_name("motes.csv").write_text(
        "id,x,y\n" + "".join(f"{mote},{10 * mote},0\n" for mote in ALL)
    )
    land = Flight.land
    monkeypatch.setattr(Flight, "land", lambda flight: land(flight)._replace(motes_wanted=1))
    monkeypatch.setattr(next_route, "_write_route", fill)
    flown = desk.fly("--trust-clock", route=range(2))
    assert "1 unconfirmed" in flown.stdout and "fly over" in flown.stdout
    assert "no route was written" in flown.stderr
