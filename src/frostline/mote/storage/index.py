"""What a mote has on flash, and where: tables in RAM that follow from its log's records alone.

A record is entered in the same way whether it has just been written or is replayed at a boot.
"""

from dataclasses import dataclass, field
from hashlib import blake2s

from frostline.errors import Malformed
from frostline.formats.batch import NAME_BYTES, BatchName
from frostline.formats.frames import BATCHES_MAX, RosterPart, RoundName
from frostline.formats.reading import READING_BYTES
from frostline.formats.records import (
    KEY_BYTES,
    CodewordRecord,
    FinalStateRecord,
    FlashRecord,
    ReadingRecord,
    ReadingState,
    StateRecord,
    SyncRecord,
)
from frostline.mote.storage.log import footprint
from frostline.mote.time.clock import NEVER

READINGS_MAX = 960  # its own; a settled one makes way for a new one
_CODEWORD_HEAD_BYTES = 5  # its record's kind and moment
_OUTCOME_FOOTPRINT = 24


def codeword_footprint(row_bytes: int) -> int:
    return footprint(_CODEWORD_HEAD_BYTES + NAME_BYTES + row_bytes)


@dataclass(slots=True)
class RoundIndex:
    """One round's codewords."""

    created: int
    reach_hours: int
    footprint: int = 0  # of its longest codeword
    addresses: dict[int, int] = field(default_factory=dict)  # by batch number
    held: int = 0  # the same numbers, as a bitmap
    sealed: int | None = None  # unknown until the verdict
    outcome_address: int = -1

    def is_pinned(self, number: int) -> bool:
        return self.sealed is None or bool(self.sealed >> number & 1)

    @property
    def pinned_bytes(self) -> int:
        firm = len(self.addresses) if self.sealed is None else (self.held & self.sealed).bit_count()
        return firm * self.footprint + _OUTCOME_FOOTPRINT


@dataclass(slots=True)
class OwnReading:
    key: bytes
    created: int
    address: int
    state: ReadingState = ReadingState.PENDING
    tried: bool = False  # it has been in a round; a reboot forgets


class LogIndex:
    def __init__(self) -> None:
        self.rounds: dict[RoundName, RoundIndex] = {}
        self.readings: dict[bytes, OwnReading] = {}
        self.pending: dict[bytes, OwnReading] = {}  # those of them whose fate is open
        self.state: StateRecord | None = None
        self.roster_parts: dict[tuple[int, int], int] = {}  # addresses, by version and part
        self.lost_until = NEVER  # the latest moment of which it may lack a codeword that it pledged
        self.found_damage = False  # since the mote last saw to that
        self._sync_intervals = SyncRecord(())
        self._state_address = self._sync_intervals_address = -1

    def _index(self, address: int, record: FlashRecord) -> None:
        match record:
            case CodewordRecord(created, body):
                name = BatchName.unpack(body[:NAME_BYTES])
                if name.number >= BATCHES_MAX:
                    raise Malformed("no round has so many batches")
                round_name = RoundName(name.start_tick, name.nonce)
                if (index := self.rounds.get(round_name)) is None:
                    index = self.rounds[round_name] = RoundIndex(created, name.reach_hours)
                index.created = max(index.created, created)  # a copy's age is only a neighbour's word
                index.addresses[name.number] = address
                index.held |= 1 << name.number
                index.footprint = max(index.footprint, codeword_footprint(len(body) - NAME_BYTES))
            case ReadingRecord(created, state, raw):
                if len(raw) != READING_BYTES:
                    raise Malformed("not a reading")
                key = blake2s(raw, digest_size=KEY_BYTES).digest()
                if key not in self.readings and len(self.readings) >= READINGS_MAX:
                    self._forget_one_finalised()
                reading = self.readings.setdefault(key, OwnReading(key, created, address))
                reading.address = address
                self._set_state(reading, ReadingState(state))
            case FinalStateRecord(state, keys):
                for at in range(0, len(keys), KEY_BYTES):
                    if settled := self.readings.get(keys[at : at + KEY_BYTES]):
                        self._set_state(settled, ReadingState(state))
            case StateRecord():
                self.state, self._state_address = record, address
            case SyncRecord():
                self._sync_intervals, self._sync_intervals_address = record, address
            case RosterPart():
                self.roster_parts[record.version, record.part] = address

    def _forget_one_finalised(self) -> None:
        if settled := next(
            (old for old in self.readings.values() if old.state != ReadingState.PENDING), None
        ):
            del self.readings[settled.key]

    def _set_state(self, reading: OwnReading, state: ReadingState) -> None:
        reading.state = reading.state or state
        if reading.state == ReadingState.PENDING:
            self.pending[reading.key] = reading
        else:
            self.pending.pop(reading.key, None)

    def _lose(self, index: RoundIndex, number: int) -> None:
        del index.addresses[number]
        index.held &= ~(1 << number)
        if index.is_pinned(number):
            self.lost_until = max(self.lost_until, index.created)
            self.found_damage = True
