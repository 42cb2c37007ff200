"""A survey goes on from visits that had no names. `earlier/make_visits.py` tells their history."""

import json
import shutil
import tarfile

import pytest

from frostline.formats.survey_file import read_survey
from tests.support.drone.flights import EARLIER
from tests.support.drone.teams import Teams

pytestmark = pytest.mark.slow


@pytest.fixture
def teams(tmp_path, monkeypatch):
    teams = Teams(tmp_path, monkeypatch, motes=10, quorum=4)
    desk = teams.desk
    desk.kill(*range(10))
    for name in "survey", "motes", "a":
        shutil.rmtree(tmp_path / name)
    with tarfile.open(EARLIER / "0.5.0-visits.tar.xz") as packed:
        packed.extractall(tmp_path, filter="data")
    truth = json.loads((tmp_path / "truth.json").read_text())
    desk.now_s, teams.hours, teams.sealed_by_s = truth["now_s"] + 60, truth["hours"], truth["sealed_by_s"]
    teams.survey, desk.apart = read_survey(desk.survey), {1, 2, 3, 4, 5}
    desk.start(*range(10))
    return teams


def has_missed_a_flight(teams, team):
    return teams.told(team)["rosters"].staleness.has_missed_a_flight


def test_an_archive_knows_its_own_even_if_a_kill_kept_the_reply_from_it(teams):
    for motes in range(4), range(9):
        assert "OLD ARCHIVE" not in teams.fly("a", over=motes).stdout
        assert not has_missed_a_flight(teams, "a")


def test_and_notices_another_teams(teams):
    assert "lacks a flight" in teams.fly("b", over=[0, 6, 7, 8]).stdout
    teams.assert_true("b")
    teams.merge("b", "a")
    assert not has_missed_a_flight(teams, "b")


@pytest.mark.parametrize("team", ["c", "bc"])
def test_a_doubt_from_before_the_upgrade_ends_only_with_the_missed_teams_archive(teams, team):
    teams.merge(team, "b")
    assert has_missed_a_flight(teams, team)
    teams.merge(team, "a")
    assert not has_missed_a_flight(teams, team)
    teams.fly(team)
    assert not has_missed_a_flight(teams, team)
    teams.assert_true(team)
