"""The ways of spreading that `--protocol` can pick."""

from dataclasses import astuple, replace

from frostline.designs import Designs
from frostline.formats import limits
from frostline.formats.survey import MoteConfig
from frostline.mote.disseminate.base import Disseminator
from frostline.mote.disseminate.guided import Guided
from frostline.mote.disseminate.thin import Thin
from frostline.mote.store.room import Room

PROTOCOLS: Designs[type[Disseminator]] = Designs(
    "protocol",
    {"ring": Guided},
    rivals={
        "gossip": "gossip:Gossip",
        "whole": "ablations:Whole",
        "unmixed": "ablations:Unmixed",
        "unpriced": "ablations:Unpriced",
        "beacons": "ablations:BeaconsOnly",
    },
)
DEFAULT_PROTOCOL = limits.THIN
RING = "ring"  # whole codewords on the store of release 0.3.0
THIN = limits.THIN  # it has a store, a mote and a visit of its own (frostline.thin)


def protocol_names() -> list[str]:
    return [THIN, *PROTOCOLS]


def strategy_of(protocol: str) -> type[Disseminator]:
    return Thin if protocol == THIN else PROTOCOLS[protocol]


def room_of(config: MoteConfig) -> Room:
    """Of a mote with thin shares."""
    k, readings = config.stripe_readings_per_hour, Thin.shape(config).readings
    return Room(config.flash_bytes, config.window_s, k, readings, Thin.usual_bytes(config))


def longest_window_hours(config: MoteConfig, protocol: str) -> int:
    if protocol == THIN:
        return room_of(config).longest_window_hours()
    return PROTOCOLS[protocol].shape(config).longest_window_hours(config.stripe_readings_per_hour)


def with_shape(config: MoteConfig, protocol: str) -> MoteConfig:
    """The settings to provision a mote with, so that it need not search for the shape of a batch."""
    return replace(config, shape=astuple(strategy_of(protocol).shape(config)))
