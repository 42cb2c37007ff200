"""To merge a backup should give back the verdicts that it has."""

from tests.drone.teams import Teams, blank, page_of
from tests.support.known import known_bug, promised


@known_bug("A86")
def test_though_it_lacks_a_routine_flight(tmp_path, monkeypatch):
    teams = Teams(tmp_path, monkeypatch, motes=6)
    teams.log(6)
    teams.fly("a")
    teams.copy("a", "b")
    teams.fly("a")
    blank(teams.path("a"), page_of(teams.path("a"), "flights"))
    teams.merge("a", "b")
    assert (lasting := teams.lasting("b"))
    with promised():
        assert teams.lasting("a") >= lasting
