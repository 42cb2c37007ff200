"""What a mote keeps in its registers and its roster stream. README.md here has the bytes."""

from typing import NamedTuple, Union, get_args

from frostline.formats.frames import RosterPart
from frostline.formats.named import named
from frostline.formats.packing import Codec

LOST_ROSTER = 1 << 16  # as a version: the mote may have held any, so it is above them all
_SIGNED_MAX = (1 << 47) - 1
_SETTING_IN_DOUBT = 1 << 48
SETTING_STEPPED = 1 << 49  # which is too high for a packed integer, so it is saved apart


@named("fields", tuple)
class HintRecord(NamedTuple):
    """The link layer's time and the round's timetable, for after a reboot. Only the newest counts."""

    fields: tuple[int, ...]


@named("mote life fingerprint", bytes)
class OwnerRecord(NamedTuple):
    """Whose flash this is, so that a real device can refuse to run it under another key."""

    mote: int
    life: int  # drawn at the first boot on this flash, and 0 until then. The drone notices when it changes
    fingerprint: bytes  # a MAC under its own key


@named("epoch next_epoch keys", bytes)
class KeyRecord(NamedTuple):
    """The mesh key in use, and then the next if `next_epoch` is the higher. Only the newest counts."""

    epoch: int
    next_epoch: int
    keys: bytes


FlashRecord = Union[RosterPart, HintRecord, OwnerRecord, KeyRecord]
RECORDS: Codec[FlashRecord] = Codec(get_args(FlashRecord))


def to_unsigned(value: int) -> int:
    """Zigzag coding: 0, -1, 1, -2 become 0, 1, 2, 3. A wrong clock can say anything, so it is clamped."""
    value = min(max(value, -_SIGNED_MAX), _SIGNED_MAX)
    return 2 * value if value >= 0 else -2 * value - 1


def pack_setting(correction_s: int, is_in_doubt: bool, has_stepped: bool = False) -> int:
    return to_unsigned(correction_s) + is_in_doubt * _SETTING_IN_DOUBT + has_stepped * SETTING_STEPPED


def parse_setting(setting: int) -> tuple[int, bool, bool]:
    """A clock's correction, whether it is in doubt, and whether it has stepped since it was set."""
    correction_s = to_signed(setting % _SETTING_IN_DOUBT)
    return correction_s, bool(setting & _SETTING_IN_DOUBT), bool(setting & SETTING_STEPPED)


def to_signed(value: int) -> int:
    return -(value + 1) // 2 if value & 1 else value // 2
