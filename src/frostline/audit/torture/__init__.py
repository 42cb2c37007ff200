"""Seeds that each draw a hard scenario, play it and check it (docs/simulate.md)."""
