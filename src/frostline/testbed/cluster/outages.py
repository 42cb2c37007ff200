"""When each host was down or cut off, worked out from the journals alone.

A life is taken to have lasted until the last sign of it: its own last entry, or the last beat that a peer
heard. What follows is named by how the host came back, in the words of a scenario's faults. A silence between
two hosts that were both up is a cut, and hosts that such cuts part from the rest are in a partition.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from frostline.testbed.cluster.disk import STAMP_WALL_S
from frostline.testbed.cluster.journal import Life, Stalled
from frostline.testbed.cluster.terms import Terms
from frostline.testbed.process.stage import LOOK_S
from frostline.testbed.scenario.resolved import FaultKind


class Outage(NamedTuple):
    at_s: float
    until_s: float  # infinite if the host never came back
    kind: FaultKind
    hosts: tuple[int, ...]
    to_s: float = 0.0  # of a rollback


def find_outages(
    terms: Terms, peers: Sequence[set[int]], lives: Sequence[Life], end_s: float
) -> list[Outage]:
    """`lives` are in order of birth."""
    lives_of, heard_s = defaultdict(list), defaultdict(set)
    silences: dict[tuple[int, int, float], float] = {}  # the end, by the two hosts and the start
    for life in lives:
        lives_of[life.booted.host].append(life)
        for look in life.looks:
            for peer, since_s, until_s, was_heard in look.silences:
                silences[life.booted.host, peer, since_s] = until_s
                if was_heard:
                    heard_s[peer].add(since_s)
    downs = [
        outage
        for host in range(terms.hosts)
        for outage in _downs(terms, host, lives_of[host], heard_s[host], end_s)
    ]
    return sorted([*downs, *_partitions(terms, peers, silences, downs)])


def _downs(terms: Terms, host: int, lives: list[Life], heard_s: set[float], end_s: float) -> Iterator[Outage]:
    def last_sign_s(life: Life | None, before_s: float) -> float:
        own_s = max(entry.at_s for entry in life.entries) if life else 0.0
        return min(max([own_s, *(at_s for at_s in heard_s if at_s < before_s)]), before_s)

    for earlier, life in zip([None, *lives], lives, strict=False):
        booted_s, as_of_s = life.booted.at_s, life.booted.flash_as_of_s
        since_s = last_sign_s(earlier, booted_s)
        if as_of_s is None:
            if booted_s:
                yield Outage(since_s, booted_s, "wipe", (host,))
        elif since_s - as_of_s > STAMP_WALL_S * terms.rate + 2 * terms.lapse_s:
            yield Outage(since_s, booted_s, "rollback", (host,), as_of_s)
        else:
            yield Outage(max(since_s, as_of_s), booted_s, "crash", (host,))
        for entry in life.entries:
            if isinstance(entry, Stalled):
                yield Outage(entry.since_s, entry.at_s, "freeze", (host,))
    since_s = last_sign_s(lives[-1] if lives else None, end_s)
    if not lives or since_s < end_s - LOOK_S - terms.lapse_s:
        yield Outage(since_s, math.inf, "destroy", (host,))


def _partitions(
    terms: Terms,
    peers: Sequence[set[int]],
    silences: dict[tuple[int, int, float], float],
    downs: list[Outage],
) -> Iterator[Outage]:
    downs_of = defaultdict(list)
    for down in downs:
        downs_of[down.hosts[0]].append(down)
    cuts = [
        (*span, host, peer)
        for (host, peer, since_s), until_s in silences.items()
        for span in _while_up(since_s, until_s, downs_of[host] + downs_of[peer])
        if span[1] - span[0] >= terms.lapse_s
    ]
    links = {(host, peer) for host, theirs in enumerate(peers) for peer in theirs if host < peer}
    apart_since_s: dict[tuple[int, ...], float] = {}
    for at_s in sorted({at_s for cut in cuts for at_s in cut[:2]}):
        cut = {(min(ends), max(ends)) for since_s, until_s, *ends in cuts if since_s <= at_s < until_s}
        away = {down.hosts[0] for down in downs if down.at_s <= at_s < down.until_s}
        sides = _sides(terms.hosts, [link for link in links - cut if away.isdisjoint(link)], cut)
        for side in apart_since_s.keys() - sides:
            if at_s - (since_s := apart_since_s.pop(side)) >= terms.lapse_s:
                yield Outage(since_s, at_s, "partition", side)
        apart_since_s = dict.fromkeys(sides, at_s) | apart_since_s


def _while_up(since_s: float, until_s: float, downs: list[Outage]) -> list[tuple[float, float]]:
    edges_s = {at_s for down in downs for at_s in (down.at_s, down.until_s) if since_s < at_s < until_s}
    spans = pairwise(sorted({since_s, until_s, *edges_s}))
    return [span for span in spans if not any(down.at_s <= span[0] < down.until_s for down in downs)]


def _sides(hosts: int, working: list[tuple[int, int]], cut: set[tuple[int, int]]) -> set[tuple[int, ...]]:
    """The groups of hosts that cuts part from others, but for the largest group."""
    ends = np.array(working, dtype=np.intp).reshape(-1, 2).T
    _, labels = connected_components(
        coo_array((np.ones(len(working)), tuple(ends)), shape=(hosts, hosts)), False
    )
    parted = {labels[host] for one, other in cut if labels[one] != labels[other] for host in (one, other)}
    return {
        tuple(np.flatnonzero(labels == label).tolist()) for label in parted - {np.bincount(labels).argmax()}
    }
