"""A daemon expires no reading within its window by the system's uptime, whatever the system's clock does."""

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import pytest

from frostline.mote.ports import Refused
from tests.device.test_adapters import CONFIG
from tests.device.test_fates import Board

WINDOW_S = CONFIG.window_s


@pytest.fixture(params=["guided"])
def board(request, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Board]:
    monkeypatch.setattr("os.fdatasync", lambda _: None)
    monkeypatch.setattr(Board, "settings", replace(Board.settings, protocol=request.param))
    board = Board(tmp_path, monkeypatch)
    with board.stack:
        yield board


def first_reading(board: Board) -> str:
    """Thin shares expire a segment at a time, so enough follow it to close its own."""
    return next(iter([board.offer() for _ in range(250 if board.settings.protocol == "guided" else 1)]))


def fate_once_room_is_short(board: Board, reading: str) -> str:
    if board.settings.protocol != "guided":
        return board.fate_for_room(reading)
    del board.mote.state.store.chip.free[1:]
    with suppress(Refused):
        for _ in range(250):
            board.offer()
    board.wait(1)
    return board.fate(reading)


@pytest.mark.parametrize("rate", [1, 1.7])
def test_a_fast_clock_expires_a_reading_only_after_its_window(board: Board, rate: float) -> None:
    board.rate, reading = rate, first_reading(board)
    board.wait(WINDOW_S / 2)
    board.restart()
    board.wait(WINDOW_S / 2 - 120)
    assert fate_once_room_is_short(board, reading) == "pending"
    board.wait(WINDOW_S / 2)
    assert fate_once_room_is_short(board, reading) == "expired"


@pytest.mark.parametrize(("step_s", "restarts"), [(110, ""), (540, "the daemon"), (540, "the system")])
def test_nor_do_steps_that_add_up_to_hours(board: Board, step_s: int, restarts: str) -> None:
    reading, steps = first_reading(board), 20_000 // step_s
    for _ in range(steps):
        board.wait(120)
        board._clock_s += step_s
        board.up_s = 20.0 if restarts == "the system" else board.up_s
        if restarts:
            board.restart()
    board.wait(WINDOW_S - steps * (180 if restarts else 120) - 120)
    assert fate_once_room_is_short(board, reading) == "pending"


@pytest.mark.parametrize("loss", ["rollback", "file"])
def test_nor_does_a_rollback_or_a_damaged_file(board: Board, loss: str) -> None:
    board.offer()
    image = board.folder.flash.read_bytes()
    board.wait(1.5 * WINDOW_S)
    if loss == "file":
        board.folder.ages.write_bytes(b"damaged")
    board.restart(image if loss == "rollback" else b"")
    board.rate, reading = 1.7, first_reading(board)
    board.wait(WINDOW_S - 120)
    fate_once_room_is_short(board, reading)  # for which the one from before may make way
    assert fate_once_room_is_short(board, reading) == "pending"
