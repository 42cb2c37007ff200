"""A mote remembers its last visit only by the second that it was told."""

import pytest

from tests.drone.teams import Teams
from tests.drone.test_teams_in_the_air_at_once import as_of_0_4_0, visit_in_turn
from tests.support.known import known_bug, promised


@known_bug("A69")
@pytest.mark.parametrize("lead_s", [-60, -330], ids=["the same second", "in an earlier sortie"])
def test_a_visit_that_a_slow_clock_dated_like_its_own_shows_a_missed_flight(tmp_path, monkeypatch, lead_s):
    teams = Teams(tmp_path, monkeypatch)
    teams.fly("a")
    said = visit_in_turn(teams, lead_s)
    with promised():
        assert "lacks a flight" in said


@known_bug("A69")
def test_and_so_does_one_seconds_after_a_visit_by_0_4_0(tmp_path, monkeypatch):
    teams = Teams(tmp_path, monkeypatch)
    teams.copy("a", "b")
    teams.desk.fly("--trust-clock", out="a", route=[3])
    as_of_0_4_0(teams.path("a"))
    teams.desk.wait(5)
    teams.fly("b", over=[3])
    said = teams.fly("a", over=[3]).stdout
    with promised():
        assert "lacks a flight" in said
