"""The ways of spreading that `--protocol` can pick."""

from dataclasses import astuple, replace

from frostline.formats.survey import MoteConfig
from frostline.mote.disseminate.ablations import BeaconsOnly, Unmixed, Unpriced, Whole
from frostline.mote.disseminate.base import Disseminator
from frostline.mote.disseminate.gossip import Gossip
from frostline.mote.disseminate.guided import Guided

PROTOCOLS: dict[str, type[Disseminator]] = {
    "guided": Guided,
    "gossip": Gossip,
    "whole": Whole,
    "unmixed": Unmixed,
    "unpriced": Unpriced,
    "beacons": BeaconsOnly,
}
DEFAULT_PROTOCOL = "guided"


def with_shape(config: MoteConfig, protocol: str) -> MoteConfig:
    """The settings to provision a mote with, so that it need not search for the shape of a batch."""
    return replace(config, shape=astuple(PROTOCOLS[protocol].choose_shape(config)))
