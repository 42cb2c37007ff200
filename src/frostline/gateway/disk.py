"""A gateway's disk: each item that it has taken, until the office has that item too.

It is one SQLite file, so a kill or a power cut keeps every item whose `keep` had returned. Sending items and
deleting them takes no new space, so a full disk empties again once the uplink is back. While the disk is full
or failing, new items wait in RAM, and those that do not fit there either are counted as lost.

The uplink goes on whatever the file does. Each row has a checksum, and a damaged batch is counted as lost. A
file that takes no writes is still read, and what would have been written is kept in RAM. A file whose
structure is damaged is set aside, and its sound items go into a new one.

An *item* is either a batch of readings, or *news* of which motes a round heard. The *office* is the server to
which the uplink sends them.
"""

import logging
import os
import secrets
import shutil
import sqlite3
import threading
import time
from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from hashlib import blake2b
from itertools import chain
from pathlib import Path
from typing import Any, NamedTuple

from msgspec import msgpack

from frostline.atomic_write import draft_path, sync
from frostline.formats.batch import bodies_of
from frostline.formats.malformed import Malformed
from frostline.formats.reading import is_urgent
from frostline.formats.uplink import Item, RoundNews, pack_item, parse_item
from frostline.formats.version import FORMAT
from frostline.sqlite_pages import PAGE_BYTES, cells_in, hidden_rows_in

FRESH_S = 3_600  # news of a round that is older than this no longer goes first
_LEFT_FREE_BYTES = 16 << 20  # of the file system, for the mote's other files
_RESERVED_BYTES = 1 << 20  # in the file and in its journal from the start, in case something else fills it
_RAM_BYTES_MAX = 4 << 20
# SQLite's errors that blame the device. Any other shows that the file is damaged.
_OF_THE_DEVICE = {
    getattr(sqlite3, f"SQLITE_{name}") for name in ("FULL", "IOERR", "READONLY", "BUSY", "CANTOPEN", "PERM")
}
_FAILURES = sqlite3.Error, OSError, ValueError, TypeError, MemoryError, OverflowError
_NEWS, _URGENT, _PLAIN = range(3)

_SCHEMA = """
CREATE TABLE state (
    disk INTEGER, number INTEGER, lost_batches INTEGER, latest_s REAL, allowance BLOB, is_behind INTEGER
);
CREATE TABLE items (id INTEGER PRIMARY KEY AUTOINCREMENT, kind INTEGER, at_s REAL, size INTEGER, item BLOB);
CREATE INDEX newest ON items (at_s, size);
CREATE INDEX by_kind ON items (kind, at_s)
"""

_log = logging.getLogger("frostline.gateway")


class Kept(NamedTuple):
    """An item that waits for upload, with `at_s`, the time from which its age counts.

    Its `id` is negative if it is only in RAM.
    """

    id: int
    kind: int
    at_s: float
    packed: bytes

    def item(self, now_s: float) -> Item | None:
        """The item with its present age, or None if its bytes are damaged.

        The office would refuse any upload that had a damaged item. Only a row without a checksum gives one.
        """
        with suppress(Malformed):
            return parse_item(self.packed)._replace(age_s=max(round(now_s - self.at_s), 0))
        return None

    def goes_first(self, now_s: float) -> bool:
        return self.kind == _URGENT or (self.kind == _NEWS and self.at_s > now_s - FRESH_S)


class State(NamedTuple):
    """What the disk remembers besides its items."""

    disk: int  # drawn at random for a new file
    number: int  # of the last upload that was attempted
    lost_batches: int
    latest_s: float  # the latest time at which it was written
    allowance: bytes  # as allowance.py packs it
    is_behind: int  # the uplink has failed, or its limit keeps fresh items waiting


