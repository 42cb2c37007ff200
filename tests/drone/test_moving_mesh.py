"""Flights over real motes that go on sealing while the drone is among them."""

from pathlib import Path

import pytest

from frostline.drone import concurrent
from frostline.drone.decode import Decoded, decode
from frostline.formats.visit import OpenRequest
from tests.drone.flights import kind_of_request
from tests.support.small_mesh import MOTES, small_mesh

STRAGGLERS = 4  # too few to decode a batch; two must know that it sealed, and an idle leaf may not


@pytest.fixture(autouse=True)
def stragglers_come_last(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(concurrent, "_MOTES_AT_ONCE", MOTES - STRAGGLERS)


class Slow:
    """A link on which the last motes answer an hour after the rest, the first time."""

    def __init__(self, out: Path, delay_hours: float) -> None:
        self.simulator = small_mesh(out, hours=4)
        self.simulator.run_until(2)
        self.now_s = self.simulator.mesh.now_s
        self.hails = 0
        self._delay_hours = delay_hours

    def exchange(self, motes, request_for):
        def counted(mote: int) -> bytes:
            frame = request_for(mote)
            self.hails += kind_of_request(frame) is OpenRequest
            return frame

        return self.simulator.mesh.exchange(self._after_any_delay(motes), counted)

    def _after_any_delay(self, motes):
        if min(motes) >= MOTES - STRAGGLERS:
            self.simulator.run_until(2 + self._delay_hours)
        return motes

    def decode(self, way: str) -> Decoded:
        answers = getattr(self.simulator.drone, way)(range(MOTES), self)
        return decode(self.simulator.survey, [pulled.file for pulled in answers])


@pytest.mark.parametrize(("way", "complete"), [("pull", False), ("pull_moving", True)])
def test_a_batch_sealed_beneath_a_flight_looks_lost_unless_the_drone_asks_again(tmp_path, way, complete):
    assert Slow(tmp_path, delay_hours=1).decode(way).complete == complete


def test_nobody_is_asked_twice_for_nothing(tmp_path):
    link = Slow(tmp_path, delay_hours=0)
    assert link.decode("pull_moving").complete
    assert link.hails == MOTES
