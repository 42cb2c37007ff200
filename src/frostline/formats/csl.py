"""The three frames of the link layer `csl` (docs/design.md). README.md here has the bytes.

Each has a MAC that binds its sender and its receiver, so that neither costs any bytes. A *stamp* is the
sender's link clock at the frame's first byte, and a *level* says how often the sender samples the channel. A
sender `is_unsteady` while its clock keeps jumping.
"""

from typing import Final

from frostline.formats.limits import FRAME_BYTES, MOTES_MAX, mac
from frostline.formats.limits import FRAME_MAC_BYTES as MAC_BYTES
from frostline.formats.malformed import Malformed
from frostline.formats.packing import pack_integers, split_integers, unpack_integers
from frostline.formats.value import Value

# The top three bits of the first byte. No message begins so.
_CALL: Final = 0x20
_ACK: Final = 0x40
_BEACON: Final = 0x60
_KIND: Final = 0xE0
_UNSTEADY: Final = 0x10
_FLAG: Final = 0x08  # a call announces a train; a beacon is a search
_AHEAD: Final = 0x02  # a beacon has two MACs
# The receiver that the inner MAC binds, so it never shows a key to be in use
_ANYONE_AHEAD: Final = MOTES_MAX + 1
_LEVEL: Final = 0x07
_HANGS_UP: Final = 0x80  # beside a call's percentage
_STAMP_BYTES: Final = 3
_NOTE_BYTES: Final = 3
_CALL_BYTES: Final = 6  # before the train and the messages
_TRAIN_FIELDS: Final = 4
_TRAIN_BYTES_MAX: Final = 9
# The room in a call, of which each message takes a byte for its length
MESSAGES_BYTES: Final = FRAME_BYTES - _CALL_BYTES - _TRAIN_BYTES_MAX - MAC_BYTES


class Train(Value):
    """So many frames begin `delay` ticks after the call that announces them, and last for `ticks`."""

    def __init__(self, frames: int, delay: int, ticks: int, reply_wait: int) -> None:
        self.frames = frames
        self.delay = delay
        self.ticks = ticks
        # Ticks more than usual until the callee may reply, for a line or for those who share it
        self.reply_wait = reply_wait

    def fields(self) -> tuple[int, int, int, int]:
        return self.frames, self.delay, self.ticks, self.reply_wait


class Call(Value):
    """It carries short messages and perhaps announces a train. A retransmission keeps its `sequence`."""

    def __init__(
        self,
        level: int,
        is_unsteady: bool,
        stamp: int,
        sequence: int,
        percent_in: int,
        train: Train | None,
        messages: list[bytes],
        hangs_up: bool = False,
    ) -> None:
        self.level = level
        self.is_unsteady = is_unsteady
        self.stamp = stamp
        self.sequence = sequence
        self.percent_in = percent_in  # of the callee's frames that the caller hears; 0 if unknown
        self.train = train
        self.messages = messages
        self.hangs_up = hangs_up  # the caller will not listen for a reply

    def fields(self) -> tuple[int, bool, int, int, int, Train | None, list[bytes], bool]:
        return (
            self.level,
            self.is_unsteady,
            self.stamp,
            self.sequence,
            self.percent_in,
            self.train,
            self.messages,
            self.hangs_up,
        )


class Ack(Value):
    """It is made before the call comes, so it has a stamp and a report only after a wake-up frame."""

    def __init__(
        self, level: int, is_unsteady: bool, stamp: int | None, percent_in: int = 0, note: int = 0
    ) -> None:
        self.level = level
        self.is_unsteady = is_unsteady
        self.stamp = stamp  # of the call
        self.percent_in = percent_in
        self.note = note  # the protocol's, which is left out if it is 0

    def fields(self) -> tuple[int, bool, int | None, int, int]:
        return self.level, self.is_unsteady, self.stamp, self.percent_in, self.note


class Beacon(Value):
    """One of a series for anyone. `session` is drawn at each boot. `links` is as in a `Hello`."""

    def __init__(
        self,
        is_search: bool,
        is_unsteady: bool,
        stamp: int,
        session: int,
        number: int,
        lists_all: bool,
        links: tuple[int, ...],
    ) -> None:
        self.is_search = is_search
        self.is_unsteady = is_unsteady
        self.stamp = stamp
        self.session = session
        self.number = number
        self.lists_all = lists_all
        self.links = links

    def fields(self) -> tuple[bool, bool, int, int, int, bool, tuple[int, ...]]:
        return (
            self.is_search,
            self.is_unsteady,
            self.stamp,
            self.session,
            self.number,
            self.lists_all,
            self.links,
        )


def pack_call(key: bytes, sender: int, receiver: int, call: Call) -> bytes:
    first = _CALL | (_UNSTEADY if call.is_unsteady else 0) | (_FLAG if call.train else 0) | call.level
    last = call.percent_in | _HANGS_UP * call.hangs_up
    body = bytes((first,)) + call.stamp.to_bytes(_STAMP_BYTES) + bytes((call.sequence, last))
    if call.train:
        body += pack_integers(call.train.fields())
    for message in call.messages:
        body += bytes((len(message),)) + message
    return _signed(key, sender, receiver, body)


