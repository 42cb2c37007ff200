"""`provisioned.txt`: the ids that a survey has given out, in a file that can tell whether it is a copy.

A backup cannot know what was provisioned after it was made. So each version of the ledger has a *stamp*: an
empty file beside it, which the next version deletes. The ledger's first line has the stamp's name, inode and
change time. No program can give a copy of that file the same three, even by restoring it to the same place.
Only a snapshot of the whole file system can.
"""

import os
import secrets
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

from frostline.device.files import open_locked, write_private
from frostline.errors import writing

LEDGER_FILE = "provisioned.txt"
_LOCK_FILE = "provisioned.lock"
_STAMP_FILES = "provisioned-*.stamp"
_STAMP_NAME_BYTES = 8  # so that no two versions share a name


class Ledger:
    """`motes` is complete only if it `is_original`. A ledger that is missing is not."""

    def __init__(self, path: Path) -> None:
        self.path = path
        lines = self._lines()
        self.is_original = any(_line_of(stamp) in lines[:1] for stamp in self._stamps())
        self.motes = {int(line) for line in lines if line.isdecimal()}

    def write(self, motes: Iterable[int]) -> None:
        """Durably, and as the original. If that fails, the version before still has its stamp."""
        stamp = self.path.with_name(_STAMP_FILES.replace("*", secrets.token_hex(_STAMP_NAME_BYTES)))
        try:
            write_private(stamp, b"")
            write_private(self.path, "\n".join([_line_of(stamp), *map(str, sorted(motes)), ""]).encode())
        finally:
            first = self._lines()[:1]
            for other in self._stamps():
                if _line_of(other) not in first:
                    other.unlink()

    def _lines(self) -> list[str]:
        return self.path.read_text(errors="replace").splitlines() if self.path.exists() else []

    def _stamps(self) -> list[Path]:
        return list(self.path.parent.glob(_STAMP_FILES))


def _line_of(stamp: Path) -> str:
    status = stamp.stat()
    return f"# valid beside {stamp.name} {status.st_ino}-{status.st_ctime_ns}"


@contextmanager
def open_ledger(survey_folder: Path) -> Iterator[Ledger]:
    path = survey_folder / _LOCK_FILE
    with writing(path):
        lock = open_locked(path, os.O_RDONLY | os.O_CREAT, "another `frostline provision`")
    try:
        yield Ledger(survey_folder / LEDGER_FILE)
    finally:
        os.close(lock)
