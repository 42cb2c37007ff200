"""Two things that the contract has no exception for."""

from frostline.formats.survey import HOUR_S
from tests.device.board import CONFIG, Board
from tests.device.conftest import board
from tests.support.bench import SIX
from tests.support.known import known_bug, promised
from tests.support.statements import Field

__all__ = ["board"]


@known_bug("M4")
def test_a_twin_is_current_a_window_after_the_other_has_gone(tmp_path, monkeypatch):
    field = Field(tmp_path, monkeypatch, [*SIX, "--window-hours", 4])
    field.hosts[0].mote.state.disown()
    for _ in range(3):
        field.fly("--trust-clock")
        field.log(3, 1)
    motes = field.facts()["motes"]
    assert motes["current"] >= 5
    with promised():
        assert not motes["behind"]


@known_bug("M15")
def test_an_expiry_outlasts_the_file_of_fates(board: Board):
    reading = board.first_reading()
    board.wait(CONFIG.window_s + 3 * HOUR_S)
    assert board.fate_for_room(reading) == "expired"
    board.folder.fates.unlink()
    board.restart()
    with promised():
        assert board.fate(reading) == "expired"
