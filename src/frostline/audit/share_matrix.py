"""The real coefficients of thin shares, as a flight brought them back.

They are kept as each mote's row and weights, since written out a month's would take gigabytes.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import cache, partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.audit.record import Mask, Motes
from frostline.coding.gf256 import PRODUCTS
from frostline.coding.share_system import ShareSystem, outer_vectors
from frostline.coding.shares import Coding, weights_of
from frostline.drone.pages import PageDecoder
from frostline.errors import Malformed
from frostline.formats.answer import BatchState, HeldShare, state_of
from frostline.formats.batch import BatchName
from frostline.formats.share import parse_share
from frostline.formats.survey import Survey
from frostline.upgrade.codewords import has_codewords, sums_in

Bytes = NDArray[np.uint8]

TIMES = np.frombuffer(b"".join(PRODUCTS), dtype=np.uint8).reshape(256, 256)


def bits_of(mask: Mask) -> int:
    return int.from_bytes(np.packbits(mask, bitorder="little").tobytes(), "little")


class Sums:
    """The shares of the batches of a page that have the same holders."""

    def __init__(self, coding: Coding, holders: Motes, rows: Motes, weights: Bytes) -> None:
        self.coding = coding
        self.holders = holders
        self.rows = rows  # each one's first
        self.weights = weights  # by share, sum, vector of the outer code, and slice
        self._last: tuple[Motes, int, list[int]] | None = None
        self._mixers: list[int] = []

    def through(self, functionals: Bytes | None = None) -> Bytes:
        """By share and sum: its coefficients, or what these functionals on the symbols make of them."""
        firsts, which = np.unique(self.rows, return_inverse=True)
        vectors = np.array(
            [[list(one) for one in outer_vectors(self.coding, row)] for row in firsts.tolist()]
        )
        if functionals is not None:
            vectors = np.bitwise_xor.reduce(TIMES[vectors[:, :, None, :], functionals], axis=3)
        shares, sums, _, slices = self.weights.shape
        total = np.zeros((shares, sums, vectors.shape[2], slices), dtype=np.uint8)
        for at in range(vectors.shape[1]):
            for place in range(len(firsts)):
                own = which == place
                total[own] ^= TIMES[vectors[place, at]][:, self.weights[own, :, at]].transpose(1, 2, 0, 3)
        return total.reshape(shares, sums, -1)

    def mixers(self, motes: int) -> list[int]:
        if not self._mixers:
            masks = np.zeros((self.coding.unknowns, motes), dtype=np.bool_)
            masks[:, self.holders] = self.through().any(axis=1).T
            alike: dict[int, int] = {}
            self._mixers = [alike.setdefault(bits, bits) for bits in map(bits_of, masks)]
        return self._mixers

    def gains(self, places: Motes, pool: int) -> list[int]:
        """As `ShareMatrix.gains`, among the first `pool` places. Short of full rank there may be too many."""
        if self._last is None or self._last[0] is not places or self._last[1] != pool:
            self._last = places, pool, self._find_gains(places[self.holders], pool)
        return self._last[2]

    def _find_gains(self, places: Motes, pool: int) -> list[int]:
        coding = self.coding
        system = ShareSystem(coding, 0)
        gains: list[int] = []
        order = np.argsort(places)[: int((places < pool).sum())]
        raw, each = self.weights[order].tobytes(), coding.rows_each * coding.slices
        starts = range(0, len(raw), coding.sums * each)
        for place, row, start in zip(places[order].tolist(), self.rows[order].tolist(), starts, strict=True):
            for at in range(start, start + coding.sums * each, each):
                system.add(row, raw[at : at + each], b"")
            is_full = system.solve() is not None
            rank = coding.unknowns - system.missing_rank
            gains[rank:] = []
            gains += [place] * (rank - len(gains))
            if is_full:
                break
        return gains


def sums_of_page(
    coding: Coding, entries: Iterable[tuple[int, int]], weights: Callable[[int, Coding], list[bytes]]
) -> Sums:
    """`entries` are motes and their first rows."""
    holders, rows = np.array(sorted(entries), dtype=np.intp).reshape(-1, 2).T
    joined = b"".join([one for mote in holders.tolist() for one in weights(mote, coding)])
    shape = len(holders), coding.sums, coding.rows_each * coding.degree, coding.slices // coding.degree
    return Sums(coding, holders, rows, np.frombuffer(joined, dtype=np.uint8).reshape(shape))


class ShareMatrix(NamedTuple):
    """The coefficients of a batch's shares, and the mote that gave each."""

    name: str
    sums: Sums
    state: BatchState  # by its holders' word, where a seal outweighs a failure

    @property
    def holders(self) -> Motes:
        return self.sums.holders

    @property
    def unknowns(self) -> int:
        return self.sums.coding.unknowns

    def mixers(self, motes: int) -> list[int]:
        """For each unknown, the motes with a sum in which it has some weight, a bit a mote."""
        return self.sums.mixers(motes)

    def needed(self, places: Motes, pool: int) -> int:
        """How many motes give full rank when taken by `places`, or more than `pool` if those never do."""
        is_hopeless = pool * self.sums.coding.sums < self.unknowns
        gains = [] if is_hopeless else self.sums.gains(places, pool)
        return (gains[-1] if len(gains) == self.unknowns else pool) + 1

    def gains(self, places: Motes) -> list[int]:
        """When motes are taken by `places`, the place at which each unit of rank is gained."""
        return self.sums.gains(places, len(places) + 1)


