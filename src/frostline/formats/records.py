"""What a mote writes to its log. docs/formats.md has the bytes; a `born` is a moment of
mote/time/clock.py."""

from enum import IntEnum
from typing import NamedTuple, get_args

from frostline.formats.frames import RosterPart
from frostline.formats.packing import Codec

KEY_BYTES = 6  # enough of a reading's digest to tell it from its mote's others
_MOST_SIGNED = 1 << 47


class Fate(IntEnum):
    PENDING = 0
    SEALED = 1
    EXPIRED = 2


class CodewordRecord(NamedTuple):
    born: int
    name_and_row: bytes


class OutcomeRecord(NamedTuple):
    """Which batches of a round sealed."""

    start_tick: int
    nonce: int
    sealed: int


class ReadingRecord(NamedTuple):
    born: int
    fate: int
    raw: bytes


class FateRecord(NamedTuple):
    """These readings, named by their keys, are no longer pending."""

    fate: int
    keys: bytes


class StateRecord(NamedTuple):
    """What a mote must remember of itself. Only the newest counts."""

    lived_s: int
    hardware_s: int  # signed, as by `to_unsigned`
    correction_s: int  # likewise
    lost: int
    vouched_boot: int
    last_pledge: int
    known_damage: int  # the log's `damage_sum`, of which `lost` takes account
    frames: tuple[int, ...]  # mote/link/budget.py


class SpansRecord(NamedTuple):
    """The `Span`s of mote/time/clock.py, flattened. Only the newest counts."""

    fields: tuple[int, ...]


class DeploymentRecord(NamedTuple):
    """All that is on a new mote's flash, so that blank flash always means a wipe."""

    unused: int = 0


Record = (
    CodewordRecord
    | OutcomeRecord
    | ReadingRecord
    | FateRecord
    | StateRecord
    | RosterPart
    | SpansRecord
    | DeploymentRecord
)
RECORDS: Codec[Record] = Codec(get_args(Record))


def to_unsigned(value: int) -> int:
    """Zigzag coding: 0, -1, 1, -2 become 0, 1, 2, 3. A wrong clock can say anything, so it is clamped."""
    value = min(max(value, -_MOST_SIGNED), _MOST_SIGNED)
    return 2 * value if value >= 0 else -2 * value - 1


def to_signed(value: int) -> int:
    return -(value + 1) // 2 if value & 1 else value // 2
