"""`frostline snapshot`: keep a live mesh's flash, for a rollback."""

from typing import TYPE_CHECKING

import click

from frostline.cli.live_mesh import mesh_argument
from frostline.cli.options import json_option, print_json

if TYPE_CHECKING:
    from frostline.testbed.live import LiveMesh


@click.command()
@mesh_argument
@json_option
def snapshot(mesh: "LiveMesh", as_json: bool) -> None:
    """Copy a live mesh's flash, so that a later fault can roll motes back to it.

    For example: frostline snapshot runs/live
    """
    hour = mesh.snapshot()
    if as_json:
        print_json({"hour": hour})
    else:
        click.echo(f"motes can now be rolled back --to {hour:.3f}")
