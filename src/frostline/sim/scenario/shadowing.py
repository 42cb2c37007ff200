"""Links as uneven as measured ones, by the log-normal shadowing model (Zuniga and Krishnamachari).

A signal weakens with distance. Obstacles add a random loss that both directions of a link share, and each
radio has its own power and noise floor, which make the directions differ. Delivery rises along a logistic
curve with what is left. A link is *usable* if it delivers half both ways, as promise 7 asks.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import shapely
from numpy.typing import NDArray
from scipy.sparse import csr_array
from scipy.sparse.csgraph import breadth_first_order
from scipy.spatial import KDTree

from frostline.sim.scenario.placement import Points, graph_of, largest_part, range_for, scatter
from frostline.sim.scenario.resolved import GOOD_DELIVERY, GradeName, Links

DB_PER_DECADE = 33  # of distance
_EDGE_DB = 1.3  # the scale of the logistic curve
_FAINTEST = 0.05  # a fainter link is left out
_CANDIDATES_PER_USABLE = 12  # so many nearest neighbours reach about 3.5 ranges, or 18 dB
_CANDIDATE_RANGES = 3.5
SPARE_SHARE = 0.06  # of the motes: so many more are scattered, since some will be cut off
_POWER_STEP_DB = 0.1

PairLoss = Callable[[NDArray[np.intp]], NDArray[np.float64]]  # in dB, for two rows of motes: the links' ends


class Grade(NamedTuple):
    """How uneven the ground is."""

    usable_neighbours: float  # of the mean mote
    shadow_db: float  # the standard deviation of a link's own loss
    radio_db: float  # and of a radio's power, and of its noise floor
    best_delivery: float


GRADES: dict[GradeName, Grade] = {"rough": Grade(8.5, 3.0, 1.0, 0.96), "harsh": Grade(6.5, 4.5, 2.0, 0.88)}


class _LinkBudget:
    """The gain of each pair of motes near enough to matter, and the radios' power.

    That is the power at which the median link of `range_m` delivers half. Without a range it is whatever
    gives the grade's usable neighbours.
    """

    def __init__(self, points: Points, grade: Grade, rng: np.random.Generator, range_m: float = 0) -> None:
        self._motes = len(points)
        self._best = grade.best_delivery
        reach_m = _CANDIDATE_RANGES * range_m or range_for(
            points, _CANDIDATES_PER_USABLE * grade.usable_neighbours
        )
        pairs = np.unique(KDTree(points).query_pairs(reach_m, output_type="ndarray"), axis=0)
        self._ends = ends = pairs.T
        metres = np.maximum(np.hypot(*(points[ends[0]] - points[ends[1]]).T), 1)
        shared_db = rng.normal(0, grade.shadow_db, len(pairs)) - DB_PER_DECADE * np.log10(metres)
        sending_db, noise_db = rng.normal(0, grade.radio_db, (2, self._motes))
        self._gain_db = shared_db + sending_db[ends] - noise_db[ends[::-1]]  # there, and back
        # The least power at which each pair is usable.
        usable_db = -_EDGE_DB * math.log(self._best / GOOD_DELIVERY - 1)
        self._needs_db = usable_db - self._gain_db.min(axis=0)
        if range_m:
            self.power_db = usable_db + DB_PER_DECADE * math.log10(range_m)
        else:
            wanted = math.ceil(self._motes * grade.usable_neighbours / 2)
            self.power_db = float(np.sort(self._needs_db)[:wanted].max(initial=0))
        self.most_power_db = float(self._needs_db.max(initial=0))

    def usable(self) -> csr_array:
        return graph_of(self._ends.T[self._needs_db <= self.power_db], self._motes)

    def links(self, kept: list[int], more_loss: PairLoss | None = None) -> Links:
        margins_db = self._gain_db + self.power_db
        if more_loss:  # it is slow, so it is not asked about pairs that are too faint without it
            audible = deliveries_at(margins_db, self._best).max(axis=0, initial=0) >= _FAINTEST
            margins_db[:, audible] -= more_loss(self._ends[:, audible])
        return links_among(kept, self._ends, deliveries_at(margins_db, self._best))


def deliveries_at(margins_db: NDArray[np.float64], best: float) -> NDArray[np.float64]:
    deliveries: NDArray[np.float64] = best / (1 + np.exp(-margins_db / _EDGE_DB))
    return deliveries.round(3)


def links_among(kept: list[int], ends: NDArray[np.intp], deliveries: NDArray[np.float64]) -> Links:
    """Each mote goes by its place in `kept`. The two rows of `deliveries` are there, and back."""
    ids = {mote: place for place, mote in enumerate(kept)}
    heard = deliveries >= _FAINTEST
    rows = ends[heard].tolist(), ends[::-1][heard].tolist(), deliveries[heard].tolist()
    links: Links = [[] for _ in kept]
    for sender, receiver, delivery in zip(*rows, strict=True):
        if sender in ids and receiver in ids:
            links[ids[sender]].append((ids[receiver], delivery))
    return [sorted(out) for out in links]


def shadowed_links(
    points: Points,
    grade: GradeName,
    rng: np.random.Generator,
    range_m: float = 0,
    more_loss: PairLoss | None = None,
) -> Links:
    """For motes that stand where they stand, cut off or not."""
    return _LinkBudget(points, GRADES[grade], rng, range_m).links(list(range(len(points))), more_loss)


def shadowed_basin(
    ground: shapely.Geometry, motes: int, grade: GradeName, rng: np.random.Generator
) -> tuple[Points, Links]:
    """Motes on that ground, all joined by usable links. Where too few would be, radios get more power."""
    points = scatter(ground, motes + int(SPARE_SHARE * motes), rng)
    budget = _LinkBudget(points, GRADES[grade], rng)
    while len(joined := joined_motes(budget.usable())) < motes and budget.power_db < budget.most_power_db:
        budget.power_db += _POWER_STEP_DB
    # Any start of a breadth-first order is joined. Only ground in distant pieces needs more than that.
    cut_off = np.setdiff1d(np.arange(len(points)), joined)
    kept = np.sort(np.concatenate([joined, cut_off])[:motes]).tolist()
    return points[kept], budget.links(kept)


def joined_motes(graph: csr_array) -> NDArray[np.int32]:
    """Those of the largest part, in breadth-first order."""
    start = int(largest_part(graph).argmax())
    order: NDArray[np.int32] = breadth_first_order(graph, start, directed=False, return_predecessors=False)
    return order
