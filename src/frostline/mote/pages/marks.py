"""The bitmaps in which a round gathers who is present and who has voted, and their way up to the leader.

Each mote has a *place* in the bitmaps, and a *mark* is one flag for it, such as `HERE` or `HOLDS`. Bitmaps
merge by union, so a vote counts once however often it is repeated. A union would hide two devices with one
id. So `HERE` alone is moved and never copied, and where two of them meet the place is marked `DOUBLED`.
model/sets.pml checks these rules.

A *wave* is one flood from the round's leader, which builds a tree. A set of places is kept in *chunks* of a
fixed size.
"""

from typing import Final

from frostline.formats.malformed import Malformed
from frostline.formats.marks import (
    CHUNK_BYTES,
    CHUNK_PLACES,
    DOUBLED,
    HERE,
    HOLDS,
    PLACES_MAX,
    SURE,
    count,
    ids_in,
    pack_part,
    parse_parts,
)

_MARKS: Final = HERE, HOLDS, SURE, DOUBLED
_STATE_BITS: Final = 5  # those, and whether they are news


class Marks:
    """The sets of places that a wave has heard of (`known`), and of those with each mark (`having`).

    Each set is a list of chunks.
    """

    def __init__(self, places: int) -> None:
        if not 0 < places <= PLACES_MAX:
            raise ValueError("a wave has 1 to 65,536 places")
        self.places = places
        self.heard = 0  # the places in `known`
        self.known: list[int] = []
        self.having: dict[int, list[int]] = {mark: [] for mark in _MARKS}
        self._unsent: list[int] = []

    def add(self, place: int, marks: int) -> None:
        """Set these `marks` for the mote's own `place`."""
        self.merge(pack_part(marks, place // CHUNK_PLACES, 1 << place % CHUNK_PLACES))

    def merge(self, frame: bytes) -> None:
        """Merge the bitmaps of a child's `frame` into these. If it is `Malformed`, nothing is merged.

        Merging a frame twice would mark its `HERE` places as `DOUBLED`.
        """
        parts = parse_parts(frame)
        for _, chunk, places in parts:
            room = self.places - chunk * CHUNK_PLACES
            if room <= 0 or places >> room:
                raise Malformed("a set has a place that the wave has not")
        for marks, chunk, places in parts:
            if chunk >= len(self.known):
                for chunks in [self.known, self._unsent] + list(self.having.values()):
                    chunks.extend([0] * (chunk + 1 - len(chunks)))
            news = places & ~self.known[chunk]
            self.known[chunk] |= places
            self.heard += count(news)
            if marks & HERE:
                self.having[DOUBLED][chunk] |= places & self.having[HERE][chunk]
            for mark in _MARKS:
                if marks & mark:
                    news |= places & ~self.having[mark][chunk]
                    self.having[mark][chunk] |= places
            self._unsent[chunk] |= news

    def held_bytes(self) -> int:
        """The RAM that these bitmaps would take on a board, packed as lists of gaps or as bits."""
        return min(self.heard + len(self.known), len(self.known) * CHUNK_BYTES) + -(
            -_STATE_BITS * self.heard // 8
        )

    def ids(self) -> int:
        """One more than the highest place that was heard of, or 0 if none was."""
        return ids_in(len(self.known) - 1, self.known[-1])[-1] + 1 if self.known else 0

    def listed(self, mark: int) -> list[int]:
        return [one for chunk, places in enumerate(self.having[mark]) for one in ids_in(chunk, places)]

    def pack_known(self) -> bytes:
        """Pack the set of all places that were heard of, for a gateway. It is never merged into
        any bitmap.
        """
        return b"".join([pack_part(0, chunk, places) for chunk, places in enumerate(self.known) if places])

    def news(self) -> int:
        """The number of places whose marks have changed since they were last sent to the parent."""
        return sum([count(places) for places in self._unsent])

    def has_news(self) -> bool:
        return any(self._unsent)

    def take_frame(self, room: int) -> bytes:
        """Pack as many unsent marks as fit in `room` bytes, and count them as sent.

        Some always fit if `room` is `PART_BYTES_MAX` or more. The frame may go to one neighbour only, which
        must be able to recognise a repeat of it.
        """
        frame = b""
        for chunk in range(len(self.known)):
            while self._unsent[chunk]:
                marks, places = self._alike(chunk)
                part = pack_part(marks, chunk, places)
                if len(frame) + len(part) > room:
                    return frame
                frame += part
                self._unsent[chunk] &= ~places
                self.having[HERE][chunk] &= ~places
        return frame

    def say_again(self) -> None:
        """Count all marks as unsent, since a frame may have been lost. A `HERE` that was sent is not sent
        again.
        """
        self._unsent[:] = self.known

    def keep_voters(self, own: int) -> None:
        """Forget the places that have neither voted nor been doubled, but for the mote's `own`."""
        for chunk, known in enumerate(self.known):
            kept = self.having[HOLDS][chunk] | self.having[DOUBLED][chunk]
            kept |= (chunk == own // CHUNK_PLACES) << own % CHUNK_PLACES
            self.heard -= count(known & ~kept)
            for chunks in self.known, self._unsent, self.having[HERE]:
                chunks[chunk] &= kept

    def _alike(self, chunk: int) -> tuple[int, int]:
        """Pick some unsent places of this chunk that all have the same marks. Return the marks and the
        places.
        """
        marks, places = 0, self._unsent[chunk]
        for mark in _MARKS:
            if having := places & self.having[mark][chunk]:
                marks, places = marks | mark, having
        return marks, places
