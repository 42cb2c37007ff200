"""The row kernels in plain Python: the definition of what `native.c` must do, and its stand-in.

A matrix is rows of one length, concatenated. An echelon is a matrix in reduced row echelon form together
with `pivots`, the ascending columns of its leading ones, a byte for each row. Pivots lie in the first
`width` columns, which are the coefficients.
"""

from bisect import bisect
from collections.abc import Iterator

from frostline.coding.field import PRODUCTS, inverse

MOST_WIDTH = 255  # a pivot is kept in a byte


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


def absorb(rows: bytearray, pivots: bytearray, width: int, row: bytes, /) -> bool:
    """Add `row` to the echelon, unless its coefficients are already in the span."""
    length = len(row)
    if pivots:
        row = _add(row, combine(bytes(row[pivot] for pivot in pivots), rows))
    pivot = length - len(row.lstrip(b"\0"))
    if pivot >= width:
        return False
    row = row.translate(PRODUCTS[inverse(row[pivot])])
    rows[:] = _add(rows, b"".join([row.translate(PRODUCTS[factor]) for factor in rows[pivot::length]]))
    place = bisect(pivots, pivot)
    pivots.insert(place, pivot)
    rows[place * length : place * length] = row
    return True


def lacks(rows: bytearray, pivots: bytearray, width: int, vectors: bytes, /) -> int:
    """How much the echelon's rank would grow with these coefficient vectors."""
    length = len(rows) // len(pivots) if pivots else width
    grown = bytearray().join(rows[start : start + width] for start in range(0, len(rows), length))
    grown_pivots = pivots.copy()
    return sum(
        absorb(grown, grown_pivots, width, vectors[start : start + width])
        for start in range(0, len(vectors), width)
    )


def solve(rows: bytes | bytearray, width: int, length: int, /) -> bytes | None:
    """The source symbols that the first codewords to reach full rank give, or None if they never do."""
    echelon, pivots = bytearray(), bytearray()
    for row in _codewords(rows, width, length):
        if absorb(echelon, pivots, width, row) and len(pivots) == width:
            return b"".join(solved[width:] for solved in _codewords(echelon, width, length))
    return None


def misfits(rows: bytes | bytearray, width: int, content: bytes, /) -> list[int]:
    """The places of the codewords that are not mixes of these source symbols."""
    if width < 1 or len(content) % width:
        raise ValueError("the content is not whole symbols")
    codewords = _codewords(rows, width, width + len(content) // width)
    return [place for place, row in enumerate(codewords) if combine(row[:width], content) != row[width:]]


def _codewords(rows: bytes | bytearray, width: int, length: int) -> Iterator[bytes]:
    if not 1 <= width <= min(length, MOST_WIDTH) or len(rows) % length:
        raise ValueError("these are not whole codewords of this width")
    return (bytes(rows[start : start + length]) for start in range(0, len(rows), length))


def _add(left: bytes | bytearray, right: bytes) -> bytes:
    return (int.from_bytes(left) ^ int.from_bytes(right)).to_bytes(len(left))
