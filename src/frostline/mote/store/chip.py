"""The flash chip, divided into 64 *segments* whatever its size. Each segment belongs to one log (*stream*).

A segment has one or more *blocks*. A block begins with the format's stamp, and has a *header*, which names
its stream, at both ends of its *entries*. One stream has the *registers*, which are small values such as
keys.

Each call to the chip is tried several times, since most work takes many calls and a flaky chip would be taken
for a dead one. A block that fails while others work is *bad*. It is skipped, and costs only what it holds. A
segment that takes no writes is *worn*.

A read can also be wrong with no error. So nothing is taken for blank without a *probe*, which clears some
bits of a byte that no format uses and sees them cleared in the same read.
"""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from struct import pack, unpack
from typing import TypeVar

from frostline.coding.primitives import crc32
from frostline.formats.limits import BLOCK_BYTES, FORMAT
from frostline.mote.ports import BadBlock, Flash
from frostline.mote.retry import succeeds
from frostline.mote.store import entry

SEGMENTS = 64
_STAMP_BYTES = 4 + entry.OVERHEAD_BYTES
_HEADER = ">BI4sII"
_HEADER_BYTES = 17 + entry.OVERHEAD_BYTES
ROOM_START = _STAMP_BYTES + _HEADER_BYTES
ROOM_END = BLOCK_BYTES - _HEADER_BYTES
_HEADER_OFFSETS = [_STAMP_BYTES, ROOM_END]
_TRIES = 10
_READ_TRIES = 32  # a visit takes thousands of reads
_PROBES = 4  # of other blocks, which must all work at once. A flaky chip seldom passes
_PROBE_STRIDE = 29  # segments. Neighbours wear together, and this has no factor in common with 63
_BAD_BLOCKS_MAX = 8  # that one piece of work passes over
_USED = 2  # by this boot, which therefore knows that nothing in it is wanted once it is free
_LAST_RING_FORMAT = 7  # up to this format the flash was one ring log, with no segments
_PROBED = 0xF8  # a block's first byte, once it has been probed
_PASSED_OVER = 0xC0  # that byte, once a boot has gone on without whatever registers the segment may have
_PIECE_BYTES = 64  # in which a bad block is read
_BLOCKS_MAX = 1 << 27  # half of what a position's five bytes can tell
_STAMP_S_MAX = (1 << 30) - 1  # 34 years


_Result = TypeVar("_Result")


def past_bad_blocks(work: Callable[[], _Result]) -> _Result:
    """Call `work`, and retry it a few times if it raises `BadBlock`. Each try leaves that block behind."""
    for _ in range(_BAD_BLOCKS_MAX):
        with suppress(BadBlock):
            return work()
    return work()


def _works(call: Callable[[], object]) -> bool:
    return all(succeeds(call, 1) for _ in range(_PROBES))


def readable_part(read: Callable[[int, int], bytes], address: int) -> bytes:
    """The block at `address`, with zeros for the pieces that cannot be read."""
    block = bytearray(BLOCK_BYTES)
    for at in range(0, BLOCK_BYTES, _PIECE_BYTES):
        with suppress(OSError):
            block[at : at + _PIECE_BYTES] = read(address + at, _PIECE_BYTES)
    return bytes(block)


class _Salvage:
    """A read-only stand-in for the flash, which holds what could be read of one block."""

    def __init__(self, block: bytes) -> None:
        self._block = block

    def read(self, offset: int, size: int) -> bytes:
        return self._block[offset % BLOCK_BYTES : offset % BLOCK_BYTES + size]

    def program(self, offset: int, data: bytes) -> None:
        raise BadBlock

    def erase(self, block: int) -> None:
        raise BadBlock

    def sync(self) -> None:
        pass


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
        """Whether the header's block number and time are small enough to be real. Larger ones would soon
        overflow.
        """
        return self.block < _BLOCKS_MAX and self.stamp_s < _STAMP_S_MAX

    def checksum(self) -> bytes:
        """The header's checksum, to which the next block links if this block has no entry."""
        return crc32(self.pack()).to_bytes(entry.CHECK_BYTES, "little")


def _seed_at(address: int) -> int:
    return crc32(address.to_bytes(8, "big"))


def _header_in(data: bytes, address: int) -> Header | None:
    record = entry.unpack(data, _seed_at(address))
    if not record and data[1] != 0xFF:
        record = entry.mend(data, _seed_at(address))
    if not record or len(record) + entry.OVERHEAD_BYTES != _HEADER_BYTES:
        return None
    header = Header(*unpack(_HEADER, record))
    header.has_successor = entry.is_cleared(data[0])
    return header


