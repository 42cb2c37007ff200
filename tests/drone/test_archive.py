"""The archive keeps each reading once, writes all or nothing, and refuses what is not its own."""

import sqlite3
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import pytest

from frostline.drone.archive import (
    Archive,
    ArchivedFlight,
    Health,
    HourVerdict,
    MissingBatch,
    MoteRow,
    open_archive,
)
from frostline.drone.coverage import Cover
from frostline.drone.decode import HourSummary, Recovered
from frostline.drone.verdicts import window_start_s
from frostline.errors import UserError
from frostline.formats.batch import BatchName
from frostline.formats.survey import HOUR_S
from tests.support.drone.archive import SURVEY

PLACES = [(0.0, 0.0), (30.0, 40.0)]
NAME = BatchName(200, 7, 0, 1)
READING = Recovered("1-0000b4-abc", 1, 3_600.0, bytes(64), "pending", "")


@pytest.fixture
def archive(tmp_path: Path) -> Iterator[Archive]:
    with open_archive(tmp_path / "archive.sqlite", create=True) as opened:
        with opened.saving():
            opened.begin_flight(SURVEY, PLACES, 7_200.0)
        yield opened


def test_a_reading_goes_from_pending_to_sealed_and_never_back(archive: Archive) -> None:
    archive.add_readings([READING])
    archive.add_codeword(NAME, 1, b"row")
    archive.add_batch(NAME, [READING._replace(batch=str(NAME))])
    assert list(archive.readings()) == [READING._replace(batch=str(NAME))]
    assert archive.batches() == {NAME: False} and not archive.codewords(NAME)
    archive.seal_batch(NAME)
    archive.add_readings([READING])
    assert list(archive.readings()) == [READING._replace(state="sealed", batch=str(NAME))]
    assert archive.batches() == {NAME: True}


def fly(archive: Archive, hour: float, since: float, *missing: MissingBatch, tried_all: bool = False) -> None:
    archive.begin_flight(SURVEY, PLACES, hour * HOUR_S)
    cover = Cover(hour * HOUR_S, since * HOUR_S)
    archive.end_flight(cover, missing, window_start_s(SURVEY, hour * HOUR_S), tried_all)


def test_a_flight_that_was_cut_off_leaves_no_recent_hour_complete_until_another_lands(
    archive: Archive,
) -> None:
    archive.add_readings([READING])
    fly(archive, 2.5, 0)
    assert archive.hours() == [
        HourSummary(0, "complete", 0, 0),
        HourSummary(1, "complete", 1, 1),
        HourSummary(2, "complete", 0, 0),
    ]
    archive.begin_flight(SURVEY, PLACES, 3.5 * HOUR_S)
    assert archive.judged() == 3 * [HourVerdict("unconfirmed", 1, 0)] + [HourVerdict("unconfirmed", None, 0)]
    assert archive.flights() == [
        ArchivedFlight(0, 7_200, False, 1),
        ArchivedFlight(1, 9_000, True, 0),
        ArchivedFlight(2, 12_600, False, 0),
    ]
    fly(archive, 3.6, 2.5)
    assert not archive.gaps()


def test_an_hour_is_not_cleared_by_its_lost_batch_leaving_the_window(archive: Archive) -> None:
    fly(archive, 3, 0, MissingBatch(NAME, 1, 2, True, 3))
    assert archive.gaps() == [(1, 2)]
    fly(archive, 50.9, 0)
    assert archive.judged()[:3] == [
        HourVerdict("complete", 2, 0, 50.9 * HOUR_S),
        *2 * [HourVerdict("undecodable", None, 3)],
    ]
    archive.add_batch(NAME, [])
    assert not archive.gaps()


def test_a_batch_from_before_the_cover_tells_only_why_an_hour_is_not_complete(archive: Archive) -> None:
    fly(archive, 60, 2, MissingBatch(NAME, 1, 2, False, 3))
    assert [hour.verdict for hour in archive.hours()[:3]] == ["unconfirmed", "undecodable", "complete"]


def test_a_gap_is_given_up_only_once_every_mote_has_been_tried(archive: Archive) -> None:
    fly(archive, 10, 0)
    assert archive.needed_s() == 10 * HOUR_S
    fly(archive, 80, 20)
    fly(archive, 81, float("inf"), tried_all=True)
    assert archive.needed_s() == 10 * HOUR_S
    fly(archive, 82, 20, tried_all=True)
    assert archive.needed_s() == 82 * HOUR_S and archive.gaps() == [(7, 19)]


