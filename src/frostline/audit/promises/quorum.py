"""Promise 2: any quorum of surviving motes gives back every sealed reading of the window.

Rank finds the candidates and the public decoder has the last word: a breach is a real quorum whose real
decode lacks a reading. Every debt meets every shape and one greedy adversary; the weakest then meet
adversaries that restart and swap. The margin is the quorum less the largest blind set found.

With stripes, shapes are tried as they come, and the adversary may pick freely but for a stripe's quorum of
each stripe. A blind set's size is then its share of the stripe that it has least of.
"""

import math
import random
from collections import Counter
from typing import NamedTuple

import numpy as np

from frostline.audit.adversary import blind_set
from frostline.audit.haul import Debt, Haul
from frostline.audit.promises.base import Checker
from frostline.audit.record import Motes
from frostline.audit.shapes import Order, awkward
from frostline.audit.workers import share_out

_RANDOM_ORDERS = 8
_WEAKEST_DEBTS = 3  # and one more for every `_DEBTS_PER_WEAK_ONE`
_DEBTS_PER_WEAK_ONE = 40
_LEAST_SWAPS = 30
_MOTES_PER_SWAP = 15  # a larger basin has more places to try
_ROWS_WORTH_FORKING = 200_000


class _Blind(NamedTuple):
    debt: Debt
    motes: Motes


class Quorum(Checker):
    promise = "2"
    title = "Any quorum decodes"

    def examine(self, haul: Haul) -> None:
        quorum = self.record.survey.quorum
        if not self.record.survey.is_quorum(haul.counted):
            self.finding.notes.append(f"{haul.name}: only {len(haul.counted)} motes that count answered")
            return
        if not haul.debts:
            return
        attack = _Attack(haul, self.jobs)
        for figure, orders in (("random", slice(_RANDOM_ORDERS)), ("shape", slice(_RANDOM_ORDERS, None))):
            needed = attack.needed[:, orders].max(axis=0)
            label, motes = attack.orders[orders][needed.argmax()]
            self.finding.most(f"needed_{figure}", int(needed.max()))
            self._try(haul, label, motes[:quorum].tolist())
        blind = attack.strongest()
        self.finding.most("largest_blind_set", size := attack.size_of(blind.motes))
        self.finding.count("debts", len(haul.debts))
        self.finding.count("debts_searched_deeply", attack.deeply)
        others = sorted(set(haul.counted).difference(blind.motes.tolist()))
        haul.rng.shuffle(others)
        names = " and ".join(haul.batches[number].name for number in blind.debt.batches) or "no batch"
        label = f"the adversary's quorum ({size} motes are blind to {names})"
        self._try(haul, label, self._first_quorum([*blind.motes.tolist(), *others]))

    def _first_quorum(self, motes: list[int]) -> list[int]:
        survey, taken = self.record.survey, Counter[int]()

        def is_spare(mote: int) -> bool:
            taken[stripe := self.history.stripes[mote]] += 1
            return taken[stripe] > survey.stripe_quorum

        return sorted(motes, key=is_spare)[: survey.quorum]

    def _try(self, haul: Haul, label: str, motes: list[int]) -> None:
        trial = haul.decode(label, motes)
        missing = [
            f"{row.reading}, sealed at hour {row.sealed_at:.3f}"
            for row in haul.owed
            if row.reading not in trial.returned
        ]
        self.finding.breach(f"{trial.label}: sealed but not decoded", missing)
        self.finding.count("quorums_decoded", not missing)

    def conclude(self) -> None:
        figures, survey = self.finding.figures, self.record.survey
        if relapses := self.history.knowledge.relapses:
            unsafe = sum(row.sealed_at < math.inf for row in self.record.ledger) - len(
                self.history.safely_sealed
            )
            self.finding.notes.append(
                f"from hour {relapses[0].at:g}, motes that forgot or missed a roll call were enough to seal,"
                f" and cut off from all who knew better; safety is not owed for {unsafe:,} of their readings"
            )
        if figures:
            striped = f", {survey.stripe_quorum:,} in each of {survey.stripes} stripes" * (survey.stripes > 1)
            figures["margin"] = survey.stripe_quorum - figures["largest_blind_set"]
            self.finding.margin = (
                f"{figures['margin']:+,} motes: quorum {survey.quorum:,}{striped},"
                f" largest blind set {figures['largest_blind_set']:,};"
                f" random sets need {figures['needed_random']:,},"
                f" the worst shape {figures['needed_shape']:,}"
            )
            self.finding.notes.append(
                f"{figures['quorums_decoded']:,} quorums decoded; all {figures['debts']:,} sets of batches"
                " met every shape and a greedy adversary,"
                f" the weakest {figures['debts_searched_deeply']:,} a deep search"
            )


