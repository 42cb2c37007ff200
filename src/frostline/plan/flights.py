"""The drone's routes over a planned site, each as a mission with its length and time."""

import math
from typing import NamedTuple

from frostline.drone.missions import HEIGHT_M, SPEED_M_S, VISIT_S, Mission
from frostline.drone.routes import cut_short, met_along, sweep
from frostline.errors import UserError
from frostline.formats.survey import DEFAULT_WINDOW_HOURS, Survey
from frostline.geo.geography import Point

_ANSWERING_SHARE = 0.85  # a pull still hears a quorum after the promised loss of 15% of the motes at random
# Of the radio's reach over the ground: the farthest that a mote may be from its lane. Even that one is then
# in reach for 1.2 reaches of the flight.
_LANE_SHARE = 0.8
_VISIT_READINGS = 800 * DEFAULT_WINDOW_HOURS  # a visit takes `VISIT_S` when there are so many to fetch
_SPEED_MIN_M_S = 0.1


class Drone(NamedTuple):
    """How the drone flies. Without a height, it is the usual one or half the radio's range."""

    height_m: float | None = None
    speed_m_s: float = SPEED_M_S


USUAL_DRONE = Drone()


class PlannedFlight(NamedTuple):
    """`name` is that of its file too. It passes within reach of `motes`."""

    name: str
    purpose: str
    mission: Mission
    motes: int

    @property
    def title(self) -> str:
        return self.name.replace("-", " ").capitalize()

    def figures(self) -> dict[str, object]:
        return {"name": self.name, "motes": self.motes, **self.mission.figures()}


def height_of(drone: Drone, range_m: float) -> float:
    height_m = drone.height_m or min(HEIGHT_M, round(range_m / 2, 1))
    if height_m >= range_m:
        raise UserError(f"--height-m is {height_m:g}, and the radio reaches {range_m:.0f} m; fly lower")
    return height_m


def plan_flights(
    positions_m: list[Point], range_m: float, survey: Survey, drone: Drone
) -> list[PlannedFlight]:
    """The air is taken to carry no further than the ground does, which errs on the safe side."""
    height_m = height_of(drone, range_m)
    reach_m = math.sqrt(range_m**2 - height_m**2)
    lane_m = _LANE_SHARE * reach_m
    everywhere = sweep(positions_m, lane_m)
    wanted = min(math.ceil(survey.quorum / _ANSWERING_SHARE), len(positions_m))
    visit_s = VISIT_S * survey.readings_per_hour * survey.window_hours / _VISIT_READINGS

    def over_a_quorum(path_m: list[Point]) -> list[Point]:
        flown_m = sorted(met_along(path_m, positions_m, lane_m).values())
        return cut_short(path_m, flown_m[wanted - 1] + reach_m)

    def flight(name: str, purpose: str, path_m: list[Point]) -> PlannedFlight:
        """Slow enough that motes come into reach no faster than they can be visited."""
        flown_m = met_along(path_m, positions_m, reach_m)
        per_mote_m = (max(flown_m.values()) + 2 * reach_m) / len(flown_m)
        speed_m_s = min(drone.speed_m_s, max(math.floor(10 * per_mote_m / visit_s) / 10, _SPEED_MIN_M_S))
        return PlannedFlight(name, purpose, Mission(path_m, height_m, speed_m_s), len(flown_m))

    return [
        flight("pull", "the usual flight, over a quorum", over_a_quorum(everywhere)),
        flight("next", "a quorum from the other end, if a pull fell short", over_a_quorum(everywhere[::-1])),
        flight("roll-call", "over every mote, after losses or to replace motes", everywhere),
    ]
