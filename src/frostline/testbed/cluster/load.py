"""How hard each host worked: the rows of hosts.csv. Processor time is that of all the host's processes."""

from collections import defaultdict
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

from frostline.testbed.cluster.config import Cluster
from frostline.testbed.cluster.events import Incarnation
from frostline.testbed.process.stage import LOOK_S


class HostRow(NamedTuple):
    host: int
    motes: int
    peers: int
    incarnations: int
    mean_cores: float
    peak_cores: float  # in its busiest survey minute
    lag_s: float  # the longest wait of a frame or a timer, the network's delay included
    datagrams_sent: int
    datagrams_received: int
    datagrams_refused: int
    mean_delay_ms: float


def host_rows(cluster: Cluster, incarnations: Sequence[Incarnation]) -> list[HostRow]:
    incarnations_of = defaultdict(list)
    for incarnation in incarnations:
        incarnations_of[incarnation.host].append(incarnation)
    return [_row(cluster, host, incarnations_of[host]) for host in range(cluster.config.hosts)]


def _row(cluster: Cluster, host: int, incarnations: list[Incarnation]) -> HostRow:
    rate, looks = cluster.config.rate, [look for incarnation in incarnations for look in incarnation.looks]
    spans = []  # real seconds, and processor seconds; a incarnation's first has its start-up in it
    for incarnation in incarnations:
        spans += [((look.at_s - last.at_s) / rate, look.cpu_s) for last, look in pairwise(incarnation.looks)]
    received = sum(look.traffic.received for look in looks)
    return HostRow(
        host,
        len(cluster.shares[host]),
        len(cluster.peers[host]),
        len(incarnations),
        mean_cores=round(sum(cpu_s for _, cpu_s in spans) / (sum(wall_s for wall_s, _ in spans) or 1), 3),
        peak_cores=round(max((cpu_s / max(wall_s, LOOK_S / rate) for wall_s, cpu_s in spans), default=0), 3),
        lag_s=max((look.lag_s for look in looks), default=0),
        datagrams_sent=sum(look.traffic.sent for look in looks),
        datagrams_received=received,
        datagrams_refused=sum(look.traffic.refused for look in looks),
        mean_delay_ms=round(1_000 * sum(look.traffic.delay_s for look in looks) / rate / (received or 1), 2),
    )
