"""Erasing a *segment* of flash that holds the mote's own readings, without losing any (promise 3).

A fresh read must show that each of its readings is sealed, held, fetched or *moved*, and that it has no
*hole*, or damaged place that may hide a reading. A reading is *held* once a quorum of other motes have stored
it unsealed, and *fetched* once the drone has archived it. A *receipt* on flash proves that it is held.

A move writes a reading again at the end of the log, unless the same record is there already. So a move may be
cut short and repeated at any point. The counts from an earlier read (a *tally*) serve only to choose the
segment. The *marks* are the bookkeeping that the store saves for its next boot.
"""

from collections.abc import Callable, Iterator
from itertools import islice

from frostline.mote.ports import BadBlock
from frostline.mote.store.chip import Chip
from frostline.mote.store.fetched import with_entry
from frostline.mote.store.marks import Marks
from frostline.mote.store.readings import Readings, Tally
from frostline.mote.store.receipts import proof_for
from frostline.mote.store.registers import Registers
from frostline.mote.store.stream import Entry, Segment, Stream


def _never(_one: Entry) -> bool:
    return False


def next_with(entries: Iterator[Entry], record: bytes) -> Entry | None:
    for one in entries:
        if one.record == record:
            return one
    return None


class Erasure:
    """Chooses and erases segments of the mote's own readings.

    Each `drop` method returns whether it has erased a segment. None of them chooses the newest segment.
    """

    def __init__(self, chip: Chip, readings: Readings, marks: Marks, pages: Stream, saved: Registers) -> None:
        self.before_drop: Callable[[Segment], None] | None = None
        self.is_held_in_doubt: Callable[[], bool] = bool  # whether a receipt may have lapsed unseen
        self._chip = chip
        self._readings = readings
        self._stream = readings.stream
        self._marks = marks
        self._pages = pages
        self._saved = saved
        if not any(self._is_half_erased(one) for one in readings.with_holes()):
            marks.erasing = 0

    def _is_half_erased(self, segment: Segment) -> bool:
        return self._stream.end_of(segment) == self._marks.erasing

    def _whole(self) -> list[Segment]:
        return [one for one in self._stream.segments[:-1] if not self._readings.tally_of(one).has_hole]

    def _with_sealed(self) -> list[Segment]:
        return [one for one in self._whole() if self._readings.tally_of(one).has_sealed]

    def _with_held(self) -> list[Segment]:
        """The segments in which erasing the held readings would free some room.

        A move always copies a segment's first pending reading, so erasing a single held reading may free
        none.
        """
        if self.is_held_in_doubt():
            return []
        tallies = [(one, self._readings.tally_of(one)) for one in self._whole()]
        return [one for one, tally in tallies if tally.held > 1 or 0 < tally.held == tally.pending]

    def _all_fetched(self) -> list[Segment]:
        return [one for one in self._whole() if self._readings.tally_of(one).is_all_fetched]

    def has_any(self) -> bool:
        return bool(self._with_sealed() or self._with_held() or self._all_fetched())

    def drop_sealed(self, now_s: int, must_be_fetched: bool = False) -> bool:
        """Erase the oldest segment that has a sealed reading, and move its pending ones.

        Return whether it did.
        """
        for segment in self._with_sealed():
            if must_be_fetched and self._stream.end_of(segment) > self._readings.fetched.until:
                break
            tally = self._readings.recount(segment, is_whole=True)
            is_worth_it = tally.has_sealed or not tally.pending
            if is_worth_it and not tally.has_hole and self._move_and_drop(segment, tally, now_s):
                return True
        return False

    def drop_held(self, now_s: int) -> bool:
        """Erase the oldest segment with held readings, and move its other pending ones.

        Return whether it did.
        """
        for segment in self._with_held():
            may_go = self._may_go(segment)
            tally = self._readings.recount(segment, is_whole=True)
            if not any(may_go(one) for one in self._unsealed(segment)):
                self._readings.forget_held(segment)
            elif not tally.has_hole and self._move_and_drop(segment, tally, now_s, may_go):
                return True
        return False

    def _unsealed(self, segment: Segment) -> Iterator[Entry]:
        return (one for one in self._readings.entries_of(segment) if not one.is_flagged)

    def _may_go(self, segment: Segment) -> Callable[[Entry], bool]:
        """A function that says which unsealed readings of the segment may be erased without a move, since
        they are held.

        If any reading must be moved, the first must be too, since its copy shows a later boot that a move was
        cut short.
        """
        is_held = proof_for(self._unsealed(segment), self._pages, self._saved)
        if all(is_held(one) for one in self._unsealed(segment)):
            return is_held
        first = sum([one.position for one in islice(self._unsealed(segment), 1)])
        return lambda one: one.position != first and is_held(one)

    def drop_fetched(self, saves_marks: bool = True) -> bool:
        """Erase the oldest segment whose pending readings, if any, are all fetched. Return whether it did."""
        for segment in self._all_fetched():
            tally = self._readings.recount(segment, is_whole=True)
            if tally.is_all_fetched and not tally.has_hole:
                self._drop(segment, saves_marks)
                return True
        return False

    def finish(self, now_s: int) -> None:
        """Finish any move or erase that a power cut interrupted, before new readings take the room that it
        needs.
        """
        readings = self._readings
        for segment in self._stream.segments[:-1] if readings.moves or self._marks.erasing else []:
            is_half_erased = self._is_half_erased(segment)  # so its holes hide nothing that must stay
            if is_half_erased or (segment.number in readings.moves and segment in self._whole()):
                may_go = self._may_go(segment)
                tally = readings.recount(segment, is_whole=True)
                if is_half_erased or not tally.has_hole:
                    self._move_and_drop(segment, tally, now_s, may_go)

    def _move_and_drop(
        self, segment: Segment, tally: Tally, now_s: int, may_go: Callable[[Entry], bool] = _never
    ) -> bool:
        """Move the segment's unsealed readings, except those that `may_go`, and erase it. Return whether it
        did.

        The segment stays if there is no room for those readings, or if they now read differently than when
        `tally` was counted.
        """
        readings, digest, counted = self._readings, 0, self._readings.unsealed_digest
        if counted:
            self._stream.prove_end()  # which may take some of the room
            try:
                pairs = self._unsealed_with_copies(segment, may_go)
                unmoved = (one for one, copy in pairs if not (copy or may_go(one)))
                if not (self._stream.fits(unmoved) or self._chip.free or self._undo_move(segment, may_go)):
                    return False
            except BadBlock:
                return False
            for one, copy in self._unsealed_with_copies(segment, may_go):
                digest = with_entry(digest, one)
                if not (copy or may_go(one)):
                    readings.note_move(segment.number, self._stream.end)
                    is_fetched = not tally.has_hole and readings.is_fetched(one, tally)
                    readings.add(one.record, now_s, is_fetched, readings.held.has(one.position))
        if digest == counted:
            self._drop(segment)
        return digest == counted

    def _unsealed_with_copies(
        self, segment: Segment, may_go: Callable[[Entry], bool]
    ) -> "Iterator[tuple[Entry, Entry | None]]":
        """Yield each unsealed reading of the segment, with the copy that an earlier move has made or None.

        Copies lie in the order of their originals.
        """
        start = self._readings.moves.get(segment.number, -1)
        copies = self._stream.entries(start) if start >= 0 else None
        for one in self._unsealed(segment):
            yield one, next_with(copies, one.record) if copies and not may_go(one) else None

    def _undo_move(self, segment: Segment, may_go: Callable[[Entry], bool]) -> bool:
        """Erase the newest segment if it has only copies from this move, and return whether that freed a
        segment.

        The move can then start again. That is needed if interrupted writes have used up its room.
        """
        newest = self._stream.segments[-1]
        start, copies = self._stream.start_of(newest), 0
        for _, copy in self._unsealed_with_copies(segment, may_go):
            copies += copy is not None and copy.position >= start and not copy.is_flagged
        tally = self._readings.recount(newest, is_whole=True)
        if tally.has_hole or tally.has_sealed or tally.pending != copies:
            return False
        self._drop(newest)
        return bool(self._chip.free)

    def _drop(self, segment: Segment, saves_marks: bool = True) -> None:
        """Erase a segment, after recording in the marks that it is going.

        Without that record, the remains of an interrupted erase might be readings, and would have to be kept.
        """
        if self.before_drop is not None:
            self.before_drop(segment)
        earlier, self._marks.erasing = self._marks.erasing, self._stream.end_of(segment)
        try:
            if saves_marks:
                self._readings.save_marks()
        except OSError:
            self._marks.erasing = earlier
            raise
        self._readings.forget(segment)
        self._stream.drop(segment)  # if this fails, the marks go on naming it
        self._marks.erasing = 0 if earlier == self._marks.erasing else earlier
