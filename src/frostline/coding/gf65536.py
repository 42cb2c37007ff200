"""GF(65,536), built on GF(256) so that the same kernels, and the same decoder, serve both.

An element is a + b·y, where y² = y + 32. A vector is all its a's, then all its b's. The vectors v and y·v
span over GF(256) what v alone spans over GF(65,536).

So a codeword of the larger field is two codewords over GF(256), of twice as many symbols half as long. It is
written as its coefficients v, the data that goes with v, and the data that goes with y·v.
"""

from frostline.coding import gf256
from frostline.coding.basis import Basis, combine
from frostline.coding.gf256 import PRODUCTS

Y_SQUARED_LESS_Y = 32  # y² + y takes this value nowhere in GF(256), which is what makes a field


def times_y(vector: bytes) -> bytes:
    half = len(vector) // 2
    low, high = vector[:half], vector[half:]
    total = int.from_bytes(low) ^ int.from_bytes(high)
    return high.translate(PRODUCTS[Y_SQUARED_LESS_Y]) + total.to_bytes(half)


def powers(x: int, count: int) -> bytes:
    """The vector (1, x, x², …), where the low byte of x is its a and the high byte its b."""
    if 0 < x < 256:
        return gf256.powers(x, count) + bytes(count)
    low, high = bytes((1, x & 0xFF)), bytes((0, x >> 8))
    while len(low) < count:  # the powers so far, times the last of them, are as many more
        product = combine(low[-1:] + high[-1:], low + high + times_y(low + high))
        low, high = low + product[1 : len(low)], high + product[len(low) + 1 :]
    return low[:count] + high[:count]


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


def full_rank(generation_size: int, content: bytes) -> Gf65536Basis:
    """The basis of an encoder that has all of `content`, cut into twice that many symbols over GF(256)."""
    basis = Gf65536Basis(generation_size)
    for place in range(generation_size):
        unit = (bytes(place) + b"\1").ljust(2 * generation_size, b"\0")
        basis.absorb(unit + combine(unit, content) + combine(times_y(unit), content))
    return basis
