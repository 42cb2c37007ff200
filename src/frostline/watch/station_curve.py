"""The points of a station's chart: its records, or their means where there are too many to draw.

A *station* is a borehole or another sensor, and a *record* is one row of its values.
"""

from math import inf
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.assessment.profiles import Series
from frostline.sites.gaps import UnplacedGap
from frostline.sites.history import History

_POINTS_MAX = 1_500  # of a chart, which has fewer pixels
_MEAN_DECIMALS = 9

Window = tuple[float, float]  # the times that the reader has zoomed in to, in seconds since 1970
WHOLE = -inf, inf


class StationCurve(NamedTuple):
    """A series to draw, and whether any of its points in the zoomed range is a mean of several records."""

    series: Series
    has_means: bool


def curve_of(history: History, window: Window = WHOLE) -> StationCurve:
    """The points to draw for a station's `history`, zoomed to `window`. No line, colour or mean bridges a
    gap.
    """
    times_s, values = history.series.times_s, history.series.values
    if not len(times_s):
        return StationCurve(Series(True, [], []), False)
    breaks_s = _breaks_s(history)
    first, end = times_s.searchsorted(window[0]), times_s.searchsorted(window[1], "right")
    shown = slice(max(first - 1, 0), end + 1)  # with a record beyond each edge, so that the line reaches it
    groups = _periods(times_s)
    groups[shown] = -1 - _periods(times_s[shown])
    is_a_start = (np.diff(groups) != 0) | (np.diff(breaks_s.searchsorted(times_s)) != 0)
    starts = np.flatnonzero(np.append(True, is_a_start))
    counts = np.add.reduceat(~np.isnan(values), starts, dtype=np.int32)
    means = np.add.reduceat(np.nan_to_num(values), starts) / np.where(counts, counts, np.nan)
    sizes = np.diff(starts, append=len(times_s))
    means[sizes > 1] = means[sizes > 1].round(_MEAN_DECIMALS)
    rows = ([None if one != one else one for one in row] for row in means.tolist())
    by_time: dict[float, Any] = dict.fromkeys(breaks_s.tolist())
    by_time.update(zip((np.add.reduceat(times_s, starts) // sizes).tolist(), rows, strict=True))
    in_order = sorted(by_time)
    series = Series(True, [1_000 * time_s for time_s in in_order], [by_time[one] for one in in_order])
    return StationCurve(series, len(times_s[shown]) > _POINTS_MAX)


def _periods(times_s: NDArray[np.int64]) -> NDArray[np.int64]:
    """Group records by time for drawing: return a number for each, where equal numbers are drawn
    as one mean.
    """
    if len(times_s) <= _POINTS_MAX:
        return np.arange(len(times_s))
    return np.asarray((times_s - times_s[0]) // ((times_s[-1] - times_s[0]) // _POINTS_MAX + 1))


def _breaks_s(history: History) -> NDArray[np.float64]:
    """The times at which to put empty points, so that the chart breaks at each gap.

    A gap has one near each end, so that the colours beside it keep their width. A gap in which another logger
    has records needs none, since those records already lack its values.
    """
    times_s, breaks_s = history.series.times_s, list[float]()
    for gap in history.gaps:
        first, end = times_s.searchsorted([gap.from_s, gap.until_s])
        if first == end or isinstance(gap, UnplacedGap):
            for step in range(max(first, 1), min(end + 1, len(times_s))) if gap.from_s < gap.until_s else ():
                before_s, after_s = times_s[step - 1 : step + 1].tolist()
                width_s = (after_s - before_s) / (max(gap.records, 1) + 1)
                breaks_s += before_s + width_s, after_s - width_s
    return np.unique(np.round(breaks_s, 3))
