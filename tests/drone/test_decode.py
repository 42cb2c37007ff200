"""The decoder among honest motes: what comes back, and what is said of each hour."""

from dataclasses import replace

import pytest

from frostline.drone.decode import Decoded, decode
from frostline.formats.answer import BatchState, SourceReading
from frostline.formats.reading import describe_reading, reading_id
from tests.support.drone.synthetic import (
    SURVEY,
    answer_file,
    close_batch,
    draw_batch,
    honest_files,
    scramble,
    take_reading,
)

QUORUM = range(SURVEY.quorum)
OPEN, SEALED, UNSEALED = BatchState


def hours_called(decoded: Decoded, verdict: str) -> list[int]:
    return [hour.hour for hour in decoded.hours if hour.verdict == verdict]


def test_a_quorum_gives_back_every_reading_exactly(rng):
    batches = [
        draw_batch(rng, hour + 0.25, generation_size) for hour, generation_size in enumerate([1, 8, 15])
    ]
    decoded = decode(SURVEY, honest_files(rng, QUORUM, 3.5, batches))
    expected = {
        (reading_id(raw), source, at_s, payload, "sealed", str(batch.name), False, None)
        for batch in batches
        for raw in batch.readings
        for _, source, at_s, payload in [describe_reading(raw)]
    }
    assert sorted(decoded.readings) == sorted(expected)
    assert decoded.hours == [(hour, "complete", count, 0) for hour, count in enumerate([1, 8, 15, 0])]
    assert decoded.complete
    assert decoded.suspects == decoded.ignored == []


@pytest.mark.parametrize(
    ("window", "hour", "first"), [(48, 0.0, 0), (48, 47.9, 0), (48, 49.0, 1), (48, 60.5, 12), (5, 20.5, 15)]
)
def test_the_hours_are_those_that_the_surveys_window_touches(window, hour, first):
    decoded = decode(replace(SURVEY, window_hours=window), [answer_file(0, hour)])
    assert hours_called(decoded, "unconfirmed") == list(range(first, int(hour) + 1))


def test_only_distinct_current_motes_of_the_newest_flight_make_a_quorum():
    one_short = [answer_file(mote, 5.5) for mote in QUORUM[1:]]
    assert decode(SURVEY, [*one_short, answer_file(0, 5.5)]).complete
    assert not decode(SURVEY, one_short * 2).complete
    assert not decode(SURVEY, [*one_short, answer_file(0, 5.5, current=False)]).complete
    assert not decode(SURVEY, [*one_short, answer_file(0, 5.4)]).complete
    assert not decode(SURVEY, [*one_short, answer_file(0, 5.5), answer_file(0, 5.6)]).complete


@pytest.mark.parametrize(
    ("states", "undecodable"),
    [([OPEN], [2, 3, 4]), ([OPEN, UNSEALED], []), ([SEALED, UNSEALED], [2, 3, 4])],
)
def test_without_a_quorum_a_batch_short_of_rank_marks_the_hours_it_may_touch(rng, states, undecodable):
    batch = draw_batch(rng, 3.75, max_age_hours=1)
    files = [answer_file(mote, 6.5, [batch.mix(rng, state)]) for mote, state in enumerate(states)]
    decoded = decode(SURVEY, files)
    assert hours_called(decoded, "undecodable") == undecodable
    assert decoded.readings == []


@pytest.mark.parametrize(("state", "undecodable"), [(OPEN, []), (UNSEALED, []), (SEALED, [3])])
def test_with_a_quorum_only_a_sealed_batch_short_of_rank_marks_its_hours(rng, state, undecodable):
    batch = draw_batch(rng, 3.25)
    files = [answer_file(mote, 6.5, [batch.mix(rng, state)] * (mote < 3)) for mote in QUORUM]
    assert hours_called(decode(SURVEY, files), "undecodable") == undecodable


@pytest.mark.parametrize("named_hour", [12.1, 40.2])
def test_a_batch_short_of_rank_is_from_before_a_current_quorums_horizon(rng, named_hour):
    going = draw_batch(rng, named_hour)
    files = [answer_file(mote, 60.9, [going.mix(rng)] * (mote < 3), horizon_hour=mote > 2) for mote in QUORUM]
    assert decode(SURVEY, files).complete


