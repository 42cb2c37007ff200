"""What a mote keeps on flash, and what may go to make room.

The log is a ring. When its oldest block must be erased, whatever in it is still owed is written again at the
head. Sealed and open codewords of the window, pending readings, the roster and the mote's state are *firm*
and always go along. Codewords known not to have sealed, and readings whose fate is settled, go along only
while there is room to spare. Nothing is erased for its age alone, so even a wrong time costs nothing at once.
"""

from collections.abc import Iterator
from zlib import crc32

from frostline.errors import Malformed
from frostline.formats.batch import NAME_BYTES, BatchName
from frostline.formats.frames import RosterPart, RoundName
from frostline.formats.reading import READING_BYTES
from frostline.formats.records import (
    RECORDS,
    CodewordRecord,
    Fate,
    OutcomeRecord,
    ReadingRecord,
    Record,
    StateRecord,
)
from frostline.formats.survey import BLOCK_BYTES, FLASH_BYTES
from frostline.mote.clock import EPOCHS_S, GAP_S, Clock
from frostline.mote.inventory import Inventory, OwnReading, Shelf
from frostline.mote.log import BLOCK_ROOM_BYTES, Log, LogFull, footprint
from frostline.mote.ports import Flash

KEEP_S = EPOCHS_S + 2 * GAP_S
_BLOCKS = FLASH_BYTES // BLOCK_BYTES
_SPARE_BLOCKS = 3  # where the oldest block's firm records go, with power cuts on the way
_SLACK_BLOCKS = 3  # so that a lap of the log always frees something
_BLOCK_TAIL_BYTES = 80  # unused on average, as no entry spans two blocks
CAPACITY_BYTES = (_BLOCKS - _SPARE_BLOCKS - _SLACK_BLOCKS) * (BLOCK_ROOM_BYTES - _BLOCK_TAIL_BYTES)
_RECORD_HEAD_BYTES = 6  # the kind, and the fields before a reading or a part of the roster
READING_FOOTPRINT = footprint(_RECORD_HEAD_BYTES + READING_BYTES)
ROSTER_PART_BYTES = 96
_ROSTER_PART_FOOTPRINT = footprint(_RECORD_HEAD_BYTES + ROSTER_PART_BYTES)
_ROOMY = 0.8  # of the capacity: below this, what is not firm goes along too
MOST_SHELVES = 320


