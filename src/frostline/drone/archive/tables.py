"""The archive's tables, and the checksums that tie them together (docs/formats.md, "The archive").

Each row ends in a checksum of its table's name and its values. `totals` has the sum of these for each *part*:
a table, or one mote's rows of it. `head` has the sum of all. Triggers keep the three in step with every
write. So a part that adds up is as the head's commit left it, whatever has become of the rest of the file,
and a command need check only the parts that it reads.
"""

import sqlite3
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial
from hashlib import blake2b
from struct import Struct
from typing import Any, NamedTuple, TypeVar

from msgspec.msgpack import encode

from frostline.formats.health import Battery, Vitals

APPLICATION_ID = 0x46524F32  # "FRO2"
ARCHIVE_FORMAT = 11  # SQLite's `user_version`. Raise it also when a record gains a field that must be kept
WITH_THESE_TABLES = 8, 9, 10, ARCHIVE_FORMAT  # the formats that are read as they are. The last is written
PAGE_BYTES = 4096
LAST_HOUR = 1 << 32  # later than any
STRUCTURE = "structure"  # damage that cost no fact
CONFINED = -1  # in `ids` of `damage`: a merge has settled the covers that it touched, so it voids no others
SUM_MASK = (1 << 62) - 1  # so that SQLite can add two sums
UNREADABLE = sqlite3.Error, UnicodeError, MemoryError  # what SQLite makes of a damaged file

Row = tuple[Any, ...]
Part = tuple[str, int]  # a table, and the value of its column in `PARTS`, or 0
Share = Callable[[Callable[[list[Part]], None], list[list[Part]]], Iterable[None]]
_Result = TypeVar("_Result")

# Every value is in its row's own record, and none in SQLite's rowid, so that a row can be read from any page.
# A table only ever gains columns at its end.
_TABLES = {
    "survey": "name TEXT, fingerprint BLOB",
    "start": "unix_s REAL",
    "depths": "depth_m REAL",
    "geography": "record TEXT",
    "rosters": "record TEXT",
    "flights": "flight INT PRIMARY KEY, at_s REAL, since_s REAL, in_round_s INT, finished INT,"
    " given_up_s REAL, began_s REAL, is_undated INT, saves INT",
    "frontiers": "flight INT, start_tick INT, nonce INT",
    "paused": "flight INT, record BLOB",
    "missing": "name BLOB, first_hour INT, last_hour INT, spoils INT, rank INT, due_at_flight INT",
    "damage": "flight INT, what TEXT, first_hour INT, last_hour INT, ids INT",
    "motes": "mote INT PRIMARY KEY, x REAL, y REAL, state TEXT DEFAULT 'unvisited', heard_s REAL,"
    " pending INT, codewords INT, room_bytes INT, neighbours INT, clock_error_s REAL, roster_version INT",
    "health": f"mote INT, flight INT, heard_s REAL, {' INT, '.join(Battery._fields + Vitals._fields)} INT",
    "links": "mote INT, neighbour INT, percent_in INT, percent_out INT",
    "readings": "reading TEXT PRIMARY KEY, mote INT, at_s REAL, payload BLOB, state TEXT, batch TEXT,"
    " flight INT",
    "blocks": "mote INT, what TEXT, first_s REAL, last_s REAL, content BLOB",
    "parities": "members BLOB, content BLOB",
    "batches": "name BLOB, sealed INT, is_in_doubt INT, period INT",
    "awaiting_seal": "name BLOB, reading TEXT",
    "codewords": "name BLOB, mote INT, row BLOB",
    "branches": "record BLOB",
    "hours": "hour INT PRIMARY KEY, readings INT, pending INT, ids INT, states INT",
    "landings": "flight INT PRIMARY KEY, heard_s REAL, readings INT",
    "summaries": "mote INT PRIMARY KEY, record BLOB",
    "rosters_copy": "record TEXT",  # no flight can fetch this record again
    "site_files": "saved_s INT, text TEXT",  # sites/versions.py
    "flown_by": "flight INT, format INT",  # flights of 0.5.0 and before have no row
    "visits": "mote INT, flight INT, at_s REAL, is_emptied INT, set_s INT, visited_s INT, lead_s INT,"
    " was_wrong INT, was_in_doubt INT, was_set INT, correction_s INT, righted_s INT, is_righting_known INT,"
    " up_s INT, first_number INT, next_number INT",  # visit_rows.py
    "merges": "first_flight INT, flights INT",  # teams flew apart from the first until there were so many
}
LATER_TABLES = {"site_files": 10, "flown_by": 10, "visits": 11, "merges": 11}  # by the format that added each
_LATER_INDEXES = {"visits": "CREATE INDEX visits_by_mote ON visits (mote)"}
COLUMNS = {table: [column.split()[0] for column in text.split(", ")] for table, text in _TABLES.items()}
TYPES = {table: [column.split()[1] for column in text.split(", ")] for table, text in _TABLES.items()}
PARTS = {"readings": "mote", "health": "mote", "blocks": "mote", "visits": "mote", "batches": "period"}
DERIVED = "parities", "hours", "landings", "summaries"  # they can be made again from the others
OF_VERDICTS = "flights", "missing", "damage", "rosters"  # any hour may rest on any of their rows
DECLARED = "survey", "start", "depths", "geography"
ALWAYS_READ = *DECLARED, "rosters", "flights", "landings", "missing", "damage", "motes"
# The default counts as 0 and is as long as a checksum, so that no row grows once it is placed.
DEFINITIONS = {
    table: f"TABLE {table} ({text}, checksum INT DEFAULT {SUM_MASK + 1})" for table, text in _TABLES.items()
}
SCHEMA = [
    "CREATE TABLE head (format INT, total INT, session BLOB, began_at_total INT, changes INT)",
    "CREATE TABLE totals (name TEXT, part INT, total INT, PRIMARY KEY (name, part))",
    *(f"CREATE {one}" for one in DEFINITIONS.values()),
    "CREATE INDEX readings_by_mote ON readings (mote, flight)",
    "CREATE INDEX blocks_by_mote ON blocks (mote, what, last_s, first_s)",
    "CREATE INDEX missing_by_name ON missing (name)",
    "CREATE UNIQUE INDEX health_once ON health (mote, flight)",
    "CREATE UNIQUE INDEX link_once ON links (mote, neighbour)",
    "CREATE UNIQUE INDEX batch_once ON batches (period, name)",
    "CREATE UNIQUE INDEX awaiting_once ON awaiting_seal (name, reading)",
    "CREATE UNIQUE INDEX codeword_once ON codewords (name, mote, row)",
    *_LATER_INDEXES.values(),
]
_PARTS_AT_ONCE = 64
_CHECKSUM = Struct(">q")
_HASHES = {table: blake2b(digest_size=8, person=table.encode()) for table in _TABLES}


