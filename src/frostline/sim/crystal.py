"""A mote's clock as its crystal keeps it: a fixed error of rate, and another that varies by the day."""

import math
import random
from typing import Final

OFFSET_MAX: Final = 30e-6
_SWING: Final = 10e-6
DRIFT_MAX: Final = OFFSET_MAX + _SWING
_RADIANS_PER_S: Final = 2 * math.pi / 86_400
_SWING_S: Final = _SWING / _RADIANS_PER_S


class Crystal:
    """All crystals agree at hour 0. `skew_s` is the sum of the clock's jumps."""

    def __init__(self, rng: random.Random) -> None:
        self.skew_s = 0.0
        self._rate = 1 + rng.uniform(-OFFSET_MAX, OFFSET_MAX)
        self._phase = rng.uniform(0, 2 * math.pi)
        self._start_s = _SWING_S * math.cos(self._phase)

    def clock_s(self, true_s: float) -> float:
        swing_s = self._start_s - _SWING_S * math.cos(_RADIANS_PER_S * true_s + self._phase)
        return true_s * self._rate + swing_s + self.skew_s

    def rate(self, true_s: float) -> float:
        """The clock's seconds to a true one."""
        return self._rate + _SWING * math.sin(_RADIANS_PER_S * true_s + self._phase)

    def celsius(self, true_s: float) -> int | None:
        """What the mote's thermometer reads, if it has one."""
        return None

    def true_s(self, clock_s: float, near_s: float) -> float:
        """When the clock reads so. Each step makes the error over 10,000 times smaller."""
        while abs(error_s := clock_s - self.clock_s(near_s)) > 1e-4:
            near_s += error_s
        return near_s + error_s
