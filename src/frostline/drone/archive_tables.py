"""The archive's tables, and the checksums that tie them together (docs/formats.md, "The archive").

Each row ends in a checksum of its table's name and its values. `totals` has the sum of these for each *part*:
a table, or one hour of `readings`. `head` has the sum of all. Triggers keep the three in step with every
write. So a file whose rows add up to its head is as some commit left it, and in any other the totals show
which parts are not.
"""

import sqlite3
from collections import defaultdict
from collections.abc import Sequence
from hashlib import blake2b
from typing import Any, NamedTuple

from msgspec.msgpack import encode

from frostline.formats.health import Battery, Vitals
from frostline.formats.survey import HOUR_S

APPLICATION_ID = 0x46524F32  # "FRO2"
ARCHIVE_FORMAT = 7  # SQLite's `user_version`. Raise it also when a record gains a field that must not be lost
FIRST_WITH_CHECKSUMS = 3  # the tables have been the same since
PAGE_BYTES = 4096
LAST_HOUR = 1 << 32  # later than any

Row = tuple[Any, ...]
Part = tuple[str, int]  # a table, and an hour if that is `readings`

_SUM_MASK = (1 << 62) - 1  # so that SQLite can add two sums

# Every value is in its row's own record, and none in SQLite's rowid, so that a row can be read from any page.
# A table only ever gains columns at its end.
_TABLES = {
    "survey": "name TEXT, fingerprint BLOB",
    "start": "unix_s REAL",
    "depths": "depth_m REAL",
    "geography": "record TEXT",
    "rosters": "record TEXT",
    "flights": "flight INT PRIMARY KEY, at_s REAL, since_s REAL, in_round_s INT, finished INT,"
    " given_up_s REAL",
    "open_rounds": "flight INT, start_tick INT, nonce INT",
    "paused": "flight INT, record BLOB",
    "missing": "name BLOB, first_hour INT, last_hour INT, spoils INT, rank INT, due_at_flight INT",
    "damage": "flight INT, what TEXT, first_hour INT, last_hour INT",
    "motes": "mote INT PRIMARY KEY, x REAL, y REAL, state TEXT DEFAULT 'unvisited', heard_s REAL,"
    " pending INT, codewords INT, room_bytes INT, neighbours INT, clock_error_s REAL, roster_version INT",
    "health": f"mote INT, flight INT, heard_s REAL, {' INT, '.join(Battery._fields + Vitals._fields)} INT",
    "links": "mote INT, neighbour INT, percent_in INT, percent_out INT",
    "readings": "reading TEXT PRIMARY KEY, mote INT, at_s REAL, payload BLOB, state TEXT, batch TEXT,"
    " flight INT",
    "batches": "name BLOB PRIMARY KEY, sealed INT, is_in_doubt INT",
    "awaiting_seal": "name BLOB, reading TEXT",
    "codewords": "name BLOB, mote INT, row BLOB",
    "rosters_copy": "record TEXT",  # no flight can fetch this record again
}
COLUMNS = {table: [column.split()[0] for column in text.split(", ")] for table, text in _TABLES.items()}
TYPES = {table: [column.split()[1] for column in text.split(", ")] for table, text in _TABLES.items()}
SCHEMA = [
    "CREATE TABLE head (format INT, total INT, session BLOB, began_at_total INT, changes INT)",
    "CREATE TABLE totals (name TEXT, hour INT, total INT, PRIMARY KEY (name, hour))",
    *(f"CREATE TABLE {table} ({text}, checksum INT DEFAULT 0)" for table, text in _TABLES.items()),
    "CREATE INDEX readings_by_mote ON readings (mote, at_s)",
    "CREATE INDEX missing_by_name ON missing (name)",
    "CREATE UNIQUE INDEX health_once ON health (mote, flight)",
    "CREATE UNIQUE INDEX link_once ON links (mote, neighbour)",
    "CREATE UNIQUE INDEX awaiting_once ON awaiting_seal (name, reading)",
    "CREATE UNIQUE INDEX codeword_once ON codewords (name, mote, row)",
]


