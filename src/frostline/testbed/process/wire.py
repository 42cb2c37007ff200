"""The datagrams between the testbed's processes. The first byte says what follows:

- AIR: radio frames, with their senders and the true time of sending. They go from a mote to the process that
  simulates the channel, and from there to other motes.
- CALL: a sensor's reading, or a frame from the drone. Where motes run in lock step, it is any call into a
  mote.
- REPLY: the answer to a call. The longest burst of frames for the drone fits one datagram.
- NOTICE: a reading's final state, repeated until the sensor's client sends it back as a RECEIPT.

Any datagram may be lost. A call is repeated until it is answered, so it is numbered. It also names the boot
that it is meant for, since a mote that has rebooted no longer knows which calls it has served.

Any user of the machine can reach these ports, but none can send from one of them. So each process ignores
what comes from an address that is not of its own run.
"""

import socket
import struct
from collections.abc import Iterator
from typing import NamedTuple, TypeVar

import msgspec

from frostline.formats.survey import FRAME_BYTES
from frostline.mote.ports import ReadingEvent

Address = tuple[str, int]

LOOPBACK = "127.0.0.1"
DATAGRAM_BYTES = 65_507
REPEAT_WALL_S = 0.25  # before an unanswered call or notice is sent again
AIR, CALL, REPLY, NOTICE, RECEIPT = (bytes([kind]) for kind in range(5))
OFFER, SERVE, PING, BOOT, TIMER, RADIO, WRITE_OUT, URGENT_OFFER = range(8)

_FRAME = struct.Struct("<IdB")
_FRAMES_MAX = (DATAGRAM_BYTES - len(AIR)) // (_FRAME.size + FRAME_BYTES)
_Message = TypeVar("_Message")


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
    """One call to a mote's process.

    `verb` is OFFER, URGENT_OFFER, SERVE or PING, or in lock step also BOOT, TIMER, RADIO or WRITE_OUT.
    """

    number: int
    boot: int
    verb: int
    body: bytes


class Reply(NamedTuple):
    """A mote's answer to call `number`, and its true time."""

    number: int
    at_s: float
    granted: bool
    body: bytes


class Notice(NamedTuple):
    """What a mote told its sensor, and when by the true clock."""

    mote: int
    at_s: float
    event: ReadingEvent


def pack(kind: bytes, message: Call | Reply | Notice) -> bytes:
    return kind + msgspec.msgpack.encode(message)


def unpack(datagram: bytes, kind: type[_Message]) -> _Message:
    return msgspec.msgpack.decode(datagram[1:], type=kind)
