"""The *link frame* of the baseline link layers `scp` and `lpl`, which carries the mote's short frames.

Its fields are, with their bytes: flags (1), wait (2), peer (3, if any), stamp (4, if any), each carried frame
after its length (1), and a MAC (4). The peer comes early, so that other listeners can give up soon.
journal/link-layer-peers.md has the designs.
"""

from typing import Final, NamedTuple

from frostline.formats.frames import MAC_BYTES
from frostline.formats.survey import FRAME_BYTES, mac

NOBODY: Final = -1  # as a peer
STAMP_BITS: Final = 22
INNER_BYTES: Final = FRAME_BYTES - 10 - MAC_BYTES  # the room for frames and their lengths

_KIND: Final = 0x40  # the first byte of no message has these top two bits
_KIND_MASK: Final = 0xC0
_MORE: Final = 0x20
_PRIVATE: Final = 0x10
_SWEEP: Final = 0x08
_PEER: Final = 0x04
_STAMP: Final = 0x02
_FINAL: Final = 0x01
_INVITATION: Final = b"\x1e"  # the first byte of no message
_SWEEP_SHIFT: Final = 3  # a sweep is too long to count in single ticks


class PollFrame:
    """A link frame: one copy of a call that wakes a neighbour, or of a reply in the exchange that
    follows it.
    """

    def __init__(self, peer: int, inner: list[bytes]) -> None:
        self.peer = peer  # who should answer
        self.inner = inner
        self.wait = 0  # ticks from its end to that of the last copy
        self.more = False  # the sender has more for the peer
        self.is_final = False  # it needs no answer
        self.is_private = False  # it holds nothing that others can use
        self.is_sweep = False  # the sender asks for the time
        self.stamp = -1  # the sender's schedule time at its end, if it tells
        self.trust = 0  # of that time

    @property
    def size(self) -> int:
        inner = sum([len(frame) + 1 for frame in self.inner])
        return 3 + (3 if self.peer >= 0 else 0) + (4 if self.stamp >= 0 else 0) + inner + MAC_BYTES

    def pack(self, mesh_key: bytes, sender: int) -> bytes:
        flags = _KIND | (_MORE if self.more else 0) | (_PRIVATE if self.is_private else 0)
        flags |= (_SWEEP if self.is_sweep else 0) | (_PEER if self.peer >= 0 else 0)
        flags |= (_STAMP if self.stamp >= 0 else 0) | (_FINAL if self.is_final else 0)
        body = flags.to_bytes(1) + (self.wait >> (_SWEEP_SHIFT if self.is_sweep else 0)).to_bytes(2)
        if self.peer >= 0:
            body += self.peer.to_bytes(3)
        if self.stamp >= 0:
            body += (self.trust << STAMP_BITS | self.stamp).to_bytes(4)
        for frame in self.inner:
            body += len(frame).to_bytes(1) + frame
        return body + _mac(mesh_key, sender, body)


class Invitation(NamedTuple):
    """A request to listen for a burst of frames, from `time` on the schedule and for `ticks`.

    It travels in a link frame, whose MAC covers it.
    """

    time: int
    ticks: int

    def pack(self) -> bytes:
        return _INVITATION + self.time.to_bytes(3) + self.ticks.to_bytes(2)

    @staticmethod
    def opened(frame: bytes) -> "Invitation | None":
        if frame[:1] != _INVITATION:
            return None
        return Invitation(int.from_bytes(frame[1:4]), int.from_bytes(frame[4:6]))


def is_poll_frame(frame: bytes) -> bool:
    return len(frame) >= 3 + MAC_BYTES and frame[0] & _KIND_MASK == _KIND


def is_of_no_use(first_bytes: bytes, mote: int) -> bool:
    """Whether the first bytes of a frame show that this mote need not hear the rest."""
    if not is_poll_frame(first_bytes):
        return True
    return first_bytes[0] & _PRIVATE != 0 and int.from_bytes(first_bytes[3:6]) != mote


def open_poll_frame(mesh_key: bytes, sender: int, frame: bytes) -> PollFrame | None:
    """Parse a link frame, or return None if it is not authentic."""
    body = frame[:-MAC_BYTES]
    if not is_poll_frame(frame) or _mac(mesh_key, sender, body) != frame[-MAC_BYTES:]:
        return None
    flags = body[0]
    opened = PollFrame(NOBODY, [])
    opened.more = flags & _MORE != 0
    opened.is_final = flags & _FINAL != 0
    opened.is_private = flags & _PRIVATE != 0
    opened.is_sweep = flags & _SWEEP != 0
    opened.wait = int.from_bytes(body[1:3]) << (_SWEEP_SHIFT if opened.is_sweep else 0)
    at = 3
    if flags & _PEER:
        opened.peer = int.from_bytes(body[at : at + 3])
        at += 3
    if flags & _STAMP:
        opened.trust, opened.stamp = divmod(int.from_bytes(body[at : at + 4]), 1 << STAMP_BITS)
        at += 4
    while at < len(body):
        end = at + 1 + body[at]
        opened.inner.append(body[at + 1 : end])
        at = end
    return opened


def _mac(mesh_key: bytes, sender: int, body: bytes) -> bytes:
    return mac(mesh_key, b"poll", sender.to_bytes(3) + body, MAC_BYTES)