class Disk:
    """The queue of items for the office, in the SQLite file at `path`.

    With no `path` the queue is in memory, for a simulation. No failure of the file makes a call raise, but
    `trouble`, `damage` and `is_damaged` then tell of it. Two threads, or two processes, may use one disk.
    """

    def __init__(self, path: Path | None = None) -> None:
        self.trouble = ""  # why the file takes no more, until it does again
        self.damage = ""  # what damage has been found, if any
        self.is_damaged = False  # the file's structure, so that `renew` is due
        self._path, self._lock = path, threading.RLock()
        self._in_ram: list[Kept] = []
        self._ram_id = 0
        self._lost = 0  # batches that `lost_batches` on the disk has yet to count
        self._gone: set[int] = set()  # the ids of rows that were sent or are damaged, but are not yet deleted
        self._state = State(secrets.randbits(48) if path else 1 << 47, 0, 0, 0.0, b"", 0)  # as last known
        self._db: sqlite3.Connection | None = None
        self._checksum = "NULL"  # its column, which a file of release 0.6.0 lacks until it is converted
        if path and not path.parent.is_dir():
            raise OSError(f"{path.parent} is no folder")
        if path and path.exists() and not path.stat().st_size and _journal_of(path).exists():
            self.damage = "its disk's file was found empty; a flight brings what was in it"
            _log.error("%s", self.damage)
        with suppress(OSError), self._transaction("DEFERRED") as db:
            self._read_state(db)
            if db.execute("PRAGMA integrity_check(1)").fetchall() != [("ok",)]:
                raise sqlite3.DatabaseError("it fails SQLite's check")

    def _opened(self) -> sqlite3.Connection:
        if self._db is None:
            db = _connect(self._path)
            try:
                if not db.execute("SELECT 1 FROM sqlite_master").fetchone():
                    _begin(db, self._state, bool(self._path))
                if db.execute("PRAGMA user_version").fetchone()[0] > FORMAT:
                    raise sqlite3.DatabaseError("it has a later release's number")
                if not _has_its_tables(db):
                    raise sqlite3.DatabaseError("its tables are not a gateway's")
                with suppress(sqlite3.OperationalError):  # it is read-only or full
                    _add_checksums(db)
                self._checksum = "checksum" if _has_checksums(db) else "NULL"
            except BaseException:
                db.close()
                raise
            self._db = db
        return self._db

    def close(self) -> None:
        with self._lock:
            if self._db:
                self._db.close()

    @contextmanager
    def _transaction(self, mode: str = "IMMEDIATE") -> Iterator[sqlite3.Connection]:
        """Yield the connection in a transaction. Any failure of the file becomes an `OSError`."""
        with self._lock:
            try:
                db = self._opened()
                db.execute(f"BEGIN {mode}")
                with db:
                    yield db
            except _FAILURES as error:
                code = getattr(error, "sqlite_errorcode", 0) & 0xFF
                self.is_damaged |= not isinstance(error, OSError) and code not in _OF_THE_DEVICE
                if code == sqlite3.SQLITE_READONLY and self._path and os.access(self._path, os.W_OK):
                    self.is_damaged = True  # its header says so, or it was opened while its disk was
                raise OSError(f"{self._path}: {error}") from error

    def _read_state(self, db: sqlite3.Connection) -> State:
        rows = db.execute(f"SELECT {', '.join(State._fields)}, {self._checksum} FROM state").fetchall()
        [(*values, checksum)] = rows
        if not _is_sound(values, checksum, (int, int, int, float, bytes, int)):
            raise sqlite3.DatabaseError("its state is damaged")
        self._state = State(*values)
        return self._state

    def _change_state(self, db: sqlite3.Connection, now_s: float | None = None, **changes: Any) -> None:
        """Change the state, count what was lost, delete the rows that are gone, and commit."""
        state = self._read_state(db)._replace(**changes)
        latest_s = state.latest_s if now_s is None else max(state.latest_s, float(now_s))
        state = state._replace(latest_s=latest_s, lost_batches=state.lost_batches + self._lost)
        db.executemany("DELETE FROM items WHERE id = ?", zip(sorted(self._gone)))
        db.execute(f"UPDATE state SET ({', '.join(State._fields)}) = (?,?,?,?,?,?)", state)
        if self._checksum != "NULL":
            db.execute("UPDATE state SET checksum = ?", (_checksum_of(state),))
        db.commit()
        self._state, self._lost, self._gone = state, 0, set()

    def renew(self) -> None:
        """Set the damaged file aside, and begin a new one with its sound items.

        Nobody may come to mend the file for months. Raises `OSError` if no new file can be made.
        """
        assert self._path
        path, draft = self._path, draft_path(self._path)
        aside = path.with_name(f"{path.name}.damaged-{time.time_ns()}")
        with self._lock:
            try:
                for one in draft, _journal_of(draft):
                    one.unlink(missing_ok=True)
                with closing(_connect(draft)) as new:
                    lost = self._salvage_into(new)
            except sqlite3.Error as error:
                raise OSError(f"{draft}: {error}") from error
            self.close()
            self._db = None
            with suppress(FileNotFoundError):
                path.rename(aside)
            _journal_of(draft).replace(_journal_of(path))
            draft.replace(path)
            sync(path.parent)
            self._lost, self._gone, self.is_damaged = self._lost + lost, set(), False
            self.damage = f"its disk's file was damaged and is now {aside}; a flight brings what it has lost"
            _log.error("%s", self.damage)

    def _salvage_into(self, new: sqlite3.Connection) -> int:
        """Fill a new file from the damaged one's pages. Return how many batches are known to be lost.

        The pages may also have items that were sent long ago, which do no harm.
        """
        assert self._path
        waiting: dict[int, int] = {}  # the kind of each item, by its id
        with suppress(*_FAILURES):
            waiting = dict(self._opened().execute("SELECT id, kind FROM items INDEXED BY by_kind").fetchall())
        sound, path = {}, self._path
        cells = ((number, row) for _, number, row in cells_in(path) if number is not None)
        for number, row in chain(cells, hidden_rows_in(path)) if path.exists() else ():
            with suppress(*_FAILURES):
                if (
                    len(row) == 7
                    and _checksum_of(state := State(*row[:3], float(row[3]), *row[4:6])) == row[6]
                ):
                    self._state = state
                elif len(row) == 6 and _checksum_of(values := (row[1], float(row[2]), *row[3:5])) == row[5]:
                    sound[number] = *values, row[5]
        _begin(new, self._state, True)
        with new:
            new.execute("BEGIN")
            rows = {row for number, row in sound.items() if number not in self._gone}
            new.executemany("INSERT INTO items VALUES (NULL, ?, ?, ?, ?, ?)", sorted(rows))
        return sum(
            kind != _NEWS for one, kind in waiting.items() if one not in sound and one not in self._gone
        )

    def keep(self, items: Iterable[Item], now_s: float) -> None:
        """Add items, and any that wait in RAM."""
        with self._lock:
            for item in items:
                self._ram_id -= 1
                packed = pack_item(item._replace(age_s=0))
                self._in_ram.append(Kept(self._ram_id, _kind_of(item), float(now_s - item.age_s), packed))
            try:
                self._write(now_s)
                self.trouble = ""
            except OSError as error:
                self._fail(error)
                self._shed()

    def _fail(self, error: OSError) -> None:
        if not self.trouble:
            _log.error("the gateway cannot write to its disk, so new readings wait in RAM: %s", error)
        self.trouble = f"its disk takes no more, so new readings wait in RAM or are dropped: {error}"

    def _write(self, now_s: float) -> None:
        with self._transaction() as db:
            if self._path:
                spare = max(shutil.disk_usage(self._path).free - _LEFT_FREE_BYTES, 0) // PAGE_BYTES
                db.execute(f"PRAGMA max_page_count={db.execute('PRAGMA page_count').fetchone()[0] + spare}")
            rows = [(one.kind, one.at_s, len(one.packed), one.packed) for one in self._in_ram]
            if self._checksum == "NULL":
                db.executemany("INSERT INTO items VALUES (NULL, ?, ?, ?, ?)", rows)
            else:
                query = "INSERT INTO items VALUES (NULL, ?, ?, ?, ?, ?)"
                db.executemany(query, [(*row, _checksum_of(row)) for row in rows])
            self._change_state(db, now_s)
            self._in_ram = []

    def _shed(self) -> None:
        """Drop items until those in RAM fit: the oldest batches that are not urgent first, then the oldest of
        the rest.
        """
        self._in_ram.sort(key=lambda one: (one.kind == _PLAIN, -one.at_s))
        size = sum(len(one.packed) for one in self._in_ram)
        while size > _RAM_BYTES_MAX:
            dropped = self._in_ram.pop()
            size -= len(dropped.packed)
            self._lost += dropped.kind != _NEWS

    def next_to_send(self, now_s: float, most_bytes: int) -> list[Kept]:
        """The next items to upload, up to about `most_bytes`. None of them is damaged.

        Fresh news of rounds comes first, then urgent batches, and then the newest of the rest.
        """
        queries = (
            ("WHERE kind = ? AND at_s > ?", (_NEWS, now_s - FRESH_S)),
            ("WHERE kind = ?", (_URGENT,)),
            ("", ()),
        )
        with self._lock:
            found, size = {one.id: one for one in self._in_ram}, 0
            with suppress(OSError), self._transaction("DEFERRED") as db:
                columns = f"id, kind, at_s, size, CAST(item AS BLOB), {self._checksum}"
                for where, values in queries:
                    rows = db.execute(f"SELECT {columns} FROM items {where} ORDER BY at_s DESC", values)
                    while size < most_bytes and (row := rows.fetchone()):
                        if row[0] not in found and row[0] not in self._gone and (one := self._checked(row)):
                            size, found[one.id] = size + len(one.packed), one
                    rows.close()
        return sorted(
            found.values(), key=lambda one: (one.kind if one.goes_first(now_s) else _PLAIN, -one.at_s)
        )

    def _checked(self, row: tuple[Any, ...]) -> Kept | None:
        """The row's item, or else None, after counting the row as lost."""
        one = Kept(row[0], row[1], row[2], row[4])
        if _is_sound(row[1:5], row[5], (int, float, int, bytes)) and one.item(one.at_s):
            return one
        self._gone.add(one.id)
        self._lost += one.kind != _NEWS
        self.damage = (
            self.damage or "its disk has damaged some of what waited; a flight brings those readings"
        )
        _log.error("an item on the gateway's disk is damaged, and is dropped")
        return None

    def waiting(self, besides: Collection[Kept] = ()) -> tuple[int, float | None]:
        """The total bytes of the items that wait, and the time of the oldest, leaving out `besides`."""
        with self._lock:
            ids = {one.id for one in besides} | self._gone
            others = [one for one in self._in_ram if one.id not in ids]
            size, times_s = sum(len(one.packed) for one in others), [one.at_s for one in others]
            with suppress(OSError), self._transaction("DEFERRED") as db:
                where = "id NOT IN (SELECT value FROM json_each(?)) AND typeof(at_s) = 'real'"
                query = f"SELECT total(size), min(at_s) FROM items INDEXED BY newest WHERE {where}"
                stored, oldest_s = db.execute(query, (str(list(ids)),)).fetchone()
                size, times_s = size + max(int(stored), 0), times_s + [oldest_s] * (oldest_s is not None)
        return size, min(times_s, default=None)

    def forget(self, sent: Collection[Kept], now_s: float) -> None:
        """Delete items that the office has on its own disk."""
        ids = {one.id for one in sent}
        with self._lock:
            self._in_ram = [one for one in self._in_ram if one.id not in ids]
            self._gone |= {one for one in ids if one >= 0}
            if self._note() and self.trouble:
                self.keep([], now_s)

    def forget_news(self) -> None:
        """Delete all news of rounds, as at a boot. After an outage of unknown length, so are their ages."""
        with self._lock:
            rows = []
            with suppress(OSError), self._transaction("DEFERRED") as db:
                rows = db.execute("SELECT id FROM items WHERE kind = ?", (_NEWS,)).fetchall()
            if rows:
                self.forget([Kept(row, _NEWS, 0, b"") for (row,) in rows], self.state().latest_s)

    def state(self) -> State:
        with self._lock:
            with suppress(OSError), self._transaction("DEFERRED") as db:
                self._read_state(db)
            return self._state._replace(lost_batches=self._state.lost_batches + self._lost)

    def note(self, number: int, allowance: bytes, now_s: float) -> bool:
        """Save an upload's number, and the count of bytes sent lately (`allowance`), before the upload is
        attempted. Return whether the file took them.
        """
        return self._note(now_s, number=number, allowance=allowance)

    def note_behind(self, is_behind: bool) -> bool:
        return self._note(is_behind=int(is_behind))

    def _note(self, now_s: float | None = None, **changes: Any) -> bool:
        try:
            with self._transaction() as db:
                self._change_state(db, now_s, **changes)
        except OSError as error:
            self._fail(error)
            return False
        return True

    def is_behind(self) -> bool:
        """Whether the uplink is behind, so that a page stored now would have to wait."""
        try:
            with self._transaction("DEFERRED") as db:
                return bool(self._read_state(db).is_behind)
        except OSError:
            return True


