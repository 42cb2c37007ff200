"""The records of a *trace*, which logs every call into one mote so that they can be replayed elsewhere.

MicroPython runs this file too, and reads one record at a time. Each is a tuple:

- (BOOT,), and then (the config's fields, the random state, clock_s, protocol).
- (CALL, method, arguments).
- (FLASH, method, arguments, result, the name of what it raised), within a boot or a call.
- (END, result, the name of what it raised, outputs), at the end of a boot or a call.
- (ORDER, order): the mote's next *order* to its radio, or None.
- (HOUR,): an hour of the survey has ended.
"""

from collections.abc import Iterable
from struct import pack, unpack
from typing import TYPE_CHECKING, Any, Final, cast

from frostline.coding.primitives import crc32
from frostline.mote.link.orders import Listen, Result, Sampling, Send, Sleep
from frostline.mote.link.timed_orders import Heard, Outcome, Receive, TimedOrder, Transmit
from frostline.testbed.traces import codec

if TYPE_CHECKING:
    from typing import BinaryIO

BOOT, CALL, FLASH, END, ORDER, HOUR = range(6)
ORDERS_KEPT: Final = 8  # an outcome names its order by its place among the last so many

FIELDS: Final[dict[type, str]] = {
    Sampling: "channels first period purpose window_s slots",
    Sleep: "samplings until",
    Listen: "channel quiet most purpose peek",
    Send: "channel tone frames purpose",
    TimedOrder: "sampling ack action until tells_busy",
    Transmit: "at to frames purpose assess wants_ack wake_ups lead channel hops",
    Receive: "at give_up until sender purpose count ack channel hops",
    Result: "sensed sender frame is_partial is_late",
    Heard: "sender to frame tick rendezvous",
    Outcome: "has_acted was_missed was_busy heard frames_sent on_s celsius",
}


def _listed(value: Any) -> list[Any]:
    """Turn an order or a result into a list for a trace: its kind's name, and then its fields.

    A burst that makes its frames on demand becomes the list of those frames.
    """
    if type(value) not in FIELDS:
        return list(value)
    return [type(value).__name__] + [getattr(value, field) for field in FIELDS[type(value)].split()]


def plain(values: tuple[Any, ...]) -> tuple[Any, ...]:
    """Convert `values` to the plain form in which they would be read back from a trace."""
    return tuple(codec.as_read(values, _listed))


def result_from(fields: tuple[Any, ...], order: Any) -> Result:
    return Result(*fields[1:]) if fields[0] == "Result" else outcome_from(fields[1:], order)


def outcome_from(fields: Iterable[Any], order: Any) -> Outcome:
    outcome: Any = Outcome(order)
    for name, value in zip(FIELDS[Outcome].split(), fields):  # noqa: B905
        setattr(outcome, name, value)
    outcome.heard = [Heard(*heard[-len(FIELDS[Heard].split()) :]) for heard in outcome.heard]
    return cast(Outcome, outcome)


def outputs_of(mote: Any) -> tuple[Any, ...]:
    return mote.wake_at_s, mote.outbox, [(notice.reading, notice.state) for notice in mote.notices]


def summary_of(frames: Iterable[bytes]) -> tuple[int, int]:
    """The number of frames in a reply to the drone, and their CRC, which is all that a trace records of it.

    It is recorded only once the reply has ended. The compiled build reads the flash ahead of its frames,
    where the source does so between them.
    """
    count = checksum = 0
    for frame in frames:
        count += 1
        checksum = crc32(pack("<I", len(frame)) + frame, checksum)
    return count, checksum


def write(file: "BinaryIO", *record: object) -> None:
    raw = codec.encoded(record, _listed)
    file.write(pack("<I", len(raw)) + raw)


def read(file: "BinaryIO") -> tuple[Any, ...]:
    """Read the next record of a trace, or return () at the end of the file."""
    size = file.read(4)
    return tuple(codec.read_from(file, unpack("<I", size)[0])) if size else ()
