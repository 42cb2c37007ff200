"""Means of several boreholes that can be set beside each other. A summer's beside a year's would mislead."""

from collections.abc import Sequence

import numpy as np

from frostline.watch.profiles import Series

_SHARE_KEPT = 0.7  # of the shared time. A sensor whose gaps would leave the others less has no mean


def shared_means(boreholes: Sequence[Series], depths_m: Sequence[float]) -> list[dict[float, float]]:
    """For each borehole, by depth. All are of the same instants.

    Loggers need not measure together. So the instants are the sparsest one's, and the rest are read off their
    curves, which bridge no gap.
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
    is_shared = min((is_shared & np.isin(instants, one.times) for one in boreholes), key=np.count_nonzero)
    least = _SHARE_KEPT * is_shared.sum()
    for key in sorted(curves, key=lambda key: np.isnan(curves[key][is_shared]).sum()):
        if (with_it := is_shared & ~np.isnan(curves[key])).sum() >= least:
            is_shared = with_it
        else:
            del curves[key]
    if is_shared.any():
        for (number, depth_m), curve in curves.items():
            means[number][depth_m] = float(curve[is_shared].mean())
    return means
