"""Gossip guided by demand: a mote sends only as much rank as the motes beyond it need.

Motes take positions in the order of a walk around the tree, and each `share` positions in a row are due one
row of an outer MDS code. The motes beyond any link hold a run of positions, and so need a run of rows, or
the whole batch if that is less. A relay solves for its run and sends fresh random mixes of its neighbours'
runs. Listeners mix in all that they overhear, and store a random mix of that and their own row.

A hyperplane holds at most width - 1 rows, so at most `share` times that many motes are blind by design; the
rest can be so only by chance. docs/seal.md has the argument.
"""

from collections.abc import Hashable
from functools import lru_cache
from itertools import groupby

from frostline.coding import outer
from frostline.coding.basis import Basis
from frostline.coding.outer import WHOLE, RowRange
from frostline.formats.frames import CODED_BYTES, Coded
from frostline.formats.survey import MoteConfig
from frostline.mote.batch_shape import BatchShape
from frostline.mote.disseminate.base import Disseminator, OpenBatch
from frostline.mote.seal_bound import (
    blind_at_full_rank,
    blind_with_shares,
    usual_slack,
    widest_batch,
)

_WIDEST = 38  # wider batches cost the twigs less, but the drone more motes and a relay more RAM
_NAME_BYTES = 2  # of a mix, after its first row: rows, and seed
FULL_RANK = 0  # the share that asks every mote to reach full rank: dear, but the strongest


