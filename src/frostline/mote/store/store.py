"""A mote's five streams, and the one order in which room is made (promise 3).

From before the window go the sealed readings that the drone has fetched, then pages, then the other sealed
readings, and then the pending, which expire. Within the window only sealed readings go. Nothing goes until
its room is wanted. Copies of other motes' shares make way for anything.
"""

from collections.abc import Callable, Iterator
from struct import calcsize, pack, unpack
from typing import TYPE_CHECKING

from frostline.formats.limits import BLOCK_BYTES, HOUR_S
from frostline.mote.link.token_bucket import TokenBucket
from frostline.mote.store import registers
from frostline.mote.store.chip import SEGMENTS, Chip
from frostline.mote.store.entry import OVERHEAD_BYTES
from frostline.mote.store.readings import READING_FOOTPRINT, Readings, record_of
from frostline.mote.store.registers import Registers
from frostline.mote.store.room import DATA_SEGMENTS, READING_SEGMENTS_MIN, Room
from frostline.mote.store.stream import Entry, Segment, Stream

if TYPE_CHECKING:
    from frostline.mote.ports import Flash

REGISTERS, _PAGES, _READINGS, _ROSTER, _COPIES = range(5)
_MARKS = ">QQQI"
PAGES_STREAM = _PAGES  # for those who read a flash from outside
_EXCESS_WRAPS = 1 << 29  # the count runs on for ever, and only differences of it matter
_EARNING_HOURS = 4  # of the usual rate, which one page may bring
_SLACK_SEGMENTS = SEGMENTS // 8  # that a source keeps for fresh pages, since all send their backlogs at once
_FREE_MIN = 2  # before a stream of data may take one


class NoRoom(Exception):
    """All that could make way is of the window."""


def deploy(flash: "Flash", flash_bytes: int, owner: bytes = b"") -> None:
    """Make blank flash that of a new mote. Only a real device's has an `owner`."""
    chip = Chip(flash, flash_bytes, lambda _: None)
    chip.free = [0]
    first = Registers(chip, Stream(chip, REGISTERS))
    first.put(registers.DEPLOYED, b"\x01")
    if owner:
        first.put(registers.OWNER, owner)


def streams_on(chip: Chip) -> list[Stream]:
    """The registers, pages, readings, roster and copies. Nothing is written."""
    streams = [Stream(chip, kind) for kind in (REGISTERS, _PAGES, _READINGS, _ROSTER, _COPIES)]
    for place in range(SEGMENTS):
        header = chip.header_in(place)
        if header and header.stream < len(streams):
            streams[header.stream].claim(place, header)
        else:
            chip.free.append(place)
    for stream in streams:
        stream.find_head()
    return streams


