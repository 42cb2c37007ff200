"""A model of the rounds, far quicker than the simulator, that says where load cannot be shared.

Each round grows the cheapest tree from a random root, as motes do (mote/pages/flood.py), and a relay
sends what the motes beyond it need. No frame is followed. *Load* is a mote's energy an hour, in units of
sending an hour's batches whole. The model only finds necks: every figure of a plan comes from the simulator.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import coo_array, csr_array, eye_array
from scipy.sparse.csgraph import dijkstra

from frostline.audit.record import Mask, Motes
from frostline.formats.survey import DIRECT
from frostline.mote.link_layers.table import LINK_LAYERS
from frostline.sim.meter import RECEIVE_MJ_PER_BYTE, SEND_MJ_PER_BYTE
from frostline.sim.scenario.placement import largest_part
from frostline.sim.scenario.resolved import GOOD_DELIVERY, Links

Amounts = NDArray[np.float64]  # by mote

ROUNDS = 48
_STEEPNESS = 6  # a mote with twice the load costs 2⁶ times as much
_RELAY_COST_MIN = 0.02  # of the mean cost, so that no path wanders for nothing
_CONTROL = 0.006  # what every mote sends besides codewords
_EDGE_RELAY = 0.03  # one row of each batch, which is the least that a relay sends
_WHOLE_AT_QUORUMS = 0.8  # so many motes beyond a link need every row
# Under an addressed link layer, a neighbour pays for this share of what is sent (journal/planning.md).
_OVERHEARD_IF_ADDRESSED = 0.1


class LinkGraph:
    """`good` holds the links that deliver half both ways. `cost[a, b]` is what b pays when a sends."""

    def __init__(self, links: Links, link_layer: str = DIRECT) -> None:
        overheard = _OVERHEARD_IF_ADDRESSED if LINK_LAYERS[link_layer].is_addressed else 1.0
        rows = [(sender, *link) for sender, heard in enumerate(links) for link in heard]
        senders, receivers, deliveries = np.array(rows).reshape(-1, 3).T
        shape = len(links), len(links)
        delivery = coo_array((deliveries, (senders.astype(int), receivers.astype(int))), shape=shape).tocsr()
        self.good: csr_array = delivery.multiply(delivery.minimum(delivery.T) >= GOOD_DELIVERY).tocsr()
        self.good.eliminate_zeros()
        hearing = overheard * RECEIVE_MJ_PER_BYTE / SEND_MJ_PER_BYTE
        self.cost: csr_array = eye_array(len(links)) + delivery * hearing

    def largest_part(self, among: Mask | None = None) -> Mask:
        among = np.ones(self.good.shape[0], dtype=np.bool_) if among is None else among
        part = np.zeros_like(among)
        part[among] = largest_part(self.good[among][:, among])
        return part

    def relay_costs(self, load: Amounts) -> Amounts:
        """What each mote's relaying costs the motes that hear it."""
        relay_costs = self.cost @ (load / load.max()) ** _STEEPNESS
        floored: Amounts = relay_costs / relay_costs.mean() + _RELAY_COST_MIN
        return floored


class RoutingTree(NamedTuple):
    """The cheapest paths from one root."""

    costs: Amounts  # of the path from the root; infinite if there is none
    parents: Motes  # negative for the root and for those not reached

    @classmethod
    def grow(cls, good: csr_array, relay_costs: Amounts, root: int) -> "RoutingTree":
        weights = np.repeat(relay_costs, np.diff(good.indptr)) / good.data
        graph = csr_array((weights, good.indices, good.indptr), shape=good.shape)
        return cls(*dijkstra(graph, indices=root, return_predecessors=True))

    def beyond(self, counted: Mask) -> Amounts:
        """How many of the counted motes are in each subtree."""
        sizes = counted.astype(float).tolist()
        parents = self.parents.tolist()
        for mote in np.argsort(-self.costs).tolist():
            if parents[mote] >= 0:
                sizes[parents[mote]] += sizes[mote]
        return np.array(sizes)


def sent(beyond: Amounts, motes: int, quorum: int) -> Amounts:
    """A relay passes on whole what was read beyond it, and of the rest what those beyond it need."""
    inward = beyond / motes
    outward = np.where(
        beyond > 1, np.minimum(_EDGE_RELAY + (beyond - 1) / (_WHOLE_AT_QUORUMS * quorum), 1), 0
    )
    frames: Amounts = inward + (1 - inward) * outward
    return frames


def roots(among: Mask, rounds: int) -> Iterator[int]:
    """Much the same roots whichever motes are added, so that layouts differ by little but their merit."""
    keys = (np.random.default_rng(number).random(len(among)) for number in range(rounds))
    return (int((key * among).argmax()) for key in keys)


def estimate_load(graph: LinkGraph, quorum: int) -> Amounts:
    joined = graph.largest_part()
    control = graph.cost.T @ np.full(len(joined), _CONTROL)
    total = np.zeros(len(joined))
    for number, root in enumerate(roots(joined, ROUNDS)):
        tree = RoutingTree.grow(graph.good, graph.relay_costs(total + control * (number + 1)), root)
        total += graph.cost.T @ sent(tree.beyond(joined), int(joined.sum()), quorum)
    load: Amounts = total / ROUNDS + control
    return load
