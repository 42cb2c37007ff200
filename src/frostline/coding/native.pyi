from frostline.coding.integers import bitmap_of, offsets_in, pack_integers, split_integers
from frostline.coding.reference import absorb, combine, eliminate, inconsistent_rows, rank_deficit, solve

__all__ = [
    "absorb", "bitmap_of", "combine", "eliminate", "inconsistent_rows", "offsets_in", "pack_integers",
    "rank_deficit", "solve", "split_integers",
]  # fmt: skip
