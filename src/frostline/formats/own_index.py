"""A short form of the list of its own readings that a mote gives the drone, which already has most of them.

The full list has a *head*, or short description, for each reading. The drone names a range of serial numbers
(numbers.py) that it has. In the mote's reply, one item then stands for each *run* of sealed readings in that
range. The item has the first one's offset in the range and the count, in two bytes each, and then a CRC-32 of
the heads.
"""

from typing import Final

from frostline.coding.primitives import crc32
from frostline.formats.numbers import number_in

RUN_BYTES: Final = 8  # which no head has
NUMBERS_MAX: Final = 0xFFFF
_SALT_END: Final = 7  # in a reading


def number_of(cut: bytes) -> int:
    return number_in(int.from_bytes(cut[:_SALT_END], "big"))


class Run:
    """A run of sealed readings that the mote is collecting into one item. `position` is its last entry's."""

    def __init__(self, offset: int) -> None:
        self.offset = self.end = offset
        self.position = self._digest = 0

    def add(self, head: bytes, position: int) -> None:
        self.end, self.position, self._digest = self.end + 1, position, crc32(head, self._digest)

    def record(self) -> bytes:
        return ((self.offset << 16 | self.end - self.offset) << 32 | self._digest).to_bytes(RUN_BYTES, "big")


def heads_of(run: bytes, known: list[bytes]) -> list[bytes]:
    """Expand a run into the heads that it stands for, from those `known` to the drone.

    The result is empty if the checksum shows that the mote has other readings under those numbers.
    """
    offset, count = divmod(int.from_bytes(run[:4], "big"), 1 << 16)
    heads = known[offset : offset + count]
    return heads if len(heads) == count and crc32(b"".join(heads)) == int.from_bytes(run[4:], "big") else []
