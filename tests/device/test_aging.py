"""A daemon expires no reading within its window by the system's uptime, whatever the system's clock does."""

from itertools import product

import pytest

from frostline.formats.survey import HOUR_S
from tests.device.board import CONFIG, Board

WINDOW_S = CONFIG.window_s


@pytest.mark.parametrize("rate", [1, 1.7])
def test_a_fast_clock_expires_a_reading_only_after_its_window(board: Board, rate: float) -> None:
    board.rate, reading = rate, board.first_reading()
    board.wait(WINDOW_S / 2)
    board.restart()
    board.wait(WINDOW_S / 2 - 120)
    assert board.fate_for_room(reading) == "pending"
    board.wait(WINDOW_S / 2)
    assert board.fate_for_room(reading) == "expired"


@pytest.mark.parametrize(("step_s", "restarts"), [(110, ""), (540, "the daemon"), (540, "the system")])
def test_nor_do_steps_that_add_up_to_hours(board: Board, step_s: int, restarts: str) -> None:
    reading, steps = board.first_reading(), 20_000 // step_s
    for _ in range(steps):
        board.wait(120)
        board._clock_s += step_s
        board.up_s = 20.0 if restarts == "the system" else board.up_s
        if restarts:
            board.restart()
    board.wait(WINDOW_S - steps * (180 if restarts else 120) - 120)
    assert board.fate_for_room(reading) == "pending"


@pytest.mark.parametrize("loss", ["rollback", "file"])
def test_nor_does_a_rollback_or_a_damaged_file(board: Board, loss: str) -> None:
    board.offer()
    image = board.folder.flash.read_bytes()
    board.wait(1.5 * WINDOW_S)
    if loss == "file":
        board.lose_side_files()
    board.restart(image if loss == "rollback" else b"")
    board.rate, reading = 1.7, board.first_reading()
    board.wait(WINDOW_S - 120)
    board.fate_for_room(reading)  # for which the one from before may make way
    assert board.fate_for_room(reading) == "pending"


@pytest.mark.parametrize(
    ("step_s", "restarts"),
    [(step_s, restarts) for restarts in (False, True) for step_s in (130, 200, 540)],
)
def test_steps_of_the_clock_expire_no_reading_early(board: Board, step_s: int, restarts: bool) -> None:
    reading, ends_s = board.first_reading(), board.up_s + CONFIG.window_s
    for _ in range(20):
        board.wait(240)
        board.pause(30)
        board.offer()
        board._clock_s += step_s
        if restarts:
            board.restart()
    board.wait(ends_s - board.up_s - 60)
    assert board.fate_for_room(reading) == "pending"


@pytest.mark.parametrize(("down_s", "step_s"), [(30, 0), (30, 300), (900, 0), (900, 300)])
@pytest.mark.parametrize("is_the_systems", [False, True])
def test_restarts_expire_no_reading_early(
    board: Board, down_s: int, step_s: int, is_the_systems: bool
) -> None:
    reading, ends_s = board.first_reading(), board._clock_s + CONFIG.window_s + 20 * step_s
    for _ in range(20):
        board.wait(240)
        board.daemon._tend()
        board.pause(down_s)
        board._clock_s += step_s
        board.up_s = 20.0 if is_the_systems else board.up_s
        board.restart()
    board.wait(ends_s - board._clock_s - 60)
    assert board.fate_for_room(reading) == "pending"


@pytest.mark.parametrize(("rate", "step_s"), [*product([1, 1.7], [0, 200, 540]), (3, 0)])
def test_no_clock_and_no_restart_expires_a_reading(board: Board, rate: float, step_s: int) -> None:
    board.rate, reading = rate, board.offer()
    for _ in range(8):
        board.wait(CONFIG.window_s / 4)
        board._clock_s += step_s
        board.restart()
    assert board.fate(reading) == "pending"
    assert {path.name for path in board.folder.path.iterdir()} == {
        "flash",
        "fates.txt",
        "sensor.sock",
        "system-clock.txt",
    }


def test_a_fast_clock_expires_no_reading_within_its_window(board):
    board.rate = 1.7
    first, *_ = board.fill()
    board.wait(31 * HOUR_S)
    board.fill()
    assert board.fate(first) == "pending"
