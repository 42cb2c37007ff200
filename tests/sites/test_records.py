"""Records as payloads: exact, short, and whole or not at all."""

from itertools import combinations
from zlib import crc32

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as some

from frostline.sites import records
from tests.support.sites.camp import START, at

LAYOUT = records.layout_of("Ridge", ["0.0000", "0.5000", "2.0000"])


def decimal(digits: int, decimals: int):
    numbers = some.integers(1 - 10**digits, 10**digits - 1)
    return some.none() | some.builds(
        lambda number, places: float(f"{number}e-{places}"), numbers, some.integers(0, decimals)
    )


def tables_of(values):
    return some.integers(1, 70).flatmap(
        lambda width: some.lists(some.lists(values, min_size=width, max_size=width), min_size=1, max_size=3)
    )


def through_payloads(rows, pack, unpack):
    payloads = [one for hour, row in enumerate(rows) for one in records.split(LAYOUT, at(hour), pack(row))]
    assert set(map(len, payloads)) == {64} and set(records.layouts_in(payloads)) == {LAYOUT}
    return unpack(records.join(payloads).bodies, len(rows[0]))


@pytest.mark.slow
@given(tables_of(decimal(9, 6)))
def test_temperatures_come_back_as_they_were_written(rows):
    np.testing.assert_array_equal(
        through_payloads(rows, records.pack_profile, records.unpack_profiles), np.array(rows, float)
    )


@given(tables_of(decimal(15, 15)))
def test_fields_come_back_as_they_were_written(rows):
    np.testing.assert_array_equal(
        through_payloads(rows, records.pack_fields, records.unpack_fields), np.array(rows, float)
    )


def test_more_records_than_are_unpacked_at_once():
    rows = [[number / 100, None, -number] for number in range(5_000)]
    np.testing.assert_array_equal(
        through_payloads(rows, records.pack_profile, records.unpack_profiles), np.array(rows, float)
    )


def test_the_bytes_are_those_of_the_manual():
    """Archives keep them for good."""
    assert LAYOUT == 0x36EE9AD5
    [payload] = records.split(LAYOUT, START, records.pack_profile([1.25, None, 1.2]))
    assert payload[4:].rstrip(b"\0").hex(" ") == "68 8c 03 80 00 02 fb 01 00 0a"
    assert int.from_bytes(payload[:4]) == crc32(payload[4:]) ^ LAYOUT
    assert records.pack_fields([-0.3, None, 2]).hex(" ") == "52 00 41"
    body = bytes(range(1, 61))
    parts = [one[8:].rstrip(b"\0") for one in records.split(LAYOUT, START, body)]
    assert parts == [
        b"\1\0" + crc32(body).to_bytes(4) + body[:50],
        b"\1\1" + crc32(body).to_bytes(4) + body[50:],
    ]


def test_no_choice_of_parts_from_two_rival_records_makes_a_third():
    bodies = [
        records.pack_profile([(-1) ** depth * value for depth in range(45)]) for value in (5.0001, 5.0002)
    ]
    first, second = (records.split(LAYOUT, START, body) for body in bodies)
    assert len(first) == len(second) == 3
    for count in range(7):
        for chosen in combinations(first + second, count):
            whole = set(records.join([*reversed(chosen), *chosen]).bodies) - {None}
            assert whole == {
                body for body, parts in zip(bodies, (first, second), strict=True) if set(parts) <= set(chosen)
            }


@pytest.mark.parametrize("depths", [1, 4, 18, 19, 60, 200])
@pytest.mark.parametrize(("value", "is_plain"), [(50.0001, True), (50.000001, False)])
def test_the_lengths_that_plans_use_are_those_of_the_worst_ground(depths, value, is_plain):
    body = records.pack_profile([(-1) ** depth * value for depth in range(depths)])
    lengths = [len(one.rstrip(b"\0")) for one in records.split(LAYOUT, START, body)]
    assert lengths == records.profile_lengths(depths, is_plain)
