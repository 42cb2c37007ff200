"""The bytes of a set of marked places."""

from random import Random

import pytest

from frostline.errors import Malformed
from frostline.formats.marks import HERE, HOLDS, PART_BYTES_MAX, SURE, pack_part, parse_parts

ALL = (1 << 256) - 1


def test_each_form_has_the_bytes_that_are_documented():
    assert pack_part(HERE, 11, 1 << 183) == bytes((1, 11, 1, 183))
    assert pack_part(HOLDS | SURE, 0, ALL) == bytes((6, 0, 0x81, 0, 255))
    assert pack_part(0, 2, 0b1111_0001_1110 | 1 << 255) == bytes((0, 2, 0x83, 1, 4, 8, 11, 255, 255))
    assert pack_part(HOLDS, 255, ALL // 3) == bytes((2, 255, 0)) + b"\x55" * 32


def test_any_chunk_comes_back_in_the_shortest_form():
    rng = Random(1)
    for _ in range(3000):
        longest = rng.choice((1, 3, 40))
        listed = set()
        for first in rng.sample(range(256), rng.randint(1, 45)):
            listed.update(range(first, min(first + rng.randint(1, longest), 256)))
        places = sum(1 << place for place in listed)
        runs = sum(place - 1 not in listed for place in listed)
        raw = pack_part(HOLDS, 7, places)
        assert len(raw) == 3 + min(len(listed), 2 * runs, 32) <= PART_BYTES_MAX
        assert parse_parts(raw + raw) == [(HOLDS, 7, places)] * 2


@pytest.mark.parametrize(
    "raw",
    [
        (HERE, 0),
        (HERE, 0, 2, 5),
        (HERE, 0, 2, 5, 5),
        (HERE, 0, 0x80),
        (HERE, 0, 0x81, 9, 8),
        (HERE, 0, 0x82, 1, 9, 9, 12),
        (HERE, 0, 33, *range(33)),
        (HERE, 0, 0, *bytes(32)),
        (SURE, 0, 1, 5),
        (16, 0, 1, 5),
    ],
)
def test_bytes_that_no_mote_makes_are_malformed(raw):
    with pytest.raises(Malformed):
        parse_parts(bytes(raw))


@pytest.mark.parametrize(("marks", "places"), [(HERE, 0), (SURE, 1)])
def test_no_part_is_made_of_nothing_or_of_impossible_marks(marks, places):
    with pytest.raises(ValueError, match="a part has"):
        pack_part(marks, 0, places)
