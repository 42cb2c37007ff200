"""A trace's records. MicroPython runs this file too, and reads one record at a time.

(BOOT,), and then (the config's fields, the random state, clock_s, protocol)
(CALL, method, arguments)
(FLASH, method, arguments, result, the name of what it raised)    within a boot or a call
(END, result, the name of what it raised, outputs)                of a boot or a call
(ORDER, order)                                                    which the host has taken, or None
(HOUR,)                                                           an hour of the survey has ended
"""

from collections.abc import Iterable
from struct import pack, unpack_from
from typing import TYPE_CHECKING, Any, Final

from frostline.coding.primitives import crc32
from frostline.mote.link.orders import Listen, Result, Sampling, Send, Sleep
from frostline.mote.link.timed_orders import Heard, Outcome, Receive, TimedOrder, Transmit

if TYPE_CHECKING:
    from typing import BinaryIO

BOOT, CALL, FLASH, END, ORDER, HOUR = range(6)
ORDERS_KEPT: Final = 8  # an outcome names its order by its place among the last so many

_NONE, _FALSE, _TRUE, _INT, _FLOAT, _BYTES, _TEXT, _TUPLE = range(8)
_FIELDS: Final[dict[type, str]] = {
    Sampling: "channels first period purpose window_s",
    Sleep: "samplings until",
    Listen: "channel quiet most purpose peek",
    Send: "channel tone frames purpose",
    TimedOrder: "sampling ack action until tells_busy",
    Transmit: "at to frames purpose assess wants_ack wake_ups lead channel",
    Receive: "at give_up until sender purpose count ack channel",
    Result: "sensed sender frame is_partial is_late",
    Heard: "sender to frame tick rendezvous",
    Outcome: "has_acted was_missed was_busy heard frames_sent on_s celsius",
}


def plain(value: Any) -> Any:
    """As it would come back from a trace. An order or a result is its kind's name, and then its fields."""
    if fields := _FIELDS.get(type(value)):
        return plain([type(value).__name__] + [getattr(value, field) for field in fields.split()])
    if isinstance(value, (list, tuple)):
        return tuple(plain(item) for item in value)
    return bytes(value) if isinstance(value, (bytearray, memoryview)) else value


def result_from(fields: tuple[Any, ...], order: Any) -> Result:
    if fields[0] == "Result":
        return Result(*fields[1:])
    outcome = Outcome(order)
    for place, field in enumerate(_FIELDS[Outcome].split()):
        setattr(outcome, field, fields[1 + place])
    outcome.heard = [Heard(*heard[1:]) for heard in fields[4]]
    return outcome


def outputs_of(mote: Any) -> tuple[Any, ...]:
    return mote.wake_at_s, mote.outbox, [(notice.reading, notice.state) for notice in mote.notices]


def summary_of(frames: Iterable[bytes]) -> tuple[int, int]:
    """A reply to the drone is recorded as its number of frames and their CRC, and only once it has ended.

    The compiled build reads the flash ahead of its frames where the source does so between them.
    """
    count = checksum = 0
    for frame in frames:
        count += 1
        checksum = crc32(pack("<I", len(frame)) + frame, checksum)
    return count, checksum


def write(file: "BinaryIO", *record: object) -> None:
    raw = _packed(plain(record))
    file.write(pack("<I", len(raw)) + raw)


def read(file: "BinaryIO") -> tuple[Any, ...]:
    """Empty at the end of the file."""
    size = file.read(4)
    return _unpacked(file.read(unpack_from("<I", size)[0]), 0)[0] if size else ()


def _packed(value: Any) -> bytes:
    if value is None or isinstance(value, bool):
        return bytes((_NONE if value is None else _FALSE + value,))
    if isinstance(value, int):
        return pack("<Bq", _INT, value)
    if isinstance(value, float):
        return pack("<Bd", _FLOAT, value)
    if isinstance(value, tuple):
        return pack("<BI", _TUPLE, len(value)) + b"".join([_packed(item) for item in value])
    raw: bytes = value.encode() if isinstance(value, str) else value
    return pack("<BI", _TEXT if isinstance(value, str) else _BYTES, len(raw)) + raw


def _unpacked(raw: bytes, at: int) -> tuple[Any, int]:
    kind = raw[at]
    if kind <= _TRUE:
        return (None, False, True)[kind], at + 1
    if kind <= _FLOAT:
        return unpack_from("<q" if kind == _INT else "<d", raw, at + 1)[0], at + 9
    size = unpack_from("<I", raw, at + 1)[0]
    at += 5
    if kind != _TUPLE:
        content = raw[at : at + size]
        return content.decode() if kind == _TEXT else content, at + size
    items = []
    for _ in range(size):
        item, at = _unpacked(raw, at)
        items.append(item)
    return tuple(items), at
