"""What is known of one batch: the span of the codewords heard so far.

A codeword is `bytes`: `generation_size` coefficients, then data, which is the batch's `generation_size`
source symbols summed
with those coefficients as weights. A basis keeps its rows in reduced row echelon form, ordered by pivot, so
they depend on the span alone and not on the order of hearing, and at full rank their data is the batch.
"""

from frostline.coding.reference import GENERATION_SIZE_MAX

try:
    from frostline.coding.native import absorb, combine, inconsistent_rows, rank_deficit, solve
except ImportError:  # it was not built
    from frostline.coding.reference import absorb, combine, inconsistent_rows, rank_deficit, solve

__all__ = ["Basis", "combine", "full_rank", "inconsistent_rows", "solve"]


class Basis:
    __slots__ = ("_length", "_pivots", "_rows", "generation_size", "rank")

    def __init__(self, generation_size: int) -> None:
        if not 1 <= generation_size <= GENERATION_SIZE_MAX:
            raise ValueError(f"a width of {generation_size} is not between 1 and {GENERATION_SIZE_MAX}")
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
        if self.rank == self.generation_size or not absorb(
            self._rows, self._pivots, self.generation_size, row
        ):
            return False
        self.rank += 1
        return True

    def recode(self, weights: bytes) -> bytes:
        """The sum of the `rank` rows, each times its weight."""
        if len(weights) != self.rank:
            raise ValueError(f"{len(weights)} weights were given for {self.rank} rows")
        return combine(weights, self._rows) if weights else bytes(self._length)

    def express(self, coefficients: bytes) -> bytes | None:
        """The data of the codeword with these coefficients, or None if it is outside the span."""
        if len(coefficients) != self.generation_size:
            raise ValueError(
                f"{len(coefficients)} coefficients were given for a width of {self.generation_size}"
            )
        # In reduced form, a row's weight is the coefficient in its pivot's column.
        row = self.recode(bytes(self._pivots.translate(coefficients.ljust(256))))
        return row[self.generation_size :] if row.startswith(coefficients) else None

    def rank_deficit(self, vectors: bytes) -> int:
        """How much the rank would grow with these concatenated coefficient vectors."""
        if len(vectors) % self.generation_size:
            raise ValueError(f"{len(vectors)} bytes are not whole vectors of {self.generation_size}")
        return (
            rank_deficit(self._rows, self._pivots, self.generation_size, vectors)
            if self.rank < self.generation_size
            else 0
        )

    def null_vector(self, weights: bytes) -> bytes:
        """A vector orthogonal to the span's coefficients, uniformly random if the `generation_size` weights
        are."""
        free = [column for column in range(self.generation_size) if column not in self._pivots]
        if not self.rank or not free:
            return weights if free else bytes(self.generation_size)
        columns = b"".join([self._rows[column :: self._length] for column in free])
        sums, vector = combine(bytes(weights[column] for column in free), columns), bytearray(weights)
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
    """The basis of one who has all of `content`, cut into `generation_size` equal symbols."""
    basis = Basis(generation_size)
    size, rest = divmod(len(content), generation_size)
    if rest:
        raise ValueError(f"{len(content)} bytes cannot be cut into {generation_size} equal symbols")
    for place in range(generation_size):
        unit = (bytes(place) + b"\1").ljust(generation_size, b"\0")
        basis.absorb(unit + content[place * size : (place + 1) * size])
    return basis
