"""The mote's own readings. An entry's flag says that its reading is sealed.

A record is the minute of its acceptance, and the reading without its payload's trailing zeros.
RAM has only a count of the pending for each segment. Every reading before `settled` is final, and its sensor
has been told, so a boot reads only those from there on.
"""

from collections.abc import Iterator

from frostline.formats.limits import BLOCK_BYTES
from frostline.formats.page_log import CUT_READING_BYTES_MAX, cut_reading, whole_reading
from frostline.mote.store.entry import OVERHEAD_BYTES
from frostline.mote.store.stream import Entry, Segment, Stream

MINUTE_BYTES = 2
_MINUTES = 1 << 8 * MINUTE_BYTES
READING_FOOTPRINT = MINUTE_BYTES + CUT_READING_BYTES_MAX + OVERHEAD_BYTES  # at most


def record_of(raw: bytes, now_s: int) -> bytes:
    return (now_s // 60 % _MINUTES).to_bytes(MINUTE_BYTES, "big") + cut_reading(raw)


def reading_in(record: bytes) -> bytes:
    return whole_reading(record[MINUTE_BYTES:])


def age_s(record: bytes, now_s: int) -> int:
    """To a minute. It starts again after 45 days, so it may only say which readings are urgent."""
    return (now_s // 60 - int.from_bytes(record[:MINUTE_BYTES], "big")) % _MINUTES * 60


class Readings:
    """Three positions divide the stream. The store keeps them in a register."""

    def __init__(self, stream: Stream, settled: int, expired: int, fetched: int) -> None:
        self.stream = stream
        # A lost block may have taken the stream back to before any of them.
        self.settled = min(settled, stream.end)
        self.expired = min(expired, stream.start_of(stream.segments[-1]) if stream.segments else 0)
        self.fetched = min(fetched, stream.end)  # the drone has archived all before this
        self._pending: dict[int, int] = {}  # by the number of a segment
        self._flagging = -1  # a position whose flag a try that failed may have set, unsynced
        self._all_pending: set[int] = set()  # segments that were found to have nothing sealed
        for one in stream.entries(max(self.settled, self.expired)):
            if one.record and not one.is_flagged:
                self._count(one.position, 1)

    def _count(self, position: int, more: int) -> None:
        number = position // self.stream.segment_bytes
        self._pending[number] = self._pending.get(number, 0) + more
        if self._pending[number] <= 0:
            del self._pending[number]

    @property
    def pending_count(self) -> int:
        return sum(self._pending.values())

    def pending_in(self, segment: Segment) -> int:
        return self._pending.get(segment.number, 0)

    def add(self, record: bytes, now_s: int) -> int:
        position = self.stream.append(record, now_s)
        self._count(position, 1)
        return position

    def seal(self, position: int) -> bytes | None:
        """Return its record, unless it has gone or had sealed already. If this raises, call it again."""
        one = self.stream.entry_at(position) if position >= self.expired else None
        if not one or (one.is_flagged and position != self._flagging):
            return None
        self._flagging = position
        if not self.stream.set_flag(position):
            return None
        number = position // self.stream.segment_bytes
        if self._pending.get(number, 0) > 1 or not self._may_have_pending(number):
            self._count(position, -1)
        self._all_pending.discard(number)
        self._flagging = -1
        return one.record

    def _may_have_pending(self, number: int) -> bool:
        """A segment with none is skipped and erased, so only the flash may say so, and no count."""
        try:
            return any(True for _ in self._unflagged_in(number, 0, False))
        except OSError:
            return True

    def pending(self, start: int = 0, skips_unread: bool = True) -> Iterator[Entry]:
        """From that position on, oldest first."""
        for number in sorted(self._pending):
            yield from self._unflagged_in(number, start, skips_unread)

    def _unflagged_in(self, number: int, start: int, skips_unread: bool) -> Iterator[Entry]:
        size = self.stream.segment_bytes
        for one in self.stream.entries(
            max(number * size, start, self.settled), (number + 1) * size, skips_unread
        ):
            if one.record and not one.is_flagged:
                yield one

    def start_of_newest(self, count: int) -> int:
        """A position after which at least so many are pending, or 0."""
        for number in sorted(self._pending, reverse=True):
            count -= self._pending[number]
            if count <= 0:
                return number * self.stream.segment_bytes
        return 0

    def advance_settled(self) -> None:
        """The sensor has been told of every seal and expiry so far."""
        first = self.stream.end
        for one in self.pending(skips_unread=False):
            first = one.position
            break
        self.settled = first
        for number in [number for number in self._pending if first >= self.stream.end]:
            del self._pending[number]  # they were damaged

    def entries_of(self, segment: Segment) -> Iterator[Entry]:
        start = self.stream.start_of(segment)
        return (one for one in self.stream.entries(start, start + self.stream.segment_bytes) if one.record)

    def has_sealed(self, segment: Segment) -> bool:
        """Whether to drop it would give room, once its pending readings have been written again."""
        if segment.number in self._all_pending:
            return False
        if not self.pending_in(segment) or any(one.is_flagged for one in self.entries_of(segment)):
            return True
        self._all_pending.add(segment.number)
        return False

    def drop_sealed(self, segment: Segment, now_s: int, has_free_segment: bool) -> bool:
        """Write its pending readings again, and drop it. Return False if they have nowhere to go.

        After a power cut this goes on where it was, if nothing came between. Otherwise a reading is there
        twice, and each seals by itself.
        """
        start, count = 0, 0
        newest = self._newest_record() if self.pending_in(segment) else b""
        for one in self._pending_of(segment, 0):
            start, count = (one.position + 1, 0) if one.record == newest else (start, count + 1)
        if not has_free_segment and count > self.stream.room_for(READING_FOOTPRINT):
            return False
        for one in self._pending_of(segment, start):
            self.add(one.record, now_s)
        self.drop(segment)
        return True

    def _pending_of(self, segment: Segment, start: int) -> Iterator[Entry]:
        for one in self.entries_of(segment) if self.pending_in(segment) else ():
            if not one.is_flagged and one.position >= max(start, self.settled):
                yield one

    def _newest_record(self) -> bytes:
        newest = b""
        for one in self.stream.entries(max(self.stream.end // BLOCK_BYTES - 1, 0) * BLOCK_BYTES):
            newest = one.record or newest
        return newest

    def expire(self, segment: Segment) -> None:
        """It is the oldest. Its readings stay on flash until it is dropped, but are no longer pending."""
        self.expired = self.stream.start_of(segment) + self.stream.segment_bytes
        self._pending.pop(segment.number, None)

    def drop(self, segment: Segment) -> None:
        self._pending.pop(segment.number, None)
        self._all_pending.discard(segment.number)
        self.stream.drop(segment)
