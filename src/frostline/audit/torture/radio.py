"""What a drawn scenario needs in order to mean the same on a radio that sleeps as on the ideal one.

Drift needs nothing here, since the simulator draws each mote's crystal from the scenario's seed.
"""

import tempfile
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from frostline.audit.torture.fault_schedule import Table
from frostline.formats.board import Board
from frostline.formats.survey import DIRECT
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.scenario.resolved import ResolvedScenario
from frostline.sim.scenario.schema import radio_keys
from frostline.sim.simulator import Simulator

IDEAL_J_PER_HOUR = 0.47  # the ideal radio's flat charge for listening, and a usual hour's frames
_WATCHED_J = 200.0  # so little that the testbed watches it, and yet months for a radio that sleeps
_SPARE_J = 1e-4  # a few samples, so that a mote which is down at its hour lives until it is up again


def radio_table(link_layer: str, board: Board | None) -> Table:
    """A drawn scenario's [radio]."""
    return {"links": "links.csv", **radio_keys(link_layer, board)}


def as_lasting(ideal_j: dict[int, float], scenario: ResolvedScenario) -> dict[int, float]:
    """By mote, the battery that lasts about as long in this scenario as `ideal_j` does on the ideal radio.

    Start-up costs one mote many hours' worth more than another. So the scenario is played once, and each mote
    is given what it had spent by its hour. It then dies there too, since a death costs its neighbours more.
    """
    batteries_j = dict(ideal_j)
    if scenario.link_layer == DIRECT or not ideal_j:
        return batteries_j
    with tempfile.TemporaryDirectory() as folder:
        full_j = list(scenario.basin.batteries_j)
        for mote in ideal_j if scenario.link_layer != "csma" else ():
            full_j[mote] = _WATCHED_J
        watched = replace(scenario, basin=replace(scenario.basin, batteries_j=full_j))
        simulator = Simulator(watched, Path(folder), DEFAULT_PROTOCOL)
        with suppress(Exception):  # a mote that raises will do so again when the scenario is played
            for mote in sorted(ideal_j, key=ideal_j.__getitem__):
                simulator.run_until(ideal_j[mote] / IDEAL_J_PER_HOUR)
                simulator.mesh.read_meters()
                left_j = simulator.meter.left_mj(mote) / 1_000
                batteries_j[mote] = round(full_j[mote] - left_j + _SPARE_J, 5)
                simulator.meter.drain(mote, 1_000 * (full_j[mote] - batteries_j[mote]))
    return batteries_j
