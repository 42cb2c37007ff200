"""What is known of one batch: the span of the codewords heard so far.

A codeword is `bytes`: `width` coefficients, then data, which is the batch's `width` source symbols summed
with those coefficients as weights. A basis keeps its rows in reduced row echelon form, ordered by pivot, so
they depend on the span alone and not on the order of hearing, and at full rank their data is the batch.
"""

from frostline.coding.reference import MOST_WIDTH

try:
    from frostline.coding.native import absorb, combine, lacks, misfits, solve
except ImportError:  # it was not built
    from frostline.coding.reference import absorb, combine, lacks, misfits, solve

__all__ = ["Basis", "combine", "misfits", "solve", "whole"]


class Basis:
    __slots__ = ("_length", "_pivots", "_rows", "rank", "width")

    def __init__(self, width: int) -> None:
        if not 1 <= width <= MOST_WIDTH:
            raise ValueError(f"a width of {width} is not between 1 and {MOST_WIDTH}")
        self.width = width
        self.rank = 0
        self._length = 0  # of a row; the first one fixes it
        self._rows = bytearray()
        self._pivots = bytearray()

    def absorb(self, row: bytes) -> bool:
        """Take in a codeword, and say whether it was innovative."""
        if len(row) != self._length or not row:
            if self._length or len(row) < self.width:
                raise ValueError(f"a row of {len(row)} bytes does not fit this basis")
            self._length = len(row)
        if self.rank == self.width or not absorb(self._rows, self._pivots, self.width, row):
            return False
        self.rank += 1
        return True

    def mix(self, weights: bytes) -> bytes:
        """The sum of the `rank` rows, each times its weight."""
        if len(weights) != self.rank:
            raise ValueError(f"{len(weights)} weights were given for {self.rank} rows")
        return combine(weights, self._rows) if weights else bytes(self._length)

    def express(self, coefficients: bytes) -> bytes | None:
        """The data of the codeword with these coefficients, or None if it is outside the span."""
        if len(coefficients) != self.width:
            raise ValueError(f"{len(coefficients)} coefficients were given for a width of {self.width}")
        # In reduced form, a row's weight is the coefficient in its pivot's column.
        row = self.mix(bytes(self._pivots.translate(coefficients.ljust(256))))
        return row[self.width :] if row.startswith(coefficients) else None

    def lacks(self, vectors: bytes) -> int:
        """How much the rank would grow with these concatenated coefficient vectors."""
        if len(vectors) % self.width:
            raise ValueError(f"{len(vectors)} bytes are not whole vectors of {self.width}")
        return lacks(self._rows, self._pivots, self.width, vectors) if self.rank < self.width else 0

    def orthogonal(self, weights: bytes) -> bytes:
        """A vector orthogonal to the span's coefficients, uniformly random if the `width` weights are."""
        free = [column for column in range(self.width) if column not in self._pivots]
        if not self.rank or not free:
            return weights if free else bytes(self.width)
        columns = b"".join([self._rows[column :: self._length] for column in free])
        sums, vector = combine(bytes(weights[column] for column in free), columns), bytearray(weights)
        for pivot, total in zip(self._pivots, sums, strict=True):
            vector[pivot] = total
        return bytes(vector)

    def solve(self) -> bytes | None:
        """The source symbols, concatenated, or None short of full rank."""
        if self.rank < self.width:
            return None
        starts = range(0, len(self._rows), self._length)
        return b"".join([self._rows[start + self.width : start + self._length] for start in starts])


def whole(width: int, content: bytes) -> Basis:
    """The basis of one who has all of `content`, cut into `width` equal symbols."""
    basis = Basis(width)
    size, rest = divmod(len(content), width)
    if rest:
        raise ValueError(f"{len(content)} bytes cannot be cut into {width} equal symbols")
    for place in range(width):
        unit = (bytes(place) + b"\1").ljust(width, b"\0")
        basis.absorb(unit + content[place * size : (place + 1) * size])
    return basis