class Chip:
    """Reads, writes and erases the flash with retries, and hands out its segments.

    A call raises `OSError` once every try has failed. `on_failure` is called for each try that fails. A
    segment's *place* is its index on the chip.
    """

    def __init__(self, flash: Flash, flash_bytes: int, on_failure: Callable[[str], None]) -> None:
        self.blocks_each = flash_bytes // BLOCK_BYTES // SEGMENTS  # in a segment
        self.free: list[int] = []  # the places of segments, longest free first, which spreads the wear
        self.worn: list[int] = []  # those that would be free, but take no writes
        self.unread: list[int] = []  # those that may be any stream's, and are left as they are
        self.failures = 0  # calls that were given up
        self.is_damaged = False  # a reader has missed a block, or an entry that had been flagged
        self._flash = flash
        self._on_failure = on_failure
        self._is_blank = bytearray(SEGMENTS)  # by place: 1 if this boot has erased it, or `_USED`

    def address_of(self, place: int, block: int) -> int:
        return (place * self.blocks_each + block % self.blocks_each) * BLOCK_BYTES

    def read(self, address: int, size: int) -> bytes:
        tries = 1
        while True:
            try:
                return self._flash.read(address, size)
            except OSError as error:
                if self._gives_up("read", tries):
                    raise self._read_failure(error, address, size) from None
            tries += 1

    def write(self, address: int, data: bytes) -> None:
        """Program `data` at `address`, durably. To program the same bytes again does no harm."""
        self._change("program", address, lambda: self._flash.program(address, data))

    def _change(self, operation: str, address: int, change: Callable[[], None]) -> None:
        tries = 1
        while True:
            try:
                self._durably(change)
                return
            except BadBlock:  # the flash withholds that block, and nothing has failed
                raise
            except OSError as error:
                if self._gives_up(operation, tries):
                    raise self._write_failure(error, address, change) from None
            tries += 1

    def _read_failure(self, error: OSError, address: int, size: int) -> OSError:
        """The error to raise for a failed read: `BadBlock` if another segment can be read and this still
        cannot.
        """
        for step in range(SEGMENTS - 1):
            if _works(partial(self._flash.read, self._elsewhere(address, step), 1)):
                return (
                    error if succeeds(partial(self._flash.read, address, size), 1) else BadBlock(*error.args)
                )
        return error

    def _write_failure(self, error: OSError, address: int, change: Callable[[], None]) -> OSError:
        """Choose the error to raise for a failed write.

        It is `BadBlock` if another segment takes a harmless test write, and this one still fails. Otherwise
        the whole flash is failing. Writes are slow, so only one other segment is tried.
        """
        probe = partial(self._flash.program, self._elsewhere(address, 0), b"\xff")
        if _works(partial(self._durably, probe)) and not succeeds(partial(self._durably, change), 1):
            return BadBlock(*error.args)
        return error

    def _elsewhere(self, address: int, step: int) -> int:
        """An address in another segment, which differs with `step` and from failure to failure."""
        size = self.blocks_each * BLOCK_BYTES
        return (address + (1 + _PROBE_STRIDE * (self.failures + step) % (SEGMENTS - 1)) * size) % (
            SEGMENTS * size
        )

    def _durably(self, change: Callable[[], None]) -> None:
        change()
        self._flash.sync()

    def salvage(self, address: int) -> "Chip":
        """A read-only `Chip` with as much of the block at `address` as can be read.

        This chip counts as damaged.
        """
        self.is_damaged = True
        return Chip(
            _Salvage(readable_part(self._flash.read, address)), SEGMENTS * BLOCK_BYTES, self._on_failure
        )

    def _gives_up(self, operation: str, tries: int) -> bool:
        self._on_failure(operation)
        most = _READ_TRIES if operation == "read" else _TRIES
        self.failures += tries // most
        return tries == most

    def written_end(self, start: int, end: int) -> int:
        """The address after the last byte from `start` to `end` that is not blank, or `start` if all are
        blank.
        """
        while end > start:
            size = min(end - start, entry.ENTRY_BYTES_MAX)
            end -= size
            written = len(self.read(end, size).rstrip(b"\xff"))
            if written:
                return end + written
        return start

    # Probes

    def _probe(self, address: int, mask: int = _PROBED) -> bool:
        """Write `mask` to the block's first byte, and return whether that byte reads back as it
        was written.
        """
        before = self.read(address, 1)[0]
        if before not in (mask, _PASSED_OVER):
            self.write(address, bytes((mask,)))
        after = self.read(address, 1)[0]
        return after in (mask, _PASSED_OVER) or before != after == before & mask

    def is_empty(self, address: int) -> bool:
        """Whether the block is proven to have no entry: one read shows both a probe and blank bytes after it.

        Any cleared bit counts as the probe, since an earlier probe may have been written wrongly.
        """
        start = address + ROOM_START
        if self.written_end(start, address + ROOM_END) > start:
            return False
        if self.read(address, 1) == b"\xff":
            self.write(address, bytes((_PROBED,)))
        data = self.read(address, ROOM_START + 2)
        return data[0] != 0xFF and data.endswith(b"\xff\xff")

    def is_free(self, place: int, may_have_readings: bool) -> bool:
        """Whether a probe proves that the segment is empty, or has only the remains of an interrupted erase.

        Misread readings can look like such remains, so a segment that `may_have_readings` must be truly
        empty.
        """
        address, header = self.address_of(place, 0), self.header_in(place, may_have_readings)
        if header and header.block % self.blocks_each:
            return False
        if header or may_have_readings:
            return self.is_empty(address)
        return self._probe(address) and self._is_steady(address)

    def hides_nothing(self, place: int) -> bool:
        """Whether a segment that shows no header is proven to have nothing of the store's."""
        with suppress(BadBlock):
            address = self.address_of(place, 0)
            if 0 < self.format_at(address) <= _LAST_RING_FORMAT:  # it waits for its upgrade
                return True
            is_unused = self.read(address + 1, ROOM_START) == b"\xff" * ROOM_START
            return (self._probe(address) or self.is_empty(address)) and (
                is_unused or self._is_steady(address)
            )
        return False

    def pass_over(self, place: int) -> bool:
        """Mark the segment at `place`, so that any registers in it count as out of date.

        Return whether the segment reads correctly.
        """
        address = self.address_of(place, 0)
        try:
            is_unused = not self.header_in(place) and self.is_empty(address)
            return is_unused or (self._probe(address, _PASSED_OVER) and self._is_steady(address))
        except BadBlock:  # a block that cannot be read may still take a write
            self.write(address, bytes((_PASSED_OVER,)))
            return False

    def _is_steady(self, address: int) -> bool:
        """Whether two reads of the block give the same bytes. A noisy read could hide every record and still
        pass a probe.
        """
        starts = range(address, address + BLOCK_BYTES, entry.ENTRY_BYTES_MAX)
        return all(
            self.read(at, entry.ENTRY_BYTES_MAX) == self.read(at, entry.ENTRY_BYTES_MAX) for at in starts
        )

    def is_passed_over(self, place: int) -> bool:
        """Whether `pass_over` has marked this segment, so that its registers are out of date.

        A mark with too many bits cleared counts too, since a flash that is a file may have been misread as it
        was marked.
        """
        address = self.address_of(place, 0)
        with suppress(BadBlock):
            first = self.read(address, 1)[0]
            return first == _PASSED_OVER or (not first & ~_PASSED_OVER and self.has_first_header(address))
        return False

    def misread_failure(self, address: int) -> OSError:
        """Choose the error to raise for a block that does not read back as it was written.

        It probes other blocks. If one works, only this block is at fault, and the error is `BadBlock`.
        Otherwise the whole flash is failing, and it is a plain `OSError`.
        """
        for step in range(_PROBES):
            with suppress(BadBlock):
                if self._probe(self._elsewhere(address - address % BLOCK_BYTES, step)):
                    return BadBlock("a block does not keep what is written")
        self.failures += 1
        return OSError("the flash does not keep what is written")

    # Blocks

    def format_at(self, address: int) -> int:
        """The format in which any release stamped the block at `address`, or 0 if the block has no stamp."""
        stamp = entry.unpack(self.read(address, _STAMP_BYTES), _seed_at(address))
        return stamp[0] + 1 if stamp else 0

    def header_at(self, address: int, copies: int = 2) -> Header | None:
        """The header of the block at `address`, or None.

        Raises `BadBlock` if it may have an unreadable header.
        """
        is_unread = is_blank = False
        for offset in _HEADER_OFFSETS[:copies]:
            try:
                data = self.read(address + offset, _HEADER_BYTES)
            except BadBlock:
                is_unread = True
                continue
            if header := _header_in(data, address + offset):
                return header
            is_blank |= data[1] == 0xFF
        if is_unread and not is_blank:
            raise BadBlock("a block's header cannot be read")
        return None

    def has_entries(self, place: int) -> bool:
        """Whether the segment's first block has entries.

        A block that cannot be read counts as having some.
        """
        start = self.address_of(place, 0) + ROOM_START
        try:
            return self.written_end(start, start + ROOM_END - ROOM_START) > start
        except BadBlock:
            return True

    def has_first_header(self, address: int) -> bool:
        return (
            _header_in(self.read(address + _STAMP_BYTES, _HEADER_BYTES), address + _STAMP_BYTES) is not None
        )

    def header_in(self, place: int, is_thorough: bool = False) -> Header | None:
        """The first header found in the segment at `place`, or None.

        A few blocks are tried, or all if `is_thorough`. Raises `BadBlock` if a header may be there but cannot
        be read.
        """
        each, is_unread = self.blocks_each, False
        for block in list(range(each)) if is_thorough else sorted({0, 1 % each, each // 2, each - 1}):
            try:
                header = self.header_at(self.address_of(place, block), 2 if is_thorough or not block else 1)
            except BadBlock:
                is_unread = True
                continue
            if header and header.block % each == block and header.is_plausible():
                return header
        if is_unread:
            raise BadBlock("a segment may be in use, and cannot be read")
        return None

    def open_block(self, address: int, header: Header) -> None:
        """Write the format's stamp and `header` to a block.

        Raises `BadBlock` unless the block is proven empty.
        """
        if not self.is_empty(address):
            raise self.misread_failure(address)
        is_torn = self.written_end(address + 1, address + BLOCK_BYTES) > address + 1
        if is_torn or self.read(address, 1)[0] != _PROBED:
            self._erase(address)
        # Every release looks here for the format, and refuses a flash of a later one than its own.
        stamp = entry.pack(bytes((FORMAT - 1, 0, 0, 0)), _seed_at(address))
        first, second = [entry.pack(header.pack(), _seed_at(address + at)) for at in _HEADER_OFFSETS]
        self.write(address + 1, stamp + b"\xff" + first)
        self.write(address + ROOM_END + 1, second)

    def note_successor(self, address: int) -> None:
        self.write(address + _STAMP_BYTES, b"\0")

    def _erase(self, address: int) -> None:
        self._change("erase", address, lambda: self._flash.erase(address // BLOCK_BYTES))

    # Segments

    def open_segment(self, header: Header) -> int:
        """Take a free segment, open its first block with `header`, and return the segment's place."""
        if not self.free:
            raise OSError("the flash is full")
        place = self.free[0]
        try:
            if not (self._is_blank[place] or self.is_free(place, False)):
                raise self._set_aside(place)
            was_blank, self._is_blank[place] = self._is_blank[place] == 1, _USED
            if not was_blank:
                self._blank(place)
            self.open_block(self.address_of(place, 0), header)
        except BadBlock:
            if place in self.free:
                self.worn.append(self.free.pop(0))
            raise
        return self.free.pop(0)

    def _set_aside(self, place: int) -> OSError:
        """Set aside a segment that the boot took for free but may have misread, and return the error to
        raise.

        If the whole flash is failing, the segment is not at fault, and stays free.
        """
        error = self.misread_failure(self.address_of(place, 0))
        if isinstance(error, BadBlock):
            self.unread.append(self.free.pop(0))
            self.is_damaged = True
        return error

    def give_up(self, place: int) -> None:
        """Make the segment free, whatever it holds. It is erased when it is next used."""
        self.free.append(place)
        self._is_blank[place] = _USED

    def release(self, place: int) -> None:
        """Erase the segment at `place` and make it free.

        It is free even if this raises, unless it is worn.
        """
        self.give_up(place)
        try:
            self._blank(place)
            self._is_blank[place] = 1
        except BadBlock:
            self.worn.append(self.free.pop())

    def try_worn(self) -> None:
        """Free the worn segments that take a write again.

        Call this now and then, since a passing failure may have looked like wear.
        """
        for place in list(self.worn):
            with suppress(BadBlock):
                self.write(self.address_of(place, 0), bytes((_PROBED,)))
                self.read(self.address_of(place, 0), 1)
                self.worn.remove(place)
                if self._is_blank[place]:
                    self.release(place)
                else:
                    self.free.append(place)

    def _blank(self, place: int) -> None:
        """Erase a segment's blocks, the first block last, so that a power cut leaves the start of the
        segment.
        """
        for block in range(self.blocks_each - 1, -1, -1):
            address = self.address_of(place, block)
            is_blank = False
            with suppress(BadBlock):  # an erase may mend it
                is_blank = self.written_end(address + 1, address + BLOCK_BYTES) == address + 1
            if not is_blank:
                self._erase(address)
