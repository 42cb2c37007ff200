"""On `rendezvous` a decision carries mesh time down the tree."""

from pathlib import Path

from frostline.mote.link.orders import ticks
from frostline.mote.round.states import RoundState
from frostline.rivals.rendezvous.mesh_time import signed
from frostline.testbed.sim.simulator import Simulator
from tests.support.small_mesh import small_mesh

SLEEPING = {"neighbours": 8, "loss": 0.1, "model": "cc2420", "link_layer": "rendezvous"}


def test_branches_beyond_detours_keep_step(tmp_path: Path) -> None:
    """Each takes its parent's step of mesh time, although it does not hear the parent's headers."""
    fade = {"at": 0.5, "until": 5, "kind": "fade", "chance": 0.2, "minutes": 10}
    simulator = small_mesh(tmp_path, radio=SLEEPING, hours=5, fault=[fade])
    checked = 0
    for seconds in range(3_600, 5 * 3_600, 20):
        before = {mote: core.rounds.election.running for mote, core in simulator.mesh.cores.items()}
        simulator.run_until(seconds / 3_600)
        for mote, ended in before.items():
            if ended and ended.state is RoundState.DECIDED and ended.tree.parent in ended.tree.router.routes:
                checked += 1
                assert abs(signed(_phase(simulator, mote) - _phase(simulator, ended.tree.parent))) < ticks(
                    0.001
                )
    assert checked


def _phase(simulator: Simulator, mote: int) -> float:
    tick = simulator.mesh.air.radios[mote].tick_at(simulator.mesh.now_s())
    return simulator.mesh.cores[mote].radio.layer.time.phase_at(tick)
