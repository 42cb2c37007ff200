"""A scenario's [traffic] in which a few motes are far busier than the rest, with random payloads.

    python -m benchmarks.uneven_traffic SCENARIO > traffic.csv

Each hour has exactly k offers, the most to which the promises hold. Half of them come in its first minute, as
from loggers that are set to the hour. The busiest of 3,000 motes gets a twentieth, and the top 30 a quarter.
"""

import math
import sys
from pathlib import Path

from frostline.formats.survey import PAYLOAD_BYTES
from frostline.sim.random_streams import stream
from frostline.sim.scenario.resolve import load_scenario

_ZIPF_EXPONENT = 0.8


def main(path: Path) -> None:
    scenario = load_scenario(path)
    rng = stream(scenario.seed, "uneven traffic")
    motes = rng.sample(range(scenario.deployed), scenario.deployed)
    weights = [rank**-_ZIPF_EXPONENT for rank in range(1, len(motes) + 1)]
    print("at,mote,payload")
    for hour in range(math.ceil(scenario.hours)):
        for mote in rng.choices(motes, weights, k=scenario.readings_per_hour):
            at = hour + rng.random() / rng.choice((1, 60))
            print(at, mote, rng.randbytes(PAYLOAD_BYTES).hex(), sep=",")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
