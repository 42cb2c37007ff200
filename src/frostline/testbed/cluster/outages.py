"""When each host was down or cut off, worked out from the hosts' own events.

An incarnation is taken to have lasted until the last sign of it: its own last event, or the last heartbeat
that a peer heard. The outage that follows is named by how the host came back, in the words of a scenario's
faults. A silence between two hosts that were both up is a *cut*, and hosts that cuts part from the rest are
in a partition.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
from scipy.sparse.csgraph import connected_components

from frostline.formats.survey import HOUR_S
from frostline.sim.faults import KINDS, Fault
from frostline.sim.scenario.placement import graph_of
from frostline.testbed.cluster.config import ClusterConfig
from frostline.testbed.cluster.disk import STAMP_WALL_S
from frostline.testbed.cluster.events import Incarnation, Polled, Stalled
from frostline.testbed.process.backend import POLL_S

_UNTOLD_S = 10 * POLL_S  # a host that runs has an event at every poll


class Outage(NamedTuple):
    """A time in which some hosts were down, stood still or were cut off."""

    at_s: float
    until_s: float  # infinite if the host never came back
    kind: str
    hosts: tuple[int, ...]
    to_s: float = 0.0  # of a rollback
    is_untold: bool = False  # the host ran, but its events of that time are lost

    def as_fault(self, number: int, motes: tuple[int, ...]) -> Fault:
        until_s = None if self.until_s == math.inf else self.until_s
        keys: dict[str, Any] = {"to": self.to_s / HOUR_S} if self.kind == "rollback" else {}
        return KINDS[self.kind](number=number, at_s=self.at_s, motes=motes, until_s=until_s, **keys)


def find_outages(
    config: ClusterConfig, peers: Sequence[set[int]], incarnations: Sequence[Incarnation], end_s: float
) -> list[Outage]:
    """`incarnations` are in order of birth."""
    heard_s = defaultdict(set)
    silences: dict[tuple[int, int, float], float] = {}  # the end, by the two hosts and the start
    for incarnation in incarnations:
        for poll in incarnation.of_kind(Polled):
            for peer, since_s, until_s, was_heard in poll.silences:
                silences[incarnation.host, peer, since_s] = until_s
                if was_heard:
                    heard_s[peer].add(since_s)
    downs: list[Outage] = []
    for host in range(config.hosts):
        own = [one for one in incarnations if one.host == host]
        downs += _downs(config, host, own, heard_s[host], end_s)
    return sorted([*downs, *_partitions(config, peers, silences, downs)])


def _downs(
    config: ClusterConfig, host: int, incarnations: list[Incarnation], heard_s: set[float], end_s: float
) -> Iterator[Outage]:
    def own_s(incarnation: Incarnation | None) -> float:
        return max(event.at_s for event in incarnation.events) if incarnation else 0.0

    def last_sign_s(incarnation: Incarnation | None, before_s: float) -> float:
        return min(max([own_s(incarnation), *(at_s for at_s in heard_s if at_s < before_s)]), before_s)

    def untold(incarnation: Incarnation | None, until_s: float) -> Iterator[Outage]:
        """Or readings whose seals were in an outbox that is lost would pass for late."""
        if until_s - own_s(incarnation) > _UNTOLD_S + config.silence_s:
            yield Outage(own_s(incarnation), until_s, "freeze", (host,), is_untold=True)

    for earlier, incarnation in zip([None, *incarnations], incarnations, strict=False):
        booted_s = incarnation.booted.at_s
        as_of_s = incarnation.booted.flash_as_of_s
        since_s = last_sign_s(earlier, booted_s)
        yield from untold(earlier, since_s)
        if as_of_s is None:
            if booted_s:
                yield Outage(since_s, booted_s, "wipe", (host,))
        elif since_s - as_of_s > STAMP_WALL_S * config.rate + 2 * config.silence_s:
            yield Outage(since_s, booted_s, "rollback", (host,), as_of_s)
        else:
            yield Outage(max(since_s, as_of_s), booted_s, "crash", (host,))
        for stall in incarnation.of_kind(Stalled):
            yield Outage(stall.since_s, stall.at_s, "freeze", (host,))
    last = incarnations[-1] if incarnations else None
    since_s = last_sign_s(last, end_s)
    yield from untold(last, since_s)
    if not incarnations or since_s < end_s - POLL_S - config.silence_s:
        yield Outage(since_s, math.inf, "destroy", (host,))


def _partitions(
    config: ClusterConfig,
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
        if span[1] - span[0] >= config.silence_s
    ]
    links = {(host, peer) for host, theirs in enumerate(peers) for peer in theirs if host < peer}
    apart_since_s: dict[tuple[int, ...], float] = {}
    for at_s in sorted({at_s for cut in cuts for at_s in cut[:2]}):
        cut = {(min(ends), max(ends)) for since_s, until_s, *ends in cuts if since_s <= at_s < until_s}
        away = {down.hosts[0] for down in downs if down.at_s <= at_s < down.until_s}
        sides = _sides(config.hosts, [link for link in links - cut if away.isdisjoint(link)], cut)
        for side in apart_since_s.keys() - sides:
            if at_s - (since_s := apart_since_s.pop(side)) >= config.silence_s:
                yield Outage(since_s, at_s, "partition", side)
        apart_since_s = dict.fromkeys(sides, at_s) | apart_since_s


def _while_up(since_s: float, until_s: float, downs: list[Outage]) -> list[tuple[float, float]]:
    edges_s = {at_s for down in downs for at_s in (down.at_s, down.until_s) if since_s < at_s < until_s}
    spans = pairwise(sorted({since_s, until_s, *edges_s}))
    return [span for span in spans if not any(down.at_s <= span[0] < down.until_s for down in downs)]


def _sides(hosts: int, working: list[tuple[int, int]], cut: set[tuple[int, int]]) -> set[tuple[int, ...]]:
    """The groups of hosts that cuts part from others, but for the largest group."""
    _, labels = connected_components(graph_of(working, hosts), directed=False)
    parted = {labels[host] for one, other in cut if labels[one] != labels[other] for host in (one, other)}
    return {
        tuple(np.flatnonzero(labels == label).tolist()) for label in parted - {np.bincount(labels).argmax()}
    }
