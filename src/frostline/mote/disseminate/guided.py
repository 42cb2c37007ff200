"""Dissemination guided by demand: a mote sends only as much rank as the motes beyond it need.

Motes have indices in preorder of the tree, and each `motes_per_row` indices in a row are due one row of an
outer MDS code. The motes beyond any link hold a range of indices, and so need a range of rows, or the whole
batch if that is less. A relay solves for its range and sends fresh random combinations of its peers' ranges.
A listener adds all that it overhears, and stores a random combination of that and its own row.

A hyperplane holds fewer rows than the generation size, so at most `motes_per_row` times that many motes are
blind by design. The rest can be so only by chance. docs/seal.md has the argument.
"""

from collections.abc import Hashable, Sequence
from functools import lru_cache
from itertools import groupby
from random import Random

from frostline.coding import outer
from frostline.coding.basis import Basis
from frostline.coding.outer import WHOLE, RowRange
from frostline.formats.frames import CODED_BYTES, Assignment, Coded
from frostline.formats.survey import HOUR_S, MoteConfig
from frostline.mote.batch_shape import BatchShape
from frostline.mote.disseminate.base import Branch, Disseminator, OpenBatch, Peers
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.seal_bound import (
    blind_at_full_rank,
    blind_with_rows,
    most_silent,
    row_layout,
    usual_slack,
    widest_batch,
)
from frostline.mote.time.timers import Timers

_GENERATION_SIZE_MAX = 38  # wider batches cost edge relays less, but the drone more motes and relays more RAM
_NAME_BYTES = 2  # of a combination, after its first row: rows, and seed
FULL_RANK = 0  # as motes per row, asks every mote to reach full rank: costly, but the strongest


