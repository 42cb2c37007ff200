"""The seam between a mote and the protocol that seals its readings. protocols.py lists those.

Every protocol has the same store, source, refill and visit.
"""

from collections.abc import Callable

from frostline.coding.primitives import Random
from frostline.formats.config import MoteConfig
from frostline.formats.frames import Message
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


class Rounds:
    """All that a mote asks of them. A subclass is made from `RoundParts`."""

    def is_in_round(self) -> bool:
        """Whether the mote has been in one since its boot."""
        return False

    def last_vote(self) -> int:
        """The nonce of the last round in which this boot has voted, or 0."""
        return 0

    def resume(self) -> bool:
        """Before the link layer starts. Return whether a hint spares the mote a search for the mesh."""
        return False

    def start(self, has_resumed: bool) -> None:
        """After the link layer has started."""

    def take_frame(self, sender: int, frame: bytes) -> bool | None:
        """The first look at each frame. Return whether it held a message, or None to leave it to the mote."""
        return None

    def receive(self, sender: int, message: Message) -> None:
        """An authentic message that is for no other part of the mote. It may raise `OSError`."""

    def note_hello(self, sender: int) -> None:
        """That neighbour has said one."""

    def expect(self, mote: int) -> None:
        """Make sure that this neighbour hears of the next round."""

    def ask(self) -> None:
        """The mote may have lost track of the rounds."""

    def on_clock_gap(self) -> None:
        """Whatever the mote was waiting for may be long past."""

    def on_key_change(self) -> None:
        """What it has heard under the old key may be forged."""

    def tend(self) -> None:
        """At each heartbeat, while the flash works."""