class _Attack:
    """`needed` is indexed by debt, then order."""

    def __init__(self, haul: Haul, jobs: int) -> None:
        self._haul = haul
        self._pool = pool = haul.history.mask(haul.counted)
        self._jobs = jobs if sum(len(batch.holders) for batch in haul.batches) > _ROWS_WORTH_FORKING else 1
        size = len(haul.counted)
        self.deeply = min(len(haul.debts), _WEAKEST_DEBTS + len(haul.debts) // _DEBTS_PER_WEAK_ONE)
        self.orders = [
            *(
                Order("a random quorum", np.array(haul.rng.sample(haul.counted, size)))
                for _ in range(_RANDOM_ORDERS)
            ),
            *(
                Order(label, motes[pool[motes]])
                for label, motes in awkward(haul.history, haul.flight.at, haul.rng)
            ),
        ]
        places = [haul.places(order.motes) for order in self.orders]
        numbers = sorted({number for debt in haul.debts for number in debt.batches})
        counts = share_out(
            lambda number: [haul.batches[number].needed(one, size) for one in places], numbers, self._jobs
        )
        by_batch = dict(zip(numbers, counts, strict=True))
        never = [size + 1] * len(places)
        self.needed = np.array(
            [np.min([never, *(by_batch[number] for number in debt.batches)], axis=0) for debt in haul.debts]
        )

    def size_of(self, motes: Motes) -> int:
        stripes = self._haul.history.stripes[motes]
        return int(np.bincount(stripes, minlength=self._haul.record.survey.stripes).min())

    def strongest(self) -> _Blind:
        debts = range(len(self._haul.debts))
        first = share_out(lambda debt: self._grow(debt, 0, None), debts, self._jobs)
        shaped = [self.orders[row.argmax()].motes[: row.max() - 1] for row in self.needed]
        best = [max(pair, key=self.size_of) for pair in zip(first, shaped, strict=True)]
        weakest = sorted(debts, key=lambda debt: -self.size_of(best[debt]))[: self.deeply]
        starts = [(debt, start) for debt in weakest for start in (first[debt], shaped[debt], None)]
        swaps = max(_LEAST_SWAPS, self.size_of(np.flatnonzero(self._pool)) // _MOTES_PER_SWAP)
        deep = share_out(lambda start: self._grow(start[0], swaps, start[1]), starts, self._jobs)
        found = [*enumerate(best), *((debt, motes) for (debt, _), motes in zip(starts, deep, strict=True))]
        blind = (self._without_a_source(*one) for one in found)
        return max(blind, key=lambda one: self.size_of(one.motes))

    def _grow(self, debt: int, swaps: int, start: Motes | None) -> Motes:
        """Blind to each of the debt's batches in turn, the most widely held first."""
        haul, blind = self._haul, self._pool
        rng = random.Random(f"{debt}/{swaps}")
        batches = [haul.batches[number] for number in haul.debts[debt].batches]
        for batch in sorted(batches, key=lambda batch: -len(batch.holders)):
            blind = blind_set(batch, blind, haul.record.positions_m, rng, swaps, start)
        return np.flatnonzero(blind)

    def _without_a_source(self, debt: int, motes: Motes) -> _Blind:
        """A source may hand over its own reading, so one of the debt's sources has to stay out."""
        owed = self._haul.debts[debt]
        if np.isin([row.mote for row in owed.readings], motes).all():
            motes = motes[motes != owed.readings[0].mote]
        return _Blind(owed, motes)
