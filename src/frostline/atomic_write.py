"""Writing files so that neither a failure nor a mistaken folder loses anything."""

import fcntl
import os
import re
import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from frostline.errors import UserError

_LOCK = ".frostline-writing"
_OPENING_BYTES = 4_096
_STOPPING_SIGNALS = signal.SIGINT, signal.SIGTERM, signal.SIGHUP
TORN = "INCOMPLETE.txt"


def require_replaceable(path: Path, opening: bytes) -> None:
    """Raise an error if `path` holds a file that this command did not write, and so may not replace.

    `opening` is a pattern for how the command's own files begin.
    """
    if path.is_file() and path.stat().st_size and not begins_as(path, opening):
        raise in_the_way(path)


def begins_as(path: Path, opening: bytes) -> bool:
    if not path.is_file():
        return False
    with path.open("rb") as file:
        return bool(re.match(opening, file.read(_OPENING_BYTES), re.DOTALL))


def sync(path: Path) -> None:
    """Make a file's bytes, or the names in a folder, safe from a power cut."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def in_the_way(path: Path) -> UserError:
    return UserError(
        f"{path} is in the way, and may be the only copy; write elsewhere, or move it if it is not in use"
    )


def draft_path(path: Path) -> Path:
    return path.with_name(f"{path.name}.part")


@contextmanager
def atomic_writes(may_drop: bool = False) -> Iterator[Callable[[Path], Path]]:
    """Replace several files together, and only once all of them have been written.

    It yields a function that gives a draft's path for each final path. A full disk, or any other failure,
    leaves the old files as they were. With `may_drop`, a draft that the caller deletes also leaves its old
    file.
    """
    drafts: dict[Path, Path] = {}

    def draft(path: Path) -> Path:
        path.parent.mkdir(parents=True, exist_ok=True)
        return drafts.setdefault(path, draft_path(path))

    try:
        yield draft
        for path, aside in drafts.items():
            if not may_drop or aside.exists():
                aside.replace(path)
    finally:
        for aside in drafts.values():
            aside.unlink(missing_ok=True)


@contextmanager
def publishing(folder: Path, way_on: str) -> Iterator[None]:
    """Guard the moment in which files that belong together are moved into `folder`.

    Ctrl-C is put off until the end. A kill leaves a warning file, which gives the advice `way_on`.
    """
    caught: list[int] = []
    numbers = _STOPPING_SIGNALS if threading.current_thread() is threading.main_thread() else ()
    before = {number: signal.signal(number, lambda got, _: caught.append(got)) for number in numbers}
    try:
        (folder / TORN).write_text(f"Some of these files are newer than others; {way_on}.\n")
        yield
        (folder / TORN).unlink()
    finally:
        for number, handler in before.items():
            signal.signal(number, handler)
        if caught:
            signal.raise_signal(caught[0])


@contextmanager
def sole_writer(folder: Path) -> Iterator[None]:
    """Lock `folder` against other commands that write into it, or raise `UserError` if one is doing so.

    Two writers would share their drafts, and publish each other's. The lock is not on the folder itself,
    which may be the drone's, where it would turn a flight away.
    """
    is_new, lock = not folder.exists(), folder / _LOCK
    folder.mkdir(parents=True, exist_ok=True)
    with lock.open("a") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            # The writer before may have removed this file since it was opened.
            is_held = os.path.samestat(os.fstat(file.fileno()), lock.stat())
        except (BlockingIOError, FileNotFoundError):
            is_held = False
        if not is_held:
            raise UserError(f"another command is writing into {folder}; wait for it, or use another folder")
        try:
            yield
        finally:
            lock.unlink(missing_ok=True)
            if is_new:
                with suppress(OSError):  # it is empty only if nothing was written
                    folder.rmdir()
