"""A mote and a copy of it both answer each opening, and the same one is always the quicker."""

import shutil

import pytest

from tests.support import desk
from tests.support.boards import FIRST, SECOND, started
from tests.support.statements import Field


@pytest.mark.slow
@pytest.mark.parametrize("quicker", ["original", "copy"])
@pytest.mark.parametrize("flights", [1, 2])
def test_the_readings_of_both_come_home(tmp_path, monkeypatch, quicker, flights):
    def running():
        return sorted(hosts, key=lambda name: name != quicker)

    def ask_both(link, mote, frame, ask=desk._Link.ask):
        for host in hosts.values():
            host.clock_s = field.now_s
        return (
            ask(link, mote, frame) if mote else [one for name in running() for one in hosts[name].ask(frame)]
        )

    def call_both(link, excused, call=desk._Link.call):
        return call(link, excused) | {0 for name in running() if bindings[name].wants_visit}

    field, hosts, bindings = Field(tmp_path, monkeypatch), {}, {}
    shutil.copytree(tmp_path / "motes/0", tmp_path / "copy/0")
    for name, out, eui64 in ("original", "motes", FIRST), ("copy", "copy", SECOND):
        field.start(0, out=out)
        hosts[name], bindings[name] = field.hosts[0], started(tmp_path / out / "0", eui64, field.hosts[0])
        if name == "original":
            field.fly("--trust-clock")
    monkeypatch.setattr(desk._Link, "ask", ask_both)
    monkeypatch.setattr(desk._Link, "call", call_both)
    field.apart, field.frozen = {0}, {5}  # so the drone goes on calling
    readings = {host.offer() for host in hosts.values()}
    for _ in range(flights):
        field.wait(600)
        field.fly("--trust-clock")
    assert len(readings) == 2 and field.export()[0] == readings
