"""The linear system that thin shares (shares.py) make, for a reader with memory to spare.

Its unknowns are a batch's slices, symbol by symbol. Batches that have the same holders have the same
coefficients, so they are solved at once, with their slices side by side.

A sum involves only its mote's rows. So the solver takes as unknowns the symbols of the rows of which it has
most sums, solves each of those as far as it goes, and eliminates densely only what they leave open.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from random import Random

from frostline.coding import gf65536, outer
from frostline.coding.basis import Basis, combine
from frostline.coding.shares import Coding
from frostline.coding.wide_basis import Gf65536Basis

try:
    from frostline.coding.native import eliminate
except ImportError:  # it was not built
    from frostline.coding.reference import eliminate

__all__ = ["Encoder", "ShareSystem", "coefficients_of", "eliminate", "outer_vectors"]

_PROBE_BYTES = 6  # vectors of the null space, on all of which a sum that adds rank vanishes once in 2⁴⁸
_SPARE_SUMS = 4  # for the dense part, which so many more make all but sure of full rank

Sum = tuple[bytes, bytes]  # its weights, and its data


def outer_vectors(coding: Coding, row: int) -> list[bytes]:
    """Over GF(256), the rows of a mote whose first is this. Each has as many of a sum's weights."""
    rows = [outer.row(number, coding.generation_size, coding.degree) for number in coding.rows_of(row)]
    return (
        rows if coding.degree == 1 else [one for vector in rows for one in (vector, gf65536.times_y(vector))]
    )


def coefficients_of(coding: Coding, row: int, weights: bytes) -> bytes:
    """A sum's weight on each unknown."""
    factors, symbols = b"".join(outer_vectors(coding, row)), coding.generation_size * coding.degree
    return b"".join([combine(factors[at::symbols], weights) for at in range(symbols)])


class Encoder:
    """The sums that motes should hold, given all the slices."""

    def __init__(self, coding: Coding, slices: bytes) -> None:
        self._coding = coding
        self._slices = slices
        self._symbols: dict[int, bytes] = {}  # by a mote's first row: those of all its rows

    def sum_of(self, row: int, weights: bytes) -> bytes:
        if row not in self._symbols:
            vectors = outer_vectors(self._coding, row)
            self._symbols[row] = b"".join([combine(vector, self._slices) for vector in vectors])
        return combine(weights, self._symbols[row])


class ShareSystem:
    """Takes sums of `width` bytes as they come, and keeps those that may add rank.

    A sum is first held against its own row's, which is cheap. Only once the count says that there may be
    enough is the whole solved. If that falls short, later sums are held against its null space too.
    """

    def __init__(self, coding: Coding, width: int) -> None:
        self.coding = coding
        self.width = width
        self.missing_rank = coding.unknowns  # at least
        self._sums: dict[int, list[Sum]] = defaultdict(list)  # by a mote's first row
        self._spans: dict[int, Basis] = defaultdict(lambda: Basis(coding.slices))  # if it has just that one
        self._null_space: Encoder | None = None
        self._solution: bytes | None = None

    def would_gain(self, row: int, weights: Sequence[bytes]) -> bool:
        """It may say so of a sum that adds nothing, but next to never denies one that does."""
        if self._solution is not None:
            return False
        if row in self._spans and not self._spans[row].rank_deficit(b"".join(weights)):
            return False
        return any(self._is_new(row, one) for one in weights)

    def add(self, row: int, weights: bytes, data: bytes) -> bool:
        """Whether it was kept."""
        if self._solution is not None or not self._is_new(row, weights):
            return False
        if self.coding.rows_each == 1 and not self._spans[row].absorb(weights):
            return False
        self._sums[row].append((weights, data))
        self.missing_rank = max(self.missing_rank - 1, 0)
        return True

    def solve(self) -> bytes | None:
        """The slices, joined, or None short of full rank."""
        if self._solution is None and not self.missing_rank:
            slices, self.missing_rank = _Solver(self.coding, self.width, self._sums).solve()
            length = self.width + _PROBE_BYTES
            starts = range(0, len(slices), length)
            if self.missing_rank:
                probes = b"".join([slices[at + self.width : at + length] for at in starts])
                self._null_space = Encoder(self.coding, probes)
            else:
                self._solution = b"".join([slices[at : at + self.width] for at in starts])
        return self._solution

    def _is_new(self, row: int, weights: bytes) -> bool:
        return self._null_space is None or any(self._null_space.sum_of(row, weights))


