"""The mote's own readings. An entry's flag says that its reading is sealed.

A record is the minute of its acceptance, and the reading without its payload's trailing zeros.
RAM has only a count of the pending for each segment. Every reading before `settled` is final, and its sensor
has been told, so a boot reads only those from there on. It never passes damage, which may be a misreading.

A segment's pending readings are *moved* to the stream's end before it is dropped. One is left behind only if
the same record has been read further on. So a move may be cut short and repeated at any point.
What looks like damage may hide pending readings, so its segment stays until they would expire.
"""

from collections.abc import Callable, Iterator
from contextlib import suppress

from frostline.coding.primitives import crc32
from frostline.formats.limits import BLOCK_BYTES
from frostline.formats.page_log import CUT_READING_BYTES_MAX, cut_reading, whole_reading
from frostline.mote.ports import BadBlock
from frostline.mote.store.chip import ROOM_END, Chip
from frostline.mote.store.entry import OVERHEAD_BYTES
from frostline.mote.store.registers import SEALS, Registers
from frostline.mote.store.stream import Entry, Segment, Stream, spans_in

MINUTE_BYTES = 2
_MINUTES = 1 << 8 * MINUTE_BYTES
READING_FOOTPRINT = MINUTE_BYTES + CUT_READING_BYTES_MAX + OVERHEAD_BYTES  # at most
_SPANS_MAX = 8  # of seals in their register. More wait until those have joined up or settled


