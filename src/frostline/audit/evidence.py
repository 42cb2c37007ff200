"""Comparing what one flight brought back with the readings that it was due to bring, for the checkers.

Readings are coded together in *batches*, and a *codeword* is one weighted sum of a batch. A reading may lie
in several batches, and any one of them is enough. So the due readings are grouped by the set of batches that
hold them.
"""

import random
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import cached_property, partial
from itertools import chain
from typing import NamedTuple

import numpy as np

from frostline.audit.history import History
from frostline.audit.record import FlightRow, LedgerRow, Motes
from frostline.audit.share_matrix import ShareMatrix, batches_of
from frostline.audit.workers import begin
from frostline.coding.shares import Coding
from frostline.drone.decode import Decoded, Recovered, decode
from frostline.errors import Malformed
from frostline.formats.answer import EVERY_BATCH, Answer, HeldShare
from frostline.formats.batch import BatchName
from frostline.formats.batch_check import places_in, unpack_batch
from frostline.formats.page_log import name_in
from frostline.formats.reading import reading_id
from frostline.formats.survey import HOUR_S, Survey
from frostline.upgrade.answers import parse_any_answer


class DueReadings(NamedTuple):
    """Readings that a flight must bring back, which lie in the same batches. Any one batch is enough."""

    batches: tuple[int, ...]
    readings: list[LedgerRow]


class DecodeAttempt(NamedTuple):
    """A run of the public decoder on the answers of `motes`, and perhaps on other files too."""

    label: str
    motes: list[int]
    decoded: Decoded
    returned: set[str]


