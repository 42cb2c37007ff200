"""Which periods of a series, such as days or months, are complete enough to have a mean (promise 4).

No gap (gaps.py) or silence (silences.py) may touch a period, and every record in it needs a good value. It
also needs a value for each *slot*, or time at which a measurement was due. A *channel* is one depth or field,
and a *deployment* is one logger's time on a mote. If a channel's interval changes within a period, the period
is judged in parts, and each part counts by its length.
"""

from math import inf

import numpy as np
from numpy.typing import NDArray

from frostline.sites.gaps import LATE
from frostline.sites.history import History
from frostline.sites.series import Flag, has_a_slot
from frostline.sites.stations import UNNAMED, Channel, Deployment, Station

Times = NDArray[np.int64]
Floats = NDArray[np.float64]

_DRIFT_MAX = 0.05  # of an interval, as of a logger that sleeps for one after each measurement
_JITTER_SLOTS = 0.1  # of a period's, that jitter in the mean step may seem to take away


def whole_means(history: History, edges_s: Times, plain: Floats) -> Floats:
    """The means by period and channel, with NaN for each period that lacks a value.

    `plain` has the means of whatever values each period has.
    """
    station, series, raw = history.station, history.series, history.raw
    means, has_slot = np.full(plain.shape, np.nan), has_a_slot(raw, history.raw_flags)
    is_wanted = has_slot | _await_replacement(history, has_slot)
    for column, channel in enumerate(series.channels):
        if not (is_good := series.flags[:, column] == Flag.good).any():
            continue
        times_s, serving = series.times_s[is_good], _serving(station, channel)
        spans = [(from_s, until_s, one.every_s) for from_s, until_s, one in serving]
        cuts_s = np.union1d(edges_s, _changes_s(spans, edges_s))
        is_whole = _are_whole(times_s, cuts_s, _intervals_s(spans, cuts_s), ~np.isin(cuts_s, edges_s))
        periods = np.searchsorted(edges_s, cuts_s[:-1], "right") - 1  # of each part
        parts = np.searchsorted(cuts_s, times_s, "right") - 1  # of each value
        weights = np.diff(cuts_s)[parts] / np.bincount(parts)[parts]
        means[:, column] = plain[:, column]
        for period in np.intersect1d(np.flatnonzero(np.bincount(periods) > 1), periods[parts]):
            its = periods[parts] == period
            means[period, column] = np.average(series.values[is_good, column][its], weights=weights[its])
        means[periods[~is_whole], column] = np.nan
        for from_s, until_s, one in serving:
            given_s = raw.times_s[is_wanted & (raw.deployments == station.deployments.index(one))]
            bad_s = np.setdiff1d(given_s[(from_s <= given_s) & (given_s < until_s)], times_s)
            means[np.diff(bad_s.searchsorted(edges_s)) > 0, column] = np.nan
            for gap in *history.gaps, *history.silences():
                # A gap of no length stands for the time before the first record.
                first_s, end_s = max(min(gap.from_s, gap.until_s - 1), from_s), min(gap.until_s, until_s)
                if gap.cause == "flagged":  # its records are home, so it ends with the last of them
                    end_s = min(end_s, max(gap.until_s - one.every_s, first_s) + 1)
                if (gap.mote, gap.logger) == (one.mote, one.logger) and first_s < end_s:
                    first = max(edges_s.searchsorted(first_s, "right") - 1, 0)
                    means[first : edges_s.searchsorted(end_s), column] = np.nan
    for gap in history.gaps:
        if gap.cause == "not_deployed":  # it is of no deployment, and so of every channel
            means[(gap.from_s < edges_s[1:]) & (edges_s[:-1] < gap.until_s)] = np.nan
    return means


