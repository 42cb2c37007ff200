"""`frostline down`: stop a live mesh."""

from typing import TYPE_CHECKING

import click

from frostline.cli.live_mesh import mesh_argument, print_status
from frostline.cli.options import json_option
from frostline.cli.progress import status_line

if TYPE_CHECKING:
    from frostline.testbed.live import LiveMesh


@click.command()
@mesh_argument
@json_option
def down(mesh: "LiveMesh", as_json: bool) -> None:
    """Stop a live mesh, and leave a run that can be checked or resumed.

    For example: frostline down runs/live && frostline check runs/live
    """
    with status_line() as say:
        say("stopping the motes")
        status = mesh.down()
    print_status(mesh, status, as_json)
