"""The two peers on timed orders seal on the board, where their originals cannot run."""

from pathlib import Path

import pytest

from frostline.csv_files import rows_of
from frostline.formats.cc2420 import TICKS_PER_S
from frostline.mote.link.timed_orders import Outcome, TimedOrder
from frostline.rivals.timed.clock import SteadyClock
from frostline.sim.air import ImpossibleOrder
from tests.support.rivals.tsch import unsealed_before
from tests.support.small_mesh import MOTES, breaches, play_mesh

BOARD = {"shadowing": "rough", "model": "board"}
BUDGETS = "6"  # the promise to which a peer is not held


@pytest.mark.parametrize("link_layer", ["lpl-timed", "tsch-timed"])
def test_readings_seal_and_motes_rejoin_after_a_reboot_or_a_jump(link_layer: str, tmp_path: Path) -> None:
    faults = [
        {"at": 0.3, "kind": "crash", "motes": [5, 25, 45], "until": 0.4},
        {"at": 0.35, "kind": "skew", "motes": [6, 26], "hours": 0.1167},
    ]
    play_mesh(tmp_path, radio=BOARD | {"link_layer": link_layer}, hours=3, fault=faults, flight=[{"at": 2.9}])
    assert len(list((tmp_path / "flights/0").glob("*.bin"))) == MOTES
    assert not unsealed_before(tmp_path, 1.5)
    assert set(breaches(tmp_path)) <= {BUDGETS}


def test_the_originals_cannot_run_there(tmp_path: Path) -> None:
    with pytest.raises(ImpossibleOrder, match="tone"):
        play_mesh(tmp_path / "lpl", radio=BOARD | {"link_layer": "lpl"})
    play_mesh(tmp_path / "tsch", radio=BOARD | {"link_layer": "tsch"})
    assert not any(row["sealed_at"] for row in rows_of(tmp_path / "tsch/ledger.csv"))


def test_a_steady_clock_makes_up_for_the_cold() -> None:
    clock = SteadyClock()
    outcome = Outcome(TimedOrder(None, None, None, 0))
    outcome.celsius = -5
    clock.note(outcome)
    crystal_s = 1_000 * (1 - 30.6e-6)
    assert clock.read(crystal_s) == pytest.approx(1_000 * TICKS_PER_S, abs=1)
    assert clock.crystal(1_000 * TICKS_PER_S) == pytest.approx(crystal_s * TICKS_PER_S, abs=1)
