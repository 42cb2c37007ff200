"""How hard each host worked: the rows of hosts.csv. Processor time is that of all the host's processes."""

import os
from collections.abc import Sequence
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from frostline.testbed.cluster.config import Cluster
from frostline.testbed.cluster.events import Incarnation, Polled
from frostline.testbed.process.backend import POLL_S


class HostRow(NamedTuple):
    """One host, over all its incarnations."""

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
    datagrams_dropped: int  # inside the host, by a full socket
    mean_delay_ms: float


def host_row(cluster: Cluster, host: int, incarnations: Sequence[Incarnation]) -> HostRow:
    rate = cluster.config.rate
    polls = [one.of_kind(Polled) for one in incarnations if one.host == host]
    last = [some[-1] for some in polls if some]
    spans = [(b.at_s - a.at_s, (b.cpu_s - a.cpu_s) * rate) for some in polls for a, b in pairwise(some)]
    received = sum(poll.traffic.received for poll in last)
    return HostRow(
        host,
        len(cluster.shares[host]),
        len(cluster.peers[host]),
        len(polls),
        mean_cores=round(sum(busy_s for _, busy_s in spans) / (sum(span_s for span_s, _ in spans) or 1), 3),
        peak_cores=round(max((busy_s / max(span_s, POLL_S) for span_s, busy_s in spans), default=0), 3),
        lag_s=max((poll.lag_s for some in polls for poll in some), default=0),
        datagrams_sent=sum(poll.traffic.sent for poll in last),
        datagrams_received=received,
        datagrams_refused=sum(poll.traffic.refused for poll in last),
        datagrams_dropped=sum(poll.dropped for poll in last),
        mean_delay_ms=round(1_000 * sum(poll.traffic.delay_s for poll in last) / rate / (received or 1), 2),
    )


def cpu_s_of(process: int) -> float:
    """Of a process and all its descendants, living or reaped."""
    try:
        ticks = Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()[11:15]
        children = Path(f"/proc/{process}/task/{process}/children").read_text().split()
    except OSError:
        return 0.0
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK") + sum(cpu_s_of(int(child)) for child in children)
