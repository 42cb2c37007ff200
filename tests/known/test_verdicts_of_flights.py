"""Open bugs in the verdicts that a flight gives."""

import pytest

from tests.support.drone.teams import Teams
from tests.support.known import known_bug, promised
from tests.support.statements import Field

pytestmark = pytest.mark.slow


@known_bug("A105")
def test_a_team_that_meets_only_motes_which_another_has_written_off(tmp_path, monkeypatch):
    teams = Teams(tmp_path, monkeypatch, motes=10, quorum=4)
    desk, sealing, written_off = teams.desk, range(6), range(6, 10)
    teams.copy("a", "b")
    desk.apart = set(sealing)
    assert "version 1, of 6" in teams.fly("a", "--roll-call", over=sealing).stdout
    desk.until(2.05)
    assert teams.log(4.1, [1]) <= teams.sealed_by_s.keys()
    teams.fly("b", over=written_off)
    with promised():
        teams.assert_true("b")


@known_bug("A107")
def test_motes_that_restart_in_turn_between_two_loggings_cost_no_verdict(tmp_path, monkeypatch):
    field = Field(tmp_path, monkeypatch)
    field.fly("--trust-clock")
    field.log(2, 0)
    for mote in field.all:
        field.restart(mote)
        field.log(1.5)
    field.log(1, 0)
    facts = field.facts("--trust-clock")
    with promised():
        assert not facts["gaps"]
