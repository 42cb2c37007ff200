"""Writing a mote's log of pages, from which the drone can tell in which times the mote has lost nothing.

The log has the mote's shares, the *outcomes* of their rounds, and the drone's visits. The first record after
each boot is marked as such. Nothing else is recorded of a loss, since stream.py finds the rest as the drone
reads.

A *late vote* is for pages that were stored earlier, and that a later round puts on a *list* to be voted on
again. A page's *bound* tells that round's leader how many votes it needs. A *batch* is a group of a page's
readings that are coded together.
"""

from collections.abc import Iterator

from frostline.formats import page_log
from frostline.formats.limits import BLOCK_BYTES
from frostline.formats.packing import pack_integers, unpack_integers
from frostline.formats.page_log import AFTER_BOOT, CANNOT_SEAL, CLOSES_SHARE, KIND_BITS, OPENS_SHARE
from frostline.mote.store import open_pages
from frostline.mote.store.entry import OVERHEAD_BYTES, RECORD_BYTES_MAX
from frostline.mote.store.registers import DISOWNED, LATE
from frostline.mote.store.store import Store
from frostline.mote.store.stream import NOTHING, POSITION_BYTES, UNFLAGGED, Entry
from frostline.mote.store.watch import Watch

SHARE_BYTES_MAX = RECORD_BYTES_MAX - page_log.COPY_HEAD_BYTES  # so that a copy of it fits too
_RECENT_MAX = 16