@pytest.mark.parametrize("named_hour", [0.2, 5_000])
@pytest.mark.parametrize("is_polluted", [False, True])
def test_a_wrong_time_in_its_name_cannot_hide_a_batch_that_nothing_excuses(rng, named_hour, is_polluted):
    batch = draw_batch(rng, named_hour)
    held = [[scramble(batch.mix(rng), rng)] * (is_polluted or mote < 3) for mote in QUORUM]
    files = [answer_file(mote, 60.9, held[mote], horizon_hour=is_polluted) for mote in QUORUM]
    assert hours_called(decode(SURVEY, files), "undecodable") == list(range(12, 61))


def test_older_answers_add_rank_and_spoil_no_verdict(rng):
    split, forgotten = draw_batch(rng, 1.25), draw_batch(rng, 2.25)
    older = honest_files(rng, range(100, 105), 3.0, [split, forgotten])
    few = honest_files(rng, range(5), 4.5, [split])
    decoded = decode(SURVEY, few + older)
    assert len(decoded.readings) == len(split.readings)
    assert hours_called(decoded, "unconfirmed") == [0, 1, 2, 3, 4]
    assert decode(SURVEY, older + honest_files(rng, QUORUM, 4.5, [split])).complete


def test_motes_that_are_behind_spoil_no_quorum(rng):
    stale = draw_batch(rng, 1.25)
    behind = [answer_file(mote, 4.5, [stale.mix(rng)], current=False) for mote in range(100, 105)]
    assert decode(SURVEY, behind + honest_files(rng, QUORUM, 4.5, [])).complete


def test_rank_that_comes_with_the_last_of_many_answers_is_found(rng):
    batch = draw_batch(rng, 0.25)
    files = [answer_file(mote, 1.5, [batch.at_row(mote % 7)]) for mote in range(500)]
    assert decode(SURVEY, files).readings == []
    files.append(answer_file(500, 1.5, [batch.at_row(7)]))
    assert len(decode(SURVEY, files).readings) == 8


def test_a_reading_in_several_batches_comes_once_with_the_sealed_ones_name(rng):
    first = draw_batch(rng, 0.25)
    again = close_batch(first.name._replace(number=1), first.readings[:3], 3)
    files = [answer_file(mote, 1.5, [first.mix(rng, UNSEALED), again.mix(rng, OPEN)]) for mote in QUORUM]
    assert decode(SURVEY, files).hours[0] == (0, "complete", 8, 8)
    decoded = decode(SURVEY, [*files, answer_file(99, 1.5, [again.mix(rng, SEALED)])])
    assert decoded.hours[0] == (0, "complete", 8, 5)
    assert {reading.batch for reading in decoded.readings if reading.state == "sealed"} == {str(again.name)}


def test_a_source_gives_its_own_readings_and_their_states_whatever_its_clock_said(rng):
    pending, sealed, misdated = (take_reading(rng, 7, hour) for hour in (0.5, 0.6, 30_000))
    own = [SourceReading(pending, False), SourceReading(sealed, True), SourceReading(misdated, True)]
    decoded = decode(SURVEY, [answer_file(7, 1.5, own=own)])
    assert [(reading.reading, reading.state) for reading in decoded.readings] == [
        (reading_id(pending), "pending"),
        (reading_id(sealed), "sealed"),
        (reading_id(misdated), "sealed"),
    ]


def test_files_that_are_no_answers_change_nothing(rng):
    files = honest_files(rng, QUORUM, 1.5, [draw_batch(rng, 0.25)])
    junk = [b"", rng.randbytes(500), files[0][:-1], files[0] + b"\0", files[0][:9]]
    decoded = decode(SURVEY, junk + files)
    assert [ignored.place for ignored in decoded.ignored] == [0, 1, 2, 3, 4]
    assert decoded._replace(ignored=[]) == decode(SURVEY, files)
    assert not decode(SURVEY, junk).complete
