from frostline.coding.plain import absorb, combine, lacks, misfits, solve

__all__ = ["absorb", "combine", "lacks", "misfits", "solve"]