def _await_replacement(history: History, has_slot: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """For each record, whether it is withdrawn, and no file has gone in since that spans its time.

    Its time may have been wrong, so it is enough that the records on both sides of it have a later revision,
    or were taken later if it has none. Less than a step before the first or after the last, one side will do.
    """
    raw = history.raw
    waiting = ~has_slot & ~raw.in_doubt & (history.raw_flags == Flag.withdrawn).any(axis=1)
    for place in np.unique(raw.deployments[waiting]):
        standing, rows = (np.flatnonzero((raw.deployments == place) & one) for one in (has_slot, waiting))
        times_s, slots = np.unique(raw.times_s[standing], return_inverse=True)
        if len(times_s) < 2:
            continue
        at_s = raw.times_s[rows]
        sides = np.stack([times_s.searchsorted(at_s, "right") - 1, times_s.searchsorted(at_s)])
        are_later = []
        for ranks in raw.revisions, raw.last_turns:
            latest = np.full(len(times_s), -1)
            np.maximum.at(latest, slots, ranks[standing])
            are_later.append((latest.take(sides, mode="clip") > ranks[rows]).all(axis=0))
        is_spanned = (2 * times_s[0] - times_s[1] < at_s) & (at_s < 2 * times_s[-1] - times_s[-2])
        waiting[rows] = ~(is_spanned & (are_later[0] | (are_later[1] & (raw.revisions[rows] == UNNAMED))))
    return np.asarray(waiting)


def _serving(station: Station, channel: Channel) -> list[tuple[float, float, Deployment]]:
    """From and until when each deployment measures this channel, by the site file and its corrections."""
    spans = [(one.from_s, one.until_s, one) for one in station.deployments if channel in one.channels]
    for move in station.corrections:
        moved = {old for old, new in move.changes.items() if old != new.moved_to == channel}
        spans += (
            (max(one.from_s, move.from_s), min(one.until_s, move.until_s), one)
            for one in station.deployments
            if moved.intersection(one.channels)
        )
    return [span for span in spans if span[0] < span[1]]


def _intervals_s(spans: list[tuple[float, float, int]], edges_s: Times) -> Floats:
    """The shortest interval of measurement that is in force between each two edges."""
    every_s = np.full(len(edges_s) - 1, inf)
    for from_s, until_s, its_s in spans:
        np.minimum(every_s, its_s, out=every_s, where=(from_s < edges_s[1:]) & (edges_s[:-1] < until_s))
    return every_s


def _changes_s(spans: list[tuple[float, float, int]], edges_s: Times) -> Times:
    """The times at which the interval of measurement changes."""
    ends_s = [-inf, inf, *(end_s for span in spans for end_s in span[:2])]
    bounds_s = np.unique(np.clip(ends_s, edges_s[0], edges_s[-1]).astype(np.int64))
    every_s = _intervals_s(spans, bounds_s)
    changes_s: Times = bounds_s[:-1][every_s < inf][1:][np.diff(every_s[every_s < inf]) != 0]
    return changes_s


def _are_whole(
    times_s: Times, edges_s: Times, every_s: Floats, is_a_change: NDArray[np.bool_]
) -> NDArray[np.bool_]:
    """For each period between two edges, whether it has a value for every slot.

    Times jitter, so a missing record may be due on either side of an edge. A period therefore also needs as
    many values as it has slots, and no gap may begin in it.
    """
    starts_s, ends_s = edges_s[:-1], edges_s[1:]
    periods = np.searchsorted(edges_s, times_s, "right") - 1
    steps = np.diff(times_s) / every_s[periods[1:]]
    is_near = np.abs(steps - 1) < _DRIFT_MAX
    excess, counted = (np.bincount(periods[1:], one * is_near, len(starts_s)) for one in (steps - 1, 1))
    slots = (ends_s - starts_s) / every_s
    slots = np.floor(np.minimum(slots, slots / (1 + excess / np.maximum(counted, 1)) + _JITTER_SLOTS))
    firsts, ends = np.searchsorted(times_s, starts_s), np.searchsorted(times_s, ends_s)
    begins_in_time = np.append(times_s, inf)[firsts] - starts_s < every_s
    ends_in_time = ends_s - np.append(-inf, times_s)[ends] <= every_s
    whole: NDArray[np.bool_] = (ends - firsts >= np.maximum(slots, 1)) & begins_in_time & ends_in_time
    # A part may be too short to have a slot.
    is_empty = (firsts == ends) & (every_s < inf)
    whole |= is_empty & ((is_a_change[:-1] & begins_in_time) | (is_a_change[1:] & ends_in_time))
    skips = (periods[1:] == periods[:-1]) & (np.diff(times_s) >= LATE * every_s[periods[1:]])
    whole[periods[1:][skips]] = False
    step_s = np.maximum(every_s[periods[1:]], every_s[periods[:-1]])
    skipped_s = (times_s[:-1] + step_s)[np.diff(times_s) >= LATE * step_s]
    whole[np.searchsorted(edges_s, skipped_s, "right") - 1] = False
    return whole
