"""The newest roster that each part of the basin is sure to know of, and when safety's last assumption fails.

A mote learns of a roster from the drone, or by a while among motes that know it. A wipe takes it back to the
first roster, and a rollback to the one that it knew then.
"""

from bisect import bisect_left
from collections import defaultdict
from typing import TYPE_CHECKING, NamedTuple

import numpy as np

from frostline.audit.record import LEAST_HOLDERS, Fault, Mask, Motes, Offered

if TYPE_CHECKING:
    from frostline.audit.history import History

_LEARNING_HOURS = 0.5


class Relapse(NamedTuple):
    """Motes that forgot a roll call, with those who missed it, are enough to seal and hear nobody else."""

    at: float
    until: float
    motes: Mask


class Knowledge:
    """`known` is indexed by spell, then mote."""

    def __init__(self, history: "History") -> None:
        self._history, self._versions = history, history.rosters.versions
        self.known: list[Motes] = []
        self.relapses: list[Relapse] = []
        self._losses: dict[int, list[Fault]] = defaultdict(list)
        for fault in history.record.faults:
            if fault.kind in ("wipe", "rollback"):
                self._losses[history.spell(fault.at)].append(fault)
        self._handed: dict[int, list[Motes]] = defaultdict(list)
        for flight, handed in zip(history.rosters.flights, history.rosters.handed, strict=True):
            self._handed[history.spell(flight.at)].append(handed)
        known = best_ever = np.zeros(history.record.survey.deployed, dtype=np.intp)
        self._listened_hours = np.zeros(len(known))
        for spell, start in enumerate(history.starts):
            self.known.append(known := self._after_events(spell, known))
            best_ever = np.maximum(best_ever, known)
            if (known[history.up[spell]] < history.rosters.number_at(start)).any():
                known = self._after_talking(spell, known, best_ever > known)

    def roster_of(self, spell: int, part: Mask) -> int:
        return int(self.known[spell][part].max(initial=0))

    def is_sealed_in_a_relapse(self, row: Offered) -> bool:
        """Its round may end a little after the relapse does."""
        return any(
            at <= row.sealed_at <= until + _LEARNING_HOURS and motes[row.mote]
            for at, until, motes in self.relapses
        )

    def _after_events(self, spell: int, known: Motes) -> Motes:
        for fault in self._losses.get(spell, ()):
            then = bisect_left(self._history.starts, fault.to) - 1
            known = known.copy()
            known[fault.motes] = self.known[then][fault.motes] if then >= 0 else 0
            self._listened_hours[fault.motes] = 0
        for handed in self._handed.get(spell, ()):
            known = np.maximum(known, handed)
        return known

    def _after_talking(self, spell: int, known: Motes, forgot: Mask) -> Motes:
        history = self._history
        start, end = history.starts[spell], history.end_of(spell)
        labels, up = history.labels(spell, history.up[spell]), history.up[spell]
        best = np.zeros(len(known), dtype=np.intp)  # by part
        np.maximum.at(best, labels, known)
        for label in np.unique(labels[forgot & up]).tolist():
            part = up & (labels == label)
            if self._can_seal_unaware(part, int(best[label]), start):
                self.relapses.append(Relapse(start, end, part))
        is_listening = up & (known < best[labels])
        self._listened_hours[is_listening] += end - start
        has_learnt = is_listening & (self._listened_hours >= _LEARNING_HOURS)
        self._listened_hours[has_learnt] = 0
        return np.where(has_learnt, best[labels], known)

    def _can_seal_unaware(self, part: Mask, number: int, at: float) -> bool:
        roster = self._versions[number].members
        size, quorum = int(roster.sum()), self._history.record.survey.quorum
        is_enough = (part & roster).sum() > max(size - quorum, size // 2, LEAST_HOLDERS)
        return bool(is_enough) and self._versions[number].closed_at <= at
