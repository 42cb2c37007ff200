"""The four frames of `csl`, the link layer that lets the radio sleep (docs/design.md). README.md has the
bytes.

A mote listens only in short *samples* of the channel, so a neighbour must *call* it at such a moment, after
some wake-up frames. Each frame has a MAC that covers its sender and its receiver, so that neither id costs
any bytes.

A *stamp* is the sender's link clock at the frame's first byte, and a *level* says how often the sender
samples. A sender `is_unsteady` while its clock keeps jumping. A *table* counts, for each radio channel, the
test frames (*probes*) that arrived from a neighbour (mote/link_layers/csl/sounding.py).
"""

from typing import Final

from frostline.formats.limits import FRAME_BYTES, MOTES_MAX, mac
from frostline.formats.limits import FRAME_MAC_BYTES as MAC_BYTES
from frostline.formats.malformed import Malformed
from frostline.formats.packing import pack_integers, split_integers, unpack_integers
from frostline.formats.value import Value

CHANNELS_USED: Final = 8  # the drone's, and the next seven
SWEEPS: Final = 15  # of a sounding, so that a count fits four bits

# The top three bits of the first byte. No message begins so.
_CALL: Final = 0x20
_ACK: Final = 0x40
_BEACON: Final = 0x60
_KIND: Final = 0xE0
_UNSTEADY: Final = 0x10
_FLAG: Final = 0x08  # a call announces a train; a beacon is a search
_SOUNDED: Final = 0x04  # a sounding follows the beacon's series. With no more to it, the frame is a probe
_AHEAD: Final = 0x02  # a beacon has two MACs
# The receiver that the inner MAC binds, so it never shows a key to be in use
_ANYONE_AHEAD: Final = MOTES_MAX + 1
_LEVEL: Final = 0x07
_HANGS_UP: Final = 0x80  # beside a call's percentage
_STAMP_BYTES: Final = 3
# A call's meeting channel has two bits above the stamp, and one above the percentage, which is halved.
_STAMPS: Final = 1 << 22
_PERCENTS: Final = 1 << 6
# The first bytes of the link layer's own messages in a call
_INVITATION: Final = b"\x21"
_TABLES: Final = b"\x22"
_LACKS_TABLES: Final = b"\x23"
_TABLE_BYTES: Final = CHANNELS_USED // 2
NOTICES_BYTES: Final = 6 + _STAMP_BYTES + 2 * _TABLE_BYTES  # for all of those, with their lengths
_NOTE_BYTES: Final = 3
_CALL_BYTES: Final = 6  # before the train and the messages
_TRAIN_FIELDS: Final = 4
_TRAIN_BYTES_MAX: Final = 9
# The room in a call, of which each message takes a byte for its length
MESSAGES_BYTES: Final = FRAME_BYTES - _CALL_BYTES - _TRAIN_BYTES_MAX - MAC_BYTES


class Train(Value):
    """The announcement of a *train*, which is a burst of frames that follows a call.

    The burst begins `delay` ticks after the call, and lasts for `ticks`.
    """

    def __init__(self, frames: int, delay: int, ticks: int, reply_wait: int, channel: int = 0) -> None:
        self.frames = frames
        self.delay = delay
        self.ticks = ticks
        # Ticks more than usual until the callee may reply, for a line or for those who share it
        self.reply_wait = reply_wait
        self.channel = channel

    def fields(self) -> tuple[int, int, int, int, int]:
        return self.frames, self.delay, self.ticks, self.reply_wait, self.channel


class Call(Value):
    """The frame that opens an exchange with a neighbour. It carries short messages, and may announce a burst.

    A retransmission keeps its `sequence`.
    """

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
        self.meeting = 0  # a channel that both ends are to sample for some minutes
        self.lacks_tables = False  # the caller lacks the table of the way to the callee
        self.invitation: int | None = None  # the stamp at which the caller's sounding begins
        self.tables = b""  # from `pack_tables`, or nothing

    def fields(self) -> tuple[object, ...]:
        return (
            self.level,
            self.is_unsteady,
            self.stamp,
            self.sequence,
            self.percent_in,
            self.train,
            self.messages,
            self.hangs_up,
            self.meeting,
            self.lacks_tables,
            self.invitation,
            self.tables,
        )


class Ack(Value):
    """The frame that acknowledges a call.

    It must be prepared before the call comes. So it has the time and the link's quality only if a wake-up
    frame gave warning.
    """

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
    """A frame that a mote broadcasts, in a series, so that neighbours find it and measure the link.

    `session` is drawn at each boot. `links` is as in a `Hello`.
    """

    def __init__(
        self,
        is_search: bool,
        is_unsteady: bool,
        stamp: int,
        session: int,
        number: int,
        lists_all: bool,
        links: tuple[int, ...],
        is_sounded: bool = False,
    ) -> None:
        self.is_search = is_search
        self.is_unsteady = is_unsteady
        self.stamp = stamp
        self.session = session
        self.number = number
        self.lists_all = lists_all
        self.links = links
        self.is_sounded = is_sounded  # a sounding follows the series

    def fields(self) -> tuple[bool, bool, int, int, int, bool, tuple[int, ...], bool]:
        return (
            self.is_search,
            self.is_unsteady,
            self.stamp,
            self.session,
            self.number,
            self.lists_all,
            self.links,
            self.is_sounded,
        )


