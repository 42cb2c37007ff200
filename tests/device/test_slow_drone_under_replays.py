"""A drone's archive knows of its sorties, so its slow clock need not make it pass for their recording."""

import pytest

from frostline.formats.visit import OpenRequest
from tests.support import desk
from tests.support.drone.flights import kind_of_request
from tests.support.statements import Field


@pytest.mark.slow
def test_recordings_of_twenty_sorties_do_not_keep_it_out(tmp_path, monkeypatch):
    def ask(link, mote, frame, real=desk._Link.ask):
        if not mote and kind_of_request(frame) is OpenRequest:
            recorded.append(frame)
        for one in replayed * (not mote):
            real(link, 0, one)
        return real(link, mote, frame)

    field, recorded, replayed = Field(tmp_path, monkeypatch), [], []
    monkeypatch.setattr(desk._Link, "ask", ask)
    field.until(2)
    for sortie in range(20):
        monkeypatch.setattr("frostline.drone.visit_client._SORTIE", sortie.to_bytes(4))
        field.fly("--trust-clock")
        field.wait(60)
    reading = field.offer(0)
    replayed += recorded
    monkeypatch.setattr("frostline.drone.visit_client._SORTIE", b"slow")
    field.fly(lead_hours=-1)
    assert field.export()[0] == {reading}
