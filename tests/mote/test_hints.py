"""A mote on the radio that sleeps resumes from its hint after a reboot, and recovers if the hint is wrong."""

from collections import Counter
from pathlib import Path
from statistics import fmean
from typing import Any
from unittest.mock import patch

import pytest

from frostline.mote.events import RoundDecided, RoundJoined, RoundStarted, StartReason
from frostline.mote.pages.rounds import PageRounds
from frostline.mote.pages.stakes import number_of
from frostline.mote.store import registers
from frostline.record.mote_events import read_mote_events
from frostline.sim.simulator import Simulator
from tests.support.in_step import out_of_step, out_of_step_by
from tests.support.small_mesh import (
    CORNER,
    MOTES,
    breaches,
    elections,
    play_mesh,
    small_mesh,
    sparing_the_next_root,
    turns_forgotten,
)

pytestmark = pytest.mark.long

SLEEPING = {"neighbours": 8, "loss": 0.1, "model": "cc2420"}
SWEEP_MJ = 400
LONE = {"motes": [27]}


def mesh_with(out: Path, hours: float, *faults: dict[str, Any]) -> Simulator:
    return small_mesh(out, hours=hours, radio=SLEEPING, fault=list(faults), flight=[{"at": hours - 0.01}])


def core(simulator: Simulator, mote: int) -> Any:
    return simulator.mesh.cores[mote]


def searched_mj(simulator: Simulator) -> float:
    """So far, by all motes together."""
    meter: Any = simulator.meter
    return float(sum(meter.purposes["discovery"].by_mote_mj[mote] for mote in range(MOTES)))


def round_starts(out: Path) -> list[tuple[float, int, StartReason]]:
    """Several motes may contend for the very first round, within a minute. That counts as one start."""
    events = read_mote_events(out)
    first, *rest = [(hour, mote, one.reason) for hour, mote, one in events if isinstance(one, RoundStarted)]
    return [first] + [start for start in rest if start[0] > first[0] + 1 / 60]


def lost_first_election(out: Path) -> set[int]:
    """The rounds that contended to be the very first, and gave way."""
    events = list(read_mote_events(out))
    until = round_starts(out)[0][0] + 1 / 60
    started = {one.round for hour, _, one in events if isinstance(one, RoundStarted) and hour <= until}
    return started - {one.round for _, _, one in events if isinstance(one, RoundDecided)}


def members_of_rounds(out: Path, after: float) -> list[int]:
    events = read_mote_events(out)
    return [event.members for hour, _, event in events if isinstance(event, RoundDecided) and hour > after]


def elections_won(out: Path, after: float) -> int:
    """Turns that were begun out of turn, and came to an outcome."""
    events = [event for hour, _, event in read_mote_events(out) if hour > after]
    elected = {
        one.round for one in events if isinstance(one, RoundStarted) and one.reason != StartReason.ITS_TURN
    }
    return sum(isinstance(one, RoundDecided) and one.round in elected for one in events)


def hints_on_flash(simulator: Simulator, mote: int) -> set[bytes]:
    entries = core(simulator, mote).state.store.registers._stream.entries()
    return {one.record for one in entries if one.record[:1] == bytes([registers.HINT])}


def test_a_hint_is_written_about_once_a_round_and_never_on_the_ideal_radio(tmp_path: Path) -> None:
    sleeping = play_mesh(tmp_path / "sleeping", hours=6, radio=SLEEPING)
    rounds = len(round_starts(tmp_path / "sleeping"))
    assert rounds - 1 <= fmean(len(hints_on_flash(sleeping, mote)) for mote in range(MOTES)) <= rounds + 1
    assert not hints_on_flash(play_mesh(tmp_path / "ideal"), 5)


def test_the_next_root_keeps_its_turn_through_a_reboot(tmp_path: Path) -> None:
    mesh_with(tmp_path / "calm", 4).run()
    due, root, _ = round_starts(tmp_path / "calm")[-1]
    crash = {"at": due - 0.3, "until": due - 0.29, "kind": "crash", "motes": [root]}
    mesh_with(tmp_path / "crash", 4, crash).run()
    assert round_starts(tmp_path / "crash")[-1] == (pytest.approx(due, abs=0.001), root, StartReason.ITS_TURN)


