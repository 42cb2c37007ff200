"""After a recovery, a merge should find a conflict only if both teams have since made a roster or a key."""

import pytest

from tests.support.drone.teams import Teams
from tests.support.known import known_bug, promised

pytestmark = pytest.mark.slow


@pytest.fixture
def teams(tmp_path, monkeypatch):
    """Team "lost" has called the roll, and team "a" has only the backup from before that."""
    teams = Teams(tmp_path, monkeypatch)
    teams.copy("a", "lost")
    teams.desk.kill(7)
    teams.fly("lost", "--retire", 7, "--roll-call")
    return teams


def needs_recovery(merged):
    return merged.orders.rosters.staleness.is_old


@pytest.mark.parametrize("has_flown", [False, pytest.param(True, marks=known_bug("A115"))])
def test_a_routine_flight_with_the_archive_from_before_a_recovery_is_no_conflict(teams, has_flown):
    teams.fly("a", "--recover", "0-6")
    assert not needs_recovery(teams.merge("a", "lost"))
    if has_flown:
        assert "OLD ARCHIVE" in teams.fly("lost").stdout
    merged = teams.merge("a", "lost")
    with promised():
        assert not needs_recovery(merged)


@pytest.mark.parametrize("was_warned", [False, True])
def test_nor_is_one_teams_roll_call_after_a_recovery(teams, was_warned):
    if was_warned:
        assert "OLD ARCHIVE" in teams.fly("a").stdout
    teams.fly("a", "--recover", "0-6")
    teams.copy("a", "b")
    teams.desk.kill(6)
    teams.fly("a", "--retire", 6, "--roll-call")
    assert "OLD ARCHIVE" in teams.fly("b").stdout
    merged = teams.merge("a", "b")
    assert not needs_recovery(merged)
