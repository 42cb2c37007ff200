"""How each mote's readings and health reports are stored: the newest as single rows, and the rest in blocks.

A flight writes single (*loose*) rows, each request's in one commit. They are *closed* into blocks later, once
nothing can change them. A pending reading therefore stays loose. Rows here are plain tuples, with the times
that were signed.

A *batch* is a group of a page's readings that are coded together.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from itertools import chain
from math import inf
from operator import itemgetter
from typing import Any
from zlib import crc32

from frostline.drone.archive import blocks
from frostline.drone.archive.blocks import TIME
from frostline.drone.archive.tables import COLUMNS, SUM_MASK, Row, Tables, checksum, into
from frostline.formats.survey import HOUR_S

SERIES = "readings", "health"
FLIGHT = {table: COLUMNS[table].index("flight") for table in SERIES}
STATE, BATCH = map(COLUMNS["readings"].index, ("state", "batch"))

Columns = list[list[Any]]

_ADD_TO_HOUR = f"""
INSERT {into("hours")} ON CONFLICT DO UPDATE
SET readings = readings + excluded.readings, pending = pending + excluded.pending,
ids = (ids + excluded.ids) & {SUM_MASK}, states = states + excluded.states
"""


def as_taken(reading: Row) -> Row:
    """The key that sorts one mote's readings in the order taken: by time, and then by id as a number."""
    return reading[TIME], len(reading[0]), reading[0]


def digest_of_id(reading: str) -> int:
    return checksum("hours", reading)


class HourCounts(defaultdict[int, list[int]]):
    """Counts and checksums of new readings by hour, which are yet to be added to the table `hours`.

    That table later shows which hours have lost or changed rows.
    """

    def __init__(self) -> None:
        super().__init__(lambda: [0, 0, 0, 0])

    def add(self, readings: Iterable[Row], sign: int = 1) -> None:
        for row in readings:
            counts, digest = self[int(row[TIME] / HOUR_S)], digest_of_id(row[0])
            counts[0] += sign
            counts[1] += sign * (row[STATE] == "pending")
            counts[2] = (counts[2] + sign * digest) & SUM_MASK
            counts[3] += sign * crc32((row[STATE] + row[BATCH]).encode(), digest)

    def pool(self, other: Mapping[int, list[int]]) -> None:
        for hour, (readings, pending, ids, states) in other.items():
            was = self[hour]
            self[hour] = [was[0] + readings, was[1] + pending, (was[2] + ids) & SUM_MASK, was[3] + states]

    def save(self, tables: Tables) -> None:
        tables.connection.executemany(_ADD_TO_HOUR, ((hour, *self[hour]) for hour in sorted(self)))


class Closer:
    """Packs rows into blocks and writes them. `finish` then writes the blocks' parities."""

    def __init__(self, tables: Tables) -> None:
        self._tables = tables
        self._unguarded: list[Row] = []

    def close(self, table: str, mote: int, rows: Iterable[Row], settled: int, is_first: bool) -> list[Row]:
        """Pack those of a mote's `rows` that can no longer change into blocks, and return those rows.

        Flights numbered `settled` or later may still change theirs.
        """
        made, closed = blocks_of(table, mote, rows, settled, is_first)
        self.add(made)
        return closed

    def add(self, made: list[Row]) -> None:
        self._tables.insert("blocks", made)
        self._unguarded += made
        if len(self._unguarded) >= 4 * blocks.MEMBERS_MAX * blocks.STRIDE_MIN:
            self.finish()

    def finish(self) -> None:
        self._tables.insert("parities", blocks.parities_of(self._unguarded))
        self._unguarded = []


def blocks_of(
    table: str, mote: int, rows: Iterable[Row], settled: int, is_first: bool
) -> tuple[list[Row], list[Row]]:
    """The blocks that `Closer.close` would write, and their rows."""
    at = FLIGHT[table]
    if table == "readings":
        final = sorted([row for row in rows if row[at] < settled and row[STATE] == "sealed"], key=as_taken)
    else:
        final = sorted([row for row in rows if row[at] < settled], key=itemgetter(at))
    groups = blocks.in_blocks(table, mote, final, is_first)
    return [blocks.block_of(table, mote, group) for group in groups], list(chain.from_iterable(groups))


def closed_blocks(tables: Tables, table: str, mote: int, from_s: float, until_s: float = inf) -> list[Row]:
    """The mote's blocks that may have rows from `from_s` to `until_s`.

    A caller that must have all of them checks that part of the table first.
    """
    where = "mote = ? AND what = ? AND last_s >= ? AND first_s <= ?"
    return tables.some("blocks", where, mote, table, from_s, until_s)


def columns_of(tables: Tables, table: str, mote: int, from_s: float = -inf, until_s: float = inf) -> Columns:
    """The mote's rows from `from_s` to `until_s` as columns, perhaps with other rows, in no certain order."""
    return joined(table, *stored_of(tables, table, mote, from_s, until_s))


def stored_of(
    tables: Tables, table: str, mote: int, from_s: float = -inf, until_s: float = inf
) -> tuple[list[Row], list[Row]]:
    """The mote's blocks and loose rows from `from_s` to `until_s`, as they are stored."""
    if (from_s, until_s) == (-inf, inf) and not tables.is_checked("blocks", mote):  # so one pass does both
        loose, closed = tables.rows(table, mote), tables.rows("blocks", mote)
        if not tables.is_a_copy:  # or else they may be from before and after the mending
            return [block for block in closed if block[1] == table], loose
    tables.require_part(table, mote)
    tables.require_part("blocks", mote)
    where = f"mote = ? AND {COLUMNS[table][TIME]} BETWEEN ? AND ?"
    loose = tables.some(table, where, mote, from_s, until_s)
    return closed_blocks(tables, table, mote, from_s, until_s), loose


def joined(table: str, closed: Iterable[Row], loose: Iterable[Row]) -> Columns:
    columns: Columns = [[] for _ in COLUMNS[table]]
    for piece in *map(blocks.columns_in, closed), zip(*loose, strict=True):
        for column, more in zip(columns, piece, strict=False):  # which drops the checksums
            column += more
    return columns


def rows_of(tables: Tables, table: str, mote: int) -> list[Row]:
    return list(zip(*columns_of(tables, table, mote), strict=True))


def period_of(name: bytes) -> int:
    """The 15-day period that a batch or a page falls in, by the first byte of its name."""
    return int.from_bytes(name[:1])


def united(table: str, rows: Iterable[Row]) -> list[Row]:
    """One mote's `rows` without duplicates: each reading once, or one report for each flight.

    The result does not depend on the order of `rows`.
    """
    if table == "health":
        return list({row[1]: row for row in sorted(rows, key=lambda row: (*row[:3], row[5:]))}.values())
    by_id: dict[str, Row] = {}
    for row in rows:
        if (other := by_id.setdefault(row[0], row)) is not row:
            best = min(row, other, key=lambda one: (one[STATE] != "sealed", not one[BATCH], one[BATCH]))
            by_id[row[0]] = (*best[:-1], min(row[-1], other[-1]))
    return sorted(by_id.values(), key=as_taken)


def settled_flights(flights: Sequence[tuple[bool, bool]]) -> int:
    """How many of the first flights are *settled*: they will bring nothing more, and have a known landing.

    Each item of `flights` says whether that flight is finished, and whether it is undated.
    """
    count = len(flights) - (bool(flights) and not flights[-1][0])
    while count and flights[count - 1][1]:
        count -= 1
    return count
