"""One board's report must not account for the readings of another under the same id."""

import random
import shutil

import pytest

from frostline.drone.collector import Collector
from tests.support.boards import FIRST, SECOND, break_off, started
from tests.support.commands import frostline
from tests.support.statements import Field, killed_at_commit


class Boards(Field):
    """Mote 0's folder is copied at hour 1. One of the two boards is in the mesh and in the drone's reach."""

    def __init__(self, folder, patch, radios=("", "")) -> None:
        super().__init__(folder, patch)
        copy = shutil.copytree(folder / "motes/0", folder / "copy/0")
        started(folder / "motes/0", radios[0], self.hosts[0])
        self.log(1, 0)
        self.fly("--trust-clock")
        self.away = self.hosts[0]
        self.misleading.add(0)
        (copy / "flash").write_bytes(self.away.flash.image)
        self.start(0, out="copy")
        started(copy, radios[1], self.hosts[0])

    def swap(self) -> None:
        self.hosts[0], self.away = self.away, self.hosts[0]

    def log_on_both(self) -> None:
        for _ in range(4):
            self.log(0.5, 0)
            self.away.wait(self.now_s - self.away.clock_s)
            self.taken_s[self.away.offer()] = 0, self.now_s
            self.away.sent.clear()
        self.log(1, 0)
        self.away.wait(self.now_s - self.away.clock_s)

    def kinds_from_now(self) -> set[str]:
        """Of the rows that name the time up to one more flight."""
        from_s = self.now_s + 60
        self.log(1, 0)
        self.fly()
        return {row[0] for row in self.accounts()[0].rows() if row[1] < self.now_s - 60 and from_s < row[2]}


def test_the_readings_of_a_board_with_another_radio_are_named(tmp_path, monkeypatch):
    boards = Boards(tmp_path, monkeypatch, (FIRST, SECOND))
    boards.log_on_both()
    assert "had a second board" in boards.fly("--trust-clock").stdout
    boards.hold()
    assert boards.taken_s.keys() - boards.home
    boards.swap()
    boards.fly("--trust-clock")
    assert not boards.kinds_from_now()


def test_boards_that_the_drone_has_met_in_turn_are_silent_until_one_is_erased(tmp_path, monkeypatch):
    boards = Boards(tmp_path, monkeypatch)
    boards.log_on_both()
    boards.fly()
    boards.swap()
    for _ in range(2):
        boards.log_on_both()
        assert "had a second board" in (said := boards.fly().stdout) and "no report" not in said
        boards.hold()
    boards.restart(0, wipes=True)
    boards.fly("--trust-clock")
    assert boards.kinds_from_now() == {"unchecked"}


def with_two_lives(folder, patch, radios=("", "")) -> Boards:
    """No flight has met either board."""
    boards = Boards(folder, patch, radios)
    shutil.rmtree(folder / "drone")
    boards.forget_archives()
    boards.restart(0, wipes=True)
    boards.hosts[0].mote.attach_board(started(folder / "copy/0", radios[1]).answer_drone)
    boards.fly("--trust-clock", route=range(1, 6))
    boards.log_on_both()
    return boards


@pytest.mark.parametrize("options", [(), ("--trust-clock",)], ids=["told no time", "told"])
def test_a_restart_ends_no_second_board(tmp_path, monkeypatch, options):
    boards = with_two_lives(tmp_path, monkeypatch)
    for _ in range(2):
        boards.fly(*options, route=range(6))
        boards.swap()
        boards.log_on_both()
    boards.restart(0)
    for _ in range(2):
        boards.log_on_both()
        boards.fly(*options, route=range(6))
        boards.hold()


@pytest.mark.parametrize("radios", [("", ""), (FIRST, SECOND)], ids=["alike", "with addresses"])
def test_a_merge_shows_that_two_teams_have_met_two_boards(tmp_path, monkeypatch, radios):
    boards = with_two_lives(tmp_path, monkeypatch, radios)
    shutil.copytree(tmp_path / "drone", tmp_path / "backup")
    boards.fly_with_the_backup("--trust-clock")
    boards.swap()
    boards.log_on_both()
    boards.fly("--trust-clock")
    frostline("archive", "merge", boards.survey.parent, tmp_path / "backup/archive.sqlite")
    boards.log_on_both()
    boards.fly()
    boards.hold()