class PageBatch(NamedTuple):
    """A batch's coefficients, and its content if the public decoder finds that."""

    name: BatchName
    matrix: ShareMatrix
    content: bytes


def _given(weights: dict[int, list[bytes]], mote: int, _coding: Coding) -> list[bytes]:
    return weights[mote]


def batches_of(survey: Survey, page: bytes, given: list[tuple[int, HeldShare]]) -> Iterator[PageBatch]:
    """One for each name, coding and width that some share of the page has."""
    decoder = PageDecoder(survey, page)
    forms: dict[tuple[Coding, int, bytes, int | None], dict[tuple[int, int], None]] = defaultdict(dict)
    spelt_out: dict[int, dict[int, list[bytes]]] = defaultdict(dict)  # a former release's weights, by batch
    for mote, (_, raw, sealed, _) in given:
        decoder.add(mote, raw)
        with suppress(Malformed):
            share = parse_share(raw)
            if not has_codewords(raw):
                forms[share.coding, share.max_age_hours, share.widths, sealed][mote, share.row] = None
                continue
            for number, coding, sums in sums_in(survey, share):
                forms[coding, share.max_age_hours, bytes(number) + b"\1", sealed][mote, 0] = None
                spelt_out[number][mote] = [coefficients for coefficients, _ in sums]
    decoder.solve(at_any_cost=True)
    found = decoder.batches()
    batches = defaultdict(list)
    for form in forms:
        for number, width in enumerate(form[2]):
            if width:
                batches[BatchName.unpack(page + bytes((number, form[1]))), form[0], width].append(form)
    weights = cache(partial(weights_of, survey.mesh_key, page))
    systems: dict[frozenset[tuple[int, int]], dict[Coding, Sums]] = defaultdict(dict)
    for (name, coding, _), some in batches.items():
        entries = frozenset(entry for form in some for entry in forms[form])
        if name.number in spelt_out:
            systems[entries][coding] = sums_of_page(coding, entries, partial(_given, spelt_out[name.number]))
        elif coding not in systems[entries]:
            systems[entries][coding] = sums_of_page(coding, entries, weights)
        states = {state_of(form[3], name.number) for form in some}
        said = (state for state in (BatchState.SEALED, BatchState.UNSEALED) if state in states)
        matrix = ShareMatrix(str(name), systems[entries][coding], next(said, BatchState.OPEN))
        batch = found[name.number]
        is_that = batch.name == name and 2 * len(batch.holders.intersection(matrix.holders.tolist())) > len(
            batch.holders
        )
        yield PageBatch(name, matrix, batch.content if is_that else b"")
