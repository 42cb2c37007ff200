"""MAVLink missions in files: the plain text of Mission Planner (`QGC WPL`), and QGroundControl's `.plan`.

Both are lists of *items*, each a command with seven parameters, of which the last three are its place.
"""

import json
import math
import re
from collections.abc import Iterator, Sequence
from contextlib import suppress
from enum import IntEnum
from pathlib import Path
from typing import Any, NamedTuple

from frostline.errors import UserError

TEXT, PLAN = ".waypoints", ".plan"

_WITH_HOME, _WITHOUT_HOME = "QGC WPL 110", "QGC WPL 120"
_FIELDS = 12  # an item's number, whether it is the current one, its frame and command, seven, and "go on"
_QUADROTOR, _ANY_FIRMWARE = 2, 0  # MAV_TYPE and MAV_AUTOPILOT
_MIXED, _RELATIVE, _CALCULATED_ABOVE_TERRAIN = 0, 1, 3  # QGroundControl's modes of altitude


class Frame(IntEnum):
    """MAVLink's MAV_FRAME: what an item's altitude is measured from.

    PX4 takes only the first three, and takes a command that has no place only in `MISSION`.
    """

    ABOVE_SEA = 0
    MISSION = 2
    ABOVE_HOME = 3
    ABOVE_TERRAIN = 10


class Command(IntEnum):
    """The commands of MAVLink's MAV_CMD that Frostline writes, or names in a message."""

    NAV_WAYPOINT = 16
    NAV_LOITER_UNLIM = 17
    NAV_LOITER_TURNS = 18
    NAV_LOITER_TIME = 19
    NAV_RETURN_TO_LAUNCH = 20
    NAV_LAND = 21
    NAV_TAKEOFF = 22
    NAV_LAND_LOCAL = 23
    NAV_TAKEOFF_LOCAL = 24
    NAV_CONTINUE_AND_CHANGE_ALT = 30
    NAV_LOITER_TO_ALT = 31
    DO_ORBIT = 34
    NAV_ARC_WAYPOINT = 36
    NAV_SPLINE_WAYPOINT = 82
    NAV_VTOL_TAKEOFF = 84
    NAV_VTOL_LAND = 85
    NAV_GUIDED_ENABLE = 92
    NAV_PAYLOAD_PLACE = 94
    DO_SET_MODE = 176
    DO_JUMP = 177
    DO_CHANGE_SPEED = 178
    DO_SET_HOME = 179
    DO_REPOSITION = 192
    DO_JUMP_TAG = 601


class Item(NamedTuple):
    """One item of a mission. `number` is how a jump names it, and a parameter that is left open is nan."""

    command: int
    frame: int
    parameters: Sequence[float] = (0, 0, 0, 0)
    latitude: float = 0
    longitude: float = 0
    altitude_m: float = 0
    number: int = 0


class MissionFile(NamedTuple):
    """A mission's home and items. The autopilot replaces `home` by its own when it is armed."""

    home: Item | None
    items: Sequence[Item]


def as_text(home: Item, items: Sequence[Item]) -> str:
    rows = (
        (number, int(not number), int(one.frame), int(one.command), *one.parameters, *one[3:6], 1)
        for number, one in enumerate([home, *items])
    )
    return "\n".join([_WITH_HOME, *("\t".join(map(str, row)) for row in rows), ""])


def as_plan(home: Item, items: Sequence[Item], speed_m_s: float) -> str:
    mission = {
        "version": 2,
        "firmwareType": _ANY_FIRMWARE,
        "vehicleType": _QUADROTOR,
        "cruiseSpeed": speed_m_s,
        "hoverSpeed": speed_m_s,
        "globalPlanAltitudeMode": _MIXED,
        "plannedHomePosition": home[3:6],
        "items": [_simple_item(number, one) for number, one in enumerate(items, 1)],
    }
    return json.dumps(
        {
            "fileType": "Plan",
            "version": 1,
            "groundStation": "Frostline",
            "mission": mission,
            "geoFence": {"version": 2, "circles": [], "polygons": []},
            "rallyPoints": {"version": 2, "points": []},
        },
        indent=1,
    )


