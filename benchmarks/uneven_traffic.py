"""A scenario's [traffic] in which a few motes are far busier than the rest, with random payloads.

    python -m benchmarks.uneven_traffic SCENARIO > traffic.csv

Each hour has exactly k offers, the most to which the promises hold. Half of them come in its first minute, as
from loggers that are set to the hour. The busiest of 3,000 motes gets a twentieth, and the top 30 a quarter.
"""

import math
import sys
from pathlib import Path

from frostline.formats.survey import HOUR_S, PAYLOAD_BYTES
from frostline.record.ledger import Offer
from frostline.sim.random_streams import stream
from frostline.sim.scenario.resolve import load_scenario

_ZIPF_EXPONENT = 0.8
_BUSY_MOTES, _BUSY_SHARE = 10, 0.05  # of the readings
_FIRST_S = 60.0


def loggers_at_once(motes: int, k: int, record_bytes: int, hours: float, seed: int) -> dict[int, list[Offer]]:
    """Offers by the hour, k on average. All motes read at the same instant, and a few also in between."""
    rng = stream(seed, "loggers at once")
    busy = rng.sample(range(motes), min(_BUSY_MOTES, max(motes // 100, 1)))
    traffic: dict[int, list[Offer]] = {}
    for sources, share in (range(motes), 1 - _BUSY_SHARE), (busy, _BUSY_SHARE):
        every_s = HOUR_S * len(sources) / (share * k)
        for number in range(math.ceil((hours * HOUR_S - _FIRST_S) / every_s)):
            at_s = _FIRST_S + number * every_s
            traffic.setdefault(int(at_s // HOUR_S), []).extend(
                Offer(at_s, mote, rng.randbytes(record_bytes).ljust(PAYLOAD_BYTES, b"\0")) for mote in sources
            )
    return {hour: sorted(offers) for hour, offers in traffic.items()}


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
