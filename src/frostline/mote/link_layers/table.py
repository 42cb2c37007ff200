"""The link layers by name."""

from frostline.formats.survey import DIRECT
from frostline.mote.link.layer import LinkLayer
from frostline.mote.link_layers.csma import Csma
from frostline.mote.link_layers.preamble import LongPreamble
from frostline.mote.link_layers.rendezvous.layer import Rendezvous
from frostline.mote.link_layers.scp.layer import ScheduledPolling

LINK_LAYERS: dict[str, type[LinkLayer]] = {
    DIRECT: LinkLayer,
    "rendezvous": Rendezvous,
    "csma": Csma,
    "preamble": LongPreamble,
    "scp": ScheduledPolling,
}
DEFAULT_SLEEPING = "rendezvous"  # on the cc2420 radio