class Guided(Disseminator):
    sending_means_done = True

    @staticmethod
    def shape(config: MoteConfig) -> BatchShape:
        return _shape(config.stripe_motes, config.quorum, config.stripe_readings_per_hour)

    @staticmethod
    def share_for(motes: int, shape: BatchShape, most_blind: int) -> int:
        largest = min(most_blind // max(shape.generation_size - 1, 1), motes)
        shares = range(largest, (motes - 1) // outer.rows_in(shape.degree), -1)
        return next((s for s in shares if Guided.most_blind(motes, shape, s) <= most_blind), FULL_RANK)

    @staticmethod
    def most_blind(motes: int, shape: BatchShape, share: int) -> int:
        if share == FULL_RANK:
            return blind_at_full_rank(motes, shape.generation_size, shape.degree)
        return blind_with_shares(motes, shape.generation_size, share, shape.degree)

    @staticmethod
    def rows_for(motes: int, config: MoteConfig) -> int:
        generation_size = Guided.shape(config).generation_size
        return min(
            generation_size, 1 + 5 * motes * generation_size // (4 * config.quorum)
        )  # with a few motes silent

    def _prepare(self) -> None:
        plan, rows = self._plan, outer.rows_in(self._degree)
        self._rows_in_use = min(-(-plan.seats // plan.share), rows) if plan.share else rows
        self._code = self._rows_in_use, self._width, self._degree
        self._runs = {peer: self._run_of(side.position, side.seats) for peer, side in self._sides.items()}
        # What a batch's feeder must give is what everyone but the feeder's side needs.
        self._needs = {
            peer: self._run_of((side.position + side.seats) % plan.seats, plan.seats - side.seats)
            for peer, side in self._sides.items()
        }
        self._seed = self._parts.rng.randrange(256)

    def _run_of(self, position: int, seats: int) -> RowRange:
        share, everyone = self._plan.share, self._plan.seats
        if share == FULL_RANK or everyone > share * self._rows_in_use:
            return WHOLE
        laps, last = divmod(position + max(seats, 1) - 1, everyone)
        rows = min(laps * self._rows_in_use + last // share - position // share + 1, self._rows_in_use)
        return WHOLE if rows >= self._width else RowRange(position // share, rows)

    def _row(self, body: bytes) -> bytes | None:
        return _spelt_out(body, *self._code)

    def _is_enough(self, number: int, basis: Basis) -> bool:
        return basis.rank >= (self._need(number).rows or self._width) and not self._lacks(number, basis)

    def _need(self, number: int) -> RowRange:
        feeder = self._feeders[number]
        return WHOLE if feeder is None else self._needs[feeder]

    def _lacks(self, number: int, basis: Basis) -> int:
        need = self._need(number)
        if need == WHOLE:
            return self._width - basis.rank
        return basis.rank_deficit(outer.vectors(need, *self._code))

    def _need_of(self, peer: int) -> tuple[Hashable, int]:
        run = self._runs[peer]
        return run, run.rows or self._width

    def _send(self, number: int, basis: Basis, peer: int, count: int) -> None:
        self._send_mixes(number, basis, self._runs[peer], count)

    def _send_mixes(self, number: int, basis: Basis, run: RowRange, count: int) -> None:
        for _ in range(count):
            self._seed = (self._seed + 1) & 0xFF
            if data := basis.express(outer.combination(run, self._seed, *self._code)):
                self._parts.radio.send(Coded(number, outer.name_of(run, self._seed, self._degree) + data))

    def _pass_on(self, number: int, batch: OpenBatch) -> None:
        peers, with_spares = list(batch.owed), self._parts.neighbours.with_spares
        needs = tuple([self._runs[peer] for peer in peers])
        for run, count, taker in _burst_for(needs, self._rows_in_use, self._width):
            self._send_mixes(number, batch.basis, run, with_spares(count, peers[taker]))

    def _learnt(self, number: int, basis: Basis) -> None:
        pass  # a mix of half a run would need its coefficients spelt out

    def _narrow(self, batch: OpenBatch) -> None:
        runs = {self._runs[peer] for peer in batch.owed}
        if WHOLE in runs:
            return
        rows = {row for run in runs for row in outer.members(run, self._rows_in_use)}
        if len(rows) < batch.basis.rank // 2:
            narrow = self._parts.shape.basis()
            for coefficients in (outer.row(row, self._width, self._degree) for row in sorted(rows)):
                if data := batch.basis.express(coefficients):
                    narrow.absorb(coefficients + data)
            batch.basis = narrow


@lru_cache(maxsize=16)  # simulated neighbours share a process, and so the work
def _spelt_out(body: bytes, rows_in_use: int, generation_size: int, degree: int) -> bytes | None:
    if not (data := body[degree + _NAME_BYTES :]):
        return None
    first, rows, seed = int.from_bytes(body[:degree]), body[degree], body[degree + 1]
    if rows >= generation_size or (first and not rows):
        return None
    return outer.combination(RowRange(first, rows), seed, rows_in_use, generation_size, degree) + data


@lru_cache(maxsize=1024)  # most of a round's batches go on to the same peers
def _burst_for(
    needs: tuple[RowRange, ...], rows_in_use: int, generation_size: int
) -> tuple[tuple[RowRange, int, int], ...]:
    """One burst for all: a row that two neighbours need goes once, and counts towards a whole batch.

    Each part of it is a run, how many mixes of that run, and the place in `needs` of one who takes them.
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
def _shape(deployed: int, quorum: int, readings_per_hour: int) -> BatchShape:
    """GF(256), if its rows go round with a sixth of a quorum silent, and chance leaves room for two thirds.

    The larger field costs more flash.
    """
    allowed = quorum - 1 - usual_slack(quorum)
    plain, larger = (
        _best_shape(
            deployed, widest_batch(deployed, quorum, readings_per_hour, _WIDEST, degree), allowed, degree
        )
        for degree in (1, 2)
    )
    few, many = quorum // 6, 2 * quorum // 3
    goes_round = (
        deployed <= outer.rows_in(1) or Guided.share_for(deployed - few, plain, allowed - few) != FULL_RANK
    )
    has_room = many + Guided.most_blind(max(deployed - many, 0), plain, FULL_RANK) < quorum
    return plain if goes_round and has_room else larger


def _best_shape(deployed: int, widest: int, allowed: int, degree: int) -> BatchShape:
    """Flow falls as width times share grows. Shares are whole motes, so a little less width may give more."""
    symbol_bytes = (CODED_BYTES - degree - _NAME_BYTES) // degree * degree
    shapes = [
        BatchShape(generation_size, symbol_bytes, degree)
        for generation_size in range(widest, widest - 1 - widest // 10, -1)
    ]
    return max(shapes, key=lambda shape: shape.generation_size * Guided.share_for(deployed, shape, allowed))
