"""A mote's time. It never takes another mote's, so a wrong clock cannot spread.

The hardware clock may jump, stop or drift, and a jump forward looks just like a sleep. So a mote keeps three
things apart (docs/time.md):

- *Monotonic time* counts a gap in the hardware clock as no time at all. Timers run on it, and all that is on
  flash is dated by a `Timestamp`, which is a whole second of it.
- *Wall time* is the hardware clock plus the drone's last correction. It labels readings and rounds, and
  nothing that bears on safety is decided by it.
- Only the drone knows *true time*. A timestamp is dated by the first of its visits that came after it. That
  rests on the order of timestamps alone, and never on the distance between two.
"""

from collections.abc import Collection, Sequence
from math import inf
from typing import NamedTuple, TypeAlias

from frostline.formats.reading import LAST_TICK, TICK_S
from frostline.formats.records import pack_setting, parse_setting

Timestamp: TypeAlias = int

HEARTBEAT_S = 120  # a mote looks at its clock at least this often,
GAP_S = 2 * HEARTBEAT_S  # so a step longer than this is a sleep or a jump
LAST_S = LAST_TICK * TICK_S  # the end of time as frames can tell it: ten years
NEVER: Timestamp = 0  # before all others

VISITS_MAX = 13  # as many as fit one record on flash: six days of twice-daily flights
_RIGHT_WITHIN_S = 20  # with a tick's rounding, a reading's time is then good to a minute
_SET_WITHIN_S = 60  # a time that is looser than this leaves a clock in doubt


class ClockSample(NamedTuple):
    """An instant, as this mote's clocks showed it."""

    monotonic_s: float
    hardware_s: float
    timestamp: Timestamp


class Visit(NamedTuple):
    """The drone came at this timestamp. True time was then `latest_s`, or up to `uncertain_s` less."""

    uncertain_s: int
    timestamp: Timestamp
    latest_s: int


