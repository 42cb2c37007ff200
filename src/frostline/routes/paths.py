"""Where the drone flies, and so the order in which it meets motes. Places are metres east and north."""

from collections.abc import Callable, Collection, Mapping, Sequence
from itertools import pairwise
from math import ceil, cos, dist, radians, sin

import numpy as np
from numpy.typing import NDArray

from frostline.geo.geography import Point

_HEADING_STEP_DEGREES = 15
_GAP_LANES = 2  # a lane ends where it has no mote for so many times its width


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


def sweep(
    positions_m: Sequence[Point],
    reach_m: float,
    home_m: Point | None = None,
    can_be_flown: Callable[[Sequence[Point]], bool] = lambda _round_trip: True,
) -> list[Point]:
    """A path that brings every mote within reach. Unlike a lawnmower's, it keeps to where the motes are.

    It tries a dozen headings for its lanes, beginning at the outermost lane or at the nearest to home. It
    picks the path with the shortest round trip from home, which is by default the first mote. A path that
    `can_be_flown` is preferred to any other.
    """
    positions = np.array(positions_m)
    home_m = home_m or positions_m[0]
    paths = []
    for heading in map(radians, range(0, 180, _HEADING_STEP_DEGREES)):
        turn = np.array([[cos(heading), -sin(heading)], [sin(heading), cos(heading)]])
        lanes = _lanes(positions @ turn, reach_m)
        paths += [_join(lanes, start) @ turn.T for start in (lanes[0][0], np.array(home_m) @ turn)]
    paths.sort(key=lambda path: round(length_of([home_m, *path, home_m])))
    shortest = next((path for path in paths if can_be_flown([home_m, *path, home_m])), paths[0])
    return [(x, y) for x, y in shortest.round(2).tolist()]


def _lanes(positions: NDArray[np.float64], reach_m: float) -> list[NDArray[np.float64]]:
    """The two ends of each lane. Lanes run along x, and go no further than their own motes."""
    width_m = 2 * (reach_m - 0.02)  # so that no mote falls out of reach when a waypoint is rounded
    bands = (positions[:, 1] - positions[:, 1].min()) // width_m
    lanes = []
    for band in np.unique(bands):
        motes = positions[bands == band]
        motes = motes[np.argsort(motes[:, 0], kind="stable")]
        for part in np.split(motes, 1 + np.flatnonzero(np.diff(motes[:, 0]) > _GAP_LANES * width_m)):
            y = (part[:, 1].min() + part[:, 1].max()) / 2
            lanes.append(np.array([[part[0, 0], y], [part[-1, 0], y]]))
    return lanes


def _join(lanes: list[NDArray[np.float64]], start: NDArray[np.float64]) -> NDArray[np.float64]:
    """Join the lanes into one path from `start`, always going on to the lane that has the nearest end."""
    path = []
    left, at = np.array(lanes), start
    while len(left):
        lane, end = divmod(int(np.linalg.norm(left - at, axis=2).argmin()), 2)
        path.append(left[lane][::-1] if end else left[lane])
        left, at = np.delete(left, lane, axis=0), path[-1][1]
    return np.concatenate(path)


def length_of(path: Sequence[Point]) -> float:
    return sum(dist(*leg) for leg in pairwise(path))


def stretch(path: Sequence[Point], from_m: float, to_m: float) -> list[Point]:
    """The part of a path from `from_m` to `to_m` metres along it."""
    along_m = np.cumsum([0, *(dist(*leg) for leg in pairwise(path))])
    ends = (np.interp([from_m, to_m], along_m, axis).round(2).tolist() for axis in np.transpose(path))
    first, last = zip(*ends, strict=True)
    return [first, *(one for one, at_m in zip(path, along_m, strict=True) if from_m < at_m < to_m), last]


def met_along(path: Sequence[Point], positions_m: Sequence[Point], reach_m: float) -> dict[int, float]:
    """The motes that come within reach, in that order, each with how far the drone has flown by then."""
    positions = np.array(positions_m)
    flown = np.full(len(positions), np.inf)
    before_m = 0.0
    for start, end in pairwise([*path, path[-1]]):
        met, from_m, _ = _in_reach(start, end, positions, reach_m)
        flown[met] = np.minimum(flown, before_m + from_m)[met]
        before_m += dist(start, end)
    return {
        int(mote): float(flown[mote]) for mote in np.argsort(flown, kind="stable") if flown[mote] < np.inf
    }


def longest_passes_m(
    path: Sequence[Point], positions_m: Sequence[Point], reach_m: float
) -> NDArray[np.float64]:
    """For each mote, the farthest that the drone flies without a break while it is within reach."""
    positions = np.array(positions_m)
    longest_m = pass_m = np.zeros(len(positions))
    for start, end in pairwise(path):
        met, from_m, to_m = _in_reach(start, end, positions, reach_m)
        pass_m = met * ((from_m == 0) * pass_m + to_m - from_m)
        longest_m = np.maximum(longest_m, pass_m)
    return longest_m


def _in_reach(
    start: Point, end: Point, positions: NDArray[np.float64], reach_m: float
) -> tuple[NDArray[np.bool_], NDArray[np.float64], NDArray[np.float64]]:
    """For each mote: whether it is in reach on this leg, and from and to how far along it."""
    length_m = dist(start, end)
    offsets = positions - start
    along = offsets @ (np.subtract(end, start) / (length_m or 1))
    half_chord_squared = reach_m**2 - ((offsets**2).sum(axis=1) - along**2)
    half_chord = np.sqrt(np.maximum(half_chord_squared, 0))
    met = (half_chord_squared >= 0) & (along + half_chord >= 0) & (along - half_chord <= length_m)
    return met, np.maximum(along - half_chord, 0), np.minimum(along + half_chord, length_m)


def far_apart(positions_m: Sequence[Point], others_m: Sequence[Point], places: int) -> list[Point]:
    """Choose `places` of these positions, each the farthest from `others_m` and from those chosen
    before it.
    """
    positions = np.array(positions_m)
    gaps = np.full(len(positions), np.inf)
    for other in others_m:
        gaps = np.minimum(gaps, np.hypot(*(positions - other).T))
    chosen: list[Point] = []
    for _ in range(min(places, len(positions))):
        chosen.append(positions_m[int(np.argmax(gaps))])
        gaps = np.minimum(gaps, np.hypot(*(positions - chosen[-1]).T))
    return chosen


def where_next(
    positions_m: Sequence[Point] | Mapping[int, Point],
    tried: Collection[int],
    untried: Collection[int],
    places: int,
) -> list[Point]:
    """A path over `untried` motes that are far from the `tried` ones and from each other.

    Such motes are the likeliest to hold sums that the drone still lacks.
    """
    chosen = far_apart([positions_m[mote] for mote in untried], [positions_m[mote] for mote in tried], places)
    path = chosen[:1]
    del chosen[:1]
    while chosen:
        path.append(min(chosen, key=lambda place: dist(place, path[-1])))
        chosen.remove(path[-1])
    return path
