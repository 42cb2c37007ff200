"""A file of events that only grows, one line of JSON at a time.

An event is in the file when `append` returns, so killing the writer loses none. A power cut may leave half a
line or zeros at the end. Readers ignore that tail, and the next writer cuts it off.
"""

import os
from pathlib import Path
from typing import Any

import msgspec

from frostline.atomic_write import sync
from frostline.errors import UserError, writing

EVENTS = "events.jsonl"  # the log of a run, in its folder


class EventLog:
    """The one writer of a log. If it is `durable`, each event is on the disk when `append` returns."""

    def __init__(self, path: Path, durable: bool = False) -> None:
        self.path = path
        self._durable = durable
        with writing(path):
            path.touch()
            self._size = len(whole_lines(path, 0))
            os.truncate(path, self._size)
            if durable:
                sync(path.parent)

    def append(self, event: msgspec.Struct) -> None:
        line = msgspec.json.encode(event) + b"\n"
        with writing(self.path), self.path.open("r+b") as file:
            file.seek(self._size)  # over whatever a failed write left
            file.write(line)
            if self._durable:
                file.flush()
                os.fdatasync(file)
        self._size += len(line)

    def sync(self) -> None:
        """For a writer that makes many events durable at once."""
        with writing(self.path):
            sync(self.path)


def read_events(path: Path, kinds: Any, offset: int = 0) -> tuple[list[Any], int]:
    """The events from `offset` on, each of a class in the union `kinds`, and the offset of the next."""
    lines = whole_lines(path, offset)
    try:
        return msgspec.json.Decoder(kinds).decode_lines(lines), offset + len(lines)
    except msgspec.DecodeError as error:
        raise UserError(f"{path} is damaged ({error}); restore it, or start a new run") from error


def whole_lines(path: Path, offset: int) -> bytes:
    with path.open("rb") as file:
        file.seek(offset)
        written = file.read().partition(b"\0")[0]
    return written[: written.rfind(b"\n") + 1]


def replace_durably(path: Path, content: bytes) -> None:
    """After a power cut the file holds either all of its old content or all of the new."""
    draft = path.with_suffix(".new")
    with writing(path):
        draft.write_bytes(content)
        sync(draft)
        draft.replace(path)
        sync(path.parent)