class Store(Inventory):
    """It also starts the mote's clock, which goes on from the state on flash."""

    def __init__(self, flash: Flash, clock_s: float) -> None:
        super().__init__()
        self._flash = flash
        self._log = Log(flash)
        self._block_sums = [0] * _BLOCKS
        self.damaged = False  # at boot
        records = self._replay()
        self.damaged |= self._log.damaged
        deployed_now = not records and not self.damaged and clock_s == 0
        lived_s, now_s = (self.state.lived_s, self.state.now_s) if self.state else (0, 0)
        self.clock = Clock(clock_s, lived_s, now_s, exact=deployed_now)
        self._fit_shelves()

    def _replay(self) -> int:
        outcomes: dict[RoundName, tuple[int, int]] = {}
        count = 0
        for address, raw in self._log.replay():
            count += 1
            try:
                record = RECORDS.unpack(raw)
                if isinstance(record, OutcomeRecord):
                    outcomes[RoundName(record.start_tick, record.nonce)] = record.sealed, address
                else:
                    self._index(address, record)
            except (Malformed, ValueError):
                self.damaged = True
        for name, shelf in self.shelves.items():
            if name in outcomes:
                shelf.sealed, shelf.outcome_address = outcomes[name]
        return count

    # Writing. Each may raise OSError, and nothing is durable before `sync`.

    def write(self, record: Record, sync: bool = False) -> None:
        """With `sync`, the record takes effect only once it is durable."""
        for _ in range(_BLOCKS):
            if self._log.free_blocks >= _SPARE_BLOCKS:
                break
            self._reclaim()
        if isinstance(record, StateRecord):
            record = self._doubting(record)
        address = self._append(record)
        if sync:
            self.sync()
        if not isinstance(record, OutcomeRecord):
            self._index(address, record)
        elif shelf := self.shelves.get(RoundName(record.start_tick, record.nonce)):  # unless it just expired
            shelf.sealed, shelf.outcome_address = record.sealed, address

    def sync(self) -> None:
        self._log.sync()

    def _append(self, record: Record) -> int:
        try:
            return self._log.append(RECORDS.pack(record))
        except LogFull as error:
            raise OSError("the flash is full") from error

    def add_codeword(self, name: BatchName, born: int, row: bytes) -> bool:
        """False if it could not be written. The caller has seen to it that there is room."""
        if len(self.shelves) >= MOST_SHELVES and (name.start_tick, name.nonce) not in self.shelves:
            soft = next((key for key, shelf in self.shelves.items() if shelf.sealed == 0), None)
            if soft is None:
                return False
            del self.shelves[soft]
        try:
            self.write(CodewordRecord(born, name.pack() + row))
        except OSError:
            return False
        return True

    def set_outcome(self, name: RoundName, sealed: int) -> None:
        shelf = self.shelves.get(name)
        if shelf and shelf.sealed is None:
            self.write(OutcomeRecord(*name, sealed))

    def _reclaim(self) -> None:
        block = self._log.oldest_block()
        self.forget_expired()
        roomy = self._live_bytes() < _ROOMY * CAPACITY_BYTES
        for shelf in self.shelves.values():
            for number, address in list(shelf.addresses.items()):
                if address in block:
                    if (roomy or shelf.is_firm(number)) and (record := self._read(address)):
                        shelf.addresses[number] = self._append(record)
                    else:
                        self._lose(shelf, number)
        for name, shelf in self.shelves.items():
            if shelf.outcome_address in block and shelf.sealed is not None:
                shelf.outcome_address = self._append(OutcomeRecord(*name, shelf.sealed))
        for reading in [reading for reading in self.readings.values() if reading.address in block]:
            if (roomy or reading.fate == Fate.PENDING) and (raw := self.raw_of(reading)):
                reading.address = self._append(ReadingRecord(reading.born, reading.fate, raw))
            else:
                del self.readings[reading.key]
                self.pending.pop(reading.key, None)
        if self.state and (self.lost or self._state_address in block):
            self.state = self._doubting(self.state)
            self._state_address = self._append(self.state)
        for key in [key for key, address in self.roster_parts.items() if address in block]:
            if part := self.roster_part(*key):
                self.roster_parts[key] = self._append(part)
        self._log.drop_oldest()

    def _doubting(self, state: StateRecord) -> StateRecord:
        """An erase takes the evidence of damage with it, so the doubt must be on flash first."""
        return state._replace(doubt=min([state.doubt, *self.lost], key=self.clock.age_s))

    # Reading. Damage is noticed here, and nothing damaged leaves.

    def _read(self, address: int) -> Record | None:
        raw = self._log.read(address)
        try:
            return RECORDS.unpack(raw or b"")
        except Malformed:
            return None

    def row_of(self, shelf: Shelf, number: int) -> bytes | None:
        record = self._read(shelf.addresses[number])
        if isinstance(record, CodewordRecord):
            return record.name_and_row[NAME_BYTES:]
        self._lose(shelf, number)
        return None

    def raw_of(self, reading: OwnReading) -> bytes | None:
        record = self._read(reading.address)
        return record.raw if isinstance(record, ReadingRecord) else None

    def roster_part(self, version: int, number: int) -> RosterPart | None:
        address = self.roster_parts.get((version, number))
        if address is not None and isinstance(record := self._read(address), RosterPart):
            return record
        self.roster_parts.pop((version, number), None)
        return None

    def codewords(self) -> Iterator[tuple[BatchName, Shelf, bytes]]:
        for name, shelf in self.shelves.items():
            for number in list(shelf.addresses):
                if row := self.row_of(shelf, number):
                    yield BatchName(*name, number, shelf.reach_hours), shelf, row

    def scrub(self) -> None:
        """Read the codewords of each block that has changed since the last scrub, to find damage early."""
        sums = [crc32(self._flash.read(block * BLOCK_BYTES, BLOCK_BYTES)) for block in range(_BLOCKS)]
        changed = {block for block in range(_BLOCKS) if sums[block] != self._block_sums[block]}
        for shelf in self.shelves.values():
            for number in [n for n, address in shelf.addresses.items() if address // BLOCK_BYTES in changed]:
                self.row_of(shelf, number)
        self._block_sums = sums  # only now, so that a read that fails is made again

    # Room

    def forget_expired(self) -> None:
        age_s = self.clock.age_s
        for name in [name for name, shelf in self.shelves.items() if age_s(shelf.born) > KEEP_S]:
            del self.shelves[name]
        for reading in list(self.readings.values()):
            if reading.fate != Fate.PENDING and age_s(reading.born) > KEEP_S:
                del self.readings[reading.key]

    def _fit_shelves(self) -> None:
        """After a boot: the log still holds rounds that had been forgotten."""
        self.forget_expired()
        age_s = self.clock.age_s
        by_worth = sorted(self.shelves.items(), key=lambda item: (item[1].sealed == 0, age_s(item[1].born)))
        for name, shelf in by_worth[MOST_SHELVES:]:
            del self.shelves[name]
            self.damaged |= shelf.sealed != 0

    def room_bytes(self) -> int:
        """How much more can be taken on as firm."""
        firm_bytes = sum(shelf.firm_bytes for shelf in self.shelves.values())
        roster_bytes = len(self.roster_parts) * _ROSTER_PART_FOOTPRINT
        return CAPACITY_BYTES - firm_bytes - roster_bytes - len(self.pending) * READING_FOOTPRINT

    def _live_bytes(self) -> int:
        codeword_bytes = sum(len(shelf.addresses) * shelf.footprint for shelf in self.shelves.values())
        return codeword_bytes + len(self.readings) * READING_FOOTPRINT
