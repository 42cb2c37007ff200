"""What one flight brought back, set beside what the ledger says that it owed.

Codewords are read as `frostline inspect` shows them. A reading may lie in several batches, and any one of
them is enough, so owed readings are sorted into groups by the set of batches that hold them.
"""

import random
from array import array
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import cached_property
from itertools import chain
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.audit.history import History
from frostline.audit.record import FlightRow, LedgerRow, Motes
from frostline.audit.share_matrix import ShareMatrix, batches_of, bits_of
from frostline.coding.basis import Basis
from frostline.drone.decode import Decoded, decode
from frostline.errors import Malformed
from frostline.formats.answer import BatchState, CodewordShape, FlightId, SourceReading, parse_answer_file
from frostline.formats.batch import BatchName, places_in, unpack_batch
from frostline.formats.page_answer import HeldShare, PageAnswer, is_page_answer, parse_page_answer
from frostline.formats.page_log import name_in
from frostline.formats.reading import reading_id
from frostline.formats.survey import HOUR_S, Survey

_ROWS_AT_A_TIME = 32  # enough to skip quickly over motes that add nothing


class BatchMatrix(NamedTuple):
    """The coefficients of a batch's codewords, a row each, and the mote that gave each."""

    name: str
    holders: Motes
    vectors: NDArray[np.uint8]
    state: BatchState = BatchState.OPEN  # by its holders' word, where a seal outweighs a failure

    @property
    def unknowns(self) -> int:
        return int(self.vectors.shape[1])

    def mixers(self, motes: int) -> list[int]:
        """For each unknown, the motes with a codeword in which it has some weight, a bit a mote."""
        masks = np.zeros((self.unknowns, motes), dtype=np.bool_)
        rows, symbols = self.vectors.nonzero()
        masks[symbols, self.holders[rows]] = True
        return [bits_of(mask) for mask in masks]

    def needed(self, places: Motes, pool: int) -> int:
        """How many motes give full rank when taken by `places`, or more than `pool` if those never do."""
        gains = self.gains(places)
        return (min(gains[-1], pool) if len(gains) == self.vectors.shape[1] else pool) + 1

    def gains(self, places: Motes) -> list[int]:
        """When motes are taken by `places`, the place at which each unit of rank is gained."""
        row_places = places[self.holders]
        order = np.argsort(row_places)
        generation_size = self.vectors.shape[1]
        basis = Basis(generation_size)
        rows = self.vectors.take(order, axis=0).tobytes()
        innovative: list[int] = []
        for first in range(0, len(order), _ROWS_AT_A_TIME):
            some = rows[first * generation_size : (first + _ROWS_AT_A_TIME) * generation_size]
            if basis.rank_deficit(some):
                starts = enumerate(range(0, len(some), generation_size), first)
                innovative += [
                    row for row, start in starts if basis.absorb(some[start : start + generation_size])
                ]
                if basis.rank == generation_size:
                    break
        gains: list[int] = row_places[order[innovative]].tolist()
        return gains


