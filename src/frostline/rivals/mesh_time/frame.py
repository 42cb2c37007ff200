"""The sync beacon, which is the one frame that `csl-mesh` adds."""

from typing import Final, NamedTuple

from frostline.formats.frames import MAC_BYTES
from frostline.formats.survey import mac

_KIND: Final = 0x70  # after those of formats/csl.py
_BODY_BYTES: Final = 12
FREE_WRAP: Final = 1 << 24
_TRIM_UNIT: Final = 1e-8
TRIM_MAX: Final = 300e-6  # that fits two bytes


class Sync(NamedTuple):
    """A sync beacon. `time` is mesh time at its first byte, and `free` is the sender's unsteered clock."""

    is_settled: bool
    time: int
    free: int
    trim: float


def pack_sync(key: bytes, sender: int, sync: Sync) -> bytes:
    body = bytes((_KIND | sync.is_settled,)) + sync.time.to_bytes(6, signed=True)
    body += (sync.free % FREE_WRAP).to_bytes(3) + round(sync.trim / _TRIM_UNIT).to_bytes(2, signed=True)
    return _signed(key, sender, body)


def open_sync(key: bytes, sender: int, frame: bytes) -> Sync | None:
    body = frame[:_BODY_BYTES]
    if _signed(key, sender, body) != frame:
        return None
    time, trim = int.from_bytes(body[1:7], signed=True), int.from_bytes(body[10:], signed=True)
    return Sync(body[0] & 1 != 0, time, int.from_bytes(body[7:10]), trim * _TRIM_UNIT)


def _signed(key: bytes, sender: int, body: bytes) -> bytes:
    return body + mac(key, b"sync", sender.to_bytes(3) + body, MAC_BYTES)
