"""The interfaces between a mote and its *host*, the program that gives it a radio, a flash and a clock.

The host calls one of `MoteProtocol`'s methods with the mote's own clock. It then broadcasts and clears
`outbox`, passes on and clears `notices` for the sensor, and calls `handle_timer` once that clock reaches
`wake_at_s`. It may also take `events`, in which the mote says what it did and why.

A reading is *held* once a quorum of other motes have stored it unsealed, and *fetched* once the drone has
archived it. For a radio that sleeps, an *order* says what to send or listen for, and when.
"""

from collections import deque
from collections.abc import Callable, Iterable
from typing import Literal, NamedTuple, Protocol

from frostline.coding.primitives import Random
from frostline.formats.config import MoteConfig
from frostline.formats.named import named
from frostline.mote.events import MoteEvent
from frostline.mote.link.orders import Order, Result


class Flash(Protocol):
    """NOR flash: erasing sets a block to 0xFF, programming only clears bits, and neither is safe from a
    power cut until `sync` returns. Any call that writes may raise `OSError` if the device fails."""

    def read(self, offset: int, size: int) -> bytes: ...
    def program(self, offset: int, data: bytes) -> None: ...
    def erase(self, block: int) -> None: ...
    def sync(self) -> None: ...


class BadBlock(OSError):
    """The error for one block of flash that cannot be read or written, while others can.

    It is defined here because mypyc cannot compile it.
    """


class Refused(Exception):
    """The mote did not take a reading. The message says why."""


@named("reading state")
class ReadingEvent(NamedTuple):
    """A notice to the sensor that a reading is sealed, held or fetched. The same notice may come again.

    A held or fetched reading is still pending. The mote may have erased a held reading, and then knows only
    its serial number. `reading` is then a range of such numbers (`range_name` in formats/numbers.py), and the
    notice is for each held reading in it.
    """

    reading: str
    state: Literal["sealed", "held", "fetched"]


class MoteProtocol(Protocol):
    """A mote as its host sees it. No call does any I/O but through the `Flash` that the mote was given."""

    outbox: list[bytes]
    notices: list[ReadingEvent]
    events: deque[MoteEvent]
    wake_at_s: float

    def receive_frame(self, sender: int, frame: bytes, clock_s: float) -> None:
        """Take a frame from the radio. Bad bytes are ignored."""

    def handle_timer(self, clock_s: float) -> None:
        """Do what is due. Calling early is harmless."""

    def submit_reading(self, payload: bytes, clock_s: float) -> str:
        """Take a reading from the sensor and return its id once it is on flash, or raise `Refused`."""

    def submit_urgent_reading(self, payload: bytes, clock_s: float) -> str:
        """As `submit_reading`, for a reading that the sensor has marked as urgent."""

    def handle_request(self, request: bytes, clock_s: float) -> Iterable[bytes]:
        """Answer a frame from the drone (formats/call.py and visit.py) with the frames of the reply, if any.

        Each frame is made as it is taken, and the host must take them all before it calls anything else.
        """


class SleepingMote(MoteProtocol, Protocol):
    """A mote on a radio that sleeps. Its `outbox` stays empty, and no frame comes by `receive_frame`."""

    def take_order(self) -> Order | None:
        """A new order for the radio, if the last call left one (mote/link/orders.py)."""

    def handle_radio(self, result: Result, clock_s: float) -> None:
        """Handle the `result` of the order that the radio has just carried out."""


# The randomness must never repeat from one boot to the next, since seals depend on fresh join nonces.
# The last two arguments are the clock at boot and the protocol's name.
MoteFactory = Callable[[MoteConfig, Flash, Random, float, str], MoteProtocol]
