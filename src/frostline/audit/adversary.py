"""Someone who has read the coefficients, and looks for the most motes that together fall short of full rank.

Such a *blind* set is all the motes whose codewords lie in one hyperplane. Finding the best is NP-hard, so
this is a search, and gives a lower bound. It keeps a tableau as the simplex method does: a column for
each codeword, a row for each dimension. A row is *spent* once a chosen codeword has been pivoted into it,
and a codeword is inside the subspace when it is zero in every row that is still free.

Growing spends all rows but one, on the heaviest bundle of parallel codewords or on the motes nearest to a
point, which is how a starved subtree is found. Swapping frees the rows that hold the fewest motes inside,
and grows again elsewhere, so that low-rank families from all over the basin pile up in one hyperplane.

Thin shares have hundreds of dimensions. There it takes whole rows, as many as a hyperplane can hold, and
searches so in the few dimensions that those leave.
"""

import random

import numpy as np
from numpy.typing import NDArray

from frostline.audit.record import Mask, Motes, Points
from frostline.audit.share_matrix import TIMES, ShareMatrix
from frostline.audit.subsets import distances_m
from frostline.coding.basis import Basis, combine
from frostline.coding.gf256 import inverse
from frostline.coding.share_system import outer_vectors
from frostline.coding.shares import Coding

_INVERSES = np.array([0, *map(inverse, range(1, 256))], dtype=np.uint8)
_SKETCH_ROWS = 4  # parallel codewords are told by this many random sums of the free rows: one 32-bit key


def blind_set(
    batch: ShareMatrix,
    pool: Mask,
    positions_m: Points,
    rng: random.Random,
    swaps: int = 0,
    start: Motes | None = None,
) -> Mask:
    """A large set within `pool` that cannot decode `batch`. It grows from the motes of `start`, if any."""
    if not pool[batch.holders].any():
        return pool
    sums, coding = batch.sums, batch.sums.coding
    favoured = pool[sums.holders] if start is None else np.isin(sums.holders, start)
    size = coding.generation_size * coding.degree
    span, lone = Basis(size), Coding(coding.generation_size, coding.degree, coding.slices, coding.sums)
    for row in _fullest_rows(coding, sums.rows[favoured])[0]:
        for vector in outer_vectors(lone, row):
            span.absorb(vector)
    functionals = [
        list(span.null_vector(bytes(at) + b"\1" + bytes(size - 1 - at))) for at in span.free_columns()
    ]
    vectors = sums.through(np.array(functionals, dtype=np.uint8))
    rest = sums.holders.repeat(coding.sums), vectors.reshape(-1, vectors.shape[2])
    # Bundles show weights that repeat. Without those, it pays to take all the sums of each mote in turn.
    starts = None, np.array(rng.sample(sums.holders.tolist(), min(len(sums.holders), 4 * coding.slices)))
    return max(
        (blind_to_vectors(*rest, pool, positions_m, rng, swaps, one) for one in starts), key=np.count_nonzero
    )


def blind_to_vectors(
    holders: Motes,
    vectors: NDArray[np.uint8],
    pool: Mask,
    positions_m: Points,
    rng: random.Random,
    swaps: int = 0,
    start: Motes | None = None,
) -> Mask:
    """The same for coefficients that are written out, a row each. Some holder must be in the pool."""
    in_pool = pool[holders]
    holders = holders[in_pool]
    search = _Search(vectors[in_pool], holders, positions_m[holders], rng)
    if start is not None:
        search.take_in_order(np.flatnonzero(np.isin(holders, start)), leave=1)
    search.take_heaviest()
    for _ in range(swaps):
        search.swap()
    blind = pool.copy()
    blind[holders[search.outside()]] = False
    return blind


