"""A payload's trailing zeros take no room in a batch."""

from contextlib import nullcontext, suppress
from random import Random
from unittest.mock import patch

import pytest

from frostline.errors import Malformed
from frostline.formats.batch import BatchName, pack_batch
from frostline.formats.batch_check import places_in, unpack_batch
from frostline.formats.reading import SALTS, sign_reading
from frostline.formats.survey import Survey, mac

SURVEY = Survey("trimmed", 3_000, 800, "guided", bytes(32))
NAME = BatchName(1, 2, 3, 4)


def reading_of(rng, payload):
    source = rng.randrange(3_000)
    return sign_reading(
        SURVEY.key_of(source), source, rng.randrange(SALTS), rng.uniform(0, 9_000), payload.ljust(64, b"\0")
    )


def readings_of(lengths):
    rng = Random(1)
    return [reading_of(rng, bytes(rng.randrange(1, 256) for _ in range(length))) for length in lengths]


def packed(readings, may_trim=True):
    with nullcontext() if may_trim else patch("frostline.formats.batch._trimmed", lambda _: bytes(99_999)):
        return pack_batch(SURVEY.mesh_key, NAME, readings, 1)


@pytest.mark.parametrize(
    ("lengths", "plain_bytes", "trimmed_bytes"),
    [
        ([8], 97, 32),
        ([0], 97, 24),
        ([8] * 53, 945, 883),
        ([4] * 52 + [64], 3_857, 791),
        ([64] * 53, 3_857, 3_857),
    ],
    ids=["alone", "empty", "short", "short and long", "long"],
)
def test_a_batch_is_as_long_as_its_payloads(lengths, plain_bytes, trimmed_bytes):
    readings = readings_of(lengths)
    assert (len(packed(readings, False)), len(packed(readings))) == (plain_bytes, trimmed_bytes)
    assert unpack_batch(SURVEY, NAME, packed(readings)) == readings


def test_any_payloads_come_back_whole_and_never_take_more_room():
    rng = Random(2)
    for _ in range(600):
        lengths, values = rng.sample(range(65), 3), rng.choice([b"\0\7", b"\0\0\0\0\7", bytes(range(256))])
        count = rng.choice([1, 2, 3, 6, 53])
        readings = [reading_of(rng, bytes(rng.choices(values, k=rng.choice(lengths)))) for _ in range(count)]
        content = packed(readings)
        assert len(content) <= len(packed(readings, False))
        assert unpack_batch(SURVEY, NAME, content + bytes(5)) == readings


def test_a_trimmed_readings_place_ends_with_its_payload():
    readings = readings_of([3, 64, 20, 64])
    content = packed(readings)
    for reading, place in zip(readings, places_in(content), strict=True):
        assert content[place.start : place.stop].endswith(reading[10:74].rstrip(b"\0"))


def test_whatever_a_captured_mote_signs_gives_only_true_readings():
    rng, readings = Random(3), readings_of([3, 64, 20, 0])
    body, unpacked = packed(readings)[:-8], 0
    for _ in range(3_000):
        changed = bytearray(body)
        changed[rng.randrange(20)] = rng.choice([0, 1, 5, 200, rng.randrange(256)])
        end = rng.choice([len(body), rng.randrange(len(body))])
        content = bytes(changed[:end]) + mac(SURVEY.mesh_key, b"batch", NAME.pack() + changed[:end], 8)
        with suppress(Malformed):
            assert set(unpack_batch(SURVEY, NAME, content)) <= {*readings, None}
            unpacked += 1
    assert unpacked > 100
