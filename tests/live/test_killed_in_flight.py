"""A mote's process that is killed under the drone is a crash, and no breach."""

import os
import signal

import pytest

from frostline.testbed.live.transport import LiveTransport
from tests.support.commands import told_in_json
from tests.support.live.flying import assert_promises_kept
from tests.support.live.sleeping_radios import bench
from tests.support.live_mesh import live_mesh, processes_of
from tests.support.process_rig import state_of, wait_until
from tests.support.stub_motes import rows


@pytest.mark.slow
def test_a_mote_that_is_killed_during_a_flight_owes_it_no_answer(tmp_path, monkeypatch):
    with live_mesh(tmp_path, **bench("cc2420")) as mesh:
        assert mesh.wait(mesh.submit(0, b"first").id).state == "sealed"
        victim, serve = processes_of(mesh)[-1], LiveTransport.serve

        def serve_after_a_kill(transport, mote, frame):
            if state_of(victim):
                os.kill(victim, signal.SIGKILL)
                wait_until(lambda: not state_of(victim))
            return serve(transport, mote, frame)

        monkeypatch.setattr(LiveTransport, "serve", serve_after_a_kill)
        told_in_json("fly", mesh.run)
        mesh.down()
    assert [row["kind"] for row in rows(tmp_path, "faults.csv")] == ["crash"]
    assert_promises_kept(mesh)
