"""Decoding during a flight: what it has, what it lacks, and how far back it covers (`coverage.py`).

`decode.py` sees every codeword of every mote. Here a mote's index stands in for its codewords of batches that
are rebuilt or known not to have sealed, since those could add no sealed reading. So a mote *counts* once its
visit has ended and its codeword of every other batch has been fetched. No batch is left out of that for its
age, so no wrong time in its name can make a flight stop too soon.
"""

import random
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple

from frostline.drone.archive import Archive, MissingBatch
from frostline.drone.coverage import Cover, best_cover, certain_horizon_s, date_of, quorum_horizon_s
from frostline.drone.decode import Recovered
from frostline.drone.partial_batch import PartialBatch, Solved
from frostline.drone.rebuild import MoteReport
from frostline.drone.verdicts import (
    WITNESSES_OF_A_SEAL,
    hours_affected,
    hours_in_window,
    may_be_sealed,
    was_sealed,
    window_start_s,
)
from frostline.drone.visit_client import VisitClient
from frostline.formats.answer import BatchState, FlightId, SourceReading
from frostline.formats.batch import BatchName
from frostline.formats.frames import RoundName, batches_in
from frostline.formats.reading import TICK_S, describe_reading, is_authentic, source_of
from frostline.formats.survey import HOUR_S, Survey
from frostline.formats.visit import IndexEntry

_FAILED_SEARCHES_PER_VISIT = 2  # one success names the polluter, and so mends the other batches for nothing
_STRAGGLERS_SHARE = 1 / 8  # of the motes met: how many more a flight will visit to do without stragglers
_ROUND_ENDS_WITHIN_S = 3 * HOUR_S  # a round that began longer before the take-off had sealed by then


@dataclass(slots=True)
class BatchReports:
    """What this flight's motes say of a batch."""

    by_mote: dict[int, MoteReport] = field(default_factory=dict)
    tally: Counter[BatchState] = field(default_factory=Counter)
    unfetched: set[int] = field(default_factory=set)  # hold a codeword that this flight has not seen
    sealed_by_s: float = inf  # when the drone had heard enough motes say that it sealed

    @property
    def has_outcome(self) -> bool:
        sealed, unsealed = self.tally[BatchState.SEALED], self.tally[BatchState.UNSEALED]
        return (sealed or unsealed) >= WITNESSES_OF_A_SEAL

    @property
    def may_be_sealed(self) -> bool:
        return bool(self.tally[BatchState.SEALED]) or not self.has_outcome


class VisitEnd(NamedTuple):
    """How a mote stood at the end of its visit."""

    opened_s: float  # its index was read after this
    horizon_s: float
    in_round_s: int
    open_round: RoundName  # in which it had yet to vote, if `in_round_s`
    claimed_horizon_s: float = inf
    last_vote: int = 0  # its round's nonce, if the mote stood so throughout the visit (witnesses.py)
    missed_s: float = inf  # it has voted in every round that sealed since, up to that one

    def in_round_at_s(self, take_off_s: float) -> int:
        """It has cast any vote that it ever will for a round that was planned longer ago than this."""
        return max(date_of(take_off_s) - date_of(self.opened_s) + self.in_round_s, 0)


class HeardOfBatch(NamedTuple):
    """`BatchReports`, as plain data."""

    name: BatchName
    reports: list[tuple[int, bool, BatchState]]  # a mote, whether it was current, and what it said
    unfetched: set[int]
    sealed_by_s: float


class HeardSoFar(NamedTuple):
    """What a decoder knows and the archive's tables do not."""

    ends: dict[int, VisitEnd | None]
    batches: list[HeardOfBatch]
    suspects: set[int]
    outcomes: list[tuple[RoundName, int, set[int]]]  # a round left open, its sealed batches, and who said so
    indexes: bytes = b""  # of motes with thin shares (page_flight.py)


