"""A log of events, as a file that only grows, one line of JSON at a time.

An event is in the file when `append` returns, so killing the writer loses none. A power cut may leave half a
line or zeros at the end. Readers ignore that tail, and the next writer cuts it off.

Zeros earlier in the file are a *hole*, such as a sector that has gone bad. A *durable* log syncs each line,
so a power cut can spoil only its last, and `require_no_hole` can tell the two apart. If a log's events do not
depend on each other, those after a hole can still be read.
"""

import os
import shlex
from pathlib import Path
from typing import Any

import msgspec

from frostline.atomic_write import sync
from frostline.drone.state.stored import flattened, unflattened
from frostline.errors import UserError, writing

EVENTS = "events.jsonl"  # the log of a run, in its folder
LIVE = "live"  # the part of a run's folder that makes it a live mesh
LOCK = "lock"  # in that part: its daemon holds it


class EventLog:
    """Appends events to a log, as its only writer. If `durable`, each is on the disk when
    `append` returns.
    """

    def __init__(self, path: Path, durable: bool = False, past_holes: bool = False) -> None:
        self.path = path
        self._durable = durable
        with writing(path):
            path.touch()
            if durable:
                require_no_hole(path)
            self._size = path.read_bytes().rfind(b"\n") + 1 if past_holes else len(whole_lines(path, 0))
            os.truncate(path, self._size)
            if durable:
                sync(path.parent)

    def append(self, event: msgspec.Struct) -> None:
        line = msgspec.json.encode(event, enc_hook=flattened) + b"\n"
        with writing(self.path), self.path.open("r+b") as file:
            file.seek(self._size)  # over whatever a failed write left
            file.write(line)
            if self._durable:
                file.flush()
                os.fdatasync(file)
        self._size += len(line)

    def sync(self) -> None:
        """Force the events appended so far onto the disk, for a writer that makes many durable at once."""
        with writing(self.path):
            sync(self.path)


class LogReader:
    """Follows a log as it grows."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.offset = 0
        self._last_line = b""

    def new_events(self, kinds: Any) -> list[Any]:
        lines = whole_lines(self.path, self.offset)
        events = _decode(self.path, kinds, lines)
        self.offset += len(lines)
        self._last_line = lines[lines.rfind(b"\n", 0, -1) + 1 :] or self._last_line
        return events

    def is_outdated(self) -> bool:
        """Whether the log has lost some of what was read, as when it is restored."""
        with self.path.open("rb") as file:
            file.seek(self.offset - len(self._last_line))
            return file.read(len(self._last_line)) != self._last_line


def read_events(path: Path, kinds: Any, offset: int = 0) -> tuple[list[Any], int]:
    """Read the log's events from the byte `offset` on, as the classes in `kinds`. Return them and the next
    offset.
    """
    lines = whole_lines(path, offset)
    return _decode(path, kinds, lines), offset + len(lines)


def read_past_holes(path: Path, kinds: Any) -> list[Any]:
    """Read the event of every whole line in the log, even those after a hole."""
    *lines, _ = path.read_bytes().split(b"\n")
    return _decode(path, kinds, b"\n".join(line for line in lines if b"\0" not in line))


def require_no_hole(path: Path, offset: int = 0) -> None:
    """Raise `UserError` if a durable log has zeros after `offset`, anywhere but in its last line."""
    with path.open("rb") as file:
        file.seek(offset)
        before, _, after = file.read().partition(b"\0")
    if after.partition(b"\n")[2]:
        way_on = _way_to_cut(path.absolute(), offset + before.rfind(b"\n") + 1)
        raise UserError(  # A daemon saves the first line, for `status` to print when the log is sound again.
            f"{path} is damaged: it has zeros at byte {offset + len(before):,}, and events after them."
            f"\nStop the mesh if it is up, and restore the log. {way_on}"
        )


def _way_to_cut(log: Path, size: int) -> str:
    """Advice to the user on cutting a damaged log back to `size` bytes, with the command to do it.

    The command takes the daemon's lock, since a running daemon would write on beyond the cut.
    """
    if not size:
        return "Without its first line no mesh can go on, so else start a new one in another folder"
    cut = ["flock", "--verbose", "-n", str(log.parent / LIVE / LOCK), "truncate", "-s", str(size), str(log)]
    unfinish = ["rm", "-f", str(log.with_name("run.json"))]
    return (
        "Or stop it, copy the folder, and give up the record from there on, but no flash, with"
        f" `{shlex.join(cut)} && {shlex.join(unfinish)}`"
    )


def _decode(path: Path, kinds: Any, lines: bytes) -> list[Any]:
    try:
        return msgspec.json.Decoder(kinds, dec_hook=unflattened).decode_lines(lines)
    except msgspec.DecodeError as error:
        raise UserError(f"{path} is damaged ({error}); restore it, or start a new run") from error


def whole_lines(path: Path, offset: int) -> bytes:
    with path.open("rb") as file:
        file.seek(offset)
        written = file.read().partition(b"\0")[0]
    return written[: written.rfind(b"\n") + 1]


def replace_durably(path: Path, content: bytes) -> None:
    """Replace a file's content so that after a power cut it holds either all of the old or all of the new."""
    draft = path.with_suffix(".new")
    with writing(path):
        draft.write_bytes(content)
        sync(draft)
        draft.replace(path)
        sync(path.parent)