def test_a_root_that_is_rolled_back_does_not_take_its_turn_again(tmp_path: Path) -> None:
    mesh_with(tmp_path / "calm", 4).run()
    starts = round_starts(tmp_path / "calm")
    due, root, _ = starts[-2]
    rollback = {"at": due + 0.2, "until": due + 0.21, "to": due - 0.2, "kind": "rollback", "motes": [root]}
    with patch.object(PageRounds, "_join", autospec=True, side_effect=PageRounds._join) as join:
        mesh_with(tmp_path / "rollback", 4, rollback).run()
    followed = [members for members in members_of_rounds(tmp_path / "rollback", 0) if members > 1]
    assert followed == members_of_rounds(tmp_path / "calm", 0) and len(followed) == len(starts)
    assert set(followed) == {MOTES}
    joins = {(call.args[1].name, call.args[0]._mote.config.mote) for call in join.call_args_list}
    lost = lost_first_election(tmp_path / "rollback")
    counts = Counter(name for name, _ in joins if number_of(name) not in lost)
    assert [count for count in counts.values() if count > 1] == [MOTES] * len(starts)
    assert round_starts(tmp_path / "rollback")[-1] == (
        pytest.approx(starts[-1][0], abs=0.001),
        *starts[-1][1:],
    )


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
    end = fault["until"] + 2  # the run goes on only for the trial of the links
    is_lone, fault = "motes" in fault, {"at": 3.3} | fault
    if fault.pop("spares_the_root", False):
        fault = sparing_the_next_root(mesh_with(tmp_path / "drawn", 4, fault), fault)
    forgotten = turns_forgotten(mesh_with(tmp_path / "calm", 4, fault))
    simulator = small_mesh(
        tmp_path, hours=end + 0.2, radio=SLEEPING, fault=[fault], flight=[{"at": end - 0.01}]
    )
    so_far_mj = []
    for hour in 1, 3.3, fault["until"] - 1e-6, end:
        simulator.run_until(hour)
        so_far_mj.append(searched_mj(simulator))
    opening_mj, down_mj, back_mj, end_mj = so_far_mj
    excused_mj = back_mj - down_mj if is_lone else 0  # the others search while one is down for hours
    assert end_mj - opening_mj - excused_mj < SWEEP_MJ
    assert not out_of_step(simulator)
    simulator.run()
    assert not breaches(tmp_path)
    assert not elections_won(
        tmp_path, after=3.3
    )  # if the first heir has forgotten, the second takes the turn
    is_short = (
        fault["kind"] == "crash" and fault["until"] < 3.4
    )  # or its hint is too old to tell the next turn
    assert elections(round_starts(tmp_path)[1:]) <= (not is_short) + len(forgotten)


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
    assert not out_of_step_by(simulator, 3.7, LONE["motes"])
    simulator.run()
    assert not breaches(tmp_path)
    members = members_of_rounds(tmp_path, after=3.7)
    assert core(simulator, *LONE["motes"]).telemetry.count(RoundJoined) >= len(members)
    assert set(members) == {MOTES}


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
    apart = out_of_step_by(simulator, until + 1.5)
    simulator.run()
    assert not breaches(tmp_path)
    assert not apart


def test_a_mote_that_had_lost_the_time_before_a_reboot_is_not_held_up_by_its_hint(tmp_path: Path) -> None:
    cut = {"at": 3.3, "until": 4, "kind": "partition"} | LONE
    jump = {"at": 3.31, "kind": "skew", "hours": 0.4321} | LONE
    simulator = mesh_with(tmp_path, 5, cut, jump, {"at": 3.99, "until": 4.01, "kind": "crash"} | LONE)
    assert not out_of_step_by(simulator, 4.01 + 17 / 60, LONE["motes"])
