"""A testbed's flights, over real motes that do not hear each other."""

import random
from collections.abc import Callable

import pytest

from frostline.drone.dump import Drone
from frostline.formats.answer import parse_answer
from frostline.formats.roster import Roster
from frostline.formats.survey import HOUR_S
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import MOTES, SURVEY

EVERYONE = range(MOTES)
MOST = range(50)  # a quorum is 46


class Basin:
    """The drone's link. `meddle` may put another burst in the place of a mote's own."""

    def __init__(self) -> None:
        self.drone = Drone(SURVEY, random.Random(1))
        self.hosts = [MoteHost(config=SURVEY.config_of(mote)) for mote in EVERYONE]
        self.clock_s, self.step_s = 100.0, 0.0
        self.meddle: Callable[[int, bytes], bytes] = lambda mote, burst: burst

    def fly(self, motes, roll_call=True, briefs=None) -> dict[int, bool]:
        return {pulled.mote: pulled.current for pulled in self.drone.fly(motes, self, roll_call, briefs)}

    def versions(self) -> list[int]:
        return [host.mote.roster.version for host in self.hosts]

    def now_s(self) -> float:
        return self.clock_s

    def exchange(self, motes, request_for):
        for mote in motes:
            request = request_for(mote)
            self.clock_s += self.step_s
            self.hosts[mote].clock_s = self.clock_s
            if burst := self.hosts[mote].call("handle_request", request):
                yield mote, self.meddle(mote, burst)


@pytest.fixture
def basin() -> Basin:
    return Basin()


def test_files_bear_the_flights_start_and_a_slow_flight_sets_no_clock_wrong(basin):
    basin.step_s, basin.drone = 2, Drone(SURVEY, random.Random(1), pace=360)  # as on many hosts
    files = [parse_answer(SURVEY, pulled.file) for pulled in basin.drone.fly(EVERYONE, basin, False)]
    assert [(file.mote, file.flight.at_s) for file in files] == [(mote, 100.0) for mote in EVERYONE]
    assert {host.mote.clock.correction_s for host in basin.hosts} == {0}


def test_a_roll_call_writes_off_the_silent_who_rejoin_at_the_next(basin):
    assert all(basin.fly(MOST).values())
    assert basin.drone.rosters.members.standing == Roster.of(1, MOST, MOTES)
    assert basin.versions() == 50 * [1] + 14 * [0]
    assert basin.fly([0, 60], roll_call=False) == {0: True, 60: False}
    basin.clock_s = HOUR_S
    assert basin.fly([60, *MOST])[60] is False
    assert basin.drone.rosters.members.is_on_every_roster(60)
    basin.clock_s = HOUR_S + SURVEY.window_s - 1
    assert basin.fly([0, 60], roll_call=False) == {0: True, 60: False}
    basin.clock_s += 1
    assert basin.fly([60], roll_call=False) == {60: True}


def test_a_flight_that_is_no_roll_call_or_falls_short_writes_nobody_off(basin):
    basin.fly(MOST, roll_call=False)
    basin.fly(range(45))
    assert basin.drone.rosters.members.standing == Roster.everyone(MOTES) and not any(basin.versions())


def test_a_member_that_was_merely_not_briefed_is_not_behind(basin):
    assert len(basin.fly(MOST, briefs=[3, 60])) == len(MOST)
    assert [mote for mote, version in enumerate(basin.versions()) if version] == [3]
    assert basin.drone.rosters.members.open
    assert all(basin.fly(MOST, roll_call=False).values()) and not basin.drone.rosters.members.open


def test_a_replayed_answer_is_no_answer(basin):
    said: list[bytes] = []
    basin.meddle = lambda mote, burst: said.append(burst) or burst if mote == 5 else burst
    basin.fly(EVERYONE)
    basin.meddle = lambda mote, burst: said.pop(0) if mote == 5 else burst
    assert 5 not in basin.fly(EVERYONE)
    assert 5 not in basin.drone.rosters.members.standing
