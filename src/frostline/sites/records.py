"""Packing a *record*, which is one row of a logger's values, into payloads, and back (docs/formats.md).

A payload says by itself how its numbers are scaled, and its check has the *layout* in it: the station's name,
what each value is, the logger's label and the station's revision. So no edit of a site file can make it read
as other values, or as another logger's. At worst it is not read.
The same record always gives the same parts, so those of a second attempt complete those of the first.

A long record takes several payloads, which are its *parts*. A *station* is a borehole or another sensor, and
its *revision* is a number by which corrections apply only to earlier records.
"""

import hashlib
from collections.abc import Iterable, Sequence
from datetime import datetime
from decimal import Decimal
from itertools import count, pairwise
from typing import NamedTuple
from zlib import crc32

import numpy as np
from numpy.typing import NDArray

from frostline.exports.profiles import crcs_of
from frostline.formats.probe import seconds_of
from frostline.formats.survey import PAYLOAD_BYTES

PROFILE_DECIMALS_MAX = 6
PROFILE_VALUE_MAX = 1e9  # with those decimals, a float still holds it exactly
DIGITS_MAX = 15  # of a field's value, likewise
_ERROR_MAX = 1e-9  # as a part of a field's value. Less is the noise of a program's arithmetic
_SCALES = DIGITS_MAX + 1
_CHECK = slice(0, 4)
_TIME = slice(4, 8)
_LAST = 8  # the number of the record's last part. If that is 0, the values follow at once
_NUMBER = 9
_OF_THE_WHOLE = slice(10, 14)
_PART_BYTES = PAYLOAD_BYTES - _OF_THE_WHOLE.stop
_BYTES_A_DEPTH = 4  # at most, for ground temperatures with all the decimals that a record keeps
_PLAIN_BYTES_A_DEPTH = 3  # likewise with four, as at the survey's own depths
_BYTES_A_FIELD = 8  # at most
_POWERS = np.array([float(10**decimals) for decimals in range(_SCALES)])
_RECORDS_AT_ONCE = 4_096


class Records(NamedTuple):
    """The records that some payloads of one layout make, each once, in the order of their first payloads."""

    times_s: NDArray[np.int64]  # since 1970, by the sensor's clock
    bodies: list[bytes | None]  # None if it lacks a part
    firsts: list[int]  # the place of its first payload, among those that were given
    lasts: list[int]


def layout_of(name: str, channels: Iterable[str]) -> int:
    return int.from_bytes(hashlib.sha256("\n".join([name, *channels]).encode()).digest()[_CHECK])


def layouts_in(payloads: Sequence[bytes]) -> NDArray[np.uint32]:
    """The layout number that each payload's check gives.

    All payloads of a plain profile with the same depths (one `ProbeLayout`) give one number too. Any other
    payload gives a random one.
    """
    raw = _as_rows(payloads)
    return np.asarray(raw[:, _CHECK].view(">u4").ravel() ^ crcs_of(raw[:, _CHECK.stop :]))


def parts_around(payloads: Sequence[bytes]) -> NDArray[np.int64]:
    """For each payload, how many parts of its record come before it, and how many after."""
    lasts, numbers = _as_rows(payloads)[:, [_LAST, _NUMBER]].astype(np.int64).T
    return np.where(lasts > 0, [numbers, lasts - numbers], 0).T


def _as_rows(payloads: Sequence[bytes]) -> NDArray[np.uint8]:
    return np.array(payloads, f"S{PAYLOAD_BYTES}").view(np.uint8).reshape(-1, PAYLOAD_BYTES)


def split(layout: int, time: datetime, body: bytes) -> list[bytes]:
    parts = map(seconds_of(time).to_bytes(4).__add__, _parts_of(body))
    padded = (part.ljust(PAYLOAD_BYTES - _CHECK.stop, b"\0") for part in parts)
    return [(crc32(part) ^ layout).to_bytes(_CHECK.stop) + part for part in padded]


def relabelled(payloads: Iterable[bytes], layout: int, other: int) -> list[bytes]:
    """Rewrite payloads that were packed under `layout` as they would be under the `other` layout."""
    return [
        (int.from_bytes(one[_CHECK]) ^ layout ^ other).to_bytes(4) + one[_CHECK.stop :] for one in payloads
    ]


