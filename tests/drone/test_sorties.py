"""Flights of three sorties through a season of faults, while the mesh runs on between them."""

from functools import partial
from pathlib import Path

import msgspec
import pytest

from frostline.drone.archive import open_for_flight
from frostline.drone.encounters import Encounters
from frostline.drone.flight import Flight, FlightSetup, PausedFlight
from frostline.drone.state import SurveyState
from tests.support.drone import overflight

_SORTIES = 3
_ON_THE_GROUND_S = 400


class InSorties(overflight.Overflight):
    """Each sortie passes a third of the motes, after a few that the last one passed."""

    def fly(self, folder: Path, roll_call: bool = False) -> Flight:
        survey, whole, paused = self._simulator.survey, self._route, None
        for number in range(_SORTIES):
            first, stop = (len(whole) * one // _SORTIES for one in (number, number + 1))
            self._route, self._start_s = whole[max(first - 5, 0) : stop], self.now_s()
            with open_for_flight(folder / "archive.sqlite") as archive:
                rosters = archive.rosters() or SurveyState.at_deployment(survey.deployed)
                flight = Flight(FlightSetup(survey, (), rosters, lambda _: None), self, archive, paused)
                encounters = Encounters(self.call, self.now_s, 1e9, lambda: not self._in_reach())
                is_last = stop == len(whole)
                list(flight.fly_past(encounters, partial(bool, is_last)))
                if is_last:
                    self._route, self._start_s = self._route[::-1], self.now_s()
                    list(flight.call_roll(encounters.meet) if roll_call else ())
                    flight.land()
                else:
                    paused = msgspec.msgpack.decode(msgspec.msgpack.encode(flight.pause()), type=PausedFlight)
                    self.pause(_ON_THE_GROUND_S)
        return flight


@pytest.mark.long
def test_promise_4_holds_through_a_season_of_faults(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(overflight, "Overflight", InSorties)
    met = overflight.fly_through_torture(1, tmp_path)
    assert met["with_a_quorum"] and met["with_a_seal_beneath"] and met["roll_calls_that_stood"]
