"""The names of the protocols that a survey may use, and of retired ones that earlier surveys may name."""

from dataclasses import astuple, replace

from frostline.errors import UserError
from frostline.formats.survey import MoteConfig
from frostline.mote.round_table import DEFAULT_PROTOCOL as DEFAULT_PROTOCOL
from frostline.mote.round_table import RIVAL_ROUNDS, ROUNDS
from frostline.mote.sizes import shape_of

_FROZEN = "ring", "gossip", "whole", "unmixed", "unpriced", "beacons"
_FROZEN_AT = "7a9c91f2"


def protocol_names() -> list[str]:
    """The names of the protocols that a survey may use."""
    return list(ROUNDS)


def is_a_round(protocol: str) -> bool:
    """Whether `protocol` is run by Frostline's own mote, as its default round or as an alternative to that.

    The other systems in benchmarks/ have motes of their own.
    """
    return protocol in ROUNDS or protocol in RIVAL_ROUNDS.rivals


def check_protocol(protocol: str) -> None:
    if protocol in _FROZEN:
        raise UserError(
            f"the protocol {protocol!r} stored whole codewords, which motes no longer do; use "
            f"{DEFAULT_PROTOCOL!r}, or run it from commit {_FROZEN_AT} of the repository (rivals/README.md)"
        )
    if protocol not in ROUNDS and protocol not in RIVAL_ROUNDS:
        raise UserError(f"unknown --protocol {protocol!r}; use {' or '.join(ROUNDS)}")


def with_shape(config: MoteConfig) -> MoteConfig:
    """The mote's settings with the size of its batches of readings filled in, so that it need not search for
    that.
    """
    return replace(config, shape=astuple(shape_of(config)))