def open_call(key: bytes, sender: int, receiver: int, frame: bytes) -> Call | None:
    return read_call(frame) if _opened(key, sender, receiver, frame, _CALL) else None


def read_call(frame: bytes) -> Call | None:
    """What a frame says if it is a call, authentic or not."""
    body = frame[:-MAC_BYTES]
    if len(body) < _CALL_BYTES or body[0] & _KIND != _CALL:
        return None
    rest = body[_CALL_BYTES:]
    train: Train | None = None
    if body[0] & _FLAG:
        try:
            fields, rest = split_integers(rest, _TRAIN_FIELDS)
        except Malformed:
            return None
        if len(fields) < _TRAIN_FIELDS:
            return None
        train = Train(fields[0], fields[1], fields[2], fields[3])
    messages = []
    while rest:
        messages.append(rest[1 : 1 + rest[0]])
        rest = rest[1 + rest[0] :]
    stamp = int.from_bytes(body[1:4])
    hangs_up, percent_in = divmod(body[5], _HANGS_UP)
    level = body[0] & _LEVEL
    return Call(level, _is_unsteady(body), stamp, body[4], percent_in, train, messages, hangs_up > 0)


def pack_ack(key: bytes, sender: int, ack: Ack) -> bytes:
    stamp = b"" if ack.stamp is None else ack.stamp.to_bytes(_STAMP_BYTES) + bytes((ack.percent_in,))
    first = bytes((_ACK | (_UNSTEADY if ack.is_unsteady else 0) | ack.level,))
    return _signed(
        key, sender, MOTES_MAX, first + stamp + (ack.note.to_bytes(_NOTE_BYTES, "big") if ack.note else b"")
    )


def open_ack(key: bytes, sender: int, frame: bytes) -> Ack | None:
    body = _opened(key, sender, MOTES_MAX, frame, _ACK)
    if not body:
        return None
    note = 0 if len(body) % 2 else int.from_bytes(body[-_NOTE_BYTES:], "big")
    if len(body) < 2 + _STAMP_BYTES:
        return Ack(body[0] & _LEVEL, _is_unsteady(body), None, 0, note)
    return Ack(body[0] & _LEVEL, _is_unsteady(body), int.from_bytes(body[1:4]), body[4], note)


def pack_beacon(key: bytes, sender: int, beacon: Beacon, next_key: bytes = b"") -> bytes:
    """With a `next_key` it has a second MAC, for neighbours that have changed over without the sender."""
    flags = (_UNSTEADY if beacon.is_unsteady else 0) | (_FLAG if beacon.is_search else 0)
    body = bytes((_BEACON | flags | (_AHEAD if next_key else 0) | int(beacon.lists_all),))
    body += beacon.stamp.to_bytes(_STAMP_BYTES) + bytes((beacon.session, beacon.number))
    body += pack_integers(beacon.links)
    return _signed(
        key, sender, MOTES_MAX, _signed(next_key, sender, _ANYONE_AHEAD, body) if next_key else body
    )


def open_beacon(key: bytes, sender: int, frame: bytes) -> Beacon | None:
    body = _opened(key, sender, MOTES_MAX, frame, _BEACON)
    if frame and frame[0] & _AHEAD:
        body = body[:-MAC_BYTES] or _opened(key, sender, _ANYONE_AHEAD, frame[:-MAC_BYTES], _BEACON)
    if len(body) < 6:
        return None
    try:
        links = unpack_integers(body[6:])
    except Malformed:
        return None
    return Beacon(
        body[0] & _FLAG != 0,
        _is_unsteady(body),
        int.from_bytes(body[1:4]),
        body[4],
        body[5],
        body[0] & 1 != 0,
        links,
    )


def is_authentic(key: bytes, sender: int, receiver: int, frame: bytes) -> bool:
    """Whether it is any of the three, from that sender and under that key."""
    kind = frame[0] & _KIND if frame else 0
    to = receiver if kind == _CALL else MOTES_MAX
    return kind in (_CALL, _ACK, _BEACON) and bool(_opened(key, sender, to, frame, kind))


def _is_unsteady(body: bytes) -> bool:
    return body[0] & _UNSTEADY != 0


def _signed(key: bytes, sender: int, receiver: int, body: bytes) -> bytes:
    return body + mac(key, b"csl10", (sender << 24 | receiver).to_bytes(6) + body, MAC_BYTES)


def _opened(key: bytes, sender: int, receiver: int, frame: bytes, kind: int) -> bytes:
    """The body of an authentic frame of that kind, or else nothing."""
    body = frame[:-MAC_BYTES]
    return body if body and body[0] & _KIND == kind and _signed(key, sender, receiver, body) == frame else b""
