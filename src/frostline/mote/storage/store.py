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
    FlashRecord,
    OutcomeRecord,
    ReadingRecord,
    ReadingState,
    StateRecord,
    SyncRecord,
    to_signed,
    to_unsigned,
)
from frostline.formats.survey import BLOCK_BYTES, FLASH_BYTES, HOUR_S
from frostline.mote.ports import Flash
from frostline.mote.storage.index import LogIndex, OwnReading, RoundIndex
from frostline.mote.storage.log import BLOCK_ROOM_BYTES, FlashLog, LogFull, footprint
from frostline.mote.time.clock import GAP_S, LAST_S, NEVER, SYNC_INTERVALS_MAX, Clock, SyncInterval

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
ROUNDS_MAX = 320


_SPARE_SHELVES = 8  # a root takes on nothing once its index is this near to full, as others' may be fuller
SAVE_EVERY_S = 6 * 60  # while it matters that a crash should lose little lived time
_LONGEST_LIFE_S = 2 * LAST_S  # a float much larger is too coarse for a timer to move on


def retention_s(window_s: int) -> int:
    """How long a round is safe from eviction: the window touches one more epoch, and a clock may slip."""
    return window_s + HOUR_S + 2 * GAP_S


class Retention(NamedTuple):
    """The window, and what it holds at the survey's rate."""

    retention_s: int
    flash_bytes: int
    readings: int
    batch_readings: int  # in a full batch


def deploy(flash: Flash) -> None:
    """Make blank flash that of a new mote."""
    log = FlashLog(flash)
    log.append(RECORDS.pack(DeploymentRecord()))
    log.sync()


