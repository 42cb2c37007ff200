"""A daemon's status is not well while its readings wait and nothing seals, and counts no dead neighbour."""

import pytest

from frostline.formats.frames import Hello, pack_frame
from frostline.formats.survey import HOUR_S
from tests.support.bench import Bench, wait_until
from tests.support.commands import frostline
from tests.support.mote_host import SEGMENT_READINGS, blank
from tests.support.stored import pending_on


def is_stalled(board) -> bool:
    return "nothing seals" in str(board.ask(do="status")["troubles"])


def test_a_long_wait_is_a_trouble_until_a_reading_seals_and_a_restart_does_not_hide_it(board):
    board.wait(4 * HOUR_S)
    board.offer()
    board.wait(2.8 * HOUR_S)
    assert not is_stalled(board)
    board.wait(0.4 * HOUR_S)
    assert is_stalled(board)
    board.restart()
    board.wait(HOUR_S)
    assert is_stalled(board)
    board.seal()
    assert not is_stalled(board)
    board.wait(4 * HOUR_S)
    assert not is_stalled(board)


@pytest.mark.parametrize("restarts", [False, True], ids=["paused", "down"])
def test_nor_does_an_hour_in_which_the_daemon_did_not_run(board, restarts):
    board.offer()
    board.wait(HOUR_S)
    board.pause(HOUR_S)
    if restarts:
        board.restart()
    board.wait(1.2 * HOUR_S)
    assert is_stalled(board)


@pytest.mark.slow
@pytest.mark.parametrize("is_fetched", [False, True])
def test_nor_does_the_erasure_of_the_readings_that_have_waited(board, is_fetched):
    """The flash has only readings of the last two hours."""
    for hour in range(4):
        board.first_reading()
        board.mote.source.note_held(b"123456%d" % hour, board.mote.source.choose(True, 1.0, True)[0], 4)
        board.mote.state.store.readings.stream.close_segment()
        board.wait(HOUR_S - 300)
        while hour == 2 and board.mote.source.pending_count > SEGMENT_READINGS + 1:
            assert board.mote.state.store.erasure.drop_held(board.mote.state.now_s)
        assert is_stalled(board) == (hour == 3)
    if is_fetched:
        spans = [one[1:] for one in board.mote.source.held.erased(0)[1]]
        board.mote.source.held.note_fetched(spans, board.mote.state.now_s)
        board.wait(1)
    board.restart()
    assert is_stalled(board) and board.mote._view.freshness().pending == 4 * (SEGMENT_READINGS + 1)


def test_a_clock_that_a_visit_has_set_forward_makes_no_reading_late(board):
    board.offer()
    board.visit(board.mote.clock.wall_s + 30 * HOUR_S)
    board.wait(HOUR_S)
    assert not is_stalled(board)


def test_nor_do_the_old_seals_that_a_restart_tells_again(board):
    board.offer()
    board.offer()
    board.mote.source.seal(pending_on(board.mote)[1:])
    board.wait(4 * HOUR_S)
    board.restart()
    assert is_stalled(board)


def test_a_restart_does_not_forget_that_a_fresh_reading_has_sealed(board):
    board.offer()
    board.wait(2.5 * HOUR_S)
    board.offer()
    board.mote.source.seal(pending_on(board.mote)[1:])
    board.wait(HOUR_S)
    board.restart()
    assert not is_stalled(board)
    board.wait(2.5 * HOUR_S)
    assert is_stalled(board)


def test_a_neighbour_counts_only_while_it_is_heard(board):
    for hour in range(4):
        for sender in [1, 2, 3][: 1 if hour else 3]:
            board.daemon._take_frame(
                sender, pack_frame(board.mote.config.mesh_key, sender, hour, blank(Hello))
            )
        if not hour:
            assert board.ask(do="status")["neighbours"] == 3
        board.wait(HOUR_S)
    assert board.ask(do="status")["neighbours"] == 1


@pytest.mark.long
def test_on_real_daemons_both_commands_exit_1_once_half_the_motes_are_dead(tmp_path):
    with Bench(tmp_path, speed=300) as bench:

        def exits() -> tuple[int, int]:
            flown = frostline("fly", bench.survey, "--radio", bench.radio, "--wait", 3, "--trust-clock")
            return frostline("sensor", "status", bench.folder(0)).exit_code, flown.exit_code

        bench.start(*range(6))
        sensor = bench.sensor(0)
        assert sensor.wait(sensor.submit(b"before")) == "sealed" and exits() == (0, 0)
        bench.kill(3, 4, 5)
        sensor.submit(b"after")
        hour = sensor.status()["hour"]
        wait_until(lambda: sensor.status()["hour"] > hour + 3.5, "the reading has waited too long")
        assert exits() == (1, 1) and sensor.status()["neighbours"] == 2
