"""What the drone and one mote say to each other in frames, under that mote's own key (docs/drone.md).

The drone asks in one frame, and the mote replies with a *burst*: one message, cut into numbered frames. To
mend a loss the drone asks the same again, with a bitmap of the frames that it has, so the mote keeps nothing
between requests. A visit opens with a `Hail`, whose reply carries a challenge, and every later tag binds it.

A mote's *catalogue* is a line for each round of which it holds codewords. It is cut into slices by time, and
a slice is told by its digest until the drone asks for more. Most motes hold the same, so few are asked.
"""

from collections.abc import Iterable, Iterator, Mapping
from hmac import compare_digest
from typing import NamedTuple

from frostline.errors import Malformed
from frostline.formats.answer import BatchState
from frostline.formats.batch import BatchName
from frostline.formats.frames import MOST_BATCHES, RosterPart, in_groups
from frostline.formats.packing import Codec, pack_integers
from frostline.formats.reading import TICK_S
from frostline.formats.survey import FRAME_BYTES, HOUR_S, tag

DIGEST_BYTES = 8
SLICES = 8
MARK_BYTES = 4  # a reading's tag, which tells it from its mote's others
MOST_FETCHED = 24  # batches in one request, so that their codewords fit a burst
CURRENT, EXACT, GAUGED = 1, 2, 4  # a report's flags

_SLICE_TICKS = 7 * HOUR_S // TICK_S  # so that eight slices outlast what a mote keeps
_MOST_FRAMES = 64
_MOST_BITMAP_BYTES = _MOST_FRAMES // 8
_REQUEST_TAG_BYTES = 8
_BURST_TAG_BYTES = 4  # on each frame, and again on the whole message
_PART_BYTES = FRAME_BYTES - 1 - _BURST_TAG_BYTES
_LAST = 0x80
TAIL_BYTES = FRAME_BYTES - 1 - _MOST_BITMAP_BYTES - _REQUEST_TAG_BYTES - 16  # room after a request's numbers


# Requests


class Hail(NamedTuple):
    """A nonce, then the `outline_digest` that the drone expects, if any. The reply is a `Report`."""

    nonce_and_expected: bytes


class WantLines(NamedTuple):
    """The reply is the `Lines` of these slices, a bitmap."""

    slices: int


class Fetch(NamedTuple):
    """The reply is `Goods`: the codewords of these batches of a round, a bitmap.

    `checks` is empty, or has a vector for each batch. A codeword whose coefficients are orthogonal to its
    check would add no rank, and is not sent.
    """

    start_tick: int
    nonce: int
    numbers: int
    checks: bytes


class WantMarks(NamedTuple):
    """The reply is `Goods`: the marks of the mote's pending readings."""

    unused: int = 0


class FetchReadings(NamedTuple):
    """The reply is `Goods`: the pending readings with these marks."""

    marks: bytes


class SetTime(NamedTuple):
    """It ends the visit, so that a replay cannot turn the clock back. The reply is empty `Goods`."""

    now_s: int


Request = Hail | WantLines | Fetch | WantMarks | FetchReadings | SetTime | RosterPart


# Replies


class Report(NamedTuple):
    """Stamp, room and neighbours mean nothing without `GAUGED`. An expected outline is left out."""

    flags: int
    roster_version: int
    pending: int
    stamp_s: int
    room_bytes: int
    neighbours: int
    challenge_and_outline: bytes


class Lines(NamedTuple):
    fields: tuple[int, ...]


class Goods(NamedTuple):
    raw: bytes


Reply = Report | Lines | Goods

REQUESTS: Codec[Request] = Codec((Hail, WantLines, Fetch, WantMarks, FetchReadings, SetTime, RosterPart))
_REPLIES: Codec[Reply] = Codec((Report, Lines, Goods))


class Line(NamedTuple):
    """What a mote holds of one round."""

    start_tick: int
    nonce: int
    reach_hours: int
    held: int  # a bitmap of batches
    outcome: int  # 0 while unknown, then 1 more than the bitmap of those that sealed

    @property
    def slice(self) -> int:
        return self.start_tick // _SLICE_TICKS % SLICES

    def name_of(self, number: int) -> BatchName:
        return BatchName(self.start_tick, self.nonce, number, self.reach_hours)

    def state_of(self, number: int) -> BatchState:
        if not self.outcome:
            return BatchState.OPEN
        return BatchState.SEALED if self.outcome - 1 >> number & 1 else BatchState.UNSEALED


def pack_lines(lines: Iterable[Line]) -> Lines:
    return Lines(tuple(field for line in sorted(lines) for field in line))


def parse_lines(packed: Lines) -> list[Line]:
    lines = [Line(*fields) for fields in in_groups(packed.fields, len(Line._fields))]
    for line in lines:
        if line.start_tick >> 24 or line.nonce >> 32 or line.reach_hours >> 8 or line.held >> MOST_BATCHES:
            raise Malformed("a line of a catalogue names no round")
    return lines


