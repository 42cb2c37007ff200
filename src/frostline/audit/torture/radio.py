"""What a drawn scenario needs in order to mean the same on the cc2420 radio as on the ideal one.

Drift needs nothing here, since the simulator draws each mote's crystal from the scenario's seed.
"""

import tempfile
from functools import cache
from itertools import accumulate
from pathlib import Path
from statistics import median

import numpy as np

from frostline.audit.torture.fault_schedule import Table
from frostline.formats.survey import DIRECT
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.testbed.scenario.resolve import resolve_scenario
from frostline.testbed.scenario.schema import radio_keys
from frostline.testbed.sim.simulator import Simulator

IDEAL_J_PER_HOUR = 0.47  # the ideal radio's flat charge for listening, and a usual hour's frames
_REHEARSAL_HOURS = 3  # the first includes start-up
_REHEARSAL_MOTES = 60


def radio_table(link_layer: str) -> Table:
    """A drawn scenario's [radio]."""
    return {"links": "links.csv", **radio_keys(link_layer)}


def as_lasting(ideal_j: float, link_layer: str) -> float:
    """The battery that lasts about as long under this link layer as `ideal_j` does on the ideal radio."""
    if link_layer == DIRECT:
        return ideal_j
    hours = ideal_j / IDEAL_J_PER_HOUR
    hourly_j = _hourly_j(link_layer)
    spent_j = float(np.interp(hours, range(len(hourly_j) + 1), [0, *accumulate(hourly_j)]))
    return round(spent_j + max(hours - len(hourly_j), 0) * median(hourly_j[1:]), 4)


@cache
def _hourly_j(link_layer: str) -> list[float]:
    """What the median mote of a small calm basin spends. Link layers differ a thousandfold, so it is run."""
    table = {
        "name": "rehearsal",
        "seed": 1,
        "hours": _REHEARSAL_HOURS,
        "readings_per_hour": 4 * _REHEARSAL_MOTES // 15,
        "basin": {"motes": _REHEARSAL_MOTES},
        "radio": {"neighbours": 10, "loss": 0.1, "link_layer": link_layer},
    }
    left_j = []
    with tempfile.TemporaryDirectory() as folder:
        simulator = Simulator(resolve_scenario(table), Path(folder), DEFAULT_PROTOCOL)
        for hour in range(_REHEARSAL_HOURS + 1):
            simulator.run_until(hour)
            left_j.append(median(map(simulator.meter.left_mj, range(_REHEARSAL_MOTES))) / 1_000)
        simulator.finish()
    return [float(spent_j) for spent_j in -np.diff(left_j)]
