"""Promise 7 counts links that deliver only half, where a full-size trunk has few frames to spare."""

from itertools import product
from pathlib import Path

import pytest

from frostline.formats.hops import Fragment, Missing
from frostline.formats.survey import HOUR_S
from frostline.mote.link.neighbours import NEIGHBOURS_MAX, NeighbourTable
from tests.support.small_mesh import KindsSent, breaches, play_mesh

pytestmark = pytest.mark.slow

FOG = {"k": 800, "neighbours": 10, "loss": 0.5}


@pytest.mark.longest
def test_the_full_rate_seals_in_time_with_half_of_all_frames_lost(tmp_path: Path) -> None:
    simulator = play_mesh(tmp_path, hours=3.5, motes=1_200, **FOG)
    due = [entry for entry in simulator.ledger if entry.offer.at_s < 2 * HOUR_S]
    in_time = [entry for entry in due if 0 < (entry.sealed_at_s or 0) - entry.offer.at_s <= 1.5 * HOUR_S]
    assert in_time
    assert len(in_time) >= 0.99 * len(due)


@pytest.mark.longest
@pytest.mark.parametrize("loss", [0.4, 0.5])
def test_a_small_mesh_that_sleeps_seals_in_time_on_lossy_links(tmp_path: Path, loss: float) -> None:
    radio = {"model": "cc2420", "neighbours": 8, "loss": loss}
    play_mesh(tmp_path, motes=48, k=24, quorum=24, holders=16, hours=3.5, radio=radio)
    assert not breaches(tmp_path)


@pytest.mark.longest
def test_readings_seal_in_time_on_links_that_lose_half_of_all_frames(tmp_path: Path) -> None:
    radio = {"model": "cc2420", "neighbours": 8, "loss": 0.5}
    play_mesh(tmp_path, motes=120, k=60, seed=3, hours=4.5, radio=radio)
    assert not breaches(tmp_path)


@pytest.mark.longest
def test_a_mote_on_lossy_links_finds_its_other_neighbour_when_one_dies(tmp_path: Path) -> None:
    """Mote 30 hears only motes 2 and 8."""
    radio = {"model": "cc2420", "neighbours": 8, "loss": 0.4}
    faults = [{"at": round(1.05 + 0.52 * mote, 2), "kind": "destroy", "motes": [mote]} for mote in range(4)]
    season = {"name": "s", "hours": 6, "quorum": 24, "holders": 16, "flight": [{"at": 5.9}]}
    play_mesh(tmp_path, motes=48, k=24, radio=radio, fault=faults, **season)
    assert not breaches(tmp_path)


@pytest.mark.long
def test_with_half_of_all_frames_lost_asking_again_costs_less_than_the_codewords(tmp_path: Path) -> None:
    sent = KindsSent()
    simulator = play_mesh(tmp_path, tap=sent.count, name="fog", hours=1.3, motes=1_000, **FOG)
    sealed = sum(entry.sealed_at_s is not None for entry in simulator.ledger)
    assert sealed > 300 and sent[Missing] < sent[Fragment]


def outlive_all_it_knew(out: Path, others_boot_at: float, seed: int) -> None:
    """Mote 0's table fills with 24 motes, which die and are retired. Twelve others boot later than those."""
    dead, others = list(range(1, 25)), list(range(25, 37))
    faults = [
        {"at": 0, "kind": "crash", "motes": others, "until": others_boot_at},
        {"at": 4, "kind": "destroy", "motes": dead},
    ]
    radio = {"model": "board", "neighbours": 36, "loss": 0.1}
    season = {"hours": 9, "seed": seed, "fault": faults, "flight": [{"at": 4.3, "retire": dead}]}
    play_mesh(out, motes=37, k=8, quorum=8, holders=6, radio=radio, **season)


@pytest.mark.long
def test_a_table_that_is_full_of_the_dead_takes_new_neighbours(tmp_path: Path) -> None:
    outlive_all_it_knew(tmp_path, others_boot_at=4.2, seed=2)
    assert not breaches(tmp_path)


@pytest.mark.long
def test_a_mote_whose_best_neighbours_are_dead_asks_the_living_for_the_next_round(tmp_path: Path) -> None:
    outlive_all_it_knew(tmp_path, others_boot_at=2, seed=2)
    assert not breaches(tmp_path)


@pytest.mark.long
def test_motes_that_are_switched_on_beside_tables_full_of_the_living_join_the_mesh(tmp_path: Path) -> None:
    late = {"at": 0, "kind": "crash", "motes": list(range(28, 38)), "until": 3}
    radio = {"model": "board", "neighbours": 37, "loss": 0}
    play_mesh(tmp_path, motes=38, k=10, quorum=25, holders=5, hours=6, seed=2, radio=radio, fault=[late])
    assert not breaches(tmp_path)


def test_a_table_that_overhears_gives_half_of_its_places_to_new_neighbours_once_the_old_are_silent() -> None:
    neighbours = NeighbourTable(0)
    old, new = range(1, NEIGHBOURS_MAX + 1), range(100, 100 + NEIGHBOURS_MAX)
    for motes in old, new:
        for sequence, mote in product(range(1, 40), motes):
            neighbours.note_frame(mote, sequence)
        neighbours.age()
        neighbours.age()
    assert sum(mote in new for mote in neighbours.table) == NEIGHBOURS_MAX // 2
