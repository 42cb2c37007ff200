"""What the index of the log knows of one round."""

from dataclasses import dataclass, field

from frostline.errors import Malformed
from frostline.formats.batch import NAME_BYTES, BatchName
from frostline.formats.frames import BATCHES_MAX, RoundName
from frostline.formats.records import CodewordRecord, CopyRecord, OutcomeRecord
from frostline.mote.storage.log import footprint
from frostline.mote.time.clock import Timestamp

CODEWORD_HEAD_BYTES = 5  # its record's kind and timestamp
OUTCOME_FOOTPRINT = 30

RoundRecord = CodewordRecord | CopyRecord | OutcomeRecord


def _batch_of(record: CodewordRecord | CopyRecord) -> BatchName:
    name = BatchName.unpack(record.name_and_row[:NAME_BYTES])
    if name.number >= BATCHES_MAX:
        raise Malformed("no round has so many batches")
    return name


def round_of(record: RoundRecord) -> RoundName:
    if isinstance(record, OutcomeRecord):
        return RoundName(record.start_tick, record.nonce)
    name = _batch_of(record)
    return RoundName(name.start_tick, name.nonce)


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
    is_copy: bool = True  # all that the mote has of it came from neighbours

    def enter(self, address: int, record: RoundRecord) -> None:
        if isinstance(record, OutcomeRecord):
            self.sealed = record.sealed
            self.outcome_address = address
            return
        name = _batch_of(record)
        if not self.footprint:
            self.max_age_hours = name.max_age_hours
        self.created = max(self.created, record.created)
        self.is_copy &= isinstance(record, CopyRecord)
        self.addresses[name.number] = address
        self.held |= 1 << name.number
        self.footprint = max(self.footprint, footprint(CODEWORD_HEAD_BYTES + len(record.name_and_row)))

    def is_pinned(self, number: int) -> bool:
        """A codeword is pinned unless its batch is known not to have sealed."""
        return self.sealed is None or bool(self.sealed >> number & 1)

    @property
    def is_counted_on(self) -> bool:
        """Whether a seal may rest on it."""
        return not self.is_copy and any(map(self.is_pinned, self.addresses))

    @property
    def pinned_bytes(self) -> int:
        pinned = len(self.addresses) if self.sealed is None else (self.held & self.sealed).bit_count()
        return pinned * self.footprint + OUTCOME_FOOTPRINT

    def pinned_records(self) -> list[int]:
        """The addresses of its pinned codewords, and of its outcome."""
        codewords = [address for number, address in self.addresses.items() if self.is_pinned(number)]
        return codewords if self.outcome_address < 0 else [*codewords, self.outcome_address]
