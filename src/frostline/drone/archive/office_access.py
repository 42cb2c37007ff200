"""Opening the office's file, so that the file alone has all that was acknowledged, and damage hides nothing.

A writer moves SQLite's log into the file after each write. No reader may hold that up, so a reader keeps no
transaction open between its queries. It leaves out the rows that came after it opened the file.

Each writer holds a shared `flock` on the file. So a log that has pages, beside a file that nobody has locked,
is *left over*: from a kill, or from another file that was in this place. SQLite must not be shown such a
log. The two are examined as copies (office_repair.py), as is a file that proves damaged. A reader goes on
with the sound copy, and a writer puts it in the file's place.
"""

import fcntl
import os
import shutil
import sqlite3
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from math import inf
from pathlib import Path
from typing import NamedTuple, TypeVar

from frostline.atomic_write import sync
from frostline.drone.archive.file import drafting, keep_aside, require_closed, set_aside
from frostline.drone.archive.images import LOG, beside, copied, size_of
from frostline.drone.archive.office_file import (
    ARRIVALS,
    OfficeHead,
    add_later_tables,
    is_lost,
    is_sound,
    last_number,
    make,
    new_head,
    note_extent,
)
from frostline.drone.archive.office_repair import is_whole, open_alone, sound_copy, sound_head
from frostline.drone.archive.record import fingerprint_of
from frostline.drone.archive.tables import PAGE_BYTES, UNREADABLE, Damaged, Row
from frostline.errors import UserError
from frostline.formats.survey import Survey

_WAITS_S = 60  # for another writer
_SETTLES_WITHIN_S = 120.0  # or another program is taken to be keeping a transaction open
_TRY_S = 0.05  # of one try at moving the log, during which nothing else can be written
_CACHE_KIB = 256 << 10  # of a reader. Rows lie in the order of arrival, and are read mote by mote
_BY_MARK = "INDEXED BY readings_by_mark WHERE mote = ? AND mark < ? AND at_s BETWEEN ? AND ?"

_Answer = TypeVar("_Answer")


class Contents(NamedTuple):
    """What one pass over all of the office's readings has found."""

    sources: list[int]
    latest_came_s: float


