"""Opening the archive's file, with a check of all that is read from it (docs/archive.md).

Mostly the file is read in place, and only what is read is checked. A reader holds a shared `flock` on it, and
a flight an exclusive one. So a reader that gets its lock has a file which stands still, and writes nothing.
One that does not has met a flight, and reads through that flight's log as any client of SQLite would.

Anything else is first examined as copies (images.py): a log that no flight is using, damage, or other
tables. A reader goes on with its copy. A flight puts that in the file's place, and keeps beside it whatever
it had to set aside.

The *survey state* is what the drone remembers of rosters, keys, clocks and devices.
"""

import fcntl
import gc
import os
import shutil
import sqlite3
from collections.abc import Collection, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from itertools import count
from pathlib import Path
from typing import BinaryIO

from frostline.atomic_write import sync
from frostline.drone.archive.building import Progress, new_archive
from frostline.drone.archive.earlier import lacks_checksums, passes_without_checksums
from frostline.drone.archive.images import (
    LOG,
    Images,
    beside,
    examining,
    give_todays_number,
    has_todays_header,
    has_todays_number,
    is_blank,
    require_sound_start,
    size_of,
)
from frostline.drone.archive.record import fingerprint_of, of_another_survey
from frostline.drone.archive.salvage import head_of, open_as_it_is
from frostline.drone.archive.tables import (
    ARCHIVE_FORMAT,
    COLUMNS,
    PAGE_BYTES,
    UNREADABLE,
    Damaged,
    Tables,
    add_later_tables,
    keep_checksums,
)
from frostline.drone.archive.updates import Archive
from frostline.errors import UserError
from frostline.formats.survey import Survey

_BEFORE_UPGRADE = "before-upgrade"
_STRAY = "stray-log"
_SQLITES_LOCK = 510, 0x40000002  # the length and the offset of what each of its connections holds
_OBJECTS_PER_COLLECTION = 200_000
_CHECKED_FOR_A_FLIGHT = [table for table in COLUMNS if table not in ("blocks", "parities", "batches")]


@contextmanager
def open_archive(
    path: Path,
    create: bool = False,
    scratch: bool = False,
    survey: Survey | None = None,
    progress: Progress = lambda *_: None,
) -> Iterator[Archive]:
    """Open the archive, for writing only if `create` is set. Any failure of the file becomes a `UserError`.

    A `scratch` archive need not outlast a power cut. `survey` checks the readings of an archive from before
    checksums. `progress` is told of a repair or an upgrade.
    """
    if not create and not path.is_file():
        raise UserError(f"{path}: there is no such archive; `frostline fly` makes one")
    file = path.resolve()  # SQLite keeps its log beside the file, and not beside a link to it
    opening = _updating(file, survey, not scratch, progress) if create else _reading(file, survey, progress)
    try:
        with (
            _collecting_seldom(),
            opening as tables,
        ):
            archive, head = Archive(path, tables), tables.head()
            yield archive
            if create and tables.head() != head:
                with archive.saving():
                    archive.settle()
    except Damaged as error:
        if create:
            mend(file, survey, progress)
        way_on = "it has been mended, so fly again" if create else "try again"
        raise UserError(f"{path} proved damaged while it was in use; {way_on}") from error
    except sqlite3.Error as error:
        raise UserError(
            f"{path}: {error}; nothing that was saved is lost, but some may be only in {path.name}-wal,"
            " so keep the two together"
        ) from error


@contextmanager
def _collecting_seldom() -> Iterator[None]:
    """Run the garbage collector less often. Rows make no cycles, yet it would search them again and again."""
    usual = gc.get_threshold()[0]
    gc.set_threshold(_OBJECTS_PER_COLLECTION)
    try:
        yield
    finally:
        if usual != _OBJECTS_PER_COLLECTION:  # or another thread will put it back
            gc.set_threshold(usual)


@contextmanager
def open_for_flight(
    path: Path, survey: Survey | None = None, progress: Progress = lambda *_: None
) -> Iterator[Archive]:
    with sole_flight(path), open_archive(path, create=True, survey=survey, progress=progress) as archive:
        yield archive


