"""A mote remembers its last visit only by the second that it was told."""

import shutil

import pytest

from tests.drone.teams import Teams
from tests.drone.test_teams_in_the_air_at_once import as_of_0_4_0, forget_a_visit, visit_in_turn
from tests.support.known import known_bug, promised
from tests.support.statements import killed_when


@known_bug("A69")
@pytest.mark.parametrize("lead_s", [-60, -330], ids=["the same second", "in an earlier sortie"])
def test_a_visit_that_a_slow_clock_dated_like_its_own_shows_a_missed_flight(tmp_path, monkeypatch, lead_s):
    teams = Teams(tmp_path, monkeypatch)
    teams.fly("a")
    said = visit_in_turn(teams, lead_s)
    with promised():
        assert "lacks a flight" in said


@known_bug("A69")
@pytest.mark.parametrize("mote", [3, 0], ids=["of that mote", "that ended a sortie"])
def test_and_so_does_one_seconds_after_a_visit_by_0_4_0(tmp_path, monkeypatch, mote):
    teams = Teams(tmp_path, monkeypatch)
    teams.copy("a", "b")
    teams.desk.fly("--trust-clock", out="a", route=[mote])
    as_of_0_4_0(teams.path("a"))
    teams.desk.wait(5)
    teams.fly("b", over=[3])
    said = teams.fly("a", over=[3]).stdout
    with promised():
        assert "lacks a flight" in said


@known_bug("A83")
def test_a_visit_whose_reply_0_4_0_lost_shows_none(tmp_path, monkeypatch):
    teams = Teams(tmp_path, monkeypatch)
    teams.desk.kill(7)
    said = forget_a_visit(teams, flown_on_s=600)
    with promised():
        assert "OLD ARCHIVE" not in said


@known_bug("A83")
def test_nor_do_those_that_a_kill_left_in_the_log(tmp_path, monkeypatch):
    def is_due(archive):
        shutil.copy(teams.path("a"), teams.path("b"))
        return 3 in archive.reported_to(1)

    teams = Teams(tmp_path, monkeypatch)
    teams.copy("a", "b")
    with killed_when(is_due):
        teams.fly("a")
    said = teams.fly("b", over=range(4)).stdout
    with promised():
        assert "OLD ARCHIVE" not in said
