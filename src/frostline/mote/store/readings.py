"""The mote's own readings. An entry's flag says that its reading is sealed.

A record is the minute of its acceptance, and the reading without its payload's trailing zeros.
RAM has only a `Tally` of each segment. Readings before the position `settled` are sealed, and their sensor
has been told, so a boot reads only those from there on.

A *hole* is a place that may hide a reading, because it is damaged or misread. `settled` passes a segment with
a hole, but does not speak for it. That segment is *doubted*: each boot reads all of it.

A reading is *held* once a quorum of other motes have stored it unsealed, and *fetched* once the drone has
archived it. A *segment* is the unit of erasure (chip.py), and the *marks* are what the store saves for its
next boot.
"""

from collections.abc import Iterator
from contextlib import suppress

from frostline.coding.primitives import crc32
from frostline.formats import numbers
from frostline.formats.limits import BLOCK_BYTES
from frostline.formats.page_log import CUT_READING_BYTES_MAX, cut_reading, whole_reading
from frostline.formats.reading import is_urgent
from frostline.mote.store.chip import ROOM_START, Chip
from frostline.mote.store.entry import OVERHEAD_BYTES
from frostline.mote.store.fetched import DIGESTS_MAX, Fetched, with_entry
from frostline.mote.store.marks import Marks, bitmap_of
from frostline.mote.store.ranges import Ranges
from frostline.mote.store.registers import Registers
from frostline.mote.store.seals import Seals
from frostline.mote.store.stream import Entry, Segment, Stream

MINUTE_BYTES = 2
_SALT_END = MINUTE_BYTES + 7  # in a record (formats/reading.py)
_MINUTES = 1 << 8 * MINUTE_BYTES
MOVES_MAX = 8  # that were cut short. More than one takes damage
READING_FOOTPRINT = MINUTE_BYTES + CUT_READING_BYTES_MAX + OVERHEAD_BYTES  # at most