def record_of(raw: bytes, now_s: int) -> bytes:
    return (now_s // 60 % _MINUTES).to_bytes(MINUTE_BYTES, "big") + cut_reading(raw)


def reading_in(record: bytes) -> bytes:
    return whole_reading(record[MINUTE_BYTES:])


def age_s(record: bytes, now_s: int) -> int:
    """To a minute. It starts again after 45 days, so it may only say which readings are urgent."""
    return (now_s // 60 - int.from_bytes(record[:MINUTE_BYTES], "big")) % _MINUTES * 60


def lead_s(record: bytes, now_s: int) -> int:
    """How long until its minute begins, or begins again."""
    return max(-age_s(record, now_s) % (60 * _MINUTES) - now_s % 60, 0)


def next_with(entries: Iterator[Entry], record: bytes) -> Entry | None:
    for one in entries:
        if one.record == record:
            return one
    return None


def _spans_on(stream: Stream, packed: bytes) -> bytes:
    """Those that it still has."""
    kept = b""
    for first, last, span in spans_in(packed):
        if (one := stream.entry_at(last)) and stream.span_of(first, one) == span:
            kept += span
    return kept


class Readings:
    """Three positions divide the stream. The store keeps them in a register."""

    def __init__(
        self, chip: Chip, stream: Stream, saved: Registers, settled: int, expired: int, fetched: int
    ) -> None:
        self.stream = stream
        stream.flagged_elsewhere = _spans_on(stream, saved.get(SEALS))
        self.before_drop: Callable[[Segment], None] | None = None
        self.newest = b""  # the last record that the boot found pending
        self._chip = chip
        self._saved = saved
        # A lost block may have taken the stream back to before any of them.
        self.settled = min(settled, stream.end)
        self.expired = min(expired, stream.start_of(stream.segments[-1]) if stream.segments else 0)
        self.fetched = min(fetched, stream.end)  # the drone has archived all before this
        self._reached = self.settled  # where that would be, but for damage
        self._pending: dict[int, int] = {}  # by the number of a segment
        self._flagging = -1  # a position whose flag a try that failed may have set, unsynced
        self._all_pending: set[int] = set()  # segments that were found to have nothing sealed
        self._moves: dict[int, int] = {}  # by the number of a segment: where its copies begin
        self._find_pending()
        for number in [number for number in self._pending if number * stream.segment_bytes < self.expired]:
            del self._pending[number]

    def _find_pending(self) -> None:
        """A move was cut short if a segment's first pending reading comes again in a later one."""
        firsts: dict[int, int] = {}  # by the checksum of such a record: its segment's number
        for segment in self.stream.segments:
            for one in self.entries_of(segment, self.settled):
                number = firsts.get(crc32(one.record), segment.number)
                if number != segment.number and number not in self._moves:
                    self._moves[number] = one.position
                if not one.is_flagged:
                    if not self.pending_in(segment):
                        firsts[crc32(one.record)] = segment.number
                    self._count(one.position, 1)
                    self.newest = one.record
            if (
                self._chip.failures
                and not self.pending_in(segment)
                and self._may_have_pending(segment.number)
            ):
                self._count(self.stream.start_of(segment), 1)
            if self._chip.is_damaged and not self.pending_in(segment) and self.has_damage(segment):
                self._pending[segment.number] = 0  # so that `pending` still reads it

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
        """Return its record, if it is sealed only now. If this raises, call it again."""
        one = self.stream.entry_at(position) if position >= self.expired else None
        if not one or (one.is_flagged and position != self._flagging):
            return None
        self._flagging = position
        if not (self._set_flag(position) or self._flag_elsewhere(one)):
            return None
        number = position // self.stream.segment_bytes
        if self._pending.get(number, 0) > 1 or not self._may_have_pending(number):
            self._count(position, -1)
        self._all_pending.discard(number)
        self._flagging = -1
        return one.record

    def _set_flag(self, position: int) -> bool:
        """Return whether it reads as set, which damage or wear can prevent."""
        with suppress(BadBlock):
            one = self.stream.entry_at(position) if self.stream.set_flag(position) else None
            return one is not None and one.is_flagged
        return False

    def _flag_elsewhere(self, one: Entry) -> bool:
        """With all the sealed readings next to it, so that a whole block takes one span."""
        stream = self.stream
        first, last = self._sealed_around(one)
        spans = spans_in(_spans_on(stream, stream.flagged_elsewhere))
        kept = [(end, span) for _, end, span in spans if not first <= end <= last.position]
        if len(kept) >= _SPANS_MAX:
            kept = [(end, span) for end, span in kept if end >= self.settled]
        if len(kept) >= _SPANS_MAX:
            return False
        self._saved.put(SEALS, b"".join([span for _, span in kept]) + stream.span_of(first, last))
        stream.flagged_elsewhere = self._saved.get(SEALS)
        return True

    def _sealed_around(self, one: Entry) -> tuple[int, Entry]:
        """The first position and the last entry of its row, in which no byte is unread."""
        start = one.position - one.position % BLOCK_BYTES
        first, last, end = one.position, one, -1
        for other in self.stream.entries(start, start + BLOCK_BYTES):
            if other.record and (other.is_flagged or other.position == one.position):
                if other.position != end:
                    if other.position > one.position:
                        break
                    first = other.position
                last, end = other, other.position + len(other.record) + OVERHEAD_BYTES
        return (first, last) if first <= one.position <= last.position else (one.position, one)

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
            max(number * size, start, self.settled), (number + 1) * size, skips_unread, not skips_unread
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
        """The sensor has been told of every seal and expiry so far. What cannot be read may be pending."""
        if self._chip.unread:
            return
        first = self.stream.end
        try:
            for one in self.pending(skips_unread=False):
                first = one.position
                break
        except BadBlock:
            return
        if self.settled >= self._reached:
            self.settled = self._sound_until(first)
        self._reached = max(self._reached, first)
        for number in [number for number in self._pending if first >= self.stream.end]:
            del self._pending[number]  # they were damaged

    def _sound_until(self, stop: int) -> int:
        """That position, or the last before it up to which nothing is missing but whole segments."""
        for segment in self._unsettled_before(stop):
            sound, pending = self._read_through(segment, stop)
            if pending or sound >= 0:
                return self.settled if pending else sound
        return stop

    def _read_through(self, segment: Segment, stop: int) -> tuple[int, int]:
        """From `settled` on: the last position before any damage, or -1, and how many were pending so far."""
        stream, chip = self.stream, self._chip
        sound, pending, last_end = max(stream.start_of(segment), self.settled), 0, 0
        end = stream.start_of(segment) + stream.segment_bytes
        if sound >= end:
            return -1, 0
        was_damaged, chip.is_damaged = chip.is_damaged, False
        try:  # only the next block's header vouches for the last entry, and only to one who has read that
            for one in stream.entries(sound - sound % BLOCK_BYTES, end + BLOCK_BYTES):
                if one.record and one.position <= sound:
                    chip.is_damaged = False
                if chip.is_damaged:
                    return sound, pending
                if one.position >= min(stop, end):
                    break
                pending += bool(one.record) and one.position >= sound and not one.is_flagged
                sound = max(sound, one.position)
                last_end = one.position + len(one.record) + OVERHEAD_BYTES
            is_full = last_end + READING_FOOTPRINT > end - BLOCK_BYTES + ROOM_END
            return -1 if stop < end or is_full or stream.has_block(end // BLOCK_BYTES) else sound, pending
        finally:
            chip.is_damaged |= was_damaged

    def has_damage(self, segment: Segment) -> bool:
        return self._read_through(segment, self.stream.end)[0] >= 0

    def is_all_sealed(self, segment: Segment) -> bool:
        return not self.pending_in(segment) and self._read_through(segment, self.stream.end) == (-1, 0)

    def _unsettled_before(self, stop: int) -> list[Segment]:
        stream = self.stream
        after = self.settled - stream.segment_bytes
        return [one for one in stream.segments if self.settled < stop and after < stream.start_of(one) < stop]

    def look_again(self) -> None:
        """Now and then. Readings that seemed damaged are pending again if they can be read."""
        for segment in self._unsettled_before(self.stream.end if self._chip.is_damaged else self._reached):
            start = self.stream.start_of(segment)
            if start >= self.expired:
                found = sum(1 for _ in self._unflagged_in(segment.number, 0, True))
                if found > self.pending_in(segment):
                    self._pending[segment.number] = found
        if all(
            self._read_through(one, self._reached)[0] < 0 for one in self._unsettled_before(self._reached)
        ):
            self._reached = self.settled

    def entries_of(self, segment: Segment, start: int = 0) -> Iterator[Entry]:
        first = self.stream.start_of(segment)
        entries = self.stream.entries(max(first, start), first + self.stream.segment_bytes)
        return (one for one in entries if one.record)

    def has_sealed(self, segment: Segment) -> bool:
        """Whether to drop it would give room, once its pending readings have been written again."""
        if segment.number in self._all_pending:
            return False
        if not self.pending_in(segment) or any(one.is_flagged for one in self.entries_of(segment)):
            return True
        self._all_pending.add(segment.number)
        return False

    def half_moved(self) -> list[Segment]:
        stream = self.stream
        segments = stream.segments[:-1] if self._moves else []
        return [one for one in segments if one.number in self._moves and stream.start_of(one) >= self.expired]

    def drop_sealed(self, segment: Segment, now_s: int, gives_up_damage: bool = False) -> bool:
        """Move its pending readings, and drop it. Return False unless all can be read, and have room."""
        damaged_at, left = self._read_through(segment, self.stream.end)
        if not gives_up_damage and (damaged_at >= 0 or left < self.pending_in(segment)):
            return False
        try:
            unmoved = (one for one, copy in self._pending_with_copies(segment) if not copy)
            if not (self.stream.fits(unmoved) or self._chip.free or self._undo_move(segment)):
                return False
        except BadBlock:
            return False
        for one, copy in self._pending_with_copies(segment):
            left -= 1
            if not copy:
                self._moves[segment.number] = self._moves.get(segment.number, self.stream.end)
                self.add(one.record, now_s)
        if left > 0 and not gives_up_damage:
            self._moves.pop(segment.number, None)  # or it would be finished without them
            return False
        self.drop(segment)
        return True

    def _pending_with_copies(self, segment: Segment) -> "Iterator[tuple[Entry, Entry | None]]":
        return self._with_copies(segment, self._unflagged_in(segment.number, 0, False))

    def _with_copies(
        self, segment: Segment, pending: Iterator[Entry]
    ) -> "Iterator[tuple[Entry, Entry | None]]":
        """Copies lie in the order of their originals."""
        start = self._moves.get(segment.number, -1)
        copies = self.stream.entries(start) if start >= 0 else None
        for one in pending:
            yield one, next_with(copies, one.record) if copies else None

    def _undo_move(self, segment: Segment) -> bool:
        """Torn writes can use up a move's room. It gets back a segment that has only its copies."""
        newest = self.stream.segments[-1]
        start, copies = self.stream.start_of(newest), 0
        for _, copy in self._pending_with_copies(segment):
            copies += copy is not None and copy.position >= start and not copy.is_flagged
        if copies != sum(1 for one in self.stream.entries(start, is_strict=True) if one.record):
            return False
        self.drop(newest)
        return bool(self._chip.free)

    def unsealed_of(self, segment: Segment) -> Iterator[Entry]:
        """The readings that expire with it."""
        pending = (one for one in self.entries_of(segment, self.settled) if not one.is_flagged)
        return (one for one, copy in self._with_copies(segment, pending) if not copy)

    def expire(self, segment: Segment) -> None:
        """It is the oldest. Its readings stay on flash until it is dropped, but are no longer pending."""
        self.expired = self.stream.start_of(segment) + self.stream.segment_bytes
        self._pending.pop(segment.number, None)

    def drop(self, segment: Segment) -> None:
        if self.before_drop is not None:
            self.before_drop(segment)
        self._moves.pop(segment.number, None)
        self._pending.pop(segment.number, None)
        self._all_pending.discard(segment.number)
        self.stream.drop(segment)
