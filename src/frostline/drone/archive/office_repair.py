"""Checking the office's file, and making a sound copy of one that is damaged or has a left-over log.

SQLite lays any log that it finds over a file, even over a backup that has taken the place of the log's own
file. So a log counts as the file's own only if the two together are whole, and have every sound reading that
the file has alone. In any other case a new file is built from the pages of both (sqlite_pages.py). Each
reading keeps its number there, so the destinations go on from where they were.
"""

import shutil
import sqlite3
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import closing, suppress
from itertools import chain
from pathlib import Path
from types import NoneType
from typing import NamedTuple

from frostline.drone.archive.checking import is_signed
from frostline.drone.archive.images import LOG, beside, size_of
from frostline.drone.archive.office_file import (
    APPLICATION_ID,
    ARRIVALS,
    FIRST_TABLES,
    FORMAT,
    LATER_TABLES,
    NOBODY,
    Arrival,
    OfficeHead,
    add_arrivals,
    extent_row,
    is_lost,
    is_sound,
    last_number,
    make,
    new_head,
    note_extent,
)
from frostline.drone.archive.record import fingerprint_of
from frostline.drone.archive.salvage import passes_sqlites_check
from frostline.drone.archive.tables import PAGE_BYTES, UNREADABLE, Damaged, Row
from frostline.errors import UserError
from frostline.formats.survey import Survey
from frostline.formats.version import NewerFormat
from frostline.sqlite_pages import cells_in, hidden_rows_in

_LOG_HEAD_BYTES = 32
_FRAME_HEAD_BYTES = 24  # before each page in a log. It begins with the page's number
_VERSIONS = 0x0101, 0x0202  # at offset 18 of the header: without a log, and with one
_CACHE_KIB = 256 << 10
_HEAD = bytes, int, bytes, int, int, int
_NUMBER = int, float  # a page stores a whole float as an integer
# The types of a row's values, as a page has them, by which its table is known.
_SMALL_TABLES: dict[str, tuple[type | tuple[type, ...], ...]] = {
    "head": _HEAD,
    "extent": (int, int),
    "events": (NoneType, bytes),
    "memory": (bytes,),
    "destinations": (str, str, (int, NoneType), (int, NoneType), str, int),
    "set_aside": (str, int, int, str),
}
_NAME = int, _NUMBER, str, int  # an entry of `reading_once`


class SoundCopy(NamedTuple):
    """A whole copy of an office's file, with no log, and what was wrong with the original."""

    path: Path
    was_whole: bool  # by itself, or with its own log
    has_its_log: bool  # so the original can be used as it is


def open_alone(path: Path) -> sqlite3.Connection:
    """Open a file that nobody writes, and ignore any log beside it."""
    uri = f"{path.absolute().as_uri()}?immutable=1"
    return sqlite3.connect(uri, uri=True, isolation_level=None, check_same_thread=False)


def sound_head(connection: sqlite3.Connection, survey: Survey | None) -> OfficeHead:
    """Check the file's layout and its newest row's number, and return its head.

    Raises `Damaged` or one of `UNREADABLE`. A file that seems to be another survey's counts as damaged if
    it has readings of this one.
    """
    run = connection.execute
    marks = [run(f"PRAGMA {one}").fetchone()[0] for one in ("application_id", "user_version", "page_size")]
    schema = {
        sql.removeprefix("CREATE ")
        for (sql,) in run("SELECT CAST(sql AS TEXT) FROM sqlite_master WHERE sql NOTNULL")
    }
    if marks != [APPLICATION_ID, FORMAT, PAGE_BYTES] or schema - {*LATER_TABLES} != {*FIRST_TABLES}:
        raise Damaged
    heads = run("SELECT * FROM head").fetchall()
    if [tuple(map(type, row)) for row in heads] != [_HEAD]:
        raise Damaged
    if LATER_TABLES[0] in schema:
        rows = run("SELECT * FROM extent").fetchall()
        if len(rows) != 1 or rows[0] != extent_row(rows[0][0]) or rows[0][0] > last_number(connection):
            raise Damaged
    head = OfficeHead(*heads[0])
    is_foreign = survey and head.fingerprint != fingerprint_of(survey)
    if survey and is_foreign and _has_readings_of(survey, run(f"{ARRIVALS} LIMIT 100").fetchall()):
        raise Damaged
    return head


def is_whole(connection: sqlite3.Connection, survey: Survey | None) -> bool:
    """Whether all of the file can be read as it was written. A repaired file may have lost rows."""
    with suppress(Damaged, *UNREADABLE):
        connection.execute(f"PRAGMA cache_size = -{_CACHE_KIB}")
        sound_head(connection, survey)
        path = Path(connection.execute("PRAGMA database_list").fetchone()[2])
        if _header_field(path, 16) & 0xFFFF not in _VERSIONS:  # or SQLite would refuse to write
            return False
        rows = connection.execute(ARRIVALS)
        return all(is_sound(row) or is_lost(row) for row in rows) and passes_sqlites_check(connection)
    return False


