"""Clocks that go wrong and come right again: to and fro, or set back and then creeping."""

from pathlib import Path
from random import Random

import pytest

from frostline.audit.check import check_run
from frostline.drone.state import SurveyState
from frostline.formats.frames import RosterRequest
from frostline.formats.survey import FRAMES_PER_HOUR, HOUR_S, WINDOW_S
from frostline.sim.flash import BLOCKS, MemoryFlash
from tests.support.mote_host import MARGIN_S, MoteHost
from tests.support.small_mesh import MOTES, breaches, play_mesh
from tests.support.stored import blocks_of, write_blocks
from tests.support.stub_motes import Table

BASIN = {"motes": 90, "k": 30, "neighbours": 9, "window_hours": 6}


def creep(host: MoteHost, hours: int) -> None:
    """It takes no true time."""
    host.wait(hours * HOUR_S)


def to_and_fro(host: MoteHost, reboots: bool) -> MoteHost:
    if reboots:
        return host.reboot(down_s=500).reboot(down_s=-500)
    host.jump(100)
    host.jump(-100)
    return host


@pytest.mark.parametrize("reboots", [False, True])
def test_a_clock_that_goes_to_and_fro_does_not_renew_the_frame_budget(host: MoteHost, reboots: bool) -> None:
    sent = 0
    while host.clock_s < HOUR_S - 600:
        for _ in range(100):
            host.hear(1, RosterRequest(0))
            host.wait(1.1)
        sent += len(host.sent)
        host.sent.clear()
        host = to_and_fro(host, reboots)
    assert FRAMES_PER_HOUR // 2 < sent <= FRAMES_PER_HOUR


@pytest.mark.slow
@pytest.mark.parametrize("reboots", [False, True])
def test_nor_does_it_erase_a_reading(host: MoteHost, reboots: bool) -> None:
    host.offer_a_segment()
    for _ in range(20):
        host.wait(600)
        host = to_and_fro(host, reboots)
    host = host.reboot()
    host.wait_until(WINDOW_S)
    assert not host.erased_for_room()
    host.wait(MARGIN_S + 4 * HOUR_S)
    assert not host.erased_for_room()
    host.fetch()
    assert host.erased_for_room()


def test_nor_if_the_flash_took_no_writes_meanwhile(host: MoteHost) -> None:
    host.offer_a_segment()
    write_blocks(host, 1)
    host.flash.fail("write", 1, Random(1))
    for _ in range(20):
        host.wait(600)
        to_and_fro(host, reboots=False)
    host.flash.fail("write", 0, Random(1))
    host.wait(HOUR_S)
    host = host.reboot()
    host.wait_until(WINDOW_S)
    assert not host.erased_for_room()
    host.wait(MARGIN_S + HOUR_S)
    assert not host.erased_for_room()
    host.fetch()
    assert host.erased_for_room()


@pytest.mark.parametrize(("set_backs", "is_spent"), [(1, False), (2, True)])
def test_one_long_set_back_costs_no_frames(host: MoteHost, set_backs: int, is_spent: bool) -> None:
    budget = host.mote.radio.budget
    for _ in range(FRAMES_PER_HOUR):
        budget.charge()
    host.wait(HOUR_S / 2)
    host.call("handle_timer")  # so that it has read its clock
    for _ in range(set_backs):
        host.jump(-9 * HOUR_S)
    host.wait(HOUR_S / 2 + 480)
    host.call("handle_timer")
    assert (budget.frames_left() == 0) == is_spent


def test_nor_does_it_cut_a_wait_short(host: MoteHost) -> None:
    fired = []
    to_and_fro(host, reboots=False)
    host.mote._timers.after(30, lambda: fired.append(host.clock_s))
    host.call("handle_timer")
    for _ in range(10):
        to_and_fro(host, reboots=False)
    host.wait(60)
    assert fired == [pytest.approx(30, abs=1)]