def _parts_of(body: bytes) -> list[bytes]:
    body = body.rstrip(b"\0")
    if len(body) <= PAYLOAD_BYTES - _NUMBER:
        return [b"\0" + body]
    starts, of_the_whole = range(0, len(body), _PART_BYTES), crc32(body).to_bytes(4)
    return [
        bytes([len(starts) - 1, number]) + of_the_whole + body[start : start + _PART_BYTES]
        for number, start in enumerate(starts)
    ]


def join(payloads: Sequence[bytes]) -> Records:
    """Join payloads of one layout into records.

    Parts belong together if they have the same time, the same count of parts, and the same checksum of the
    whole record.
    """
    raw = _as_rows(payloads)
    times_s = raw[:, _TIME].view(">u4").ravel().astype(np.int64)
    if not raw[:, _LAST].any() and np.diff(np.sort(times_s)).all():  # each is a record, and none came twice
        places = list(range(len(raw)))
        return Records(
            times_s, raw[:, _NUMBER:].view(f"S{PAYLOAD_BYTES - _NUMBER}").ravel().tolist(), places, places
        )
    keys = [
        one[_TIME.start : _NUMBER] + one[_OF_THE_WHOLE] if one[_LAST] else one[_TIME.start :]
        for one in payloads
    ]
    parts = {
        key + one[_NUMBER : _NUMBER + 1]: one[_OF_THE_WHOLE.stop :]
        for key, one in zip(keys, payloads, strict=True)
        if one[_LAST]
    }
    lasts = dict(zip(keys, count()))
    firsts = dict(zip(reversed(keys), count(len(keys) - 1, -1)))
    return Records(
        np.frombuffer(b"".join([key[:4] for key in lasts]), ">u4").astype(np.int64),
        [_whole(parts, key) if key[4] else key[5:].rstrip(b"\0") for key in lasts],
        [firsts[key] for key in lasts],
        list(lasts.values()),
    )


def time_and_values(payload: bytes) -> tuple[bytes, bytes]:
    """The bytes of a payload's time, and bytes that stand for all its record's values, in any layout."""
    return payload[_TIME], payload[_OF_THE_WHOLE] if payload[_LAST] else payload[_NUMBER:]


def is_of_one_record(payload: bytes, other: bytes) -> bool:
    """Whether two parts that have the same layout belong to the same record."""
    return all(payload[field] == other[field] for field in (slice(_TIME.start, _NUMBER), _OF_THE_WHOLE))


def _whole(parts: dict[bytes, bytes], key: bytes) -> bytes | None:
    try:
        body = b"".join([parts[key + number.to_bytes()] for number in range(key[4] + 1)]).rstrip(b"\0")
    except KeyError:
        return None
    return body if crc32(body) == int.from_bytes(key[5:]) else None


def pack_profile(temperatures_c: Sequence[float | None]) -> bytes:
    return pack_profiles(np.array([temperatures_c], float))[0]


def pack_profiles(temperatures_c: NDArray[np.float64]) -> list[bytes]:
    """Pack each row of temperatures: its count of decimals, and then each value as a step from the one above.

    The steps are small deep in the ground, and so take few bytes.
    """
    is_given = ~np.isnan(temperatures_c)
    for value in temperatures_c[np.abs(temperatures_c) >= PROFILE_VALUE_MAX]:
        _within(value, PROFILE_VALUE_MAX)
    scale = 10**PROFILE_DECIMALS_MAX
    steps = np.rint(np.where(is_given, temperatures_c, 0) * scale).astype(np.int64)
    common = np.gcd.reduce(steps, axis=1, initial=scale, keepdims=True)
    spare = (common % 10 ** np.arange(1, PROFILE_DECIMALS_MAX + 1) == 0).sum(axis=1, keepdims=True)
    last_given = np.maximum.accumulate(is_given * np.arange(steps.shape[1]), axis=1)
    changes = np.diff(np.take_along_axis(steps, last_given, axis=1), prepend=0) // 10**spare
    numbers = np.hstack([PROFILE_DECIMALS_MAX - spare, is_given * (1 + (changes << 1 ^ changes >> 63))])
    sevens = numbers[:, :, None] >> np.arange(0, int(numbers.max(initial=1)).bit_length(), 7)
    is_used = sevens > 0
    is_used[:, :, 0] = True
    packed = sevens[is_used]
    text = (packed & 0x7F | (packed > 0x7F) << 7).astype(np.uint8).tobytes()
    return [text[start:end] for start, end in pairwise([0, *is_used.sum(axis=(1, 2)).cumsum().tolist()])]


