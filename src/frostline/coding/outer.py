"""The outer code, which is a Reed-Solomon code.

There is a row for each nonzero element x of the field, (1, x, x², …). These are the rows of a Vandermonde
matrix, so any `size` of them are independent, where `size` is the generation size, and each has weight on
every symbol. The field's `degree` is the bytes in an element: 1 for GF(256), and 2 for GF(65,536).
"""

from functools import lru_cache

from frostline.coding import gf65536


def rows_in(degree: int) -> int:
    return (1 << 8 * degree) - 1


@lru_cache(maxsize=4096)
def row(number: int, size: int, degree: int = 1) -> bytes:
    return gf65536.powers(number + 1, size)[: size * degree]  # GF(256) is the elements with no b
