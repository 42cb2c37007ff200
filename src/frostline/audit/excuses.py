"""Which motes need not count towards a quorum while they are `behind`.

The excuses are a wipe, a rollback, a corruption, a wrong clock and being off a roster. Each ends when a
flight finds the mote `current`, and at the latest when its hour has left the window. A flash that cannot be
read is as good as corrupted, but only while that lasts.
"""

import math
from bisect import bisect_left, bisect_right

import numpy as np

from frostline.audit.record import DATA_LOSSES, Mask, Record
from frostline.audit.rosters import RosterHistory


class Excuses:
    """Says which motes have an excuse at any hour."""

    def __init__(self, record: Record, rosters: RosterHistory) -> None:
        self._record = record
        self._rosters = rosters
        never = np.full(record.survey.motes, -math.inf)
        self._fault_times: list[float] = []
        self._stale_until = [never]  # by mote, after each of those faults
        for fault in sorted(record.faults, key=lambda fault: fault.at):
            if fault.kind in (*DATA_LOSSES, "skew"):
                until = self._stale_until[-1].copy()
                until[fault.motes] = np.maximum(until[fault.motes], fault.end + record.lag_hours)
                self._fault_times.append(fault.at)
                self._stale_until.append(until)
        self._flight_times = [flight.at for flight in record.flights]
        self._current_at = [never]  # by mote, after each flight
        for flight in record.flights:
            self._current_at.append(self._current_at[-1].copy())
            self._current_at[-1][[mote for mote, current in flight.current.items() if current]] = flight.at

    def at(self, at: float) -> Mask:
        stale_until = self._stale_until[bisect_right(self._fault_times, at)]
        current_at = self._current_at[bisect_left(self._flight_times, at)]
        since = np.maximum(current_at, math.floor(at - self._record.survey.window_hours))
        excused: Mask = np.maximum(stale_until, self._rosters.off_until(at)) >= since
        return excused | self._record.unreadable_at(at)
