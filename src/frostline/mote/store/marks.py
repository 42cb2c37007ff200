"""The *marks*: the store's bookkeeping between boots, such as which segments of the flash have readings.

They are saved together, as one of the mote's small values (a *register*).
"""

from collections.abc import Iterable
from struct import calcsize, pack, unpack

from frostline.mote.store import registers
from frostline.mote.store.chip import SEGMENTS

EVERY_PLACE = (1 << SEGMENTS) - 1
_LAYOUT = ">BQQQQQIIB"  # the places that are worn follow
_FIRST_BYTE = 10  # in formats 8 and 9 that is 0
_FORMER_LAYOUT = ">QQQIQBB"
_FORMER_BYTES_MIN = 28  # as in format 8
_POSITION_MAX = 1 << 38  # no mote gets so far


def bitmap_of(places: Iterable[int]) -> int:
    return sum([1 << place for place in sorted(set(places))])


class Marks:
    """The positions and bitmaps that the store saves for its next boot.

    An out-of-date copy does no harm, since no position that the marks have named is ever used again.
    """

    def __init__(self, saved: registers.Registers) -> None:
        self.settled = 0  # the position before which every reading is sealed, in the `vouched` segments
        self.vouched = 0  # a bitmap of places
        self.occupied = EVERY_PLACE  # a bitmap of the places that may have readings
        self.newest = 0  # the position of a recent reading, so that a boot notices its loss
        self.erasing = 0  # the end of a segment of readings that was proven free to go, until it is erased
        self.pages_note = -1
        self.excused_bytes = 0  # of the pages on flash (room.py)
        self.is_damage_untold = False  # to the drone. Each boot tells it again until a visit
        self.worn = b""
        self._saved = saved
        packed, size = saved.get(registers.MARKS), calcsize(_LAYOUT)
        if len(packed) >= size and packed[0] == _FIRST_BYTE:
            fields, self.worn = unpack(_LAYOUT, packed[:size]), packed[size:]
            _, self.settled, self.vouched, self.occupied, self.newest, self.erasing = fields[:6]
            self.pages_note, self.excused_bytes, self.is_damage_untold = fields[6], fields[7], bool(fields[8])
        elif len(packed) >= _FORMER_BYTES_MIN:
            self._recall_former(packed)
        if max(self.settled, self.newest) >= _POSITION_MAX:
            self.settled = self.newest = 0

    def _recall_former(self, packed: bytes) -> None:
        size, missed = calcsize(_FORMER_LAYOUT), self._saved.get(registers.MISSED)
        fields, self.worn = unpack(_FORMER_LAYOUT, (packed + bytes(size))[:size]), packed[size:]
        self.settled = min(fields[0], int.from_bytes(missed, "big")) if missed else fields[0]
        self.vouched, self.pages_note, self.newest = EVERY_PLACE, fields[3], fields[4]
        self.is_damage_untold = bool(fields[6])

    def save(self) -> None:
        """Write the marks to their register, if they have changed."""
        readings = _FIRST_BYTE, self.settled, self.vouched, self.occupied, self.newest, self.erasing
        packed = pack(_LAYOUT, *(readings + (self.pages_note, self.excused_bytes, self.is_damage_untold)))
        self._saved.update(registers.MARKS, packed + self.worn)
