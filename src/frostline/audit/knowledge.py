"""The newest roster that each part of the basin is sure to know of, and when safety's last assumption fails.

A mote learns of a roster from the drone, or by a while among motes that know it. A wipe takes it back to the
first roster, and a rollback to the one that it knew then. Lost blocks may hold its roster, which it has in
RAM until its next boot.
"""

from bisect import bisect_left
from collections import defaultdict
from typing import NamedTuple

import numpy as np

from frostline.audit.record import BOOTS, FaultRow, LedgerRow, Mask, Motes
from frostline.audit.timeline import Timeline

_LEARNING_HOURS = 0.5


class SplitBrain(NamedTuple):
    """Motes that forgot a roll call, with those who missed it, are enough to seal and hear nobody else."""

    at: float
    until: float
    motes: Mask


class RosterKnowledge:
    """`known` is indexed by interval, then mote."""

    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        self._versions = timeline.rosters.versions
        self.known: list[Motes] = []
        self.split_brains: list[SplitBrain] = []
        self._losses: dict[int, list[FaultRow]] = defaultdict(list)
        for fault in timeline.record.faults:
            if fault.kind in ("wipe", "rollback"):
                self._losses[timeline.interval_at(fault.at)].append(fault)
            elif fault.blocks:
                self._note_lost_blocks(fault)
        self._handed: dict[int, list[Motes]] = defaultdict(list)
        for flight, handed in zip(timeline.rosters.flights, timeline.rosters.handed, strict=True):
            self._handed[timeline.interval_at(flight.at)].append(handed)
        known = best_ever = np.zeros(timeline.record.survey.motes, dtype=np.intp)
        self._listened_hours = np.zeros(len(known))
        for interval, start in enumerate(timeline.starts):
            self.known.append(known := self._after_events(interval, known))
            best_ever = np.maximum(best_ever, known)
            if (known[timeline.up[interval]] < timeline.rosters.number_at(start)).any():
                known = self._after_talking(interval, known, best_ever > known)

    def _note_lost_blocks(self, fault: FaultRow) -> None:
        timeline = self._timeline
        by_interval: dict[int, list[int]] = defaultdict(list)
        for mote in fault.motes:
            if boots := [boot.at for boot in timeline.faults_of(mote, BOOTS) if boot.until >= fault.at]:
                by_interval[timeline.interval_at(max(min(boots), fault.at))].append(mote)
        for interval, motes in by_interval.items():
            self._losses[interval].append(fault._replace(motes=motes))

    def roster_of(self, interval: int, part: Mask) -> int:
        return int(self.known[interval][part].max(initial=0))

    def is_sealed_in_a_split_brain(self, row: LedgerRow) -> bool:
        """Its round may end a little after the split brain does."""
        return any(
            at <= row.sealed_at <= until + _LEARNING_HOURS and motes[row.mote]
            for at, until, motes in self.split_brains
        )

    def _after_events(self, interval: int, known: Motes) -> Motes:
        for fault in self._losses.get(interval, ()):
            if fault.blocks:
                known = self._after_lost_blocks(fault, known)
                continue
            to = min(fault.to, fault.at)  # equal times may differ in the last bit, once turned into seconds
            then = bisect_left(self._timeline.starts, to) - 1
            known = known.copy()
            known[fault.motes] = self.known[then][fault.motes] if then >= 0 else 0
            self._listened_hours[fault.motes] = 0
        for handed in self._handed.get(interval, ()):
            known = np.maximum(known, handed)
        return known

    def _after_lost_blocks(self, fault: FaultRow, known: Motes) -> Motes:
        """A roster that came after the loss is on flash."""
        then = self._timeline.interval_at(fault.at)
        known_then = self.known[then] if then < len(self.known) else known
        forgets = self._timeline.record.mask(fault.motes) & (known <= known_then)
        self._listened_hours[forgets] = 0
        return np.where(forgets, 0, known)

    def _after_talking(self, interval: int, known: Motes, forgot: Mask) -> Motes:
        timeline = self._timeline
        start, end = timeline.starts[interval], timeline.end_of(interval)
        labels = timeline.labels(interval, timeline.up[interval])
        up = timeline.up[interval]
        best = np.zeros(len(known), dtype=np.intp)  # by part
        np.maximum.at(best, labels, known)
        for label in np.unique(labels[forgot & up]).tolist():
            part = up & (labels == label)
            if self._can_seal_unaware(part, int(best[label]), start):
                self.split_brains.append(SplitBrain(start, end, part))
        is_listening = up & (known < best[labels])
        self._listened_hours[is_listening] += end - start
        has_learnt = is_listening & (self._listened_hours >= _LEARNING_HOURS)
        self._listened_hours[has_learnt] = 0
        return np.where(has_learnt, best[labels], known)

    def _can_seal_unaware(self, part: Mask, number: int, at: float) -> bool:
        roster = self._versions[number].members
        size = int(roster.sum())
        survey = self._timeline.record.survey
        is_enough = (part & roster).sum() > max(size - survey.quorum, size // 2, survey.holders)
        return bool(is_enough) and self._versions[number].closed_at <= at
