"""`--csv`: a logger's file as a reading for each row, for a live mesh's mote or a real one."""

import time
from collections import Counter
from collections.abc import Callable, Sequence
from datetime import UTC
from pathlib import Path

from frostline.cli.progress import status_line
from frostline.testbed.live.logger_csv import read_logged


class LoggerFile:
    """The whole file is checked before any row is offered. `depths_m` are the survey's, if it has any.

    Rows are offered from the earliest on, whatever their order, so that one time tells which are left.
    """

    def __init__(self, path: Path, depths_m: Sequence[float]) -> None:
        self._path = path
        _, self._rows = read_logged(path, depths_m)
        self._by_time = sorted(range(len(self._rows)), key=lambda row: self._rows[row].time)
        self._taken: dict[int, str] = {}  # each reading's id, by its row

    @property
    def _ids(self) -> list[str]:
        return [self._taken[row] for row in sorted(self._taken)]

    def submit(self, submit_one: Callable[[bytes], str]) -> list[str]:
        """Returns each row's id. If a row is not accepted, `describe_taken` says how far it got."""
        for row in self._by_time:
            self._taken[row] = submit_one(self._rows[row].payload)
        return self._ids

    def wait(self, wait_for_one: Callable[[str, float], str], timeout_s: float | None) -> list[str]:
        """Each reading's state. With no `timeout_s` it does not wait, but still asks."""
        give_up_s = time.monotonic() + (timeout_s or 0)
        with status_line() as say:
            say("waiting for the readings to seal")
            return [wait_for_one(reading, give_up_s - time.monotonic()) for reading in self._ids]

    def describe_taken(self) -> str:
        if (taken := len(self._taken)) == len(self._rows):
            return "it had taken every row, so offer none again"
        due = self._rows[self._by_time[taken]].time
        which = "first" if self._by_time == sorted(self._by_time) else "earliest"
        as_written = f", which the file has as {due.isoformat()}" if due.utcoffset() else ""
        return (
            f"it took the {which} {taken:,} of {len(self._rows):,} rows,"
            f" so offer it the rest later, from {due.astimezone(UTC):%Y-%m-%d %H:%M:%S} UTC on{as_written}"
        )

    def describe(self, mote: int, states: Sequence[str]) -> str:
        counts = ", ".join(f"{count:,} {state}" for state, count in Counter(states).items())
        return f"mote {mote} took every row of {self._path.name}: {counts}"
