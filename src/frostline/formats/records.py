"""What a mote writes to its log. docs/formats.md has the bytes, and mote/time/clock.py the timestamps."""

from enum import IntEnum
from typing import NamedTuple, get_args

from frostline.errors import Malformed
from frostline.formats.frames import RosterPart
from frostline.formats.packing import Codec

KEY_BYTES = 6  # enough of a reading's digest to tell it from its mote's others
LOST_ROSTER = 1 << 16  # as a version: the mote may have held any, so it is above them all
_SIGNED_MAX = (1 << 47) - 1
_SETTING_IN_DOUBT = 1 << 48


class ReadingState(IntEnum):
    """What has become of a reading. Only a pending one can change."""

    PENDING = 0
    SEALED = 1
    EXPIRED = 2
    REFUSED = 3  # its write failed, but may have landed


class CodewordRecord(NamedTuple):
    """One codeword, after the name of its batch."""

    created: int
    name_and_row: bytes


class CopyRecord(NamedTuple):
    """The same for a copy of a neighbour's codeword, which no vote stands for."""

    created: int
    name_and_row: bytes


class OutcomeRecord(NamedTuple):
    """Which batches of a round sealed, and where that round stands among the others."""

    start_tick: int
    nonce: int
    sealed: int
    place: tuple[int, ...] = ()  # its `serial` and then, if the mote voted in it, the `tally`

    @property
    def serial(self) -> int:
        return self.place[0] if self.place else 0

    @property
    def tally(self) -> int | None:
        """The readings that the mote's rounds had counted by then (mote/storage/retention.py)."""
        return self.place[1] if len(self.place) > 1 else None


class ReadingRecord(NamedTuple):
    """One of the mote's own readings."""

    created: int
    state: int
    raw: bytes


class FinalStateRecord(NamedTuple):
    """These readings, named by their keys, are no longer pending."""

    state: int
    keys: bytes


class StateRecord(NamedTuple):
    """What a mote must remember of itself. Only the newest counts."""

    monotonic_s: int
    hardware_s: int  # signed, as by `to_unsigned`
    setting: int  # of the clock, as by `pack_setting`
    lost_until: int
    cleared_boot: int
    last_vote: int
    known_damage: int  # the log's `damage_sum`, of which `lost_until` takes account
    roster_version: int  # that it holds, or `LOST_ROSTER`
    frames: tuple[int, ...]  # mote/link/budget.py


class FormerStateRecord(NamedTuple):
    """A `StateRecord` of format 2, which is only ever read."""

    fields: tuple[int, ...]

    def updated(self) -> StateRecord:
        at = StateRecord._fields.index("roster_version")
        if len(self.fields) < at:
            raise Malformed("a state that ends early")
        return StateRecord._make((*self.fields[:at], 0, self.fields[at:]))


class SyncRecord(NamedTuple):
    """The clock's `Visit`s, flattened. Only the newest counts."""

    fields: tuple[int, ...]


class DeploymentRecord(NamedTuple):
    """All that is on a new mote's flash, so that blank flash always means a wipe."""

    unused: int = 0


class HintRecord(NamedTuple):
    """A `Hint` (hint.py), flattened, or nothing to withdraw one. Only the newest counts."""

    fields: tuple[int, ...]


class OwnerRecord(NamedTuple):
    """Whose flash this is, so that a real device can refuse to run it under another key."""

    mote: int
    life: int  # drawn at the first boot on this flash, and 0 until then. The drone notices when it changes
    fingerprint: bytes  # a MAC under its own key


class KeyRecord(NamedTuple):
    """The mesh key in use, and then the next if `next_epoch` is the higher. Only the newest counts."""

    epoch: int
    next_epoch: int
    doubted_until: int  # rounds up to this timestamp may have come under a key that had been given up
    keys: bytes


class SetBackRecord(NamedTuple):
    """Formats up to 6 noted a set-back of the clock with this. It is passed over."""

    timestamp: int
    seconds: int


class IdsRecord(NamedTuple):
    """The drone has said that the survey has so many ids. Only the newest counts."""

    ids: int


class RefusalsRecord(NamedTuple):
    """When the mote has refused readings (refusals.py). Only the newest counts."""

    spells: bytes


FlashRecord = (
    CodewordRecord
    | OutcomeRecord
    | ReadingRecord
    | FinalStateRecord
    | FormerStateRecord
    | RosterPart
    | SyncRecord
    | DeploymentRecord
    | HintRecord
    | OwnerRecord
    | KeyRecord
    | SetBackRecord
    | CopyRecord
    | StateRecord
    | IdsRecord
    | RefusalsRecord
)
RECORDS: Codec[FlashRecord] = Codec(get_args(FlashRecord))


def to_unsigned(value: int) -> int:
    """Zigzag coding: 0, -1, 1, -2 become 0, 1, 2, 3. A wrong clock can say anything, so it is clamped."""
    value = min(max(value, -_SIGNED_MAX), _SIGNED_MAX)
    return 2 * value if value >= 0 else -2 * value - 1


def pack_setting(correction_s: int, is_in_doubt: bool) -> int:
    return to_unsigned(correction_s) + is_in_doubt * _SETTING_IN_DOUBT


def parse_setting(setting: int) -> tuple[int, bool]:
    return to_signed(setting % _SETTING_IN_DOUBT), setting >= _SETTING_IN_DOUBT


def to_signed(value: int) -> int:
    return -(value + 1) // 2 if value & 1 else value // 2
