"""The messages that motes send to their neighbours. README.md here has the bytes.

Every frame ends in a MAC under the mesh key that also binds its sender. The MAC of a frame that belongs to a
round binds that round's name too, which therefore costs no bytes and cannot be replayed into another round.
It binds the format as well, so motes of formats whose messages differ cannot misread one another.
Sets of batches are bitmaps by batch number. A docstring's "I" is the sender.
"""

from enum import IntEnum
from functools import lru_cache
from typing import NamedTuple, Tuple  # noqa: UP035

from frostline.formats.limits import FRAME_BYTES, FRAME_MAC_BYTES, mac
from frostline.formats.malformed import Malformed
from frostline.formats.named import named
from frostline.formats.packing import Codec, pack_integers, split_integers

MAC_BYTES = FRAME_MAC_BYTES
CODED = 0x80  # with a batch number, the first byte of a codeword
REPEATED = 0x40  # set there too by a helper that passes on the codeword of another (mote/round/detour.py)
BATCH_BITS = 0x3F
CODED_BYTES = FRAME_BYTES - MAC_BYTES - 1  # the room in a Coded frame
HELPERS_MAX = 6  # on a detour
DETOUR_BYTES = FRAME_BYTES - MAC_BYTES - 8  # the room in a Detour, for its route and its message
FRAGMENT_BYTES = DETOUR_BYTES - 2 * (HELPERS_MAX + 1) - 2  # the room in a Fragment, which must fit there
ID_FRAGMENTS = 128  # Fragments from this number on carry ids, and not readings
_FADED_MIN = 4  # motes that have needed a detour; fewer may just have poor links
BATCHES_MAX = 42  # in one round; a bitmap of them takes six bytes
ACCEPTED_MAX = (1 << 16) - 1  # readings that one round counts


@named("start_tick nonce")
class RoundName(NamedTuple):
    """When a round began by its root's clock, and a random number."""

    start_tick: int
    nonce: int

    def pack(self) -> bytes:
        return self.start_tick.to_bytes(3) + self.nonce.to_bytes(4)

    def is_valid(self) -> bool:
        return self.start_tick < 1 << 24 and self.nonce < 1 << 32

    @property
    def tag(self) -> int:
        """It fits two bytes of a message, and is never 0. Only a mote's patience with a round rests on it."""
        return 1 + self.nonce % ((1 << 14) - 1)


# Between rounds


@named("flags roster_version links", tuple)
class Hello(NamedTuple):
    """How well I hear my neighbours: `links` holds (mote, percent) pairs."""

    flags: int
    roster_version: int
    links: tuple[int, ...]


HELLO_NEW = 1  # I know nobody yet: say hello back
HELLO_REPAIRED = 2  # I have just fetched codewords that you may lack too
HELLO_ALL = 4  # `links` leaves out nobody whom I hear


@named("nonce")
class RoundQuery(NamedTuple):
    """I am about to start a round. Is one due soon?"""

    nonce: int


@named("nonce due_in_s")
class RoundReply(NamedTuple):
    """The answer to a RoundQuery."""

    nonce: int
    due_in_s: int


@named("to")
class RosterRequest(NamedTuple):
    """Send me your roster."""

    to: int


@named("version part members", bytes)
class RosterPart(NamedTuple):
    """One part of the bitmap of a roster's members."""

    version: int
    part: int
    members: bytes


@named("to stripe tag since_tick piece listed", bytes)
class CopyRequest(NamedTuple):
    """Send me your shares of the newest few pages that I lack, of that stripe, from this piece on.

    `listed` is the first name of a span, the name before which that ends, and a mark for each page that I
    hold there. The answer repeats `tag`.
    """

    to: int
    stripe: int
    tag: int
    since_tick: int
    piece: int
    listed: bytes


@named("to tag is_busy pages older spare_bytes")
class NoCopy(NamedTuple):
    """I have none of those, among so many `pages`. `older` is a digest of those before the span.

    If `is_busy`, I have no frames to spare, and say nothing else.
    """

    to: int
    tag: int
    is_busy: int
    pages: int
    older: int
    spare_bytes: int  # as mote/store/room.py has them


@named("to tag number checksum pieces data", bytes)
class Copy(NamedTuple):
    """That one of so many pieces of those shares. `checksum` changes if they do."""

    to: int
    tag: int
    number: int
    checksum: int
    pieces: int
    data: bytes


