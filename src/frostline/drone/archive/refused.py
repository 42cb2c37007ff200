"""Counting the readings that a source refused, and finding when it did (docs/data.md).

A mote reports a refusal in three ways, and it must be counted only once:

- its *spells*, which are intervals of refusals that it remembers across boots, timed by its own clock;
- a counter in its health report, which starts again at each boot, and places a refusal between two visits;
- a mark on the next reading that it accepts.

A spell is believed unless the reports show that its times are wrong.
"""

from collections.abc import Iterator, Sequence
from itertools import starmap
from math import inf
from typing import NamedTuple

from frostline.drone.archive.placing import Interval
from frostline.drone.archive.rows import HealthRow, with_the_one_before
from frostline.drone.archive.true_times import Lead
from frostline.drone.numbered import RIGHT_TO_S, Span
from frostline.drone.state.devices import Spell


class Refusal(NamedTuple):
    """A number of readings that a mote refused, at some times between `from_s` and `until_s`."""

    from_s: float
    until_s: float
    readings: int

    def meets(self, other: "Refusal | Span", lead_s: float = 0) -> bool:
        """Whether this overlaps `other`, which was timed by a clock that was `lead_s` ahead."""
        return (
            other[0] - RIGHT_TO_S <= self.until_s + lead_s and self.from_s + lead_s <= other[1] + RIGHT_TO_S
        )


def refusals_of(
    reports: Sequence[HealthRow],
    spells: Sequence[Spell],
    marked: Sequence[Span],
    jumps: Sequence[Lead],
    unwatched: Sequence[Span],
    may_be_of_two_boards: bool,
) -> list[Refusal]:
    """One source's refusals, each counted once, in order of time.

    In each span of `marked`, a reading's mark shows a refusal. `unwatched` has the spans of boots that gave
    no report.
    """
    told = list(starmap(Refusal, spells))
    # After a merge, a report that has no date may be out of its order.
    counted = list(
        _counted([row for row in reports if row.is_dated or not told], jumps, may_be_of_two_boards)
    )
    left = {one: one.readings for one in told}
    near = {
        one: [spell for lead_s in (*leads_s, 0) for spell in told if one.meets(spell, lead_s)]
        for one, leads_s in counted
    }
    # A spell that a wrong clock has timed may lie among those of any other count.
    may_have_strays = any(leads_s for _, leads_s in counted)
    sound = {
        one
        for one, leads_s in counted
        if not leads_s
        and near[one]
        and not (may_have_strays and sum(map(left.__getitem__, near[one])) > one.readings)
    }
    loose = [spell for spell in told if not any(spell in near[one] for one in sound)]
    owed = {one: one.readings for one, _ in counted if one not in sound}
    named = list(owed)
    for one, spells_of_it in (
        *((one, near[one]) for one in owed),
        *((one, loose) for one, leads_s in counted if leads_s),
    ):
        for spell in filter(loose.__contains__, spells_of_it):
            taken = min(owed[one], left[spell])
            owed[one], left[spell] = owed[one] - taken, left[spell] - taken
    for spell in filter(left.get, told):
        is_possible = any(map(spell.meets, unwatched)) or any(spell.meets(one) for one, _ in counted)
        span = spell[:2] if is_possible or not unwatched else (unwatched[0][0], unwatched[-1][1])
        ends_s = [*span]
        for from_s, until_s, lead_s in jumps:  # a boot that gave no report may have had the wrong clock too
            if any(Refusal(from_s, until_s, 0).meets(spell, one) for one in (0, lead_s)):
                ends_s += from_s, until_s
        named.append(Refusal(min(ends_s), max(ends_s), left[spell]))
    any_leads_s = [0, *(one[2] for one in jumps if may_be_of_two_boards)]  # either may have had each
    known = [*((one, any_leads_s) for one in (*named, *told)), *counted]
    untold = [
        span
        for span in marked
        if not any(one.meets(span, lead_s) for one, leads_s in known for lead_s in leads_s)
    ]
    return sorted([*named, *(Refusal(*span, 1) for span in untold)])


def _counted(
    reports: Sequence[HealthRow], jumps: Sequence[Lead], may_be_of_two_boards: bool
) -> Iterator[tuple[Refusal, list[float]]]:
    """Yield the refusals that each health report has counted, with how far the mote's clock was then ahead.

    An error of 0 stands for a jump that nobody has measured. A report that has no date came at some time
    before the next that has one.
    """
    for place, (last, row) in enumerate(with_the_one_before(reports)):
        # Any earlier report may be of the same boot, and what it told is not to be counted again.
        earlier = filter(row.continues, reversed(reports[:place])) if may_be_of_two_boards else ()
        before = max(earlier, key=lambda one: one.vitals.readings_refused, default=last)
        counted = before.vitals.readings_refused if before and row.continues(before) else 0
        if (readings := row.vitals.readings_refused - counted) and not row.is_bridged:
            # A lone gap between two visits of one boot was a stall, unless it has left the clock wrong.
            stalls = before is not None and row.booted_s <= before.heard_s
            has_stepped = Interval(before, row).new("clock_gaps") > stalls
            from_s = before.heard_s if before else 0
            until_s = next((one.heard_s for one in reports[place:] if one.is_dated), inf)
            leads_s = [lead_s for since_s, by_s, lead_s in jumps if since_s < until_s and from_s < by_s - 1]
            if not (row.vitals.clock_gaps or leads_s):
                from_s = max(from_s, row.booted_s)
            yield Refusal(from_s, until_s, readings), leads_s + [0] * has_stepped
