"""On the radio that sleeps, a round that fails is tried again at a time that all its motes can reckon."""

from pathlib import Path
from typing import Any, NamedTuple

import pytest

from frostline.formats.frames import Decision, Outcome
from frostline.mote.events import RoundDecided, RoundEnded, RoundStarted, StartReason
from frostline.mote.round.retry_times import RetryTimes
from frostline.mote.time.clock import Clock
from frostline.record.mote_events import read_mote_events
from frostline.testbed.sim.simulator import Simulator
from tests.support.in_step import SamplingPeriods
from tests.support.small_mesh import breaches, small_mesh

MOTES = 150
EVERY_HOURS = 4 / 60  # at that size
AWAITING_S = 7.5 / 16  # between the samples of a mote for which a round is due
SECOND = 1 / 3_600


def mesh_with(out: Path, hours: float, *faults: dict[str, Any], factory: Any = None) -> Simulator:
    radio = {"neighbours": 8, "loss": 0.1, "model": "cc2420"}
    return small_mesh(out, factory=factory, hours=hours, motes=MOTES, k=60, radio=radio, fault=list(faults))


class Appointment(NamedTuple):
    """The last round of an undisturbed run."""

    due: float
    root: int
    joined: dict[int, float]  # by mote: the hour by which it had


def crash_of_half(appointment: Appointment, have_joined: bool) -> dict[str, Any]:
    """Once that round has all of those motes, or 20 s after its start. Its root is spared."""
    struck = [mote for mote in range(0, MOTES, 2) if mote != appointment.root]
    at = max(appointment.joined[mote] for mote in struck) if have_joined else appointment.due + 20 * SECOND
    return {"at": at, "until": at + 36 * SECOND, "kind": "crash", "motes": struck}


def events_of(out: Path, kind: type, after: float) -> list[tuple[float, int, Any]]:
    return [entry for entry in read_mote_events(out) if isinstance(entry[2], kind) and entry[0] > after]


@pytest.fixture(scope="module")
def appointment(tmp_path_factory: pytest.TempPathFactory) -> Appointment:
    out = tmp_path_factory.mktemp("calm")
    mesh_with(out, 2).run()
    due, root, _ = events_of(out, RoundStarted, 0)[-1]
    again = mesh_with(out / "again", due + 2)
    cores: Any = again.mesh.cores
    joined: dict[int, float] = {}
    for seconds in range(1, 10 * 60):
        again.run_until(at := due + seconds * SECOND)
        joined = {mote: at for mote, core in cores.items() if core.rounds.election.running} | joined
        if len(joined) == MOTES:
            return Appointment(due, root, joined)
    raise AssertionError("the round did not reach every mote")


def test_a_wait_ends_at_the_next_retry_time_or_is_left_as_it_is() -> None:
    clock = Clock(1_000.0, 1_000.0)
    times, without = RetryTimes(clock, 600), RetryTimes(clock, 0)
    assert times.round_up(77) == 77
    for one in times, without:
        one.note_appointment(-100)
    assert [times.round_up(wait_s) for wait_s in (0, 499, 510, 600)] == [500, 500, 500, 1_100]
    assert without.round_up(77) == 77


@pytest.mark.parametrize("have_joined", [False, True])
def test_motes_that_were_cut_off_or_rebooted_listen_when_the_root_tries_again(
    tmp_path: Path, appointment: Appointment, have_joined: bool
) -> None:
    due, crash = appointment.due, crash_of_half(appointment, have_joined)
    mesh_with(tmp_path / "first", due + 2, crash).run()
    assert not breaches(tmp_path / "first")
    retry, _, event = events_of(tmp_path / "first", RoundStarted, crash["at"])[0]
    assert event.reason == StartReason.ITS_TURN
    intervals = (retry - due) / EVERY_HOURS
    assert intervals == pytest.approx(round(intervals), abs=0.01)

    periods = SamplingPeriods()
    again = mesh_with(tmp_path / "again", due + 2, crash, factory=periods.mote)
    again.run_until(retry)
    cores: Any = again.mesh.cores
    waiting = [core for core in cores.values() if not core.rounds.election.running]
    assert len(waiting) > len(crash["motes"])
    assert all(periods[core.config.mote] == pytest.approx(AWAITING_S, rel=0.01) for core in waiting)
    rebooted = [cores[mote] for mote in crash["motes"]]
    assert all(core.rounds.election._quiet_until_s > core.clock.monotonic_s for core in rebooted)


@pytest.mark.parametrize("have_joined", [False, True])
def test_a_retry_leaves_out_readings_that_came_after_the_failure(
    tmp_path: Path, appointment: Appointment, have_joined: bool
) -> None:
    due, crash = appointment.due, crash_of_half(appointment, have_joined)
    simulator = mesh_with(tmp_path, due + 2, crash)
    simulator.run()
    retry = next(event for _, _, event in events_of(tmp_path, RoundDecided, due) if event.sealed)
    ends = [event for _, _, event in events_of(tmp_path, RoundEnded, due)]
    assert any(event.held_back for event in ends if event.round == retry.round)
    assert not any(event.held_back for event in ends if event.round == ends[-1].round)


def test_a_mote_that_has_lost_a_round_since_its_island_decided_starts_none_to_merge(
    tmp_path: Path, appointment: Appointment
) -> None:
    due = appointment.due
    simulator = mesh_with(tmp_path, due + 1)
    simulator.run_until(due + 0.2)
    cores: Any = simulator.mesh.cores
    lost, decided = cores[5].rounds.election, cores[6].rounds.election
    for election in lost, decided:
        election._last = election._last._replace(outcome=Outcome.STORED_UNSEALED)
    lost._on_end(lost.round, Decision(Outcome.PARENT_LOST))
    for election in lost, decided:
        election._merge()
    assert decided.running and not lost.running


@pytest.mark.parametrize("when", ["after 20 s", "before it joins", "once it has joined"])
def test_a_round_that_is_lost_by_a_reboot_counts_as_a_loss(
    tmp_path: Path, appointment: Appointment, when: str
) -> None:
    due, root, joined = appointment
    mote = (root + 1) % MOTES
    early = {"after 20 s": due + 20 * SECOND, "before it joins": (due + joined[mote]) / 2}
    at = early.get(when, joined[mote])
    crash = {"at": at, "until": due + 0.2, "kind": "crash", "motes": [mote]}
    simulator = mesh_with(tmp_path, due + 1, crash)
    simulator.run_until(due + 0.2 + SECOND)
    cores: Any = simulator.mesh.cores
    assert cores[mote].rounds.election._gave_up_last