class Store:
    """`now_s` is always the mote's monotonic time. Any call may raise `OSError`, and so may a boot."""

    def __init__(self, flash: "Flash", room: Room, on_failure: Callable[[str], None]) -> None:
        self.room = room
        self.chip = chip = Chip(flash, room.flash_bytes, on_failure)
        streams = streams_on(chip)
        self.registers = Registers(chip, streams[REGISTERS])
        self.pages = streams[_PAGES]
        self.roster = streams[_ROSTER]
        self.copies = streams[_COPIES]
        settled, expired, fetched, excess = self._saved_marks()
        self.pages.note = excess
        self.readings = Readings(streams[_READINGS], settled, expired, fetched)
        self.newest_stamp_s = max([stream.newest_stamp_s for stream in streams])
        self._streams = streams
        self._copied_bytes = 0  # since `note_refilled`
        self._earners = TokenBucket(_EARNING_HOURS * room.readings_per_hour, room.readings_per_hour / HOUR_S)
        self.old_before_s: int | None = None  # by a host's second clock, if any. No later reading expires
        self.has_data = any(stream.segments for stream in streams[_PAGES:])

    def _saved_marks(self) -> tuple[int, ...]:
        """Marks that may be of another history than the readings would hide pending ones."""
        marks = self.registers.get(registers.MARKS)
        if len(marks) == calcsize(_MARKS) and not self.registers.is_damaged:
            return unpack(_MARKS, marks)
        return 0, 0, 0, self.pages.segments[-1].note if self.pages.segments else 0

    @property
    def blocks_written(self) -> int:
        """Since the flash was blank. Each costs one erase, sooner or later."""
        return sum([-(-stream.end // BLOCK_BYTES) for stream in self._streams])

    def save_marks(self) -> None:
        readings = self.readings
        marks = pack(_MARKS, readings.settled, readings.expired, readings.fetched, self.pages.note)
        if marks != self.registers.get(registers.MARKS):
            self.registers.put(registers.MARKS, marks)

    def ages(self, now_s: int) -> tuple[int, int]:
        """For `resume_ages` at a boot: the readings' newest stamp, and the time by their stamps."""
        stream = self.readings.stream
        return stream.newest_stamp_s, now_s - stream.lag_s

    def resume_ages(self, stamp_s: int, saved_s: int, now_s: int) -> None:
        """Readings age only while the mote runs with them.

        An outage may be a jump of the clock, and what was saved with other readings is of another history.
        """
        stream = self.readings.stream
        stream.lag_s = max(
            now_s - (saved_s if stamp_s == stream.newest_stamp_s else stream.newest_stamp_s), 0
        )

    # Writing. Each may raise `NoRoom`.

    def add_reading(self, raw: bytes, now_s: int, is_upload: bool = False) -> int:
        """An upload leaves room for an hour of the usual readings, or a quarter of it if that is less."""
        record = record_of(raw, now_s)
        kept = min(self.room.readings_per_hour, self.room.pending_max // 4) if is_upload else 0
        if self._pending_of_window(now_s) >= self.room.pending_max - kept:
            raise NoRoom
        self._make_room(self.readings.stream, len(record), now_s)
        self.save_marks()  # those on flash may lie beyond this reading, if the boot found blocks lost
        return self.readings.add(record, now_s)

    def add_to_pages(self, record: bytes, now_s: int) -> int:
        if self.pages.needs_segment(len(record)) and self._page_segments_left(now_s) <= 0:
            raise NoRoom
        self._make_room(self.pages, len(record), now_s)
        position = self.pages.append(record, now_s)
        self._add_excess(len(record) + OVERHEAD_BYTES)
        return position

    def add_to_copies(self, record: bytes, now_s: int) -> None:
        """No seal counts on one, so it takes only room that is free, or of no use whatever any clock says."""
        copies = self.copies
        if not self.pages.segments:  # from whose headers the excess is counted
            self._make_room(self.pages, len(record), now_s)
            self.pages.open_block(now_s)
        while copies.needs_segment(len(record)) and len(self.chip.free) < _FREE_MIN:
            if not (self._drop_fetched(now_s) or self._drop_codewords(now_s, self.room.copied_s)):
                raise NoRoom
        copies.append(record, now_s)
        self._copied_bytes += len(record) + OVERHEAD_BYTES
        self._add_excess(len(record) + OVERHEAD_BYTES)

    def add_to_roster(self, record: bytes, now_s: int) -> int:
        """It takes the last free segment if it must, since a roll call may be what ends the want of room."""
        while self.roster.needs_segment(len(record)) and len(self.chip.free) < _FREE_MIN:
            if not self._reclaim(now_s):
                break
        return self.roster.append(record, now_s)

    # What pages may take

    def note_fresh(self, readings: int, now_s: int) -> None:
        """The last page brought so many that no earlier one had. Those beyond the usual rate earn nothing."""
        readings = min(readings, int(self._earners.tokens(now_s)))
        self._earners.spend(now_s, readings)
        self._add_excess(-self.room.earned_bytes(readings))

    def note_refilled(self, peer_spare_bytes: int) -> None:
        """Copied pages count as excess, until the peer that they came from shows what they had earned."""
        earned = min(self._copied_bytes, self._excess() + peer_spare_bytes - self.room.spare_bytes)
        self._copied_bytes = 0
        self._add_excess(-max(earned, 0))
        self.save_marks()

    def _add_excess(self, size: int) -> None:
        self.pages.note = (self.pages.note + size) % _EXCESS_WRAPS

    def spare_bytes(self, pending: int = 0) -> int:
        """How much more pages may take than they earn, on a mote that has so many pending readings."""
        room = self.room
        beyond = (
            min(pending, room.pending_max) * READING_FOOTPRINT - READING_SEGMENTS_MIN * room.segment_bytes
        )
        return max(room.spare_bytes - self._excess() - max(beyond, 0), 0)

    def can_take_backlog(self, now_s: int) -> bool:
        """Whether its own should go again. Its pending readings count against that, unless pages are few."""
        room = self.room
        has_slack = self._page_segments_left(now_s) > _SLACK_SEGMENTS
        return self.spare_bytes(0 if has_slack else self.readings.pending_count) > room.batch_bytes

    def _excess(self) -> int:
        """What older pages have saved is no credit, since they are the first to go."""
        return max([0] + [self._excess_since(one) for one in self.pages.segments])

    def _excess_since(self, segment: Segment) -> int:
        return (self.pages.note - segment.note + _EXCESS_WRAPS // 2) % _EXCESS_WRAPS - _EXCESS_WRAPS // 2

    def page_room_bytes(self, now_s: int) -> int:
        """At least so much more fits beside the pages of the window."""
        in_newest = -self.pages.end % self.pages.segment_bytes * self.room.segment_bytes
        left = max(self._page_segments_left(now_s), 0)
        return left * self.room.segment_bytes + in_newest // self.pages.segment_bytes

    def _page_segments_left(self, now_s: int) -> int:
        pending = 1 + self._pending_of_window(now_s) * READING_FOOTPRINT // self.room.segment_bytes
        kept = sum([not self._is_old(self.pages, one, now_s) for one in self.pages.segments])
        return DATA_SEGMENTS - max(pending, READING_SEGMENTS_MIN) - kept

    def _pending_of_window(self, now_s: int) -> int:
        readings, stream = self.readings, self.readings.stream
        held = [one for one in stream.segments if readings.pending_in(one)]
        return sum([readings.pending_in(one) for one in held if not self._is_old(stream, one, now_s)])

    def _is_old(self, stream: Stream, segment: Segment, now_s: int) -> bool:
        return stream.age_s(segment, now_s) > self.room.kept_s

    # Erasure

    def _make_room(self, stream: Stream, record_bytes: int, now_s: int) -> None:
        """A segment that has expired counts as free, since it goes as soon as the sensor has been told."""
        if not self.chip.free:  # a power cut may have come while the last free one was in use
            self.registers.tidy()
        if not (self.chip.free or self.has_expired):
            self._reclaim(now_s)
        while stream.needs_segment(record_bytes):
            if self.chip.free and len(self.chip.free) + len(self._expired()) >= _FREE_MIN:
                return
            if not self._reclaim(now_s):
                raise NoRoom

    def _reclaim(self, now_s: int) -> bool:
        """Give up the first thing in the order. Return False if there is none."""
        readings, stream = self.readings, self.readings.stream
        live, old = self._live_readings(), self._old_readings(now_s)
        if self._drop_fetched(now_s) or self._drop_codewords(now_s, 0):
            return True
        if self.pages.segments and self._is_old(self.pages, self.pages.segments[0], now_s):
            self.pages.drop(self.pages.segments[0])
            return True
        if self._drop_sealed(old, now_s):
            return True
        if self.old_before_s is not None:
            old = [one for one in old if stream.age_s(one, self.old_before_s) > 0]
        if old and not self._expired() and not any(readings.has_sealed(one) for one in old):
            readings.expire(old[0])
            return True
        return not old and self._drop_sealed(live, now_s)

    def _live_readings(self) -> list[Segment]:
        stream = self.readings.stream
        return [one for one in stream.segments[:-1] if stream.start_of(one) >= self.readings.expired]

    def _old_readings(self, now_s: int) -> list[Segment]:
        return [one for one in self._live_readings() if self._is_old(self.readings.stream, one, now_s)]

    def _drop_fetched(self, now_s: int) -> bool:
        stream = self.readings.stream
        last = self.readings.fetched - stream.segment_bytes
        fetched = [one for one in self._old_readings(now_s) if stream.start_of(one) <= last]
        return self._drop_sealed(fetched, now_s)

    def _drop_codewords(self, now_s: int, copy_age_s: int) -> bool:
        """The oldest pages, if those since have earned a window's room, or copies of at least that age.

        Copies can fill a flash within a window, so while there are any, a full one proves no page old.
        """
        pages, copies = self.pages.segments, self.copies.segments
        has_copies = bool(copies) and max(self.copies.age_s(copies[0], now_s), 0) >= copy_age_s
        if pages and self._is_old(self.pages, pages[0], now_s):
            earned = (len(pages) - 2) * self.room.segment_bytes - self._excess_since(pages[1])
            if earned >= self.room.window_bytes and not (has_copies and copies[0].stamp_s < pages[0].stamp_s):
                self.pages.drop(pages[0])
                return True
        if has_copies:
            self.copies.drop(copies[0])
        return has_copies

    def _drop_sealed(self, segments: list[Segment], now_s: int) -> bool:
        readings = self.readings
        for segment in segments:
            if readings.has_sealed(segment) and readings.drop_sealed(segment, now_s, bool(self.chip.free)):
                return True
        return False

    def _expired(self) -> list[Segment]:
        stream = self.readings.stream
        return [one for one in stream.segments if stream.start_of(one) < self.readings.expired]

    def expired_readings(self) -> Iterator[Entry]:
        """Those of which the sensor must be told before `drop_expired`. They are durably expired by then."""
        for segment in self._expired():
            self.save_marks()
            for one in self.readings.entries_of(segment):
                if not one.is_flagged and one.position >= self.readings.settled:
                    yield one

    @property
    def has_expired(self) -> bool:
        segments = self.readings.stream.segments
        return bool(segments) and self.readings.stream.start_of(segments[0]) < self.readings.expired

    def drop_expired(self) -> None:
        for segment in self._expired():
            self.readings.drop(segment)
