"""Dissemination guided by demand: a mote sends only as much rank as the motes beyond it need.

Motes have indices in preorder of the tree, and each `motes_per_row` indices in a row are due one row of an
outer MDS code. The motes beyond any link hold a range of indices, and so need a range of rows, or the whole
batch if that is less. A relay solves for its range and sends fresh random combinations of its peers' ranges.

A hyperplane holds fewer rows than the generation size, so at most `motes_per_row` times that many motes are
blind by design. The rest can be so only by chance. docs/seal.md has the argument.
"""

from collections.abc import Callable, Hashable, Sequence
from functools import lru_cache

from frostline.coding import combinations, outer
from frostline.coding.basis import Basis
from frostline.coding.combinations import WHOLE, RowRange
from frostline.coding.wide_basis import empty_basis
from frostline.formats.frames import Assignment, Coded
from frostline.formats.ordering import stably_sorted
from frostline.mote.batch_shape import BatchShape
from frostline.mote.thin_bound import Plan

NAME_BYTES = 2  # of a combination, after its first row: rows, and seed


class Branch:
    """The motes beyond one tree link: a range of indices that may wrap, and the batches that start there."""

    def __init__(self, first_index: int, indexed: int, motes: int, batches: int) -> None:
        self.first_index = first_index
        self.indexed = indexed  # motes of the round's stripe
        self.motes = motes
        self.batches = batches


