"""What the commands that play a scenario have in common: their arguments and a summary."""

from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import click

from frostline.cli.options import print_json
from frostline.errors import UserError

_Command = TypeVar("_Command", bound=Callable[..., None])


def _check_hours(_context: click.Context, _option: click.Parameter, hours: float | None) -> float | None:
    if hours is not None and not hours > 0:
        raise UserError(f"--hours is {hours:g}; make it a number above 0")
    return hours


def _pick_protocol(_context: click.Context, _option: click.Parameter, name: str | None) -> str:
    from frostline.mote import protocols

    if name is not None and name not in protocols.PROTOCOLS:
        raise UserError(f"unknown --protocol {name!r}; use one of {', '.join(protocols.PROTOCOLS)}")
    return name or protocols.DEFAULT_PROTOCOL


hours_option = click.option(
    "--hours", type=float, metavar="H", callback=_check_hours, help="Stop at this hour."
)
protocol_option = click.option(
    "--protocol",
    metavar="NAME",
    callback=_pick_protocol,
    help="The way of spreading, such as guided or gossip.",
)
pcap_option = click.option(
    "--pcap",
    type=click.Path(path_type=Path),
    metavar="FILE",
    help="Capture every frame sent as IEEE 802.15.4, with a Wireshark dissector in FILE.lua.",
)


def scenario_arguments(command: _Command) -> _Command:
    """Gives a command `scenario`, `out`, `protocol` and `hours`."""
    path = click.Path(path_type=Path)
    out_option = click.option(
        "--out", type=path, metavar="RUN", required=True, help="A new folder for the run."
    )
    return click.argument("scenario", type=path)(out_option(protocol_option(hours_option(command))))


def print_summary(run: Path, as_json: bool = False) -> None:
    from frostline.record.figures import figures_of

    if as_json:
        print_json(figures_of(run))
    else:
        click.echo("\n".join([f"run: {run}", *figures_of(run).lines()]))
