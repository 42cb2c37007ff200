"""Small live meshes that end in a state worth showing. Each gives its run's folder."""

from datetime import UTC, datetime
from pathlib import Path

from tests.support.commands import frostline
from tests.support.live_mesh import live_mesh
from tests.support.watch.watching import PROBE


def after_a_landslide(folder: Path) -> Path:
    with live_mesh(folder, hour_seconds=4, motes=16, k=4, neighbours=15, quorum=4, holders=3) as mesh:
        mesh.wait_until(mesh.inject("destroy", motes=[0, 1, 2, 3]).at + 0.1)
        mesh.down()
    return mesh.run


def with_a_lost_row_home_again(folder: Path) -> Path:
    row = PROBE.pack([1] * 3, datetime(2026, 8, 1, tzinfo=UTC))
    with live_mesh(folder, hour_seconds=4, motes=12, k=6, neighbours=11, quorum=4, holders=3) as mesh:
        mesh.inject("partition", motes=[0], for_hours=1_000)
        mesh.submit(0, row)
        mesh.wait_until(mesh.inject("wipe", motes=[0], for_hours=0).at + 0.1)
        mesh.submit(0, row)
        frostline("fly", mesh.run, "--roll-call")
        mesh.down()
    return mesh.run
