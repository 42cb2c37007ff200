from frostline.coding.reference import absorb, combine, eliminate, inconsistent_rows, rank_deficit, solve

__all__ = ["absorb", "combine", "eliminate", "inconsistent_rows", "rank_deficit", "solve"]
