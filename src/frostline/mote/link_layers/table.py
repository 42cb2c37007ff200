"""The link layers by name."""

from frostline.formats.survey import DIRECT
from frostline.mote.link.layer import LinkLayer
from frostline.mote.link_layers.csma import Csma
from frostline.mote.link_layers.polling.lpl import LowPowerListening
from frostline.mote.link_layers.polling.scp import ScheduledPolling
from frostline.mote.link_layers.preamble import LongPreamble
from frostline.mote.link_layers.rendezvous.layer import Rendezvous
from frostline.mote.link_layers.tsch.layer import Tsch

LINK_LAYERS: dict[str, type[LinkLayer]] = {
    DIRECT: LinkLayer,
    "rendezvous": Rendezvous,
    "csma": Csma,
    "preamble": LongPreamble,
    "tsch": Tsch,
    "scp": ScheduledPolling,
    "lpl": LowPowerListening,
}
DEFAULT_SLEEPING = "rendezvous"  # on the cc2420 radio
