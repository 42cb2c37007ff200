"""Who is a surviving mote: `behind` has to have a reason and an end, and `current` has to be earned.

A *setback* is any time outside the largest part, any boot, a corruption or a skew. Without one a mote is
current. After one it refills within 3 hours if it is alone in that, and is current again once the lost
hours have left the window. A mote that booted is not current while it lacks what was sealed in those hours.

One limit is allowed for. A mote whose own clock jumped cannot date a boot or a loss, since a set-back while
it was down, followed by creep, looks the same as a set-back alone. It must date it at the drone's next visit.
"""

import math
from functools import cache, cached_property
from typing import NamedTuple

import numpy as np

from frostline.audit.clocks import Clocks
from frostline.audit.haul import Haul
from frostline.audit.history import BOOTS
from frostline.audit.promises.base import Checker
from frostline.audit.record import Mask
from frostline.formats.answer import BatchState

_REFILL_HOURS = 3
_SOUND_CLOCK_HOURS = 0.5 / 60  # a clock that is out by no more still dates the past


class _Setback(NamedTuple):
    """What was sealed from `lost_from` to `until` may be missing from the mote."""

    kind: str
    at: float
    until: float
    lost_from: float


class CatchingUp(Checker):
    promise = "+"
    title = "Stale motes catch up"

    @cached_property
    def _setbacks(self) -> list[list[_Setback]]:
        history = self.history
        setbacks = [
            [_Setback("silence", start, end, start) for start, end in history.stretches(~joined)]
            for joined in history.joined.T
        ]
        for kind, at, until, to, _, motes, *_ in self.record.faults:
            if kind in (*BOOTS, "corrupt", "skew"):
                lost_from = {"wipe": 0.0, "corrupt": 0.0, "rollback": to}.get(kind, at)
                for mote in motes:
                    setbacks[mote].append(_Setback(kind, at, until if kind in BOOTS else at, lost_from))
        return setbacks

    @cached_property
    def _clocks(self) -> Clocks:
        return Clocks(self.history)

    def _setbacks_by(self, mote: int, at: float) -> list[_Setback]:
        return [setback for setback in self._setbacks[mote] if setback.at <= at]

    def examine(self, haul: Haul) -> None:
        self.finding.count("answers", len(haul.flight.current))
        self._check_reasons(haul)
        self._check_refills(haul)

    def conclude(self) -> None:
        figures = self.finding.figures
        if figures.get("answers"):
            self.finding.margin = (
                f"{figures['behind']:,} of {figures['answers']:,} answers behind, at most"
                f" {figures.get('longest_behind_hours', 0):.1f} hours after a setback;"
                f" {figures.get('refills', 0):,} lone refills checked"
            )

    def _check_reasons(self, haul: Haul) -> None:
        history, at = self.history, haul.flight.at
        behind = [mote for mote, current in haul.flight.current.items() if not current]
        self.finding.count("behind", len(behind))
        groundless, lingering = [], []
        off_until, first_hour = history.rosters.off_until(at), math.floor(haul.window_start)
        for mote in behind:
            written_off = [float(off_until[mote])] * bool(off_until[mote] > -math.inf)
            setbacks = self._setbacks_by(mote, haul.drone_at + self.record.lag_hours)
            ends = written_off + [setback.until for setback in setbacks]
            if not ends:
                groundless.append(f"mote {mote}")
            elif (end := max(ends)) < at:
                self.finding.most("longest_behind_hours", at - end)
                if first_hour <= end:
                    continue
                losses = [setback.until for setback in setbacks if setback.kind in (*BOOTS, "corrupt")]
                if any(self._is_undated(mote, loss, first_hour, at) for loss in written_off + losses):
                    self.finding.count("behind_for_a_loss_that_its_clock_cannot_date")
                else:
                    lingering.append(f"mote {mote}, set back until hour {end:.3f}")
        self.finding.breach(f"{haul.name}: behind though nothing befell it", groundless)
        self.finding.breach(f"{haul.name}: behind after the lost hours left the window", lingering)

    def _is_undated(self, mote: int, loss: float, first_hour: int, at: float) -> bool:
        """Whether the mote's clock was wrong at the first visit after the loss, and that is in the window."""
        visit = min(self._clocks.next_setting(mote, loss), at)
        return first_hour <= visit and sum(self._clocks.error(mote, visit)) > _SOUND_CLOCK_HOURS

    def _check_refills(self, haul: Haul) -> None:
        history, at, current = self.history, haul.flight.at, haul.flight.current
        spell = history.spell(at)
        graph = history.graph(spell, history.up[spell])
        if self.record.survey.stripes > 1:  # a neighbour may fetch from its own
            graph = graph + graph @ graph
        holding = np.zeros((len(haul.debts), self.record.survey.deployed), dtype=np.bool_)
        for place, debt in enumerate(haul.debts):
            for number in debt.batches:
                holding[place, haul.batches[number].holders] = True
        owing = self._owing(haul)
        sealed_at = np.array([min(row.sealed_at for row in debt.readings) for debt in haul.debts])

        @cache
        def sealed_during(setback: _Setback) -> Mask:
            return (setback.lost_from <= sealed_at) & (sealed_at <= setback.until)

        # By mote, when its last setback ended.
        recovering = [
            max((setback.until for setback in self._setbacks_by(mote, at)), default=-math.inf)
            for mote in range(self.record.survey.deployed)
        ]
        unearned, unfilled = [], []
        for mote in current:
            if not (setbacks := self._setbacks_by(mote, at)):
                continue
            near = [
                one
                for one in graph.indices[graph.indptr[mote] : graph.indptr[mote + 1]].tolist()
                if one != mote
            ]
            neighbours = [one for one in near if history.stripes[one] == history.stripes[mote]]
            givers = [neighbour for neighbour in neighbours if current.get(neighbour)]
            is_at_hand = 2 * holding[:, givers].sum(axis=1) > len(neighbours)
            lacking = owing[:, mote] & ~holding[:, mote] & is_at_hand
            is_due = bool(givers) and _is_due(setbacks, [recovering[one] for one in near], at)
            self.finding.count("refills", is_due)
            for setback in setbacks if lacking.any() else ():
                if not (lost := int((lacking & sealed_during(setback)).sum())):
                    continue
                case = f"mote {mote} lacks {lost} batches since its {setback.kind} of hour {setback.at:.3f}"
                if current[mote] and setback.kind in BOOTS and not self._was_corrupted(mote, setback, at):
                    unearned.append(case)
                elif is_due and (not current[mote] or setback.kind == "corrupt"):
                    unfilled.append(case)
        self.finding.breach(f"{haul.name}: current after a boot without having caught up", unearned)
        self.finding.breach(f"{haul.name}: alone, yet not refilled within {_REFILL_HOURS} hours", unfilled)

    def _owing(self, haul: Haul) -> Mask:
        """By debt, then mote. A stripe need not copy a failed batch whose readings sealed in another.

        Outcomes are the motes' own word, so that other batch must also be on some mote of every quorum of
        its stripe.
        """
        stripes, survey = self.history.stripes, self.record.survey
        counted = self.history.mask(haul.counted)

        @cache
        def is_saved(number: int) -> bool:
            batch = haul.batches[number]
            without = counted & (stripes == stripes[batch.holders[0]])
            without[batch.holders] = False
            return batch.state == BatchState.SEALED and int(without.sum()) < survey.stripe_quorum

        owing = np.ones((len(haul.debts), survey.deployed), dtype=np.bool_)
        for place, debt in enumerate(haul.debts):
            if any(map(is_saved, debt.batches)):
                batches = (haul.batches[number] for number in debt.batches)
                holders = [batch.holders for batch in batches if batch.state != BatchState.UNSEALED]
                owing[place] = np.isin(stripes, stripes[np.concatenate(holders)])
        return owing

    def _was_corrupted(self, mote: int, since: _Setback, by: float) -> bool:
        return any(fault.at >= since.until for fault in self.history.faults_of(mote, ["corrupt"], by))


def _is_due(setbacks: list[_Setback], neighbours_until: list[float], at: float) -> bool:
    """Whether the mote has had its 3 hours, among neighbours that were not recovering themselves."""
    last = max(setbacks, key=lambda setback: setback.until)
    return last.until + _REFILL_HOURS <= at and max(neighbours_until) + _REFILL_HOURS < last.at
