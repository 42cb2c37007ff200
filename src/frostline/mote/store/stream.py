"""A *stream*: a log on flash that only grows. Room is made by erasing a whole *segment* of its blocks.

Its blocks are numbered for ever, and an entry's *position* is its block's number times the size of a block,
plus its offset. Each block's header has a *link*: a checksum of the last entry of the block before. So a
reader finds every place at which something may be missing, and the stream need remember none. An interrupted
(*torn*) write, damage, a lost block and one that went back to older contents all show in the field `before`
of the next entry.

Block numbers may be skipped in mid-boot, for segments that could not be read. Nothing new can be missing
there, so the link across them is *inverted* to say so.

Each entry has a *flag* that can be set later. No checksum covers it, so a flag that follows damage counts as
not set. A reading's seal is a longer *mark*, which needs no such care (entry.py). A segment's header says
whether it has marks. A reading's flag also says that it was accepted, so `audit` can prove that a segment
hides no reading.

A *probe* tests that a place is really blank, by writing a few bits there and reading them back (chip.py).
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from struct import pack, unpack

from frostline.coding.primitives import crc32
from frostline.formats.limits import BLOCK_BYTES, FORMAT
from frostline.formats.page_log import FLAGGED, UNSURE
from frostline.mote.ports import BadBlock
from frostline.mote.store import entry
from frostline.mote.store.chip import ROOM_END, ROOM_START, Chip, Header
from frostline.mote.store.entry import CHECK_BYTES, ENTRY_BYTES_MAX, NOTHING_COMMON, OVERHEAD_BYTES

# What stands before an entry, from best to worst.
NOTHING = 0
UNFLAGGED = 1  # unreadable bytes whose flag is not set, as a torn write leaves, or an entry that was mended
LOSS = 2

REGISTERS, PAGES, READINGS, ROSTER, COPIES = range(5)  # the kinds

POSITION_BYTES = 5
_SPAN = ">IHH4s"  # its block, the offsets of its first and last entries, and the checksum of the last
SPAN_BYTES = 12

_GAP_BYTES = CHECK_BYTES  # after torn bytes, so that the next entry cannot supply the end of their checksum
_REGISTER_BYTES = 64  # that are read of an entry at first, since a boot reads hundreds and most are short
_GAP = b"\xff" * _GAP_BYTES
_STRUCK = bytes(_GAP_BYTES)  # the end of a write that failed
_READ_BYTES_MAX = 512
_LAST_FORMAT_OF_ZEROS = 8  # in which those were a flag
_FIRST_FORMAT_OF_ACCEPTANCE = 10
_HAS_MARKS = 1 << 24  # in a note of the readings
_FETCHED_SEED = 0xFFFFFFFF  # by which the seed of a fetched reading's copy differs, at no cost in flash
_WRITES_MAX = 3  # of one record, each at a new place, while it does not read back


def spans_in(packed: bytes) -> list[tuple[int, int, bytes]]:
    """Unpack spans of sealed entries: each span's first and last position, and its packed bytes."""
    spans = []
    for at in range(0, len(packed) - SPAN_BYTES + 1, SPAN_BYTES):
        block, first, last, _ = unpack(_SPAN, packed[at : at + SPAN_BYTES])
        spans.append((block * BLOCK_BYTES + first, block * BLOCK_BYTES + last, packed[at : at + SPAN_BYTES]))
    return spans


def _before(chip: Chip, address: int, offset: int) -> bytes:
    """The bytes just before `offset` in the block at `address`, as many as one entry can take."""
    size = min(offset, ENTRY_BYTES_MAX)
    return chip.read(address + offset - size, size)


def _inverted(link: bytes) -> bytes:
    return bytes([one ^ 0xFF for one in link])


def _ends_as_a_failed_write(data: bytes) -> bool:
    """Whether `data` ends with the traces that a failed write leaves.

    Those are a blank gap of just the right size, or a flag that is blank or was probed, and then zeros.
    """
    if data.endswith(_STRUCK):
        return data.rstrip(b"\0")[-1:] in (b"\xff", entry.FLAG_PROBED)
    return data.endswith(_GAP) and not data.endswith(b"\xff" + _GAP)