class _Solver:
    """One attempt. Each sum's data gains `_PROBE_BYTES` of zeros, and what stays open is set at random."""

    def __init__(self, coding: Coding, width: int, sums: dict[int, list[Sum]]) -> None:
        self._coding = coding
        self._data_bytes = width + _PROBE_BYTES
        self._others = dict(sorted(sums.items(), key=lambda item: -len(item[1])))
        if coding.rows_each == 1:
            self._chosen = {
                row: self._others.pop(row) for row in list(self._others)[: coding.generation_size]
            }
        else:
            self._chosen = {row: [] for row in range(coding.generation_size)}
        self._open = coding.unknowns - sum(map(len, self._chosen.values()))

    def solve(self) -> tuple[bytes, int]:
        """The slices, and how much rank is missing."""
        values, missing = self._solve_open() if self._open else ([], 0)
        slices = self._outer(values, b"").solve()
        assert slices is not None  # since any rows, as many as the symbols, are independent
        return slices, missing

    def _outer(self, values: Iterable[bytes], gap: bytes) -> Basis:
        """The chosen rows, where each slice that their own sums leave open takes the next of `values`."""
        size, degree, slices = self._coding.generation_size, self._coding.degree, self._coding.slices
        basis = Basis(size) if degree == 1 else Gf65536Basis(size)
        left, zeros = iter(values), bytes(_PROBE_BYTES)
        for row, sums in self._chosen.items():
            own = Basis(slices)
            for weights, data in sums:
                own.absorb(weights + gap + data + zeros)
            for column in own.free_columns():
                own.absorb(_unit(column, slices) + next(left))
            basis.absorb(outer.row(row, size, degree) + (own.solve() or b""))
        return basis

    def _solve_open(self) -> tuple[list[bytes], int]:
        count, length = self._open, self._open + self._data_bytes
        symbolic = self._outer([_unit(at, length) for at in range(count)], bytes(count))
        echelon, sources = eliminate(self._equations(symbolic, count + _SPARE_SUMS), count, length)
        if len(sources) < count and sum(map(len, self._others.values())) > count + _SPARE_SUMS:
            echelon, sources = eliminate(self._equations(symbolic, None), count, length)
        if missing := count - len(sources):
            rng = Random(echelon)
            free = [
                _unit(at, count) + rng.randbytes(self._data_bytes) for at in range(count) if at not in sources
            ]
            echelon, sources = eliminate(echelon + b"".join(free), count, length)
        ends = {pivot: (place + 1) * length for place, pivot in enumerate(sources)}
        return [echelon[ends[at] - self._data_bytes : ends[at]] for at in range(count)], missing

    def _equations(self, symbolic: Basis, enough: int | None) -> bytes:
        """The other rows' sums, in terms of the open slices."""
        coding = self._coding
        symbols: dict[int, bytes] = {}
        equations: list[bytes] = []
        gap, zeros = bytes(self._open), bytes(_PROBE_BYTES)
        for first, sums in self._others.items():
            if enough is not None and len(equations) >= enough:
                break
            for row in coding.rows_of(first):
                if row not in symbols:
                    symbols[row] = (
                        symbolic.express(outer.row(row, coding.generation_size, coding.degree)) or b""
                    )
            own = b"".join([symbols[row] for row in coding.rows_of(first)])
            equations += [
                combine(b"\1\1", combine(weights, own) + gap + data + zeros) for weights, data in sums
            ]
        return b"".join(equations)


def _unit(place: int, length: int) -> bytes:
    return (bytes(place) + b"\1").ljust(length, b"\0")
