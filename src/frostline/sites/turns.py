"""When motes took a station's records, and in which order, though a clock may have been ahead.

Consecutive numbers prove an order. No reading was taken after the flight that brought it home had landed.
One that is stamped later still is from before any boot whose clock that flight found right. One whose stamp
is in doubt is from after the last visit that did not bring it. Stamps say the rest.

A clock that is set back passes some times twice. Which passing a `taken_until` means is never guessed: the
site file says when it was `written`, or else the records between the two are in no series.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.drone.archive import Archive, Readings
from frostline.drone.clock_history import Jump
from frostline.drone.numbered import RIGHT_TO_S
from frostline.drone.state import SurveyState
from frostline.formats.numbers import NUMBERS, number_in
from frostline.formats.reading import salt_of


class Visits(NamedTuple):
    """What the drone's clock says of when readings were taken."""

    landings_s: Mapping[int, float]  # by flight
    heard_s: Mapping[int, Mapping[int, float]]  # by mote, and then by flight
    right_since_s: Mapping[tuple[int, int], float]  # by both: its boot, if its clock had not been ahead since
    jumps: Mapping[int, Sequence[Jump]]  # by mote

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
                and all(until_s < row.booted_s for _, until_s, _ in rosters.clocks.jumps_of(mote))
                and rosters.clocks.set_s.get(mote, 0) + RIGHT_TO_S >= row.heard_s
            },
            rosters.clocks.jumps,
        )


NO_VISITS = Visits({}, {}, {}, {})


def taken_by_s(readings: Readings, visits: Visits) -> NDArray[np.float64]:
    """Each one's stamp, or else the nearest time that the visits leave possible."""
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


def turns_of(readings: Readings, by_s: NDArray[np.float64]) -> NDArray[np.intp]:
    """Each one's place in that order."""
    numbers = np.fromiter(map(number_in, map(salt_of, readings.reading)), np.int64)
    keys = 2 * NUMBERS * np.array(readings.mote, np.int64) + numbers
    by_number = np.argsort(keys, kind="stable")
    runs = np.empty_like(keys)
    runs[by_number] = np.cumsum(np.diff(keys[by_number], prepend=0) != 1)
    order = np.lexsort((keys, np.array(readings.at_s, float), by_s))
    order[np.argsort(runs[order], kind="stable")] = by_number  # each run keeps its turns among the others
    return np.argsort(order)


class Sides(NamedTuple):
    """Of a correction's `taken_until`, by record."""

    is_before: NDArray[np.bool_]
    is_open: NDArray[np.bool_]  # it may be of either


def sides_of(
    stamps_s: NDArray[np.float64],
    by_s: NDArray[np.float64],
    turns: NDArray[np.intp],
    until_s: float,
    written_s: float | None,
) -> Sides:
    """For the records of one mote."""
    latest_s = np.maximum(stamps_s, by_s)
    is_under, is_past = latest_s < until_s, latest_s >= until_s
    was_home = is_past & (by_s < (until_s if written_s is None else min(written_s, until_s)))
    is_after = is_past if written_s is None else is_past & ~was_home
    went_back = is_under & (turns > turns[is_after].min(initial=turns.max(initial=0)))
    if written_s is None:
        return Sides(is_under & ~went_back, was_home | went_back)
    return Sides(was_home | (is_under & ~went_back), went_back & (latest_s < written_s))
