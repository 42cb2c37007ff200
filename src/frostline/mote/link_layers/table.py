"""The link layers by name."""

from frostline.designs import Designs
from frostline.formats.limits import DIRECT
from frostline.mote.link.layer import LinkLayer
from frostline.mote.link_layers.round_link import RoundLink

LINK_LAYERS: Designs[type[LinkLayer]] = Designs(
    "link layer",
    {DIRECT: LinkLayer, "csl": RoundLink},
    rivals={
        "csl-mesh": "mesh_time.layer:MeshTimeLink",
        "rendezvous": "rendezvous.layer:Rendezvous",
        "csma": "csma:Csma",
        "preamble": "preamble:LongPreamble",
        "tsch": "tsch.layer:Tsch",
        "scp": "polling.scp:ScheduledPolling",
        "lpl": "polling.lpl:LowPowerListening",
        "lpl-timed": "timed.lpl:TimedLowPowerListening",
        "tsch-timed": "timed.tsch:TimedTsch",
    },
)
DEFAULT_SLEEPING = "csl"  # on the cc2420 and on the board