class Rows:
    """Which rows each of one mote's peers needs in one round, and the codewords that carry them."""

    def __init__(self, shape: BatchShape, assignment: Assignment, seed: int) -> None:
        plan = Plan(assignment.indexed, shape, assignment.motes_per_row)
        self._shape = shape
        self._generation_size = shape.generation_size
        self._indexed = assignment.indexed
        self._group = plan.group
        self._rows_each = plan.coding.rows_each
        self._own_rows = plan.coding.rows_of(plan.row_of(assignment.own_index))
        self._rows_in_use = -(-assignment.indexed // plan.group)
        self._code = self._rows_in_use, shape.generation_size, shape.degree
        self._seed = seed
        self._ranges: dict[int, RowRange] = {}  # by peer: what the motes beyond it need
        self._needs: dict[int, RowRange] = {}  # by peer: what all the others need, if it is upstream

    def note_branch(self, peer: int, branch: Branch) -> None:
        indexed = self._indexed
        self._ranges[peer] = self._rows_of(branch.first_index, branch.indexed)
        after = (branch.first_index + branch.indexed) % indexed
        self._needs[peer] = self._rows_of(after, indexed - branch.indexed)

    def _rows_of(self, first_index: int, motes: int) -> RowRange:
        if self._rows_each == self._generation_size:
            return WHOLE
        first = first_index // self._group
        laps, last = divmod(first_index + max(motes, 1) - 1, self._indexed)
        rows = min(
            laps * self._rows_in_use + last // self._group - first + self._rows_each, self._rows_in_use
        )
        return WHOLE if rows >= self._generation_size else RowRange(first, rows)

    def spelt_out(self, body: bytes) -> bytes | None:
        """The codeword in a frame, with its coefficients."""
        return _spelt_out(body, *self._code)

    def _need(self, upstream: int | None) -> RowRange:
        return WHOLE if upstream is None else self._needs[upstream]

    def is_enough(self, upstream: int | None, basis: Basis) -> bool:
        has_rank = basis.rank >= (self._need(upstream).rows or self._generation_size)
        return has_rank and not self.rank_deficit(upstream, basis)

    def rank_deficit(self, upstream: int | None, basis: Basis) -> int:
        """How many more codewords this mote needs of a batch that comes from that peer."""
        need = self._need(upstream)
        if need == WHOLE:
            return self._generation_size - basis.rank
        return basis.rank_deficit(combinations.vectors(need, *self._code))

    def need_of(self, peer: int) -> tuple[Hashable, int]:
        """What a peer needs, equal for peers that one burst can serve, and how many codewords that is."""
        row_range = self._ranges[peer]
        return row_range, row_range.rows or self._generation_size

    def codewords_for(self, peer: int, number: int, basis: Basis, count: int) -> list[Coded]:
        return self._combinations(number, basis, self._ranges[peer], count)

    def _combinations(self, number: int, basis: Basis, row_range: RowRange, count: int) -> list[Coded]:
        codewords = []
        for _ in range(count):
            self._seed = (self._seed + 1) & 0xFF
            if data := basis.express(combinations.combination(row_range, self._seed, *self._code)):
                codewords.append(
                    Coded(number, combinations.name_of(row_range, self._seed, self._shape.degree) + data)
                )
        return codewords

    def shared_burst(
        self, number: int, basis: Basis, peers: list[int], with_redundancy: Callable[[int, int], int]
    ) -> list[tuple[Coded, Sequence[int]]]:
        """Codewords that serve all these peers, each with those who need it."""
        burst: list[tuple[Coded, Sequence[int]]] = []
        needs = tuple([self._ranges[peer] for peer in peers])
        parts = _burst_for(needs, self._rows_in_use, self._generation_size)
        # The burst serves the narrowest needs row by row. From the first that did not fit, peers take it all.
        order = [(need.rows or self._generation_size, place) for place, need in enumerate(needs)]
        unfitted = [order[taker] for row_range, _, taker in parts if row_range == WHOLE]
        whole = [peer for peer, rank in zip(peers, order, strict=True) if unfitted and rank >= unfitted[0]]
        for row_range, count, taker in parts:
            count = with_redundancy(count, peers[taker])
            takers = [peer for peer in peers if peer in whole or self._can_use(peer, row_range)]
            burst += [(coded, takers) for coded in self._combinations(number, basis, row_range, count)]
        return burst

    def _can_use(self, peer: int, sent: RowRange) -> bool:
        """A burst is cut into ranges that each peer needs either all or none of."""
        need = self._ranges[peer]
        return sent != WHOLE and (sent.first - need.first) % self._rows_in_use < need.rows

    def narrowed(self, basis: Basis, peers: list[int]) -> Basis:
        """Without the rank that none of these peers needs, if that is most of it."""
        ranges = {self._ranges[peer] for peer in peers}
        if WHOLE in ranges:
            return basis
        rows = {row for row_range in ranges for row in combinations.members(row_range, self._rows_in_use)}
        if len(rows) >= basis.rank // 2:
            return basis
        narrow = empty_basis(self._shape.generation_size, self._shape.degree)
        for row in sorted(rows):
            coefficients = outer.row(row, self._generation_size, self._shape.degree)
            if data := basis.express(coefficients):
                narrow.absorb(coefficients + data)
        return narrow

    def own_symbols(self, basis: Basis) -> bytes:
        """For a `ShareMaker`: how many of its rows the mote could solve for, and then their symbols.

        Only a mote that has no index of its own, and just relays, can be done with a batch and lack one.
        """
        size, degree = self._generation_size, self._shape.degree
        symbols = [basis.express(outer.row(row, size, degree)) for row in self._own_rows]
        solved = [symbol for symbol in symbols if symbol]
        return bytes((len(solved),)) + b"".join(solved)


def rows_in_subtree(motes: int, quorum: int, generation_size: int) -> int:
    """About how many rows so many motes are due, with a few silent."""
    return min(generation_size, 1 + 5 * motes * generation_size // (4 * quorum))


@lru_cache(maxsize=16)  # simulated neighbours share a process, and so the work
def _spelt_out(body: bytes, rows_in_use: int, generation_size: int, degree: int) -> bytes | None:
    if not (data := body[degree + NAME_BYTES :]):
        return None
    first = int.from_bytes(body[:degree])
    rows, seed = body[degree : degree + NAME_BYTES]
    if rows >= generation_size or (first and not rows):
        return None
    return combinations.combination(RowRange(first, rows), seed, rows_in_use, generation_size, degree) + data


@lru_cache(maxsize=1024)  # most of a round's batches go on to the same peers
def _burst_for(
    needs: tuple[RowRange, ...], rows_in_use: int, generation_size: int
) -> tuple[tuple[RowRange, int, int], ...]:
    """One burst for all: a row that two neighbours need goes once, and counts towards a whole batch.

    Each part of it is a range, how many combinations of it, and the place in `needs` of one who takes them.
    """
    takers: dict[int, list[int]] = {}
    whole = []
    for taker, need in stably_sorted(enumerate(needs), lambda item: item[1].rows or generation_size):
        rows = combinations.members(need, rows_in_use)
        if not rows or len(takers.keys() | rows) > generation_size:
            whole = [(WHOLE, generation_size - len(takers), taker)]
            break
        for row in rows:
            takers.setdefault(row, []).append(taker)
    burst: list[tuple[RowRange, int, int]] = []
    for row in sorted(takers):
        first = burst.pop()[0].first if takers.get(row - 1) == takers[row] else row
        burst.append((RowRange(first, row + 1 - first), row + 1 - first, takers[row][0]))
    return tuple(burst + whole)
