"""Reading the ring log that a former release kept on flash.

Blocks were opened in ring order, and each has its format and its lap in a header at either end. An entry is
as today's (mote/store/entry.py), seeded with its position in the log. Its first byte is a *commit marker*,
cleared once it was durable, so unreadable bytes behind one are damage and no torn write. The marker of a
block's second header says that the next block is in use. From format 3 on, a block begins with a *link*.
"""

from collections.abc import Iterator
from struct import Struct
from typing import NamedTuple
from zlib import crc32

from frostline.formats.limits import BLOCK_BYTES
from frostline.formats.version import FORMER_FORMATS
from frostline.mote.store import entry
from frostline.mote.store.entry import OVERHEAD_BYTES

BLOCKS = 64
_LAP_BYTES = 4  # of which the first is the format, less one
_HEADER_BYTES = _LAP_BYTES + OVERHEAD_BYTES
_ROOM_END = BLOCK_BYTES - _HEADER_BYTES
_TORN_BYTES_MAX = entry.ENTRY_BYTES_MAX + 5  # from a torn entry's start to the empty entry that follows it
_LINK_KIND = b"\xfe\x4c"
_LINK = Struct(">2sIB")  # that, the sum of the entry before, and how many blocks older the oldest is

LOSS = b""  # among the records: something that had been durable may be missing here


class Ring(NamedTuple):
    records: list[bytes]  # oldest first
    is_from_blank: bool  # it still has the first block that was written after an erase of all


def has_ring(image: bytes) -> bool:
    return bool(_numbers_in(image))


def unused_from(image: bytes) -> int:
    """The number of the first block that the ring log in `image` has surely never reached."""
    numbers = _numbers_in(image)
    if not numbers or numbers != list(range(len(numbers))):
        return BLOCKS
    return BLOCKS if _is_committed(image[numbers[-1] * BLOCK_BYTES + _ROOM_END]) else len(numbers)


def ends_in(block: bytes, place: int) -> list[int] | None:
    """The offsets at which the entries of one block stop, at their end or after an interrupted write.

    Each offset is where the marker of a further entry would be. The result is None if the block has any bytes
    that neither a checksum nor an interrupted write explains.
    """
    number, room, ends, offset = _number_of(block, place), block[:_ROOM_END], [], _HEADER_BYTES
    while offset + OVERHEAD_BYTES < _ROOM_END:
        position = (number or 0) * BLOCK_BYTES + offset
        data = room[offset : offset + entry.ENTRY_BYTES_MAX]
        if number is not None and (record := _record_in(data, position, _is_committed(data[0]))):
            offset += len(record) + OVERHEAD_BYTES
            continue
        if data[0] | 1 != 0xFF:  # its lowest bit may have been tested
            return None
        ends.append(offset)
        if not room[offset + 1 :].strip(b"\xff"):
            break
        steps = range(1, _TORN_BYTES_MAX) if number is not None else ()
        step = next((one for one in steps if _is_resync(room[offset + one :], position + one)), 0)
        if not step:
            return None
        offset += step + OVERHEAD_BYTES
    return ends


def read_ring(image: bytes) -> Ring:
    numbers = _numbers_in(image)
    records: list[bytes] = []
    sums: set[int] = set()
    oldest = numbers[0] if numbers else 0
    for number in numbers:
        block = image[number % BLOCKS * BLOCK_BYTES :][:BLOCK_BYTES]
        for position, record in _entries_in(block[:_ROOM_END], number * BLOCK_BYTES):
            if len(record) == _LINK.size and record.startswith(_LINK_KIND):
                _, follows, span = _LINK.unpack(record)
                oldest = number - span
                if position % BLOCK_BYTES == _HEADER_BYTES and number > numbers[0] and follows not in sums:
                    records.append(LOSS)
            else:
                records.append(record)
            sums.add(crc32(record, _seed_of(position)))
        if number + 1 not in numbers and (number < numbers[-1] or _is_committed(block[_ROOM_END])):
            records.append(LOSS)
    # A newest block that went back to before it dropped the oldest shows only as the loss of that.
    if 2 * len(numbers) > BLOCKS and oldest < numbers[0]:
        records.append(LOSS)
    return Ring(records, numbers[:1] == [0])


def _numbers_in(image: bytes) -> list[int]:
    """The numbers of the blocks in the ring's last lap, in order."""
    places = range(min(len(image) // BLOCK_BYTES, BLOCKS))
    found = (_number_of(image[place * BLOCK_BYTES : (place + 1) * BLOCK_BYTES], place) for place in places)
    numbers = [number for number in found if number is not None]
    return sorted(number for number in numbers if number > max(numbers) - BLOCKS)


def _number_of(block: bytes, place: int) -> int | None:
    """The block's number in the log, by either of its headers."""
    for offset in 0, _ROOM_END:
        lap = _record_in(block[offset : offset + _HEADER_BYTES], place * BLOCK_BYTES + offset, True)
        if len(lap) == _LAP_BYTES and lap[0] + 1 in FORMER_FORMATS:
            return int.from_bytes(lap[1:]) * BLOCKS + place
    return None


def _entries_in(room: bytes, base: int) -> Iterator[tuple[int, bytes]]:
    """Yield each entry in `room`, the part of one block that holds entries, with its position in the log.

    While searching past damage, a flipped bit is repaired only behind a perfect commit marker.
    """
    offset, written, is_searching = _HEADER_BYTES, len(room.rstrip(b"\xff")), False
    while offset < written:
        data, position = room[offset : offset + entry.ENTRY_BYTES_MAX], base + offset
        record = _record_in(data, position, not data[0] if is_searching else _is_committed(data[0]))
        is_entry = bool(record) or _is_resync(data, position)
        if record or (not is_entry and not is_searching and _is_committed(data[0])):
            yield position, record
        is_searching = not is_entry
        offset += len(record) + OVERHEAD_BYTES if is_entry else 1


def _is_resync(data: bytes, position: int) -> bool:
    """Whether `data` begins with the empty entry by which the log went on after a torn write."""
    return data[1:].startswith(entry.pack(b"", _seed_of(position)))


def _record_in(data: bytes, position: int, may_mend: bool) -> bytes:
    if len(data) <= OVERHEAD_BYTES:
        return b""
    seed = _seed_of(position)
    return entry.unpack(data, seed) or (may_mend and entry.mend(data, seed)) or b""


def _seed_of(position: int) -> int:
    return crc32(position.to_bytes(8))


def _is_committed(marker: int) -> bool:
    """Whether an entry's commit `marker` is cleared. Most of its bits decide, since some may have flipped."""
    return marker.bit_count() <= 4