def symbols_of(
    survey: Survey, name: BatchName, content: bytes, coding: Coding
) -> Iterator[tuple[str, range]]:
    """Yield each reading of a batch, with the range of the batch's slices that it occupies. May raise
    `Malformed`.

    A batch is cut into equal slices, which are the unknowns of its equations.
    """
    size, slices = len(content) // (coding.generation_size * coding.degree), coding.slices // coding.degree
    width = -(-size // slices)
    for raw, place in zip(unpack_batch(survey, name, content), places_in(content), strict=True):
        if raw:
            first, last = (at // size * slices + at % size // width for at in (place[0], place[-1]))
            yield reading_id(raw), range(first, last + 1)


class FlightEvidence:
    """One flight's batches, the readings due from it, and every decode that was tried on its answers."""

    def __init__(self, history: History, flight: FlightRow, jobs: int = 1) -> None:
        self.history = history
        self.jobs = jobs
        self.flight = flight
        self.record = history.record
        self.name = f"flight {flight.number} at hour {flight.at:.3f}"
        self.rng = random.Random(flight.number)
        excused = history.excuses.at(flight.at)
        self.counted = [mote for mote, current in flight.current.items() if current or not excused[mote]]
        self.drone_at = flight.at  # on real processes the drone may be a little late
        self.own_sealed: dict[str, bool] = {}  # what sources say of their own readings
        self.batches: list[ShareMatrix] = []
        self.symbols: dict[str, dict[int, range]] = defaultdict(dict)  # by reading, then batch
        self.attempts: list[DecodeAttempt] = []
        self._found: dict[Recovered, Recovered] = {}  # so that all attempts share one copy of each
        self.copiers: dict[int, list[int]] = {}  # by batch: the motes with copies of its page
        self.flagged_by: dict[int, set[int]] = {}  # by batch: the motes whose shares say that all sealed
        self._copiers: dict[bytes, list[int]] = defaultdict(list)
        self._pages: dict[bytes, list[tuple[int, HeldShare]]] = defaultdict(list)  # until they are added
        everyone = self.begin_decode("all answers", flight.current)
        for mote in flight.current:
            with suppress(Malformed):  # the mote then holds nothing, as the decoder will find too
                self._read_shares(
                    mote, parse_any_answer(self.record.survey, self.record.answer(flight, mote))
                )
        for page in sorted(self._pages):
            self._add_page(page, self._pages.pop(page))
        self.everyone = everyone()
        self._place_the_rest()
        self.window_start = self.drone_at - self.record.survey.window_hours
        self.sealed = [row for row in history.safely_sealed if row.sealed_at <= flight.at]
        self.stored = self.sealed + [
            row for row in self.record.ledger if row.held_at <= flight.at < row.sealed_at
        ]
        self.owed = [row for row in self.sealed if row.at >= self.window_start]
        groups = defaultdict(list)
        for row in self.owed:
            groups[tuple(sorted(self.symbols[row.reading]))].append(row)
        self.groups = [DueReadings(*group) for group in groups.items()]

    @cached_property
    def first_seals(self) -> dict[int, float]:
        """For each batch that decoded, the hour at which one of its readings was first sealed or stored by a
        quorum.
        """
        latest_first = sorted(self.stored, key=lambda row: -row.stored_by)
        return {number: row.stored_by for row in latest_first for number in self.symbols.get(row.reading, ())}

    def decode(self, label: str, motes: Iterable[int], also: Iterable[bytes] = ()) -> DecodeAttempt:
        """Decode the answers of these motes. Every attempt is kept, to be checked against promise 4."""
        return self.begin_decode(label, motes, also)()

    def begin_decode(
        self, label: str, motes: Iterable[int], also: Iterable[bytes] = ()
    ) -> Callable[[], DecodeAttempt]:
        """Start a `decode` in the background.

        Return a function, to be called once, that waits for the attempt.
        """
        chosen = list(motes)
        answers = (self.record.answer(self.flight, mote) for mote in chosen)
        wait = begin(partial(decode, self.record.survey, chain(list(also), answers)), self.jobs)
        return lambda: self._keep(label, chosen, wait())

    def _keep(self, label: str, chosen: list[int], decoded: Decoded) -> DecodeAttempt:
        decoded.readings[:] = map(self._found.setdefault, decoded.readings, decoded.readings)
        returned = {row.reading for row in decoded.readings}
        returned = next((one.returned for one in self.attempts if one.returned == returned), returned)
        self.attempts.append(DecodeAttempt(f"{self.name}, {label}", chosen, decoded, returned))
        return self.attempts[-1]

    def places(self, order: Iterable[int] | Motes) -> Motes:
        """An array that gives each mote's index in `order`. Motes that `order` lacks come after
        all others.
        """
        motes = np.fromiter(order, dtype=np.intp)
        places = np.full(self.record.survey.motes, len(motes))
        places[motes] = np.arange(len(motes))
        return places

    def _read_shares(self, mote: int, answer: Answer) -> None:
        shares = answer.shares
        self.drone_at = max(answer.flight.at_s / HOUR_S, self.flight.at)  # not even by a rounding
        self.own_sealed.update((reading_id(raw), sealed) for raw, sealed in answer.readings)
        for held in shares:
            self._pages[held.name].append((mote, held))
        for page in set(map(name_in, answer.copies)):
            self._copiers[page].append(mote)

    def _add_page(self, page: bytes, given: list[tuple[int, HeldShare]]) -> None:
        flagged_by = {mote for mote, held in given if held.sealed == EVERY_BATCH}
        for name, matrix, content in batches_of(self.record.survey, page, given):
            coding = matrix.sums.coding
            for reading, unknowns in symbols_of(self.record.survey, name, content, coding) if content else ():
                self.symbols[reading][len(self.batches)] = unknowns
            self.copiers[len(self.batches)] = self._copiers[page]
            self.flagged_by[len(self.batches)] = flagged_by
            self.batches.append(matrix)

    def _place_the_rest(self) -> None:
        """Find the batches of readings that only `frostline decode` could recover.

        The checker's plain solver fails on a batch with a false codeword, but that decoder may still rebuild
        it.
        """
        by_holders = sorted(enumerate(self.batches), key=lambda entry: len(entry[1].holders))
        numbers = {batch.name: number for number, batch in by_holders}
        for found in self.everyone.decoded.readings:
            if found.batch:
                number = numbers[found.batch]
                self.symbols[found.reading].setdefault(number, range(self.batches[number].unknowns))
