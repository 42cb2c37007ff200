"""The link layers by name."""

from frostline.designs import Designs
from frostline.formats.limits import DIRECT
from frostline.mote.link.layer import LinkLayer
from frostline.mote.link_layers.csl.layer import Csl

LINK_LAYERS: Designs[type[LinkLayer]] = Designs(
    "link layer",
    {DIRECT: LinkLayer, "csl": Csl},
    rivals={
        "csl-mesh": "mesh_time.layer:MeshTimeLink",
        "csma": "csma:Csma",
        "preamble": "preamble:LongPreamble",
        "tsch": "tsch.layer:Tsch",
        "lpl": "polling.lpl:LowPowerListening",
        "lpl-timed": "timed.lpl:TimedLowPowerListening",
        "tsch-timed": "timed.tsch:TimedTsch",
    },
    frozen={"rendezvous": "f03ac1ce", "scp": "f03ac1ce"},
)
DEFAULT_SLEEPING = "csl"  # on the cc2420 and on the board