def _simple_item(number: int, item: Item) -> dict[str, Any]:
    """An item in the JSON form of a `.plan` file.

    QGroundControl turns a height above the terrain into an altitude above the sea, which PX4 takes too. Until
    it has, the altitude is left open, so that nothing can fly by a guess.
    """
    is_open = item.frame == Frame.ABOVE_TERRAIN
    mode = _CALCULATED_ABOVE_TERRAIN if is_open else _RELATIVE
    altitude = {"AltitudeMode": mode, "Altitude": item.altitude_m, "AMSLAltAboveTerrain": None}
    return {
        "type": "SimpleItem",
        "doJumpId": number,
        "autoContinue": True,
        "command": item.command,
        "frame": Frame.ABOVE_SEA if is_open else item.frame,
        "params": [*item.parameters, item.latitude, item.longitude, None if is_open else item.altitude_m],
        **({} if item.frame == Frame.MISSION else altitude),
    }


def is_mission(path: Path) -> bool:
    """Whether a file is a mission, by its suffix or its first words, since one may be saved as `.txt` too."""
    with suppress(OSError), path.open("rb") as file:
        return path.suffix.lower() in (TEXT, PLAN) or b"QGC WPL" in file.readline(100)
    return False


def read_mission(path: Path) -> MissionFile:
    try:
        text = path.read_text("utf-8-sig")
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}; mend the path") from error
    except ValueError as error:
        raise UserError(f"{path}: not UTF-8 text; save it as such") from error
    return _read_plan(text, path) if path.suffix.lower() == PLAN else _read_text(text, path)


def _read_text(text: str, path: Path) -> MissionFile:
    lines = [(number, line.partition("#")[0].strip()) for number, line in enumerate(text.splitlines(), 1)]
    (_, header), *rows = [one for one in lines if one[1]] or [(0, "")]
    if (header := " ".join(header.split())) not in (_WITH_HOME, _WITHOUT_HOME):
        raise UserError(f"{path}: not a mission; give a file that begins with {_WITH_HOME}")
    items = [_item_in(line, count, f"{path}: line {number}: ") for count, (number, line) in enumerate(rows)]
    if header == _WITH_HOME and items and items[0].command == Command.NAV_WAYPOINT:
        return MissionFile(items[0], items[1:])
    return MissionFile(None, items)


def _item_in(line: str, count: int, where: str) -> Item:
    """Parse one line of a mission's text file.

    If only spaces or tabs separate its values, any commas in it are taken as decimal marks.
    """
    fields = line.replace(",", ".").split()
    if len(fields) != _FIELDS or any(one.endswith(".") or one.startswith(".") for one in fields):
        fields = re.split(r"\s*,\s*|\s+", line)
    if len(fields) != _FIELDS:
        raise UserError(f"{where}{len(fields)} values, where an item has {_FIELDS}; save the mission again")
    try:
        number, _, frame, command = map(int, fields[:4])
        *parameters, latitude, longitude, altitude_m = map(float, fields[4:-1])
    except ValueError as error:
        raise UserError(f"{where}not an item of a mission ({error}); save the mission again") from error
    if number != count:
        raise UserError(f"{where}item {number} stands where item {count} belongs; number them from 0")
    return Item(command, frame, parameters, latitude, longitude, altitude_m, number)


def _read_plan(text: str, path: Path) -> MissionFile:
    try:
        mission = json.loads(text)["mission"]
        latitude, longitude, *_ = _numbers(mission["plannedHomePosition"])
        home = Item(Command.NAV_WAYPOINT, Frame.ABOVE_SEA, (), latitude, longitude)
        return MissionFile(home, list(_items_in(mission["items"], path)))
    except (ValueError, TypeError, LookupError, AttributeError) as error:
        raise UserError(f"{path}: not a plan of QGroundControl's ({error!r}); save it again") from error


def _items_in(entries: Sequence[Any], path: Path) -> Iterator[Item]:
    for entry in entries:
        if entry["type"] == "SimpleItem":
            *parameters, latitude, longitude, altitude_m = _numbers(entry["params"])
            if len(parameters) != len(Item._field_defaults["parameters"]):
                raise ValueError("an item has seven parameters")
            place = latitude, longitude, altitude_m
            yield Item(
                int(entry["command"]), int(entry["frame"]), parameters, *place, entry.get("doJumpId", -1)
            )
        elif own := entry.get("TransectStyleComplexItem", {}).get("Items"):  # a survey or a corridor scan
            yield from _items_in(own, path)
        else:
            raise UserError(
                f"{path}: its {entry['complexItemType']} lists no waypoints, so the testbed cannot fly it;"
                " put waypoints in its place"
            )


def _numbers(values: Sequence[float | None]) -> list[float]:
    return [math.nan if value is None else float(value) for value in values]
