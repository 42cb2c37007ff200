"""The probe's payload, packed and unpacked."""

import math
import random
from datetime import UTC, datetime, timedelta, timezone
from zlib import crc32

import pytest

from frostline.errors import Malformed
from frostline.formats.probe import DEPTHS_MAX, ProbeLayout

PROBE = ProbeLayout([0, 0.25, 1.5])
TIME = datetime(2024, 2, 29, 23, 59, 1, tzinfo=UTC)


def test_the_bytes_are_as_documented():
    body = bytes.fromhex("65e11a45 002710 ffffff 800000").ljust(60, b"\0")
    check = crc32(b"0.0000,0.2500,1.5000" + body).to_bytes(4)
    assert PROBE.pack([1, -0.0001, None], TIME) == check + body


def test_four_decimals_come_back_exactly_at_every_number_of_depths():
    rng = random.Random(1)
    for count in range(1, DEPTHS_MAX + 1):
        probe = ProbeLayout(range(count))
        temperatures_c = tuple(float(f"{rng.uniform(-800, 800):.4f}") for _ in range(count))
        assert probe.unpack(probe.pack(temperatures_c, TIME)) == (temperatures_c, TIME)


def test_missing_values_and_times_stay_missing_and_zones_are_honoured():
    assert PROBE.unpack(PROBE.pack([None, math.nan, 0])) == ((None, None, 0), None)
    assert PROBE.unpack(PROBE.pack([0, 0, 0], TIME.astimezone(timezone(timedelta(hours=-9))))).time == TIME


def test_no_other_bytes_are_read_as_temperatures():
    payload = PROBE.pack([1, 2, 3])
    flipped = [payload[:at] + bytes([payload[at] ^ 1]) + payload[at + 1 :] for at in range(len(payload))]
    for other in [b"", bytes(64), payload[:-1], ProbeLayout([0, 0.25, 1.6]).pack([1, 2, 3]), *flipped]:
        with pytest.raises(Malformed):
            PROBE.unpack(other)


def test_misuse_raises():
    for depths_m in [[], range(DEPTHS_MAX + 1), [1, 1], [2, 1], [math.nan], [math.inf]]:
        with pytest.raises(ValueError):
            ProbeLayout(depths_m)
    for temperatures_c, time in [
        ([1, 2], None),
        ([1, 2, -9999], None),
        ([1, 2, math.inf], None),
        ([1, 2, 3], TIME.replace(tzinfo=None)),
        ([1, 2, 3], TIME.replace(year=1968)),
    ]:
        with pytest.raises(ValueError):
            PROBE.pack(temperatures_c, time)
