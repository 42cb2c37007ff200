"""Where in true time a source's stamps lie, between two of its reports (docs/data.md).

Numbers prove that nothing lies between two readings, but only their stamps say when that was. A visit sets
the clock, and the next finds how far it is out and whether it has stepped. Where either shows a wrong clock,
or the stamps do, a span of stamps counts only for the time that it covers whenever the clock went wrong.
"""

from collections.abc import Iterator, Sequence
from math import inf
from typing import NamedTuple

from frostline.drone.archive import HealthRow, with_the_one_before
from frostline.drone.clock_check import DRIFT_MAX
from frostline.drone.clock_history import Jump
from frostline.drone.numbered import RIGHT_TO_S, Boot, Span, surely


class Interval(NamedTuple):
    """From one dated report to the next. The first begins at hour 0, and the last has no end."""

    before: HealthRow | None
    report: HealthRow | None
    jumps: Sequence[Jump] = ()  # all the source's

    @property
    def from_s(self) -> float:
        return self.before.heard_s if self.before else 0

    @property
    def until_s(self) -> float:
        return self.report.heard_s if self.report else inf

    @property
    def is_one_boot(self) -> bool:
        return bool(self.before and self.report and self.report.continues(self.before))

    def new(self, *events: str) -> int:
        """How many of these its last boot has counted in it."""
        now, then = (
            sum(getattr(row.vitals, event) for event in events) if row else 0
            for row in (self.report, self.before)
        )
        return now - then * self.is_one_boot

    def gain_s(self, lead_max_s: float = inf) -> float:
        """By which its last boot may be later than it seems. An uptime counts drift, and short steps."""
        if not self.report or self.is_one_boot:
            return 0
        up_s, lead_s = self.report.vitals.up_s, max([0, *leads_within(self.jumps, self.from_s, self.until_s)])
        gain_s = min(max(DRIFT_MAX * up_s, min(lead_s, lead_max_s + DRIFT_MAX * up_s)), up_s)
        return gain_s if gain_s > RIGHT_TO_S / 2 else 0

    def surely_whole(self, boots: Sequence[Boot]) -> list[Span]:
        """True times of it that the numbers prove, in order."""
        boots = [one for one in boots if not self.report or one.flight <= self.report.flight]
        flight = self.before.flight if self.before else -1
        later = sorted((one for one in boots if one.flight > flight), key=lambda one: one.first_s)
        running, has_stepped = self._running(boots), self.new("clock_gaps") > 0
        trusted = list(_in_order(later, max(self.from_s, running.last_s if running else 0)))
        # Nobody saw the clock of the last boot before it stepped, so its first stamps may be too early.
        booted_s = self.report.booted_s if self.report else inf
        stepped = later[-1] if later and has_stepped and booted_s > self.from_s else None
        if not running and self.before and trusted[:1] == later[:1] != [] and later[0] is not stepped:
            running, later, trusted = later[0], later[1:], trusted[1:]  # it had yet to take a reading
        leads_s = leads_within(self.jumps, self.from_s, self.until_s)
        jumps = [(self.from_s, self.until_s, lead_s) for lead_s in leads_s]
        jumps += (one for one in self.jumps if one[2] > 0 and one[1] <= self.from_s + RIGHT_TO_S)
        spans = [
            (max(from_s, booted_s) if one is stepped else from_s, until_s)
            for one in trusted
            for from_s, until_s in surely(one.until_set_back(flight), jumps)
            if one is not stepped or booted_s < until_s
        ]
        if running:
            own = running.until_set_back(flight)
            breaks = (*running.proof.holes, *running.proof.refusals)
            if all(one[1] <= (own[-1][0] if own else -inf) for one in breaks):  # so none can be misplaced
                own = running.proof.whole
            has_ended = bool(later) and not has_stepped
            spans += surely(own, (one for one in jumps if one[2] > 0 or not has_ended))
        if self.report and not self.is_one_boot:  # no boot's span reaches into another
            spans = [one for one in spans if not one[0] + RIGHT_TO_S < booted_s < one[1] - RIGHT_TO_S]
        return sorted(spans)

    def _running(self, boots: Sequence[Boot]) -> Boot | None:
        """The boot whose clock the first visit set, if it had taken a reading by then."""
        if not (before := self.before):
            return None
        known = (
            one for one in boots if one.flight <= before.flight and one.last_s >= before.booted_s - RIGHT_TO_S
        )
        return max(known, key=lambda one: one.last_s, default=None)


def intervals_of(reports: Sequence[HealthRow], jumps: Sequence[Jump]) -> Iterator[Interval]:
    dated = [row for row in reports if row.is_dated]
    for before, report in (*with_the_one_before(dated), (dated[-1] if dated else None, None)):
        yield Interval(before, report, jumps)


def leads_within(jumps: Sequence[Jump], from_s: float, until_s: float) -> list[int]:
    """Those that the clock may have had between two visits."""
    return [
        lead_s
        for set_s, found_s, lead_s in jumps
        if from_s + RIGHT_TO_S < found_s and min(set_s + RIGHT_TO_S, found_s - RIGHT_TO_S) < until_s
    ]


def _in_order(boots: Sequence[Boot], after_s: float) -> Iterator[Boot]:
    """Those whose stamps follow that time, and overlap no other's."""
    for one, following in zip(boots, [*boots[1:], None], strict=False):
        if after_s - RIGHT_TO_S <= one.first_s and (
            not following or one.last_s - RIGHT_TO_S <= following.first_s
        ):
            yield one
        after_s = max(after_s, one.last_s)
