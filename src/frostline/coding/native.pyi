from frostline.coding.reference import absorb, combine, lacks, misfits, solve

__all__ = ["absorb", "combine", "lacks", "misfits", "solve"]
