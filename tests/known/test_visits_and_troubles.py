"""Open bugs of a visit, and of how a daemon or a live mesh tells its troubles."""

import socket
from contextlib import ExitStack

import pytest

from frostline.device.sensor import NoDaemon, NoReply, NotAccepted, Sensor
from frostline.testbed.live import control
from tests.support.known import known_bug, promised


@known_bug("M42")
def test_a_daemon_with_a_full_backlog_is_not_called_absent(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with socket.socket(socket.AF_UNIX) as listener, socket.socket(socket.AF_UNIX) as earlier:
        listener.bind("socket")
        listener.listen(0)
        earlier.connect("socket")
        with pytest.raises((NotAccepted, NoReply)) as failure:
            Sensor("socket", reply_within_s=0.01).submit(b"")
    with promised():
        assert failure.type is not NoDaemon


@known_bug("T41")
def test_a_live_mesh_keeps_few_sockets_of_clients_that_have_gone(tmp_path):
    """It has only 64 descriptors to spare."""
    with ExitStack() as stack:
        server = control.ControlServer(tmp_path)
        stack.callback(server.close)
        for _ in range(100):
            link, client = socket.socketpair()
            with client:
                client.sendall(control.pack(control.Submit(0, bytes(64))))
            server._admit(stack.enter_context(link))
        with promised():
            assert len(server.submissions) < 64
