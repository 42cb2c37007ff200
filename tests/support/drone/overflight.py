"""A flight as over real radios, in the simulator: time runs on, frames are lost, and motes pass out of reach.

`python -m tests.support.drone.overflight FIRST LAST` flies so through those seeds of the torture.
"""

import random
import sys
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory

from frostline.audit.torture.draw import draw
from frostline.drone.archive import Archive, open_for_flight
from frostline.drone.encounters import Encounters
from frostline.drone.flight import Flight, FlightSetup
from frostline.drone.state import SurveyState
from frostline.formats.survey import HOUR_S
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.drone_link import DroneLink
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.simulator import Simulator
from tests.support.drone.flights import real

LOSS = 0.2
_IN_REACH = 8  # motes at a time
_FRAME_S = 0.005
_QUIET_S = 0.1
_CALL_S = 0.25


class Killed(Exception):
    """The drone's power is cut."""


class Overflight:
    """A drone that passes all motes from south to north in so many seconds. `tap` sees each request."""

    def __init__(
        self, simulator: Simulator, lasts_s: float, tap: Callable[[bytes], None] = lambda _: None
    ) -> None:
        self.now_s = simulator.mesh.now_s
        self._simulator = simulator
        self._tap = tap
        self._rng = random.Random(self.now_s())
        self._link = DroneLink(real(simulator).serve, self.now_s, LOSS, self._rng)
        places = simulator.scenario.basin.positions_m
        self._route = sorted(range(len(places)), key=lambda mote: places[mote][1])
        self._step_s = lasts_s / (len(places) + _IN_REACH)
        self._start_s = self.now_s()

    def fly(
        self,
        folder: Path,
        roll_call: bool = False,
        comes_back: bool = True,
        retire: Iterable[int] = (),
        new_key: bool = False,
    ) -> Flight:
        survey = self._simulator.survey
        with open_for_flight(folder / "archive.sqlite") as archive:
            rosters = archive.rosters() or SurveyState.at_deployment(survey.deployed)
            flight = Flight(FlightSetup(survey, (), rosters, lambda _: None), self, archive)
            flight.retire(retire)
            if new_key:
                flight.rosters.keys.change_key()
            encounters = Encounters(self.call, self.now_s, 1e9, lambda: not self._in_reach())
            list(flight.fly_past(encounters))
            if roll_call and comes_back:  # and meets a quarter of them again
                self._route = self._route[::-1][: len(self._route) // 4]
                self._start_s = self.now_s()
            list(flight.call_roll(encounters.meet) if roll_call else ())
            flight.land()
            return flight

    def pause(self, seconds: float) -> None:
        """It hovers, and its program stands still."""
        self._spend(seconds)
        self._start_s += seconds

    def call(self, excused: Iterable[int]) -> list[int]:
        self._spend(_CALL_S)
        awake = filter(self._simulator.mesh.is_running, self._in_reach())
        return [mote for mote in awake if self._rng.random() < (1 - LOSS) ** 2]

    def ask(self, mote: int, frame: bytes) -> list[bytes]:
        self._tap(frame)
        frames = self._link.ask(mote, frame) if mote in self._in_reach() else []
        self._spend(_FRAME_S * (1 + len(frames)) if frames else _QUIET_S)
        return frames

    def _in_reach(self) -> list[int]:
        last = int((self.now_s() - self._start_s) / self._step_s)
        return self._route[max(last - _IN_REACH, 0) : last + 1]

    def _spend(self, seconds: float) -> None:
        self._simulator.runner.run_until(self.now_s() + seconds)


def assert_true_to_ledger(simulator: Simulator, archive: Archive) -> None:
    """Promise 4's safety: no wrong value, and no complete hour lacks what had sealed by its date."""
    found = {reading.reading: reading.payload for reading in archive.readings()}
    as_of_s = {hour: one.complete_as_of_s for hour, one in enumerate(archive.judged()) if not one.is_gap}
    offered = set()
    for entry in simulator.ledger:
        offered.add(entry.offer.payload)
        is_owed = entry.sealed_at_s is not None and entry.sealed_at_s <= as_of_s.get(
            entry.offer.at_s // HOUR_S, -1
        )
        if entry.reading in found or is_owed:
            assert found.get(entry.reading) == entry.offer.payload, entry
    assert offered >= set(found.values())


def judge(simulator: Simulator, flight: Flight, folder: Path) -> Counter[str]:
    """Hold a flight that has landed to both halves of promise 4, and count what it met."""
    current = [mote for mote, visit in flight.visits.items() if visit.state == "current"]
    has_quorum = simulator.survey.is_quorum(current)
    with open_for_flight(folder / "archive.sqlite") as archive:
        assert_true_to_ledger(simulator, archive)
        verdicts = {hour.verdict for hour in archive.hours()[flight.hours.start :]}
    assert verdicts == {"complete"} or not has_quorum, verdicts
    return Counter(
        flights=1,
        with_a_quorum=has_quorum,
        with_a_seal_beneath=simulator.ledger.last_seal_s > flight.at_s,
        with_a_sealed_batch_left_short=flight.decoder._haul.lacks_a_sealed_batch(),
        roll_calls_that_stood=bool(flight.roll_call and flight.roll_call.stands),
    )


def fly_through_torture(seed: int, folder: Path) -> Counter[str]:
    """Flights of 10 to 40 minutes go on all season. A third are roll calls, and some are killed."""
    rng = random.Random(seed)
    table = draw(seed, folder, fewest_motes=100).table
    scenario = replace(resolve_scenario(table, folder / "scenario.toml"), flights=[])
    simulator = Simulator(scenario, folder / "run", DEFAULT_PROTOCOL)
    met = Counter[str]()

    def kill_by_chance(_: bytes) -> None:
        if rng.random() < 1e-4:
            raise Killed

    while (hour := simulator.hour + rng.uniform(0.1, 1)) < scenario.hours - 1:
        simulator.run_until(hour)
        overflight = Overflight(simulator, rng.uniform(600, 2_400), kill_by_chance)
        try:
            met += judge(simulator, overflight.fly(folder, roll_call=rng.random() < 1 / 3), folder)
        except Killed:
            met["killed"] += 1
    return met


if __name__ == "__main__":
    for number in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        with TemporaryDirectory() as scratch:
            print(number, dict(fly_through_torture(number, Path(scratch))), flush=True)
