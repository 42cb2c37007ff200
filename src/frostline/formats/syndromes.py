"""Five words that stand for all the source tags of a batch.

The drone can compute every reading's tag for itself, so a batch need not carry them. It carries their
syndromes under a Reed-Solomon code, and the drone compares those with its own. Any five columns of that code
are independent, so up to two false tags are located, and a forger must still guess a whole tag: two guesses
that both passed would make five columns dependent. Five tags or fewer are carried as they are.
"""

from collections.abc import Sequence
from functools import lru_cache
from itertools import combinations

from frostline.coding import outer
from frostline.coding.basis import Basis, combine
from frostline.errors import Malformed
from frostline.formats.reading import TAG_BYTES

_MOST_FALSE = 2
_WORDS = 2 * _MOST_FALSE + 1


def syndrome_bytes(tags: int) -> int:
    return min(tags, _WORDS) * TAG_BYTES


def syndromes_of(tags: Sequence[bytes]) -> bytes:
    joined = b"".join(tags)
    return joined if len(tags) <= _WORDS else b"".join(combine(row, joined) for row in _checks(len(tags)))


def false_places(true_tags: Sequence[bytes], syndromes: bytes) -> Sequence[int]:
    """Where the tags that gave these syndromes differed from the true ones. Malformed if in too many."""
    expected = syndromes_of(true_tags)
    if expected == syndromes:
        return ()
    error = bytes(ours ^ theirs for ours, theirs in zip(expected, syndromes, strict=True))
    places = range(len(true_tags))
    if len(true_tags) <= _WORDS:
        return [place for place in places if any(error[place * TAG_BYTES : (place + 1) * TAG_BYTES])]
    lanes = b"".join(error[lane::TAG_BYTES] for lane in range(TAG_BYTES))
    for count in range(1, _MOST_FALSE + 1):
        for suspects in combinations(places, count):
            span = Basis(_WORDS)
            for place in suspects:
                span.absorb(outer.row(place, _WORDS))
            if not span.lacks(lanes):
                return suspects
    raise Malformed("a batch holds too many forgeries to tell which they are")


@lru_cache(maxsize=64)
def _checks(tags: int) -> list[bytes]:
    return list(map(bytes, zip(*(outer.row(place, _WORDS) for place in range(tags)), strict=True)))
