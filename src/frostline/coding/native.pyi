from frostline.coding.reference import absorb, combine, inconsistent_rows, rank_deficit, solve

__all__ = ["absorb", "combine", "inconsistent_rows", "rank_deficit", "solve"]