@named("start_tick nonce roster_version timeout_eighths is_fading follows is_optional roster_mark", bytes)
class TreeBeacon(NamedTuple):
    """A round has begun, and you may join it through me. Its waits are `timeout_eighths` of the usual."""

    start_tick: int
    nonce: int
    roster_version: int
    timeout_eighths: int
    is_fading: int = 0  # as far as I know, or the motes above me
    follows: int = 0  # the `tag` of a round that I or they have seen decided, where decisions come slowly
    is_optional: int = 0  # its root has only lost touch, so a mesh whose rounds seal on time may decline it
    roster_mark: bytes = b""  # tells rosters of one version apart (mote/roster.py)


# Within a round. A child goes by a random `join_nonce`, which a reboot or a change of parent renews.


@named("to join_nonce attempt timeout_eighths load prr_in prr_out")
class Join(NamedTuple):
    """Take me as your child. `timeout_eighths` is what my last round trip calls for.

    I get `prr_in` percent of your frames, and I think that you get `prr_out` percent of mine.
    """

    to: int
    join_nonce: int
    attempt: int
    timeout_eighths: int
    load: int
    prr_in: int
    prr_out: int


class Phase(IntEnum):
    """The kinds of message that an Ack can answer."""

    JOIN = 0
    REPORT = 1
    ASSIGNMENT = 2
    VOTE = 3
    DECISION = 4


@named("phase attempt join_nonces", tuple)
class Ack(NamedTuple):
    """I have that phase's message from these children or, with no nonces, from my parent.

    `attempt` is that of the last child's Join, so that it can time the answer.
    """

    phase: int
    attempt: int = 0
    join_nonces: tuple[int, ...] = ()


@named("to prr_in join_nonces", tuple)
class Reject(NamedTuple):
    """You are neither my parent nor my child.

    If `prr_in` is not 0, that is only because I get just so many percent of your frames. You may ask again.
    If it has the nonce with which you asked, that is because I have a child of your id under another.
    """

    to: int
    prr_in: int = 0
    join_nonces: tuple[int, ...] = ()


@named("number data", bytes)
class Fragment(NamedTuple):
    """That row of the outer code over the readings that I forward to my parent, or over my subtree's ids."""

    number: int
    data: bytes


@named(
    "join_nonce motes relay_only members batches batch_budget max_age_hours backlog log_load_sum "
    "log_load_max faded readings readings_crc in_doubt uncounted twin id_bytes ids_crc ids",
    bytes,
)
class SubtreeReport(NamedTuple):
    """The sums over my subtree, and the readings that I forward because they fill no batch."""

    join_nonce: int
    motes: int
    relay_only: int  # motes of other stripes than the round's, which store nothing and are not counted
    members: int  # motes on the round's roster
    batches: int  # closed in the subtree
    batch_budget: int  # how many batches all its relays have the frames for
    max_age_hours: int  # of any reading in it
    backlog: int  # old readings that go only as rounds have room for them
    log_load_sum: int  # see mote/round/relay_cost.py
    log_load_max: int
    faded: int  # motes that have lately needed a detour
    readings: int
    readings_crc: int
    in_doubt: int = 0  # members that may have lost a later roster (mote/roster.py)
    uncounted: int = 0  # motes that share an id with another, or may (mote/round/census.py)
    twin: int = 0  # such an id plus one, or 0
    id_bytes: int = 0  # the length of the `ids`, if they go as fragments
    ids_crc: int = 0
    ids: bytes = b""  # of the motes that take an index (id_set.py), unless I am a leaf

    @property
    def is_fading(self) -> bool:
        return self.faded >= _FADED_MIN

    @property
    def indexed(self) -> int:
        """How many of its motes take an index."""
        return self.motes - self.relay_only


@named("join_nonce fragments id_fragments")
class FragmentRequest(NamedTuple):
    """I need so many more, of your readings or else of your ids."""

    join_nonce: int
    fragments: int
    id_fragments: int = 0


@named(
    "can_seal previous indexed batches motes_per_row slot_steps max_age_hours is_fading twin own_index "
    "first_batch forwards_all children",
    tuple,
)
class Assignment(NamedTuple):
    """The round's parameters. It is the *prepare* message of a commit in two phases.

    Each mote of the round's stripe has an index, in preorder of the tree. A mote that only relays is given
    that of the next mote which has one.
    """

    can_seal: int
    previous: int  # the nonce of the last round that could seal
    indexed: int  # how many indices there are
    batches: int
    motes_per_row: int  # as a `Plan.number` (mote/thin_bound.py), whose low bits say how thick a share is
    slot_steps: int  # between the launches of batches, so that few are in any mote's RAM at once
    max_age_hours: int
    is_fading: int = 0  # links come and go, so silence should be waited out
    twin: int = 0  # as the reports named it
    own_index: int = 0
    first_batch: int = 0
    forwards_all: int = 0  # all the readings of these children are among those that I forwarded
    children: tuple[int, ...] = ()  # (child key, index, first batch) triples, relative to my own

    @property
    def every_batch(self) -> int:
        return (1 << self.batches) - 1


