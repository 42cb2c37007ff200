"""The final states of a mote's readings, kept for a sensor that asks late.

A mote forgets a reading an hour after the window, which for one that expired is an hour after its notice.
This file only lengthens that memory. No promise rests on it, so a mote runs on if it cannot be written.
"""

import logging
import os
from collections.abc import Iterable
from pathlib import Path

from frostline.device.files import OWNER_ONLY, write_private
from frostline.errors import UserError
from frostline.mote.ports import ReadingEvent

KEPT = 10_000  # the newest, which at one reading an hour is over a year

_log = logging.getLogger("frostline.mote")


class Fates:
    """`states` maps a reading's id to "sealed" or "expired", oldest first. The file has a line for each."""

    def __init__(self, path: Path) -> None:
        self.states: dict[str, str] = {}
        self._path = path
        self._has_failed = False  # so the file may lack something
        try:
            lines = path.read_text(errors="replace").splitlines()
        except OSError as error:
            lines = []
            if not isinstance(error, FileNotFoundError):
                _log.warning("cannot read %s, so old fates are unknown: %s", path, error.strerror)
        for reading, _, state in (line.partition(" ") for line in lines):
            if state in ("sealed", "expired"):  # or a power cut tore the line
                self.states[reading] = state

    def add(self, notices: Iterable[ReadingEvent]) -> None:
        new = {reading: state for reading, state in notices if reading not in self.states}
        self.states |= new
        try:
            if len(self.states) >= 2 * KEPT or self._has_failed:
                self.states = dict(list(self.states.items())[-KEPT:])
                write_private(self._path, _lines(self.states.items()))
            elif new:
                self._append(_lines(new.items()))
            self._has_failed = False
        except (OSError, UserError) as error:
            _log.warning("%s is not up to date, so a restart may forget old fates: %s", self._path, error)
            self._has_failed = True

    def _append(self, lines: bytes) -> None:
        with os.fdopen(os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, OWNER_ONLY), "wb") as file:
            file.write(lines)
            file.flush()
            os.fsync(file)


def _lines(fates: Iterable[tuple[str, str]]) -> bytes:
    """Each line comes after its newline, so that it never runs on from a torn one."""
    return "".join(f"\n{reading} {state}" for reading, state in fates).encode()
