"""The office's readings as the archive's readers see them, beside flights and merges."""

import csv
import random
import shutil
import sqlite3
from contextlib import closing
from math import inf

import pytest

from frostline.analysis import load
from frostline.drone.archive import open_archive, open_for_flight
from frostline.drone.archive.office_file import office_file_of
from frostline.drone.archive.sources import accounts_of
from frostline.drone.archive.with_office import open_with_office
from frostline.drone.whereabouts import folder_to_fly_with
from frostline.errors import UserError
from frostline.formats.reading import IN_DOUBT, raw_of, reading_id
from frostline.formats.survey import HOUR_S
from frostline.formats.survey_file import pack_survey, read_survey
from frostline.office.core import Memory, Outcome
from frostline.office.store import Store, begin_archive
from tests.support.commands import frostline, told_in_json
from tests.support.drone.archives import SURVEY, add_flight, close_early, reading, season, spoil, told
from tests.support.upgrade.seasons import every_release, unpack
from tests.support.uploads import signed


@pytest.fixture
def path(tmp_path):
    (tmp_path / "survey.toml").write_bytes(pack_survey(SURVEY))
    return tmp_path / "drone" / "archive.sqlite"


def arrive(path, hour, readings):
    if not path.exists():
        begin_archive(path, SURVEY)
    raws = [raw_of(one.reading, one.payload) for one in readings]
    with closing(Store(path, SURVEY)) as store:
        return store.save(Outcome(raws, [], []), Memory(at_s=hour * HOUR_S), 0)


def mark(path):
    with closing(Store(path, SURVEY)) as store, open_archive(path) as archive:
        store.mark_flown(archive)


def of_hours(hours, motes=range(6)):
    return [reading(mote, hour) for hour in hours for mote in motes]


def seen(path):
    with open_with_office(path) as archive:
        return {one.reading: one for one in archive.readings()}


def exported(path, name="readings.csv"):
    frostline("export", path, "--out", out := path.parents[1] / "out")
    return list(csv.DictReader((out / name).read_text().splitlines()))


def test_a_reading_is_exported_before_any_flight_and_once_after_one(path):
    arrive(path, 5, early := of_hours(range(4)))
    assert [row["reading"] for row in exported(path)] == [one.reading for one in early]
    assert {(row["verdict"], row["readings"]) for row in exported(path, "hours.csv")} == {
        ("unconfirmed", "6")
    }
    assert list(load(path).borehole(2)[0.5]) == [-2] * 4
    add_flight(path, 12)
    arrive(path, 15, of_hours(range(10, 14)))
    rows = exported(path)
    assert [row["reading"] for row in rows] == [one.reading for one in of_hours(range(14))]
    assert [row["state"] for row in rows] == ["sealed"] * 72 + ["pending"] * 12


def test_the_office_changes_no_verdict_and_no_byte_of_the_archive(path):
    add_flight(path, 12)
    add_flight(path, 24, of_hours(range(20, 24)), since=20)
    before, raw = told(path), path.read_bytes()
    arrive(path, 40, of_hours(range(40)))
    with open_with_office(path) as archive:
        assert archive.judged() == before["judged"] and archive.gaps()
        assert {one.verdict for one in archive.every_hour()[len(before["judged"]) :]} == {"unconfirmed"}
        assert sum(one.readings for one in archive.every_hour()) == 240 == len(seen(path))
    assert path.read_bytes() == raw and told(path) == before


def test_the_office_goes_on_while_a_flight_holds_the_folder(path):
    season(path, 1)
    with open_for_flight(path, SURVEY) as flight:
        with flight.saving():
            flight.begin_flight(SURVEY, [], 20 * HOUR_S)
            flight.add_readings(of_hours([12, 13]))
        begin_archive(path, SURVEY)
        arrive(path, 20, of_hours([13, 14]))
        assert len(seen(path)) == 15 * 6


