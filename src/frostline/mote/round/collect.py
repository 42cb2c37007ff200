"""Gathering readings up the tree, and closing a batch wherever enough of them have met.

A mote lines up its own readings and those that its children hand it, closes as many full batches as that
makes, and hands the rest to its parent. It remembers where each went, so that when the verdict comes back it
can tell each child whether all of that child's readings made it.

What is handed over is cut into n symbols and sent as rows of the outer code, so any n pieces will do.
"""

from collections.abc import Iterable, Iterator
from zlib import crc32

from frostline.coding import outer
from frostline.coding.basis import combine, solve
from frostline.formats.frames import FRAGMENT_BYTES, Fragment, SubtreeReport
from frostline.formats.reading import READING_BYTES
from frostline.mote.parts import Parts
from frostline.mote.round.tree import Child
from frostline.mote.storage.index import OwnReading

MOST_COLLECTED = 154  # readings of others, held in RAM; a mote's own stay on flash
_PIECE_NUMBERS = 128  # as many as one byte of a frame can name


def _cut(readings: int) -> tuple[int, int]:
    """How many symbols so many readings are cut into, and the bytes of each."""
    symbols = -(-readings * READING_BYTES // FRAGMENT_BYTES)
    return symbols, -(-readings * READING_BYTES // max(symbols, 1))


class Gather:
    def __init__(self, parts: Parts) -> None:
        self.batches = 0  # closed here
        self.handed = b""
        self.own: list[OwnReading] = []
        self._parts = parts
        self._collected: list[bytes] = []
        self._places: dict[int, range] = {}  # by child: its readings among those collected
        self._unreadable: set[int] = set()
        self._number = 0  # of the last piece sent

    @property
    def _room_bytes(self) -> int:
        return (MOST_COLLECTED - len(self._collected)) * READING_BYTES

    def hold(self, child: Child, piece: Fragment, children: Iterable[Child]) -> None:
        """Pieces take from the same room as readings. Those dropped for it are asked for again."""
        room_bytes = self._room_bytes - len(piece.data) - sum(map(len, child.pieces.values()))
        if room_bytes < 0 or piece.number >= _PIECE_NUMBERS or not piece.data:
            return
        child.pieces[piece.number] = piece.data
        for other in (other for other in children if other is not child):
            held_bytes = sum(map(len, other.pieces.values()))
            if held_bytes > room_bytes:
                other.pieces.clear()
            else:
                room_bytes -= held_bytes

    def collect(self, mote: int, child: Child, census: SubtreeReport) -> int:
        """Take a child's readings, or return how many more pieces that needs."""
        symbols, symbol_bytes = _cut(census.readings)
        if symbols * symbol_bytes > self._room_bytes:
            child.pieces.clear()
            return 0  # with no place here, they will hear that they did not make it
        child.pieces = {number: data for number, data in child.pieces.items() if len(data) == symbol_bytes}
        if len(child.pieces) < symbols:
            return symbols - len(child.pieces)
        rows = b"".join(outer.row(number, symbols) + data for number, data in child.pieces.items())
        content = solve(rows, symbols, symbols + symbol_bytes) if symbols else None
        stream = (content or b"")[: census.readings * READING_BYTES]
        child.pieces.clear()
        if crc32(stream) != census.handed:
            return symbols  # a replayed piece from before the child rebooted
        self._places[mote] = range(len(self._collected), len(self._collected) + census.readings)
        self._collected += (stream[at : at + READING_BYTES] for at in range(0, len(stream), READING_BYTES))
        return 0

    def close(self, own: list[OwnReading], is_root: bool) -> None:
        self.own = own
        self.batches, left = divmod(len(own) + len(self._collected), self._parts.shape.readings)
        if is_root:
            self.batches += left > 0
        else:
            self.handed = b"".join(self.readings_of(self.batches))

    def readings_of(self, batch: int) -> list[bytes]:
        size, own = self._parts.shape.readings, self.own
        readings = []
        for place in range(batch * size, min((batch + 1) * size, len(own) + len(self._collected))):
            if place >= len(own):
                readings.append(self._collected[place - len(own)])
            elif raw := self._parts.store.raw_of(own[place]):
                readings.append(raw)
            else:
                self._unreadable.add(place)
        return readings

    def pieces(self, parent: int, wanted: int) -> Iterator[Fragment]:
        """Fresh pieces of what is handed over, enough for a parent that lacks so many."""
        symbols, symbol_bytes = _cut(len(self.handed) // READING_BYTES)
        content = self.handed.ljust(symbols * symbol_bytes, b"\0")
        for _ in range(self._parts.neighbours.with_spares(min(wanted, symbols), parent)):
            self._number = (self._number + 1) % _PIECE_NUMBERS
            yield Fragment(self._number, combine(outer.row(self._number, symbols), content))

    def passed(self, passed_here: int, handed_passed: bool) -> tuple[list[OwnReading], set[int]]:
        """The own readings that passed, and the children all of whose readings did."""

        def made_it(place: int) -> bool:
            batch = place // self._parts.shape.readings
            went = bool(passed_here >> batch & 1) if batch < self.batches else handed_passed
            return went and place not in self._unreadable

        offset = len(self.own)
        return (
            [reading for place, reading in enumerate(self.own) if made_it(place)],
            {mote for mote, places in self._places.items() if all(made_it(offset + at) for at in places)},
        )
