"""Adding gateways and their faults to any seed's scenario, from a random stream of their own.

The seed's other faults hit gateways as they do any mote.
"""

import random
from collections.abc import Callable
from pathlib import Path

from frostline.audit.torture.draw import DrawnScenario
from frostline.audit.torture.fault_schedule import Table
from frostline.sim.random_streams import stream
from frostline.sim.scenario.resolve import resolve_scenario

_COUNTS = 1, 1, 2, 4
_LIMITS_A_READING = (
    None,
    None,
    40,
    200,
)  # bytes an hour. The first limit does not suffice, and the second does
_LIMIT_BASE_BYTES = 12_000
_OUTAGES_HOURS = 0.01, 0.3, 1, 3


def with_gateways(draw: Callable[[int, Path], DrawnScenario], seed: int, folder: Path) -> DrawnScenario:
    """The scenario that `draw` makes of the seed, with up to four gateways and their faults added.

    Those faults end by the time at which the scenario's own faults have healed.
    """
    drawn, rng = draw(seed, folder), stream(seed, "gateways")
    table = drawn.table
    motes = resolve_scenario(table, folder / "scenario.toml").deployed
    gateways, faults = [], []
    for mote in rng.sample(range(motes), min(rng.choice(_COUNTS), motes)):
        gateway: Table = {"mote": mote}
        if each := rng.choice(_LIMITS_A_READING):
            gateway["uplink_bytes_per_hour"] = _LIMIT_BASE_BYTES + each * table["readings_per_hour"]
        gateways.append(gateway)
        kinds = ["uplink", *rng.sample(["uplink", "crash", "crash", "freeze"], rng.randint(0, 3))]
        faults += [_outage(kind, mote, drawn.healed_at, rng) for kind in kinds]
    return drawn._replace(table=table | {"gateway": gateways, "fault": [*table["fault"], *faults]})


def _outage(kind: str, mote: int, healed_at: float, rng: random.Random) -> Table:
    end = 0.99 * healed_at
    at = rng.uniform(0, end)
    until = min(at + rng.choice(_OUTAGES_HOURS) * rng.uniform(0.2, 1), end)
    return {"at": round(at, 6), "kind": kind, "until": round(until, 6), "motes": [mote]}
