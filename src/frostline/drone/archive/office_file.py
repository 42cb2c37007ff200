"""The office's file: the readings that came through gateways, and what the office knows (docs/gateway.md).

It lies beside the archive, and only grows. The office never writes to the archive itself, so it holds up no
flight or merge, and nothing that a gateway says can reach a verdict or free a mote's flash. with_office.py
joins the two files for readers.

Most of its readings come again by a flight. The office *marks* those, so that readers need not compare them
again. Marks are only an index: they count while the archive has the flights against which they were made.
"""

import os
import secrets
import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import NamedTuple

from frostline.atomic_write import sync
from frostline.drone.archive.tables import Row, checksum
from frostline.errors import UserError
from frostline.formats.version import NewerFormat

FORMAT = 1  # SQLite's `user_version`
_APPLICATION_ID = 0x46524F46  # "FROF"
_WAITS_S = 60  # for another writer
_CACHE_KIB = 256 << 10  # of a reader. Rows lie in the order of arrival, and are read mote by mote
_SCHEMA = f"""
BEGIN;
CREATE TABLE head (fingerprint BLOB, id INT, places BLOB, mark INT, flights INT, lineage INT);
CREATE TABLE readings (
    number INTEGER PRIMARY KEY, reading TEXT, mote INT, at_s REAL, payload BLOB, came_s REAL, gateway INT,
    checksum INT, mark INT DEFAULT 0
);
CREATE UNIQUE INDEX reading_once ON readings (mote, at_s, reading);
CREATE INDEX readings_by_mark ON readings (mote, mark, at_s);
CREATE TABLE events (number INTEGER PRIMARY KEY, record BLOB);
CREATE TABLE memory (record BLOB);
CREATE TABLE destinations (
    key TEXT PRIMARY KEY, name TEXT, reading INT, event INT, trouble TEXT, is_used INT
);
PRAGMA application_id = {_APPLICATION_ID};
PRAGMA user_version = {FORMAT};
"""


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


def open_to_write(path: Path, fingerprint: bytes) -> sqlite3.Connection:
    """Open the office's file, or make it if there is none. Each commit is on the disk when it returns."""
    if not path.exists():
        _make(path, fingerprint)
    connection = sqlite3.connect(path, _WAITS_S, isolation_level=None, check_same_thread=False)
    try:
        if checked_head(path, connection).fingerprint != fingerprint:
            raise UserError(f"{path} belongs to another survey; move it away")
        connection.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL")
    except BaseException:
        connection.close()
        raise
    return connection


def open_to_read(path: Path) -> sqlite3.Connection:
    """Open the office's file as a snapshot of one instant.

    The file may be on a read-only card, if it has no write-ahead log.
    """
    is_live = os.access(path.parent, os.W_OK) or path.with_name(f"{path.name}-wal").exists()
    how = "mode=ro" if is_live else "immutable=1"
    connection = sqlite3.connect(f"{path.absolute().as_uri()}?{how}", _WAITS_S, uri=True)
    connection.execute(f"PRAGMA cache_size = -{_CACHE_KIB}")
    connection.execute("BEGIN")
    return connection


def checked_head(path: Path, connection: sqlite3.Connection) -> OfficeHead:
    (application,), (found,) = (
        connection.execute(f"PRAGMA {one}").fetchone() for one in ("application_id", "user_version")
    )
    if application == _APPLICATION_ID and found > FORMAT:
        raise NewerFormat(str(path), found, FORMAT)
    if application != _APPLICATION_ID or not (row := connection.execute("SELECT * FROM head").fetchone()):
        raise sqlite3.DatabaseError("it is no file of an office")
    return OfficeHead(*row)


@contextmanager
def transaction(connection: sqlite3.Connection) -> Iterator[None]:
    connection.execute("BEGIN IMMEDIATE")
    with connection:
        yield


def add_arrivals(connection: sqlite3.Connection, arrivals: Iterable[Arrival]) -> list[Arrival]:
    """Insert the readings, and return those that are new. The caller must have begun a transaction."""
    query = f"INSERT OR IGNORE INTO readings ({', '.join(Arrival._fields)}, checksum) VALUES (?,?,?,?,?,?,?)"
    rows = (one._replace(came_s=float(one.came_s) + 0.0) for one in arrivals)  # as SQLite will give it back
    return [one for one in rows if connection.execute(query, (*one, checksum("readings", one))).rowcount]


def _make(path: Path, fingerprint: bytes) -> None:
    draft = path.with_name(f"{path.name}.part")
    draft.unlink(missing_ok=True)
    if (log := path.with_name(f"{path.name}-wal")).exists():  # of a file that was moved away without it
        log.replace(log.with_name(f"{log.name}.stray-{secrets.token_hex(4)}"))
    with closing(sqlite3.connect(draft, isolation_level=None)) as connection:
        connection.executescript(f"PRAGMA journal_mode = OFF; {_SCHEMA}")
        connection.execute(
            "INSERT INTO head VALUES (?, ?, x'', 1, 0, 0)", (fingerprint, secrets.randbits(62))
        )
        connection.commit()
    sync(draft)
    draft.replace(path)
    sync(path.parent)
