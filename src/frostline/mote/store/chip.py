"""The flash as 64 *segments*, whatever its size, and the header that says whose each block is.

A block begins with the format's stamp, and has its header at both ends of its entries. Each call to the chip
is tried several times, since most work takes many calls and a flaky chip would be taken for a dead one.
"""

from collections.abc import Callable
from struct import pack, unpack
from typing import TYPE_CHECKING

from frostline.coding.primitives import crc32
from frostline.formats.limits import BLOCK_BYTES, FORMAT
from frostline.mote.store import entry

if TYPE_CHECKING:
    from frostline.mote.ports import Flash

SEGMENTS = 64
_STAMP_BYTES = 4 + entry.OVERHEAD_BYTES
_HEADER = ">BI4sII"
_HEADER_BYTES = 17 + entry.OVERHEAD_BYTES
ROOM_START = _STAMP_BYTES + _HEADER_BYTES
ROOM_END = BLOCK_BYTES - _HEADER_BYTES
_HEADER_OFFSETS = (_STAMP_BYTES, ROOM_END)
_TRIES = 10
_READ_TRIES = 32  # a visit takes thousands of reads, and one that is given up hides the rest of its block
_BLOCKS_MAX = 1 << 27  # half of what a position's five bytes can tell
_STAMP_S_MAX = (1 << 30) - 1  # 34 years


class Header:
    def __init__(self, stream: int, block: int, link: bytes, stamp_s: int, note: int) -> None:
        self.stream = stream
        self.block = block  # its number in that stream
        self.link = link  # the checksum of the last entry of the block before
        self.stamp_s = stamp_s  # the mote's monotonic time, as it was opened
        self.note = note  # whatever its stream wanted kept then
        self.has_successor = False  # its flag: a later block of the stream has been opened

    def pack(self) -> bytes:
        return pack(_HEADER, self.stream, self.block, self.link, self.stamp_s, self.note)

    def is_plausible(self) -> bool:
        """No mote gets so far, and to count on from there would overflow."""
        return self.block < _BLOCKS_MAX and self.stamp_s < _STAMP_S_MAX

    def checksum(self) -> bytes:
        """What the next block links to, if this one has no entry."""
        return crc32(self.pack()).to_bytes(entry.CHECK_BYTES, "little")


def _seed_at(address: int) -> int:
    return crc32(address.to_bytes(8, "big"))


class Chip:
    """Its calls raise `OSError` once every try has failed. `on_failure` is told of each try that does."""

    def __init__(self, flash: "Flash", flash_bytes: int, on_failure: Callable[[str], None]) -> None:
        self.blocks_each = flash_bytes // BLOCK_BYTES // SEGMENTS  # in a segment
        self.free: list[int] = []  # the places of segments, longest free first, which spreads the wear
        self.failures = 0  # calls that were given up
        self.is_damaged = False  # a reader has missed a block, or an entry that had been flagged
        self._flash = flash
        self._on_failure = on_failure
        self._is_blank = bytearray(SEGMENTS)  # by place: this boot has erased it

    def address_of(self, place: int, block: int) -> int:
        return (place * self.blocks_each + block % self.blocks_each) * BLOCK_BYTES

    def read(self, address: int, size: int) -> bytes:
        tries = 1
        while True:
            try:
                return self._flash.read(address, size)
            except OSError:
                if self._gives_up("read", tries):
                    raise
            tries += 1

    def write(self, address: int, data: bytes) -> None:
        """It is durable when this returns. To program the same bytes again does no harm."""
        self._change("program", lambda: self._flash.program(address, data))

    def _change(self, operation: str, change: Callable[[], None]) -> None:
        tries = 1
        while True:
            try:
                change()
                self._flash.sync()
                return
            except OSError:
                if self._gives_up(operation, tries):
                    raise
            tries += 1

    def _gives_up(self, operation: str, tries: int) -> bool:
        self._on_failure(operation)
        most = _READ_TRIES if operation == "read" else _TRIES
        self.failures += tries // most
        return tries == most

    def written_end(self, start: int, end: int) -> int:
        """The address after the last byte between these two that is not blank, or `start`."""
        while end > start:
            size = min(end - start, entry.ENTRY_BYTES_MAX)
            end -= size
            written = len(self.read(end, size).rstrip(b"\xff"))
            if written:
                return end + written
        return start

    # Blocks

    def format_at(self, address: int) -> int:
        """Of a block of any release, or 0."""
        stamp = entry.unpack(self.read(address, _STAMP_BYTES), _seed_at(address))
        return stamp[0] + 1 if stamp else 0

    def header_at(self, address: int) -> Header | None:
        for offset in _HEADER_OFFSETS:
            data = self.read(address + offset, _HEADER_BYTES)
            record = entry.unpack(data, _seed_at(address + offset))
            if not record and data[1] != 0xFF:
                record = entry.mend(data, _seed_at(address + offset))
            if record and len(record) + entry.OVERHEAD_BYTES == _HEADER_BYTES:
                header = Header(*unpack(_HEADER, record))
                header.has_successor = entry.is_set(data[0])
                return header
        return None

    def header_in(self, place: int) -> Header | None:
        """Of the first block that has one, among a few. So a segment outlasts the loss of its first."""
        each = self.blocks_each
        for block in sorted({0, 1 % each, each // 2, each - 1}):
            header = self.header_at(self.address_of(place, block))
            if header and header.block % each == block and header.is_plausible():
                return header
        return None

    def open_block(self, address: int, header: Header) -> None:
        if self.written_end(address, address + BLOCK_BYTES) > address:
            self._erase(address)
        # Every release looks here for the format, and refuses a flash of a later one than its own.
        stamp = entry.pack(bytes((FORMAT - 1, 0, 0, 0)), _seed_at(address))
        first, second = [entry.pack(header.pack(), _seed_at(address + at)) for at in _HEADER_OFFSETS]
        self.write(address + 1, stamp + b"\xff" + first)
        self.write(address + ROOM_END + 1, second)

    def note_successor(self, address: int) -> None:
        self.write(address + _STAMP_BYTES, entry.FLAG_SET)

    def _erase(self, address: int) -> None:
        self._change("erase", lambda: self._flash.erase(address // BLOCK_BYTES))

    # Segments

    def prepare(self) -> int:
        """The place of a blank segment, which stays free until it is taken."""
        if not self.free:
            raise OSError("the flash is full")
        if not self._is_blank[self.free[0]]:
            self._blank(self.free[0])
        self._is_blank[self.free[0]] = 0
        return self.free[0]

    def release(self, place: int) -> None:
        """It is free even if this raises."""
        self.free.append(place)
        self._blank(place)
        self._is_blank[place] = 1

    def _blank(self, place: int) -> None:
        """The first block goes last, so that what a power cut leaves is still the start of its segment."""
        for block in range(self.blocks_each - 1, -1, -1):
            address = self.address_of(place, block)
            if self.written_end(address, address + BLOCK_BYTES) > address:
                self._erase(address)
