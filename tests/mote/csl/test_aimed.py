"""Twins of the fault tests that strike at a fixed time. Each watches a whole mesh for its moment instead.

journal/replaced-tests/README.md names each one's original, and the guard without which it fails.
"""

from pathlib import Path
from typing import Any

import pytest

from frostline.audit.check import check_run
from frostline.audit.record import read_record
from frostline.formats.cc2420 import ON_S_PER_HOUR
from frostline.formats.survey import HOUR_S
from frostline.mote.events import RoundDecided, RoundStarted, StartReason
from frostline.mote.link.timed_orders import ANYONE
from frostline.mote.pages.stakes import number_of
from frostline.sim.faults import Crash, Destroy, Freeze, Skew, Wipe
from tests.support.mote.aimed import Watch
from tests.support.ram_tables import assert_small_tables_are_small, assert_within_caps
from tests.support.small_mesh import MOTES, breaches
from tests.support.stages import (
    FLOODING,
    GATHERING,
    SERVING,
    STAGES,
    branch_of,
    children_of,
    is_owner,
    stage_of,
)

pytestmark = [pytest.mark.long, pytest.mark.parametrize("model", ["cc2420", "board"])]

OPENED_HOURS = 0.5  # by when the opening round is over, and the next has not begun


# The drone


@pytest.mark.parametrize("over", [1, MOTES / 10], ids=["early", "in full swing"])
def test_every_mote_answers_the_drone_at_each_stage_of_a_round(
    tmp_path: Path, model: str, over: float
) -> None:
    watch = Watch(tmp_path, model)
    watch.wait(OPENED_HOURS * HOUR_S)
    for state in STAGES:
        least = 1 if state == FLOODING else over  # few flood at any one time
        watch.until(lambda state=state, least=least: len(watch.in_state(state)) > least, step_s=0.1)
        watch.fly(roll_call=False)
    watch.finish(0.1)
    assert [len(flight.current) for flight in read_record(tmp_path).flights] == [MOTES] * len(STAGES)


def test_no_mote_is_ever_deaf_to_the_drone_from_its_boot_until_after_its_second_round(
    tmp_path: Path, model: str
) -> None:
    """A lost sample leaves a mote deaf for 7 s, so no look can miss it."""
    watch = Watch(tmp_path, model, motes=150, k=60)
    watch.wait(8)
    while (
        not any(entry.sealed_at_s and entry.sealed_at_s > HOUR_S / 2 for entry in watch.simulator.ledger)
        or watch.rounds()
    ):
        assert all(map(watch.mesh.air.heard_drone, watch.cores)) and watch.simulator.hour < 2
        watch.wait(4)


# A round


def test_tables_stay_within_their_caps_through_a_whole_round_in_a_crowd(tmp_path: Path, model: str) -> None:
    watch, states = Watch(tmp_path, model, neighbours=60, motes=90), set()
    watch.wait(OPENED_HOURS * HOUR_S)
    watch.until(watch.rounds)
    while rounds := watch.rounds():
        states.update(rounds.values())
        for mote in rounds:
            assert_within_caps(watch.cores[mote])
        assert_small_tables_are_small(
            watch.cores[max(rounds, key=lambda mote: len(children_of(watch.cores[mote])))]
        )
        watch.wait(1)
    assert states >= {*STAGES}


@pytest.mark.parametrize("state", [GATHERING, SERVING])
def test_a_round_outlives_a_relay(tmp_path: Path, model: str, state: str) -> None:
    """Its branch is far more than the round can afford to lose."""

    def is_ripe(core: Any) -> bool:
        return stage_of(core) == state and not is_owner(core) and branch_of(core).motes() > 30

    watch = Watch(tmp_path, model, neighbours=12, motes=200, k=54, hours=4)
    watch.wait(OPENED_HOURS * HOUR_S)
    [relay, *_] = watch.until(lambda: list(filter(is_ripe, watch.cores.values())), step_s=0.25)
    struck = number_of(branch_of(relay).wave.name)
    watch.strike(Destroy, [relay.config.mote])
    watch.wait(0.4 * HOUR_S)
    watch.fly()
    watch.finish(0.01)
    decided = next(event for _, _, event in watch.events(RoundDecided) if event.round == struck)
    assert decided.sealed == decided.batches > 0
    assert not breaches(tmp_path)


