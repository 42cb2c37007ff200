"""A route as a mission for the drone's autopilot: take off, fly it, and return to launch.

A glacier may rise by a kilometre along one route. With an elevation model, each waypoint has an altitude
above the take-off, which needs neither terrain data nor a vertical datum. Without one, heights are above the
terrain, and the ground station or the autopilot must know where that is.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from math import ceil
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.atomic_write import atomic_writes
from frostline.errors import writing
from frostline.formats.origin import Origin
from frostline.geo.geography import Point
from frostline.routes.mission_files import PLAN, Command, Frame, Item, as_plan, as_text
from frostline.routes.paths import length_of

if TYPE_CHECKING:
    from frostline.geo.terrain import Terrain

HEIGHT_M = 30.0  # clear of seracs and masts, and low enough for a short-range radio
SPEED_M_S = 10.0  # a multirotor's usual cruise

_CLIMB_M_S, _DESCENT_M_S = 2.5, 1.5  # ArduCopter's defaults
_LEVEL_M = 0.02  # ArduCopter cuts an altitude to centimetres, and takes 0 for the one that it has
_GROUND_SPEED = 1  # the kind of speed that is changed
_SAME_THROTTLE = -1


class Stop(NamedTuple):
    """A place of a mission's path, at which the drone hovers when it first comes there."""

    place_m: Point
    hover_s: int


@dataclass(frozen=True)
class Mission:
    """A flight along a path, with its height and speeds.

    The drone takes off at the path's start, and flies straight back from its end before it returns to launch.
    """

    path_m: Sequence[Point]
    height_m: float = HEIGHT_M  # with a terrain: the least above the ground, anywhere on a leg
    speed_m_s: float = SPEED_M_S
    hold_s: float = 0.0  # at each waypoint
    terrain: "Terrain | None" = None
    out_m_s: float | None = None  # on the path's first leg, if that is only the way to the motes
    home_m_s: float | None = None  # and on the way back from its end
    stops: Sequence[Stop] = ()

    @property
    def round_trip_m(self) -> list[Point]:
        return [*self.path_m, self.path_m[0]]

    @property
    def length_m(self) -> float:
        """The length of the round trip on the map."""
        return length_of(self.round_trip_m)

    @cached_property
    def ground_m(self) -> float:
        """The altitude of the take-off. Without a terrain, all ground is at 0."""
        return float(self.terrain.heights_m(self.path_m[:1])[0]) if self.terrain else 0.0

    @cached_property
    def waypoints_m(self) -> NDArray[np.float64]:
        """The mission's waypoints, as rows of x, y and altitude."""
        if not self.terrain:
            return np.array([(*place_m, self.height_m) for place_m in self.round_trip_m])
        from frostline.routes.clearance import follow_ground  # a drone's own computer has no use for scipy

        return follow_ground(self.round_trip_m, self.terrain, self.height_m)

    @property
    def visiting_m(self) -> list[Point]:
        """The part of the round trip on which the drone visits motes, and so flies at `speed_m_s`."""
        return self.round_trip_m[1 if self.out_m_s else 0 : -1 if self.home_m_s else None]

    @property
    def speeds_m_s(self) -> NDArray[np.float64]:
        """The speed on each leg between two waypoints."""
        legs_m = np.hypot(*np.diff(self.waypoints_m[:, :2], axis=0).T)
        middles_m = np.cumsum(legs_m) - legs_m / 2
        is_out, is_home = middles_m < length_of(self.path_m[:2]), middles_m > length_of(self.path_m)
        speeds_m_s = [self.out_m_s or self.speed_m_s, self.home_m_s or self.speed_m_s]
        return np.select([is_out, is_home], speeds_m_s, float(self.speed_m_s))

    @property
    def holds_s(self) -> NDArray[np.float64]:
        """How long the drone waits at each waypoint."""
        holds_s = np.full(len(self.waypoints_m), float(self.hold_s))
        for place_m, hover_s in self.stops:
            holds_s[np.hypot(*(self.waypoints_m[:, :2] - place_m).T).round(3).argmin()] += hover_s
        return holds_s

    @property
    def arrivals_s(self) -> NDArray[np.float64]:
        """The seconds from the take-off to each waypoint.

        A steep leg takes as long as its climb or its descent.
        """
        east_m, north_m, up_m = np.diff(self.waypoints_m, axis=0).T
        level_s = np.hypot(east_m, north_m) / self.speeds_m_s
        legs_s = np.max([level_s, up_m / _CLIMB_M_S, -up_m / _DESCENT_M_S], axis=0) + self.holds_s[:-1]
        return np.cumsum([(self.waypoints_m[0, 2] - self.ground_m) / _CLIMB_M_S, *legs_s])

    @property
    def time_s(self) -> float:
        """The time from take-off to landing, in still air. Turns are taken to cost nothing."""
        landing_s = (self.waypoints_m[-1, 2] - self.ground_m) / _DESCENT_M_S
        return float(self.arrivals_s[-1] + self.holds_s[-1] + landing_s)

    @property
    def manner(self) -> str:
        hovering = ", with stops to hover" if self.stops else ""
        return f"at {self.speed_m_s:g} m/s, {self.height_m:g} m up{hovering}"

    def figures(self) -> dict[str, float]:
        return {
            "length_m": round(self.length_m),
            "time_s": round(self.time_s),
            "height_m": self.height_m,
            "speed_m_s": self.speed_m_s,
        }

    def describe(self) -> str:
        return f"{self.length_m / 1_000:,.1f} km in {ceil(self.time_s / 60):,} min {self.manner}"


def write_mission(path: Path, mission: Mission, origin: Origin) -> None:
    """Write the mission to `path`, in the format that its suffix names."""
    with writing(path), atomic_writes() as draft:
        draft(path).write_text(mission_text(path.suffix, mission, origin))


def _as_written(altitude_m: float) -> float:
    return _LEVEL_M if abs(altitude_m) < _LEVEL_M else round(altitude_m, 2)


def mission_text(suffix: str, mission: Mission, origin: Origin) -> str:
    places = [
        (*origin.locate(x_m, y_m)[::-1], _as_written(altitude_m - mission.ground_m))
        for x_m, y_m, altitude_m in mission.waypoints_m.tolist()
    ]
    frame = Frame.ABOVE_HOME if mission.terrain else Frame.ABOVE_TERRAIN
    take_off = Item(Command.NAV_TAKEOFF, Frame.ABOVE_HOME, (0, 0, 0, 0), *places[0])
    home = take_off._replace(
        command=Command.NAV_WAYPOINT, frame=Frame.ABOVE_SEA, altitude_m=round(mission.ground_m, 2)
    )
    items, now_m_s = [take_off], None
    speeds_m_s = mission.speeds_m_s.tolist() or [mission.speed_m_s]
    holds_s = mission.holds_s.tolist()
    # The first waypoint is straight above the take-off. Older ArduCopters forget a speed set before it.
    for place, hold_s, speed_m_s in zip(places, holds_s, [None, *speeds_m_s], strict=False):
        if speed_m_s and speed_m_s != now_m_s:
            now_m_s, change = speed_m_s, (_GROUND_SPEED, speed_m_s, _SAME_THROTTLE, 0)
            items.append(Item(Command.DO_CHANGE_SPEED, Frame.MISSION, change))
        items.append(Item(Command.NAV_WAYPOINT, frame, (hold_s, 0, 0, 0), *place))
    items.append(Item(Command.NAV_RETURN_TO_LAUNCH, Frame.MISSION))
    return as_plan(home, items, mission.speed_m_s) if suffix == PLAN else as_text(home, items)
