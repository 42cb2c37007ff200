"""What the drone and one mote say to each other in frames, under that mote's own key (docs/design.md).

The drone sends a request in one frame, and the mote's reply is one message, cut into numbered *fragments*. If
some are lost, the drone repeats the request with a bitmap of those that it has, so the mote keeps nothing
between requests.

A visit begins with an *opening* (`OpenRequest`), whose reply has a random challenge that every later MAC
covers. Each later frame also has a *stamp*: the time until which it is valid, counted from the opening. A
mote answers only a stamp that is higher than the last and has not passed, so a recording of the drone gets no
answer.

What may be too long for one reply is *paged*. A reply then ends with the item that brings it to `PAGE_BYTES`,
and the drone asks for what follows that item.
"""

from collections.abc import Iterable, Iterator
from typing import NamedTuple, Union, get_args

from frostline.coding.primitives import blake2s, compare_digest
from frostline.formats.frames import RosterPart
from frostline.formats.limits import FRAME_BYTES, MESH_KEY_BYTES, mac
from frostline.formats.malformed import Malformed
from frostline.formats.named import named
from frostline.formats.packing import Codec, pack_integers

CHALLENGE_BYTES = 8
NONCE_PART_BYTES = 4
NONCE_BYTES = 4 * NONCE_PART_BYTES  # of an opening: the drone's time, a count, its sortie's name, and chance
PROBE_MARK = b"?"  # after those
DIGEST_BYTES = 8
VISIT_NAME_BYTES_MAX = 24
STAMP_S = 0.1  # the unit of a stamp. A drone whose clock is too slow to tell two frames apart counts on
PAGE_BYTES = 6_400  # with the longest item after it, this still fits a reply
POSITION_BYTES = 5  # in a stream

FRAGMENTS_MAX = 64
_BITMAP_BYTES_MAX = FRAGMENTS_MAX // 8
_STAMP_BYTES = 3
STAMP_MAX = (1 << 8 * _STAMP_BYTES) - 1
_HEAD_BYTES_MAX = _STAMP_BYTES + _BITMAP_BYTES_MAX
_REQUEST_MAC_BYTES = 8
REPLY_MAC_BYTES = 4  # on each frame, and again on the whole message
_PART_BYTES = FRAME_BYTES - 1 - REPLY_MAC_BYTES
_JOINT_REPLY_BYTES = _PART_BYTES - 1 - REPLY_MAC_BYTES
LAST = 0x80


# Requests


@named("format nonce", bytes)
class OpenRequest(NamedTuple):
    """The drone's request to open a visit in this `format`. The reply is an `OpenReply`.

    No later format may change this layout.
    """

    format: int
    nonce: bytes  # it begins with the drone's time, so that a later opening has a greater one

    @property
    def is_probe(self) -> bool:
        """Whether this is only a *probe*, which opens no visit. Its reply just shows that the mote is in
        reach.
        """
        return self.nonce[NONCE_BYTES:] == PROBE_MARK


def parts_of_nonce(nonce: bytes) -> tuple[bytes, bytes, bytes]:
    """Split the unique number (`nonce`) of an opening into the drone's time, its count of openings and its
    sortie's name.

    Each part's bytes sort in the same order as its number.
    """
    size = NONCE_PART_BYTES
    return nonce[:size], nonce[size : 2 * size], nonce[2 * size : 3 * size]


@named("earliest_s latest_s newest name", bytes)
class TimeSync(NamedTuple):
    """Tells the mote the true time: this visit opened between `earliest_s` and `latest_s`.

    It gives the time of the opening and not the present time, so it stays true however late or often it
    arrives. The reply is a `FreshnessReport`.
    """

    earliest_s: int
    latest_s: int
    newest: int = 0  # 0, or 1 more than the version that the drone knows to be the newest
    name: bytes = b""  # of this visit, for the mote to keep until the next. A testbed's drone gives none


