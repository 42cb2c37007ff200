"""`--csv`: a logger's file as a reading for each new row, for a live mesh's mote or a real one."""

import time
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from datetime import UTC
from pathlib import Path
from typing import NamedTuple, NoReturn

import click

from frostline.cli.options import limit_s, print_result
from frostline.cli.progress import status_line
from frostline.errors import UserError
from frostline.inputs.loggers.profiles import UNTOLD, Logged, LoggedRow, Told, read_logged
from frostline.inputs.loggers.table import excerpts, lines_in
from frostline.inputs.loggers.taken import Taken

_LOOK_EVERY_S = 0.5  # at a file that is followed, or a mote that is down
_OFFER_EVERY_S = 30.0  # at least, while a mote has no room
_TELL_EVERY_S = 60.0  # of a wait, where no terminal shows the progress
_DRAW_EVERY_ROWS = 50
_FAULTS_NAMED = 5
_KEEP_FLYING = "keep flying meanwhile: a row is kept for the survey's window after its mote took it"


class Source(NamedTuple):
    """The mote that takes the rows. Each call's number is a timeout."""

    mote: int
    submit: Callable[[bytes, float], str]
    wait: Callable[[str, float], str]  # for a reading's fate
    failures: tuple[type[Exception], ...]  # of those two, which may pass