def _connect(path: Path | None) -> sqlite3.Connection:
    db = sqlite3.connect(path or ":memory:", isolation_level=None, check_same_thread=False)
    # A journal that persists keeps its space, which a deletion on a full disk needs.
    for setting in f"page_size={PAGE_BYTES}", "journal_mode=PERSIST", "synchronous=FULL", "secure_delete=OFF":
        db.execute(f"PRAGMA {setting}")
    return db


def _begin(db: sqlite3.Connection, state: State, has_a_file: bool) -> None:
    with db:
        db.execute("BEGIN IMMEDIATE")
        for statement in _SCHEMA.split(";"):
            db.execute(statement)
        db.execute("INSERT INTO state VALUES (?, ?, ?, ?, ?, ?)", state)
        db.execute(f"PRAGMA user_version={FORMAT}")
    _add_checksums(db)
    if has_a_file:
        db.execute(f"CREATE TABLE room AS SELECT zeroblob({_RESERVED_BYTES}) AS bytes")
        db.execute("UPDATE room SET bytes = randomblob(length(bytes))")
        db.execute("DROP TABLE room")


def _has_its_tables(db: sqlite3.Connection) -> bool:
    rows = db.execute("SELECT sql FROM sqlite_master WHERE name NOT IN ('sqlite_sequence', 'room')")
    found = {str(sql).replace(", checksum INTEGER", "").strip() for (sql,) in rows.fetchall()}
    return found == set(map(str.strip, _SCHEMA.split(";")))


