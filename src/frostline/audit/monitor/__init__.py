"""Promises 1 and 2, and `complete`, held to the motes' flash while the simulator runs (checks/checker.md)."""
