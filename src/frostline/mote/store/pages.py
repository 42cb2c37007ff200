"""Writing the pages stream, so that the drone can tell in which runs the mote has lost nothing.

The first record of each boot says so. Nothing else is remembered of a loss: stream.py finds the rest as the
drone reads.
"""

from collections.abc import Iterator

from frostline.formats import page_log
from frostline.formats.limits import BLOCK_BYTES
from frostline.formats.page_log import AFTER_BOOT, CANNOT_SEAL, CLOSES_SHARE, KIND_BITS, OPENS_SHARE
from frostline.mote.store.entry import RECORD_BYTES_MAX
from frostline.mote.store.registers import DISOWNED
from frostline.mote.store.store import Store
from frostline.mote.store.stream import POSITION_BYTES, UNFLAGGED, Entry
from frostline.mote.store.watch import Watch

SHARE_BYTES_MAX = RECORD_BYTES_MAX - page_log.COPY_HEAD_BYTES  # so that a copy of it fits too
_RECENT_MAX = 16


class Pages:
    """Each write may raise `NoRoom` or `OSError`."""

    def __init__(self, store: Store) -> None:
        self.recent: list[bytes] = []  # the names of the last few
        self.visits = 0  # of the drone, in this boot
        self._store = store
        self._stream = store.pages
        self.watch = Watch(store.pages)
        self._has_written = False  # in this boot
        self._dated_s = -1  # the time in the last record, if that is a visit of this boot
        self._dated_at = 0  # its position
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
        self.watch.note_entry()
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
            try:
                positions.append(self._add(record, now_s))
            except OSError:
                self.watch.note_loss()
                raise
        return positions

    def reads_back(self, positions: list[int]) -> bool:
        """Whether the share that was stored there is still sound."""
        entries = [self._stream.entry_at(position) for position in positions]
        return all(one is not None and one.is_sure for one in entries)

    def note_outcome(self, name: bytes, positions: list[int], held: int, sealed: int, now_s: int) -> None:
        """`held` and `sealed` are bitmaps of batches."""
        if held & ~sealed:
            self._add(page_log.outcome_record(name, sealed), now_s)
        else:
            self.watch.set_flags(positions)

    def note_visit(self, latest_s: int, now_s: int) -> None:
        """One that follows another would date nothing better, unless that drone's clock was fast."""
        self.visits += 1
        if not (0 <= self._dated_s <= latest_s and self._is_sound_from(self._dated_at)):
            self._dated_at = self._add(page_log.visit_record(latest_s), now_s)
            self._dated_s = latest_s

    def _is_sound_from(self, position: int) -> bool:
        entries = list(self._stream.entries(position, skips_unread=True))
        return entries[0].position == position and not any(one.before for one in entries)

    def disown(self) -> None:
        """Seals may have counted another device under this id, so nothing so far vouches for anything."""
        self._store.registers.put(DISOWNED, self._stream.end.to_bytes(POSITION_BYTES, "big"))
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