def _has_checksums(db: sqlite3.Connection) -> bool:
    return any(row[1] == "checksum" for row in db.execute("PRAGMA table_info(items)").fetchall())


def _add_checksums(db: sqlite3.Connection) -> None:
    """Give each row a checksum, if the file has none yet."""
    if not _has_checksums(db):
        db.create_function("checksum_of", -1, lambda *values: _checksum_of(values))
        with db:
            db.execute("BEGIN IMMEDIATE")
            for table, columns in ("state", ", ".join(State._fields)), ("items", "kind, at_s, size, item"):
                db.execute(f"ALTER TABLE {table} ADD COLUMN checksum INTEGER")
                db.execute(f"UPDATE {table} SET checksum = checksum_of({columns})")


def _checksum_of(values: Iterable[object]) -> int:
    return int.from_bytes(blake2b(msgpack.encode(list(values)), digest_size=8).digest(), signed=True)


def _is_sound(values: Sequence[object], checksum: int | None, types: tuple[type, ...]) -> bool:
    return tuple(map(type, values)) == types and checksum in (None, _checksum_of(values))


def _journal_of(path: Path) -> Path:
    return path.with_name(f"{path.name}-journal")


def _kind_of(item: Item) -> int:
    if isinstance(item, RoundNews):
        return _NEWS
    with suppress(IndexError):  # only the office can tell a false batch
        if any(map(is_urgent, bodies_of(item.content))):
            return _URGENT
    return _PLAIN
