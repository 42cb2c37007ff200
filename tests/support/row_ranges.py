"""Runs of the outer code's rows, which wrap round."""

from functools import lru_cache
from typing import NamedTuple

from frostline.coding import gf65536
from frostline.coding.outer import row


class RowRange(NamedTuple):
    """So many `rows` from `first` on, wrapping around."""

    first: int
    rows: int


def members(span: RowRange, rows_in_use: int) -> list[int]:
    return [(span.first + step) % rows_in_use for step in range(span.rows)]


@lru_cache(maxsize=1024)
def vectors(span: RowRange, rows_in_use: int, size: int, degree: int = 1) -> bytes:
    """Vectors over GF(256) that span those rows."""
    rows = [row(x, size, degree) for x in members(span, rows_in_use)]
    return b"".join(rows if degree == 1 else [*rows, *map(gf65536.times_y, rows)])
