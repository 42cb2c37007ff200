"""The interface between a mote and its round, which spreads and seals readings. See round_table.py too.

A mote calls its round only through `Round`, and a round uses its mote only through `RoundParts`. The drone,
the flash and the link layers work with any round that keeps to these rules:

- It stores shares with `state.pages.add_share`, in the format of formats/share.py.
- A mote votes for pages in the order in which they were closed. The drone's verdicts rest on that
  (pages/order.py).
- It calls `source.seal` only on the evidence that docs/seal.md describes.
- Its frames begin with bytes that formats/frames.py does not use. Those of formats/hops.py will do, and a
  link layer that sleeps hands a burst of their cars over whole, in `LinkLayer.train`.

A round may also subclass the default one. The methods that begin with `_new_` then make its own parts, and
a forecast and a report each have an `annex` for what else it has to say.

`frostline torture --aimed` knows only the default round's messages. All other commands play any round.
"""

from collections.abc import Callable

from frostline.coding.primitives import Random
from frostline.formats.config import MoteConfig
from frostline.formats.limits import HOUR_S
from frostline.mote.batch_shape import BatchShape
from frostline.mote.events import Telemetry
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.roster import RosterStore
from frostline.mote.source import Source
from frostline.mote.state import State
from frostline.mote.time.timers import Timers


class RoundParts:
    """The parts of a mote that its round may use, such as its radio, timers, flash and readings."""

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


class Round:
    """One mote's part in all the rounds of one boot. This base class does nothing, so nothing seals."""

    def __init__(self, parts: RoundParts) -> None:
        """Set the round up. It may read the flash, but must send nothing before `start`."""

    @staticmethod
    def period_s(config: MoteConfig, shape: BatchShape) -> int:
        """The usual seconds from one round to the next. The store uses it to reserve room for each page's
        overhead.
        """
        return HOUR_S

    def resume(self) -> bool:
        """Restore the round's timing from before the boot, and return whether that worked.

        The link layer has not started yet, so nothing may be sent.
        """
        return False

    def start(self, has_resumed: bool) -> None:
        """Start taking part in rounds, once the mote has booted. `has_resumed` is what `resume` returned."""

    def take_frame(self, sender: int, frame: bytes) -> bool | None:
        """Handle a frame. Return None if it is not for the round, or else whether it held a whole message."""
        return None

    def note_reading(self, is_urgent: bool) -> None:
        """Note that the mote has accepted a reading from its sensor."""

    def note_hello(self, sender: int) -> None:
        """Note that the neighbour `sender` has said hello."""

    def tend(self) -> None:
        """Do the round's periodic upkeep. The mote calls this regularly, while its flash works."""

    def on_clock_gap(self) -> None:
        """React to a jump of the mote's clock, or to a pause of the mote."""

    def on_key_change(self) -> None:
        """React to a change of the mesh key. Whatever was heard under the old key may be forged."""

    def resize(self, config: MoteConfig) -> None:
        """Adopt the rate, record length or window that the drone has raised. Other motes may not have them
        yet.
        """

    def is_in_round(self) -> bool:
        """Whether a round is under way here, for the daemon's status."""
        return False

    def last_vote(self) -> int:
        """The number of the last page that the mote has voted for. Only the simulator's monitor reads it."""
        return 0

    def held_bytes(self) -> int:
        """The bytes of RAM that the round's messages and pages now take, which count towards the mote's 64
        KB.
        """
        return 0
