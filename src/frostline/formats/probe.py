"""A payload layout for a probe: ground temperatures at declared depths.

The vault treats a payload as 64 opaque bytes, so this is an agreement between sensors and exports alone.
A payload is a check, the sensor's own time, and a temperature for each depth (docs/formats.md). The check
covers the depths, so that another instrument's bytes are never read as temperatures.
"""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from functools import cache
from itertools import pairwise
from typing import NamedTuple
from zlib import crc32

from frostline.errors import Malformed
from frostline.formats.survey import PAYLOAD_BYTES

CHECK_BYTES = 4
_TIME_BYTES = 4
VALUE_BYTES = 3
VALUES_START = CHECK_BYTES + _TIME_BYTES
DEPTHS_MAX = (PAYLOAD_BYTES - CHECK_BYTES - _TIME_BYTES) // VALUE_BYTES
STEPS_PER_DEGREE = 10_000  # finer than any thermistor, so that a logger's decimals come back as they were
MISSING = -(1 << 23)
DEGREES_MAX = 800  # either side of zero; three bytes hold a little more
# No ground is so cold or so warm. Sensors' error codes lie beyond it: 85, -99.99, -127, -327.68, -9999.
MEASURED_C_MAX = 75
_LEAD_MAX = timedelta(days=2)  # of a sensor's time. Zones are up to 26 hours apart, and clocks drift
_AGE_MAX = timedelta(days=20 * 365)  # a logger's clock that has lost its battery begins in 2000, or earlier
_DEPTH_M_MAX = 10_000
_DEPTH_DECIMALS = 4


class Profile(NamedTuple):
    """What one payload says."""

    temperatures_c: tuple[float | None, ...]  # by depth; None where the sensor gave none
    time: datetime | None  # by the sensor's own clock, to the second

    @property
    def measured_c(self) -> tuple[float | None, ...]:
        """With None for an error code too. A payload keeps what the sensor gave, and all else shows this."""
        return tuple(None if one is None or is_error_code(one) else one for one in self.temperatures_c)


def is_error_code(temperature_c: float) -> bool:
    return abs(temperature_c) > MEASURED_C_MAX


def is_possible(own_time: datetime, taken: datetime) -> bool:
    """Whether a sensor's time can be right, of a profile that reached its mote then."""
    return -_AGE_MAX <= own_time - taken <= _LEAD_MAX


@dataclass(frozen=True, slots=True)
class ProbeLayout:
    """Packs and unpacks the payloads of a probe with sensors at these depths."""

    depths_m: tuple[float, ...]  # below the surface, in increasing order

    def __init__(self, depths_m: Sequence[float]) -> None:
        depths = tuple(round(depth, _DEPTH_DECIMALS) + 0.0 for depth in depths_m)  # 0, 0.0 and -0.0 are one
        if not 1 <= len(depths) <= DEPTHS_MAX:
            raise ValueError(f"a payload holds from 1 to {DEPTHS_MAX} depths, not {len(depths)}")
        if not all(abs(depth) < _DEPTH_M_MAX for depth in depths) or any(a >= b for a, b in pairwise(depths)):
            raise ValueError("depths must be in metres, each deeper than the one before")
        object.__setattr__(self, "depths_m", depths)

    def pack(self, temperatures_c: Sequence[float | None], time: datetime | None = None) -> bytes:
        """None or NaN is a missing value. Without `time`, exports go by the mote's stamp."""
        if len(temperatures_c) != len(self.depths_m):
            raise ValueError(f"{len(temperatures_c)} temperatures were given for {len(self.depths_m)} depths")
        values = b"".join(_steps(value).to_bytes(VALUE_BYTES, signed=True) for value in temperatures_c)
        body = (seconds_of(time).to_bytes(_TIME_BYTES) + values).ljust(PAYLOAD_BYTES - CHECK_BYTES, b"\0")
        return self._check(body) + body

    def unpack(self, payload: bytes) -> Profile:
        body = payload[CHECK_BYTES:]
        if len(payload) != PAYLOAD_BYTES or not payload.startswith(self._check(body)):
            raise Malformed("the payload was not packed for these depths")
        seconds = own_time_s(payload)
        starts = range(_TIME_BYTES, _TIME_BYTES + len(self.depths_m) * VALUE_BYTES, VALUE_BYTES)
        values = (int.from_bytes(body[start : start + VALUE_BYTES], signed=True) for start in starts)
        return Profile(
            tuple(None if steps == MISSING else steps / STEPS_PER_DEGREE for steps in values),
            datetime.fromtimestamp(seconds, UTC) if seconds else None,
        )

    def has_packed(self, payloads: Iterable[bytes]) -> bool:
        """Whether `unpack` would take them all."""
        seed = self.seed()
        return all(
            len(one) == PAYLOAD_BYTES and crc32(one[CHECK_BYTES:], seed) == int.from_bytes(one[:CHECK_BYTES])
            for one in payloads
        )

    def _check(self, body: bytes) -> bytes:
        return crc32(body, self.seed()).to_bytes(CHECK_BYTES)

    def seed(self) -> int:
        """Of a payload's check."""
        return _seed_of(self.depths_m)


@cache
def _seed_of(depths_m: tuple[float, ...]) -> int:
    return crc32(",".join(f"{depth:.{_DEPTH_DECIMALS}f}" for depth in depths_m).encode())


def own_time_s(payload: bytes) -> int:
    """The sensor's time, or 0 for none. It is quick and unchecked, so only `unpack` says that it is one."""
    return int.from_bytes(payload[CHECK_BYTES : CHECK_BYTES + _TIME_BYTES])


def probe_at(depths_m: Sequence[float]) -> ProbeLayout | None:
    """None for a survey that declares no depths."""
    return ProbeLayout(depths_m) if depths_m else None


def name_depths(depths_m: Sequence[float]) -> str:
    """As `--depths` takes them, and as a logger's file has them in its header."""
    return ",".join(f"{depth:g}" for depth in depths_m)


def _steps(temperature_c: float | None) -> int:
    if temperature_c is None or math.isnan(temperature_c):
        return MISSING
    if abs(temperature_c) > DEGREES_MAX:
        raise ValueError(f"{temperature_c} °C is beyond ±{DEGREES_MAX}; give None for a missing value")
    return round(temperature_c * STEPS_PER_DEGREE)


def seconds_of(time: datetime | None) -> int:
    if time is None:
        return 0
    if time.utcoffset() is None:
        raise ValueError(f"{time} has no time zone; give it one, such as datetime.UTC")
    seconds = math.floor(time.timestamp())
    if not 0 < seconds < 1 << 8 * _TIME_BYTES:
        raise ValueError(f"{time} is not between 1970 and 2106")
    return seconds
