"""A live mesh on the radios that sleep, which runs in lock step."""

import json
import os
import signal
from pathlib import Path

import pytest

from frostline.errors import UserError
from frostline.record.events import FaultBegan
from frostline.record.log import EVENTS, EventLog
from frostline.testbed.live import NotAccepted
from tests.support.commands import told_in_json
from tests.support.live.flying import assert_promises_kept
from tests.support.live.sleeping_radios import bench
from tests.support.live_mesh import kill, live_mesh, processes_of
from tests.support.process_rig import state_of, wait_until
from tests.support.stub_motes import rows

pytestmark = pytest.mark.slow


@pytest.mark.long
@pytest.mark.parametrize("model", ["cc2420", "board"])
def test_every_command_works_and_the_radios_sleep(tmp_path: Path, model: str) -> None:
    with live_mesh(tmp_path, **bench(model)) as mesh:
        first = mesh.wait(mesh.submit(0, b"first").id)
        assert first.state == "sealed"

        mesh.snapshot()
        frozen = mesh.inject("freeze", motes=[1], for_hours=0.5)
        mesh.inject("rollback", motes=[2], for_hours=0.1)
        mesh.inject("destroy", motes=[0])
        with pytest.raises(NotAccepted):
            mesh.submit(0, b"too late")
        mesh.wait_until(frozen.until)
        assert mesh.wait(mesh.submit(1, b"thawed").id).state == "sealed"

        before = processes_of(mesh)
        os.kill(before[-1], signal.SIGKILL)
        wait_until(lambda: set(processes_of(mesh)) - set(before))
        assert mesh.wait(mesh.submit(7, b"booted").id).state == "sealed"

        facts = told_in_json("fly", mesh.run, "--roll-call")
        assert facts["complete"] and facts["roster"]["motes"] == 7
        assert told_in_json("status", mesh.run)["readings"]["sealed"] == 3
        mesh.wait_until(3)
        mesh.down()
    assert_promises_kept(mesh)
    assert json.loads((mesh.run / "run.json").read_text())["radio"] == model
    on_s = [float(row["tx_s"]) + float(row["rx_s"]) for row in rows(tmp_path, "radio.csv")]
    assert 0 < max(on_s) <= 72


@pytest.mark.long
def test_time_meters_and_wrong_clocks_carry_on_after_a_kill(tmp_path: Path) -> None:
    with live_mesh(tmp_path, **bench("board")) as mesh:
        mesh.inject("skew", motes=[1], hours=1_000)
        mesh.wait_until(1.5)
        kill(mesh)
        killed = mesh.status().hour
        assert mesh.up().hour >= killed
        assert int(mesh.submit(1, b"").id.split("-")[1], 16) * 20 / 3_600 > 1_000
        reading = mesh.wait(mesh.submit(0, b"resumed").id)
        assert reading.state == "sealed" and reading.at >= killed
        told_in_json("fly", mesh.run)
        mesh.wait_until(killed + 2)
        end = mesh.down().hour
    assert_promises_kept(mesh)
    metered = [row for row in rows(tmp_path, "radio.csv") if row["mote"] == "0"]
    assert [int(row["hour"]) for row in metered] == list(range(int(end)))
    assert all(int(row["wakes"]) >= 3_600 / 8 - 10 for row in metered)
    assert min(float(row["at"]) for row in rows(tmp_path, "faults.csv") if row["kind"] == "crash") >= 1.5


def test_a_mesh_in_real_time_takes_readings(tmp_path: Path) -> None:
    """Its segments are then shorter than a second."""
    with live_mesh(tmp_path, hour_seconds=3_600, **bench("cc2420")) as mesh:
        assert mesh.submit(0, b"slowly").state == "pending"


def test_a_mote_that_is_stopped_refuses_and_says_why(tmp_path: Path) -> None:
    with live_mesh(tmp_path, **bench("cc2420")) as mesh:
        mesh.inject("destroy", motes=[0])
        mesh.inject("freeze", motes=[1], for_hours=1_000)
        for mote, why in enumerate(["it is destroyed", "it is down or frozen"]):
            with pytest.raises(NotAccepted, match=why) as raised:
                mesh.submit(mote, b"")
            assert raised.value.refused


@pytest.mark.long
def test_a_mote_that_is_killed_as_its_freeze_ends_only_boots_again(tmp_path: Path) -> None:
    """The freeze is just shorter than a segment, at whose end the death would be acted on."""
    with live_mesh(tmp_path, hour_seconds=60, **bench("cc2420")) as mesh:
        for _ in range(3):
            processes = processes_of(mesh)
            freeze = mesh.inject("freeze", motes=[0], for_hours=0.008)
            for process in processes:
                if state_of(process) == "T":
                    os.kill(process, signal.SIGKILL)
            mesh.wait_until(freeze.until + 0.02)
        assert mesh.submit(0, b"booted").state == "pending"


def test_skews_that_no_radio_could_follow_are_refused(tmp_path: Path) -> None:
    with live_mesh(tmp_path, **bench("cc2420")) as mesh:
        mesh.inject("skew", motes=[1], hours=-1e6)
        mesh.inject("skew", motes=[2], hours=1e6)
        for mote, hours in (0, 1e7), (1, -1), (2, 1):
            with pytest.raises(UserError, match="over 1,000,000 hours out"):
                mesh.inject("skew", motes=[mote], hours=hours)
        assert mesh.wait(mesh.submit(0, b"on").id).state == "sealed"
        mesh.down()
        assert mesh.up().running


@pytest.mark.long
def test_a_mesh_that_an_earlier_release_let_a_vast_skew_stop_resumes(tmp_path: Path) -> None:
    with live_mesh(tmp_path, **bench("cc2420")) as mesh:
        sealed = mesh.wait(mesh.submit(0, b"frost").id)
        at_s = mesh.down().hour * 3_600
        EventLog(mesh.run / EVENTS).append(FaultBegan(at_s, 0, "skew", (1,), None, {"hours": 1e9}))
        mesh.wait_until(mesh.up().hour + 0.1)
        told_in_json("fly", mesh.run)
        told_in_json("export", mesh.run, "--out", tmp_path / "exports")
    assert sealed.id in (tmp_path / "exports/readings.csv").read_text()
