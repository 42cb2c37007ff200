"""Flights over real motes that go on sealing while the drone is among them."""

from pathlib import Path

import pytest

from frostline.drone import concurrent
from frostline.drone.decode import Decoded, decode
from frostline.formats.visit import OpenRequest
from tests.support.drone.flights import kind_of_request
from tests.support.small_mesh import MOTES, small_mesh


@pytest.fixture(params=[2, 4])
def stragglers(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> int:
    """How many motes come last. They are too few to decode a batch."""
    monkeypatch.setattr(concurrent, "_MOTES_AT_ONCE", MOTES - request.param)
    return request.param


class Slow:
    """A link on which the last motes answer an hour after the rest, the first time."""

    def __init__(self, out: Path, stragglers: int, delay_hours: float) -> None:
        self.simulator = small_mesh(out, hours=4)
        self.simulator.run_until(2)
        self.now_s = self.simulator.mesh.now_s
        self.hails = 0
        self._stragglers = stragglers
        self._delay_hours = delay_hours

    def exchange(self, motes, request_for):
        def counted(mote: int) -> bytes:
            frame = request_for(mote)
            self.hails += kind_of_request(frame) is OpenRequest
            return frame

        return self.simulator.mesh.exchange(self._after_any_delay(motes), counted)

    def _after_any_delay(self, motes):
        if min(motes) >= MOTES - self._stragglers:
            self.simulator.run_until(2 + self._delay_hours)
        return motes

    def decode(self, way: str) -> Decoded:
        answers = getattr(self.simulator.drone, way)(range(MOTES), self)
        return decode(self.simulator.survey, [pulled.file for pulled in answers])


@pytest.mark.slow
@pytest.mark.parametrize(
    ("stragglers", "way", "complete"),
    [(4, "pull", False), (4, "pull_moving", True), (2, "pull_moving", True)],
    indirect=["stragglers"],
)
def test_a_batch_sealed_beneath_a_flight_looks_lost_unless_the_drone_asks_again(
    tmp_path, stragglers, way, complete
):
    """The control takes four, since two must know that the batch sealed, and an idle leaf may not."""
    assert Slow(tmp_path, stragglers, delay_hours=1).decode(way).complete == complete


@pytest.mark.slow
def test_nobody_is_asked_twice_for_nothing(tmp_path, stragglers):
    link = Slow(tmp_path, stragglers, delay_hours=0)
    assert link.decode("pull_moving").complete
    assert link.hails == MOTES