@named("is_early")
class FreshnessRequest(NamedTuple):
    """Asks for the mote's `FreshnessReport`.

    It is sent once, after the mote's data has been fetched, so that no earlier report can pass for the reply.
    """

    is_early: int = 0  # which makes it another request, to be asked before the mote is told the time


@named("unused")
class HealthRequest(NamedTuple):
    """Asks for the mote's vitals and battery (formats/health.py). The reply is `Data`."""

    unused: int = 0


@named("neighbour")
class LinksRequest(NamedTuple):
    """Asks for the mote's first few links from this neighbour's id on, in order. The reply is `Data`."""

    neighbour: int


@named("unused")
class RefusalsRequest(NamedTuple):
    """Asks when the mote has refused readings, and how many (formats/refusals.py). The reply is `Data`."""

    unused: int = 0


@named("stream start form since_tick picked", bytes)
class LogRequest(NamedTuple):
    """Asks for the entries of one of the mote's logs (a `stream`), from position `start` on.

    The reply is `Data` with some items (formats/page_log.py), and then the position of the last. The next
    reply begins with that item again, so that none can come between.

    With `since_tick` the mote picks the start itself. Among its shares, that is the last whose round began by
    that time. Among its own readings, it is the first after the last `ArchivedNotice`.
    """

    stream: int
    start: int
    form: int = 0  # of the items: `WHOLE`, `HEADS`, `OUTLINE` or `ROWS`
    since_tick: int = 0
    picked: bytes = b""  # if not empty, a bitmap of the entries that are wanted, lowest bit first


@named("start since_tick first numbers")
class OwnIndexRequest(NamedTuple):
    """Asks for the index of the mote's own readings, leaving out those that the drone already has.

    The drone has so many `numbers` from the `first` on. Otherwise it is like a `LogRequest`.
    formats/own_index.py has the reply.
    """

    start: int
    since_tick: int
    first: int
    numbers: int


@named("position is_recent digest")
class ArchivedNotice(NamedTuple):
    """Tells the mote that the archive has all its own readings before `position`. The reply is empty `Data`.

    The mote may then erase them, so it believes this only if its flash gives the same checksum (`digest`).
    """

    position: int
    is_recent: int = 0  # the drone has listed only the readings since the last notice
    digest: int = 0  # the CRC-32 of those that it has listed, one after another, as the archive has them


@named("start")
class ErasedRequest(NamedTuple):
    """Asks which unsealed readings the mote has erased, since other motes held them.

    The answer goes on from the given position in the mote's record of those. The reply is `Data`
    (formats/erased.py).
    """

    start: int


@named("spans", bytes)
class ErasedNotice(NamedTuple):
    """Tells the mote that the archive has its erased readings in these `spans` (formats/erased.py).

    The reply is empty `Data`.
    """

    spans: bytes


@named("epoch is_in_use roster_version body", bytes)
class KeyGrant(NamedTuple):
    """Hands a new mesh key to a mote that holds the drone's own roster. The reply is a `KeyReport`.

    A grant with no `body` withdraws that key, if the mote has it as its next.
    """

    epoch: int  # a later key has a higher one
    is_in_use: int  # or else the mote is to keep it as its next
    roster_version: int
    body: bytes  # the roster's digest, and then the key, encrypted

    @property
    def roster_digest(self) -> bytes:
        return self.body[:DIGEST_BYTES]

    def key_for(self, own_key: bytes) -> bytes:
        return wrap_key(own_key, self.epoch, self.body[DIGEST_BYTES:])


@named("ids")
class IdsNotice(NamedTuple):
    """Tells the mote how many ids the survey has given out, in case the drone's own files lose that.

    The reply is empty `Data`.
    """

    ids: int


