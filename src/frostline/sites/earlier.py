"""How a station's records are read if they have *revision 0*: from 0.5.0 and before, or sent with no site
file.

Later records name their logger, and a revision by which corrections apply to them. These name neither. They
keep the meaning that 0.5.0 gave them, so nothing here should change, and nothing here touches a later record.

A correction's `taken_until` and `keep` go by the motes' *stamps*, the times at which the motes took the
records. Those are believed only as far as the drone's visits allow:

- Consecutive serial numbers prove an order.
- No reading was taken after the flight that brought it home had landed. A reading with a later stamp is from
  before any boot whose clock that flight found right.
- A reading whose stamp is in doubt is from after the last visit that did not bring it.
- A clock that is set back passes some times twice. The records between the two passings of a `taken_until`
  are in no series, unless the correction says when it was `written`.

A *station* is a borehole or another sensor.
"""

from collections.abc import Container, Iterator, Mapping, Sequence
from datetime import UTC, datetime
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.drone.archive import Archive, Readings
from frostline.drone.clock_history import Jump
from frostline.drone.numbered import RIGHT_TO_S
from frostline.drone.state import SurveyState
from frostline.sites.gaps import LATE
from frostline.sites.raw import Raw
from frostline.sites.stations import UNNAMED, Correction, Station

_JITTER_MAX = LATE - 1  # of an interval


class Visits(NamedTuple):
    """What the drone's clock says of when readings were taken."""

    landings_s: Mapping[int, float]  # by flight
    heard_s: Mapping[int, Mapping[int, float]]  # by mote, and then by flight
    right_since_s: Mapping[tuple[int, int], float]  # by both: its boot, if its clock had not been ahead since
    jumps: Mapping[int, Sequence[Jump]]  # by mote
    earlier_flights: Container[int] = ()  # those that 0.5.0 or an earlier release flew

    @classmethod
    def of(cls, archive: Archive) -> "Visits":
        rosters = archive.rosters() or SurveyState.at_deployment(0)
        reports = {
            mote: [row for row in its.reports if row.is_dated] for mote, its in archive.summaries().items()
        }
        return cls(
            archive.landings_s(),
            {mote: {row.flight: row.heard_s for row in rows} for mote, rows in reports.items()},
            {
                (mote, row.flight): row.booted_s
                for mote, rows in reports.items()
                for row in rows
                if not row.vitals.clock_gaps
                and all(until_s < row.booted_s for _, until_s, _ in rosters.clocks.jumps.get(mote, ()))
                and rosters.clocks.set_s.get(mote, 0) + RIGHT_TO_S >= row.heard_s
            },
            rosters.clocks.jumps,
            _earlier_flights(archive),
        )


NO_VISITS = Visits({}, {}, {}, {})


def _earlier_flights(archive: Archive) -> set[int]:
    """The flights of release 0.5.0 or earlier.

    There are none if damage has hit the table that tells them apart.
    """
    archive.tables.require("flown_by")
    query = """
        SELECT flight FROM flights WHERE flight NOT IN (SELECT flight FROM flown_by)
        AND NOT EXISTS (SELECT 1 FROM damage WHERE what = 'flown_by')"""
    return {flight for (flight,) in archive.tables.run(query)}


def taken_by_s(readings: Readings, visits: Visits) -> NDArray[np.float64]:
    """When each reading was taken: its stamp, or else the nearest time that the visits leave possible."""
    by_s = np.array(readings.at_s, float)
    if not (visits.landings_s and len(by_s)):
        return by_s
    motes, flights = np.array(readings.mote, np.int64), np.array(readings.flight, np.int64)
    _, firsts, its = np.unique((motes << 32) + flights, return_index=True, return_inverse=True)
    bounds_s = []
    for mote, flight in zip(motes[firsts].tolist(), flights[firsts].tolist(), strict=True):
        earlier_s = (at_s for one, at_s in visits.heard_s.get(mote, {}).items() if one < flight)
        landing_s = visits.landings_s.get(flight, np.inf)
        bounds_s.append(
            (max(earlier_s, default=0), landing_s, visits.right_since_s.get((mote, flight), landing_s))
        )
    visited_s, landed_s, latest_s = np.array(bounds_s)[its].T
    is_too_early = np.array(readings.are_in_doubt(), bool) & (by_s < visited_s)
    return np.asarray(np.select([by_s > landed_s + RIGHT_TO_S, is_too_early], [latest_s, visited_s], by_s))


def turns_by_stamps(
    readings: Readings, by_s: NDArray[np.float64], by_number: NDArray[np.intp], runs: NDArray[np.int64]
) -> NDArray[np.intp]:
    """Each reading's place in the order in which the motes took them."""
    order = np.lexsort((np.argsort(by_number), np.array(readings.at_s, float), by_s))
    order[np.argsort(runs[order], kind="stable")] = by_number  # each run keeps its turns among the others
    return np.argsort(order)


class Sides(NamedTuple):
    """For each record, on which side of a correction's `taken_until` it was taken."""

    is_before: NDArray[np.bool_]
    is_open: NDArray[np.bool_]  # it may be of either


