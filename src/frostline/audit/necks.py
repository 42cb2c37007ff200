"""Necks and lasting splits, which delay sealing through no fault of the protocol.

Both follow from promise 7's arithmetic. Nothing that a mote sent or spent comes into it.

A *neck* is a smallest set of motes whose loss parts two sides. They are looked for by minimum cuts between
patches at the basin's far ends and round its busiest source. One that is missed excuses nothing.
"""

from collections import defaultdict
from collections.abc import Iterator
from itertools import combinations
from typing import NamedTuple

import numpy as np
from scipy.sparse import block_array, csr_array, diags_array
from scipy.sparse.csgraph import (
    breadth_first_order,
    connected_components,
    dijkstra,
    maximum_flow,
    minimum_spanning_tree,
)

from frostline.audit.history import History
from frostline.audit.record import Mask, Motes
from frostline.audit.workers import share_out
from frostline.formats.survey import FRAMES_PER_HOUR

_MOTES_WORTH_FORKING = 30_000  # in all the graphs together
_LOAD_PER_MOTE_MIN = FRAMES_PER_HOUR / 4  # half of what passes a link that delivers half
_FAR_ENDS = 4
_PATCH_QUORUMS = 0, 1 / 8, 1 / 4, 1 / 2, 1  # a small patch finds a short arm, and a large one sees past it


class Neck(NamedTuple):
    """In this hour its load passed half its capacity. Both are in readings an hour."""

    hour: int
    description: str
    place_m: list[float]
    capacity: float
    load: float


class _Cut(NamedTuple):
    """A smallest set of motes that parts two sides, and the readings an hour that it can pass."""

    motes: Motes
    smaller: Mask
    larger: Mask
    capacity: float


def binding_necks(history: History, jobs: int = 1) -> list[Neck]:
    """The most overloaded of each hour that has any, as the basin is in the middle of it."""
    necks = []
    offers = _offers_by_hour(history)
    busiest = int(np.argmax(sum(offers.values())))
    most_width = int(max(map(np.sum, offers.values()), default=0) / _LOAD_PER_MOTE_MIN)

    def graph_in(hour: int) -> csr_array:
        interval = history.interval_at(hour + 0.5)
        return history.deliveries(interval, history.joined[interval])

    def cuts_in(hour: int) -> list[_Cut]:
        graph = graph_in(hour)
        return list(_cuts(graph, busiest, history.record.survey.quorum, most_width)) if graph.nnz else []

    firsts: dict[bytes, int] = {}  # by graph, the first hour that has it
    alike = {}
    for hour in sorted(hour for hour, offered in offers.items() if offered.sum() > _LOAD_PER_MOTE_MIN):
        graph = graph_in(hour)
        alike[hour] = firsts.setdefault(graph.indices.tobytes() + graph.data.tobytes(), hour)
    hours = list(firsts.values())
    jobs = jobs if len(hours) * history.record.survey.motes >= _MOTES_WORTH_FORKING else 1
    cuts = dict(zip(hours, share_out(cuts_in, hours, jobs), strict=True))
    for hour, first in alike.items():
        found = [_judge(history, hour, cut, offers[hour]) for cut in cuts[first]]
        if binding := [neck for neck in found if 2 * neck.load > neck.capacity]:
            necks.append(max(binding, key=lambda neck: neck.load / neck.capacity))
    return necks


def lasting_split(history: History) -> str | None:
    """Living motes of the roster, too many to seal without, that are still cut off as the run ends."""
    cut_off = history.up & history.roster & ~history.joined
    split = 3 * cut_off.sum(axis=1) > 2 * history.record.survey.quorum
    if not split[-1]:
        return None
    since = history.stretches(split)[-1][0]
    last = len(split) - 1
    parts = " and ".join(_describe(history, part) for part in history.parts(last, history.up[last], 2))
    return (
        f"a lasting split since hour {since:g}, which no roll call cures: {cut_off[-1].sum():,} living motes"
        f" are cut off, and the largest parts are {parts}"
    )


def _describe(history: History, motes: Motes) -> str:
    geography = history.record.geography
    who = f"mote {geography.label(motes[0])}" if len(motes) == 1 else f"{len(motes):,} motes"
    return f"{who} round {geography.place_text(*history.record.positions_m[motes].mean(axis=0))}"


def _offers_by_hour(history: History) -> dict[int, Motes]:
    """How many readings each mote was offered while it was in the largest part."""
    offers: dict[int, Motes] = defaultdict(lambda: np.zeros(history.record.survey.motes, dtype=np.intp))
    for row in history.record.ledger:
        offers[int(row.at)][row.mote] += history.joined[history.interval_at(row.at), row.mote]
    return offers


