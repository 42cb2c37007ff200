"""What a mote keeps on flash, and what may go to make room.

The log is a ring. When its oldest block must be erased, whatever in it is still wanted is written again at
the head. Pending readings, the roster and the mote's state always go along. Codewords known not to have
sealed, and readings whose fate is settled, go along only while there is room to spare.

All other codewords are *firm*. They are never erased for their age, so a wrong clock costs nothing while
there is room. When there is none, whole rounds are *evicted*, oldest first, and never one that may be of the
window: if that leaves no room, readings wait. The state on flash says how far eviction has gone before the
erase is made.
"""

from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple
from zlib import crc32

from frostline.errors import Malformed
from frostline.formats.batch import NAME_BYTES, BatchName
from frostline.formats.frames import RosterPart, RoundName, in_groups
from frostline.formats.reading import READING_BYTES
from frostline.formats.records import (
    RECORDS,
    CodewordRecord,
    DeploymentRecord,
    Fate,
    OutcomeRecord,
    ReadingRecord,
    Record,
    SpansRecord,
    StateRecord,
    to_signed,
    to_unsigned,
)
from frostline.formats.survey import BLOCK_BYTES, FLASH_BYTES, HOUR_S
from frostline.mote.ports import Flash
from frostline.mote.storage.index import Inventory, OwnReading, Shelf
from frostline.mote.storage.log import BLOCK_ROOM_BYTES, Log, LogFull, footprint
from frostline.mote.time.clock import GAP_S, LAST_S, MOST_SPANS, NEVER, Clock, Span

_BLOCKS = FLASH_BYTES // BLOCK_BYTES
_SPARE_BLOCKS = 3  # where the oldest block's firm records go, with power cuts on the way
_SLACK_BLOCKS = 3  # so that a lap of the log always frees something
_BLOCK_TAIL_BYTES = 80  # unused on average, as no entry spans two blocks
CAPACITY_BYTES = (_BLOCKS - _SPARE_BLOCKS - _SLACK_BLOCKS) * (BLOCK_ROOM_BYTES - _BLOCK_TAIL_BYTES)
_RECORD_HEAD_BYTES = 7  # the kind, and the fields before a reading or a part of the roster
READING_FOOTPRINT = footprint(_RECORD_HEAD_BYTES + READING_BYTES)
ROSTER_PART_BYTES = 96
_ROSTER_PART_FOOTPRINT = footprint(_RECORD_HEAD_BYTES + ROSTER_PART_BYTES)
_ROOMY = 0.8  # of the capacity: below this, what is not firm goes along too
MOST_SHELVES = 320


_SPARE_SHELVES = 8  # a root takes on nothing once its index is this near to full, as others' may be fuller
SAVE_EVERY_S = 6 * 60  # while it matters that a crash should lose little lived time
_LONGEST_LIFE_S = 2 * LAST_S  # a float much larger is too coarse for a timer to move on


def keep_s(window_s: int) -> int:
    """How long a round is safe from eviction: the window touches one more epoch, and a clock may slip."""
    return window_s + HOUR_S + 2 * GAP_S


class Window(NamedTuple):
    """The window, and what it holds at the survey's rate."""

    keep_s: int
    flash_bytes: int
    readings: int
    batch_readings: int  # in a full batch


def deploy(flash: Flash) -> None:
    """Make blank flash that of a new mote."""
    log = Log(flash)
    log.append(RECORDS.pack(DeploymentRecord()))
    log.sync()