def sides_in(raw: Raw, one: Correction) -> Sides:
    """Which records were taken before the correction's `taken_until`, and which may have been.

    Records outside the correction's times, or of a later revision, are neither.
    """
    sides = Sides(*np.zeros((2, len(raw.times_s)), bool))
    for mote in np.unique(raw.motes):
        rows = (raw.motes == mote) & (raw.revisions == UNNAMED)
        sides.is_before[rows], sides.is_open[rows] = _sides_of(
            raw.taken_s[rows], raw.taken_by_s[rows], raw.last_turns[rows], one.taken_until_s, one.written_s
        )
    return Sides._make(side & one.covers(raw.times_s) for side in sides)


def _sides_of(
    stamps_s: NDArray[np.float64],
    by_s: NDArray[np.float64],
    turns: NDArray[np.intp],
    until_s: float,
    written_s: float | None,
) -> Sides:
    """For each record of one mote, whether it was taken before `until_s`, and whether it may have been."""
    latest_s = np.maximum(stamps_s, by_s)
    is_under, is_past = latest_s < until_s, latest_s >= until_s
    was_home = is_past & (by_s < (until_s if written_s is None else min(written_s, until_s)))
    is_after = is_past if written_s is None else is_past & ~was_home
    went_back = is_under & (turns > turns[is_after].min(initial=turns.max(initial=0)))
    if written_s is None:
        return Sides(is_under & ~went_back, was_home | went_back)
    return Sides(was_home | (is_under & ~went_back), went_back & (latest_s < written_s))


def may_be_of_two_loggers(station: Station, raw: Raw, has_a_value: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """For each record, whether it may be from either of two loggers that the same mote has had.

    That is so in a stretch with more records than one logger gives, unless they were taken in order and end
    before the loggers were swapped.
    """
    found = np.zeros(len(raw.times_s), bool)
    for place, one in enumerate(station.deployments):
        others = [other for other in station.deployments if other.mote == one.mote]
        others = [
            other for other in others if other.logger != one.logger and {*other.channels} <= {*one.channels}
        ]
        if not others:
            continue
        rows = (raw.deployments == place) & has_a_value & (raw.revisions == UNNAMED)
        times_s, turns, at_time = np.unique(raw.times_s[rows], return_index=True, return_inverse=True)
        is_crowded = np.zeros(len(times_s), bool)
        for steps in 1, 2:  # each step between two loggers that are half an interval apart passes for jitter
            firsts = np.flatnonzero(times_s[steps:] - times_s[:-steps] < (steps - _JITTER_MAX) * one.every_s)
            is_crowded[firsts[:, None] + np.arange(steps + 1)] = True
        is_suspect = np.diff(turns, prepend=0) < 0
        is_suspect[1:] &= is_crowded[:-1]
        is_suspect[:1] |= others[0].from_s < one.from_s
        is_suspect[-1:] |= others[-1].from_s > one.from_s
        spells = np.cumsum(~is_crowded)
        found[rows] = (is_crowded & np.isin(spells, spells[is_crowded & is_suspect]))[at_time]
    return found


def doubts_of_earlier_rows(
    station: Station, raw: Raw, has_a_value: NDArray[np.bool_], visits: Visits, start_s: float
) -> Iterator[str]:
    """A line for each doubt that the site file has yet to settle. `start_s` is the survey's hour 0."""
    if len(crowded_s := raw.times_s[may_be_of_two_loggers(station, raw, has_a_value)]):
        first, last = (datetime.fromtimestamp(one, UTC) for one in (crowded_s.min(), crowded_s.max()))
        yield (
            f"{station.name}: {len(crowded_s):,} records from {first:%FT%TZ} to {last:%FT%TZ} are closer than"
            " `every` allows. Some may be of another logger, so all are conflicts; mend `every`, or"
            " `discard` them with `up_to_revision = 0` and submit the right file --again"
        )
    for one in station.corrections:
        if (until_s := one.taken_until_s) == np.inf:
            continue
        until = f"the `taken_until` of {one.name!r}"
        if count := int(sides_in(raw, one).is_open.sum()):
            mend = "add `written`, the true time at which you read it off a clock"
            yield (
                f"{station.name}: a clock went back, so {count:,} records may be from before or after"
                f" {until}, and are withdrawn; {mend if one.written_s is None else 'submit them --again'}"
            )
            continue
        for mote in station.motes if one.written_s is None else ():
            rows = (raw.motes == mote) & one.covers(raw.times_s) & (raw.revisions == UNNAMED)
            for since_s, found_s, lead_s in visits.jumps.get(mote, ()):
                meant_s = until_s + abs(lead_s)  # a visit may correct a slow clock's stamps
                are_spared = rows & (until_s <= raw.taken_s) & (raw.taken_s < meant_s)
                if since_s + min(lead_s, 0) < until_s - start_s < found_s + lead_s and are_spared.any():
                    yield (
                        f"{station.name}: mote {mote}'s clock may have been {abs(lead_s):,} s out at {until}."
                        f" If that misses rows, make it {datetime.fromtimestamp(meant_s, UTC):%FT%TZ}."
                        " Either way add `written`, the true time at which you made the correction"
                    )