@contextmanager
def sole_flight(path: Path) -> Iterator[None]:
    """Hold the lock that lets one flight use the archive, or raise `UserError` if another flight has it.

    Two flights that began with one survey state could give one roster version two meanings.
    """
    folder = os.open(path.parent, os.O_RDONLY)  # since the file may be replaced
    try:
        if not _lock(folder, fcntl.LOCK_EX):
            raise UserError(f"another flight is using {path}; wait until it has landed")
        yield
    finally:
        os.close(folder)


def log_lines(path: Path) -> Iterator[str]:
    """Yield a line for the user about SQLite's logs that may have rows which the archive's file lacks."""
    file = path.resolve()
    if size_of(log := beside(file, LOG)):
        yield (
            f"LOG: {log} may have what {file.name} lacks, since a flight was killed or a program has the"
            " archive open. Copy the two together, until a flight has landed with no such program running"
        )
    if strays := sorted(file.parent.glob(f"{file.name}.{_STRAY}-*")):
        yield (
            f"LOG: {', '.join(map(str, strays))} was set aside when {file.name} was repaired or replaced. If"
            " you replaced it by hand, merge the archive that was here before. Then move such logs away"
        )


def awaits_upgrade(path: Path) -> bool:
    with suppress(OSError):
        return lacks_checksums(path) or ((head := head_of(path)) is not None and head.format < ARCHIVE_FORMAT)
    return False


def seems_flown(path: Path, survey: Survey | None) -> bool:
    """Whether the file seems to have a flight of this survey.

    Nothing is verified, so that an archive need not be checked or upgraded just to be found.
    """
    with suppress(*UNREADABLE), closing(open_as_it_is(path)) as connection:
        known = connection.execute("SELECT fingerprint FROM survey, flights LIMIT 1").fetchone()
        return known is not None and (not survey or known == (fingerprint_of(survey),))
    return False


def kept_before_upgrade(path: Path, flights_s: Collection[float]) -> Path | None:
    """The copy of the archive from before its upgrade, or None unless it has a flight at each of
    `flights_s`.
    """
    file = path.resolve()
    for kept in sorted(file.parent.glob(f"{file.name}.{_BEFORE_UPGRADE}-*"), key=_changed_ns, reverse=True):
        with suppress(*UNREADABLE), closing(open_as_it_is(kept)) as connection:
            if {at_s for (at_s,) in connection.execute("SELECT at_s FROM flights")}.issuperset(flights_s):
                return kept
    return None


@contextmanager
def _reading(path: Path, survey: Survey | None, progress: Progress) -> Iterator[Tables]:
    """Open the archive's tables for reading, as they were at one instant."""
    with ExitStack() as stack:
        file = stack.enter_context(path.open("rb", buffering=0))
        is_still, written = _lock(file.fileno(), fcntl.LOCK_SH), _last_write_of(file)

        def require_unchanged() -> None:
            if is_still and _last_write_of(file) != written:
                raise UserError(f"{path} was overwritten while it was being read; try again")

        def sound_copy() -> sqlite3.Connection:
            require_unchanged()
            _, sound = stack.enter_context(examining(path, survey, progress))
            return stack.enter_context(closing(open_as_it_is(sound)))

        def open_again() -> sqlite3.Connection | None:
            connection = open_as_it_is(path)
            with suppress(OSError):
                if os.path.samestat(path.stat(), os.fstat(file.fileno())):
                    return connection
            connection.close()
            return None

        try:
            if not _has_todays_header(file) or (is_still and size_of(beside(path, LOG))):
                raise Damaged
            connection = open_as_it_is(path) if is_still else _join_the_flight(path)
            tables = Tables(stack.enter_context(closing(connection)))
            tables.second = stack.enter_context(closing(open_as_it_is(path))) if is_still else None
            tables.open_again = open_again if is_still else None
            require_sound_start(tables)
            tables.mend, tables.require_unchanged = sound_copy, require_unchanged
        except Damaged:
            tables = Tables(sound_copy(), is_a_copy=True)
        yield tables


def _join_the_flight(path: Path) -> sqlite3.Connection:
    """Open a reading connection to an archive that a flight is writing.

    If the connection outlasts the flight, it moves SQLite's log into the file as it closes.
    """
    connection = sqlite3.connect(f"{path.as_uri()}?mode=rw", uri=True, isolation_level=None)
    with suppress(*UNREADABLE):  # the first check then meets that damage too
        add_later_tables(connection, are_temporary=True)
    connection.executescript("PRAGMA query_only = ON; BEGIN")
    return connection


