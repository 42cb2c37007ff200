"""`frostline submit`: be a mote's sensor."""

import os
from typing import TYPE_CHECKING

import click

from frostline.cli.live_mesh import follow_reading, mesh_argument, timeout_option, wait_option
from frostline.cli.options import json_option
from frostline.errors import UserError

if TYPE_CHECKING:
    from frostline.testbed.live import LiveMesh


@click.command()
@mesh_argument
@click.argument("mote", type=int)
@click.argument("payload")
@click.option("--hex", "in_hex", is_flag=True, help="PAYLOAD is hex digits, not text.")
@wait_option
@timeout_option
@json_option
def submit(
    mesh: "LiveMesh", mote: int, payload: str, in_hex: bool, wait: bool, timeout: float | None, as_json: bool
) -> None:
    """Give a reading to a mote of a live mesh, and print its id.

    Zeros fill PAYLOAD up to 64 bytes. Exits 1 if the mote does not accept it.

    For example: frostline submit runs/live 7 "frost at 0.4 m" --wait
    """
    from frostline.testbed.live import NotAccepted

    try:
        raw = bytes.fromhex(payload) if in_hex else os.fsencode(payload)
    except ValueError as error:
        raise UserError("the payload is not hex; give two digits a byte, or leave --hex out") from error
    try:
        reading = mesh.submit(mote, raw)
    except NotAccepted as error:
        raise click.ClickException(f"{error}; try again later, or another mote") from error
    follow_reading(mesh, reading.id, wait, timeout, as_json)
