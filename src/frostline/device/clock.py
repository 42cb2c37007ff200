"""Survey time on a real device, for a mote and for the drone."""

import time
from math import inf
from typing import NamedTuple

from frostline.errors import UserError
from frostline.formats.survey import Survey


def uptime_s() -> float:
    """Real seconds that never jump, and that count a suspend, as `time.monotonic` does not."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class Gain:
    """What a clock gains on `uptime_s` in steps too small for a mote to tell from time that has passed."""

    def __init__(self, speed: float, step_s_max: float) -> None:
        self.seconds = 0.0
        self._speed = speed
        self._step_s_max = step_s_max
        self._last_s = -inf, 0.0

    def note(self, clock_s: float) -> None:
        (before_s, was_up_s), up_s = self._last_s, uptime_s()
        self._last_s = clock_s, up_s
        if 0 <= clock_s - before_s < self._step_s_max:
            self.seconds += clock_s - before_s - (up_s - was_up_s) * self._speed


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
