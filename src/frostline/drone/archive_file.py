"""Opening the archive's file, of which nothing is believed unchecked (docs/drone.md, "Damage and backups").

SQLite does not tie its log to its file. It lays any log that it finds over the file, and writes the result
back. So the two are first examined as copies, the *images*: the file with the log laid over it, and the file
alone. A reader goes on with its copy, and never writes to the drone's folder. A flight opens the file itself,
once that is known to be whole, and keeps beside it whatever it had to set aside.
"""

import os
import secrets
import shutil
import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from itertools import count
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

from frostline.drone.archive_mending import (
    UNREADABLE,
    head_of,
    is_of_an_earlier_format,
    open_as_it_is,
    passes_sqlites_check,
    salvage,
    upgrade,
)
from frostline.drone.archive_tables import (
    APPLICATION_ID,
    ARCHIVE_FORMAT,
    COLUMNS,
    PAGE_BYTES,
    SCHEMA,
    Totals,
    create_tables,
    is_sound,
    keep_checksums,
)
from frostline.errors import UserError, writing
from frostline.formats.survey import Survey, mac
from frostline.formats.version import NewerFormat

_LOG = "-wal"
_LOG_HEADER_BYTES = 32  # which change whenever SQLite begins the log anew
_COPIES_MAX = 30
# The fields of SQLite's header that never change, by their offsets.
_HEADER = {
    0: b"SQLite format 3\0" + PAGE_BYTES.to_bytes(2) + bytes([2, 2, 0, 64, 32, 32]),
    44: (4).to_bytes(4) + bytes(8) + (1).to_bytes(4) + ARCHIVE_FORMAT.to_bytes(4) + bytes(4),
    68: APPLICATION_ID.to_bytes(4),
}


class _Images(NamedTuple):
    own: list[Path]  # any of these may be the archive. The likeliest comes first
    stray: list[Path]  # with a log that is of another state of the file. It can only add readings


def fingerprint_of(survey: Survey) -> bytes:
    return mac(survey.master_key, b"archive", b"", 16)


def stamp_of(path: Path) -> tuple[tuple[int, int, int], ...]:
    """It changes when the file or its log does."""
    stats = []
    for file in path, _beside(path.resolve(), _LOG):
        with suppress(FileNotFoundError):
            stats.append(file.stat())
    return tuple((stat.st_ino, stat.st_size, stat.st_ctime_ns) for stat in stats)


@contextmanager
def reading(path: Path) -> Iterator[sqlite3.Connection]:
    """A sound copy of the archive as it was at one instant."""
    with TemporaryDirectory(prefix="frostline-") as folder:
        try:
            alone = _copy(path, Path(folder))
        except OSError as error:
            raise UserError(f"cannot copy {path} into {Path(folder).parent}: {error.strerror}") from error
        sound = _sound_image(path, _images(alone, _beside(alone, _LOG), Path(folder)), Path(folder), None)
        with closing(open_as_it_is(sound)) as connection:
            yield connection


@contextmanager
def updating(path: Path, survey: Survey | None, is_durable: bool) -> Iterator[sqlite3.Connection]:
    """The archive itself, which is first made, mended or upgraded if need be. One program at a time."""
    folder = _beside(path, ".drafts")
    with writing(path):
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
        try:
            _make_sound(path, folder, survey)
        finally:
            shutil.rmtree(folder)
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute(f"PRAGMA synchronous = {'FULL' if is_durable else 'OFF'}")
        keep_checksums(connection)
        yield connection


def begin_session(connection: sqlite3.Connection) -> None:
    """With a program's first write. It lets a later one tell which file the log belongs to."""
    connection.execute("UPDATE head SET session = ?, began_at_total = total", (secrets.token_bytes(16),))


def _make_sound(path: Path, folder: Path, survey: Survey | None) -> None:
    """No log is left for SQLite to find. One that a kill leaves here is judged again by the next flight."""
    log, has_taken_log = _beside(path, _LOG), False
    if path.exists() and not _is_blank(path, log):
        images = _images(path, log, folder)
        sound = _sound_image(path, images, folder, survey)
        has_taken_log = sound != path and sound in images.own
        if sound not in images.own and _records_damage(sound):
            shutil.copyfile(path, kept := _free_name(path, "damaged"))
            _sync(kept)
    else:
        with _new_image(sound := folder / "new"):
            pass
    if sound != path:
        _sync(sound)
        sound.replace(path)
        _sync(path.parent)
    if has_taken_log:
        log.unlink()
    _set_aside(path, _LOG, "-journal")
    _beside(path, "-shm").unlink(missing_ok=True)
    _sync(path.parent)


def _is_blank(path: Path, log: Path) -> bool:
    """As an earlier release left it, if it was killed before it had made any table."""
    if _size_of(path) > PAGE_BYTES or _size_of(log):
        return False
    raw = path.read_bytes()
    return not raw or (len(raw) == PAGE_BYTES and raw.startswith(_HEADER[0]) and not any(raw[108:]))


