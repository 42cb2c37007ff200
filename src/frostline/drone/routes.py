"""Where the drone flies, and so the order in which it meets motes. Places are metres east and north."""

from collections.abc import Collection, Sequence
from itertools import pairwise
from math import ceil, dist

import numpy as np

from frostline.geo.geography import Point


def lawnmower(positions_m: Sequence[Point], reach_m: float) -> list[Point]:
    """Lanes from west to east and back, beginning in the south, that bring every mote within reach."""
    (west, south), (east, north) = np.min(positions_m, axis=0).tolist(), np.max(positions_m, axis=0).tolist()
    lanes = ceil((north - south) / (2 * reach_m) + 1e-6)  # so that no mote lies just on the edge of reach
    gap_m = (north - south) / lanes
    return [
        (x, south + (lane + 0.5) * gap_m)
        for lane in range(lanes)
        for x in ((east, west) if lane % 2 else (west, east))
    ]


def met_along(path: Sequence[Point], positions_m: Sequence[Point], reach_m: float) -> dict[int, float]:
    """The motes that come within reach, in that order, each with how far the drone has flown by then."""
    positions = np.array(positions_m)
    flown = np.full(len(positions), np.inf)
    before_m = 0.0
    for start, end in pairwise([*path, path[-1]]):
        length_m = dist(start, end)
        offsets = positions - start
        along = offsets @ (np.subtract(end, start) / (length_m or 1))
        half_chord_squared = reach_m**2 - ((offsets**2).sum(axis=1) - along**2)
        half_chord = np.sqrt(np.maximum(half_chord_squared, 0))
        met = (half_chord_squared >= 0) & (along + half_chord >= 0) & (along - half_chord <= length_m)
        flown[met] = np.minimum(flown, before_m + np.maximum(along - half_chord, 0))[met]
        before_m += length_m
    return {
        int(mote): float(flown[mote]) for mote in np.argsort(flown, kind="stable") if flown[mote] < np.inf
    }


def where_next(
    positions_m: Sequence[Point], tried: Collection[int], untried: Collection[int], places: int
) -> list[Point]:
    """A path over `untried` motes that are far from the tried and from each other, and so hold other rows."""
    positions = np.array(positions_m)[list(untried)]
    gaps = np.full(len(positions), np.inf)
    for mote in tried:
        gaps = np.minimum(gaps, np.hypot(*(positions - positions_m[mote]).T))
    chosen: list[Point] = []
    for _ in range(min(places, len(positions))):
        x, y = positions[np.argmax(gaps)].tolist()
        chosen.append((x, y))
        gaps = np.minimum(gaps, np.hypot(*(positions - (x, y)).T))
    path = chosen[:1]
    del chosen[:1]
    while chosen:
        path.append(min(chosen, key=lambda place: dist(place, path[-1])))
        chosen.remove(path[-1])
    return path