@named("eui64", bytes)
class BoardRequest(NamedTuple):
    """Tells a device which board, by its radio's address (EUI-64), the drone accepts as this mote. Empty
    means none.

    The reply is `Data`: a byte that is 1 if this board is not that mote, and then its own address, if it has
    one. Such a duplicate stops acting as the mote before it replies.

    Three special values of `eui64` ask other questions:

    - `EMPTIED` asks whether this visit has had all that the board holds. If its flash may have kept something
      back, the reply is empty, and the next flight waits for the board.
    - `EMPTIED_AGAIN` asks the same at a later visit. Damage is then taken to be lasting.
    - `WHICH_BOARD` asks for a mark that lasts for the boot, by which a flight tells two boards under one id
      apart. A duplicate that once ran as the mote adds the random name that it drew when it was told to stop.
    """

    eui64: bytes


EMPTIED = b"\x00"
EMPTIED_AGAIN = b"\x01"
WHICH_BOARD = b"\x02"
MARK_BYTES = 4


@named("window_hours readings_per_hour record_bytes signature", bytes)
class Sizing(NamedTuple):
    """The settings that `survey change` may raise. As a request, it hands them to a mote, and the reply is
    `Data`: the sizing that the mote has on its flash, packed likewise, or nothing if it has none.

    The signature is under the master key, so any drone can tell that it is the survey's own.
    """

    window_hours: int
    readings_per_hour: int
    record_bytes: int
    signature: bytes = b""

    def covers(self, other: "Sizing") -> bool:
        """Whether none of its settings is lower than the other's."""
        return self[0] >= other[0] and self[1] >= other[1] and self[2] >= other[2]


@named("requests", bytes)
class JointRequest(NamedTuple):
    """Several short requests in one frame, each after a byte for its length.

    The reply is `Data` with as many of their replies as fit in one fragment. It has no more, since the mote's
    figures might change between two fragments.
    """

    requests: bytes


@named("unused")
class BootRequest(NamedTuple):
    """Asks for the mote's `BootReport`. It is sent only to a mote that has the mark `TELLS_OF_BOOT`."""

    unused: int = 0


def wrap_key(own_key: bytes, epoch: int, key: bytes) -> bytes:
    """Encrypt a mesh key for one mote, or decrypt it. `epoch` is the key's version.

    It uses a one-time pad made from the version, which is safe because each version has only one key.
    """
    if len(key) != MESH_KEY_BYTES:
        raise Malformed(f"a mesh key has {MESH_KEY_BYTES} bytes")
    pad = mac(own_key, b"wrap", pack_integers((epoch,)), MESH_KEY_BYTES)
    return (int.from_bytes(key) ^ int.from_bytes(pad)).to_bytes(MESH_KEY_BYTES)


Request = Union[
    OpenRequest,
    RosterPart,
    TimeSync,
    FreshnessRequest,
    HealthRequest,
    LinksRequest,
    KeyGrant,
    IdsNotice,
    RefusalsRequest,
    LogRequest,
    ArchivedNotice,
    BoardRequest,
    JointRequest,
    Sizing,
    ErasedRequest,
    ErasedNotice,
    OwnIndexRequest,
    BootRequest,
]


# Replies


@named("format roster_version has_health wall_s room_bytes neighbours life challenge", bytes)
class OpenReply(NamedTuple):
    """A mote's reply to an `OpenRequest`: its format, roster version and state, and the visit's challenge.

    Its clock's time, free room and neighbours are valid only if `has_health`. A mote that refuses the visit's
    format gives no challenge. No later format may move the first field.
    """

    format: int
    roster_version: int
    has_health: int
    wall_s: int
    room_bytes: int
    neighbours: int
    life: int  # as in its `OwnerRecord`; 0 in the testbed
    challenge: bytes


