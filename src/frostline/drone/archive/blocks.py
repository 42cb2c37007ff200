"""Closed blocks: some of one mote's readings or health reports, as compressed columns. None ever changes.

A block spans weeks, so its loss would touch many hours. The blocks that are closed together therefore get
*parities*, each of which can rebuild any one of its members.
"""

import zlib
from collections.abc import Callable, Iterator, Sequence
from functools import reduce
from operator import xor
from typing import Any

from isal import isal_zlib
from msgspec.msgpack import decode, encode

from frostline.drone.archive.tables import Row, checksum

# By table. A block of profiles then about fills a page. The newest rows stay loose, for the next flight.
ROWS_PER_BLOCK = {"readings": 80, "health": 32}
LOOSE_MIN = {"readings": 6, "health": 1}
MEMBERS_MAX = 16  # of a parity
STRIDE_MIN = 16  # between its members, so that neighbours in the file are in different parities
TIME = 2  # the column of either table


def in_blocks(table: str, mote: int, rows: Sequence[Row], is_first: bool) -> list[Sequence[Row]]:
    """The rows of each block that these, in order, fill. The rest stay loose."""
    size, room = ROWS_PER_BLOCK[table], len(rows) - LOOSE_MIN[table]
    return [rows[max(end - size, 0) : end] for end in range(next_size(table, mote, is_first), room + 1, size)]


def next_size(table: str, mote: int, is_first: bool) -> int:
    """The first differs from mote to mote, so that each flight closes about as many blocks."""
    return ROWS_PER_BLOCK[table] - is_first * (mote % ROWS_PER_BLOCK[table])


def block_of(table: str, mote: int, rows: Sequence[Row]) -> Row:
    columns = list(zip(*rows, strict=True))
    return mote, table, min(columns[TIME]), max(columns[TIME]), zlib.compress(encode(columns))


def columns_in(block: Row) -> list[list[Any]]:
    columns: list[list[Any]] = decode(isal_zlib.decompress(block[4]))  # in half of zlib's time
    return columns


def parities_of(blocks: Sequence[Row]) -> Iterator[Row]:
    stride = max(-(-len(blocks) // MEMBERS_MAX), STRIDE_MIN)
    for members in filter(None, (blocks[first::stride] for first in range(stride))):
        parity = reduce(xor, map(_number_of, members))
        yield encode([checksum("blocks", one) for one in members]), _bytes_of(parity)


def rebuilt_by(parity: Row, find: Callable[[int], Row | None]) -> Row | None:
    """The one member that cannot be found by its checksum, with that at its end."""
    members = {one: find(one) for one in decode(parity[0])}
    if len(lost := [one for one, block in members.items() if not block]) != 1:
        return None
    number = reduce(xor, map(_number_of, filter(None, members.values())), int.from_bytes(parity[1]))
    block = decode(_bytes_of(number))
    return (*block, *lost) if [checksum("blocks", block)] == lost else None


def _number_of(block: Row) -> int:
    return int.from_bytes(encode(block))  # whose first byte is never 0


def _bytes_of(number: int) -> bytes:
    return number.to_bytes(-(-number.bit_length() // 8))