@pytest.mark.long
def test_nor_does_it_keep_a_sleeping_radio_on_too_long(tmp_path: Path) -> None:
    steps = [
        {"at": 1.2 + step / 1_800, "kind": "skew", "hours": (-1) ** step / 18, "motes": [3, 4, 5, 6]}
        for step in range(3_600)
    ]
    play_mesh(
        tmp_path, **BASIN, hours=3.3, radio={"model": "cc2420", "neighbours": 9, "loss": 0.1}, fault=steps
    )
    found = check_run(tmp_path)
    assert found["6"].figures["most_frames"] <= FRAMES_PER_HOUR and found["6"].figures["most_on_s"] <= 72
    assert not found["3"].breaches


@pytest.mark.slow
@pytest.mark.parametrize("seen", ["awake", "at a boot", "before a boot", "a lap of the log ago"])
def test_a_loss_is_not_dated_by_a_clock_that_was_seen_to_go_back(seen: str) -> None:
    """It is wiped at hour 40. The clock is set back by 30 hours, and makes them up before the visit."""
    host = MoteHost(MemoryFlash(), 40 * HOUR_S)
    host.wait(600)
    if seen == "at a boot":
        host = host.reboot(down_s=-30 * HOUR_S)
    else:
        host.jump(-30 * HOUR_S)
    write_blocks(host, 2 * BLOCKS * (seen == "a lap of the log ago"))
    if seen in ("before a boot", "a lap of the log ago"):
        host.mote.state.save_state()
        host = host.reboot()
    creep(host, 30)
    assert host.visit().horizon_s >= 40 * HOUR_S


@pytest.mark.parametrize("is_sound", [False, True])
def test_a_wipe_is_never_dated_before_the_last_visit(host: MoteHost, is_sound: bool) -> None:
    """It is wiped at hour 40, and its clock may start again from zero and catch up."""
    rosters = SurveyState.at_deployment(MOTES)
    host.jump(39 * HOUR_S)
    host.visit(rosters=rosters)
    host = MoteHost(MemoryFlash(), 40 * HOUR_S * is_sound)
    host.wait_until(42 * HOUR_S)
    assert host.visit(rosters=rosters).horizon_s == pytest.approx(42 * HOUR_S, abs=5)


@pytest.mark.long
@pytest.mark.parametrize(
    ("set_back_at", "flights"), [(7.2, []), (7, [{"at": 3}])], ids=["awake", "to before a visit"]
)
def test_a_wiped_basin_whose_clocks_make_up_a_set_back_is_not_complete(
    tmp_path: Path, set_back_at: float, flights: list[Table]
) -> None:
    faults = [{"at": 7, "kind": "wipe", "until": 7.01}, {"at": set_back_at, "kind": "skew", "hours": -6}]
    faults += [{"at": 7.3 + step / 250, "kind": "skew", "hours": 0.03} for step in range(200)]
    play_mesh(tmp_path, **BASIN, hours=9.1, fault=faults, flight=[*flights, {"at": 9}])
    assert not breaches(tmp_path)


@pytest.mark.slow
@pytest.mark.parametrize(("boots", "fails_at_first"), [(1, False), (2, False), (1, True)])
@pytest.mark.parametrize("first_foreign", [1, 2, 3])
def test_blocks_of_another_history_erase_no_reading(
    host: MoteHost, first_foreign: int, boots: int, fails_at_first: bool
) -> None:
    """A backup from before a rollback is copied over the later blocks of the flash, but for the readings'."""
    young = host.flash.snapshot()
    for _ in range(6):
        host.wait(5 * HOUR_S)
        write_blocks(host, 1)
        host.mote.state.save_state()
    backup = host.flash.snapshot()
    host.flash.restore(young)
    host = host.reboot()
    host.offer_a_segment()
    due_s = host.clock_s + WINDOW_S
    own = host.flash.snapshot()
    kept = {*range(first_foreign), *blocks_of(host.mote.state.store.readings.stream)}
    host.flash.restore(tuple((own if block in kept else backup)[block] for block in range(BLOCKS)))
    if fails_at_first:
        host.flash.fail("write", 1, Random(1))
        host = host.reboot()
        host.flash.fail("write", 0, Random(1))
        host.wait(HOUR_S / 4)
    for _ in range(boots):
        host = host.reboot()
    host.wait_until(due_s)
    assert not host.erased_for_room()
    host.wait(MARGIN_S + HOUR_S)
    assert not host.erased_for_room()
    host.fetch()
    assert host.erased_for_room()
