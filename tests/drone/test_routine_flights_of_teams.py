"""A team that only flies routine flights is no rival to one that recovers, or that adds motes."""

import pytest

from frostline.formats.survey_file import read_survey
from tests.support.drone.teams import Teams


@pytest.mark.slow
@pytest.mark.parametrize("into", ["ab", "ba"])
@pytest.mark.parametrize("has_a_rival_roster", [False, True])
def test_a_recovery_knows_the_roster_that_it_replaced(tmp_path, monkeypatch, into, has_a_rival_roster):
    teams = Teams(tmp_path, monkeypatch)
    teams.desk.kill(7)
    assert "version 1" in teams.fly("a", "--retire", 7, "--roll-call").stdout
    teams.copy("a", "b")
    teams.desk.apart = {3, 4, 5, 6} if has_a_rival_roster else set()
    teams.fly("a", "--recover", "0-3" if has_a_rival_roster else "0-6", over=set(range(7)) - teams.desk.apart)
    teams.log(1)
    if has_a_rival_roster:
        assert "version 2" in teams.fly("b", "--roll-call", over=teams.desk.apart).stdout
    else:
        teams.fly("b")
    rosters = teams.merge(*into).orders.rosters
    assert rosters.staleness.is_old == has_a_rival_roster
    teams.assert_true(into[0])
    if not has_a_rival_roster:
        assert "OLD ARCHIVE" not in teams.fly(into[0], "--roll-call").stdout
        teams.assert_true(into[0])


def fly_with_the_old_file(teams, *orders):
    """After team a has told four motes of a spare."""
    teams.log(7)
    teams.fly("a")
    for team in "bc":
        teams.copy("a", team)
    file = teams.desk.survey
    old = file.read_bytes()
    teams.desk.provision("--add", 1)
    new, teams.survey = file.read_bytes(), read_survey(file)
    teams.fly("a", *orders, over=range(4))
    file.write_bytes(old)
    teams.fly("b", over=range(3, 6))
    assert teams.told("b")["rosters"].staleness.is_old
    file.write_bytes(new)


@pytest.mark.slow
@pytest.mark.parametrize("into", ["ab", "ba"])
@pytest.mark.parametrize("was_recovered", [False, True])
def test_the_flight_that_told_of_an_added_mote_explains_it(tmp_path, monkeypatch, into, was_recovered):
    teams = Teams(tmp_path, monkeypatch, motes=6)
    if was_recovered:
        teams.fly("a", "--recover", "0-5")
    fly_with_the_old_file(teams)
    assert (lasting := teams.lasting("a"))
    assert not teams.merge(*into).orders.rosters.staleness.is_old
    assert teams.lasting(into[0]) >= lasting
    assert "OLD ARCHIVE" not in teams.fly(into[0], "--roll-call").stdout
    assert teams.lasting(into[0]) >= lasting
    teams.assert_true(into[0])


@pytest.mark.slow
def test_but_no_other_does_that_knows_of_it(tmp_path, monkeypatch):
    teams = Teams(tmp_path, monkeypatch, motes=6)
    fly_with_the_old_file(teams)
    teams.fly("c", over=[4, 5])
    assert teams.merge("c", "b").orders.rosters.staleness.is_old
    assert not teams.merge("c", "a").orders.rosters.staleness.is_old
