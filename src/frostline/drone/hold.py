"""What a flight has aboard, what it still lacks, and what may therefore be said of each hour.

The verdicts are the decoder's own (`verdicts.py`), on fewer bytes. The decoder sees every codeword of every
mote. Here a mote's catalogue stands in for its codewords of batches that are rebuilt, where they could add
nothing. So a mote counts towards the quorum once the drone has its catalogue and, of each batch of the
window that is neither rebuilt nor of known outcome, its codeword.
"""

import random
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from frostline.drone.archive import Archive
from frostline.drone.decode import Recovered
from frostline.drone.rebuild import Claim
from frostline.drone.unfinished import Solved, Unfinished
from frostline.drone.verdicts import WITNESSES_OF_A_SEAL, Verdict, is_in_window, judge_hours
from frostline.formats.answer import BatchState, Flight
from frostline.formats.batch import BatchName
from frostline.formats.frames import batches_in
from frostline.formats.reading import describe_reading, is_authentic, source_of
from frostline.formats.survey import Survey
from frostline.formats.visit import Line

_FAILED_SEARCHES_PER_VISIT = 2  # one success names the liar, and so mends the other batches for nothing


@dataclass(slots=True)
class Word:
    """What this flight's motes say of a batch."""

    claims: dict[int, Claim] = field(default_factory=dict)  # by mote
    tally: Counter[BatchState] = field(default_factory=Counter)  # of current motes
    sealed_by: int = 0
    owing: set[int] = field(default_factory=set)  # hold a codeword that this flight has not seen

    @property
    def has_outcome(self) -> bool:
        sealed, unsealed = self.tally[BatchState.SEALED], self.tally[BatchState.UNSEALED]
        return (sealed or unsealed) >= WITNESSES_OF_A_SEAL


