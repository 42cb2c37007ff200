"""The index of the log: tables in RAM of what a mote has on flash, and where.

They follow from the log's records alone. A record is entered in the same way whether it has just been written
or is replayed at a boot.
"""

from contextlib import suppress
from dataclasses import dataclass
from hashlib import blake2s

from frostline.errors import Malformed
from frostline.formats.batch import NAME_BYTES
from frostline.formats.frames import SERIAL_MAX, RosterPart, RoundName
from frostline.formats.reading import READING_BYTES
from frostline.formats.records import (
    KEY_BYTES,
    RECORDS,
    CodewordRecord,
    CopyRecord,
    DeploymentRecord,
    FinalStateRecord,
    FlashRecord,
    FormerStateRecord,
    HintRecord,
    IdsRecord,
    KeyRecord,
    OutcomeRecord,
    OwnerRecord,
    ReadingRecord,
    ReadingState,
    RefusalsRecord,
    StateRecord,
    SyncRecord,
)
from frostline.formats.refusals import parse_spells
from frostline.formats.survey import BLOCK_BYTES
from frostline.mote.storage.log import BLOCKS, FlashLog, footprint
from frostline.mote.storage.overflow import NO_ROUND, Overflow
from frostline.mote.storage.round_index import CODEWORD_HEAD_BYTES, RoundIndex, round_of
from frostline.mote.time.clock import NEVER, Timestamp

# A small survey's log holds thousands of evicted rounds. A boot has no open codewords, and so room for some.
EXTRA_ROUNDS_AT_BOOT = 320
PENDING_MAX = 960
READINGS_MAX = PENDING_MAX + 1  # its own. So a boot still finds the one that has just expired, and tells it
_TIMESTAMP_LEAD_S = 3  # at most, of a timestamp on the whole seconds of monotonic time


def key_of(raw: bytes) -> bytes:
    return blake2s(raw, digest_size=KEY_BYTES).digest()


def codeword_footprint(row_bytes: int) -> int:
    return footprint(CODEWORD_HEAD_BYTES + NAME_BYTES + row_bytes)


@dataclass(slots=True)
class OwnReading:
    """Where one of the mote's own readings is on flash, and what has become of it."""

    key: bytes
    created: Timestamp
    address: int
    state: ReadingState = ReadingState.PENDING
    was_sent: bool = False  # in some round; a reboot forgets this
    was_spread: bool = False  # by one that had room for it and could not seal; likewise
    has_missed: bool = False  # that one was smaller than the round that had made it due; likewise
    has_passed: bool = False  # in a round that sealed, though the flash has yet to take that; likewise


