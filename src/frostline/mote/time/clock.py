"""A mote's time, which is its own business: it never takes another mote's, so a wrong clock cannot spread.

The hardware clock may jump, stop or creep, and a jump forward looks just like a sleep. So a mote keeps three
things apart (docs/time.md):

- *Lived time* is monotonic, and counts a gap in the hardware clock as no time at all. Timers run on it, and
  all that is on flash is dated by a *moment*, which is a whole second of it.
- A *stamp* is the hardware clock plus the drone's last correction. It labels readings and rounds, and nothing
  that bears on safety is decided by it.
- Only the drone knows true time. From its visits a mote learns the *latest* true time at which a past moment
  can have been.
"""

from math import ceil
from typing import NamedTuple

from frostline.formats.reading import LAST_TICK, TICK_S

HEARTBEAT_S = 120  # a mote looks at its clock at least this often,
GAP_S = 2 * HEARTBEAT_S  # so a step longer than this is a sleep or a jump
LAST_S = LAST_TICK * TICK_S  # the end of time as frames can tell it: ten years
NEVER = 0  # a moment before all others

SYNC_INTERVALS_MAX = 12  # six days of twice-daily flights, for a mote that reboots between each two
_MOST_CLAIMS = 8
_INVITATION_S = 10 * 60  # how old a root's stamp may be when its invitation arrives
_DRIFT_S = 60  # offsets that differ by less agree
_RIGHT_WITHIN_S = 20  # with a tick's rounding, a reading's time is then good to a minute


class ClockSample(NamedTuple):
    """An instant, as this mote's clocks showed it."""

    monotonic_s: float
    hardware_s: float
    timestamp: int


class OffsetEstimate(NamedTuple):
    """At this moment, some clock put true time so far ahead of lived time, or up to `stale_s` more."""

    timestamp: int
    offset_s: float
    stale_s: float = 0.0

    def agrees_with(self, least_s: float, most_s: float) -> bool:
        return least_s - self.stale_s - _DRIFT_S <= self.offset_s <= most_s + _DRIFT_S


class SyncInterval(NamedTuple):
    """Moments through which lived time kept pace with true time, and the latest true time of the last."""

    first: int
    last: int
    last_s: int

    @property
    def offset_s(self) -> int:
        return self.last_s - self.last


