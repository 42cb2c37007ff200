"""Where a daemon's own readings lie on its flash, so that sensors may ask after any number, in any order.

The index has every reading outside its bad blocks, and may have more. It says only where to look: whether one
is pending or sealed is always read from the flash. While the whole flash fails, the mote itself searches.
"""

from contextlib import suppress

from frostline.formats.limits import BLOCK_BYTES
from frostline.formats.reading import reading_id
from frostline.mote.ports import BadBlock
from frostline.mote.source import Source
from frostline.mote.store.readings import reading_in
from frostline.mote.store.store import Store
from frostline.mote.store.stream import Entry


class OwnIndex:
    """Answers as `Source.is_pending` and `Source.is_sealed` do, which read all readings for each."""

    def __init__(self, source: Source, store: Store) -> None:
        self._source, self._store = source, store
        self._positions: dict[str, set[int]] = {}  # a reading that is being moved has several
        self._numbers: list[int] = []  # of the segments that it covers
        self._bad: set[int] = set()  # blocks that could not be read whole
        self._end = 0
        self._next_number = source.next_number

    def is_pending(self, reading: str) -> bool:
        try:
            if any(map(self._is_due, self._entries_of(reading))):
                return True
            for block in list(self._bad):  # it may have come back
                self._read_block(block * BLOCK_BYTES)
            if any(map(self._is_due, self._entries_of(reading))):
                return True
        except OSError:
            return self._source.is_pending(reading)
        readings, bad = self._store.readings, {one // self._store.chip.blocks_each for one in self._bad}
        if any(one.number in bad and readings.pending_in(one) for one in readings.stream.segments):
            raise OSError("it may be in a block that cannot be read")
        return False

    def is_sealed(self, reading: str) -> bool:
        with suppress(OSError):
            return any(one.is_flagged and one.is_sure for one in self._entries_of(reading))
        return self._source.is_sealed(reading)

    def _is_due(self, one: Entry) -> bool:
        readings = self._store.readings
        if one.is_flagged or one.position < max(readings.settled, readings.expired):
            return False
        if not (first := next(readings.pending(one.position), None)) or first.position != one.position:
            raise OSError("it was there a moment ago")
        return True

    def _entries_of(self, reading: str) -> list[Entry]:
        self._catch_up()
        entries = []
        for position in self._positions.get(reading, ()):
            one = self._store.readings.stream.entry_at(position)
            if not one or _id_of(one) != reading:
                self._numbers = []
                raise OSError("it is no longer there")
            entries.append(one)
        return entries

    def _catch_up(self) -> None:
        """It only reads on if nothing was dropped, and all that follows was accepted since."""
        stream, accepted = self._store.readings.stream, self._source.next_number - self._next_number
        numbers, covered, self._numbers = [one.number for one in stream.segments], self._numbers, []
        if not (covered and covered == numbers[: len(covered)] and self._read_from(self._end) == accepted):
            self._positions, self._bad = {}, set()
            self._read_from(0)
        self._numbers, self._end, self._next_number = numbers, stream.end, self._source.next_number

    def _read_from(self, start: int) -> int:
        """Return how many entries it found."""
        stream = self._store.readings.stream
        return sum(
            self._read_block(max(at, start))
            for first in map(stream.start_of, stream.segments)
            for at in range(
                max(first, start - start % BLOCK_BYTES), first + stream.segment_bytes, BLOCK_BYTES
            )
            if max(at, start) < stream.end
        )

    def _read_block(self, start: int) -> int:
        """Likewise, up to its end."""
        stream, block = self._store.readings.stream, start // BLOCK_BYTES
        try:
            entries = list(stream.entries(start, (block + 1) * BLOCK_BYTES, is_strict=True))
            if start == block * BLOCK_BYTES:
                self._bad.discard(block)
        except BadBlock:
            self._bad.add(block)
            entries = list(stream.entries(start, (block + 1) * BLOCK_BYTES))
        found = [one for one in entries if one.record]
        for one in found:
            self._positions.setdefault(_id_of(one), set()).add(one.position)
        return len(found)


def _id_of(one: Entry) -> str:
    return reading_id(reading_in(one.record))
