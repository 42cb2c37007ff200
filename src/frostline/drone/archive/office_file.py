"""The office's file: the readings that came through gateways, and what the office knows (docs/gateway.md).

It lies beside the archive, and only grows. The office never writes to the archive itself, so it holds up no
flight or merge, and nothing that a gateway says can reach a verdict or free a mote's flash. with_office.py
joins the two files for readers.

Most of its readings come again by a flight. The office *marks* those, so that readers need not compare them
again. Marks are only an index: they count while the archive has the flights against which they were made.

Readings are numbered from 1 in the order of arrival. One that damage has taken keeps its number, as a *lost
row* with no payload, until it comes again. This module has the layout, office_access.py opens the file, and
office_repair.py checks and repairs it.
"""

import secrets
import sqlite3
from collections.abc import Iterable
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

from frostline.drone.archive.tables import PAGE_BYTES, Row, checksum

FORMAT = 1  # SQLite's `user_version`
APPLICATION_ID = 0x46524F46  # "FROF"
NOBODY = -1  # the mote of a lost row of which only the number is known
TIME_OF_RECORD = "substr(payload, 5, 4)"  # the bytes in which a record or a profile has its own time
FIRST_TABLES = (
    "TABLE head (fingerprint BLOB, id INT, places BLOB, mark INT, flights INT, lineage INT)",
    """TABLE readings (
    number INTEGER PRIMARY KEY, reading TEXT, mote INT, at_s REAL, payload BLOB, came_s REAL, gateway INT,
    checksum INT, mark INT DEFAULT 0
)""",
    "UNIQUE INDEX reading_once ON readings (mote, at_s, reading)",
    "INDEX readings_by_mark ON readings (mote, mark, at_s)",
    "TABLE events (number INTEGER PRIMARY KEY, record BLOB)",
    "TABLE memory (record BLOB)",
    """TABLE destinations (
    key TEXT PRIMARY KEY, name TEXT, reading INT, event INT, trouble TEXT, is_used INT
)""",
)
# Release 0.6.0 made no such tables. The first writer adds them.
LATER_TABLES = (
    "TABLE extent (last INT, checksum INT)",
    "TABLE set_aside (key TEXT, is_event INT, number INT, why TEXT, UNIQUE (key, is_event, number))",
    f"INDEX readings_by_time ON readings (mote, {TIME_OF_RECORD})",
)


class OfficeHead(NamedTuple):
    """The one row of `head`."""

    fingerprint: bytes  # of the survey
    id: int  # drawn when the file was made
    places: bytes  # the survey's layout, for the time before the first flight
    mark: int  # the readings with this mark are in the archive's first `flights`, if those have `lineage`
    flights: int
    lineage: int


class Arrival(NamedTuple):
    """A reading that came through a gateway."""

    reading: str
    mote: int
    at_s: float  # as its source stamped it
    payload: bytes
    came_s: float  # when it first arrived, by the office's clock
    gateway: int


ARRIVALS = f"SELECT {', '.join(Arrival._fields)}, checksum, number FROM readings"


def office_file_of(archive: Path) -> Path:
    real = archive.resolve()
    return real.with_name(f"{real.stem}-office{real.suffix}")


def is_sound(row: Row) -> bool:
    """Whether a row that `ARRIVALS` selects has the right checksum."""
    return bool(checksum("readings", row[:-2]) == row[-2])


def is_lost(row: Row) -> bool:
    """Whether a row that `ARRIVALS` selects only keeps the place of a reading that damage has taken."""
    return row[3] is None and row[-2] is None


def new_head(fingerprint: bytes) -> OfficeHead:
    return OfficeHead(fingerprint, secrets.randbits(62), b"", 1, 0, 0)


def make(path: Path, head: OfficeHead) -> None:
    """Make an office's file that has no readings. The caller must sync it."""
    tables = "".join(f"CREATE {one};" for one in (*FIRST_TABLES, *LATER_TABLES))
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.executescript(
            f"PRAGMA page_size = {PAGE_BYTES}; PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; {tables}"
            f" PRAGMA application_id = {APPLICATION_ID}; PRAGMA user_version = {FORMAT}"
        )
        connection.execute("INSERT INTO head VALUES (?, ?, ?, ?, ?, ?)", head)
        note_extent(connection)


def add_later_tables(connection: sqlite3.Connection, are_temporary: bool) -> None:
    found = {name for (name,) in connection.execute("SELECT name FROM sqlite_master")}
    for one in LATER_TABLES:
        if one.split()[1] not in found and (one.startswith("TABLE") or not are_temporary):
            connection.execute(f"CREATE {'TEMP ' * are_temporary}{one}")


def last_number(connection: sqlite3.Connection) -> int:
    return int(connection.execute("SELECT coalesce(max(number), 0) FROM readings").fetchone()[0])


def extent_row(last: int) -> Row:
    """The one row of `extent`, by which the loss of the newest rows is noticed."""
    return last, checksum("readings", [FORMAT, last])


def note_extent(connection: sqlite3.Connection) -> None:
    connection.execute("DELETE FROM extent")
    connection.execute("INSERT INTO extent VALUES (?, ?)", extent_row(last_number(connection)))


def add_arrivals(
    connection: sqlite3.Connection, arrivals: Iterable[Arrival], numbers: Iterable[int] | None = None
) -> list[Arrival]:
    """Add the readings, and return those of which the file had no sound row. Call it in a transaction.

    A reading whose row is damaged or lost takes that row's place. `numbers` are those that the readings have
    in another copy of this same file, and find their places even if the lost rows do not name them.
    """
    new, columns, known = [], f"({', '.join(Arrival._fields)}, checksum)", iter(numbers or ())
    named = "SELECT number FROM readings WHERE mote = ? AND at_s = ? AND reading = ?"
    nameless = f"FROM readings WHERE number = ? AND mote = {NOBODY}"
    for one in arrivals:
        own = connection.execute(f"{ARRIVALS} WHERE number = ({named})", (*one[1:3], one.reading)).fetchone()
        place = own and own[-1:]
        if number := next(known, None):
            if own:
                if connection.execute(f"DELETE {nameless}", (number,)).rowcount and own[-1] < number:
                    # The row moves up, since the last number must never fall.
                    connection.execute("UPDATE readings SET number = ? WHERE number = ?", (number, own[-1]))
                    place = (number,)
            else:
                place = connection.execute(f"SELECT number {nameless}", (number,)).fetchone()
        if own and own[0] == one.reading and is_sound(own):
            continue
        new.append(one := one._replace(came_s=float(one.came_s) + 0.0))  # as SQLite will give it back
        values = *one, checksum("readings", one)
        if place:
            query = f"UPDATE readings SET {columns} = (?,?,?,?,?,?,?) WHERE number = ?"
            connection.execute(query, (*values, *place))
        else:
            connection.execute(f"INSERT INTO readings {columns} VALUES (?,?,?,?,?,?,?)", values)
    if new:
        note_extent(connection)
    return new
