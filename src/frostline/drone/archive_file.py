"""Opening the archive's file, of which nothing is believed unchecked (docs/drone.md, "Damage and backups").

SQLite does not tie its log to its file. It lays any log that it finds over the file, and writes the result
back. So the two are first examined as copies, the *images*: the file with the log laid over it, and the file
alone. A reader goes on with its copy, and leaves the drone's files alone. A flight opens the file itself,
once that is known to be whole, and keeps beside it whatever it had to set aside.
"""

import errno
import fcntl
import os
import secrets
import shutil
import sqlite3
from collections.abc import Collection, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from itertools import count
from pathlib import Path
from tempfile import TemporaryDirectory, gettempdir
from typing import NamedTuple

from frostline.atomic_write import sync
from frostline.drone.archive_mending import (
    UNREADABLE,
    head_of,
    is_of_an_earlier_format,
    open_as_it_is,
    passes_as_an_earlier_format,
    passes_sqlites_check,
    salvage,
    upgrade,
)
from frostline.drone.archive_tables import (
    APPLICATION_ID,
    ARCHIVE_FORMAT,
    COLUMNS,
    FIRST_WITH_CHECKSUMS,
    PAGE_BYTES,
    SCHEMA,
    Totals,
    create_tables,
    is_sound,
    keep_checksums,
)
from frostline.errors import UserError
from frostline.formats.survey import Survey, mac
from frostline.formats.version import NewerFormat

_LOG = "-wal"
_BEFORE_UPGRADE = "before-upgrade"
_LOG_HEADER_BYTES = 32  # which change whenever SQLite begins the log anew
_COPIES_MAX = 30
_CHUNK_BYTES = 256 * PAGE_BYTES
_SQLITES_LOCK = 510, 0x40000002  # the length and the offset of what each of its connections holds
# The fields of SQLite's header that never change, by their offsets.
_HEADER = {
    0: b"SQLite format 3\0" + PAGE_BYTES.to_bytes(2),
    20: bytes([0, 64, 32, 32]),
    44: (4).to_bytes(4) + bytes(8) + (1).to_bytes(4),
    64: bytes(4),
    68: APPLICATION_ID.to_bytes(4),
}
_JOURNAL_MODES = b"\2\2", b"\1\1"  # at offset 18: with a log, or without, as `VACUUM INTO` writes a copy


class _Images(NamedTuple):
    own: list[Path]  # any of these may be the archive. The likeliest comes first
    stray: list[Path]  # with a log that is of another state of the file. It can only add readings


def fingerprint_of(survey: Survey) -> bytes:
    return mac(survey.master_key, b"archive", b"", 16)


def of_another_survey(path: Path, name: str) -> UserError:
    return UserError(f"{path} belongs to another survey ({name}); name another archive")


def stamp_of(path: Path) -> tuple[tuple[int, int, int], ...]:
    """It changes when the file or its log does."""
    stats = []
    for file in path, _beside(path.resolve(), _LOG):
        with suppress(FileNotFoundError):
            stats.append(file.stat())
    return tuple((stat.st_ino, stat.st_size, stat.st_ctime_ns) for stat in stats)


def awaits_upgrade(path: Path) -> bool:
    with suppress(OSError):
        return is_of_an_earlier_format(path)
    return False


def kept_before_upgrade(path: Path, flights_s: Collection[float]) -> Path | None:
    """The archive as an earlier release left it, unless that lacks a flight of one of these times."""
    file = path.resolve()
    for kept in sorted(file.parent.glob(f"{file.name}.{_BEFORE_UPGRADE}-*"), key=_changed_ns, reverse=True):
        with suppress(*UNREADABLE), closing(open_as_it_is(kept)) as connection:
            if {at_s for (at_s,) in connection.execute("SELECT at_s FROM flights")}.issuperset(flights_s):
                return kept
    return None


@contextmanager
def reading(path: Path) -> Iterator[sqlite3.Connection]:
    """A sound copy of the archive as it was at one instant."""
    with _examining(path, None) as (_, sound), closing(open_as_it_is(sound)) as connection:
        yield connection