def unpack_profiles(bodies: Sequence[bytes], depths: int) -> NDArray[np.float64]:
    numbers = _numbers_in(bodies, 1 + depths)
    decimals, numbers = numbers[:, :1] % _SCALES, numbers[:, 1:]
    steps = _signed(np.maximum(numbers - 1, 0)).cumsum(axis=1)
    return np.where(numbers, steps / _POWERS[decimals], np.nan)


def pack_fields(values: Sequence[float | None]) -> bytes:
    """Pack a sensor's values, each with its own count of decimals, since a latitude may stand
    beside a count.
    """
    return _as_bytes(0 if value is None else 1 + _with_decimals(value) for value in values)


def _with_decimals(value: float) -> int:
    exact = Decimal(f"{round(_within(value, 10**DIGITS_MAX), DIGITS_MAX):.{DIGITS_MAX}g}")
    if abs(float(exact) - value) > _ERROR_MAX * abs(value):
        raise ValueError(
            f"{value!r} has more than the {DIGITS_MAX} decimals that a record holds, so it needs a smaller"
            " unit"
        )
    decimals = max(-int(exact.as_tuple().exponent), 0)
    return _unsigned(int(exact.scaleb(decimals))) * _SCALES + decimals


def unpack_fields(bodies: Sequence[bytes], fields: int) -> NDArray[np.float64]:
    numbers = _numbers_in(bodies, fields)
    digits, decimals = np.divmod(numbers - 1, _SCALES)
    return np.where(numbers, _signed(digits) / _POWERS[decimals], np.nan)


def profile_lengths(depths: int, is_plain: bool = False) -> list[int]:
    """The greatest length of each payload of a profile's record, without its trailing zeros."""
    return _lengths(1 + (_PLAIN_BYTES_A_DEPTH if is_plain else _BYTES_A_DEPTH) * depths)


def field_lengths(fields: int) -> list[int]:
    return _lengths(_BYTES_A_FIELD * fields)


def _lengths(body_bytes: int) -> list[int]:
    return [_TIME.stop + len(part) for part in _parts_of(b"\1" * body_bytes)]


def _within(value: float, limit: float) -> float:
    if not abs(value) < limit:
        raise ValueError(f"{value:g} is beyond ±{limit:g}, which is the limit")
    return value


def _unsigned(number: int) -> int:
    return 2 * number if number >= 0 else -2 * number - 1


def _signed(numbers: NDArray[np.int64]) -> NDArray[np.int64]:
    return (numbers >> 1) ^ -(numbers & 1)


def _as_bytes(numbers: Iterable[int]) -> bytes:
    """The numbers in LEB128: seven bits a byte, the lowest first."""
    packed = bytearray()
    for number in numbers:
        while number > 0x7F:
            packed.append(number & 0x7F | 0x80)
            number >>= 7
        packed.append(number)
    return bytes(packed)


def _numbers_in(bodies: Sequence[bytes], count: int) -> NDArray[np.int64]:
    """The first `count` numbers of each body. Numbers that a body lacks were trailing zeros."""
    found, zeros = np.empty((len(bodies), count), np.int64), bytes(count)
    for first in range(0, len(bodies), _RECORDS_AT_ONCE):
        some = bodies[first : first + _RECORDS_AT_ONCE]
        data = np.frombuffer(zeros.join([*some, b""]), np.uint8)
        ends = np.flatnonzero(data < 0x80)
        starts = np.append(0, ends[:-1] + 1)
        offsets = np.cumsum([0, *(len(body) + count for body in some[:-1])])
        wanted = np.searchsorted(starts, offsets)[:, None] + np.arange(count)
        starts, ends, numbers = starts[wanted], ends[wanted], np.zeros(wanted.shape, np.int64)
        for place in range(min(int((ends - starts).max()) + 1, 9)):
            bits = data[np.minimum(starts + place, ends)].astype(np.int64) & 0x7F
            numbers |= np.where(starts + place <= ends, bits << 7 * place, 0)
        found[first : first + len(some)] = numbers
    return found
