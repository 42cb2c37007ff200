"""The drone keeps each mote's radio, and a board with another is stopped until it is said to have moved."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from frostline.csv_files import rows_of
from frostline.device.binding import Binding
from frostline.device.eui64 import pack_eui64
from frostline.device.sensor import NotAccepted
from frostline.device.settings_file import read_settings
from frostline.drone.collector import Collector
from frostline.drone.flight import Flight
from frostline.drone.state import SurveyState
from frostline.drone.visit_client import VisitFailed
from frostline.errors import UserError
from frostline.formats.visit import EMPTIED
from tests.support.bench import PATIENCE_S, SIX, Bench, free_radio
from tests.support.commands import PROGRAM, frostline
from tests.support.desk import Desk

FIRST, SECOND, THIRD = (f"00:12:4b:00:00:00:00:0{number}" for number in (1, 2, 3))


def test_a_folder_that_was_copied_before_its_first_start_is_stopped(tmp_path: Path) -> None:
    def fly(*options: str) -> str:
        words = "--radio", air, "--wait", 2, "--trust-clock", "--out", tmp_path / "drone"
        return frostline("fly", bench.survey, *words, *options).stdout

    air = free_radio()
    with Bench(tmp_path, SIX, f"{air}@{FIRST}") as bench:
        shutil.copytree(bench.folder(0), tmp_path / "copy")
        bench.start(0)
        assert json.loads(fly("--json"))["other_boards"] == []
        bench.kill(0)
        shutil.rmtree(bench.folder(0))
        (tmp_path / "copy").rename(bench.folder(0))
        bench.radio = f"{air}@{SECOND}"
        bench.start(0)
        reading = bench.sensor(0).submit(b"before the drone came")
        assert f"CHECK MOTES: mote 0 has the radio {FIRST}, and {SECOND} answered" in fly()
        with pytest.raises(NotAccepted):
            bench.sensor(0).submit(b"after it")
        assert bench.daemons[0].wait(PATIENCE_S) == 2
        frostline("export", tmp_path / "drone/archive.sqlite", "--out", tmp_path / "exports")
        assert [row["reading"] for row in rows_of(tmp_path / "exports/readings.csv")] == [reading]
        command = [PROGRAM, "mote", bench.folder(0), "--radio", bench.radio]
        again = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
        assert again.returncode == 2 and f"--moved-to {SECOND};" in again.stderr
        started(bench.folder(0), SECOND, SECOND)
        bench.start(0)
        assert json.loads(fly("--json"))["other_boards"] == [] and bench.sensor(0).submit(b"moved")


class Copied(Bench):
    """The drone has met mote 0 on the first radio. A copy, which is here called 9, has taken a reading."""

    def __enter__(self):
        self.air, self.radio = self.radio, f"{self.radio}@{FIRST}"
        shutil.copytree(self.folder(0), self.folder(9))
        self.start(0)
        self.fly()
        self.kill(0)
        self.radio = f"{self.air}@{SECOND}"
        self.start(9)
        self.reading = self.sensor(9).submit(b"only the copy has this")
        return self

    def fly(self):
        words = "--radio", self.air, "--wait", 3, "--trust-clock", "--out", self.motes / "drone", "--json"
        return json.loads(frostline("fly", self.survey, *words).stdout)

    def home(self):
        frostline("export", self.motes / "drone/archive.sqlite", "--out", self.motes / "exports")
        return [row["reading"] for row in rows_of(self.motes / "exports/readings.csv")]


def break_off(*_, **__):
    raise VisitFailed


def test_a_copy_whose_visit_is_cut_short_still_gives_what_it_has(tmp_path, monkeypatch) -> None:
    with Copied(tmp_path) as bench:
        with monkeypatch.context() as short:
            short.setattr(Collector, "pull_own", break_off)
            assert bench.fly()["other_boards"] and not bench.home()
        bench.kill(9)
        bench.start(9)
        with pytest.raises(NotAccepted):
            bench.sensor(9).submit(b"it is no mote")
        assert bench.fly()["other_boards"] and bench.home() == [bench.reading]
        assert bench.daemons[9].wait(PATIENCE_S) == 2
        assert "refused" in (bench.motes / "exports/missing.csv").read_text()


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
    with Copied(tmp_path) as bench:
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


def started(folder: Path, eui64: str, moved_to: str | None = None) -> Binding:
    binding = Binding(folder / "mote.toml", read_settings(folder / "mote.toml"), moved_to)
    binding.check(eui64)
    return binding


def is_dismissed(binding: Binding, known: str) -> bool:
    first, second = (binding.answer_drone(pack_eui64(known)) for _ in range(2))
    assert first == second == binding.answer_drone(EMPTIED)
    return bool(first[0])


@pytest.fixture
def folders(tmp_path: Path) -> tuple[Path, Path]:
    folder = Bench(tmp_path).folder(0)
    return folder, shutil.copytree(folder, tmp_path / "copy")


def test_a_perfect_copy_is_not_current_and_nor_then_is_its_original(tmp_path, monkeypatch) -> None:
    """Only its radio tells it from the mote that the drone last met."""

    def current_on(folder: Path, eui64: str) -> int:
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


def test_a_board_with_no_address_is_another_too(folders) -> None:
    assert not is_dismissed(started(folders[0], ""), "") and is_dismissed(started(folders[1], ""), FIRST)


def test_a_word_is_good_for_a_drone_whose_archive_is_a_backup_and_for_no_later_move(folders) -> None:
    assert not is_dismissed(started(folders[0], SECOND, SECOND), FIRST)
    for known in SECOND, FIRST:
        assert not is_dismissed(started(folders[0], SECOND, SECOND), known)
    assert is_dismissed(started(folders[0], SECOND, SECOND), THIRD)


def test_a_word_that_stays_in_a_units_file_does_not_undo_a_dismissal(folders) -> None:
    assert not is_dismissed(started(folders[0], FIRST, FIRST), "")
    assert is_dismissed(started(folders[0], FIRST, FIRST), SECOND)
    for moved_to, words in (FIRST, "after one start without it"), (None, f"--moved-to {FIRST};"):
        with pytest.raises(UserError, match=words):
            started(folders[0], FIRST, moved_to)
    assert not is_dismissed(started(folders[0], FIRST, FIRST), SECOND)


def test_an_id_that_returns_to_a_board_that_it_left_vouches_for_nothing_before() -> None:
    rosters = SurveyState.at_deployment(6)
    for now_s, eui64, doubted_s in (10, FIRST, 0), (20, SECOND, 0), (30, FIRST, 30):
        assert rosters.note_board(0, pack_eui64(eui64), False, now_s)
        assert (rosters.devices.boards_of(0).own, rosters.members.doubted_until_s(0)) == (
            pack_eui64(eui64),
            doubted_s,
        )
