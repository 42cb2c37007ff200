"""`frostline reading`: ask whether a reading has sealed."""

from typing import TYPE_CHECKING

import click

from frostline.cli.live_mesh import follow_reading, mesh_argument, timeout_option, wait_option
from frostline.cli.options import json_option

if TYPE_CHECKING:
    from frostline.testbed.live import LiveMesh


@click.command()
@mesh_argument
@click.argument("reading_id", metavar="ID")
@wait_option
@timeout_option
@json_option
def reading(mesh: "LiveMesh", reading_id: str, wait: bool, timeout: float | None, as_json: bool) -> None:
    """Say whether a submitted reading is pending, sealed or expired.

    For example: frostline reading runs/live 7-000012-3f1c09a4e77 --timeout 60
    """
    follow_reading(mesh, reading_id, wait, timeout, as_json)