@contextmanager
def _updating(path: Path, survey: Survey | None, is_durable: bool, progress: Progress) -> Iterator[Tables]:
    """Open the archive for writing, after making, repairing or upgrading it if need be.

    One program at a time.
    """
    beside(path, ".part").unlink(missing_ok=True)
    if not _is_fit_to_fly(path):
        mend(path, survey, progress)
    with _without_readers(path), closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute(f"PRAGMA synchronous = {'FULL' if is_durable else 'OFF'}")
        connection.execute("PRAGMA journal_mode = WAL")
        # A log must be of one session, or `Head.follows` would take it for another file's.
        is_busy, *_ = connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()
        if is_busy:
            raise _open_elsewhere(path)
        keep_checksums(connection)
        yield Tables(connection, checked=["totals", *_CHECKED_FOR_A_FLIGHT])
        connection.execute("PRAGMA wal_checkpoint(PASSIVE)")  # closing does not, if it is open elsewhere


def _is_fit_to_fly(path: Path) -> bool:
    """Whether a flight can use the archive without a repair.

    It checks the tables that a flight changes, and the recent readings, which the motes could still give
    again.
    """
    if not path.exists() or any(size_of(beside(path, log)) for log in (LOG, "-journal")):
        return False
    with path.open("rb") as file, suppress(Damaged), closing(open_as_it_is(path)) as connection:
        require_sound_start(tables := Tables(connection))
        with closing(open_as_it_is(path)) as tables.second:
            tables.require(*_CHECKED_FOR_A_FLIGHT)
            tables.require_room()
            Archive(path, tables).check_recent()
        return _has_todays_header(file) and has_todays_number(path)
    return False


@contextmanager
def _without_readers(path: Path) -> Iterator[None]:
    """Lock the file for a flight without waiting.

    Any readers keep the old file, and the flight gets a copy.
    """
    with ExitStack() as stack:
        file = stack.enter_context(path.open("rb"))
        if not _lock(file.fileno(), fcntl.LOCK_EX):
            if not _lock(file.fileno(), fcntl.LOCK_SH):
                raise _open_elsewhere(path)
            require_closed(path)
            with _failing_to_write(path), drafting(path) as draft:
                shutil.copyfile(path, draft)
                _lock(stack.enter_context(draft.open("rb")).fileno(), fcntl.LOCK_EX)
        yield


def _lock(descriptor: int, how: int) -> bool:
    with suppress(BlockingIOError):
        fcntl.flock(descriptor, how | fcntl.LOCK_NB)
        return True
    return False


def _has_todays_header(file: BinaryIO) -> bool:
    with suppress(OSError):
        return has_todays_header(os.pread(file.fileno(), 100, 0)) and not _last_write_of(file)[0] % PAGE_BYTES
    return False


def _last_write_of(file: BinaryIO) -> tuple[int, int]:
    stat = os.fstat(file.fileno())
    return stat.st_size, stat.st_mtime_ns


@contextmanager
def _failing_to_write(path: Path) -> Iterator[None]:
    try:
        yield
    except (OSError, sqlite3.OperationalError) as error:
        why = error.strerror if isinstance(error, OSError) else error
        raise UserError(f"cannot write {path}: {why}; make room, but keep {path.name}*") from error


@contextmanager
def drafting(path: Path) -> Iterator[Path]:
    """Yield the path of a draft, which replaces the archive in one step once it is safe from a power cut."""
    draft = beside(path, ".part")
    try:
        draft.unlink(missing_ok=True)
        _begin_draft(path, draft)
        yield draft
        sync(draft)
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)
    sync(path.parent)


@contextmanager
def replacing(given: Path, is_kept: bool) -> Iterator[Path]:
    """Yield the path of a draft that will replace the archive, and set the old write-ahead log aside.

    The draft must have all that the old archive and its log have.
    """
    path = given.resolve()
    with _failing_to_write(path):
        with drafting(path) as draft:
            yield draft
            if path.exists():
                require_closed(path)
                if is_kept or awaits_upgrade(path):
                    keep_aside(path, "before-merge")
        set_aside(path, LOG, "-journal")


def keep_aside(path: Path, kind: str) -> Path:
    """Keep the file under a second name, by a link or else a copy, so that its own name is never missing."""
    kept = _free_name(path, kind)
    try:
        os.link(path, kept)
    except OSError:  # as on FAT
        _copy_aside(path, path, kept)
    return kept


