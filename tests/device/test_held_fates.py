"""A daemon tells the fate of a held reading, also one that it has erased, and takes the mark of urgency."""

import time
from types import SimpleNamespace

import pytest

from frostline.cli import logger_follow
from frostline.device import fates
from frostline.device.sensor import Sensor
from frostline.formats.reading import is_marked_urgent
from frostline.formats.survey import HOUR_S
from tests.support.commands import frostline
from tests.support.mote_host import SEGMENT_READINGS
from tests.support.sites.camp import table
from tests.support.small_mesh import fail
from tests.support.stored import pending_on

pytestmark = pytest.mark.slow

PAGE, LATER_PAGE = b"1234567", b"2345678"
PAGE_READINGS = SEGMENT_READINGS + 1


def fate(board, reading):
    return board.ask(do="fate", reading=reading)


def held_and_erased(board):
    """Two readings, in two held pages."""
    readings = []
    for name in PAGE, LATER_PAGE:
        readings.append(board.first_reading())
        board.mote.source.note_held(name, board.mote.source.choose(True, 1.0, True)[0], 4)
        board.wait(1)
    assert fate(board, readings[0]) == {"state": "pending", "held": True}
    board.fate_for_room(readings[0])
    return readings


@pytest.mark.parametrize("trouble", ["none", "only the file has the ids", "the disk takes no writes"])
def test_an_erased_reading_is_held_until_a_list_seals_its_page(board, monkeypatch, trouble):
    if trouble == "the disk takes no writes":
        monkeypatch.setattr(fates.Fates, "_append", fail)
    first, second = held_and_erased(board)
    board.restart()
    assert fate(board, first) == fate(board, second) == {"state": "pending", "held": True, "erased": True}
    status = board.ask(do="status")
    assert status["held"] == 2 * PAGE_READINGS >= status["held_and_erased"] > PAGE_READINGS
    assert status["pending"] == status["held_and_erased"] + len(pending_on(board.mote))
    if trouble == "only the file has the ids":
        board.daemon._fates.states.clear()
    board.mote.source.seal_pages([PAGE])
    for _ in range(2):
        board.wait(HOUR_S)
        assert (fate(board, first), fate(board, second)["state"]) == ({"state": "sealed"}, "pending")
        assert board.ask(do="status")["held"] == PAGE_READINGS
        board.restart()


def test_a_kill_between_a_late_seal_and_its_notice_loses_no_fate(board):
    first, second = held_and_erased(board)
    board.restart()  # which finds the free segments again
    board.mote.source.seal_pages([PAGE, LATER_PAGE])
    board.restart()
    board.wait(300)
    assert fate(board, first) == fate(board, second) == {"state": "sealed"}


def test_the_mark_of_urgency_is_signed_and_outlasts_a_restart(board):
    plain, urgent = board.offer(), board.submit(urgent=True)["reading"]
    assert board.submit(urgent="yes") == {"error": "urgent is true or false"}
    assert (is_marked_urgent(plain), is_marked_urgent(urgent)) == (False, True)
    board.restart()
    assert [one.is_urgent for one in board.mote.source.choose(True, 1.0)[0]] == [False, True]
    board.seal()
    assert board.fate(urgent) == "sealed"


@pytest.mark.parametrize("urgent", [[], ["--urgent"]])
@pytest.mark.parametrize("what", ["text", "file", "follow"])
def test_the_command_marks_a_reading_or_each_row_only_if_it_is_told_to(board, monkeypatch, what, urgent):
    def stop(_seconds):
        raise KeyboardInterrupt

    monkeypatch.setattr(Sensor, "_ask", lambda _, request, _s: board.ask(**request))
    monkeypatch.setattr(logger_follow, "time", SimpleNamespace(sleep=stop, monotonic=lambda: 0))
    (path := board.folder.flash.with_name("logger.csv")).write_text(table("0", dict.fromkeys(range(3), -1.5)))
    given = {"text": ["tilt"], "file": ["--csv", path], "follow": ["--csv", path, "--follow"]}[what]
    frostline("sensor", "submit", path.parent, *given, *urgent)
    marks = [one.is_urgent for one in board.mote.source.choose(True, 1.0)[0]]
    assert marks == [bool(urgent)] * (1 if what == "text" else 3)


