"""In calm weather a page has thinner shares than usual, and after trouble it does not."""

import pytest

from frostline.formats.cargo import cargo_of
from frostline.formats.marks import HERE
from frostline.formats.waves import CALLS, NEW, UNHEARD, Offer
from frostline.mote import thin_bound
from frostline.mote.shape_search import search_shape
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import ANOTHERS_READING, CHILD, changed, report_for, tell, told, wait_for
from tests.support.small_mesh import FULL_SIZE
from tests.support.stages import branch_of


def page_of(absent=0, failures=0, sums=None):
    """The plan and the terms of the page that a leader of 3,000 motes closes."""
    host = MoteHost(config=FULL_SIZE)
    wait_for(host, lambda: branch_of(host.mote))
    branch, host.mote.rounds._stakes.failures = branch_of(host.mote), failures
    branch.wave.turn += bool(sums)  # all motes are new in the first turn
    report = report_for(branch.wave, 2, range(1, 3_000 - absent), HERE)
    for place, value in (sums or {}).items():
        report.sums[place] = value
    tell(host, CHILD, changed(report, cargo=[cargo_of(1, ANOTHERS_READING)]))
    wait_for(host, lambda: told(host, Offer))
    terms = told(host, Offer)[0].terms
    return thin_bound.Plan(3_000, host.mote.shape, terms.plan), terms


@pytest.mark.parametrize(("absent", "size"), [(0, 8), (25, 8), (90, 10)])
def test_a_calm_page_has_the_thinnest_shares_that_spare_a_quarter_of_a_quorum(absent, size):
    plan, terms = page_of(absent)
    assert plan.batch_bytes == size and plan.spared(920) - absent >= 220
    assert 0.9 * 37 * 108 / size < terms.forecast.whole < 37 * 108 / size


@pytest.mark.parametrize(
    "trouble", [{"failures": 1}, {"sums": {NEW: 500}}, {"sums": {CALLS: 99, UNHEARD: 30}}]
)
def test_a_failure_reboots_or_links_that_are_out_bring_back_thicker_shares(trouble):
    plan, _ = page_of(**trouble)
    assert plan.batch_bytes >= 12 and plan.spared(920) >= 380


@pytest.mark.parametrize(("motes", "quorum", "k"), [(3_000, 920, 800), (1_000, 307, 800), (300, 92, 80)])
def test_however_little_flash_is_allowed_a_lean_plan_needs_at_most_55_percent_of_a_quorum(motes, quorum, k):
    shape, found = search_shape(motes, quorum, k), 0
    for most_bytes in range(1, 40):
        if plan := thin_bound.choose(motes, quorum - 1, shape, quorum, most_bytes, True, True):
            assert plan.coding.unknowns / plan.coding.sums <= 0.55 * quorum
            found += 1
    assert found
