"""The layout of readings on their way up the tree to a round's leader, which are called *cargo*.

An item of cargo is a priority (*rank*), of which the lowest goes first, and then a reading (reading.py) that
may lack the zeros at the end of its payload. The size of a page, and each relay's *allowance* of what it may
carry, are counted in the bytes of these items.

In a child's report to its parent, each item follows a byte that is twice its payload's length. Four of its
bytes are seldom different from the last item's: the first of the rank, the first of the reading, and the
first two of the time. They are left out, unless that byte is odd.
"""

from typing import Final

from frostline.formats.limits import PAYLOAD_BYTES
from frostline.formats.malformed import Malformed
from frostline.formats.reading import BODY_BYTES, MAC_BYTES, READING_BYTES

RANK_BYTES: Final = 2
CARGO_BYTES: Final = RANK_BYTES + READING_BYTES  # at most
_EMPTY_BYTES: Final = CARGO_BYTES - PAYLOAD_BYTES
_WEIGHT_MIN: Final = 32  # which bounds the readings of a page, and so the tables that have an entry for each
_USUAL_BYTES: Final = 4
_TIME_AT: Final = 9  # in an item
_OWN_BYTES: Final = _EMPTY_BYTES - _USUAL_BYTES  # of an item in a report, but for its payload


def cargo_of(rank: int, reading: bytes) -> bytes:
    head = BODY_BYTES - PAYLOAD_BYTES
    payload = reading[head:BODY_BYTES].rstrip(b"\0")
    return rank.to_bytes(RANK_BYTES, "big") + reading[:head] + payload + reading[BODY_BYTES:]


def body_in(cargo: bytes) -> bytes:
    """The reading in an item of cargo, padded to its full length and without its MAC."""
    return cargo[RANK_BYTES:-MAC_BYTES] + bytes(CARGO_BYTES - len(cargo))


def reading_in(cargo: bytes) -> bytes:
    return body_in(cargo) + cargo[-MAC_BYTES:]


def usual_weight(record_bytes: int) -> int:
    """The bytes that a reading with a payload of this length counts for, in a page or an allowance."""
    return max(_EMPTY_BYTES + record_bytes, _WEIGHT_MIN)


def weight_of(cargo: list[bytes]) -> int:
    if min(map(len, cargo), default=_WEIGHT_MIN) >= _WEIGHT_MIN:  # as is usual, and far fewer bytecodes
        return sum(map(len, cargo))
    return sum([max(len(one), _WEIGHT_MIN) for one in cargo])


def first_within(cargo: list[bytes], weight: int) -> list[bytes]:
    """The longest start of `cargo` whose items together count for at most `weight` bytes."""
    if len(cargo) * CARGO_BYTES > weight:
        for count, one in enumerate(cargo):
            weight -= max(len(one), _WEIGHT_MIN)
            if weight < 0:
                return cargo[:count]
    return cargo[:]


def pack_cargo(cargo: list[bytes]) -> bytes:
    parts, last = [], b""
    for one in cargo:
        usual = one[:1] + one[2:3] + one[_TIME_AT : _TIME_AT + 2]
        head = bytes((2 * (len(one) - _EMPTY_BYTES) + (usual != last),)) + usual * (usual != last)
        parts.append(head + one[1:2] + one[3:_TIME_AT] + one[_TIME_AT + 2 :])
        last = usual
    return b"".join(parts)


def parse_cargo(raw: bytes) -> list[bytes]:
    cargo, usual, at = [], b"", 0
    while at < len(raw):
        payload_bytes, start = raw[at] >> 1, at + 1
        if raw[at] & 1:
            usual, start = raw[start : start + _USUAL_BYTES], start + _USUAL_BYTES
        at = start + _OWN_BYTES + payload_bytes
        if at > len(raw) or payload_bytes > PAYLOAD_BYTES or not usual:
            raise Malformed("a report has a reading of the wrong length")
        rank, time_at = usual[:1] + raw[start : start + 1], start + _TIME_AT - 2
        cargo.append(rank + usual[1:2] + raw[start + 1 : time_at] + usual[2:] + raw[time_at:at])
    return cargo
