"""The testbed's datagrams. The first byte says what follows.

AIR      frames with their senders and the true time of sending: mote to relay, relay to mote
CALL     a client's offer or drone request, and the offset from which it wants the reply
REPLY    one piece of that reply
NOTICE   a reading's final state, repeated until the sensor's client sends it back as a RECEIPT

Any datagram may be lost. A call is repeated until it is answered, so it is numbered, and names the boot
that it is meant for: a mote that has rebooted no longer knows which calls it has served.

Any user of the machine can reach these ports, but none can send from one of them. So each process ignores
what comes from an address that is not of its own pool.
"""

import socket
import struct
from collections.abc import Iterator
from typing import NamedTuple

from frostline.formats.survey import FRAME_BYTES
from frostline.mote.ports import ReadingEvent

Address = tuple[str, int]

LOOPBACK = "127.0.0.1"
DATAGRAM_BYTES = 65_507
CHUNK_BYTES = 60_000
REPEAT_WALL_S = 0.25  # before an unanswered call or notice is sent again
AIR, CALL, REPLY, NOTICE, RECEIPT = (bytes([kind]) for kind in range(5))
OFFER, SERVE, PING = range(3)

_FRAME = struct.Struct("<IdB")
_CALL = struct.Struct("<cQIIB")
_REPLY = struct.Struct("<cQIId?")
_NOTICE = struct.Struct("<Id?")
_FRAMES_MAX = CHUNK_BYTES // (_FRAME.size + FRAME_BYTES)


def pack_frame(sender: int, sent_s: float, frame: bytes) -> bytes:
    return _FRAME.pack(sender, sent_s, len(frame)) + frame


def frames_in(datagram: bytes) -> Iterator[tuple[int, float, bytes]]:
    """The sender, time of sending and bytes of each frame."""
    offset = 1
    while offset < len(datagram):
        sender, sent_s, size = _FRAME.unpack_from(datagram, offset)
        offset += _FRAME.size + size
        yield sender, sent_s, datagram[offset - size : offset]


def send_frames(link: socket.socket, packed: list[bytes], to: Address) -> None:
    """Send packed frames in as few datagrams as will hold them."""
    for start in range(0, len(packed), _FRAMES_MAX):
        link.sendto(AIR + b"".join(packed[start : start + _FRAMES_MAX]), to)


class Call(NamedTuple):
    number: int
    boot: int
    offset: int
    verb: int
    body: bytes

    def pack(self) -> bytes:
        return _CALL.pack(CALL, self.number, self.boot, self.offset, self.verb) + self.body

    @classmethod
    def unpack(cls, datagram: bytes) -> "Call":
        _, number, boot, offset, verb = _CALL.unpack_from(datagram)
        return cls(number, boot, offset, verb, datagram[_CALL.size :])


class Reply(NamedTuple):
    """What a mote made of a call, and when by the true clock."""

    at_s: float
    granted: bool
    body: bytes


class ReplyChunk(NamedTuple):
    number: int
    offset: int
    total_bytes: int
    part: Reply

    def pack(self) -> bytes:
        at_s, granted, body = self.part
        return _REPLY.pack(REPLY, self.number, self.offset, self.total_bytes, at_s, granted) + body

    @classmethod
    def unpack(cls, datagram: bytes) -> "ReplyChunk":
        _, number, offset, total_bytes, at_s, granted = _REPLY.unpack_from(datagram)
        return cls(number, offset, total_bytes, Reply(at_s, granted, datagram[_REPLY.size :]))


def pack_notice(mote: int, at_s: float, notice: ReadingEvent) -> bytes:
    """Without the first byte, so that the same bytes can come back as a receipt."""
    return _NOTICE.pack(mote, at_s, notice.state == "sealed") + notice.reading.encode()


def unpack_notice(packed: bytes) -> tuple[int, float, ReadingEvent]:
    mote, at_s, sealed = _NOTICE.unpack_from(packed)
    return mote, at_s, ReadingEvent(packed[_NOTICE.size :].decode(), "sealed" if sealed else "expired")
