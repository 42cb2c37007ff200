"""The sets that one mote keeps for one wave, and what of them has yet to go towards the owner.

Sets merge by union, so a vote may be repeated, or take any number of ways, and counts once. A union would
hide two devices at one place. So `HERE` alone is moved and never copied, and where two of them meet the place
is `DOUBLED`. model/sets.pml checks these rules.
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
        """What this mote says of itself."""
        self.merge(pack_part(marks, place // CHUNK_PLACES, 1 << place % CHUNK_PLACES))

    def merge(self, frame: bytes) -> None:
        """Take all of a frame, or none if it is `Malformed`. One that is taken twice doubles its `HERE`."""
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
        """Packed, as the gaps between places in a byte each or as a bitmap, and then their marks."""
        return min(self.heard + len(self.known), len(self.known) * CHUNK_BYTES) + -(
            -_STATE_BITS * self.heard // 8
        )

    def ids(self) -> int:
        """One more than the highest place that was heard of, or 0 if none was."""
        return ids_in(len(self.known) - 1, self.known[-1])[-1] + 1 if self.known else 0

    def listed(self, mark: int) -> list[int]:
        return [one for chunk, places in enumerate(self.having[mark]) for one in ids_in(chunk, places)]

    def pack_known(self) -> bytes:
        """Every place heard of, as parts. It is only for a gateway, and is never merged into any set."""
        return b"".join([pack_part(0, chunk, places) for chunk, places in enumerate(self.known) if places])

    def news(self) -> int:
        """The number of places of which there is unsent news."""
        return sum([count(places) for places in self._unsent])

    def has_news(self) -> bool:
        return any(self._unsent)

    def take_frame(self, room: int) -> bytes:
        """As much of the news as fits, and some if `room` is `PART_BYTES_MAX` or more.

        It may be sent to one neighbour only, which must know a repeat of it for one.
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
        """Treat everything as unsent, since a frame may have been lost. A `HERE` that has gone stays gone."""
        self._unsent[:] = self.known

    def _alike(self, chunk: int) -> tuple[int, int]:
        """Some unsent places, and the marks that each of them has."""
        marks, places = 0, self._unsent[chunk]
        for mark in _MARKS:
            if having := places & self.having[mark][chunk]:
                marks, places = marks | mark, having
        return marks, places
