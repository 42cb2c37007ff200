"""Archives that 0.4.0 made open whole. `earlier/make_teams.py` tells their history."""

import shutil
import sqlite3
import tarfile
from contextlib import closing

import pytest

from frostline.csv_files import rows_of
from frostline.drone.archive import ARCHIVE, open_for_flight
from frostline.drone.archive.file import awaits_upgrade
from frostline.drone.archive.tables import ARCHIVE_FORMAT
from frostline.drone.sorties import read_paused
from frostline.formats.survey_file import read_survey
from tests.support.commands import frostline
from tests.support.drone.archives import spoil, told
from tests.support.drone.earlier_archives import assert_has, files_in
from tests.support.drone.flights import EARLIER
from tests.support.drone.merge import in_every_order
from tests.support.drone.teams import values_in

pytestmark = pytest.mark.slow

NAMES = "backup", "paused", "first", "second", "merged"


@pytest.fixture
def kept(tmp_path):
    with tarfile.open(EARLIER / "0.4.0-teams.tar.xz") as packed:
        packed.extractall(tmp_path, filter="data")
    return tmp_path


def verdicts_in(folder):
    return [(row["verdict"], row["complete_as_of"]) for row in rows_of(folder / "hours.csv")]


@pytest.mark.parametrize("name", NAMES)
def test_it_exports_what_its_own_release_did_before_and_after_the_takeover(kept, name):
    def assert_exports_the_same(out):
        frostline("export", path, "--out", out)
        assert_has(out, path.parent, "readings.csv", "health.csv", "links.csv")
        assert verdicts_in(out) == verdicts_in(path.parent)

    path = kept / name / ARCHIVE
    files, before = files_in(path.parent), told(path)
    assert_exports_the_same(kept / "before")
    assert files_in(path.parent) == files and awaits_upgrade(path) and not before["damage"]
    with open_for_flight(path):
        pass
    assert_exports_the_same(kept / "after")
    assert told(path) == before and not awaits_upgrade(path)
    assert path.with_name(f"{ARCHIVE}.before-upgrade-1").read_bytes() == files[ARCHIVE]
    with closing(sqlite3.connect(path)) as connection:  # by which that release refuses it
        numbers = connection.execute("SELECT * FROM pragma_user_version, head").fetchone()[:2]
    assert numbers == (ARCHIVE_FORMAT, ARCHIVE_FORMAT)


def test_its_paused_flight_still_waits(kept):
    with open_for_flight(kept / "paused" / ARCHIVE) as archive:
        paused = read_paused(archive, read_survey(kept / "survey.toml"), archive.flights()[-1].at_s + 600)
    assert paused.flight.answered == {0, 1, 2, 3} and paused.way_on == "--sortie 2/3"
    assert paused.changes.retire == {7}


def test_damage_to_it_is_not_given_fresh_checksums(kept):
    path = kept / "first" / ARCHIVE
    readings = told(path)["readings"]
    spoil(path, readings[-1].reading.encode())
    with open_for_flight(path):
        pass
    after = told(path)
    assert after["readings"] == readings[:-1] and after["damage"] and after["rosters"].members.retired == {7}
    assert path.with_name(f"{ARCHIVE}.damaged-1").exists()


@pytest.mark.parametrize("others", [["second"], ["second", "paused", "backup"], ["merged", "second"]])
def test_its_teams_merge_with_the_roll_call_of_the_one_that_saved_less_often(kept, others):
    paths = [shutil.copyfile(kept / name / ARCHIVE, kept / "first" / name) for name in ("first", *others)]
    merged = told(in_every_order(paths, read_survey(kept / "survey.toml")))
    assert merged["rosters"].members.standing.version == 1 and not merged["rosters"].staleness.is_old
    assert values_in(merged) == set().union(*(values_in(told(path)) for path in paths))