class Clock:
    """Monotonic time, wall time, and what the drone's visits have shown of the past."""

    __slots__ = (
        "_sampled",
        "correction_s",
        "gap_s",
        "is_in_doubt",
        "monotonic_s",
        "set_back_s",
        "slipped_s",
        "visits",
    )

    def __init__(
        self, hardware_s: float, monotonic_s: float, setting: int = 0, visits: Sequence[Visit] = ()
    ) -> None:
        self.monotonic_s = monotonic_s
        self.gap_s = hardware_s - monotonic_s  # the hardware clock's lead on monotonic time
        self.slipped_s = 0.0  # of monotonic time, which the radio has shown to be small jumps; timers omit it
        self.set_back_s = 0.0  # by the hardware clock, since the mote last allowed for that
        # It is in doubt from a boot that may have lost the last correction, until the drone gives another.
        self.correction_s, self.is_in_doubt = parse_setting(setting)
        self.visits = list(visits)  # oldest first
        self._sampled = NEVER  # the timestamp of the last sample

    @property
    def hardware_s(self) -> float:
        return self.monotonic_s + self.gap_s

    @property
    def wall_s(self) -> float:
        return self.monotonic_s + self.gap_s + self.correction_s

    @property
    def setting(self) -> int:
        return pack_setting(self.correction_s, self.is_in_doubt)

    def advance(self, hardware_s: float) -> bool:
        """Read the hardware clock. Return False if it has a gap."""
        step_s = hardware_s - self.gap_s - self.monotonic_s
        if -1 < step_s < GAP_S:
            if step_s > 0:
                self.monotonic_s += step_s
            return True
        self.gap_s += step_s
        self.set_back_s += max(-step_s, 0)
        return False

    def timestamp(self, ago_s: float = 0.0) -> Timestamp:
        """It is rounded up, so that ages are rounded down. The present is later than the last `sample`."""
        return max(int(self.monotonic_s - ago_s), NEVER if ago_s else self._sampled) + 1

    def age_s(self, timestamp: Timestamp) -> float:
        """At least this long has passed since, unless the hardware clock runs fast."""
        return LAST_S if timestamp == NEVER else self.monotonic_s - timestamp

    # The drone's visits

    def sample(self) -> ClockSample:
        self._sampled = min(self.timestamp(), int(self.monotonic_s) + 2)  # however many come in one second
        return ClockSample(self.monotonic_s, self.hardware_s, self._sampled)

    def synchronise(self, sample: ClockSample, earliest_s: int, latest_s: int) -> None:
        """The drone says that true time at `sample` lay between these two. It is harmless to repeat.

        They are far apart if the drone was paused. The clock then moves no further than is sure to be a gain.
        """
        wall_s = sample.hardware_s + self.correction_s
        if not earliest_s - _RIGHT_WITHIN_S <= wall_s <= latest_s + _RIGHT_WITHIN_S:
            inset_s = min((latest_s - earliest_s) / 2, _RIGHT_WITHIN_S)
            nearest_s = min(max(wall_s, earliest_s + inset_s), latest_s - inset_s)
            self.correction_s = round(nearest_s - sample.hardware_s)
        self.is_in_doubt &= latest_s - earliest_s > _SET_WITHIN_S
        if not self.visits or sample.timestamp > self.visits[-1].timestamp:
            # A visit dated after this one was misdated. The last is kept, in case it is this one that is.
            self.visits[:-1] = [old for old in self.visits[:-1] if old.latest_s <= latest_s]
            self.visits.append(Visit(latest_s - earliest_s, sample.timestamp, latest_s))

    def date_earlier(self, timestamp: Timestamp, latest_s: int) -> None:
        """Between the last two visits, true time at this timestamp was at most that. It counts as one."""
        before = self.visits[-2].timestamp if len(self.visits) > 1 else NEVER
        if self.visits and before < timestamp < self.visits[-1].timestamp and 0 < latest_s <= self.visited_s:
            self.visits.insert(-1, Visit(latest_s, timestamp, latest_s))

    def thin_visits(self, losses: Collection[Timestamp], window_s: int) -> None:
        """Keep to `VISITS_MAX`. What a forgotten visit dated is then dated by the next, which is safe.

        The visits that date `losses` stay. Of the others the oldest goes, if the next is out of the window
        too. Otherwise the one goes whose neighbours are nearest, so that the rest stay evenly spread.
        """
        visits = self.visits
        while len(visits) > VISITS_MAX:
            # By place, since a damaged record may give one visit many times.
            kept = [visits.index(visit) for loss in losses if (visit := self._visit_after(loss))]
            gone, *others = [place for place in range(len(visits) - 1) if place not in kept]
            if visits[gone + 1].latest_s >= self.visited_s - window_s:
                gone = min(others, key=lambda place: visits[place + 1].latest_s - visits[place - 1].latest_s)
            del visits[gone]

    @property
    def visited_s(self) -> int:
        """The earliest true time of the last visit, and so of all that happens from now on."""
        return max(self.visits[-1].latest_s - self.visits[-1].uncertain_s, 0) if self.visits else 0

    def latest_s(self, timestamp: Timestamp) -> int:
        """The latest true time that the timestamp can stand for; `LAST_S` if no visit has followed it."""
        if timestamp == NEVER:
            return 0
        visit = self._visit_after(timestamp)
        return min(max(visit.latest_s, 1), LAST_S) if visit else LAST_S  # 0 would say "never"

    def last_before(self, true_s: float) -> Timestamp:
        """The latest timestamp that a visit shows to have come before that true time."""
        return max((visit.timestamp for visit in self.visits if visit.latest_s < true_s), default=NEVER)

    def age_at_last_visit_s(self, timestamp: Timestamp) -> float:
        """At least this long had passed by then, whatever this mote's clock did. Negative if unknown."""
        return self.visited_s - self.latest_s(timestamp) if self._visit_after(timestamp) else -inf

    def _visit_after(self, timestamp: Timestamp) -> Visit | None:
        return next((visit for visit in self.visits if timestamp <= visit.timestamp), None)