def record_of(raw: bytes, now_s: int) -> bytes:
    return (now_s // 60 % _MINUTES).to_bytes(MINUTE_BYTES, "big") + cut_reading(raw)


def reading_in(record: bytes) -> bytes:
    return whole_reading(record[MINUTE_BYTES:])


def is_urgent_in(record: bytes) -> bool:
    """Whether a stored reading is urgent. A record that damage has left without a reading is not."""
    return len(record) > MINUTE_BYTES and is_urgent(record[MINUTE_BYTES:])


def age_s(record: bytes, now_s: int) -> int:
    """The age of a stored reading, to a minute.

    It wraps round after 45 days, so it may only be used to say which readings are young.
    """
    return (now_s // 60 - int.from_bytes(record[:MINUTE_BYTES], "big")) % _MINUTES * 60


def serial_in(record: bytes) -> int:
    return numbers.serial_of(int.from_bytes(record[MINUTE_BYTES:_SALT_END], "big"))


def lead_s(record: bytes, now_s: int) -> int:
    """The seconds by which the minute stored in `record` lies ahead of `now_s`. The stored count
    wraps round.
    """
    return max(-age_s(record, now_s) % (60 * _MINUTES) - now_s % 60, 0)


class Tally:
    """The counts from one read of a segment of readings. They leave out the readings before `settled`."""

    def __init__(self) -> None:
        self.pending = 0
        self.fetched = 0  # of the pending
        self.held = 0  # of the pending, by `Readings.held`
        self.has_sealed = False
        self.has_hole = False
        self.proof = -1  # the index of its digest, if its readings from before the drone's notice are fetched
        self.is_all_fetched = True  # of all that were read, settled or not, and have no seal


class Readings:
    """The log of the mote's own readings, and which of them are pending, fetched and settled."""

    def __init__(self, chip: Chip, stream: Stream, saved: Registers, marks: Marks) -> None:
        self.stream = stream
        self.settled = min(marks.settled, stream.end)
        self.fetched = Fetched(saved)
        self.held = Ranges()  # of positions, in which the pending readings are taken to be held (held.py)
        self.unsealed_digest = 0  # of all readings with no seal that the last count has read
        self.newest = b""  # the last record that the boot found pending
        self.moves: dict[int, int] = {}  # by the number of a segment: where its copies begin (erasure.py)
        self._chip = chip
        self._marks = marks
        self._tallies: dict[int, Tally] = {}  # by number, of the segments that have not settled
        self._doubted = {one.number for one in stream.segments if not marks.vouched >> one.place & 1}
        self._doubted &= {one.number for one in stream.segments if stream.start_of(one) < self.settled}
        self._flagging = -1  # a position whose flag a try that failed may have set, unsynced
        self._seals = Seals(stream, saved, self.is_settled)
        stream.believes_flag = self.is_settled  # noise can forge a lone flag, so that reading seals again
        for segment in stream.segments if saved.is_damaged else []:  # the marks may be of another history
            before = (one for one in self.entries_of(segment) if self.is_settled(one.position))
            if not all(one.is_flagged for one in before):
                self._doubted.add(segment.number)
        self._find_pending()

    def _find_pending(self) -> None:
        """Count the pending readings at a boot, and find any move of readings that a power cut interrupted.

        A move copies a segment's pending readings before it is erased. So one was interrupted if a segment's
        first pending reading comes again in a later segment.
        """
        firsts: dict[int, int] = {}  # by the checksum of such a record: its segment's number
        for segment in self._unsettled():
            has_pending, was_damaged = False, self._chip.is_damaged
            for one in self.counting(segment):
                number = firsts.get(crc32(one.record), segment.number)
                if number != segment.number:
                    self.note_move(number, one.position)
                if not one.is_flagged:
                    if not has_pending:
                        firsts[crc32(one.record)] = segment.number
                    has_pending, self.newest = True, one.record
            if self.stream.end_of(segment) == self._marks.erasing:  # a torn erase is no damage
                self._chip.is_damaged = was_damaged

    def note_move(self, number: int, position: int) -> None:
        """Note that the readings of segment `number` are being copied to `position`, before that segment is
        erased.

        Only `MOVES_MAX` such moves are remembered. One that is forgotten may leave a reading on the flash
        twice.
        """
        if number not in self.moves and len(self.moves) == MOVES_MAX:
            del self.moves[min(self.moves)]
        self.moves.setdefault(number, position)

    def save_marks(self) -> None:
        """Save the marks, including which segments of the flash have readings. One that is about to be erased
        is left out.
        """
        stream, marks = self.stream, self._marks
        kept = [one for one in stream.segments if stream.end_of(one) != marks.erasing]
        hidden = marks.occupied & bitmap_of(self._chip.unread)
        marks.occupied = hidden | bitmap_of([one.place for one in kept] + list(stream.displaced))
        marks.vouched = bitmap_of([one.place for one in stream.segments if one.number not in self._doubted])
        marks.settled, marks.worn = self.settled, bytes(self._chip.worn)
        marks.save()

    # What has settled

    def is_settled(self, position: int) -> bool:
        return position < self.settled and position // self.stream.segment_bytes not in self._doubted

    def unsettled_from(self, segment: Segment) -> int:
        start = self.stream.start_of(segment)
        return start if segment.number in self._doubted else max(start, self.settled)

    def _unsettled(self) -> list[Segment]:
        return [one for one in self.stream.segments if self.unsettled_from(one) < self.stream.end_of(one)]

    def advance_settled(self) -> None:
        """Move the position `settled` up to the first pending reading, so that boots need not read the
        earlier ones.

        The sensor must have been told of every seal so far.
        """
        stream = self.stream
        for segment in [one for one in stream.segments if stream.end_of(one) > self.settled]:
            for one in stream.audit(segment, self.settled):
                if not one.record:
                    self._doubted.add(segment.number)
                    self._tallies.setdefault(segment.number, Tally()).has_hole = True
                elif one.is_flagged:
                    self.settled = one.position + len(one.record) + OVERHEAD_BYTES
                else:
                    self.settled = one.position
                    return
            if segment is not stream.segments[-1]:
                self.settled = stream.end_of(segment)
                if segment.number not in self._doubted:
                    self._tallies.pop(segment.number, None)

    # Counting

    def counting(self, segment: Segment, is_whole: bool = False) -> Iterator[Entry]:
        """Yield the segment's readings that are not settled, and store new counts (a `Tally`) from this same
        read.
        """
        since, until = self.unsettled_from(segment), self.fetched.until
        tally, digest, unsealed, listed, needs_proof = Tally(), 0, 0, 0, False
        tally.has_sealed = since > self.stream.start_of(segment) + ROOM_START
        for one in self.stream.audit(segment, 0 if is_whole or since < until else since):
            if not one.record:
                tally.has_hole |= one.position > since
                continue
            if one.position < until:
                digest = with_entry(digest, one)
            if not one.is_flagged:
                unsealed = with_entry(unsealed, one)
                tally.is_all_fetched &= one.is_fetched or one.position < until
                needs_proof |= not one.is_fetched
            if one.position >= since:
                tally.has_sealed |= one.is_flagged
                tally.pending += not one.is_flagged
                tally.held += not one.is_flagged and self.held.has(one.position)
                tally.fetched += not one.is_flagged and one.is_fetched
                listed += not (one.is_flagged or one.is_fetched) and one.position < until
                yield one
        tally.proof = self.fetched.index_of(digest) if digest else -1
        if tally.proof >= 0:
            tally.fetched += listed
        elif needs_proof:
            tally.is_all_fetched = False
        self._tallies[segment.number], self.unsealed_digest = tally, unsealed
        self._chip.is_damaged |= tally.has_hole

    def recount(self, segment: Segment, is_whole: bool = False) -> Tally:
        for _ in self.counting(segment, is_whole):
            pass
        return self._tallies[segment.number]

    def look_again(self) -> None:
        """Recount the segments that seemed damaged, so that readings which can now be read are pending again.

        Call this now and then.
        """
        for segment in self._unsettled():
            if self._chip.is_damaged or self.tally_of(segment).has_hole:
                self.recount(segment)

    def take_back(self, segment: Segment) -> None:
        """Take in a segment that the boot could not read: count its readings, and mark it as doubted."""
        self._doubted.add(segment.number)
        self.recount(segment)

    def forget(self, segment: Segment) -> None:
        self._tallies.pop(segment.number, None)
        self._doubted.discard(segment.number)
        self.moves.pop(segment.number, None)
        self.forget_held(segment)

    def tally_of(self, segment: Segment) -> Tally:
        if tally := self._tallies.get(segment.number):
            return tally
        tally = Tally()
        tally.has_sealed = True
        return tally

    @property
    def pending_count(self) -> int:
        return sum([one.pending for one in self._tallies.values()])

    @property
    def fetched_count(self) -> int:
        return sum([one.fetched for one in self._tallies.values()])

    @property
    def held_count(self) -> int:
        """The number of held readings that are still on flash."""
        return sum([one.held for one in self._tallies.values()])

    def pending_in(self, segment: Segment) -> int:
        return self.tally_of(segment).pending

    def with_holes(self) -> list[Segment]:
        return [one for one in self.stream.segments if self.tally_of(one).has_hole]

    # Changes

    def add(self, record: bytes, now_s: int, is_fetched: bool = False, is_held: bool = False) -> int:
        self.stream.prepare(record, now_s)
        self.save_marks()  # a boot must know of a new segment, even if it cannot read it
        position = self.stream.append(record, now_s, is_fetched)
        tally = self._tallies.setdefault(position // self.stream.segment_bytes, Tally())
        tally.pending, tally.fetched = tally.pending + 1, tally.fetched + is_fetched
        tally.is_all_fetched &= is_fetched
        if is_held:
            tally.held += 1
            self.held.put(position, self.stream.end)
            self.held.trim()
        return position

    def seal(self, position: int) -> bytes | None:
        """Seal the reading at `position`. Return its record, or None unless it was this call that sealed it.

        If this raises, call it again.
        """
        one = self.stream.entry_at(position)
        if not one or (one.is_flagged and position != self._flagging):
            return None
        self._flagging = position
        if not (self._seals.mark(position) or self._seals.add_span(one, self._is_oldest)):
            return None
        for segment in self._segments_at(position):
            if (tally := self.tally_of(segment)).pending > 1:
                tally.pending, tally.has_sealed = tally.pending - 1, True
                tally.held = min(max(tally.held - self.held.has(position), 0), tally.pending)
                tally.fetched = min(max(tally.fetched - self.is_fetched(one, tally), 0), tally.pending)
            else:  # a segment with no pending reading is skipped, so only the flash may say so
                self.recount(segment)
        self._flagging = -1
        return one.record

    def _segments_at(self, position: int) -> list[Segment]:
        return [one for one in self.stream.segments if one.number == position // self.stream.segment_bytes]

    def _is_oldest(self, one: Entry) -> bool:
        return next(self.pending(), one).position >= one.position

    # Which are held

    def note_held(self, serials: Ranges, start: int) -> None:
        """Mark the readings with these serial numbers as held. None of them lies before the block at `start`.

        They are kept as ranges of positions, which may include sealed readings, but never bytes that cannot
        be read.
        """
        stream, since = self.stream, -1
        starts = [self.unsettled_from(one) for one in stream.segments if self.pending_in(one)]
        for one in stream.entries(max(starts[0], start - start % BLOCK_BYTES), -1, True) if starts else ():
            if since < 0 or one.before:
                since = one.position
            if one.record and not one.is_flagged:
                end, is_new = one.position + len(one.record) + OVERHEAD_BYTES, not self.held.has(one.position)
                tally = self._tallies.get(one.position // stream.segment_bytes)
                if tally and (serials.has(serial_in(one.record)) or not is_new):
                    tally.held = min(tally.held + is_new, tally.pending)
                    self.held.put(since, end)
                    self.held.trim()
                since = end

    def forget_held(self, segment: Segment | None = None) -> None:
        """Forget which readings are held, in that segment or in all."""
        for one in [segment] if segment else self.stream.segments:
            self.held.put(self.stream.start_of(one), self.stream.end_of(one), False)
            self.tally_of(one).held = 0
        self.held.has_forgotten &= segment is not None
        self.held.trim()

    # The drone's notice

    def is_fetched(self, one: Entry, tally: Tally) -> bool:
        """Whether the reading `one` is in the drone's archive.

        This is proof only if `one` and its segment's counts (`tally`) came from the same read.
        """
        return one.is_fetched or (tally.proof >= 0 and one.position < self.fetched.until)

    def seems_fetched(self, one: Entry) -> bool:
        """Whether the reading `one` is in the drone's archive, going by the last counts of its segment.

        That is only a hint. Erasing it takes the fresh read of `is_fetched`.
        """
        tally = self._tallies.get(one.position // self.stream.segment_bytes)
        return tally is not None and self.is_fetched(one, tally)

    def lacks_a_proof(self) -> bool:
        """Whether some pending reading that the drone last said it had archived cannot be shown to be
        fetched.
        """
        until, stream = self.fetched.until, self.stream
        for segment in [one for one in stream.segments if stream.start_of(one) < until]:
            tally = self.tally_of(segment)
            if tally.proof < 0 and tally.pending > tally.fetched:
                with suppress(OSError):
                    if any(one.position < until for one in self._unflagged_in(segment, 0, True)):
                        return True
        return until > stream.end

    def note_fetched(self, start: int, until: int, digest: int) -> bool:
        """Record the drone's notice that its archive has the readings from position `start` to `until`.

        Returns whether those readings have the same `digest` here. If not, nothing is recorded.
        """
        stream, proofs, listed, known = self.stream, [], 0, self.fetched.digests()
        for segment in [one for one in stream.segments if stream.start_of(one) < until]:
            if stream.end_of(segment) <= start:
                if (index := self.tally_of(segment).proof) >= 0:
                    proofs.append((segment, known[index]))
                continue
            proof, earlier, needs_earlier, is_needed = 0, 0, False, False
            for one in stream.entries(stream.start_of(segment), stream.end_of(segment), True):
                if one.record and one.position < until:
                    proof, is_needed = with_entry(proof, one), is_needed or not one.is_flagged
                    if one.position >= start:
                        listed = crc32(one.record[MINUTE_BYTES:], listed)
                    else:
                        earlier, needs_earlier = proof, needs_earlier or not one.is_flagged
            if is_needed and (earlier in known or not needs_earlier):
                proofs.append((segment, proof))
        if listed != digest or not start <= until <= stream.end:
            return False
        proofs = [(one, proof) for one, proof in proofs if self.pending_in(one)][:DIGESTS_MAX]
        self.fetched.replace(until, [proof for _, proof in proofs])
        indexes = {one.number: index for index, (one, _) in enumerate(proofs)}
        for number, tally in self._tallies.items():
            tally.proof = indexes.get(number, -1)
        for segment in self._unsettled():
            if stream.end_of(segment) > start:
                self.recount(segment)
        return True

    # Reading

    def pending(self, start: int = 0, skips_unread: bool = True, skips_held: bool = False) -> Iterator[Entry]:
        """Yield the pending readings from position `start` on, oldest first."""
        first = start // self.stream.segment_bytes
        for segment in [one for one in self.stream.segments if one.number >= first]:
            tally = self._tallies.get(segment.number)
            if tally and (tally.pending > self._skipped(tally, skips_held) or tally.has_hole):
                for one in self._unflagged_in(segment, start, skips_unread):
                    if not (skips_held and self.held.has(one.position)):
                        yield one

    def _skipped(self, tally: Tally, skips_held: bool) -> int:
        """How many of a segment's readings a search that `skips_held` may skip.

        That is 0 once RAM has dropped some ranges of held readings, since the count of them may then be too
        high.
        """
        return tally.held if skips_held and not self.held.has_forgotten else 0

    def _unflagged_in(self, segment: Segment, start: int, skips_unread: bool) -> Iterator[Entry]:
        first, end = max(self.unsettled_from(segment), start), self.stream.end_of(segment)
        for one in self.stream.entries(first, end, skips_unread, not skips_unread):
            if one.record and not one.is_flagged:
                yield one

    def start_of_newest(self, count: int, skips_held: bool = False) -> int:
        """A position after which at least `count` readings are pending, or 0 if there are fewer."""
        for segment in reversed(self.stream.segments):
            count -= self.pending_in(segment) - self._skipped(self.tally_of(segment), skips_held)
            if count <= 0:
                return self.stream.start_of(segment)
        return 0

    def entries_of(self, segment: Segment) -> Iterator[Entry]:
        entries = self.stream.entries(self.stream.start_of(segment), self.stream.end_of(segment))
        return (one for one in entries if one.record)
