"""Means of several boreholes that can be set beside each other. A summer's beside a year's would mislead."""

from collections.abc import Iterator, Sequence

import numpy as np

from frostline.watch.profiles import Series


def shared_means(boreholes: Sequence[Series], depths_m: Sequence[float]) -> list[dict[float, float]]:
    """For each borehole, by depth. At one depth all are of the same instants."""
    means: list[dict[float, float]] = [{} for _ in boreholes]
    for depth_m, rows in zip(depths_m, zip(*(one.by_depth() for one in boreholes), strict=True), strict=True):
        for number, mean in _means_at_one_depth(boreholes, rows):
            means[number][depth_m] = mean
    return means


def _means_at_one_depth(
    boreholes: Sequence[Series], rows: Sequence[Sequence[float | None]]
) -> Iterator[tuple[int, float]]:
    """Loggers need not measure together. So the instants are the sparsest one's, and the rest are read off
    their curves, which bridge no gap."""
    curves = {number: np.array(row, float) for number, row in enumerate(rows) if set(row) != {None}}
    # One that has no sensor at this depth has no mean there, but its time still counts.
    spans = [
        (one.times, curves.get(number, np.array([0 if profile else None for profile in one.profiles], float)))
        for number, one in enumerate(boreholes)
    ]
    instants = np.unique(np.concatenate([one.times for one in boreholes]))
    values = np.array([np.interp(instants, times, curve, np.nan, np.nan) for times, curve in spans])
    is_shared = ~np.isnan(values).any(axis=0)
    measured = (is_shared & np.isin(instants, boreholes[number].times) for number in curves)
    if curves and (sparsest := min(measured, key=np.count_nonzero)).any():
        yield from ((number, float(values[number, sparsest].mean())) for number in curves)
