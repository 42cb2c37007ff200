"""The protocols that `--protocol` can pick. They differ only in their rounds (rounds.py)."""

from collections.abc import Callable
from dataclasses import astuple, replace

from frostline.errors import UserError
from frostline.formats.survey import MoteConfig
from frostline.mote.pages.context import PAGES
from frostline.mote.pages.rounds import PageRounds
from frostline.mote.round.rounds import TreeRounds
from frostline.mote.rounds import RoundParts, Rounds
from frostline.mote.sizes import shape_of

DEFAULT_PROTOCOL = "guided"
PROTOCOLS: dict[str, Callable[[RoundParts], Rounds]] = {
    DEFAULT_PROTOCOL: TreeRounds,
    # It seals in about half the time. It is off because it costs up to twice the energy, and is later while
    # many motes reboot. Turn it on where readings must not wait, and links fade or relays die.
    # journal/pages-on-motes.md has the figures.
    PAGES: PageRounds,
}

_FROZEN = "ring", "gossip", "whole", "unmixed", "unpriced", "beacons"
_FROZEN_AT = "7a9c91f2"


def protocol_names() -> list[str]:
    return list(PROTOCOLS)


def check_protocol(protocol: str) -> None:
    if protocol in _FROZEN:
        raise UserError(
            f"the protocol {protocol!r} stored whole codewords, which motes no longer do; use "
            f"{DEFAULT_PROTOCOL!r}, or run it from commit {_FROZEN_AT} of the repository (rivals/README.md)"
        )
    if protocol not in PROTOCOLS:
        raise UserError(f"unknown --protocol {protocol!r}; use one of {', '.join(PROTOCOLS)}")


def with_shape(config: MoteConfig) -> MoteConfig:
    """The settings to provision a mote with, so that it need not search for the shape of a batch."""
    return replace(config, shape=astuple(shape_of(config)))
