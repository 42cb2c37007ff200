"""A route as a mission for the drone's autopilot, in MAVLink's plain-text format (`QGC WPL 110`).

QGroundControl and Mission Planner both load it. Heights are above the terrain, since a glacier may rise by a
kilometre along one route, so the autopilot needs terrain data.
"""

from collections.abc import Sequence
from itertools import pairwise
from math import ceil, dist
from pathlib import Path
from typing import NamedTuple

from frostline.atomic_write import atomic_writes
from frostline.errors import UserError, writing
from frostline.formats.origin import Origin
from frostline.geo.geography import Point

SUFFIX = ".waypoints"
HEIGHT_M = 30.0  # clear of seracs and masts, and low enough for a short-range radio
SPEED_M_S = 10.0  # a multirotor's usual cruise
VISIT_S = 3.0  # for each mote along a path, with 48 hours of 800 readings to fetch (docs/drone.md)

_HEADER = "QGC WPL 110"
_ABOVE_SEA, _ABOVE_HOME, _ABOVE_TERRAIN = 0, 3, 10  # MAV_FRAME
_WAYPOINT, _LAND, _TAKE_OFF, _CHANGE_SPEED = 16, 21, 22, 178  # MAV_CMD
_GROUND_SPEED = 1  # the kind of speed that is changed
_SAME_THROTTLE = -1
_COMMAND, _LATITUDE, _LONGITUDE = 3, 8, 9  # columns


class Mission(NamedTuple):
    """It takes off at the path's start, and flies straight back from its end to land there."""

    path_m: Sequence[Point]
    height_m: float = HEIGHT_M
    speed_m_s: float = SPEED_M_S
    hold_s: float = 0.0  # at each waypoint

    @property
    def round_trip_m(self) -> list[Point]:
        return [*self.path_m, self.path_m[0]]

    @property
    def length_m(self) -> float:
        return sum(dist(*leg) for leg in pairwise(self.round_trip_m))

    @property
    def time_s(self) -> float:
        """In still air, without the climb, the turns and the landing."""
        return self.length_m / self.speed_m_s + self.hold_s * len(self.round_trip_m)

    def figures(self) -> dict[str, float]:
        return {
            "length_m": round(self.length_m),
            "time_s": round(self.time_s),
            "height_m": self.height_m,
            "speed_m_s": self.speed_m_s,
        }

    def describe(self) -> str:
        flown = f"{self.length_m / 1_000:,.1f} km in {ceil(self.time_s / 60):,} min"
        return f"{flown} at {self.speed_m_s:g} m/s, {self.height_m:g} m up"


def write_mission(path: Path, mission: Mission, origin: Origin) -> None:
    places = [origin.locate(*place_m)[::-1] for place_m in mission.round_trip_m]
    home = places[0]
    height_m = mission.height_m
    items = [
        (
            _ABOVE_SEA,
            _WAYPOINT,
            0,
            0,
            0,
            0,
            *home,
            0,
        ),  # the autopilot puts its own home here when it is armed
        (_ABOVE_HOME, _TAKE_OFF, 0, 0, 0, 0, *home, height_m),
        (_ABOVE_HOME, _CHANGE_SPEED, _GROUND_SPEED, mission.speed_m_s, _SAME_THROTTLE, 0, 0, 0, 0),
        *((_ABOVE_TERRAIN, _WAYPOINT, mission.hold_s, 0, 0, 0, *place, height_m) for place in places),
        (_ABOVE_HOME, _LAND, 0, 0, 0, 0, *home, 0),
    ]
    # Before an item come its number and whether it is the current one, and after it that the next follows.
    lines = ["\t".join(map(str, (number, int(not number), *item, 1))) for number, item in enumerate(items)]
    with writing(path), atomic_writes() as draft:
        draft(path).write_text("\n".join([_HEADER, *lines, ""]))


def read_waypoints(path: Path) -> list[Point]:
    """The longitude and latitude of each waypoint of a mission, but for its home."""
    try:
        header, _, *lines = path.read_text().strip().splitlines()
        rows = [line.split() for line in lines if line.strip()]
        if header.strip() != _HEADER:
            raise ValueError(header)
        return [
            (float(row[_LONGITUDE]), float(row[_LATITUDE])) for row in rows if int(row[_COMMAND]) == _WAYPOINT
        ]
    except (OSError, ValueError, IndexError) as error:
        raise UserError(f"{path}: not a mission; give a file that begins with {_HEADER}") from error
