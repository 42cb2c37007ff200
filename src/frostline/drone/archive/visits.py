"""The table `visits`, and the errors of a mote's clock that its rows show (visit_rows.py).

The survey state has a *jump* for each time that one of this archive's flights found a clock wrong and trusted
its own. The rows show the others: those that only another archive saw, and those that damage has taken.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import groupby, pairwise

from frostline.drone.archive.dates import Dates
from frostline.drone.archive.rows import HealthRow
from frostline.drone.archive.tables import Row, Tables
from frostline.drone.clock_check import AGREES_WITHIN_S
from frostline.drone.clock_errors import ClockErrors
from frostline.drone.clock_history import Jump
from frostline.drone.coverage import date_of
from frostline.drone.rival_boards import Moment, Sighting, was_up_at
from frostline.drone.visit_rows import VisitRow, thinned


def visits_of(tables: Tables, mote: int) -> list[VisitRow]:
    """The mote's rows, in order of their flights."""
    return sorted((VisitRow(*row[:-1]) for row in tables.rows("visits", mote)), key=lambda row: row[:3])


def add_visit(tables: Tables, row: VisitRow) -> None:
    """Store the row, in place of any earlier row of the same visit and of those that it makes needless."""
    old = visits_of(tables, row.mote)
    new = thinned([*old, row])
    query = "DELETE FROM visits WHERE mote = ? AND flight = ? AND at_s = ?"
    tables.connection.executemany(query, (one[:3] for one in old if one not in new))
    tables.insert("visits", (one for one in new if one not in old))


def pooled(rows: Iterable[Row]) -> list[Row]:
    """The rows of several archives, with their flights numbered alike, as those of one."""
    by_mote = groupby(sorted(rows, key=lambda row: row[0]), key=lambda row: row[0])
    return [row for _, its in by_mote for row in thinned(map(VisitRow._make, its))]


def is_dated(row: VisitRow, dates: Dates) -> bool:
    has_flight = row.flight < len(dates.covers) and row.flight not in dates.undated
    return has_flight and dates.is_report_dated(row.flight, row.at_s)


def with_second_boards(
    sightings: Sequence[Sighting], rows: Sequence[VisitRow], dates: Dates
) -> list[Sighting]:
    """A mote's `sightings` of other boards, with those that its `rows` prove, in the order of their flights.

    A board that was running all through a visit remembers it. One that does not is a second board, though it
    may have the same address. A wrong clock may have stretched its uptime, and so proves nothing.
    """
    found = list(sightings)
    told_apart = [one.at.flight for one in sightings if one.eui64 is not None]
    dated = (row for row in rows if is_dated(row, dates) and not dates.may_be_wrong(row.at_s))
    for before, row in pairwise(row for row in dated if row.flight not in dates.misleading):
        has_missed_it = before.was_set and row.visited_s + AGREES_WITHIN_S < before.at_s
        was_up = not row.was_wrong and was_up_at(before.at_s, row.at_s, row.up_s)
        is_known = any(before.flight <= flight for flight in told_apart)
        if has_missed_it and was_up and not (is_known or row.numbers.continues(before.numbers)):
            found.append(Sighting(Moment(row.flight, row.at_s), row.at_s + row.lead_s, "twin", row.visited_s))
    return sorted(found, key=lambda one: one.at.flight) if len(found) > len(sightings) else found


def with_visits(
    known: ClockErrors,
    rows: Sequence[VisitRow],
    dates: Dates,
    reports: Callable[[], Sequence[HealthRow]],
    lost_before: tuple[int, int],
) -> ClockErrors:
    """The errors of one mote's clock that the survey state has (`known`), with those that its `rows` show.

    `lost_before` has the first flight after the last damage to the survey state, and to the rows, or 0.
    """
    state_lost, rows_lost = lost_before
    dated = [row for row in rows if is_dated(row, dates)]
    found = [_jump_of(row, row.lead_s) for row in dated if row.was_wrong and not _is_among(row, known.jumps)]
    firsts = {row.righted_s: row for row in reversed(rows) if row.righted_s}
    lacking = [row for row in firsts.values() if _lacks_righting(row, rows, known.jumps, reports, state_lost)]
    missed = [jump for row in lacking for jump in _missed_jumps(row, dated)]
    unset_lead_s = known.unset_lead_s
    if unset_lead_s is None and dated and dated[-1].was_wrong and not dated[-1].was_set:
        unset_lead_s = dated[-1].lead_s
    if unset_lead_s is None and any(not dated or dated[-1].flight < row.flight for row in lacking):
        unset_lead_s = 0  # only a flight with no date has heard of that visit
    # The rows stand in for a lost state from the mote's first on, but not where their own times are in doubt.
    blind = [row.flight + 1 for row in rows if row.was_set and row.flight < state_lost and row not in dated]
    unknown_before = min(max([rows[0].flight if rows else state_lost, rows_lost, *blind]), state_lost)
    jumps = (
        sorted([*known.jumps, *found, *missed], key=lambda one: one[1]) if found or missed else known.jumps
    )
    return known._replace(jumps=jumps, unset_lead_s=unset_lead_s, visits=dated, unknown_before=unknown_before)


def _jump_of(row: VisitRow, lead_s: int) -> Jump:
    return min(row.set_s, date_of(row.at_s)), date_of(row.at_s), lead_s


def _is_among(row: VisitRow, jumps: Sequence[Jump]) -> bool:
    return any(set_s <= row.at_s <= found_s + AGREES_WITHIN_S for set_s, found_s, _ in jumps)


def _lacks_righting(
    row: VisitRow,
    rows: Sequence[VisitRow],
    jumps: Sequence[Jump],
    reports: Callable[[], Sequence[HealthRow]],
    state_lost: int,
) -> bool:
    """Whether the archive lacks the visit that last put the mote's clock right, as `row` first reported.

    A merge with the archive that has the visit ends that.
    """
    earlier = (one.at_s for one in rows if one.was_set and one.righted_s != row.righted_s)
    if any(_opened_at(row.righted_s, at_s) for at_s in earlier):
        return False
    if state_lost:  # so the archive no longer knows what a visit with no row found
        return True
    if any(one.is_righting_known and one.righted_s == row.righted_s for one in rows):
        return False
    times_s = [one[1] for one in jumps] + [one.heard_s for one in reports() if one.flight < row.flight]
    return not any(_opened_at(row.righted_s, at_s) for at_s in times_s)


def _missed_jumps(row: VisitRow, dated: Sequence[VisitRow]) -> Iterator[Jump]:
    """Yield the jumps that a lacking visit has put right. They lie between the dated visits around it."""
    earlier = [one for one in dated if one[:3] < row[:3]]
    if later := dated[len(earlier) :]:  # of which some may be earlier, if a merge has filed `row` too early
        after = next((one for one in later if one.righted_s >= row.righted_s), later[-1])
        after = after._replace(set_s=min([row.set_s, *(date_of(one.at_s) for one in earlier[-1:])]))
        left_s = sum(one.correction_s - one.lead_s * one.was_set for one in earlier[-1:])
        yield _jump_of(after, 0)  # which stands for steps that nobody has measured
        if abs(lead_s := left_s - row.correction_s) > AGREES_WITHIN_S:
            yield _jump_of(after, lead_s)


def _opened_at(told_s: int, at_s: float) -> bool:
    """Whether a visit that opened at `at_s` may be the one that told a mote the time `told_s`."""
    return -1 <= at_s - told_s <= AGREES_WITHIN_S
