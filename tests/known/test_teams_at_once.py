"""A killed sortie may have sent times that it never saved, so another team's pass for those."""

from tests.drone.teams import Teams
from tests.support.known import known_bug, promised
from tests.support.statements import killed_after_reports


@known_bug("A69")
def test_a_visit_just_after_a_sortie_was_killed_shows_a_missed_flight(tmp_path, monkeypatch):
    teams = Teams(tmp_path, monkeypatch)
    teams.copy("a", "b")
    with killed_after_reports([0]):
        teams.desk.fly("--trust-clock", out="a", route=[0, 1])
    teams.desk.wait(20)
    teams.fly("b", over=[3])
    teams.log(1)
    said = teams.fly("a", over=[3]).stdout
    with promised():
        assert "lacks a flight" in said
