"""Making a sound archive of what can be trusted in a damaged one.

The new archive records what was lost in its table `damage`. The hours named there are judged by later flights
alone, and the next flight fetches again all that the motes hold.
"""

import sqlite3
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import closing, suppress
from itertools import accumulate
from pathlib import Path

from msgspec.msgpack import decode, encode

from frostline.drone.archive import blocks
from frostline.drone.archive.building import Contents, Progress, fill, number_without_holes
from frostline.drone.archive.patches import are_in_turn, as_one_row
from frostline.drone.archive.saves import TWINS, exact_take_offs_s, lacks_last_flight, saves_in
from frostline.drone.archive.series import SERIES, joined
from frostline.drone.archive.tables import (
    COLUMNS,
    DERIVED,
    LAST_HOUR,
    OF_VERDICTS,
    PARTS,
    STRUCTURE,
    SUM_MASK,
    TYPES,
    UNREADABLE,
    Head,
    Part,
    Row,
    Totals,
    add_later_tables,
    checksum,
)
from frostline.drone.archive.updates import Archive
from frostline.drone.coverage import spans_of
from frostline.sqlite_pages import rows_in

EVERY_HOUR = "flights", 0  # the loss of this part leaves no verdict
HEAD_TYPES = int, int, bytes, int, int
_HEAD_PAGE = 2
_OF_ONE_ROW = "survey", "start", "geography"
_IN_ANY_FLOWN_ARCHIVE = {(table, 0) for table in ("survey", "flights", "hours", "summaries", *TWINS)}
_BULK = *SERIES, "blocks", "parities"

# Of a row from a page, if its checksum holds: its part, and its values as SQL gives them.
Identify = Callable[[Row], tuple[Part, Row] | None]


class Heap:
    """A collection of sound rows of any table, as they are found. The large tables wait in a scratch file."""

    def __init__(self, path: Path) -> None:
        self.tables = defaultdict[str, list[Row]](list)
        self._bulk = sqlite3.connect(path)
        self._bulk.executescript(
            "PRAGMA synchronous = OFF; PRAGMA journal_mode = OFF;"
            " CREATE TABLE bulk (checksum INT, name TEXT, mote INT, row BLOB);"
            " CREATE INDEX by_mote ON bulk (name, mote);"
            " CREATE INDEX by_checksum ON bulk (checksum) WHERE checksum NOTNULL"
        )

    def close(self) -> None:
        self._bulk.close()

    def add(self, table: str, row: Row) -> None:
        if table in _BULK:
            mote = row[COLUMNS[table].index("mote")] if table in PARTS else None
            values = checksum(table, row) if table == "blocks" else None, table, mote, encode(row)
            self._bulk.execute("INSERT INTO bulk VALUES (?, ?, ?, ?)", values)
        else:
            self.tables[table].append(row)

    def rebuild_blocks(self) -> Iterator[Row]:
        """Rebuild lost blocks of readings from the archive's parity rows, add them, and yield each with its
        checksum.
        """
        for parity in self._rows("name = 'parities'"):
            if block := blocks.rebuilt_by(
                parity, lambda one: next(iter(self._rows("checksum = ?", one)), None)
            ):
                self.add("blocks", block[:-1])
                yield block

    def contents(self) -> Contents:
        def rows_of(table: str, mote: int) -> Iterable[Row]:
            closed, loose = (self._rows("name = ? AND mote = ?", one, mote) for one in ("blocks", table))
            return zip(*joined(table, (one for one in closed if one[1] == table), loose), strict=True)

        motes = self._bulk.execute("SELECT DISTINCT mote FROM bulk WHERE mote NOTNULL ORDER BY 1")
        return Contents(self.tables, [mote for (mote,) in motes], rows_of)

    def _rows(self, where: str, *values: object) -> list[Row]:
        found = self._bulk.execute(f"SELECT row FROM bulk WHERE {where}", values)
        return [tuple(decode(row)) for (row,) in found]


def open_as_it_is(path: Path) -> sqlite3.Connection:
    """Open the file read-only, ignoring any log beside it, and even if it is shorter than its header says."""
    connection = sqlite3.connect(
        f"{path.absolute().as_uri()}?immutable=1", uri=True, isolation_level=None, check_same_thread=False
    )
    connection.execute("PRAGMA writable_schema = ON")
    with suppress(*UNREADABLE):  # whoever reads it then meets that damage too
        connection.execute("PRAGMA temp_store = MEMORY")
        add_later_tables(connection, are_temporary=True)
    return connection


def passes_sqlites_check(connection: sqlite3.Connection) -> bool:
    with suppress(*UNREADABLE):
        return connection.execute("PRAGMA integrity_check(1)").fetchall() == [("ok",)]
    return False


def head_of(path: Path) -> Head | None:
    number, row = next(rows_in(path), (0, ()))
    if number == _HEAD_PAGE and tuple(map(type, row)) == HEAD_TYPES:
        return Head(*row)
    return None


def salvage(images: Sequence[Path], new: Archive, progress: Progress) -> bool:
    """Fill the archive `new` with what is sound in these copies (`images`) of a damaged one.

    It takes all sound rows of the first, and only the readings of the others. Returns False if there are
    none.
    """
    with closing(Heap(new.path.with_name("heap"))) as heap:
        if (damaged := gather(images, heap, identified)) is None:
            return False
        lost = {table for table, _ in damaged}
        fill(new, heap.contents(), progress)
    hours = {}
    if lost & {"readings", "blocks"}:
        recorded = {hour: ids for hour, _, _, ids, _ in heap.tables["hours"]}
        found = dict(new.tables.run("SELECT hour, ids FROM hours"))
        hours = {one: recorded.get(one) for one in {*recorded, *found} if recorded.get(one) != found.get(one)}
        if "hours" in lost:  # so one may be gone with all its readings
            lost.add(EVERY_HOUR[0])
    if "blocks" in lost:
        lost.add("health")
    record_damage(new, lost.difference(DERIVED, ["readings", "blocks"]), hours)
    return True