@pytest.mark.parametrize("later", ["killed", "no quorum", "a break"])
def test_a_verdict_lasts_once_a_flight_has_confirmed_it_three_hours_on(archive: Archive, later: str) -> None:
    fly(archive, 9.99, 0)
    fly(archive, 10, 0)
    if later == "killed":
        archive.begin_flight(SURVEY, PLACES, 12 * HOUR_S)
    else:
        fly(archive, 12, 11.5 if later == "a break" else float("inf"))
    assert archive.judged()[:8] == [
        *7 * [HourVerdict("complete", 2, 0, 10 * HOUR_S)],
        HourVerdict("unconfirmed", 2, 0),
    ]
    fly(archive, 13, 10)
    assert {one.complete_as_of_s for one in archive.judged()} == {13 * HOUR_S}


def undecodable(archive: Archive) -> list[int]:
    return [hour for hour, one in enumerate(archive.judged()) if one.verdict == "undecodable"]


def test_a_missing_batch_that_is_named_for_hours_long_confirmed_marks_those_since(archive: Archive) -> None:
    """It cannot have sealed before the flight that confirmed them, so a slow clock gave it that name."""
    fly(archive, 10, 0)
    maybe = MissingBatch(NAME._replace(number=2), 3, 3, False, 3)
    fly(archive, 20, 15, MissingBatch(NAME, 1, 1, False, 3, due_in_flights=0), maybe)
    assert archive.judged()[:7] == 7 * [HourVerdict("complete", 1, 0, 10 * HOUR_S)]
    assert undecodable(archive) == list(range(7, 21))
    archive.add_batch(NAME, [])
    assert not undecodable(archive)


@pytest.mark.parametrize(("confirmed_at", "hours"), [(10, range(7, 21)), (4.5, range(1, 2))])
def test_also_if_only_a_flight_that_was_killed_has_heard_of_it(
    archive: Archive, confirmed_at: float, hours: range
) -> None:
    fly(archive, confirmed_at, 0)
    archive.begin_flight(SURVEY, PLACES, 20 * HOUR_S)
    archive.note_lacking(NAME, NAME.hours())
    assert undecodable(archive) == list(hours)


def test_a_later_cover_that_lacks_a_sealed_batch_leaves_the_earlier_verdicts(archive: Archive) -> None:
    fly(archive, 10, 0)
    fly(archive, 20, 0, MissingBatch(NAME, 5, 12, False, 3, due_in_flights=0))
    assert [one.complete_as_of_s for one in archive.judged()[4:7]] == [20 * HOUR_S, *2 * [10 * HOUR_S]]
    assert undecodable(archive) == list(range(7, 13))


def test_a_mote_that_falls_silent_keeps_its_last_health(archive: Archive) -> None:
    health = Health(7_200.0, 1, 20, 1_000, 9, 0.0, 0)
    archive.note_mote(1, "current", health)
    archive.note_mote(1, "silent", None)
    assert archive.motes() == [MoteRow(0, 0, 0, "unvisited", None), MoteRow(1, 30, 40, "silent", health)]


def test_an_interrupted_save_leaves_nothing(archive: Archive) -> None:
    with pytest.raises(KeyboardInterrupt), archive.saving():
        archive.add_codeword(NAME, 1, b"row")
        raise KeyboardInterrupt
    assert not archive.codewords(NAME)


def test_another_survey_and_an_earlier_flight_are_refused(archive: Archive) -> None:
    with pytest.raises(UserError, match="another survey"):
        archive.begin_flight(replace(SURVEY, master_key=b"other"), PLACES, 8_000.0)
    with pytest.raises(UserError, match="later flight"):
        archive.begin_flight(SURVEY, PLACES, 7_000.0)


def test_a_flight_covers_nothing_while_it_is_provisional_or_once_it_proves_misdated(archive: Archive) -> None:
    fly(archive, 3, 0)
    archive.begin_flight(SURVEY, PLACES, 1 * HOUR_S, is_provisional=True)
    assert archive.gaps() == [(0, 3)]
    archive.begin_flight(SURVEY, PLACES, 5 * HOUR_S, is_provisional=True)
    assert archive.gaps() == [(0, 5)]
    fly(archive, 700, 0, tried_all=True)
    archive.begin_flight(SURVEY, PLACES, 9 * HOUR_S, is_provisional=True)
    assert archive.date_flight(9 * HOUR_S) == [4]
    assert archive.judged()[0].complete_until_flight == 1 and archive.needed_s() == 3 * HOUR_S
    assert archive.gaps() == [(0, 9)]


def test_other_files_are_refused_and_left_alone(tmp_path: Path) -> None:
    text, other = tmp_path / "notes.txt", tmp_path / "other.sqlite"
    text.write_text("field notes\n" * 100)
    sqlite3.connect(other).executescript("CREATE TABLE samples (depth)").connection.close()
    for path in (text, other):
        before = path.read_bytes()
        with pytest.raises(UserError, match=path.name), open_archive(path, create=True):
            pass
        assert path.read_bytes() == before
    with pytest.raises(UserError, match="no such archive"), open_archive(tmp_path / "missing"):
        pass
