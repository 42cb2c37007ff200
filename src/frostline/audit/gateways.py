"""What a run's folder says of its gateways, and when each could serve which motes. Times are survey hours."""

import math
from bisect import bisect_right
from collections import defaultdict
from functools import cache
from typing import NamedTuple

import numpy as np

from frostline.audit.history import History
from frostline.audit.record import Mask, Record
from frostline.csv_files import read_table
from frostline.record.run_folder import GATEWAYS, HOME, SILENCES, UPLINKS


class HomeRow(NamedTuple):
    """A row of home.csv: a reading reached the office through a gateway."""

    reading: str
    at: float
    gateway: int


class AttemptRow(NamedTuple):
    """A row of uplinks.csv: one attempt of a gateway to upload."""

    at: float
    gateway: int
    size: int
    is_stored: bool


class ChangeRow(NamedTuple):
    """A row of silences.csv: the office changed what it calls a mote."""

    at: float
    mote: int
    state: str


def has_gateways(record: Record) -> bool:
    return (record.path / GATEWAYS).is_file()


class Gateways:
    """The gateways' tables of a run that `has_gateways`. With a live mesh, `home` and `changes` are empty."""

    def __init__(self, history: History) -> None:
        self._history = history
        path = history.record.path
        self.limits: dict[int, float] = dict(
            read_table(
                path / GATEWAYS, lambda row: (int(row["mote"]), float(row["uplink_bytes_per_hour"] or "inf"))
            )
        )
        self.attempts = read_table(
            path / UPLINKS,
            lambda row: AttemptRow(
                float(row["at"]), int(row["gateway"]), int(row["bytes"]), row["stored"] == "1"
            ),
        )
        self.has_office = (path / HOME).is_file()
        self.home: list[HomeRow] = []
        self.changes: list[ChangeRow] = []
        if self.has_office:
            self.home = read_table(
                path / HOME, lambda row: HomeRow(row["reading"], float(row["home_at"]), int(row["gateway"]))
            )
            self.changes = read_table(
                path / SILENCES, lambda row: ChangeRow(float(row["at"]), int(row["mote"]), row["state"])
            )
        self._changes_of: dict[int, list[ChangeRow]] = defaultdict(list)
        for change in self.changes:
            self._changes_of[change.mote].append(change)
        self._part_of = cache(self._find_part)

    def said_of(self, mote: int, at: float) -> str:
        """What the office called the mote at that time: `heard`, `silent` or `unknown`."""
        changes = self._changes_of[mote]
        place = bisect_right(changes, at, key=lambda change: change.at)
        return changes[place - 1].state if place else "unknown"

    def joined_to(self, gateway: int, start: float, end: float) -> Mask:
        """The motes that good links join to the gateway from `start` to `end`.

        A mote that was down in the hour before is left out.
        """
        span = self._history.intervals(start, end)
        return self._part_of(gateway, span.start, span.stop)

    def _find_part(self, gateway: int, first: int, stop: int) -> Mask:
        history = self._history
        joined = np.ones(history.record.survey.motes, bool)
        for interval in range(first, stop):
            steady = history.steady[interval]
            labels = history.labels(interval, steady)
            joined &= steady & steady[gateway] & (labels == labels[gateway])
        return joined

    def has_uplink(self, gateway: int, start: float, end: float) -> bool:
        """Whether the gateway runs, and its uplink works, from `start` to `end`."""
        history = self._history
        is_cut = any(cut.at <= end and start < cut.until for cut in history.faults_of(gateway, ["uplink"]))
        return not is_cut and history.stays(history.running, gateway, start, end)

    def back_for(self, gateway: int, since: float, hours: float) -> float:
        """The first hour after `since` at which the gateway's uplink has worked for `hours` on end, or else
        infinity.
        """
        record = self._history.record
        ends = [fault.until for fault in record.faults if gateway in fault.motes and fault.until > since]
        for start in sorted([since, *ends]):
            if start + hours <= record.hours and self.has_uplink(gateway, start, start + hours):
                return start + hours
        return math.inf
