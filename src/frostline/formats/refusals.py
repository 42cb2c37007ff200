"""When a mote has refused readings, and how many: as it keeps that on flash, and as it tells the drone."""

from frostline.formats.frames import in_groups
from frostline.formats.malformed import Malformed
from frostline.formats.packing import pack_integers, unpack_integers

SPELLS_MAX = 4  # the 64 KB of RAM has room for no more


def pack_spells(spells: list[tuple[int, int, int]]) -> bytes:
    """Each is the time of its first refusal, that of its last, and their number.

    The last one's is negative if so many readings are awaited (mote/refusals.py). A 0 then ends the bytes.
    """
    end = pack_integers((0,)) if spells and spells[-1][2] < 0 else b""
    return b"".join([pack_integers((first_s, last_s, abs(count))) for first_s, last_s, count in spells]) + end


def parse_spells(raw: bytes) -> list[tuple[int, int, int]]:
    """Those that are counted are in order, and do not overlap."""
    figures, awaited = unpack_integers(raw), []
    if len(figures) > 3 and len(figures) % 3 == 1 and not figures[-1] and figures[-2]:
        figures, awaited = figures[:-4], [(figures[-4], figures[-3], -figures[-2])]
    spells = [(first_s, last_s, count) for first_s, last_s, count in in_groups(figures, 3)]
    ended_s = -1
    for first_s, last_s, count in spells:
        if not (ended_s < first_s <= last_s and count) or len(spells) > SPELLS_MAX:
            raise Malformed("spells of refusals are empty, out of order or too many")
        ended_s = last_s
    return spells + awaited
