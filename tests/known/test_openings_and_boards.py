"""What recordings can still do to an opening, and what a dismissed copy still costs its original."""

import shutil

import pytest

from tests.device import test_boards_in_reach_together as together
from tests.device.test_other_boards import FIRST, SECOND, started
from tests.drone.teams import Teams
from tests.drone.test_own_readings import misread
from tests.mote.test_openings import DAY_S, MANY, Sky
from tests.support.known import known_bug, promised
from tests.support.mote_host import call_on


@known_bug("M40")
@pytest.mark.parametrize("case", ["a busy mote has restarted", "the drone's clock is slow"])
def test_recordings_of_many_sorties_cost_the_drone_no_try(monkeypatch, case):
    sky = Sky(monkeypatch)
    assert all(sky.fly() for _ in range(MANY))
    if "busy" in case:
        sky.host = sky.host.reboot(down_s=0)
        sky.spend(1_000)
    sky.replay(list(sky.recorded), at_once=2 * MANY)
    sky.meddle()
    sky.wait(1)
    with promised():
        assert sky.fly(-DAY_S) if "slow" in case else call_on(sky.host.ask, sky.host.config, sky.now_s)


@known_bug("M4")
def test_a_mote_is_current_a_window_after_its_damaged_copy_was_dismissed(tmp_path, monkeypatch):
    teams = Teams(tmp_path, monkeypatch)
    desk, original = teams.desk, teams.desk.hosts[0]
    shutil.copytree(tmp_path / "motes/0", tmp_path / "copy/0")
    original.mote.attach_board(started(tmp_path / "motes/0", FIRST).answer_drone)
    teams.fly("a")
    desk.start(0, out="copy")
    desk.apart = {0}
    desk.hosts[0].mote.attach_board(started(tmp_path / "copy/0", SECOND).answer_drone)
    for _ in range(20):
        teams.log(0, [0])
    misread(monkeypatch, desk.hosts[0], "bits", 512, 512)
    teams.fly("a")
    dismissed_s = desk.now_s
    teams.fly("a")
    with promised():
        assert teams.told("a")["rosters"].vouches_from_s(0) <= dismissed_s


@known_bug("M4")
def test_the_flight_that_meets_a_copy_first_visits_its_original_too(tmp_path, monkeypatch):
    with promised():
        together.test_two_flights_bring_home_the_readings_of_both(tmp_path, monkeypatch, "copy", False, 1)
