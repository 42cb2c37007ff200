"""The reference implementation of the row kernels and the MAC, which defines the C and is its fallback.

A matrix is rows of one length, concatenated. An echelon is a matrix in reduced row echelon form together
with `pivots`, the ascending columns of its leading ones, a byte for each row. Pivots lie in the first
`size` columns, which are the coefficients: `size` is the generation size.
"""

from bisect import bisect
from collections.abc import Iterator
from hashlib import blake2s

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


def absorb(rows: bytearray, pivots: bytearray, size: int, row: bytes, /) -> bool:
    """Add `row` to the echelon, unless its coefficients are already in the span."""
    length = len(row)
    if pivots:
        row = _add(row, combine(bytes(row[pivot] for pivot in pivots), rows))
    pivot = length - len(row.lstrip(b"\0"))
    if pivot >= size:
        return False
    row = row.translate(PRODUCTS[inverse(row[pivot])])
    rows[:] = _add(rows, b"".join([row.translate(PRODUCTS[factor]) for factor in rows[pivot::length]]))
    place = bisect(pivots, pivot)
    pivots.insert(place, pivot)
    rows[place * length : place * length] = row
    return True


def rank_deficit(rows: bytearray, pivots: bytearray, size: int, vectors: bytes, /) -> int:
    """How much the echelon's rank would grow with these coefficient vectors."""
    length = len(rows) // len(pivots) if pivots else size
    grown = bytearray().join(rows[start : start + size] for start in range(0, len(rows), length))
    grown_pivots = pivots.copy()
    return sum(
        absorb(grown, grown_pivots, size, vectors[start : start + size])
        for start in range(0, len(vectors), size)
    )


def solve(rows: bytes | bytearray, size: int, length: int, /) -> bytes | None:
    """The source symbols that the first codewords to reach full rank give, or None if they never do."""
    echelon = bytearray()
    pivots = bytearray()
    for row in _codewords(rows, size, length):
        if absorb(echelon, pivots, size, row) and len(pivots) == size:
            return b"".join(solved[size:] for solved in _codewords(echelon, size, length))
    return None


def inconsistent_rows(rows: bytes | bytearray, size: int, content: bytes, /) -> list[int]:
    """The places of the codewords that are not combinations of these source symbols."""
    if size < 1 or len(content) % size:
        raise ValueError("the content is not whole symbols")
    codewords = _codewords(rows, size, size + len(content) // size)
    return [place for place, row in enumerate(codewords) if combine(row[:size], content) != row[size:]]


def eliminate(rows: bytes | bytearray, size: int, length: int, /) -> tuple[bytes, dict[int, int]]:
    """The reduced form of rows with any number of coefficients, taken in order until they reach full rank.

    Its rows are in the order in which they were found. For each, the table has its pivot, and the place of
    the given row that added that rank.
    """
    if not 0 <= size <= length or length < 1 or len(rows) % length:
        raise ValueError("these are not whole rows of this width")
    echelon = b""
    sources: dict[int, int] = {}
    for place in range(len(rows) // length):
        if len(sources) == size:
            break
        row = bytes(rows[place * length : (place + 1) * length])
        if sources:
            row = _add(row, combine(bytes(row[pivot] for pivot in sources), echelon))
        if (pivot := length - len(row.lstrip(b"\0"))) < size:
            row = row.translate(PRODUCTS[inverse(row[pivot])])
            multiples = [row.translate(PRODUCTS[factor]) for factor in echelon[pivot::length]]
            echelon = _add(echelon, b"".join(multiples)) + row
            sources[pivot] = place
    return echelon, sources


def _codewords(rows: bytes | bytearray, size: int, length: int) -> Iterator[bytes]:
    if not 1 <= size <= min(length, GENERATION_SIZE_MAX) or len(rows) % length:
        raise ValueError("these are not whole codewords of this generation size")
    return (bytes(rows[start : start + length]) for start in range(0, len(rows), length))


def _add(left: bytes | bytearray, right: bytes) -> bytes:
    return (int.from_bytes(left) ^ int.from_bytes(right)).to_bytes(len(left))


def mac(key: bytes, purpose: bytes, message: bytes, size: int) -> bytes:
    """A message authentication code. `purpose` (8 bytes at most) keeps one use from serving another."""
    return blake2s(message, key=key, person=purpose, digest_size=size).digest()
