"""The board's crystal, whose rate follows the mote's temperature (benchmarks/radio.md).

Every day is the same. So one day's temperatures are worked out in steps, between which the rate is linear.
"""

import math
import random
from array import array
from typing import Final

from frostline.formats.board import Board
from frostline.formats.survey import HOUR_S
from frostline.sim.crystal import OFFSET_MAX, Crystal

_TURNOVER_CELSIUS: Final = 25.0  # where a tuning fork is fastest
_SLOWING: Final = 0.034e-6  # for each squared degree away from there
_DAY_S: Final = 24.0 * HOUR_S
_STEPS: Final = 720  # of a day: several to the lag
_STEP_S: Final = _DAY_S / _STEPS
_LAG_S: Final = 900.0  # the time constant with which a mote follows the sun
_WARMEST_HOUR: Final = 15.0  # of the air
_DAWN_HOUR: Final = 5.0
_DUSK_HOUR: Final = 19.0
_SUNRISE_HOURS: Final = 6.0, 10.0  # between which a mote comes out of the shade
_SUNSET_HOURS: Final = 14.0, 18.0


def drift_max(board: Board) -> float:
    """The most by which any crystal's rate is off."""
    coldest = board.air_celsius - board.daily_celsius
    warmest = board.air_celsius + board.daily_celsius + board.sun_celsius
    return OFFSET_MAX + max(_slowing(coldest), _slowing(warmest))


def _slowing(celsius: float) -> float:
    return _SLOWING * (celsius - _TURNOVER_CELSIUS) * (celsius - _TURNOVER_CELSIUS)


def _day_celsius(board: Board, rng: random.Random) -> list[float]:
    """At each step from midnight to midnight, by when nothing is left of the sun's warmth."""
    peak = rng.uniform(0, board.sun_celsius)
    sunrise, sunset = rng.uniform(*_SUNRISE_HOURS), rng.uniform(*_SUNSET_HOURS)
    step_hours = _STEP_S / HOUR_S
    followed = 1 - math.exp(-_STEP_S / _LAG_S)
    mean, amplitude = float(board.air_celsius), float(board.daily_celsius)
    day = []
    warmth = 0.0
    for step in range(_STEPS + 1):
        hour = step * step_hours
        day.append(mean + amplitude * math.cos((hour - _WARMEST_HOUR) * math.pi / 12) + warmth)
        lit = max(min(hour + step_hours, sunset) - max(hour, sunrise), 0.0) / step_hours
        height = math.sin(math.pi * (hour + step_hours / 2 - _DAWN_HOUR) / (_DUSK_HOUR - _DAWN_HOUR))
        warmth += (peak * height * lit - warmth) * followed
    return day


class BoardCrystal(Crystal):
    """It has the cc2420's fixed error of rate, and the temperature in place of the daily sine."""

    def __init__(self, rng: random.Random, board: Board) -> None:
        super().__init__(rng)
        day = _day_celsius(board, rng)
        self._celsius = array("f", day)
        self._slowings = array("d", [_slowing(celsius) for celsius in day])
        self._lost_s = array("d", [0.0])  # since midnight
        for step in range(_STEPS):
            mean = (self._slowings[step] + self._slowings[step + 1]) / 2
            self._lost_s.append(self._lost_s[step] + mean * _STEP_S)
        self._daily_loss_s: float = self._lost_s[_STEPS]
        self._load(0.0)

    def _load(self, true_s: float) -> None:
        """Keep the step that holds this time at hand, since nearly every question is about the same one."""
        steps = math.floor(true_s / _STEP_S)
        step = steps % _STEPS
        self._from_s: float = steps * _STEP_S
        self._lost_before_s: float = steps // _STEPS * self._daily_loss_s + self._lost_s[step]
        self._slowing: float = self._slowings[step]
        self._slope: float = (self._slowings[step + 1] - self._slowing) / _STEP_S
        self._first_celsius: float = self._celsius[step]
        self._warming: float = (self._celsius[step + 1] - self._first_celsius) / _STEP_S

    def _into_step_s(self, true_s: float) -> float:
        if not 0 <= true_s - self._from_s < _STEP_S:
            self._load(true_s)
        return true_s - self._from_s

    def clock_s(self, true_s: float) -> float:
        since_s = self._into_step_s(true_s)
        lost_s = self._lost_before_s + since_s * (self._slowing + self._slope * since_s / 2)
        return true_s * self._rate - lost_s + self.skew_s

    def rate(self, true_s: float) -> float:
        since_s = self._into_step_s(true_s)
        return self._rate - self._slowing - self._slope * since_s

    def celsius(self, true_s: float) -> int | None:
        since_s = self._into_step_s(true_s)
        return math.floor(self._first_celsius + self._warming * since_s + 0.5)
