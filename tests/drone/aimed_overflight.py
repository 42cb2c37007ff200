"""The aimed torture with upkeep, flown as over real radios: time runs on, and the drone is paused and killed.

The torture's own flights dump every mote at one instant, and so never meet the archive's incremental path.
`python -m tests.drone.aimed_overflight FIRST LAST` plays those seeds.
"""

import random
import sys
from collections import Counter
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory

from frostline.audit.torture.aimed.draw import draw
from frostline.formats.survey import HOUR_S
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.simulator import Simulator
from tests.support.drone.overflight import Killed, Overflight, judge

_KILL_CHANCE = 5e-5  # at each request, and likewise:
_PAUSE_CHANCE = 5e-4
_PAUSES_S = 30, 300, HOUR_S


def fly_through_aimed(seed: int, folder: Path) -> Counter[str]:
    """Each planned flight takes off at its time, or once the one before has landed."""
    rng = random.Random(seed)
    table = draw(seed, folder, draws_settings=seed % 2 == 0, with_upkeep=True).table
    scenario = resolve_scenario(table, folder / "scenario.toml")
    simulator = Simulator(replace(scenario, flights=[]), folder / "run", DEFAULT_PROTOCOL)
    met = Counter[str]()

    def upset(_: bytes) -> None:
        if rng.random() < _KILL_CHANCE:
            raise Killed
        if rng.random() < _PAUSE_CHANCE:
            met["pauses"] += 1
            overflight.pause(rng.choice(_PAUSES_S))

    for plan in scenario.flights:
        simulator.run_until(max(plan.at_s / HOUR_S, simulator.hour))
        if simulator.hour > scenario.hours - 1:
            break
        overflight = Overflight(simulator, rng.uniform(200, 900), upset)
        try:
            flight = overflight.fly(folder, plan.roll_call, plan.briefs is None, plan.retire, plan.new_key)
        except Killed:
            met["killed"] += 1
        else:
            met += judge(simulator, flight, folder)
    return met


if __name__ == "__main__":
    for number in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        with TemporaryDirectory() as scratch:
            print(number, dict(fly_through_aimed(number, Path(scratch))), flush=True)
