"""The aimed torture: a few large faults, stacked on the same motes at the worst times (docs/simulate.md)."""
