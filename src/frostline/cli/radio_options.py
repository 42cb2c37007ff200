"""The options that choose a simulated radio."""

from collections.abc import Callable

import click

from frostline.errors import UserError


def _check_link_layer(_context: click.Context, _option: click.Parameter, name: str | None) -> str | None:
    from frostline.mote.link_layers.table import LINK_LAYERS

    if name is not None and name not in LINK_LAYERS:
        raise UserError(f"unknown --link-layer {name!r}; use one of {', '.join(LINK_LAYERS)}")
    return name


def radio_options(command: Callable[..., None]) -> Callable[..., None]:
    """Gives a command `radio` and `link_layer`."""
    radio_option = click.option(
        "--radio",
        type=click.Choice(["ideal", "cc2420", "board"]),
        help="Overrides the scenario's radio model.",
    )
    link_layer_option = click.option(
        "--link-layer",
        metavar="NAME",
        callback=_check_link_layer,
        help="Another link layer for the cc2420 radio than the default, such as lpl. Needs a checkout.",
    )
    return radio_option(link_layer_option(command))