def is_office_file(path: Path) -> bool:
    """Whether this seems to be an office's file, even a damaged one, and not an archive."""
    with suppress(OSError):
        on_second_page = [row for *_, row in cells_in(path, only=[2])]
        return _header_field(path, 68) == APPLICATION_ID or any(_fits(row, _HEAD) for row in on_second_page)
    return False


def sound_copy(path: Path, alone: Path, survey: Survey | None) -> SoundCopy:
    """Make a whole file, with no log, from `alone`: a scratch copy of the file at `path` and of its log.

    Raises `UserError` if it is no office's file.
    """
    frames, logged = alone.with_name("frames"), alone.with_name("logged")
    changed = _unpack_log(beside(alone, LOG), frames)
    if changed:
        shutil.copyfile(alone, logged)
        beside(alone, LOG).replace(beside(logged, LOG))
        if _is_whole_with_its_log(alone, logged, changed, survey):
            return SoundCopy(logged, True, True)
        logged.unlink()
    with closing(open_alone(alone)) as connection:
        was_whole = is_whole(connection, survey)
    _rebuild(path, alone, frames, mended := alone.with_name("mended"), survey)
    return SoundCopy(mended, was_whole, False)


def _unpack_log(log: Path, frames: Path) -> set[int]:
    """Write every page in the log to `frames`, after a blank one. Return the numbers that it gives them."""
    numbers = set()
    with frames.open("wb") as written, suppress(FileNotFoundError), log.open("rb") as file:
        written.write(bytes(PAGE_BYTES))
        file.seek(_LOG_HEAD_BYTES)
        while frame := file.read(_FRAME_HEAD_BYTES + PAGE_BYTES):
            numbers.add(int.from_bytes(frame[:4]))
            written.write(frame[_FRAME_HEAD_BYTES:])
    return numbers - {0}


def _is_whole_with_its_log(alone: Path, logged: Path, changed: set[int], survey: Survey | None) -> bool:
    """Move the log into the copy `logged`, and tell whether that is whole and lacks nothing of `alone`."""
    try:
        with closing(sqlite3.connect(logged)) as connection:
            connection.execute("PRAGMA synchronous = OFF")
            connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
            if not is_whole(connection, survey):
                return False
            if survey and sound_head(connection, survey).fingerprint != fingerprint_of(survey):
                return False
            cut_off = range(size_of(logged) // PAGE_BYTES + 1, size_of(alone) // PAGE_BYTES + 1)
            rows = (row for *_, row in cells_in(alone, only=sorted({*changed, *cut_off} - {1})))
            query = "SELECT 1 FROM readings WHERE reading = ? AND mote = ? AND at_s = ? AND payload NOTNULL"
            return all(connection.execute(query, one[:3]).fetchone() for one in _readings_among(rows))
    except UNREADABLE as error:
        if getattr(error, "sqlite_errorcode", 0) & 0xFF in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR):
            raise  # which says nothing of the log
        return False


def _rebuild(path: Path, alone: Path, frames: Path, mended: Path, survey: Survey | None) -> None:
    """Build `mended` from all that is sound on the pages of `alone`, and from the readings in `frames`."""
    make(mended, new_head(b""))
    with closing(sqlite3.connect(mended, isolation_level=None)) as new:
        new.execute("ATTACH ? AS heap", (str(mended.with_name("heap")),))
        new.executescript(f"""
            PRAGMA journal_mode = OFF; PRAGMA main.synchronous = OFF; PRAGMA heap.synchronous = OFF;
            PRAGMA main.cache_size = -{_CACHE_KIB}; PRAGMA heap.cache_size = -{_CACHE_KIB};
            CREATE TABLE heap.found (number, {", ".join(Arrival._fields)}, checksum);
            CREATE TABLE heap.names (mote, at_s, reading, number);
            BEGIN""")
        small = _gather(alone, new)
        extents = [row[0] for _, row in small["extent"] if row == extent_row(row[0])]
        number = _header_field(alone, 60)
        if _header_field(alone, 68) == APPLICATION_ID and number > FORMAT and not extents:
            raise NewerFormat(str(path), number, FORMAT)
        some = new.execute(f"SELECT {', '.join(Arrival._fields)}, checksum, 0 FROM found LIMIT 9").fetchall()
        head = _head_among(path, small["head"], some, survey)
        new.execute("UPDATE head SET (fingerprint, id, places) = (?, ?, ?)", head[:3])
        is_cut = _header_field(alone, 28) * PAGE_BYTES > size_of(alone)
        _place_readings(new, max(extents, default=None), is_cut)
        for _, rowid, row in cells_in(frames):
            for one in _readings_among([row]):
                if not survey or is_signed(survey, one):  # the log may be that of another survey's file
                    add_arrivals(new, [Arrival(*one[:-1])], [rowid or 0])
        _keep_small_tables(new, small)
        note_extent(new)
        new.execute("COMMIT")


