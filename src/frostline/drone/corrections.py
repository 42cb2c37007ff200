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


class Correction(NamedTuple):
    """So many readings of one mote, from this salt on, were taken `step_s` later than they are stamped."""

    first_salt: int
    readings: int
    step_s: int
    made_s: int  # by the drone's clock

    def contradicts(self, later: "Correction") -> bool:
        allowed_s = 2 * _OPENING_S_MAX + DRIFT_MAX * (later.made_s - self.made_s)
        return abs(later.step_s - self.step_s) > allowed_s

    def covers(self, found: Recovered) -> bool:
        is_of_the_run = (salt_of(found.reading) - self.first_salt) % SALTS < self.readings
        is_possible = -TICK_S <= found.at_s + self.step_s <= self.made_s + _OPENING_S_MAX
        return is_of_the_run and is_possible and not is_clamped(found.at_s)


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


def corrected(found: Recovered, corrections: Iterable[Correction]) -> Recovered:
    """`corrections` are those of its source."""
    for correction in corrections:
        if correction.covers(found):
            return found._replace(at_s=max(found.at_s + correction.step_s, 0.0), is_corrected=True)
    return found