class LogIndex:
    """The tables, which are built by replaying the log."""

    def __init__(self, log: FlashLog, rounds_max: int, wanted_s: int, overflow: Overflow) -> None:
        self._rounds_max = rounds_max
        self._wanted_s = wanted_s
        self.rounds: dict[RoundName, RoundIndex] = {}
        self.overflow = overflow
        self.readings: dict[bytes, OwnReading] = {}
        self.pending: dict[bytes, OwnReading] = {}  # those of the readings that are still pending
        self.state: StateRecord | None = None
        self.hint: HintRecord | None = None  # compaction drops it, since it is of use only for some hours
        self.roster_parts: dict[tuple[int, int], int] = {}  # addresses, by version and part
        self.owner: OwnerRecord | None = None  # only a real device has one
        self.ids = 0  # as in its `IdsRecord`
        self.refusals: list[tuple[int, int, int]] = []  # mote/refusals.py
        self.is_damaged = False  # at this boot, beyond what earlier ones found
        self.lost_until = NEVER  # repair/freshness.py
        self.serial = 0  # the highest of any round
        self.tally = 0  # retention.py
        self._uncounted_after = NEVER  # a reading with a later timestamp was accepted after the last vote
        self._newest_replayed = NEVER  # of any round on flash, evicted or not
        self._last_evicted = NO_ROUND  # the newest since the boot that a seal may rest on, and its name
        self._owner_address = -1
        self._ids_address = -1
        self._refusals_address = -1
        self._state_address = -1
        self._spare_state_address = -1  # of the newest that is in an earlier block
        self._gaps_before_state = 0
        self._has_gap_at_start = False
        self._has_former_state = False  # the last is of format 2
        self._has_known_damage = False  # in any state on flash
        self._unharmed_since_s = -1  # all states since then know of the same damage; -1 is the deployment
        self._sync_record = SyncRecord(())
        self._sync_address = -1
        self.keys = KeyRecord(0, 0, NEVER, b"")
        self._keys_address = -1
        self.is_first_boot = self._replay(log)

    def _replay(self, log: FlashLog) -> bool:
        """Return whether the flash is as deployment left it."""
        kinds = set[type]()
        for address, raw in log.replay():
            self._has_gap_at_start |= not kinds and log.gaps_passed > 0
            try:
                record = RECORDS.unpack(raw)
                if isinstance(record, FormerStateRecord | StateRecord):
                    self._has_former_state = isinstance(record, FormerStateRecord)
                if isinstance(record, FormerStateRecord):
                    record = record.updated()
                kinds.add(type(record))
                if isinstance(record, StateRecord):
                    self._gaps_before_state = log.gaps_passed
                    self._has_known_damage |= record.known_damage != 0
                    last = self.state
                    if last.known_damage != record.known_damage if last else DeploymentRecord not in kinds:
                        self._unharmed_since_s = record.monotonic_s
                if not isinstance(record, OutcomeRecord):
                    self._enter(address, record)
            except (Malformed, ValueError):
                self.is_damaged = True
            if len(self.rounds) >= self._rounds_max + EXTRA_ROUNDS_AT_BOOT:
                self._settle_rounds(log)
        self._settle_rounds(log)
        self.is_damaged |= log.has_new_damage(self.state.known_damage if self.state else -1)
        return kinds - {OwnerRecord} == {DeploymentRecord} and not self.is_damaged

    def _may_lack_last_state(self, log: FlashLog) -> bool:
        """A newest block that went back to before it dropped the oldest shows only as the loss of that.

        Blocks are dropped only from a log that is nearly full.
        """
        may_have_dropped = self.is_damaged and self._has_gap_at_start and 2 * log.free_blocks < BLOCKS
        return not self.state or log.gaps_passed > self._gaps_before_state or may_have_dropped

    def accepted_since_vote(self) -> int:
        """For a boot: so many of its readings, at least, have yet to be counted (retention.py)."""
        return sum(reading.created > self._uncounted_after for reading in self.readings.values())

    def _settle_rounds(self, log: FlashLog) -> None:
        """Enter the outcomes of the rounds so far, and take out those that there is no room for.

        Outcomes take a pass of their own, since compaction may have copied a round to after its outcome.
        """
        for address, raw in log.records():
            if RECORDS.is_kind(raw, OutcomeRecord):
                with suppress(Malformed):  # the replay counts it as damage
                    self._enter(address, RECORDS.unpack(raw))
        self._newest_replayed = max(
            [self._newest_replayed, *(index.created for index in self.rounds.values())]
        )
        for name in sorted(self.rounds, key=self._worth)[: -self._rounds_max]:
            self._take_out(name)

    def _worth(self, name: RoundName) -> tuple[bool, bool, Timestamp]:
        """At a boot, spare rounds are taken out first, then copies, and then the oldest."""
        index = self.rounds[name]
        is_spare = self._is_spare(index, self._newest_replayed)
        return not is_spare, not is_spare and not index.is_copy, index.created

    def _is_spare(self, index: RoundIndex, now: float) -> bool:
        """Nothing of it sealed, or it seems long past. The first may still hold pending readings."""
        return index.sealed == 0 or now - index.created >= self._wanted_s

    def _take_out(self, name: RoundName) -> None:
        """Of the index. It goes to the overflow, if a seal may count on it."""
        if self.rounds[name].is_counted_on:
            self.overflow.add(name, self.rounds[name])
        del self.rounds[name]

    def _evict(self, name: RoundName) -> None:
        index = self.rounds.pop(name)
        if index.is_counted_on:
            self._note_evicted((index.created, name))

    def _note_evicted(self, evicted: tuple[Timestamp, RoundName]) -> None:
        self.lost_until = max(self.lost_until, evicted[0])
        self._last_evicted = max(self._last_evicted, evicted)

    def _enter(self, address: int, record: FlashRecord) -> None:
        match record:
            case CodewordRecord() | CopyRecord():
                self._enter_codeword(address, record)
            case OutcomeRecord():
                self.serial = min(max(self.serial, record.serial), SERIAL_MAX)
                self.tally = max(self.tally, record.tally or 0)
                if index := self.rounds.get(round_of(record)):  # unless evicted
                    index.enter(address, record)
            case ReadingRecord():
                self._enter_reading(address, record)
            case FinalStateRecord(state, keys):
                for at in range(0, len(keys), KEY_BYTES):
                    if reading := self.readings.get(keys[at : at + KEY_BYTES]):
                        self._set_state(reading, ReadingState(state))
            case StateRecord():
                if address // BLOCK_BYTES != self._state_address // BLOCK_BYTES:
                    self._spare_state_address = self._state_address
                if not self.state or self.state.last_vote != record.last_vote:
                    self._uncounted_after = record.monotonic_s + _TIMESTAMP_LEAD_S
                self.state = record
                self._state_address = address
            case SyncRecord():
                self._sync_record = record
                self._sync_address = address
            case HintRecord():
                self.hint = record
            case OwnerRecord():
                self.owner = record
                self._owner_address = address
            case IdsRecord():
                self.ids = record.ids
                self._ids_address = address
            case RefusalsRecord():
                self.refusals = parse_spells(record.spells)
                self._refusals_address = address
            case KeyRecord():
                self.keys = record
                self._keys_address = address
            case RosterPart(version=0):  # every roster before it was discarded
                self.roster_parts.clear()
            case RosterPart():
                self.roster_parts[record.version, record.part] = address

    def _enter_codeword(self, address: int, record: CodewordRecord | CopyRecord) -> None:
        name = round_of(record)
        if (index := self.rounds.get(name)) is None:
            index = self.rounds[name] = self.overflow.pop(name) or RoundIndex(NEVER, 0)
        index.enter(address, record)

    def _enter_reading(self, address: int, record: ReadingRecord) -> None:
        if len(record.raw) != READING_BYTES:
            raise Malformed("not a reading")
        key = key_of(record.raw)
        if key not in self.readings and len(self.readings) >= READINGS_MAX:
            self._forget_one_finalised()
        reading = self.readings.setdefault(key, OwnReading(key, record.created, address))
        reading.address = address
        self._set_state(reading, ReadingState(record.state))

    def _forget_one_finalised(self) -> None:
        """The oldest. A sealed one goes before any that has expired, since it is in codewords too."""
        finalised = (one for one in self.readings.values() if one.state != ReadingState.PENDING)
        if old := min(finalised, key=lambda one: (one.state, one.created), default=None):
            del self.readings[old.key]

    def _set_state(self, reading: OwnReading, state: ReadingState) -> None:
        """A second final state is written only if the first failed to sync, and so was never told."""
        if state != ReadingState.PENDING:
            reading.state = state
        if reading.state == ReadingState.PENDING:
            self.pending[reading.key] = reading
        else:
            self.pending.pop(reading.key, None)
        if reading.state == ReadingState.REFUSED:
            del self.readings[reading.key]
