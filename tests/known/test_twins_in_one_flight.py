"""Two boards that no radio's address tells apart, both in the drone's reach."""

import shutil

from tests.support import desk
from tests.support.known import known_bug, promised
from tests.support.statements import Field


@known_bug("M4")
def test_one_flight_empties_both(tmp_path, monkeypatch):
    def ask_both(link, mote, frame, ask=desk._Link.ask):
        return ask(link, mote, frame) if mote else [one for host in twins for one in host.ask(frame)]

    field, twins = Field(tmp_path, monkeypatch), []
    shutil.copytree(tmp_path / "motes/0", tmp_path / "copy/0")
    for out in "motes", "copy":
        field.start(0, out=out)
        twins.append(field.hosts[0])
        field.wait(60)
    readings = {host.offer() for host in twins}
    for host in twins:
        host.mote.state.disown()
    monkeypatch.setattr(desk._Link, "ask", ask_both)
    field.fly("--trust-clock")
    home = field.export()[0]
    assert len(readings) == 2 and home
    with promised():
        assert home == readings
