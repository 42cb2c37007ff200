"""A visit that falls within one of the record's own sorties may yet have been another team's."""

import pytest

from frostline.drone.visit_client import VisitClient, VisitFailed
from frostline.formats.visit import TimeSync
from tests.drone.teams import Teams
from tests.support import desk
from tests.support.statements import Killed, killed_after_reports, killed_at_commit


@pytest.fixture
def teams(tmp_path, monkeypatch):
    """Between a's visits to motes 0 and 1, b calls a roll of 9 and 4 to 8. Those five then seal."""

    def call(link, excused, real=desk._Link.call):
        if link._route == [0, 1] and 0 in excused:
            teams.desk.wait(600)
            teams.desk.forget_archives()
            said = teams.desk.fly("--trust-clock", "--roll-call", out="b", route=[9, 4, 5, 6, 7, 8])
            assert "version 1, of 6" in said.stdout
            teams.desk.wait(600)
        return real(link, excused)

    teams = Teams(tmp_path, monkeypatch, motes=10, quorum=4)
    teams.copy("a", "b")
    teams.copy("a", "c")
    teams.desk.apart = {4, 5, 6, 7, 8}
    monkeypatch.setattr(desk._Link, "call", call)
    teams.desk.fly("--trust-clock", out="a", route=[0, 1])
    teams.fly("b", over=teams.desk.apart)
    teams.desk.until(2.05)
    assert teams.log(4.1, [4]) <= teams.sealed_by_s.keys()
    return teams


def test_a_mote_tells_of_the_other_teams_flight(teams):
    assert "lacks a flight" in teams.fly("a", over=[9, 0, 1, 2, 3]).stdout
    teams.assert_true("a")


@pytest.mark.parametrize("is_met_again", [False, True])
def test_and_only_a_merge_with_that_team_ends_a_thirds_doubt(teams, is_met_again):
    assert "lacks a flight" in teams.fly("c", over=[9]).stdout
    if is_met_again:
        teams.fly("a", over=[9])
    assert teams.merge("a", "c").orders.rosters.upholders is not None
    teams.fly("a", over=[9, 0, 1, 2, 3])
    teams.assert_true("a")
    assert teams.merge("a", "b").orders.rosters.upholders is None


@pytest.mark.parametrize("end", [VisitFailed, Killed])
def test_but_its_own_time_is_no_strangers_for_lack_of_a_reply(tmp_path, monkeypatch, end):
    def ask(client, request, *more, real=VisitClient._ask):
        reply = yield from real(client, request, *more)
        if isinstance(request, TimeSync) and client.mote == 3:
            raise end
        return reply

    teams = Teams(tmp_path, monkeypatch)
    with monkeypatch.context() as patch, killed_at_commit(0):
        patch.setattr(VisitClient, "_ask", ask)
        teams.fly("a")
    assert teams.desk.hosts[3].mote.clock.visited_s > teams.told("a")["rosters"].set_s[3]
    assert "OLD ARCHIVE" not in teams.fly("a").stdout


def test_nor_is_a_visit_its_own_for_coming_seconds_after_that(tmp_path, monkeypatch):
    teams = Teams(tmp_path, monkeypatch)
    teams.copy("a", "b")
    for team in "ab":
        teams.desk.forget_archives()
        teams.desk.fly("--trust-clock", out=team, route=[3])
        teams.desk.wait(5)
    teams.log(1)
    assert "lacks a flight" in teams.fly("a", over=[3]).stdout


@pytest.mark.parametrize("end", ["it upholds the record", "it is killed"])
def test_nor_for_coming_before_the_sorties_last_visit(tmp_path, monkeypatch, end):
    def call(link, excused, real=desk._Link.call):
        if link._route == [6, 7] and 6 in excused:
            teams.desk.wait(600)
            teams.fly("b", over=[3])
        return real(link, excused)

    teams = Teams(tmp_path, monkeypatch)
    teams.copy("a", "b")
    monkeypatch.setattr(desk._Link, "call", call)
    if "killed" in end:
        with killed_after_reports([7]):
            teams.desk.fly("--trust-clock", out="a", route=[6, 7])
    else:
        teams.fly("b", over=[0])
        teams.desk.forget_archives()
        teams.desk.fly("--trust-clock", out="a", route=range(8))
        assert teams.told("a")["rosters"].upheld_s
    assert teams.told("a")["rosters"].upholders is None
    teams.log(1)
    teams.fly("a", over=[3])
    assert teams.told("a")["rosters"].upholders is not None
