"""Making a sound archive of what can be trusted in a damaged one, or in one from before checksums.

The new archive records what was lost in its table `damage`. The hours named there are judged by later flights
alone, and the next flight fetches again all that the motes hold.
"""

import re
import sqlite3
import struct
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing, suppress
from math import inf, nextafter
from pathlib import Path

import msgspec

from frostline.drone.archive_pages import rows_in
from frostline.drone.archive_tables import (
    APPLICATION_ID,
    COLUMNS,
    FIRST_WITH_CHECKSUMS,
    LAST_HOUR,
    TYPES,
    Head,
    Part,
    Row,
    Totals,
    into,
    is_sound,
)
from frostline.drone.coverage import Cover, spans_of
from frostline.drone.rosters import Rosters
from frostline.formats.batch import NAME_BYTES
from frostline.formats.health import Battery
from frostline.formats.reading import describe_reading, is_authentic, raw_of
from frostline.formats.survey import HOUR_S, MOTES_MAX, Survey
from frostline.geo.geography import Geography
from frostline.mote.time.clock import LAST_S

UNREADABLE = sqlite3.Error, UnicodeError, MemoryError  # what SQLite makes of a damaged file
STRUCTURE = "structure"  # damage that cost no row

_HEAD_PAGE = 2
_FIRST_APPLICATION_ID = 0x46524F31  # of 0.1.0, whose readings are as today's, but whose flights cover nothing
_OF_VERDICTS = {"flights", "open_rounds", "missing", "damage"}  # any hour may rest on any of their rows
_EVERY_HOUR = "flights", 0
_OF_ONE_ROW = "survey", "start", "geography"
_TWINS = "rosters", "rosters_copy"
_CLASSES = {"INT": int, "REAL": float, "TEXT": str, "BLOB": bytes}
_MAY_BE_NULL = {*COLUMNS["motes"], *Battery._fields, "due_at_flight"} - {"mote", "state"}
_LIMITS = {
    "mote": MOTES_MAX,
    "flight": 1 << 20,
    "at_s": 10 * LAST_S,
    "heard_s": 10 * LAST_S,
    "unix_s": 1 << 35,
}
_NEW_COLUMNS = {"missing": (None,), "batches": (0,)}  # as an earlier format's rows are filled up


def open_as_it_is(path: Path) -> sqlite3.Connection:
    """The file alone, whatever lies beside it, and even if it is shorter than its header says."""
    connection = sqlite3.connect(f"{path.absolute().as_uri()}?immutable=1", uri=True, isolation_level=None)
    connection.execute("PRAGMA writable_schema = ON")
    return connection


def passes_sqlites_check(connection: sqlite3.Connection) -> bool:
    with suppress(*UNREADABLE):
        return connection.execute("PRAGMA integrity_check(1)").fetchall() == [("ok",)]
    return False


def head_of(path: Path) -> Head | None:
    number, row = next(rows_in(path), (0, ()))
    if number == _HEAD_PAGE and tuple(map(type, row)) == (int, int, bytes, int, int):
        return Head(*row)
    return None


def salvage(images: Sequence[Path], new: sqlite3.Connection) -> bool:
    """All sound rows of the first image, and the readings of the others. False if there are none."""
    found, recorded = Totals(), Totals()
    records = defaultdict[str, list[Row]](list)
    for table, row in _sound_rows(images[0], recorded):
        found.add_row(table, row)
        if table in (*_TWINS, *_OF_ONE_ROW):
            records[table].append(row[:-1])
        else:
            _insert(new, table, row[:-1])
    for image in images[1:]:
        for table, row in _sound_rows(image, Totals()):
            if table == "readings":
                _insert(new, table, row[:-1])
    damaged = _damaged_parts(head_of(images[0]), found, recorded)
    for table in _OF_ONE_ROW:
        new.executemany(f"INSERT {into(table)}", records[table][-1:])
    first, second = (records[table] for table in _TWINS)
    are_alike = len(first) == 1 and first == second
    kept = [records[table] for table in _TWINS if (table, 0) not in damaged or are_alike]
    for table in _TWINS if kept else ():
        new.executemany(f"INSERT {into(table)}", kept[0])
    damaged -= {(table, 0) for table in _TWINS}
    _record_damage(new, damaged if kept else {*damaged, ("rosters", 0)})
    return bool(found) or head_of(images[0]) is not None


def is_of_an_earlier_format(path: Path) -> bool:
    """Than the first with checksums."""
    with path.open("rb") as file:
        header = file.read(72)
    is_earlier = int.from_bytes(header[60:64]) < FIRST_WITH_CHECKSUMS and head_of(path) is None
    return is_earlier and int.from_bytes(header[68:]) in (APPLICATION_ID, _FIRST_APPLICATION_ID)


def upgrade(images: Sequence[Path], new: sqlite3.Connection, survey: Survey | None) -> None:
    """Nothing ties an earlier format's log to its file. So the verdicts are those of the first image that
    SQLite finds whole, and the others only add readings and codewords. `survey` checks the readings."""
    whole = [image for image in images if passes_as_an_earlier_format(image)]
    damaged: set[Part] = set() if whole else {_EVERY_HOUR}
    for place, image in enumerate(dict.fromkeys([*whole, *images])):
        with closing(open_as_it_is(image)) as old:
            for table in ("readings", "codewords") if place else COLUMNS:
                try:
                    for row in _earlier_rows(old, table):
                        if _is_plausible(table, row, survey):
                            _insert(new, table, row)
                        elif not place:
                            damaged.add(_part_of_earlier(table, row))
                except UNREADABLE:
                    damaged |= set() if place else {(table, 0), _EVERY_HOUR}
        for _, row in () if image in whole else rows_in(image):
            if _is_plausible("readings", row, survey):
                _insert(new, "readings", row)
    new.execute("INSERT INTO rosters_copy (record) SELECT record FROM rosters")
    if damaged:
        _record_damage(new, damaged)


