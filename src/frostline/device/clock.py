"""Survey time on a real device, for a mote and for the drone."""

import time
from typing import NamedTuple

from frostline.errors import UserError
from frostline.formats.survey import Survey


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