@contextmanager
def updating(path: Path, survey: Survey | None, is_durable: bool) -> Iterator[sqlite3.Connection]:
    """The archive itself, which is first made, mended or upgraded if need be. One program at a time."""
    try:
        _make_sound(path, survey)
    except OSError as error:
        raise UserError(f"cannot write {path}: {error.strerror}; make room, but keep {path.name}*") from error
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute(f"PRAGMA synchronous = {'FULL' if is_durable else 'OFF'}")
        connection.execute("PRAGMA journal_mode = WAL")
        # A log must be of one session, or `Head.follows` would take it for another file's.
        is_busy, *_ = connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()
        if is_busy:
            raise _open_elsewhere(path)
        keep_checksums(connection)
        yield connection
        connection.execute("PRAGMA wal_checkpoint(PASSIVE)")  # closing does not, if it is open elsewhere


def begin_session(connection: sqlite3.Connection) -> None:
    """With a program's first write. It lets a later one tell which file the log belongs to.

    From here on the archive is of this format, so that no older program drops what it does not know.
    """
    if connection.execute(
        f"UPDATE head SET format = {ARCHIVE_FORMAT} WHERE format < {ARCHIVE_FORMAT}"
    ).rowcount:
        connection.execute(f"PRAGMA user_version = {ARCHIVE_FORMAT}")
    connection.execute("UPDATE head SET session = ?, began_at_total = total", (secrets.token_bytes(16),))


def _make_sound(path: Path, survey: Survey | None) -> None:
    """A log is left for SQLite to find only if it was whole with the file, as copies."""
    log, draft = _beside(path, _LOG), _beside(path, ".part")
    draft.unlink(missing_ok=True)
    if not path.exists() or _is_blank(path, log):
        _begin_draft(path, draft)
        with _new_image(draft):
            pass
        sync(draft)
        draft.replace(path)
    else:
        with _examining(path, survey) as (images, sound):
            if sound == images.own[0] and not images.stray:
                _set_aside(path, "-journal")
                return
            if survey:
                _refuse_another_surveys(path, sound, survey)
            _require_closed(path)
            if sound not in images.own:
                _replace(path, images, sound, draft)
    _set_aside(path, _LOG, "-journal")  # if a kill leaves it, the next flight judges it again
    sync(path.parent)


def _replace(path: Path, images: _Images, mended: Path, draft: Path) -> None:
    try:
        _begin_draft(path, draft)
        shutil.copyfile(mended, draft)
        sync(draft)
        if _records_damage(mended):
            kept = _free_name(path, "damaged")
            try:
                os.link(path, kept)
            except OSError:  # as on FAT
                path.replace(kept)
        else:
            _keep_before_upgrade(path, images)
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)
    sync(path.parent)


def _keep_before_upgrade(path: Path, images: _Images) -> None:
    """The motes may be yet to be upgraded, and only the earlier release can fly over them.

    It is kept as that release would have read it, with its log, or not at all.
    """
    image = (images.stray or images.own)[0]
    if not passes_as_an_earlier_format(image):
        return
    kept, draft = _free_name(path, _BEFORE_UPGRADE), _beside(path, f".{_BEFORE_UPGRADE}.part")
    if not images.stray:
        with suppress(OSError):  # as on FAT
            os.link(path, kept)
            return
    try:
        with suppress(OSError):  # which is no reason not to fly
            _begin_draft(path, draft)
            shutil.copyfile(image, draft)
            sync(draft)
            draft.replace(kept)
    finally:
        draft.unlink(missing_ok=True)


def _begin_draft(path: Path, draft: Path) -> None:
    """It is to be open to the same people as the file that it replaces."""
    with suppress(FileNotFoundError):
        was = path.stat()
        draft.touch(0o600)
        for owner in (-1, was.st_gid), (was.st_uid, -1):
            with suppress(OSError):  # only root may give a file away
                os.chown(draft, *owner)
        with suppress(OSError):  # as on FAT
            shutil.copymode(path, draft)


