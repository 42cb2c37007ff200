"""A team that only flies routine flights is no rival to one that recovers."""

import pytest

from tests.drone.teams import Teams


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
    assert rosters.is_old == has_a_rival_roster
    teams.assert_true(into[0])
    if not has_a_rival_roster:
        assert "OLD ARCHIVE" not in teams.fly(into[0], "--roll-call").stdout
        teams.assert_true(into[0])
