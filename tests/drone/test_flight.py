"""Flights over stand-in motes that know only their key, their roster and what they were told."""

import random
from dataclasses import replace

import pytest
from frostline.formats.requests import BRIEFED, Briefing, Pull, parse_request

from frostline.drone.flight import Drone
from frostline.formats.answer import Answer, pack_answer, parse_answer_file
from frostline.formats.roster import Roster
from tests.drone.synthetic import SURVEY

SMALL = replace(SURVEY, deployed=60)  # its quorum is 23


class Basin:
    def __init__(self) -> None:
        self.drone = Drone(SMALL, random.Random(1))
        self.clock_s = 0.0
        self.rosters = dict.fromkeys(range(SMALL.deployed), Roster.everyone(SMALL.deployed))
        self.briefings: dict[int, Briefing] = {}
        self.behind: set[int] = set()
        self.replies: dict[int, bytes] = {}
        self.replaying: set[int] = set()

    def fly(self, motes, roll_call=True) -> dict[int, bool]:
        return {mote: current for mote, _, current in self.drone.fly(motes, self, roll_call)}

    def now_s(self) -> float:
        return self.clock_s

    def exchange(self, motes, request_for):
        for mote in motes:
            self.clock_s += 1
            request = parse_request(SMALL.key_of(mote), request_for(mote))
            if isinstance(request, Pull):
                yield mote, self._answer(mote, request)
            else:
                self.briefings[mote], self.rosters[mote] = request, request.roster
                yield mote, BRIEFED

    def _answer(self, mote: int, pull: Pull) -> bytes:
        if mote not in self.replaying:
            answer = Answer(
                mote, mote not in self.behind, self.rosters[mote].version, mote.to_bytes(8), [], []
            )
            self.replies[mote] = pack_answer(SMALL.key_of(mote), pull.nonce, answer)
        return self.replies[mote]


@pytest.fixture
def basin() -> Basin:
    return Basin()


def test_files_bear_the_flights_start_and_briefings_the_time_of_sending(basin):
    basin.clock_s = 100.0
    files = [parse_answer_file(SMALL, pulled.file) for pulled in basin.drone.fly([4, 9], basin, False)]
    assert [(file.body.mote, file.flight.at_s) for file in files] == [(4, 100.0), (9, 100.0)]
    assert basin.briefings[9] == Briefing((9).to_bytes(8), 104.0, Roster.everyone(60))


def test_a_roll_call_writes_off_the_silent_who_rejoin_at_the_next(basin):
    assert all(basin.fly(range(31)).values())
    assert basin.rosters[0] == Roster.of(1, range(31), 60)
    assert basin.fly([0, 40], roll_call=False) == {0: True, 40: False}
    assert basin.fly([*range(31), 40])[40] is False  # it has the version by now, but is no member
    assert basin.fly([40], roll_call=False) == {40: True}


def test_a_roll_call_needs_more_than_half_and_a_quorum_of_the_standing_roster(basin):
    basin.fly(range(30))
    basin.fly(range(40), roll_call=False)
    assert basin.drone.roster == Roster.everyone(60)
    basin.fly(range(31))
    basin.fly([*range(22), *range(31, 60)])
    assert basin.drone.roster == Roster.of(1, range(31), 60)
    basin.fly(range(23))
    assert basin.drone.roster == Roster.of(2, range(23), 60)


def test_a_roll_call_that_changes_nobody_keeps_the_version(basin):
    basin.fly(range(60))
    assert basin.drone.roster == Roster.everyone(60)


def test_a_mote_is_behind_if_it_says_so_or_has_an_old_roster(basin):
    basin.fly(range(40))
    basin.behind.add(1)
    basin.rosters[2] = Roster.everyone(60)
    assert basin.fly([0, 1, 2], roll_call=False) == {0: True, 1: False, 2: False}


def test_a_replayed_answer_is_no_answer(basin):
    basin.fly(range(60))
    basin.replaying.add(5)
    assert 5 not in basin.fly(range(60))
    assert 5 not in basin.drone.roster
