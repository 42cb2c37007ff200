"""Small live meshes that are always stopped again."""

import os
import signal
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from frostline.testbed.live import LiveMesh
from tests.support.process_rig import descendants, state_of, wait_until
from tests.support.stub_motes import write_toy


@contextmanager
def live_mesh(folder: Path, hour_seconds: float = 1, **changes: Any) -> Iterator[LiveMesh]:
    """Four motes, unless `changes` say otherwise. Its folder is `folder / "run"`."""
    mesh = LiveMesh(folder / "run")
    try:
        mesh.up(write_toy(folder, **changes), hour_seconds=hour_seconds)
        yield mesh
    finally:
        kill(mesh)


def processes_of(mesh: LiveMesh) -> list[int]:
    """The daemon, the fork server, the motes in order of boot, and the channel shard."""
    daemon = mesh.status().process
    return [daemon, *descendants(daemon)] if daemon else []


def kill(mesh: LiveMesh) -> None:
    processes = processes_of(mesh)
    for process in processes:
        with suppress(ProcessLookupError):
            os.kill(process, signal.SIGKILL)
    wait_until(lambda: not any(map(state_of, processes)))
