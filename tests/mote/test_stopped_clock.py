"""A mote whose clock has stopped still answers frames, but none of its timers rings by itself."""

from math import inf
from pathlib import Path

import pytest

from frostline.formats.limits import HOUR_S
from frostline.mote.mote import Mote
from tests.support.known import known_bug, promised
from tests.support.mote.schedules import traffic
from tests.support.small_mesh import breaches, small_mesh
from tests.support.stages import is_owner, stage_of

pytestmark = pytest.mark.longest


class Stoppable(Mote):
    """Once `stopped_s` is set, its clock shows that for ever."""

    stopped_s = 0.0

    def _read_clock(self, clock_s: float, is_jump: bool = False) -> bool:
        return super()._read_clock(self.stopped_s or clock_s, is_jump)

    def _finish_call(self) -> None:
        super()._finish_call()
        if self.stopped_s and self.wake_at_s > self.stopped_s + 1e-3:
            self.wake_at_s = inf


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_clock_that_stops_in_a_round_delays_no_other_motes_seals(tmp_path: Path, seed: int) -> None:
    simulator = small_mesh(tmp_path, factory=Stoppable, hours=6, seed=seed)
    simulator.run_until(1.5)
    core = simulator.mesh.cores[27]
    while not stage_of(core) or is_owner(core):
        assert simulator.hour < 4
        simulator.run_until(simulator.hour + 0.1 / HOUR_S)
    core.stopped_s = core.clock.hardware_s
    simulator.run()
    owed = [one for one in simulator.ledger if one.offer.mote != 27 and one.offer.at_s < 4.5 * HOUR_S]
    assert max((one.sealed_at_s or inf) - one.offer.at_s for one in owed) <= 1.5 * HOUR_S
    assert breaches(tmp_path).keys() <= {"7"}  # for its own readings, since the checker is not told of it


def with_a_stopped_clock(folder: Path, hours: int, **changes):
    keys = {"motes": 12, "k": 40, "quorum": 8, "holders": 5, "flight": [{"at": hours - 0.01}]}
    keys["traffic"] = traffic(folder, [(number / 36, number % 12) for number in range(36 * hours - 9)])
    simulator = small_mesh(folder / "run", factory=Stoppable, hours=hours, **keys | changes)
    simulator.run_until(1.5)
    core = simulator.mesh.cores[7]
    core.stopped_s = core.clock.hardware_s
    simulator.run()
    return simulator, core


@pytest.mark.parametrize("neighbours", [3, 6, 11])
def test_its_own_readings_seal_while_it_has_frames(tmp_path: Path, neighbours: int) -> None:
    simulator, _ = with_a_stopped_clock(tmp_path, 8, neighbours=neighbours)
    owed = [one for one in simulator.ledger if one.offer.at_s < 6.5 * HOUR_S]
    assert sum(one.offer.mote == 7 for one in owed) > 15
    assert max((one.sealed_at_s or inf) - one.offer.at_s for one in owed) <= 1.5 * HOUR_S


def test_it_earns_no_frames_and_keeps_its_last_for_the_drone(tmp_path: Path) -> None:
    simulator, core = with_a_stopped_clock(tmp_path, 40, neighbours=11)
    assert 1_000 < core.radio.budget.spent() < 1_200
    assert (tmp_path / "run/flights/0/7.bin").exists()
    others = [one for one in simulator.ledger if one.offer.mote != 7 and one.offer.at_s < 38.5 * HOUR_S]
    assert max((one.sealed_at_s or inf) - one.offer.at_s for one in others) <= 1.5 * HOUR_S


@known_bug("K27")
def test_its_own_readings_seal_for_longer_than_one_budget_lasts(tmp_path: Path) -> None:
    simulator, _ = with_a_stopped_clock(tmp_path, 40, neighbours=11)
    owed = [one for one in simulator.ledger if one.offer.mote == 7 and one.offer.at_s < 38.5 * HOUR_S]
    with promised():
        assert all(one.sealed_at_s for one in owed)
