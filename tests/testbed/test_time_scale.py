"""The survey's clock against a made-up wall clock."""

import math
import os
import time
from collections.abc import Iterator

import pytest

from frostline.testbed.process.lag import Lag
from frostline.testbed.process.shared_state import SharedState
from frostline.testbed.process.time_scale import TICK_WALL_S, TimeScale


class Wall:
    def __init__(self) -> None:
        self.now_s = 1_000.0
        self.shared: SharedState

    def start(self, hour_seconds: float | None) -> None:
        self.pace = TimeScale(hour_seconds)
        self.shared = SharedState.create(1, self.pace.top_rate)

    def tick(self, ticks: int, late_s: float = 0.0, stop_s: float = math.inf) -> float:
        """Returns the survey seconds that passed."""
        before_s = self.shared.now_s()
        for _ in range(ticks):
            self.pace.tick(self.shared, late_s, stop_s)
            self.now_s += TICK_WALL_S
        return self.shared.now_s() - before_s


@pytest.fixture
def wall(monkeypatch: pytest.MonkeyPatch) -> Iterator[Wall]:
    wall = Wall()
    monkeypatch.setattr(time, "monotonic", lambda: wall.now_s)
    yield wall
    os.close(wall.shared.descriptor)


def test_a_pace_that_was_asked_for_is_kept_whatever_the_lag(wall: Wall) -> None:
    wall.start(36.0)
    assert wall.tick(100, late_s=1e3) == pytest.approx(100)


def test_the_clock_slows_under_lag_and_recovers(wall: Wall) -> None:
    wall.start(None)
    wall.tick(1_000)
    quick_s = wall.tick(100)
    wall.tick(100, late_s=60)
    assert wall.tick(100, late_s=60) < quick_s / 10
    wall.tick(1_000)
    assert wall.tick(100) == pytest.approx(quick_s)


def test_the_clock_waits_at_its_stop_and_goes_on_without_a_jump(wall: Wall) -> None:
    wall.start(36.0)
    assert wall.tick(500, stop_s=50.0) == 50.0
    assert wall.shared.held
    assert wall.tick(1) == pytest.approx(1)


@pytest.mark.parametrize("ahead_s", [2.0, 120.0, 3_600.0])
def test_nobody_oversleeps_while_the_clock_speeds_up(wall: Wall, ahead_s: float) -> None:
    wall.start(None)
    wall.tick(1)
    ticks = int(wall.shared.wall_s_until(wall.shared.now_s() + ahead_s) / TICK_WALL_S)
    assert ahead_s / 2 < wall.tick(ticks) < 1.02 * ahead_s


def test_nobody_oversleeps_when_a_clock_that_was_set_goes_on_at_full_speed(wall: Wall) -> None:
    wall.start(1.0)
    wall.shared.set_clock(500.0)
    assert wall.shared.wall_s_until(500.0 + 360) == pytest.approx(0.1)


def test_lags_close_together_are_told_as_one() -> None:
    lag = Lag()
    lag.note(100.0, 5.0)
    assert lag.warning() is None
    for now_s, late_s in [(3_636.0, 36.0), (3_780.0, 72.0), (7_236.0, 36.0)]:
        lag.note(now_s, late_s)
    assert lag.spells() == [
        {"at": 1.0, "until": 1.05, "lag_s": 72.0},
        {"at": 2.0, "until": 2.01, "lag_s": 36.0},
    ]
