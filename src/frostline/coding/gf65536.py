"""GF(65,536), built on GF(256) so that the same kernels, and the same decoder, serve both.

An element is a + b·y, where y² = y + 32. A vector is all its a's, then all its b's. Multiplying it by y
gives its *twin*, and a vector and its twin span over GF(256) what the vector alone spans over GF(65,536).

So a codeword of the larger field is two plain ones, of twice as many symbols half as long. It is written as
the first one's coefficients, the first one's data, and then its twin's data.
"""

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
    factor, power, both = x.to_bytes(2, "little"), b"\1\0", b""
    for _ in range(count):
        both += power
        power = combine(factor, power + times_y(power))
    return both[::2] + both[1::2]


def split(row: bytes, generation_size: int) -> tuple[bytes, bytes]:
    """A codeword of that many symbols, as its two plain ones."""
    middle, odd = divmod(len(row) + 2 * generation_size, 2)
    if odd or len(row) < 2 * generation_size:
        raise ValueError(f"a row of {len(row)} bytes is no pair of twins")
    return row[:middle], times_y(row[: 2 * generation_size]) + row[middle:]


class Gf65536Basis(Basis):
    """Width and rank count elements of GF(65,536). Each weight and coefficient takes two bytes."""

    __slots__ = ("_plain",)

    def __init__(self, generation_size: int) -> None:
        super().__init__(generation_size)
        self._plain = Basis(2 * generation_size)

    def absorb(self, row: bytes) -> bool:
        first, second = split(row, self.generation_size)
        if not self._plain.absorb(first):
            return False
        self._plain.absorb(second)
        self.rank += 1
        return True

    def recode(self, weights: bytes) -> bytes:
        first = self._plain.recode(weights)
        return first + (self._plain.express(times_y(first[: 2 * self.generation_size])) or b"")

    def express(self, coefficients: bytes) -> bytes | None:
        first = self._plain.express(coefficients)
        return first and first + (self._plain.express(times_y(coefficients)) or b"")

    def rank_deficit(self, vectors: bytes) -> int:
        """`vectors` must hold the twin of each."""
        return self._plain.rank_deficit(vectors) // 2

    def solve(self) -> bytes | None:
        return self._plain.solve()


def full_rank(generation_size: int, content: bytes) -> Gf65536Basis:
    """The basis of one who has all of `content`, cut into twice `generation_size` plain symbols."""
    basis = Gf65536Basis(generation_size)
    for place in range(generation_size):
        unit = (bytes(place) + b"\1").ljust(2 * generation_size, b"\0")
        basis.absorb(unit + combine(unit, content) + combine(times_y(unit), content))
    return basis
