"""A mote's five append-only logs (*streams*), and the order in which data is erased for room (promise 3).

Nothing goes until its room is wanted. Then the oldest of the first of these kinds goes: readings that are
sealed and fetched; pages from before the window, and copies of other motes' shares; other sealed readings;
held ones; and those that are only fetched. ages.py says which pages are old, and erasure.py has the proofs.

Not finding data never makes room. The marks list the places that have readings, and such a place stays as it
is until it can be read, or a probe proves it empty.

What is to spare follows from the pages on flash and their ages. No sum is kept that could run dry.

A *segment* is the unit of erasure (chip.py). *Registers* are small values such as keys and the clock, and the
*marks* are the register in which the store keeps its place. A reading is *held* once a quorum has stored it
unsealed, and *fetched* once the drone has archived it.
"""

from collections.abc import Callable
from contextlib import suppress
from typing import TYPE_CHECKING

from frostline.formats.limits import BLOCK_BYTES, HOUR_S
from frostline.formats.page_log import KIND_BITS, NAMED_BYTES, RECEIPT, name_in
from frostline.mote.ports import BadBlock
from frostline.mote.retry import succeeds
from frostline.mote.store import registers
from frostline.mote.store.ages import Ages
from frostline.mote.store.chip import ROOM_END, ROOM_START, SEGMENTS, Chip, past_bad_blocks
from frostline.mote.store.entry import OVERHEAD_BYTES
from frostline.mote.store.erasure import Erasure, next_with
from frostline.mote.store.marks import EVERY_PLACE, Marks
from frostline.mote.store.readings import READING_FOOTPRINT, Readings, record_of
from frostline.mote.store.registers import Registers, is_outdated
from frostline.mote.store.room import DATA_SEGMENTS, READING_SEGMENTS_MIN, Room
from frostline.mote.store.stream import (
    COPIES,
    PAGES,
    READINGS,
    REGISTERS,
    ROSTER,
    Entry,
    Segment,
    Stream,
)

if TYPE_CHECKING:
    from frostline.mote.ports import Flash

PAGES_STREAM = PAGES  # for those who read a flash from outside
_SLACK_SEGMENTS = SEGMENTS // 8  # that a source keeps for fresh pages, since all send their backlogs at once
_FREE_MIN = 2  # before a stream of data may take one


class NoRoom(Exception):
    """Raised when a write lacks room, and nothing on the flash may be erased."""


def deploy(flash: "Flash", flash_bytes: int, owner: bytes = b"", place: int = 0) -> None:
    """Prepare a blank flash for a new mote. Only a real device's flash has an `owner`."""
    chip = Chip(flash, flash_bytes, lambda _: None)
    chip.free = [place]
    first = Registers(chip, Stream(chip, REGISTERS))
    first.put(registers.DEPLOYED, b"\x01")
    if owner:
        first.put(registers.OWNER, owner)


def streams_on(chip: Chip) -> list[Stream]:
    """Find the chip's streams: registers, pages, readings, roster, copies, and any other histories of
    registers.

    Nothing is written.
    """
    streams = _claim(chip, False)
    lacks_any = any(stream.has_lost_newest for stream in streams) or chip.unread
    if chip.blocks_each > 1 and (lacks_any or not all(stream.segments for stream in streams[:ROSTER])):
        # A young segment may have lost its first blocks, and have any of the others.
        streams = _claim(chip, True)
    return streams


def _claim(chip: Chip, is_thorough: bool) -> list[Stream]:
    streams = [Stream(chip, kind) for kind in (REGISTERS, PAGES, READINGS, ROSTER, COPIES)]
    histories: dict[int, Stream] = {}  # by name
    chip.free, chip.unread = [], []
    for place in range(SEGMENTS):
        try:
            header = chip.header_in(place, is_thorough)
        except BadBlock:
            chip.unread.append(place)
            chip.is_damaged = True
            continue
        if not header or header.stream >= len(streams):
            chip.free.append(place)
        elif header.stream == REGISTERS:
            histories.setdefault(header.note, Stream(chip, REGISTERS)).claim(place, header)
        else:
            streams[header.stream].claim(place, header)
    for stream in streams + list(histories.values()):
        stream.find_head()
    witness = streams[ROSTER].note
    ranks = sorted([(not is_outdated(chip, one, witness), name) for name, one in histories.items()])
    ranked = [histories[name] for _, name in reversed(ranks)] or streams[:1]
    return ranked[:1] + streams[1:] + ranked[1:]


