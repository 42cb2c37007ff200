"""The path that a multirotor follows under an autopilot's mission file, as seen from above.

The testbed uses it to simulate a mission that somebody else wrote, and flies straight legs. Each command of
the mission is followed, or is known not to move the drone, or is refused by its name.
"""

import math
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path

from frostline.errors import UserError
from frostline.geo.geography import Point
from frostline.routes.mission_files import Command, Item, read_mission

_STOPS = Command.NAV_LAND, Command.NAV_VTOL_LAND, Command.NAV_LOITER_UNLIM, Command.NAV_RETURN_TO_LAUNCH
_GOES = (
    *(Command.NAV_WAYPOINT, Command.NAV_TAKEOFF, Command.NAV_VTOL_TAKEOFF),
    *(Command.NAV_LOITER_TIME, Command.NAV_LOITER_TO_ALT, *_STOPS),
)
_MOVE_NOTHING = {
    Command.DO_CHANGE_SPEED,
    *(93, 112, 113, 114, 115, 4501),  # delays, conditions and yaw
    *(181, 182, 183, 184, 187, 211),  # relays, servos and a gripper
    *(80, 195, 196, 197, 201, 204, 205, 1000, 1001),  # where a gimbal points
    *(200, 202, 203, 206, 214, 260, 530, 531, 532, 2000, 2001, 2003, 2500, 2501),  # a camera
    *(188, 189, 207, 600, 3000),  # marks, the fence's switch, and a VTOL's transition
}
_GLOBAL_FRAMES = 0, 3, 5, 6, 10, 11  # MAV_FRAME
_OTHER_FRAMES = {
    1: "LOCAL_NED",
    2: "MISSION",
    4: "LOCAL_ENU",
    7: "LOCAL_OFFSET_NED",
    8: "BODY_NED",
    9: "BODY_OFFSET_NED",
    12: "BODY_FRD",
    20: "LOCAL_FRD",
    21: "LOCAL_FLU",
}
_STEPS_MAX = 100_000  # which is more than an autopilot has room for, or a battery lasts


def path_of(path: Path) -> list[Point]:
    """The longitudes and latitudes that a mission flies through, from its home if it has one.

    It may be empty.
    """
    home, items = read_mission(path)
    for item in items:
        _require_known(item, path)
    start = _place_of(home, path) if home else None
    places: list[Point] = []
    flown: set[int] = set()
    for index in _in_order(items, path):
        flown.add(index)
        if (item := items[index]).command == Command.NAV_RETURN_TO_LAUNCH:
            places += [start] if start and places else places[:1]
        elif item.command in _GOES and (place := _place_of(item, path)):
            places.append(place)
        if item.command in _STOPS:
            left = (one for later, one in enumerate(items) if later > index and later not in flown)
            if unflown := next((one for one in left if one.command in _GOES and _place_of(one, path)), None):
                raise UserError(
                    f"{_named(item, path)} ends the flight, but item {unflown.number} goes on;"
                    " take one out, or give each sortie a file of its own"
                )
            break
    return [start, *places] if start and places else places


def _named(item: Item, path: Path) -> str:
    name = next((f"{one.name} " for one in Command if one == item.command), "")
    return f"{path}: item {item.number}, {name}(command {item.command}),"


def _require_known(item: Item, path: Path) -> None:
    if item.command not in (*_GOES, *_MOVE_NOTHING, Command.DO_JUMP):
        raise UserError(
            f"{_named(item, path)} cannot be flown in the testbed, whose legs are straight;"
            " take it out, or put plain waypoints in its place"
        )


def _place_of(item: Item, path: Path) -> Point | None:
    """An item's longitude and latitude, or None for "here", which is written as 0, 0 or left open."""
    place = item.longitude, item.latitude
    if item.command == Command.NAV_RETURN_TO_LAUNCH:
        return None
    is_here = place == (0, 0) or all(map(math.isnan, place))
    if item.frame not in _GLOBAL_FRAMES and not (is_here and _OTHER_FRAMES.get(item.frame) == "MISSION"):
        frame = f"{_OTHER_FRAMES.get(item.frame, 'unknown')} ({item.frame})"
        raise UserError(f"{_named(item, path)} is in the frame {frame}; give it a latitude and a longitude")
    if not is_here and not (abs(item.longitude) <= 180 and abs(item.latitude) <= 90):
        raise UserError(
            f"{_named(item, path)} is at latitude {item.latitude:g} and longitude {item.longitude:g};"
            " give it in degrees"
        )
    return None if is_here else place


def _in_order(items: Sequence[Item], path: Path) -> Iterator[int]:
    """Yield the index of each item of the mission in the order flown, following its jumps.

    As in both autopilots, a jump's count of repeats is never reset.
    """
    indexes = {item.number: index for index, item in enumerate(items)}
    jumps, index = Counter[int](), 0
    for _ in range(_STEPS_MAX):
        if index == len(items):
            return
        if (item := items[index]).command != Command.DO_JUMP:
            yield index
            index += 1
            continue
        target, repeats = item.parameters[:2]
        if target not in indexes:
            raise UserError(f"{_named(item, path)} jumps to item {target:g}, which is no step of the mission")
        if not repeats >= 0:
            raise UserError(f"{_named(item, path)} repeats for ever; give it a count")
        jumps[index] += 1
        index = indexes[int(target)] if jumps[index] <= repeats else index + 1
    raise UserError(f"{path}: with its jumps it has over {_STEPS_MAX:,} steps; repeat less")
