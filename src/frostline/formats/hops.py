"""The frames that carry a round's messages (waves.py) from one mote to its neighbour. Each is called a *hop*.

A message may take a detour through other motes (*helpers*). A frame's *way* is its message's origin, its own
sender and receiver, and the message's target, each once. That of a `Fragment` is its sender and up to three
receivers, or else `CHILDREN`.

- Byte 0 is 23, plus the place of the frame's kind in `KINDS`.
- Byte 1 has the motes on the way (4 bits), the helpers that have had it (3), and the sender's place (1).
- The way follows: the ids of all but the sender, from the origin to the target, in two bytes each.
- The body of a message is 0 or `UNANSWERED` and the message, or else its count of fragments, digest, tag and
  head.
- Last comes a MAC of 4 bytes under the mesh key, which covers the sender's id too.

A long message is a *head* and fragments. Where the link layer can send bursts (*trains*), a fragment is a
bare *car*, which only its message's digest makes authentic: 128 plus its number, the tag, and its bytes.
"""

from typing import Final

from frostline.coding.primitives import compare_digest
from frostline.formats.limits import FRAME_BYTES, FRAME_MAC_BYTES, mac
from frostline.formats.scouts import Scout
from frostline.formats.waves import Links, Offer, Outcome, Report, Seek, Wave


class Fragment:
    """The kind of hop whose body is one fragment of a long message, where the link layer has no bursts."""


class Missing:
    """The kind of hop that answers a message, with its digest and a bit for each fragment yet to come.

    The bit `NO_ROOM` may follow those.
    """


KINDS: Final[tuple[type, ...]] = Scout, Wave, Report, Offer, Outcome, Links, Fragment, Missing, Seek
HELPERS_MAX: Final = 7
FIRST_KIND: Final = 23  # after those of frames.py, and before those of csl.py
UNANSWERED: Final = 255  # the link layer's acknowledgement will do
IF_MISSING: Final = 64  # beside a count of fragments: answer only if some have not come
DIGEST_BYTES: Final = 4
FIRST_CAR: Final = 128  # after the frames of csl.py
CAR_BYTES: Final = FRAME_BYTES - 2
FRAGMENT_BYTES: Final = 102  # what a frame has room for on the longest way
SHORT_BYTES_MAX: Final = 83  # of a message that fits a call of `csl` there
HEAD_BYTES_MAX: Final = SHORT_BYTES_MAX - DIGEST_BYTES - 1
FRAGMENTS_MAX: Final = 48  # a whole batch and its offer, in one train
MISSING_BYTES: Final = FRAGMENTS_MAX // 8
NO_ROOM: Final = 1 << FRAGMENTS_MAX  # in an answer: the receiver has no RAM for the missing fragments
_WAY_MAX: Final = 4
SHARERS_MAX: Final = _WAY_MAX - 1
CHILDREN: Final = 0xFFFF  # all that await an offer from the sender
_FRAGMENT: Final = FIRST_KIND + KINDS.index(Fragment)


class Hop:
    """One frame of a message's route. The mote at index `at` of `way` sends it to the next mote there."""

    def __init__(self, kind: type, way: list[int], at: int, body: bytes, helpers: int = 0) -> None:
        self.kind = kind
        self.way = way
        self.at = at
        self.body = body
        self.helpers = helpers

    def pack(self, key: bytes) -> bytes:
        sender = self.way[self.at]
        signed = bytes(
            (FIRST_KIND + KINDS.index(self.kind), len(self.way) << 4 | self.helpers << 1 | self.at)
        )
        for mote in self.way:
            if mote != sender:
                signed += (mote & 0xFFFF).to_bytes(2, "big")
        signed += self.body
        return signed + _mac_of(key, sender, signed)


def is_hop(frame: bytes) -> bool:
    return len(frame) > 0 and 0 <= frame[0] - FIRST_KIND < len(KINDS)


def is_for_children(frame: bytes) -> bool:
    return frame[0] == _FRAGMENT and int.from_bytes(frame[2:4], "big") == CHILDREN


def is_car(frame: bytes) -> bool:
    return bool(frame) and 0 <= frame[0] - FIRST_CAR < FRAGMENTS_MAX


def open_hop(key: bytes, sender: int, receiver: int, frame: bytes) -> Hop | None:
    """Parse a frame for which `is_hop` is true. Returns None unless it is authentic, and for `receiver`."""
    if len(frame) <= 2 * _WAY_MAX:
        return None
    motes, at = frame[1] >> 4, frame[1] & 1
    if not at + 1 < motes <= _WAY_MAX:
        return None
    start = 2 + 2 * at
    while frame[start] << 8 | frame[start + 1] != receiver:
        start += 2
        if frame[0] != _FRAGMENT or start == 2 * motes:
            return None
    signed = frame[:-FRAME_MAC_BYTES]
    if len(signed) <= 2 * motes or not compare_digest(frame[-FRAME_MAC_BYTES:], _mac_of(key, sender, signed)):
        return None
    way = [frame[start] << 8 | frame[start + 1] for start in range(2, 2 * motes, 2)]
    way.insert(at, sender)
    return Hop(KINDS[frame[0] - FIRST_KIND], way, at, signed[2 * motes :], frame[1] >> 1 & HELPERS_MAX)


def digest_of(key: bytes, message: bytes) -> bytes:
    return mac(key, b"message", message, DIGEST_BYTES)


def _mac_of(key: bytes, sender: int, signed: bytes) -> bytes:
    return mac(key, b"hop10", sender.to_bytes(4, "big") + signed, FRAME_MAC_BYTES)
