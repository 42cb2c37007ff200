"""The list of the rows that all users have given one mote. It lies beside the site file.

Each user's own record (taken.py) learns from it which rows another has submitted or replaced. It has no
fates, since the mote can be asked for those.
"""

import os
import stat
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

FOLDER = "logger-rows"  # beside the site file
TURN_DIGITS = 16  # hexadecimal


class Added(NamedTuple):
    """A payload that the mote took. `slot` stands for its logger and time, and `turn` orders it among all."""

    digest: str
    reading: str
    slot: str
    values: str
    turn: int


class SharedRows:
    """The list beside the `site` file, for the mote of which this user has that `record`."""

    def __init__(self, site: Path, record: Path) -> None:
        self.path = site.absolute().with_name(FOLDER) / record.name
        self._read_bytes = 0

    def news(self) -> list[Added]:
        """The newest line of each payload, among those that were added since the last call."""
        data, found = b"", dict[str, Added]()
        with suppress(OSError), self.path.open("rb") as file:
            file.seek(self._read_bytes)
            data = file.read()
        self._read_bytes += max(data.rfind(b"\n"), 0)  # the last line may be half written
        for line in data.decode("ascii", "replace").splitlines():
            with suppress(ValueError):  # it is torn
                digest, reading, slot, values, turn = line.split()
                if len(turn) == TURN_DIGITS:
                    found[digest] = Added(digest, reading, slot, values, int(turn, 16))
        return list(found.values())

    def add(self, one: Added) -> None:
        """May raise `OSError`."""
        if not self.path.exists():
            self._create()
        with self.path.open("a", encoding="ascii") as file:
            file.write(f"\n{' '.join(one[:-1])} {one.turn:0{TURN_DIGITS}x}")

    def _create(self) -> None:
        """Create the list so that whoever may write in the site file's folder may add to it."""
        folder, like = self.path.parent, self.path.parent.parent.stat()
        folder.mkdir(exist_ok=True)
        self.path.touch()
        for path, mode in (folder, stat.S_IMODE(like.st_mode)), (self.path, like.st_mode & 0o666):
            if path.is_symlink():
                continue
            for owner, group in (-1, like.st_gid), (like.st_uid, -1):  # only root may do the second
                with suppress(OSError):
                    os.chown(path, owner, group)
            with suppress(OSError):
                path.chmod(mode)