class Pages:
    """Writes shares, outcomes, late votes and visits to the log.

    Each write may raise `NoRoom` or `OSError`.
    """

    def __init__(self, store: Store) -> None:
        self.recent: list[bytes] = []  # the names of the last few
        self.visits = 0  # of the drone, in this boot
        self._store = store
        self._stream = store.pages
        self.watch = Watch(store.pages)
        self._has_written = False  # in this boot
        self._dated_s = -1  # the time in the last record, if that is a visit of this boot
        self._dated_at = 0  # its position
        # A record may leave out what an earlier one says, if both are in one *stretch*: the entries that one
        # boot has written in one block, with no gap between them.
        self.stretch = 0  # the position of the last one's first entry
        self.last_named = b""  # the page of the last share in that stretch
        self._stretch_end = -1
        self._bound = -1  # of the last bound record in that stretch
        for one in self._stream.entries(max(self._stream.end // BLOCK_BYTES - 1, 0) * BLOCK_BYTES):
            if one.record and one.record[0] & KIND_BITS == page_log.SHARE:
                self._note_name(page_log.name_in(one.record))

    def _note_name(self, name: bytes) -> None:
        if name not in self.recent:
            self.recent = self.recent[1 - _RECENT_MAX :]
            self.recent.append(name)

    def _add(self, record: bytes, now_s: int) -> int:
        marked = record if self._has_written else bytes((record[0] | AFTER_BOOT,)) + record[1:]
        self._dated_s = -1
        position = self.add_private(marked, now_s)
        self._has_written = True
        if record[0] & KIND_BITS == page_log.SHARE:
            self.last_named = page_log.name_in(record)
        return position

    def add_private(self, record: bytes, now_s: int) -> int:
        """Add a record that the drone never gets, such as a bound or a receipt, and return its position.

        It does not count as the first record after a boot, since the drone must see that mark.
        """
        expected, self._stretch_end = self._stretch_end, -1
        position = self._store.add_to_pages(record, now_s)
        if position != expected:
            self.stretch, self.last_named, self._bound = position, b"", -1
        self._stretch_end = position + len(record) + OVERHEAD_BYTES
        self.watch.note_entry()
        return position

    def _note_bound(self, bound: int, share_bytes: int, now_s: int) -> None:
        """Write the page's `bound` in the same block as its share will be, unless the same bound already
        applies there.
        """
        record = bytes((page_log.BOUND,)) + pack_integers([bound])
        self._stream.keep_together(len(record), share_bytes)
        if bound != self._bound or self._stream.end != self._stretch_end:
            self.add_private(record, now_s)
            self._bound = bound

    def add_share(
        self,
        name: bytes,
        shares: list[bytes],
        can_seal: bool,
        now_s: int,
        is_vote: bool = True,
        bound: int = 0,
        has_list: bool = False,
    ) -> list[int]:
        """Store the mote's whole share of the page `name`, and return the records' positions.

        Once this returns, the mote may vote for the page, unless `is_vote` is false. Such a share is
        incomplete, and is kept only because its sums may help the drone. `bound` is stored if the page cannot
        seal now, and 0 says that it is never to be listed for a late vote.
        """
        self._note_name(name)
        positions = []
        for number, share in enumerate(shares):
            marks = OPENS_SHARE * (number == 0) | CLOSES_SHARE * (is_vote and number == len(shares) - 1)
            marks |= CANNOT_SEAL * (not can_seal) | page_log.AWAITS_LATE_VOTE * has_list
            record = page_log.share_record(name, share, marks)
            try:
                if not (can_seal or number):
                    self._note_bound(bound, len(record), now_s)
                positions.append(self._add(record, now_s))
            except OSError:
                self.watch.note_loss()
                raise
        return positions

    def open_pages(self) -> Iterator[tuple[bytes, int, bool]]:
        """The name and bound of each page that may be listed, oldest first, and whether it has sealed."""
        return open_pages.listable(self._stream, self._first_listed())

    def _first_listed(self) -> int:
        """The position in the log from which shares may get a late vote.

        Earlier ones were stored while another device had this mote's id, or under a mesh key that was given
        up.
        """
        withheld = unpack_integers(self._store.registers.get(LATE))
        return max(self._disowned_until(), withheld[0] if withheld else 0)

    def vote_late(self, name: bytes, listed: list[bytes], now_s: int) -> int:
        """Read the listed shares back, and record a late vote for them in the round of that name.

        Return the bitmap of the pages that the vote covers. With none, nothing is written.
        """
        self._store.make_room_for_pages(page_log.LATE_VOTE_BYTES, now_s)  # which may erase a listed share
        found, oldest, digest = open_pages.read_back(self._stream, self._first_listed(), listed)
        if found:
            segments = list(self._stream.segments)
            position = self._add(page_log.late_vote_record(name, oldest, digest), now_s)
            if self._stream.segments[: len(segments)] != segments or not self.reads_back([position]):
                return 0
        return found

    def note_sealed(self, names: list[bytes]) -> None:
        """Flag the shares of these pages, which a list has sealed."""
        for positions in open_pages.unflagged(self._stream, self._first_listed(), names):
            self.watch.set_flags(positions)

    def reads_back(self, positions: list[int]) -> bool:
        """Whether the records of a share at `positions` can still be read without repair."""
        entries = [self._stream.entry_at(position) for position in positions]
        return all(one is not None and one.is_sure for one in entries)

    def note_outcome(self, name: bytes, positions: list[int], held: int, sealed: int, now_s: int) -> None:
        """Record which batches of a page have sealed. `held` and `sealed` are bitmaps of batches."""
        if held & ~sealed:
            self._add(page_log.outcome_record(name, sealed), now_s)
        else:
            self.watch.set_flags(positions)

    def note_visit(self, latest_s: int, now_s: int) -> None:
        """Record a visit of the drone, which took place at `latest_s` or before.

        A visit is left out if nothing has been stored or lost since the last, unless its time is earlier,
        which shows that the last drone's clock was fast.
        """
        self.visits += 1
        if not (0 <= self._dated_s <= latest_s and self._is_sound_from(self._dated_at)):
            self._dated_at = self._add(page_log.visit_record(latest_s), now_s)
            self._dated_s = latest_s

    def _is_sound_from(self, position: int) -> bool:
        entries = list(self._stream.entries(position, skips_unread=True))
        return entries[0].position == position and not any(one.before for one in entries)

    def disown(self) -> None:
        """Mark all records so far as proving nothing, since seals may have counted another device under this
        id.
        """
        self._store.registers.put(DISOWNED, self._stream.end.to_bytes(POSITION_BYTES, "big"))
        self._has_written, self._dated_s = False, -1

    def _disowned_until(self) -> int:
        return int.from_bytes(self._store.registers.get(DISOWNED), "big")

    def entries(self, start: int) -> Iterator[Entry]:
        """Yield the log's entries from position `start` on, as the drone gets them.

        If the mote has written nothing since it booted, the end of the log is marked as a boot. Bounds and
        receipts are left out, so that motes with the same pages give the same list.
        """
        disowned, before = self._disowned_until(), NOTHING
        for one in self._stream.entries(start, skips_unread=True):
            before = max(before, one.before)
            if one.record and one.record[0] & KIND_BITS >= page_log.RECEIPT:
                continue
            one.before, before = before, NOTHING
            if one.record and one.position < disowned:
                one.is_sure = False
            if not one.record and not self._has_written:
                one.before = max(one.before, UNFLAGGED)
            yield one
