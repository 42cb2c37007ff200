"""Awkward ground and the radio links across it."""

import math
import random
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import shapely
from scipy.spatial import KDTree

from frostline.audit.record import Points
from frostline.sim.scenario import placement
from frostline.sim.scenario.resolved import GOOD_DELIVERY, GradeName, by_pair
from frostline.sim.scenario.shadowing import shadowed_basin

Deliveries = dict[tuple[int, int], float]

_CAMPERS_SHARE = 0.25
_MOTES_PER_CAMP = 300  # of the basin: a larger one has more camps, not denser ones


def _square(rng: random.Random) -> shapely.Geometry:
    return shapely.box(0, 0, 1, 1)


def _strip(rng: random.Random) -> shapely.Geometry:
    return shapely.box(0, 0, rng.uniform(5, 14), 1)


def _necks(rng: random.Random) -> shapely.Geometry:
    """Two or three lobes on a corridor that is about as wide as a radio's range."""
    ends = np.cumsum([rng.uniform(0.7, 1.5) for _ in range(rng.randint(2, 3))]).tolist()
    lobes = [shapely.box(start, 0, end - 0.25, 1) for start, end in zip([0, *ends], ends, strict=False)]
    south = rng.uniform(0, 0.75)
    return shapely.union_all(
        [*lobes, shapely.box(0, south, ends[-1] - 0.25, south + rng.uniform(0.12, 0.25))]
    )


def _holes(rng: random.Random) -> shapely.Geometry:
    centres = [shapely.Point(rng.uniform(0.3, 0.7), rng.uniform(0.3, 0.7)) for _ in range(rng.randint(1, 4))]
    return _square(rng) - shapely.union_all([centre.buffer(rng.uniform(0.12, 0.28)) for centre in centres])


_GROUNDS: dict[str, Callable[[random.Random], shapely.Geometry]] = {
    "square": _square,
    "strip": _strip,
    "necks": _necks,
    "holes": _holes,
    "camps": _square,
}
GROUNDS = tuple(_GROUNDS)


class Terrain(NamedTuple):
    """Where the motes stand, and how well each hears the others."""

    positions_m: Points
    deliveries: Deliveries

    def stranded(self, dead: set[int]) -> int:
        """The living motes outside the largest part that is joined by good links."""
        motes = len(self.positions_m)
        links = self.deliveries
        good = [
            pair
            for pair in links
            if min(links[pair], links.get(pair[::-1], 0)) >= GOOD_DELIVERY and dead.isdisjoint(pair)
        ]
        return motes - len(dead) - int(placement.largest_part(placement.graph_of(good, motes)).sum())


def _draw_ground(kind: str, motes: int, rng: random.Random) -> shapely.Geometry:
    ground = _GROUNDS[kind](rng)
    scale_m = math.sqrt(motes * placement.AREA_PER_MOTE_M2 / ground.area)
    return shapely.transform(ground, lambda unit: unit * scale_m)


def draw_shadowed_terrain(kind: str, grade: GradeName, motes: int, rng: random.Random) -> Terrain:
    """It has no camps."""
    generator = np.random.default_rng(rng.getrandbits(64))
    points, links = shadowed_basin(_draw_ground(kind, motes, rng), motes, grade, generator)
    return Terrain(points, by_pair(links))


def draw_terrain(kind: str, grey: bool, motes: int, rng: random.Random) -> Terrain:
    """It may be split: the caller draws again if so."""
    generator = np.random.default_rng(rng.getrandbits(64))
    campers = int(motes * _CAMPERS_SHARE) if kind == "camps" else 0
    points = placement.scatter(_draw_ground(kind, motes, rng), motes - campers, generator)
    range_m = placement.range_for(points, rng.uniform(12, 16) if grey else rng.uniform(9, 13))
    camps = points[generator.integers(rng.randint(1, 3) * max(motes // _MOTES_PER_CAMP, 1), size=campers)]
    points = np.concatenate([points, (camps + generator.normal(0, range_m / 2, (campers, 2))).round(2)])
    generator.shuffle(points)
    pairs = sorted(KDTree(points).query_pairs(range_m))
    if grey:
        pairs.sort(key=lambda pair: math.dist(*points[list(pair)]) * rng.uniform(0.6, 1.4))
        both_ways = [grey_pair(place / len(pairs), rng) for place in range(len(pairs))]
    else:
        delivery = 1 - rng.choice([0, 0.05, 0.1, 0.1, 0.2, 0.3])
        both_ways = [[delivery, delivery]] * len(pairs)
    deliveries = {}
    for (one, other), (there, back) in zip(pairs, both_ways, strict=True):
        deliveries[one, other], deliveries[other, one] = round(there, 3), round(back, 3)
    return Terrain(points, {link: delivery for link, delivery in deliveries.items() if delivery})


def grey_pair(weakness: float, rng: random.Random) -> list[float]:
    """Both directions of a link, from 0 for the strongest of all to 1 for the weakest.

    The shares follow a trace of 802.15.4 nodes at Grenoble: three links in four deliver over 0.9, one in
    twelve under 0.1, 6% of pairs are one-way and 14% differ by more than 0.2.
    """
    good, grey, faint = rng.uniform(0.9, 1), rng.uniform(0.1, 0.9), rng.uniform(0.005, 0.1)
    classes = [
        (0.66, [good, rng.uniform(0.9, 1)]),
        (0.77, [good, grey]),
        (0.87, [grey, grey + rng.uniform(-0.09, 0.09)]),
        (0.89, [good, faint]),
        (0.94, [faint, rng.uniform(0.005, 0.1)]),
        (1.00, [rng.choice([good, grey, faint, faint]), 0]),
    ]
    return rng.sample(next(pair for below, pair in classes if weakness < below), 2)
