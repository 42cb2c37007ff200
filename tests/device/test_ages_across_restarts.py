"""A restart of the daemon or of its system neither ages a pending reading nor makes it young again."""

from itertools import product

import pytest

from frostline.formats.survey import HOUR_S
from tests.device.board import CONFIG
from tests.support.mote_host import MARGIN_S


@pytest.mark.parametrize(
    ("up_s", "down_s", "step_s", "is_the_systems"),
    [(420, 0, 0, True), *product([240], [30, 900], [0, 300], [False, True])],
)
def test_twenty_restarts_make_an_expiry_neither_early_nor_long_overdue(
    board, up_s, down_s, step_s, is_the_systems
):
    reading, ends_s = board.first_reading(), board._clock_s + CONFIG.window_s + 20 * step_s
    for _ in range(20):
        board.wait(up_s)
        board.pause(down_s)
        board._clock_s += step_s
        board.up_s = 20.0 if is_the_systems else board.up_s
        board.restart()
    board.wait(ends_s - board._clock_s - 120)
    assert board.fate_for_room(reading) == "pending"
    board.wait(20 * (up_s + down_s) + MARGIN_S + HOUR_S)  # so short a life may count for nothing
    assert board.fate_for_room(reading) == "expired"


def test_a_full_mote_that_never_runs_for_long_logs_again(board):
    reading, ends_s = board.first_reading(), board.up_s + 1.5 * CONFIG.window_s
    while board.up_s < ends_s:
        board.wait(18 * 60)
        board.restart()
    assert board.fate_for_room(reading) == "expired"


def test_its_ages_need_no_file_but_the_flash(board):
    reading = board.first_reading()
    board.wait(CONFIG.window_s + MARGIN_S + HOUR_S)
    for path in board.folder.path.glob("*.txt"):
        path.unlink()
    board.restart()
    assert board.fate_for_room(reading) == "expired"
