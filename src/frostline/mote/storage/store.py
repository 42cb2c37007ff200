"""A log-structured store of all that a mote keeps on flash.

The log is a ring. When its oldest block must be erased, compaction writes whatever in it is still wanted
again at the head. Pending readings, the roster, the mote's state and *pinned* codewords are always copied.
Codewords known not to have sealed, and finalised readings, are copied only while there is room. Pinned
codewords go only when their whole round is evicted (retention.py), and the state on flash says how far
eviction has gone before the erase is made. Copies from neighbours take their place in that order by their
rounds' serials, and give way to the mote's own codewords whatever their age.
"""

from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from heapq import merge
from itertools import takewhile
from typing import NamedTuple
from zlib import crc32

from frostline.errors import Malformed
from frostline.formats.batch import NAME_BYTES, BatchName
from frostline.formats.frames import ACCEPTED_MAX, SERIAL_MAX, RosterPart, RoundName, in_groups
from frostline.formats.records import (
    LOST_ROSTER,
    RECORDS,
    CodewordRecord,
    CopyRecord,
    DeploymentRecord,
    FlashRecord,
    IdsRecord,
    OutcomeRecord,
    ReadingRecord,
    ReadingState,
    RefusalsRecord,
    StateRecord,
    SyncRecord,
    to_signed,
    to_unsigned,
)
from frostline.formats.refusals import pack_spells
from frostline.formats.survey import BLOCK_BYTES
from frostline.mote.events import DamageFound, Telemetry
from frostline.mote.ports import Flash
from frostline.mote.storage.flash import MonitoredFlash, retried, succeeds
from frostline.mote.storage.index import LogIndex, OwnReading, key_of
from frostline.mote.storage.log import BLOCKS, FlashLog, LogFull
from frostline.mote.storage.overflow import Overflow
from frostline.mote.storage.retention import (
    CAPACITY_BYTES,
    READING_FOOTPRINT,
    ROSTER_PART_FOOTPRINT,
    ROUNDS_MAX,
    SPARE_BLOCKS,
    Retention,
    SinceVisit,
)
from frostline.mote.storage.round_index import RoundIndex
from frostline.mote.time.clock import LAST_S, NEVER, VISITS_MAX, Clock, Timestamp, Visit

SHORT_OUTAGE_S = 12 * 60  # a boot so soon after the last save counts the time between
_SLACK_BELOW = 0.8  # of the capacity
_CROWDED_ABOVE = 0.95  # beyond which compaction would copy nearly all that it erases
_UNPROVEN_SHARE_MAX = 0.25  # so that word has time to cross the mesh before the room is gone
_MONOTONIC_S_MAX = 2 * LAST_S  # a float much larger is too coarse for a timer to move on
_NO_STATE = StateRecord(0, 0, 0, NEVER, NEVER, 0, 0, 0, ())


def deploy(flash: Flash) -> None:
    """Make blank flash that of a new mote."""
    log = FlashLog(flash)
    log.append(RECORDS.pack(DeploymentRecord()))
    log.sync()


def _lasting(state: StateRecord) -> tuple[int, bool]:
    """The clock's correction, and whether the mote is disowned."""
    return state.setting, state.lost_until == _MONOTONIC_S_MAX


class Unanswered(NamedTuple):
    """The rounds that have had the mote's readings since it last heard a decision."""

    rounds: int = 0
    first: Timestamp = NEVER
    last: Timestamp = NEVER

    def including(self, assigned: Timestamp) -> "Unanswered":
        return Unanswered(self.rounds + 1, min(self.first or assigned, assigned), max(self.last, assigned))


