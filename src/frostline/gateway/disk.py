"""A gateway's disk: each item that it has taken, until the office has that item too.

It is one SQLite file, so a kill or a power cut keeps every item whose `keep` had returned. Sending items and
deleting them takes no new space, so a full disk empties again once the uplink is back. While the disk is full
or failing, new items wait in RAM, and those that do not fit there either are counted as lost.

An *item* is either a batch of readings, or *news* of which motes a round heard. The *office* is the server to
which the uplink sends them.
"""

import logging
import secrets
import shutil
import sqlite3
import threading
from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from frostline.formats.batch import bodies_of
from frostline.formats.malformed import Malformed
from frostline.formats.reading import is_urgent
from frostline.formats.uplink import Item, RoundNews, pack_item, parse_item
from frostline.formats.version import FORMAT, refuse_newer

FRESH_S = 3_600  # news of a round that is older than this no longer goes first
_LEFT_FREE_BYTES = 16 << 20  # of the file system, for the mote's other files
_RESERVED_BYTES = 1 << 20  # in the file and in its journal from the start, in case something else fills it
_RAM_BYTES_MAX = 4 << 20
_PAGE_BYTES = 4_096
_DAMAGE = sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB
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

        The office would refuse any upload that had a damaged item.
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

    With no `path` the queue is in memory, for a simulation. Calls raise `OSError` if the file fails. Two
    threads, or two processes, may use one disk.
    """

    def __init__(self, path: Path | None = None) -> None:
        self.trouble = ""  # why items are only in RAM, while any are
        self.is_damaged = False  # the file, so that some or all calls fail for good
        self._path = path
        self._lock = threading.Lock()
        self._in_ram: list[Kept] = []
        self._ram_id = 0
        self._lost = 0  # batches that `lost_batches` on the disk has yet to count
        try:
            self._open()
            self.state()
        except (sqlite3.Error, OSError) as error:
            failure = self._failure(error)
            if not self.is_damaged:
                raise failure from error

    def _failure(self, error: Exception) -> OSError:
        self.is_damaged |= getattr(error, "sqlite_errorcode", 0) & 0xFF in _DAMAGE
        return error if isinstance(error, OSError) else OSError(f"{self._path}: {error}")

    def _open(self) -> None:
        self._db = db = sqlite3.connect(
            self._path or ":memory:", isolation_level=None, check_same_thread=False
        )
        # A journal that persists keeps its space, which a deletion on a full disk needs.
        for setting in f"page_size={_PAGE_BYTES}", "journal_mode=PERSIST", "synchronous=FULL":
            db.execute(f"PRAGMA {setting}")
        db.execute("PRAGMA secure_delete=OFF")
        with self._transaction():
            found = db.execute("PRAGMA user_version").fetchone()[0]
            refuse_newer(str(self._path), found)
            if not found:
                for statement in _SCHEMA.split(";"):
                    db.execute(statement)
                disk = secrets.randbits(48) if self._path else 1 << 47  # a simulation must repeat exactly
                db.execute("INSERT INTO state VALUES (?, 0, 0, 0, x'', 0)", (disk,))
                db.execute(f"PRAGMA user_version={FORMAT}")
        if not found and self._path:
            db.execute(f"CREATE TABLE room AS SELECT zeroblob({_RESERVED_BYTES}) AS bytes")
            db.execute("UPDATE room SET bytes = randomblob(length(bytes))")
            db.execute("DROP TABLE room")

    def close(self) -> None:
        with self._lock:
            self._db.close()

    @contextmanager
    def _transaction(self, mode: str = "IMMEDIATE") -> Iterator[sqlite3.Connection]:
        with self._lock:
            try:
                self._db.execute(f"BEGIN {mode}")
                with self._db:
                    yield self._db
            except sqlite3.Error as error:
                raise self._failure(error) from error

    def keep(self, items: Iterable[Item], now_s: float) -> None:
        """Add items, and any that wait in RAM. It never raises, since the mote must go on without a disk."""
        with self._lock:
            for item in items:
                self._ram_id -= 1
                packed = pack_item(item._replace(age_s=0))
                self._in_ram.append(Kept(self._ram_id, _kind_of(item), now_s - item.age_s, packed))
        try:
            self._write(now_s)
            self.trouble = ""
        except OSError as error:
            if not self.trouble:
                _log.error("the gateway cannot write to its disk, so new readings wait in RAM: %s", error)
            self.trouble = f"its disk takes no more, so new readings wait in RAM or are dropped: {error}"
            self._shed()

    def _write(self, now_s: float) -> None:
        with self._transaction() as db:
            if self._path:
                spare = max(shutil.disk_usage(self._path).free - _LEFT_FREE_BYTES, 0) // _PAGE_BYTES
                db.execute(f"PRAGMA max_page_count={db.execute('PRAGMA page_count').fetchone()[0] + spare}")
            rows = [(one.kind, one.at_s, len(one.packed), one.packed) for one in self._in_ram]
            db.executemany("INSERT INTO items VALUES (NULL, ?, ?, ?, ?)", rows)
            db.execute("UPDATE state SET latest_s = max(latest_s, ?)", (now_s,))
            db.commit()
            self._in_ram = []

    def _shed(self) -> None:
        """Drop items until those in RAM fit: the oldest batches that are not urgent first, then the oldest of
        the rest.
        """
        with self._lock:
            self._in_ram.sort(key=lambda one: (one.kind == _PLAIN, -one.at_s))
            size = sum(len(one.packed) for one in self._in_ram)
            while size > _RAM_BYTES_MAX:
                dropped = self._in_ram.pop()
                size -= len(dropped.packed)
                self._lost += dropped.kind != _NEWS

    def next_to_send(self, now_s: float, most_bytes: int) -> list[Kept]:
        """The next items to upload, up to about `most_bytes`.

        Fresh news of rounds comes first, then urgent batches, and then the newest of the rest.
        """
        queries = (
            ("WHERE kind = ? AND at_s > ?", (_NEWS, now_s - FRESH_S)),
            ("WHERE kind = ?", (_URGENT,)),
            ("", ()),
        )
        with self._transaction("DEFERRED") as db:
            found, size = {one.id: one for one in self._in_ram}, 0
            for where, values in queries:
                rows = db.execute(
                    f"SELECT id, kind, at_s, item FROM items {where} ORDER BY at_s DESC", values
                )
                while size < most_bytes and (row := rows.fetchone()):
                    size += len(row[3]) * (row[0] not in found)
                    found[row[0]] = Kept(*row)
                rows.close()
        return sorted(
            found.values(), key=lambda one: (one.kind if one.goes_first(now_s) else _PLAIN, -one.at_s)
        )

    def waiting(self, besides: Collection[Kept] = ()) -> tuple[int, float | None]:
        """The total bytes of the items that wait, and the time of the oldest, leaving out `besides`."""
        ids = {one.id for one in besides}
        with self._transaction("DEFERRED") as db:
            size = db.execute("SELECT total(size) FROM items").fetchone()[0]
            oldest = db.execute(
                "SELECT id, at_s FROM items ORDER BY at_s LIMIT ?", (len(ids) + 1,)
            ).fetchall()
            oldest += [(one.id, one.at_s) for one in self._in_ram]
            size += sum(len(one.packed) for one in self._in_ram) - sum(len(one.packed) for one in besides)
        return max(int(size), 0), min((at_s for one, at_s in oldest if one not in ids), default=None)

    def forget(self, sent: Collection[Kept], now_s: float) -> None:
        """Delete items that the office has on its own disk."""
        ids = {one.id for one in sent}
        with self._transaction() as db:
            self._in_ram = [one for one in self._in_ram if one.id not in ids]
            db.executemany("DELETE FROM items WHERE id = ?", [(one,) for one in sorted(ids)])
        if self.trouble:
            self.keep([], now_s)

    def state(self) -> State:
        with self._transaction("DEFERRED") as db:
            state = State(*db.execute("SELECT * FROM state").fetchone())
            return state._replace(lost_batches=state.lost_batches + self._lost)

    def note(self, number: int, allowance: bytes, now_s: float) -> None:
        """Save an upload's number, and the count of bytes sent lately (`allowance`), before the upload is
        attempted.
        """
        with self._transaction() as db:
            db.execute(
                "UPDATE state SET number = ?, allowance = ?, latest_s = max(latest_s, ?),"
                " lost_batches = lost_batches + ?",
                (number, allowance, now_s, self._lost),
            )
            db.commit()
            self._lost = 0

    def note_behind(self, is_behind: bool) -> None:
        with self._transaction() as db:
            db.execute("UPDATE state SET is_behind = ?", (is_behind,))

    def is_behind(self) -> bool:
        """Whether the uplink is behind, so that a page stored now would have to wait. It never raises."""
        try:
            return bool(self.state().is_behind)
        except OSError:
            return True


def _kind_of(item: Item) -> int:
    if isinstance(item, RoundNews):
        return _NEWS
    with suppress(IndexError):  # only the office can tell a false batch
        if any(map(is_urgent, bodies_of(item.content))):
            return _URGENT
    return _PLAIN
