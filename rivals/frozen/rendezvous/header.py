"""The header frame of the rendezvous link layer. journal/rendezvous.md has the bytes.

Its MAC binds the sender and the receiver, so that neither costs any bytes.
"""

from typing import Final, NamedTuple, TypeAlias

from frostline.errors import Malformed
from frostline.formats.frames import MAC_BYTES
from frostline.formats.named import named
from frostline.formats.packing import Codec
from frostline.formats.survey import MOTES_MAX, mac

ANYONE: Final = MOTES_MAX  # as a receiver
ANYONE_AHEAD: Final = ANYONE + 1  # likewise, under a key that the sender holds but does not use yet
PROBE_FRAME: Final = b"\x1f"  # it says nothing, and is only counted
HEADER_BYTES: Final = 6 + MAC_BYTES
TRAIN_BYTES: Final = 3  # more, if it announces a train
DELAY_BYTES: Final = 2  # more again, if that train comes later
DELAY_MAX: Final = (1 << 16) - 1
PRR_STEPS: Final = 15
SHARE_STEPS: Final = 16
RATE_UNIT: Final = 1e-7

_NOTE: Final = b"\x1e"
_KIND: Final = 0x20  # the first byte of no message has these top three bits
_KIND_MASK: Final = 0xE0
_MORE: Final = 0x10
_WANTS_PROBES: Final = 0x08
_TRAIN: Final = 0x04
_LATER: Final = 0x80  # in the count of a train's frames


class LinkHeader:
    """It opens a turn of an exchange. It carries short frames, and announces a *train* of longer ones."""

    def __init__(self) -> None:
        self.turn = 0  # 0 for the call, and then 1, 2, 3, 1, 2 and so on
        self.repeats = 0  # how often it has been sent before, up to 3
        self.more = False  # another turn should follow, even if this one is empty
        self.wants_probes = False
        self.stamp = 0  # the sender's mesh time at the end of this frame, in 22 bits
        self.error_bits = 0  # how long a number its error may be, in ticks
        self.knows_rate = False
        self.level = 0  # of its sampling
        self.prr_in = 0  # the links from and to the receiver, out of PRR_STEPS; 0 if unknown
        self.prr_out = 0
        self.train_frames = 0
        self.train_ticks = 0
        self.train_delay = 0  # if not 0, the train is shared, and comes so much later on the sender's channel
        self.inner: list[bytes] = []

    @property
    def is_empty(self) -> bool:
        return not (self.inner or self.train_frames or self.more or self.wants_probes)

    @property
    def size(self) -> int:
        inner = sum([len(frame) + 1 for frame in self.inner])
        train = (TRAIN_BYTES if self.train_frames else 0) + (DELAY_BYTES if self.train_delay else 0)
        return HEADER_BYTES + train + inner

    def pack(self, mesh_key: bytes, sender: int, receiver: int) -> bytes:
        flags = (_MORE if self.more else 0) | (_WANTS_PROBES if self.wants_probes else 0)
        fields = _KIND | flags | (_TRAIN if self.train_frames else 0) | self.turn
        fields = (fields << 22 | self.stamp) << 2 | self.repeats
        fields = ((fields << 4 | self.error_bits) << 1 | int(self.knows_rate)) << 3 | self.level
        body = ((fields << 4 | self.prr_in) << 4 | self.prr_out).to_bytes(6)
        if self.train_frames:
            count = self.train_frames | (_LATER if self.train_delay else 0)
            body += (count << 16 | self.train_ticks).to_bytes(TRAIN_BYTES)
        if self.train_delay:
            body += self.train_delay.to_bytes(DELAY_BYTES)
        for frame in self.inner:
            body += len(frame).to_bytes(1) + frame
        return body + _mac(mesh_key, sender, receiver, body)


@named("motes lost_links offset rate")
class SubtreeTime(NamedTuple):
    """It goes up with a report: so many motes of the subtree are on average so far ahead of the sender.

    `lost_links` counts their sound links to neighbours that no longer answer.
    """

    motes: int
    lost_links: int
    offset: int  # in ticks of mesh time, signed as by `to_unsigned`
    rate: int = 0  # at which that grows, if it surely does; in units of RATE_UNIT, and signed likewise


@named("share")
class SearchShare(NamedTuple):
    """It goes down with a decision: each lost link may spend the allowance for searches of so many motes."""

    share: int  # out of SHARE_STEPS for one mote


@named("shift")
class RateShift(NamedTuple):
    """It goes down with a decision, if the child's next step will tell nothing of its rate."""

    shift: int  # which gives it the sender's rate; as in SubtreeTime


@named("tags", bytes)
class Receipt(NamedTuple):
    """The last byte of each frame on a detour that the last train brought. It comes first in a header."""

    tags: bytes


Note: TypeAlias = SubtreeTime | SearchShare | RateShift | Receipt
_NOTES: Codec[Note] = Codec((SubtreeTime, SearchShare, RateShift, Receipt))


def pack_note(note: Note) -> bytes:
    """A note is an inner frame for the link layer itself."""
    return _NOTE + _NOTES.pack(note)


def open_note(frame: bytes) -> Note | None:
    try:
        return _NOTES.unpack(frame[1:]) if frame[:1] == _NOTE else None
    except Malformed:
        return None


def is_header(frame: bytes) -> bool:
    return len(frame) >= HEADER_BYTES and frame[0] & _KIND_MASK == _KIND


def open_header(mesh_key: bytes, sender: int, receiver: int, frame: bytes) -> LinkHeader | None:
    """None unless the frame is an authentic header for that receiver."""
    body = frame[:-MAC_BYTES]
    if not is_header(frame) or _mac(mesh_key, sender, receiver, body) != frame[-MAC_BYTES:]:
        return None
    return read_header(frame)


def read_header(frame: bytes) -> LinkHeader:
    """What a frame that `is_header` says, authentic or not."""
    body = frame[:-MAC_BYTES]
    header = LinkHeader()
    header.turn = body[0] & 3
    header.more = body[0] & _MORE != 0
    header.wants_probes = body[0] & _WANTS_PROBES != 0
    header.stamp = body[1] << 14 | body[2] << 6 | body[3] >> 2
    header.repeats = body[3] & 3
    header.error_bits = body[4] >> 4
    header.knows_rate = body[4] & 8 != 0
    header.level = body[4] & 7
    header.prr_in = body[5] >> 4
    header.prr_out = body[5] & 15
    at = 6
    if body[0] & _TRAIN and len(body) >= at + TRAIN_BYTES:
        header.train_frames = body[at] & ~_LATER
        header.train_ticks = body[at + 1] << 8 | body[at + 2]
        is_later = body[at] & _LATER
        at += TRAIN_BYTES
        if is_later:
            header.train_delay = int.from_bytes(body[at : at + DELAY_BYTES])
            at += DELAY_BYTES
    while at < len(body):
        end = at + 1 + body[at]
        header.inner.append(body[at + 1 : end])
        at = end
    return header


def _mac(mesh_key: bytes, sender: int, receiver: int, body: bytes) -> bytes:
    return mac(mesh_key, b"link", (sender << 24 | receiver).to_bytes(6) + body, MAC_BYTES)
