"""`frostline fault`: strike a live mesh."""

from typing import TYPE_CHECKING, Any, get_args

import click

from frostline.cli.live_mesh import describe_fault, mesh_argument
from frostline.cli.options import json_option, print_json
from frostline.errors import UserError
from frostline.testbed.scenario.resolved import FaultKind

if TYPE_CHECKING:
    from frostline.testbed.live import LiveMesh


def _parse_motes(_context: click.Context, _option: click.Parameter, text: str | None) -> list[int] | None:
    try:
        return None if text is None else [int(mote) for mote in text.replace(",", " ").split()]
    except ValueError as error:
        raise UserError(f"--motes is {text!r:.40}; give ids, as in 3,17") from error


@click.command()
@mesh_argument
@click.argument("kind", type=click.Choice(get_args(FaultKind)), metavar="KIND")
@click.option("--motes", metavar="ID,ID,...", callback=_parse_motes, help="Hit these motes.")
@click.option("--fraction", type=float, metavar="F", help="Hit this share of all motes, at random.")
@click.option("--disc", type=float, nargs=3, metavar="X Y F", help="Hit this share, nearest to the point.")
@click.option("--all", "everyone", is_flag=True, help="Hit every mote.")
@click.option("--for", "for_hours", type=float, metavar="H", help="How many survey hours it lasts.")
@click.option("--to", type=float, metavar="H", help="rollback: the snapshot's hour. By default, the last.")
@click.option("--bits", type=int, metavar="N", help="corrupt: how many bits flip.")
@click.option("--loss", type=float, metavar="P", help="loss: the chance that a frame is lost.")
@click.option(
    "--chance",
    type=float,
    metavar="P",
    help="echo: the chance that a frame is repeated. fade: the share of the time that a link is dead.",
)
@click.option("--minutes", type=float, metavar="M", help="fade: how long a dead spell lasts, on average.")
@click.option("--delay", type=float, metavar="H", help="echo: at most this much later.")
@click.option("--hours", type=float, metavar="H", help="skew: how far the clock jumps, either way.")
@json_option
def fault(mesh: "LiveMesh", kind: FaultKind, everyone: bool, as_json: bool, **options: Any) -> None:
    """Strike some motes of a live mesh with a fault, now.

    KIND is destroy, corrupt or skew; or, with --for, crash, freeze, wipe, rollback, partition, loss, fade
    or echo.

    For example, a landslide: frostline fault runs/live destroy --disc 0 0 0.25
    """
    given = {key: value for key, value in options.items() if value is not None}
    if everyone + len(given.keys() & {"motes", "fraction", "disc"}) != 1:
        raise UserError("say who is hit with one of --motes, --fraction, --disc and --all")
    struck = mesh.inject(kind, **given)
    if as_json:
        print_json(struck)
    else:
        click.echo(describe_fault(struck))
