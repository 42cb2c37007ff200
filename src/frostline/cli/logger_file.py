"""`--csv`: a logger's file as a reading for each new row, for a live mesh's mote or a real one."""

import time
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from datetime import UTC
from pathlib import Path
from typing import NamedTuple

import click

from frostline.cli.logger_turns import NO_ROOM, NotItsTurn
from frostline.cli.options import limit_s
from frostline.cli.progress import status_line
from frostline.errors import UserError
from frostline.inputs.loggers.cuts import name_lines
from frostline.inputs.loggers.description import Undescribed
from frostline.inputs.loggers.profiles import UNTOLD, Logged, LoggedRow, Told, line_of, read_logged
from frostline.inputs.loggers.table import lines_in
from frostline.inputs.loggers.taken import Taken

_LOOK_EVERY_S = 0.5  # at a mote that is waited for
_OFFER_EVERY_S = 30.0  # at least, while a mote has no room
_TELL_EVERY_S = 60.0  # of a wait, where no terminal shows the progress
_CHECK_S_MIN = 30.0  # to ask after earlier rows, however short the timeout
_DRAW_EVERY_ROWS = 50
_FAULTS_NAMED = 5  # with their causes
_TO_DESCRIBE = (
    "to describe this logger once, correct these lines, replace each ?, and paste them into its deployment in"
    " a site file, in place of `depths_m` and of any with the same keys:"
)
REPLACED = (
    "are not taken again, since other values for their times went in after them. If this file's are the right"
    ' ones, submit it with --again, so that `keep = "last"` picks them'
)
_ALL_OLD = (
    "every row had gone in before; give --again if another user has since submitted other values for them"
)
_KEEP_FLYING = "keep flying meanwhile: a row is kept for the survey's window after its mote took it"


class Source(NamedTuple):
    """The mote to which a file's rows go: its id, and functions to submit a reading and to wait for its seal.

    The number that each function takes is a timeout in seconds.
    """

    mote: int
    submit: Callable[[bytes, float], str]
    wait: Callable[[str, float], str]  # for a reading's fate
    failures: tuple[type[Exception], ...]  # of those two, which may pass
    require_the_same: Callable[[], None] = lambda: None  # mote as at first


def tell(words: str) -> None:
    if words:
        click.echo(f"frostline: {words}", err=True)


class Offers:
    """Offers rows to a mote, records those that it accepts, and tells the user when it has to
    wait for room.
    """

    def __init__(self, source: Source, taken: Taken) -> None:
        self._source, self._taken = source, taken
        self.failure: Exception | None = None  # of the last offer
        self._told_s: float | None = None
        self._was_full = False

    @property
    def is_full(self) -> bool:
        return NO_ROOM in str(self.failure)

    def offer(self, payload: bytes, timeout_s: float) -> None:
        try:
            self._taken.add(payload, self._source.submit(payload, timeout_s))
        except self._source.failures as error:
            self.failure = error
            raise
        self.failure = None

    def tell_of_a_wait(self, progress: str) -> None:
        if self._told_s is None or time.monotonic() > self._told_s + _TELL_EVERY_S:
            self._told_s = time.monotonic()
            tell(f"{progress}, and waits: {self.failure}")
        if self.is_full and not self._was_full:
            self._was_full = True
            tell(_KEEP_FLYING)