class Damaged(Exception):
    """Some part of the file does not add up."""


class Head(NamedTuple):
    """The row of `head`, which identifies this state of the archive.

    A *session* is all that one program writes between its opening and its closing of the file.
    """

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
        self[part] = (self[part] + amount) & SUM_MASK

    def of_all(self) -> int:
        return sum(self.values()) & SUM_MASK

    def differing_from(self, other: "Totals") -> set[Part]:
        return {part for part in {*self, *other} if self.get(part, 0) != other.get(part, 0)}


class Tables:
    """A connection that gives only checked rows. Plain SQL may read a table once it has passed `require`.

    At the first damage it goes on with the sound copy that `mend` returns, or else raises `Damaged`.
    """

    def __init__(
        self, connection: sqlite3.Connection, checked: Iterable[str] = (), is_a_copy: bool = False
    ) -> None:
        self.connection = connection
        self.is_a_copy = is_a_copy  # which is known to be whole
        self.second: sqlite3.Connection | None = None  # to a file that stands still, for another thread
        # For a worker (sharing.py): one more connection to such a file, unless that has been replaced.
        self.open_again: Callable[[], sqlite3.Connection | None] | None = None
        self.mend: Callable[[], sqlite3.Connection] | None = None
        self.require_unchanged: Callable[[], None] = lambda: None  # by a program that heeds no lock
        self._checked: set[str | Part] = set(checked)

    def run(self, query: str, values: Sequence[Any] | dict[str, Any] = ()) -> sqlite3.Cursor:
        return self.connection.execute(query, values)

    def insert(self, table: str, rows: Iterable[Sequence[Any]], on_conflict: str = "ABORT") -> None:
        self.connection.executemany(f"INSERT OR {on_conflict} {into(table)}", rows)

    def replace(self, table: str, rows: Iterable[Sequence[Any]]) -> None:
        self.run(f"DELETE FROM {table}")
        self.insert(table, rows)

    def head(self) -> Head:
        return Head(*self.run("SELECT * FROM head").fetchone())

    def totals(self, table: str) -> dict[int, int]:
        return dict(self.run("SELECT part, total FROM totals WHERE name = ? AND total", (table,)))

    def total(self, table: str, part: int) -> int:
        query = "SELECT coalesce(sum(total), 0) FROM totals WHERE name = ? AND part = ?"
        return int(self.run(query, (table, part)).fetchone()[0])

    def require(self, *tables: str) -> None:
        if not self.is_a_copy and not self._checked.issuperset(wanted := ("totals", *tables)):
            self._mending(self._check_tables, [table for table in wanted if table not in self._checked])

    def require_all(self, share: Share = map) -> None:
        """Check every table, and SQLite's own structure.

        `share` is used like `map` to check the large tables' parts, and may fork workers until it has given
        its first result.
        """
        self.require(*(table for table in COLUMNS if table not in PARTS))
        parts = [(table, part) for table in PARTS for part in self.totals(table)]
        chunks = [parts[first : first + _PARTS_AT_ONCE] for first in range(0, len(parts), _PARTS_AT_ONCE)]
        with ThreadPoolExecutor(1) as helper:
            begin = cache(lambda: self._structure_check_by(helper, "1"))
            for chunk, _ in zip(chunks, share(self._require_parts, chunks), strict=True):
                begin()
                self._checked.update(chunk)
            self._mending(lambda: self._check_structure("1") if self.is_a_copy else begin()())

    def _require_parts(self, parts: Sequence[Part]) -> None:
        for table, part in parts:
            self.require_part(table, part)

    def require_part(self, table: str, part: int) -> None:
        if not self.is_checked(table, part):
            self.rows(table, part)

    def is_checked(self, table: str, part: int) -> bool:
        return self.is_a_copy or not self._checked.isdisjoint([table, (table, part)])

    def require_newest(self, table: str, count: int) -> None:
        """Check the newest `count` rows of a table that only grows.

        Its rows are numbered from 1, so a gap shows.
        """
        self._mending(self._check_newest, table, count)

    def require_room(self) -> None:
        """Check SQLite's list of free pages.

        If that were damaged, new rows would be written over old ones.
        """
        self._mending(self._check_structure, "sqlite_schema")

    def rows(self, table: str, part: int) -> list[Row]:
        """All rows of one part of a table, checked. Each row ends in its checksum."""
        return self._mending(self._read_part, table, part)

    def some(self, table: str, where: str, *values: Any) -> list[Row]:
        """The rows that match `where`, each checked.

        Only `require` or `require_part` shows that none is missing.
        """
        return self._mending(self._read, table, where, values)

    def _mending(self, read: Callable[..., _Result], *arguments: Any) -> _Result:
        try:
            return read(*arguments)
        except (Damaged, TypeError, *UNREADABLE) as error:
            if not self.mend:
                raise Damaged from error
        self.connection, self.is_a_copy, self.mend = self.mend(), True, None
        return read(*arguments)

    def _read(self, table: str, where: str, values: Sequence[Any]) -> list[Row]:
        rows = self.run(f"SELECT * FROM {table} WHERE {where}", values).fetchall()
        _sum_of(table, rows)
        return rows

    def _read_part(self, table: str, part: int) -> list[Row]:
        rows = self.run(f"SELECT * FROM {table} WHERE {PARTS[table]} = ?", (part,)).fetchall()
        if _sum_of(table, rows) != self.total(table, part):
            raise Damaged
        self._checked.add((table, part))
        return rows

    def _check_tables(self, tables: Sequence[str]) -> None:
        with ThreadPoolExecutor(1) as helper:
            check_structures = self._structure_check_by(helper, *tables)
            for table in tables:
                self._check_sum(table)
            check_structures()
        self._checked.update(tables)

    def _structure_check_by(self, helper: ThreadPoolExecutor, *tables: str) -> Callable[[], None]:
        """Prepare SQLite's integrity check of these tables, and return a function that finishes it.

        If there is a `second` connection, the check begins at once on that, in the `helper` thread.
        """
        if self.second and not self.is_a_copy:
            return helper.submit(Tables(self.second)._check_structure, *tables).result
        return partial(self._check_structure, *tables)

    def _check_sum(self, table: str) -> None:
        if table == "totals":
            found = sum(
                total for name, total in self.run("SELECT name, total FROM totals") if name in COLUMNS
            )
            recorded = self.head().total
        else:
            found = _sum_of(table, self.run(f"SELECT * FROM {table}"))
            recorded = sum(self.totals(table).values()) & SUM_MASK
        if found & SUM_MASK != recorded:
            raise Damaged

    def _check_newest(self, table: str, count: int) -> None:
        (last,) = self.run(f"SELECT coalesce(max(rowid), 0) FROM {table}").fetchone()
        if last <= count:
            self._check_tables([table])
        elif len(self._read(table, "rowid > ?", [last - count])) != count:
            raise Damaged

    def _check_structure(self, *tables: str) -> None:
        if any(self.run(f"PRAGMA integrity_check({one})").fetchall() != [("ok",)] for one in tables):
            raise Damaged


