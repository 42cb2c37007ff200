"""Motes inside an outline: a triangular grid, and how many motes that takes."""

import math
from collections.abc import Callable

import numpy as np
import shapely
from scipy.sparse import csr_array
from scipy.sparse.csgraph import breadth_first_order
from scipy.spatial import KDTree

from frostline.audit.record import Points
from frostline.formats.survey import Survey
from frostline.plan.load_model import LinkGraph
from frostline.plan.radio import Radio
from frostline.plan.sizing import fewest_motes
from frostline.sim.scenario.placement import graph_of, largest_part

PLANNED_MAX = 30_000  # motes. No larger survey has been simulated, and a plan of so many takes hours

# Of the range. It gives a mote 8.5 others within range on average, the density of the measured seasons.
_SPACING_SHARE = 0.65
_ROW_SHARE = math.sqrt(3) / 2  # of the spacing: the distance between two rows
_COVERED_MIN = 0.9  # of the ground must be in range of a mote
_NEIGHBOURS = 8.5  # of the mean mote at that spacing, by links that deliver half both ways
_NEIGHBOURS_KEPT = 0.98  # of those on level ground, so that gentle terrain does not call for a step more
_GROWTH = 1.05  # from one number of motes that is tried to the next
_GROWTH_STEPS = 23  # which triples it
_SAMPLES = 4_000  # of the ground, to tell how much of it is in range


def spread(ground: shapely.Geometry, motes: int) -> Points:
    """So many places on the widest grid that has them in one piece. Ground too thin for it stays empty."""
    spacing_m = _spacing_for(ground, motes)
    while True:
        points = _grid(ground, spacing_m)
        if len(points):
            points = points[largest_part(_adjacent(points, spacing_m))]
        if len(points) >= motes:
            break
        spacing_m *= min(max(math.sqrt(len(points) / motes), 0.97), 0.998)
    while surplus := len(points) - motes:
        graph = _adjacent(points, spacing_m)
        _, parents = breadth_first_order(graph, 0, directed=False)
        leaves = np.setdiff1d(np.arange(1, len(points)), parents)  # without which the rest stay in one piece
        degrees = (graph + graph.T).sum(axis=1)[leaves]
        points = np.delete(points, leaves[np.argsort(degrees, kind="stable")[:surplus]], axis=0)
    return points


def motes_needed(
    ground: shapely.Geometry,
    radio: Radio,
    survey: Survey | None,
    seed: int,
    say: Callable[[str], None] = lambda _: None,
) -> int | None:
    """To cover the ground in one piece with this radio, and to be enough for a seal after the promised loss.

    Without a survey, only the first. Where the terrain takes links away, more motes make up for them.
    None if no number will do, as for ground in distant pieces. One above `PLANNED_MAX` is only the least.
    """
    motes: int = math.ceil(ground.area / (_ROW_SHARE * (_SPACING_SHARE * radio.range_m) ** 2))
    if motes > PLANNED_MAX:
        return motes
    motes = fewest_motes(survey, at_least=motes) if survey else max(motes, 2)
    samples = _grid(ground, _spacing_for(ground, _SAMPLES))
    neighbours = 0.0
    if radio.terrain:
        if not (motes := motes_needed(ground, level := radio._replace(terrain=None), survey, seed, say) or 0):
            return None
        on_the_level = LinkGraph(level.links(spread(ground, motes), seed)).good.nnz / motes
        neighbours = min(_NEIGHBOURS_KEPT * on_the_level, _NEIGHBOURS)
    for _ in range(_GROWTH_STEPS):
        if motes > PLANNED_MAX:
            return motes
        say(f"trying {motes:,} motes on the outline")
        points = spread(ground, motes)
        if np.mean(KDTree(points).query(samples)[0] <= radio.sure_range_m) >= _COVERED_MIN:
            graph = LinkGraph(radio.links(points, seed))
            if graph.largest_part().all() and graph.good.nnz >= neighbours * motes:
                return motes
        motes = math.ceil(motes * _GROWTH)
    return None


def _spacing_for(ground: shapely.Geometry, motes: int) -> float:
    return math.sqrt(ground.area / (_ROW_SHARE * motes))


def _grid(ground: shapely.Geometry, spacing_m: float) -> Points:
    """In rows from the south, each from the west, to the centimetre."""
    west, south, east, north = ground.bounds
    x_m, y_m = np.meshgrid(
        np.arange(west + spacing_m / 4, east, spacing_m),
        np.arange(south + spacing_m / 2, north, _ROW_SHARE * spacing_m),
    )
    x_m[1::2] += spacing_m / 2
    points = np.column_stack([x_m.ravel(), y_m.ravel()]).round(2)
    shapely.prepare(ground)
    inside: Points = points[shapely.contains_xy(ground, points)]
    return inside


def _adjacent(points: Points, spacing_m: float) -> csr_array:
    """The next nearest are √3 spacings apart."""
    return graph_of(KDTree(points).query_pairs(1.5 * spacing_m, output_type="ndarray"), len(points))