@named("number body is_repeated")
class Coded(NamedTuple):
    """A random linear combination of one batch, as mote/disseminate/rows.py lays it out."""

    number: int
    body: bytes
    is_repeated: bool = False


@named("motes", tuple)
class Probe(NamedTuple):
    """Are you there, and what do you lack?"""

    motes: tuple[int, ...]


@named("done refused missing", tuple)
class RankReport(NamedTuple):
    """The batches of which I have all I need, and (batch, codewords missing) pairs for those begun."""

    done: int
    refused: int  # batches for which I have no room yet
    missing: tuple[int, ...]


@named("join_nonce backed non_voting accepted sample short shortfalls", tuple)
class Vote(NamedTuple):
    """How many members of my subtree have a backed codeword of each batch on flash.

    That is `backed`, less a shortfall for each batch in `short`. Where none is listed, it is all of `backed`.
    """

    join_nonce: int = 0
    backed: int = 0
    # Motes off the roster that have a codeword of every batch on flash, or members if the round cannot seal.
    non_voting: int = 0
    accepted: int = 0  # readings that its motes have accepted since the `previous` round
    sample: int = 0  # of the motes that have stored a round that cannot seal (mote/store/spreading.py)
    short: int = 0
    shortfalls: tuple[int, ...] = ()


class Outcome(IntEnum):
    """How a round ended."""

    PARENT_LOST = 0  # this branch has no way to the root; the round may go on elsewhere
    ABORTED = 1  # before the assignment
    STORED_UNSEALED = 2  # the `passed` batches were disseminated, but among too few motes to seal
    SEALED = 3  # the round could seal, and the `passed` batches are sealed; there may be none


STARVED_AT_A_NECK = 2  # a second tree found no way round the spent relays either
AGE_MIN_MINUTES_MAX = 45  # which leaves a reading time for three rounds
OVERLOADED = 127  # more readings were turned away than could still seal in time
FULL_SHARE = 127  # of the backlog


@named(
    "outcome passed due_ticks took_ticks next_root backlog_share mean_log_load cost_offset starved "
    "motes_per_row is_fading absent time_step accepted sample children",
    tuple,
)
class Decision(NamedTuple):
    """How the round ended, and who starts the next. It is the *commit* message of a commit in two phases."""

    outcome: int
    passed: int = 0
    due_ticks: int = 0  # from the start of this round to that of the next
    took_ticks: int = 0
    next_root: int = 0  # its index plus one, or 0 for nobody
    backlog_share: int = 0  # out of FULL_SHARE, that may go in the next round
    mean_log_load: int = 0
    cost_offset: int = 0
    # How far rounds lag for want of frames. That is how many in a row turned batches away, up to
    # STARVED_AT_A_NECK, and above that or where links fade it is `age_min_s` in minutes, or OVERLOADED.
    starved: int = 0
    motes_per_row: int = 0  # as it was assigned
    is_fading: int = 0
    absent: int = 0  # members that were not in the tree or, if it could not seal, lack a batch
    # The step that the sender's link layer took, zigzag coded, for a child that it cannot reach directly.
    time_step: int = 0
    accepted: int = 0  # as the votes counted them
    sample: int = 0  # as the votes gave it
    children: tuple[int, ...] = ()  # twice each join nonce, plus one if all that child's readings passed

    @property
    def age_min_s(self) -> int:
        """Younger readings stay out of the next round, so that the older ones all fit."""
        is_set = (self.is_fading or self.starved > STARVED_AT_A_NECK) and self.starved != OVERLOADED
        return 60 * min(self.starved, AGE_MIN_MINUTES_MAX) if is_set else 0

    @property
    def follows_votes(self) -> bool:
        """Only a round that ran to its votes says anything of batches."""
        return self.outcome >= Outcome.STORED_UNSEALED

    @property
    def sealed(self) -> int:
        return self.passed if self.outcome == Outcome.SEALED else 0


