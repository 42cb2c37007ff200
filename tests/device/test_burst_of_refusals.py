"""A mote counts every refusal of a burst that is too long for its flash to follow."""

import pytest

from tests.support.known import known_bug, promised

pytestmark = pytest.mark.slow

REFUSALS = 1_500


def counted(board) -> int:
    return sum(count for *_, count in board.mote.source.refusals)


@pytest.fixture
def refusing(board):
    for _ in range(REFUSALS):
        assert "refused" in board.ask(do="submit", payload="ab", uptime_s=-1e9)
    return board


def test_a_restart_forgets_none_and_the_file_goes_once_the_flash_has_them(refusing):
    for _ in range(2):
        refusing.restart()
        assert counted(refusing) == REFUSALS
    refusing.wait(300)
    refusing.daemon._tend()
    assert not refusing.folder.refusals.exists()
    refusing.restart()
    assert counted(refusing) == REFUSALS


def test_a_new_flash_does_not_inherit_them(refusing):
    refusing.restart(bytes([255]) * refusing.folder.flash.stat().st_size)
    assert not counted(refusing)


@known_bug("M65")
def test_nor_does_a_power_cut_that_takes_the_file(refusing):
    refusing.folder.refusals.unlink()
    refusing.restart()
    with promised():
        assert counted(refusing) == REFUSALS
