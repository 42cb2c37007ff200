"""The messages that motes send to their neighbours outside a round. README.md here has the bytes.

Every frame ends in a MAC under the key that all motes share. The MAC also covers the sender's id and the
format's number, so motes of formats whose messages differ cannot misread one another.
"""

from functools import lru_cache
from typing import NamedTuple, Tuple  # noqa: UP035

from frostline.formats.limits import FRAME_BYTES, FRAME_MAC_BYTES, mac
from frostline.formats.malformed import Malformed
from frostline.formats.named import named
from frostline.formats.packing import Codec

MAC_BYTES = FRAME_MAC_BYTES


@named("start_tick nonce")
class RoundName(NamedTuple):
    """A round's unique name: when it began by its leader's clock, and a random number."""

    start_tick: int
    nonce: int

    def pack(self) -> bytes:
        return self.start_tick.to_bytes(3) + self.nonce.to_bytes(4)

    def is_valid(self) -> bool:
        return self.start_tick < 1 << 24 and self.nonce < 1 << 32


@named("flags roster_version links", tuple)
class Hello(NamedTuple):
    """A mote's broadcast of how well it hears its neighbours. `links` holds (mote, percent) pairs."""

    flags: int
    roster_version: int
    links: tuple[int, ...]


HELLO_NEW = 1  # I know nobody yet: say hello back
HELLO_REPAIRED = 2  # I have just fetched codewords that you may lack too
HELLO_ALL = 4  # `links` leaves out nobody whom I hear


@named("to")
class RosterRequest(NamedTuple):
    """A request that the neighbour `to` send its roster."""

    to: int


@named("version part members", bytes)
class RosterPart(NamedTuple):
    """One part of the bitmap of a roster's members."""

    version: int
    part: int
    members: bytes


@named("to stripe tag since_tick piece listed", bytes)
class CopyRequest(NamedTuple):
    """A request for copies of a neighbour's shares, from a mote that has missed some pages.

    It asks for the newest few pages that the sender lacks, in a span of pages. `listed` has the span's first
    page, the page before which it ends, and a mark for each page there that the sender already holds. The
    answer starts at fragment number `piece`, and repeats `tag`. `stripe` names the sender's group of motes in
    a very large survey, and also limits how far the answer may go (mote/refill/serving.py).
    """

    to: int
    stripe: int
    tag: int
    since_tick: int
    piece: int
    listed: bytes


@named("to tag is_busy pages older spare_bytes")
class NoCopy(NamedTuple):
    """The answer to a `CopyRequest` from a mote that has none of the wanted pages.

    `pages` is how many it has in the requested span, and `older` is a digest of those before the span. If
    `is_busy`, it has no frames to spare, and says nothing else.
    """

    to: int
    tag: int
    is_busy: int
    pages: int
    older: int
    spare_bytes: int  # as mote/store/room.py has them


@named("to tag number checksum pieces data", bytes)
class Copy(NamedTuple):
    """One fragment of the shares that answer a `CopyRequest`: fragment `number` of so many `pieces`.

    `checksum` is of all the fragments' bytes together.
    """

    to: int
    tag: int
    number: int
    checksum: int
    pieces: int
    data: bytes


@named("nonce heard")
class WhoElse(NamedTuple):
    """A mote's challenge to another device that is using its id (mote/twins.py).

    `nonce` identifies the sender's boot. `heard` is the nonce that it has heard from the other device, or 0.
    """

    nonce: int
    heard: int


KINDS = (Hello, RosterRequest, RosterPart, CopyRequest, Copy, NoCopy, WhoElse)

Message = Tuple[object, ...]  # noqa: UP006 (MicroPython cannot subscript `tuple`)
_CODEC: Codec[Message] = Codec(KINDS)


def pack_frame(mesh_key: bytes, sender: int, sequence: int, message: Message) -> bytes:
    """Pack and sign a message as a frame.

    Listeners measure links by the gaps in `sequence` (mote/link/transceiver.py).
    """
    return sign_frame(mesh_key, sender, _CODEC.pack(message) + bytes((sequence & 0xFF,)))


@lru_cache(maxsize=256)  # a simulated frame is signed, and soon after checked, in one process
def sign_frame(mesh_key: bytes, sender: int, body: bytes) -> bytes:
    return body + mac(mesh_key, b"frame10", sender.to_bytes(4) + body, MAC_BYTES)


@lru_cache(maxsize=64)  # simulated neighbours share a process, and so the work
def open_frame(mesh_key: bytes, sender: int, frame: bytes) -> tuple[Message, int] | None:
    """The message and its sequence number, or None if the frame is not authentic."""
    body = frame[:-MAC_BYTES]
    if not body or len(frame) > FRAME_BYTES or sign_frame(mesh_key, sender, body) != frame:
        return None
    try:
        return _CODEC.unpack(body[:-1]), body[-1]
    except Malformed:
        return None


def in_groups(values: tuple[int, ...], size: int) -> list[tuple[int, ...]]:
    """Undo the flattening of pairs or triples."""
    return [values[at : at + size] for at in range(0, len(values) - size + 1, size)]
