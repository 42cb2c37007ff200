"""What a mote and its surroundings hand each other.

Whoever hosts a mote calls one of `Core`'s methods with the mote's own clock, then broadcasts and clears
`outbox`, passes on and clears `notices`, and calls `wake` once that clock reaches `wake_at_s`.
"""

from collections.abc import Callable, Iterable
from random import Random
from typing import Literal, NamedTuple, Protocol

from frostline.formats.survey import Rom


class Flash(Protocol):
    """NOR flash: erasing sets a block to 0xFF, programming only clears bits, and neither is safe from a
    power cut until `sync` returns. Any call that writes may raise `OSError` if the device fails."""

    def read(self, offset: int, size: int) -> bytes: ...
    def program(self, offset: int, data: bytes) -> None: ...
    def erase(self, block: int) -> None: ...
    def sync(self) -> None: ...


class Refused(Exception):
    """The mote did not take a reading. The message says why."""


class Notice(NamedTuple):
    """A reading's final state, for its sensor. It may be given again after a reboot."""

    reading: str
    state: Literal["sealed", "expired"]


class Core(Protocol):
    outbox: list[bytes]
    notices: list[Notice]
    wake_at_s: float

    def hear(self, sender: int, frame: bytes, clock_s: float) -> None:
        """Take a frame from the radio. Bad bytes are ignored."""

    def wake(self, clock_s: float) -> None:
        """Do what is due. Calling early is harmless."""

    def offer(self, payload: bytes, clock_s: float) -> str:
        """Take a reading from the sensor and return its id once it is on flash, or raise `Refused`."""

    def serve(self, request: bytes, clock_s: float) -> Iterable[bytes]:
        """The frames that answer one from the drone (formats/visit.py), and none if it is not authentic.
        Each is made as it is taken, and the host takes them all before it calls anything else."""


MoteFactory = Callable[[Rom, Flash, Random, float, str], Core]  # the clock at boot, and the protocol's name