class Store(LogIndex):
    """A mote's flash. It also starts the mote's clock, which goes on from what is there."""

    def __init__(self, flash: Flash, hardware_s: float, window: Retention) -> None:
        super().__init__()
        self.retention = window
        self._flash = flash
        self._log = FlashLog(flash)
        self._block_sums = [0] * _BLOCKS
        self.damaged = False  # at this boot, beyond what earlier ones found
        self.is_first_boot = self._replay()
        state = self.state or StateRecord(0, 0, 0, NEVER, NEVER, 0, 0, ())
        self.clock = self._resume_clock(state, hardware_s)
        self.lost_until = self.clock.timestamp() if self.damaged else state.lost_until
        self.found_damage = self.damaged
        self.suspect_until = NEVER  # saved as lost too, but a verdict may lift it (freshness.py)
        self.cleared_boot = state.cleared_boot  # a doubt that was lifted, and that a newer roster brings back
        self.last_vote, self.frames = state.last_vote, state.frames
        self.has_stale_state = self.damaged and (
            not self.state or self._log.is_damaged_after(self._state_address)
        )
        self.forget_finalised()
        while len(self.rounds) > ROUNDS_MAX:  # the log still holds rounds that had been evicted
            self._evict(self._least_wanted())
        if self.is_first_boot:
            with suppress(OSError):
                self.save_state()  # or a rollback to now would pass for the deployment

    def _resume_clock(self, state: StateRecord, hardware_s: float) -> Clock:
        sync_intervals = [
            SyncInterval(*fields)
            for fields in in_groups(self._sync_intervals.fields, len(SyncInterval._fields))
        ][-SYNC_INTERVALS_MAX:]
        elapsed_s = hardware_s - to_signed(state.hardware_s)
        monotonic_s = max(
            float(self.retention.retention_s),  # so that a copy from a neighbour can be given its age
            state.monotonic_s + (max(elapsed_s - 1, 0) if elapsed_s < 2 * SAVE_EVERY_S else 0),
            max((interval.last for interval in sync_intervals), default=0),
            max((index.created - 1 for index in self.rounds.values()), default=0),
            max((reading.created - 1 for reading in self.readings.values()), default=0),
        )
        if monotonic_s > _LONGEST_LIFE_S:
            monotonic_s, sync_intervals, self.damaged = float(self.retention.retention_s), [], True
        clock = Clock(hardware_s, monotonic_s, to_signed(state.correction_s))
        clock.sync_intervals = sync_intervals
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
        for name, index in self.rounds.items():
            if name in outcomes:
                index.sealed, index.outcome_address = outcomes[name]
        self.damaged |= self._log.has_new_damage(self.state.known_damage if self.state else -1)
        return kinds == {DeploymentRecord} and not self.damaged

    # Writing. Each may raise OSError, and nothing is durable before `sync`.

    def write(self, record: FlashRecord, sync: bool = False) -> None:
        """With `sync`, the record takes effect only once it is durable."""
        self._make_room()
        address = self._append(record)
        if sync:
            self.sync()
        if not isinstance(record, OutcomeRecord):
            self._index(address, record)
        elif index := self.rounds.get(RoundName(record.start_tick, record.nonce)):  # unless just evicted
            index.sealed, index.outcome_address = record.sealed, address

    def save_state(self) -> None:
        """Durably."""
        self._make_room()  # first, since that may lose something
        self.write(self._state_now(), sync=True)

    def _state_now(self) -> StateRecord:
        clock = self.clock
        times = int(clock.monotonic_s), to_unsigned(int(clock.hardware_s)), to_unsigned(clock.correction_s)
        lost = max(self.lost_until, self.suspect_until)
        pledges = lost, self.cleared_boot, self.last_vote
        return StateRecord(*times, *pledges, self._log.damage_sum, self.frames)

    def save_sync_intervals(self) -> None:
        self.write(
            SyncRecord(tuple(max(field, 0) for interval in self.clock.sync_intervals for field in interval))
        )

    def sync(self) -> None:
        self._log.sync()

    def _append(self, record: FlashRecord) -> int:
        try:
            return self._log.append(RECORDS.pack(record))
        except LogFull as error:
            raise OSError("the flash is full") from error

    def add_codeword(self, name: BatchName, created: int, row: bytes) -> bool:
        """False if it could not be written. The caller has seen to it that there is room."""
        if len(self.rounds) >= ROUNDS_MAX and (name.start_tick, name.nonce) not in self.rounds:
            least = self._least_wanted()
            if self.rounds[least].sealed != 0 and self.rounds[least].created >= self._protected_from():
                return False
            self._evict(least)
        try:
            self.write(CodewordRecord(created, name.pack() + row))
        except OSError:
            return False
        return True

    def set_outcome(self, name: RoundName, sealed: int) -> None:
        index = self.rounds.get(name)
        if index and index.sealed is None:
            self.write(OutcomeRecord(*name, sealed))

    def _make_room(self) -> None:
        for _ in range(_BLOCKS):
            if self._log.free_blocks >= _SPARE_BLOCKS:
                break
            self._reclaim()

    def _reclaim(self) -> None:
        block = self._log.oldest_block()
        self.forget_finalised()
        self._evict_for(block)
        roomy = self._live_bytes() < _ROOMY * CAPACITY_BYTES
        for index in self.rounds.values():
            for number, address in list(index.addresses.items()):
                if address in block:
                    if (roomy or index.is_pinned(number)) and (record := self._read(address)):
                        index.addresses[number] = self._append(record)
                    else:
                        self._lose(index, number)
        for name, index in self.rounds.items():
            if index.outcome_address in block and index.sealed is not None:
                index.outcome_address = self._append(OutcomeRecord(*name, index.sealed))
        for reading in [reading for reading in self.readings.values() if reading.address in block]:
            if (roomy or reading.state == ReadingState.PENDING) and (raw := self.raw_of(reading)):
                reading.address = self._append(ReadingRecord(reading.created, reading.state, raw))
            else:
                del self.readings[reading.key]
                self.pending.pop(reading.key, None)
        for key in [key for key, address in self.roster_parts.items() if address in block]:
            if part := self.roster_part(*key):
                self.roster_parts[key] = self._append(part)
        if self._sync_intervals_address in block:
            self._sync_intervals_address = self._append(self._sync_intervals)
        # An erase takes the evidence of a loss with it, so the loss must be on flash first.
        if not self.state or self.state.lost_until < self.lost_until or self._state_address in block:
            state = self._state_now()
            self._index(self._append(state), state)
        self._log.drop_oldest()

    # Reading. Damage is noticed here, and nothing damaged leaves.

    def _read(self, address: int) -> FlashRecord | None:
        raw = self._log.read(address)
        try:
            return RECORDS.unpack(raw or b"")
        except Malformed:
            return None

    def row_of(self, index: RoundIndex, number: int) -> bytes | None:
        record = self._read(index.addresses[number])
        if isinstance(record, CodewordRecord):
            return record.name_and_row[NAME_BYTES:]
        self._lose(index, number)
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

    def codewords(self) -> Iterator[tuple[BatchName, RoundIndex, bytes]]:
        for name, index in self.rounds.items():
            for number in list(index.addresses):
                if row := self.row_of(index, number):
                    yield BatchName(*name, number, index.reach_hours), index, row

    def scrub(self) -> None:
        """Read the codewords of each block that has changed since the last scrub, to find damage early."""
        sums = [crc32(self._flash.read(block * BLOCK_BYTES, BLOCK_BYTES)) for block in range(_BLOCKS)]
        changed = {block for block in range(_BLOCKS) if sums[block] != self._block_sums[block]}
        for index in self.rounds.values():
            for number in [n for n, address in index.addresses.items() if address // BLOCK_BYTES in changed]:
                self.row_of(index, number)
        self._block_sums = sums  # only now, so that a read that fails is made again

    # Room

    def _protected_from(self) -> int:
        """The moment from which rounds may be of the window.

        A round is surely older if the drone has dated it so. Its age by lived time is not enough, since the
        clock may be fast: as many readings as a window holds at most must also have been taken since.
        """
        clock, retention_s = self.clock, self.retention.retention_s
        covered = min(self._a_window_of_readings_ago(), clock.monotonic_s - retention_s)
        for created in sorted((index.created for index in self.rounds.values()), reverse=True):
            if created < covered or clock.age_at_last_visit_s(created) > retention_s:
                return created + 1
        return NEVER

    def _a_window_of_readings_ago(self) -> int:
        """By the sealed rounds on flash. A backlog was taken long before its round, as its reach tells."""
        rounds = [
            (index.created - index.reach_hours * HOUR_S, index.sealed.bit_count())
            for index in self.rounds.values()
            if index.sealed
        ]
        readings = 0
        for taken_since, batches in sorted(rounds, reverse=True):
            readings += (batches - 1) * self.retention.batch_readings + 1  # all are full but the last
            if readings >= self.retention.readings:
                return taken_since
        return NEVER

    def protected(self) -> list[RoundIndex]:
        """The rounds that may not be evicted."""
        protected_from = self._protected_from()
        return [
            index for index in self.rounds.values() if index.created >= protected_from and index.sealed != 0
        ]

    def has_index_room(self) -> bool:
        return len(self.protected()) < ROUNDS_MAX - _SPARE_SHELVES

    def _least_wanted(self) -> RoundName:
        return min(self.rounds, key=lambda name: (self.rounds[name].sealed != 0, self.rounds[name].created))

    def _evict(self, name: RoundName) -> None:
        index = self.rounds.pop(name)
        if any(map(index.is_pinned, index.addresses)):
            self.lost_until = max(self.lost_until, index.created)

    def _evict_for(self, block: range) -> None:
        """The oldest rounds go, rather than be copied out of this block, if the flash is nearly all firm."""
        protected_from = self._protected_from()
        in_block = [
            index.created
            for index in self.rounds.values()
            if index.created < protected_from
            and any(address in block for address in index.addresses.values())
        ]
        excess_bytes = sum(index.pinned_bytes for index in self.rounds.values())
        excess_bytes -= int(_ROOMY * (CAPACITY_BYTES - self._own_bytes()))
        for name in sorted(self.rounds, key=lambda name: self.rounds[name].created):
            index = self.rounds[name]
            if excess_bytes <= 0 or index.created > max(in_block, default=-1):
                break
            excess_bytes -= index.pinned_bytes
            self._evict(name)

    def room_bytes(self) -> int:
        """How much more can be taken on as firm, with nothing of the window evicted."""
        return CAPACITY_BYTES - sum(index.pinned_bytes for index in self.protected()) - self._own_bytes()

    def _own_bytes(self) -> int:
        return len(self.roster_parts) * _ROSTER_PART_FOOTPRINT + len(self.pending) * READING_FOOTPRINT

    def _live_bytes(self) -> int:
        codeword_bytes = sum(len(index.addresses) * index.footprint for index in self.rounds.values())
        return codeword_bytes + len(self.readings) * READING_FOOTPRINT

    # The mote's own readings

    def forget_finalised(self) -> None:
        """Those that are older than the window. If they sealed, they are in codewords like any others."""
        for reading in list(self.readings.values()):
            if (
                reading.state != ReadingState.PENDING
                and self.clock.age_s(reading.created) > self.retention.retention_s
            ):
                del self.readings[reading.key]
