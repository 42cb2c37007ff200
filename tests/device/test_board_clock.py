"""A lone daemon gives a reading its right time, or marks it, whatever its clock has done."""

import os
import time

import pytest

from frostline.device.clock import Pace
from frostline.device.first_image import first_image
from frostline.device.radio import DRONE
from frostline.device.sensor import Sensor
from frostline.formats.call import pack_call
from frostline.formats.frames import Hello, pack_frame
from frostline.formats.reading import is_marked_in_doubt, stamp_s_of
from frostline.formats.survey import BLOCK_BYTES, HOUR_S
from tests.support.device.board import CONFIG, Board, dated_s
from tests.support.mote_host import blank
from tests.support.small_mesh import fail


@pytest.mark.parametrize("slip_s", [0, -HOUR_S, 200], ids=["steady", "stops", "steps"])
def test_a_visit_corrects_no_reading_across_a_slip_of_the_clock(board: Board, slip_s: int) -> None:
    board.daemon._sensors._request_s = board.up_s
    board.daemon._answer_sensor({"do": "submit", "payload": "00"})
    board.wait(HOUR_S)
    board.up_s -= slip_s * (slip_s < 0)
    board._clock_s += slip_s * (slip_s > 0)
    board.daemon._take_frame(DRONE, pack_call([]))
    _, readings, _ = board.mote.source.stamps.run_at(board.mote.clock.sample())
    assert readings == (slip_s == 0)


@pytest.mark.parametrize("step_s", [0, 100, -100])
def test_nor_after_days_of_uptime(board: Board, step_s: int) -> None:
    for hours in 0, 144:
        board.pause(hours * HOUR_S)
        board.daemon._sensors._request_s = board.up_s
        board.daemon._answer_sensor({"do": "submit", "payload": "00"})
    board.pause(120)
    board._clock_s += step_s
    board.daemon._take_frame(DRONE, pack_call([]))
    _, readings, _ = board.mote.source.stamps.run_at(board.mote.clock.sample())
    assert readings == (step_s == 0)


@pytest.mark.parametrize("drift", [-150e-6, 0, 150e-6])
@pytest.mark.parametrize("step_s", [20, -20])
def test_a_second_crystal_may_drift_for_days_and_a_step_still_shows(board, drift: float, step_s: int) -> None:
    board.rate, pace = 1 + drift, Pace(1, has_own_crystal=True)
    pace.read(time.time)
    for _ in range(300):
        board.pause(HOUR_S)
        assert pace.read(time.time)[1]
    board._clock_s += step_s
    assert not pace.read(time.time)[1]


@pytest.mark.slow
def test_a_damaged_file_of_the_setting_puts_the_clock_in_doubt(board: Board) -> None:
    board.mote.clock.is_in_doubt = False
    board.mote.state.save_setting()
    board.folder.clock_setting.write_bytes(b"damaged")
    for _ in range(2):
        board.restart()
        assert board.mote.clock.is_in_doubt


def test_a_reading_that_waits_out_a_short_pause_is_dated_by_its_offer(board: Board, monkeypatch) -> None:
    def ask_late(_sensor: Sensor, request: dict[str, object], *_: object) -> dict[str, object]:
        board.pause(45)
        return board.daemon._answer_sensor(request)

    monkeypatch.setattr(Sensor, "_ask", ask_late)
    board.daemon._sensors._request_s = offered_s = board.up_s
    assert stamp_s_of(Sensor(board.folder.socket).submit(b"")) == offered_s


