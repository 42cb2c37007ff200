"""The outer code is MDS, and a combination's three bytes name its coefficients."""

import random
from collections.abc import Iterable
from itertools import combinations

import pytest

from frostline.coding import outer
from frostline.coding.basis import Basis
from tests.support.row_ranges import RowRange, members


def span(rows: Iterable[int], width: int) -> Basis:
    basis = Basis(width)
    for row in rows:
        basis.absorb(outer.row(row, width))
    return basis


def test_every_two_rows_of_width_two_are_independent() -> None:
    assert all(span(rows, 2).rank == 2 for rows in combinations(range(outer.rows_in(1)), 2))


@pytest.mark.parametrize("width", [1, 3, 8, 24, 32])
def test_any_width_rows_are_independent(width: int) -> None:
    rng = random.Random(width)
    runs = [members(RowRange(first, width), outer.rows_in(1)) for first in range(outer.rows_in(1))]
    for rows in runs + [rng.sample(range(outer.rows_in(1)), width) for _ in range(1_000)]:
        assert span(rows, width).rank == width


def test_every_row_has_weight_on_every_symbol() -> None:
    assert all(all(outer.row(number, 38)) for number in range(outer.rows_in(1)))
