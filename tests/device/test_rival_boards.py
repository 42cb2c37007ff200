"""One board's report must not account for the readings of another under the same id."""

import shutil

import pytest

from tests.device.test_other_boards import FIRST, SECOND, started
from tests.support.statements import Field


class Boards(Field):
    """Mote 0's folder is copied at hour 1. One of the two boards is in the mesh and in the drone's reach."""

    def __init__(self, folder, patch, radios=("", ""), is_said_to_move=False) -> None:
        super().__init__(folder, patch)
        copy = shutil.copytree(folder / "motes/0", folder / "copy/0")
        self.hosts[0].mote.attach_board(started(folder / "motes/0", radios[0]).answer_drone)
        self.log(1, 0)
        self.fly("--trust-clock")
        self.away = self.hosts[0]
        (copy / "flash").write_bytes(self.away.flash.image)
        self.start(0, out="copy")
        binding = started(copy, radios[1], radios[1] if is_said_to_move else None)
        self.hosts[0].mote.attach_board(binding.answer_drone)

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

    def is_accounted_for_from_now(self) -> bool:
        from_s = self.now_s + 60
        self.log(1, 0)
        self.fly()
        return not any(row[1] < self.now_s - 60 and from_s < row[2] for row in self.accounts()[0].rows())


@pytest.mark.parametrize("is_said_to_move", [False, True])
def test_the_readings_of_a_board_with_another_radio_are_named(tmp_path, monkeypatch, is_said_to_move):
    boards = Boards(tmp_path, monkeypatch, (FIRST, SECOND), is_said_to_move)
    boards.log_on_both()
    assert ("had a second board" in boards.fly("--trust-clock").stdout) != is_said_to_move
    boards.hold()
    assert boards.taken_s.keys() - boards.home
    boards.swap()
    boards.fly("--trust-clock")
    if is_said_to_move:
        boards.swap()
        boards.fly("--trust-clock")
    assert boards.is_accounted_for_from_now()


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
    assert boards.is_accounted_for_from_now()


@pytest.mark.parametrize("lead_hours", [0, 3, -0.5])
@pytest.mark.parametrize("wipes", [False, True], ids=["rolled back", "wiped"])
def test_a_board_that_has_lost_a_visit_is_not_two(tmp_path, monkeypatch, wipes, lead_hours):
    field = Field(tmp_path, monkeypatch)
    image = bytes(field.hosts[0].flash.image)
    field.log(2, 0)
    field.fly("--trust-clock", lead_hours=lead_hours)
    field.hosts[0].flash.image[:] = image
    field.restart(0, wipes=wipes)
    field.log(4, 0)
    assert "second board" not in field.fly("--trust-clock").stdout
