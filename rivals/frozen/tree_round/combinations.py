"""Seeded random combinations of the outer code's rows (outer.py).

A combination is named by a range of rows and a seed, from which any listener can derive its coefficients. So
a frame carries three or four bytes in place of the coefficients.
"""

from functools import lru_cache
from hashlib import shake_128
from typing import NamedTuple

from frostline.coding import gf65536
from frostline.coding.basis import combine
from frostline.coding.outer import row


class RowRange(NamedTuple):
    """So many `rows` from `first` on, wrapping around. No rows at all stands for the whole batch."""

    first: int
    rows: int


WHOLE = RowRange(0, 0)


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
