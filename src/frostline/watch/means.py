"""Mean temperatures of several boreholes over the same times, so that they can be compared.

A summer's mean beside a year's would mislead.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from frostline.assessment.profiles import Series

_SHARE_KEPT = 0.7  # of the shared time. A sensor whose gaps would leave the others less has no mean


def _durations(series: Series) -> NDArray[np.float64]:
    """How long a time each profile stands for in a mean, so that hourly rows do not outweigh daily ones."""
    return np.gradient(series.times) if len(series.times) > 1 else np.ones(len(series.times))


def means_of(series: Series, depths_m: Sequence[float]) -> dict[float, float]:
    """The mean temperature at each depth, weighted by time, over all the time in which that
    sensor measured.
    """
    durations, means = _durations(series), {}
    for depth_m, row in zip(depths_m, np.array(series.by_depth(), float), strict=True):
        if (is_known := ~np.isnan(row)).any():
            means[depth_m] = float(np.average(row[is_known], weights=durations[is_known]))
    return means


def shared_means(boreholes: Sequence[Series], depths_m: Sequence[float]) -> list[dict[float, float]]:
    """Each borehole's mean temperature at each depth, over the instants that all of them cover.

    Loggers need not measure together. So the instants are those of the sparsest, and the others are
    interpolated, though never across a gap.
    """
    means: list[dict[float, float]] = [{} for _ in boreholes]
    if not boreholes:
        return means
    instants = np.unique(np.concatenate([one.times for one in boreholes]))
    curves = {
        (number, depth_m): np.interp(instants, one.times, np.array(row, float), np.nan, np.nan)
        for number, one in enumerate(boreholes)
        for depth_m, row in zip(depths_m, one.by_depth(), strict=True)
    }
    is_shared = np.ones(len(instants), bool)
    for one in boreholes:
        running = np.array([0 if profile else None for profile in one.profiles], float)
        is_shared &= ~np.isnan(np.interp(instants, one.times, running, np.nan, np.nan))
    sparsest = min(boreholes, key=lambda one: np.count_nonzero(is_shared & np.isin(instants, one.times)))
    is_shared &= np.isin(instants, sparsest.times)
    durations = np.interp(instants, sparsest.times, _durations(sparsest))
    least = _SHARE_KEPT * durations[is_shared].sum()
    for key in sorted(curves, key=lambda key: durations[is_shared & np.isnan(curves[key])].sum()):
        if durations[with_it := is_shared & ~np.isnan(curves[key])].sum() >= least:
            is_shared = with_it
        else:
            del curves[key]
    if is_shared.any():
        for (number, depth_m), curve in curves.items():
            means[number][depth_m] = float(np.average(curve[is_shared], weights=durations[is_shared]))
    return means
