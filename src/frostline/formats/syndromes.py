"""Five words that stand for all the source MACs of a batch.

The drone can compute every reading's MAC for itself, so a batch need not carry them. It carries their
syndromes under a Reed-Solomon code, and the drone compares those with its own. Any five columns of that code
are independent, so up to two false MACs are located, and a forger must still guess a whole MAC: two guesses
that both passed would make five columns dependent. Five MACs or fewer are carried as they are.
"""

from collections.abc import Sequence
from functools import lru_cache
from itertools import combinations

from frostline.coding import outer
from frostline.coding.basis import Basis, combine
from frostline.errors import Malformed
from frostline.formats.reading import MAC_BYTES

_FALSE_MAX = 2
_WORDS = 2 * _FALSE_MAX + 1


def syndrome_bytes(macs: int) -> int:
    return min(macs, _WORDS) * MAC_BYTES


def syndromes_of(macs: Sequence[bytes]) -> bytes:
    joined = b"".join(macs)
    return joined if len(macs) <= _WORDS else b"".join(combine(row, joined) for row in _checks(len(macs)))


def false_places(true_macs: Sequence[bytes], syndromes: bytes) -> Sequence[int]:
    """Where the MACs that gave these syndromes differed from the true ones. Malformed if in too many."""
    expected = syndromes_of(true_macs)
    if expected == syndromes:
        return ()
    error = bytes(ours ^ theirs for ours, theirs in zip(expected, syndromes, strict=True))
    places = range(len(true_macs))
    if len(true_macs) <= _WORDS:
        return [place for place in places if any(error[place * MAC_BYTES : (place + 1) * MAC_BYTES])]
    lanes = b"".join(error[lane::MAC_BYTES] for lane in range(MAC_BYTES))
    for count in range(1, _FALSE_MAX + 1):
        for suspects in combinations(places, count):
            span = Basis(_WORDS)
            for place in suspects:
                span.absorb(outer.row(place, _WORDS))
            if not span.rank_deficit(lanes):
                return suspects
    raise Malformed("a batch holds too many forgeries to tell which they are")


@lru_cache(maxsize=64)
def _checks(macs: int) -> list[bytes]:
    return list(map(bytes, zip(*(outer.row(place, _WORDS) for place in range(macs)), strict=True)))