IS_TWIN = 1  # it is sure that another device has its id, and so only relays
DOUBTS_NOTICE = 2  # the last visit may not have been given all that is before its `ArchivedNotice`
IS_SET_IN_RAM = 4  # its flash has not taken the drone's setting of its clock
HAS_REFUSED = 8  # it has something to say to a `RefusalsRequest`
IS_FIRST_BOOT = 16  # of a first image
HAS_COPIES = 32  # of other motes' shares
HAS_UNSAVED_VISIT = 64  # its flash has not taken the time of the last visit
HAS_STEPPED = 128  # since it was last set, its clock has surely gone wrong, though it may be right again
WAS_OVERLOADED = 256  # within the window, its mesh was offered more readings than it could seal in time
IS_RESIZED = 512  # it has a `Sizing` on its flash
HAS_ERASED = 1_024  # held readings, which have neither sealed nor been named in an `ErasedNotice`
TELLS_OF_BOOT = 2_048  # it answers a `BootRequest`, as release 0.6.0 does not


@named("roster_version pending visited_s run_salt run_readings run_stamp_s marks next_salt visit_name", bytes)
class FreshnessReport(NamedTuple):
    """A mote's report of its roster, pending readings, clock and last visit, by which the drone judges it.

    drone/state/ does the judging.
    """

    roster_version: int
    pending: int  # its own readings that have not sealed
    visited_s: int = 0  # the earliest true time of its last visit before this one
    run_salt: int = 0  # the first of a run of its readings (mote/time/stamps.py)
    run_readings: int = 0
    run_stamp_s: int = 0  # that one more would have had at the opening
    marks: int = 0  # a sum of `IS_TWIN` and the like
    next_salt: int = 0  # of its next reading, so that the drone can tell which were taken after this visit
    visit_name: bytes = b""  # of its last visit before this one, as a `TimeSync` gave it


@named("raw", bytes)
class Data(NamedTuple):
    """A reply of raw bytes, whose meaning depends on the request."""

    raw: bytes


@named("epoch roster_version roster_ids epoch_in_use roster_digest", bytes)
class KeyReport(NamedTuple):
    """A mote's report of its newest mesh key's version (`epoch`), the version in use, and its roster.

    The mote drops a roster that the drone does not know.
    """

    epoch: int
    roster_version: int
    roster_ids: int = 0  # the survey has at least so many, by its rosters or an `IdsNotice`
    epoch_in_use: int = 0
    roster_digest: bytes = b""  # since a backup of the drone's record can give a version a second meaning


@named("first_number up_s ran_s setting righted_s held_ago_s")
class BootReport(NamedTuple):
    """A mote's report of its present boot, and of its clock as this visit found it."""

    first_number: int  # of this boot's readings. All from it to the next have been accepted
    up_s: int  # since the boot, at the least
    ran_s: int  # since the first boot on this flash, at the least
    setting: int  # its clock's correction, and whether that is in doubt (formats/records.py)
    righted_s: int  # the earliest true time of the last visit that found its clock wrong, or 0
    held_ago_s: int = 0  # one more than the time since a round told it of held pages, or 0 if none has


VisitReply = Union[OpenReply, FreshnessReport, Data, KeyReport, BootReport]

REQUESTS: Codec[Request] = Codec(get_args(Request))
REPLIES: Codec[VisitReply] = Codec(get_args(VisitReply))


def pack_reply(reply: VisitReply) -> Iterator[bytes]:
    yield REPLIES.pack(reply)


def pack_data(items: Iterable[bytes]) -> Iterator[bytes]:
    """Yield a `Data` reply piece by piece, each made only when it is about to be sent."""
    yield REPLIES.pack(Data(b""))
    yield from items


def requests_in(joint: JointRequest) -> list[Request]:
    requests = [REQUESTS.unpack(raw) for raw in messages_in(joint.requests)]
    if any(
        isinstance(one, (OpenRequest, LogRequest, OwnIndexRequest, ErasedRequest, JointRequest))
        for one in requests
    ):
        raise Malformed("a request must come alone")
    return requests


