"""A mote's five streams, and the one order in which room is made (promise 3).

From before the window go the sealed readings that the drone has fetched, then pages, then the other sealed
readings, and then the pending, which expire. Within the window only sealed readings go. Nothing goes until
its room is wanted. Copies of other motes' shares make way for anything. ages.py says what is old.

What is to spare follows from the pages on flash and their ages. No sum is kept that could run dry.

What a boot misses may come back. Readings are then pending again, however many boots have passed, and
registers rank below those that were begun in their stead.
"""

from collections.abc import Callable, Iterator
from contextlib import suppress
from struct import calcsize, pack, unpack
from typing import TYPE_CHECKING

from frostline.formats.limits import BLOCK_BYTES, HOUR_S
from frostline.formats.ordering import stably_sorted
from frostline.formats.page_log import NAMED_BYTES, name_in
from frostline.mote.ports import BadBlock
from frostline.mote.retry import succeeds
from frostline.mote.store import registers
from frostline.mote.store.ages import Ages
from frostline.mote.store.chip import ROOM_END, ROOM_START, SEGMENTS, Chip, past_bad_blocks
from frostline.mote.store.entry import OVERHEAD_BYTES
from frostline.mote.store.readings import READING_FOOTPRINT, Readings, next_with, record_of
from frostline.mote.store.registers import Registers
from frostline.mote.store.room import DATA_SEGMENTS, READING_SEGMENTS_MIN, Room
from frostline.mote.store.stream import (
    COPIES,
    PAGES,
    POSITION_BYTES,
    READINGS,
    REGISTERS,
    ROSTER,
    Entry,
    Segment,
    Stream,
)

if TYPE_CHECKING:
    from frostline.mote.ports import Flash

_MARKS = ">QQQIQBB"
_MARKS_BYTES_MIN = 28  # as in format 8. The places that are worn follow them
PAGES_STREAM = PAGES  # for those who read a flash from outside
_SLACK_SEGMENTS = SEGMENTS // 8  # that a source keeps for fresh pages, since all send their backlogs at once
_VAIN_TRIES_MAX = 3  # an hour apart, after which what cannot be read counts as lost
_HISTORY_BLOCKS = 1 << 21  # more than the registers ever write
_HISTORY_BLOCK_S = 4  # far less than they take to fill one
_HISTORY_LEAD_BLOCKS = 1_000  # that a mote may fill while it stores no page and no reading
_HISTORY_START_MAX = 60 * _HISTORY_BLOCKS  # after 15 years. Its blocks' numbers are still plausible
_FREE_MIN = 2  # before a stream of data may take one


class NoRoom(Exception):
    """All that could make way is of the window."""


def deploy(flash: "Flash", flash_bytes: int, owner: bytes = b"", place: int = 0) -> None:
    """Make blank flash that of a new mote. Only a real device's has an `owner`."""
    chip = Chip(flash, flash_bytes, lambda _: None)
    chip.free = [place]
    first = Registers(chip, Stream(chip, REGISTERS))
    first.put(registers.DEPLOYED, b"\x01")
    if owner:
        first.put(registers.OWNER, owner)


def streams_on(chip: Chip) -> list[Stream]:
    """The registers, pages, readings, roster and copies. Nothing is written."""
    streams = [Stream(chip, kind) for kind in (REGISTERS, PAGES, READINGS, ROSTER, COPIES)]
    _claim(chip, streams, False)
    lacks_any = any(stream.has_lost_newest for stream in streams) or chip.unread
    if chip.blocks_each > 1 and (lacks_any or not all(stream.segments for stream in streams[:ROSTER])):
        # A young segment may have lost its first blocks, and have any of the others.
        streams = [Stream(chip, kind) for kind in range(len(streams))]
        _claim(chip, streams, True)
    return streams


def _claim(chip: Chip, streams: list[Stream], is_thorough: bool) -> None:
    chip.free, chip.unread = [], []
    for place in range(SEGMENTS):
        try:
            header = chip.header_in(place, is_thorough)
        except BadBlock:
            chip.unread.append(place)
            chip.is_damaged = True
            continue
        if header and header.stream < len(streams):
            streams[header.stream].claim(place, header)
        else:
            chip.free.append(place)
    for stream in streams:
        stream.find_head()


def _newest_in(stream: Stream, segment: Segment) -> bytes:
    """The name of its newest page. Copies come in no order, so a segment's stamp says nothing of them."""
    start, newest = stream.start_of(segment), b""
    for one in stream.entries(start, start + stream.segment_bytes, True):
        if len(one.record) > NAMED_BYTES:
            newest = max(newest, name_in(one.record))
    return newest