@pytest.mark.parametrize("radios", [("", ""), (FIRST, SECOND)], ids=["erased", "dismissed"])
def test_a_visit_that_tells_no_time_ends_a_second_board_too(tmp_path, monkeypatch, radios):
    boards = Boards(tmp_path, monkeypatch, radios)
    for _ in range(2):
        boards.log_on_both()
        boards.fly(route=range(6) if radios[0] else None)
        boards.swap()
    assert boards.accounts()[0].shared
    boards.swap() if radios[0] else boards.restart(0, wipes=True)
    boards.fly(route=range(6))
    assert boards.kinds_from_now() == (set() if radios[0] else {"unchecked"})


@pytest.mark.parametrize("seed", [*range(12), 22, 23, 25, 39, 44])
def test_one_board_never_passes_for_two(tmp_path, monkeypatch, seed):
    field, rng, images = Field(tmp_path, monkeypatch), random.Random(seed), []
    field.log(2, 0)
    field.fly("--trust-clock")
    shutil.copytree(tmp_path / "drone", tmp_path / "backup")
    for _ in range(12):
        images.append(bytes(field.hosts[0].flash.image))
        fly = rng.choice([field.fly, field.fly, field.fly_with_the_backup][: 2 + seed % 2])
        with killed_at_commit(rng.randint(1, 200)):
            fly(route=rng.sample(field.all, 6))
        if lead_hours := rng.choice([0, 0, 0, 2.9, -1.3]):
            field.wait(200)
            fly("--trust-clock", lead_hours=lead_hours)
        if rng.random() < 0.5:
            field.hosts[0].flash.image[:] = rng.choice(images[-3:])
            field.restart(0, wipes=rng.random() < 0.5)
        field.log(rng.choice([0.5, 4]), 0)
        if lead_hours:
            field.fly("--trust-clock")
    frostline("archive", "merge", field.survey.parent, tmp_path / "backup/archive.sqlite")
    assert not any(account.shared for account in field.accounts().values())


def test_nor_does_one_whose_wipe_a_recovered_backup_has_missed(tmp_path, monkeypatch):
    field = Field(tmp_path, monkeypatch)
    field.fly("--trust-clock")
    backup = field.path.read_bytes()
    field.restart(0, wipes=True, down_hours=1)
    field.fly("--trust-clock")
    field.path.write_bytes(backup)
    field.log(1)
    field.fly("--trust-clock", "--recover", "0-5")
    assert not field.accounts()[0].unchecked


def test_nor_one_that_was_wiped_before_the_other_teams_visit_broke_off(tmp_path, monkeypatch):
    field = Field(tmp_path, monkeypatch)
    field.fly("--trust-clock")
    shutil.copytree(tmp_path / "drone", tmp_path / "backup")
    for fly in field.fly, field.fly_with_the_backup:
        field.log(1)
        fly()
    field.restart(0, wipes=True, down_hours=1)
    monkeypatch.setattr(Collector, "pull_own", break_off)
    field.fly_with_the_backup("--trust-clock")
    frostline("archive", "merge", field.survey.parent, tmp_path / "backup/archive.sqlite")
    assert not field.accounts()[0].shared


def test_a_slow_clock_ends_no_second_board_early(tmp_path, monkeypatch):
    boards = with_two_lives(tmp_path, monkeypatch)
    for _ in range(2):
        boards.fly("--trust-clock")
        boards.swap()
        boards.log_on_both()
    boards.restart(0, wipes=True)
    cured_s = boards.now_s
    for lead_hours in -2, 0:
        boards.fly("--trust-clock", lead_hours=lead_hours)
        boards.log(1)
    assert cured_s <= boards.accounts()[0].shared[-1][1] < boards.now_s