def pack_call(key: bytes, sender: int, receiver: int, call: Call) -> bytes:
    first = _CALL | (_UNSTEADY if call.is_unsteady else 0) | (_FLAG if call.train else 0) | call.level
    last = (call.percent_in + 1) // 2 % _PERCENTS | _PERCENTS * (call.meeting % 2) | _HANGS_UP * call.hangs_up
    stamp = call.stamp | _STAMPS * (call.meeting // 2)
    body = bytes((first,)) + stamp.to_bytes(_STAMP_BYTES) + bytes((call.sequence, last))
    if train := call.train:
        delay = train.delay * CHANNELS_USED + train.channel
        body += pack_integers((train.frames, delay, train.ticks, train.reply_wait))
    messages = call.messages + [_LACKS_TABLES] if call.lacks_tables else call.messages
    if call.invitation is not None:
        messages = messages + [_INVITATION + call.invitation.to_bytes(_STAMP_BYTES)]
    if call.tables:
        messages = messages + [_TABLES + call.tables]
    for message in messages:
        body += bytes((len(message),)) + message
    return _signed(key, sender, receiver, body)


def pack_tables(way_in: bytes, way_out: bytes) -> bytes:
    """Pack a link's two tables, for the way in and the way out. Either may be empty, if it is unknown."""
    counts = (way_in or bytes(CHANNELS_USED)) + (way_out or bytes(CHANNELS_USED))
    return bytes([counts[at] << 4 | counts[at + 1] for at in range(0, len(counts), 2)])


def unpack_tables(packed: bytes) -> tuple[bytes, bytes]:
    counts = bytes([byte >> shift & 15 for byte in packed for shift in (4, 0)])
    way_in, way_out = counts[:CHANNELS_USED], counts[CHANNELS_USED:]
    return way_in if any(way_in) else b"", way_out if any(way_out) else b""


def open_call(key: bytes, sender: int, receiver: int, frame: bytes) -> Call | None:
    return read_call(frame) if _opened(key, sender, receiver, frame, _CALL) else None


def read_call(frame: bytes) -> Call | None:
    """Parse a frame as a `Call` without checking its MAC. Return None if it is not one."""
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
        delay, channel = divmod(fields[1], CHANNELS_USED)
        train = Train(fields[0], delay, fields[2], fields[3], channel)
    stamp, last = int.from_bytes(body[1:4]), body[5]
    level, percent_in = body[0] & _LEVEL, 2 * (last % _PERCENTS)
    call = Call(level, _is_unsteady(body), stamp % _STAMPS, body[4], percent_in, train, [], last >= _HANGS_UP)
    call.meeting = stamp // _STAMPS * 2 + last // _PERCENTS % 2
    while rest:
        message, rest = rest[1 : 1 + rest[0]], rest[1 + rest[0] :]
        if message == _LACKS_TABLES:
            call.lacks_tables = True
        elif len(message) == 1 + _STAMP_BYTES and message[:1] == _INVITATION:
            call.invitation = int.from_bytes(message[1:])
        elif len(message) == 1 + 2 * _TABLE_BYTES and message[:1] == _TABLES:
            call.tables = message[1:]
        else:
            call.messages.append(message)
    return call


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
    """Pack and sign a beacon.

    With a `next_key` it gets a second MAC, for neighbours that have changed to that key before the sender.
    """
    flags = (_UNSTEADY if beacon.is_unsteady else 0) | (_FLAG if beacon.is_search else 0)
    flags |= _SOUNDED if beacon.is_sounded else 0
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
        body[0] & _SOUNDED != 0,
    )


def pack_probe(key: bytes, sender: int) -> bytes:
    """Pack a probe, the short frame by which neighbours measure a channel.

    All of a mote's probes are the same. Only their times and channels matter.
    """
    return _signed(key, sender, MOTES_MAX, bytes((_BEACON | _SOUNDED,)))


def is_authentic(key: bytes, sender: int, receiver: int, frame: bytes) -> bool:
    """Whether `frame` is a frame of this link layer that `sender` signed under `key`."""
    kind = frame[0] & _KIND if frame else 0
    to = receiver if kind == _CALL else MOTES_MAX
    return kind in (_CALL, _ACK, _BEACON) and bool(_opened(key, sender, to, frame, kind))


def _is_unsteady(body: bytes) -> bool:
    return body[0] & _UNSTEADY != 0


def _signed(key: bytes, sender: int, receiver: int, body: bytes) -> bytes:
    return body + mac(key, b"csl10", (sender << 24 | receiver).to_bytes(6) + body, MAC_BYTES)


def _opened(key: bytes, sender: int, receiver: int, frame: bytes, kind: int) -> bytes:
    """The frame without its MAC, if it is authentic and of this `kind`, or else b""."""
    body = frame[:-MAC_BYTES]
    return body if body and body[0] & _KIND == kind and _signed(key, sender, receiver, body) == frame else b""
