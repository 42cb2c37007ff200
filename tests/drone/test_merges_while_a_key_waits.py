"""Another team's routine flights should not disturb a change of key that one short flight has begun."""

import pytest

from tests.support.drone.teams import Teams

pytestmark = [
    pytest.mark.slow,
    pytest.mark.parametrize("has_merged", [False, True]),
]


@pytest.fixture
def teams(tmp_path, monkeypatch, has_merged):
    """The flight with `--new-key` meets too few motes, so the key waits for a roll call that stands."""
    teams = Teams(tmp_path, monkeypatch)
    teams.copy("a", "b")
    teams.desk.kill(7)
    teams.fly("a", "--retire", 7, "--new-key", over=[0, 1])
    if has_merged:
        teams.fly("b", over=range(4))
        assert not teams.merge("a", "b").orders.rosters.staleness.has_missed_a_flight
    return teams


def test_the_next_good_roll_call_finishes_the_change(teams):
    said = teams.fly("a", "--roll-call").stdout
    assert "the key is NOT changed" not in said


def test_a_merge_that_has_every_flight_misses_none(teams):
    teams.fly("a", "--roll-call")
    teams.copy("a", "b")
    teams.fly("a")
    teams.fly("b", over=range(4))
    merged = teams.merge("a", "b")
    assert not merged.orders.rosters.staleness.has_missed_a_flight
