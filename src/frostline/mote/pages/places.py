"""The places over which a page is coded. The seal's bound holds for any motes that have one each.

Each run of `stripes` ids has one mote of each stripe, and is one place. The more places, the larger a blind
set may be, so the terms may name *gaps*: runs of places that are left out, and whose motes get no share.
They are packed as the length of each run that is kept and of the gap after it, so any bytes give each mote
a place of its own or none.
"""

from collections.abc import Iterable
from typing import Final

from frostline.formats.malformed import Malformed
from frostline.formats.packing import pack_integers, unpack_integers

GAPS_MAX: Final = 64  # so that the terms fit a message with its data


def places_for(ids: int, stripes: int, gaps: bytes = b"") -> int:
    """Among so many ids. It raises `Malformed` if the gaps do not lie among them."""
    runs, places = unpack_integers(gaps), -(-ids // stripes)
    if len(runs) % 2 or len(runs) > 2 * GAPS_MAX or (runs and sum(runs) >= places):
        raise Malformed("no page has these gaps")
    return places - sum([runs[at] for at in range(1, len(runs), 2)])


def place_of(mote: int, stripes: int, gaps: bytes) -> int:
    """It is -1 in a gap."""
    runs, left, place = unpack_integers(gaps), mote // stripes, 0
    for at in range(0, len(runs), 2):
        if left < runs[at]:
            break
        left, place = left - runs[at] - runs[at + 1], place + runs[at]
        if left < 0:
            return -1
    return place + left


def gaps_among(motes: Iterable[int], stripes: int, least: int) -> bytes:
    """The longest that these rising ids leave, of at least so many places each."""
    found: list[tuple[int, int]] = []
    end = 0
    for mote in motes:
        if mote // stripes - end >= least:
            found = sorted(found + [(mote // stripes - end, end)])[-GAPS_MAX:]
        end = mote // stripes + 1
    runs, end = [], 0
    for start, length in sorted([(start, length) for length, start in found]):
        runs += [start - end, length]
        end = start + length
    return pack_integers(runs)