@pytest.mark.parametrize("rate", [0, 0.01, 0.05, 0.1, 0.35, 0.5])
def test_a_mote_whose_clock_stands_still_is_to_the_mesh_as_a_dead_one(board: Board, rate: float) -> None:
    def takes_part() -> tuple[bool, bool]:
        opened, sent = board.mote.radio.opened, []
        board.daemon._radio.send = sent.append
        board.daemon._take_frame(1, pack_frame(CONFIG.mesh_key, 1, 0, blank(Hello)))
        board.daemon.broadcast([b"frame"])
        return board.mote.radio.opened > opened, bool(sent)

    assert takes_part() == (True, True)
    board.rate = rate
    board.pause(60)
    assert takes_part() == (rate >= 0.1, rate >= 0.1)
    assert bool(board.daemon._status()["troubles"]) == (rate < 0.1) and board.offer()
    board.rate = 1
    board.pause(60)
    assert takes_part() == (True, True)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("first_s", "next_s", "is_in_doubt"),
    [(-1e9, -1e9, True), (-1e9, -1e9 + 9_000, True), (9e4, -1e9, True), (9e4, 9e4, True), (9e4, 1e5, False)],
    ids=["1970", "1970 and slow to start", "1970 at last", "a saved time", "sound"],
)
def test_a_clock_that_starts_again_at_a_reboot_costs_no_reading_its_time(board, first_s, next_s, is_in_doubt):
    """The board's clock shows those times at two boots, which are at 90,000 s and 100,000 s."""
    board._clock_s = first_s
    board.restart()
    board.wait(HOUR_S)
    board.visit(9e4 + 60 + HOUR_S)
    assert not board.mote.clock.is_in_doubt
    board._clock_s, board.up_s = next_s, 20.0
    board.restart()
    taken_s = {}
    for hour in range(3):
        taken_s[board.offer()] = 1e5 + 60 + hour * HOUR_S
        board.wait(HOUR_S)
    assert set(map(is_marked_in_doubt, taken_s)) == {is_in_doubt}
    correction = board.visit(1e5 + 60 + 3 * HOUR_S)
    taken_s[board.offer()] = 1e5 + 60 + 3 * HOUR_S
    assert {one: dated_s(one, correction) for one in taken_s} == pytest.approx(taken_s, abs=30)


@pytest.mark.slow
def test_nor_does_a_first_boot_at_1970_with_a_flight_after_the_window(board):
    board._clock_s = -1e9
    board.restart(first_image(CONFIG))
    reading = board.offer()
    board.wait(2 * CONFIG.window_s)
    for later_s in 0, HOUR_S:  # in case the first flight is killed
        board.wait(later_s)
        assert dated_s(reading, board.visit(time.time() + 1e9 + 5_000)) == pytest.approx(5_060, abs=30)


@pytest.mark.slow
def test_the_number_of_a_reading_that_found_no_room_is_not_in_the_corrected_run(board):
    board._clock_s = -1e9
    board.restart()
    board.fill()
    correction = board.visit(5_000)
    board.seal()
    assert dated_s(board.offer(), correction) == pytest.approx(5_060, abs=30)
    assert board.visit(5_060).readings == correction.readings


def test_a_visit_corrects_no_reading_across_a_slip_at_1970(board):
    board._clock_s = -1e9
    board.restart()
    board.offer()
    board._clock_s += 200
    board.daemon._checked_s(time.time)
    assert board.visit(5_000) is None


@pytest.mark.slow
@pytest.mark.parametrize("lost", range(4))
def test_a_lost_block_leaves_the_clock_right_or_in_doubt(board, lost):
    board.visit(time.time() + 5 * HOUR_S)
    for _ in range(2):
        board.wait(2 * HOUR_S)
        for _ in range(100):
            board.mote.state.save_state()
    board.visit(time.time() + 9 * HOUR_S)
    image = bytearray(board.folder.flash.read_bytes())
    image[lost * BLOCK_BYTES : (lost + 1) * BLOCK_BYTES] = b"\xff" * BLOCK_BYTES
    board.restart(bytes(image))
    reading = board.offer()
    assert is_marked_in_doubt(reading) or abs(stamp_s_of(reading) - time.time() - 9 * HOUR_S) < 30


def test_a_setting_that_the_flash_would_not_take_outlasts_a_restart(board, monkeypatch):
    with monkeypatch.context() as failing:
        failing.setattr(os, "pwrite", fail)
        board.visit(time.time() + 5 * HOUR_S)
        board.daemon._setting.note()
    board.restart()
    assert stamp_s_of(board.offer()) == pytest.approx(time.time() + 5 * HOUR_S, abs=30)
    assert not board.folder.clock_setting.exists()


def test_the_status_says_what_a_wipe_has_left_in_doubt(board):
    assert board.ask(do="status")["doubts"] == []
    board.folder.flash.unlink()
    board.restart()
    clock, roster = board.ask(do="status")["doubts"]
    assert "clock" in clock and "roster" in roster