class IncrementalDecoder:
    """Decodes batches as their rows come. It writes to the archive, so use it inside `Archive.saving`."""

    def __init__(
        self, survey: Survey, generation_size: int, archive: Archive, flight: FlightId, rng: random.Random
    ):
        self.partial: dict[BatchName, PartialBatch] = {}
        self.reports: dict[BatchName, BatchReports] = defaultdict(BatchReports)
        self.suspects: set[int] = set()
        self.heard: dict[int, VisitEnd | None] = {}  # by mote that gave its index; None if it then broke off
        self.window_start_s = window_start_s(survey, flight.at_s)
        self.needed_s = min(self.window_start_s, archive.needed_s())  # how far back it should cover
        self.reaching: dict[int, int] = {}  # the motes whose horizons are that early, and `in_round_at_s`
        self.generation_size = generation_size
        self._survey = survey
        self._archive = archive
        self._flight = flight
        self._rng = rng
        self._rebuilt = archive.batches()
        self._awaiting_seal: set[BatchName] = set()  # rebuilt, or spoken of, since the last `after_visit`
        self._known_sealed: set[BatchName] = set()  # while they were short of rank
        self._outcomes: dict[RoundName, int] = defaultdict(int)  # the batches that any mote calls sealed
        self._outcome_witnesses: dict[RoundName, set[int]] = defaultdict(set)
        self._awaited = archive.open_rounds()
        self._done: Counter[tuple[int, ...]] = Counter()  # by round: the batches rebuilt and sealed
        self._rebuilt_in: Counter[int] = Counter()  # by hour
        for name, sealed in self._rebuilt.items():
            self._done[_round_of(name)] |= sealed << name.number
            self._rebuilt_in.update(name.hours())

    def heard_so_far(self) -> HeardSoFar:
        batches = [
            HeardOfBatch(
                name,
                [(one.mote, one.current, one.state) for one in reports.by_mote.values()],
                reports.unfetched,
                reports.sealed_by_s,
            )
            for name, reports in self.reports.items()
            if reports.by_mote
        ]
        outcomes = [(name, self._outcomes[name], motes) for name, motes in self._outcome_witnesses.items()]
        return HeardSoFar(self.heard, batches, self.suspects, outcomes)

    def recall(self, heard: HeardSoFar) -> None:
        """Go on from where an earlier sortie of this flight ended."""
        self.suspects |= heard.suspects
        for awaited, sealed, witnesses in heard.outcomes:
            self._outcomes[awaited], self._outcome_witnesses[awaited] = sealed, witnesses
        self.heard |= heard.ends
        for mote, end in heard.ends.items():
            if end:
                self.end_visit(mote, end)
        for name, reports, unfetched, sealed_by_s in heard.batches:
            for mote, is_current, state in reports:
                self._note(name, MoteReport(mote, self._flight, is_current, state), sealed_by_s)
            self.reports[name].unfetched = unfetched

    def take_index(
        self, client: VisitClient, index: Sequence[IndexEntry], now_s: float
    ) -> list[list[PartialBatch]]:
        """Note what a mote holds. Returns the batches that it could help with, round by round."""
        mote = client.mote
        if mote in self.heard:
            self._forget_what_is_gone(mote, index)
        self.heard[mote] = None
        self.reaching.pop(mote, None)
        rounds = []
        for entry in index:
            if entry.outcome and (awaited := RoundName(entry.start_tick, entry.nonce)) in self._awaited:
                self._outcomes[awaited] |= entry.sealed
                self._outcome_witnesses[awaited].add(mote)
            if held := entry.held & ~self._done[entry[:3]]:
                names = [entry.name_of(number) for number in batches_in(held)]
                for name in names:
                    state = entry.state_of(name.number)
                    self._note(name, MoteReport(mote, self._flight, client.is_witness, state), now_s)
                rounds.append([self.partial[name] for name in names if name in self.partial])
                self._await_sealed(rounds[-1])
        return rounds

    def end_visit(self, mote: int, end: VisitEnd) -> None:
        self.heard[mote] = end
        if end.horizon_s <= self.needed_s:
            self.reaching[mote] = end.in_round_at_s(self._flight.at_s)

    def take_codeword(self, batch: PartialBatch, mote: int, row: bytes) -> bool:
        """Whether it added rank."""
        if len(row) <= self.generation_size or batch.name not in self.partial:
            return False
        self._archive.add_codeword(batch.name, mote, row)
        self.reports[batch.name].unfetched.discard(mote)
        return batch.add(mote, row)

    def take_own(self, mote: int, readings: Iterable[SourceReading]) -> None:
        self._archive.add_readings(
            Recovered(*describe_reading(raw), "sealed" if sealed else "pending", "")
            for raw, sealed in readings
            if source_of(raw) == mote and is_authentic(self._survey, raw)
        )

    def solve(self, batches: Iterable[PartialBatch]) -> None:
        for batch in batches:
            if batch.name in self.partial and (solved := batch.solve()):
                self._finish(batch, solved)
            elif batch.name in self.partial and batch.is_full_rank:
                self._salvage(batch)  # at once, since the flight may never land

    def after_visit(self, at_any_cost: bool = False) -> None:
        """Search the polluted batches, and mark as sealed those that enough motes now say are."""
        self._search(at_any_cost)
        for name in self._awaiting_seal:
            if self.reports[name].tally[BatchState.SEALED] >= WITNESSES_OF_A_SEAL:
                self._archive.seal_batch(name)
                self._done[_round_of(name)] |= 1 << name.number
                del self.reports[name]
        self._awaiting_seal.clear()

    def salvage(self) -> None:
        """At the end of a flight: keep the readings that verify, of batches that too few motes gave."""
        unlisted = self._archive.names_of_codewords() - self.partial.keys()
        for batch in *self.partial.values(), *map(self._read_back, unlisted):
            self._salvage(batch)

    def is_sure(self) -> bool:
        """Whether it covers all that the archive needs, with no sealed batch short of rank."""
        if not self._survey.is_quorum(self.reaching):
            return False
        if any(self.reports[batch.name].has_outcome for batch in self.wanted()):
            return False
        return self._survey.is_quorum(self.reaching.keys() - self._unfetched() - self._stragglers())

    def has_heard_a_quorum(self) -> bool:
        """Of any horizon. With nothing left to fetch, the flight would cover some time."""
        return quorum_horizon_s(self._survey, self._horizons_s(())) < inf

    def wanted(self) -> list[PartialBatch]:
        """The batches that are short of rank, and may have sealed."""
        return [batch for name, batch in self.partial.items() if self.reports[name].may_be_sealed]

    def unfetched(self, batch: PartialBatch, most_missing: int) -> set[int]:
        """The motes whose codeword of it this flight has not seen, unless it lacks more rank than that."""
        return self.reports[batch.name].unfetched if batch.missing_rank <= most_missing else set()

    def cover(self, until_s: int = 0) -> Cover:
        """It ends no later than the take-off, or `until_s` if that is after it."""
        at_s = self._flight.at_s
        until_s = max(until_s, date_of(at_s))
        later_s = until_s - date_of(at_s)
        in_round_s = {mote: end.in_round_at_s(until_s) - later_s for mote, end in self.heard.items() if end}
        return best_cover(self._survey, at_s, self._horizons_s(self._unfetched()), in_round_s, self.needed_s)

    def claimed_since_s(self) -> float:
        """How far back it would cover, if motes could vouch for the time before the drone first met them."""
        counting = self._horizons_s(self._unfetched())
        ends = {mote: end.claimed_horizon_s for mote, end in self.heard.items() if end and mote in counting}
        return quorum_horizon_s(self._survey, ends)

    def certain_since_s(self, survey: Survey) -> float:
        """How far back it covers whatever rosters there were. `survey` has the ids that it has learnt of."""
        return inf if self.wanted() else certain_horizon_s(survey, self._horizons_s(()))

    def holding_what_is_wanted(self) -> set[int]:
        return {mote for batch in self.wanted() for mote in self.reports[batch.name].by_mote}

    def open_rounds(self, cover: Cover) -> set[RoundName]:
        """Those for which the cover ends early."""
        ends = (end for end in self.heard.values() if end and end.horizon_s <= cover.since_s)
        return {end.open_round for end in ends if 0 < end.in_round_at_s(cover.at_s) <= cover.in_round_s}

    def settled_rounds(self) -> list[RoundName]:
        """Of those that earlier flights left open: the rounds of which all that sealed is now archived."""
        upheld = (name for name, batch in self.partial.items() if batch.is_upheld())  # by too few to rebuild
        rebuilt = {name[:3] for name in (*self._rebuilt, *upheld)}
        return [
            name
            for name, witnesses in self._outcome_witnesses.items()
            if len(witnesses) >= WITNESSES_OF_A_SEAL
            and all((*name, number) in rebuilt for number in batches_in(self._outcomes[name]))
        ]

    def missing(self, cover: Cover) -> list[MissingBatch]:
        """The batches that failed, with the hours that they may have held."""
        window = hours_in_window(self._survey, self._flight.at_s)
        found = []
        for batch in self.wanted():
            name = batch.name
            reports = self.reports[name].by_mote.values()
            hours = name.hours()
            is_false = cover.since_s <= self.window_start_s and batch.is_polluted
            has_decoded = batch.is_upheld()  # by most of its holders, however few they are
            is_lacking = was_sealed(reports) and not has_decoded
            if (was_sealed(reports) and is_false) or (is_lacking and self._horizon_after_seal_s(name) == 0):
                affected = hours_affected(name, window)
                first = min(hours.start, affected.start)
                found.append(MissingBatch(name, first, affected.stop - 1, True, batch.missing_rank))
            elif is_lacking:  # whatever the covers say of its hours
                is_old = name.start_tick * TICK_S < cover.at_s - _ROUND_ENDS_WITHIN_S
                due_in_flights = 0 if is_old or self._horizon_after_seal_s(name) < inf else 1
                last = min(hours.stop - 1, window.stop)
                found.append(MissingBatch(name, hours.start, last, False, batch.missing_rank, due_in_flights))
            elif may_be_sealed(reports) and not has_decoded:
                found.append(MissingBatch(name, hours.start, hours.stop - 1, False, batch.missing_rank))
        return found

    def count_short(self) -> int:
        return len(self.partial)

    def ranks(self) -> dict[int, tuple[int, int]]:
        """By hour: the rank in hand and the rank in all, of the known batches that may hold its readings."""
        known = self._rebuilt_in.copy()
        missing = Counter[int]()
        for name, batch in self.partial.items():
            for hour in name.hours():
                known[hour] += 1
                missing[hour] += batch.missing_rank
        return {
            hour: (count * self.generation_size - missing[hour], count * self.generation_size)
            for hour, count in known.items()
        }

    def _stragglers(self) -> set[int]:
        """The few that may have been in a round for longer than the rest. They end the cover early."""
        longest_first = sorted(self.reaching.values(), reverse=True)
        usual_s = longest_first[int(_STRAGGLERS_SHARE * len(longest_first))]
        return {mote for mote, in_round_s in self.reaching.items() if in_round_s > usual_s}

    def _horizon_after_seal_s(self, name: BatchName) -> float:
        """Of the best quorum that was met after the seal. Those met before prove nothing."""
        sealed_by_s = self.reports[name].sealed_by_s
        early = {mote for mote, end in self.heard.items() if end and end.opened_s < sealed_by_s}
        return quorum_horizon_s(self._survey, self._horizons_s(self._unfetched() | early))

    def _forget_what_is_gone(self, mote: int, index: Sequence[IndexEntry]) -> None:
        """The mote cannot give what it has evicted since an earlier visit. Its horizon allows for that."""
        held = {entry[:3]: entry.held for entry in index}
        for name in self.partial:
            reports = self.reports[name]
            if mote in reports.unfetched and not held.get(_round_of(name), 0) >> name.number & 1:
                reports.unfetched.remove(mote)
                reports.tally[reports.by_mote.pop(mote).state] -= 1

    def _unfetched(self) -> set[int]:
        return set[int]().union(*(self.reports[batch.name].unfetched for batch in self.wanted()))

    def _horizons_s(self, but_for: Collection[int]) -> dict[int, float]:
        return {mote: end.horizon_s for mote, end in self.heard.items() if end and mote not in but_for}

    def _search(self, at_any_cost: bool) -> None:
        failures = 0
        for batch in list(self.partial.values()):
            if at_any_cost or (failures < _FAILED_SEARCHES_PER_VISIT and batch.is_worth_a_search()):
                if solved := batch.search(self._rng):
                    self._finish(batch, solved)
                failures += not solved
            if self.suspects:  # without their rows it may now be whole
                self.solve([batch])

    def _note(self, name: BatchName, report: MoteReport, now_s: float) -> None:
        reports = self.reports[name]
        if report.mote not in reports.by_mote:
            reports.by_mote[report.mote] = report
            reports.unfetched.add(report.mote)
            reports.tally[report.state] += 1
            if reports.tally[BatchState.SEALED] >= WITNESSES_OF_A_SEAL:
                reports.sealed_by_s = min(reports.sealed_by_s, now_s)
        if name in self._rebuilt:
            self._awaiting_seal.add(name)
        elif name not in self.partial:
            self.partial[name] = self._read_back(name)

    def _read_back(self, name: BatchName) -> PartialBatch:
        batch = PartialBatch(name, self.generation_size, self._survey, self.suspects)
        for mote, row in self._archive.codewords(name):
            if len(row) > self.generation_size:
                batch.add(mote, row)
        return batch

    def _salvage(self, batch: PartialBatch) -> None:
        name, has_decoded = batch.name, batch.is_upheld()
        is_sealed = has_decoded and self.reports.get(name, BatchReports()).sealed_by_s < inf
        self._archive.add_readings(_recovered(batch.salvage(), str(name), is_sealed))
        if has_decoded:
            self._archive.note_found(name)

    def _await_sealed(self, batches: Iterable[PartialBatch]) -> None:
        """At once, since the flight may never land, and the next may meet nobody who knows of them."""
        for name in (batch.name for batch in batches):
            reports = self.reports[name]
            is_news = name not in self._known_sealed and reports.sealed_by_s < inf
            if is_news and was_sealed(reports.by_mote.values()):
                self._known_sealed.add(name)
                self._archive.note_lacking(name)

    def _finish(self, batch: PartialBatch, solved: Solved) -> None:
        name = batch.name
        del self.partial[name]
        self._archive.add_batch(name, _recovered(solved.readings, str(name)))
        self._rebuilt[name] = False
        self._rebuilt_in.update(name.hours())
        self._awaiting_seal.add(name)
        if polluters := solved.polluters - self.suspects:
            self.suspects |= polluters
            for other in self.partial.values():
                if not polluters.isdisjoint(other.holders):
                    other.drop_suspects()


def _recovered(readings: Iterable[bytes], batch: str, is_sealed: bool = False) -> list[Recovered]:
    return [
        Recovered(*describe_reading(raw), "sealed" if is_sealed else "pending", batch) for raw in readings
    ]


def _round_of(name: BatchName) -> tuple[int, int, int]:
    """As an `IndexEntry` begins."""
    return name.start_tick, name.nonce, name.max_age_hours
