"""The RLNC decoder and recoder for one generation, which the rest of the project calls a batch.

A codeword is `bytes`: a coefficient for each source symbol of the generation, then data, which is the sum of
those symbols with the coefficients as weights. A basis keeps its rows in reduced row echelon form, ordered by
pivot. So they depend on the span alone and not on the order of arrival, and at full rank their data is the
batch.
"""

from frostline.coding.reference import GENERATION_SIZE_MAX

try:
    from frostline.coding.native import absorb, combine, inconsistent_rows, rank_deficit, solve
except ImportError:  # it was not built
    from frostline.coding.reference import absorb, combine, inconsistent_rows, rank_deficit, solve

__all__ = ["Basis", "combine", "full_rank", "inconsistent_rows", "solve"]


class Basis:
    """The span of the codewords received so far, kept by incremental Gauss-Jordan elimination."""

    __slots__ = ("_length", "_pivots", "_rows", "generation_size", "rank")

    def __init__(self, generation_size: int) -> None:
        if not 1 <= generation_size <= GENERATION_SIZE_MAX:
            raise ValueError(f"a generation has 1 to {GENERATION_SIZE_MAX} symbols, not {generation_size}")
        self.generation_size = generation_size
        self.rank = 0
        self._length = 0  # of a row; the first one fixes it
        self._rows = bytearray()
        self._pivots = bytearray()

    def absorb(self, row: bytes) -> bool:
        """Take in a codeword, and say whether it was innovative."""
        if len(row) != self._length or not row:
            if self._length or len(row) < self.generation_size:
                raise ValueError(f"a row of {len(row)} bytes does not fit this basis")
            self._length = len(row)
        size = self.generation_size
        if self.rank == size or not absorb(self._rows, self._pivots, size, row):
            return False
        self.rank += 1
        return True

    def recode(self, weights: bytes) -> bytes:
        """A new codeword: the sum of the `rank` rows, each times its weight."""
        if len(weights) != self.rank:
            raise ValueError(f"{len(weights)} weights were given for {self.rank} rows")
        return combine(weights, self._rows) if weights else bytes(self._length)

    def express(self, coefficients: bytes) -> bytes | None:
        """The data of the codeword with these coefficients, or None if it is outside the span."""
        if len(coefficients) != self.generation_size:
            raise ValueError(
                f"{len(coefficients)} coefficients were given for {self.generation_size} symbols"
            )
        # In reduced form, a row's weight is the coefficient in its pivot's column.
        row = self.recode(bytes(self._pivots.translate(coefficients.ljust(256))))
        return row[self.generation_size :] if row.startswith(coefficients) else None

    def rank_deficit(self, vectors: bytes) -> int:
        """How much the rank would grow with these concatenated coefficient vectors."""
        size = self.generation_size
        if len(vectors) % size:
            raise ValueError(f"{len(vectors)} bytes are not whole vectors of {size}")
        return rank_deficit(self._rows, self._pivots, size, vectors) if self.rank < size else 0

    def free_columns(self) -> list[int]:
        """Those without a pivot."""
        return [column for column in range(self.generation_size) if column not in self._pivots]

    def null_vector(self, weights: bytes) -> bytes:
        """A vector orthogonal to the span's coefficients, and uniformly random if the weights are."""
        free = self.free_columns()
        if not self.rank or not free:
            return weights if free else bytes(self.generation_size)
        columns = b"".join([self._rows[column :: self._length] for column in free])
        sums = combine(bytes(weights[column] for column in free), columns)
        vector = bytearray(weights)
        for pivot, total in zip(self._pivots, sums, strict=True):
            vector[pivot] = total
        return bytes(vector)

    def solve(self) -> bytes | None:
        """The source symbols, concatenated, or None short of full rank."""
        if self.rank < self.generation_size:
            return None
        starts = range(0, len(self._rows), self._length)
        return b"".join([self._rows[start + self.generation_size : start + self._length] for start in starts])


def full_rank(generation_size: int, content: bytes) -> Basis:
    """The basis of an encoder that has all of `content`, cut into `generation_size` equal symbols."""
    basis = Basis(generation_size)
    size, rest = divmod(len(content), generation_size)
    if rest:
        raise ValueError(f"{len(content)} bytes cannot be cut into {generation_size} equal symbols")
    for place in range(generation_size):
        unit = (bytes(place) + b"\1").ljust(generation_size, b"\0")
        basis.absorb(unit + content[place * size : (place + 1) * size])
    return basis
