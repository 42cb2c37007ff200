"""A mote's time. It never takes another mote's, so a wrong clock cannot spread.

The hardware clock may jump, stop or drift, and a jump forward looks just like a sleep. So a mote keeps three
things apart (docs/time.md):

- *Monotonic time* counts a gap in the hardware clock as no time at all. Timers run on it, and all that is on
  flash is dated by a `Timestamp`, which is a whole second of it.
- *Wall time* is the hardware clock plus the drone's last correction. It labels readings and rounds, and
  nothing that bears on safety is decided by it.
- Only the drone knows *true time*. From its visits a mote learns an upper bound on the true time of any
  earlier timestamp.
"""

from collections.abc import Sequence
from math import ceil, inf
from typing import NamedTuple, TypeAlias

from frostline.formats.reading import LAST_TICK, TICK_S

Timestamp: TypeAlias = int

HEARTBEAT_S = 120  # a mote looks at its clock at least this often,
GAP_S = 2 * HEARTBEAT_S  # so a step longer than this is a sleep or a jump
LAST_S = LAST_TICK * TICK_S  # the end of time as frames can tell it: ten years
NEVER: Timestamp = 0  # before all others

SYNC_INTERVALS_MAX = 12  # six days of twice-daily flights, for a mote that reboots between each two
_ESTIMATES_MAX = 8
_BEACON_AGE_S = 10 * 60  # how old a root's wall time may be when its beacon arrives
_DRIFT_S = 60  # offsets that differ by less agree
_RIGHT_WITHIN_S = 20  # with a tick's rounding, a reading's time is then good to a minute


def dates_the_past(earliest_s: float, latest_s: float) -> bool:
    """Whether a visit that opened between these two times was prompt enough for that."""
    return latest_s - earliest_s <= GAP_S


class ClockSample(NamedTuple):
    """An instant, as this mote's clocks showed it."""

    monotonic_s: float
    hardware_s: float
    timestamp: Timestamp


class OffsetEstimate(NamedTuple):
    """At this timestamp, some clock put true time so far ahead of monotonic time, or up to `stale_s` more."""

    timestamp: Timestamp
    offset_s: float
    stale_s: float = 0.0

    def agrees_with(self, low_s: float, high_s: float) -> bool:
        return low_s - self.stale_s - _DRIFT_S <= self.offset_s <= high_s + _DRIFT_S


class SyncInterval(NamedTuple):
    """A time in which monotonic time kept pace with true time, and the latest true time of its end."""

    first: Timestamp
    last: Timestamp
    last_s: int

    @property
    def offset_s(self) -> int:
        return self.last_s - self.last


