"""Across an outage of its daemon or its system, a reading's time is right or marked, or it is refused."""

import random
import time

import pytest

from frostline.device.outage import _has_battery
from frostline.formats.reading import is_marked_in_doubt, stamp_s_of
from frostline.formats.survey import HOUR_S
from tests.support.device.board import dated_s

# By kind: whether the system starts again, and how much of the outage its clock counts.
OUTAGES = {
    "the daemon restarts": (False, 1),
    "the clock stands meanwhile": (False, 0),
    "the clock gains meanwhile": (False, 2),
    "a power cut with a battery": (True, 1),
    "a power cut with none": (True, 0),
}


class Field:
    """A board, and the true time."""

    def __init__(self, board, patch):
        self.board, self.true_s, self._boots = board, time.time(), 0
        patch.setattr("frostline.device.outage._boot_id", lambda: self._boots)
        patch.setattr("frostline.device.outage._has_battery", _has_battery)
        patch.setattr("frostline.device.outage._REAL_TIME_CLOCKS", board.folder.path)
        (board.folder.path / "rtc0").mkdir()
        self.visit()

    def run(self, minutes):
        for _ in range(minutes):
            self.board.wait(60)
            self.board.daemon._tend()
        self.true_s += 60 * minutes

    def visit(self):
        correction = self.board.visit(self.true_s)
        self.board.daemon._tend()
        return correction

    def go_down(self, kind, seconds):
        board, (reboots, counted) = self.board, OUTAGES[kind]
        board._clock_s += counted * seconds
        board.up_s = 0.0 if reboots else board.up_s + seconds
        self._boots += reboots
        board.pause(20)
        (board.folder.path / "rtc0/since_epoch").write_text(f"{time.time() if counted else 20:.0f}\n")
        board.restart()
        self.true_s += seconds + 80


@pytest.mark.slow
@pytest.mark.parametrize("kind", OUTAGES)
def test_only_a_clock_that_kept_time_is_believed_and_a_visit_corrects_the_others(board, monkeypatch, kind):
    field = Field(board, monkeypatch)
    field.run(25)
    field.go_down(kind, 5 * HOUR_S)
    reading, taken_s = board.offer(), field.true_s
    assert is_marked_in_doubt(reading) == (OUTAGES[kind][1] != 1)
    field.run(25)
    assert dated_s(reading, field.visit()) == pytest.approx(taken_s, abs=30)
    assert not is_marked_in_doubt(board.offer())


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(12))
def test_no_history_of_outages_leaves_a_wrong_time_unmarked(board, monkeypatch, seed):
    field, rng = Field(board, monkeypatch), random.Random(seed)
    for _ in range(12):
        field.run(rng.choice([0, 1, 15, 70]))
        kind, idle_s = rng.choice([*OUTAGES]), rng.choice([0, 2 * HOUR_S])
        board.pause(idle_s)  # the daemon was stopped long before the system
        field.true_s += idle_s
        if "power cut" in kind and rng.random() < 0.3:  # as on a full disk, or at an upgrade
            board.folder.system_clock.unlink()
        field.go_down(kind, rng.choice([90, 900, 2 * HOUR_S, 500 * HOUR_S]))
        reading = board.offer()
        assert is_marked_in_doubt(reading) or abs(stamp_s_of(reading) - field.true_s) < 60
        if rng.random() < 0.5:
            field.visit()


@pytest.mark.slow
@pytest.mark.parametrize("kind", [float, round])
@pytest.mark.parametrize("ago_s", [-1e9, -100, -0.4, 0, 45, 55, 100, HOUR_S, 1e9])
def test_a_reading_is_dated_by_the_uptime_that_it_gives_or_is_refused(board, kind, ago_s):
    board.wait(2 * HOUR_S)
    board.daemon._sensors._request_s = board.up_s
    reply = board.ask(do="submit", payload="00", uptime_s=kind(board.up_s - ago_s))
    if -1 < ago_s < 50:
        assert stamp_s_of(reply["reading"]) == pytest.approx(time.time() - ago_s - 10, abs=11)
    else:
        [(first_s, last_s, count)] = board.mote.source.refusals
        assert "uptime_s" in reply["refused"] and count == 1
        assert not 0 < ago_s <= HOUR_S or first_s <= time.time() - ago_s <= last_s


@pytest.mark.parametrize("told", ["12.5", True, [1]])
def test_an_uptime_that_is_no_number_is_an_error(board, told):
    assert board.ask(do="submit", payload="00", uptime_s=told) == {"error": "uptime_s is not a number"}
