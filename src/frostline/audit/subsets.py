"""Ways to pick motes by where they stand or what befell them. Each is an order of all motes, so that its
first so many are a patch, a strip, a rim or the far side of something, of any size."""

import math
import random
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.sparse.csgraph import dijkstra

from frostline.audit.history import History
from frostline.audit.record import Motes, Points
from frostline.geo.geography import UNKNOWN, Geography

_PATCHES = 16
_DIRECTIONS = 8
_LOBES = 5


class MoteOrder(NamedTuple):
    """All motes in some order, and a phrase that describes the first so many."""

    label: str
    motes: Motes


def distances_m(positions_m: Points, point_m: Points) -> Points:
    distances: Points = np.hypot(*(positions_m - point_m).T)
    return distances


def corners_of(positions_m: Points) -> Points:
    (west, south), (east, north) = positions_m.min(axis=0), positions_m.max(axis=0)
    return np.array([(west, south), (west, north), (east, south), (east, north)])


def contiguous(
    positions_m: Points, rng: random.Random, geography: Geography = UNKNOWN
) -> Iterator[MoteOrder]:
    """Corners, patches spread evenly over the basin, and strips along its edges and through it."""
    for corner in corners_of(positions_m):
        yield _by(f"the corner at {geography.place_text(*corner)}", distances_m(positions_m, corner))
    clearance_m = np.full(len(positions_m), math.inf)
    centre = positions_m[rng.randrange(len(positions_m))]
    for _ in range(_PATCHES):
        away_m = distances_m(positions_m, centre)
        yield _by(f"the patch round {geography.place_text(*centre)}", away_m)
        clearance_m = np.minimum(clearance_m, away_m)
        centre = positions_m[clearance_m.argmax()]
    for bearing in range(0, 360, 360 // _DIRECTIONS):
        along_m = positions_m @ (math.sin(math.radians(bearing)), math.cos(math.radians(bearing)))
        yield _by(f"the edge strip at bearing {bearing}", -along_m)
        through = rng.randrange(len(positions_m))
        yield _by(
            f"the strip through mote {through} across bearing {bearing}", abs(along_m - along_m[through])
        )


def awkward(history: History, at: float, rng: random.Random) -> Iterator[MoteOrder]:
    """The contiguous shapes, then rims, lobes behind necks, sides of partitions, and those who were away."""
    positions_m = history.record.positions_m
    yield from contiguous(positions_m, rng, history.record.geography)
    from_middle_m = distances_m(positions_m, positions_m.mean(axis=0))
    yield _by("the basin's rim", -from_middle_m)
    yield _by("the rim of the middle quarter", abs(from_middle_m - np.quantile(from_middle_m, 0.25)))
    yield from _lobes(history)
    for fault in history.record.faults:
        if fault.kind == "partition" and fault.at <= at:
            inside = history.record.mask(fault.motes)
            away_m = distances_m(positions_m, positions_m[inside].mean(axis=0))
            order = np.lexsort((away_m, ~inside))
            yield MoteOrder(f"the inside of the partition of hour {fault.at:g}", order)
            yield MoteOrder(f"the outside of the partition of hour {fault.at:g}", order[::-1])
    lengths = np.diff([*history.starts[history.intervals(0, at)], at])
    hours_away = (~history.joined[: len(lengths)] * lengths[:, None]).sum(axis=0)
    yield _by("the motes that were longest down or cut off", -hours_away)


def _lobes(history: History) -> Iterator[MoteOrder]:
    """Counted in hops from the basin's far ends, the side beyond a neck comes whole before the neck."""
    graph = history.graph(0, history.up[0])
    clearance = dijkstra(graph, indices=int(history.joined[0].argmax()))
    for _ in range(_LOBES):
        end = int(np.where(history.joined[0], clearance, -1).argmax())
        hops = dijkstra(graph, indices=end)
        yield _by(f"the lobe that ends at mote {end}", hops)
        clearance = np.minimum(clearance, hops)


def _by(label: str, keys: NDArray[np.float64]) -> MoteOrder:
    return MoteOrder(label, np.argsort(keys, kind="stable"))