class Guided(Disseminator):
    """The default: an outer MDS code across motes, and random linear network coding on each link."""

    sending_means_done = True

    @staticmethod
    def choose_shape(config: MoteConfig) -> BatchShape:
        k = config.stripe_readings_per_hour
        return _shape(config.stripe_motes, config.quorum, k, config.window_s, config.has_default_quorum)

    @staticmethod
    def motes_per_row(motes: int, shape: BatchShape, blind_allowed: int) -> int:
        largest = min(blind_allowed // max(shape.generation_size - 1, 1), motes)
        choices = range(largest, FULL_RANK, -1)
        return next((n for n in choices if Guided.blind_max(motes, shape, n) <= blind_allowed), FULL_RANK)

    @staticmethod
    def blind_max(motes: int, shape: BatchShape, motes_per_row: int) -> int:
        if motes_per_row == FULL_RANK:
            return blind_at_full_rank(motes, shape.generation_size, shape.degree)
        group, rows_each = row_layout(motes, motes_per_row, shape.generation_size, shape.degree)
        return blind_with_rows(motes, shape.generation_size, group, rows_each, shape.degree)

    @staticmethod
    def rows_for(motes: int, config: MoteConfig) -> int:
        return rows_in_subtree(motes, config.quorum, Guided.shape(config).generation_size)

    @staticmethod
    def rows_each(motes: int, shape: BatchShape, motes_per_row: int) -> int:
        return row_layout(motes, motes_per_row, shape.generation_size, shape.degree)[1]

    def __init__(
        self,
        shape: BatchShape,
        rng: Random,
        radio: Transceiver,
        timers: Timers,
        assignment: Assignment,
        peers: Peers,
    ) -> None:
        super().__init__(shape, rng, radio, timers, assignment, peers)
        indexed = assignment.indexed
        self._group, self._rows_each = row_layout(
            indexed, assignment.motes_per_row, shape.generation_size, shape.degree
        )
        self._rows_in_use = -(-indexed // self._group)
        self._code = self._rows_in_use, shape.generation_size, shape.degree
        self._seed = rng.randrange(256)
        self._ranges: dict[int, RowRange] = {}  # by peer: what the motes beyond it need
        self._needs: dict[int, RowRange] = {}  # by peer: what all the others need, if it is upstream
        for peer, branch in peers.branches.items():
            self._note_branch(peer, branch)

    def _note_branch(self, peer: int, branch: Branch) -> None:
        indexed = self._assignment.indexed
        self._ranges[peer] = self._rows_of(branch.first_index, branch.indexed)
        after = (branch.first_index + branch.indexed) % indexed
        self._needs[peer] = self._rows_of(after, indexed - branch.indexed)

    def _rows_of(self, first_index: int, motes: int) -> RowRange:
        if self._rows_each == self._generation_size:
            return WHOLE
        first = first_index // self._group
        laps, last = divmod(first_index + max(motes, 1) - 1, self._assignment.indexed)
        rows = min(
            laps * self._rows_in_use + last // self._group - first + self._rows_each, self._rows_in_use
        )
        return WHOLE if rows >= self._generation_size else RowRange(first, rows)

    def _row(self, body: bytes) -> bytes | None:
        return _spelt_out(body, *self._code)

    def _is_enough(self, number: int, basis: Basis) -> bool:
        return basis.rank >= (self._need(number).rows or self._generation_size) and not self._rank_deficit(
            number, basis
        )

    def _need(self, number: int) -> RowRange:
        upstream = self._upstream[number]
        return WHOLE if upstream is None else self._needs[upstream]

    def _rank_deficit(self, number: int, basis: Basis) -> int:
        need = self._need(number)
        if need == WHOLE:
            return self._generation_size - basis.rank
        return basis.rank_deficit(outer.vectors(need, *self._code))

    def _need_of(self, peer: int) -> tuple[Hashable, int]:
        row_range = self._ranges[peer]
        return row_range, row_range.rows or self._generation_size

    def _send(self, number: int, basis: Basis, peer: int, count: int) -> None:
        for coded in self._combinations(number, basis, self._ranges[peer], count):
            self._peers.send_codeword(coded, peer)

    def _combinations(self, number: int, basis: Basis, row_range: RowRange, count: int) -> list[Coded]:
        codewords = []
        for _ in range(count):
            self._seed = (self._seed + 1) & 0xFF
            if data := basis.express(outer.combination(row_range, self._seed, *self._code)):
                codewords.append(
                    Coded(number, outer.name_of(row_range, self._seed, self._shape.degree) + data)
                )
        return codewords

    def _push(self, number: int, basis: Basis, peers: list[int]) -> None:
        for coded, takers in self._shared_burst(number, basis, peers):
            is_detoured = any(peer in self._peers.detoured for peer in takers)
            self._radio.send(coded._replace(is_repeated=True) if is_detoured else coded)

    def _shared_burst(self, number: int, basis: Basis, peers: list[int]) -> list[tuple[Coded, Sequence[int]]]:
        burst: list[tuple[Coded, Sequence[int]]] = []
        needs = tuple([self._ranges[peer] for peer in peers])
        parts = _burst_for(needs, self._rows_in_use, self._generation_size)
        # The burst serves the narrowest needs row by row. From the first that did not fit, peers take it all.
        order = [(need.rows or self._generation_size, place) for place, need in enumerate(needs)]
        unfitted = [order[taker] for row_range, _, taker in parts if row_range == WHOLE]
        whole = [peer for peer, rank in zip(peers, order, strict=True) if unfitted and rank >= unfitted[0]]
        for row_range, count, taker in parts:
            count = self._radio.neighbours.with_redundancy(count, self._peers.stand_in(peers[taker]))
            takers = [peer for peer in peers if peer in whole or self._can_use(peer, row_range)]
            burst += [(coded, takers) for coded in self._combinations(number, basis, row_range, count)]
        return burst

    def _can_use(self, peer: int, sent: RowRange) -> bool:
        """A burst is cut into ranges that each peer needs either all or none of."""
        need = self._ranges[peer]
        return sent != WHOLE and (sent.first - need.first) % self._rows_in_use < need.rows

    def _on_innovative(self, number: int, basis: Basis) -> None:
        pass  # a combination of half a range would need its coefficients spelt out

    def _narrow(self, batch: OpenBatch) -> None:
        ranges = {self._ranges[peer] for peer in batch.unacked}
        if WHOLE in ranges:
            return
        rows = {row for row_range in ranges for row in outer.members(row_range, self._rows_in_use)}
        if len(rows) < batch.basis.rank // 2:
            narrow = self._shape.basis()
            for coefficients in (
                outer.row(row, self._generation_size, self._shape.degree) for row in sorted(rows)
            ):
                if data := batch.basis.express(coefficients):
                    narrow.absorb(coefficients + data)
            batch.basis = narrow


def rows_in_subtree(motes: int, quorum: int, generation_size: int) -> int:
    """About how many rows so many motes are due, with a few silent."""
    return min(generation_size, 1 + 5 * motes * generation_size // (4 * quorum))


@lru_cache(maxsize=16)  # simulated neighbours share a process, and so the work
def _spelt_out(body: bytes, rows_in_use: int, generation_size: int, degree: int) -> bytes | None:
    if not (data := body[degree + _NAME_BYTES :]):
        return None
    first = int.from_bytes(body[:degree])
    rows, seed = body[degree : degree + _NAME_BYTES]
    if rows >= generation_size or (first and not rows):
        return None
    return outer.combination(RowRange(first, rows), seed, rows_in_use, generation_size, degree) + data


@lru_cache(maxsize=1024)  # most of a round's batches go on to the same peers
def _burst_for(
    needs: tuple[RowRange, ...], rows_in_use: int, generation_size: int
) -> tuple[tuple[RowRange, int, int], ...]:
    """One burst for all: a row that two neighbours need goes once, and counts towards a whole batch.

    Each part of it is a range, how many combinations of it, and the place in `needs` of one who takes them.
    """
    takers: dict[int, list[int]] = {}
    whole = []
    for taker, need in sorted(enumerate(needs), key=lambda item: item[1].rows or generation_size):
        rows = outer.members(need, rows_in_use)
        if not rows or len(takers.keys() | rows) > generation_size:
            whole = [(WHOLE, generation_size - len(takers), taker)]
            break
        for row in rows:
            takers.setdefault(row, []).append(taker)
    burst = []
    for _, group in groupby(enumerate(sorted(takers)), lambda item: (item[1] - item[0], takers[item[1]])):
        rows = [row for _, row in group]
        burst.append((RowRange(rows[0], len(rows)), len(rows), takers[rows[0]][0]))
    return (*burst, *whole)


@lru_cache(maxsize=4)
def _shape(deployed: int, quorum: int, readings_per_hour: int, window_s: int, is_default: bool) -> BatchShape:
    """GF(256), if its rows go round with a sixth of a quorum silent, and chance leaves room for two thirds.

    The larger field costs more flash for a batch of one size. But it leaves less to chance, and may allow
    batches so much wider that they cost less flash, and less energy too (journal/quorum.md). A survey with
    the default quorum takes it for that reason only if its window needs it, so that its format stays.
    """
    allowed = quorum - 1 - usual_slack(quorum)
    plain, larger = (best_shape(deployed, quorum, readings_per_hour, degree) for degree in (1, 2))
    few = quorum // 6
    served = outer.rows_in(1) * Guided.motes_per_row(deployed - few, plain, allowed - few)
    goes_round = deployed <= outer.rows_in(1) or served >= deployed - few
    is_lean = plain.hour_bytes(readings_per_hour) <= larger.hour_bytes(readings_per_hour)
    stays = is_default and window_s <= plain.longest_window_hours(readings_per_hour) * HOUR_S
    can_seal = goes_round and has_room_for_silent(deployed, quorum, plain)
    return plain if can_seal and (is_lean or stays) else larger


def has_room_for_silent(deployed: int, quorum: int, shape: BatchShape) -> bool:
    """Whether a batch can seal, at full rank, with as many motes silent as promise 7 allows."""
    silent = most_silent(quorum)
    return silent + Guided.blind_max(max(deployed - silent, 0), shape, FULL_RANK) < quorum


def best_shape(deployed: int, quorum: int, readings_per_hour: int, degree: int) -> BatchShape:
    """Flow falls as generation size times motes per row grows, and a smaller generation may give more."""
    widest = widest_batch(deployed, quorum, readings_per_hour, _GENERATION_SIZE_MAX, degree)
    allowed = quorum - 1 - usual_slack(quorum)
    symbol_bytes = (CODED_BYTES - degree - _NAME_BYTES) // degree * degree
    shapes = [
        BatchShape(generation_size, symbol_bytes, degree)
        for generation_size in range(widest, widest - 1 - widest // 10, -1)
    ]
    return max(
        shapes, key=lambda shape: shape.generation_size * Guided.motes_per_row(deployed, shape, allowed)
    )
