"""Thin shares: the few seeded sums of a batch that one mote stores. docs/seal.md has the argument.

A page is the batches of one round. A mote is due one row of the outer code (outer.py), or several in a run.
It cuts each row's symbol into slices, and stores a few random sums of all those slices. The weights follow
from the page's name and the mote's id under the mesh key, so none is stored or sent, and they serve every
batch of the page. They are elements of GF(256) whatever the outer code's field, and none is zero.
"""

from frostline.coding.primitives import combine, mac


class Coding:
    """How a page is coded, which is the same for all its motes."""

    def __init__(
        self, generation_size: int, degree: int, slices: int, sums: int, rows_each: int = 1, rows: int = 0
    ) -> None:
        self.generation_size = generation_size  # symbols in a batch
        self.degree = degree  # 1 for GF(256), and 2 for GF(65,536)
        self.slices = slices  # of a symbol; a multiple of the degree
        self.sums = sums  # that a mote stores of each batch
        self.rows_each = rows_each  # that a mote is due
        self.rows = rows if rows_each > 1 else 0  # in use, after which a mote's run wraps round

    @property
    def unknowns(self) -> int:
        """The slices in a batch, and so the independent sums that decode it."""
        return self.generation_size * self.slices

    def has_row(self, row: int) -> bool:
        return 0 <= row < (self.rows or (1 << 8 * self.degree) - 1)

    def rows_of(self, row: int) -> list[int]:
        """The rows that are due to a mote whose first is this."""
        return [(row + step) % self.rows for step in range(self.rows_each)] if self.rows else [row]

    def width_of(self, symbol_bytes: int) -> int:
        """The bytes in a slice, and so in a sum."""
        return -(-symbol_bytes // self.slices)

    def fields(self) -> tuple[int, int, int, int, int, int]:
        return self.generation_size, self.degree, self.slices, self.sums, self.rows_each, self.rows

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Coding) and self.fields() == other.fields()

    def __hash__(self) -> int:
        return hash(self.fields())

    def __repr__(self) -> str:
        return "Coding" + repr(self.fields())


def weights_of(mesh_key: bytes, page_name: bytes, mote: int, coding: Coding) -> list[bytes]:
    """For each of the mote's sums, a weight for each slice of each of its rows.

    The key is the survey's first, so that a share outlasts a change of keys.
    """
    count = coding.rows_each * coding.slices
    seed = page_name + mote.to_bytes(3, "big")
    weights: list[bytes] = []
    drawn = b""
    block = 0
    while len(weights) < coding.sums:
        while len(drawn) < count:
            digest = mac(mesh_key, b"share", seed + block.to_bytes(2, "big"), 32)
            drawn += digest.replace(b"\0", b"")  # to put 1 in its place would double that weight's chance
            block += 1
        weights.append(drawn[:count])
        drawn = drawn[count:]
    return weights


def sums_of(coding: Coding, weights: list[bytes], symbols: list[bytes]) -> bytes:
    """A mote's part of one batch: its sums, joined. `symbols` are those of `coding.rows_of(row)`, in order.

    Over GF(65,536) a symbol has two halves (gf65536.py), and each is cut into half the slices.
    """
    if len(symbols) != coding.rows_each:
        raise ValueError("a share takes a symbol for each of the mote's rows")
    length = len(symbols[0]) // coding.degree
    padding = bytes(coding.width_of(len(symbols[0])) * coding.slices // coding.degree - length)
    starts = range(0, len(symbols[0]), length)
    slices = b"".join([symbol[at : at + length] + padding for symbol in symbols for at in starts])
    return b"".join([combine(mix, slices) for mix in weights])
