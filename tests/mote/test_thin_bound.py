"""The bound on blind sets of thin shares, and the plans that a root chooses by it."""

from fractions import Fraction
from itertools import combinations
from math import comb

import pytest

from frostline.coding import outer
from frostline.coding.basis import Basis
from frostline.coding.gf256 import PRODUCTS
from frostline.coding.shares import Coding, weights_of
from frostline.formats.frames import Decision, Outcome, SubtreeReport
from frostline.formats.survey import Survey
from frostline.mote import thin_bound
from frostline.mote.batch_shape import BatchShape
from frostline.mote.events import Obstacle
from frostline.mote.round.aggregate import VoteCount
from frostline.mote.round.root import Root
from frostline.mote.seal_bound import most_silent, usual_slack
from frostline.mote.sizes import shape_of, usual_bytes
from frostline.mote.thin_bound import PART_BYTES_MAX, Plan
from tests.support.mote_host import blank
from tests.support.roots import root_of
from tests.support.small_mesh import FULL_SIZE

SHAPE = BatchShape(37, 108)
SEALED = Decision(Outcome.SEALED, passed=1)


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


def thin_root(absent, last=SEALED, most_bytes=18, room_bytes=4_000, told=None):
    report = blank(SubtreeReport, motes=3_000 - absent, members=3_000 - absent, batches=15, batch_budget=20)
    plain = root_of(FULL_SIZE, 3_000, report, last)
    pacing = plain._pacing
    pacing.room = pacing.room._replace(batch_bytes=most_bytes, share_bytes=room_bytes)
    return Root(7, 0, plain._rule, pacing, plain._telemetry if told is None else told)


def plan_of(assignment):
    return Plan(assignment.indexed, SHAPE, assignment.motes_per_row)


@pytest.mark.parametrize(("absent", "batch_bytes"), [(0, 12), (153, 12), (500, 14), (613, 18)])
def test_a_root_seals_by_the_thin_bound(absent, batch_bytes):
    root = thin_root(absent, SEALED._replace(absent=absent))
    assignment = root.assignment()
    needed = 3_000 - 920 + plan_of(assignment).blind_max() + 1
    assert (assignment.can_seal, assignment.batches, plan_of(assignment).batch_bytes) == (1, 15, batch_bytes)
    assert needed <= 3_000 - absent - usual_slack(920)
    assert root.decision(assignment, VoteCount([needed - 1] + [needed] * 14, 0), 60).sealed == 2**15 - 2


def test_after_a_failure_a_root_leaves_room_for_more_at_no_cost_in_flash():
    plan = plan_of(thin_root(0, Decision(Outcome.SEALED, passed=0)).assignment())
    assert plan.batch_bytes == 12
    assert plan.blind_max() < 920 - 184


def test_readings_wait_in_thin_shares_if_a_seal_would_cost_the_window():
    class Told(list):
        report = list.append

    waiting = Decision(Outcome.STORED_UNSEALED)
    assert plan_of(thin_root(750, waiting, most_bytes=32).assignment()).batch_bytes == 32
    root = thin_root(750, waiting, told=(told := Told()))
    assignment = root.assignment()
    assert (assignment.can_seal, plan_of(assignment).batch_bytes) == (0, 12)
    assert root.decision(assignment, VoteCount([0] * 15, 2_250), 60).sealed == 0
    assert told[0].obstacle == Obstacle.FLASH_FULL


def test_a_root_takes_on_only_the_batches_that_fit():
    assert thin_root(0, room_bytes=100).assignment().batches == 6
