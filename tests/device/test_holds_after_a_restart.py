"""A restart that lost no time leaves a source's holds as they were, though its clock is in doubt (M88)."""

import pytest

from frostline.device.first_image import first_image
from frostline.formats.survey import HOUR_S
from tests.support.device.board import CONFIG, Board

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("down_s", [0, 2 * HOUR_S])
def test_a_restart_after_an_undone_step_of_the_clock_ends_no_hold(tmp_path, monkeypatch, down_s):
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
        board.pause(down_s)
        board.restart()
        assert board.ask(do="fate", reading=reading).get("held")


@pytest.mark.parametrize("is_lost_first", [False, True])
def test_a_restart_doubts_just_the_holds_from_before_a_loss_of_time(tmp_path, monkeypatch, is_lost_first):
    (tmp_path / "flash").write_bytes(first_image(CONFIG))
    board = Board(tmp_path, monkeypatch)
    with board.stack:
        reading = board.first_reading()
        if is_lost_first:
            board.mote.doubt_clock()
        board.mote.source.note_held(b"1234567", board.mote.source.choose(True, 1.0, True)[0], 4)
        if not is_lost_first:
            board.mote.doubt_clock()
        for down_s in 0, HOUR_S:
            board.pause(down_s)
            board.restart()
            assert bool(board.ask(do="fate", reading=reading).get("held")) == is_lost_first


def test_a_restart_does_not_end_the_doubt_of_a_clock_that_is_still_set_back(tmp_path, monkeypatch):
    (tmp_path / "flash").write_bytes(first_image(CONFIG))
    board = Board(tmp_path, monkeypatch)
    with board.stack:
        board.wait(3 * HOUR_S)
        reading = board.first_reading()
        board.mote.source.note_held(b"1234567", board.mote.source.choose(True, 1.0, True)[0], 4)
        board._clock_s -= HOUR_S
        board.wait(60)
        board.daemon._tend()
        for _ in range(2):
            assert not board.ask(do="fate", reading=reading).get("held")
            board.restart()


def test_an_outage_doubts_the_holds_from_before_a_step_back_though_others_followed(tmp_path, monkeypatch):
    (tmp_path / "flash").write_bytes(first_image(CONFIG))
    board = Board(tmp_path, monkeypatch)
    with board.stack:
        board.wait(3 * HOUR_S)
        reading = board.first_reading()
        board.mote.source.note_held(b"1234567", board.mote.source.choose(True, 1.0, True)[0], 4)
        board._clock_s -= HOUR_S
        board.wait(60)
        board.daemon._tend()
        board.submit()
        board.mote.source.note_held(b"1234568", board.mote.source.choose(True, 1.0, True)[0], 4)
        board.mote.state.save_state()
        assert board.ask(do="fate", reading=reading).get("held")
        board.stack.close()
        board.pause(2 * HOUR_S)
        monkeypatch.setattr("frostline.device.outage.OutageWatch.way_stepped", lambda _: 0)  # in the outage
        board.restart()
        assert not board.ask(do="fate", reading=reading).get("held")