def select(table: str) -> str:
    return f"SELECT {', '.join(COLUMNS[table])} FROM {table}"


def into(table: str) -> str:
    """The SQL that follows `INSERT` for one row of this table."""
    return f"INTO {table} ({', '.join(COLUMNS[table])}) VALUES ({', '.join('?' * len(COLUMNS[table]))})"


def checksum(table: str, values: object) -> int:
    digest = _HASHES[table].copy()
    digest.update(encode(values))
    return int.from_bytes(digest.digest(), signed=True)


def _sum_of(table: str, rows: Iterable[Row]) -> int:
    """The sum of the rows' checksums. Raises `Damaged` if a row's checksum is wrong.

    `checksum` is inlined, since a flight waits for this to run over a third of a million rows.
    """
    total, fresh, number_of = 0, _HASHES[table].copy, _CHECKSUM.unpack
    for row in rows:
        digest = fresh()
        digest.update(encode(row[:-1]))
        if number_of(digest.digest())[0] != row[-1]:
            raise Damaged
        total += row[-1]
    return total & SUM_MASK


def create_tables(connection: sqlite3.Connection) -> None:
    connection.executescript(
        f"PRAGMA page_size = {PAGE_BYTES}; PRAGMA auto_vacuum = NONE; BEGIN; {'; '.join(SCHEMA)};"
        f" INSERT INTO head VALUES ({ARCHIVE_FORMAT}, 0, x'', 0, 0);"
        f" PRAGMA application_id = {APPLICATION_ID}; PRAGMA user_version = {ARCHIVE_FORMAT}; END"
    )


