"""What visits have seen of the errors of one mote's clock. archive/true_times.py draws the conclusions.

These are observations, so two teams' are simply pooled. A visit that finds the clock sound leaves only its
row (visit_rows.py).

A reading's *stamp* is the time that its mote gave it, and its *salt* is a number in its id that counts up
within a boot. A *run* is a mote's latest readings since its clock last jumped.
"""

from collections.abc import Callable, Sequence
from math import inf
from typing import NamedTuple

from frostline.drone.clock_check import allowed_s
from frostline.drone.clock_history import Jump
from frostline.drone.visit_rows import VisitRow
from frostline.formats.reading import SALTS, TICK_S, is_clamped
from frostline.formats.visit import FreshnessReport

# Half of the first, the second and a stamp's rounding add up to the minute of promise 4.
_OPENING_S_MAX = 60
_STEP_S_MIN = 10
_LATER_SALTS = 1 << 12  # of a `Doubt`


class Correction(NamedTuple):
    """A visit's measurement of how wrong the times of one run of readings are (mote/time/stamps.py)."""

    first_salt: int
    readings: int  # how many salts the run has
    step_s: int  # by which the drone's clock was ahead of the run's stamps
    made_s: int  # by the drone's clock
    next_salt: int | None = None  # of the mote's next reading. Releases up to 0.5.0 did not note it

    @classmethod
    def of(cls, told: FreshnessReport, earliest_s: int, latest_s: int) -> "Correction":
        """Work out the correction from what the mote `told` a visit, which began between the two given times.

        If those are far apart, the measurement is too rough, and corrects no reading.
        """
        step_s = (earliest_s + latest_s) // 2 - told.run_stamp_s
        readings = told.run_readings if latest_s - earliest_s <= _OPENING_S_MAX else 0
        step_s = step_s if readings and abs(step_s) > _STEP_S_MIN else 0
        return cls(told.run_salt, readings, step_s, latest_s, told.next_salt)

    def covers(self, salt: int, stamp_s: float) -> bool:
        is_of_the_run = (salt - self.first_salt) % SALTS < self.readings
        is_possible = -TICK_S <= stamp_s + self.step_s <= self.made_s + _OPENING_S_MAX
        return is_of_the_run and is_possible and not is_clamped(stamp_s)

    def repeats(self, earlier: "Correction") -> bool:
        """Whether this correction says the same of the same readings as `earlier`.

        That is common, since a mote goes on reporting a run for a window after its end.
        """
        is_alike = abs(self.step_s - earlier.step_s) <= allowed_s(self.made_s - earlier.made_s)
        return is_alike and self[:2] == earlier[:2]


class Doubt(NamedTuple):
    """Readings whose times a release up to 0.5.0 put in doubt, since their mote may have lost its clock's
    setting.
    """

    from_s: int
    until_s: int
    next_salt: int | None = None  # of the readings that the mote took once it was set again
    from_flight: int = 0  # unused. It keeps its place in those releases' records

    def covers(self, salt: int, stamp_s: float) -> bool:
        is_later = self.next_salt is not None and (salt - self.next_salt) % SALTS < _LATER_SALTS
        return self.from_s - _OPENING_S_MAX <= stamp_s <= self.until_s + _OPENING_S_MAX and not is_later


class ClockErrors(NamedTuple):
    """All the observations of one mote's clock."""

    jumps: Sequence[Jump] = ()
    corrections: Sequence[Correction] = ()
    doubts: Sequence[Doubt] = ()
    # Its clock's lead, if the last visit did not set it for good. It is None after an ordinary visit.
    unset_lead_s: int | None = None
    visits: Sequence[VisitRow] = ()  # those with a date
    unknown_before: int = 0  # damage has taken what the flights before this one found

    @property
    def has_any(self) -> bool:
        """Whether the clock may ever have been wrong, or any time is to be corrected."""
        is_unset = self.unset_lead_s is not None
        return bool(self.jumps or self.corrections or self.doubts or is_unset or self.unknown_before)

    @property
    def has_conclusions(self) -> bool:
        """Whether an archive of release 0.5.0 or earlier has marked some of this mote's readings as wrongly
        timed.

        It may have done so without recording a jump of the clock.
        """
        return bool(self.doubts) or any(one.next_salt is None for one in self.corrections)

    @property
    def moved_until_s(self) -> float:
        """The latest time to which a correction can have moved a reading, or -inf if none moves any."""
        return max((one.made_s + _OPENING_S_MAX for one in self.corrections if one.step_s), default=-inf)

    def was_doubted(self, salt: int, stamp_s: float) -> bool:
        """Whether a release up to 0.5.0 has named this reading's time as wrong."""
        corrected = (one.covers(salt, stamp_s) for one in self.corrections if one.next_salt is None)
        return any(corrected) or any(one.covers(salt, stamp_s) for one in self.doubts)

    def correction_of(
        self, salt: int, stamp_s: float, may_be_wrong: Callable[[float], bool]
    ) -> Correction | None:
        """The first correction of this reading's time by a drone with a sound clock, or None.

        The first is the most accurate, since the mote's clock had had least time to drift.
        """
        some = [one for one in self.corrections if one.covers(salt, stamp_s) and not may_be_wrong(one.made_s)]
        return min(some, key=lambda one: one.made_s, default=None)
