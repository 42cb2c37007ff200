"""Checking the labels `current` and `behind` that flights give to motes, and that motes refill their gaps.

- A mote may be `behind` only after a *disruption*: a boot, damage to its flash, a jump of its clock, or time
  cut off from the largest part of the mesh.
- After one, it must copy what it missed from its neighbours (*refill*) within 3 hours, if they had no
  disruption too.
- A mote that has booted is not `current` while it lacks what sealed in the hours that it lost.
- It must be `current` again one window after the drone's first visit since the loss, or since a round that it
  has erased for room. A mote's own clock never dates a loss.

A *batch* is a group of a page's readings that are coded together.
"""

import math
from functools import cache, cached_property
from typing import NamedTuple

import numpy as np

from frostline.audit.evidence import FlightEvidence
from frostline.audit.promises.base import Checker
from frostline.audit.record import BOOTS, DATA_LOSSES, Mask
from frostline.audit.rosters import RosterHistory
from frostline.formats.answer import BatchState

_LOSSES = {*BOOTS, *DATA_LOSSES}
_REFILL_HOURS = 3
_REFILLED_HOURS = 48  # the newest, of a longer window
_FULL = 0.85  # of the flash


class _Disruption(NamedTuple):
    """A fault or silence of one mote, after which it may lack what sealed from hour `lost_from` to hour
    `until`.
    """

    kind: str
    at: float
    until: float
    lost_from: float