def test_a_reading_that_came_by_a_gateway_is_not_named_as_missing(path):
    lacking = reading(2, 5)
    add_flight(path, 12, [one for one in of_hours(range(12)) if one != lacking])
    with open_with_office(path) as archive:
        assert accounts_of(archive)[2].holes
    arrive(path, 20, [lacking, reading(2, 18)])  # the readings before the second may be on their way
    with open_with_office(path) as archive:
        account = accounts_of(archive)[2]
        assert not account.holes and not account.is_whole(13 * HOUR_S, 19 * HOUR_S)


def test_a_clock_that_is_set_back_after_a_flight_makes_no_reading_missing(path):
    season(path, 1)
    arrive(path, 20, [*of_hours([12, 13, 14], [2]), reading(2, 11.5, salt=512 + 2 * 15)])
    with open_with_office(path) as archive:
        assert not accounts_of(archive)[2].holes


def test_a_stamp_that_is_later_than_its_arrival_is_in_doubt(path):
    season(path, 1)
    arrive(path, 14, found := [reading(1, 13), reading(2, 300), reading(3, 13, salt=IN_DOUBT | 538)])
    sound, ahead, marked = (seen(path)[one.reading] for one in found)
    assert sound.dating == "stamped" and ahead.dating == marked.dating == "in doubt"
    assert ahead.between_s[1] == marked.between_s[1] == pytest.approx(14 * HOUR_S, abs=300)
    assert len(exported(path, "hours.csv")) <= 15


def test_such_a_stamp_stays_in_doubt_once_a_flight_has_brought_its_reading(path):
    season(path, 1)
    arrive(path, 14, found := [reading(1, 13), reading(2, 17)])
    before = {row["reading"]: row for row in exported(path)}
    add_flight(path, 24)
    for _ in range(2):
        after = {row["reading"]: row for row in exported(path)}
        assert [after[one.reading]["state"] for one in found] == ["sealed", "sealed"]
        assert [after[one.reading]["dating"] for one in found] == ["stamped", "in doubt"]
        assert after[found[1].reading]["latest"] == before[found[1].reading]["latest"]
        with open_with_office(path) as archive:
            assert archive.counts_in_doubt() == {2: 1}
        mark(path)


def test_a_later_visit_that_finds_a_clock_wrong_puts_the_offices_readings_in_doubt(path):
    season(path, 1)
    arrive(path, 20, only := [reading(mote, 15, salt=9 << 20) for mote in (1, 2)])
    add_flight(path, 24)
    with open_archive(path, create=True) as archive:
        state = archive.rosters()
        state.clocks.jumps[2] = [(12 * HOUR_S, 24 * HOUR_S, -2 * HOUR_S)]
        archive.keep_rosters(state)
    sound, doubted = (seen(path)[one.reading] for one in only)
    assert sound.dating == "stamped" and doubted.dating == "in doubt"
    assert doubted.between_s[0] <= doubted.at_s <= doubted.between_s[1] - 2 * HOUR_S


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(6))
def test_every_reading_is_there_once_through_flights_marks_and_restored_archives(path, monkeypatch, seed):
    close_early(monkeypatch)
    rng, backups, flown, came, hour = random.Random(seed), [], set(), set(), 0
    begin_archive(path, SURVEY)
    for _ in range(25):
        hour += rng.randrange(1, 12)
        some = [one for one in of_hours(range(max(hour - 20, 0), hour)) if rng.random() < 0.6]
        step = rng.choice(["fly", "fly", "arrive", "arrive", "mark", "mark", "restore"])
        if step == "fly":
            backups.append((path.read_bytes(), set(flown)))
            add_flight(path, hour, some)
            flown |= {one.reading for one in some}
        elif step == "arrive":
            assert arrive(path, hour, some) == len({one.reading for one in some} - came)
            came |= {one.reading for one in some}
        elif step == "mark":
            mark(path)
        elif backups:
            raw, flown = backups.pop()
            path.write_bytes(raw)
        with open_with_office(path) as archive:
            assert sorted(one.reading for one in archive.readings()) == sorted(flown | came)
            counted = (
                sum(archive.reading_counts().values()),
                sum(one.readings for one in archive.every_hour()),
            )
            assert counted == (len(flown | came),) * 2
            accounts_of(archive)


