"""Small seasons for the tests of pages."""

from pathlib import Path
from typing import Any

from tests.support.small_mesh import play_mesh
from tests.support.stub_motes import scenario

MOTES, SLID, FROZEN = 150, 30, 3
LANDSLIDE = scenario(name="slope <b>", hours=4, motes=MOTES, k=40, neighbours=12, loss=0.1) | {
    "fault": [
        {"at": 2.5, "kind": "destroy", "disc": {"x": 0, "y": 0, "fraction": SLID / MOTES}},
        {"at": 0.9, "kind": "freeze", "fraction": FROZEN / MOTES, "until": 1.1},
    ],
    "flight": [{"at": 2.6, "disc": {"x": 600, "y": 600, "fraction": 0.4}}, {"at": 3}],
}


def simulate(folder: Path, **changes: Any) -> Path:
    return play_mesh(folder / "run", **LANDSLIDE | changes).folder.path
