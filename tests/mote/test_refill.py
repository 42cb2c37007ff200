"""What catching up may cost."""

from pathlib import Path

import pytest

from frostline.formats.frames import CopyRequest
from frostline.formats.survey import HOUR_S
from frostline.sim.simulator import Simulator
from tests.support.known import known_bug, promised
from tests.support.refill import refill_after_an_outage, refill_from_one_neighbour, refill_of_a_full_window
from tests.support.small_mesh import KindsSent, small_mesh
from tests.support.stages import SERVING, is_owner, stage_of
from tests.support.stored import pages_on, sealed_pages

pytestmark = pytest.mark.slow

MOTES = 400
SEASON = {"name": "rootless", "hours": 4, "motes": MOTES, "k": 250, "neighbours": 10}
MOST_ASKS_A_PASS = 5  # two donors passed over, a page, the empty page after it, and one request lost


def assert_refilled(found: dict[str, list[str]]) -> None:
    assert all("not refilled" in breach for lines in found.values() for breach in lines)
    with promised():
        assert not found


@pytest.mark.long
def test_a_lone_wiped_mote_that_sleeps_refills_a_full_window(tmp_path: Path) -> None:
    assert not refill_of_a_full_window(tmp_path, loss=0.1)


@pytest.mark.long
@pytest.mark.parametrize("delivery", [1, pytest.param(0.8, marks=known_bug("S4"))])
def test_a_wiped_mote_with_one_neighbour_refills_within_three_hours(tmp_path: Path, delivery: float) -> None:
    assert_refilled(refill_from_one_neighbour(tmp_path, delivery))


@pytest.mark.long
def test_a_mote_that_was_down_for_most_of_a_window_refills_within_three_hours(tmp_path: Path) -> None:
    assert not refill_after_an_outage(tmp_path, back_at=80)


@pytest.mark.long
@pytest.mark.parametrize(
    ("kind", "back_at"), [pytest.param("crash", 104, marks=known_bug("S4")), ("freeze", 80)]
)
def test_a_mote_that_was_down_for_over_a_window_or_frozen_refills_too(
    tmp_path: Path, kind: str, back_at: int
) -> None:
    assert_refilled(refill_after_an_outage(tmp_path, back_at, kind))


@pytest.mark.long
@known_bug("S4")
def test_a_mote_that_no_flight_had_met_refills_after_over_a_window_within_three_hours(tmp_path: Path) -> None:
    assert_refilled(refill_after_an_outage(tmp_path, back_at=104, first_flight=54))


@pytest.mark.long
def test_the_batches_of_a_round_that_lost_its_root_do_not_keep_the_basin_refilling(tmp_path: Path) -> None:
    sent = KindsSent()
    simulator = small_mesh(tmp_path, tap=sent.count, **SEASON)
    simulator.run_until(1)
    while (root := spreading_root(simulator)) is None:
        assert simulator.hour < 2
        simulator.run_until(simulator.hour + 0.1 / HOUR_S)
    simulator.runner.faults.destroy([root])
    simulator.run()
    assert sent[CopyRequest] < 2 * MOST_ASKS_A_PASS * MOTES


@pytest.mark.tour
def test_a_mote_that_was_cut_off_through_its_first_passes_refills_once_it_is_not(tmp_path: Path) -> None:
    faults = [
        {"at": 1.5, "kind": "wipe", "motes": [0], "until": 1.6},
        {"at": 1.5, "kind": "partition", "motes": [0], "until": 3.5},
    ]
    simulator = small_mesh(tmp_path, hours=6.5, fault=faults)
    simulator.run_until(1.4)
    sealed = sealed_pages(simulator.mesh.cores[0])
    simulator.run()
    assert sealed and sealed <= pages_on(simulator.mesh.cores[0])


def test_a_mote_that_was_cut_off_refills_though_the_next_root_knows_of_no_round(tmp_path: Path) -> None:
    """That root has forgotten its last vote, as a wiped one would have."""
    simulator = small_mesh(
        tmp_path, hours=5, fault=[{"at": 1, "kind": "partition", "motes": [0], "until": 2.3}]
    )
    simulator.run_until(2.3)
    cut_off, *others = simulator.mesh.cores.values()
    sealed = sealed_pages(others[0])
    assert sealed - pages_on(cut_off)
    while not (roots := [core for core in others if stage_of(core) and is_owner(core)]):
        simulator.run_until(simulator.hour + 0.1 / HOUR_S)
    for root in roots:
        root.rounds._stakes.forget()
    simulator.run()
    assert sealed <= pages_on(cut_off)


def spreading_root(simulator: Simulator) -> int | None:
    for mote, core in simulator.mesh.cores.items():
        if stage_of(core) == SERVING and is_owner(core):
            return mote
    return None
