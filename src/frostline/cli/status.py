"""`frostline status`: how a live mesh is doing."""

import sys
from typing import TYPE_CHECKING

import click

from frostline.cli.live_mesh import mesh_argument, print_status
from frostline.cli.options import json_option

if TYPE_CHECKING:
    from frostline.testbed.live import LiveMesh

DOWN = 1


@click.command()
@mesh_argument
@json_option
def status(mesh: "LiveMesh", as_json: bool) -> None:
    """Show a live mesh's time, motes, readings and faults. Exits 1 if it is down.

    For example: frostline status runs/live
    """
    found = mesh.status()
    print_status(mesh, found, as_json)
    if not found.running:
        sys.exit(DOWN)
