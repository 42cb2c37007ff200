"""The frames of the TSCH link layer (journal/tsch.md).

The first byte of each is 0b0100TTPA, as that of no message is. T is the type, P the pending bit, and A says
that the sender is active. Then come:

    data      a sequence number (1), the receiver (2), and a message's frame or nothing
    beacon    the receiver (2), the slot's number (5), the link's PRR in percent (1), a MAC (4)
    ack       a count (1), the link's PRR in percent (1), the time correction in ticks (1), a MAC (4)

Both MACs bind the slot's number, so a replay cannot move a clock that is in step. A message's frame that
leaves no room for the data header goes *bare*.
"""

from typing import Final, NamedTuple

from frostline.formats.frames import MAC_BYTES
from frostline.formats.survey import FRAME_BYTES, mac

BROADCAST: Final = 0xFFFF  # as a receiver
HEADER_BYTES: Final = 4
ACK_BYTES: Final = 4 + MAC_BYTES

_BEACON_BYTES: Final = 9 + MAC_BYTES
_DATA: Final = 0x40
_BEACON: Final = 0x44
_ACK: Final = 0x48
_TYPE_MASK: Final = 0xFC
_PENDING: Final = 2
_ACTIVE: Final = 1


def short_address(mote: int) -> int:
    return mote % BROADCAST


def goes_bare(frame: bytes) -> bool:
    return len(frame) > FRAME_BYTES - HEADER_BYTES


class Data(NamedTuple):
    """A message for one neighbour. An empty one opens a burst of bare frames."""

    is_active: bool
    is_pending: bool
    sequence: int
    receiver: int
    inner: bytes

    def pack(self) -> bytes:
        first = _DATA | _PENDING * self.is_pending | _ACTIVE * self.is_active
        return bytes((first, self.sequence)) + self.receiver.to_bytes(2) + self.inner


class Beacon(NamedTuple):
    """A TSCH enhanced beacon if it is broadcast, and otherwise a keep-alive for one neighbour."""

    is_active: bool
    receiver: int
    slot: int
    prr_percent: int  # of the link from the receiver

    def pack(self, mesh_key: bytes, sender: int) -> bytes:
        body = bytes((_BEACON | _ACTIVE * self.is_active,)) + self.receiver.to_bytes(2)
        return _signed(mesh_key, sender, 0, body + self.slot.to_bytes(5) + bytes((self.prr_percent,)))


class LinkAck(NamedTuple):
    """A TSCH enhanced acknowledgement, which also reports the link's quality and the sender's
    timing error.
    """

    is_active: bool
    is_pending: bool
    number: int  # of the acks sent to that neighbour, whose gaps measure the link
    prr_percent: int
    late_ticks: int  # by how much the frame was late

    def pack(self, mesh_key: bytes, sender: int, slot: int) -> bytes:
        body = bytes(
            (_ACK | _PENDING * self.is_pending | _ACTIVE * self.is_active, self.number, self.prr_percent)
        )
        return _signed(mesh_key, sender, slot, body + self.late_ticks.to_bytes(1, signed=True))


def open_data(frame: bytes) -> Data | None:
    if len(frame) < HEADER_BYTES or frame[0] & _TYPE_MASK != _DATA:
        return None
    is_active, is_pending = frame[0] & _ACTIVE != 0, frame[0] & _PENDING != 0
    return Data(is_active, is_pending, frame[1], int.from_bytes(frame[2:4]), frame[HEADER_BYTES:])


def open_beacon(mesh_key: bytes, sender: int, frame: bytes) -> Beacon | None:
    if len(frame) != _BEACON_BYTES or frame[0] & _TYPE_MASK != _BEACON:
        return None
    if _signed(mesh_key, sender, 0, frame[:-MAC_BYTES]) != frame:
        return None
    return Beacon(frame[0] & _ACTIVE != 0, int.from_bytes(frame[1:3]), int.from_bytes(frame[3:8]), frame[8])


def open_ack(mesh_key: bytes, sender: int, slot: int, frame: bytes) -> LinkAck | None:
    if len(frame) != ACK_BYTES or frame[0] & _TYPE_MASK != _ACK:
        return None
    if _signed(mesh_key, sender, slot, frame[:-MAC_BYTES]) != frame:
        return None
    is_active, is_pending = frame[0] & _ACTIVE != 0, frame[0] & _PENDING != 0
    return LinkAck(is_active, is_pending, frame[1], frame[2], int.from_bytes(frame[3:4], signed=True))


def _signed(mesh_key: bytes, sender: int, slot: int, body: bytes) -> bytes:
    return body + mac(mesh_key, b"tsch", sender.to_bytes(3) + slot.to_bytes(5) + body, MAC_BYTES)
