"""A merge orders nothing by a clock that may be wrong, whether that is shown before it or after."""

import pytest

from tests.support.drone.teams import Teams
from tests.support.statements import Field, killed_after_reports

pytestmark = pytest.mark.slow


def fly(teams, team, *options, **keys):
    teams.desk.survey.with_name("archives.txt").unlink(missing_ok=True)
    facts = teams.desk.facts("--trust-clock", *options, out=team, **keys)
    teams.desk.wait(300)
    return facts


@pytest.mark.parametrize("shown", ["before", "after"])
def test_a_roll_call_with_a_fast_clock_overtakes_the_other_teams_flights(tmp_path, monkeypatch, shown):
    teams, apart = Teams(tmp_path, monkeypatch, 9, 3), [6, 7, 8]
    teams.copy("a", "b")
    teams.desk.apart = teams.desk.frozen = set(apart)
    assert fly(teams, "b", "--roll-call", lead_hours=24)["roster"]["motes"] == 6
    teams.desk.frozen = set()
    teams.log(5, [0, 6])
    fly(teams, "a", route=apart)
    assert 1 in teams.lasting("a") and teams.sealed_by_s
    if shown == "before":
        fly(teams, "b", route=[0, 1])
    teams.merge("a", "b")
    if shown == "after":
        fly(teams, "a", route=[1, 2])
    assert 1 not in teams.lasting("a")


@pytest.mark.parametrize("is_put_right", [False, True])
@pytest.mark.parametrize("lead_hours", [720, 2, -1])
def test_a_teams_wrong_clock_gives_no_mote_another_flash(tmp_path, monkeypatch, lead_hours, is_put_right):
    teams = Teams(tmp_path, monkeypatch)
    teams.log(1)
    teams.copy("a", "b")
    fly(teams, "a")
    fly(teams, "b", lead_hours=lead_hours)
    if is_put_right:
        fly(teams, "a")
    teams.merge("a", "b")
    teams.log(3)
    assert not fly(teams, "a")["replaced"]


def test_a_fast_roll_call_keeps_no_date(tmp_path, monkeypatch):
    teams = Teams(tmp_path, monkeypatch)
    fly(teams, "a", "--roll-call", lead_hours=720)
    fly(teams, "a")
    assert teams.told("a")["rosters"].members.called_s < teams.desk.now_s


@pytest.mark.parametrize("is_asked_again", [False, True])
@pytest.mark.parametrize("order", [(), ("--reinstate", 1)], ids=str)
def test_a_routine_flight_writes_nobody_off_for_a_killed_roll_call(
    tmp_path, monkeypatch, is_asked_again, order
):
    field = Field(tmp_path, monkeypatch)
    with killed_after_reports([0]):
        field.fly("--sortie", "1/2", "--roll-call", *order, route=[0, 1])
    field.log(2)
    field.fly("--sortie", "1/2", *["--roll-call"] * is_asked_again, *order, route=[0, 1, 2])
    assert field.facts("--sortie", "2/2", route=[2, 3, 4])["roster"]["motes"] == 6 - is_asked_again
