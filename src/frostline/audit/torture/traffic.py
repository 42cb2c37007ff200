"""Who offers readings, and when. Every kind but overload keeps to k in each hour."""

import math
import random

import numpy as np

from frostline.audit.record import Points
from frostline.audit.subsets import distances_m
from frostline.formats.survey import PAYLOAD_BYTES

TRAFFIC = ("even", "few", "corner", "instant", "lull", "overload")
_BUSY_SHARE = 0.8


def draw_traffic(
    kind: str, positions_m: Points, k: int, hours: float, rng: random.Random
) -> list[tuple[float, int, str]]:
    """Rows of a scenario's readings.csv."""
    everyone = busy = list(range(len(positions_m)))
    if kind == "few":
        busy = rng.sample(everyone, rng.randint(4, 12))
    elif kind == "corner":
        busy = np.argsort(distances_m(positions_m, positions_m.min(axis=0)))[: len(everyone) // 8].tolist()
    instant = rng.random()
    odd_hours = rng.sample(range(int(hours) - 1), rng.randint(1, 2))
    odd_load = {"lull": 0, "overload": rng.uniform(1.5, 4)}.get(kind, 1)
    rows = []
    for hour in range(math.ceil(hours)):
        for _ in range(int(k * (odd_load if hour in odd_hours else 1))):
            at = hour + math.floor(1e6 * (instant if kind == "instant" else rng.random())) / 1e6
            mote = rng.choice(busy if rng.random() < _BUSY_SHARE else everyone)
            rows.append((round(at, 6), mote, rng.randbytes(PAYLOAD_BYTES).hex()))
    return sorted(row for row in rows if row[0] < hours)
