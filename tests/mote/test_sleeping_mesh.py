"""Whole meshes on the radio that sleeps: they seal, keep step as clocks drift, and find each other."""

from collections import defaultdict
from pathlib import Path
from statistics import fmean
from typing import Any

import pytest

from frostline.audit.check import check_run
from frostline.csv_files import rows_of, write_rows
from frostline.formats.cc2420 import ON_S_PER_HOUR
from frostline.formats.survey import HOUR_S
from frostline.sim.simulator import Simulator
from tests.support.in_step import out_of_step
from tests.support.ram_tables import assert_small_tables_are_small, assert_within_caps
from tests.support.small_mesh import CORNER, MOTES, breaches, play_mesh, small_mesh

pytestmark = pytest.mark.slow

SLEEPING = {"neighbours": 8, "loss": 0.1, "model": "cc2420"}
ODD_JUMP_HOURS = 5.4321  # no whole number of standby periods


def play(out: Path, hours: float, *faults: dict[str, Any], **changes: Any) -> Simulator:
    keys = {"radio": SLEEPING, "flight": [{"at": hours - 0.01}]} | changes
    return play_mesh(out, hours=hours, fault=list(faults), **keys)


def energies_mj(out: Path, first_hour: int, end_hour: int) -> dict[int, float]:
    """Each mote's mean over those hours."""
    hours = defaultdict(list)
    for row in rows_of(out / "radio.csv"):
        if first_hour <= int(row["hour"]) < end_hour:
            hours[int(row["mote"])].append(float(row["energy_mj"]))
    return {mote: fmean(values) for mote, values in hours.items()}


def waits_hours(out: Path, first_hour: float, last_hour: float) -> list[float]:
    """Of the readings that were accepted then."""
    accepted = [row for row in rows_of(out / "ledger.csv") if row["outcome"] == "accepted"]
    times = [(float(row["at"]), float(row["sealed_at"] or "inf")) for row in accepted]
    waits = [sealed - at for at, sealed in times if first_hour <= at <= last_hour]
    assert waits
    return waits


@pytest.mark.long
def test_a_mesh_keeps_step_through_a_day_of_drift(tmp_path: Path) -> None:
    play(tmp_path, 26)
    assert not breaches(tmp_path)
    assert max(waits_hours(tmp_path, 0, 24)) < 1.5
    assert max(energies_mj(tmp_path, 3, 26).values()) < 100


@pytest.mark.tour
def test_every_sleeping_mote_answers_the_drone_even_in_the_middle_of_a_round(tmp_path: Path) -> None:
    flights = [{"at": 0.965 + turn * 0.002, "fraction": 1.0} for turn in range(12)]
    play(tmp_path, 1.1, flight=flights)
    for number in range(len(flights)):
        assert len(rows_of(tmp_path / "flights" / str(number) / "answers.csv")) == MOTES


@pytest.mark.long
@pytest.mark.parametrize(
    "fault",
    [
        {"kind": "crash", "until": 2.6, "fraction": 0.2},
        {"kind": "crash", "until": 2.6},
        {"kind": "wipe", "until": 2.6, "fraction": 0.2},
        {"kind": "freeze", "until": 2.6, "fraction": 0.2},
        {"kind": "skew", "hours": ODD_JUMP_HOURS, "fraction": 0.2},
        {"kind": "skew", "hours": -ODD_JUMP_HOURS, "disc": CORNER},
        {"kind": "skew", "hours": 0.0009, "fraction": 0.1},  # too small a jump to be noticed
    ],
    ids=["reboot", "blackout", "wipe", "pause", "jump", "a region jumps back", "small jump"],
)
def test_motes_regain_step_from_frames_alone(tmp_path: Path, fault: dict[str, Any]) -> None:
    play(tmp_path, 10, {"at": 2.3} | fault)
    assert not breaches(tmp_path)
    assert max(waits_hours(tmp_path, 4.5, 8.4)) < 1.5
    assert fmean(energies_mj(tmp_path, 7, 10).values()) < 70


@pytest.mark.longest
def test_a_quarter_that_was_cut_off_for_days_rejoins(tmp_path: Path) -> None:
    play(tmp_path, 66, {"at": 2.3, "until": 60, "kind": "partition", "disc": CORNER})
    assert max(waits_hours(tmp_path, 60, 64.4)) < 1.5