def _copy(path: Path, folder: Path) -> Path:
    """A flight may be writing. The file and the log then go together unless the log was begun anew."""
    copy, log = folder / "alone", _beside(path, _LOG)

    def stamp() -> object:
        with suppress(FileNotFoundError), log.open("rb") as file:
            if header := file.read(_LOG_HEADER_BYTES):
                return header
        return stamp_of(path)

    for _ in range(_COPIES_MAX):
        before = stamp()
        shutil.copyfile(path, copy)
        _beside(copy, _LOG).unlink(missing_ok=True)
        with suppress(FileNotFoundError):
            shutil.copyfile(log, _beside(copy, _LOG))
        if stamp() == before:
            return copy
    raise UserError(f"{path} changes faster than it can be read; try again when the flight has landed")


def _images(alone: Path, log: Path, folder: Path) -> _Images:
    if not _size_of(log):
        return _Images([alone], [])
    logged = folder / "logged"
    shutil.copyfile(alone, logged)
    shutil.copyfile(log, _beside(logged, _LOG))
    try:
        with closing(sqlite3.connect(logged)) as connection:
            connection.execute("PRAGMA synchronous = OFF")
            connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    except UNREADABLE as error:
        if getattr(error, "sqlite_errorcode", 0) & 0xFF in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR):
            raise  # which says nothing of the log
        return _Images([alone], [logged])
    before, after = head_of(alone), head_of(logged)
    is_its_own = after and (after.follows(before) if before else not is_of_an_earlier_format(alone))
    return _Images([logged, alone], []) if is_its_own else _Images([alone], [logged])


def _sound_image(path: Path, found: _Images, folder: Path, survey: Survey | None) -> Path:
    """One of the images, or else one that is made of them."""
    images = [*found.own, *found.stray]
    for image in images:
        _refuse_newer(path, image)
    if whole := next(filter(_is_whole, found.own), None):
        return whole
    with _new_image(mended := folder / "mended") as new:
        if head_of(images[0]) is None and any(map(is_of_an_earlier_format, images)):
            upgrade(images, new, survey if survey and any(_is_of(one, survey) for one in images) else None)
        elif not salvage(images, new):
            raise UserError(
                f"{path} is not a drone's archive, or is damaged beyond reading;"
                " name another file, or restore a backup"
            )
    return mended


def _refuse_newer(path: Path, image: Path) -> None:
    """A later format has its number in the head too, or has no such head. So damage is not taken for one."""
    header = _header_of(image)
    found, head = int.from_bytes(header[60:64]), head_of(image)
    if header[68:72] == _HEADER[68] and found > ARCHIVE_FORMAT and not (head and head.format != found):
        raise NewerFormat(str(path), found)


def _is_whole(image: Path) -> bool:
    header, head, found, recorded = _header_of(image), head_of(image), Totals(), Totals()
    if not head or head.format != ARCHIVE_FORMAT or _size_of(image) % PAGE_BYTES:
        return False
    if any(not header.startswith(field, at) for at, field in _HEADER.items()):
        return False
    with suppress(*UNREADABLE), closing(open_as_it_is(image)) as connection:
        run = connection.execute
        run("PRAGMA writable_schema = OFF")
        if [sql for (sql,) in run("SELECT sql FROM sqlite_master") if sql] != SCHEMA:
            return False
        if not passes_sqlites_check(connection) or run("SELECT * FROM head").fetchall() != [head]:
            return False
        for table in COLUMNS:
            for row in run(f"SELECT * FROM {table}"):
                if not is_sound(table, row):
                    return False
                found.add_row(table, row)
        recorded.update({(name, hour): total for name, hour, total in run("SELECT * FROM totals")})
        return found.of_all() == head.total and not found.differing_from(recorded)
    return False


def _is_of(image: Path, survey: Survey) -> bool:
    with suppress(*UNREADABLE), closing(open_as_it_is(image)) as connection:
        return (fingerprint_of(survey),) in connection.execute("SELECT fingerprint FROM survey")
    return False


def _records_damage(image: Path) -> bool:
    with closing(open_as_it_is(image)) as connection:
        return bool(connection.execute("SELECT 1 FROM damage").fetchone())


@contextmanager
def _new_image(path: Path) -> Iterator[sqlite3.Connection]:
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute("PRAGMA synchronous = OFF")
        create_tables(connection)
        keep_checksums(connection)
        connection.execute("BEGIN")
        begin_session(connection)
        yield connection
        connection.execute("END")
        connection.execute("PRAGMA journal_mode = WAL")


def _set_aside(path: Path, *suffixes: str) -> None:
    for file in (_beside(path, suffix) for suffix in suffixes):
        if _size_of(file):
            file.replace(_free_name(path, "stray-log"))


def _free_name(path: Path, kind: str) -> Path:
    return next(name for number in count(1) if not (name := _beside(path, f".{kind}-{number}")).exists())


def _beside(path: Path, suffix: str) -> Path:
    return path.with_name(path.name + suffix)


def _size_of(path: Path) -> int:
    return path.stat().st_size if path.exists() else 0


def _header_of(image: Path) -> bytes:
    with image.open("rb") as file:
        return file.read(100)


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
