"""Writing the pages stream, so that the drone can tell in which runs the mote has lost nothing.

The first record of each boot says so. Nothing else is remembered of a loss: stream.py finds the rest as the
drone reads.
"""

from collections.abc import Iterator

from frostline.formats import page_log
from frostline.formats.limits import BLOCK_BYTES
from frostline.formats.page_log import AFTER_BOOT, CANNOT_SEAL, CLOSES_SHARE, KIND_BITS, OPENS_SHARE
from frostline.mote.store.entry import OVERHEAD_BYTES, RECORD_BYTES_MAX
from frostline.mote.store.registers import DISOWNED
from frostline.mote.store.store import NoRoom, Store
from frostline.mote.store.stream import UNFLAGGED, Entry

SHARE_BYTES_MAX = RECORD_BYTES_MAX - page_log.COPY_HEAD_BYTES  # so that a copy of it fits too
_RECENT_MAX = 16
_POSITION_BYTES = 5


class Pages:
    """Each write may raise `NoRoom` or `OSError`."""

    def __init__(self, store: Store) -> None:
        self.recent: list[bytes] = []  # the names of the last few
        self.visits = 0  # of the drone, in this boot
        self._store = store
        self._stream = store.pages
        self._watched = self._stream.end, 0  # from this position on there should be so many records
        self._has_written = False  # in this boot
        self._dated_s = -1  # the time in the last record, if that is a visit of this boot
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
        position = self._store.add_to_pages(marked, now_s)
        self._has_written = True
        self._watched = self._watched[0], self._watched[1] + 1
        return position

    def add_share(
        self, name: bytes, shares: list[bytes], can_seal: bool, now_s: int, is_vote: bool = True
    ) -> list[int]:
        """All that the mote will ever store of that page. Once this returns, it may vote for that.

        It is no vote if it lacks batches for which no seal will allow, and is then kept only for its sums.
        """
        self._note_name(name)
        positions = []
        for number, share in enumerate(shares):
            marks = OPENS_SHARE * (number == 0) | CLOSES_SHARE * (is_vote and number == len(shares) - 1)
            record = page_log.share_record(name, share, marks | CANNOT_SEAL * (not can_seal))
            positions.append(self._add(record, now_s))
        return positions

    def reads_back(self, positions: list[int]) -> bool:
        """Whether the share that was stored there is still sound."""
        entries = [self._stream.entry_at(position) for position in positions]
        return all(one is not None and one.is_sure for one in entries)

    def add_copy(self, copy: bytes, now_s: int) -> None:
        """It takes only room that is to spare."""
        if len(copy) > RECORD_BYTES_MAX or len(copy) + OVERHEAD_BYTES > self._store.spare_bytes():
            raise NoRoom
        self._add(page_log.copy_record(*page_log.parse_copy(copy)), now_s)

    def records_since(self, since_s: int, start: int = 0) -> Iterator[bytes]:
        """The sure ones, from a block that was opened by then, and an empty one at each break."""
        for one in self._stream.entries(self._stream.start_by(since_s), skips_unread=True):
            if one.before:
                yield b""
            if one.record and one.is_sure and one.position >= start:
                yield one.record

    def scrub(self, since_s: int) -> bool:
        """Return whether any of the watched records has gone, and watch those since that time."""
        start, count = self._watched
        stream, new_start = self._stream, self._stream.start_by(since_s)
        if not (count and stream.segments and stream.start_of(stream.segments[0]) <= start):
            start, count = new_start, 0  # they made room
        left = new_count = 0
        for one in stream.entries(min(start, new_start)):
            if one.record and one.is_sure:
                left += one.position >= start
                new_count += one.position >= new_start
        self._watched = new_start, new_count
        return left < count

    def note_outcome(self, name: bytes, positions: list[int], held: int, sealed: int, now_s: int) -> None:
        """`held` and `sealed` are bitmaps of batches."""
        if held & ~sealed:
            self._add(page_log.outcome_record(name, sealed), now_s)
        else:
            for position in positions:
                self._stream.set_flag(position)

    def note_visit(self, latest_s: int, now_s: int) -> None:
        """One that follows another would date nothing better, unless that drone's clock was fast."""
        self.visits += 1
        if not 0 <= self._dated_s <= latest_s:
            self._add(page_log.visit_record(latest_s), now_s)
            self._dated_s = latest_s

    def disown(self) -> None:
        """Seals may have counted another device under this id, so nothing so far vouches for anything."""
        self._store.registers.put(DISOWNED, self._stream.end.to_bytes(_POSITION_BYTES, "big"))
        self._has_written, self._dated_s = False, -1

    def entries(self, start: int) -> Iterator[Entry]:
        """For the drone. A boot that has yet to write anything ends the last run too."""
        disowned = int.from_bytes(self._store.registers.get(DISOWNED), "big")
        for one in self._stream.entries(start, skips_unread=True):
            if one.record and one.position < disowned:
                one.is_sure = False
            if not one.record and not self._has_written:
                one.before = max(one.before, UNFLAGGED)
            yield one