class Head(NamedTuple):
    """Which state of the archive this is. A *session* is all that one program writes between its opening and
    its closing of the file."""

    format: int
    total: int
    session: bytes
    began_at_total: int
    changes: int

    def follows(self, other: "Head") -> bool:
        if self.session == other.session:
            return self.changes >= other.changes
        return self.began_at_total == other.total


class Totals(defaultdict[Part, int]):
    """The sums of rows' checksums, by part."""

    def __init__(self) -> None:
        super().__init__(int)

    def add(self, part: Part, amount: int) -> None:
        self[part] = (self[part] + amount) & _SUM_MASK

    def add_row(self, table: str, row: Row) -> None:
        """The row ends in its checksum."""
        self.add((table, int(row[2] / HOUR_S) if table == "readings" else 0), row[-1])

    def of_all(self) -> int:
        return sum(self.values()) & _SUM_MASK

    def differing_from(self, other: "Totals") -> set[Part]:
        return {part for part in {*self, *other} if self.get(part, 0) != other.get(part, 0)}


def select(table: str) -> str:
    return f"SELECT {', '.join(COLUMNS[table])} FROM {table}"


def into(table: str) -> str:
    """What follows the verb of an insert."""
    return f"INTO {table} ({', '.join(COLUMNS[table])}) VALUES ({', '.join('?' * len(COLUMNS[table]))})"


def checksum(*values: Any) -> int:
    """SQLite keeps a float that is a whole number as an integer, so the two count as equal."""
    plain = [
        int(one) if type(one) is float and one.is_integer() and abs(one) < 2**63 else one for one in values
    ]
    return int.from_bytes(blake2b(encode(plain), digest_size=8).digest(), signed=True)


def is_sound(table: str, row: Sequence[Any]) -> bool:
    return len(row) == len(COLUMNS[table]) + 1 and checksum(table, *row[:-1]) == row[-1]


def create_tables(connection: sqlite3.Connection) -> None:
    connection.executescript(
        f"PRAGMA page_size = {PAGE_BYTES}; PRAGMA auto_vacuum = NONE; BEGIN; {'; '.join(SCHEMA)};"
        f" INSERT INTO head VALUES ({ARCHIVE_FORMAT}, 0, x'', 0, 0);"
        f" PRAGMA application_id = {APPLICATION_ID}; PRAGMA user_version = {ARCHIVE_FORMAT}; END"
    )


def keep_checksums(connection: sqlite3.Connection) -> None:
    """The triggers are this connection's alone, so what another program writes shows as damage."""
    connection.create_function("checksum_of", -1, checksum, deterministic=True)
    connection.execute("PRAGMA recursive_triggers = ON")  # so that a row which is replaced counts as deleted
    connection.execute("PRAGMA secure_delete = ON")  # so that no row which was deleted is found in the pages
    connection.execute("PRAGMA temp_store = MEMORY")
    for table, columns in COLUMNS.items():
        listed = ", ".join(columns)
        mark = f"UPDATE {table} SET checksum = checksum_of('{table}', {listed}) WHERE rowid = NEW.rowid;"
        less = f"- (OLD.checksum & {_SUM_MASK})"
        bodies = {
            "INSERT": mark,
            f"UPDATE OF {listed}": mark,
            "UPDATE OF checksum": _tally(table, f"(NEW.checksum & {_SUM_MASK}) {less}"),
            "DELETE": _tally(table, less),
        }
        for number, (event, body) in enumerate(bodies.items()):
            connection.execute(
                f"CREATE TEMP TRIGGER {table}_{number} AFTER {event} ON {table} BEGIN {body} END"
            )


def _tally(table: str, amount: str) -> str:
    hour = f"CAST(OLD.at_s / {HOUR_S} AS INT)" if table == "readings" else "0"
    added = f"total = (total + {amount}) & {_SUM_MASK}"
    return f"""
        INSERT INTO totals VALUES ('{table}', {hour}, ({amount}) & {_SUM_MASK})
        ON CONFLICT DO UPDATE SET {added};
        UPDATE head SET {added}, changes = changes + 1;"""
