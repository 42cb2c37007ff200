"""The decoder of basis.py, for codewords over GF(65,536).

Such a codeword is two over GF(256), of twice as many symbols half as long (gf65536.py). It is written as its
coefficients v, the data that goes with v, and the data that goes with y·v.
"""

from frostline.coding.basis import Basis, combine
from frostline.coding.gf65536 import times_y


def split(row: bytes, generation_size: int) -> tuple[bytes, bytes]:
    """A codeword of that many symbols, as its two codewords over GF(256)."""
    middle, odd = divmod(len(row) + 2 * generation_size, 2)
    if odd or len(row) < 2 * generation_size:
        raise ValueError(f"a row of {len(row)} bytes is no codeword over GF(65,536)")
    return row[:middle], times_y(row[: 2 * generation_size]) + row[middle:]


class Gf65536Basis(Basis):
    """A basis whose generation size and rank count elements of GF(65,536), which take two bytes each."""

    __slots__ = ("_gf256",)

    def __init__(self, generation_size: int) -> None:
        super().__init__(generation_size)
        self._gf256 = Basis(2 * generation_size)

    def absorb(self, row: bytes) -> bool:
        first, second = split(row, self.generation_size)
        if not self._gf256.absorb(first):
            return False
        self._gf256.absorb(second)
        self.rank += 1
        return True

    def recode(self, weights: bytes) -> bytes:
        first = self._gf256.recode(weights)
        return first + (self._gf256.express(times_y(first[: 2 * self.generation_size])) or b"")

    def express(self, coefficients: bytes) -> bytes | None:
        first = self._gf256.express(coefficients)
        return first and first + (self._gf256.express(times_y(coefficients)) or b"")

    def rank_deficit(self, vectors: bytes) -> int:
        """With each vector v, `vectors` must hold y·v."""
        return self._gf256.rank_deficit(vectors) // 2

    def solve(self) -> bytes | None:
        return self._gf256.solve()


def full_rank(generation_size: int, content: bytes) -> Basis:
    """The basis of an encoder that has all of `content`, cut into that many symbols."""
    wide = Gf65536Basis(generation_size)
    for place in range(generation_size):
        unit = (bytes(place) + b"\1").ljust(2 * generation_size, b"\0")
        wide.absorb(unit + combine(unit, content) + combine(times_y(unit), content))
    return wide
