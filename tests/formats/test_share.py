"""A share's bytes, and the sums in it."""

from collections import Counter
from random import Random

import pytest

from frostline.coding.gf256 import PRODUCTS
from frostline.coding.shares import Coding, sums_of, weights_of
from frostline.errors import Malformed
from frostline.formats.share import pack_share, pack_shares, parse_share

USUAL = Coding(37, 1, 18, 2)
KEY, PAGE = bytes(range(32)), b"\0\1\2page"


def parts_of(coding, widths, seed=0):
    rng = Random(seed)
    return [rng.randbytes(width * coding.sums) for width in widths]


def test_a_usual_hour_has_five_bytes_of_header_and_a_lone_batch_four():
    assert len(pack_share(USUAL, 124, 2, parts_of(USUAL, [2] + [6] * 15))) == 5 + 2 * 92
    assert pack_share(USUAL, 124, 1, [b"ab"]) == bytes((36 << 2 | 1, 17 << 3 | 1 << 1, 124, 0x81)) + b"ab"


@pytest.mark.parametrize(
    "coding",
    [
        USUAL,
        Coding(1, 1, 1, 1),
        Coding(64, 1, 32, 4, 64, 255),
        Coding(38, 2, 6, 3),
        Coding(9, 2, 2, 1, 3, 700),
    ],
    ids=repr,
)
def test_a_share_gives_back_all_that_it_was_given(coding):
    rng = Random(1)
    for seed in range(300):
        kinds = rng.sample([0, 0, 1, 6, 6, 14, 15, 108, 255], 2)
        widths = [*rng.choices(kinds, [9, 1], k=rng.randrange(60)), rng.choice([1, 6, 255])]
        parts = parts_of(coding, widths, seed)
        row, age = rng.randrange(coding.rows or 256**coding.degree - 1), rng.choice([0, 2, 3, 255])
        share = parse_share(pack_share(coding, row, age, [*parts, b""]))
        assert (share.coding, share.row, share.max_age_hours, share.parts()) == (coding, row, age, parts)
        assert share.held == sum(1 << number for number, width in enumerate(widths) if width)


@pytest.mark.parametrize(("coding", "width"), [(USUAL, 6), (Coding(64, 2, 2, 4, 64, 300), 54)])
def test_a_long_page_goes_in_full_pieces_that_fit_a_record(coding, width):
    parts = parts_of(coding, [width] * 7 + [0, 1] + [width] * 33)
    pieces = pack_shares(coding, 3, 9, parts, 242)
    assert max(map(len, pieces)) <= 242
    assert min(map(len, pieces[:-1])) > 242 - coding.sums * width - 3
    held = [(number, part) for raw in pieces for number, part in enumerate(parse_share(raw).parts()) if part]
    assert held == [(number, part) for number, part in enumerate(parts) if part]
    assert pack_shares(coding, 3, 9, [b"", b""], 242) == []


def test_damaged_bytes_are_a_share_or_are_refused():
    rng, outcomes = Random(2), Counter()
    sound = pack_share(USUAL, 9, 4, parts_of(USUAL, [1, 0, 2, 2]))
    for _ in range(20_000):
        raw = bytearray(sound[: rng.choice([rng.randrange(len(sound)), len(sound)])])
        for place in rng.sample(range(len(raw)), min(len(raw), 2)):
            raw[place] = rng.randrange(256)
        try:
            share = parse_share(bytes(raw))
        except Malformed:
            outcomes["refused"] += 1
        else:
            outcomes["parsed"] += 1
            again = parse_share(pack_share(share.coding, share.row, share.max_age_hours, share.parts()))
            assert (again.widths, again.data) == (share.widths, share.data)
    assert min(outcomes["refused"], outcomes["parsed"]) > 100


@pytest.mark.parametrize(("row", "parts"), [(0, []), (0, [b""]), (0, [b"odd"]), (255, [b"ab"])])
def test_what_is_no_share_is_not_packed(row, parts):
    with pytest.raises(ValueError, match="no share"):
        pack_share(USUAL, row, 0, parts)


def test_weights_differ_by_key_page_and_mote_and_take_each_value_but_zero_evenly():
    drawn = [weights_of(KEY, PAGE, mote, USUAL) for mote in range(3000)]
    counts = Counter(b"".join(b"".join(weights) for weights in drawn))
    assert sorted(counts) == list(range(1, 256))
    assert 330 < min(counts.values()) < max(counts.values()) < 520  # the mean is 424
    others = [weights_of(bytes(32), PAGE, 0, USUAL), weights_of(KEY, bytes(7), 0, USUAL)]
    assert len({mix for weights in drawn + others for mix in weights}) == 2 * 3002


@pytest.mark.parametrize(
    ("coding", "length"), [(USUAL, 104), (Coding(5, 1, 3, 2, 2, 9), 2), (Coding(5, 2, 4, 1), 10)]
)
def test_a_sum_weighs_each_slice_of_each_row(coding, length):
    symbols = [Random(row).randbytes(length) for row in range(coding.rows_each)]
    weights, width, half = weights_of(KEY, PAGE, 7, coding), coding.width_of(length), length // coding.degree
    halves = [symbol[at : at + half] for symbol in symbols for at in range(0, length, half)]
    padded = b"".join(one.ljust(width * coding.slices // coding.degree, b"\0") for one in halves)
    expected = bytearray(coding.sums * width)
    for place, mix in enumerate(weights):
        for at, byte in enumerate(padded):
            expected[place * width + at % width] ^= PRODUCTS[mix[at // width]][byte]
    assert sums_of(coding, weights, symbols) == expected
