"""What the peers are told for nothing, and a real mote would have to learn over the air.

One oracle serves all motes of a run. It names readings, knows every position, finds routes that spare the
busiest motes, and tells a sender who has not heard it yet, as an acknowledgement would that cost nothing and
was never lost.
"""

import struct
from collections import Counter, defaultdict
from collections.abc import Collection
from dataclasses import dataclass
from itertools import pairwise

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import shortest_path

from frostline.formats.survey import HOUR_S
from frostline.sim.scenario.resolved import Basin

NAME = struct.Struct(">HH")  # a reading's epoch, and its place among that epoch's readings
_REPRICE_S = HOUR_S / 2
_STEEPNESS = 2  # of price against load: 1 and 4 leave the busiest motes busier


@dataclass(slots=True)
class Route:
    """A tree that carries one frame to its keepers."""

    children: dict[int, set[int]]  # of each mote that sends
    keepers: Collection[int]
    unheard: set[int]


def link_matrix(basin: Basin) -> csr_array:
    pairs = np.array([(sender, link[0]) for sender, links in enumerate(basin.links) for link in links])
    return csr_array((np.ones(len(pairs)), pairs.T), shape=(len(basin), len(basin)))


class Oracle:
    """Its basin must be joined, with links that work both ways."""

    def __init__(self, basin: Basin) -> None:
        self.positions_m = np.array(basin.positions_m)
        self.routes: dict[bytes, Route] = {}  # by frame, while it is under way
        self.whispers: dict[bytes, bytes] = {}  # what a frame stands for without carrying it
        self._neighbours = [[receiver for receiver, _ in links] for links in basin.links]
        self._links = link_matrix(basin)
        self._sent = np.ones(len(basin))  # frames routed so far, and one so that there is a load to price
        self._reprice(0.0)
        self._named: Counter[int] = Counter()
        self._holders: dict[bytes, set[int]] = defaultdict(set)  # of readings that some mote still lacks

    def name_reading(self, clock_s: float) -> bytes:
        epoch = int(clock_s // HOUR_S)
        self._named[epoch] += 1
        return NAME.pack(epoch, self._named[epoch] - 1)

    def note_holder(self, mote: int, reading: bytes) -> None:
        holders = self._holders[reading]
        holders.add(mote)
        if len(holders) == len(self._neighbours):
            del self._holders[reading]

    def a_neighbour_lacks(self, mote: int, reading: bytes) -> bool:
        return reading in self._holders and not self._holders[reading].issuperset(self._neighbours[mote])

    def tree(self, source: int, keepers: list[int], frames: int, clock_s: float) -> dict[int, set[int]]:
        """Takahashi and Matsuyama's Steiner tree: join the keeper cheapest to reach, and repeat.

        One broadcast serves all of a sender's children, so a branch's first hop is free.
        """
        if clock_s >= self._priced_s + _REPRICE_S:
            self._reprice(clock_s)
        children: dict[int, set[int]] = defaultdict(set)
        senders, waiting = [source], np.array(keepers)
        gaps = self._costs[source, waiting]
        while len(waiting):
            nearest = gaps.argmin()
            keeper = int(waiting[nearest])
            path = self._path(senders[self._costs[senders, keeper].argmin()], keeper)
            for sender, child in pairwise(path):
                children[sender].add(child)
            senders += path[1:-1]
            gaps = np.minimum(gaps, self._costs[np.array(path[:-1])[:, None], waiting].min(axis=0))
            waiting, gaps = np.delete(waiting, nearest), np.delete(gaps, nearest)
        self._sent[list(children)] += frames
        return dict(children)

    def _reprice(self, clock_s: float) -> None:
        """A frame's price is that of all the motes that hear it, and a mote's rises with its load so far."""
        loads = self._links @ self._sent + self._sent
        worth = (loads / loads.mean()) ** _STEEPNESS
        prices = self._links @ worth + worth
        priced = csr_array(self._links.multiply(prices[:, None]))
        costs, self._before = shortest_path(priced, return_predecessors=True)
        self._costs = costs - prices[:, None]
        np.fill_diagonal(self._costs, np.inf)  # a keeper that relays is joined through its parent
        self._priced_s = clock_s

    def _path(self, start: int, end: int) -> list[int]:
        before, path = self._before[start].data, [end]
        while path[-1] != start:
            path.append(before[path[-1]])
        return path[::-1]
