"""Ground, motes scattered on it, and the links that a radio range gives them.

Ground is a shape in metres east and north of the south-west corner of its bounding box.
"""

import math

import numpy as np
import shapely
from numpy.typing import ArrayLike, NDArray
from scipy.sparse import coo_array, csr_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree

from frostline.sim.scenario.resolved import Links

Points = NDArray[np.float64]

AREA_PER_MOTE_M2 = 2_500
RANGE_SETTINGS = 20  # at ten neighbours a basin joins up well within this many


def square(motes: int) -> shapely.Geometry:
    side_m = math.sqrt(motes * AREA_PER_MOTE_M2)
    return shapely.box(0, 0, side_m, side_m)


def scatter(ground: shapely.Geometry, motes: int, rng: np.random.Generator) -> Points:
    """Uniform points, to the centimetre so that motes.csv holds them exactly."""
    shapely.prepare(ground)
    points = np.empty((0, 2))
    while len(points) < motes:
        tries = (rng.random((2 * motes + 100, 2)) * ground.bounds[2:]).round(2)
        points = np.concatenate([points, tries[shapely.contains_xy(ground, tries)]])
    return points[:motes]


def range_for(points: Points, neighbours: float) -> float:
    """The least range in metres that gives this mean degree. On a grid, ties make the degree more."""
    wanted = min(math.ceil(len(points) * neighbours / 2), math.comb(len(points), 2))
    if wanted == 0:
        return 0.0
    tree = KDTree(points)
    reach_m = max(float(np.ptp(points, axis=0).max()) / len(points), 1e-3)
    while len(pairs := tree.query_pairs(reach_m, output_type="ndarray")) < wanted:
        reach_m *= 2
    lengths_m = np.hypot(*(points[pairs[:, 0]] - points[pairs[:, 1]]).T)
    return float(np.partition(lengths_m, wanted - 1)[wanted - 1]) + 1e-6  # so that rounding drops no link


def join_up(
    scattered: Points, ground: shapely.Geometry, neighbours: float, rng: np.random.Generator
) -> tuple[Points, float]:
    """Place again every mote outside the largest joined part until none is. Returns places and range.

    Each move makes the rest denser, and the shorter range that makes up for it can cut others off. Below
    about six neighbours that huddles the motes ever closer, so the first range is held instead, and the
    degree comes out higher than was asked.
    """
    points = scattered.copy()
    for _ in range(RANGE_SETTINGS):
        range_m = range_for(points, neighbours)
        if not _move_strays(points, range_m, ground, rng):
            return points, range_m
    points = scattered.copy()
    range_m = range_for(scattered, neighbours)
    while _move_strays(points, range_m, ground, rng):
        pass
    return points, range_m


def _move_strays(points: Points, range_m: float, ground: shapely.Geometry, rng: np.random.Generator) -> int:
    pairs = KDTree(points).query_pairs(range_m, output_type="ndarray")
    strays = np.flatnonzero(~largest_part(graph_of(pairs, len(points))))
    points[strays] = scatter(ground, len(strays), rng)
    return len(strays)


def graph_of(pairs: ArrayLike, nodes: int) -> csr_array:
    """Each pair is a link, which has no direction."""
    ends = np.array(pairs, dtype=np.intp).reshape(-1, 2).T
    return coo_array((np.ones(ends.shape[1]), tuple(ends)), shape=(nodes, nodes)).tocsr()


def largest_part(graph: csr_array) -> NDArray[np.bool_]:
    _, parts = connected_components(graph, directed=False)
    is_in: NDArray[np.bool_] = parts == np.bincount(parts, minlength=1).argmax()
    return is_in


def links_within(points: Points, range_m: float, loss: float) -> Links:
    links: Links = [[] for _ in points]
    delivery = round(1 - loss, 12)
    if delivery > 0:
        for one, other in sorted(KDTree(points).query_pairs(range_m)):
            links[one].append((other, delivery))
            links[other].append((one, delivery))
    return links
