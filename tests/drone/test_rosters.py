"""The drone's record of rosters: when a roll call stands, when a roster closes, and who counts since when."""

from collections.abc import Iterable
from dataclasses import replace
from math import inf

import pytest

from frostline.drone.state import SurveyState
from frostline.drone.state.stored import from_json, to_json
from frostline.errors import UserError
from frostline.formats.roster import Roster
from frostline.formats.survey import Survey
from tests.support.drone.synthetic import SURVEY

SMALL = replace(SURVEY, deployed=60)  # its quorum is 23


@pytest.fixture
def rosters() -> SurveyState:
    return SurveyState.at_deployment(SMALL.deployed)


def brief(rosters: SurveyState, motes: Iterable[int], now_s: float, survey: Survey = SMALL) -> None:
    for mote in motes:
        rosters.members.note_version(survey, mote, rosters.members.standing.version, now_s)


def horizon_s(rosters: SurveyState, mote: int) -> float:
    return rosters.members.horizon_s(mote, rosters.members.standing.version)


def test_a_roll_call_needs_more_than_half_of_the_roster_and_a_quorum_in_all(rosters):
    assert rosters.call_roll(SMALL, range(30), 0) == (False, 60, 30, 30)
    assert rosters.members.standing == Roster.everyone(60)
    assert rosters.call_roll(SMALL, range(31), 0).stands
    assert not rosters.call_roll(SMALL, range(22), 0).stands
    assert not rosters.call_roll(SMALL, [*range(15), *range(31, 60)], 0).stands
    assert rosters.members.standing == Roster.of(1, range(31), 60)
    answered = [*range(16), *range(31, 38)]
    assert rosters.call_roll(SMALL, answered, 0).stands and rosters.members.standing == Roster.of(
        2, answered, 60
    )


def test_a_roll_call_that_changes_nothing_keeps_the_version(rosters):
    assert rosters.call_roll(SMALL, range(60), 0).stands
    assert rosters == SurveyState.at_deployment(60)


def test_the_retired_are_out_of_the_count_and_the_roster_even_if_they_answer(rosters):
    rosters.retire(SMALL, range(30, 60), 0)
    assert horizon_s(rosters, 30) == inf
    assert not rosters.call_roll(SMALL, range(15, 60), 0).stands
    assert rosters.call_roll(SMALL, [*range(25), 59], 0).stands
    assert rosters.members.standing == Roster.of(1, range(25), 60, retired=30)
    assert not rosters.members.open  # the thirty who are left of it are no majority
    rosters.retire(SMALL, [27], 0)
    rosters.call_roll(SMALL, range(25), 0)
    assert rosters.members.standing == Roster.of(2, range(25), 60, retired=31)
    with pytest.raises(UserError, match="no mote 60"):
        rosters.retire(SMALL, [1, 60], 0)


def test_a_roll_call_stands_on_a_quorum_when_every_member_is_retired(rosters):
    rosters.call_roll(SMALL, range(31), 0)
    rosters.retire(SMALL, range(31), 0)
    assert not rosters.call_roll(SMALL, range(31, 53), 0).stands
    assert rosters.call_roll(SMALL, range(31, 60), 0).stands and not rosters.members.open


def test_a_mote_that_rejoins_counts_only_from_when_the_roster_without_it_closed(rosters):
    rosters.call_roll(SMALL, range(40), 100)
    brief(rosters, range(40), 100)
    assert (horizon_s(rosters, 0), horizon_s(rosters, 50)) == (0, inf)
    rosters.call_roll(SMALL, range(60), 200)
    brief(rosters, [*range(19), *range(19), *range(40, 60)], 200)
    rosters.members.note_version(SMALL, 19, 1, 200)
    assert horizon_s(rosters, 50) == inf
    assert rosters.members.is_on_every_roster(0) and not rosters.members.is_on_every_roster(50)
    rosters = from_json(to_json(rosters))
    brief(rosters, [19], 299.5)
    assert rosters.members.is_on_every_roster(50) and not rosters.members.open
    assert [horizon_s(rosters, 50), horizon_s(rosters, 0)] == [300, 0]


def test_an_older_roster_stays_open_though_a_later_one_has_closed(rosters):
    rosters.call_roll(SMALL, range(50), 0)
    rosters.call_roll(SMALL, range(26), 0)
    rosters.call_roll(SMALL, [*range(26), 55], 0)
    brief(rosters, range(13), 10)
    assert [one.roster.version for one in rosters.members.open] == [0, 1] and horizon_s(rosters, 55) == inf
    rosters.retire(SMALL, range(30, 42), 20)
    assert horizon_s(rosters, 55) == 20


def test_a_roster_closes_only_when_it_has_in_every_stripe():
    survey = replace(SURVEY, deployed=6_000, readings_per_hour=1_600)
    rosters = SurveyState.at_deployment(survey.deployed)
    rosters.call_roll(survey, range(5_999), 0)
    first, second = ([mote for mote in range(5_999) if survey.stripe_of(mote) == one] for one in range(2))
    brief(rosters, [*first, *second[:1_499]], 0, survey)
    assert rosters.members.open
    brief(rosters, second[:1_500], 0, survey)
    assert not rosters.members.open


@pytest.mark.parametrize("version", [0, 2])
def test_a_mote_of_another_version_does_not_count(rosters, version):
    rosters.call_roll(SMALL, range(40), 0)
    assert rosters.members.horizon_s(0, version) == inf