def add_later_tables(connection: sqlite3.Connection, are_temporary: bool) -> None:
    """Give an archive of an earlier format the tables that it lacks. Temporary ones leave its file alone."""
    present = {name for (name,) in connection.execute("SELECT name FROM sqlite_master")}
    for table in LATER_TABLES:
        if table not in present:
            connection.execute(f"CREATE {'TEMP ' * are_temporary}{DEFINITIONS[table]}")
            if table in _LATER_INDEXES and not are_temporary:
                connection.execute(_LATER_INDEXES[table])


def schema_since(found: int) -> list[str]:
    """The statements of `SCHEMA` that an archive of the format `found` lacks."""
    later = [table for table, since in LATER_TABLES.items() if since > found]
    indexes = [_LATER_INDEXES[table] for table in later if table in _LATER_INDEXES]
    return [*(f"CREATE {DEFINITIONS[table]}" for table in later), *indexes]


def keep_checksums(connection: sqlite3.Connection) -> None:
    """Install the triggers that keep the checksums up to date.

    They belong to this connection alone, so what another program writes shows as damage.
    """
    connection.create_function("checksum_of", -1, lambda table, *row: checksum(table, row))
    connection.execute("PRAGMA recursive_triggers = ON")  # so that a row which is replaced counts as deleted
    connection.execute("PRAGMA secure_delete = ON")  # so that no row which was deleted is found in the pages
    connection.execute("PRAGMA temp_store = MEMORY")
    for table, columns in COLUMNS.items():
        listed = ", ".join(columns)
        mark = f"UPDATE {table} SET checksum = checksum_of('{table}', {listed}) WHERE rowid = NEW.rowid;"
        less = f"- (OLD.checksum & {SUM_MASK})"
        bodies = {
            "INSERT": mark,
            f"UPDATE OF {listed}": mark,
            "UPDATE OF checksum": _tally(table, f"(NEW.checksum & {SUM_MASK}) {less}"),
            "DELETE": _tally(table, less),
        }
        for number, (event, body) in enumerate(bodies.items()):
            connection.execute(
                f"CREATE TEMP TRIGGER {table}_{number} AFTER {event} ON {table} BEGIN {body} END"
            )


def _tally(table: str, amount: str) -> str:
    part = f"OLD.{PARTS[table]}" if table in PARTS else "0"
    added = f"total = (total + {amount}) & {SUM_MASK}"
    return f"""
        INSERT INTO totals VALUES ('{table}', {part}, ({amount}) & {SUM_MASK})
        ON CONFLICT DO UPDATE SET {added};
        UPDATE head SET {added}, changes = changes + 1;"""
