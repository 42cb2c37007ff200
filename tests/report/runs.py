"""Small seasons for the tests of pages."""

from pathlib import Path
from typing import Any

from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.testbed.scenario.resolve import resolve_scenario
from frostline.testbed.sim.simulator import Simulator

MOTES, SLID, FROZEN = 150, 30, 3
LANDSLIDE = {
    "name": "slope <b>",
    "seed": 1,
    "hours": 4,
    "readings_per_hour": 40,
    "basin": {"motes": MOTES},
    "radio": {"neighbours": 12, "loss": 0.1},
    "fault": [
        {"at": 2.5, "kind": "destroy", "disc": {"x": 0, "y": 0, "fraction": SLID / MOTES}},
        {"at": 0.9, "kind": "freeze", "fraction": FROZEN / MOTES, "until": 1.1},
    ],
    "flight": [{"at": 2.6, "disc": {"x": 600, "y": 600, "fraction": 0.4}}, {"at": 3}],
}


def simulate(folder: Path, **changes: Any) -> Path:
    season = resolve_scenario(LANDSLIDE | changes, folder / "scenario.toml")
    Simulator(season, folder / "run", DEFAULT_PROTOCOL).run()
    return folder / "run"