def test_a_round_outlives_a_crash_of_half_its_motes(tmp_path: Path, model: str) -> None:
    watch = Watch(tmp_path, model, motes=150, k=60, hours=4)
    watch.wait(OPENED_HOURS * HOUR_S)
    watch.until(watch.rounds, step_s=0.25)
    [owner] = [mote for mote in watch.rounds() if is_owner(watch.cores[mote])]
    struck, due = [mote for mote in range(0, 150, 2) if mote != owner], watch.simulator.hour
    watch.until(lambda: len(watch.rounds()) > 50 and len(watch.rounds().keys() & struck) > 25, step_s=0.25)
    watch.strike(Crash, struck, for_s=36)
    watch.finish(1.5)
    assert all(row.sealed_at < due + 0.5 for row in read_record(tmp_path).ledger if row.at < due)
    assert {event.reason for _, _, event in watch.events(RoundStarted, due)} == {StartReason.ITS_TURN}
    assert not breaches(tmp_path)


# Keys


@pytest.mark.parametrize("is_in_a_round", [False, True], ids=["between rounds", "in a round"])
def test_a_key_that_one_mote_was_told_to_use_reaches_all_but_the_stolen_one(
    tmp_path: Path, model: str, is_in_a_round: bool
) -> None:
    stolen, watch = 9, Watch(tmp_path, model, hours=5)
    watch.wait(OPENED_HOURS * HOUR_S)
    watch.until(lambda: not any(branch_of(core).terms for core in watch.cores.values()), step_s=0.25)
    watch.until(lambda: sum(bool(branch_of(core).page) for core in watch.cores.values()) > MOTES / 2, 0.25)
    assert watch.in_state(SERVING)
    if not is_in_a_round:
        watch.until_between_rounds()
    watch.fly(retire=(stolen,), new_key=True, briefs=(0,))
    flown = watch.simulator.hour
    watch.wait(2.5 * HOUR_S)
    watch.fly()
    watch.finish(0.01)
    survey = watch.simulator.survey
    assert watch.keys() == {survey.mesh_key_of(1): MOTES - 1, survey.mesh_key: 1}
    later = [row for row in read_record(tmp_path).ledger if flown + 0.1 < row.at < flown + 1]
    assert later and all((row.mote == stolen) == (row.sealed_at > 99) for row in later)
    assert not breaches(tmp_path)


def test_a_mote_that_nobody_knows_learns_that_the_next_key_is_in_use(tmp_path: Path, model: str) -> None:
    watch = Watch(tmp_path, model, hours=4, add=[{"at": 1, "motes": [5, 30]}])
    watch.wait(OPENED_HOURS * HOUR_S)
    watch.fly(new_key=True)
    added = watch.until(lambda: [mote for mote in watch.cores if mote >= MOTES])
    watch.wait(HOUR_S)  # in which their first searches come to nothing
    watch.until(lambda: not watch.rounds() and not any(map(watch.sending, added)))
    assert not any(mote in watch.cores[old].radio.neighbours.table for mote in added for old in range(MOTES))
    watch.fly(new_key=True, briefs=(0,))
    assert all(watch.cores[mote].keys.next_key for mote in added)
    watch.finish(0.5)
    assert watch.keys().keys() == {watch.simulator.survey.mesh_key_of(2)}


def test_a_search_that_is_under_way_does_not_put_the_next_key_to_use(tmp_path: Path, model: str) -> None:
    watch = Watch(tmp_path, model)
    watch.wait(OPENED_HOURS * HOUR_S)
    wiped = range(0, 24, 3)
    watch.strike(Wipe, wiped, for_s=10)
    watch.wait(11)
    watch.until(lambda: any(map(watch.sending, wiped)), step_s=0.01)
    watch.strike(Freeze, range(24, MOTES), for_s=5)  # so the roll call falls short
    watch.fly(new_key=True)
    ahead = [mote for mote in wiped if watch.cores[mote].keys.next_key]
    watch.until(
        lambda: any(sent.to == ANYONE for sent in filter(None, map(watch.sending, ahead))), step_s=0.01
    )
    watch.finish(0.5)
    assert watch.keys().keys() == {watch.simulator.survey.mesh_key}
    assert any(
        core.radio.neighbours.table.keys() & ahead for core in watch.cores.values() if core.keys.next_key
    )


# The radio's time


def test_a_mote_that_crashes_late_in_every_sweep_keeps_to_its_time_on_the_air(
    tmp_path: Path, model: str
) -> None:
    watch, cut_short = Watch(tmp_path, model, hours=3), 0
    watch.wait(OPENED_HOURS * HOUR_S)
    is_sweeping = True
    while watch.simulator.hour < 2:
        if is_sweeping:
            watch.strike(Crash, [5], for_s=1)
            watch.strike(Skew, [5], hours=-5.4321)  # which makes its hint useless
        watch.wait(0.4)
        sent = watch.sending(5)
        if is_sweeping := bool(sent and sent.wake_ups > 5_000):
            watch.wait(7)
            cut_short += 1
    watch.finish(0.1)
    found = check_run(tmp_path)["6"]
    assert cut_short > 2 and not found.breaches and found.figures["most_on_s"] <= ON_S_PER_HOUR
