"""Promises 1 and 2, and `complete`, held to the motes' flash while the simulator runs (docs/checking.md)."""
