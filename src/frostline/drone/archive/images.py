"""Examining copies of an archive that may not be read in place, until one is known to be whole.

SQLite does not tie its log to its file. It lays any log that it finds over the file, and writes the result
back. So the two are examined as copies, the *images*: the file with the log laid over it, and the file alone.
"""

import errno
import os
import shutil
import sqlite3
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory, gettempdir
from typing import NamedTuple, TypeVar

from frostline.drone.archive.building import Progress, new_archive
from frostline.drone.archive.earlier import (
    FIRST_WITH_CHECKSUMS,
    is_earlier,
    is_signed_without_checksum,
    lacks_checksums,
    take_over_damaged,
    take_over_unchecked,
    take_over_whole,
)
from frostline.drone.archive.record import fingerprint_of
from frostline.drone.archive.salvage import HEAD_TYPES, head_of, open_as_it_is, salvage
from frostline.drone.archive.tables import (
    ALWAYS_READ,
    APPLICATION_ID,
    ARCHIVE_FORMAT,
    PAGE_BYTES,
    SCHEMA,
    UNREADABLE,
    WITH_THESE_TABLES,
    Damaged,
    Tables,
    add_later_tables,
    schema_since,
)
from frostline.errors import UserError
from frostline.formats.survey import Survey
from frostline.formats.version import NewerFormat
from frostline.sqlite_pages import rows_in

LOG = "-wal"
_LOG_HEADER_BYTES = 32  # which change whenever SQLite begins the log anew
_COPIES_MAX = 30
_CHUNK_BYTES = 256 * PAGE_BYTES
# The fields of SQLite's header that never change, by their offsets.
_HEADER = {
    0: b"SQLite format 3\0" + PAGE_BYTES.to_bytes(2),
    20: bytes([0, 64, 32, 32]),
    44: (4).to_bytes(4) + bytes(8) + (1).to_bytes(4),
    64: bytes(4),
    68: APPLICATION_ID.to_bytes(4),
}
_JOURNAL_MODES = b"\2\2", b"\1\1"  # at offset 18: with a log, or without, as `VACUUM INTO` writes a copy

_Found = TypeVar("_Found")


class Images(NamedTuple):
    own: list[Path]  # any of these may be the archive. The likeliest comes first
    stray: list[Path]  # with a log that is of another state of the file. It can only add readings


def stamp_of(path: Path) -> tuple[tuple[int, int, int], ...]:
    """A value that changes whenever the archive's file or its log does."""
    stats = []
    for file in path, beside(path.resolve(), LOG):
        with suppress(FileNotFoundError):
            stats.append(file.stat())
    return tuple((stat.st_ino, stat.st_size, stat.st_ctime_ns) for stat in stats)


@contextmanager
def examining(path: Path, survey: Survey | None, progress: Progress) -> Iterator[tuple[Images, Path]]:
    """Copy the archive, and yield its images together with a sound one."""

    def examine(copy: Path) -> tuple[Images, Path]:
        images = _images(copy, copy.parent)
        return images, _sound_image(path, images, copy.parent, survey, progress)

    with copied(path, examine) as found:
        yield found


@contextmanager
def copied(path: Path, examine: Callable[[Path], _Found]) -> Iterator[_Found]:
    """Copy an SQLite file and its log into a scratch folder, and yield what `examine` makes of the copy.

    The folder is in `TMPDIR`, or beside the file if only that place has room.
    """
    log_bytes = size_of(beside(path, LOG))
    needed_bytes = (3 if log_bytes else 2) * (size_of(path) + log_bytes)  # enough to mend it
    free_bytes = {
        place: shutil.disk_usage(place).free
        for place in (gettempdir(), str(path.parent))
        if os.access(place, os.W_OK)
    }
    place = max(free_bytes, key=lambda place: min(free_bytes[place], needed_bytes), default=None)
    with ExitStack() as stack:
        try:
            folder = Path(stack.enter_context(TemporaryDirectory(prefix=".frostline-", dir=place)))
            found = examine(_copy(path, folder))
        except (OSError, sqlite3.OperationalError) as error:
            raise UserError(
                f"cannot check a copy of {path} in {place} ({error}); if that is full, set TMPDIR to a folder"
                f" with {needed_bytes:,} bytes free"
            ) from error
        yield found


def is_blank(path: Path, log: Path) -> bool:
    """Whether the file is an empty database, as an earlier release left if it was killed before making a
    table.
    """
    if size_of(path) > PAGE_BYTES or size_of(log):
        return False
    raw = path.read_bytes()
    return not raw or (len(raw) == PAGE_BYTES and raw.startswith(_HEADER[0]) and not any(raw[108:]))


def _copy(path: Path, folder: Path) -> Path:
    """Copy the archive and its log into `folder`, and return the copy's path.

    A flight may be writing. The two copies then belong together unless the log was begun anew, in which case
    they are made again.
    """
    copy, log = folder / "alone", beside(path, LOG)

    def stamp() -> object:
        with suppress(FileNotFoundError), log.open("rb") as file:
            if header := file.read(_LOG_HEADER_BYTES):
                return header
        return stamp_of(path)

    for _ in range(_COPIES_MAX):
        before = stamp()
        _copy_file(path, copy)
        beside(copy, LOG).unlink(missing_ok=True)
        with suppress(FileNotFoundError):
            _copy_file(log, beside(copy, LOG))
        if stamp() == before:
            return copy
    raise UserError(f"{path} changes faster than it can be read; try again when the flight has landed")


