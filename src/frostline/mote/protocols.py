"""The ways of spreading that `--protocol` can pick."""

from dataclasses import astuple, replace

from frostline.designs import Designs
from frostline.formats.survey import MoteConfig
from frostline.mote.disseminate.base import Disseminator
from frostline.mote.disseminate.guided import Guided

PROTOCOLS: Designs[type[Disseminator]] = Designs(
    "protocol",
    {"guided": Guided},
    rivals={
        "gossip": "gossip:Gossip",
        "whole": "ablations:Whole",
        "unmixed": "ablations:Unmixed",
        "unpriced": "ablations:Unpriced",
        "beacons": "ablations:BeaconsOnly",
    },
)
DEFAULT_PROTOCOL = "guided"


def with_shape(config: MoteConfig, protocol: str) -> MoteConfig:
    """The settings to provision a mote with, so that it need not search for the shape of a batch."""
    return replace(config, shape=astuple(PROTOCOLS[protocol].shape(config)))
