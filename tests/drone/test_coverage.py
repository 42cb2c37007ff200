"""Which hours a series of flights is sure of."""

import random
from dataclasses import replace
from math import inf

import pytest

from frostline.drone.coverage import Cover, CoverChain, name_spans, quorum_horizon_s, spans_of
from frostline.formats.survey import HOUR_S
from tests.support.drone.synthetic import SURVEY


def complete_hours(*flights: tuple[float, float]) -> list[tuple[int, int]]:
    """Each flight is the hour from which it covers, and its own."""
    chain = CoverChain([Cover(at * HOUR_S, since * HOUR_S) for since, at in flights])
    return spans_of([hour for hour in chain.hours if chain.is_complete(hour)])


@pytest.mark.parametrize(
    ("flights", "complete"),
    [
        ([(0, 5.1), (5.1, 53.1), (50, 98)], [(0, 98)]),
        ([(0, 5.1), (5.2, 55.9)], [(0, 1), (6, 55)]),
        ([(0, 5.1), (5.2, 55.9), (5, 56)], [(0, 56)]),
        ([(0, 5.1), (inf, 6)], [(0, 1)]),
        ([(0, 5.1), (inf, 5.1)], [(0, 5)]),
        ([(0, 5.1), (inf, 6), (4, 7)], [(0, 7)]),
        ([(0, 5), (8, 10), (9, 12)], [(0, 1), (8, 12)]),
    ],
)
def test_an_hour_is_complete_if_covers_join_from_its_start_to_the_last_flight_or_for_four_hours(
    flights, complete
):
    assert complete_hours(*flights) == complete


def test_a_gap_leaves_how_long_an_hour_was_complete():
    chain = CoverChain([Cover(2.5 * HOUR_S, since_s=HOUR_S), Cover(9 * HOUR_S, since_s=4 * HOUR_S)])
    assert [chain.complete_until(hour) for hour in range(6)] == [None, 0, 0, None, 1, 1]


@pytest.mark.parametrize("readings_per_hour", [20, 2_400])
def test_a_cover_begins_just_when_the_motes_with_earlier_horizons_make_a_quorum(readings_per_hour):
    survey, rng = replace(SURVEY, deployed=6_000, readings_per_hour=readings_per_hour), random.Random(1)
    horizons_s = {mote: rng.random() + (survey.stripe_of(mote) == 1) for mote in range(survey.deployed)}
    since_s = quorum_horizon_s(survey, horizons_s)
    assert survey.is_quorum([mote for mote in horizons_s if horizons_s[mote] <= since_s])
    assert not survey.is_quorum([mote for mote in horizons_s if horizons_s[mote] < since_s])
    assert quorum_horizon_s(survey, dict.fromkeys(range(survey.quorum - 1), 0)) == inf


def test_hours_are_named_by_their_runs():
    assert name_spans(spans_of([0, 1, 2, 7])) == "hours 0 to 2, 7"
    assert name_spans(spans_of([7])) == "hour 7"
