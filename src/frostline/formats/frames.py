"""What motes say to their neighbours. docs/formats.md has the bytes.

Every frame ends in a tag under the mesh key that also binds its sender. The tag of a frame that belongs to a
round binds that round's name too, which therefore costs no bytes and cannot be replayed into another round.
Sets of batches are bitmaps by batch number.
"""

from enum import IntEnum
from functools import lru_cache
from typing import NamedTuple

from frostline.errors import Malformed
from frostline.formats.packing import Codec
from frostline.formats.survey import FRAME_BYTES, mac

MAC_BYTES = 4
CODED = 0x80  # with a batch number, the first byte of a codeword
REPEATED = 0x40  # set in the first byte by a helper that repeats the frame of another (mote/round/detour.py)
CODED_BYTES = FRAME_BYTES - MAC_BYTES - 1  # the room in a Coded frame
FRAGMENT_BYTES = FRAME_BYTES - MAC_BYTES - 3  # the room in a Fragment
BATCHES_MAX = 42  # in one round; a bitmap of them takes six bytes


class RoundName(NamedTuple):
    start_tick: int
    nonce: int

    def pack(self) -> bytes:
        return self.start_tick.to_bytes(3) + self.nonce.to_bytes(4)

    def is_valid(self) -> bool:
        return self.start_tick < 1 << 24 and self.nonce < 1 << 32


# Between rounds


class Hello(NamedTuple):
    """How well I hear my neighbours: `links` holds (mote, percent) pairs."""

    flags: int
    roster_version: int
    links: tuple[int, ...]


HELLO_NEW = 1  # I know nobody yet: say hello back
HELLO_REFILLED = 2  # I have just fetched codewords that you may lack too
HELLO_ALL = 4  # `links` leaves out nobody whom I hear


class RoundQuery(NamedTuple):
    """I am about to call a round. Is one due soon?"""

    nonce: int


class RoundReply(NamedTuple):
    """The answer to an RoundQuery."""

    nonce: int
    due_in_s: int


class RosterRequest(NamedTuple):
    to: int


class RosterPart(NamedTuple):
    version: int
    part: int
    members: bytes


class SummaryRequest(NamedTuple):
    """Which sealed rounds of that stripe, after this one, do you hold?"""

    to: int
    stripe: int
    after_tick: int
    after_nonce: int


class Summary(NamedTuple):
    """Some `SummaryEntry`s, flattened; none at the end of the list."""

    to: int
    stripe: int
    after_tick: int
    peer_state: int
    entries: tuple[int, ...]


class PeerState(IntEnum):
    COMPLETE = 0  # I know of nothing that I lack
    INCOMPLETE = 1
    BUSY = 2  # I have no frames to spare


class SummaryEntry(NamedTuple):
    """`sealed` is 0 if I missed the verdict."""

    start_tick: int
    nonce: int
    reach_hours: int
    age_ticks: int
    sealed: int
    held: int


class CopyRequest(NamedTuple):
    to: int
    start_tick: int
    nonce: int
    batches: int


class Copy(NamedTuple):
    """Half of a stored codeword, which is longer than a frame. `checksum` is of both halves."""

    nonce: int
    number: int
    checksum: int
    half: int
    data: bytes


class TreeBeacon(NamedTuple):
    """A round has begun, and you may join it through me. Its waits are `tempo` eighths of the usual."""

    start_tick: int
    nonce: int
    roster_version: int
    tempo: int


# Within a round. A child goes by a random `token`, which a reboot or a change of parent renews.


class Join(NamedTuple):
    """`tempo` is what my last round trip calls for.

    I get `hears` percent of your frames, and I think that you get `heard` percent of mine.
    """

    to: int
    token: int
    attempt: int
    tempo: int
    load: int
    hears: int
    heard: int


class Phase(IntEnum):
    JOIN = 0
    CENSUS = 1
    PLAN = 2
    PLEDGE = 3
    VERDICT = 4


class Ack(NamedTuple):
    """I have that stage's message from these children or, with no tokens, from my parent.

    `attempt` is that of the last child's Join, so that it can time the answer.
    """

    stage: int
    attempt: int
    tokens: tuple[int, ...]


class Reject(NamedTuple):
    """You are neither my parent nor my child.

    If `hears` is not 0, that is only because I get just so many percent of your frames. You may ask again.
    """

    to: int
    hears: int = 0


class Fragment(NamedTuple):
    """That row of the outer code over the readings that I hand to my parent."""

    number: int
    data: bytes


class SubtreeReport(NamedTuple):
    """My subtree: its motes, its closed batches, and the readings left over, whose checksum is `handed`.

    `can_carry` is how many batches its relays have the frames for. The levels are those of round/effort.py.
    `bystanders` are motes of other stripes than the round's: they relay, but store and count for nothing.
    `unproven` are those that have just booted or rejoined, and so must hear the verdict.
    """

    token: int
    motes: int
    bystanders: int
    members: int
    unproven: int
    batches: int
    can_carry: int
    reach_hours: int
    backlog: int
    levels: int
    top_level: int
    readings: int
    handed: int

    @property
    def seats(self) -> int:
        """The positions that it takes."""
        return self.motes - self.bystanders


class FragmentRequest(NamedTuple):
    """I need so many more."""

    token: int
    pieces: int