class LoggerFile:
    """A logger's file, whose new rows are given to a mote as readings.

    The whole file is checked before any row is offered. Rows are offered from the earliest on, whatever their
    order, so that one time tells which are left. `depths_m` are the survey's, if it has any. A site file
    supplies its own way to `read` the rows. `note` is for a file that is followed as it grows.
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
        again: bool = False,
        note: Path | None = None,
    ) -> None:
        self.path, self.note = path, note
        self._read = read or (lambda path, lines: read_logged(path, depths_m, told, lines))
        self.taken = taken or Taken()
        self._new = 0
        self._lines = lines_in(path)
        try:
            self._logged = self._read(path, self._lines)
        except Undescribed as error:
            tell(f"{_TO_DESCRIBE}\n" + "\n".join(f"  {line}" for line in error.proposal))
            also = f". Also, {error.fault}{', or give --skip-bad-rows' * error.has_rows}"
            if not error.fault or (skip_bad_rows and error.has_rows):
                also = ""
            raise UserError(f"{error}{also}") from error
        if (faults := self._logged.errors) and not skip_bad_rows:
            others = f" (and {len(faults) - 1:,} more)" if len(faults) > 1 else ""
            rest = ". --skip-bad-rows takes the other rows" if self._logged.rows else ""
            raise UserError(f"{faults[0]}{others}{rest}")
        if not follow:
            self._logged.require_rows(path)
            self._tell_of_the_file()
        self._logged.accept()
        if again:
            self.taken.withdraw(self._payloads())
        self._is_again = again
        self.taken.claim(self._payloads())

    def read(self, path: Path, lines: list[str]) -> Logged:
        logged = self._logged if lines == self._lines else self._read(path, lines)
        logged.accept()
        return logged

    @property
    def is_cut(self) -> bool:
        return bool(self._logged.cut)

    @property
    def ids(self) -> list[str]:
        """The ids of the readings that the mote has accepted, in the file's order."""
        return [reading for reading, _ in self._known()]

    def submit(self, submit_one: Callable[[bytes], str]) -> list[str]:
        """Submit each new row with `submit_one`, and return the readings' ids.

        If a row is not accepted, `describe_taken` says how far it got.
        """
        self._give(lambda payload: self.taken.add(payload, submit_one(payload)))
        self._tell_of_old_rows()
        return self.ids

    def _give(self, offer: Callable[[bytes], None]) -> None:
        for row in self._due():
            if lacking := self._lacking(row):  # a file may have a row twice
                for payload in lacking:
                    offer(payload)
                self._new += 1

    def upload(self, source: Source, timeout_s: float | None) -> list[str]:
        """Submit the new rows to `source`, waiting whenever it has no room. Return each reading's state.

        With a `timeout_s` it waits for the seals too.
        """
        give_up_s = time.monotonic() + limit_s(timeout_s)
        check_until_s = max(give_up_s, time.monotonic() + _CHECK_S_MIN)

        def fate(reading: str) -> str:
            if time.monotonic() > check_until_s:
                raise click.ClickException(
                    "the time ran out while it asked after earlier rows; give a longer --timeout"
                )
            return source.wait(reading, 0)

        in_order = sorted(self._logged.rows, key=lambda row: row.time.timestamp())  # as its mote has them
        self.taken.check((payload for row in in_order for payload in row.payloads), fate)
        self._offer(source, give_up_s)
        self._tell_of_old_rows()
        if timeout_s is None:  # the rows are on flash, so a daemon that stops now must not make this fail
            return [state for _, state in self._known()]
        with status_line() as say:
            say("waiting for the readings to seal")
            return [
                state
                if state != "pending" or time.monotonic() > give_up_s + _CHECK_S_MIN
                else source.wait(reading, give_up_s - time.monotonic())
                for reading, state in self._known()
            ]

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
            f" again{' without --again' * self._is_again}"
        )

    def describe(self, mote: int, states: Sequence[str]) -> str:
        counts = ", ".join(f"{count:,} {state}" for state, count in Counter(states).items())
        which = "every sound row" if self._logged.faults or self.is_cut else "every row"
        rows, its_own = len(self._logged.rows), " in its deployment" if self._logged.elsewhere else ""
        new = f" ({self._new:,} new)" if self._new < rows else ""
        split = f", {rows:,} rows as {len(states):,} readings" if len(states) > rows else ""
        but = f" but {replaced:,}" if (replaced := len(self._replaced())) else ""
        return f"mote {mote} took {which} of {self.path.name}{its_own}{but}{new}{split}: {counts or 'none'}"

    def _replaced(self) -> list[LoggedRow]:
        return [row for row in self._logged.rows if any(map(self.taken.is_replaced, row.payloads))]

    def _tell_of_old_rows(self) -> None:
        if replaced := self._replaced():
            first = min(row.time for row in replaced).astimezone(UTC)
            tell(f"{self.path}: {len(replaced):,} rows, from {first:%Y-%m-%d %H:%M:%S} UTC on, {REPLACED}")
        elif self.taken.slot_of and not self._new:
            tell(_ALL_OLD)

    def _known(self) -> list[tuple[str, str]]:
        return list(filter(None, map(self.taken.get, self._payloads())))

    def _payloads(self) -> list[bytes]:
        return [payload for row in self._logged.rows for payload in row.payloads]

    def _lacking(self, row: LoggedRow) -> list[bytes]:
        return [one for one in row.payloads if not (self.taken.get(one) or self.taken.is_replaced(one))]

    def _due(self) -> list[LoggedRow]:
        due = (row for row in self._logged.rows if self._lacking(row))
        return sorted(due, key=lambda row: row.time.timestamp())

    def _offer(self, source: Source, give_up_s: float) -> None:
        due, offers = len(self._due()), Offers(source, self.taken)

        def offer(payload: bytes) -> None:
            progress = f"mote {source.mote} has taken {self._new:,} of {due:,} new rows"
            if self._new % _DRAW_EVERY_ROWS == 0:
                say(progress)
                if self._new:
                    self._settle(source)
            while True:
                try:
                    return offers.offer(payload, give_up_s - time.monotonic())
                except source.failures:
                    if time.monotonic() >= give_up_s or not offers.is_full:
                        raise
                say(f"{progress}, and waits")
                offers.tell_of_a_wait(progress)
                time.sleep(_LOOK_EVERY_S)
                # A seal makes room, and to ask for one costs no refusal.
                if not isinstance(offers.failure, NotItsTurn):
                    self._settle(source, min(_OFFER_EVERY_S, give_up_s - time.monotonic()))

        with status_line() as say:
            for _ in range(2):  # the second time, any that the mote lost meanwhile
                if lacking := len(self._due()):
                    self._new = max(due - lacking, 0)
                    self._give(offer)
                    self._settle(source)
        tell(self.taken.trouble)
        if self._due():
            raise click.ClickException(
                f"readings expire or are lost before they seal; {self.describe_taken()}"
            )

    def _settle(self, source: Source, within_s: float = 0) -> None:
        with suppress(UserError, *source.failures):
            for _ in self.taken.settled(source.wait, within_s):
                pass

    def _tell_of_the_file(self) -> None:
        faults = [f"{fault}. That row is left out" for fault in self._logged.faults]
        for words in dict.fromkeys([*self._logged.notes, *faults[:_FAULTS_NAMED], self._logged.cut]):
            tell(words)
        if others := faults[_FAULTS_NAMED:]:
            lines = {line_of(one, self.path) for one in others}
            tell(
                f"{self.path}: {len(faults):,} rows are left out in all; the others are in"
                f" {name_lines(lines)}"
            )
