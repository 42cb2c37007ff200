from frostline.coding.integers import pack_integers, split_integers
from frostline.coding.reference import absorb, combine, eliminate, inconsistent_rows, rank_deficit, solve

__all__ = [
    "absorb", "combine", "eliminate", "inconsistent_rows", "pack_integers", "rank_deficit", "solve",
    "split_integers",
]  # fmt: skip