@pytest.mark.parametrize("how", ["runs", "restarts", "is down", "is paused"])
def test_a_source_that_is_cut_off_keeps_its_readings_once_their_shares_have_left_the_window(
    board, monkeypatch, how
):
    erased, _ = held_and_erased(board)
    board.restart()  # which finds the free segments again
    kept = board.first_reading()
    board.mote.source.note_held(b"3456789", board.mote.source.choose(True, 1.0, True)[0], 4)
    for hours, is_held in (board.mote.config.window_s // HOUR_S - 1, True), (3, False):
        (board.wait if how in ("runs", "restarts") else board.pause)(hours * HOUR_S)
        if how in ("restarts", "is down"):
            board.restart()
        assert [fate(board, one).get("held", False) for one in (erased, kept)] == [is_held] * 2
    assert board.ask(do="status")["held"] == 0
    board.fate_for_room(kept)
    assert fate(board, kept) == {"state": "pending"}
    assert fate(board, erased) == {"state": "pending", "erased": True}
    monkeypatch.setattr(Sensor, "_ask", lambda _, request, _s: board.ask(**request))
    assert Sensor(board.folder.path).wait(erased) == "unknown"


def reboot_without_a_battery(board, monkeypatch):
    """Its system's clock goes on from where it stopped."""
    monkeypatch.setattr("frostline.device.outage._has_battery", lambda: False)
    board.up_s = 50.0
    board.restart()
    assert board.mote.clock.is_in_doubt


@pytest.mark.parametrize("restarts", [0, 1])
@pytest.mark.parametrize("windows", [0.1, 2])
def test_a_board_that_lost_the_time_of_an_outage_calls_nothing_held_until_it_learns_that_time(
    board, monkeypatch, windows, restarts
):
    erased, _ = held_and_erased(board)
    board.restart()  # which finds the free segments again
    kept = board.first_reading()
    board.mote.source.note_held(b"3456789", board.mote.source.choose(True, 1.0, True)[0], 4)
    reboot_without_a_battery(board, monkeypatch)
    for _ in range(restarts):
        board.restart()
    assert fate(board, erased) == {"state": "pending", "erased": True}
    assert board.ask(do="status")["held"] == 0
    board.fate_for_room(kept)
    assert fate(board, kept) == {"state": "pending"}
    board.visit(time.time() + windows * board.mote.config.window_s)
    assert [fate(board, one).get("held", False) for one in (erased, kept)] == [windows < 1] * 2
    board.fate_for_room(kept)
    assert fate(board, kept).get("erased", False) == (windows < 1)


def test_a_receipt_from_after_the_outage_counts_though_the_clock_is_in_doubt(board, monkeypatch):
    reboot_without_a_battery(board, monkeypatch)
    erased, _ = held_and_erased(board)
    assert fate(board, erased) == {"state": "pending", "held": True, "erased": True}


@pytest.mark.parametrize("windows", [2, -2])
@pytest.mark.parametrize("is_undone_by", ["the clock", "the drone"])
def test_a_step_of_the_clock_ends_no_hold_once_it_is_undone(board, windows, is_undone_by):
    erased, _ = held_and_erased(board)
    board.restart()  # which finds the free segments again
    kept = board.first_reading()
    board.mote.source.note_held(b"3456789", board.mote.source.choose(True, 1.0, True)[0], 4)
    board._clock_s += (step_s := windows * board.mote.config.window_s)
    board.wait(60)
    board.daemon._tend()
    board.wait(2 * HOUR_S)
    board.fate_for_room(kept)
    assert fate(board, kept) == {"state": "pending"}, "the step may be an outage that has come to light"
    if is_undone_by == "the clock":
        board._clock_s -= step_s
        board.daemon._tend()
    else:
        board.visit(time.time() - step_s)
    board.wait(600)
    assert [fate(board, one).get("held") for one in (erased, kept)] == [True, True]
    board.fate_for_room(kept)
    assert fate(board, kept).get("erased")