def join_replies(replies: Iterable[Iterable[bytes]]) -> bytes:
    joined = b""
    for pieces in replies:
        raw = b"".join(pieces)
        if len(joined) + 1 + len(raw) > _JOINT_REPLY_BYTES:
            break
        joined += bytes((len(raw),)) + raw
    return joined


def messages_in(raw: bytes) -> Iterator[bytes]:
    while raw:
        if raw[0] >= len(raw):
            raise Malformed("a message is cut short")
        yield raw[1 : 1 + raw[0]]
        raw = raw[1 + raw[0] :]


def in_pieces(raw: bytes, size: int) -> list[bytes]:
    return [raw[at : at + size] for at in range(0, len(raw), size)]


# Frames


def parse_request_frame(own_key: bytes, challenge: bytes, frame: bytes) -> tuple["Answering", int, int]:
    """Check and parse a frame from the drone, or raise `Malformed`.

    Return the exchange that it belongs to, a bitmap of the reply's fragments that the drone has, and its
    stamp. Only an opening needs no challenge, and has no stamp.
    """
    if not 0 < len(frame) <= FRAME_BYTES or frame[0] > _HEAD_BYTES_MAX:
        raise Malformed("it is no frame of a visit")
    head = frame[1 : 1 + frame[0]]
    request = REQUESTS.unpack(frame[1 + frame[0] : -_REQUEST_MAC_BYTES])
    is_opening = isinstance(request, OpenRequest)
    stamp_bytes = 0 if is_opening else _STAMP_BYTES
    stamp, had = int.from_bytes(head[:stamp_bytes]), int.from_bytes(head[stamp_bytes:])
    exchange = Answering(own_key, challenge, request)
    if not (challenge or is_opening) or not compare_digest(frame, exchange.request_frame(had, stamp)):
        raise Malformed("a request is forged, damaged or of another visit")
    return exchange, had, stamp


class Answering:
    """The mote's side of an exchange: a request and the fragments of its reply, under a key of their own."""

    def __init__(self, own_key: bytes, challenge: bytes, request: Request) -> None:
        self.request = request
        self._packed = REQUESTS.pack(request)
        bound = b"" if type(request) is OpenRequest else challenge
        self._key = mac(own_key, b"visit", self._packed + bound, 32)
        self._frame_digest = blake2s(key=self._key, person=b"frame", digest_size=REPLY_MAC_BYTES)
        self._message_digest = blake2s(key=self._key, person=b"message", digest_size=REPLY_MAC_BYTES)

    def request_frame(self, had: int, stamp: int = 1) -> bytes:
        head = b"" if type(self.request) is OpenRequest else stamp.to_bytes(_STAMP_BYTES)
        head += had.to_bytes(_HEAD_BYTES_MAX).lstrip(b"\0")
        signed = bytes((len(head),)) + head + self._packed
        return signed + mac(self._key, b"request", signed, _REQUEST_MAC_BYTES)

    def fragments(self, message: Iterable[bytes], had: int) -> Iterator[bytes]:
        """Yield the frames of the reply `message`, leaving out those whose bits are set in `had`.

        Only one fragment and one part of the message are in RAM at a time.
        """
        place = 0
        waiting = b""
        for piece in self._with_mac(message):
            waiting += piece
            while len(waiting) > _PART_BYTES:
                if not had >> place & 1:
                    yield self._frame(place, waiting[:_PART_BYTES])
                place += 1
                waiting = waiting[_PART_BYTES:]
                if place == FRAGMENTS_MAX:
                    raise Malformed("the reply has too many fragments")
        if not had >> place & 1:
            yield self._frame(place | LAST, waiting)

    def _with_mac(self, message: Iterable[bytes]) -> Iterator[bytes]:
        digest = self._message_digest.copy()
        for piece in message:
            digest.update(piece)
            yield piece
        yield digest.digest()

    def _frame(self, place: int, part: bytes) -> bytes:
        body = bytes((place,)) + part
        digest = self._frame_digest.copy()
        digest.update(body)
        return body + digest.digest()