class Store(LogIndex):
    """A mote's flash, and its clock, which resumes from what is there.

    `save_state` writes the clock, `lost_until`, `suspect_until`, `cleared_boot` and `last_vote`, which
    repair/freshness.py explains, `roster_version` (roster.py), and `frames`, which is the transmit budget's.
    """

    def __init__(self, flash: Flash, hardware_s: float, retention: Retention, telemetry: Telemetry) -> None:
        self.retention = retention
        self._telemetry = telemetry
        self._flash = MonitoredFlash(flash, telemetry)
        self.is_failing = False  # when it was last put to the test
        self.has_untold = True  # fates, which its host has yet to take. A boot tells them all again
        self._failures_tested = 0
        self._log = FlashLog(self._flash)
        super().__init__(self._log, ROUNDS_MAX, retention.wanted_s, Overflow(self._read_overflow))
        self._block_sums = self._log.replayed_sums  # the boot has served as a scrub
        self._unread_blocks = 0  # a bitmap of those that the chip would not give at the last scrub
        state = self.state or _NO_STATE
        self.clock = self._resume_clock(state, hardware_s)
        self.booted_s = self.clock.monotonic_s
        self.remembers_since_s = self.booted_s  # every round that it has been in
        self.is_on_another_board = False  # than its id's, as its host has been told
        self.named_in: int | None = None  # the last live round that named it as a twin, unsurely
        is_in_doubt = self._may_lack_last_state(self._log) and not self.is_first_boot
        is_in_doubt |= self._has_former_state and self._may_have_lost_data(state)
        self.clock.is_in_doubt |= is_in_doubt
        self.roster_version = LOST_ROSTER if is_in_doubt else state.roster_version
        self.lost_until = max(
            self.lost_until, state.lost_until, self.clock.timestamp() if self.is_damaged else NEVER
        )
        self.suspect_until = NEVER  # it is saved as lost, but a decision may clear it
        self.cleared_boot = state.cleared_boot  # a newer roster makes that boot suspect again
        self.last_vote = state.last_vote
        self.frames = state.frames
        self.doubted_until = self.keys.doubted_until  # no neighbour is offered the rounds up to then
        self.found_damage = self.is_damaged  # since the mote last began a repair
        may_have_newer_state = not self.state or self._log.is_damaged_after(self._state_address)
        self.has_stale_state = self.is_damaged and may_have_newer_state
        self._outnumbered = NEVER  # the newest round that is (retention.py)
        self._since_visit = SinceVisit()
        self._outdated = NEVER  # the newest round that is, on a neighbour's word
        self._outdated_until_a_visit = NEVER  # likewise by the last flight's clock, which may prove wrong
        resumed_s = self.booted_s - state.monotonic_s
        self.down_s = hardware_s - to_signed(state.hardware_s) - resumed_s  # which ages leave out
        self._finish_boot()

    def _may_have_lost_data(self, former: StateRecord) -> bool:
        """A state of format 2 names no roster, and does not say whether a loss was more than a boot.

        It was not, if the log reaches back to before the last visit, and has had no new damage since.
        A boot on blank flash saved no loss at all, and left no visit. So with a visit and no sign of damage,
        a loss from before the window is taken for the eviction that it looks like.
        """
        is_before_window = former.lost_until <= former.monotonic_s - self.retention.period_s
        if self.clock.visits and is_before_window and not self._has_known_damage:
            return self.is_damaged
        has_undated_loss = not self.clock.visits or self.clock.latest_s(former.lost_until) == LAST_S
        return self.is_damaged or (has_undated_loss and self._unharmed_since_s >= self._visited)

    def _resume_clock(self, state: StateRecord, hardware_s: float) -> Clock:
        groups = in_groups(self._sync_record.fields, len(Visit._fields))
        visits = [Visit(*fields) for fields in groups][-VISITS_MAX:]
        elapsed_s = hardware_s - to_signed(state.hardware_s)
        start_s = float(self.retention.period_s)  # so that a copy from a neighbour can be given its age
        monotonic_s = max(
            start_s,
            state.monotonic_s + (max(elapsed_s - 1, 0) if elapsed_s < SHORT_OUTAGE_S else 0),
            max((visit.timestamp for visit in visits), default=0),
            self._newest_replayed - 1,
            max((reading.created - 1 for reading in self.readings.values()), default=0),
        )
        if monotonic_s > _MONOTONIC_S_MAX:
            self.is_damaged = True
            return Clock(hardware_s, start_s, state.setting)
        clock = Clock(hardware_s, monotonic_s, state.setting, visits)
        if self.state and elapsed_s <= -1:
            clock.set_back_s = -elapsed_s
        return clock

    def _finish_boot(self) -> None:
        if self.is_damaged:
            self._telemetry.report(DamageFound(is_at_boot=True))
        for _, tally in self._tallies_after(self._visited):
            self._since_visit = self._since_visit.after_round(self._visited, tally)
        self._find_outnumbered()
        self.evict_overflow()
        if self.is_first_boot:
            with suppress(OSError):
                self.save_state()  # or a rollback to now would pass for the deployment

    # A chip that fails

    @property
    def failures(self) -> int:
        return self._flash.failures

    def works(self) -> bool:
        """Whether the flash can be written and read. It is put to the test only after a failure."""
        if self.is_failing:
            self.is_failing = not succeeds(self._write_and_read, tries=1)
        elif self.failures > self._failures_tested:
            self.is_failing = not succeeds(self._write_and_read)
        self._failures_tested = self.failures
        return not self.is_failing

    def _write_and_read(self) -> None:
        self.save_state()
        if self._read(self._state_address) != self.state:
            raise OSError("the flash does not keep what is written")

    # Writing. Each may raise OSError, and nothing is durable before `sync`.

    def write(self, record: FlashRecord, sync: bool = False) -> None:
        """With `sync`, the record takes effect only once it is durable."""
        self._make_room()
        address = self._append(record)
        if sync:
            self.sync()
        self._enter(address, record)

    def save_state(self) -> None:
        """The state is durable when this returns."""
        self._make_room()  # first, since that may lose something
        self.write(self._state_now(), sync=True)

    @property
    def saved_setting(self) -> int | None:
        return self.state.setting if self.state else None

    def save_setting(self) -> None:
        """As `save_state`, and leave what only a wipe may undo in two blocks, so that it outlasts either."""
        self.save_state()
        spare = self._read(self._spare_state_address) if self._spare_state_address >= 0 else _NO_STATE
        if not isinstance(spare, StateRecord) or _lasting(spare) != _lasting(self._state_now()):
            self._log.close_block()
            self.save_state()

    def _state_now(self) -> StateRecord:
        return StateRecord(
            monotonic_s=int(self.clock.monotonic_s),
            hardware_s=to_unsigned(int(self.clock.hardware_s)),
            setting=self.clock.setting,
            lost_until=max(self.lost_until, self.suspect_until),
            cleared_boot=self.cleared_boot,
            last_vote=self.last_vote,
            known_damage=self._log.damage_sum,
            roster_version=self.roster_version,
            frames=self.frames,
        )

    def save_visits(self) -> None:
        record = SyncRecord(tuple([field for visit in self.clock.visits for field in visit]))
        if record != self._sync_record:
            self._outdated_until_a_visit = NEVER
            self.write(record)

    def save_refusals(self) -> None:
        self.write(RefusalsRecord(pack_spells(self.refusals)), sync=True)

    def disown(self, for_good: bool = True) -> None:
        """Seals may have counted another device under this id, so this flash vouches for nothing so far.

        If that is sure, it never will, until it is erased. Its life ends, by which the drone names the mote.
        """
        self.lost_until = max(self.lost_until, _MONOTONIC_S_MAX if for_good else self.clock.timestamp())
        self.save_setting()
        if self.owner and self.owner.life:
            self.write(self.owner._replace(life=0), sync=True)

    @property
    def is_disowned(self) -> bool:
        return self.is_on_another_board or self.lost_until == _MONOTONIC_S_MAX

    def sync(self) -> None:
        self._log.sync()

    def _append(self, record: FlashRecord) -> int:
        try:
            address = self._log.append(RECORDS.pack(record))
        except LogFull as error:
            self._flash.note_failure("append")
            raise OSError("the flash is full") from error
        # Or a block that was blank at the last scrub, and was then written and lost, would seem unchanged.
        self._block_sums[address // BLOCK_BYTES] = 0
        return address

    def add_codeword(self, name: BatchName, created: Timestamp, row: bytes) -> bool:
        """Return whether it was written. The caller has seen to it that there is room."""
        return self._add(name, CodewordRecord(created, name.pack() + row))

    def add_copy(self, name: BatchName, created: Timestamp, row: bytes) -> bool:
        """As `add_codeword`, with the timestamp of `place_for_copy`. It moves no round that is held."""
        index = self.rounds.get(RoundName(name.start_tick, name.nonce))
        return self._add(name, CopyRecord(index.created if index else created, name.pack() + row))

    def _add(self, name: BatchName, record: CodewordRecord | CopyRecord) -> bool:
        is_new = (name.start_tick, name.nonce) not in self.rounds
        try:
            if is_new and len(self.rounds) >= ROUNDS_MAX and not self._make_way_for(record):
                return False
            self.write(record)
        except OSError:
            return False
        return True

    def set_outcome(self, name: RoundName, sealed: int, serial: int = 0, accepted: int | None = None) -> None:
        """`accepted` is what that round adds to the tally, and None unless the mote has just voted in it."""
        serial = min(serial, SERIAL_MAX)
        place = (serial,) if accepted is None else (serial, self.tally + min(accepted, ACCEPTED_MAX))
        record = OutcomeRecord(*name, sealed, place)
        index = self.rounds.get(name)
        if index.sealed is None if index else accepted:
            self.write(record)
        elif not index:
            self._enter(-1, record)  # the next outcome takes the serial to flash
        if accepted is not None:
            self._since_visit = self._since_visit.after_round(self._visited, self.tally)
        if accepted:
            self._find_outnumbered()

    # Compaction

    def _make_room(self) -> None:
        for _ in range(BLOCKS):
            if self._log.free_blocks >= SPARE_BLOCKS:
                self._log.close_former_block()
                break
            self._compact(self._log.oldest_block())

    def _compact(self, block: range) -> None:
        self.evict_overflow()
        self._evict_for(block)
        self._evict_for_unsealed(block)
        self._evict_copies()
        has_slack = self._has_slack()
        self.overflow.move_out_of(block, self._append)
        self._move_rounds(block, has_slack)
        self._move_readings(block, self.has_untold or self._live_bytes() <= _CROWDED_ABOVE * CAPACITY_BYTES)
        for key in [key for key, address in self.roster_parts.items() if address in block]:
            if part := self.roster_part(*key):
                self.roster_parts[key] = self._append(part)
        if self._sync_address in block:
            self._sync_address = self._append(self._sync_record)
        if self.owner and self._owner_address in block:
            self._owner_address = self._append(self.owner)
        if self._ids_address in block:
            self._ids_address = self._append(IdsRecord(self.ids))
        if self._refusals_address in block:
            self._refusals_address = self._append(RefusalsRecord(pack_spells(self.refusals)))
        if self._keys_address in block:
            self._append(self.keys)  # twice, as it was written
            self._keys_address = self._append(self.keys)
        # An erase takes the evidence of a loss with it, so the loss must be on flash first.
        if not self.state or self.state.lost_until < self.lost_until or self._state_address in block:
            self._append_state()
        damage_sum = self._log.damage_sum
        self._log.drop_oldest()
        if self._log.damage_sum != damage_sum:
            self._append_state()
            self.sync()

    def _append_state(self) -> None:
        state = self._state_now()
        self._enter(self._append(state), state)

    def _move_rounds(self, block: range, has_slack: bool) -> None:
        is_crowded = self._is_crowded()
        for index in self.rounds.values():
            keeps_all = has_slack or (not is_crowded and self._may_hold_pending(index))
            for number, address in list(index.addresses.items()):
                if address in block:
                    is_wanted = keeps_all or index.is_pinned(number)
                    if is_wanted and (record := self._read(address, index.created)):
                        index.addresses[number] = self._append(record)
                    else:
                        self._lose(index, number)
        for name, index in self.rounds.items():
            if index.outcome_address in block and index.sealed is not None:
                index.outcome_address = self._append(
                    self._outcome(index) or OutcomeRecord(*name, index.sealed)
                )

    def _move_readings(self, block: range, keeps_all: bool) -> None:
        for reading in [reading for reading in self.readings.values() if reading.address in block]:
            if (keeps_all or reading.state == ReadingState.PENDING) and (raw := self.raw_of(reading)):
                reading.address = self._append(ReadingRecord(reading.created, reading.state, raw))
            else:
                del self.readings[reading.key]
                self.pending.pop(reading.key, None)

    # Reading. Damage is noticed here, and nothing damaged leaves.

    def _read(self, address: int, created: Timestamp = NEVER) -> FlashRecord | None:
        """A corrected record is probably right, so it is given. But its round, `created` then, is as lost."""
        corrections = self._log.corrections
        raw = self._log.read(address)
        if self._log.corrections > corrections and created > self.lost_until:
            self.lost_until = created
            self.found_damage = True
        try:
            return RECORDS.unpack(raw or b"")
        except Malformed:
            self._telemetry.report(DamageFound(is_at_boot=False))
            return None

    def _read_overflow(self, address: int) -> FlashRecord | None:
        if (record := retried(partial(self._read, address, self.overflow.newest))) is None:
            self.lost_until = max(self.lost_until, self.overflow.newest)
            self.found_damage = True
        return record

    def all_rounds(self) -> Iterator[tuple[RoundName, RoundIndex]]:
        """With those of the overflow, in the order of their names."""
        indexed = [(name, self.rounds[name]) for name in sorted(self.rounds)]
        yield from merge(self.overflow.rounds(self._unread_blocks), indexed, key=lambda pair: pair[0])

    def find(self, name: RoundName) -> RoundIndex | None:
        """In the index or the overflow."""
        return self.rounds.get(name) or self.overflow.get(name, self._unread_blocks)

    def may_have_in_overflow(self, name: RoundName) -> bool:
        try:
            return self.overflow.get(name) is not None
        except OSError:
            return True

    def row_of(self, index: RoundIndex, number: int) -> bytes | None:
        record = self._read(index.addresses[number], index.created)
        if isinstance(record, CodewordRecord | CopyRecord):
            return record.name_and_row[NAME_BYTES:]
        self._lose(index, number)
        return None

    def read_back(self, name: RoundName) -> int:
        """The batches of that round whose codewords are sound, and can be read, as a bitmap."""
        if (index := self.rounds.get(name)) is None:
            return 0
        read = [number for number in list(index.addresses) if succeeds(partial(self.row_of, index, number))]
        return index.held & sum(1 << number for number in read)

    def _lose(self, index: RoundIndex, number: int) -> None:
        del index.addresses[number]
        index.held &= ~(1 << number)
        if index.is_pinned(number):
            self.lost_until = max(self.lost_until, index.created)
            self.found_damage = True

    def _outcome(self, index: RoundIndex) -> OutcomeRecord | None:
        """A round's place stays on flash, for want of RAM. If it cannot be read, the round has none."""
        with suppress(OSError):
            if index.sealed is not None and isinstance(
                record := self._read(index.outcome_address, index.created), OutcomeRecord
            ):
                return record
        return None

    def raw_of(self, reading: OwnReading) -> bytes | None:
        """A round may still have one that has expired and been forgotten, whose address is then stale."""
        record = self._read(reading.address) if reading.key in self.readings else None
        return record.raw if isinstance(record, ReadingRecord) and key_of(record.raw) == reading.key else None

    def readable(self, reading: OwnReading) -> bytes | None:
        """As `raw_of`, for work that must go on without a reading that the chip will not give."""
        try:
            return self.raw_of(reading)
        except OSError:
            return None

    def roster_part(self, version: int, number: int) -> RosterPart | None:
        address = self.roster_parts.get((version, number))
        if address is not None and isinstance(record := self._read(address), RosterPart):
            return record
        self.roster_parts.pop((version, number), None)
        return None

    def scrub(self) -> None:
        """Read the codewords of each block that has changed since the last scrub, to find damage early."""
        sums = [0] * BLOCKS

        def read(block: int) -> None:
            sums[block] = crc32(self._flash.read(block * BLOCK_BYTES, BLOCK_BYTES))

        unread = [block for block in range(BLOCKS) if not succeeds(partial(read, block))]
        self._unread_blocks = sum(1 << block for block in unread)
        changed = {block for block in range(BLOCKS) if sums[block] != self._block_sums[block]} - {*unread}
        for index in self.rounds.values():
            for number in [n for n, address in index.addresses.items() if address // BLOCK_BYTES in changed]:
                retried(partial(self.row_of, index, number))
        self.overflow.scrub(changed)
        self._block_sums[:] = sums  # only now, so that a read that fails is made again

    def is_unread(self, address: int) -> bool:
        """Whether the last scrub could not read its block. That is not lost, since the next one may."""
        return bool(self._unread_blocks >> address // BLOCK_BYTES & 1)

    def unread_until(self) -> Timestamp:
        """As `lost_until`, for the pinned codewords that are unread."""
        lacking = [
            index.created
            for index in (self.rounds.values() if self._unread_blocks else ())
            if any(self.is_unread(at) and index.is_pinned(number) for number, at in index.addresses.items())
        ]
        if self._unread_blocks and self.overflow.is_in(self._unread_blocks):
            lacking.append(self.overflow.newest)
        return max(lacking, default=NEVER)

    # The order of rounds

    def _sealed_serials(self) -> Iterator[tuple[int, RoundIndex]]:
        for index in self.rounds.values():
            if index.sealed and (outcome := self._outcome(index)):
                yield outcome.serial, index

    def serial_of(self, index: RoundIndex) -> int:
        """If the mote has missed that round's decision, this is the least that it can be."""
        if outcome := self._outcome(index):
            return outcome.serial
        earlier = [
            serial + 1
            for serial, other in self._sealed_serials()
            if other.created < index.created and not other.is_copy  # which may be placed too early
        ]
        return min(max(earlier, default=0), SERIAL_MAX)

    def before_joining(self, nonce: int) -> Timestamp:
        """All up to this came before the mote joined that round. NEVER if it does not hold the round."""
        own = [(index.created, name.nonce) for name, index in self.rounds.items() if not index.is_copy]
        assigned = min((created for created, other in own if other == nonce), default=NEVER)
        return max((created - 1 for created, _ in own if created < assigned), default=NEVER)

    def place_for_copy(self, serial: int, age_s: float) -> Timestamp | None:
        """The timestamp for a neighbour's round, or None if it came before one that has left the window.

        The neighbour's word for its age leaves out any time for which that was down. So it only places the
        round between those that the serials show to be earlier and later.
        """
        protected_from = self._protected_from()
        earliest, latest = NEVER + 1, self.clock.timestamp()
        for other_serial, other in self._sealed_serials():
            apart = 0 if other.is_copy else 1  # or a run of copies would creep past the mote's own rounds
            if other_serial < serial:
                earliest = max(earliest, other.created + apart)
            elif other.is_copy or other.created >= protected_from:
                latest = min(latest, other.created - apart)
            else:
                return None
        return max(min(max(self.clock.timestamp(age_s), earliest), latest), NEVER + 1)

    # The tally

    @property
    def _visited(self) -> Timestamp:
        return self.clock.visits[-1].timestamp if self.clock.visits else NEVER

    def _tally_of(self, index: RoundIndex) -> int | None:
        outcome = None if index.is_copy else self._outcome(index)
        return outcome.tally if outcome else None

    def _tallies_after(self, timestamp: Timestamp) -> Iterator[tuple[Timestamp, int]]:
        """Of the rounds in the index, oldest first."""
        later = [index for index in self.rounds.values() if index.created > timestamp]
        for index in sorted(later, key=lambda index: index.created):
            if (tally := self._tally_of(index)) is not None:
                yield index.created, tally

    def unanswered(self) -> Unanswered:
        """For a boot. An outcome that has no tally came from a neighbour, and sealed no reading here."""
        found = Unanswered()
        for index in sorted(self.rounds.values(), key=lambda index: -index.created):
            if not index.is_copy:
                if index.sealed == 0 or self._tally_of(index) is not None:
                    break
                found = found.including(index.created)
        return found

    def stalled_rounds(self) -> list[Timestamp]:
        """For a boot: those that could not seal, since the last that could. The newest is first."""
        decided = [index for index in self.rounds.values() if not index.is_copy and index.sealed is not None]
        decided.sort(key=lambda index: -index.created)
        stalled = takewhile(lambda index: index.sealed == 0 and self._tally_of(index) is None, decided)
        return [index.created for index in stalled]

    def note_uncounted(self, readings: int) -> None:
        """A round that could not seal found so many since the mote's last vote. The next counts them anew."""
        self._find_outnumbered(min(readings, ACCEPTED_MAX))

    def _find_outnumbered(self, uncounted: int = 0) -> None:
        most = self.tally + uncounted - self.retention.readings
        with suppress(OSError):
            for _, index in self.overflow.rounds() if most >= 0 else ():
                if (tally := self._tally_of(index)) is not None and tally <= most:
                    self._outnumbered = max(self._outnumbered, index.created)
        for created, tally in self._tallies_after(self._outnumbered):
            if tally > most:
                return
            self._outnumbered = created

    # Eviction

    def _protected_from(self) -> Timestamp:
        return max(self._protected_by_own_evidence(), self._outdated + 1, self._outdated_until_a_visit + 1)

    def _protected_by_own_evidence(self) -> Timestamp:
        return self.retention.protected_from(self.clock, self._outnumbered, self._readings_since_visit)

    @property
    def _readings_since_visit(self) -> int:
        return self._since_visit.readings(self._visited, self.tally)

    def outdated_s(self) -> int:
        """The true time before which the mote's own evidence shows all to have left the window."""
        return int(self.retention.outdated_s(self.clock, self._readings_since_visit))

    def last_outdated(self) -> RoundName | None:
        """The newest of its own rounds that is known to have left the window, also on a neighbour's word."""
        until = max(self._protected_by_own_evidence(), self._outdated + 1)
        old = [(i.created, name) for name, i in self.rounds.items() if i.created < until and i.is_counted_on]
        if NEVER < self._last_evicted[0] < until:  # in a long window or a full flash, none stays for long
            old.append(self._last_evicted)
        return max(old)[1] if old else None

    def note_outdated(self, name: RoundName) -> None:
        """Another mote's tally or visits have shown that. This mote may have been down, or off the route.

        The hardware clock must agree, so that no neighbour's clock alone costs this mote a round.
        """
        try:
            index = self.find(name)
        except OSError:
            return
        if self.state and index and not index.is_copy:
            down_s = self.down_s if index.created <= self.booted_s else 0
            by_clock = int(self.clock.monotonic_s + down_s - self.retention.period_s)
            self._outdated = max(self._outdated, min(index.created, by_clock))

    def needs_word_of_outdated(self) -> bool:
        """Whether rounds that only its own clock calls old take much of the room that is left."""
        old = [
            index for index in self.protected() if self.clock.age_s(index.created) > self.retention.wanted_s
        ]
        old_bytes = sum(index.pinned_bytes for index in old) + self.overflow.pinned_bytes
        return old_bytes > max(_UNPROVEN_SHARE_MAX * self.room_bytes(), 0)

    def note_outdated_s(self, true_s: int) -> None:
        """The same by the drone's time, which needs no round in common. The wall clock must agree."""
        agreed_s = min(true_s, self.clock.wall_s - self.retention.period_s)
        self._outdated_until_a_visit = max(self._outdated_until_a_visit, self.clock.last_before(agreed_s))

    def expiries(self) -> Iterator[tuple[float, int]]:
        """For each round of the window, copies too: how much longer it should be so, and its bytes.

        This only plans, so the clock will do. If it is wrong, readings wait.
        """
        for index in self._of_the_window():
            yield max(self.retention.period_s - self.clock.age_s(index.created), 0), index.pinned_bytes

    def protected(self) -> list[RoundIndex]:
        """The rounds that may not be evicted."""
        return [index for index in self._of_the_window() if not index.is_copy]

    def _of_the_window(self) -> list[RoundIndex]:
        since = self._protected_from()
        return [index for index in self.rounds.values() if index.created >= since and index.sealed != 0]

    def _evict_copies(self) -> None:
        """Oldest first. The rounds of one outage may all share a timestamp."""

        def place(name: RoundName) -> tuple[Timestamp, int, RoundName]:
            outcome = self._outcome(self.rounds[name])
            return self.rounds[name].created, outcome.serial if outcome else 0, name

        if self.room_for_copies_bytes() < 0:
            for name in sorted([name for name, index in self.rounds.items() if index.is_copy], key=place):
                self._evict(name)
                if self.room_for_copies_bytes() >= 0:
                    break

    def _make_way_for(self, record: CodewordRecord | CopyRecord) -> bool:
        """Make room in the index for this record's round, unless it is a copy that is worth no other."""
        self.evict_overflow()
        spare = [name for name, index in self.rounds.items() if self._is_spare(index, self.clock.monotonic_s)]
        name = min(spare or self.rounds, key=lambda name: self.rounds[name].created)
        index = self.rounds[name]
        if index.sealed == 0 or index.created < self._protected_from():
            self._evict(name)
        elif isinstance(record, CopyRecord) and record.created <= index.created:
            return False
        else:
            self._take_out(name)
        return True

    def evict_overflow(self) -> None:
        """It is only for rounds that are protected."""
        with suppress(OSError):
            self._note_evicted(self.overflow.evict_before(self._protected_from()))

    def room_bytes(self) -> int:
        """How much more can be pinned, with no protected round evicted."""
        return self._room_beside(self.protected())

    def room_for_copies_bytes(self) -> int:
        """The same, if the copies of the window stay too."""
        return self._room_beside(self._of_the_window())

    def has_room_to_spread_again(self) -> bool:
        """Whether the window's unsealed rounds would all stay, if each were stored once more."""
        unsealed = filter(self._may_hold_pending, self.rounds.values())
        unsealed_bytes = sum(len(index.addresses) * index.footprint for index in unsealed)
        return self.room_bytes() - 2 * unsealed_bytes > (1 - _CROWDED_ABOVE) * CAPACITY_BYTES

    def _room_beside(self, rounds: list[RoundIndex]) -> int:
        pinned_bytes = sum(index.pinned_bytes for index in rounds) + self.overflow.pinned_bytes
        return CAPACITY_BYTES - pinned_bytes - self._own_bytes()

    @property
    def blocks_written(self) -> int:
        return self._log.blocks_opened

    def _evict_for(self, block: range) -> None:
        """The oldest rounds go, rather than be copied out of this block, if nearly all flash is pinned.

        One that has only just left the window stays until it is crowded, or its mote would be `behind`.
        """
        protected_from = self._protected_from()
        in_block = [
            index.created
            for index in self.rounds.values()
            if index.created < protected_from and any(at in block for at in index.addresses.values())
        ]
        pinned_bytes = sum(index.pinned_bytes for index in self.rounds.values())
        for name in sorted(self.rounds, key=lambda name: self.rounds[name].created):
            index = self.rounds[name]
            is_wanted = self.clock.age_s(index.created) < self.retention.wanted_s
            most = (_CROWDED_ABOVE if is_wanted else _SLACK_BELOW) * (CAPACITY_BYTES - self._own_bytes())
            if pinned_bytes <= most or index.created > max(in_block, default=-1):
                break
            pinned_bytes -= index.pinned_bytes
            self._evict(name)

    def _evict_for_unsealed(self, block: range) -> None:
        """Rounds that have left the window make way for this block's unsealed ones, and its own readings.

        Those that are long past leave slack. The others go only if the unsealed ones would be dropped.
        """
        young = filter(self._may_hold_pending, self.rounds.values())
        has_own = any(reading.address in block for reading in self.readings.values())
        if has_own or any(at in block for index in young for at in index.addresses.values()):
            protected_from = self._protected_from()
            for name in sorted(self.rounds, key=lambda name: self.rounds[name].created):
                created = self.rounds[name].created
                is_wanted = self.clock.age_s(created) <= self.retention.wanted_s
                if created >= protected_from or self._has_slack() or (is_wanted and not self._is_crowded()):
                    break
                self._evict(name)

    def _may_hold_pending(self, index: RoundIndex) -> bool:
        return index.sealed == 0 and self.clock.age_s(index.created) < self.retention.period_s

    def _has_slack(self) -> bool:
        return self._live_bytes() < _SLACK_BELOW * CAPACITY_BYTES

    def _is_crowded(self) -> bool:
        finalised_bytes = (len(self.readings) - len(self.pending)) * READING_FOOTPRINT  # which go first
        return self._live_bytes() - finalised_bytes > _CROWDED_ABOVE * CAPACITY_BYTES

    def _own_bytes(self) -> int:
        return len(self.roster_parts) * ROSTER_PART_FOOTPRINT + len(self.pending) * READING_FOOTPRINT

    def _live_bytes(self) -> int:
        codeword_bytes = sum(len(index.addresses) * index.footprint for index in self.rounds.values())
        return codeword_bytes + self.overflow.pinned_bytes + len(self.readings) * READING_FOOTPRINT
