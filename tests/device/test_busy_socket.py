"""A sensor waits its turn at a daemon whose queue of callers is full."""

import select
import socket
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace

import pytest

from frostline.device import sensor, sensor_server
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


@pytest.mark.parametrize("idle", [0, 50])
def test_a_burst_of_callers_is_served_and_idle_ones_hold_it_up_for_a_second(tmp_path, monkeypatch, idle):
    def serve():
        while ready := select.select(readers, (), (), 0)[0]:
            readers[ready[0]]()

    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(sensor_server, "uptime_s", lambda: now_s)
    now_s, readers, chores = 0, {}, set()
    host = SimpleNamespace(
        watch=readers.__setitem__, unwatch=readers.pop, later=lambda _, one: chores.add(one)
    )
    with ExitStack() as stack:
        listener = stack.enter_context(sensor_server.listen_at(Path("socket")))
        sensor_server.SensorServer(host, listener, lambda request: request, 0)
        stack.callback(serve)
        callers = [stack.enter_context(socket.socket(socket.AF_UNIX)) for _ in range(100)]
        for caller in callers:
            caller.connect("socket")
        serve()
        for caller in callers[idle:]:
            caller.sendall(b"{}\n")
        now_s += 1.1 * bool(idle)
        for chore in list(chores):
            chore()
        serve()
        assert {caller.recv(99, socket.MSG_DONTWAIT) for caller in callers[idle:]} == {b"{}\n"}


@pytest.mark.parametrize("speed", [1, 60])
@pytest.mark.parametrize(("blind_s", "back_s"), [(10, 0), (40, 0), (48, 8), (50, 10)])
def test_an_undated_request_is_stamped_at_most_40_s_late(listener, monkeypatch, speed, blind_s, back_s):
    monkeypatch.setattr(sensor_server, "uptime_s", lambda: blind_s / speed)
    host = SimpleNamespace(watch=lambda *_: None, later=lambda *_: None)
    server = sensor_server.SensorServer(host, listener, dict, 0, speed)
    assert server.waited_real_s(None) * speed == pytest.approx(back_s)