def _first_pending(stream: Stream, start: int, stop: int) -> int:
    """Its position, or 0 if there is none between those."""
    for one in stream.entries(start, stop + BLOCK_BYTES):
        if one.record and not one.is_flagged and one.position < stop:
            return one.position
    return 0


class Store:
    """`now_s` is always the mote's monotonic time. Any call may raise `OSError`, and so may a boot."""

    def __init__(self, flash: "Flash", room: Room, on_failure: Callable[[str], None]) -> None:
        self.room = room
        self.chip = chip = Chip(flash, room.flash_bytes, on_failure)
        streams = streams_on(chip)
        self.registers = Registers(chip, streams[REGISTERS])
        self.pages = streams[PAGES]
        self.roster = streams[ROSTER]
        self.copies = streams[COPIES]
        own = streams[READINGS]
        chip.free = [place for place in chip.free if place not in list(own.displaced)]
        settled, expired, fetched, note, self._last_reading, self._own_segments, untold = self._recall_marks()
        reached = max(settled, fetched, self._last_reading, own.end)
        if chip.unread and (own.has_lost_newest or not own.segments):  # they may be read again one day
            own.skip(-(-(reached - own.end) // BLOCK_BYTES) + len(chip.unread) * chip.blocks_each)
        for stream in streams if chip.unread else []:
            if stream is not own and (
                stream.has_lost_newest or (stream is self.pages and not stream.segments)
            ):
                stream.skip(len(chip.unread) * chip.blocks_each)
        own.unread_segments = self.pages.unread_segments = len(chip.unread)  # a bad block shows no successor
        if chip.unread:  # whose own numbers may follow a gap
            own.unread_segments += max(reached // own.segment_bytes - own.end // own.segment_bytes, 0)
        chip.is_frozen = bool(chip.unread) and not streams[REGISTERS].segments  # or two histories would meet
        self.is_damage_untold = bool(untold)  # to the drone. Each boot tells it again until a visit
        chip.is_damaged |= self.is_damage_untold
        chip.is_damaged |= len(own.segments) < self._own_segments
        chip.is_damaged |= not streams[REGISTERS].segments and any(map(chip.has_entries, chip.free))
        if self._last_reading >= settled and own.has_lost(self._last_reading):
            chip.is_damaged = True
            own.doubt_end(self._last_reading)
        self._missed = self.registers.get(registers.MISSED)
        if self._missed and (back := _first_pending(own, int.from_bytes(self._missed, "big"), settled)):
            settled, fetched = back, min(fetched, back - back % own.segment_bytes)
        self.readings = Readings(chip, own, self.registers, settled, expired, fetched)
        if self._missed or self._misses_a_segment():  # which may only be misread
            since = self.readings.settled.to_bytes(POSITION_BYTES, "big")
            self._missed = min(self._missed or since, since)
            chip.free = stably_sorted(reversed(chip.free), key=chip.has_entries)  # the likeliest go last
            chip.is_wanted = self._has_come_back
        visits = b"" if self.registers.is_damaged else self.registers.get(registers.VISITS)
        self.ages = Ages(room, self.pages, own, self.copies, note, visits)
        self.newest_stamp_s = max([stream.newest_stamp_s for stream in streams])
        self._streams = streams
        self._vain_tries = 0  # to read the registers
        self._damaged_expiries = 0  # in a row
        self._is_expiry_put_off = False  # until the next hourly try
        self._newest_reading = self._last_reading  # its position, which the next `tidy` saves
        self._missed_reading = self._last_reading  # the last whose loss is no news
        self._has_named_expired = True  # all of them, when it last tried
        self._was_expiry_damaged = False  # though no read failed
        self._copied_bytes = 0  # in a refill that has yet to end
        self._peers_excess = 0, 0, 0, 0  # and the pages' end, their note and the time, when it was told
        self.has_data = any(stream.segments for stream in streams[PAGES:])
        if kept := streams[REGISTERS].segments:  # whose note is the first block of their history
            streams[REGISTERS].note = kept[-1].note
        elif self.has_data or chip.is_damaged:
            streams[REGISTERS].note = self._next_history()
            streams[REGISTERS].skip(streams[REGISTERS].note)

    def _misses_a_segment(self) -> bool:
        own, chip = self.readings.stream, self.chip
        if len(own.segments) < self._own_segments or own.has_lost_newest:
            return True
        marks = self.registers.get(registers.MARKS)
        has_lost_count = self.registers.is_damaged or (not marks and chip.is_damaged)
        return (has_lost_count or len(marks) == _MARKS_BYTES_MIN) and any(map(chip.has_entries, chip.free))

    def _next_history(self) -> int:
        """The block at which new registers would begin. It grows with the time, so they outrank the old."""
        stamp_s = max(self.pages.block_stamp_s, self.readings.stream.block_stamp_s)
        block = min(_HISTORY_BLOCKS + stamp_s // _HISTORY_BLOCK_S, _HISTORY_START_MAX)
        return block - block % self.chip.blocks_each

    def _recall_marks(self) -> tuple[int, ...]:
        """Marks that may be of another history than the readings would hide pending ones."""
        marks, size, chip = self.registers.get(registers.MARKS), calcsize(_MARKS), self.chip
        if len(marks) < _MARKS_BYTES_MIN or self.registers.is_damaged:
            return 0, 0, 0, self.pages.segments[-1].note if self.pages.segments else 0, 0, 0, 0
        chip.worn = [place for place in chip.free if place in list(marks[size:])]
        chip.free = [place for place in chip.free if place not in chip.worn]
        return unpack(_MARKS, (marks + bytes(size))[:size])

    @property
    def blocks_written(self) -> int:
        """Since the flash was blank. Each costs one erase, sooner or later."""
        blocks = [-(-stream.end // BLOCK_BYTES) for stream in self._streams]
        return max(sum(blocks) - self._streams[REGISTERS].note, 0)

    def save_marks(self) -> None:
        readings = self.readings
        marks = readings.settled, readings.expired, readings.fetched, self.pages.note
        packed = pack(_MARKS, *(marks + (self._last_reading, self._own_segments, self.is_damage_untold)))
        self.registers.update(registers.MISSED, self._missed)
        self.registers.update(registers.MARKS, packed + bytes(self.chip.worn))
        self.registers.update(registers.VISITS, self.ages.pack())

    def tidy(self, now_s: int) -> None:
        """Now and then. A boot can then tell the loss of readings from a torn write, and from an erasure."""
        self.ages.advance(now_s)
        self._finish_moves(now_s)
        with suppress(NoRoom, BadBlock):
            self._take_in_displaced(now_s)
        if self._missed and self.chip.has_used_all_free() and not self.readings.stream.displaced:
            self._missed = b""
        self._last_reading = self._newest_reading
        if not (self.has_expired or self.readings.half_moved()):
            self._own_segments = len(self.readings.stream.segments)
        self.save_marks()

    def has_just_lost_newest(self) -> bool:
        """Once for each. No later reading's number would show the drone that loss."""
        newest = self._newest_reading
        if newest == self._missed_reading or not self.readings.stream.has_lost(newest):
            return False
        self._missed_reading = newest
        return True

    def note_visit(self, earliest_s: int, latest_s: int, hardware_s: int, now_s: int) -> None:
        """The drone says that true time is between those two."""
        self.ages.advance(now_s)
        self.ages.note_visit(earliest_s, latest_s, hardware_s)
        self.save_marks()
        if self._streams[REGISTERS].end // BLOCK_BYTES + _HISTORY_LEAD_BLOCKS > self._next_history():
            self.pages.skip(0)  # so the visit's record opens a block, with a later stamp

    def hear_of_visit(self, true_s: int, hardware_s: int, now_s: int) -> None:
        """The round says that the drone has just met another mote."""
        self.ages.advance(now_s)
        self.ages.hear_of_visit(true_s, hardware_s)
        self.save_marks()

    # Writing. Each may raise `NoRoom`.

    def add_reading(self, raw: bytes, now_s: int, is_upload: bool = False) -> int:
        """An upload leaves room for an hour of the usual readings, or a quarter of it if that is less."""
        kept = min(self.room.readings_per_hour, self.room.pending_max // 4) if is_upload else 0
        stream = self.readings.stream
        next_number = stream.segments[-1].number + 1 if stream.segments else 0
        self._newest_reading = past_bad_blocks(lambda: self._add_reading(record_of(raw, now_s), now_s, kept))
        if self._newest_reading // stream.segment_bytes > next_number:  # only the marks can tell of this gap
            self._last_reading = self._newest_reading
            succeeds(self.save_marks, tries=1)
        return self._newest_reading

    def _add_reading(self, record: bytes, now_s: int, kept: int) -> int:
        self.ages.advance(now_s)
        self._finish_moves(now_s)
        if self._pending_of_window() >= self.room.pending_max - kept:
            raise NoRoom
        self._make_room(self.readings.stream, len(record), now_s)
        self.save_marks()  # those on flash may lie beyond this reading, if the boot found blocks lost
        return self.readings.add(record, now_s)

    def add_to_pages(self, record: bytes, now_s: int) -> int:
        self.ages.advance(now_s)
        return past_bad_blocks(lambda: self._add_to_pages(record, now_s))

    def _add_to_pages(self, record: bytes, now_s: int) -> int:
        if self.pages.needs_segment(len(record)):
            if self._page_segments_left() <= 0:
                raise NoRoom
            self.registers.update(registers.VISITS, self.ages.pack())  # likewise
        self._make_room(self.pages, len(record), now_s)
        return self.pages.append(record, now_s)

    def add_to_copies(self, record: bytes, now_s: int) -> None:
        """No seal counts on one, so it takes only room that is free, or is held by what is old."""
        self.ages.advance(now_s)
        past_bad_blocks(lambda: self._add_to_copies(record, now_s))
        self._copied_bytes += len(record) + OVERHEAD_BYTES

    def _add_to_copies(self, record: bytes, now_s: int) -> None:
        while self.copies.needs_segment(len(record)) and len(self.chip.free) < _FREE_MIN:
            if not (self._drop_fetched(now_s) or self._drop_codewords(now_s, self.room.copied_s)):
                raise NoRoom
        self.copies.append(record, now_s)

    def add_to_roster(self, record: bytes, now_s: int) -> int:
        """It takes the last free segment if it must, since a roll call may be what ends the want of room."""
        self.ages.advance(now_s)
        return past_bad_blocks(lambda: self._add_to_roster(record, now_s))

    def _add_to_roster(self, record: bytes, now_s: int) -> int:
        while self.roster.needs_segment(len(record)) and len(self.chip.free) < _FREE_MIN:
            if not self._reclaim(now_s):
                break
        return self.roster.append(record, now_s)

    # What pages may take

    def note_fresh(self, readings: int, now_s: int) -> None:
        """The last round was offered so many that no earlier one was."""
        self.ages.advance(now_s)
        self.ages.note_fresh(readings)

    def note_refilled(self, peer_spare_bytes: int) -> None:
        """An owner's flash stands for all. So the pages that it lacks count as they do for that peer."""
        copies = self.copies
        recent = [one for one in copies.segments if self.ages.opened_s(copies, one) <= self.room.kept_s]
        held = self._bytes_between(copies.start_of(recent[0]), copies.end) if recent else self._copied_bytes
        excess = min(self._own_excess() + held, self.room.spare_bytes - peer_spare_bytes) if held else 0
        self._peers_excess = excess, self.pages.end, self.pages.note, self.ages.stream_s

    def end_refill(self) -> None:
        self._copied_bytes = 0

    def spare_bytes(self, pending: int = 0) -> int:
        """How much more pages may take than the usual load, on a mote that has so many pending readings."""
        room = self.room
        beyond = (
            min(pending, room.pending_max) * READING_FOOTPRINT - READING_SEGMENTS_MIN * room.segment_bytes
        )
        excess = max(self._own_excess() + self._copied_bytes, self._excess_of_peers())
        return max(room.spare_bytes - excess - max(beyond, 0) - self._bad_segments() * room.segment_bytes, 0)

    def can_take_backlog(self, now_s: int) -> bool:
        """Whether its own should go again. Its pending readings count against that, unless pages are few."""
        self.ages.advance(now_s)
        has_slack = self._page_segments_left() > _SLACK_SEGMENTS
        return self.spare_bytes(0 if has_slack else self.readings.pending_count) > self.room.batch_bytes

    def _own_excess(self) -> int:
        """The most since any segment of the window. What older ones have saved is no credit."""
        pages, most = self.pages, 0
        for at, one in enumerate(pages.segments):
            start = pages.start_of(pages.segments[-1]) - (len(pages.segments) - 1 - at) * pages.segment_bytes
            most = max(
                most, self._excess(self._bytes_between(start, pages.end), self.ages.opened_s(pages, one))
            )
        return most

    def _excess_of_peers(self) -> int:
        excess, start, note, told_s = self._peers_excess
        age_s = self.ages.stream_s - told_s
        if excess <= 0 or age_s > self.room.kept_s:
            return 0
        return self._excess(
            excess + self._bytes_between(start, self.pages.end), self.ages.of_a_page(age_s, note)
        )

    def _excess(self, size: int, age_s: int) -> int:
        return size - age_s * self.room.hour_bytes // HOUR_S if age_s <= self.room.kept_s else 0

    def _bytes_between(self, start: int, end: int) -> int:
        """Of entries, as `Room` reckons them."""
        return (end - start) * self.room.segment_bytes // self.pages.segment_bytes

    def page_room_bytes(self, now_s: int) -> int:
        """At least so much more fits beside the pages of the window."""
        self.ages.advance(now_s)
        in_newest = self._bytes_between(0, -self.pages.end % self.pages.segment_bytes)
        return max(self._page_segments_left(), 0) * self.room.segment_bytes + in_newest

    def _page_segments_left(self) -> int:
        pending = 1 + self._pending_of_window() * READING_FOOTPRINT // self.room.segment_bytes
        kept = len(self.pages.segments) - len(self.ages.old(self.pages))
        return DATA_SEGMENTS - self._bad_segments() - max(pending, READING_SEGMENTS_MIN) - kept

    def _bad_segments(self) -> int:
        return len(self.chip.worn) + len(self.chip.unread)

    def _pending_of_window(self) -> int:
        """In readings of the full size. However many short ones a segment has, it takes no more room."""
        readings, most = self.readings, self.chip.blocks_each * ((ROOM_END - ROOM_START) // READING_FOOTPRINT)
        recent = readings.stream.segments[len(self.ages.old(readings.stream)) :]
        return sum([min(readings.pending_in(one), most) for one in recent])

    # Erasure

    def _has_come_back(self, place: int) -> bool:
        with suppress(BadBlock):
            if (header := self.chip.header_in(place)) and header.stream == READINGS:
                self.readings.stream.displaced += bytes((place,))
                return True
        return False

    def _take_in_displaced(self, now_s: int) -> None:
        """Such a segment is erased only once the stream has each of its pending readings."""
        stream = self.readings.stream
        while stream.displaced:
            place, other = stream.displaced[0], Stream(self.chip, READINGS)
            if header := self.chip.header_in(place, True):
                other.claim(place, header)
                other.find_head()
            copies = stream.entries()  # of an earlier try, which lie in the same order
            for one in other.entries(is_strict=True):
                if one.record and not one.is_flagged and not next_with(copies, one.record):
                    self._make_room(stream, len(one.record), now_s)
                    self.readings.add(one.record, now_s)
            stream.displaced = stream.displaced[1:]
            self.chip.release(place)

    def _finish_moves(self, now_s: int) -> None:
        """Before any new reading takes the room that they need."""
        for segment in self.readings.half_moved():
            self.readings.drop_sealed(segment, now_s, gives_up_damage=True)

    def _make_room(self, stream: Stream, record_bytes: int, now_s: int) -> None:
        """A segment that has expired counts as free, since it goes as soon as the sensor has been told."""
        if not self.chip.free:  # a power cut may have come while the last free one was in use
            self.registers.tidy()
            self._finish_moves(now_s)
        if not (self.chip.free or self.has_expired):
            self._reclaim(now_s, may_expire=stream is self.readings.stream)
        while stream.needs_segment(record_bytes):
            if self.chip.free and len(self.chip.free) + len(self._expired()) >= _FREE_MIN:
                return
            if not self._reclaim(now_s):
                raise NoRoom

    def _reclaim(self, now_s: int, may_expire: bool = True) -> bool:
        """Give up the first thing in the order that can go. Return False if there is none."""
        if self._take_back_expired() or self._drop_fetched(now_s) or self._drop_codewords(now_s, 0):
            return True
        old = self._live(self.ages.old(self.readings.stream))
        if self._drop_sealed(old, now_s) or self._drop_sealed(old[:1], now_s, gives_up_damage=True):
            return True
        if old and may_expire and not self.has_expired:
            self._expire(old[0])
            return True
        return not old and self._drop_sealed(self._live(self.readings.stream.segments[:-1]), now_s)

    def try_bad_blocks(self) -> None:
        """Now and then."""
        self._try_frozen()
        self.chip.try_worn()
        self._is_expiry_put_off = False
        self._take_back_expired()
        self.readings.look_again()
        for place in list(self.chip.free):
            self.chip.withdraw(place)

    def _try_frozen(self) -> None:
        self._vain_tries += self.chip.is_frozen
        self.chip.is_frozen &= self._vain_tries < _VAIN_TRIES_MAX

    def _take_back_expired(self) -> bool:
        """A segment that was set aside, and can be read again. Its sensor is then told, and it is erased."""
        chip = self.chip
        for place in [] if self.has_expired or self._is_expiry_put_off else list(chip.unread):
            try:
                chip.read_through(place)
                header = chip.header_in(place)
            except BadBlock:
                continue
            if header and header.stream == READINGS and header.block * BLOCK_BYTES < self.readings.expired:
                chip.unread.remove(place)
                self.readings.stream.claim(place, header)
                return True
        return False

    def rescue_registers(self, now_s: int) -> None:
        """Bad blocks can leave them no segment to go to. Then room is made with no write to them."""
        if self.chip.free or self.has_expired or not (self._bad_segments() and self.registers.is_cornered()):
            return
        self.ages.advance(now_s)
        if self._drop_codewords(now_s, 0):
            return
        readings, self._own_segments = self.readings, 0
        if sealed := [one for one in readings.stream.segments[:-1] if readings.is_all_sealed(one)]:
            readings.drop(sealed[0])
        elif old := self.ages.old(readings.stream):
            readings.expire(old[0])

    def _allow_erasure(self) -> None:
        if self._own_segments:
            self._own_segments = 0
            self.save_marks()

    def _expire(self, segment: Segment) -> None:
        """Its readings stay pending unless the flash takes this."""
        readings, before, self._own_segments = self.readings, self.readings.expired, 0
        readings.expired = readings.stream.start_of(segment) + readings.stream.segment_bytes
        try:
            self.save_marks()
        finally:
            readings.expired = before
        readings.expire(segment)

    def _live(self, segments: list[Segment]) -> list[Segment]:
        return [one for one in segments if self.readings.stream.start_of(one) >= self.readings.expired]

    def _drop_fetched(self, now_s: int) -> bool:
        stream = self.readings.stream
        last = self.readings.fetched - stream.segment_bytes
        fetched = [one for one in self._live(self.ages.old(stream)) if stream.start_of(one) <= last]
        return self._drop_sealed(fetched, now_s)

    def _drop_codewords(self, now_s: int, copy_age_s: int) -> bool:
        """Pages from before the window, or copies of at least that age, whichever are older."""
        pages, copies = self.ages.old(self.pages), self.copies.segments
        has_copies = bool(copies) and max(self.copies.age_s(copies[0], now_s), 0) >= copy_age_s
        if has_copies:
            first = copies[0] if copy_age_s else min(copies, key=lambda one: _newest_in(self.copies, one))
            if not pages or _newest_in(self.copies, first) < _newest_in(self.pages, pages[0]):
                self.copies.drop(first)
                return True
        if pages:
            self.pages.drop(pages[0])
        return bool(pages)

    def _drop_sealed(self, segments: list[Segment], now_s: int, gives_up_damage: bool = False) -> bool:
        readings = self.readings
        for segment in segments:
            if readings.has_sealed(segment):
                self._allow_erasure()
                if readings.drop_sealed(segment, now_s, gives_up_damage):
                    return True
        return False

    def _expired(self) -> list[Segment]:
        stream = self.readings.stream
        return [one for one in stream.segments if stream.start_of(one) < self.readings.expired]

    def expired_readings(self) -> Iterator[Entry]:
        """Those of which the sensor must be told before `drop_expired`."""
        failures, expired = self.chip.failures, self._expired()
        for segment in expired:
            yield from self.readings.unsealed_of(segment)
        self._has_named_expired = self.chip.failures == failures
        self._was_expiry_damaged = self._has_named_expired and any(map(self.readings.has_damage, expired))

    @property
    def has_expired(self) -> bool:
        segments = self.readings.stream.segments
        return bool(segments) and self.readings.stream.start_of(segments[0]) < self.readings.expired

    def drop_expired(self) -> None:
        """No sensor has been told of what could not be read, so that stays. Damage does for some hours."""
        for segment in self._expired():
            self._damaged_expiries += self._was_expiry_damaged
            may_wait = self._damaged_expiries <= _VAIN_TRIES_MAX and not self.chip.unread
            self._is_expiry_put_off |= (waits := self._was_expiry_damaged and may_wait)
            if self._has_named_expired and not waits:
                self._damaged_expiries *= bool(self.chip.unread)
                self.readings.drop(segment)
            else:
                self.readings.stream.set_aside(segment)
