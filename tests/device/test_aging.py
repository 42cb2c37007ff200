"""No clock, restart or rollback makes a daemon erase a pending reading. Only a flight does."""

import pytest

from tests.support.device.board import CONFIG, Board

pytestmark = pytest.mark.slow

WINDOW_S = CONFIG.window_s


@pytest.mark.long
@pytest.mark.parametrize(("rate", "step_s"), [(1, 0), (1, 200), (1.7, 540), (30, 0), (0, 0), (1, -540)])
@pytest.mark.parametrize("restarts", ["", "the daemon", "the system"])
def test_no_clock_and_no_restart_erases_a_reading(
    board: Board, rate: float, step_s: int, restarts: str
) -> None:
    board.rate, reading = rate, board.first_reading()
    for _ in range(20):
        board.wait(WINDOW_S / 16 / max(rate, 1))
        board._clock_s += step_s
        board.up_s = 20.0 if restarts == "the system" else board.up_s
        if restarts:
            board.restart()
    assert board.fate_for_room(reading) == "pending"
    assert {path.name for path in board.folder.path.iterdir()} <= {
        "flash",
        "fates.txt",
        "sensor.sock",
        "system-clock.txt",
    }


@pytest.mark.parametrize("loss", ["rollback", "file"])
def test_a_notice_from_before_a_rollback_or_a_lost_file_is_of_no_later_reading(
    board: Board, loss: str
) -> None:
    board.offer()
    image = board.folder.flash.read_bytes()
    board.first_reading()
    board.fetch()
    if loss == "file":
        board.lose_side_files()
    board.restart(image if loss == "rollback" else b"")
    reading = board.first_reading()
    board.fate_for_room(reading)  # for which those from before may make way
    assert board.fate_for_room(reading) == "pending"


def test_that_a_reading_is_fetched_needs_no_file_but_the_flash(board: Board) -> None:
    reading = board.first_reading()
    board.fetch()
    for path in board.folder.path.glob("*.txt"):
        path.unlink()
    board.restart()
    assert board.fate(reading) == "fetched"
    assert board.fate_for_room(reading) == "erased"