def _fullest_rows(coding: Coding, firsts: Motes) -> tuple[list[int], int]:
    """One row fewer than decodes, and how many of the motes with these first rows they cover."""
    held, counts = coding.generation_size - 1, np.bincount(firsts, minlength=coding.rows)
    if coding.rows_each == 1:
        rows = np.argsort(-counts, kind="stable")[:held]
        return rows.tolist(), int(counts[rows].sum())
    covered = sum(
        (np.roll(counts, -step) for step in range(held - coding.rows_each + 1)), np.zeros_like(counts)
    )
    return [(int(covered.argmax()) + step) % coding.rows for step in range(held)], int(covered.max())


class _Search:
    """The tableau of one search for a hyperplane that holds many codewords."""

    def __init__(
        self, vectors: NDArray[np.uint8], holders: Motes, places_m: Points, rng: random.Random
    ) -> None:
        self._tableau = vectors.T.copy()
        self._free = list(range(len(self._tableau)))
        self._holders = holders
        self._places_m = places_m
        self._rng = rng
        self._weights = 1 / np.bincount(holders)[holders]  # a mote is blind only with all its codewords

    def outside(self) -> Mask:
        """By codeword."""
        return np.asarray(self._tableau[self._free].any(axis=0))

    def take_in_order(self, columns: Motes, leave: int) -> None:
        while len(self._free) > leave and len(columns := columns[self.outside()[columns]]):
            self._pivot(int(columns[0]))

    def take_heaviest(self) -> None:
        """Among bundles of one weight, the nearest to a random point comes first."""
        nearest = self._round_a_point()
        weights = self._weights[nearest]
        while len(self._free) > 1:
            keys = self._directions()[nearest]
            _, firsts, bundles = np.unique(keys, return_index=True, return_inverse=True)
            totals = np.bincount(bundles, np.where(keys, weights, 0))
            if not totals.any():
                return
            self._pivot(int(nearest[firsts[totals == totals.max()].min()]))

    def swap(self) -> None:
        before = (self._tableau.copy(), self._free.copy())
        lost = self._motes_outside()
        spent = len(self._tableau) - len(self._free)
        for _ in range(min(spent, self._rng.randint(1, 2 + spent // self._rng.choice((2, 8))))):
            self._free_a_cheap_row()
        self.take_in_order(self._round_a_point(), leave=self._rng.randint(1, max(1, len(self._free) - 1)))
        self.take_heaviest()
        if self._motes_outside() > lost:
            self._tableau, self._free = before

    def _motes_outside(self) -> int:
        return int(np.count_nonzero(np.bincount(self._holders[self.outside()])))

    def _round_a_point(self) -> Motes:
        centre_m = self._places_m[self._rng.randrange(len(self._places_m))]
        return np.argsort(distances_m(self._places_m, centre_m))

    def _free_a_cheap_row(self) -> None:
        costs = np.count_nonzero(self._tableau[:, ~self.outside()], axis=1).tolist()
        spent = [row for row in range(len(costs)) if row not in self._free]
        self._free.append(min(spent, key=lambda row: costs[row] * self._rng.uniform(1, 2)))

    def _directions(self) -> NDArray[np.uint32]:
        """A key for each codeword: zero inside the subspace, and the same for those parallel beyond it."""
        free = self._tableau[self._free].tobytes()
        sums = b"".join(combine(self._rng.randbytes(len(self._free)), free) for _ in range(_SKETCH_ROWS))
        sketch = np.frombuffer(sums, dtype=np.uint8).reshape(_SKETCH_ROWS, -1)
        leading = sketch[0]
        for row in sketch[1:]:
            leading = np.where(leading, leading, row)
        scaled = TIMES.take((_INVERSES.take(leading).astype(np.intp) << 8)[:, None] + sketch.T)
        return np.ascontiguousarray(scaled).view(np.uint32).ravel()

    def _pivot(self, column: int) -> None:
        tableau = self._tableau
        row = next(row for row in self._free if tableau[row, column])
        factors = TIMES[_INVERSES[tableau[row, column]]].take(tableau[:, column])
        factors[row] = 0
        tableau ^= TIMES[factors].take(tableau[row], axis=1)
        self._free.remove(row)