class OfficeReader:
    """Reads the office's file as it was when opened. It never gives a damaged row, but may give a lost one.

    `was_whole` turns false when it meets damage. The `survey` helps with a file whose head is damaged.
    """

    def __init__(self, path: Path, survey: Survey | None = None) -> None:
        self.path, self._survey, self._stack = path, survey, ExitStack()
        self.was_whole, self._is_a_copy = True, False
        self._contents: Contents | None = None
        try:
            with path.open("rb") as file:
                has_log = size_of(beside(path, LOG))
                is_written = not _lock(file.fileno(), fcntl.LOCK_EX | fcntl.LOCK_NB)
                if has_log and is_written:  # or is being examined
                    is_written = not _is_alone(file.fileno()) and os.path.samestat(
                        path.stat(), os.fstat(file.fileno())
                    )
            if has_log and not is_written:
                raise Damaged
            if is_written or os.access(path.parent, os.W_OK):
                uri = f"{path.absolute().as_uri()}?mode=ro"
                self._use(sqlite3.connect(uri, _WAITS_S, uri=True, isolation_level=None))
            else:  # as on a write-protected card
                self._use(open_alone(path))
        except (Damaged, *UNREADABLE):
            self._use_a_copy()
        except OSError as error:
            raise UserError(f"cannot read {path}: {error.strerror}") from error

    def close(self) -> None:
        self._stack.close()

    def _use(self, connection: sqlite3.Connection) -> None:
        self._connection = self._stack.enter_context(closing(connection))
        connection.execute(f"PRAGMA cache_size = -{_CACHE_KIB}")
        with self._snapshot():
            self.head, self.last = sound_head(connection, self._survey), last_number(connection)
        add_later_tables(connection, are_temporary=True)

    def _use_a_copy(self) -> None:
        self._stack.close()
        examined = copied(self.path, lambda copy: sound_copy(self.path, copy, self._survey))
        sound, self.was_whole, _ = self._stack.enter_context(examined)
        self._is_a_copy = True
        self._use(open_alone(sound))

    @contextmanager
    def _snapshot(self) -> Iterator[None]:
        self._connection.execute("BEGIN")
        try:
            yield
        finally:
            self._connection.rollback()

    def ask(self, read: Callable[[sqlite3.Connection], _Answer]) -> _Answer:
        """Call `read` in one transaction, and again on a sound copy if it fails or raises `Damaged`."""
        try:
            with self._snapshot():
                return read(self._connection)
        except (Damaged, *UNREADABLE) as error:
            if self._is_a_copy:
                raise UserError(f"cannot read a copy of {self.path}: {error}") from error
        self._use_a_copy()
        return self.ask(read)

    def check(self) -> None:
        """Check all of the file, so that no damage can go unnoticed by later queries."""

        def read(connection: sqlite3.Connection) -> None:
            if not (self._is_a_copy or is_whole(connection, self._survey)):
                raise Damaged

        self.ask(read)

    def contents(self) -> Contents:
        """The sources, by the index, which is compared with the table lest its damage hide a sound row."""

        def read(connection: sqlite3.Connection) -> Contents:
            is_typed = "typeof(mark) = 'integer' AND typeof(at_s) = 'real'"
            sums = f"total({is_typed}), total(CAST(at_s AS INT)), total(mark), total(number), total(mote)"
            by_index, sources = [0.0] * 5, list[int]()
            following = "SELECT min(mote) FROM readings INDEXED BY readings_by_mark WHERE mote > ?"
            of_one = f"SELECT {sums} FROM readings {_BY_MARK}"  # since damage may mislead only some searches
            while (mote := connection.execute(following, sources[-1:] or [-inf]).fetchone()[0]) is not None:
                if not isinstance(mote, int) or (sources and mote <= sources[-1]):
                    raise Damaged
                sources.append(mote)
                found = connection.execute(of_one, (mote, inf, -inf, inf)).fetchone()
                by_index = [one + other for one, other in zip(by_index, found, strict=True)]
            query = f"SELECT {sums}, max(CAST(came_s AS REAL)) FROM readings NOT INDEXED"
            *by_table, came_s = connection.execute(query).fetchone()
            if by_table != by_index:
                raise Damaged
            return Contents(sources, -inf if came_s is None else came_s)

        self._contents = self._contents or self.ask(read)
        return self._contents

    def unmarked(self, mote: int, mark: int, from_s: float, until_s: float) -> list[Row]:
        """The mote's rows with these stamps and a mark below `mark`, and perhaps some marked ones."""
        head = self.head

        def read(connection: sqlite3.Connection) -> list[Row]:
            now = OfficeHead(*connection.execute("SELECT * FROM head").fetchone())
            below = mark if now == head else inf  # or the marks speak of a flight that the reader lacks
            query = f"{ARRIVALS} {_BY_MARK} AND +number <= ?"
            return _checked(connection.execute(query, (mote, below, from_s, until_s, self.last)).fetchall())

        return self.ask(read)

    def stamped_after_arrival(self, by_s: float) -> list[Row]:
        """The rows whose stamps are over `by_s` later than their arrivals."""
        query = f"{ARRIVALS} WHERE at_s > came_s + ? AND number <= ?"
        rows = self.ask(lambda file: _checked(file.execute(query, (by_s, self.last)).fetchall()))
        return [row for row in rows if not is_lost(row)]

    def rows_after(self, number: int, count: int) -> list[Row]:
        query = f"{ARRIVALS} WHERE number > ? AND number <= ? ORDER BY number LIMIT ?"
        return self.ask(lambda file: _checked(file.execute(query, (number, self.last, count)).fetchall()))

    def extent_at(self, number: int) -> tuple[int, ...]:
        """A value that names this file and its row of that number, or () if it has no such row."""
        rows = self.rows_after(number - 1, 1)
        return (self.head.id, number, rows[0][-2] or 0) if rows and rows[0][-1] == number else ()


def _checked(rows: list[Row]) -> list[Row]:
    if not all(is_sound(row) or is_lost(row) for row in rows):
        raise Damaged
    return rows