class Hold:
    """`take_…`, `solve` and `tidy` write to the archive, so call them inside `Archive.saving`."""

    def __init__(self, survey: Survey, width: int, archive: Archive, flight: Flight, rng: random.Random):
        self.unfinished: dict[BatchName, Unfinished] = {}
        self.words: dict[BatchName, Word] = defaultdict(Word)
        self.suspects: set[int] = set()
        self.heard: dict[int, Claim] = {}  # those whose catalogue is in
        self.current: set[int] = set()  # of them
        self.width = width
        self._survey, self._archive, self._flight, self._rng = survey, archive, flight, rng
        self._rebuilt = archive.batches()
        self._awaiting_seal: set[BatchName] = set()  # rebuilt, or spoken of, since the last `tidy`
        self._done: Counter[tuple[int, ...]] = Counter()  # by round: the batches rebuilt and sealed
        self._rebuilt_in: Counter[int] = Counter()  # by hour
        for name, sealed in self._rebuilt.items():
            self._done[_round_of(name)] |= sealed << name.number
            self._rebuilt_in.update(name.hours())

    def hear(self, mote: int, current: bool, catalogue: Iterable[Line]) -> list[list[Unfinished]]:
        """Take a mote's word. Returns the batches that it could help with, round by round."""
        claims = [Claim(mote, self._flight, current, state) for state in BatchState]
        self.heard[mote] = claims[BatchState.OPEN]
        (self.current.add if current else self.current.discard)(mote)
        rounds = []
        for line in catalogue:
            if held := line.held & ~self._done[line[:3]]:
                names = [line.name_of(number) for number in batches_in(held)]
                for name in names:
                    self._note(name, claims[line.state_of(name.number)])
                rounds.append([self.unfinished[name] for name in names if name in self.unfinished])
        return rounds

    def take_codeword(self, batch: Unfinished, mote: int, row: bytes) -> bool:
        """Whether it added rank."""
        if len(row) <= self.width or batch.name not in self.unfinished:
            return False
        self._archive.add_codeword(batch.name, mote, row)
        self.words[batch.name].owing.discard(mote)
        return batch.add(mote, row)

    def take_own(self, mote: int, readings: Iterable[bytes]) -> None:
        own = (raw for raw in readings if source_of(raw) == mote and is_authentic(self._survey, raw))
        self._archive.add_readings(_recovered(own, ""))

    def solve(self, batches: Iterable[Unfinished]) -> None:
        for batch in batches:
            if batch.name in self.unfinished and (solved := batch.solve()):
                self._finish(batch, solved)

    def tidy(self, at_any_cost: bool = False) -> None:
        """After a visit: see to the batches that are spoilt, and seal what now has its witnesses."""
        self._search(at_any_cost)
        for name in self._awaiting_seal:
            if self.words[name].sealed_by >= WITNESSES_OF_A_SEAL:
                self._archive.seal_batch(name)
                self._done[_round_of(name)] |= 1 << name.number
                del self.words[name]
        self._awaiting_seal.clear()

    def verdicts(self) -> dict[int, Verdict]:
        missed = (self.words[batch.name] for batch in self.missed())
        owing = set[int]().union(*(word.owing for word in missed if not word.has_outcome))
        answered = (c._replace(current=False) if c.mote in owing else c for c in self.heard.values())
        failed = {name: set(self.words[name].claims.values()) for name in self.unfinished}
        return judge_hours(self._survey.is_quorum, answered, failed)

    def is_sure(self) -> bool:
        if not self._survey.is_quorum(self.current):
            return False
        if any(self.words[batch.name].has_outcome for batch in self.missed()):  # the usual case, quickly
            return False
        return set(self.verdicts().values()) == {"complete"}

    def missed(self) -> list[Unfinished]:
        """The batches that stand between this flight and `complete`."""
        return [
            batch
            for name, batch in self.unfinished.items()
            if is_in_window(name, self._flight.at_s)
            and (self.words[name].tally[BatchState.SEALED] or not self.words[name].has_outcome)
        ]

    def ranks(self) -> dict[int, tuple[int, int]]:
        """By hour: the rank in hand and the rank in all, of the known batches that may hold its readings."""
        known, missing = self._rebuilt_in.copy(), Counter[int]()
        for name, batch in self.unfinished.items():
            for hour in name.hours():
                known[hour] += 1
                missing[hour] += batch.missing_rank
        return {
            hour: (count * self.width - missing[hour], count * self.width) for hour, count in known.items()
        }

    def _search(self, at_any_cost: bool) -> None:
        failures = 0
        for batch in list(self.unfinished.values()):
            if at_any_cost or (failures < _FAILED_SEARCHES_PER_VISIT and batch.is_worth_a_search()):
                if solved := batch.search(self._rng):
                    self._finish(batch, solved)
                failures += not solved
            if self.suspects:  # without their rows it may now be whole
                self.solve([batch])

    def _note(self, name: BatchName, claim: Claim) -> None:
        word = self.words[name]
        if claim.mote not in word.claims:
            word.claims[claim.mote] = claim
            word.owing.add(claim.mote)
            word.tally[claim.state] += claim.current
            word.sealed_by += claim.state is BatchState.SEALED
        if name in self._rebuilt:
            self._awaiting_seal.add(name)
        elif name not in self.unfinished:
            batch = Unfinished(name, self.width, self._survey, self.suspects)
            self.unfinished[name] = batch
            for mote, row in self._archive.codewords(name):
                batch.add(mote, row)

    def _finish(self, batch: Unfinished, solved: Solved) -> None:
        name = batch.name
        del self.unfinished[name]
        self._archive.add_batch(name, _recovered(solved.readings, str(name)))
        self._rebuilt[name] = False
        self._rebuilt_in.update(name.hours())
        self._awaiting_seal.add(name)
        if liars := solved.polluters - self.suspects:
            self.suspects |= liars
            for other in self.unfinished.values():
                if not liars.isdisjoint(other.givers):
                    other.drop_suspects()


def _recovered(readings: Iterable[bytes], batch: str) -> list[Recovered]:
    return [Recovered(*describe_reading(raw), "pending", batch) for raw in readings]


def _round_of(name: BatchName) -> tuple[int, int, int]:
    """As a `Line` begins."""
    return name.start_tick, name.nonce, name.reach_hours
