"""Where extra motes would help most (journal/planning.md).

A mote more in a crowded neck only hears what its neighbours hear. What helps is a way *round*: out of
earshot, or in fewer hops. So the ground is covered with vacant spots, the sketch's trees may relay through
any of them for a toll, and the chain of spots that saves most for each mote in it is filled. Then again.
"""

from collections import defaultdict
from collections.abc import Callable

import numpy as np
import shapely
from scipy.spatial import KDTree

from frostline.audit.record import Points
from frostline.plan.site import Site
from frostline.plan.strain import Tree, roots, sent, strain_of

_SPOTS_PER_RANGE = 4
_MOST_SPOTS = 6_000
_STRAINED_SHARE = 0.05  # spots are sought round these motes, and round those that are cut off
_LEAST_JOINED = 1 / 3  # of the motes. A mesh in smaller pieces needs another radio, not a few more motes
_TOLL = 0.3  # for a spot, as a share of the dearest relay's price
_TREES = 18
_NO_WAY = 1e9  # the cost of a mote that is cut off, so that joining it comes before all else


def advise(
    site: Site, quorum: int, extra: int, on_progress: Callable[[int], None] = lambda _: None
) -> list[Points]:
    """Chains of places for at most `extra` motes in all, the most useful first. Half a chain is no use."""
    if site.graph.largest_part().mean() < _LEAST_JOINED:
        return []
    step_m = site.range_m / _SPOTS_PER_RANGE
    lattice = np.concatenate([_lattice(part, step_m) for part in shapely.get_parts(site.ground)])
    chains, placed = [], 0
    while placed < extra and len(chain := _best_chain(site, lattice, quorum, extra - placed)):
        chains.append(chain)
        site, placed = site.with_motes(chain), placed + len(chain)
        on_progress(placed)
    return chains


def _lattice(ground: shapely.Geometry, step_m: float) -> Points:
    west, south, east, north = ground.bounds
    x_m, y_m = np.meshgrid(np.arange(west, east, step_m), np.arange(south, north, step_m))
    spots = np.column_stack([x_m.ravel(), y_m.ravel()]).round(2)
    inside: Points = spots[shapely.contains_xy(ground, spots)]
    return inside


def _best_chain(site: Site, lattice: Points, quorum: int, longest: int) -> Points:
    graph, motes = site.graph, len(site.basin)
    strain, joined = strain_of(graph, quorum), graph.largest_part()
    needy = ~joined | (strain >= np.quantile(strain, 1 - _STRAINED_SHARE))
    away_m, _ = KDTree(site.points[needy]).query(lattice)
    spots = lattice[np.argsort(away_m, kind="stable")[:_MOST_SPOTS]]
    with_spots = site.with_motes(spots).graph
    prices = with_spots.prices(strain)
    toll = _TOLL * prices[:motes].max()
    prices[motes:] += toll
    savings: dict[tuple[int, ...], float] = defaultdict(float)
    for root in roots(joined, _TREES):
        before, after = Tree.grow(graph.good, prices[:motes], root), Tree.grow(with_spots.good, prices, root)
        saved = np.minimum(before.costs, _NO_WAY) - after.costs[:motes]
        flows = sent(after.beyond(np.arange(len(prices)) < motes), motes, quorum)
        for end in np.flatnonzero(after.parents[:motes] >= motes):
            chain, start = [], int(after.parents[end])
            while start >= motes:
                chain.append(start - motes)
                start = int(after.parents[start])
            if len(chain) <= longest:
                saved_by_each = (saved[end] - saved[start]) / len(chain) + toll
                savings[tuple(sorted(chain))] += flows[end] * saved_by_each
    return spots[list(max(savings, key=savings.__getitem__, default=()))]
