"""On `rendezvous`, motes sample for a round that is tried again."""

from pathlib import Path
from typing import Any

import pytest

from frostline.mote.events import RoundStarted, StartReason
from frostline.record.mote_events import read_mote_events
from frostline.rivals.rendezvous.schedule import AWAITING
from frostline.testbed.sim.simulator import Simulator
from tests.support.small_mesh import breaches, small_mesh

MOTES = 150
EVERY_HOURS = 4 / 60  # at that size
SECOND = 1 / 3_600


def mesh_with(out: Path, hours: float, *faults: dict[str, Any]) -> Simulator:
    radio = {"neighbours": 8, "loss": 0.1, "model": "cc2420", "link_layer": "rendezvous"}
    return small_mesh(out, hours=hours, motes=MOTES, k=60, radio=radio, fault=list(faults))


def crash_of_half(out: Path, due: float, root: int) -> dict[str, Any]:
    """Once the round that is due then has most of those motes, so that they lose it. Its root is spared."""
    struck = [mote for mote in range(0, MOTES, 2) if mote != root]
    calm = mesh_with(out, due + 2)
    cores: Any = calm.mesh.cores
    for seconds in range(60 * 4):
        calm.run_until(at := due + seconds * SECOND)
        if 2 * sum(cores[mote].rounds.election.running is not None for mote in struck) > len(struck):
            return {"at": at, "until": at + 36 * SECOND, "kind": "crash", "motes": struck}
    raise AssertionError("the round did not grow")


def events_of(out: Path, kind: type, after: float) -> list[tuple[float, int, Any]]:
    return [entry for entry in read_mote_events(out) if isinstance(entry[2], kind) and entry[0] > after]


@pytest.fixture(scope="module")
def appointment(tmp_path_factory: pytest.TempPathFactory) -> tuple[float, int]:
    """The hour and the root of the last round of an undisturbed run."""
    out = tmp_path_factory.mktemp("calm")
    mesh_with(out, 2).run()
    hour, root, _ = events_of(out, RoundStarted, 0)[-1]
    return hour, root


def retry_after(crash: dict[str, Any], out: Path, due: float) -> float:
    """The hour of the next round, which must be a retry time, in a run that keeps every promise."""
    mesh_with(out, due + 2, crash).run()
    assert not breaches(out)
    retry, _, event = events_of(out, RoundStarted, crash["at"])[0]
    assert event.reason == StartReason.ITS_TURN
    intervals = (retry - due) / EVERY_HOURS
    assert intervals == pytest.approx(round(intervals), abs=0.01)
    return retry


def test_a_round_that_loses_half_of_the_motes_early_is_tried_again_on_time(
    tmp_path: Path, appointment: tuple[float, int]
) -> None:
    due, root = appointment
    early = {"at": due + 20 * SECOND, "until": due + 56 * SECOND}
    retry_after(crash_of_half(tmp_path / "calm", due, root) | early, tmp_path / "first", due)


def test_motes_that_were_cut_off_or_rebooted_listen_when_the_root_tries_again(
    tmp_path: Path, appointment: tuple[float, int]
) -> None:
    due, root = appointment
    crash = crash_of_half(tmp_path / "calm", due, root)
    retry = retry_after(crash, tmp_path / "first", due)

    again = mesh_with(tmp_path / "again", due + 2, crash)
    again.run_until(retry)
    cores: Any = again.mesh.cores
    waiting = [core for core in cores.values() if not core.rounds.election.running]
    assert len(waiting) > len(crash["motes"])
    assert all(core.radio.layer.level == AWAITING for core in waiting)
    rebooted = [cores[mote] for mote in crash["motes"]]
    assert all(core.rounds.election._quiet_until_s > core.clock.monotonic_s for core in rebooted)
