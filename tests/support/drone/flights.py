"""What the tests of flights in frames share: real motes to fly over, and made-up ones that can lie."""

import random
from collections.abc import Iterable, Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any, NamedTuple

from frostline.drone.archive import MoteRow, open_archive
from frostline.drone.decode import Recovered
from frostline.drone.flight import Flight, FlightResult, FlightSetup
from frostline.drone.state import SurveyState
from frostline.errors import Malformed
from frostline.formats.page_log import PAGES, SUMS
from frostline.formats.survey import HOUR_S, Survey
from frostline.formats.visit import REQUESTS, JointRequest, LogRequest, Request, TimeSync, requests_in
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.sizes import shape_of
from frostline.mote.visit import VisitServer
from frostline.sim.drone_link import DroneLink, Serve
from frostline.sim.replayed_motes import AnswerView
from frostline.sim.simulator import Simulator
from tests.support.drone import synthetic

SURVEY = replace(synthetic.SURVEY, protocol=DEFAULT_PROTOCOL, readings_per_hour=200)
WIDTH = shape_of(SURVEY.config_of(0)).coefficient_bytes
EARLIER = (
    Path(__file__).parents[2] / "drone" / "earlier"
)  # archives of one flight, as those releases wrote them


class Basin(NamedTuple):
    setup: FlightSetup
    serve: Serve
    now_s: Any


def request_in(frame: bytes) -> Request:
    return REQUESTS.unpack(frame[1 + frame[0] : -8])


def kind_of_request(frame: bytes) -> type:
    """A `TimeSync` counts as that, also where another request shares its frame."""
    request = request_in(frame)
    is_joint_sync = isinstance(request, JointRequest) and isinstance(requests_in(request)[0], TimeSync)
    return TimeSync if is_joint_sync else type(request)


def is_for_shares(frame: bytes) -> bool:
    request = request_in(frame)
    return isinstance(request, LogRequest) and (request.stream, request.form) == (PAGES, SUMS)


def real(simulator: Simulator) -> Basin:
    """The simulator's own cores, at the hour that it has reached."""
    mesh, drone = simulator.mesh, simulator.drone

    def serve(mote: int, frame: bytes) -> bytes | None:
        return dict(mesh.exchange([mote], lambda _: frame)).get(mote)

    places = simulator.scenario.basin.positions_m
    setup = FlightSetup(simulator.survey, places, drone.rosters, lambda rosters: None)
    return Basin(setup, serve, mesh.now_s)


def made_up(
    holdings: Mapping[int, Iterable[synthetic.Held]],
    hour: float = 3.0,
    horizon_hour: float = 0.0,
) -> Basin:
    """Motes that hold these shares, in one run since that hour. All others are silent."""
    servings = {}
    for mote, held in holdings.items():
        stock = view_of(mote, held, horizon_hour)
        servings[mote] = VisitServer(SURVEY.key_of(mote), stock, random.Random(mote))
    return served_by(servings, SURVEY, SurveyState.at_deployment(SURVEY.deployed), hour * HOUR_S)


def view_of(mote: int, held: Iterable[synthetic.Held], horizon_hour: float = 0) -> AnswerView:
    return AnswerView(0, synthetic.page_items(mote, held, horizon_hour * HOUR_S), synthetic.END)


def served_by(
    servers: Mapping[int, VisitServer], survey: Survey, rosters: SurveyState, now_s: float
) -> Basin:
    def serve(mote: int, frame: bytes) -> bytes | None:
        try:
            return b"".join(servers[mote].serve(frame)) if mote in servers else None
        except Malformed:
            return None

    places = [(float(mote), 0.0) for mote in range(survey.deployed)]
    return Basin(FlightSetup(survey, places, rosters, lambda rosters: None), serve, lambda: now_s)


class Flown(NamedTuple):
    flight: Flight
    link: DroneLink
    outcome: FlightResult
    readings: list[Recovered]  # the whole archive's
    motes: list[MoteRow]

    @property
    def verdicts(self) -> set[str]:
        return set(self.outcome.verdicts.values())

    @property
    def rank(self) -> int:
        return sum(visit.useful for visit in self.flight.visits.values())

    @property
    def codewords(self) -> int:
        return sum(visit.codewords for visit in self.flight.visits.values())


def fly(
    basin: Basin,
    folder: Path,
    route: Iterable[int],
    loss: float = 0.1,
    roll_call: bool = False,
    **options: Any,
) -> Flown:
    link = DroneLink(basin.serve, basin.now_s, loss, random.Random(1))
    folder.mkdir(exist_ok=True)
    with open_archive(folder / "archive.sqlite", create=True) as archive:
        flight = Flight(basin.setup, link, archive)
        list(flight.fly(list(route), to_the_end=roll_call, **options))
        list(flight.call_roll() if roll_call else ())
        return Flown(flight, link, flight.land(), list(archive.readings()), archive.motes())
