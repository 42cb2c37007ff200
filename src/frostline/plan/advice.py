"""Where extra motes would help most (journal/planning.md).

A mote more in a crowded neck only hears what its neighbours hear. What helps is a way *round*: out of
earshot, or in fewer hops. So the ground is covered with vacant spots, the load model's trees may relay
through any of them at an extra cost, and the chain of spots that saves most for each mote in it is filled.
Then again.
"""

from collections import defaultdict
from collections.abc import Callable

import numpy as np
import shapely
from scipy.spatial import KDTree

from frostline.audit.record import Points
from frostline.plan.load_model import RoutingTree, estimate_load, roots, sent
from frostline.plan.site import Site

_SPOTS_PER_RANGE = 4
_SPOTS_MAX = 6_000
_BUSIEST_SHARE = 0.05  # spots are sought round these motes, and round those that are cut off
_JOINED_MIN = 1 / 3  # of the motes. A mesh in smaller pieces needs another radio, not a few more motes
_SPOT_COST = 0.3  # for a spot, as a share of the highest relay cost
_TREES = 18
_NO_WAY = 1e9  # the cost of a mote that is cut off, so that joining it comes before all else


def advise(
    site: Site, quorum: int, extra: int, on_progress: Callable[[int], None] = lambda _: None
) -> list[Points]:
    """Chains of places for at most `extra` motes in all, the most useful first. Half a chain is no use."""
    if site.graph.largest_part().mean() < _JOINED_MIN:
        return []
    step_m = site.range_m / _SPOTS_PER_RANGE
    lattice = np.concatenate([_lattice(part, step_m) for part in shapely.get_parts(site.ground)])
    chains = []
    placed = 0
    while placed < extra and len(chain := _best_chain(site, lattice, quorum, extra - placed)):
        chains.append(chain)
        site = site.with_motes(chain)
        placed = placed + len(chain)
        on_progress(placed)
    return chains


def _lattice(ground: shapely.Geometry, step_m: float) -> Points:
    west, south, east, north = ground.bounds
    x_m, y_m = np.meshgrid(np.arange(west, east, step_m), np.arange(south, north, step_m))
    spots = np.column_stack([x_m.ravel(), y_m.ravel()]).round(2)
    inside: Points = spots[shapely.contains_xy(ground, spots)]
    return inside


def _best_chain(site: Site, lattice: Points, quorum: int, longest: int) -> Points:
    graph = site.graph
    motes = len(site.basin)
    load = estimate_load(graph, quorum)
    joined = graph.largest_part()
    in_need = ~joined | (load >= np.quantile(load, 1 - _BUSIEST_SHARE))
    away_m, _ = KDTree(site.points[in_need]).query(lattice)
    spots = lattice[np.argsort(away_m, kind="stable")[:_SPOTS_MAX]]
    with_spots = site.with_motes(spots).graph
    relay_costs = with_spots.relay_costs(load)
    spot_cost = _SPOT_COST * relay_costs[:motes].max()
    relay_costs[motes:] += spot_cost
    savings: dict[tuple[int, ...], float] = defaultdict(float)
    for root in roots(joined, _TREES):
        before = RoutingTree.grow(graph.good, relay_costs[:motes], root)
        after = RoutingTree.grow(with_spots.good, relay_costs, root)
        saved = np.minimum(before.costs, _NO_WAY) - after.costs[:motes]
        flows = sent(after.beyond(np.arange(len(relay_costs)) < motes), motes, quorum)
        for end in np.flatnonzero(after.parents[:motes] >= motes):
            chain = []
            start = int(after.parents[end])
            while start >= motes:
                chain.append(start - motes)
                start = int(after.parents[start])
            if len(chain) <= longest:
                saved_by_each = (saved[end] - saved[start]) / len(chain) + spot_cost
                savings[tuple(sorted(chain))] += flows[end] * saved_by_each
    return spots[list(max(savings, key=savings.__getitem__, default=()))]
