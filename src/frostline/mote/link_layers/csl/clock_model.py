"""A neighbour's link clock: a Kalman filter of its offset, its rate and the rate's trend.

Every stamp from the neighbour is an observation. The filter says where the neighbour's next sample is, and
how sure that is, so a call is as short as it can be a second after the last one, and as long as it must be
after a day.
"""

from math import sqrt
from typing import Final

from frostline.formats.cc2420 import TICKS_PER_S
from frostline.mote.link_layers.csl.timing import DRIFT_MAX, signed

# Inside the filter, offsets are in ticks and spans in hours, so that a rate of 1 ppm is 118.
_HOUR: Final = 3_600.0 * TICKS_PER_S
_PPM: Final = 1e-6 * _HOUR
_STAMP_VARIANCE: Final = 0.5  # of rounding at both ends
_RATE_AT_FIRST: Final = (25 * _PPM) ** 2  # two crystals, each uniform within 30 ppm
_TREND_HOURS: Final = 3.0  # for which a trend goes on, since it is part of a daily swing
_SURPRISE: Final = 3.0  # standard deviations, beyond which the filter was too sure of itself
_SHIFT_ERROR: Final = 0.03 * TICKS_PER_S  # by which two crystals drift apart in half an hour or so


class Wander:
    """How two clocks stray from a steady rate, as variances. The noises are what an hour adds."""

    def __init__(
        self, rate_noise: float, trend_noise: float, trend_at_first: float, offset_noise: float
    ) -> None:
        self.rate_noise = rate_noise
        self.trend_noise = trend_noise
        self.trend_at_first = trend_at_first
        self.offset_noise = offset_noise


# Each was fitted so that two standard deviations hold 95% of the errors (journal/csl.md).
# Bare crystals swing by the day. With thermometers their rounding is left, which adds up to little.
BARE: Final = Wander((0.14 * _PPM) ** 2, (0.7 * _PPM) ** 2, (2.0 * _PPM) ** 2, 0.0)
COMPENSATED: Final = Wander((0.03 * _PPM) ** 2, 0.0, 0.0, 160.0)


class ClockModel:
    """`offset` is how far the neighbour's clock was ahead at the time `at` of this mote's."""

    def __init__(self, at: float, offset: float, wander: Wander) -> None:
        self._rate_noise = wander.rate_noise
        self._trend_noise = wander.trend_noise
        self._offset_noise = wander.offset_noise
        self.at = at
        self.offset = offset
        self.is_assumed = False  # no stamp has borne out what was known before a reboot
        self._rate = self._trend = 0.0
        # The covariances of offset, rate and trend
        self._oo = _STAMP_VARIANCE
        self._rr = _RATE_AT_FIRST
        self._tt = wander.trend_at_first
        self._or = self._ot = self._rt = 0.0

    @property
    def rate_ppm(self) -> float:
        return self._rate / _PPM

    def assume(self, rate_ppm: float, rate_error_ppm: float, offset_error: float) -> None:
        """Take up what was known before a reboot."""
        self._rate = rate_ppm * _PPM
        self._rr = (rate_error_ppm * _PPM) ** 2
        self._oo, self.is_assumed = offset_error**2, True

    def offset_at(self, time: float) -> float:
        hours = (time - self.at) / _HOUR
        return self.offset + hours * self._rate + (_lever(hours) * self._trend if self._trend else 0.0)

    def error_at(self, time: float) -> float:
        """The standard deviation of `offset_at`."""
        return sqrt(self._variance_after(max(time - self.at, 0.0) / _HOUR))

    def _variance_after(self, hours: float) -> float:
        known = self._oo + hours * (2 * self._or + hours * self._rr)
        added = hours * (self._offset_noise + hours * hours * self._rate_noise / 3)
        if self._trend_noise:
            lever = _lever(hours)
            known += lever * (lever * self._tt + 2 * (self._ot + hours * self._rt))
            added += hours * lever * lever * self._turning(hours) / 5
        return max(known, 0.0) + added

    def _turning(self, hours: float) -> float:
        """The trend's noise. Over hours a daily swing turns steadily, and does not average out."""
        return self._trend_noise * min(max(hours, 1.0), 2 * _TREND_HOURS)

    def could_be(self, time: float, offset: float) -> bool:
        """Whether drift can explain that offset. If not, a clock has jumped, or the stamp is a replay.

        The filter's own rate may be all wrong, and it would then never take the stamps that correct it.
        """
        drift = (DRIFT_MAX + abs(self._rate) / _HOUR) * abs(time - self.at) + 2 * _SURPRISE * sqrt(self._oo)
        return abs(signed(offset - self.offset_at(time))) <= drift

    def restart(self, time: float, offset: float) -> None:
        """One of the clocks has jumped. Their rates are as they were."""
        self._advance(time)
        self.offset = offset
        self._oo, self._or, self._ot = _STAMP_VARIANCE, 0.0, 0.0

    def shift(self, jump: float) -> None:
        """This mote's clock has jumped. The neighbour's drift over that span was reckoned, but never was."""
        self.offset += jump
        self._oo += _SHIFT_ERROR**2

    def observe(self, time: float, offset: float) -> None:
        hours = max(time - self.at, 1.0) / _HOUR
        self._advance(time)
        error = signed(offset - self.offset)
        if error * error > _SURPRISE**2 * (self._oo + _STAMP_VARIANCE):
            # It may have been a step or a change of rate, and only the next stamp can tell which.
            self._oo += error * error
            self._rr += min((error / hours) ** 2 / 4, _RATE_AT_FIRST)
        total = self._oo + _STAMP_VARIANCE
        of_offset, of_rate = self._oo / total, self._or / total
        self.offset += of_offset * error
        self._rate += of_rate * error
        self._rr -= of_rate * self._or
        self._oo, self._or = of_offset * _STAMP_VARIANCE, of_rate * _STAMP_VARIANCE
        if self._trend_noise:
            of_trend = self._ot / total
            self._trend += of_trend * error
            self._rt -= of_rate * self._ot
            self._tt -= of_trend * self._ot
            self._ot = of_trend * _STAMP_VARIANCE
            # The mean rate over many hours says little of where in its daily swing the rate now is.
            unseen_hours = min(max(hours - _TREND_HOURS / 2, 0.0), 2 * _TREND_HOURS)
            self._rr += self._trend_noise * (3 * unseen_hours) ** 2 / 2

    def _advance(self, time: float) -> None:
        hours = max(time - self.at, 0.0) / _HOUR
        self.offset = self.offset_at(time)
        self._oo = self._variance_after(hours)
        self._or += hours * (self._rr + hours * self._rate_noise / 2)
        self._rr += hours * self._rate_noise
        self.at, self.is_assumed = time, False
        if self._trend_noise:
            lever, trending, turned = _lever(hours), min(hours, _TREND_HOURS), hours * self._turning(hours)
            with_trend = self._ot + hours * self._rt + lever * self._tt
            self._rate += trending * self._trend
            self._or += lever * self._rt + trending * (with_trend + lever * turned / 4)
            self._ot = with_trend + lever * turned / 3
            self._rr += trending * (2 * self._rt + trending * (self._tt + turned / 3))
            self._rt += trending * (self._tt + turned / 2)
            self._tt += turned


def _lever(hours: float) -> float:
    """The offset that a unit of trend adds in so long."""
    trending = min(hours, _TREND_HOURS)
    return trending * (hours - trending / 2)
