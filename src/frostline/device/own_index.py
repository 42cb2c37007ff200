"""Where a daemon's own readings lie on its flash, so that sensors may ask after any number, in any order.

The index has every reading that the flash has, and may have more. It says only where to look: whether one is
pending or sealed is always read from the flash. While the flash fails, the mote's own search answers.
"""

from contextlib import suppress

from frostline.formats.reading import reading_id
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
        self._end = 0
        self._next_number = source.next_number

    def is_pending(self, reading: str) -> bool:
        with suppress(OSError):
            return any(not one.is_flagged and self._is_due(one) for one in self._entries_of(reading))
        return self._source.is_pending(reading)

    def is_sealed(self, reading: str) -> bool:
        with suppress(OSError):
            return any(one.is_flagged and one.is_sure for one in self._entries_of(reading))
        return self._source.is_sealed(reading)

    def _is_due(self, one: Entry) -> bool:
        first = next(self._store.readings.pending(one.position, skips_unread=False), None)
        return first is not None and first.position == one.position

    def _entries_of(self, reading: str) -> list[Entry]:
        self._catch_up()
        entries = []
        for position in self._positions.get(reading, ()):
            one = next(self._store.readings.stream.entries(position, is_strict=True))
            if not one.record or _id_of(one) != reading:
                self._numbers = []
                raise OSError("it is no longer there")
            entries.append(one)
        return entries

    def _catch_up(self) -> None:
        """It only reads on if nothing was dropped, and all that follows was accepted since."""
        stream, accepted = self._store.readings.stream, self._source.next_number - self._next_number
        numbers, covered, self._numbers = [one.number for one in stream.segments], self._numbers, []
        if not (covered and covered == numbers[: len(covered)] and self._read_from(self._end) == accepted):
            self._positions = {}
            self._read_from(0)
        self._numbers, self._end, self._next_number = numbers, stream.end, self._source.next_number

    def _read_from(self, start: int) -> int:
        """Return how many entries it found."""
        found = [one for one in self._store.readings.stream.entries(start, is_strict=True) if one.record]
        for one in found:
            self._positions.setdefault(_id_of(one), set()).add(one.position)
        return len(found)


def _id_of(one: Entry) -> str:
    return reading_id(reading_in(one.record))
