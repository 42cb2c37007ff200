"""A mote whose clock has stopped still answers frames, but none of its timers ever rings."""

from math import inf
from pathlib import Path

import pytest

from frostline.formats.limits import HOUR_S
from frostline.mote.mote import Mote
from tests.support.small_mesh import breaches, small_mesh
from tests.support.stages import is_owner, stage_of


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
