"""The *fates* of a mote's readings (sealed, held or fetched), kept in a file for a sensor that asks late.

A mote forgets a reading when it needs the room, but this file never does. The file ends in empty lines, over
which new fates are written, so a disk that fills up still has room for them.

While the file cannot be read or written, the mote runs on, says so, and keeps the new fates on its flash as
runs (fate_runs.py). Runs that a restart finds there go into the file as they are, each on a line that begins
with #.
"""

import logging
import os
import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from math import inf
from pathlib import Path
from typing import BinaryIO
from zlib import crc32

from frostline.device.fate_runs import RUN_BYTES, Run, pack_runs, parse_runs, runs_of
from frostline.device.files import OWNER_ONLY, sync_folder
from frostline.errors import UserError
from frostline.formats.numbers import NUMBERS, range_in, serial_of
from frostline.formats.reading import salt_of
from frostline.mote.ports import ReadingEvent

KEPT = 10_000  # the newest are in RAM too, and the file has room for as many more
# Each outranks the later ones. Only earlier releases wrote the last.
_STATES = "sealed", "fetched", "held", "expired"
_LINE_BYTES_MAX = 41
_PIECE_BYTES = 1 << 20
_RUN_LINE = re.compile(rb"\n#([0-9a-f]{%d})([0-9a-f]{6})" % (2 * RUN_BYTES))
_UNSEALED_LINE = re.compile(rb"\n([0-9a-f-]+) (?:held|fetched)")

_log = logging.getLogger("frostline.mote")


class Fates:
    """The fates of a daemon's readings, which it keeps in the file at `path`.

    `states` maps the newest readings' ids to their fates, oldest first. `on_flash` is what was last given to
    `put_on_flash`, which may raise `OSError`.
    """

    def __init__(
        self, path: Path, on_flash: bytes = b"", put_on_flash: Callable[[bytes], object] = bool
    ) -> None:
        self._has_runs_on_flash = bool(on_flash)
        self._put_on_flash = put_on_flash
        self._inherited = self._runs = parse_runs(on_flash)  # that the file lacks: of earlier boots, and all
        self.states: dict[str, str] = {}
        self.trouble = ""  # why the file and `states` may differ, if they may
        self._path = path
        self._is_read = False
        self._unwritten: dict[str, str] = {}
        self._unwritten_at = inf  # where a write of those began, if it failed
        self._of_erased: list[tuple[range, str]] = []  # the fates of serials whose ids only the file may have
        self.add(())

    def add(self, notices: Iterable[ReadingEvent]) -> None:
        """Record the fates in these notices.

        Any write that has failed is tried again, even with no notices.
        """
        new = _news(self.states, self._by_id(list(notices)))
        self.states |= new
        self._unwritten |= new
        is_due = bool(self._unwritten or self._inherited or self.trouble) or not self._is_read
        try:
            if not self._is_read:
                old = self._read_newest()
                self._unwritten = _news(old, self._unwritten.items())
                self.states, self._is_read = old | self._unwritten, True
            if is_due:
                inherited = b"".join(_run_line(pack_runs([run])) for run in self._inherited)
                self._append(inherited + _lines(self._unwritten.items()))
        except OSError as error:
            if not self.trouble:
                _log.warning("%s is not up to date, so new fates wait on the flash: %s", self._path, error)
            self.trouble = f"{self._path} cannot be {'written' if self._is_read else 'read'}: {error}"
            self._runs = runs_of(new.items(), self._runs)
        else:
            self._inherited = self._runs = []
            self.trouble, self._unwritten = "", {}
            if len(self.states) >= 2 * KEPT:
                self.states = dict(list(self.states.items())[-KEPT:])
        if self._runs or self._has_runs_on_flash:
            with suppress(OSError):
                self._has_runs_on_flash = True
                self._put_on_flash(pack_runs(self._runs))
                self._has_runs_on_flash = bool(self._runs)

    def _by_id(self, notices: list[ReadingEvent]) -> list[tuple[str, str]]:
        """Turn the mote's notices into pairs of a reading's id and its fate.

        A notice for a range of serial numbers gives a pair for each held reading in that range.
        """
        fates: list[tuple[str, str]] = [
            (reading, state) for reading, state in notices if not range_in(reading)
        ]
        self._of_erased += [(range_in(reading), state) for reading, state in notices if range_in(reading)]
        if not (told := self._of_erased):
            return fates
        known, runs = [*self.states, *(reading for reading, _ in fates)], list(self._runs)
        with suppress(OSError):  # and then the next call tries again
            for text in self._pieces():
                known += [one.decode() for one in _UNSEALED_LINE.findall(text)]
                runs += _runs_in(text)
            self._of_erased = []
        for fate in sorted({state for _, state in told}):
            ranges = [serials for serials, state in told if state == fate]
            for run in [run for run in runs if run.state in ("held", "fetched")]:
                parts = [
                    (max(run.first, one[0] % NUMBERS), min(run.last, one[-1] % NUMBERS)) for one in ranges
                ]
                new = [Run(fate, first, last, *run[3:]) for first, last in parts if first <= last]
                new = [one for one in new if one not in runs]
                self._inherited, self._runs = self._inherited + new, runs_of([], self._runs + new)
            fates += [(reading, fate) for reading in known if _is_among(reading, ranges)]
        return fates

    def _pieces(self) -> Iterator[bytes]:
        """Yield the file of fates in overlapping pieces, so that each line is whole in one of them."""
        with suppress(FileNotFoundError), self._path.open("rb") as file:
            text = b""
            while piece := file.read(_PIECE_BYTES):
                text = text[-_LINE_BYTES_MAX:] + piece
                yield text

    def state_of(self, reading: str) -> str | None:
        """A reading's fate, however old it is, or None.

        Raises `UserError` if only an unreadable file could say.
        """
        state, start = self.states.get(reading), b"\n%s " % reading.encode(errors="replace")
        if len(start) > _LINE_BYTES_MAX or start.count(b"\n") > 1:  # so it is no id
            return None
        runs, failure = list(self._runs), None
        try:
            for text in self._pieces() if state != "sealed" else ():
                state = _best(state, *(one for one in _STATES if start + one.encode() in text))
                runs += _runs_in(text)
                if state == "sealed":
                    break
        except OSError as error:
            failure = error
        found = {state, *(run.state for run in runs if run.includes(reading))}
        if failure and not any(found):
            raise UserError(f"{self._path} cannot be read: {failure}") from failure
        return _best(*found)

    def _read_newest(self) -> dict[str, str]:
        try:
            with self._path.open("rb") as file:
                _, tail = _tail_of(file, 3 * KEPT * _LINE_BYTES_MAX)
        except FileNotFoundError:
            return {}
        states: dict[str, str] = {}
        for line in tail.decode(errors="replace").split("\n")[1:]:
            reading, _, state = line.partition(" ")
            if state == _best(state, states.get(reading)):  # or it is torn
                states[reading] = state
        return states

    def _append(self, lines: bytes) -> None:
        room_bytes = KEPT * _LINE_BYTES_MAX
        with os.fdopen(os.open(self._path, os.O_RDWR | os.O_CREAT, OWNER_ONLY), "r+b") as file:
            at, tail = _tail_of(file, room_bytes + 1)
            self._unwritten_at = file.seek(int(min(self._unwritten_at, at + len(tail.rstrip(b"\n")))))
            if lines:
                file.write(lines)
                file.flush()
                os.fsync(file)
            self._unwritten_at, size, end = inf, at + len(tail), file.tell()
            with suppress(OSError):
                os.pwrite(file.fileno(), b"\n" * (end + room_bytes - max(size, end)), max(size, end))
                if not size:
                    sync_folder(self._path.parent)


