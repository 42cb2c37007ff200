"""Indexes from a reading's id to its place on a daemon's flash, so that sensors get quick answers.

One index has the pending readings, and another has all readings. Each lacks only those in blocks that cannot
be read, and may have stale entries too. An index says only where to look: whether a reading is pending or
sealed is always read from the flash. While the whole flash fails, the mote's own search is used.
"""

from contextlib import suppress

from frostline.formats.limits import BLOCK_BYTES
from frostline.formats.reading import reading_id
from frostline.mote.ports import BadBlock
from frostline.mote.source import Source
from frostline.mote.store.readings import Readings, reading_in
from frostline.mote.store.store import Store
from frostline.mote.store.stream import Entry, Segment

_STALE_MAX = 10_000  # ids by which an index may more than double, before it is made anew


class OwnIndex:
    """Answers `is_pending` and `is_sealed` by an index.

    `Source` gives the same by reading all its readings.
    """

    def __init__(self, source: Source, store: Store) -> None:
        self._source, self._store = source, store
        self._pending = _Index(source, store.readings, is_of_pending=True)
        self._all = _Index(source, store.readings, is_of_pending=False)  # only for ids with no known fate

    def is_pending(self, reading: str) -> bool:
        try:
            if any(map(self._is_due, self._pending.entries_of(reading))):
                return True
            self._pending.retry_bad()
            if any(map(self._is_due, self._pending.entries_of(reading))):
                return True
        except OSError:
            return self._source.is_pending(reading)
        readings, bad = (
            self._store.readings,
            {one // self._store.chip.blocks_each for one in self._pending.bad},
        )
        if any(one.number in bad and readings.pending_in(one) for one in readings.stream.segments):
            raise OSError("it may be in a block that cannot be read")
        return False

    def is_sealed(self, reading: str) -> bool:
        with suppress(OSError):
            self._all.retry_bad()
            return any(one.is_flagged and one.is_sure for one in self._all.entries_of(reading))
        return self._source.is_sealed(reading)

    def _is_due(self, one: Entry) -> bool:
        readings = self._store.readings
        if one.is_flagged or readings.is_settled(one.position):
            return False
        if not (first := next(readings.pending(one.position), None)) or first.position != one.position:
            raise OSError("it was there a moment ago")
        return True


class _Index:
    """The flash positions of readings by id, found at the first question. Any call may raise `OSError`."""

    def __init__(self, source: Source, readings: Readings, is_of_pending: bool) -> None:
        self.bad: set[int] = set()  # blocks that could not be read whole
        self._source, self._readings, self._stream = source, readings, readings.stream
        self._is_of_pending = is_of_pending
        self._positions: dict[str, tuple[int, ...]] = {}  # a reading that was moved has several
        self._read: dict[int, tuple[Segment, int]] = {}  # by number: each segment, and up to where
        self._short: set[int] = set()  # segments that gave fewer than they have pending, as if misread
        self._unflagged = 0  # entries that were read
        self._ids_max = -1
        self._next_number = source.next_number

    def entries_of(self, reading: str) -> list[Entry]:
        self._catch_up()
        entries = []
        for position in self._positions.get(reading, ()):
            if (one := self._stream.entry_at(position)) and _id_of(one) == reading:
                entries.append(one)
            else:
                self.bad.add(position // BLOCK_BYTES)
        return entries

    def retry_bad(self) -> None:
        for block in list(self.bad):
            self._read_block(block * BLOCK_BYTES)
        while self._short:
            self._read.pop(self._short.pop(), None)

    def _catch_up(self) -> None:
        """Add the readings that were accepted since the last call.

        The index is made anew if it has too many stale entries, or if some of the new readings are not found.
        """
        accepted = self._source.next_number - self._next_number
        if len(self._positions) > self._ids_max or self._read_on() < accepted:
            self._positions, self._read, self.bad, self._ids_max = {}, {}, set(), -1
            self._read_on()
            self._ids_max = 2 * len(self._positions) + _STALE_MAX
        self._next_number = self._source.next_number

    def _read_on(self) -> int:
        """Index the entries that were added since the last read, and return how many there were."""
        stream, readings, found = self._stream, self._readings, 0
        size = stream.segment_bytes
        for segment in stream.segments:
            if self._read.get(segment.number) == (segment, (segment.number + 1) * size):
                continue  # it has been read to its end
            if self._is_of_pending and not readings.pending_in(segment):
                continue
            first = stream.start_of(segment)
            known, start = self._read.get(segment.number, (segment, first))
            unsettled = readings.unsettled_from(segment)
            start = max(start if known is segment else first, unsettled * self._is_of_pending)
            end = min(first + stream.segment_bytes, stream.end)
            is_whole, self._unflagged = start <= unsettled, 0
            for at in range(start - start % BLOCK_BYTES, end if start < end else 0, BLOCK_BYTES):
                found += self._read_block(max(at, start))
            self._read[segment.number] = segment, end
            if is_whole and self._unflagged < readings.pending_in(segment):
                self._short.add(segment.number)
        return found

    def _read_block(self, start: int) -> int:
        """Index one block's entries from position `start` to its end, and return how many there were."""
        block = start // BLOCK_BYTES
        try:
            entries = list(self._stream.entries(start, (block + 1) * BLOCK_BYTES, is_strict=True))
            if start == block * BLOCK_BYTES:
                self.bad.discard(block)
        except BadBlock:
            self.bad.add(block)
            entries = list(self._stream.entries(start, (block + 1) * BLOCK_BYTES))
        found = [one for one in entries if one.record]
        for one in found:
            self._unflagged += not one.is_flagged
            if not (self._is_of_pending and one.is_flagged):
                name = _id_of(one)
                self._positions[name] = tuple({*self._positions.get(name, ()), one.position})
        return len(found)


def _id_of(one: Entry) -> str:
    return reading_id(reading_in(one.record))
