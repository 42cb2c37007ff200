"""Real daemons and flights: another board keeps out of the mesh, and what its flash holds comes home."""

import json
import shutil
from contextlib import closing

import pytest

from frostline.csv_files import rows_of
from frostline.device.radio import DRONE, open_radio
from frostline.device.sensor import NotAccepted
from frostline.drone.collector import Collector
from frostline.drone.flight import Flight
from frostline.drone.state import SurveyState
from tests.support.bench import SIX, Bench, free_radio, wait_until
from tests.support.boards import FIRST, SECOND, bind, break_off, started
from tests.support.commands import frostline
from tests.support.desk import Desk

pytestmark = pytest.mark.slow


def fly(bench, air, *options):
    words = "--radio", air, "--wait", 3, "--trust-clock", "--out", bench.motes / "drone"
    return frostline("fly", bench.survey, *words, *options).stdout


def home(bench):
    frostline("export", bench.motes / "drone/archive.sqlite", "--out", bench.motes / "exports")
    return [row["reading"] for row in rows_of(bench.motes / "exports/readings.csv")]


@pytest.mark.long
@pytest.mark.parametrize("was_met", [False, True])
def test_the_readings_of_a_dead_board_come_home_from_a_spare(tmp_path, was_met):
    air = free_radio()
    with Bench(tmp_path, SIX, f"{air}@{FIRST}") as bench:
        bench.start(0)
        if was_met:
            assert json.loads(fly(bench, air, "--json"))["other_boards"] == []
        reading = bench.sensor(0).submit(b"before its board died")
        bench.kill(0)
        bench.radio = f"{air}@{SECOND}"
        bench.start(0)
        with pytest.raises(NotAccepted, match="another board"):
            bench.sensor(0).submit(b"on the spare")
        facts = json.loads(fly(bench, air, "--json"))
        assert [one["eui64"] for one in facts["other_boards"]] == [SECOND] and not facts["motes"]["current"]
        assert home(bench) == [reading]


@pytest.mark.long
@pytest.mark.parametrize("copied", ["before its first start", "once it has voted"])
def test_a_copy_sends_the_mesh_nothing_and_no_seal_counts_it(tmp_path, copied):
    """A seal takes four votes. Motes 1 to 3 have them with mote 0, and would have them with its copy."""

    def start(folder, eui64):
        bench.radio = f"{air}@{eui64}"
        bench.start(folder)

    def hour():
        while received := listener.receive():
            senders.add(received[0])
        return bench.sensor(1).status()["hour"]

    air, senders = free_radio(), set()
    with Bench(tmp_path, SIX, air, speed=600) as bench:
        shutil.copytree(bench.folder(0), bench.folder(9))
        bench.start(1, 2, 3)
        if copied == "once it has voted":
            start(0, FIRST)
            assert bench.sensor(1).wait(bench.sensor(1).submit(b"with the original")) == "sealed"
            bench.kill(0)
            shutil.rmtree(bench.folder(9))
            shutil.copytree(bench.folder(0), bench.folder(9), ignore=shutil.ignore_patterns("*.sock"))
        with closing(open_radio(air, DRONE)) as listener:
            start(9, SECOND)
            reading, until = bench.sensor(1).submit(b"with the copy"), hour() + 3
            wait_until(lambda: hour() > until, "three hours have passed")
        assert senders == {1, 2, 3} and bench.sensor(1).fate(reading) == "pending"
        start(0, FIRST)
        assert bench.sensor(1).wait(reading) == "sealed"


class BoundTwice(Bench):
    """The drone has met mote 0 on the first radio. A second folder, here called 9, has taken a reading."""

    def __enter__(self):
        self.air, self.radio = self.radio, f"{self.radio}@{FIRST}"
        bind(shutil.copytree(self.folder(0), self.folder(9)), SECOND)
        self.start(0)
        self.fly()
        self.kill(0)
        self.radio = f"{self.air}@{SECOND}"
        self.start(9)
        self.reading = self.sensor(9).submit(b"only the copy has this")
        return self

    def fly(self):
        return json.loads(fly(self, self.air, "--json"))

    def home(self):
        return home(self)


