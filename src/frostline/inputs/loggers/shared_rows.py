"""The lists of the rows that all users have given one mote.

Each user's own record (taken.py) learns from them which rows another has submitted or replaced. They have no
fates, since the mote can be asked for those.

There are two, since either can lack rows. The daemon's (device/row_list.py) goes back with a restored disk,
and the one beside the site file does not reach a user who has another copy of that file.
"""

import os
import stat
from collections import deque
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

from frostline.device.row_list import add_row, rows_from
from frostline.device.sensor import NoReply, NotAccepted, Sensor, Untold

FOLDER = "logger-rows"  # beside the site file
TURN_DIGITS = 16  # hexadecimal


class Added(NamedTuple):
    """A payload that the mote took. `slot` stands for its logger and time, and `turn` orders it among all."""

    digest: str
    reading: str
    slot: str
    values: str
    turn: int


class BesideTheSite:
    """The list beside the `site` file, for the mote of which this user has that `record`.

    It is asked just as a daemon is.
    """

    def __init__(self, site: Path, record: Path) -> None:
        self._path = site.absolute().with_name(FOLDER) / record.name

    def list_row(self, line: str, _timeout_s: float) -> None:
        with suppress(OSError):  # the write then names the cause
            if not self._path.exists():
                self._create()
        _checked(add_row(self._path, line))

    def listed_rows(self, first_byte: int, _timeout_s: float) -> tuple[list[str], int]:
        reply = _checked(rows_from(self._path, first_byte))
        return reply["rows"], reply["next"]

    def _create(self) -> None:
        """Create the list so that whoever may write in the site file's folder may add to it."""
        folder, like = self._path.parent, self._path.parent.parent.stat()
        folder.mkdir(exist_ok=True)
        self._path.touch()
        for path, mode in (folder, stat.S_IMODE(like.st_mode)), (self._path, like.st_mode & 0o666):
            if path.is_symlink():
                continue
            for owner, group in (-1, like.st_gid), (like.st_uid, -1):  # only root may do the second
                with suppress(OSError):
                    os.chown(path, owner, group)
            with suppress(OSError):
                path.chmod(mode)


class SharedRows:
    """The list that `keeper` has. Each request may take `timeout_s`."""

    def __init__(self, keeper: Sensor | BesideTheSite, timeout_s: float) -> None:
        self.trouble = ""  # why the list, or what was read of it, may lack some rows
        self._keeper, self._timeout_s = keeper, timeout_s
        self._next_byte = 0
        self._unsent: deque[Added] = deque()

    def news(self) -> list[Added]:
        """The newest line of each payload, among those that were added since the last call.

        Like any question to the mote, it raises if a daemon does not answer.
        """
        found, next_byte = dict[str, Added](), self._next_byte
        self._send()
        try:
            while True:
                lines, after = self._keeper.listed_rows(next_byte, self._timeout_s)
                if after == next_byte:
                    break
                next_byte = after
                found.update((one.digest, one) for one in map(_added_in, lines) if one)
        except Untold as error:
            self._note_trouble(error)
        self._next_byte = next_byte
        return list(found.values())

    def add(self, one: Added) -> None:
        """If the keeper does not take it, it is sent again with the next request."""
        self._unsent.append(one)
        self._send()

    def _send(self) -> None:
        try:
            while self._unsent:
                *words, turn = self._unsent[0]
                self._keeper.list_row(" ".join(map(str, words)) + f" {turn:0{TURN_DIGITS}x}", self._timeout_s)
                self._unsent.popleft()
        except (NotAccepted, NoReply, Untold) as error:
            self._note_trouble(error)

    def _note_trouble(self, error: Exception) -> None:
        self.trouble = self.trouble or (
            f"a list of the submitted rows failed ({error}). If other users submit files for this mote, give"
            " --again with a file that is to be the last"
            + ". A daemon of 0.6.0 keeps no such list"
            * isinstance(self._keeper, Sensor)
        )


def _checked(reply: dict[str, Any]) -> dict[str, Any]:
    if "error" in reply:
        raise Untold(reply["error"])
    return reply


def _added_in(line: str) -> Added | None:
    """None if the line is torn."""
    with suppress(ValueError):
        digest, reading, slot, values, turn = line.split()
        if len(turn) == TURN_DIGITS:
            return Added(digest, reading, slot, values, int(turn, 16))
    return None