class CatchingUp(Checker):
    """Checks that every mote called `behind` had a reason and recovers in time, and that none is wrongly
    `current`.
    """

    promise = "+"
    title = "Stale motes catch up"

    @cached_property
    def _disruptions(self) -> list[list[_Disruption]]:
        history = self.history
        disruptions = [
            [_Disruption("silence", start, end, start) for start, end in history.stretches(~joined)]
            for joined in history.joined.T
        ]
        for fault in self.record.faults:
            if fault.kind in (*_LOSSES, "skew"):
                lost_from = {"rollback": fault.to, "wipe": 0, "corrupt": 0}.get(fault.kind, fault.at)
                for mote in fault.motes:
                    disruptions[mote].append(_Disruption(fault.kind, fault.at, fault.end, lost_from))
        return disruptions

    @cached_property
    def _stored_rosters(self) -> RosterHistory:
        """The history of the rosters, in which a mote has a new roster only if its flash could store it.

        A mote whose flash could not may go on sealing under the old roster.
        """
        return RosterHistory(self.record, needs_writes=True)

    def _disruptions_by(self, mote: int, at: float) -> list[_Disruption]:
        return [disruption for disruption in self._disruptions[mote] if disruption.at <= at]

    def examine(self, evidence: FlightEvidence) -> None:
        self.finding.count("answers", len(evidence.flight.current))
        self._check_reasons(evidence)
        self._check_refills(evidence)

    def conclude(self) -> None:
        figures = self.finding.figures
        if figures.get("answers"):
            self.finding.margin = (
                f"{figures['behind']:,} of {figures['answers']:,} answers behind, at most"
                f" {figures.get('longest_behind_hours', 0):.1f} hours after a disruption;"
                f" {figures.get('refills', 0):,} lone refills checked"
            )

    def _check_reasons(self, evidence: FlightEvidence) -> None:
        at = evidence.flight.at
        behind = [mote for mote, current in evidence.flight.current.items() if not current]
        self.finding.count("behind", len(behind))
        groundless = []
        lingering = []
        off_until = self._stored_rosters.off_until(at)
        first_hour = math.floor(evidence.window_start)
        for mote in behind:
            written_off = [float(off_until[mote])] if off_until[mote] > -math.inf else []
            disruptions = self._disruptions_by(mote, evidence.drone_at + self.record.lag_hours)
            end = max(written_off + [disruption.until for disruption in disruptions], default=-math.inf)
            if -math.inf < end < at:
                self.finding.most("longest_behind_hours", at - end)
            losses = written_off + [one.until for one in disruptions if one.kind in _LOSSES]
            if first_hour <= max([end, *(self._date_of(mote, loss, at) for loss in losses)]):
                continue
            if first_hour <= self._date_of(mote, self._erased_until(evidence, mote), at):
                self.finding.count("behind_for_an_erasure")
            elif end == -math.inf:
                groundless.append(f"mote {mote}")
            else:
                lingering.append(f"mote {mote}, set back until hour {end:.3f}")
        self.finding.breach(f"{evidence.name}: behind though nothing befell it", groundless)
        self.finding.breach(f"{evidence.name}: behind after the lost hours left the window", lingering)

    def _date_of(self, mote: int, loss: float, at: float) -> float:
        """The hour of the drone's first visit to the mote after `loss`, which may be the visit at `at`."""
        if loss == -math.inf:
            return loss
        return min(self.history.clocks.next_setting(mote, loss), at) + self.record.lag_hours

    def _erased_until(self, evidence: FlightEvidence, mote: int) -> float:
        """The hour up to which a full mote has erased pages to make room, or -inf if it shows no such
        erasure.

        It is the hour at which the oldest batch that the mote still holds was stored.
        """
        held = [number for number, batch in enumerate(evidence.batches) if mote in batch.holders]
        is_full = self._full_from.get(mote, math.inf) <= evidence.flight.at
        if not is_full:
            return -math.inf
        seals = evidence.first_seals
        oldest = min((seals[number] for number in held if number in seals), default=-math.inf)
        return oldest if any(row.stored_by < oldest for row in evidence.stored) else -math.inf

    @cached_property
    def _full_from(self) -> dict[int, int]:
        """The first hour in which each mote's flash was full."""
        latest_first = sorted(self.record.radio, key=lambda row: -row.hour)
        full_bytes = _FULL * self.record.survey.flash_bytes
        return {row.mote: row.hour for row in latest_first if row.flash_bytes > full_bytes}

    def _check_refills(self, evidence: FlightEvidence) -> None:
        history = self.history
        at = evidence.flight.at
        current = evidence.flight.current
        interval = history.interval_at(at)
        graph = history.graph(interval, history.up[interval])
        if self.record.survey.stripes > 1:  # a neighbour may fetch from its own
            graph = graph + graph @ graph
        holding = np.zeros((len(evidence.groups), self.record.survey.motes), dtype=np.bool_)
        copied = holding.copy()  # a copy of a thin share refills a mote, but never makes it current
        for place, group in enumerate(evidence.groups):
            for number in group.batches:
                holding[place, evidence.batches[number].holders] = True
                copied[place, evidence.copiers.get(number, [])] = True
        owing = self._owing(evidence)
        sealed_at = np.array([min(row.sealed_at for row in group.readings) for group in evidence.groups])

        @cache
        def sealed_during(disruption: _Disruption) -> Mask:
            return (disruption.lost_from <= sealed_at) & (sealed_at <= disruption.until)

        # By mote, when its last disruption ended.
        recovering = [
            max((disruption.until for disruption in self._disruptions_by(mote, at)), default=-math.inf)
            for mote in range(self.record.survey.motes)
        ]
        # A mote that came late to a key offers its neighbours nothing from before then.
        was_late = history.keys.late_at(at) >= evidence.window_start - 1
        owed_from = at - _REFILLED_HOURS
        unearned = []
        unfilled = []
        for mote in current:
            if not (disruptions := self._disruptions_by(mote, at)):
                continue
            near = [
                one
                for one in graph.indices[graph.indptr[mote] : graph.indptr[mote + 1]].tolist()
                if one != mote
            ]
            neighbours = [one for one in near if history.stripes[one] == history.stripes[mote]]
            givers = [one for one in neighbours if current.get(one) and not was_late[one]]
            is_at_hand = 2 * holding[:, givers].sum(axis=1) > len(neighbours)
            lacking = owing[:, mote] & ~holding[:, mote] & is_at_hand
            is_due = bool(givers) and _is_due(disruptions, [recovering[one] for one in near], at)
            self.finding.count("refills", is_due)
            for one in disruptions if lacking.any() else ():
                if not (lost := int((lacking & sealed_during(one)).sum())):
                    continue
                case = f"mote {mote} lacks {lost} batches since its {one.kind} of hour {one.at:.3f}"
                if current[mote] and one.kind in BOOTS and not self._was_corrupted(mote, one, at):
                    unearned.append(case)
                elif is_due and (not current[mote] or one.kind == "corrupt"):
                    is_unfilled = lacking & sealed_during(one) & ~copied[:, mote]
                    unfilled += [case] * bool((is_unfilled & (sealed_at >= owed_from)).any())
        self.finding.breach(f"{evidence.name}: current after a boot without having caught up", unearned)
        self.finding.breach(
            f"{evidence.name}: alone, yet not refilled within {_REFILL_HOURS} hours", unfilled
        )

    def _owing(self, evidence: FlightEvidence) -> Mask:
        """Which motes must copy each group of readings when they refill, as a mask by group and then mote.

        A very large survey is divided into *stripes* of motes, which store different pages. A stripe need not
        copy an unsealed batch if its readings sealed in another stripe, and every quorum of that stripe has a
        share of them.
        """
        stripes = self.history.stripes
        survey = self.record.survey
        counted = self.record.mask(evidence.counted)

        @cache
        def is_saved(number: int) -> bool:
            batch = evidence.batches[number]
            without = counted & (stripes == stripes[batch.holders[0]])
            without[batch.holders] = False
            return batch.state == BatchState.SEALED and int(without.sum()) < survey.stripe_quorum

        owing = np.ones((len(evidence.groups), survey.motes), dtype=np.bool_)
        for place, group in enumerate(evidence.groups):
            if any(map(is_saved, group.batches)):
                batches = (evidence.batches[number] for number in group.batches)
                holders = [batch.holders for batch in batches if batch.state != BatchState.UNSEALED]
                owing[place] = np.isin(stripes, stripes[np.concatenate(holders)])
        return owing

    def _was_corrupted(self, mote: int, since: _Disruption, by: float) -> bool:
        return any(fault.at >= since.until for fault in self.history.faults_of(mote, ["corrupt"], by))


def _is_due(disruptions: list[_Disruption], neighbours_until: list[float], at: float) -> bool:
    """Whether the mote must have refilled by hour `at`: it has had 3 hours, with no neighbour
    recovering too.
    """
    last = max(disruptions, key=lambda disruption: disruption.until)
    return last.until + _REFILL_HOURS <= at and max(neighbours_until) + _REFILL_HOURS < last.at
