"""Who is in which stripe, and what counts as a quorum of a striped survey."""

import random
from collections import Counter
from fractions import Fraction
from math import comb
from pathlib import Path

import pytest

from frostline.formats.stripes import stripe_quorum, stripes_for
from frostline.formats.survey import Survey
from frostline.formats.survey_file import read_survey, write_survey

SURVEY = Survey("striped", 12_000, 3_200, "guided", bytes(32))


def test_stripes_keep_each_share_near_800_readings_an_hour() -> None:
    assert [stripes_for(k) for k in (1, 800, 1_199, 1_200, 3_200, 8_000)] == [1, 1, 1, 2, 4, 10]
    assert stripe_quorum(920, 1) == 920


def test_stripes_are_of_one_size_and_follow_the_key() -> None:
    stripes = [SURVEY.stripe_of(mote) for mote in range(SURVEY.deployed)]
    assert Counter(stripes) == dict.fromkeys(range(4), 3_000)
    other = Survey("striped", 12_000, 3_200, "guided", b"another key")
    assert stripes != [other.stripe_of(mote) for mote in range(other.deployed)]


@pytest.mark.parametrize(("quorum", "stripes"), [(138, 2), (3_680, 4)])
def test_a_stripes_quorum_is_the_most_that_chance_leaves_by_the_exact_sum(quorum: int, stripes: int) -> None:
    def chance_of_fewer(count: int) -> Fraction:
        return Fraction(
            sum(comb(quorum, n) * (stripes - 1) ** (quorum - n) for n in range(count)), stripes**quorum
        )

    count = stripe_quorum(quorum, stripes)
    assert chance_of_fewer(count) <= Fraction(1, 2**20) < chance_of_fewer(count + 1)


def test_any_quorum_counts_but_one_picked_by_stripe() -> None:
    everyone, size = range(SURVEY.deployed), SURVEY.quorum
    for motes in everyone[:size], everyone[::2][:size], random.Random(1).sample(everyone, size):
        assert SURVEY.is_quorum(motes)
        assert not SURVEY.is_quorum(motes[1:])
    short = [mote for mote in everyone if SURVEY.stripe_of(mote) == 2][: SURVEY.stripe_quorum]
    others = [mote for mote in everyone if SURVEY.stripe_of(mote) != 2]
    assert SURVEY.is_quorum(short + others)
    assert not SURVEY.is_quorum(short[1:] + others)


def test_the_survey_file_tells_of_stripes(tmp_path: Path) -> None:
    write_survey(tmp_path / "survey.toml", SURVEY)
    assert "stripes = 4\n" in (tmp_path / "survey.toml").read_text()
    assert read_survey(tmp_path / "survey.toml") == SURVEY
