"""The bound on blind sets of thin shares, and the plans that an owner chooses by it."""

from fractions import Fraction
from itertools import combinations, pairwise
from math import comb

import pytest

from frostline.coding import outer
from frostline.coding.basis import Basis
from frostline.coding.gf256 import PRODUCTS
from frostline.coding.shares import Coding, weights_of
from frostline.formats.marks import HERE
from frostline.formats.survey import Survey
from frostline.mote import thin_bound
from frostline.mote.batch_shape import BatchShape
from frostline.mote.events import Obstacle
from frostline.mote.pages.closing import Closing
from frostline.mote.seal_bound import most_silent, usual_slack
from frostline.mote.sizes import shape_of, usual_bytes
from frostline.mote.thin_bound import PART_BYTES_MAX, Plan
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import (
    ANOTHERS_READING,
    CHILD,
    changed,
    report_for,
    tell,
    wait_for,
)
from tests.support.small_mesh import FULL_SIZE
from tests.support.stages import (
    branch_of,
)

SHAPE = BatchShape(37, 108)


def exact_risk(motes, group, coding, blind):
    """The union bound of docs/seal.md on a set of more than `blind`, in whole numbers."""
    size, rows, risk = coding.generation_size, coding.rows or -(-motes // group), Fraction(0)
    for held in range(size):
        by_design = max(held - coding.rows_each + 1, 0) * group
        assert by_design <= blind
        caught = blind + 1 - by_design
        hyperplanes = Fraction(comb(rows, held) * 256 ** (coding.slices * (size - held)), 255)
        risk += hyperplanes * comb(motes - by_design, caught) / 255 ** (coding.sums * caught)
    return risk


@pytest.mark.parametrize(
    ("motes", "group", "coding", "blind"),
    [
        (3_000, 24, Coding(37, 1, 18, 2), 896),
        (2_387, 10, Coding(37, 1, 18, 3, 12, 239), 274),
        (2_100, 9, Coding(37, 1, 3, 3, 37, 234), 52),
        (30_000, 24, Coding(35, 2, 18, 2), 883),
        (100, 100, Coding(1, 1, 12, 1), 24),
    ],
    ids=repr,
)
def test_the_bound_is_the_least_that_exact_arithmetic_proves(motes, group, coding, blind):
    assert thin_bound.blind_max(motes, group, coding) == blind
    assert exact_risk(motes, group, coding, blind) < Fraction(1, 2**32)
    assert exact_risk(motes, group, coding, blind - 1) > Fraction(1, 2**32 * coding.generation_size)


def test_a_whole_symbol_of_one_row_leaves_nothing_to_chance():
    assert thin_bound.blind_max(6, 6, Coding(1, 1, 1, 1)) == 0
    assert thin_bound.blind_max(200, 5, Coding(9, 1, 1, 1)) == 8 * 5
    assert thin_bound.blind_max(40, 5, Coding(9, 1, 1, 1)) == 40  # eight rows cannot give nine symbols


def rank_of(motes, plan, page):
    coding = plan.coding
    basis = Basis(coding.unknowns)
    for mote in motes:
        row = outer.row(plan.row_of(mote), coding.generation_size)
        for weights in weights_of(bytes(32), page, mote, coding):
            basis.absorb(b"".join(weights.translate(PRODUCTS[factor]) for factor in row))
    return basis.rank


def test_on_a_bench_every_set_above_the_bound_has_full_rank():
    plan = thin_bound.choose(14, 8, BatchShape(2, 108), 14, PART_BYTES_MAX)
    assert plan.coding.slices > 1
    for page in range(3):
        sets = combinations(range(14), plan.blind_max() + 1)
        assert {rank_of(motes, plan, page.to_bytes(7)) for motes in sets} == {plan.coding.unknowns}


@pytest.mark.parametrize(
    ("motes", "k", "quorum"),
    [
        *[(6, 1, 2), (6, 2, 3), (12, 3, 4), (30, 8, 10), (64, 16, 19), (300, 80, 92), (1_000, 266, 306)],
        *[(3_000, 6, 7), (3_000, 800, 300), (3_000, 800, 920), (30_000, 800, 920)],
    ],
)
def test_every_size_seals_with_two_thirds_of_a_quorum_silent(motes, k, quorum):
    shape = shape_of(Survey("size", motes, k, "guided", bytes(32), chosen_quorum=quorum).config_of(0))
    costs = []
    for silent in sorted({most_silent(quorum) * step // 8 for step in range(9)}):
        plan = thin_bound.choose_with_slack(motes - silent, silent, shape, quorum, PART_BYTES_MAX)
        again = Plan(motes - silent, shape, plan.number)
        assert (again.coding, again.group) == (plan.coding, plan.group)
        assert silent + plan.blind_max() < quorum
        assert plan.row_of(motes - silent - 1) < outer.rows_in(shape.degree)
        costs.append(plan.batch_bytes)
    assert costs == sorted(costs)


def test_a_month_fits_while_a_fifth_of_the_motes_die():
    batch_bytes = [usual_bytes(FULL_SIZE, hour * 600 // 720) for hour in range(0, 720, 10)]
    assert (batch_bytes[0], batch_bytes[-1]) == (12, 18)
    assert sum(batch_bytes) * 10 * 800 / SHAPE.readings < 145_000


def test_shares_are_thinner_than_usual_only_if_the_flash_needs_it():
    assert thin_bound.choose(3_000, 906, SHAPE, 920, 999).coding == Coding(37, 1, 18, 2)
    assert thin_bound.choose(3_000, 292, SHAPE, 300, 999).batch_bytes == 36
    assert thin_bound.choose(3_000, 292, SHAPE, 300, 20).batch_bytes == 20
    assert thin_bound.choose(3_000, 292, SHAPE, 300, 12) is None


@pytest.mark.parametrize(("motes", "most_bytes", "blind"), [(2_250, 12, 906), (920, 12, 460), (200, 44, 100)])
def test_a_page_that_cannot_seal_is_thin_and_decodes_from_a_quorum_or_half_its_holders(
    motes, most_bytes, blind
):
    plan = thin_bound.choose_unsealed(motes, 3_000, SHAPE, 920, 60)
    assert plan.batch_bytes <= most_bytes
    assert plan.blind_max() <= blind


def closed_without(absent, spare_bytes=6, room_bytes=4_000, batches=1, has_failed=False):
    """An owner whose flash has so much to spare beyond the usual, and the page that it closes."""
    host = MoteHost(config=FULL_SIZE)
    store = host.mote.state.store
    store.spare_bytes, store.page_room_bytes = lambda *_: spare_bytes, lambda _: room_bytes
    wait_for(host, lambda: branch_of(host.mote))
    called = branch_of(host.mote).wave
    for number in range(2, 2 + 2 * batches):
        report = report_for(called, number, range(1, 3_000 - absent), HERE * (number == 2))
        cargo = [
            bytes([127, 255, number, one]) + ANOTHERS_READING[2:]
            for one in range(host.mote.shape.readings // 2)
        ]
        tell(host, CHILD, changed(report, cargo=cargo))
    branch, tally = host.mote.rounds._owner._wave
    closing = Closing(host.mote.rounds._mote, branch, tally, has_failed)
    terms, _ = closing.close([])
    return closing, terms, Plan(3_000, host.mote.shape, terms.plan), tally


@pytest.mark.parametrize(("absent", "batch_bytes"), [(0, 8), (153, 10), (250, 12), (500, 14), (613, 18)])
def test_an_owner_seals_by_the_thin_bound(absent, batch_bytes):
    _, terms, plan, tally = closed_without(absent)
    needed = 3_000 - 920 + plan.blind_max() + 1
    assert (terms.forecast.can_seal, terms.batches, plan.batch_bytes) == (1, 1, batch_bytes)
    assert tally.needed(plan.blind_max(), 0) == needed <= 3_000 - absent - usual_slack(920)


def test_an_owner_leaves_room_for_missing_votes_at_no_cost_in_flash():
    _, _, plan, _ = closed_without(0)
    assert plan.batch_bytes == 8
    assert plan.blind_max() < 920 - 250


def test_after_a_failure_it_leaves_room_for_more():
    plan = closed_without(0, has_failed=True)[2]
    assert plan.batch_bytes == 12
    assert plan.blind_max() < 920 - 184


@pytest.mark.parametrize("absent", [200, 250, 300])
def test_a_failure_does_not_send_the_next_page_to_full_rank(absent):
    _, terms, plan, _ = closed_without(absent, has_failed=True)
    assert terms.forecast.can_seal and plan.coding.rows_each <= 4


@pytest.mark.slow
def test_the_rank_rises_by_steps_as_up_to_two_thirds_of_a_quorum_fall_silent():
    closed = [closed_without(absent) for absent in range(0, 614, 17)]
    rows_each = [plan.coding.rows_each for _, _, plan, _ in closed]
    assert all(terms.forecast.can_seal for _, terms, _, _ in closed)
    assert rows_each[0] == 1 < rows_each[-1] < SHAPE.generation_size
    assert max(after - before for before, after in pairwise(rows_each)) <= 6


def test_readings_wait_in_thin_shares_if_a_seal_would_cost_the_window():
    assert closed_without(750, spare_bytes=20)[2].batch_bytes == 32
    closing, terms, plan, _ = closed_without(750)
    assert (terms.forecast.can_seal, plan.batch_bytes, closing.obstacle()) == (0, 12, Obstacle.FLASH_FULL)


def test_an_owner_takes_on_only_the_batches_that_fit():
    assert closed_without(0, batches=7)[1].batches == 7
    assert closed_without(0, room_bytes=70, batches=7)[1].batches == 6
    assert closed_without(0, room_bytes=45, batches=5)[1].batches == 3
