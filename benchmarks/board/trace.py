"""The life of one mote, as the calls that its host made. A mote given the same calls does the same again."""

import marshal
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from io import BytesIO
from typing import Any
from zlib import crc32

from frostline.formats.survey import Survey
from frostline.mote.link.orders import Order, Send

Call = tuple[str, tuple[Any, ...], float]  # the method, its arguments in plain values, and the clock


@dataclass
class Trace:
    """The calls are packed, since all motes must be recorded before it is known which was busiest."""

    survey: Survey
    mote: int
    rng_state: Any
    boot_clock_s: float
    packed_calls: bytearray = field(default_factory=bytearray)

    def add(self, call: Call) -> None:
        self.packed_calls += marshal.dumps(call)

    def calls(self) -> Iterator[Call]:
        """Each is made as it is taken, so that a frame which the mote keeps counts towards its heap."""
        return _unpacked(BytesIO(self.packed_calls), len(self.packed_calls))


def _unpacked(file: BytesIO, size: int) -> Iterator[Call]:
    while file.tell() < size:
        yield marshal.load(file)


@dataclass
class Sent:
    """The count and the checksum of a mote's frames, by which a replay is known to be true."""

    frames: int = 0
    checksum: int = 0

    def add(self, frames: Iterable[bytes]) -> None:
        for frame in frames:
            self.frames += 1
            self.checksum = crc32(frame, self.checksum)

    def add_order(self, order: Order | None) -> None:
        if isinstance(order, Send):
            self.add(order.frames)
