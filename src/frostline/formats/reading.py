"""A reading as it travels and is stored: who took it, when, the payload, and its source's MAC.

The MAC is under the source's own key, so other motes carry a reading without being able to check or
forge it. Only the drone checks it.

Its first bit says that the source's clock was in doubt, and its second that the sensor marked it as urgent.
Here and in an id, those two flags are the highest bits of the salt.

Its time is called its *stamp*, and is counted in *ticks*. Its *salt* is a number that makes its id unique
(numbers.py).
"""

from struct import pack, unpack
from typing import TYPE_CHECKING

from frostline.coding.primitives import compare_digest
from frostline.formats.limits import PAYLOAD_BYTES, SOURCES_MAX, mac

if TYPE_CHECKING:
    from frostline.formats.survey import Survey

TICK_S = 20  # fine enough for a time good to a minute, and three bytes of it last ten years
LAST_TICK = (1 << 24) - 1
SALT_BITS = 36
SALTS = IN_DOUBT = 1 << SALT_BITS
URGENT = 2 * IN_DOUBT
URGENT_BIT = 0x40  # of a reading's first byte
_FLAGS = 0, URGENT, IN_DOUBT, IN_DOUBT | URGENT  # by a reading's first two bits
_HEAD_BYTES = 7  # the flags, source and salt
_PAYLOAD_START = _HEAD_BYTES + 3
MAC_BYTES = 4
BODY_BYTES = _PAYLOAD_START + PAYLOAD_BYTES
READING_BYTES = BODY_BYTES + MAC_BYTES
_FIELDS = f">{_HEAD_BYTES}s3s{PAYLOAD_BYTES}s{MAC_BYTES}s"


def tick_of(at_s: float) -> int:
    """The tick that a reading taken at `at_s` is stamped with. It is clamped, since a clock may
    be far wrong.
    """
    return int(min(max(at_s / TICK_S, 0), LAST_TICK))


def is_clamped(at_s: float) -> bool:
    """Whether a time is at an end of the stamps' range, so that it says nothing of when the reading was
    taken.

    A clock that was before hour 0, as at 1970, gives all its readings such a stamp.
    """
    return tick_of(at_s) in (0, LAST_TICK)


def sign_reading(own_key: bytes, source: int, salt: int, at_s: float, payload: bytes) -> bytes:
    """Pack a reading, and sign it with its source's key. `salt` may include `IN_DOUBT` and `URGENT`."""
    if len(payload) != PAYLOAD_BYTES or not 0 <= source < SOURCES_MAX or not 0 <= salt < 4 * SALTS:
        raise ValueError("a reading's source, salt or payload does not fit its field")
    body = _head_of(source, salt) + tick_of(at_s).to_bytes(3) + payload
    return body + _source_mac(own_key, body)


def _head_of(source: int, salt: int) -> bytes:
    flags = _FLAGS.index(salt - salt % SALTS)
    return ((flags * SOURCES_MAX + source) * SALTS + salt % SALTS).to_bytes(_HEAD_BYTES)


def reading_id(raw: bytes) -> str:
    return describe_reading(raw)[0]


def describe_reading(raw: bytes) -> tuple[str, int, float, bytes]:
    """A reading's id, source, time and payload.

    They are parsed in one pass, since a decode does this by the ten thousand. The id is the source, and then
    the time, salt and MAC in hex.
    """
    head, tick, payload, source_mac = unpack(_FIELDS, raw)
    source, salt = divmod(int.from_bytes(head), SALTS)
    if source >= SOURCES_MAX:
        source, salt = source % SOURCES_MAX, salt | _FLAGS[source // SOURCES_MAX]
    name = f"{source}-{tick.hex()}-{salt:x}{source_mac.hex()}"
    return name, source, float(int.from_bytes(tick) * TICK_S), payload


def raw_of(reading: str, payload: bytes) -> bytes:
    """The reading with this id and payload. Raises `ValueError` or `OverflowError` if that is no id."""
    source, tick, rest = reading.split("-")
    head = _head_of(int(source), salt_of(reading))
    return pack(_FIELDS, head, bytes.fromhex(tick), payload, bytes.fromhex(rest[-2 * MAC_BYTES :]))


def salt_of(reading: str) -> int:
    return int(reading.rpartition("-")[2][: -2 * MAC_BYTES], 16)


def has_flags(reading: str) -> bool:
    """Whether the reading with this id is marked as in doubt or as urgent. That makes its id longer."""
    return len(reading.rpartition("-")[2]) == len(f"{IN_DOUBT:x}") + 2 * MAC_BYTES


def is_marked_in_doubt(reading: str) -> bool:
    return has_flags(reading) and salt_of(reading) & IN_DOUBT != 0


def is_marked_urgent(reading: str) -> bool:
    return has_flags(reading) and salt_of(reading) & URGENT != 0


def is_urgent(raw: bytes) -> bool:
    """Whether a reading is marked as urgent. Only its first byte is read, so it may be cut."""
    return raw[0] & URGENT_BIT != 0


def stamp_s_of(reading: str) -> float:
    """The time, in survey seconds, that the source signed into the reading with this id."""
    return float(int(reading.split("-")[1], 16) * TICK_S)


def source_of(raw: bytes) -> int:
    return (int.from_bytes(raw[:_HEAD_BYTES]) >> SALT_BITS) % SOURCES_MAX


def is_authentic(survey: "Survey", raw: bytes) -> bool:
    return len(raw) == READING_BYTES and compare_digest(raw[BODY_BYTES:], true_mac(survey, raw[:BODY_BYTES]))


def is_signed_with(own_key: bytes, raw: bytes) -> bool:
    """Whether the source that has this key signed the reading."""
    return len(raw) == READING_BYTES and raw[BODY_BYTES:] == _source_mac(own_key, raw[:BODY_BYTES])


def true_mac(survey: "Survey", body: bytes) -> bytes:
    """The MAC that a reading with this `body` must have, under its source's key.

    Nobody has the key of a mote that was never deployed, so such a source fails like any other forgery.
    """
    return _source_mac(survey.key_of(source_of(body)), body)


def _source_mac(own_key: bytes, body: bytes) -> bytes:
    return mac(own_key, b"reading", body, MAC_BYTES)