def _newest_in(stream: Stream, segment: Segment) -> bytes:
    """The name of the newest page in a segment, found by reading all of it, since copies are stored in no
    order.
    """
    start, newest = stream.start_of(segment), b""
    for one in stream.entries(start, start + stream.segment_bytes, True):
        if len(one.record) > NAMED_BYTES and one.record[0] & KIND_BITS < RECEIPT:
            newest = max(newest, name_in(one.record))
    return newest


class Store:
    """All that a mote keeps on flash. Making a `Store` reads the flash, as a boot does.

    `now_s` is always the mote's monotonic time. Any call may raise `OSError`, and so may the constructor.
    """

    def __init__(self, flash: "Flash", room: Room, on_failure: Callable[[str], None]) -> None:
        self.room = room
        self.chip = chip = Chip(flash, room.flash_bytes, on_failure)
        streams = streams_on(chip)
        self._streams = streams[: COPIES + 1]
        self.registers = saved = Registers(
            chip, streams[REGISTERS], streams[COPIES + 1 :], streams[ROSTER].note
        )
        self.pages, own, self.roster, self.copies = streams[PAGES : COPIES + 1]
        self.has_data = any(stream.segments for stream in self._streams[PAGES:])
        self.marks = marks = Marks(saved)
        if saved.get(registers.DEPLOYED) and not (self.has_data or saved.is_damaged or self._has_marks()):
            marks.occupied = 0
        elif self._may_hide_a_later_history():
            saved.outdate()
        chip.worn = [place for place in chip.free if place in list(marks.worn)]
        self.are_keys_in_doubt = saved.may_lack_keys()
        chip.free = [place for place in chip.free if place not in chip.worn]
        self._keep_unexplained()  # before anything takes a free segment
        self._leave_numbers_out(own)
        self._is_review_due = True
        succeeds(self.review_keys, tries=1)
        chip.is_damaged |= marks.is_damage_untold
        if marks.newest >= marks.settled and own.has_lost(marks.newest):
            chip.is_damaged = True
            own.doubt_end(marks.newest + 1)
        self.readings = Readings(chip, own, saved, marks)
        self.erasure = Erasure(chip, self.readings, marks, self.pages, saved)
        note = marks.pages_note
        if note < 0 or saved.is_damaged:
            note = self.pages.segments[-1].note if self.pages.segments else 0
        self.ages = Ages(room, self.pages, note, b"" if saved.is_damaged else saved.get(registers.VISITS))
        marks.pages_note = self.pages.note
        self.newest_stamp_s = max([stream.newest_stamp_s for stream in streams])
        if marks.erasing:  # before any reader takes what is left of that segment for damage
            was_damaged = chip.is_damaged
            succeeds(lambda: self.erasure.finish(self.newest_stamp_s), tries=1)
            chip.is_damaged = was_damaged
        self._newest_reading = marks.newest  # its position, which the next `tidy` saves
        self._missed_reading = marks.newest  # the last whose loss is no news
        self._has_added = False  # a reading, in this boot
        self._copied_bytes = 0  # in a refill that has yet to end
        self._peers_excess = 0, 0, 0, 0  # and the pages' end, their note and the time, when it was told

    def _has_marks(self) -> bool:
        return bool(self.registers.get(registers.MARKS))

    def _may_hide_a_later_history(self) -> bool:
        """Whether a newer set of the registers may be on the flash, but unreadable.

        That takes at least two hidden segments: one with those registers, and the roster's last, which would
        name them.
        """
        chip, known = self.chip, self.marks.occupied * (self.marks.occupied != EVERY_PLACE)
        if self._streams[REGISTERS].segments and (self.roster.has_lost_newest or not self.roster.segments):
            places = [
                one
                for one in chip.free + chip.unread
                if not known >> one & 1 and one not in list(self.marks.worn)
            ]
            with suppress(OSError):
                return sum([one in chip.unread or not chip.hides_nothing(one) for one in places]) >= 2
        return False

    def review_keys(self) -> None:
        """Decide whether a newer mesh key may be hidden in a segment that cannot be read.

        This is done once, at the boot or as soon after as the flash works.
        """
        if self._is_review_due and self.are_keys_in_doubt:
            self.are_keys_in_doubt = self.registers.pass_over_others(self.roster)
        self._is_review_due = False

    def end_doubt_of_keys(self) -> None:
        self.are_keys_in_doubt = self._is_review_due = False

    def _keep_unexplained(self) -> None:
        """At a boot, set aside each segment that used to have readings and now shows none, unless it is
        proven empty.
        """
        chip, marks = self.chip, self.marks
        for place in [one for one in chip.free if marks.occupied >> one & 1]:
            is_free = False
            with suppress(OSError):
                is_free = chip.is_free(place, True)
            if not is_free:
                chip.free.remove(place)
                chip.unread.append(place)
            chip.is_damaged |= not is_free or marks.occupied != EVERY_PLACE

    def _leave_numbers_out(self, own: Stream) -> None:
        """At a boot, skip the block numbers and positions that unreadable data may already have, so none is
        used twice.
        """
        chip, marks = self.chip, self.marks
        if max(marks.settled, marks.newest) > own.end:
            own.doubt_end(max(marks.settled, marks.newest))
        for stream in self._streams if chip.unread else []:
            if stream.has_lost_newest or (stream in (self.pages, own) and not stream.segments):
                stream.skip(len(chip.unread) * chip.blocks_each)
        own.unread_segments = self.pages.unread_segments = len(chip.unread)  # a bad block shows no successor

    @property
    def blocks_written(self) -> int:
        """The number of blocks written since the flash was blank. Each costs one erase, sooner or later."""
        blocks = [-(-stream.end // BLOCK_BYTES) for stream in self._streams[PAGES:]]
        return max(sum(blocks) + self.registers.blocks_written, 0)

    def save_marks(self) -> None:
        self.marks.pages_note = self.pages.note
        self.readings.save_marks()
        self.registers.update(registers.VISITS, self.ages.pack())

    def tidy(self, now_s: int) -> None:
        """Finish any erasure that was cut short, and save the marks. Call this now and then."""
        self.ages.advance(now_s)
        self.readings.stream.prove_end()
        self.erasure.finish(now_s)
        self.marks.newest = self._newest_reading
        self.save_marks()

    def has_just_lost_newest(self) -> bool:
        """Whether the newest reading has gone from the flash. This is true only once for each such loss.

        The mote must report it, since no gap in the readings' numbers would show it to the drone.
        """
        newest = self._newest_reading
        if newest == self._missed_reading or not self.readings.stream.has_lost(newest):
            return False
        self._missed_reading = newest
        return True

    def note_visit(self, earliest_s: int, latest_s: int, hardware_s: int, now_s: int) -> None:
        """Record a visit, at which the drone says that the true time is between `earliest_s` and
        `latest_s`.
        """
        self.ages.advance(now_s)
        self.ages.note_visit(earliest_s, latest_s, hardware_s)
        self.save_marks()

    def resize(self, room: Room) -> None:
        self.room = room
        self.ages.resize(room)

    def hear_of_visit(self, true_s: int, hardware_s: int, now_s: int) -> None:
        """Record the round's news that the drone has just met another mote, at `true_s`."""
        self.ages.advance(now_s)
        self.ages.hear_of_visit(true_s, hardware_s)
        self.save_marks()

    # Writing. Each may raise `NoRoom`.

    def add_reading(self, raw: bytes, now_s: int, is_upload: bool = False) -> int:
        kept = self._kept_from_uploads() if is_upload else 0
        self._newest_reading = past_bad_blocks(lambda: self._add_reading(record_of(raw, now_s), now_s, kept))
        if not self._has_added:  # it may follow a torn write, and would pass for more of that if misread
            self.marks.newest = self._newest_reading
            self._has_added = succeeds(self.save_marks, tries=1)
        return self._newest_reading

    def _kept_from_uploads(self) -> int:
        """For how many readings a bulk upload from a logger must leave room, so that new measurements still
        fit.

        That is an hour's usual number, or a quarter of all the room if that is less.
        """
        return min(self.room.readings_per_hour, self.room.pending_max // 4)

    def _add_reading(self, record: bytes, now_s: int, kept: int) -> int:
        self.ages.advance(now_s)
        self.erasure.finish(now_s)
        if self._must_stay() >= self.room.pending_max - kept:
            raise NoRoom
        self._make_room(self.readings.stream, len(record), now_s)
        return self.readings.add(record, now_s)

    def is_full(self, now_s: int) -> bool:
        """Whether a reading from a logger's bulk upload would now be refused for want of room."""
        self.ages.advance(now_s)
        if self._must_stay() >= self.room.pending_max - self._kept_from_uploads():
            return True
        has_codewords_to_drop = bool(self.copies.segments or self.ages.old())
        if len(self.chip.free) >= _FREE_MIN or has_codewords_to_drop or self.erasure.has_any():
            return False
        return not self.readings.stream.fits([Entry(0, bytes(READING_FOOTPRINT - OVERHEAD_BYTES), False, 0)])

    def add_to_pages(self, record: bytes, now_s: int) -> int:
        return past_bad_blocks(lambda: self._add_to_pages(record, now_s))

    def _add_to_pages(self, record: bytes, now_s: int) -> int:
        self.make_room_for_pages(len(record), now_s)
        return self.pages.append(record, now_s)

    def make_room_for_pages(self, record_bytes: int, now_s: int) -> None:
        self.ages.advance(now_s)
        if self.pages.needs_segment(record_bytes):
            if self._page_segments_left() <= 0:
                raise NoRoom
            self.registers.update(registers.VISITS, self.ages.pack())  # it may name lost segments
        self._make_room(self.pages, record_bytes, now_s)

    def add_to_copies(self, record: bytes, now_s: int) -> None:
        """Store a record of another mote's share.

        No seal counts on a copy, so it takes only room that is free or is used by old data.
        """
        self.ages.advance(now_s)
        past_bad_blocks(lambda: self._add_to_copies(record, now_s))
        self._copied_bytes += len(record) + OVERHEAD_BYTES

    def _add_to_copies(self, record: bytes, now_s: int) -> None:
        while self._lacks_segment(self.copies, len(record)):
            if not (self.erasure.drop_sealed(now_s, True) or self._drop_codewords(now_s, self.room.copied_s)):
                raise NoRoom
        self.copies.append(record, now_s)

    def add_to_roster(self, record: bytes, now_s: int) -> int:
        """Store a record of the roster, and return its position.

        It may take the last free segment, since a new roster may be just what lets readings seal and frees
        room.
        """
        self.ages.advance(now_s)
        return past_bad_blocks(lambda: self._add_to_roster(record, now_s))

    def _add_to_roster(self, record: bytes, now_s: int) -> int:
        while self._lacks_segment(self.roster, len(record)):
            if not self._reclaim(now_s):
                break
        return self.roster.append(record, now_s)

    # What pages may take

    def note_fresh(self, readings: int, now_s: int) -> None:
        """Count so many new `readings` that a round has taken. The count shows that time has passed
        (room.py).
        """
        self.ages.advance(now_s)
        self.ages.note_fresh(readings)
        self.marks.pages_note = self.pages.note
        excused = self.marks.excused_bytes + self.room.excused_bytes(readings)
        self.marks.excused_bytes = min(excused, self._page_bytes())

    def _page_bytes(self) -> int:
        pages = self.pages
        if not pages.segments:
            return 0
        return self._bytes_between(
            0, len(pages.segments) * pages.segment_bytes - -pages.end % pages.segment_bytes
        )

    def _unexcused(self, size: int) -> int:
        """How many of `size` bytes of pages count against the spare room. The overhead of small pages does
        not (room.py).

        Only the total of that overhead is known, so it is spread evenly over all pages.
        """
        total = self._page_bytes()
        return size - size * min(self.marks.excused_bytes, total) // max(total, 1)

    def note_refilled(self, peer_spare_bytes: int) -> None:
        """After copying missed shares from a neighbour, lower this mote's estimate of spare room to the
        neighbour's.

        That matters when it leads a round, since a leader judges every mote's room by its own flash.
        """
        copies = self.copies
        recent = [one for one in copies.segments if self.ages.now_s - one.stamp_s <= self.room.kept_s]
        held = self._bytes_between(copies.start_of(recent[0]), copies.end) if recent else self._copied_bytes
        excess = min(self._own_excess() + held, self.room.spare_bytes - peer_spare_bytes) if held else 0
        self._peers_excess = excess, self.pages.end, self.pages.note, self.ages.now_s

    def end_refill(self) -> None:
        self._copied_bytes = 0

    def spare_bytes(self, pending: int = 0) -> int:
        """How many bytes pages may take beyond the usual load, on a mote with `pending` pending readings."""
        room = self.room
        beyond = (
            min(pending, room.pending_max) * READING_FOOTPRINT - READING_SEGMENTS_MIN * room.segment_bytes
        )
        excess = max(self._own_excess() + self._copied_bytes, self._excess_of_peers())
        return max(room.spare_bytes - excess - max(beyond, 0) - self.bad_segments() * room.segment_bytes, 0)

    def can_take_backlog(self, now_s: int) -> bool:
        """Whether the flash has room for the shares that sending this mote's backlog again would make.

        The mote's pending readings count against that room, unless much of the flash is still free for pages.
        """
        self.ages.advance(now_s)
        has_slack = self._page_segments_left() > _SLACK_SEGMENTS
        return self.spare_bytes(0 if has_slack else self._must_stay()) > self.room.batch_bytes

    def _own_excess(self) -> int:
        """By how many bytes the pages of the window exceed what the usual load would have taken.

        It is the largest such excess, counted from any segment to the newest. So a light load long ago does
        not make up for a heavy one since.
        """
        pages, most = self.pages, 0
        old = len(self.ages.old())
        for at, one in enumerate(pages.segments):
            start = pages.start_of(pages.segments[-1]) - (len(pages.segments) - 1 - at) * pages.segment_bytes
            age_s = self.ages.opened_s(one)
            age_s = min(age_s, self.room.kept_s) if at > old else age_s  # it may be waiting for the drone
            most = max(most, self._excess(self._unexcused(self._bytes_between(start, pages.end)), age_s))
        return most

    def _excess_of_peers(self) -> int:
        excess, start, note, told_s = self._peers_excess
        age_s = self.ages.now_s - told_s
        if excess <= 0 or age_s > self.room.kept_s:
            return 0
        return self._excess(
            excess + self._unexcused(self._bytes_between(start, self.pages.end)),
            self.ages.of_a_page(age_s, note),
        )

    def _excess(self, size: int, age_s: int) -> int:
        return size - age_s * self.room.hour_bytes // HOUR_S if age_s <= self.room.kept_s else 0

    def _bytes_between(self, start: int, end: int) -> int:
        """The bytes of entries between two positions of a log, without the blocks' overhead."""
        return (end - start) * self.room.segment_bytes // self.pages.segment_bytes

    def page_room_bytes(self, now_s: int) -> int:
        """A lower bound on the bytes of new pages that fit beside the pages of the window."""
        self.ages.advance(now_s)
        in_newest = self._bytes_between(0, -self.pages.end % self.pages.segment_bytes)
        return max(self._page_segments_left(), 0) * self.room.segment_bytes + in_newest

    def _page_segments_left(self) -> int:
        pending = 1 + self._must_stay() * READING_FOOTPRINT // self.room.segment_bytes
        kept = len(self.pages.segments) - len(self.ages.old())
        return DATA_SEGMENTS - self.bad_segments() - max(pending, READING_SEGMENTS_MIN) - kept

    def bad_segments(self) -> int:
        """The number of segments that are worn, or are kept because they may hide a reading."""
        with_holes = len(self.readings.with_holes()) + len(self.readings.stream.displaced)
        return len(self.chip.worn) + len(self.chip.unread) + with_holes

    def _must_stay(self) -> int:
        """The number of pending readings that may not be erased, since they are neither held nor in a fetched
        segment.

        A segment counts for no more readings than it could hold at full size.
        """
        most = self.chip.blocks_each * ((ROOM_END - ROOM_START) // READING_FOOTPRINT)
        tallies = [self.readings.tally_of(one) for one in self.readings.stream.segments]
        return sum([min(one.pending - one.held, most) for one in tallies if one.pending > one.fetched])

    # Segments that could not be read or written

    def try_bad_blocks(self, now_s: int) -> None:
        """Try the worn and unreadable segments again.

        Call this now and then, since a fault may have passed.
        """
        self.chip.try_worn()
        self._try_unread()
        self.readings.look_again()
        for place in list(self.readings.stream.displaced):
            with suppress(NoRoom, BadBlock):
                self._take_in(place, now_s)

    def _try_unread(self) -> None:
        """Try again to read the segments that were set aside as unreadable.

        Each is freed if it proves empty, or taken back if it has readings. Those of the other logs come back
        at the next boot.
        """
        chip, stream = self.chip, self.readings.stream
        for place in list(chip.unread):
            with suppress(BadBlock):
                header = chip.header_in(place, True)
                if chip.is_free(place, bool(self.marks.occupied >> place & 1)):
                    chip.unread.remove(place)
                    chip.give_up(place)
                elif header and header.stream == READINGS:
                    stream.take_back(place, header)
                    chip.unread.remove(place)
                    for segment in [one for one in stream.segments if one.place == place]:
                        self.readings.take_back(segment)

    def _take_in(self, place: int, now_s: int) -> None:
        """Rescue the readings of a segment whose number another segment has taken, by copying them to the
        log's end.

        The segment is then erased, unless damage in it may hide more readings.
        """
        stream, other = self.readings.stream, Stream(self.chip, READINGS)
        if not (header := self.chip.header_in(place, True)):
            return
        other.claim(place, header)
        other.find_head()
        other.close_segment()
        other.believes_flag = lambda _: False
        copies, has_hole = stream.entries(), False  # those of an earlier try lie in the same order
        for one in other.audit(other.segments[0]):
            has_hole |= not one.record
            if one.record and not next_with(copies, one.record):
                self._make_room(stream, len(one.record), now_s)
                position = self.readings.add(one.record, now_s)
                if one.is_flagged:
                    self.readings.seal(position)
        if not has_hole:
            stream.displaced = stream.displaced.replace(bytes((place,)), b"")
            self.save_marks()
            self.chip.release(place)

    def rescue_registers(self, now_s: int) -> None:
        """Free a segment for the registers, if bad blocks have left them none.

        Call this before writing to them.
        """
        if not self.chip.free:
            self._try_unread()
        if not self.chip.free and self.bad_segments() and self.registers.is_cornered():
            self.ages.advance(now_s)
            if not self._drop_codewords(now_s, 0):
                self.erasure.drop_fetched(saves_marks=False)

    # Erasure

    def _lacks_segment(self, stream: Stream, record_bytes: int) -> bool:
        """Whether adding that record needs a new segment, and none is free.

        If the registers have only one segment, they are given their second first, or they might be left
        nowhere to write.
        """
        if not stream.needs_segment(record_bytes):
            return False
        if len(self.chip.free) == _FREE_MIN:
            self.registers.take_second_segment()
        return len(self.chip.free) < _FREE_MIN

    def _make_room(self, stream: Stream, record_bytes: int, now_s: int) -> None:
        if not self.chip.free:  # a power cut may have come while the last free one was in use
            self.registers.tidy()
            self.erasure.finish(now_s)
        if not self.chip.free:
            self._reclaim(now_s)
        while self._lacks_segment(stream, record_bytes):
            if not self._reclaim(now_s):
                raise NoRoom

    def _reclaim(self, now_s: int) -> bool:
        """Erase the first segment that may go, in the module's order. Return False if there is none."""
        return (
            self.erasure.drop_sealed(now_s, must_be_fetched=True)
            or self._drop_codewords(now_s, 0)
            or self.erasure.drop_sealed(now_s)
            or self.erasure.drop_held(now_s)
            or self.erasure.drop_fetched()
        )

    def _drop_codewords(self, now_s: int, copy_age_s: int) -> bool:
        """Erase a segment of pages from before the window, or of copies at least `copy_age_s` old.

        Whichever is older goes. Returns whether a segment was erased.
        """
        pages, copies = self.ages.old(), self.copies.segments
        has_copies = bool(copies) and max(self.copies.age_s(copies[0], now_s), 0) >= copy_age_s
        if has_copies:
            first = copies[0] if copy_age_s else min(copies, key=lambda one: _newest_in(self.copies, one))
            if not pages or _newest_in(self.copies, first) < _newest_in(self.pages, pages[0]):
                self.copies.drop(first)
                return True
        if pages:
            size = self.room.segment_bytes
            self.marks.excused_bytes = max(self.marks.excused_bytes - size + self._unexcused(size), 0)
            self.pages.drop(pages[0])
        return bool(pages)