class Clock:
    """Lived time, stamps, and what the drone's visits have shown of the past."""

    __slots__ = ("_estimates", "_sampled", "correction_s", "gap_s", "monotonic_s", "sync_intervals")

    def __init__(self, hardware_s: float, monotonic_s: float, correction_s: int = 0) -> None:
        self.monotonic_s = monotonic_s
        self.gap_s = hardware_s - monotonic_s  # the hardware clock's lead on lived time
        self.correction_s = correction_s
        self.sync_intervals: list[SyncInterval] = []
        self._sampled = NEVER  # the moment of the last hail
        self._estimates = [OffsetEstimate(self.timestamp(), self.gap_s + correction_s)]

    @property
    def hardware_s(self) -> float:
        return self.monotonic_s + self.gap_s

    @property
    def wall_s(self) -> float:
        return self.monotonic_s + self.gap_s + self.correction_s

    def copy(self) -> "Clock":
        twin = Clock(self.hardware_s, self.monotonic_s, self.correction_s)
        twin.sync_intervals, twin._estimates, twin._sampled = (
            list(self.sync_intervals),
            list(self._estimates),
            self._sampled,
        )
        return twin

    def advance(self, hardware_s: float) -> bool:
        """Read the hardware clock. False if it has a gap."""
        step_s = hardware_s - self.gap_s - self.monotonic_s
        if -1 < step_s < GAP_S:
            if step_s > 0:
                self.monotonic_s += step_s
            return True
        self.gap_s += step_s
        self._estimates = [OffsetEstimate(self.timestamp(), self.gap_s + self.correction_s)]
        return False

    def timestamp(self, ago_s: float = 0.0) -> int:
        """Rounded up, so that ages are rounded down. The present is later than the last `sample`."""
        return max(int(self.monotonic_s - ago_s), NEVER if ago_s else self._sampled) + 1

    def age_s(self, timestamp: int) -> float:
        """At least this long has passed since, unless the hardware clock runs fast."""
        return LAST_S if timestamp == NEVER else self.monotonic_s - timestamp

    # Dating the past

    def note_root_time(self, wall_s: float, heard_s: float) -> None:
        """Of a round that has proved live. It sets nothing, and counts only if the drone later agrees."""
        offset_s = wall_s - heard_s
        if not any(
            0 <= estimate.offset_s + estimate.stale_s - offset_s <= _INVITATION_S
            for estimate in self._estimates
        ):
            del self._estimates[_MOST_CLAIMS - 1 :]
            self._estimates.append(OffsetEstimate(self.timestamp(), offset_s, _INVITATION_S))

    def sample(self) -> ClockSample:
        self._sampled = min(
            self.timestamp(), int(self.monotonic_s) + 2
        )  # however many hails come in one second
        return ClockSample(self.monotonic_s, self.hardware_s, self._sampled)

    def synchronise(self, sample: ClockSample, earliest_s: float, latest_s: float) -> None:
        """The drone's word that true time at `sample` lay between these two. It is harmless to repeat."""
        wall_s = sample.hardware_s + self.correction_s
        if not earliest_s - _RIGHT_WITHIN_S <= wall_s <= latest_s + _RIGHT_WITHIN_S:
            self.correction_s = round((earliest_s + latest_s) / 2 - sample.hardware_s)
        last = sample.timestamp
        if not self.sync_intervals or last > self.sync_intervals[-1].last:
            self._add_interval(
                self._interval_up_to(last, earliest_s - sample.monotonic_s, latest_s - sample.monotonic_s)
            )
            has_no_gap = abs(self.gap_s - (sample.hardware_s - sample.monotonic_s)) < 1
            self._estimates = [
                OffsetEstimate(last + 1 if has_no_gap else self.timestamp(), self.gap_s + self.correction_s)
            ]

    def _interval_up_to(self, last: int, least_s: float, most_s: float) -> SyncInterval:
        """Counting back from the drone's time is too early if this clock has crept ahead, and a claim is too
        early if its clock was slow. Where the two agree, neither is, or both by the very same amount."""
        for estimate in self._estimates:
            if estimate.timestamp <= last and estimate.agrees_with(least_s, most_s):
                return SyncInterval(
                    estimate.timestamp, last, last + ceil(max(estimate.offset_s + estimate.stale_s, most_s))
                )
        return SyncInterval(last, last, last + ceil(most_s))

    def _add_interval(self, interval: SyncInterval) -> None:
        if self.sync_intervals:
            before = self.sync_intervals[-1]
            if interval.first <= before.last + 1 and abs(interval.offset_s - before.offset_s) <= _DRIFT_S:
                interval = SyncInterval(
                    before.first, interval.last, interval.last + max(interval.offset_s, before.offset_s)
                )
                self.sync_intervals.pop()
        self.sync_intervals = [*self.sync_intervals, interval][-SYNC_INTERVALS_MAX:]

    def age_at_last_visit_s(self, timestamp: int) -> float:
        """At least this long had passed by then, whatever this mote's clock did. Negative if unknown."""
        if not self.sync_intervals:
            return -LAST_S
        return self.sync_intervals[-1].last_s - _INVITATION_S - 2 * _DRIFT_S - self.latest_s(timestamp)

    def best_age_s(self, timestamp: int) -> float:
        """As `age_s`, with whatever time asleep the drone's visits have shown."""
        lived_since_s = self.monotonic_s - self.sync_intervals[-1].last if self.sync_intervals else 0
        return max(self.age_s(timestamp), self.age_at_last_visit_s(timestamp) + lived_since_s)

    def latest_s(self, timestamp: int) -> int:
        """The latest true time at which that moment can have been; `LAST_S` if no visit has followed it."""
        if timestamp == NEVER:
            return 0
        for interval in self.sync_intervals:
            if timestamp <= interval.last:
                return min(max(max(timestamp, interval.first) + interval.offset_s, 0), LAST_S)
        return LAST_S
