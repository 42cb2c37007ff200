"""Checking that a mote erases its oldest shares first (the last part of promise 2).

The rule covers the shares of sealed readings, and of *held* ones, which a quorum has stored unsealed. A
breach is a mote that gave a batch of readings to one flight, and at a later flight lacks it but gives an
older batch.

The age of a batch comes from the run's ledger of readings: its round came after each of its readings was
offered, and before each was held or sealed. So only batches for whose round the mote was present are judged.
"""

import math
from collections import defaultdict
from typing import NamedTuple

import numpy as np

from frostline.audit.evidence import FlightEvidence
from frostline.audit.history import History
from frostline.audit.record import DATA_LOSSES, LedgerRow, Mask
from frostline.audit.rosters import Hours
from frostline.formats.answer import BatchState


class _Held(NamedTuple):
    """One sealed or held batch: the hours between which its round came, and the motes that last gave a share
    of it.
    """

    earliest: float
    latest: float
    holders: Mask


class EvictionOrder:
    """Compares each flight with the earlier ones, to find shares that were erased out of order."""

    def __init__(self, history: History) -> None:
        self.judged = 0  # codewords that were gone
        self._history = history
        self._held: dict[str, _Held] = {}  # by name

    def flaws(self, evidence: FlightEvidence) -> list[str]:
        record = self._history.record
        answered = record.mask(evidence.flight.current)
        given: dict[str, Mask] = defaultdict(lambda: record.mask([]))
        for batch in evidence.batches:
            given[batch.name][batch.holders] = True
        self._date_new_batches(evidence)
        oldest = np.full(record.survey.motes, math.inf)  # by mote: it has a batch from before then
        for name, held in self._held.items():
            oldest[given[name]] = np.minimum(oldest[given[name]], held.latest)
        harmed_until = self._harmed_until(evidence)
        flaws = []
        for name, held in self._held.items():
            gone = held.holders & answered & ~given[name] & (harmed_until < held.earliest)
            held.holders[answered] = given[name][answered]
            if gone.any():
                gone &= self._history.settled[self._history.intervals(held.earliest, held.latest)].all(axis=0)
                self.judged += int(gone.sum())
                flaws += [
                    f"mote {mote} gave up {name}, of hour {held.earliest:.3f} or later,"
                    f" and kept what it had stored by hour {oldest[mote]:.3f}"
                    for mote in np.flatnonzero(gone & (oldest < held.earliest)).tolist()
                ]
        return flaws

    def _date_new_batches(self, evidence: FlightEvidence) -> None:
        """Work out, from the ledger, when the round of each new sealed or held batch took place.

        The readings of a source that has lost flash are ignored, since it may have sent them again after
        their seal.
        """
        history = self._history
        readings: dict[int, list[LedgerRow]] = defaultdict(list)
        for row in evidence.stored:
            places = evidence.symbols.get(row.reading, {})
            if len(places) == 1 and not history.may_have_lost(row.mote, row.stored_by, evidence.drone_at):
                readings[min(places)].append(row)
        for number, rows in readings.items():
            batch = evidence.batches[number]
            is_kept = batch.state == BatchState.SEALED or any(row.held_at < math.inf for row in rows)
            if is_kept and batch.name not in self._held:
                hours = max(row.at for row in rows), min(row.stored_by for row in rows)
                self._held[batch.name] = _Held(*hours, history.record.mask([]))

    def _harmed_until(self, evidence: FlightEvidence) -> Hours:
        """For each mote, the hour up to which a fault may have taken or hidden what it had stored."""
        record = self._history.record
        # A mote that is `current` has given all of the window, but perhaps not what is older.
        until = np.where(record.unreadable_at(evidence.flight.at), evidence.window_start, -math.inf)
        until[record.unread_by(evidence.flight)] = math.inf
        for fault in record.faults:
            if fault.kind in DATA_LOSSES and fault.at <= evidence.drone_at + record.lag_hours:
                until[fault.motes] = np.maximum(until[fault.motes], fault.end + record.lag_hours)
        return until
