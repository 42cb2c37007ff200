"""Every share of every mote is offered to some flight, whatever the names of later pages say."""

import pytest

from tests.support.drone.teams import Teams

EAST = range(5)


@pytest.mark.slow
def test_a_page_that_is_named_a_day_early_hides_no_earlier_one(tmp_path, monkeypatch):
    def log(hours):
        for _ in range(5 * hours):
            teams.log(0.2, [0])

    teams = Teams(tmp_path, monkeypatch, 10, 4)
    desk = teams.desk
    log(2)
    teams.fly("a")
    desk.apart = set(EAST)
    spread = {desk.awake()[9].offer() for _ in range(6)}
    desk.wait(3.2 * 3_600)
    desk.kill(9)
    desk.apart = set()
    desk.seal(6)
    for lead_hours, hours in (-24, 8), (24, 3):
        for mote in 2, 3, 4:
            desk._leads_s[mote] += lead_hours * 3_600
        log(hours)
    teams.fly("a", over=EAST)
    assert not spread & {one.reading for one in teams.told("a")["readings"]}
    log(1)
    teams.fly("a")
    assert spread <= {one.reading for one in teams.told("a")["readings"]}
