"""Which machines a landslide takes: the quarter of the hosts nearest its middle, and a further 15% at random.

    python -m benchmarks.doomed_hosts SCENARIO HOSTS

It prints their indices, one a line.
"""

import random
import sys
from pathlib import Path

import numpy as np

from frostline.sim.scenario.resolve import load_scenario
from frostline.testbed.cluster.config import cut_into_shares

_MIDDLE = 0.26, 0.33  # of the basin's width and height, as in scenarios/landslide-hosts.toml


def main(path: Path, hosts: int) -> None:
    scenario = load_scenario(path)
    positions_m = np.array(scenario.basin.positions_m)
    middle_m = positions_m.min(axis=0) + np.ptp(positions_m, axis=0) * _MIDDLE
    shares = cut_into_shares(scenario.basin, list(range(len(scenario.basin))), hosts)
    distances_m = [np.linalg.norm(positions_m[share].mean(axis=0) - middle_m) for share in shares]
    nearest = sorted(range(hosts), key=distances_m.__getitem__)
    scattered = random.Random(scenario.seed).sample(nearest[hosts // 4 :], round(0.15 * hosts))
    print(*sorted(nearest[: hosts // 4] + scattered), sep="\n")


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]))
