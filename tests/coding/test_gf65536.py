"""GF(65,536) is a field, its outer code is MDS, and its codewords are pairs over GF(256)."""

import random

import pytest

from frostline.coding import gf65536, outer
from frostline.coding.basis import Basis, combine
from frostline.coding.gf256 import PRODUCTS
from frostline.coding.wide_basis import Gf65536Basis, full_rank, split

WIDTH = 6
CONTENT = random.Random(1).randbytes(2 * WIDTH * 11)


def test_no_element_of_gf256_is_a_root_so_it_is_a_field() -> None:
    assert all(PRODUCTS[x][x] ^ x != gf65536.Y_SQUARED_LESS_Y for x in range(256))


@pytest.mark.parametrize("width", [2, 7, 36])
def test_any_width_rows_are_independent(width: int) -> None:
    rng = random.Random(width)
    runs = [range(first, first + width) for first in (0, 240, outer.rows_in(2) - width)]
    strides = [range(7, 7 + 256 * width, 256)]
    for rows in runs + strides + [rng.sample(range(outer.rows_in(2)), width) for _ in range(100)]:
        basis = Gf65536Basis(width)
        assert all(basis.absorb(outer.row(row, width, 2)) for row in rows)


def test_recoded_codewords_split_into_ones_over_gf256_that_decode() -> None:
    rng, source, plain = random.Random(2), full_rank(WIDTH, CONTENT), Basis(2 * WIDTH)
    assert source.solve() == CONTENT
    for _ in range(WIDTH):
        relay = Gf65536Basis(WIDTH)
        for coefficients in rng.randbytes(2 * WIDTH), rng.randbytes(2 * WIDTH):
            relay.absorb(coefficients + source.express(coefficients))
        for row in split(relay.recode(rng.randbytes(4)), WIDTH):
            assert row[2 * WIDTH :] == combine(row[: 2 * WIDTH], CONTENT)
            assert plain.absorb(row)
    assert plain.solve() == CONTENT


def test_a_row_that_cannot_be_halved_is_refused() -> None:
    with pytest.raises(ValueError, match="no codeword over"):
        Gf65536Basis(WIDTH).absorb(bytes(range(2 * WIDTH + 5)))
