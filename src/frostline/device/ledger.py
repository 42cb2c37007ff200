"""`provisioned.txt`: the ids that a survey has given out, in a file that can tell whether it is a copy.

A backup cannot know what was provisioned after it was made. So the ledger's first line is the inode and the
change time of an empty file beside it, which is never written. No program can give a copy of that file the
same two, even by restoring it to the same place.
"""

import os
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

from frostline.device.files import open_locked, write_private
from frostline.errors import writing

LEDGER_FILE = "provisioned.txt"
_LOCK_FILE = "provisioned.lock"


class Ledger:
    """`motes` is complete only if it `is_original`. A ledger that is missing is not."""

    def __init__(self, path: Path, lock: os.stat_result) -> None:
        self.path = path
        self._stamp = f"# valid beside {_LOCK_FILE} {lock.st_ino}-{lock.st_ctime_ns}"
        lines = path.read_text(errors="replace").splitlines() if path.exists() else []
        self.is_original = self._stamp in lines[:1]
        self.motes = {int(line) for line in lines if line.isdecimal()}

    def write(self, motes: Iterable[int]) -> None:
        """Durably, and as the original."""
        write_private(self.path, "\n".join([self._stamp, *map(str, sorted(motes)), ""]).encode())


@contextmanager
def open_ledger(survey_folder: Path) -> Iterator[Ledger]:
    path = survey_folder / _LOCK_FILE
    with writing(path):
        lock = open_locked(path, os.O_RDONLY | os.O_CREAT, "another `frostline provision`")
    try:
        yield Ledger(survey_folder / LEDGER_FILE, os.fstat(lock))
    finally:
        os.close(lock)
