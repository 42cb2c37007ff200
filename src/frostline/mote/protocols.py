"""The ways of spreading that `--protocol` can pick."""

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
