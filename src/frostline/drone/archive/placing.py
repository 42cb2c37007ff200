"""Finding the spans of time in which a source surely lacks no reading, by its serial numbers (docs/data.md).

Consecutive numbers prove that no reading lies between two readings, but only their times say which span that
covers. So a reading whose time is in doubt proves nothing (archive/true_times.py). A clock may also have been
wrong in a boot that no visit has seen, so a boot counts only as far as its stamps fit the reports and the
other boots.

A *boot* is one run of a mote, from a start to the next restart. A *report* is its health report to a flight,
and a *stamp* is the time that it signed into a reading.
"""

from collections.abc import Iterator, Sequence
from math import inf
from typing import NamedTuple

from frostline.drone.archive.rows import HealthRow, with_the_one_before
from frostline.drone.clock_check import DRIFT_MAX
from frostline.drone.numbered import RIGHT_TO_S, Boot, Span


class Interval(NamedTuple):
    """The time from one dated report to the next.

    The first interval begins at hour 0, and the last has no end.
    """

    before: HealthRow | None
    report: HealthRow | None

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
        """By how much these counters of the mote's health report grew in the interval, within its
        last boot.
        """
        now, then = (
            sum(getattr(row.vitals, event) for event in events) if row else 0
            for row in (self.report, self.before)
        )
        return now - then * self.is_one_boot

    @property
    def gain_s(self) -> float:
        """How many seconds later the mote's last boot may have been than its uptime suggests, given a
        crystal's drift.
        """
        gain_s = DRIFT_MAX * self.report.vitals.up_s if self.report and not self.is_one_boot else 0
        return gain_s if gain_s > RIGHT_TO_S / 2 else 0

    def surely_whole(self, boots: Sequence[Boot]) -> list[Span]:
        """The spans of true time in the interval in which reading numbers prove that nothing is missing, in
        order.
        """
        flight = self.before.flight if self.before else -1
        booted_s = self.report.booted_s if self.report else inf
        boots = [one for one in boots if self.from_s <= one.last_s and one.first_s <= self.until_s]
        known = [one for one in boots if one.flight <= flight]
        new = [
            one
            for one in sorted(boots, key=lambda one: one.first_s)
            if one.flight > flight
            and (not self.report or one.flight <= self.report.flight or one.last_s <= booted_s + RIGHT_TO_S)
        ]
        spans: list[Span] = []
        for one in *known, *_in_order(new, max([self.from_s, *(one.last_s for one in known)])):
            # A boot that has stamps after the last restart is the last boot, so it has none before that.
            is_the_last = one.last_s > booted_s + RIGHT_TO_S and not (
                one.flight <= flight and self.is_one_boot
            )
            from_s = booted_s if is_the_last else -inf
            spans += (
                (max(first_s, from_s), last_s) for first_s, last_s in _placed(one, flight) if from_s < last_s
            )
        return sorted(spans)


def intervals_of(reports: Sequence[HealthRow]) -> Iterator[Interval]:
    dated = [row for row in reports if row.is_dated]
    for before, report in (*with_the_one_before(dated), (dated[-1] if dated else None, None)):
        yield Interval(before, report)


def _placed(boot: Boot, flight: int) -> list[Span]:
    """The spans of time in which one boot of a mote is known to lack no reading.

    If the mote's clock was set back, its later stamps are too early, so the spans end there. They need not if
    the boot has lacked nothing ever since `flight`.
    """
    spans = boot.until_set_back(flight)
    whole_from_s = spans[-1][0] if spans else -inf
    is_whole_since = all(one[1] <= whole_from_s for one in (*boot.proof.holes, *boot.proof.refusals))
    return boot.proof.whole if boot.flight <= flight and is_whole_since else spans


def _in_order(boots: Sequence[Boot], after_s: float) -> Iterator[Boot]:
    """Yield the boots whose stamps follow `after_s`, and overlap no other boot's."""
    for one, following in zip(boots, [*boots[1:], None], strict=False):
        if after_s - RIGHT_TO_S <= one.first_s and (
            not following or one.last_s - RIGHT_TO_S <= following.first_s
        ):
            yield one
        after_s = max(after_s, one.last_s)
