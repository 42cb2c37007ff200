"""Which motes may have been given a share of a reading.

A set of motes is an integer here, with a bit for each.
"""

from functools import cache

import numpy as np

from frostline.audit.history import History
from frostline.audit.record import LedgerRow
from frostline.audit.share_matrix import bits_of


class Reach:
    """Finds the motes that were up, and not cut off from a reading's source, while the reading waited."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._within_reach = cache(self._find_within_reach)

    def could_hold(self, row: LedgerRow, by: float) -> int:
        """The motes other than its source that may have stored the reading by that hour."""
        lag_hours = self._history.record.lag_hours
        intervals = self._history.intervals(row.at - lag_hours, by + lag_hours)
        up, sides = self._within_reach(intervals.start, intervals.stop)
        for side in sides:
            up &= side if side >> row.mote & 1 else ~side
        return up & ~(1 << row.mote)

    def _find_within_reach(self, first: int, stop: int) -> tuple[int, list[int]]:
        """For a run of the timeline's intervals: the motes that were ever up, and one side of each lasting
        partition.
        """
        history, record = self._history, self._history.record
        start, end = history.starts[first], min(history.end_of(stop - 1), record.hours)
        sides = [
            bits_of(record.mask(fault.motes))
            for fault in record.faults
            if fault.kind == "partition" and fault.at <= start and end <= fault.until
        ]
        return bits_of(np.asarray(history.running[first:stop].any(axis=0))), sides
