"""A restart that lost no time suspends the holds of a source whose clock was already in doubt."""

import pytest

from frostline.device.first_image import first_image
from frostline.formats.survey import HOUR_S
from tests.support.device.board import CONFIG, Board
from tests.support.known import known_bug, promised

pytestmark = pytest.mark.slow


@known_bug("M88")
def test_a_restart_after_an_undone_step_of_the_clock_ends_no_hold(tmp_path, monkeypatch):
    (tmp_path / "flash").write_bytes(first_image(CONFIG))
    board = Board(tmp_path, monkeypatch)
    with board.stack:
        reading = board.first_reading()
        board.mote.source.note_held(b"1234567", board.mote.source.choose(True, 1.0, True)[0], 4)
        for step_s in HOUR_S, -HOUR_S:
            board._clock_s += step_s
            board.wait(60)
            board.daemon._tend()
        assert board.mote.clock.is_in_doubt
        assert board.ask(do="fate", reading=reading).get("held")
        board.restart()
        with promised():
            assert board.ask(do="fate", reading=reading).get("held")
