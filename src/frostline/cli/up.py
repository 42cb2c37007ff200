"""`frostline up`: start a live mesh, or resume one."""

from pathlib import Path
from typing import TYPE_CHECKING

import click

from frostline.cli.live_mesh import mesh_argument, print_status
from frostline.cli.options import json_option
from frostline.cli.progress import status_line

if TYPE_CHECKING:
    from frostline.testbed.live import LiveMesh


@click.command()
@mesh_argument
@click.option(
    "--scenario",
    type=Path,
    metavar="FILE",
    help="Take the basin, radio and k of a new mesh from here, and nothing else. By default, 120 motes.",
)
@click.option(
    "--hour-seconds",
    type=float,
    metavar="S",
    help="Real seconds to a survey hour, if this machine can follow: 60 at first, then as last time.",
)
@click.option("--protocol", metavar="NAME", help="A new mesh's way of spreading.")
@json_option
def up(
    mesh: "LiveMesh", scenario: Path | None, hour_seconds: float | None, protocol: str | None, as_json: bool
) -> None:
    """Start a live mesh in the folder RUN, or resume the one there.

    Its motes are processes that keep running in the background until `frostline down`.

    For example: frostline up runs/live --scenario scenarios/small.toml
    """
    with status_line() as say:
        say("booting the motes")
        status = mesh.up(scenario, hour_seconds=hour_seconds, protocol=protocol)
    print_status(mesh, status, as_json)
