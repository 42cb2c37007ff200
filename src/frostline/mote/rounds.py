"""What a mote lends to the round (pages/) that seals its readings."""

from collections.abc import Callable

from frostline.coding.primitives import Random
from frostline.formats.config import MoteConfig
from frostline.mote.batch_shape import BatchShape
from frostline.mote.events import Telemetry
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.roster import RosterStore
from frostline.mote.source import Source
from frostline.mote.state import State
from frostline.mote.time.timers import Timers


class RoundParts:
    """What a mote lends to its rounds."""

    def __init__(
        self,
        config: MoteConfig,
        shape: BatchShape,
        rng: Random,
        timers: Timers,
        radio: Transceiver,
        state: State,
        roster: RosterStore,
        source: Source,
        telemetry: Telemetry,
        note_version: Callable[[int, int], None],
        on_missed: Callable[[], None],
        say_hello: Callable[[int], None],
        give_up_id: Callable[[int], None],
    ) -> None:
        self.config = config
        self.shape = shape
        self.rng = rng
        self.timers = timers
        self.radio = radio
        self.state = state
        self.roster = roster
        self.source = source
        self.telemetry = telemetry
        self.note_version = note_version  # that neighbour has a roster of that version
        self.on_missed = on_missed  # the mote may lack a page that its neighbours have
        self.say_hello = say_hello  # so many times
        self.give_up_id = give_up_id  # that page has shown another device to have it
