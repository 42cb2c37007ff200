"""A set of motes as a report names it. In RAM it is an integer, with a bit for each id."""

from itertools import accumulate, pairwise

from frostline.errors import Malformed
from frostline.formats.packing import pack_integers, unpack_integers

ID_SET_BYTES = 5_120  # at most, as a bitmap
NAMED_IDS = 8 * (ID_SET_BYTES - 1)  # higher ones are left out, so that a set fits a mote's RAM
_STEPS, _BITMAP = b"\0", b"\1"


def pack_ids(ids: int) -> bytes:
    """The steps from each id to the next, or a bitmap if that is shorter."""
    bitmap = ids.to_bytes(-(-ids.bit_length() // 8), "little")
    if ids.bit_count() < len(bitmap):
        listed = [
            8 * at + bit for at, byte in enumerate(bitmap) if byte for bit in range(8) if byte >> bit & 1
        ]
        steps = pack_integers([mote - before for before, mote in pairwise([0, *listed])])
        if len(steps) < len(bitmap):
            return _STEPS + steps
    return _BITMAP + bitmap if ids else b""


def unpack_ids(raw: bytes) -> int:
    if len(raw) > ID_SET_BYTES:
        raise Malformed("a set of ids that is too long")
    if not raw.startswith(_STEPS):
        return int.from_bytes(raw[1:], "little")
    listed = list(accumulate(unpack_integers(raw[1:])))
    if max(listed, default=0) >= NAMED_IDS:
        raise Malformed("an id that no set names")
    bitmap = bytearray(max(listed, default=0) // 8 + 1)
    for mote in listed:
        bitmap[mote >> 3] |= 1 << (mote & 7)
    return int.from_bytes(bitmap, "little")
