"""The drone is paused while a visit opens, so it can tell the time of that instant only loosely."""

from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path

import pytest

from frostline.drone.archive import open_for_flight
from frostline.drone.flight import Flight, FlightSetup
from frostline.drone.state import SurveyState
from frostline.formats.survey import HOUR_S
from frostline.formats.visit import OpenRequest
from tests.support.drone.flights import kind_of_request
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import SURVEY

WINDOW_HOURS = 8
SHORT_WINDOW = replace(SURVEY, window_hours=WINDOW_HOURS)


class Pausing:
    """A link to one mote, whose clock leads by `lead_s`. The drone pauses as each opening is answered."""

    def __init__(self, lead_s: float, pauses_s: Iterable[float]) -> None:
        self.host = MoteHost(clock_s=5 * HOUR_S + lead_s, config=SHORT_WINDOW.config_of(0))
        self._lead_s = lead_s
        self.pauses_s = iter(pauses_s)

    def now_s(self) -> float:
        return self.host.clock_s - self._lead_s

    def ask(self, _mote: int, frame: bytes) -> list[bytes]:
        reply = self.host.ask(frame)
        if kind_of_request(frame) is OpenRequest:
            self.host.wait(next(self.pauses_s, 0))
        return reply

    def fly(self, folder: Path) -> None:
        setup = FlightSetup(SHORT_WINDOW, (), SurveyState.at_deployment(SURVEY.deployed), lambda _: None)
        with open_for_flight(folder / "archive.sqlite") as archive:
            (visit, *_) = Flight(setup, self, archive).fly([0])
        assert visit.state == "current"

    @property
    def error_s(self) -> float:
        return self.host.mote.clock.wall_s - self.now_s()


@pytest.mark.parametrize("lead_s", [-30, -3 * HOUR_S, 600, 3 * HOUR_S])
def test_the_clock_is_set_right_after_a_pause(tmp_path: Path, lead_s: float) -> None:
    link = Pausing(lead_s, [HOUR_S])
    link.fly(tmp_path)
    assert abs(link.error_s) <= 1


@pytest.mark.parametrize("lead_s", [-30, -600, 0, 600, 3 * HOUR_S])
def test_no_number_of_pauses_makes_a_clock_worse(tmp_path: Path, lead_s: float) -> None:
    link = Pausing(lead_s, [HOUR_S] * 9)
    link.fly(tmp_path)
    assert abs(link.error_s) <= abs(lead_s)


@pytest.mark.parametrize("pauses", [1, 9])
def test_a_pause_erases_no_reading(tmp_path: Path, pauses: int) -> None:
    link = Pausing(0, [])
    link.fly(tmp_path)
    link.pauses_s = iter([HOUR_S] * pauses)
    link.host.wait(60)
    link.fly(tmp_path)
    link.host.offer_a_segment()
    link.host.wait((WINDOW_HOURS + 3) * HOUR_S)
    assert not link.host.erased_for_room()
    link.fly(tmp_path)
    assert link.host.erased_for_room()
