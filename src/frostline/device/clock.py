"""Survey time on a real device, for a mote and for the drone."""

import time
from collections.abc import Callable
from math import inf
from typing import NamedTuple

from frostline.errors import UserError
from frostline.formats.survey import Survey

_STEADY_WITHIN_S = 10
_SLIPS_S_MAX = 40  # in all. With a stamp's rounding, more would put a reading over a minute out
_RATE_MIN = 0.08  # at 0.1 a daemon was seen to hold up no round, and at 0.05 to do so
_DRIFT_MAX = 200e-6  # of one cheap crystal on another


def uptime_s() -> float:
    """Real seconds that never jump, and that count a suspend, as `time.monotonic` does not."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class SurveyClock(NamedTuple):
    """Seconds since the survey's hour 0, by the system's clock. That may be wrong, and may jump."""

    start_unix_s: int
    speed: float = 1.0  # survey seconds to a real one; more than 1 only on a bench

    @classmethod
    def of(cls, survey: Survey) -> "SurveyClock":
        if survey.start_unix_s is None:
            raise UserError("this survey was played in the testbed; make one with `frostline survey new`")
        return cls(survey.start_unix_s, survey.clock_speed)

    def now_s(self) -> float:
        return (time.time() - self.start_unix_s) * self.speed

    def real_s_until(self, at_s: float) -> float:
        return max(at_s - self.now_s(), 0.0) / self.speed


class Pace:
    """Checks that a clock keeps pace with the system's uptime.

    Only a clock with its own crystal may drift.
    """

    def __init__(self, speed: float, has_own_crystal: bool) -> None:
        self._speed = speed
        self._drift_max = _DRIFT_MAX if has_own_crystal else 0
        self._read_s = 0.0  # the uptime at which it was last read
        self._least_s = self._most_s = inf  # of its lead when it was last found unsteady, and its drift since
        self._slips_s = 0.0  # their sum, since `has_stepped` last said so

    def has_stepped(self) -> bool:
        """Whether the clock has lately slipped by enough to misdate a reading.

        Each slip is reported only once.
        """
        if has_stepped := abs(self._slips_s) > _SLIPS_S_MAX:
            self._slips_s = 0.0
        return has_stepped

    def read(self, read_clock: Callable[[], float]) -> tuple[float, bool]:
        """Read the clock. Return its time, and whether it has kept pace with the uptime since its
        last slip.
        """
        before_s, clock_s, after_s = uptime_s() * self._speed, read_clock(), uptime_s() * self._speed
        least_s, most_s = clock_s - after_s, clock_s - before_s
        allowed_s, self._read_s = self._drift_max * (after_s - self._read_s), after_s
        slip_s = max(least_s - self._most_s, 0) - max(self._least_s - most_s, 0)
        drift_s = max(min(slip_s, allowed_s), -allowed_s)
        if abs(slip_s - drift_s) <= _STEADY_WITHIN_S:
            self._least_s, self._most_s = self._least_s + drift_s, self._most_s + drift_s
            # So that a slow read at the start does not loosen every later one.
            if most_s - least_s < self._most_s - self._least_s - _STEADY_WITHIN_S:
                self._least_s, self._most_s = least_s, most_s
            return clock_s, True
        self._slips_s += slip_s - drift_s if self._least_s < inf else 0
        self._least_s, self._most_s = least_s, most_s
        return clock_s, False


class Standstill:
    """Watches whether the system's clock has lately stood still, or nearly so, compared with the uptime."""

    def __init__(self, clock: SurveyClock) -> None:
        self.was_on = False
        self._clock = clock
        self._seen_s, self._seen_by_s = clock.now_s(), uptime_s()

    def is_on(self) -> bool:
        if (passed_s := (uptime_s() - self._seen_by_s) * self._clock.speed) >= _STEADY_WITHIN_S:
            before_s, self._seen_s, self._seen_by_s = self._seen_s, self._clock.now_s(), uptime_s()
            self.was_on = 0 <= self._seen_s - before_s < _RATE_MIN * passed_s
        return self.was_on