def _tail_of(file: BinaryIO, most_bytes: int) -> tuple[int, bytes]:
    """The offset at which the file's last `most_bytes` begin, and those bytes."""
    return file.seek(max(file.seek(0, os.SEEK_END) - most_bytes, 0)), file.read()


def _news(known: dict[str, str], fates: Iterable[tuple[str, str]]) -> dict[str, str]:
    """Those of `fates` that are a step further than what is `known` of the same readings."""
    news: dict[str, str] = {}
    for reading, state in fates:
        if _best(state, old := news.get(reading) or known.get(reading)) != old:
            news[reading] = state
    return news


def _best(*states: str | None) -> str | None:
    return next((one for one in _STATES if one in states), None)


def _is_among(reading: str, serials: list[range]) -> bool:
    with suppress(ValueError):  # it is no id
        serial = serial_of(salt_of(reading))
        return any(serial in one for one in serials)
    return False


def _runs_in(text: bytes) -> Iterator[Run]:
    for line in _RUN_LINE.finditer(text):
        packed = bytes.fromhex(line[1].decode())
        yield from parse_runs(packed) if _run_line(packed) == line[0] else ()


def _run_line(packed: bytes) -> bytes:
    """The file's line for one packed range of readings with the same fate.

    It has a checksum, since one wrong digit could give that fate to other readings.
    """
    return b"\n#%s%06x" % (packed.hex().encode(), crc32(packed) >> 8)


def _lines(fates: Iterable[tuple[str, str]]) -> bytes:
    """The file's lines for these fates. Each begins with its newline, so it never runs on from a torn one."""
    return "".join(f"\n{reading} {state}" for reading, state in fates).encode()
