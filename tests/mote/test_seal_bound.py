"""The seal's arithmetic, held against exhaustive search and exact sums."""

import random
from fractions import Fraction
from itertools import combinations
from math import comb

import pytest

from frostline.coding.basis import Basis, combine
from frostline.formats.survey import Survey, quorum_of
from frostline.mote import thin_bound
from frostline.mote.seal_bound import backed_needed, fewest_holders
from frostline.mote.shape_search import blind_at_full_rank, blind_with_rows
from frostline.mote.sizes import shape_of
from frostline.mote.thin_bound import PART_BYTES_MAX, Plan
from tests.support.row_ranges import RowRange
from tests.support.row_ranges import vectors as vectors_of


def largest_blind_set(vectors: list[bytes]) -> int:
    """By trying the span of every `generation_size - 1` of them."""
    generation_size, most = len(vectors[0]), 0
    for spanning in combinations(set(vectors), generation_size - 1):
        basis = Basis(generation_size)
        for vector in spanning:
            basis.absorb(vector)
        most = max(most, sum(not basis.rank_deficit(vector) for vector in vectors))
    return most


@pytest.mark.parametrize(("motes", "generation_size"), [(600, 2), (60, 3), (24, 4)])
def test_no_hyperplane_holds_more_random_codewords_than_the_bound(motes: int, generation_size: int) -> None:
    rng = random.Random(1)
    vectors = [vector for _ in range(motes) if any(vector := rng.randbytes(generation_size))]
    bound = blind_at_full_rank(len(vectors), generation_size)
    assert bound / 4 <= largest_blind_set(vectors) <= bound


@pytest.mark.parametrize(
    ("motes", "generation_size", "degree"), [(64, 5, 1), (300, 12, 1), (3_000, 32, 1), (1_000, 35, 2)]
)
def test_the_bound_fails_less_than_once_in_four_billion_by_the_exact_sum(
    motes: int, generation_size: int, degree: int
):
    field = 256**degree
    hyperplanes = (field**generation_size - 1) // (field - 1)
    larger = range(blind_at_full_rank(motes, generation_size, degree) + 1, motes + 1)
    tail = Fraction(sum(comb(motes, size) * (field - 1) ** (motes - size) for size in larger), field**motes)
    assert hyperplanes * tail < Fraction(1, 2**32)


@pytest.mark.parametrize("overheard", [0, 1, 2])
def test_no_hyperplane_holds_more_guided_codewords_than_the_bound(overheard: int) -> None:
    """Each mote mixes its own row with the next few that it overheard."""
    motes, generation_size, motes_per_row, rng = 60, 3, 6, random.Random(1)
    vectors = []
    for index in range(motes):
        rows = vectors_of(
            RowRange(index // motes_per_row, 1 + overheard), motes // motes_per_row, generation_size
        )
        vectors.append(combine(bytes(rng.randint(1, 255) for _ in range(1 + overheard)), rows))
    found = largest_blind_set(vectors)
    assert found <= blind_with_rows(motes, generation_size, motes_per_row, 1, 1)
    assert overheard or found == (generation_size - 1) * motes_per_row


@pytest.mark.slow
@pytest.mark.parametrize("rows_each", [1, 2, 3])
def test_a_mote_that_is_due_several_rows_is_blind_by_design_in_fewer_hyperplanes(rows_each: int) -> None:
    motes, generation_size, group, rng = 48, 4, 8, random.Random(1)
    vectors = []
    for index in range(motes):
        rows = vectors_of(RowRange(index // group, rows_each), motes // group, generation_size)
        vectors.append(combine(bytes(rng.randint(1, 255) for _ in range(rows_each)), rows))
    by_design = (generation_size - rows_each) * group
    bound = blind_with_rows(motes, generation_size, group, rows_each, 1)
    assert by_design <= largest_blind_set(vectors) <= bound <= by_design + 2 * group


def plan_without(silent: int, motes: int, k: int) -> Plan:
    shape = shape_of(Survey("", motes, k, "", b"").config_of(0))
    plan = thin_bound.choose_with_slack(motes - silent, silent, shape, quorum_of(k), PART_BYTES_MAX)
    assert plan, motes
    return plan


@pytest.mark.parametrize(("motes", "k"), [(64, 40), (300, 80), (3_000, 800)])
def test_the_chosen_share_seals_with_two_thirds_of_a_quorum_silent(motes: int, k: int) -> None:
    quorum = quorum_of(k)
    silent = min(2 * quorum // 3, motes - fewest_holders(motes, motes, 40))
    assert (
        backed_needed(motes, motes, quorum, plan_without(silent, motes, k).blind_max(), 40) <= motes - silent
    )


def test_a_sealing_count_leaves_no_blind_quorum_and_has_holders_beyond_any_quarter() -> None:
    rng = random.Random(1)
    for _ in range(10_000):
        deployed = rng.randint(41, rng.choice([200, 30_000]))
        roster = rng.randint(1, deployed)
        quorum, blind = rng.randint(1, roster), rng.randrange(roster)
        holders = rng.choice([40, rng.randint(1, deployed)])
        backed = backed_needed(deployed, roster, quorum, blind, holders)
        assert roster - backed + blind < quorum
        assert backed - 1 >= holders
        assert 2 * backed > roster, "two sides of a partition could both seal"
        assert backed - 1 - deployed // 4 >= holders / 2


@pytest.mark.parametrize("motes", [5_000, 30_000, 100_000])
def test_a_wide_survey_still_seals_on_shares_with_two_thirds_of_a_quorum_silent(motes: int) -> None:
    plan = plan_without(613, motes, 800)
    assert plan.motes_per_row and plan.blind_max() + 613 < 920


@pytest.mark.parametrize("readings_per_hour", [10, 20, 30, 40, 60, 80, 120, 200, 400, 800])
def test_at_any_size_a_round_can_seal_with_two_thirds_of_a_quorum_silent(readings_per_hour: int) -> None:
    for deployed in range(max(100, 2 * readings_per_hour), 3_001, 100):
        config = Survey("sizes", deployed, readings_per_hour, "guided", bytes(32)).config_of(0)
        heard = deployed - 2 * config.quorum // 3
        blind = plan_without(deployed - heard, deployed, readings_per_hour).blind_max()
        assert heard >= backed_needed(deployed, deployed, config.quorum, blind, 40), deployed


def test_guests_count_towards_forty_holders_but_towards_no_majority_and_no_quorum() -> None:
    assert backed_needed(90, 50, 37, 10, 40) == 43
    assert backed_needed(90, 50, 37, 10, 40, non_voting=40) == 26
    assert backed_needed(90, 50, 37, 20, 40, non_voting=40) == 34
