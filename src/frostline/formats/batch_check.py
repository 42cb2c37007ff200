"""The drone's side of a batch (batch.py): its digest is checked, and then each reading's MAC."""

from collections.abc import Sequence
from hmac import compare_digest
from itertools import combinations, pairwise
from operator import add

from frostline.coding import outer
from frostline.coding.basis import Basis
from frostline.errors import Malformed
from frostline.formats.batch import DIGEST_BYTES, BatchName, Layout, digest_of
from frostline.formats.reading import MAC_BYTES, true_mac
from frostline.formats.survey import Survey
from frostline.formats.syndromes import FALSE_MAX, WORDS, syndrome_bytes, syndromes_of


def unpack_batch(survey: Survey, name: BatchName, content: bytes) -> list[bytes | None]:
    """Its readings, each verified by its source's MAC, with None in the place of a forgery."""
    layout = Layout(content)
    macs_start = layout.starts[-1]
    end = macs_start + syndrome_bytes(len(layout.lengths))
    digest = content[end : end + DIGEST_BYTES]
    padding = content[end + DIGEST_BYTES :]
    if any(padding) or not compare_digest(digest, digest_of(survey.mesh_key, name, content[:end])):
        raise Malformed("a batch does not match its digest")
    bodies = layout.bodies()
    macs = [true_mac(survey, body) for body in bodies]
    readings: list[bytes | None] = list(map(add, bodies, macs))
    for place in false_places(macs, content[macs_start:end]):
        readings[place] = None
    return readings


def places_in(content: bytes) -> list[range]:
    """Where each reading's own bytes lie in a batch's content or, if it has none, the shared ones."""
    layout = Layout(content)
    shared = range(layout.shared_start, layout.starts[0])
    return [range(start, end) or shared for start, end in pairwise(layout.starts)]


def false_places(true_macs: Sequence[bytes], syndromes: bytes) -> Sequence[int]:
    """Where the MACs that gave these syndromes differed from the true ones. Malformed if in too many."""
    expected = syndromes_of(true_macs)
    if expected == syndromes:
        return ()
    error = bytes(ours ^ theirs for ours, theirs in zip(expected, syndromes, strict=True))
    places = range(len(true_macs))
    if len(true_macs) <= WORDS:
        return [place for place in places if any(error[place * MAC_BYTES : (place + 1) * MAC_BYTES])]
    lanes = b"".join(error[lane::MAC_BYTES] for lane in range(MAC_BYTES))
    for count in range(1, FALSE_MAX + 1):
        for suspects in combinations(places, count):
            span = Basis(WORDS)
            for place in suspects:
                span.absorb(outer.row(place, WORDS))
            if not span.rank_deficit(lanes):
                return suspects
    raise Malformed("a batch holds too many forgeries to tell which they are")
