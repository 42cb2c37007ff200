"""The index of the log: tables in RAM of what a mote has on flash, and where.

They follow from the log's records alone. A record is entered in the same way whether it has just been written
or is replayed at a boot.
"""

from dataclasses import dataclass, field
from hashlib import blake2s

from frostline.errors import Malformed
from frostline.formats.batch import NAME_BYTES, BatchName
from frostline.formats.frames import BATCHES_MAX, RosterPart, RoundName
from frostline.formats.reading import READING_BYTES
from frostline.formats.records import (
    KEY_BYTES,
    RECORDS,
    CodewordRecord,
    DeploymentRecord,
    FinalStateRecord,
    FlashRecord,
    HintRecord,
    OutcomeRecord,
    ReadingRecord,
    ReadingState,
    StateRecord,
    SyncRecord,
)
from frostline.mote.storage.log import FlashLog, footprint
from frostline.mote.time.clock import Timestamp

READINGS_MAX = 960  # its own; a finalised one makes way for a new one
_CODEWORD_HEAD_BYTES = 5  # its record's kind and timestamp
_OUTCOME_FOOTPRINT = 24


def codeword_footprint(row_bytes: int) -> int:
    return footprint(_CODEWORD_HEAD_BYTES + NAME_BYTES + row_bytes)


@dataclass(slots=True)
class RoundIndex:
    """Where one round's codewords are on flash, and which of its batches sealed."""

    created: Timestamp
    max_age_hours: int
    footprint: int = 0  # of its longest codeword
    addresses: dict[int, int] = field(default_factory=dict)  # by batch number
    held: int = 0  # the same numbers, as a bitmap
    sealed: int | None = None  # a bitmap too, which is unknown until the decision
    outcome_address: int = -1

    def is_pinned(self, number: int) -> bool:
        """A codeword is pinned unless its batch is known not to have sealed."""
        return self.sealed is None or bool(self.sealed >> number & 1)

    @property
    def pinned_bytes(self) -> int:
        pinned = len(self.addresses) if self.sealed is None else (self.held & self.sealed).bit_count()
        return pinned * self.footprint + _OUTCOME_FOOTPRINT


@dataclass(slots=True)
class OwnReading:
    """Where one of the mote's own readings is on flash, and what has become of it."""

    key: bytes
    created: Timestamp
    address: int
    state: ReadingState = ReadingState.PENDING
    was_sent: bool = False  # in some round; a reboot forgets this


class LogIndex:
    """The tables, which are built by replaying the log."""

    def __init__(self, log: FlashLog) -> None:
        self.rounds: dict[RoundName, RoundIndex] = {}
        self.readings: dict[bytes, OwnReading] = {}
        self.pending: dict[bytes, OwnReading] = {}  # those of the readings that are still pending
        self.state: StateRecord | None = None
        self.hint: HintRecord | None = None  # compaction drops it, since it is of use only for some hours
        self.roster_parts: dict[tuple[int, int], int] = {}  # addresses, by version and part
        self.is_damaged = False  # at this boot, beyond what earlier ones found
        self._state_address = -1
        self._sync_record = SyncRecord(())
        self._sync_address = -1
        self.is_first_boot = self._replay(log)

    def _replay(self, log: FlashLog) -> bool:
        """Return whether the flash is as deployment left it."""
        outcomes = []
        kinds = set[type]()
        for address, raw in log.replay():
            try:
                record = RECORDS.unpack(raw)
                kinds.add(type(record))
                if isinstance(record, OutcomeRecord):
                    outcomes.append((address, record))
                else:
                    self._enter(address, record)
            except (Malformed, ValueError):
                self.is_damaged = True
        for address, outcome in outcomes:  # last, as their codewords may have been copied to the head since
            self._enter(address, outcome)
        self.is_damaged |= log.has_new_damage(self.state.known_damage if self.state else -1)
        return kinds == {DeploymentRecord} and not self.is_damaged

    def _enter(self, address: int, record: FlashRecord) -> None:
        match record:
            case CodewordRecord():
                self._enter_codeword(address, record)
            case OutcomeRecord():
                if index := self.rounds.get(RoundName(record.start_tick, record.nonce)):  # unless evicted
                    index.sealed = record.sealed
                    index.outcome_address = address
            case ReadingRecord():
                self._enter_reading(address, record)
            case FinalStateRecord(state, keys):
                for at in range(0, len(keys), KEY_BYTES):
                    if reading := self.readings.get(keys[at : at + KEY_BYTES]):
                        self._set_state(reading, ReadingState(state))
            case StateRecord():
                self.state = record
                self._state_address = address
            case SyncRecord():
                self._sync_record = record
                self._sync_address = address
            case HintRecord():
                self.hint = record
            case RosterPart():
                self.roster_parts[record.version, record.part] = address

    def _enter_codeword(self, address: int, record: CodewordRecord) -> None:
        name = BatchName.unpack(record.name_and_row[:NAME_BYTES])
        if name.number >= BATCHES_MAX:
            raise Malformed("no round has so many batches")
        round_name = RoundName(name.start_tick, name.nonce)
        if (index := self.rounds.get(round_name)) is None:
            index = self.rounds[round_name] = RoundIndex(record.created, name.max_age_hours)
        index.created = max(index.created, record.created)  # a copy's age is only a neighbour's word
        index.addresses[name.number] = address
        index.held |= 1 << name.number
        index.footprint = max(index.footprint, codeword_footprint(len(record.name_and_row) - NAME_BYTES))

    def _enter_reading(self, address: int, record: ReadingRecord) -> None:
        if len(record.raw) != READING_BYTES:
            raise Malformed("not a reading")
        key = blake2s(record.raw, digest_size=KEY_BYTES).digest()
        if key not in self.readings and len(self.readings) >= READINGS_MAX:
            self._forget_one_finalised()
        reading = self.readings.setdefault(key, OwnReading(key, record.created, address))
        reading.address = address
        self._set_state(reading, ReadingState(record.state))

    def _forget_one_finalised(self) -> None:
        if old := next((old for old in self.readings.values() if old.state != ReadingState.PENDING), None):
            del self.readings[old.key]

    def _set_state(self, reading: OwnReading, state: ReadingState) -> None:
        """A final state never changes."""
        if reading.state == ReadingState.PENDING:
            reading.state = state
        if reading.state == ReadingState.PENDING:
            self.pending[reading.key] = reading
        else:
            self.pending.pop(reading.key, None)
