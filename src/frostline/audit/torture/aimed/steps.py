"""Finding the hour of a step of a round, such as its vote, so that a test can put a fault just there.

Nobody knows beforehand when a step comes. So the scenario is played up to it once, and the time is noted.
"""

import random
import tempfile
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from frostline.audit.torture.fault_schedule import Table
from frostline.formats import hops, waves
from frostline.formats.survey import HOUR_S
from frostline.sim.eavesdropping import kinds_in
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.simulator import Simulator

STEPS = (  # the kind of message with which each begins, and the kind that is then counted
    (waves.Wave, waves.Wave),  # the flood
    (waves.Wave, waves.Report),  # joining and gathering
    (waves.Offer, waves.Offer),  # the page has closed
    (waves.Offer, hops.Fragment),  # shares go down
    (waves.Offer, waves.Report),  # votes go up
    (waves.Outcome, waves.Outcome),
)
_PATIENCE_HOURS = 2


class Moment(NamedTuple):
    """The hour just after a frame was sent, with its sender and those that heard it."""

    hour: float
    sender: int
    receivers: list[int]


class _Reached(Exception):
    """Raised to stop the simulator as soon as the wanted step has come."""


def hour_of_a_step(table: Table, folder: Path, protocol: str, after: float, rng: random.Random) -> float:
    """The hour of a frame in a randomly chosen step of the next round after hour `after`.

    If no round comes, it returns `after`.
    """
    moment = moment_of(rng.choice(STEPS), table, folder, protocol, after, rng)
    return moment.hour if moment else after


def moment_of(
    step: tuple[type, type], table: Table, folder: Path, protocol: str, after: float, rng: random.Random
) -> Moment | None:
    """Play the scenario until `step` comes after hour `after`, and return the moment of one of its frames.

    That is the step's first frame or a random later one. Returns None if the step never comes.
    """
    scenario = resolve_scenario(table, folder / "scenario.toml", protocol)
    opening, counted = step
    has_begun = False
    to_come = rng.choice((1, rng.randint(1, len(scenario.basin) // 2)))
    ends: list[int] = []

    def tap(at_s: float, sender: int, frame: bytes, receivers: list[int]) -> None:
        nonlocal to_come, has_begun
        kinds = kinds_in(frame, scenario.link_layer) if at_s >= after * HOUR_S else []
        has_begun |= opening in kinds
        if has_begun and counted in kinds:
            to_come -= 1
            if not to_come:
                ends.extend([sender, *receivers])
                raise _Reached

    with tempfile.TemporaryDirectory(dir=folder) as scratch:
        simulator = Simulator(scenario, Path(scratch), protocol, tap=tap)
        with suppress(Exception):  # a mote that raises will do so again when the scenario is played
            simulator.run_until(after + _PATIENCE_HOURS)
    return Moment(round(simulator.hour + 5e-7, 6), ends[0], ends[1:]) if ends else None
