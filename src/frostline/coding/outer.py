"""The outer code, which is a Reed-Solomon code, and seeded random combinations of its rows.

There is a row for each nonzero element x of the field, (1, x, x², …). These are the rows of a Vandermonde
matrix, so any `size` of them are independent, where `size` is the generation size, and each has weight on
every symbol. A combination is named by a range of rows and a seed, from which any listener can derive its
coefficients. So a frame carries three or four bytes in place of the coefficients.

The field's `degree` is the bytes in an element: 1 for GF(256), and 2 for GF(65,536) (gf65536.py).
"""

from functools import lru_cache
from hashlib import shake_128
from typing import NamedTuple

from frostline.coding import gf65536
from frostline.coding.basis import combine


class RowRange(NamedTuple):
    """So many `rows` from `first` on, wrapping around. No rows at all stands for the whole batch."""

    first: int
    rows: int


WHOLE = RowRange(0, 0)


def rows_in(degree: int) -> int:
    return (1 << 8 * degree) - 1


@lru_cache(maxsize=4096)
def row(number: int, size: int, degree: int = 1) -> bytes:
    return gf65536.powers(number + 1, size)[: size * degree]  # GF(256) is the elements with no b


def members(span: RowRange, rows_in_use: int) -> list[int]:
    return [(span.first + step) % rows_in_use for step in range(span.rows)]


@lru_cache(maxsize=1024)
def vectors(span: RowRange, rows_in_use: int, size: int, degree: int = 1) -> bytes:
    """Vectors over GF(256) that span those rows."""
    rows = [row(x, size, degree) for x in members(span, rows_in_use)]
    return b"".join(rows if degree == 1 else [*rows, *map(gf65536.times_y, rows)])


def name_of(span: RowRange, seed: int, degree: int) -> bytes:
    return span.first.to_bytes(degree) + bytes((span.rows, seed))


@lru_cache(maxsize=1024)
def combination(span: RowRange, seed: int, rows_in_use: int, size: int, degree: int = 1) -> bytes:
    """The coefficients of one random combination of those rows."""
    stream = shake_128(name_of(span, seed, degree))
    weights = stream.digest((span.rows or size) * degree).replace(b"\0", b"\1")
    return weights if span == WHOLE else combine(weights, vectors(span, rows_in_use, size, degree))
