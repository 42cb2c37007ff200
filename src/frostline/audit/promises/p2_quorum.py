"""Promise 2: any quorum of surviving motes gives back every sealed reading of the window.

Rank finds the candidates and the public decoder has the last word: a breach is a real quorum whose real
decode lacks a reading. Every group meets every shape and one greedy adversary; the weakest then meet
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
from frostline.audit.evidence import DecodeAttempt, DueReadings, FlightEvidence
from frostline.audit.history import History
from frostline.audit.promises.base import Checker
from frostline.audit.promises.eviction_order import EvictionOrder
from frostline.audit.record import Motes
from frostline.audit.share_matrix import ShareMatrix
from frostline.audit.subsets import MoteOrder, awkward
from frostline.audit.workers import share_out

_RANDOM_ORDERS = 8
_WEAKEST_GROUPS = 3  # and one more for every `_GROUPS_PER_WEAK_ONE`
_GROUPS_PER_WEAK_ONE = 40
_SWAPS_MIN = 30
_MOTES_PER_SWAP = 15  # a larger basin has more places to try
_ROWS_WORTH_FORKING = 200_000


class _Blind(NamedTuple):
    """Motes that together cannot decode these readings."""

    group: DueReadings
    motes: Motes


class QuorumDecoding(Checker):
    """Looks for a quorum that cannot decode, and runs the decoder on the worst that it finds."""

    promise = "2"
    title = "Any quorum decodes"

    def __init__(self, history: History, jobs: int) -> None:
        super().__init__(history, jobs)
        self._evictions = EvictionOrder(history)

    def examine(self, evidence: FlightEvidence) -> None:
        self.finding.breach(f"{evidence.name}: erased out of order", self._evictions.flaws(evidence))
        quorum = self.record.survey.quorum
        if not self.record.survey.is_quorum(evidence.counted):
            self.finding.notes.append(
                f"{evidence.name}: only {len(evidence.counted)} motes that count answered"
            )
            return
        if not evidence.groups:
            return
        attack = _Attack(evidence, self.jobs)
        quorums = []
        for figure, orders in (("random", slice(_RANDOM_ORDERS)), ("shape", slice(_RANDOM_ORDERS, None))):
            needed = attack.needed[:, orders].max(axis=0)
            label, motes = attack.orders[orders][needed.argmax()]
            self.finding.most(f"needed_{figure}", int(needed.max()))
            quorums.append(evidence.begin_decode(label, motes[:quorum].tolist()))
        blind = attack.strongest()
        self.finding.most("largest_blind_set", size := attack.size_of(blind.motes))
        self.finding.count("groups", len(attack.groups))
        self.finding.count("groups_searched_deeply", attack.deeply)
        others = sorted(set(evidence.counted).difference(blind.motes.tolist()))
        evidence.rng.shuffle(others)
        names = " and ".join(evidence.batches[number].name for number in blind.group.batches) or "no batch"
        label = f"the adversary's quorum ({size} motes are blind to {names})"
        quorums.append(evidence.begin_decode(label, self._first_quorum([*blind.motes.tolist(), *others])))
        for attempt in quorums:
            self._judge(evidence, attempt())

    def _first_quorum(self, motes: list[int]) -> list[int]:
        survey = self.record.survey
        taken = Counter[int]()

        def is_spare(mote: int) -> bool:
            taken[stripe := self.history.stripes[mote]] += 1
            return taken[stripe] > survey.stripe_quorum

        return sorted(motes, key=is_spare)[: survey.quorum]

    def _judge(self, evidence: FlightEvidence, attempt: DecodeAttempt) -> None:
        missing = [
            f"{row.reading}, sealed at hour {row.sealed_at:.3f}"
            for row in evidence.owed
            if row.reading not in attempt.returned
        ]
        self.finding.breach(f"{attempt.label}: sealed but not decoded", missing)
        self.finding.count("quorums_decoded", not missing)

    def conclude(self) -> None:
        figures = self.finding.figures
        survey = self.record.survey
        if split_brains := self.history.knowledge.split_brains:
            sealed = sum(row.sealed_at < math.inf for row in self.record.ledger)
            unsafe = sealed - len(self.history.safely_sealed)
            self.finding.notes.append(
                f"from hour {split_brains[0].at:g},"
                " motes that forgot or missed a roll call were enough to seal,"
                f" and cut off from all who knew better; safety is not owed for {unsafe:,} of their readings"
            )
        if judged := self._evictions.judged:
            self.finding.notes.append(f"{judged:,} erased codewords were held to the order of their seals")
        if figures:
            striped = (
                f", {survey.stripe_quorum:,} in each of {survey.stripes} stripes"
                if survey.stripes > 1
                else ""
            )
            figures["margin"] = survey.stripe_quorum - figures["largest_blind_set"]
            self.finding.margin = (
                f"{figures['margin']:+,} motes: quorum {survey.quorum:,}{striped},"
                f" largest blind set {figures['largest_blind_set']:,};"
                f" random sets need {figures['needed_random']:,},"
                f" the worst shape {figures['needed_shape']:,}"
            )
            self.finding.notes.append(
                f"{figures['quorums_decoded']:,} quorums decoded; all {figures['groups']:,} sets of batches"
                " met every shape and a greedy adversary,"
                f" the weakest {figures['groups_searched_deeply']:,} a deep search"
            )


def _kind_of(evidence: FlightEvidence, group: DueReadings) -> tuple[object, ...]:
    """Groups are of one kind if their batches have the same coefficients, as in one page of thin shares."""
    batches = ((number, evidence.batches[number]) for number in group.batches)
    return tuple(batch.sums if isinstance(batch, ShareMatrix) else number for number, batch in batches)


def _one_of_each_kind(evidence: FlightEvidence) -> list[DueReadings]:
    kinds: dict[tuple[object, ...], DueReadings] = {}
    for group in evidence.groups:
        if len(group.readings) > len(kinds.setdefault(kind := _kind_of(evidence, group), group).readings):
            kinds[kind] = group  # the likelier to have a source that the adversary can do without
    return list(kinds.values())


class _Attack:
    """`needed` is indexed by group, then order."""

    def __init__(self, evidence: FlightEvidence, jobs: int) -> None:
        self._evidence = evidence
        self.size_of = evidence.history.least_in_a_stripe
        self._pool = pool = evidence.record.mask(evidence.counted)
        self.groups = _one_of_each_kind(evidence)
        self._jobs = (
            jobs if sum(len(batch.holders) for batch in evidence.batches) > _ROWS_WORTH_FORKING else 1
        )
        size = len(evidence.counted)
        self.deeply = min(len(self.groups), _WEAKEST_GROUPS + len(self.groups) // _GROUPS_PER_WEAK_ONE)
        self.orders = [
            *(
                MoteOrder("a random quorum", np.array(evidence.rng.sample(evidence.counted, size)))
                for _ in range(_RANDOM_ORDERS)
            ),
            *(
                MoteOrder(label, motes[pool[motes]])
                for label, motes in awkward(evidence.history, evidence.flight.at, evidence.rng)
            ),
        ]
        places = [evidence.places(order.motes) for order in self.orders]
        numbers = sorted({number for group in self.groups for number in group.batches})
        counts = share_out(
            lambda number: [evidence.batches[number].needed(one, size) for one in places], numbers, self._jobs
        )
        by_batch = dict(zip(numbers, counts, strict=True))
        never = [size + 1] * len(places)
        self.needed = np.array(
            [
                np.min([never, *(by_batch[number] for number in group.batches)], axis=0)
                for group in self.groups
            ]
        )

    def strongest(self) -> _Blind:
        groups = range(len(self.groups))
        first = share_out(lambda group: self._grow(group, 0, None), groups, self._jobs)
        shaped = [self.orders[row.argmax()].motes[: row.max() - 1] for row in self.needed]
        best = [max(pair, key=self.size_of) for pair in zip(first, shaped, strict=True)]
        weakest = sorted(groups, key=lambda group: -self.size_of(best[group]))[: self.deeply]
        starts = [(group, start) for group in weakest for start in (first[group], shaped[group], None)]
        swaps = max(_SWAPS_MIN, self.size_of(np.flatnonzero(self._pool)) // _MOTES_PER_SWAP)
        deep = share_out(lambda start: self._grow(start[0], swaps, start[1]), starts, self._jobs)
        found = [*enumerate(best), *((group, motes) for (group, _), motes in zip(starts, deep, strict=True))]
        blind = (self._without_a_source(*one) for one in found)
        return max(blind, key=lambda one: self.size_of(one.motes))

    def _grow(self, group: int, swaps: int, start: Motes | None) -> Motes:
        """Blind to each of the group's batches in turn, the most widely held first."""
        evidence = self._evidence
        blind = self._pool
        rng = random.Random(f"{group}/{swaps}")
        batches = [evidence.batches[number] for number in self.groups[group].batches]
        for batch in sorted(batches, key=lambda batch: -len(batch.holders)):
            blind = blind_set(batch, blind, evidence.record.positions_m, rng, swaps, start)
        return np.flatnonzero(blind)

    def _without_a_source(self, group: int, motes: Motes) -> _Blind:
        """A source may hand over its own reading, so one of the group's sources has to stay out."""
        owed = self.groups[group]
        if np.isin([row.mote for row in owed.readings], motes).all():
            motes = motes[motes != owed.readings[0].mote]
        return _Blind(owed, motes)
