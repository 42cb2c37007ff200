"""A file of events that only grows, a JSON line at a time, and other writes that must outlast a power cut."""

import os
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import msgspec

from frostline.errors import UserError, writing


class EventLog:
    """Opening it drops what a power cut left unfinished, and makes the rest durable."""

    def __init__(self, path: Path) -> None:
        self._path = path
        with writing(path):
            self._file = path.open("ab", buffering=0)
            self._file.truncate(len(_whole_lines(path)))
            sync_path(path.parent)
        self.sync()

    def extend(self, events: Iterable[object]) -> None:
        lines = msgspec.json.Encoder().encode_lines(events)
        with writing(self._path):
            while lines:
                lines = lines[self._file.write(lines) :]

    def clear(self) -> None:
        self._file.truncate(0)

    def sync(self) -> None:
        with writing(self._path):
            os.fdatasync(self._file)

    def close(self) -> None:
        with self._file:
            self.sync()


def read_log(path: Path, kind: Any) -> list[Any]:
    try:
        return msgspec.json.Decoder(kind).decode_lines(_whole_lines(path))
    except msgspec.DecodeError as error:
        raise UserError(f"{path} is damaged: {error}") from error


def _whole_lines(path: Path) -> bytes:
    """Without the half line or the zeros that a power cut may leave."""
    written = path.read_bytes().partition(b"\0")[0]
    return written[: written.rfind(b"\n") + 1]


def sync_path(path: Path) -> None:
    """A new name outlasts a power cut only after this is done to its folder."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def make_folder(folder: Path) -> None:
    with writing(folder):
        folder.mkdir(parents=True, exist_ok=True)
        for parent in folder.absolute().parents[:3]:
            sync_path(parent)


def replace_durably(path: Path, content: bytes) -> None:
    draft = path.with_suffix(".new")
    with writing(path):
        draft.write_bytes(content)
        sync_path(draft)
        draft.replace(path)
        sync_path(path.parent)
