"""The final states of a mote's readings, kept for a sensor that asks late.

A mote forgets a reading an hour after the window, which for one that expired is an hour after its notice.
This file only lengthens that memory. A mote runs on while it cannot be read or written, and says so.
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
        self.is_read = False  # until then `states` may lack old fates, and must not replace the file
        self.trouble = ""  # why the file and `states` may differ, if they may
        self._path = path
        self.add(())

    def add(self, notices: Iterable[ReadingEvent]) -> None:
        """Also tries again whatever has failed, even with no notices."""
        new = _news(self.states, notices)
        self.states |= new
        try:
            if not self.is_read:
                old = self._read()
                self.states = old | _news(old, self.states.items())
                self.is_read = True
            if len(self.states) >= 2 * KEPT or self.trouble:
                self.states = dict(list(self.states.items())[-KEPT:])
                write_private(self._path, _lines(self.states.items()))
            elif new:
                self._append(_lines(new.items()))
        except (OSError, UserError) as error:
            if not self.trouble:
                _log.warning("%s is not up to date, so a restart may forget old fates: %s", self._path, error)
            self.trouble = f"{self._path} cannot be {'written' if self.is_read else 'read'}: {error}"
        else:
            self.trouble = ""

    def _read(self) -> dict[str, str]:
        try:
            lines = self._path.read_text(errors="replace").splitlines()
        except FileNotFoundError:
            return {}
        fates = (line.partition(" ") for line in lines)
        return {reading: state for reading, _, state in fates if state in ("sealed", "expired")}  # or torn

    def _append(self, lines: bytes) -> None:
        with os.fdopen(os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, OWNER_ONLY), "wb") as file:
            file.write(lines)
            file.flush()
            os.fsync(file)


def _news(known: dict[str, str], fates: Iterable[tuple[str, str]]) -> dict[str, str]:
    """A rollback of the flash gives a reading a second fate. If either is a seal, it has sealed."""
    return {reading: state for reading, state in fates if known.get(reading) not in (state, "sealed")}


def _lines(fates: Iterable[tuple[str, str]]) -> bytes:
    """Each line comes after its newline, so that it never runs on from a torn one."""
    return "".join(f"\n{reading} {state}" for reading, state in fates).encode()
