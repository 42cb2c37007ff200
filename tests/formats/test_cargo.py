"""A reading costs its true length, both on its way up to the leader and in a batch."""

import random

import pytest

from frostline.formats.batch import BatchName, fill_batches, pack_batch
from frostline.formats.batch_check import unpack_batch
from frostline.formats.cargo import cargo_of, first_within, pack_cargo, parse_cargo, reading_in, weight_of
from frostline.formats.malformed import Malformed
from frostline.formats.reading import BODY_BYTES, SALTS, sign_reading
from frostline.mote.batch_shape import BatchShape
from tests.support.drone.synthetic import SURVEY

NAME = BatchName(1, 2, 0, 0)


def drawn(rng, lengths, count, is_wild=False):
    """Readings of one half hour or, if `is_wild`, with any flags and times."""
    readings = []
    for _ in range(count):
        source, salt = rng.randrange(3_000), rng.randrange(SALTS * (4 if is_wild else 1))
        at_s, payload = rng.uniform(0, 3e8 if is_wild else 1_800), rng.randbytes(rng.choice(lengths))
        readings.append(sign_reading(SURVEY.key_of(source), source, salt, at_s, payload.ljust(64, b"\0")))
    return readings


@pytest.mark.parametrize("seed", range(6))
def test_any_cargo_comes_back_from_a_report_and_no_cut_gives_another_reading(seed):
    rng = random.Random(seed)
    readings = drawn(rng, range(65), 12, seed % 2)
    cargo = [cargo_of(rng.randrange(1 << rng.choice([6, 16])), one) for one in readings]
    raw, whole = pack_cargo(cargo), []
    assert [reading_in(one) for one in parse_cargo(raw)] == readings
    for size in range(len(raw) + 1):
        try:
            whole.append(parse_cargo(raw[:size]))
        except Malformed:
            continue
    assert whole == [cargo[:count] for count in range(13)]


@pytest.mark.parametrize("raw", [bytes(13), bytes([2 * 65 + 1]) + bytes(99)])
def test_cargo_with_no_first_head_or_too_long_a_payload_is_malformed(raw):
    with pytest.raises(Malformed):
        parse_cargo(raw)


@pytest.mark.parametrize("length", [0, 28, 64])
def test_a_reading_goes_up_in_thirteen_bytes_more_than_its_payload(length):
    cargo = [cargo_of(5, one) for one in drawn(random.Random(1), [length], 40)]
    assert len(pack_cargo(cargo)) <= 40 * (13 + length) + 4


def test_the_first_that_fit_are_as_many_as_fit():
    cargo = [cargo_of(5, one) for one in drawn(random.Random(1), range(65), 30)]
    for weight in range(-1, weight_of(cargo), 7):
        first = first_within(cargo, weight)
        assert first == cargo[: len(first)]
        assert weight_of(first) <= max(weight, 0) < weight_of(cargo[: len(first) + 1])


@pytest.mark.parametrize("shape", [BatchShape(37, 108), BatchShape(4, 108), BatchShape(1, 108)])
@pytest.mark.parametrize("lengths", [[0], [28], [64], [4, 4, 4, 64], range(65)])
@pytest.mark.parametrize("is_wild", [False, True])
def test_batches_are_filled_by_bytes_and_never_overflow(shape, lengths, is_wild):
    readings = drawn(random.Random(1), lengths, 300, is_wild)
    counts = fill_batches([one[:BODY_BYTES] for one in readings], shape.generation_size, shape.symbol_bytes)
    assert min(counts[:-1]) >= shape.readings_of(max(lengths))
    for count in counts:
        batch, readings = readings[:count], readings[count:]
        content = pack_batch(SURVEY.mesh_key, NAME, batch, shape.generation_size)
        assert len(content) <= shape.generation_size * shape.symbol_bytes
        assert unpack_batch(SURVEY, NAME, content) == batch
    assert not readings


def test_a_batch_has_twice_as_many_records_of_28_bytes_as_of_64():
    short, long = (drawn(random.Random(1), [length], 200) for length in (28, 64))
    counts = [fill_batches([one[:BODY_BYTES] for one in some], 37, 108)[0] for some in (short, long)]
    assert counts[0] >= 2 * counts[1] >= 2 * 55
