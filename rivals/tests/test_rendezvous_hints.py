"""On `rendezvous` a mote resumes its mesh time from its hint, and recovers if the hint is wrong."""

from pathlib import Path
from random import Random
from typing import Any

import pytest

from frostline.formats.records import RECORDS, HintRecord
from frostline.mote.events import RoundStarted, StartReason
from frostline.mote.link.orders import ticks
from frostline.mote.store import registers
from frostline.record.mote_events import read_mote_events
from frostline.rivals.rendezvous.mesh_time import MeshTime, signed
from frostline.testbed.sim.simulator import Simulator
from tests.support.small_mesh import (
    CORNER,
    MOTES,
    breaches,
    elections,
    small_mesh,
    sparing_the_next_root,
    turns_forgotten,
)

SLEEPING = {"neighbours": 8, "loss": 0.1, "model": "cc2420", "link_layer": "rendezvous"}
SWEEP_MJ = 400
LONE = {"motes": [27]}


def mesh_with(out: Path, hours: float, *faults: dict[str, Any]) -> Simulator:
    return small_mesh(out, hours=hours, radio=SLEEPING, fault=list(faults), flight=[{"at": hours - 0.01}])


def core(simulator: Simulator, mote: int) -> Any:
    return simulator.mesh.cores[mote]


def spread_s(simulator: Simulator) -> float:
    """Between the earliest mote's mesh time and the latest's."""
    mesh: Any = simulator.mesh
    phases = [core(simulator, m).radio.layer.time.phase_at(ticks(mesh.clock_s(m))) for m in range(MOTES)]
    offsets = [signed(phase - phases[0]) for phase in phases]
    return (max(offsets) - min(offsets)) / ticks(1)


def searched_mj(simulator: Simulator) -> float:
    """So far, by all motes together."""
    meter: Any = simulator.meter
    return float(sum(meter.purposes["discovery"].by_mote_mj[mote] for mote in range(MOTES)))


def round_starts(out: Path) -> list[tuple[float, int, StartReason]]:
    events = read_mote_events(out)
    return [(hour, mote, event.reason) for hour, mote, event in events if isinstance(event, RoundStarted)]


def hints_on_flash(simulator: Simulator, mote: int) -> list[HintRecord]:
    entries = core(simulator, mote).state.store.registers._stream.entries()
    return [RECORDS.unpack(one.record[1:]) for one in entries if one.record[:1] == bytes([registers.HINT])]


def test_a_recalled_time_goes_on_learning_as_the_original_does() -> None:
    rng = Random(1)
    original, recalled = MeshTime(), MeshTime()
    for minutes in 0, 50, 100, 150, 160:
        original.step(ticks(60 * minutes), rng.randrange(-200, 200), 0.0)
    recalled.recall(original.hint(0))
    for time in original, recalled:
        time.step(ticks(60 * 200), 80.0, 0.0)
    later = ticks(60 * 260)
    assert abs(signed(recalled.phase_at(later) - original.phase_at(later))) < 2
    assert recalled.error(later) == original.error(later)


@pytest.mark.parametrize(
    "fault",
    [
        {"kind": "crash", "until": 3.31, "fraction": 0.2},
        {"kind": "crash", "until": 4.4},
        {"kind": "crash", "until": 7.3},
        {"kind": "crash", "until": 7.3} | LONE,
        {"kind": "rollback", "until": 3.31, "to": 1.5, "fraction": 0.1},
        {"kind": "rollback", "until": 3.31, "to": 1.5, "fraction": 0.1, "spares_the_root": True},
    ],
    ids=["reboot", "blackout", "long blackout", "stale", "rollback", "rollback that spares the root"],
)
def test_motes_resume_without_a_sweep(tmp_path: Path, fault: dict[str, Any]) -> None:
    is_lone, fault = "motes" in fault, {"at": 3.3} | fault
    if fault.pop("spares_the_root", False):
        fault = sparing_the_next_root(mesh_with(tmp_path / "drawn", 4, fault), fault)
    forgotten = turns_forgotten(mesh_with(tmp_path / "calm", 4, fault))
    simulator = mesh_with(tmp_path, fault["until"] + 2, fault)
    so_far_mj = []
    for hour in 1, 3.3, fault["until"] - 1e-6:
        simulator.run_until(hour)
        so_far_mj.append(searched_mj(simulator))
    opening_mj, down_mj, back_mj = so_far_mj
    excused_mj = back_mj - down_mj if is_lone else 0  # the others search while one is down for hours
    simulator.run()
    assert not breaches(tmp_path)
    assert searched_mj(simulator) - opening_mj - excused_mj < SWEEP_MJ
    assert spread_s(simulator) < 0.02
    assert elections(round_starts(tmp_path)) == len(forgotten)


@pytest.mark.parametrize(
    "jump_hours",
    [0.4321, -0.0123, 15 / 3_600, 100.0, -3.305],
    ids=["forwards", "back", "by two standby periods", "for days", "to zero"],
)
def test_a_mote_whose_clock_jumped_while_it_was_down_finds_the_time(
    tmp_path: Path, jump_hours: float
) -> None:
    crash = {"at": 3.3, "until": 3.31, "kind": "crash"} | LONE
    simulator = mesh_with(tmp_path, 5, crash, {"at": 3.305, "kind": "skew", "hours": jump_hours} | LONE)
    simulator.run_until(3.310001)  # just after the boot, since its first call may put it right
    assert spread_s(simulator) > 1 or core(simulator, 27).radio.layer.time.is_lost
    simulator.run_until(3.7)
    assert spread_s(simulator) < 0.02
    simulator.run()
    assert not breaches(tmp_path)


@pytest.mark.parametrize(
    "faults",
    [
        [{"kind": "crash", "until": 7.5}],
        [{"kind": "crash", "until": 3.4}, {"kind": "skew", "hours": 0.4321}],
        [{"kind": "rollback", "until": 3.4, "to": 0.5}],
    ],
    ids=["stale", "jumped", "rolled back"],
)
def test_a_region_whose_hints_bear_each_other_out_rejoins(
    tmp_path: Path, faults: list[dict[str, Any]]
) -> None:
    until = faults[0]["until"]
    simulator = mesh_with(tmp_path, until + 3, *({"at": 3.3, "disc": CORNER} | fault for fault in faults))
    simulator.run_until(until + 1.5)
    assert spread_s(simulator) < 0.02
    simulator.run()
    assert not breaches(tmp_path)


def test_a_mote_that_has_lost_the_time_withdraws_its_hint(tmp_path: Path) -> None:
    cut = {"at": 3.3, "until": 4, "kind": "partition"} | LONE
    simulator = mesh_with(tmp_path, 4, cut, {"at": 3.31, "kind": "skew", "hours": 0.4321} | LONE)
    simulator.run_until(3.3)
    assert hints_on_flash(simulator, 27)[-1].fields
    simulator.run_until(3.4)
    assert not hints_on_flash(simulator, 27)[-1].fields