def gather(images: Sequence[Path], heap: Heap, identify: Identify) -> set[Part] | None:
    """Add the images' sound rows to `heap`, and return the parts that are damaged.

    Returns None if nothing shows the first image to be such an archive.
    """
    found, recorded, head = Totals(), Totals(), head_of(images[0])
    for place, image in enumerate(images):
        for _, row in rows_in(image):
            if known := identify(row):
                (table, _), values = known
                if not place:
                    found.add(known[0], row[-1])
                if not place or table == "readings" or (table == "blocks" and values[1] == "readings"):
                    heap.add(table, values)
            elif not place and tuple(map(type, row)) == (str, int, int):
                recorded.add(row[:2], row[2])
        for block in () if place else heap.rebuild_blocks():
            found.add(("blocks", block[0]), block[-1])
    if not found and not head:
        return None
    damaged, tables = _damaged_parts(head, found, recorded), heap.tables
    for table in _OF_ONE_ROW:
        del tables[table][:-1]
    tables["rosters"], is_kept = _record_among(tables, damaged, head, found, recorded)
    damaged -= {(table, 0) for table in TWINS}
    return damaged if is_kept else {*damaged, ("rosters", 0)}


def _record_among(
    tables: Mapping[str, list[Row]], damaged: set[Part], head: Head | None, found: Totals, recorded: Totals
) -> tuple[list[Row], bool]:
    """Pick the drone's record of rosters, keys and clocks out of a damaged archive, which keeps two copies of
    it.

    Returns its rows, and whether they are whole. Writes that the disk dropped can leave an old copy that
    looks sound.
    """
    copies = [tables[table] for table in TWINS if (table, 0) not in damaged]
    earlier = sorted(tables["flights"], key=lambda row: row[0])[:-1]
    sums = accumulate(checksum("flights", row) for row in earlier)
    are_totals_old = any(total & SUM_MASK == recorded.get(("flights", 0)) for total in sums)
    if are_totals_old or not (head and head.total in (found.of_all(), recorded.of_all())):
        first, second = (tables[table] for table in TWINS)
        copies += [first] * (are_in_turn(row[0] for row in first) and sorted(first) == sorted(second))
        copies = [one for one in copies if not lacks_last_flight(one, tables["flights"])]
    return (as_one_row(copies[0]), True) if copies else ([], False)


def identified(row: Row) -> tuple[Part, Row] | None:
    for table, columns in COLUMNS.items():
        if len(row) == len(columns) + 1 and checksum(table, values := typed(table, row[:-1])) == row[-1]:
            return (table, values[columns.index(PARTS[table])] if table in PARTS else 0), values
    return None


def typed(table: str, row: Row) -> Row:
    """A row from a raw SQLite page, with its floats restored. A page stores a whole float as an integer."""
    pairs = zip(row, TYPES[table], strict=False)
    return tuple(float(value) if kind == "REAL" and type(value) is int else value for value, kind in pairs)


def _damaged_parts(head: Head | None, found: Totals, recorded: Totals) -> set[Part]:
    if head and found.of_all() == head.total:
        return set()
    damaged = found.differing_from(recorded)
    if head and recorded.of_all() == head.total:
        return damaged
    if not damaged and recorded.keys() >= _IN_ANY_FLOWN_ARCHIVE:  # so only the head itself was hit
        return {("readings", 0)}  # which has `hours` show that no source is gone with its total
    # A part may be gone with its total, and the flights may be of another commit than the readings.
    return damaged | {EVERY_HOUR} | ({(table, 0) for table in (*TWINS, "motes")} - recorded.keys())


def record_damage(new: Archive, lost: set[str], hours: Mapping[int, int | None]) -> None:
    """Record in the table `damage` what the archive has lost, and cancel any verdict that rested on it.

    `lost` names the tables that lost rows. `hours` has the hours that lost readings, each with the checksum
    that its readings' ids had, if that is known.
    """
    tables, flights, lost = new.tables, len(new.flights()), lost.intersection(COLUMNS)
    if "flights" in lost and not flights and (saves := saves_in(tables)):  # only the record shows them
        flights = max(len(exact_take_offs_s(saves) - {0}), 1)
    rows: list[Row] = []
    for first, last in spans_of(sorted(hours)):
        sums = [hours[hour] for hour in range(first, last + 1)]
        rows.append(("readings", first, last, None if None in sums else sum(filter(None, sums)) & SUM_MASK))
    rows += [(table, 0, LAST_HOUR if table in OF_VERDICTS else -1, None) for table in sorted(lost)]
    tables.insert("damage", ((flights, *row) for row in rows or [(STRUCTURE, 0, -1, None)]))
    number_without_holes(tables, [])
    if "depths" in lost:  # some of them would pass for all
        tables.run("DELETE FROM depths")
    if "branches" in lost:  # likewise
        tables.run("DELETE FROM branches")
    if hours or lost & {*OF_VERDICTS, "frontiers", "batches", "awaiting_seal", "codewords", "paused"}:
        tables.run("UPDATE batches SET is_in_doubt = 1")
        tables.run("DELETE FROM paused")