@named("number target ring route_length body", bytes)
class Detour(NamedTuple):
    """Another message of the round, on its way to `target` along a route that begins with its origin."""

    number: int  # of its origin's detours
    target: int
    ring: int  # how many helpers a search may take, or 0 if the route is already whole
    route_length: int
    body: bytes  # the ids of the route's motes, and then the message

    @staticmethod
    def along(number: int, target: int, ring: int, route: tuple[int, ...], inner: bytes) -> "Detour":
        return Detour(number, target, ring, len(route), pack_integers(route) + inner)

    def opened(self) -> tuple[tuple[int, ...], bytes]:
        """The route and the packed message. The route is empty if it is malformed."""
        try:
            return split_integers(self.body, min(self.route_length, HELPERS_MAX + 1))
        except Malformed:
            return (), b""


@named("first_index indexed motes")
class Vacancy(NamedTuple):
    """My child has fallen silent, and I will adopt the orphans of its subtree, which has these indices.

    It goes only in a search, whose target is that child. Before I have reported, it is all zeros.
    """

    first_index: int = 0
    indexed: int = 0
    motes: int = 0


@named("lost join_nonce is_carried first_index first_batch motes relay_only members batches readings")
class Graft(NamedTuple):
    """Adopt me, with my subtree. The fields after the nonce are 0 unless I have had my assignment.

    If `is_carried`, all the readings that I forwarded are among those that your `lost` child forwarded.
    """

    lost: int
    join_nonce: int
    is_carried: int = 0
    first_index: int = 0
    first_batch: int = 0
    motes: int = 0
    relay_only: int = 0
    members: int = 0
    batches: int = 0
    readings: int = 0


_BETWEEN = (
    Hello,
    RoundQuery,
    RoundReply,
    RosterRequest,
    RosterPart,
    NoCopy,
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
    Vacancy,
    Graft,
)
KINDS = _BETWEEN + _WITHIN

Message = Tuple[object, ...]  # noqa: UP006 (MicroPython cannot subscript `tuple`)
_CODEC: Codec[Message] = Codec(KINDS)


def is_of_a_round(kind: type) -> bool:
    return kind is TreeBeacon or kind not in _BETWEEN


def kind_of(frame: bytes) -> type:
    """What an eavesdropper without keys can tell of a well-formed frame."""
    return Coded if frame[0] & CODED else KINDS[frame[0]]


def pack_frame(mesh_key: bytes, round_name: bytes, sender: int, sequence: int, message: Message) -> bytes:
    """Listeners measure links by the gaps in `sequence` (mote/link/transceiver.py)."""
    if isinstance(message, Coded):
        body = bytes((CODED | (REPEATED if message.is_repeated else 0) | message.number,)) + message.body
    else:
        body = _CODEC.pack(message) + bytes((sequence & 0xFF,))
    return sign_frame(mesh_key, round_name, sender, body)


@lru_cache(maxsize=256)  # a simulated frame is signed, and soon after checked, in one process
def sign_frame(mesh_key: bytes, round_name: bytes, sender: int, body: bytes) -> bytes:
    within = body[0] >= len(_BETWEEN)
    signed = sender.to_bytes(4) + (round_name if within else b"") + body
    return body + mac(mesh_key, b"within7" if within else b"frame10", signed, MAC_BYTES)


@lru_cache(maxsize=64)  # simulated neighbours share a process, and so the work
def open_frame(mesh_key: bytes, round_name: bytes, sender: int, frame: bytes) -> tuple[Message, int] | None:
    """The message and its sequence number (-1 if it has none), or None if the frame is not authentic."""
    body = frame[:-MAC_BYTES]
    if not body or len(frame) > FRAME_BYTES or sign_frame(mesh_key, round_name, sender, body) != frame:
        return None
    if body[0] & CODED:
        return Coded(body[0] & BATCH_BITS, body[1:], body[0] & REPEATED != 0), -1
    try:
        return _CODEC.unpack(body[:-1]), body[-1]
    except Malformed:
        return None


def pack_inner(message: Message) -> bytes:
    """For a Detour, whose own MAC covers it."""
    return _CODEC.pack(message)


def unpack_inner(inner: bytes) -> Message | None:
    """None unless it is a message between peers."""
    try:
        message = _CODEC.unpack(inner)
    except Malformed:
        return None
    return message if type(message) in _WITHIN and not isinstance(message, Join | Detour) else None


def batches_in(bitmap: int) -> list[int]:
    return [number for number in range(BATCHES_MAX) if bitmap >> number & 1]


def in_groups(values: tuple[int, ...], size: int) -> list[tuple[int, ...]]:
    """Undo the flattening of pairs or triples."""
    return [values[at : at + size] for at in range(0, len(values) - size + 1, size)]
