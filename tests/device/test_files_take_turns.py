"""Files that wait at one full mote leave no refusal, and none holds another up for long."""

from contextlib import suppress
from itertools import count
from math import inf
from random import Random
from types import SimpleNamespace

import pytest

from frostline.cli import logger_file, logger_turns
from frostline.cli.logger_turns import Turns
from frostline.device.sensor import NotAccepted, Sensor
from frostline.mote.store.store import NoRoom, Store
from tests.support.commands import frostline
from tests.support.device.board import Board
from tests.support.sites.camp import table


class Tight(Board):
    """It has `room` for so many more readings."""

    def __init__(self, folder, patch) -> None:
        super().__init__(folder, patch)
        self.path, self.room, add = folder, 0, Store.add_reading

        def add_reading(*given):
            if not self.room:
                raise NoRoom
            self.room -= 1
            return add(*given)

        patch.setattr(Store, "add_reading", add_reading)
        patch.setattr(Sensor, "_ask", lambda _, request, _s: self.ask(**request))

    def command(self, lock: str = "turn") -> Turns:
        turns = Turns(
            self.path / lock, lambda payload, _s: Sensor(self.path).submit(payload, will_retry=True)
        )
        self.stack.callback(turns.close)
        return turns

    @property
    def refusals(self) -> int:
        return sum(abs(readings) for *_, readings in self.mote.source.refusals)


@pytest.fixture
def board(tmp_path, monkeypatch):
    slept_s = []
    clock = SimpleNamespace(monotonic=lambda: len(slept_s) / 2, sleep=slept_s.append)
    monkeypatch.setattr(logger_turns, "time", clock)
    with (board := Tight(tmp_path, monkeypatch)).stack:
        yield board


def test_a_second_command_offers_nothing_while_a_row_of_the_first_waits(board, monkeypatch) -> None:
    def give(value):
        (path := board.path / f"{value}.csv").write_text(table("0", {0: value}))
        return frostline("sensor", "submit", board.path, "--csv", path)

    def sleep(_seconds):
        if board.room:
            raise KeyboardInterrupt
        board.room = 2
        give(2)

    monkeypatch.setattr(logger_file, "time", SimpleNamespace(sleep=sleep, monotonic=lambda: 0))
    assert not give(1).exit_code and not give(2).exit_code
    assert (board.mote.source.pending_count, board.refusals) == (2, 0)


@pytest.mark.parametrize("seed", range(5))
def test_no_refusal_stands_once_all_rows_of_any_files_are_taken(board, seed) -> None:
    rng = Random(seed)
    due = {board.command(): [bytes([file, row]) for row in range(1, 6)] for file in range(2 + seed)}
    while waiting := [one for one in due if due[one]]:
        board.room += rng.random() < 0.15
        with suppress(NotAccepted):
            (command := rng.choice(waiting)).submit(due[command][-1], inf)
            due[command].pop()
    assert (board.mote.source.pending_count, board.refusals) == (5 * len(due), 0)


@pytest.mark.parametrize("cause", ["it has ended", "it has stalled", "time is up", "no lock"])
def test_a_waiting_command_does_not_hold_another_up_and_its_refusal_counts(board, monkeypatch, cause) -> None:
    first, second = board.command(), board.command("turn/in a file" if cause == "no lock" else "turn")
    with pytest.raises(NotAccepted):
        first.submit(b"1", inf)
    board.room = 1
    if cause == "it has ended":
        first.close()
    if cause == "it has stalled":
        with pytest.raises(NotAccepted, match="another file"):
            second.submit(b"2", inf)
        later = count(logger_turns.time.monotonic() + 121)
        monkeypatch.setattr(logger_turns, "time", SimpleNamespace(monotonic=lambda: next(later)))
    assert second.submit(b"2", 0 if cause == "time is up" else inf) and board.refusals == 1


def test_a_long_file_gives_way_to_one_that_has_asked_for_a_turn(board, monkeypatch) -> None:
    long, short, taken = board.command(), board.command(), []
    for command in long, short:
        with pytest.raises(NotAccepted):
            command.submit(b"1", inf)
    board.room = 2
    monkeypatch.setattr(logger_turns.time, "sleep", lambda _: taken.append(short.submit(b"3", inf)))
    long.submit(b"1", inf)
    with pytest.raises(NotAccepted):
        long.submit(b"2", inf)
    assert len(taken) == 1