def test_a_second_board_that_was_bound_to_an_id_is_stopped_by_the_drone(tmp_path):
    with BoundTwice(tmp_path) as bench:
        assert f"CHECK MOTES: mote 0 has the radio {FIRST}, and {SECOND} answered" in fly(bench, bench.air)
        with pytest.raises(NotAccepted):
            bench.sensor(9).submit(b"after it")
        assert bench.home() == [bench.reading]


@pytest.mark.long
def test_a_copy_whose_visit_is_cut_short_still_gives_what_it_has(tmp_path, monkeypatch) -> None:
    with BoundTwice(tmp_path) as bench:
        with monkeypatch.context() as short:
            short.setattr(Collector, "pull_own", break_off)
            assert bench.fly()["other_boards"] and not bench.home()
        bench.kill(9)
        bench.start(9)
        with pytest.raises(NotAccepted):
            bench.sensor(9).submit(b"it is no mote")
        assert bench.fly()["other_boards"] and bench.home() == [bench.reading]
        assert "refused" in (bench.motes / "exports/missing.csv").read_text()


@pytest.mark.long
@pytest.mark.parametrize("was_stopped", [False, True])
def test_a_copy_is_met_even_after_its_original(tmp_path, monkeypatch, was_stopped) -> None:
    """One that was stopped is waited for, though every id has been met."""

    def visit_and_move_on(flight, mote):
        if (has_ended := visit(flight, mote)) and mote == 0:
            bench.kill(0)
            bench.radio = f"{bench.air}@{SECOND}"
            bench.start(9)
        return has_ended

    visit = Flight._visit_for_good
    with BoundTwice(tmp_path) as bench:
        if was_stopped:
            with monkeypatch.context() as short:
                short.setattr(Collector, "pull_own", break_off)
                bench.fly()
            with pytest.raises(NotAccepted):
                bench.sensor(9).submit(b"it is no mote")
            bench.radio = bench.air
            bench.start(1, 2, 3, 4, 5)
        bench.kill(9)
        bench.radio = f"{bench.air}@{FIRST}"
        bench.start(0)
        monkeypatch.setattr(Flight, "_visit_for_good", visit_and_move_on)
        assert bench.fly()["other_boards"] and bench.home() == [bench.reading]
        assert ("refused" in (bench.motes / "exports/missing.csv").read_text()) == was_stopped


def test_refusals_that_began_before_those_of_the_other_board_are_kept() -> None:
    rosters = SurveyState.at_deployment(6)
    rosters.devices.note_refusals(0, [(500, 900, 5)])
    assert rosters.devices.note_refusals(0, [(100, 600, 2)])
    assert [spell[:2] for spell in rosters.devices.refusals[0]] == [(100, 900)]
    assert not rosters.devices.note_refusals(0, [(100, 600, 2), (500, 900, 5)])


def test_a_perfect_copy_is_not_current_and_nor_then_is_its_original(tmp_path, monkeypatch) -> None:
    """Only its radio tells it from the mote that the drone last met."""

    def current_on(folder, eui64):
        desk.hosts[0].mote.attach_board(started(folder, eui64).answer_drone)
        desk.seal(1)
        return desk.facts("--trust-clock")["motes"]["current"]

    desk = Desk(tmp_path, monkeypatch, (*SIX, "--window-hours", 6))
    desk.provision()
    copy = shutil.copytree(tmp_path / "motes/0", tmp_path / "copy")
    desk.start(*range(6))
    desk.fly("--trust-clock")
    desk.until(8)
    boards = (tmp_path / "motes/0", FIRST), (copy, SECOND), (tmp_path / "motes/0", FIRST)
    assert [current_on(*board) for board in boards] == [6, 5, 5]
