"""The oldest protected rounds, when there are more than the index holds.

Light traffic makes many small rounds, and without the drone nothing shows that they are old. They must stay,
and must not stop the sealing while the flash has room. So RAM keeps only where their records are, in the
order of the rounds' names, and all else is read when it is wanted. The drone is given them like any others.
Neighbours are not.
"""

from bisect import bisect_left
from collections.abc import Callable, Iterator
from itertools import groupby

from frostline.formats.frames import RoundName
from frostline.formats.records import CodewordRecord, CopyRecord, FlashRecord, OutcomeRecord
from frostline.formats.survey import BLOCK_BYTES
from frostline.mote.storage.round_index import RoundIndex, RoundRecord, round_of
from frostline.mote.time.clock import NEVER, Timestamp

NO_ROUND = NEVER, RoundName(0, 0)
_LOST = -1  # in place of the address of a damaged record


class Overflow:
    """`read` gives None for a damaged record, and takes all up to `newest` as lost. It may raise `OSError`.

    `unread_blocks` is a bitmap of blocks to pass over, since the chip will not give them.
    """

    def __init__(self, read: Callable[[int], FlashRecord | None]) -> None:
        self.addresses: list[int] = []  # of pinned codewords, and of outcomes
        self.pinned_bytes = 0
        self.newest = NEVER  # no round is later than this,
        self._oldest = NEVER  # or earlier than this
        self._read = read

    def add(self, name: RoundName, index: RoundIndex) -> None:
        place = self._place_of(name)
        self._oldest = min(self._oldest, index.created) if self.addresses else index.created
        self.newest = max(self.newest, index.created)
        self.addresses[place:place] = index.pinned_records()
        self.pinned_bytes += index.pinned_bytes

    def rounds(self, unread_blocks: int = 0, first: int = 0) -> Iterator[tuple[RoundName, RoundIndex]]:
        """In the order of their names. Each is made as it is asked for."""
        for name, records in groupby(self._records(first, unread_blocks), lambda found: round_of(found[1])):
            index = RoundIndex(NEVER, 0)
            for address, record in records:
                index.enter(address, record)
            yield name, index

    def get(self, name: RoundName, unread_blocks: int = 0) -> RoundIndex | None:
        for found, index in self.rounds(unread_blocks, self._place_of(name, unread_blocks)):
            return index if found == name else None
        return None

    def pop(self, name: RoundName) -> RoundIndex | None:
        if index := self.get(name):
            records = index.pinned_records()
            self.addresses = [address for address in self.addresses if address not in records]
            self.pinned_bytes -= index.pinned_bytes
        return index

    def evict_before(self, until: Timestamp) -> tuple[Timestamp, RoundName]:
        """Return the latest of the rounds that went. Nothing changes if a read fails."""
        if not self.addresses or until <= self._oldest:
            return NO_ROUND
        kept: list[int] = []
        pinned_bytes, oldest, evicted = 0, self.newest, NO_ROUND
        for name, index in self.rounds():
            if index.created < until:
                evicted = max(evicted, (index.created, name))
            else:
                kept += index.pinned_records()
                pinned_bytes += index.pinned_bytes
                oldest = min(oldest, index.created)
        self.addresses, self.pinned_bytes, self._oldest = kept, pinned_bytes, oldest
        return evicted

    def move_out_of(self, block: range, append: Callable[[FlashRecord], int]) -> None:
        for place, address in enumerate(self.addresses):
            if address in block and (record := self._record_at(place)):
                self.addresses[place] = append(record)

    def scrub(self, blocks: set[int]) -> None:
        for place, address in enumerate(self.addresses):
            if address // BLOCK_BYTES in blocks:
                self._record_at(place)

    def is_in(self, blocks: int) -> bool:
        return any(_is_in(blocks, address) for address in self.addresses)

    def _place_of(self, name: RoundName, unread_blocks: int = 0) -> int:
        def is_reached(place: int) -> bool:
            return next((round_of(record) >= name for _, record in self._records(place, unread_blocks)), True)

        return bisect_left(range(len(self.addresses)), True, key=is_reached)

    def _records(self, first: int, unread_blocks: int) -> Iterator[tuple[int, RoundRecord]]:
        for place in range(first, len(self.addresses)):
            address = self.addresses[place]
            if not _is_in(unread_blocks, address) and (record := self._record_at(place)):
                yield address, record

    def _record_at(self, place: int) -> RoundRecord | None:
        record = None if self.addresses[place] == _LOST else self._read(self.addresses[place])
        if isinstance(record, CodewordRecord | CopyRecord | OutcomeRecord):
            return record
        self.addresses[place] = _LOST
        return None


def _is_in(blocks: int, address: int) -> bool:
    return address != _LOST and bool(blocks >> address // BLOCK_BYTES & 1)