class Entry:
    """One entry that has been read from a stream. An entry with no record stands for the stream's end."""

    def __init__(self, position: int, record: bytes, is_flagged: bool, before: int) -> None:
        self.position = position
        self.record = record
        self.is_flagged = is_flagged
        self.before = before
        self.is_sure = True  # or else a bit was put right, and it is only probably true
        self.is_fetched = False  # it is the copy of a reading that was, as its checksum says

    @property
    def marks(self) -> int:
        """The bits that go with this entry to the drone: what may be missing before it, its flag, and any
        doubt of it.
        """
        return self.before | FLAGGED * self.is_flagged | UNSURE * (not self.is_sure)


class Segment:
    def __init__(self, number: int, place: int, header: Header) -> None:
        self.number = number  # in its stream
        self.place = place  # on the chip
        self.stamp_s = header.stamp_s
        self.note = header.note


class Stream:
    """An append-only log of records on the flash.

    Every write is durable, and has been read back, when it returns. Any call may raise `OSError`.
    """

    def __init__(self, chip: Chip, kind: int) -> None:
        self.segments: list[Segment] = []  # oldest first
        self.segment_bytes = chip.blocks_each * BLOCK_BYTES
        self.note = 0  # for the headers of new blocks
        self.flagged_elsewhere = b""  # the `span_of` each row of entries whose own flags cannot be set
        self.believes_flag: Callable[[int], bool] = lambda _: True  # by position, of an entry with no mark
        self.unread_segments = 0  # that may follow its newest, so the next one leaves out their numbers
        self.displaced = b""  # the places of segments that have entries, but lost their number to another
        self.later_drops = 0  # of segments other than its oldest, in this boot
        self.has_lost_newest = False  # blocks, as the boot found
        self._chip = chip
        self._kind = kind
        self._block = -1  # the newest
        self._head = ROOM_END  # the offset in it for the next entry
        self._last_end = ROOM_START  # of its last entry
        self._link = bytes(CHECK_BYTES)
        self._has_appended = False  # in this boot
        self._is_end_proven = False  # the boot may have misread the newest entries
        self._unsure_bytes = 0  # at the head, of a write that failed and may have landed

    # At a boot

    def claim(self, place: int, header: Header) -> None:
        """At a boot, add the segment at `place` to this stream.

        Two segments may have the same number, if a block went back to older contents or a segment failed as
        it was opened. The one with entries is kept, or else the one that was opened later.
        """
        new = Segment(header.block // self._chip.blocks_each, place, header)
        old = self._segment(new.number)
        if old:
            self.segments.remove(old)
            has_entries = self._chip.has_entries
            if (has_entries(new.place), new.stamp_s) <= (has_entries(old.place), old.stamp_s):
                new, old = old, new
            if self._kind != READINGS:
                self._chip.give_up(old.place)
            elif has_entries(old.place):
                self.displaced += bytes((old.place,))
            else:
                self._chip.free.append(old.place)
        self.segments.append(new)
        self.segments.sort(key=lambda one: one.number)

    def find_head(self) -> None:
        if not self.segments:
            return
        each = self._chip.blocks_each
        first = self.segments[-1].number * each
        unread = -1  # the last block that may be in use, if the newest that can be read has a successor
        for block in range(first + each - 1, first - 1, -1):
            failures = self._chip.failures
            self._block, header = block, self._header_of(block)
            if header:
                self._link, self.has_lost_newest = header.checksum(), header.has_successor
                self.note = header.note
                break
            if self._chip.failures > failures:
                unread = max(unread, block)
        try:
            self._find_end(self._chip)
        except BadBlock:
            self._find_end(self._chip.salvage(self._address_of(self._block)))
            self._head = ROOM_END
        if self.has_lost_newest:  # no position is given twice, and the evidence stays
            self.skip(max(unread - self._block, 1))

    def skip(self, blocks: int) -> None:
        """Close the newest block, and leave out `blocks` block numbers after it."""
        self._block, self._head, self._unsure_bytes = self._block + blocks, ROOM_END, 0

    def doubt_end(self, reached: int) -> None:
        """Note that the stream once reached the position `reached`, so that its end may have been lost.

        No position up to there is used again, and the next block's link will show the loss.
        """
        if reached > max(self._block * BLOCK_BYTES + self._last_end, 0):
            self._link = bytes(CHECK_BYTES)
            self.skip(max(reached // BLOCK_BYTES - self._block, 0))

    def close_segment(self) -> None:
        """Close the newest segment, so that the next block is the first of a new segment."""
        self.prove_end()
        self.settle()
        self.skip(-(self._block + 1) % self._chip.blocks_each)

    def is_of_an_earlier_format(self) -> bool:
        """Whether the stream's newest block was written in an earlier format."""
        with suppress(BadBlock):
            address = self._address_of(self._block)
            return address >= 0 and 0 < self._chip.format_at(address) < FORMAT
        return False

    def prove_end(self) -> None:
        """Check that the space for the next entry is unused, and close its block if it may hide entries.

        This is done once in a boot, before anything is added.
        """
        if not self._is_end_proven and self._head < ROOM_END - OVERHEAD_BYTES:
            try:
                is_unused = self._is_head_unused()
            except BadBlock:  # then nothing is written over them
                is_unused = self._kind != READINGS
            if not is_unused:
                self._chip.is_damaged = True
                self.doubt_end(self.end + 1)
        self._is_end_proven = True

    def _is_head_unused(self) -> bool:
        """Whether a probe proves that nothing was written where the next entry goes.

        What looks like a torn write may be a whole entry that was misread, so the probe must not be written
        inside that.
        """
        address = self._address_of(self._block)
        if self._head > self._last_end:
            flag, length = self._chip.read(address + self._last_end, 2)
            end = self._last_end + length + OVERHEAD_BYTES
            if not entry.is_blank(flag):
                return False
            if length <= entry.RECORD_BYTES_MAX and self._head - _GAP_BYTES <= end:
                if end >= ROOM_END - OVERHEAD_BYTES:
                    self.skip(0)
                    return not self.is_of_an_earlier_format()
                is_unused = self._probe(address + end) == b"\xff"
                self._head = min(end + 1 + _GAP_BYTES, ROOM_END)
                return is_unused
        return self._probe(address + self._head) == b"\xff"

    def take_back(self, place: int, header: Header) -> None:
        """Add a segment that the boot could not read, and that can be read now."""
        each = self._chip.blocks_each
        if self._segment(header.block // each):
            self.displaced += bytes((place,))
            return
        self.settle()
        self.claim(place, header)
        if self.segments[-1].place == place:
            self.doubt_end((header.block // each + 1) * self.segment_bytes - 1)

    def _find_end(self, chip: Chip) -> None:
        address = self._address_of(self._block)
        written = chip.written_end(address + ROOM_START, address + ROOM_END) - address
        for one in self._entries_in(chip, self._block, ROOM_START, written):
            if one.record:
                self._last_end = one.position % BLOCK_BYTES + len(one.record) + OVERHEAD_BYTES
                self._link = self._checksum_of(one)
            elif one.before == LOSS and self._kind == READINGS:  # no link is to deny it, if it is the last
                self._link = bytes(CHECK_BYTES)
        if written == self._last_end + 1 and chip.read(address + self._last_end, 1) == entry.FLAG_PROBED:
            written -= 1
        self._head = min(written + _GAP_BYTES, ROOM_END) if written > self._last_end else self._last_end

    # Positions

    @property
    def end(self) -> int:
        """The position of the stream's end: every entry so far is before it, and no later entry will be."""
        return max(self._block * BLOCK_BYTES + self._head, 0)

    def start_of(self, segment: Segment) -> int:
        return segment.number * self.segment_bytes

    def end_of(self, segment: Segment) -> int:
        return (segment.number + 1) * self.segment_bytes

    @property
    def newest_stamp_s(self) -> int:
        return self.segments[-1].stamp_s if self.segments else 0

    def age_s(self, segment: Segment, now_s: int) -> int:
        """A lower bound on the age of the segment's last entry, in seconds. It is 0 for the
        newest segment.
        """
        later = self.segments.index(segment) + 1
        return now_s - self.segments[later].stamp_s if later < len(self.segments) else 0

    def start_by(self, at_s: int) -> int:
        """The position of the last block that was opened by `at_s`, or else of the first block."""
        first = self.start_of(self.segments[0]) // BLOCK_BYTES if self.segments else 0
        later = [one.number for one in self.segments if one.stamp_s > at_s]
        last = min(later[0] * self._chip.blocks_each, self._block) if later else self._block
        for block in range(last, max(first, last - self._chip.blocks_each - 1), -1):
            header = self._header_of(block)
            if header and header.stamp_s <= at_s:
                return block * BLOCK_BYTES
        return first * BLOCK_BYTES

    def start_of_last(self, blocks: int) -> int:
        """The position at which the stream's last `blocks` blocks begin, or its start if it has fewer.

        Blocks that were passed over do not count.
        """
        each, start = self._chip.blocks_each, 0
        for segment in reversed(self.segments):
            for block in range(
                min((segment.number + 1) * each - 1, self._block), segment.number * each - 1, -1
            ):
                blocks, start = blocks - self.has_block(block), block * BLOCK_BYTES
                if not blocks:
                    return start
        return start

    def has_block(self, block: int) -> bool:
        return self._header_of(block) is not None

    def _segment(self, number: int) -> Segment | None:
        for at in range(len(self.segments) - 1, -1, -1):
            if self.segments[at].number == number:
                return self.segments[at]
        return None

    def _address_of(self, block: int) -> int:
        """The flash address of a block, or -1 if the stream does not have that block's segment."""
        segment = self._segment(block // self._chip.blocks_each)
        return self._chip.address_of(segment.place, block) if segment else -1

    def _header_of(self, block: int) -> Header | None:
        address = self._address_of(block)
        try:
            header = self._chip.header_at(address) if address >= 0 else None
        except BadBlock:
            return None
        return header if header and header.stream == self._kind and header.block == block else None

    def _seed_of(self, position: int, is_fetched: bool = False) -> int:
        seed = crc32(pack(">BIH", self._kind, position // BLOCK_BYTES, position % BLOCK_BYTES))
        return seed ^ _FETCHED_SEED if is_fetched else seed

    def _checksum_of(self, one: Entry) -> bytes:
        return entry.pack(one.record, self._seed_of(one.position, one.is_fetched))[-CHECK_BYTES:]

    def span_of(self, first: int, last: Entry) -> bytes:
        """Pack a reference to the entries from position `first` to the entry `last`, which are in one block.

        It ends with the last entry's checksum, so it cannot match other entries that were later written in
        the same place.
        """
        offsets = first % BLOCK_BYTES, last.position % BLOCK_BYTES
        return pack(_SPAN, first // BLOCK_BYTES, offsets[0], offsets[1], self._checksum_of(last))

    # Reading

    def entry_at(self, position: int) -> Entry | None:
        address = self._address_of(position // BLOCK_BYTES)
        if address < 0 or not ROOM_START <= position % BLOCK_BYTES < ROOM_END - OVERHEAD_BYTES:
            return None
        try:
            return self._read(self._chip, address, position, True)
        except BadBlock:
            return self._read(self._chip.salvage(address), address, position, True)

    def has_lost(self, position: int) -> bool:
        """Whether the entry at `position` is gone, although its segment is still there. Position 0 stands for
        no entry.
        """
        return position > 0 and self._address_of(position // BLOCK_BYTES) >= 0 and not self.entry_at(position)

    def _read(
        self, chip: Chip, address: int, position: int, may_mend: bool, follows_entry: bool = False
    ) -> Entry | None:
        offset = position % BLOCK_BYTES
        size = min(ENTRY_BYTES_MAX, BLOCK_BYTES - offset)
        data = chip.read(address + offset, min(size, _REGISTER_BYTES) if self._kind == REGISTERS else size)
        seed, common = self._seed_of(position), self._common_at(position)
        if len(data) < size and data[1] + OVERHEAD_BYTES > len(data):
            data = chip.read(address + offset, size)
        record = entry.unpack(data, seed, common)
        if not record and len(data) < size:  # its length may be what is damaged
            data += chip.read(address + offset + len(data), size - len(data))
        if record:
            one = Entry(position, record, False, NOTHING)
        elif found := self._unusual_entry(position, data, may_mend):
            one, record = found, found.record
        else:
            return None
        if NOTHING_COMMON != common == entry.common_in(record):
            one.is_flagged = entry.has_mark(data, record, seed)
        elif data[0] != 0xFF and self.believes_flag(position):
            one.is_flagged = self._is_flag(chip, address, position, data[0], follows_entry)
        if self.flagged_elsewhere:
            one.is_flagged |= any(
                first <= position <= last for first, last, _ in spans_in(self.flagged_elsewhere)
            )
        return one

    def _unusual_entry(self, position: int, data: bytes, may_mend: bool) -> Entry | None:
        """Parse `data` as one of two rare kinds of entry: the copy of a fetched reading, or one with a
        flipped bit.

        Returns None if it is neither.
        """
        common, kinds = self._common_at(position), [False, True] if self._kind == READINGS else [False]
        for is_sure in [True, False] if may_mend else [True]:
            for is_fetched in kinds[is_sure:]:
                seed = self._seed_of(position, is_fetched)
                record = entry.unpack(data, seed, common) if is_sure else entry.mend(data, seed, common)
                if record:
                    one = Entry(position, record, False, NOTHING if is_sure else UNFLAGGED)
                    one.is_sure, one.is_fetched = is_sure, is_fetched
                    return one
        return None

    def _common_at(self, position: int) -> int:
        segment = self._segment(position // self.segment_bytes) if self._kind == READINGS else None
        return segment.note - _HAS_MARKS if segment and segment.note // _HAS_MARKS == 1 else NOTHING_COMMON

    def _takes_mark(self, position: int, record: bytes) -> bool:
        return NOTHING_COMMON != self._common_at(position) == entry.common_in(record)

    def _is_flag(self, chip: Chip, address: int, position: int, flag: int, follows_entry: bool) -> bool:
        is_set, offset = entry.is_set(flag), position % BLOCK_BYTES
        if not (is_set or (entry.is_cleared(flag) and chip.format_at(address) <= _LAST_FORMAT_OF_ZEROS)):
            return False
        if follows_entry or (offset == ROOM_START and chip.has_first_header(address)):
            return True
        before = _before(chip, address, offset)
        if before.endswith(_GAP) or (is_set and before.endswith(_STRUCK)):  # which cannot have made it
            return True
        for back in range(OVERHEAD_BYTES + 1, len(before) + 1):
            if entry.is_cleared(before[1 - back] ^ (back - OVERHEAD_BYTES)):  # its length, to a bit
                data, seed, common = before[-back:], self._seed_of(position - back), self._common_at(position)
                record = entry.unpack(data, seed, common) or entry.mend(data, seed, common)
                if record and len(record) == back - OVERHEAD_BYTES:
                    return True
        return False

    def entries(
        self, start: int = 0, stop: int = -1, skips_unread: bool = False, is_strict: bool = False
    ) -> Iterator[Entry]:
        """Yield the entries from the entry or block at `start`, up to the block at `stop` if that is given.

        What cannot be read of a bad block counts as lost, unless `is_strict`. With `skips_unread`, so does
        the rest of a block in which the whole chip fails.
        """
        first = start // BLOCK_BYTES
        last = self._block if stop < 0 else min(stop // BLOCK_BYTES - 1, self._block)
        before, after_last, link, previous = NOTHING, NOTHING, b"", first - 1
        for block in self._blocks(first, last):
            offset = max(start - block * BLOCK_BYTES, ROOM_START)
            try:
                header = self._header_of(block)
                is_broken = not header or (block == previous + 1 and link not in (b"", header.link))
                self._chip.is_damaged |= is_broken
                is_next = block == previous + 1 or (header is not None and header.link == _inverted(link))
                if is_broken or not is_next:
                    before = LOSS
                elif link:  # so whatever cannot be read at the end of the block before was never an entry
                    before = after_last
                after_last = before
                link, previous = header.checksum() if header and offset == ROOM_START else b"", block
                latest = None
                for one in self._entries_from(block, offset, is_strict):
                    before = max(before, one.before)
                    self._chip.is_damaged |= one.before == LOSS
                    if one.record:
                        one.before, before = before, NOTHING if one.is_sure else UNFLAGGED
                        latest, after_last = one, before
                        yield one
                link = self._checksum_of(latest) if latest else link
            except OSError:
                if not skips_unread:
                    raise
                before = after_last = LOSS
        has_other_end = previous != last or (last == self._block and link not in (b"", self._link))
        self._chip.is_damaged |= has_other_end and previous == last
        yield Entry(self.end, b"", False, LOSS if has_other_end and first <= last else before)

    def raw(self, start: int, stop: int) -> Iterator[bytes]:
        """Yield the bytes between two positions, without the headers. A bad block gives zeros."""
        for block in self._blocks(start // BLOCK_BYTES, stop // BLOCK_BYTES):
            address, base = self._address_of(block), block * BLOCK_BYTES
            end = min(stop - base, ROOM_END)
            for offset in range(max(start - base, ROOM_START), end, _READ_BYTES_MAX):
                size = min(_READ_BYTES_MAX, end - offset)
                try:
                    data = self._chip.read(address + offset, size)
                except BadBlock:
                    data = bytes(size)
                yield data

    def _blocks(self, first: int, last: int) -> Iterator[int]:
        each = self._chip.blocks_each
        for number in [segment.number for segment in self.segments]:
            yield from range(max(number * each, first), min((number + 1) * each, last + 1))

    def _written_in(self, chip: Chip, block: int) -> int:
        address = self._address_of(block)
        end = self._head if block == self._block else ROOM_END
        return chip.written_end(address + ROOM_START, address + end) - address if address >= 0 else 0

    def _entries_from(self, block: int, offset: int, is_strict: bool) -> Iterator[Entry]:
        try:
            for one in self._entries_in(self._chip, block, offset, self._written_in(self._chip, block)):
                if one.record:
                    offset = one.position % BLOCK_BYTES + len(one.record) + OVERHEAD_BYTES
                yield one
            return
        except BadBlock:
            if is_strict:
                raise
        rest = self._chip.salvage(self._address_of(block))
        yield from self._entries_in(rest, block, offset, self._written_in(rest, block))

    def _entries_in(self, chip: Chip, block: int, offset: int, written: int) -> Iterator[Entry]:
        """Yield one block's entries from `offset` on. Unreadable bytes come as an entry with no record."""
        address, base, follows_entry = self._address_of(block), block * BLOCK_BYTES, False
        while offset < written:
            one = self._read(chip, address, base + offset, True, follows_entry)
            if not one:
                head = chip.read(address + offset, 2)
                yield Entry(base + offset, b"", False, UNFLAGGED if entry.is_blank(head[0]) else LOSS)
                one = self._search(chip, block, offset, offset + head[1] + OVERHEAD_BYTES, written)
                if not one:
                    return
                chip.is_damaged |= not _ends_as_a_failed_write(_before(chip, address, one.position - base))
            offset, follows_entry = one.position - base + len(one.record) + OVERHEAD_BYTES, True
            yield one

    def _search(self, chip: Chip, block: int, offset: int, likely: int, written: int) -> Entry | None:
        """Find the next entry after the unreadable bytes at `offset`, or return None.

        It tries to repair a flipped bit only at the `likely` offset. If it tried everywhere, noise would
        sooner or later pass for an entry.
        """
        address = self._address_of(block)
        for at in range(offset + 1, written):
            one = self._read(chip, address, block * BLOCK_BYTES + at, at == likely)
            if one:
                return one
        return None

    # Proving that nothing is hidden

    def audit(self, segment: Segment, start: int = 0) -> Iterator[Entry]:
        """Yield the segment's entries from `start` on, and an entry with no record at the end of each *hole*.

        A hole is a stretch that may hide a reading.

        This may write probes.
        """
        first = self.start_of(segment)
        last = min((first + self.segment_bytes) // BLOCK_BYTES - 1, self._block)
        for block in range(max(first, start) // BLOCK_BYTES, last + 1):
            base, latest = block * BLOCK_BYTES, None
            end = max(start - base, ROOM_START)
            self._chip.is_damaged |= not self.has_block(block)
            for one in self._entries_from(block, end, False):
                if one.record:
                    if one.position > base + end and not self._is_torn(block, end, one.position - base):
                        yield Entry(one.position, b"", False, LOSS)
                    end, latest = one.position - base + len(one.record) + OVERHEAD_BYTES, one
                    yield one
            if not self._ends_at(block, end, latest):
                yield Entry(base + ROOM_END, b"", False, LOSS)

    def _probe(self, address: int) -> bytes:
        """Test whether a reading was accepted at `address`, by a probe of its flag.

        If none was, return the entry's length byte. Otherwise, or if the probe fails, return empty bytes.
        """
        data = self._chip.read(address, 2)
        if data[0] == 0xFF:
            self._chip.write(address, entry.FLAG_PROBED)
            data = self._chip.read(address, 2)
        return data[1:] if data[:1] == entry.FLAG_PROBED else b""

    def _is_unused(self, address: int, end: int) -> bool:
        return self._chip.written_end(address + 1, end) == address + 1 and self._probe(address) == b"\xff"

    def _is_torn(self, block: int, start: int, stop: int) -> bool:
        """Whether the block has only failed writes, or nothing, between the offsets `start` and `stop`."""
        address = self._address_of(block)
        with suppress(OSError):
            if _ends_as_a_failed_write(_before(self._chip, address, stop)):
                return bool(self._probe(address + start))
            return self._is_unused(address + start, address + stop)
        return False

    def _ends_at(self, block: int, end: int, latest: Entry | None) -> bool:
        """Whether the block is proven to have no entry after offset `end`. The proof is the next block's
        link, or a probe.
        """
        if end >= ROOM_END - OVERHEAD_BYTES:
            return True
        if block == self._block and self._head < ROOM_END:
            return end >= self._last_end
        chip, address = self._chip, self._address_of(block)
        with suppress(OSError):
            following = self._header_of(block + 1)
            link = following.link if following else self._link if block == self._block else None
            if link == self._link_at(block, end, latest) and entry.is_blank(chip.read(address + end, 1)[0]):
                return True
            chip.is_damaged |= link is not None
            # A torn write may have taken the last room. Before format 10 no flag told that from damage.
            if end + ENTRY_BYTES_MAX > ROOM_END and chip.format_at(address) >= _FIRST_FORMAT_OF_ACCEPTANCE:
                return bool(self._probe(address + end))
            return self._is_unused(address + end, address + ROOM_END)
        return False

    def _link_at(self, block: int, end: int, latest: Entry | None) -> bytes:
        """The checksum that the next block's header must carry, if this `block` ends at the offset `end`."""
        if latest:
            return self._checksum_of(latest)
        if end > ROOM_START:
            return self._chip.read(self._address_of(block) + end - CHECK_BYTES, CHECK_BYTES)
        header = self._header_of(block)
        return header.checksum() if header else b""

    # Writing

    def fits(self, entries: Iterable[Entry]) -> bool:
        """Whether the records of `entries` can be added without taking a new segment."""
        blocks, head = -(self._block + 1) % self._chip.blocks_each, self._head + self._unsure_bytes
        for one in entries:
            size = len(one.record) + OVERHEAD_BYTES
            blocks, head = (
                (blocks, head + size) if head + size <= ROOM_END else (blocks - 1, ROOM_START + size)
            )
        return blocks >= 0

    def keep_together(self, first_bytes: int, second_bytes: int) -> None:
        """Close the newest block, unless two records of these sizes both fit in it."""
        self.prove_end()
        self.settle()
        if self._head + first_bytes + second_bytes + 2 * OVERHEAD_BYTES > ROOM_END:
            self.skip(0)

    def needs_segment(self, record_bytes: int) -> bool:
        """Whether adding a record of `record_bytes` bytes will take a free segment."""
        self.prove_end()
        return not self._can_take(record_bytes) and self._address_of(self._block + 1) < 0

    def _can_take(self, record_bytes: int) -> bool:
        """Whether the newest block can take a record of this size.

        It takes no more if it is lost, has gone back to older contents, or is no longer blank.
        """
        start = self._head + self._unsure_bytes
        end = start + record_bytes + OVERHEAD_BYTES
        if end > ROOM_END or not self._header_of(self._block):
            return False
        chip, address = self._chip, self._address_of(self._block)
        link_at = address + self._last_end - CHECK_BYTES
        try:
            if self._last_end > ROOM_START and chip.read(link_at, CHECK_BYTES) != self._link:
                return False
            is_blank = chip.written_end(address + start + 1, address + end) == address + start + 1
            return is_blank and entry.is_blank(chip.read(address + start, 1)[0])
        except BadBlock:
            return False

    def prepare(self, record: bytes, now_s: int) -> None:
        """Open a block for that record, unless the newest can take it."""
        if not 0 < len(record) <= entry.RECORD_BYTES_MAX:
            raise ValueError("a record of this size does not fit an entry")
        if self._kind == READINGS:
            self.note = _HAS_MARKS + entry.common_in(record)
        self.prove_end()
        self.settle()
        if not self._can_take(len(record)):
            self.open_block(now_s)

    def append(self, record: bytes, now_s: int, is_fetched: bool = False) -> int:
        """Add a record, and return its position.

        If this fails, a boot may still find the record, until `settle` has overwritten it. After a `BadBlock`
        the next try goes elsewhere, and may need a new segment.
        """
        chip, address = self._chip, 0
        for _ in range(_WRITES_MAX):
            self.prepare(record, now_s)
            position, address = self.end, self._address_of(self._block) + self._head
            packed = entry.pack(record, self._seed_of(position, is_fetched))
            if self._takes_mark(position, record):
                packed = entry.with_common(b"\xff" + packed)[1:]
            self._unsure_bytes = 1 + len(packed)
            try:
                chip.write(address + 1, packed)
                found = chip.read(address, 1 + len(packed))
                if found[1:] == packed and entry.is_blank(found[0]):
                    self._note_appended(address, packed)
                    return position
                self._strike(address)  # even if it reads as blank
            except BadBlock:
                self.settle()
                self.skip(0)
                raise
        error = chip.misread_failure(address)
        if isinstance(error, BadBlock):
            self.skip(0)
        raise error

    def _note_appended(self, address: int, packed: bytes) -> None:
        self._head = self._last_end = self._head + 1 + len(packed)
        self._link, self._unsure_bytes, self._has_appended = packed[-CHECK_BYTES:], 0, True
        if self._kind == READINGS:
            with suppress(OSError):  # the reading is durable all the same
                self._chip.write(address, entry.FLAG_ACCEPTED)

    def _strike(self, address: int) -> None:
        self._chip.write(address + 1, bytes(self._unsure_bytes - 1))
        self._head, self._unsure_bytes = self._head + self._unsure_bytes, 0

    def settle(self) -> None:
        """Overwrite with zeros whatever a failed write has left on the flash."""
        if self._unsure_bytes:
            address = self._address_of(self._block) + self._head
            try:
                if self._chip.written_end(address + 1, address + self._unsure_bytes) > address + 1:
                    self._strike(address)
            except BadBlock:
                self.skip(0)
            self._unsure_bytes = 0

    def open_block(self, now_s: int) -> None:
        self.prove_end()
        self.settle()
        chip, block, previous = self._chip, self._block + 1, self.start_of_last(1) // BLOCK_BYTES
        header = Header(self._kind, block, self._link, now_s, self.note)
        address = self._address_of(block)
        if address >= 0:
            if self._kind == READINGS:  # any of a segment's headers may have to stand for all
                header.note = self.segments[-1].note
            try:
                chip.open_block(address, header)
            except BadBlock:
                self.skip(1)
                raise
        else:
            header.block = block = (self.unread_segments - -block // chip.blocks_each) * chip.blocks_each
            if self.unread_segments and self._has_appended:
                header.link = _inverted(self._link)
            self.segments.append(Segment(block // chip.blocks_each, chip.open_segment(header), header))
            self.unread_segments = 0
        self._block, self._head, self._last_end, self._link = block, ROOM_START, ROOM_START, header.checksum()
        if previous < block and self._header_of(previous):
            with suppress(BadBlock):
                chip.note_successor(self._address_of(previous))

    def set_flag(self, position: int) -> bool:
        """Set the flag or seal mark of the entry at `position`.

        Return False if the entry is no longer there.
        """
        one, flag = self.entry_at(position), entry.FLAG_SET
        if not one:
            return False
        if self._takes_mark(position, one.record):
            flag = entry.marked(one.record, self._seed_of(position))
        self._chip.write(self._address_of(position // BLOCK_BYTES) + position % BLOCK_BYTES, flag)
        return True

    def drop(self, segment: Segment) -> None:
        """Remove a segment from the stream, and erase it.

        It is gone even if this raises, though a boot may then find it again. If it was the newest, a boot may
        give its positions again.
        """
        if segment is self.segments[-1]:
            self._head, self._unsure_bytes = ROOM_END, 0
        self.later_drops += segment is not self.segments[0]
        self.segments.remove(segment)
        self._chip.release(segment.place)
