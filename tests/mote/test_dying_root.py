"""A mote whose battery fails whenever its radio gets busy must not lead round after round."""

from typing import Any

import pytest

from frostline.formats.survey import HOUR_S
from frostline.sim.faults import Crash
from tests.support.small_mesh import small_mesh
from tests.support.stages import branch_of

WEAK = 5
HOURS = 18


@pytest.mark.long
@pytest.mark.parametrize("model", ["ideal", "board"])
@pytest.mark.parametrize(("seed", "after_s"), [(1, 30), (2, 30), (3, 30), (2, 5), (3, 0)])
def test_a_mote_that_dies_in_every_round_does_not_hold_up_the_others(
    tmp_path, seed: int, after_s: int, model: str
) -> None:
    rows = [f"{n / 23},{WEAK if n % 2 else n // 2 % WEAK},{n:0128x}\n" for n in range(1, 23 * HOURS)]
    (readings := tmp_path / "readings.csv").write_text("".join(["at,mote,payload\n", *rows]))
    radio = {"model": model, "neighbours": 5, "loss": 0.05}
    survey = {"motes": 6, "k": 24, "quorum": 3, "holders": 3, "radio": radio}
    simulator = small_mesh(
        tmp_path / "run", seed=seed, hours=HOURS, traffic={"readings": str(readings)}, **survey
    )
    mesh: Any = simulator.mesh
    deaths = 0
    while simulator.hour < HOURS - 0.1:
        simulator.run_until(simulator.hour + 5 / HOUR_S)
        core = mesh.cores.get(WEAK)
        if core and (branch := branch_of(core)) and core.rounds._mote.now_s() > branch.joined_s + after_s:
            now_s = mesh.now_s()
            simulator.runner.faults.inject(
                Crash(number=deaths, at_s=now_s, motes=(WEAK,), until_s=now_s + 180)
            )
            deaths += 1
            simulator.run_until(simulator.hour + 10 / HOUR_S)
    owed = [e for e in simulator.ledger if e.offer.mote != WEAK and e.offer.at_s < (HOURS - 3.1) * HOUR_S]
    waits_s = [(entry.sealed_at_s or HOURS * HOUR_S) - entry.offer.at_s for entry in owed]
    late = sum(wait_s >= 3 * HOUR_S for wait_s in waits_s)
    assert deaths > HOURS / 2 and late <= (0 if model == "ideal" else 0.01 * len(owed))
