"""The archive is judged too: a bug is planted in it, and has to be caught."""

import sqlite3
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest

from frostline.audit.check import check_run
from frostline.csv_files import rows_of
from frostline.drone.archive import Archive, Readings, open_archive
from frostline.drone.archive.true_times import TrueTimes
from frostline.drone.decode import HourSummary
from frostline.drone.flight import Flight
from frostline.formats.survey import HOUR_S
from frostline.sim.replayed_motes import fly_all_again
from tests.support.commands import frostline
from tests.support.small_mesh import breaches_of, play_mesh

pytestmark = pytest.mark.slow

FLIGHTS = [{"at": 1.9}, {"at": 3.8}, {"at": 5.7}, {"at": 6.9, "motes": [0]}]


@pytest.fixture(scope="module")
def run(tmp_path_factory: pytest.TempPathFactory) -> Path:
    out = tmp_path_factory.mktemp("archived")
    play_mesh(out, hours=7, window_hours=2, flight=FLIGHTS)
    return out


def test_a_sound_archive_is_kept(run: Path) -> None:
    assert check_run(run)["A"].verdict == "kept"


@pytest.mark.parametrize(
    ("change", "flaw"),
    [
        (lambda hour, hours: hour._replace(hour=hour.hour + 1), "no row: hour 0"),
        (lambda hour, hours: hour._replace(verdict="complete"), "called complete"),
        (lambda hour, hours: hour._replace(verdict="unconfirmed"), "not complete from a quorum"),
        (
            lambda hour, hours: hour._replace(verdict="unconfirmed") if hour.hour < hours - 3 else hour,
            "no longer",
        ),
    ],
)
def test_wrong_hours(
    run: Path, monkeypatch: pytest.MonkeyPatch, change: Callable[[HourSummary, int], HourSummary], flaw: str
) -> None:
    hours = Archive.every_hour
    monkeypatch.setattr(
        Archive, "every_hour", lambda self: [change(one, len(hours(self))) for one in hours(self)]
    )
    assert flaw in breaches_of(run, "A")


@pytest.mark.parametrize(
    ("patched", "value", "flaw"),
    [
        ("SETTLES_WITHIN_S", -HOUR_S, "as of no flight that may say so"),
        (
            "CoverChain.stands",
            lambda chain, _, flight: flight == len(chain.covers) - 1,
            "replaced for no cause",
        ),
    ],
)
def test_verdicts_that_last_too_soon_or_not_at_all(run: Path, monkeypatch, patched: str, value, flaw: str):
    monkeypatch.setattr(f"frostline.drone.coverage.{patched}", value)
    assert flaw in breaches_of(run, "A")


def test_a_flight_that_keeps_quiet_about_a_gap(run: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    land: Any = Flight.land
    monkeypatch.setattr(Flight, "land", lambda self: land(self)._replace(gaps=[]))
    assert "exit 0 with a gap" in breaches_of(run, "A")


def test_readings_that_are_not_brought_home(run: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    columns_of = Archive.columns_of

    def without_the_first(archive, mote, *span):
        first = min(archive.reading_counts(), key=lambda one: archive.summaries()[one].first_s)
        return Readings._make(column[mote == first :] for column in columns_of(archive, mote, *span))

    monkeypatch.setattr(Archive, "columns_of", without_the_first)
    assert "not brought home" in breaches_of(run, "A")


def test_an_archive_that_is_given(run: Path, tmp_path: Path) -> None:
    path = tmp_path / "archive.sqlite"
    list(fly_all_again(run, path))
    command = ["check", str(run), "--jobs", "1", "--archive", str(path)]
    assert frostline(*command).exit_code == 0
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute("UPDATE readings SET at_s = at_s + 100 WHERE at_s < 600")
    result = frostline(*command)
    assert result.exit_code == 1
    assert "breach of A" in result.output


def test_a_given_archive_whose_checksums_hold_is_still_compared_with_the_ledger(run: Path, tmp_path: Path):
    path = tmp_path / "archive.sqlite"
    list(fly_all_again(run, path))
    with open_archive(path, create=True) as archive, archive.saving():
        archive._run("UPDATE readings SET at_s = at_s + 100 WHERE at_s < 600")
    result = frostline("check", run, "--jobs", 1, "--archive", path)
    assert result.exit_code == 1 and "breach of A" in result.output and "DAMAGED" not in result.output


def test_a_flight_over_other_motes_owes_no_fresh_date_before_its_window(tmp_path: Path) -> None:
    near, far = list(range(32)), list(range(32, 64))
    faults = [
        {"at": 0.5, "until": 9, "kind": "partition", "motes": far},
        {"at": 1, "until": 1.2, "kind": "crash", "motes": far},
    ]
    flights = [{"at": 2, "motes": far}, {"at": 7, "motes": near}, {"at": 8, "motes": far}]
    play_mesh(tmp_path, hours=9, k=20, holders=10, window_hours=4, fault=faults, flight=flights)
    list(fly_all_again(tmp_path, tmp_path / "archive.sqlite"))
    with open_archive(tmp_path / "archive.sqlite") as archive:
        assert [one.complete_as_of_s / HOUR_S for one in archive.judged()[1:3]] == [7, 8]
    assert check_run(tmp_path)["A"].verdict == "kept"


@pytest.fixture(scope="module")
def skewed(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Mote 2's clock steps once, mote 3's steps further and then partly back, and mote 4's stands still."""
    out, steps = tmp_path_factory.mktemp("skewed"), [(2.2, 2, 5), (2.1, 3, -6), (3.1, 3, 4)]
    faults = [{"at": at, "kind": "skew", "motes": [mote], "hours": hours} for at, mote, hours in steps]
    faults += [
        {"at": 4.5, "kind": "freeze", "motes": [4], "until": 5.5},
        {"at": 4.5, "kind": "skew", "motes": [4], "hours": -1},
    ]
    play_mesh(out, hours=9, fault=faults, flight=[{"at": 1.9}, {"at": 6}, {"at": 8.9}])
    return out


def test_a_finished_run_marks_just_the_times_that_its_visits_found_wrong(
    skewed: Path, tmp_path: Path
) -> None:
    list(fly_all_again(skewed, path := tmp_path / "archive.sqlite"))
    taken_s = {row["reading"]: float(row["at"]) * HOUR_S for row in rows_of(skewed / "ledger.csv")}
    with open_archive(path) as archive:
        found = list(archive.readings())
    for one in found:
        earliest_s, latest_s = one.between_s or (one.at_s - 60, one.at_s + 60)
        assert earliest_s <= taken_s[one.reading] <= latest_s
        assert not one.is_in_doubt or (one.mote in (2, 3, 4) and taken_s[one.reading] < 6 * HOUR_S)
    assert any(one.is_in_doubt for one in found) and check_run(skewed)["A"].verdict == "kept"


def test_a_wrong_time_with_no_mark(skewed: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(TrueTimes, "of", lambda _, stamped: stamped)
    assert "neither true nor marked" in breaches_of(skewed, "A")


def test_bounds_that_leave_out_the_true_time(skewed: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(TrueTimes, "_within", lambda *_: (0.0, 60.0))
    assert "outside its bounds" in breaches_of(skewed, "A")
