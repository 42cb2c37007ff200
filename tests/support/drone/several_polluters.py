"""Decode a page of which some motes give false shares."""

from random import Random

from benchmarks.pages import Page
from frostline.coding.basis import combine
from frostline.drone.pages import PageDecoder
from frostline.formats.survey import Survey

K = 800


def false_share(page, mote, rng):
    """Its first batch is out by multiples of one error, as when one false frame is mixed again."""
    first, *others = page.parts(mote)
    error = b"".join(combine(bytes([factor]), bytes(range(1, 7))) for factor in rng.sample(range(1, 256), 2))
    return page.share(mote, [combine(b"\1\1", first + error), *others])


def decodes_despite(polluters, seed):
    survey, rng = Survey("polluted", 3_000, K, "guided", bytes(32)), Random(seed)
    page, motes = Page(survey, K, rng), rng.sample(range(3_000), survey.quorum)
    decoder = PageDecoder(survey, page.name)
    for place, mote in enumerate(motes):
        decoder.add(mote, false_share(page, mote, rng) if place < polluters else page.share(mote))
    decoder.solve(at_any_cost=True)
    assert decoder.batches()[1].readings == page.batches[1]
    assert set(decoder.batches()[0].readings) <= set(page.batches[0])
    batch = decoder.batches()[0]
    return batch.readings == page.batches[0] and batch.polluters == set(motes[:polluters])