def _copy_aside(path: Path, image: Path, kept: Path) -> None:
    with drafting(kept) as draft:
        _begin_draft(path, draft)
        shutil.copyfile(image, draft)


def mend(path: Path, survey: Survey | None, progress: Progress) -> None:
    """Check the whole archive, and replace it by a repaired copy if need be.

    SQLite's log stays only if the file and the log were sound together.
    """
    with _failing_to_write(path):
        if not path.exists() or is_blank(path, beside(path, LOG)):
            with drafting(path) as draft, new_archive(draft):
                pass
        else:
            with examining(path, survey, progress) as (images, sound):
                is_ready = sound in images.own and has_todays_number(sound)
                if is_ready and sound == images.own[0] and not images.stray:
                    set_aside(path, "-journal")
                    return
                if survey:
                    _refuse_another_surveys(path, sound, survey)
                require_closed(path)
                if not is_ready:
                    _replace(path, images, sound)
        set_aside(path, LOG, "-journal")  # if a kill leaves it, the next flight judges it again
        sync(path.parent)


def _replace(path: Path, images: Images, mended: Path) -> None:
    if not has_todays_number(mended):  # it is an image, which may have to be kept as it is
        give_todays_number(mended := shutil.copyfile(mended, mended.with_name("numbered")))
    with drafting(path) as draft:
        shutil.copyfile(mended, draft)
        is_earlier = any(map(awaits_upgrade, [*images.own, *images.stray]))
        if is_earlier and _damage_in(mended) <= _damage_in(images.own[0]):
            _keep_before_upgrade(path, images)
        else:
            keep_aside(path, "damaged")


def _keep_before_upgrade(path: Path, images: Images) -> None:
    """Keep a copy of an earlier release's archive, as that release would have read it with its log, if
    possible.

    The motes may not have been upgraded yet, and then only the earlier release can fly over them.
    """
    has_checksums = head_of(images.own[0]) is not None
    image = images.own[0] if has_checksums else (images.stray or images.own)[0]
    if has_checksums or passes_without_checksums(image):
        with suppress(OSError):  # which is no reason not to fly
            if image == images.own[-1]:
                keep_aside(path, _BEFORE_UPGRADE)
            else:
                _copy_aside(path, image, _free_name(path, _BEFORE_UPGRADE))


def _begin_draft(path: Path, draft: Path) -> None:
    """Create the draft with the owner and permissions of the file that it will replace."""
    with suppress(FileNotFoundError):
        was = path.stat()
        draft.touch(0o600)
        for owner in (-1, was.st_gid), (was.st_uid, -1):
            with suppress(OSError):  # only root may give a file away
                os.chown(draft, *owner)
        with suppress(OSError):  # as on FAT
            shutil.copymode(path, draft)


def _refuse_another_surveys(path: Path, image: Path, survey: Survey) -> None:
    """Raise `UserError` if the image is of another survey, whose readings this survey's key cannot check."""
    with closing(open_as_it_is(image)) as connection:
        for name, fingerprint in connection.execute("SELECT name, fingerprint FROM survey").fetchall():
            if fingerprint != fingerprint_of(survey):
                raise of_another_survey(path, name)


def require_closed(path: Path) -> None:
    """Raise `UserError` if another program has the archive open.

    That program would take the new file's log for its own, and delete it.
    """
    with path.open("r+b") as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, *_SQLITES_LOCK)
        except (BlockingIOError, PermissionError) as error:
            raise _open_elsewhere(path) from error


def _open_elsewhere(path: Path) -> UserError:
    return UserError(f"another program has {path} open; close that, and fly again")


def _damage_in(image: Path) -> int:
    with suppress(*UNREADABLE), closing(open_as_it_is(image)) as connection:
        return int(connection.execute("SELECT count(*) FROM damage").fetchone()[0])
    return 0


def set_aside(path: Path, *suffixes: str) -> None:
    for file in (beside(path, suffix) for suffix in suffixes):
        if size_of(file):
            file.replace(_free_name(path, _STRAY))


def _free_name(path: Path, kind: str) -> Path:
    return next(name for number in count(1) if not (name := beside(path, f".{kind}-{number}")).exists())


def _changed_ns(path: Path) -> int:
    return path.lstat().st_mtime_ns
