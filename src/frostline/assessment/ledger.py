"""A run's ledger through time: what was pending or sealed at any hour, and so each mote's state.

The *ledger* is a run's table of every reading that a sensor offered, and of what became of it.
"""

import math

import numpy as np
from numpy.typing import ArrayLike, NDArray

from frostline.audit.history import History
from frostline.audit.promises.p7_liveness import FAST_TIER
from frostline.audit.record import DEATHS, Mask, Record


class Readings:
    """A run's accepted readings, as columns. The time of an event that never happened is infinity."""

    def __init__(self, record: Record) -> None:
        self._record = record
        rows = [row for row in record.ledger if row.outcome == "accepted"]
        self.mote = np.array([row.mote for row in rows], dtype=np.intp)
        self.at = np.array([row.at for row in rows])
        self.sealed_at = np.array([row.sealed_at for row in rows])
        self.settled_at = np.array([min(row.sealed_at, row.expired_at) for row in rows])
        self.first_missed_at = np.full(record.survey.motes, math.inf)  # by mote: a refusal, or an expiry
        for row in record.ledger:
            if row.sealed_at == math.inf:
                at = row.expired_at if row.outcome == "accepted" else row.at
                self.first_missed_at[row.mote] = min(at, self.first_missed_at[row.mote])

    def pending(self, hour: float) -> Mask:
        return (self.at <= hour) & (hour < self.settled_at)

    def pending_counts(self, hours: ArrayLike) -> NDArray[np.intp]:
        begun, ended = (
            np.searchsorted(np.sort(times), hours, "right") for times in (self.at, self.settled_at)
        )
        return np.asarray(begun - ended)

    def by_mote(self, chosen: Mask) -> NDArray[np.intp]:
        return np.bincount(self.mote[chosen], minlength=self._record.survey.motes)


def dead_at(history: History, hour: float) -> Mask:
    fatal = (one for one in history.record.faults if one.kind in DEATHS and one.at <= hour)
    return history.record.mask([mote for fault in fatal for mote in fault.motes])


def states_at(history: History, readings: Readings, hour: float) -> NDArray[np.intp]:
    """For each mote, the index of the last `MoteState` that fits it."""
    interval = history.interval_at(hour)
    wiped_at = np.full(history.record.survey.motes, -np.inf)
    for fault in history.record.faults:
        if fault.kind == "wipe" and fault.at <= hour:
            wiped_at[fault.motes] = np.maximum(wiped_at[fault.motes], fault.at)
    lost = (readings.sealed_at == np.inf) & (readings.at < wiped_at[readings.mote])
    pending = readings.pending(hour) & ~lost
    fits = np.array(
        [
            np.ones_like(history.up[interval]),
            readings.by_mote(readings.sealed_at <= hour) > 0,
            (readings.first_missed_at <= hour) | (readings.by_mote(lost) > 0),
            readings.by_mote(pending) > 0,
            readings.by_mote(pending & (readings.at < hour - FAST_TIER.hours)) > 0,
            ~history.joined[interval],
            ~history.up[interval],
            dead_at(history, hour),
        ]
    )
    states: NDArray[np.intp] = len(fits) - 1 - fits[::-1].argmax(axis=0)
    return states
