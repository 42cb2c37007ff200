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

MOST_SPANS = 12  # six days of twice-daily flights, for a mote that reboots between each two
_MOST_CLAIMS = 8
_INVITATION_S = 10 * 60  # how old a root's stamp may be when its invitation arrives
_DRIFT_S = 60  # offsets that differ by less agree
_RIGHT_WITHIN_S = 20  # with a tick's rounding, a reading's time is then good to a minute


class Mark(NamedTuple):
    """An instant, as this mote's clocks showed it."""

    lived_s: float
    hardware_s: float
    moment: int


class Claim(NamedTuple):
    """At this moment, some clock put true time so far ahead of lived time, or up to `stale_s` more."""

    moment: int
    offset_s: float
    stale_s: float = 0.0

    def agrees_with(self, least_s: float, most_s: float) -> bool:
        return least_s - self.stale_s - _DRIFT_S <= self.offset_s <= most_s + _DRIFT_S


class Span(NamedTuple):
    """Moments through which lived time kept pace with true time, and the latest true time of the last."""

    first: int
    last: int
    last_s: int

    @property
    def offset_s(self) -> int:
        return self.last_s - self.last


class Clock:
    """Lived time, stamps, and what the drone's visits have shown of the past."""

    __slots__ = ("_claims", "_marked", "correction_s", "gap_s", "lived_s", "spans")

    def __init__(self, hardware_s: float, lived_s: float, correction_s: int = 0) -> None:
        self.lived_s = lived_s
        self.gap_s = hardware_s - lived_s  # the hardware clock's lead on lived time
        self.correction_s = correction_s
        self.spans: list[Span] = []
        self._marked = NEVER  # the moment of the last hail
        self._claims = [Claim(self.moment(), self.gap_s + correction_s)]

    @property
    def hardware_s(self) -> float:
        return self.lived_s + self.gap_s

    @property
    def stamp_s(self) -> float:
        return self.lived_s + self.gap_s + self.correction_s

    def copy(self) -> "Clock":
        twin = Clock(self.hardware_s, self.lived_s, self.correction_s)
        twin.spans, twin._claims, twin._marked = list(self.spans), list(self._claims), self._marked
        return twin

    def advance(self, hardware_s: float) -> bool:
        """Read the hardware clock. False if it has a gap."""
        step_s = hardware_s - self.gap_s - self.lived_s
        if -1 < step_s < GAP_S:
            if step_s > 0:
                self.lived_s += step_s
            return True
        self.gap_s += step_s
        self._claims = [Claim(self.moment(), self.gap_s + self.correction_s)]
        return False

    def moment(self, ago_s: float = 0.0) -> int:
        """Rounded up, so that ages are rounded down. The present is later than the last `mark`."""
        return max(int(self.lived_s - ago_s), NEVER if ago_s else self._marked) + 1

    def age_s(self, moment: int) -> float:
        """At least this long has passed since, unless the hardware clock runs fast."""
        return LAST_S if moment == NEVER else self.lived_s - moment

    # Dating the past

    def note_root_stamp(self, stamp_s: float, heard_s: float) -> None:
        """Of a round that has proved live. It sets nothing, and counts only if the drone later agrees."""
        offset_s = stamp_s - heard_s
        if not any(0 <= claim.offset_s + claim.stale_s - offset_s <= _INVITATION_S for claim in self._claims):
            del self._claims[_MOST_CLAIMS - 1 :]
            self._claims.append(Claim(self.moment(), offset_s, _INVITATION_S))

    def mark(self) -> Mark:
        self._marked = min(self.moment(), int(self.lived_s) + 2)  # however many hails come in one second
        return Mark(self.lived_s, self.hardware_s, self._marked)

    def hear_time(self, mark: Mark, earliest_s: float, latest_s: float) -> None:
        """The drone's word that true time at `mark` lay between these two. It is harmless to repeat."""
        stamp_s = mark.hardware_s + self.correction_s
        if not earliest_s - _RIGHT_WITHIN_S <= stamp_s <= latest_s + _RIGHT_WITHIN_S:
            self.correction_s = round((earliest_s + latest_s) / 2 - mark.hardware_s)
        last = mark.moment
        if not self.spans or last > self.spans[-1].last:
            self._add_span(self._span_up_to(last, earliest_s - mark.lived_s, latest_s - mark.lived_s))
            has_no_gap = abs(self.gap_s - (mark.hardware_s - mark.lived_s)) < 1
            self._claims = [Claim(last + 1 if has_no_gap else self.moment(), self.gap_s + self.correction_s)]

    def _span_up_to(self, last: int, least_s: float, most_s: float) -> Span:
        """Counting back from the drone's time is too early if this clock has crept ahead, and a claim is too
        early if its clock was slow. Where the two agree, neither is, or both by the very same amount."""
        for claim in self._claims:
            if claim.moment <= last and claim.agrees_with(least_s, most_s):
                return Span(claim.moment, last, last + ceil(max(claim.offset_s + claim.stale_s, most_s)))
        return Span(last, last, last + ceil(most_s))

    def _add_span(self, span: Span) -> None:
        if self.spans:
            before = self.spans[-1]
            if span.first <= before.last + 1 and abs(span.offset_s - before.offset_s) <= _DRIFT_S:
                span = Span(before.first, span.last, span.last + max(span.offset_s, before.offset_s))
                self.spans.pop()
        self.spans = [*self.spans, span][-MOST_SPANS:]

    def age_at_last_visit_s(self, moment: int) -> float:
        """At least this long had passed by then, whatever this mote's clock did. Negative if unknown."""
        if not self.spans:
            return -LAST_S
        return self.spans[-1].last_s - _INVITATION_S - 2 * _DRIFT_S - self.latest_s(moment)

    def best_age_s(self, moment: int) -> float:
        """As `age_s`, with whatever time asleep the drone's visits have shown."""
        lived_since_s = self.lived_s - self.spans[-1].last if self.spans else 0
        return max(self.age_s(moment), self.age_at_last_visit_s(moment) + lived_since_s)

    def latest_s(self, moment: int) -> int:
        """The latest true time at which that moment can have been; `LAST_S` if no visit has followed it."""
        if moment == NEVER:
            return 0
        for span in self.spans:
            if moment <= span.last:
                return min(max(max(moment, span.first) + span.offset_s, 0), LAST_S)
        return LAST_S
