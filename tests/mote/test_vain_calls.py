"""Searches and calls that may go unanswered: they must reach their aim, and cost little where they cannot."""

from itertools import combinations
from pathlib import Path

import pytest

from frostline.csv_files import rows_of
from frostline.formats.survey import HOUR_S
from frostline.formats.waves import Offer, Report
from tests.support.in_step import links_of, out_of_step, undelivered
from tests.support.small_mesh import MOTES, play_mesh, small_mesh

pytestmark = pytest.mark.slow

SLEEPING = {"neighbours": 8, "loss": 0.1, "model": "cc2420"}
STANDBY_S = 7.5


@pytest.mark.long
def test_a_mote_that_was_alone_wakes_as_seldom_as_before_once_it_is_back(tmp_path: Path) -> None:
    cut = {"at": 1.5, "until": 6, "kind": "partition", "motes": [5]}
    play_mesh(tmp_path, hours=10, radio=SLEEPING, fault=[cut])
    wakes = [int(row["wakes"]) for row in rows_of(tmp_path / "radio.csv") if row["mote"] == "5"]
    assert wakes[9] < 2 * HOUR_S / STANDBY_S


@pytest.mark.long
def test_a_missing_mote_is_searched_for_though_others_have_been_added(tmp_path: Path) -> None:
    """While it is cut off its clock jumps, and it makes its own searches in vain."""
    added = [{"at": 0.5, "motes": [20, 30, 40]}]
    cut = {"at": 3, "until": 8, "kind": "partition", "motes": [5]}
    jump = {"at": 3.1, "kind": "skew", "hours": 0.4321, "motes": [5]}
    simulator = small_mesh(
        tmp_path, hours=10, radio=SLEEPING, add=added, flight=[{"at": 1.5}], fault=[cut, jump]
    )
    others_mj = []
    for hour in 6, 7.5:
        simulator.run_until(hour)
        by_mote_mj = simulator.meter.purposes["discovery"].by_mote_mj
        others_mj.append(sum(by_mote_mj[mote] for mote in range(MOTES) if mote != 5))
    assert simulator.mesh.cores[6].roster.stripe_sizes == (MOTES + 3,)
    assert others_mj[1] > others_mj[0]
    simulator.run_until(9.5)
    assert not out_of_step(simulator, [5])


@pytest.mark.longest
def test_the_search_for_a_mote_that_stays_silent_costs_less_and_less(tmp_path: Path) -> None:
    """No drone comes to write it off. The cost is what the mesh spends on finding and keeping neighbours."""
    spent_mj = []
    for faults in [], [{"at": 1, "kind": "destroy", "motes": [5]}]:
        simulator = small_mesh(tmp_path / str(len(faults)), hours=31, radio=SLEEPING, fault=faults)
        so_far_mj = []
        for hour in 2, 8, 25, 31:
            simulator.run_until(hour)
            purposes = [simulator.meter.purposes[name] for name in ("discovery", "keep-alive")]
            so_far_mj.append(sum(purpose.by_mote_mj[mote] for purpose in purposes for mote in range(MOTES)))
        spent_mj.append((so_far_mj[1] - so_far_mj[0], so_far_mj[3] - so_far_mj[2]))
    (calm_early_mj, calm_late_mj), (early_mj, late_mj) = spent_mj
    assert late_mj - calm_late_mj < 0.55 * (early_mj - calm_early_mj)


def test_two_callers_that_cannot_hear_each_other_do_not_meet_at_every_sample(tmp_path: Path) -> None:
    simulator = small_mesh(tmp_path, radio=SLEEPING)
    simulator.run_until(0.3)
    links = set(links_of(simulator))
    lost = 0
    for callee in range(12):
        callers = sorted(sender for sender, to in links if to == callee)
        hidden = next((pair for pair in combinations(callers, 2) if pair not in links), ())
        lost += len(undelivered(simulator, [(caller, callee) for caller in hidden]))
    assert not lost


@pytest.mark.long
@pytest.mark.parametrize("kind", [Report, Offer])
def test_a_message_outlasts_a_call_that_fails(tmp_path: Path, kind: type) -> None:
    cut = {"at": 0.5, "until": 0.5 + 1.1 * STANDBY_S / HOUR_S, "kind": "partition", "motes": [5]}
    simulator = small_mesh(tmp_path, radio=SLEEPING, fault=[cut])
    simulator.run_until(0.5)
    [neighbour] = simulator.mesh.cores[5].radio.neighbours.best(1)
    assert not undelivered(simulator, [(5, neighbour)], kind=kind)
