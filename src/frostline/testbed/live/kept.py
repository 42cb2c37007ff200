"""Which of its own readings a live mote's flash still gives after damage. The log cannot tell."""

from functools import lru_cache

from frostline.device.image_flash import ImageFlash
from frostline.formats.reading import reading_id
from frostline.mote.store.chip import Chip
from frostline.mote.store.readings import reading_in
from frostline.mote.store.store import streams_on


@lru_cache(maxsize=1)  # a file's rows are asked after one by one
def readings_on(image: bytes) -> frozenset[str]:
    _, _, own, *_ = streams_on(Chip(ImageFlash(image), len(image), lambda _: None))
    return frozenset(reading_id(reading_in(one.record)) for one in own.entries() if one.record)