def _refuse_another_surveys(path: Path, image: Path, survey: Survey) -> None:
    """Before anything is replaced, since this survey's key cannot check its readings."""
    with closing(open_as_it_is(image)) as connection:
        for name, fingerprint in connection.execute("SELECT name, fingerprint FROM survey").fetchall():
            if fingerprint != fingerprint_of(survey):
                raise of_another_survey(path, name)


def _require_closed(path: Path) -> None:
    """A program that has the old file open would take the new one's log for its own, and delete it."""
    with path.open("r+b") as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, *_SQLITES_LOCK)
        except (BlockingIOError, PermissionError) as error:
            raise _open_elsewhere(path) from error


def _open_elsewhere(path: Path) -> UserError:
    return UserError(f"another program has {path} open; close that, and fly again")


@contextmanager
def _examining(path: Path, survey: Survey | None) -> Iterator[tuple[_Images, Path]]:
    """The images, and a sound one. They are in `TMPDIR`, or beside the archive if only that has room."""
    log_bytes = _size_of(_beside(path, _LOG))
    needed_bytes = (3 if log_bytes else 2) * (_size_of(path) + log_bytes)  # enough to mend it
    free_bytes = {
        place: shutil.disk_usage(place).free
        for place in (gettempdir(), str(path.parent))
        if os.access(place, os.W_OK)
    }
    place = max(free_bytes, key=lambda place: min(free_bytes[place], needed_bytes), default=None)
    with ExitStack() as stack:
        try:
            folder = Path(stack.enter_context(TemporaryDirectory(prefix=".frostline-", dir=place)))
            images = _images(_copy(path, folder), folder)
            sound = _sound_image(path, images, folder, survey)
        except (OSError, sqlite3.OperationalError) as error:
            raise UserError(
                f"cannot check a copy of {path} in {place} ({error}); if that is full, set TMPDIR to a folder"
                f" with {needed_bytes:,} bytes free"
            ) from error
        yield images, sound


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
        _copy_file(path, copy)
        _beside(copy, _LOG).unlink(missing_ok=True)
        with suppress(FileNotFoundError):
            _copy_file(log, _beside(copy, _LOG))
        if stamp() == before:
            return copy
    raise UserError(f"{path} changes faster than it can be read; try again when the flight has landed")


def _copy_file(source: Path, copy: Path) -> None:
    """A page that the disk cannot read becomes zeros, which the checksums then show."""

    def read(at: int, size: int) -> bytes:
        try:
            return os.pread(file.fileno(), size, at)
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            return read(at, PAGE_BYTES) if size > PAGE_BYTES else bytes(PAGE_BYTES)

    with source.open("rb") as file, copy.open("wb") as written:
        size = os.fstat(file.fileno()).st_size
        while written.tell() < size and (chunk := read(written.tell(), _CHUNK_BYTES)):
            written.write(chunk)


def _images(alone: Path, folder: Path) -> _Images:
    if not _size_of(log := _beside(alone, _LOG)):
        return _Images([alone], [])
    logged = folder / "logged"
    shutil.copyfile(alone, logged)
    log.replace(_beside(logged, _LOG))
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
        raise NewerFormat(str(path), found, ARCHIVE_FORMAT)


def _is_whole(image: Path) -> bool:
    header, head, found, recorded = _header_of(image), head_of(image), Totals(), Totals()
    if not head or not FIRST_WITH_CHECKSUMS <= head.format <= ARCHIVE_FORMAT or _size_of(image) % PAGE_BYTES:
        return False
    if any(
        not header.startswith(field, at) for at, field in (_HEADER | {60: head.format.to_bytes(4)}).items()
    ):
        return False
    if header[18:20] not in _JOURNAL_MODES:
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


def _changed_ns(path: Path) -> int:
    return path.lstat().st_mtime_ns


def _header_of(image: Path) -> bytes:
    with image.open("rb") as file:
        return file.read(100)