class Clock:
    """Monotonic time, wall time, and what the drone's visits have shown of the past."""

    __slots__ = (
        "_estimates",
        "_sampled",
        "correction_s",
        "gap_s",
        "monotonic_s",
        "set_back_from_s",
        "set_back_s",
        "slipped_s",
        "sync_intervals",
    )

    def __init__(
        self, hardware_s: float, monotonic_s: float, correction_s: int = 0, known: Sequence[SyncInterval] = ()
    ) -> None:
        self.monotonic_s = monotonic_s
        self.gap_s = hardware_s - monotonic_s  # the hardware clock's lead on monotonic time
        self.slipped_s = 0.0  # of monotonic time, which the radio has shown to be small jumps; timers omit it
        self.set_back_s = 0.0  # by the hardware clock, since the mote last allowed for that
        self.correction_s = correction_s
        self.sync_intervals = list(known)
        self.set_back_from_s = -inf  # wall time's highest offset before a set-back, since the last visit
        self._sampled = NEVER  # the timestamp of the last sample
        self._estimates = [OffsetEstimate(self.timestamp(), self.gap_s + correction_s)]

    @property
    def hardware_s(self) -> float:
        return self.monotonic_s + self.gap_s

    @property
    def wall_s(self) -> float:
        return self.monotonic_s + self.gap_s + self.correction_s

    def copy(self) -> "Clock":
        clock = Clock(self.hardware_s, self.monotonic_s, self.correction_s, self.sync_intervals)
        clock._estimates = list(self._estimates)
        clock._sampled = self._sampled
        clock.set_back_from_s = self.set_back_from_s
        return clock

    def advance(self, hardware_s: float) -> bool:
        """Read the hardware clock. Return False if it has a gap."""
        step_s = hardware_s - self.gap_s - self.monotonic_s
        if -1 < step_s < GAP_S:
            if step_s > 0:
                self.monotonic_s += step_s
            return True
        self.gap_s += step_s
        self._estimates = [OffsetEstimate(self.timestamp(), self.gap_s + self.correction_s)]
        if step_s < 0:
            self.note_set_back(-step_s)
        return False

    def note_set_back(self, seconds: float) -> None:
        """The hardware clock reads so much less than it has read before."""
        self.set_back_s += seconds
        self.set_back_from_s = max(self.set_back_from_s, self.gap_s + self.correction_s + seconds)

    def timestamp(self, ago_s: float = 0.0) -> Timestamp:
        """It is rounded up, so that ages are rounded down. The present is later than the last `sample`."""
        return max(int(self.monotonic_s - ago_s), NEVER if ago_s else self._sampled) + 1

    def age_s(self, timestamp: Timestamp) -> float:
        """At least this long has passed since, unless the hardware clock runs fast."""
        return LAST_S if timestamp == NEVER else self.monotonic_s - timestamp

    # Dating the past

    def note_root_time(self, wall_s: float, heard_s: float) -> None:
        """The root of a live round had this wall time. It counts only if the drone later agrees with it."""
        offset_s = wall_s - heard_s
        if not any(0 <= old.offset_s + old.stale_s - offset_s <= _BEACON_AGE_S for old in self._estimates):
            del self._estimates[_ESTIMATES_MAX - 1 :]
            self._estimates.append(OffsetEstimate(self.timestamp(), offset_s, _BEACON_AGE_S))

    def sample(self) -> ClockSample:
        self._sampled = min(self.timestamp(), int(self.monotonic_s) + 2)  # however many come in one second
        return ClockSample(self.monotonic_s, self.hardware_s, self._sampled)

    def synchronise(
        self, sample: ClockSample, earliest_s: float, latest_s: float, visited_s: int = 0
    ) -> None:
        """The drone says that true time at `sample` lay between these two. It is harmless to repeat.

        They are far apart if the drone was paused. The clock then moves no further than is sure to be a gain,
        and the visit dates nothing, since every age that followed from it would be too great.
        `visited_s` is the drone's last visit that did date the past, which the flash may have lost.
        """
        wall_s = sample.hardware_s + self.correction_s
        if not earliest_s - _RIGHT_WITHIN_S <= wall_s <= latest_s + _RIGHT_WITHIN_S:
            inset_s = min((latest_s - earliest_s) / 2, _RIGHT_WITHIN_S)
            nearest_s = min(max(wall_s, earliest_s + inset_s), latest_s - inset_s)
            self.correction_s = round(nearest_s - sample.hardware_s)
        if not dates_the_past(earliest_s, latest_s):
            return
        last = sample.timestamp
        if not self.sync_intervals or last > self.sync_intervals[-1].last:
            low_s, high_s = earliest_s - sample.monotonic_s, latest_s - sample.monotonic_s
            self._add(self._interval_to(last, low_s, high_s, visited_s))
            self.set_back_from_s = -inf
            has_no_gap = abs(self.gap_s - (sample.hardware_s - sample.monotonic_s)) < 1
            since = last + 1 if has_no_gap else self.timestamp()
            self._estimates = [OffsetEstimate(since, self.gap_s + self.correction_s)]

    def _interval_to(self, last: Timestamp, low_s: float, high_s: float, visited_s: int) -> SyncInterval:
        """Counting back from the drone's time is too early if this clock has run fast, and an estimate is too
        early if its clock was slow. Where the two agree, neither is, or both by the very same amount."""
        for estimate in () if self._may_have_run_fast(last, high_s, visited_s) else self._estimates:
            if estimate.timestamp <= last and estimate.agrees_with(low_s, high_s):
                offset_s = max(estimate.offset_s + estimate.stale_s, high_s)
                return SyncInterval(estimate.timestamp, last, last + ceil(offset_s))
        return SyncInterval(last, last, last + ceil(high_s))

    def _may_have_run_fast(self, last: Timestamp, high_s: float, visited_s: int) -> bool:
        """Whether anything speaks against counting back from `last`. Sound clocks give no such sign."""
        own = self._estimates[0]  # made at the last boot, gap or visit
        is_before_a_visit = own.timestamp + high_s < visited_s - _DRIFT_S
        has_made_up_a_set_back = high_s < self.set_back_from_s - _DRIFT_S
        # Its own clock says later, and not so late that the drone's time refutes it.
        is_disputed = _DRIFT_S < own.offset_s - high_s <= last - own.timestamp
        return is_before_a_visit or has_made_up_a_set_back or is_disputed

    def _add(self, new: SyncInterval) -> None:
        if self.sync_intervals:
            old = self.sync_intervals[-1]
            if new.first <= old.last + 1 and abs(new.offset_s - old.offset_s) <= _DRIFT_S:
                new = SyncInterval(old.first, new.last, new.last + max(new.offset_s, old.offset_s))
                self.sync_intervals.pop()
        self.sync_intervals = [*self.sync_intervals, new][-SYNC_INTERVALS_MAX:]

    def age_at_last_visit_s(self, timestamp: Timestamp) -> float:
        """At least this long had passed by then, whatever this mote's clock did. Negative if unknown."""
        if not self.sync_intervals or timestamp > self.sync_intervals[-1].last:
            return -LAST_S
        return self.sync_intervals[-1].last_s - _BEACON_AGE_S - 2 * _DRIFT_S - self.latest_s(timestamp)

    def best_age_s(self, timestamp: Timestamp) -> float:
        """As `age_s`, with whatever time asleep the drone's visits have shown."""
        since_visit_s = self.monotonic_s - self.sync_intervals[-1].last if self.sync_intervals else 0
        return max(self.age_s(timestamp), self.age_at_last_visit_s(timestamp) + since_visit_s)

    def latest_s(self, timestamp: Timestamp) -> int:
        """The latest true time that the timestamp can stand for; `LAST_S` if no visit has followed it."""
        if timestamp == NEVER:
            return 0
        for interval in self.sync_intervals:
            if timestamp <= interval.last:
                return min(max(max(timestamp, interval.first) + interval.offset_s, 0), LAST_S)
        return LAST_S
