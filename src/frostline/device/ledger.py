"""`provisioned.txt`: the ids that a survey has given out, in a file that can tell whether it is a copy.

A backup cannot know what was provisioned after it was made. So the ledger's first line is the inode and the
change time of a *stamp*: an empty file beside it, which is made anew when the ledger changes. No program can
give a copy of that file the same two, even by restoring it to the same place. Only a snapshot of the whole
file system can.
"""

import os
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

from frostline.device.files import OWNER_ONLY, open_locked, sync_folder, write_private
from frostline.errors import writing

LEDGER_FILE = "provisioned.txt"
_LOCK_FILE = "provisioned.lock"
_STAMP_FILES = "provisioned.stamp0", "provisioned.stamp1"  # in turn, so a write that fails spoils nothing


class Ledger:
    """`motes` is complete only if it `is_original`. A ledger that is missing is not."""

    def __init__(self, path: Path) -> None:
        self.path = path
        lines = path.read_text(errors="replace").splitlines() if path.exists() else []
        self._stamps = [path.with_name(name) for name in _STAMP_FILES]  # the one in use is first
        if _line_of(self._stamps[1]) in lines[:1]:
            self._stamps.reverse()
        self.is_original = _line_of(self._stamps[0]) in lines[:1]
        self.motes = {int(line) for line in lines if line.isdecimal()}

    def write(self, motes: Iterable[int]) -> None:
        """Durably, and as the original. Every earlier version is then a copy."""
        old, new = self._stamps
        _renew(new)
        write_private(self.path, "\n".join([str(_line_of(new)), *map(str, sorted(motes)), ""]).encode())
        self._stamps.reverse()
        _renew(old)


def _line_of(stamp: Path) -> str | None:
    if not stamp.exists():
        return None
    status = stamp.stat()
    return f"# valid beside {stamp.name} {status.st_ino}-{status.st_ctime_ns}"


def _renew(stamp: Path) -> None:
    """It gets another inode, since change times may be coarse."""
    draft = stamp.with_name(f"{stamp.name}.part")
    with writing(stamp):
        draft.touch(OWNER_ONLY)
        draft.replace(stamp)
        sync_folder(stamp.parent)


@contextmanager
def open_ledger(survey_folder: Path) -> Iterator[Ledger]:
    path = survey_folder / _LOCK_FILE
    with writing(path):
        lock = open_locked(path, os.O_RDONLY | os.O_CREAT, "another `frostline provision`")
    try:
        yield Ledger(survey_folder / LEDGER_FILE)
    finally:
        os.close(lock)