Matrix = BatchMatrix | ShareMatrix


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
    survey: Survey, name: BatchName, content: bytes, generation_size: int, slices: int = 1
) -> Iterator[tuple[str, range]]:
    """Each reading of a batch, and the symbols or slices in which it lies. May raise `Malformed`."""
    size = len(content) // generation_size
    width = -(-size // slices)
    for raw, place in zip(unpack_batch(survey, name, content), places_in(content), strict=True):
        if raw:
            first, last = (at // size * slices + at % size // width for at in (place[0], place[-1]))
            yield reading_id(raw), range(first, last + 1)


class _BatchRows:
    """The codewords of one shape, while they are being read."""

    def __init__(self, shape: CodewordShape) -> None:
        self.shape = shape
        self.generation_size = shape.generation_size
        self.basis = Basis(shape.generation_size)
        self.holders = array("q")
        self.vectors = bytearray()
        self.states: set[int] = set()


class FlightEvidence:
    """One flight's batches, the readings due from it, and every decode that was tried on its answers."""

    def __init__(self, history: History, flight: FlightRow) -> None:
        self.history = history
        self.flight = flight
        self.record = history.record
        self.name = f"flight {flight.number} at hour {flight.at:.3f}"
        self.rng = random.Random(flight.number)
        excused = history.excuses.at(flight.at)
        self.counted = [mote for mote, current in flight.current.items() if current or not excused[mote]]
        self.drone_at = flight.at  # on real processes the drone may be a little late
        self.own_sealed: dict[str, bool] = {}  # what sources say of their own readings
        self.batches: list[Matrix] = []
        self.symbols: dict[str, dict[int, range]] = defaultdict(dict)  # by reading, then batch
        self.attempts: list[DecodeAttempt] = []
        self.copiers: dict[int, list[int]] = {}  # by batch: the motes with copies of its page
        self._copiers: dict[bytes, list[int]] = defaultdict(list)
        self._pages: dict[bytes, list[tuple[int, HeldShare]]] = defaultdict(list)  # until they are added
        for rows in self._read_rows():
            self._add_batch(rows)
        for page in sorted(self._pages):
            self._add_page(page, self._pages.pop(page))
        self.everyone = self.decode("all answers", flight.current)
        self._place_the_rest()
        self.window_start = self.drone_at - self.record.survey.window_hours
        self.sealed = [row for row in history.safely_sealed if row.sealed_at <= flight.at]
        self.owed = [row for row in self.sealed if row.at >= self.window_start]
        groups = defaultdict(list)
        for row in self.owed:
            groups[tuple(sorted(self.symbols[row.reading]))].append(row)
        self.groups = [DueReadings(*group) for group in groups.items()]

    @cached_property
    def first_seals(self) -> dict[int, float]:
        """By batch that decoded: when the first of its readings sealed."""
        latest_first = sorted(self.sealed, key=lambda row: -row.sealed_at)
        return {number: row.sealed_at for row in latest_first for number in self.symbols.get(row.reading, ())}

    def decode(self, label: str, motes: Iterable[int], also: Iterable[bytes] = ()) -> DecodeAttempt:
        """Every attempt is kept, so that each can be held to promise 4."""
        chosen = list(motes)
        answers = (self.record.answer(self.flight, mote) for mote in chosen)
        decoded = decode(self.record.survey, chain(also, answers))
        self.attempts.append(
            DecodeAttempt(f"{self.name}, {label}", chosen, decoded, {row.reading for row in decoded.readings})
        )
        return self.attempts[-1]

    def places(self, order: Iterable[int] | Motes) -> Motes:
        """Each mote's place in `order`. Those left out come after all others."""
        motes = np.fromiter(order, dtype=np.intp)
        places = np.full(self.record.survey.motes, len(motes))
        places[motes] = np.arange(len(motes))
        return places

    def _read_rows(self) -> Iterable[_BatchRows]:
        by_shape: dict[bytes, _BatchRows] = {}
        for mote in self.flight.current:
            raw = self.record.answer(self.flight, mote)
            try:
                if is_page_answer(raw):
                    self._read_shares(mote, parse_page_answer(self.record.survey, raw))
                    continue
                file = parse_answer_file(self.record.survey, raw)
            except Malformed:
                continue  # the mote then holds nothing, as the decoder will find too
            self._note(file.flight, file.body.readings())
            for shape, state, row in file.body.codewords():
                rows = by_shape.get(shape) or by_shape.setdefault(
                    shape, _BatchRows(CodewordShape.unpack(shape))
                )
                rows.holders.append(mote)
                rows.states.add(state)
                rows.vectors += row[: rows.generation_size]
                if rows.basis.rank < rows.generation_size:
                    rows.basis.absorb(row)
        return by_shape.values()

    def _note(self, flight: FlightId, own: list[SourceReading]) -> None:
        self.drone_at = max(flight.at_s / HOUR_S, self.flight.at)  # not even by a rounding
        self.own_sealed.update((reading_id(raw), sealed) for raw, sealed in own)

    def _read_shares(self, mote: int, answer: PageAnswer) -> None:
        shares = answer.shares
        self._note(answer.flight, answer.readings)
        for held in shares:
            self._pages[held.name].append((mote, held))
        for page in set(map(name_in, answer.copies)):
            self._copiers[page].append(mote)

    def _add_page(self, page: bytes, given: list[tuple[int, HeldShare]]) -> None:
        for name, matrix, content in batches_of(self.record.survey, page, given):
            coding = matrix.sums.coding
            cut = coding.generation_size * coding.degree, coding.slices // coding.degree
            for reading, unknowns in symbols_of(self.record.survey, name, content, *cut) if content else ():
                self.symbols[reading][len(self.batches)] = unknowns
            self.copiers[len(self.batches)] = self._copiers[page]
            self.batches.append(matrix)

    def _add_batch(self, rows: _BatchRows) -> None:
        name, generation_size, _ = rows.shape
        with suppress(Malformed):
            for reading, symbols in symbols_of(
                self.record.survey, name, rows.basis.solve() or b"", generation_size
            ):
                self.symbols[reading][len(self.batches)] = symbols
        vectors = np.frombuffer(rows.vectors, dtype=np.uint8).reshape(-1, generation_size)
        said = (state for state in (BatchState.SEALED, BatchState.UNSEALED) if state in rows.states)
        holders = np.array(rows.holders, dtype=np.intp)
        self.batches.append(BatchMatrix(str(name), holders, vectors, next(said, BatchState.OPEN)))

    def _place_the_rest(self) -> None:
        """A batch with a polluted codeword does not solve plainly, but the decoder may still know it."""
        by_holders = sorted(enumerate(self.batches), key=lambda entry: len(entry[1].holders))
        numbers = {batch.name: number for number, batch in by_holders}
        for found in self.everyone.decoded.readings:
            if found.batch:
                number = numbers[found.batch]
                self.symbols[found.reading].setdefault(number, range(self.batches[number].unknowns))
