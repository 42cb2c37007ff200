"""Finding a new logger's rows from camp, if its file went in before the site file had that logger.

Such rows carry the old logger's label. Those from after the swap are *strays*, and are flagged as not
deployed. Those from before it would pass for the ground's, so this module looks for signs of them.

A *download* here is a stretch of one label's records whose times rise in the order in which the mote took
them. A *record* is one row of a logger's values, and a *deployment* is one logger's time on one mote.
"""

from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from frostline.sites.gaps import LATE
from frostline.sites.raw import Raw
from frostline.sites.stations import UNNAMED, Deployment, Station

_JITTER_MAX = LATE - 1  # of an interval
_LEAP_C = 3  # beyond all that a depth has read, from one row to the next

Rows = NDArray[np.intp]


def may_be_of_the_next_logger(
    station: Station, raw: Raw, stands: NDArray[np.bool_], is_measured: NDArray[np.bool_]
) -> NDArray[np.bool_]:
    """For each record, whether there is cause to think it from the logger that replaced the one it names.

    `stands` says which records have not been withdrawn, and `is_measured` which of their values are neither
    error codes nor discarded.
    """
    found = np.zeros(len(raw.times_s), bool)
    for mote in station.motes:
        places = [place for place, one in enumerate(station.deployments) if one.mote == mote]
        places.sort(key=lambda place: station.deployments[place].from_s)
        for place, next_place in pairwise(places):
            old, new = station.deployments[place], station.deployments[next_place]
            if old.logger == new.logger or old.meets(new):
                continue
            is_named = stands & (raw.motes == mote) & (raw.revisions != UNNAMED)
            is_astray = (raw.deployments < 0) & (old.until_s <= raw.times_s) & (raw.times_s < new.until_s)
            rows = np.flatnonzero(is_named & ((raw.deployments == place) | is_astray))
            rows = rows[np.argsort(raw.taken_s[rows], kind="stable")]
            of_the_new = np.flatnonzero(stands & (raw.deployments == next_place))
            ends = [0, *np.flatnonzero(np.diff(raw.times_s[rows]) <= 0) + 1, len(rows)]
            for first, end in pairwise(ends if len(rows) else ()):
                found[_in_doubt(raw, old, rows[first:end], rows[:first], of_the_new)] = True
            if station.kind == "borehole":
                measured = raw._replace(values=np.where(is_measured, raw.values, np.nan))
                found[_out_of_the_ground(measured, old, rows[raw.deployments[rows] == place], stands)] = True
    return found & (raw.deployments >= 0)


def _in_doubt(raw: Raw, old: Deployment, download: Rows, earlier: Rows, of_the_new: Rows) -> Rows:
    """The records of a download that may be the new logger's. `earlier` ones went in before it."""
    strays, none = download[raw.deployments[download] < 0], download[:0]
    if not len(strays):
        return download[_lie_between(raw.times_s[download], raw.times_s[earlier], old.every_s)]
    # A file with rows from after the swap went in after it, as a mote's clock shows unless that was slow.
    is_early = (raw.taken_s[download] < old.until_s) & (raw.taken_s[strays[0]] >= old.until_s)
    suspects: Rows = download[~is_early]
    times_s, new_s = raw.times_s[strays], raw.times_s[of_the_new]
    if not len(of_the_new) or _have_a_row_in_common(raw, strays, of_the_new):
        return suspects
    if new_s.min() <= times_s[-1] and times_s[0] <= new_s.max():  # the new logger wrote other rows then
        return none
    steps_s = np.diff(raw.times_s[download])
    usual_s = np.median(steps_s) if len(steps_s) else 0
    is_uneven = np.abs(steps_s[max(int(is_early.sum()) - 1, 0) :] - usual_s) > _JITTER_MAX * usual_s
    return suspects if len(earlier) or is_uneven.any() else none


def _out_of_the_ground(raw: Raw, old: Deployment, rows: Rows, stands: NDArray[np.bool_]) -> Rows:
    """The last of a logger's `rows` before the swap, if a depth leaps there and stays clear of its past.

    Only rows that went in after the swap can be the new logger's. One that the user has withdrawn and then
    given again is taken at their word.
    """
    rows = rows[np.argsort(raw.times_s[rows], kind="stable")]
    before, after = raw.values[rows[:-1]], raw.values[rows[:0:-1]]
    above_c = np.fmin.accumulate(after)[::-1] - np.fmax.accumulate(before)
    below_c = np.fmin.accumulate(before) - np.fmax.accumulate(after)[::-1]
    leaps = 1 + np.flatnonzero((np.fmax(above_c, below_c) > _LEAP_C).any(axis=1))
    leaps = leaps[2 * leaps >= len(rows)]  # or else the first rows are the odd ones
    last = rows[leaps[0] :] if len(leaps) else rows[:0]
    is_given_again = np.isin(raw.times_s[last], raw.times_s[~stands])
    suspects: Rows = last[~(raw.taken_s[last] < old.until_s) & ~is_given_again]
    return suspects


def _lie_between(times_s: NDArray[np.int64], others_s: NDArray[np.int64], every_s: int) -> NDArray[np.bool_]:
    """For each time, whether the times have by then begun to alternate with the others, as two loggers' do.

    Equal times do not count, since those are rivals anyway.
    """
    others_s = np.concatenate([[-np.inf], np.sort(others_s), [np.inf]])
    after = others_s.searchsorted(times_s)
    apart_s = np.minimum(others_s[after] - times_s, times_s - others_s[after - 1])
    is_close = (apart_s > 0) & (apart_s <= every_s / 2)
    alternates = is_close[:-1] & is_close[1:] & (np.diff(after) > 0)
    return np.asarray(np.logical_or.accumulate(is_close) & alternates.any())


def _have_a_row_in_common(raw: Raw, rows: Rows, others: Rows) -> bool:
    """Whether two records have the same time and values, at whatever depths."""
    _, mine, theirs = np.intersect1d(raw.times_s[rows], raw.times_s[others], return_indices=True)
    one, other = np.sort(raw.values[rows[mine]]), np.sort(raw.values[others[theirs]])
    return bool(np.isclose(one, other, 0, 0, equal_nan=True).all(axis=1).any())
