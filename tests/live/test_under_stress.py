"""A paused mote, a crowd of sensors and a full disk."""

import errno
import os
import resource
import select
import signal
import socket
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

from frostline.mote.mote import Mote
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.scenario.resolve import load_scenario
from frostline.testbed.live import control, daemon, folder
from frostline.testbed.process import pool_backend
from frostline.testbed.process.backend import ProcessBackend
from frostline.testbed.process.fork_server import ForkServer
from frostline.testbed.process.mote_pool import MotePool
from frostline.testbed.process.run import run_on_processes
from tests.support.bench import wait_until
from tests.support.live_mesh import live_mesh

pytestmark = pytest.mark.slow

SUBMIT = control.pack(control.Submit(0, bytes(64)))


def test_a_run_continues_a_mote_that_is_paused_from_outside(tmp_path, monkeypatch):
    """Its clock is never let advance twice without that."""

    def advance(backend, *times_s, real=ProcessBackend.advance):
        assert steps != ["paused"]
        if not steps:
            backend._pool._fork_server.ask(ForkServer.send, [3], signal.SIGSTOP)
            steps.append("paused")
        return real(backend, *times_s)

    steps, rouse = [], MotePool.rouse
    monkeypatch.setattr(ProcessBackend, "advance", advance)
    monkeypatch.setattr(MotePool, "rouse", lambda *its: steps.append("roused") or rouse(*its))
    monkeypatch.setattr(pool_backend, "_ROUSE_WALL_S", 0, raising=False)
    (path := tmp_path / "scenario.toml").write_text(
        'name = "t"\nseed = 1\nhours = 1\nreadings_per_hour = 8\nquorum = 3\nholders = 3\n'
        "[basin]\nmotes = 8\n[radio]\nneighbours = 6\nloss = 0.0\n"
    )
    run_on_processes(
        load_scenario(path, DEFAULT_PROTOCOL), tmp_path / "run", DEFAULT_PROTOCOL, Mote, hours=0.1
    )
    assert steps[:2] == ["paused", "roused"]


def test_a_live_mesh_keeps_no_reading_of_a_sensor_that_has_gone(tmp_path):
    with ExitStack() as stack:
        server = control.ControlServer(tmp_path)
        stack.callback(server.close)
        for _ in range(100):
            link, client = socket.socketpair()
            with client:
                client.sendall(SUBMIT)
            server._admit(stack.enter_context(link))
        assert not server.submissions


def test_sensors_beyond_its_descriptors_wait_their_turn(tmp_path, monkeypatch):
    limit = len(list(Path("/proc/self/fd").iterdir())) + 44
    monkeypatch.setattr(resource, "getrlimit", lambda _: (limit, limit))
    with ExitStack() as stack:
        server = control.ControlServer(tmp_path)
        stack.callback(server.close)
        for _ in range(60):
            stack.enter_context(control.connect(tmp_path)).sendall(SUBMIT)
        for served in range(60):
            wait_until(lambda: server.submissions, "a sensor's turn")
            assert served > 40 or select.select([server._listener], [], [], 0)[0]
            server.submissions.popleft().reply(None)


def test_a_mesh_that_a_full_disk_stops_says_so(tmp_path, monkeypatch):
    def refuse(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    with live_mesh(tmp_path, hour_seconds=60) as mesh:
        mesh.down()
        with monkeypatch.context() as patch, pytest.raises(SystemExit):
            patch.setattr(folder, "replace_durably", refuse)
            patch.setattr(daemon, "start_logging", lambda: None)
            patch.setattr(sys, "argv", ["", str(mesh.run), "same"])
            daemon.main()
        assert "No space left" in mesh.status().failure
        assert not mesh.up().failure