@pytest.mark.slow
def test_an_export_that_goes_on_from_an_earlier_one_gains_the_offices_old_readings(path):
    for hour in range(12, 96, 12):
        add_flight(path, hour, of_hours(range(hour - 12, hour), range(5)))
    arrive(path, 85, of_hours([3], [5]))
    exported(path)
    arrive(path, 86, [*of_hours([4, 85], [5]), reading(0, 2, salt=7 << 20)])
    continued = exported(path), exported(path, "boreholes/mote-5.csv")
    shutil.rmtree(path.parents[1] / "out")
    assert continued == (exported(path), exported(path, "boreholes/mote-5.csv"))
    assert len(continued[0]) == 84 * 5 + 4


def test_marks_spare_readers_the_readings_that_flights_have_brought(path):
    arrive(path, 14, of_hours(range(14)))
    add_flight(path, 15, of_hours(range(12)))
    mark(path)
    with closing(sqlite3.connect(office_file_of(path))) as file:
        assert file.execute("SELECT count(*) FROM readings WHERE NOT mark").fetchone() == (12,)


def test_an_export_is_not_replaced_by_one_that_lacks_a_lost_offices_readings(path):
    season(path, 1)
    arrive(path, 15, of_hours([13]))
    exported(path)
    office_file_of(path).unlink()
    with pytest.raises(UserError, match="lacks 6 readings"):
        exported(path)


def test_damage_is_named_gives_no_wrong_value_and_is_mended_by_a_backup(path, tmp_path):
    season(path, 1)
    arrive(path, 15, late := of_hours([13]))
    backup = shutil.copytree(path.parent, tmp_path / "backup")
    spoil(office_file_of(path), late[3].payload)
    with open_with_office(path) as archive:
        assert not archive.columns_of(3, 12 * HOUR_S, inf).reading and "DAMAGED" in archive.damage()[0]
    checked = frostline("archive", "check", tmp_path)
    assert checked.exit_code == 1 and "has lost 1 readings" in checked.stdout
    assert "gained 1 readings that came by" in frostline("archive", "merge", tmp_path, backup).stdout
    assert frostline("archive", "check", tmp_path).exit_code == 0
    assert seen(path)[late[3].reading].payload == late[3].payload


def test_a_teams_flight_is_merged_in_beside_the_offices_readings(path, tmp_path):
    arrive(path, 14, of_hours(range(8, 14)))
    card = add_flight(tmp_path / "card" / "archive.sqlite", 12)
    assert frostline("archive", "merge", tmp_path, card).exit_code == 0
    assert list(seen(path)) == [one.reading for one in of_hours(range(14))]


def test_a_first_flight_does_not_leave_the_offices_readings_behind(path, tmp_path):
    arrive(path, 5, of_hours([1]))
    assert folder_to_fly_with(tmp_path, SURVEY, None) == path.parent
    with pytest.raises(UserError, match="the office keeps its readings"):
        folder_to_fly_with(tmp_path, SURVEY, tmp_path / "card")


@pytest.mark.slow
@every_release
def test_an_office_runs_beside_an_archive_of_an_earlier_release_and_leaves_it_as_it_is(tmp_path, release):
    season = unpack(f"{release}-coded", tmp_path)
    home, survey = season / "survey", read_survey(season / "survey/survey.toml")
    path = shutil.move(season / "drone", home / "drone") / "archive.sqlite"
    raw, before = path.read_bytes(), seen(path)
    new = signed(survey, 1, at_s := max(one.at_s for one in before.values()) + HOUR_S, b"new")
    again = [raw_of(one.reading, one.payload) for one in before.values()]
    begin_archive(path, survey)
    with closing(Store(path, survey)) as store, open_archive(path) as archive:
        store.save(Outcome([*again, new], [], []), Memory(at_s=at_s))
        store.mark_flown(archive)
    after = seen(path)
    assert after.pop(reading_id(new)).state == "pending" and after == before and path.read_bytes() == raw
    assert len(exported(path)) == told_in_json("status", home)["readings"] == len(before) + 1
