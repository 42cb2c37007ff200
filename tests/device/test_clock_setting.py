"""The drone's setting of a clock, while the flash will not take it."""

from pathlib import Path

import pytest

from frostline.device.clock_setting import ClockSetting
from frostline.mote.events import Telemetry
from frostline.mote.retry import succeeds
from frostline.mote.sizes import room_of
from frostline.mote.state import State
from frostline.sim.flash import MemoryFlash, deployed
from tests.support.device.board import CONFIG


class Board(MemoryFlash):
    """While `is_failing`, a sync fails, though what was written has landed."""

    is_failing = False
    syncs = 0

    def sync(self) -> None:
        self.syncs += 1
        super().sync()
        if self.is_failing:
            raise OSError("it cannot sync")

    def boot(self, path: Path) -> int:
        self.store = State(CONFIG, self, room_of(CONFIG), 0, Telemetry())
        self.setting = ClockSetting(path, self.store)
        return self.store.clock.correction_s

    def set_clock(self, correction_s: int) -> None:
        self.store.clock.correction_s = correction_s
        succeeds(self.store.save_setting, tries=1)
        self.setting.note()


@pytest.fixture
def path(tmp_path: Path) -> Path:
    return tmp_path / "clock.txt"


@pytest.fixture
def board(path: Path) -> Board:
    board = Board(deployed())
    board.boot(path)
    board.is_failing = True
    board.set_clock(-18_000)
    return board


def test_the_drone_is_not_kept_waiting_for_a_flash_that_has_failed(board: Board) -> None:
    syncs = board.syncs
    board.setting.note()
    assert board.syncs == syncs


def test_a_setting_that_is_taken_back_stays_in_the_file_until_the_flash_has_it(
    board: Board, path: Path
) -> None:
    board.set_clock(0)
    board.setting.tend()
    assert path.exists() and board.boot(path) == 0
    board.is_failing = False
    board.setting.tend()
    assert not path.exists() and board.boot(path) == 0


@pytest.mark.parametrize("takes_it", ["the flash", "the file"])
def test_the_file_ends_no_doubt_that_came_later(board: Board, path: Path, takes_it: str) -> None:
    board.store.clock.is_in_doubt = True
    if takes_it == "the flash":
        board.is_failing = False
        board.store.save_setting()
    else:
        board.setting.note()
    assert board.boot(path) == -18_000 and board.store.clock.is_in_doubt
    board.is_failing, board.store.clock.is_in_doubt = False, False
    board.set_clock(-18_000)  # a visit
    assert board.boot(path) == -18_000 and not board.store.clock.is_in_doubt


def test_no_flipped_bit_changes_the_setting(board: Board, path: Path) -> None:
    sound = path.read_bytes()
    for bit in range(8 * len(sound)):
        path.write_bytes((int.from_bytes(sound) ^ 1 << bit).to_bytes(len(sound)))
        board.store.clock.correction_s = 0
        ClockSetting(path, board.store)
        assert board.store.clock.correction_s == -18_000


@pytest.mark.long
def test_a_file_with_no_sound_line_is_not_believed(
    board: Board, path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    path.write_bytes(path.read_bytes().replace(b"-18", b"-08"))
    assert board.boot(path) != -8_000 and "it is damaged" in caplog.text
