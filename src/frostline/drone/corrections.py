"""The true times of readings whose source had lost the drone's setting of its clock (mote/time/stamps.py)."""

from collections.abc import Iterable
from typing import NamedTuple

from frostline.drone.clock_check import DRIFT_MAX
from frostline.drone.decode import Recovered
from frostline.formats.reading import IN_DOUBT, SALTS, TICK_S, is_clamped, salt_of
from frostline.formats.visit import FreshnessReport

# Half of the first, the second and a stamp's rounding add up to the minute of promise 4.
_OPENING_S_MAX = 60
_STEP_S_MIN = 10
_LATER_READINGS_MAX = 1 << 12  # so that another boot's salts are hardly ever among them


class Correction(NamedTuple):
    """So many readings of one mote, from this salt on, were taken `step_s` later than they are stamped."""

    first_salt: int
    readings: int
    step_s: int
    made_s: int  # by the drone's clock

    def contradicts(self, later: "Correction") -> bool:
        allowed_s = 2 * _OPENING_S_MAX + DRIFT_MAX * (later.made_s - self.made_s)
        return abs(later.step_s - self.step_s) > allowed_s

    def may_be_drift(self, set_s: int) -> bool:
        """Whether the step matters, and may have grown since that setting, and so after the readings."""
        return _OPENING_S_MAX < abs(self.step_s) <= DRIFT_MAX * (self.made_s - set_s)

    def covers(self, found: Recovered) -> bool:
        is_of_the_run = (salt_of(found.reading) - self.first_salt) % SALTS < self.readings
        is_possible = -TICK_S <= found.at_s + self.step_s <= self.made_s + _OPENING_S_MAX
        return is_of_the_run and is_possible and not is_clamped(found.at_s)


class Doubt(NamedTuple):
    """A mote may have stamped these times without the drone's setting, and without knowing it."""

    from_s: int
    until_s: int
    next_salt: int | None = None  # of the readings that it took once it was set again, until it restarted
    from_flight: int = 0  # what earlier ones brought home was stamped before

    def covers(self, found: Recovered, flight: int) -> bool:
        """That flight was the first to bring it."""
        salt = salt_of(found.reading)
        is_later = self.next_salt is not None and (salt - self.next_salt) % SALTS < _LATER_READINGS_MAX
        is_within = self.from_s - _OPENING_S_MAX <= found.at_s <= self.until_s + _OPENING_S_MAX
        return is_within and flight >= self.from_flight and not is_later


def is_out(wall_s: int, earliest_s: int, latest_s: int) -> bool:
    """Whether a clock that showed `wall_s` between the other two is over a minute out."""
    return not earliest_s - _OPENING_S_MAX <= wall_s <= latest_s + _OPENING_S_MAX


def doubt_of(wall_s: int, set_s: int, earliest_s: int, latest_s: int, next_salt: int | None) -> Doubt | None:
    """Of a mote that may have lost the setting of `set_s`, and showed `wall_s` between the next two."""
    if not is_out(wall_s, earliest_s, latest_s):
        return None
    since_s = max(latest_s - set_s, 0)
    return Doubt(wall_s - round(since_s * (1 + DRIFT_MAX)), wall_s, next_salt)


def correction_of(
    told: FreshnessReport, earliest_s: int, latest_s: int, has_missed_a_visit: bool
) -> Correction | None:
    """The visit opened between those times. A mote that has missed one may have lost its setting unawares."""
    step_s = (earliest_s + latest_s) // 2 - told.run_stamp_s
    step_s = step_s if abs(step_s) > _STEP_S_MIN else 0
    is_needed = told.run_salt & IN_DOUBT or (has_missed_a_visit and abs(step_s) > _OPENING_S_MAX)
    if is_needed and told.run_readings and latest_s - earliest_s <= _OPENING_S_MAX:
        return Correction(told.run_salt, told.run_readings, step_s, latest_s)
    return None


def corrected(
    found: Recovered, flight: int, corrections: Iterable[Correction], doubts: Iterable[Doubt]
) -> Recovered:
    """The last two are those of its source."""
    for correction in corrections:
        if correction.covers(found):
            return found._replace(at_s=max(found.at_s + correction.step_s, 0.0), is_corrected=True)
    return found._replace(is_doubted=any(doubt.covers(found, flight) for doubt in doubts))