def _sound_rows(image: Path, recorded: Totals) -> Iterator[tuple[str, Row]]:
    """Each with its table. The rows of `totals` go into `recorded`."""
    for _, row in rows_in(image):
        if table := next((table for table in COLUMNS if is_sound(table, row)), None):
            yield table, row
        elif tuple(map(type, row)) == (str, int, int) and row[0] in COLUMNS:
            recorded.add(row[:2], row[2])


def _damaged_parts(head: Head | None, found: Totals, recorded: Totals) -> set[Part]:
    if head and found.of_all() == head.total:
        return set()
    damaged = found.differing_from(recorded)
    if head and recorded.of_all() == head.total:
        return damaged
    # A part may be gone with its total, and the flights may be of another commit than the readings.
    return damaged | {_EVERY_HOUR} | ({(table, 0) for table in _TWINS} - recorded.keys())


def _insert(new: sqlite3.Connection, table: str, row: Row) -> None:
    verb = "REPLACE" if table == "readings" and row[4] == "sealed" else "IGNORE"
    new.execute(f"INSERT OR {verb} {into(table)}", row)


def _record_damage(new: sqlite3.Connection, damaged: set[Part]) -> None:
    flights = _fill_the_holes(new)
    tables = {table for table, _ in damaged}
    hours = spans_of(sorted(hour for table, hour in damaged if table == "readings"))
    rows: list[Row] = [("readings", *span) for span in hours]
    rows += [
        (table, 0, LAST_HOUR if table in _OF_VERDICTS else -1) for table in sorted(tables - {"readings"})
    ]
    new.executemany(f"INSERT {into('damage')}", ((flights, *row) for row in rows or [(STRUCTURE, 0, -1)]))
    if "depths" in tables:  # some of them would pass for all
        new.execute("DELETE FROM depths")
    if tables & {*_OF_VERDICTS, "readings", "batches", "awaiting_seal", "codewords", "paused"}:
        new.execute("UPDATE batches SET is_in_doubt = 1")
        new.execute("DELETE FROM paused")


def _fill_the_holes(new: sqlite3.Connection) -> int:
    """Motes and flights are numbered without holes. Return the number of flights."""

    def last(column: str, *tables: str) -> int:
        query = "SELECT coalesce(max({}), -1) FROM {}"
        return max(int(new.execute(query.format(column, table)).fetchone()[0]) for table in tables)

    motes = range(last("mote", "motes", "readings", "health", "links") + 1)
    new.executemany("INSERT OR IGNORE INTO motes (mote) VALUES (?)", zip(motes))
    flights = max(last("flight", "flights", "readings", "health") + 1, last("flight", "damage"))
    times_s, at_s = dict(new.execute("SELECT flight, at_s FROM flights")), 0.0
    for flight in range(flights):
        at_s = times_s.get(flight, nextafter(at_s, inf))  # as an undated flight is filed
        new.execute(f"INSERT OR IGNORE {into('flights')}", (flight, *Cover(at_s), 0, 0))
    return flights


def passes_as_an_earlier_format(image: Path) -> bool:
    with closing(open_as_it_is(image)) as old:
        return is_of_an_earlier_format(image) and passes_sqlites_check(old)


def _earlier_rows(old: sqlite3.Connection, table: str) -> Iterable[Row]:
    if not old.execute("SELECT 1 FROM sqlite_master WHERE name = ?", (table,)).fetchone():
        if table in ("flights", "readings", "missing"):
            raise sqlite3.DatabaseError("a table that every format has is lost")
        return ()
    return ((*row, *_NEW_COLUMNS.get(table, ())) for row in old.execute(f"SELECT * FROM {table}"))


def _part_of_earlier(table: str, row: Row) -> Part:
    """Of a damaged row. A reading whose id and time disagree may be of any hour."""
    if table != "readings":
        return table, 0
    return (table, int(row[2] / HOUR_S)) if _is_plausible(table, row, None) else _EVERY_HOUR


def _is_plausible(table: str, row: Row, survey: Survey | None) -> bool:
    """As far as a row without a checksum can tell."""
    if len(row) != len(COLUMNS[table]):
        return False
    named = dict(zip(COLUMNS[table], row, strict=True))
    for (column, value), kind in zip(named.items(), TYPES[table], strict=True):
        if value is None and column in _MAY_BE_NULL and (table, column) != ("health", "heard_s"):
            continue
        # A page has a float that is a whole number as an integer.
        if type(value) not in (_CLASSES[kind], int if kind == "REAL" else None):
            return False
        if column in _LIMITS and not abs(value) < _LIMITS[column]:
            return False
    try:
        if table == "readings":
            raw = raw_of(row[0], row[3])
            is_true = describe_reading(raw) == row[:4] and (not survey or is_authentic(survey, raw))
            return is_true and row[4] in ("sealed", "pending") and bool(re.fullmatch(r"[\w-]*", row[5]))
        if table in ("rosters", "geography"):
            msgspec.json.decode(row[0], type=Rosters if table == "rosters" else Geography)
        has_a_name = table == "survey" or "name" not in named or len(named["name"]) == NAME_BYTES
        return has_a_name and named.get("mote", 0) >= 0
    except (TypeError, ValueError, AttributeError, OverflowError, struct.error, msgspec.DecodeError):
        return False
