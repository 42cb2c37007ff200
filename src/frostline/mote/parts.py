"""The parts of a mote that outlive a round, in one handful."""

from dataclasses import dataclass
from random import Random

from frostline.formats.survey import MoteConfig
from frostline.mote.batch_shape import BatchShape
from frostline.mote.link.budget import Transceiver
from frostline.mote.link.neighbours import NeighbourTable
from frostline.mote.link.rtt import RttEstimator
from frostline.mote.repair.freshness import Freshness
from frostline.mote.source import Source
from frostline.mote.storage.store import (
    Store,
)
from frostline.mote.time.clock import Clock
from frostline.mote.time.timers import Timers


@dataclass(frozen=True, slots=True)
class Parts:
    config: MoteConfig
    shape: BatchShape
    rng: Random
    clock: Clock
    timers: Timers
    tempo: RttEstimator
    radio: Transceiver
    neighbours: NeighbourTable
    store: Store
    freshness: Freshness
    source: Source