class LoggerFile:
    """The whole file is checked before any row is offered. `depths_m` are the survey's, if it has any.
    A site file has its own way to `read` it.

    Rows are offered from the earliest on, whatever their order, so that one time tells which are left.
    """

    def __init__(
        self,
        path: Path,
        depths_m: Sequence[float],
        told: Told = UNTOLD,
        taken: Taken | None = None,
        skip_bad_rows: bool = False,
        follow: bool = False,
        read: Callable[[Path, list[str]], Logged] | None = None,
    ) -> None:
        self._path, self._follows = path, follow
        self._read = read or (lambda path, lines: read_logged(path, depths_m, told, lines))
        self._taken = taken or Taken()
        self._said: set[str] = set()
        self._new = 0
        self._has_waited = False
        self._told_s = -_TELL_EVERY_S
        self._version = self._version_now()
        self._lines = lines_in(path)
        self._logged = self._read(path, self._lines)
        if (faults := self._logged.faults) and not skip_bad_rows:
            others = f" (and {len(faults) - 1:,} more)" if len(faults) > 1 else ""
            rest = ". --skip-bad-rows takes the other rows" if self._logged.rows else ""
            raise UserError(f"{faults[0]}{others}{rest}")
        if not follow:
            self._logged.require_rows(path)
        self._tell_of_the_file()

    @property
    def is_cut(self) -> bool:
        return bool(self._logged.cut)

    @property
    def ids(self) -> list[str]:
        """Of the rows that have been taken, in the file's order."""
        return [reading for reading, _ in self._known()]

    def submit(self, submit_one: Callable[[bytes], str]) -> list[str]:
        """Returns each reading's id. If a row is not accepted, `describe_taken` says how far it got."""
        for row in self._due():
            if lacking := self._lacking(row):  # a file may have a row twice
                for payload in lacking:
                    self._taken.add(payload, submit_one(payload))
                self._new += 1
        return self.ids

    def upload(self, source: Source, timeout_s: float | None) -> list[str]:
        """Waits for room, and with a `timeout_s` for the seals too. Returns each reading's state."""
        give_up_s = time.monotonic() + limit_s(timeout_s)
        self._taken.check(self._payloads(), lambda one: source.wait(one, 0))
        self._offer(source, give_up_s)
        if timeout_s is None:  # the rows are on flash, so a daemon that stops now must not make this fail
            return [state for _, state in self._known()]
        with status_line() as say:
            say("waiting for the readings to seal")
            return [
                state if state == "sealed" else source.wait(reading, give_up_s - time.monotonic())
                for reading, state in self._known()
            ]

    def follow(self, source: Source, as_json: bool) -> NoReturn:
        self.upload(source, None)
        while True:
            if self._new:
                line = f"mote {source.mote} took {self._new:,} more of the rows of {self._path.name}"
                print_result({"new": self._new}, [line], as_json)
                self._new = 0
            time.sleep(_LOOK_EVERY_S)
            if self._version != (version := self._version_now()):
                self._version = version
                try:
                    lines = lines_in(self._path)
                    self._logged, self._lines = self._added_in(lines) or self._read(self._path, lines), lines
                except UserError as error:
                    self._tell(f"{error}. It is still followed")
                    continue
                self._tell_of_the_file()
                self._offer(source, limit_s(None))

    def _added_in(self, lines: list[str]) -> Logged | None:
        """Just the new rows. None if it takes the whole file: that was rewritten, or they need a word."""
        with suppress(UserError):
            if both := excerpts(self._lines, lines):
                old, new = (self._read(self._path, one) for one in both)
                said = [(one.faults, one.elsewhere, len(one.notes)) for one in (old, new)]
                if said[0] == said[1] and old.rows and not self._lacking(old.rows[-1]):
                    known = {row.payload for row in old.rows}
                    return new._replace(
                        rows=[row for row in new.rows if row.payload not in known], faults=[], notes=[]
                    )
        return None

    def describe_taken(self) -> str:
        if not (due := self._due()):
            return "it had taken every row"
        rows, first = self._logged.rows, due[0].time
        taken = len(rows) - len(due)
        is_in_order = not any(map(self._lacking, rows[:taken]))
        as_written = f", which the file has as {first.isoformat()}" if first.utcoffset() else ""
        return (
            f"it took {'the first ' if is_in_order else ''}{taken:,} of {len(rows):,} rows, so offer it the"
            f" rest later, from {first.astimezone(UTC):%Y-%m-%d %H:%M:%S} UTC on{as_written}, by running this"
            " again"
        )

    def describe(self, mote: int, states: Sequence[str]) -> str:
        counts = ", ".join(f"{count:,} {state}" for state, count in Counter(states).items())
        which = "every sound row" if self._logged.faults or self.is_cut else "every row"
        rows, its_own = len(self._logged.rows), " in its deployment" if self._logged.elsewhere else ""
        new = f" ({self._new:,} new)" if self._new < rows else ""
        split = f", {rows:,} rows as {len(states):,} readings" if len(states) > rows else ""
        return f"mote {mote} took {which} of {self._path.name}{its_own}{new}{split}: {counts}"

    def _known(self) -> list[tuple[str, str]]:
        return list(filter(None, map(self._taken.get, self._payloads())))

    def _payloads(self) -> list[bytes]:
        return [payload for row in self._logged.rows for payload in row.payloads]

    def _lacking(self, row: LoggedRow) -> list[bytes]:
        return [payload for payload in row.payloads if not self._taken.get(payload)]

    def _due(self) -> list[LoggedRow]:
        due = (row for row in self._logged.rows if self._lacking(row))
        return sorted(due, key=lambda row: row.time.timestamp())

    def _offer(self, source: Source, give_up_s: float) -> None:
        before, due = self._new, len(self._due())

        def submit_one(payload: bytes) -> str:
            progress = f"mote {source.mote} has taken {self._new - before:,} of {due:,} new rows"
            if (self._new - before) % _DRAW_EVERY_ROWS == 0:
                say(progress)
                if self._new > before:
                    self._settle(source)
            while True:
                try:
                    return source.submit(payload, give_up_s - time.monotonic())
                except source.failures as error:
                    is_full = "no room" in str(error)
                    if time.monotonic() >= give_up_s or not (is_full or self._follows):
                        raise
                    say(f"{progress}, and waits")
                    self._tell_of_a_wait(f"{progress}, and waits: {error}")
                    time.sleep(_LOOK_EVERY_S)
                    if is_full:  # a seal makes room, and to ask for one costs no refusal
                        self._tell(_KEEP_FLYING)
                        self._settle(source, min(_OFFER_EVERY_S, give_up_s - time.monotonic()))

        with status_line() as say:
            self.submit(submit_one)
        if self._has_waited or self._follows:
            self._settle(source)
        self._tell(self._taken.trouble)

    def _settle(self, source: Source, within_s: float = 0) -> None:
        with suppress(*source.failures):
            self._taken.settle(source.wait, within_s)

    def _version_now(self) -> object:
        try:
            status = self._path.stat()
        except OSError:
            return None
        return status.st_ino, status.st_size, status.st_mtime_ns

    def _tell_of_the_file(self) -> None:
        faults = [f"{fault}. That row is left out" for fault in self._logged.faults]
        unsaid = [fault for fault in faults if fault not in self._said]
        for words in *self._logged.notes, *unsaid[:_FAULTS_NAMED], "" if self._follows else self._logged.cut:
            self._tell(words)
        if len(unsaid) > _FAULTS_NAMED:
            self._tell(f"{self._path}: {len(faults):,} rows are left out in all")
        self._said.update(faults)

    def _tell(self, words: str) -> None:
        if words and words not in self._said:
            self._said.add(words)
            click.echo(f"frostline: {words}", err=True)

    def _tell_of_a_wait(self, words: str) -> None:
        if not self._has_waited or time.monotonic() > self._told_s + _TELL_EVERY_S:
            self._has_waited, self._told_s = True, time.monotonic()
            click.echo(f"frostline: {words}", err=True)