class OfficeWriter:
    """A connection that writes the office's file, for one thread at a time. Any thread may call `settle`.

    The first writer checks the whole file, and makes or repairs it if need be. `repair` then says what it
    did. A writer that joins others takes the file as it is.
    """

    def __init__(self, path: Path, survey: Survey) -> None:
        self.path, self.repair, self._stack = path, "", ExitStack()
        self._settling = threading.Lock()
        with self._stack:
            self._file = self._claim(survey)
            self.connection = self._connect(_WAITS_S)
            try:
                head = sound_head(self.connection, survey)
            except Damaged as error:
                raise sqlite3.DatabaseError("it is damaged") from error
            _require_of(survey, head, path)
            self.connection.execute("PRAGMA journal_mode = WAL")
            self._last = last_number(self.connection)  # which opens the log, for the next connection to find
            self._settler = self._connect(_TRY_S)
            with self.writing() as connection:
                add_later_tables(connection, are_temporary=False)
                note_extent(connection)
            self._stack = self._stack.pop_all()

    def close(self) -> None:
        self._stack.close()

    def _connect(self, waits_s: float) -> sqlite3.Connection:
        connection = sqlite3.connect(self.path, waits_s, isolation_level=None, check_same_thread=False)
        self._stack.enter_context(closing(connection)).execute("PRAGMA synchronous = FULL")
        return connection

    def _claim(self, survey: Survey) -> int:
        """Lock the file as a writer, after seeing to it that it is fit. Return its descriptor."""
        while True:
            with ExitStack() as stack:
                if not self.path.exists():
                    _make_in_place(self.path, survey)
                file = stack.enter_context(self.path.open("r+b")).fileno()
                if _is_alone(file) and self._is_in_place(file) and not self._is_fit(survey):
                    self._mend(survey)
                _lock(file, fcntl.LOCK_SH)
                if self._is_in_place(file):
                    self._stack.enter_context(stack.pop_all())
                    return file

    def _is_in_place(self, file: int) -> bool:
        with suppress(FileNotFoundError):
            return os.path.samestat(self.path.stat(), os.fstat(file))
        return False

    def _is_fit(self, survey: Survey) -> bool:
        if size_of(beside(self.path, LOG)):
            return False
        with closing(open_alone(self.path)) as connection:
            return is_whole(connection, survey)

    def _mend(self, survey: Survey) -> None:
        path = self.path
        with copied(path, lambda copy: sound_copy(path, copy, survey)) as sound:
            if sound.has_its_log:
                return
            with closing(open_alone(sound.path)) as connection:
                if not is_whole(connection, survey):
                    raise sqlite3.DatabaseError("its repaired copy is damaged too")
                _require_of(survey, sound_head(connection, survey), path)
            require_closed(path)
            with drafting(path) as draft:
                shutil.copyfile(sound.path, draft)
                if not sound.was_whole:
                    kept = keep_aside(path, "damaged")
                    self.repair = f"{path} was damaged, and is repaired; the damaged file is now {kept.name}"
        set_aside(path, LOG)  # if a kill leaves it, it is examined again
        sync(path.parent)

    @contextmanager
    def writing(self) -> Iterator[sqlite3.Connection]:
        """Yield the connection in a transaction, which outlasts a power cut once this has ended.

        Until `settle` has returned, the changes may be only in the log.
        """
        run = self.connection.execute
        run("PRAGMA shrink_memory")  # or SQLite's cache would hide that the file has been overwritten
        run("BEGIN IMMEDIATE")
        with self.connection:
            self._require_in_place()
            if last_number(self.connection) < self._last:
                raise sqlite3.OperationalError("it was overwritten, so start the office again")
            yield self.connection
            last, size = last_number(self.connection), run("PRAGMA page_count").fetchone()[0] * PAGE_BYTES
            if (had := os.fstat(self._file).st_size) < size:
                try:  # so that a full disk refuses the change, and does not leave it stuck in the log
                    os.posix_fallocate(self._file, had, size - had)
                except OSError as error:
                    raise sqlite3.OperationalError(error.strerror) from error
        self._last = last
        with suppress(sqlite3.Error):  # so that a kill seldom leaves a log
            self._move_log()

    def settle(self) -> None:
        """Return once the file alone has all that has been written, or raise `sqlite3.Error`."""
        deadline_s = time.monotonic() + _SETTLES_WITHIN_S
        while not self._move_log():
            if time.monotonic() > deadline_s:
                raise sqlite3.OperationalError("another program keeps a transaction open in it; close that")
            time.sleep(_TRY_S)
        self._require_in_place()

    def _move_log(self) -> bool:
        self._require_in_place()  # or the log may be another file's
        with self._settling:
            _, frames, moved = self._settler.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()
        return bool(frames == moved >= 0)

    def _require_in_place(self) -> None:
        if not self._is_in_place(self._file):
            raise sqlite3.OperationalError("it was moved or replaced, so start the office again")


def _require_of(survey: Survey, head: OfficeHead, path: Path) -> None:
    if head.fingerprint != fingerprint_of(survey):
        raise UserError(f"{path} belongs to another survey; move it away")


def _make_in_place(path: Path, survey: Survey) -> None:
    """Make a new file. The log of one that was moved away is then left over, and gives it its readings."""
    with drafting(path) as draft:
        make(draft, new_head(fingerprint_of(survey)))
        with closing(sqlite3.connect(draft)) as connection:
            connection.execute("PRAGMA journal_mode = WAL")


def _is_alone(descriptor: int) -> bool:
    """Wait for any repair of the file, and then take the exclusive lock if no writer has it open."""
    _lock(descriptor, fcntl.LOCK_SH)
    return _lock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)


def _lock(descriptor: int, how: int) -> bool:
    with suppress(BlockingIOError):
        fcntl.flock(descriptor, how)
        return True
    return False
