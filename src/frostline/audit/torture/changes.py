"""Adding changes of a running survey's settings, such as a longer window, to a random test scenario.

Each change is handed to only some motes at first, so that motes with different settings live through the
faults together. The run is still checked against the promises of its first settings. The changes use a random
stream of their own, so the rest of the scenario stays the same.
"""

import random
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from frostline.audit.torture.draw import DrawnScenario
from frostline.audit.torture.fault_schedule import Table
from frostline.drone.resizing import resized
from frostline.formats.survey import Survey
from frostline.formats.visit import Sizing
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.settings import longest_window_hours, most_readings_per_hour
from frostline.sim.random_streams import stream
from frostline.sim.scenario.resolve import resolve_scenario

_SHARES_MET = 0.02, 0.3, 0.5, 0.9
_SHARE_OF_THE_FLASH = 3  # that a changed window takes at most, since the faults need room for thick shares


def with_changes(draw: Callable[[int, Path], DrawnScenario], seed: int, folder: Path) -> DrawnScenario:
    """The scenario that `draw` makes of the seed, with one or two more flights, each of which changes the
    settings.
    """
    drawn, rng = draw(seed, folder), stream(seed, "changes")
    survey = resolve_scenario(drawn.table, folder / "scenario.toml").survey(DEFAULT_PROTOCOL, bytes(32))
    flights: list[Table] = []
    for at in sorted(round(rng.uniform(0, drawn.healed_at), 6) for _ in range(rng.randint(1, 2))):
        survey = resized(survey, _larger(survey, rng))
        change = {"readings_per_hour": survey.readings_per_hour, "window_hours": survey.window_hours}
        flights.append({"at": at, "fraction": rng.choice(_SHARES_MET), "change": change})
    flights = sorted([*drawn.table["flight"], *flights], key=lambda flight: flight["at"])
    return drawn._replace(table=drawn.table | {"flight": flights})


def _larger(survey: Survey, rng: random.Random) -> Sizing:
    if rng.random() < 0.5:
        return Sizing(longest_window_hours(survey) // _SHARE_OF_THE_FLASH, 0, 0)
    roomy = replace(survey, window_hours=_SHARE_OF_THE_FLASH * survey.window_hours)
    return Sizing(0, most_readings_per_hour(roomy), 0)