def in_slices(lines: Iterable[Line]) -> list[list[Line]]:
    slices: list[list[Line]] = [[] for _ in range(SLICES)]
    for line in lines:
        slices[line.slice].append(line)
    return slices


def slice_digest(lines: Iterable[Line]) -> bytes:
    return tag(b"", b"slice", pack_integers(pack_lines(lines).fields), DIGEST_BYTES)


def outline_digest(outline: bytes) -> bytes:
    """An *outline* is the digests of all slices."""
    return tag(b"", b"outline", outline, DIGEST_BYTES)


def pack_codewords(codewords: Iterable[tuple[int, bytes]]) -> Goods:
    return Goods(b"".join(bytes((number, len(row))) + row for number, row in codewords))


def parse_codewords(goods: Goods) -> Iterator[tuple[int, bytes]]:
    """Each one's batch number and row."""
    raw, at = goods.raw, 0
    while at < len(raw):
        if at + 2 > len(raw) or (end := at + 2 + raw[at + 1]) > len(raw):
            raise Malformed("a codeword is cut short")
        yield raw[at], raw[at + 2 : end]
        at = end


def mark_in(reading_id: str) -> bytes:
    return bytes.fromhex(reading_id[-2 * MARK_BYTES :])


def in_pieces(raw: bytes, size: int) -> list[bytes]:
    return [raw[at : at + size] for at in range(0, len(raw), size)]


# Frames


def is_visit_frame(raw: bytes) -> bool:
    """Or else it is one of the requests of `requests.py`, which begin with a letter."""
    return bool(raw) and raw[0] <= _MOST_BITMAP_BYTES


def parse_request_frame(own_key: bytes, challenge: bytes, frame: bytes) -> tuple["Exchange", int]:
    """The exchange, and the bitmap of its frames that the drone has. With no challenge only a hail passes."""
    if not is_visit_frame(frame) or len(frame) > FRAME_BYTES:
        raise Malformed("it is no frame of a visit")
    had = int.from_bytes(frame[1 : 1 + frame[0]])
    request = REQUESTS.unpack(frame[1 + frame[0] : -_REQUEST_TAG_BYTES])
    exchange = Exchange(own_key, challenge, request)
    if not (challenge or isinstance(request, Hail)) or not compare_digest(frame, exchange.request_frame(had)):
        raise Malformed("a request is forged, damaged or of another visit")
    return exchange, had


class Exchange:
    """One request and its burst, under a key of their own."""

    def __init__(self, own_key: bytes, challenge: bytes, request: Request) -> None:
        self.request = request
        self._packed = REQUESTS.pack(request)
        self._key = tag(own_key, b"visit", self._packed + (b"" if type(request) is Hail else challenge), 32)

    def request_frame(self, had: int) -> bytes:
        bitmap = had.to_bytes(-(-had.bit_length() // 8))
        signed = bytes((len(bitmap),)) + bitmap + self._packed
        return signed + tag(self._key, b"request", signed, _REQUEST_TAG_BYTES)

    def burst(self, reply: Reply, had: int) -> bytes:
        """The frames not yet had, end to end. Only the last can be short, so `in_pieces` parts them."""
        parts = in_pieces(self._sign(b"message", _REPLIES.pack(reply)), _PART_BYTES)
        if len(parts) > _MOST_FRAMES:
            raise Malformed("the reply does not fit a burst")
        return b"".join(
            self._sign(b"frame", bytes((place | _LAST * (place == len(parts) - 1),)) + part)
            for place, part in enumerate(parts)
            if not had >> place & 1
        )

    def open_frame(self, frame: bytes) -> tuple[int, bytes]:
        """A frame's place in the burst, and what `join` needs of it."""
        part = self._verify(b"frame", frame)
        if not part or part[0] & ~_LAST >= _MOST_FRAMES:
            raise Malformed("a frame has no place in a burst")
        return part[0] & ~_LAST, part

    def join(self, parts: Mapping[int, bytes]) -> Reply | None:
        """None while a frame is missing. Frames of two replies, as after a change of mind, are malformed."""
        if not parts or max(parts) >= len(parts) or not any(part[0] & _LAST for part in parts.values()):
            return None
        message = b"".join(parts[place][1:] for place in range(len(parts)))
        return _REPLIES.unpack(self._verify(b"message", message))

    def _sign(self, purpose: bytes, body: bytes) -> bytes:
        return body + tag(self._key, purpose, body, _BURST_TAG_BYTES)

    def _verify(self, purpose: bytes, raw: bytes) -> bytes:
        body = raw[:-_BURST_TAG_BYTES]
        if not compare_digest(raw, self._sign(purpose, body)):
            raise Malformed("a reply is forged, damaged or of another request")
        return body