def _judge(history: History, hour: int, cut: _Cut, offered: Motes) -> Neck:
    share = min(cut.smaller.sum() / history.record.survey.quorum, 1)
    load = float(max(offered.sum() * share, offered[cut.smaller].sum()))
    description = (
        f"the load passes half the capacity of a neck, {_describe(history, cut.motes)}, between"
        f" {cut.larger.sum():,} and {cut.smaller.sum():,} motes ({cut.capacity:,.0f} readings an hour)"
    )
    place_m = history.record.positions_m[cut.motes].mean(axis=0).tolist()
    return Neck(hour, description, place_m, cut.capacity, load)


def _cuts(graph: csr_array, busiest: int, quorum: int, most_width: int) -> Iterator[_Cut]:
    orders = [
        breadth_first_order(graph, mote, return_predecessors=False) for mote in _far_ends(graph, busiest)
    ]
    seen = set()
    for first, second in combinations(orders, 2):
        for quorums in _PATCH_QUORUMS:
            size = max(min(int(quorums * quorum), len(first) // 3), 1)
            one, other = first[:size], second[:size]
            for near, far in (one, other), (other, one):
                motes = _smallest_cut(graph, near, far, most_width)
                if not len(motes):
                    break
                if (key := (motes.tobytes(), size)) not in seen:
                    seen.add(key)
                    yield _measure(graph, motes, near, far)


def _far_ends(graph: csr_array, busiest: int) -> list[int]:
    """The busiest source, if it is joined, and motes as many hops as may be from it and from one another."""
    degrees = np.diff(graph.indptr)
    ends = [busiest if degrees[busiest] else int(degrees.argmax())]
    for _ in range(_FAR_ENDS):
        hops = dijkstra(graph, indices=ends, unweighted=True, min_only=True)
        ends.append(int(np.where(np.isfinite(hops), hops, -1).argmax()))
    return ends


def vertex_network(graph: csr_array, capacities: np.ndarray) -> csr_array:
    """A flow network whose minimum cut is a set of motes.

    Of n motes, mote m has an entrance m and an exit n + m, and only the way between the two is narrow.
    """
    links = (graph > 0).astype(np.int32) * int(capacities.max())
    blocks = [[None, diags_array(capacities, dtype=np.int32)], [links, None]]
    return csr_array(block_array(blocks), dtype=np.int32)


def _smallest_cut(graph: csr_array, near: Motes, far: Motes, most_width: int) -> Motes:
    """Of those that part the two patches, the closest to `far`. Empty if it takes more motes than that."""
    motes = graph.shape[0]
    through = np.ones(motes, dtype=np.int32)
    through[near] = through[far] = most_width + 1
    network = vertex_network(graph, through)
    source = int(far[0])
    flow = maximum_flow(network, source, motes + int(near[0]))
    if flow.flow_value > most_width:
        return np.empty(0, dtype=np.intp)
    reached = np.zeros(2 * motes, dtype=np.bool_)
    reached[breadth_first_order((network - flow.flow) > 0, source, return_predecessors=False)] = True
    return np.flatnonzero(reached[:motes] & ~reached[motes:])


def _measure(graph: csr_array, motes: Motes, near: Motes, far: Motes) -> _Cut:
    rest = np.ones(graph.shape[0], dtype=np.bool_)
    rest[motes] = False
    labels = connected_components(_among(graph, rest), directed=False)[1]
    smaller, larger = sorted((labels == labels[patch[0]] for patch in (near, far)), key=np.count_nonzero)
    capacity = 0.0
    for mote in motes.tolist():
        worst = _worst_links(_among(graph, rest | (np.arange(len(rest)) == mote)), mote)
        capacity += FRAMES_PER_HOUR * min(worst[near].max(), worst[far].max())
    return _Cut(motes, smaller, larger, capacity)


def _among(graph: csr_array, motes: Mask) -> csr_array:
    kept = diags_array(motes.astype(float))
    among = csr_array(kept @ graph @ kept)
    among.eliminate_zeros()
    return among


def _worst_links(graph: csr_array, start: int) -> np.ndarray:
    """By mote, the delivery of the worst link on the best way there, which a maximum spanning tree holds."""
    order, parents = breadth_first_order(minimum_spanning_tree(-graph), start, directed=False)
    worst = np.zeros(graph.shape[0])
    worst[start] = 1
    for mote, delivery in zip(order[1:], graph[parents[order[1:]], order[1:]], strict=True):
        worst[mote] = min(worst[parents[mote]], delivery)
    return worst
