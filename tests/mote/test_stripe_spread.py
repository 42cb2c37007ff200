"""Promise 1 with stripes: a quarter of the basin may hold more than a quarter of one stripe."""

from dataclasses import replace
from math import comb
from pathlib import Path

import pytest

from frostline.formats.roster import Roster
from frostline.formats.stripes import most_in_a_quarter, stripe_in_service
from frostline.formats.survey import MOTES_MAX, Survey
from frostline.mote.seal_bound import fewest_holders, spare_for_zeros
from frostline.mote.settings import check_settings
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import SURVEY, breaches, play_mesh, small_mesh

pytestmark = pytest.mark.slow

MESH = {"motes": 240, "k": 40, "holders": 10, "hours": 3}


@pytest.mark.long
@pytest.mark.parametrize(("seed", "left"), [(1, 68), (1, 72), (2, 72)])
def test_survivors_that_fill_little_more_than_a_quarter_seal_nothing_falsely(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, seed: int, left: int
) -> None:
    """Two landslides, each followed by a roll call, leave a strip. Nobody is retired."""
    monkeypatch.setattr("frostline.formats.stripes.READINGS_PER_STRIPE", 20)
    monkeypatch.setattr("frostline.formats.survey.UNSTRIPED_MOTES_MAX", 0)
    places = small_mesh(tmp_path / "plain", seed=seed, **MESH).scenario.basin.positions_m
    from_west = sorted(range(len(places)), key=lambda mote: places[mote][0])
    slides = [
        {"at": 0.1, "kind": "destroy", "motes": from_west[130:]},
        {"at": 0.3, "kind": "destroy", "motes": from_west[left:130]},
    ]
    flights = [{"at": 0.2}, {"at": 0.4}, {"at": 3}]
    play_mesh(tmp_path / "run", seed=seed, fault=slides, flight=flights, **MESH)
    assert "1" not in breaches(tmp_path / "run")


@pytest.mark.parametrize("stripes", [2, 3, 10, 40])
def test_a_quarter_all_but_never_holds_more_of_a_stripe_than_a_seal_allows_for(stripes: int) -> None:
    size, motes = 650, 650 * stripes
    allowed = stripe_in_service(motes, stripes) // 4
    ways = sum(
        comb(size, n) * comb(motes - size, motes // 4 - n)
        for n in range(allowed + 1, min(size, motes // 4) + 1)
    )
    assert ways << 20 < comb(motes, motes // 4)


def _is_within_the_risk(allowed: int, in_service: int, survey: Survey) -> bool:
    """Whoever is retired, a quarter of the rest is so many motes, drawn without the key from the deployed."""
    quarter, size = in_service // 4, survey.deployed // survey.stripes
    ways = sum(
        comb(size, n) * comb(survey.deployed - size, quarter - n) for n in range(allowed + 1, quarter + 1)
    )
    return ways << 20 < comb(survey.deployed, quarter)


@pytest.mark.parametrize(
    ("deployed", "k", "quorum", "in_service"),
    [
        (12_000, 3_200, 847, 847),
        (12_000, 3_200, 847, 2_000),
        (30_000, 8_000, 3_000, 3_000),
        (30_000, 8_000, 3_000, 6_500),
        (30_000, 8_000, None, 9_200),
    ],
)
def test_a_seal_keeps_its_spread_and_stays_within_reach_as_motes_are_retired(
    deployed: int, k: int, quorum: int | None, in_service: int, monkeypatch
) -> None:
    """No fewer than a quorum can be left in service, and 847 is the lowest that its survey may choose."""
    monkeypatch.setattr("frostline.mote.settings._CARRIED_BY_THE_LARGEST", 8_000)  # as release 0.3.0 allowed
    survey = replace(SURVEY, deployed=deployed, readings_per_hour=k, chosen_quorum=quorum)
    check_settings(survey)
    mote = MoteHost(config=survey.config_of(0)).mote
    mote.roster.commit(replace(Roster.of(1, range(in_service), deployed), in_service=in_service))
    electorate = mote.roster.electorate(0)
    members, spread_against = electorate.members, electorate.in_service
    assert _is_within_the_risk(spread_against // 4, in_service, survey)
    spare = spare_for_zeros(survey.holders)
    assert fewest_holders(spread_against, members, survey.holders, spare) <= 0.6 * members


@pytest.mark.parametrize("k", [1_001, 1_200, 2_000, 2_800, 7_600, 15_600])
def test_a_third_is_enough_while_a_default_quorum_is_in_service(k: int) -> None:
    """Each k is the least that takes its number of stripes, and so has the smallest."""
    survey = replace(SURVEY, deployed=MOTES_MAX, readings_per_hour=k)
    allowed = stripe_in_service(survey.quorum, survey.stripes) // 4
    assert allowed >= most_in_a_quarter(survey.quorum, survey.stripes)
