"""The decoder among captured motes, whose answers bear valid tags."""

import random
from dataclasses import replace

import pytest

from frostline.coding.basis import combine
from frostline.drone.decode import Decoded, decode
from frostline.drone.streams import pack_items
from frostline.formats.answer import SourceReading, pack_answer, parse_answer
from frostline.formats.page_log import UNSURE, parse_items
from frostline.formats.reading import reading_id, sign_reading
from tests.support.drone.synthetic import (
    SURVEY,
    Batch,
    answer_file,
    close_batch,
    draw_batch,
    honest_files,
    pollute,
    scramble,
    take_reading,
)

HOUR = 1.5
LIAR = 2999


@pytest.fixture(params=range(3))
def rng(request) -> random.Random:
    return random.Random(request.param)


def assert_survived(decoded: Decoded, batches: list[Batch], liars) -> None:
    expected = {reading_id(raw) for batch in batches for raw in batch.readings}
    assert {reading.reading for reading in decoded.readings} == expected
    assert [suspect.mote for suspect in decoded.suspects] == list(liars)
    assert decoded.complete


def test_a_liar_is_named_wherever_its_file_comes(rng):
    batch = draw_batch(rng, 0.25, 28)
    files = honest_files(rng, range(40), HOUR, [batch])
    lie = answer_file(LIAR, HOUR, [pollute(batch.mix(rng), b"\1")])
    assert_survived(decode(SURVEY, [lie, *files]), [batch], [LIAR])
    assert_survived(decode(SURVEY, [*files, lie]), [batch], [LIAR])


def test_a_liar_with_many_rows_is_passed_when_the_rest_have_no_rank_to_spare(rng):
    batch = draw_batch(rng, 0.25, 28)
    rows = list(range(28))
    rows += [0] * rng.randrange(2000, 2900)  # these use up the draws of the random orders
    files = [answer_file(mote, HOUR, [batch.at_row(row)]) for mote, row in enumerate(rows)]
    lie = answer_file(LIAR, HOUR, [scramble(batch.mix(rng), rng) for _ in range(200)])
    assert_survived(decode(SURVEY, [lie, *files]), [batch], [LIAR])


@pytest.mark.parametrize(
    ("liars", "motes", "falsify"),
    [(100, 250, scramble), (5, 64, lambda held, _: pollute(held, b"\7\7"))],
    ids=["many with unrelated errors", "several with one error"],
)
def test_liars_are_all_found(rng, liars, motes, falsify):
    batch = draw_batch(rng, 0.25, 28)
    lies = [answer_file(mote, HOUR, [falsify(batch.mix(rng), rng)]) for mote in range(liars)]
    files = lies + honest_files(rng, range(liars, motes), HOUR, [batch])
    assert_survived(decode(SURVEY, files), [batch], range(liars))


def test_liars_caught_in_one_batch_are_distrusted_in_an_earlier_one(rng):
    hard, easy = draw_batch(rng, 0.25, 28), draw_batch(rng, 0.5, 28)
    lies = [
        answer_file(mote, HOUR, [pollute(hard.mix(rng), b"\7"), scramble(easy.mix(rng), rng)])
        for mote in range(30)
    ]
    files = lies + honest_files(rng, range(30, 64), HOUR, [hard, easy])
    assert_survived(decode(SURVEY, files), [hard, easy], range(30))


def test_rows_of_a_wrong_length_or_width_are_kept_apart(rng):
    batch = draw_batch(rng, 0.25)
    held = batch.mix(rng)
    lies = [
        held._replace(falsify=lambda raw: raw[:-1]),
        held._replace(falsify=lambda raw: raw + b"\0"),
        held._replace(falsify=lambda raw: bytes([raw[0] - 4]) + raw[1:]),  # one symbol fewer
    ]
    files = [answer_file(mote, HOUR, [lie]) for mote, lie in enumerate(lies)]
    assert_survived(decode(SURVEY, files + honest_files(rng, range(3, 30), HOUR, [batch])), [batch], range(3))


def test_another_content_under_the_same_name_hides_no_reading(rng):
    batch = draw_batch(rng, 0.25)
    forged = close_batch(batch.name, batch.readings[:1] * 8, 8)
    lie = answer_file(LIAR, HOUR, [forged.mix(rng) for _ in range(12)])
    assert_survived(decode(SURVEY, [lie, *honest_files(rng, range(30), HOUR, [batch])]), [batch], [LIAR])
    too_few = decode(SURVEY, [lie, *honest_files(rng, range(5), HOUR, [batch])])
    assert too_few.hours[0].verdict == "undecodable"
    assert too_few.suspects == []


def test_a_lone_liars_invented_seal_spoils_no_quorum(rng):
    batch, invented = draw_batch(rng, 0.25), draw_batch(rng, 0.5)
    lie = answer_file(LIAR, HOUR, [scramble(invented.mix(rng), rng) for _ in range(20)])
    assert decode(SURVEY, [lie, lie, *honest_files(rng, range(30), HOUR, [batch])]).complete


def test_readings_forged_for_others_are_never_returned(rng):
    forged = sign_reading(SURVEY.key_of(LIAR), 5, 0, 60.0, bytes(64))
    overheard = take_reading(rng, 6, 0.1)
    invented = close_batch(draw_batch(rng, 0.5).name, [forged], 1)
    lie = answer_file(
        LIAR, HOUR, [invented.at_row(0)], [SourceReading(forged, True), SourceReading(overheard, True)]
    )
    decoded = decode(SURVEY, [lie])
    assert decoded.readings == []
    assert decoded.suspects == [(LIAR, 0, 3)]


def test_pollution_beyond_repair_is_undecodable_and_never_wrong(rng):
    batch, error = draw_batch(rng, 0.25, 28), rng.randbytes(70)
    rows = [pollute(batch.mix(rng), combine(bytes([rng.randrange(1, 256)]), error)) for _ in range(64)]
    decoded = decode(SURVEY, [answer_file(mote, HOUR, [row]) for mote, row in enumerate(rows)])
    assert decoded.readings == decoded.suspects == []
    assert [hour.verdict for hour in decoded.hours] == ["undecodable", "complete"]


def test_wrongly_mended_shares_spoil_no_set_that_decodes(rng):
    """The set has no rank to spare, and its motes are behind too."""
    batch = draw_batch(rng, 0.25, 28)
    sound = [answer_file(mote, HOUR, [batch.mix(rng)], current=False) for mote in range(40)]
    while decode(SURVEY, sound[:-1]).readings:
        sound.pop()
    damaged = []
    for mote in range(40, 60):
        raw = answer_file(mote, HOUR, [pollute(batch.at_row(mote + 8), b"\7")], current=False)
        answer = parse_answer(SURVEY, raw)
        items = pack_items((record, marks | UNSURE) for record, marks in parse_items(answer.page_items))
        damaged.append(pack_answer(SURVEY, replace(answer, page_items=items)))
    for files in sound, damaged + sound:
        assert {one.reading for one in decode(SURVEY, files).readings} == set(map(reading_id, batch.readings))
