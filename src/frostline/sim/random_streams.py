"""Seeded randomness, with a stream for each purpose, so that drawing more for one changes no other."""

import random


def stream(seed: int, *purpose: object) -> random.Random:
    """A text seed goes through SHA-512, so PYTHONHASHSEED has no say."""
    return random.Random("/".join(map(str, (seed, *purpose))))
