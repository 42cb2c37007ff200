"""The outer code: a row for each nonzero element of the field, any `generation_size` of them independent, and
random
mixes of runs of them.

Row x - 1 is (1, x, x², …), so the rows are those of a Vandermonde matrix, each with weight on every symbol.
A mix is named by its run and a seed, from which any listener can spell out its coefficients: three or four
bytes on the air in place of `generation_size`.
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
def row(number: int, generation_size: int, degree: int = 1) -> bytes:
    return gf65536.powers(number + 1, generation_size)[
        : generation_size * degree
    ]  # GF(256) is the elements with no b


def members(run: RowRange, rows_in_use: int) -> list[int]:
    return [(run.first + step) % rows_in_use for step in range(run.rows)]


@lru_cache(maxsize=1024)
def vectors(run: RowRange, rows_in_use: int, generation_size: int, degree: int = 1) -> bytes:
    """What spans the run over GF(256)."""
    rows = [row(x, generation_size, degree) for x in members(run, rows_in_use)]
    return b"".join(rows if degree == 1 else [*rows, *map(gf65536.times_y, rows)])


def name_of(run: RowRange, seed: int, degree: int) -> bytes:
    return run.first.to_bytes(degree) + bytes((run.rows, seed))


@lru_cache(maxsize=1024)
def combination(run: RowRange, seed: int, rows_in_use: int, generation_size: int, degree: int = 1) -> bytes:
    """The coefficients of one random mix of the run."""
    weights = (
        shake_128(name_of(run, seed, degree))
        .digest((run.rows or generation_size) * degree)
        .replace(b"\0", b"\1")
    )
    return weights if run == WHOLE else combine(weights, vectors(run, rows_in_use, generation_size, degree))