@pytest.mark.long
def test_two_halves_that_heal_out_of_phase_meet_across_one_link(tmp_path: Path) -> None:
    half = MOTES // 2
    places = [(mote % 4 + 4 * (mote // half), mote % half // 4) for mote in range(MOTES)]
    near = [
        (one, other, 0.9)
        for one, (x, y) in enumerate(places)
        for other, (other_x, other_y) in enumerate(places)
        if max(abs(x - other_x), abs(y - other_y)) == 1
        and (one // half == other // half or y == other_y == 0)
    ]
    write_rows(tmp_path / "motes.csv", "id,x,y", [(mote, *place) for mote, place in enumerate(places)])
    write_rows(tmp_path / "links.csv", "src,dst,delivery", near)
    side = {"motes": list(range(half))}
    play(
        tmp_path / "run",
        11,
        {"at": 1.5, "until": 6, "kind": "partition"} | side,
        {"at": 2.5, "kind": "skew", "hours": ODD_JUMP_HOURS} | side,
        basin={"layout": str(tmp_path / "motes.csv")},
        radio={"links": str(tmp_path / "links.csv"), "model": "cc2420"},
    )
    assert not breaches(tmp_path / "run")
    assert max(waits_hours(tmp_path / "run", 7, 9.4)) < 1.5


@pytest.mark.long
@pytest.mark.parametrize(
    "side", [{"motes": [5]}, {"disc": CORNER | {"fraction": 0.15}}], ids=["alone", "island"]
)
def test_motes_that_are_cut_off_spend_at_most_twice_the_usual(tmp_path: Path, side: dict[str, Any]) -> None:
    play(tmp_path / "usual", 27)
    cut_off = play(tmp_path / "cut", 27, {"at": 3, "until": 27, "kind": "partition"} | side)
    spent_mj = energies_mj(tmp_path / "cut", 3, 27)
    usual_mj = fmean(energies_mj(tmp_path / "usual", 3, 27).values())
    assert fmean(spent_mj[mote] for mote in cut_off.scenario.faults[0].motes) <= 2 * usual_mj


@pytest.mark.long
@pytest.mark.parametrize("jump_hours", [0, ODD_JUMP_HOURS], ids=["with its hint", "searching each time"])
def test_a_mote_that_reboots_again_and_again_keeps_to_its_time_on_the_air(
    tmp_path: Path, jump_hours: float
) -> None:
    crashes = [
        {"at": 1 + turn * 0.045, "until": 1.001 + turn * 0.045, "kind": "crash", "motes": [5]}
        for turn in range(60)
    ]
    # A clock that is set back while the mote is down makes any hint useless.
    jumps = [{"at": crash["at"], "kind": "skew", "hours": -jump_hours, "motes": [5]} for crash in crashes]
    play(tmp_path, 4, *crashes, *(jumps if jump_hours else ()))
    assert "6" not in breaches(tmp_path)
    peak_s = max(float(row["peak_on_s"]) for row in rows_of(tmp_path / "radio.csv"))
    assert peak_s <= ON_S_PER_HOUR
    assert (peak_s > ON_S_PER_HOUR / 4) == bool(jump_hours)


@pytest.mark.long
def test_its_tables_stay_within_their_caps_in_a_crowd(tmp_path: Path) -> None:
    simulator = small_mesh(tmp_path, radio=SLEEPING | {"neighbours": 60}, motes=90)
    for second in [*range(0, 400, 2), *range(3_400, 3_800)]:
        simulator.run_until(second / 3_600)
        for mote in simulator.mesh.cores.values():
            assert_within_caps(mote)
        assert_small_tables_are_small(simulator.mesh.cores[second % 90])
    assert any(entry.sealed_at_s for entry in simulator.ledger)


@pytest.mark.longest
@pytest.mark.parametrize(
    ("every_hours", "side"),
    [(0.03, {"motes": [5]}), (0.03, {"disc": CORNER}), (0.004, {"disc": CORNER}), (0.2, {})],
    ids=["one mote", "a region", "a region, eight times as fast", "all"],
)
def test_sealing_goes_on_while_clocks_keep_jumping(
    tmp_path: Path, every_hours: float, side: dict[str, Any]
) -> None:
    times = [2.3 + turn * every_hours for turn in range(round(3 / every_hours))]
    play(tmp_path, 11, *({"at": at, "kind": "skew", "hours": 0.0271} | side for at in times))
    assert not breaches(tmp_path)
    assert max(waits_hours(tmp_path, 0, 9.4)) < 1.5
    assert max(energies_mj(tmp_path, 9, 11).values()) < 200  # nobody still samples densely


@pytest.mark.long
def test_the_part_that_seals_finds_motes_that_have_forgotten_their_neighbours(tmp_path: Path) -> None:
    """They boot, and spend all their sweeps, while they are cut off."""
    side = {"disc": CORNER | {"fraction": 0.05}}
    play(
        tmp_path,
        20,
        {"at": 2.3, "until": 14, "kind": "partition"} | side,
        {"at": 2.4, "until": 2.5, "kind": "wipe"} | side,
        {"at": 2.4, "kind": "skew", "hours": ODD_JUMP_HOURS} | side,
    )
    assert not breaches(tmp_path)
    assert max(waits_hours(tmp_path, 15, 18.4)) < 1.5


@pytest.mark.long
def test_a_jump_while_the_radio_is_on_is_not_charged_as_time_on_the_air(tmp_path: Path) -> None:
    """The clock jumps in the middle of the first frame that the mote sends after half an hour."""
    sent_s: list[float] = []
    calm = small_mesh(
        tmp_path / "calm", radio=SLEEPING, tap=lambda at_s, by, *_: by == 5 and sent_s.append(at_s)
    )
    calm.run_until(1.5)
    hour = next(at_s - 0.0002 for at_s in sent_s if at_s > HOUR_S / 2) / HOUR_S
    jump = {"at": hour, "kind": "skew", "hours": 100 / HOUR_S, "motes": [5]}
    simulator = small_mesh(tmp_path / "jump", radio=SLEEPING, fault=[jump])
    simulator.run_until(hour - 0.1 / HOUR_S)
    budget = simulator.mesh.cores[5].radio.budget
    spent = budget.spent()
    simulator.run_until(hour + 0.1 / HOUR_S)
    assert budget.spent() < spent + 10


@pytest.mark.longest
def test_a_mesh_that_has_been_left_alone_for_days_is_in_step_at_no_more_cost(tmp_path: Path) -> None:
    simulator = small_mesh(tmp_path, hours=40, radio=SLEEPING)
    simulator.run_until(39)
    assert not out_of_step(simulator)
    simulator.run()
    early_mj, late_mj = (fmean(energies_mj(tmp_path, first, first + 12).values()) for first in (3, 27))
    assert late_mj < 1.1 * early_mj


@pytest.mark.long
def test_groups_that_merge_are_in_step_after_a_round(tmp_path: Path) -> None:
    cut = {"at": 0.5, "until": 4.6, "kind": "partition", "disc": CORNER}
    simulator = small_mesh(tmp_path, radio=SLEEPING, hours=7, fault=[cut])
    simulator.run_until(6.1)
    assert not out_of_step(simulator)


@pytest.mark.long
@pytest.mark.parametrize("jump_hours", [0, ODD_JUMP_HOURS], ids=["with its hint", "searching each time"])
def test_on_the_board_too_a_mote_that_keeps_rebooting_keeps_to_its_time_on_the_air(
    tmp_path: Path, jump_hours: float
) -> None:
    times = [1 + turn * 0.045 for turn in range(60)]
    crashes = [{"at": at, "until": at + 0.001, "kind": "crash", "motes": [5]} for at in times]
    jumps = [{"at": at, "kind": "skew", "hours": -jump_hours, "motes": [5]} for at in times if jump_hours]
    play(tmp_path, 4, *crashes, *jumps, radio=SLEEPING | {"model": "board"})
    found = check_run(tmp_path)["6"]
    assert not found.breaches and found.figures["most_on_s"] <= ON_S_PER_HOUR
    assert (found.figures["most_on_s"] > ON_S_PER_HOUR / 5) == bool(jump_hours)
