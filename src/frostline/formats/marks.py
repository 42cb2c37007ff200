"""What a wave has learnt of some motes, as it goes on the air (journal/page-round.md).

A mote's *place* in a set is its id, and a *chunk* is 256 places, held as an integer with a bit each. A frame
is a series of *parts*. Each gives some places of one chunk, all of which have the same marks:

    byte 0    the marks. A place with none wants its share
    byte 1    the chunk
    byte 2    0 before a bitmap of 32 bytes, lowest place first; 1 to 31 before so many places, a byte each;
              129 to 143 before 1 to 15 runs, each its first place and its last

So any frame can be taken by itself, and no place's marks are parted.
"""

from typing import Final

from frostline.coding.primitives import bitmap_of, offsets_in
from frostline.formats.malformed import Malformed

HERE: Final = 1  # a device has joined the wave. It says so once, and that is never copied
HOLDS: Final = 2  # its share is on its flash: a vote
SURE: Final = 4  # and it does not doubt its roster
DOUBLED: Final = 8  # two have said `HERE` for this place

CHUNK_PLACES: Final = 256
CHUNK_BYTES: Final = CHUNK_PLACES // 8
PLACES_MAX: Final = 256 * CHUNK_PLACES
_HEAD_BYTES: Final = 3
PART_BYTES_MAX: Final = _HEAD_BYTES + CHUNK_BYTES
_RUNS: Final = 0x80


def count(places: int) -> int:
    return bin(places).count("1")


def _offsets(places: int) -> bytes:
    return offsets_in(places.to_bytes(CHUNK_BYTES, "little"))


def ids_in(chunk: int, places: int) -> list[int]:
    return [chunk * CHUNK_PLACES + offset for offset in _offsets(places)]


def pack_part(marks: int, chunk: int, places: int) -> bytes:
    """In the shortest of the three forms."""
    if not places or not _are_possible(marks):
        raise ValueError("a part has places, and marks that a mote can have")
    firsts = places & ~(places << 1)
    listed, runs = count(places), count(firsts)
    if min(listed, 2 * runs) >= CHUNK_BYTES:
        return bytes((marks, chunk, 0)) + places.to_bytes(CHUNK_BYTES, "little")
    if listed <= 2 * runs:
        return bytes((marks, chunk, listed)) + _offsets(places)
    ends = _offsets(firsts) + _offsets(places & ~(places >> 1))
    return bytes((marks, chunk, _RUNS | runs)) + bytes(sorted(ends))


def parse_parts(raw: bytes) -> list[tuple[int, int, int]]:
    """The marks, chunk and places of each."""
    parts = []
    at = 0
    while at < len(raw):
        if at + _HEAD_BYTES > len(raw):
            raise Malformed("a part of a set ends in its head")
        marks, chunk, form = raw[at], raw[at + 1], raw[at + 2]
        size = 2 * (form - _RUNS) if form & _RUNS else form or CHUNK_BYTES
        body = raw[at + _HEAD_BYTES : at + _HEAD_BYTES + size]
        if len(body) < size or size > CHUNK_BYTES:
            raise Malformed("a part of a set has the wrong length")
        places = _places_in(form, body)
        if not places or not _are_possible(marks):
            raise Malformed("a part of a set is empty, or has marks that no mote can have")
        parts.append((marks, chunk, places))
        at += _HEAD_BYTES + size
    return parts


def _places_in(form: int, body: bytes) -> int:
    try:
        return int.from_bytes(bitmap_of(body, form >= _RUNS) if form else body, "little")
    except ValueError:
        raise Malformed("the places of a set do not ascend") from None


def _are_possible(marks: int) -> bool:
    return 0 <= marks < 2 * DOUBLED and bool(marks & HOLDS or not marks & SURE)
