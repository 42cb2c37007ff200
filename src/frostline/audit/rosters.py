"""The drone's rosters through a run, worked out from who answered each flight, by the rule of the promises.

A roll call that is cut short stands, but the motes may go on sealing under an older roster. That one is
*open* until so many of its members have been handed a newer one, or are retired, that the rest are no
majority of it.
"""

import math
from bisect import bisect_left, bisect_right
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from frostline.audit.record import FlightRow, Mask, Motes, Record
from frostline.formats.survey import Survey

Hours = NDArray[np.float64]  # by mote


@dataclass
class RosterVersion:
    """One roster, from the roll call that made it until it closed."""

    at: float
    members: Mask
    in_service: Mask  # deployed, or added and heard at a roll call, and not retired
    closed_at: float = math.inf


def stands(survey: Survey, answered: Mask, roster: Mask) -> bool:
    """Whether a roll call writes the rest of `roster` off. Neither mask has a retired mote."""
    has_majority = 2 * (answered & roster).sum() > roster.sum() or not roster.any()  # if all are retired
    return bool(has_majority) and survey.is_quorum(np.flatnonzero(answered).tolist())


def _unwritable(record: Record, at: float) -> Mask:
    """The motes that can surely have stored nothing of a flight at that hour."""
    spells = [one for one in record.faults if one.kind == "unwritable" and one.chance == 1]
    lag = record.lag_hours
    return record.mask([mote for one in spells if one.at + lag < at < one.until - lag for mote in one.motes])


class RosterHistory:
    """`handed` has a row for each of `flights`: the version that it gave each mote, or -1.

    `stood` says of each whether it was a roll call that stood. If it `needs_writes`, a mote is given nothing
    while its every write fails. Rosters then close no sooner than without, so that excuses more.
    """

    def __init__(self, record: Record, needs_writes: bool = False) -> None:
        self._record = record
        self._nobody = np.zeros(record.survey.motes, dtype=np.bool_)
        deployed = record.mask(range(record.survey.deployed))
        self.flights = sorted(record.flights, key=lambda flight: flight.at)
        self.versions = [RosterVersion(0.0, deployed, deployed)]
        self.stood: list[bool] = []
        self.handed: list[Motes] = []
        self._times = [flight.at for flight in self.flights]
        self._retired = [self._nobody]
        self._off_until = [np.where(deployed, -math.inf, math.inf)]
        newest = np.zeros(len(self._nobody), dtype=np.intp)
        for flight in self.flights:
            self._retired.append(self._retired[-1] | self._record.mask(flight.retire))
            self.handed.append(self._fly(flight))
            if needs_writes:
                self.handed[-1][_unwritable(record, flight.at)] = -1
            newest = np.maximum(newest, self.handed[-1])
            self._close(newest, flight.at)

    def number_at(self, at: float) -> int:
        return max(bisect_right(self.versions, at, key=lambda version: version.at) - 1, 0)

    def retired(self, at: float) -> Mask:
        return self._retired[bisect_right(self._times, at)]

    def out_of_service(self, at: float) -> Mask:
        """Promise 1's quarter leaves out the retired, and motes added since the oldest open roster."""
        versions = self.versions[: self.number_at(at) + 1]
        oldest = next(version for version in versions if version.closed_at >= at)
        return self.retired(at) | ~oldest.in_service

    def off_until(self, at: float) -> Hours:
        """When the last roster without each mote closed, as the flights before that hour left it."""
        return self._off_until[bisect_left(self._times, at)]

    def _fly(self, flight: FlightRow) -> Motes:
        standing = self.versions[-1]
        retired = self._retired[-1]
        answered = self._record.mask(flight.current)
        handed = np.where(answered, len(self.versions) - 1, -1)
        called = RosterVersion(flight.at, answered & ~retired, (standing.in_service | answered) & ~retired)
        is_new = ((called.members != standing.members) | (called.in_service != standing.in_service)).any()
        is_enough = stands(self._record.survey, called.members, standing.members & ~retired)
        self.stood.append(flight.roll_call and is_enough)
        if self.stood[-1] and is_new:
            handed[list(flight.briefed)] = len(self.versions)
            self.versions.append(called)
        return handed

    def _close(self, newest: Motes, at: float) -> None:
        off_until = np.where(self.versions[-1].members, -math.inf, math.inf)
        for number, version in enumerate(self.versions[:-1]):
            rest = version.members & (newest <= number) & ~self._retired[-1]
            if 2 * rest.sum() <= version.members.sum():
                version.closed_at = min(version.closed_at, at)
            off_until = np.maximum(off_until, np.where(version.members, -math.inf, version.closed_at))
        self._off_until.append(off_until)