class Store(Inventory):
    """A mote's flash. It also starts the mote's clock, which goes on from what is there."""

    def __init__(self, flash: Flash, hardware_s: float, window: Window) -> None:
        super().__init__()
        self.window = window
        self._flash = flash
        self._log = Log(flash)
        self._block_sums = [0] * _BLOCKS
        self.damaged = False  # at this boot, beyond what earlier ones found
        self.is_first_boot = self._replay()
        state = self.state or StateRecord(0, 0, 0, NEVER, NEVER, 0, 0, ())
        self.clock = self._resume_clock(state, hardware_s)
        self.lost = self.clock.moment() if self.damaged else state.lost
        self.found_damage = self.damaged
        self.doubt = NEVER  # saved as lost too, but a verdict may lift it (standing.py)
        self.vouched_boot = state.vouched_boot  # a doubt that was lifted, and that a newer roster brings back
        self.last_pledge, self.frames = state.last_pledge, state.frames
        self.has_stale_state = self.damaged and (
            not self.state or self._log.is_damaged_after(self._state_address)
        )
        self.forget_settled()
        while len(self.shelves) > MOST_SHELVES:  # the log still holds rounds that had been evicted
            self._evict(self._least_wanted())
        if self.is_first_boot:
            with suppress(OSError):
                self.save_state()  # or a rollback to now would pass for the deployment

    def _resume_clock(self, state: StateRecord, hardware_s: float) -> Clock:
        spans = [Span(*fields) for fields in in_groups(self._spans.fields, len(Span._fields))][-MOST_SPANS:]
        elapsed_s = hardware_s - to_signed(state.hardware_s)
        lived_s = max(
            float(self.window.keep_s),  # so that a copy from a neighbour can be given its age
            state.lived_s + (max(elapsed_s - 1, 0) if elapsed_s < 2 * SAVE_EVERY_S else 0),
            max((span.last for span in spans), default=0),
            max((shelf.born - 1 for shelf in self.shelves.values()), default=0),
            max((reading.born - 1 for reading in self.readings.values()), default=0),
        )
        if lived_s > _LONGEST_LIFE_S:
            lived_s, spans, self.damaged = float(self.window.keep_s), [], True
        clock = Clock(hardware_s, lived_s, to_signed(state.correction_s))
        clock.spans = spans
        return clock

    def _replay(self) -> bool:
        """True if the flash is as deployment left it."""
        outcomes: dict[RoundName, tuple[int, int]] = {}
        kinds = set[type]()
        for address, raw in self._log.replay():
            try:
                record = RECORDS.unpack(raw)
                kinds.add(type(record))
                if isinstance(record, OutcomeRecord):
                    outcomes[RoundName(record.start_tick, record.nonce)] = record.sealed, address
                else:
                    self._index(address, record)
            except (Malformed, ValueError):
                self.damaged = True
        for name, shelf in self.shelves.items():
            if name in outcomes:
                shelf.sealed, shelf.outcome_address = outcomes[name]
        self.damaged |= self._log.has_new_damage(self.state.known_damage if self.state else -1)
        return kinds == {DeploymentRecord} and not self.damaged

    # Writing. Each may raise OSError, and nothing is durable before `sync`.

    def write(self, record: Record, sync: bool = False) -> None:
        """With `sync`, the record takes effect only once it is durable."""
        self._make_room()
        address = self._append(record)
        if sync:
            self.sync()
        if not isinstance(record, OutcomeRecord):
            self._index(address, record)
        elif shelf := self.shelves.get(RoundName(record.start_tick, record.nonce)):  # unless just evicted
            shelf.sealed, shelf.outcome_address = record.sealed, address

    def save_state(self) -> None:
        """Durably."""
        self._make_room()  # first, since that may lose something
        self.write(self._state_now(), sync=True)

    def _state_now(self) -> StateRecord:
        clock = self.clock
        times = int(clock.lived_s), to_unsigned(int(clock.hardware_s)), to_unsigned(clock.correction_s)
        lost = max(self.lost, self.doubt)
        pledges = lost, self.vouched_boot, self.last_pledge
        return StateRecord(*times, *pledges, self._log.damage_sum, self.frames)

    def save_spans(self) -> None:
        self.write(SpansRecord(tuple(max(field, 0) for span in self.clock.spans for field in span)))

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
            least = self._least_wanted()
            if self.shelves[least].sealed != 0 and self.shelves[least].born >= self._owed_from():
                return False
            self._evict(least)
        try:
            self.write(CodewordRecord(born, name.pack() + row))
        except OSError:
            return False
        return True

    def set_outcome(self, name: RoundName, sealed: int) -> None:
        shelf = self.shelves.get(name)
        if shelf and shelf.sealed is None:
            self.write(OutcomeRecord(*name, sealed))

    def _make_room(self) -> None:
        for _ in range(_BLOCKS):
            if self._log.free_blocks >= _SPARE_BLOCKS:
                break
            self._reclaim()

    def _reclaim(self) -> None:
        block = self._log.oldest_block()
        self.forget_settled()
        self._evict_for(block)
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
        for key in [key for key, address in self.roster_parts.items() if address in block]:
            if part := self.roster_part(*key):
                self.roster_parts[key] = self._append(part)
        if self._spans_address in block:
            self._spans_address = self._append(self._spans)
        # An erase takes the evidence of a loss with it, so the loss must be on flash first.
        if not self.state or self.state.lost < self.lost or self._state_address in block:
            state = self._state_now()
            self._index(self._append(state), state)
        self._log.drop_oldest()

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

    def _owed_from(self) -> int:
        """The moment from which rounds may be of the window.

        A round is surely older if the drone has dated it so. Its age by lived time is not enough, since the
        clock may be fast: as many readings as a window holds at most must also have been taken since.
        """
        clock, keep_s = self.clock, self.window.keep_s
        covered = min(self._a_window_of_readings_ago(), clock.lived_s - keep_s)
        for born in sorted((shelf.born for shelf in self.shelves.values()), reverse=True):
            if born < covered or clock.age_at_last_visit_s(born) > keep_s:
                return born + 1
        return NEVER

    def _a_window_of_readings_ago(self) -> int:
        """By the sealed rounds on flash. A backlog was taken long before its round, as its reach tells."""
        rounds = [
            (shelf.born - shelf.reach_hours * HOUR_S, shelf.sealed.bit_count())
            for shelf in self.shelves.values()
            if shelf.sealed
        ]
        readings = 0
        for taken_since, batches in sorted(rounds, reverse=True):
            readings += (batches - 1) * self.window.batch_readings + 1  # all are full but the last
            if readings >= self.window.readings:
                return taken_since
        return NEVER

    def owed(self) -> list[Shelf]:
        """The rounds that may not be evicted."""
        owed_from = self._owed_from()
        return [shelf for shelf in self.shelves.values() if shelf.born >= owed_from and shelf.sealed != 0]

    def has_index_room(self) -> bool:
        return len(self.owed()) < MOST_SHELVES - _SPARE_SHELVES

    def _least_wanted(self) -> RoundName:
        return min(self.shelves, key=lambda name: (self.shelves[name].sealed != 0, self.shelves[name].born))

    def _evict(self, name: RoundName) -> None:
        shelf = self.shelves.pop(name)
        if any(map(shelf.is_firm, shelf.addresses)):
            self.lost = max(self.lost, shelf.born)

    def _evict_for(self, block: range) -> None:
        """The oldest rounds go, rather than be copied out of this block, if the flash is nearly all firm."""
        owed_from = self._owed_from()
        in_block = [
            shelf.born
            for shelf in self.shelves.values()
            if shelf.born < owed_from and any(address in block for address in shelf.addresses.values())
        ]
        excess_bytes = sum(shelf.firm_bytes for shelf in self.shelves.values())
        excess_bytes -= int(_ROOMY * (CAPACITY_BYTES - self._own_bytes()))
        for name in sorted(self.shelves, key=lambda name: self.shelves[name].born):
            shelf = self.shelves[name]
            if excess_bytes <= 0 or shelf.born > max(in_block, default=-1):
                break
            excess_bytes -= shelf.firm_bytes
            self._evict(name)

    def room_bytes(self) -> int:
        """How much more can be taken on as firm, with nothing of the window evicted."""
        return CAPACITY_BYTES - sum(shelf.firm_bytes for shelf in self.owed()) - self._own_bytes()

    def _own_bytes(self) -> int:
        return len(self.roster_parts) * _ROSTER_PART_FOOTPRINT + len(self.pending) * READING_FOOTPRINT

    def _live_bytes(self) -> int:
        codeword_bytes = sum(len(shelf.addresses) * shelf.footprint for shelf in self.shelves.values())
        return codeword_bytes + len(self.readings) * READING_FOOTPRINT

    # The mote's own readings

    def forget_settled(self) -> None:
        """Those that are older than the window. If they sealed, they are in codewords like any others."""
        for reading in list(self.readings.values()):
            if reading.fate != Fate.PENDING and self.clock.age_s(reading.born) > self.window.keep_s:
                del self.readings[reading.key]
