"""The row kernels in plain Python: the definition of what `native.c` must do, and its stand-in.

A matrix is rows of one length, concatenated. An echelon is a matrix in reduced row echelon form together
with `pivots`, the ascending columns of its leading ones, a byte for each row. Pivots lie in the first
`generation_size` columns, which are the coefficients.
"""

from bisect import bisect
from collections.abc import Iterator

from frostline.coding.gf256 import PRODUCTS, inverse

GENERATION_SIZE_MAX = 255  # a pivot is kept in a byte


def combine(weights: bytes, rows: bytes | bytearray, /) -> bytes:
    """The sum of the rows, each times its weight."""
    length = len(rows) // len(weights) if weights else 0
    if length * len(weights) != len(rows):
        raise ValueError("there must be one weight for each row")
    total = 0
    for place, weight in enumerate(weights):
        if weight:
            total ^= int.from_bytes(rows[place * length : (place + 1) * length].translate(PRODUCTS[weight]))
    return total.to_bytes(length)


def absorb(rows: bytearray, pivots: bytearray, generation_size: int, row: bytes, /) -> bool:
    """Add `row` to the echelon, unless its coefficients are already in the span."""
    length = len(row)
    if pivots:
        row = _add(row, combine(bytes(row[pivot] for pivot in pivots), rows))
    pivot = length - len(row.lstrip(b"\0"))
    if pivot >= generation_size:
        return False
    row = row.translate(PRODUCTS[inverse(row[pivot])])
    rows[:] = _add(rows, b"".join([row.translate(PRODUCTS[factor]) for factor in rows[pivot::length]]))
    place = bisect(pivots, pivot)
    pivots.insert(place, pivot)
    rows[place * length : place * length] = row
    return True


def rank_deficit(rows: bytearray, pivots: bytearray, generation_size: int, vectors: bytes, /) -> int:
    """How much the echelon's rank would grow with these coefficient vectors."""
    length = len(rows) // len(pivots) if pivots else generation_size
    grown = bytearray().join(rows[start : start + generation_size] for start in range(0, len(rows), length))
    grown_pivots = pivots.copy()
    return sum(
        absorb(grown, grown_pivots, generation_size, vectors[start : start + generation_size])
        for start in range(0, len(vectors), generation_size)
    )


def solve(rows: bytes | bytearray, generation_size: int, length: int, /) -> bytes | None:
    """The source symbols that the first codewords to reach full rank give, or None if they never do."""
    echelon, pivots = bytearray(), bytearray()
    for row in _codewords(rows, generation_size, length):
        if absorb(echelon, pivots, generation_size, row) and len(pivots) == generation_size:
            return b"".join(
                solved[generation_size:] for solved in _codewords(echelon, generation_size, length)
            )
    return None


def inconsistent_rows(rows: bytes | bytearray, generation_size: int, content: bytes, /) -> list[int]:
    """The places of the codewords that are not mixes of these source symbols."""
    if generation_size < 1 or len(content) % generation_size:
        raise ValueError("the content is not whole symbols")
    codewords = _codewords(rows, generation_size, generation_size + len(content) // generation_size)
    return [
        place
        for place, row in enumerate(codewords)
        if combine(row[:generation_size], content) != row[generation_size:]
    ]


def _codewords(rows: bytes | bytearray, generation_size: int, length: int) -> Iterator[bytes]:
    if not 1 <= generation_size <= min(length, GENERATION_SIZE_MAX) or len(rows) % length:
        raise ValueError("these are not whole codewords of this width")
    return (bytes(rows[start : start + length]) for start in range(0, len(rows), length))


def _add(left: bytes | bytearray, right: bytes) -> bytes:
    return (int.from_bytes(left) ^ int.from_bytes(right)).to_bytes(len(left))
