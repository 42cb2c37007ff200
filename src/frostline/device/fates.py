"""The *fates* of a mote's readings (sealed, held or fetched), kept in a file for a sensor that asks late.

A mote forgets a reading when it needs the room, but this file never does. The file ends in empty lines, over
which new fates are written, so a disk that fills up still has room for them.

While the file cannot be read or written, the mote runs on, says so, and keeps the new fates on its flash as
runs (fate_runs.py). Runs that a restart finds there go into the file as they are, each on a line that begins
with #.

The file is read once, into an index (fate_index.py), so a question takes no longer as the file grows.
"""

import logging
import os
import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from itertools import chain, islice
from math import inf
from pathlib import Path
from typing import BinaryIO
from zlib import crc32

from frostline.device.fate_index import STATES, FateIndex
from frostline.device.fate_runs import RUN_BYTES, Run, pack_runs, parse_runs, runs_of
from frostline.device.files import OWNER_ONLY, sync_folder
from frostline.errors import UserError
from frostline.formats.numbers import NUMBERS, range_in, serial_of
from frostline.formats.reading import salt_of, stamp_s_of
from frostline.mote.ports import ReadingEvent
from frostline.mote.store.ranges import Ranges

KEPT = 10_000  # the newest are in RAM too, and the file has room for as many more
_LINE_BYTES_MAX = 41
_RUN_LINE = re.compile(rb"#([0-9a-f]{%d})([0-9a-f]{6})" % (2 * RUN_BYTES))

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
        self.trouble = ""  # why the file and `states` may differ, if they may
        self._path = path
        self._is_read = False
        self._unwritten: dict[str, str] = {}
        self._unwritten_at = inf  # where a write of those began, if it failed
        self._of_erased: list[tuple[range, str]] = []  # the fates of serials whose ids only the file may have
        self.version = 0  # which changes whenever any fate does
        self._forget_all()
        self.add(())

    def _forget_all(self) -> None:
        self.states: dict[str, str] = {}
        self.unsealed_since_s = (
            inf  # the stamp of the first reading to be held or fetched since the last seal
        )
        self._index = FateIndex()
        self._held: set[str] = set()  # the ids whose last known fate that is
        self._known_runs = list(self._inherited)  # whose ids may be known nowhere

    def add(self, notices: Iterable[ReadingEvent]) -> None:
        """Record the fates in these notices.

        Any write that has failed is tried again, even with no notices.
        """
        new = self._take(self._by_id(list(notices)))
        self._unwritten |= new
        is_due = bool(self._unwritten or self._inherited or self.trouble) or not self._is_read
        try:
            if not self._is_read:
                self._read()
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
        if self._runs or self._has_runs_on_flash:
            with suppress(OSError):
                self._has_runs_on_flash = True
                self._put_on_flash(pack_runs(self._runs))
                self._has_runs_on_flash = bool(self._runs)

    def _take(self, fates: Iterable[tuple[str, str]]) -> dict[str, str]:
        """Take in those of `fates` that are a step further than what is known, and return them."""
        news: dict[str, str] = {}
        for reading, state in fates:
            if _best(state, old := self._index.get(reading)) != old:
                self._note(reading, state, old)
                news[reading] = state
        return news

    def _note(self, reading: str, state: str, old: str | None) -> None:
        self._index.put(reading, state)
        self.version += 1
        self.states[reading] = state
        if len(self.states) >= 2 * KEPT:
            self.states = dict(list(self.states.items())[-KEPT:])
        if old == "held":
            self._held.discard(reading)
        if state == "held":
            self._held.add(reading)
        if state == "sealed":
            self.unsealed_since_s = inf
        elif state != "expired" and not old and self.unsealed_since_s == inf:
            with suppress(ValueError, IndexError):  # it is no id
                self.unsealed_since_s = stamp_s_of(reading)

    def _read(self) -> None:
        """Read the whole file, and put the fates that it lacks after its own."""
        lines = self._file_lines()
        first = list(islice(lines, 1))  # so that a file which cannot be opened costs nothing more
        try:
            self._forget_all()
            for line in chain(first, lines):
                self._known_runs += _run_in(line)
                reading, _, state = line.decode(errors="replace").partition(" ")
                if state in STATES and _best(state, old := self._index.get(reading)) != old:  # or it is torn
                    self._note(reading, state, old)
            self._is_read = True
        finally:
            news = self._take(self._unwritten.items())
        self._unwritten = news

    def _file_lines(self) -> Iterator[bytes]:
        with suppress(FileNotFoundError), self._path.open("rb") as file:
            yield from filter(None, map(bytes.rstrip, file))

    def _by_id(self, notices: list[ReadingEvent]) -> list[tuple[str, str]]:
        """Turn the mote's notices into pairs of a reading's id and its fate.

        A notice for a range of serial numbers gives a pair for each held reading in that range. A seal may
        also be of fetched readings, whose ids only the file has.
        """
        fates: list[tuple[str, str]] = [
            (reading, state) for reading, state in notices if not range_in(reading)
        ]
        self._of_erased += [(range_in(reading), state) for reading, state in notices if range_in(reading)]
        if not (told := self._of_erased):
            return fates
        known = [*self._held, *self._unwritten, *(reading for reading, _ in fates)]
        with suppress(OSError):  # and then the next call tries again
            for line in self._file_lines() if any(state == "sealed" for _, state in told) else ():
                known += [line[:-8].decode(errors="replace")] * line.endswith(b" fetched")
            self._of_erased = [] if self._is_read else told
        for fate in sorted({state for _, state in told}):
            serials = Ranges()
            serials.put_all([(some.start, some.stop) for some, state in told if state == fate])
            self._split_runs(fate, serials)
            fates += [(reading, fate) for reading in known if _is_among(reading, serials)]
        return fates

    def _split_runs(self, fate: str, serials: Ranges) -> None:
        """Give that `fate` to the parts of the unsealed runs that have these `serials`."""
        numbers = [(start % NUMBERS, (end - 1) % NUMBERS) for start, end in serials.pairs()]
        for run in [run for run in self._known_runs if run.state in ("held", "fetched")]:
            parts = [(max(run.first, first), min(run.last, last)) for first, last in numbers]
            new = [Run(fate, first, last, *run[3:]) for first, last in parts if first <= last]
            new = [one for one in new if one not in self._known_runs]
            self._known_runs += new
            self.version += 1
            self._inherited, self._runs = self._inherited + new, runs_of([], self._runs + new)

    def state_of(self, reading: str) -> str | None:
        """A reading's fate, however old it is, or None.

        Raises `UserError` if only an unreadable file could say.
        """
        if not self._is_read:
            self.add(())
        state = self._index.get(reading)
        for own in runs_of([(reading, "")]) if self._known_runs and state != "sealed" else ():
            state = _best(state, *(run.state for run in self._known_runs if run.includes(own)))
        if not (state or self._is_read):
            raise UserError(self.trouble)
        return state

    def held_runs(self) -> list[Run]:
        """The readings that were held, and are not known to have been sealed or fetched since."""
        settled, runs = Ranges(), runs_of((reading, "held") for reading in self._held)
        settled.put_all([(run.first, run.last + 1) for run in self._known_runs if run.state != "held"])
        for run in self._known_runs:
            rest = Ranges()
            rest.put_all([(run.first, run.last + 1)] * (run.state == "held"))
            rest.put_all(settled.pairs(), False)
            runs += [run._replace(first=start, last=end - 1) for start, end in rest.pairs()]
        return runs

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


def _best(*states: str | None) -> str | None:
    return next((one for one in STATES if one in states), None)


def _is_among(reading: str, serials: Ranges) -> bool:
    with suppress(ValueError):  # it is no id
        return serials.has(serial_of(salt_of(reading)))
    return False


def _run_in(line: bytes) -> list[Run]:
    """The run on this line of the file, if it has one and is sound."""
    found = _RUN_LINE.fullmatch(line)
    packed = bytes.fromhex(found[1].decode()) if found else b""
    return parse_runs(packed) if found and _run_line(packed)[1:] == line else []


def _run_line(packed: bytes) -> bytes:
    """The file's line for one packed range of readings with the same fate.

    It has a checksum, since one wrong digit could give that fate to other readings.
    """
    return b"\n#%s%06x" % (packed.hex().encode(), crc32(packed) >> 8)


def _lines(fates: Iterable[tuple[str, str]]) -> bytes:
    """The file's lines for these fates. Each begins with its newline, so it never runs on from a torn one."""
    return "".join(f"\n{reading} {state}" for reading, state in fates).encode()
