"""Files that hold secrets or must outlast a power cut, and the locks that keep two programs apart."""

import fcntl
import os
import stat
from contextlib import suppress
from pathlib import Path
from zlib import crc32

from frostline.errors import UserError, writing

OWNER_ONLY = 0o600


def make_private_folder(path: Path) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.mkdir(mode=0o700, exist_ok=True)


def write_private(path: Path, contents: bytes) -> None:
    """The file is never readable by others, and after a power cut it is either the old one or the new."""
    draft = path.with_name(f"{path.name}.part")
    with writing(path):
        draft.unlink(missing_ok=True)
        try:
            with os.fdopen(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, OWNER_ONLY), "wb") as file:
                file.write(contents)
                file.flush()
                os.fsync(file)
            draft.replace(path)
        finally:
            draft.unlink(missing_ok=True)
        sync_folder(path.parent)


def jot(path: Path, *numbers: int) -> None:
    """For figures that are often renewed: in place, and with no sync. If that fails, the old ones go."""
    line = b"".join(b"%20d " % number for number in numbers)
    try:
        with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT, OWNER_ONLY), "wb") as file:
            file.write(b"%s%08x\n" % (line, crc32(line)))
            file.truncate()
    except OSError:
        with suppress(OSError):
            path.unlink()


def jotted(path: Path) -> list[int]:
    """Nothing, if the file is missing or damaged."""
    with suppress(OSError, ValueError):
        text = path.read_bytes()
        if crc32(line := text[:-9]) == int(text[-9:], 16):
            return [int(digits) for digits in line.split()]
    return []


def sync_folder(path: Path) -> None:
    """Make the creation, renaming and removal of its files durable."""
    folder = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)


def is_private(status: os.stat_result) -> bool:
    return not status.st_mode & (stat.S_IRWXG | stat.S_IRWXO)


def require_private(path: Path) -> None:
    if not is_private(path.stat()):
        raise UserError(f"{path} holds keys, but other users may read or change it; run `chmod 600 {path}`")


def open_locked(path: Path, flags: int, if_taken: str) -> int:
    """A descriptor that holds the lock until it is closed, as it is when its process dies."""
    descriptor = os.open(path, flags, OWNER_ONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        raise UserError(f"{path} is in use by {if_taken}") from None
    return descriptor