class Assignment(NamedTuple):
    """The round's terms. `children` holds (ticket, position, first batch) triples, relative to my own.

    `previous` is the nonce of the last round that could seal.
    `share` is the way of spreading's own parameter. Batches set
    out `slot_steps` apart, so that few are in any mote's RAM at once. `seats` is how many positions there
    are. A bystander has none, and is given that of the next mote that has.
    """

    can_seal: int
    previous: int
    seats: int
    batches: int
    share: int
    slot_steps: int
    reach_hours: int
    position: int
    first_batch: int
    children: tuple[int, ...]


class Coded(NamedTuple):
    """A random mix of one batch, laid out as the way of spreading likes."""

    number: int
    body: bytes


class Probe(NamedTuple):
    """Are you there, and what do you lack?"""

    motes: tuple[int, ...]


class RankReport(NamedTuple):
    """The batches of which I have all I need, and (batch, codewords missing) pairs for those begun."""

    done: int
    missing: tuple[int, ...]


class Vote(NamedTuple):
    """Members below me with a backed codeword on flash: `backed`, less a shortfall for each `short` batch.

    `witnesses` are those whose pledge before this one was in the plan's `previous` round
    (mote/repair/freshness.py).
    `guests` are motes off the roster that have a codeword of every batch on flash.
    """

    token: int
    backed: int
    witnesses: int
    guests: int
    short: int
    shortfalls: tuple[int, ...]


class Outcome(IntEnum):
    ORPHANED = 0  # this branch lost its root; the round may go on elsewhere
    CALLED_OFF = 1
    SPREAD = 2  # `passed` batches are spread but not sealed
    SEALED = 3  # `passed` batches are sealed


STARVED_AT_A_NECK = 2  # a second tree found no way round the spent relays either


class Decision(NamedTuple):
    """How the round ended and who opens the next.

    `children` holds twice each token, plus one if all that child's readings are in `passed` batches.
    `proves_continuity` says that no round sealed between the plan's `previous` and this one. The next is due
    `due_ticks` after this one began, of which it took `took_ticks`.

    `starved` counts the rounds in a row, up to `STARVED_AT_A_NECK`, that turned batches away for want of
    frames. `shared` says that motes got only a share of each batch, and not full rank.
    """

    ending: int
    passed: int
    proves_continuity: int
    due_ticks: int
    took_ticks: int
    next_position: int
    backlog_share: int
    mean_level: int
    discount: int
    starved: int
    shared: int
    children: tuple[int, ...]


class Detour(NamedTuple):
    """From `one`: who will repeat frames between us? From `helper`: I will. From `other`: please do."""

    one: int
    other: int
    helper: int


_BETWEEN = (
    Hello,
    RoundQuery,
    RoundReply,
    RosterRequest,
    RosterPart,
    SummaryRequest,
    Summary,
    CopyRequest,
    Copy,
    TreeBeacon,
)
_WITHIN = (
    Join,
    Ack,
    Reject,
    Fragment,
    SubtreeReport,
    FragmentRequest,
    Assignment,
    Probe,
    RankReport,
    Vote,
    Decision,
    Detour,
)
KINDS = _BETWEEN + _WITHIN

Message = tuple[object, ...]
_CODEC: Codec[Message] = Codec(KINDS)


def kind_of(frame: bytes) -> type:
    """What an eavesdropper without keys can tell of a well-formed frame."""
    return Coded if frame[0] & CODED else KINDS[frame[0] & ~REPEATED]


def pack_frame(mesh_key: bytes, round_name: bytes, sender: int, sequence: int, message: Message) -> bytes:
    """`sequence` counts the sender's frames, Coded and Fragment aside. Listeners measure links by it."""
    if isinstance(message, Coded):
        body = bytes((CODED | message.number,)) + message.body
    else:
        body = _CODEC.pack(message) + bytes((sequence & 0xFF,))
    return sign_frame(mesh_key, round_name, sender, body)


@lru_cache(maxsize=256)  # a simulated frame is signed, and soon after checked, in one process
def sign_frame(mesh_key: bytes, round_name: bytes, sender: int, body: bytes) -> bytes:
    within = body[0] >= len(_BETWEEN)
    signed = sender.to_bytes(4) + (round_name if within else b"") + body
    return body + mac(mesh_key, b"within" if within else b"between", signed, MAC_BYTES)


@lru_cache(maxsize=64)  # simulated neighbours share a process, and so the work
def open_frame(mesh_key: bytes, round_name: bytes, sender: int, frame: bytes) -> tuple[Message, int] | None:
    """The message and its sequence number (-1 if it has none), or None if the frame is not authentic."""
    body = frame[:-MAC_BYTES]
    if not body or len(frame) > FRAME_BYTES or sign_frame(mesh_key, round_name, sender, body) != frame:
        return None
    if body[0] & CODED:
        return Coded(body[0] ^ CODED, body[1:]), -1
    try:
        return _CODEC.unpack(body[:-1]), body[-1]
    except Malformed:
        return None


def toggle_repeated(frame: bytes) -> bytes:
    """The tag is of the frame as it was first sent."""
    return bytes((frame[0] ^ REPEATED,)) + frame[1:]


def batches_in(bitmap: int) -> list[int]:
    return [number for number in range(BATCHES_MAX) if bitmap >> number & 1]


def in_groups(values: tuple[int, ...], size: int) -> list[tuple[int, ...]]:
    """Undo the flattening of pairs or triples."""
    return [values[at : at + size] for at in range(0, len(values) - size + 1, size)]
