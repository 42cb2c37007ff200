"""The settings of a small cluster of hosts."""

from typing import Any

from frostline.sim.scenario.resolve import resolve_scenario
from frostline.testbed.cluster.config import Cluster, ClusterConfig, digest_of
from tests.support.stub_motes import scenario

KEY = bytes(range(32))


def cluster(hosts: int, start_unix_s: float = 0.0, **changes: Any) -> Cluster:
    season = resolve_scenario(scenario(**changes))
    return Cluster(ClusterConfig(digest_of(season), "toy", hosts, start_unix_s, 3_600.0, 1e12), season, KEY)
