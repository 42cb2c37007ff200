"""`provisioned.txt`: the ids that a survey has given out, in a file that can tell whether it is a copy.

A backup cannot know what was provisioned after it was made. So the ledger's first line is the inode and the
change time of a *stamp*: an empty file beside it, which is made anew when the ledger changes. No program can
give a copy of that file the same two, even by restoring it to the same place. Only a snapshot of the whole
file system can. A copy stays one, since its original may still be in use.
Its second line is a mark of the survey, whose file may be swapped for another's.

It also has the radio that each id was last provisioned for, so that new settings are bound like the first.
"""

import itertools
import os
import re
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

from frostline.device.files import OWNER_ONLY, open_locked, sync_folder, write_private
from frostline.errors import UserError, writing
from frostline.formats.survey import Survey, mac

LEDGER_FILE = "provisioned.txt"
_LOCK_FILE = "provisioned.lock"
_STAMP_FILES = "provisioned.stamp0", "provisioned.stamp1"  # in turn, so a write that fails spoils nothing
_OF_SURVEY = "# of survey "
_MARK_BYTES = 8
_RADIO = re.compile(r"# mote (\d+) has the radio ((?:[0-9a-f]{2}:){7}[0-9a-f]{2})")


class Ledger:
    """`motes` is complete only if it `is_original`. A ledger that is missing or another survey's is not."""

    def __init__(self, survey_folder: Path, survey: Survey) -> None:
        self.path = path = survey_folder / LEDGER_FILE
        self._mark = _OF_SURVEY + mac(survey.master_key, b"ledger", b"", _MARK_BYTES).hex()
        lines = path.read_text(errors="replace").splitlines() if path.exists() else []
        self._stamps = [path.with_name(name) for name in _STAMP_FILES]  # the one in use is first
        if _line_of(self._stamps[1]) in lines[:1]:
            self._stamps.reverse()
        motes = {int(line) for line in lines if line.isdecimal()}
        # An earlier version wrote no mark. Its empty ledger may be that of any `survey new`.
        is_unmarked = not any(line.startswith(_OF_SURVEY) for line in lines)
        is_its_own = self._mark in lines or (is_unmarked and bool(motes))
        self.is_original = is_its_own and _line_of(self._stamps[0]) in lines[:1]
        self.motes = motes if is_its_own else set()
        radios = filter(None, map(_RADIO.fullmatch, lines))
        self.eui64s = {int(one[1]): one[2] for one in radios if int(one[1]) in self.motes}
        self._has_other_ids = bool(motes) and not is_its_own

    def set_aside(self) -> None:
        """Under another name, since its survey's file may only be away."""
        names = (self.path.with_suffix(f".{number}.txt") for number in itertools.count(1))
        with writing(self.path):
            self.path.rename(next(name for name in names if not name.exists()))
        self._has_other_ids = False

    def write(self, motes: Iterable[int]) -> None:
        """Durably. Every earlier version is then a copy."""
        if self._has_other_ids:
            self.set_aside()
        old, new = self._stamps
        _renew(new)
        first, ids = str(_line_of(new)) if self.is_original else "# a copy", sorted(motes)
        radios = [f"# mote {mote} has the radio {self.eui64s[mote]}" for mote in ids if mote in self.eui64s]
        lines = [first, self._mark, *map(str, ids), *radios, ""]
        write_private(self.path, "\n".join(lines).encode())
        self._stamps.reverse()
        try:
            _renew(old)
        except UserError:  # the ledger stands, and this serves as well but takes no room
            with writing(old):
                old.unlink(missing_ok=True)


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
def sole_provisioner(survey_folder: Path) -> Iterator[None]:
    """Read the survey's file and its ledger only inside."""
    path = survey_folder / _LOCK_FILE
    with writing(path):
        lock = open_locked(path, os.O_RDONLY | os.O_CREAT, "another `frostline provision`")
    try:
        yield
    finally:
        os.close(lock)
