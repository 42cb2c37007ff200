"""A sensor waits its turn at a daemon whose queue of callers is full."""

import socket
from types import SimpleNamespace

import pytest

from frostline.device import sensor
from frostline.device.sensor import Busy, NoReply, Sensor


@pytest.fixture
def listener(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with socket.socket(socket.AF_UNIX) as listener, socket.socket(socket.AF_UNIX) as earlier:
        listener.bind("socket")
        listener.listen(0)
        earlier.connect("socket")
        yield listener


def test_a_daemon_with_a_full_backlog_is_not_called_absent(listener):
    with pytest.raises(Busy):
        Sensor("socket", reply_within_s=0.01).submit(b"")


def test_the_request_is_sent_once_there_is_a_place(listener, monkeypatch):
    clock = SimpleNamespace(sleep=lambda _: listener.accept()[0].close(), monotonic=lambda: 0)
    monkeypatch.setattr(sensor, "time", clock)
    with pytest.raises(NoReply):
        Sensor("socket", reply_within_s=0.01).submit(b"")
    with listener.accept()[0] as caller:
        assert b"submit" in caller.recv(100)