def _copy_file(source: Path, copy: Path) -> None:
    """Copy a file, with zeros for any page that the disk cannot read. The checksums then show that damage."""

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


def _images(alone: Path, folder: Path) -> Images:
    if not size_of(log := beside(alone, LOG)):
        return Images([alone], [])
    logged = folder / "logged"
    shutil.copyfile(alone, logged)
    log.replace(beside(logged, LOG))
    try:
        with closing(sqlite3.connect(logged)) as connection:
            connection.execute("PRAGMA synchronous = OFF")
            connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    except UNREADABLE as error:
        if getattr(error, "sqlite_errorcode", 0) & 0xFF in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR):
            raise  # which says nothing of the log
        return Images([alone], [logged])
    before, after = head_of(alone), head_of(logged)
    is_its_own = after and (after.follows(before) if before else not lacks_checksums(alone))
    return Images([logged, alone], []) if is_its_own else Images([alone], [logged])


def _sound_image(path: Path, found: Images, folder: Path, survey: Survey | None, progress: Progress) -> Path:
    """A sound, current archive: one of the images, or else a new file that is made from them."""
    images, mended = [*found.own, *found.stray], folder / "mended"
    for image in images:
        _refuse_newer(path, image)
    for image in found.own:
        if _is_whole(image):
            return image
        if (head := head_of(image)) and FIRST_WITH_CHECKSUMS <= head.format < min(WITH_THESE_TABLES):
            with suppress(Damaged):
                with new_archive(mended) as new:
                    take_over_whole(image, new, progress)
                return mended
            mended.unlink()
    with new_archive(mended) as new:
        if head_of(images[0]) is None and any(map(lacks_checksums, images)):
            is_its_own = survey and any(_is_of(one, survey) for one in images)
            take_over_unchecked(images, new, survey if is_its_own else None, progress)
        elif not (take_over_damaged if is_earlier(images[0]) else salvage)(images, new, progress):
            raise UserError(
                f"{path} is not a drone's archive, or is damaged beyond reading;"
                " name another file, or move it away and restore a backup"
            )
    return mended


def _refuse_newer(path: Path, image: Path) -> None:
    """Raise `NewerFormat` if the image is of a later format.

    A later format has its number in the `head` table too, or has no such table. So damage is not taken for a
    later format.
    """
    header = _header_of(image)
    found, head = int.from_bytes(header[60:64]), head_of(image)
    if header[68:72] == _HEADER[68] and found > ARCHIVE_FORMAT and not (head and head.format != found):
        raise NewerFormat(str(path), found, ARCHIVE_FORMAT)


def has_todays_header(header: bytes) -> bool:
    return (
        all(header.startswith(field, at) for at, field in _HEADER.items())
        and header[18:20] in _JOURNAL_MODES
        and int.from_bytes(header[60:64]) in WITH_THESE_TABLES
    )


def has_todays_number(image: Path) -> bool:
    head = head_of(image)
    return head is not None and head.format == int.from_bytes(_header_of(image)[60:64]) == ARCHIVE_FORMAT


def give_todays_number(image: Path) -> None:
    """Give this copy of the archive today's format number and tables.

    An earlier release then refuses it, as it must, since it would drop any fields that it does not know.
    """
    with closing(sqlite3.connect(image, isolation_level=None)) as connection:
        add_later_tables(connection, are_temporary=False)
        connection.executescript(
            f"PRAGMA user_version = {ARCHIVE_FORMAT}; UPDATE head SET format = {ARCHIVE_FORMAT}"
        )


def require_sound_start(tables: Tables) -> None:
    """Check the archive's header, its layout and the tables that every command reads. Raises `Damaged`."""
    with suppress(TypeError, *UNREADABLE):
        tables.run("PRAGMA writable_schema = OFF")
        heads = [tuple(map(type, row)) for row in tables.run("SELECT * FROM head")]
        schema = [sql for (sql,) in tables.run("SELECT sql FROM sqlite_master") if sql]
        if heads == [HEAD_TYPES] and _has_its_tables(tables.head().format, schema):
            tables.require(*ALWAYS_READ)
            return
    raise Damaged


def _has_its_tables(found: int, schema: list[str]) -> bool:
    """Whether `schema` has the tables of format `found`, in any order, since an upgrade adds tables at the
    end.
    """
    return found in WITH_THESE_TABLES and sorted(SCHEMA) == sorted({*schema, *schema_since(found)})


def _is_whole(image: Path) -> bool:
    if not has_todays_header(_header_of(image)) or size_of(image) % PAGE_BYTES:
        return False
    with suppress(Damaged), closing(open_as_it_is(image)) as connection:
        require_sound_start(tables := Tables(connection))
        tables.require_all()
        return True
    return False


def _is_of(image: Path, survey: Survey) -> bool:
    with suppress(*UNREADABLE), closing(open_as_it_is(image)) as connection:
        return (fingerprint_of(survey),) in connection.execute("SELECT fingerprint FROM survey")
    return any(is_signed_without_checksum(row, survey) for _, row in rows_in(image))


def beside(path: Path, suffix: str) -> Path:
    return path.with_name(path.name + suffix)


def size_of(path: Path) -> int:
    return path.stat().st_size if path.exists() else 0


def _header_of(image: Path) -> bytes:
    with image.open("rb") as file:
        return file.read(100)
