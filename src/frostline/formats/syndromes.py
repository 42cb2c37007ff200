"""Five words that stand for all the source MACs of a batch.

The drone can compute every reading's MAC for itself, so a batch need not carry them. It carries their
syndromes under a Reed-Solomon code, and the drone compares those with its own. Any five columns of that code
are independent, so up to two false MACs are located, and a forger must still guess a whole MAC: two guesses
that both passed would make five columns dependent. Five MACs or fewer are carried as they are.
"""

from collections.abc import Sequence
from functools import lru_cache

from frostline.coding import outer
from frostline.coding.primitives import combine
from frostline.formats.reading import MAC_BYTES

FALSE_MAX = 2
WORDS = 2 * FALSE_MAX + 1


def syndrome_bytes(macs: int) -> int:
    return min(macs, WORDS) * MAC_BYTES


def syndromes_of(macs: Sequence[bytes]) -> bytes:
    joined = b"".join(macs)
    return joined if len(macs) <= WORDS else b"".join(combine(row, joined) for row in _checks(len(macs)))


@lru_cache(maxsize=64)
def _checks(macs: int) -> list[bytes]:
    return [bytes(check) for check in zip(*[outer.row(place, WORDS) for place in range(macs)])]