def _gather(alone: Path, new: sqlite3.Connection) -> dict[str, list[tuple[int, Row]]]:
    """Put the sound readings in `found`, and the index's entries in `names`. Return the other tables' rows,
    each after its rowid.
    """
    small = defaultdict[str, list[tuple[int, Row]]](list)
    hidden = ((0, rowid, row) for rowid, row in hidden_rows_in(alone) if any(_readings_among([row])))
    for _, rowid, row in chain(cells_in(alone), hidden):
        if rowid is None:
            if _fits(row, _NAME):
                new.execute("INSERT INTO names VALUES (?, ?, ?, ?)", row)
        elif rowid >> 63:
            continue
        elif one := next(_readings_among([row]), None):
            new.execute("INSERT INTO found VALUES (?,?,?,?,?,?,?,?)", (rowid, *one))
        elif table := next((name for name, types in _SMALL_TABLES.items() if _fits(row, types)), None):
            small[table].append((rowid, row))
    return small


def _head_among(
    path: Path, heads: list[tuple[int, Row]], readings: list[Row], survey: Survey | None
) -> OfficeHead:
    """The head for the new file. Its fingerprint is empty if that is lost, and no survey is given."""
    if not (heads or readings):
        raise UserError(
            f"{path} is no office's file, or is damaged beyond reading; move it away, and merge a backup"
        )
    head = OfficeHead(*heads[0][1]) if heads else new_head(b"")
    if survey and _has_readings_of(survey, readings):
        return head._replace(fingerprint=fingerprint_of(survey))
    return head


def _place_readings(new: sqlite3.Connection, last: int | None, is_cut: bool) -> None:
    """Fill `readings` from `found` and `names`, with a lost row for each number up to `last` that is left.

    No checksum covers a number, but a row and its entry in the index each have it. So the numbers on which
    the two agree are given out first.
    """
    run, columns = new.execute, f"{', '.join(Arrival._fields)}, checksum"
    insert = f"INSERT OR IGNORE INTO readings (number, {columns})"
    run("CREATE INDEX heap.by_reading ON names (reading)")
    run(f"{insert} SELECT number, {columns} FROM found JOIN names USING (reading, mote, at_s, number)")
    if last is None:  # it is lost too, or the file is of 0.6.0. A number may be vast by damage
        (most,) = run("SELECT (SELECT count(*) FROM found) + (SELECT count(*) FROM names)").fetchone()
        numbers = "SELECT number FROM found UNION ALL SELECT number FROM names"
        (last,) = run(
            f"SELECT coalesce(max(number), 0) FROM ({numbers}) WHERE number <= ?", (most,)
        ).fetchone()
        last += is_cut
    fits = f"BETWEEN 1 AND {max(last, last_number(new))}"
    run(f"{insert} SELECT * FROM found WHERE number {fits}")
    joined = "found JOIN names USING (reading, mote, at_s)"
    run(f"{insert} SELECT names.number, {columns} FROM {joined} WHERE names.number {fits}")
    named = "INSERT OR IGNORE INTO readings (mote, at_s, reading, number)"
    run(f"{named} SELECT * FROM names WHERE number {fits} AND reading NOT IN (SELECT reading FROM found)")
    every = f"WITH every (number) AS (SELECT 1 UNION ALL SELECT number + 1 FROM every LIMIT {last})"
    run(f"{every} {named} SELECT {NOBODY}, 0, NULL, number FROM every")
    run(f"{insert} SELECT NULL, {columns} FROM found ORDER BY number")


def _keep_small_tables(new: sqlite3.Connection, small: dict[str, list[tuple[int, Row]]]) -> None:
    events = [(number, row[1]) for number, row in small["events"]]
    new.executemany("INSERT OR IGNORE INTO events VALUES (?, ?)", events)
    for table in "memory", "destinations", "set_aside":
        places = ",".join("?" * len(_SMALL_TABLES[table]))
        new.executemany(f"INSERT OR IGNORE INTO {table} VALUES ({places})", [row for _, row in small[table]])
    last = last_number(new), max(events, default=(0,))[0]  # a destination beyond them would skip the next
    new.execute("UPDATE destinations SET reading = min(reading, ?), event = min(event, ?)", last)


def _readings_among(rows: Iterable[Row]) -> Iterator[Row]:
    """The sound readings among rows from pages, each as an `Arrival`'s values and their checksum."""
    for row in rows:
        if _fits(row[1:8], (str, int, _NUMBER, bytes, _NUMBER, int, int)):
            one = row[1], row[2], float(row[3]), row[4], float(row[5]), row[6], row[7]
            if is_sound((*one, None)):
                yield one


def _has_readings_of(survey: Survey, rows: Iterable[Row]) -> bool:
    return any(is_sound(row) and is_signed(survey, row) for row in rows)


def _fits(row: Row, types: tuple[type | tuple[type, ...], ...]) -> bool:
    return len(row) == len(types) and all(map(isinstance, row, types))


def _header_field(path: Path, offset: int) -> int:
    with path.open("rb") as file:
        return int.from_bytes(file.read(100)[offset : offset + 4])
