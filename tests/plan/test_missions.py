"""The missions that Frostline writes, and how the testbed flies those that a team wrote."""

import json
import math
from pathlib import Path

import pytest
from pymavlink import mavutil, mavwp

from frostline.drone.mission_path import path_of
from frostline.errors import UserError
from frostline.formats.origin import Origin
from frostline.geo.terrain import load_terrain
from frostline.inputs.layouts import load_route
from frostline.routes.mission_files import Command
from frostline.routes.missions import Mission, write_mission
from tests.support.plan.made_up_terrain import ridge, write_model

pytestmark = pytest.mark.slow

MAV = mavutil.mavlink
HERE = Origin.at(10.76, 46.8)
HOME, A, B, C = (10.76, 46.8), (10.761, 46.801), (10.77, 46.806), (10.762, 46.802)
NOWHERE = 0, 0
# What PX4's `parse_mavlink_mission_item` takes of the commands that are written. ArduPilot takes these too.
BOTH_TAKE = {
    MAV.MAV_CMD_NAV_TAKEOFF: {MAV.MAV_FRAME_GLOBAL, MAV.MAV_FRAME_GLOBAL_RELATIVE_ALT},
    MAV.MAV_CMD_NAV_WAYPOINT: {MAV.MAV_FRAME_GLOBAL, MAV.MAV_FRAME_GLOBAL_RELATIVE_ALT},
    MAV.MAV_CMD_DO_CHANGE_SPEED: {MAV.MAV_FRAME_MISSION},
    MAV.MAV_CMD_NAV_RETURN_TO_LAUNCH: {MAV.MAV_FRAME_MISSION},
}


def step(command: int, place=NOWHERE, first: float = 0, second: float = 0, frame: int = 3):
    return frame, command, first, second, 0, 0, place[1], place[0], 30


def as_text(folder: Path, steps, home=HOME) -> Path:
    rows = [step(16, home, frame=0), *steps]
    lines = ["\t".join(map(str, (number, int(not number), *row, 1))) for number, row in enumerate(rows)]
    (path := folder / "route.waypoints").write_text("\n".join(["QGC WPL 110", *lines, ""]))
    return path


def simple_items(steps) -> list[dict]:
    return [
        {"type": "SimpleItem", "doJumpId": number, "frame": frame, "command": command, "params": rest}
        for number, (frame, command, *rest) in enumerate(steps, 1)
    ]


def plan_of(folder: Path, items, home=HOME) -> Path:
    mission = {"plannedHomePosition": [home[1], home[0], 2_900], "items": items}
    text = json.dumps({"fileType": "Plan", "mission": mission}).replace("NaN", "null")
    (path := folder / "route.plan").write_text(text)
    return path


def as_plan(folder: Path, steps, home=HOME) -> Path:
    return plan_of(folder, simple_items(steps), home)


def flown(path: Path) -> list:
    return [HERE.locate(*place_m) for place_m in load_route(path, HERE)]


@pytest.fixture(params=[False, True], ids=["flat", "terrain"])
def mission(request, tmp_path: Path) -> Mission:
    model = write_model(tmp_path / "dem.tif", HERE, ridge(250, 60, 45), 700)
    terrain = load_terrain(model, HERE, (-500, -500, 500, 500)) if request.param else None
    return Mission([(0, 0), (400, 0), (400, 100)], speed_m_s=4.5, hold_s=9, terrain=terrain)


def test_both_autopilots_take_each_item_of_a_plan_and_it_returns_to_launch(mission, tmp_path: Path) -> None:
    write_mission(path := tmp_path / "one.plan", mission, HERE)
    plan = json.loads(path.read_text(), parse_constant=pytest.fail)
    take_off, above, speed, *waypoints, back = items = plan["mission"]["items"]
    # Older ArduCopters forget a speed that is set before the first waypoint.
    assert above["command"] == MAV.MAV_CMD_NAV_WAYPOINT and above["params"][4:6] == take_off["params"][4:6]
    waypoints.append(above)
    assert (plan["fileType"], plan["version"], plan["mission"]["version"]) == ("Plan", 1, 2)
    assert all(one["frame"] in BOTH_TAKE[one["command"]] and len(one["params"]) == 7 for one in items)
    assert (take_off["command"], back["command"]) == (
        MAV.MAV_CMD_NAV_TAKEOFF,
        MAV.MAV_CMD_NAV_RETURN_TO_LAUNCH,
    )
    assert speed["params"][:2] == [1, 4.5]
    if mission.terrain:
        assert plan["mission"]["plannedHomePosition"] == [46.8, 10.76, 2_500]
        assert max(one["params"][6] for one in waypoints) >= 60 + 30 - 5
    else:  # QGroundControl adds the ground's altitude, and a reader that cannot is given none
        assert {(one["AltitudeMode"], one["Altitude"], one["params"][6]) for one in waypoints} == {
            (3, 30, None)
        }


def test_the_text_is_the_same_mission(mission, tmp_path: Path) -> None:
    for name in "one.waypoints", "one.plan":
        write_mission(tmp_path / name, mission, HERE)
    text = mavwp.MAVWPLoader()
    text.load(str(tmp_path / "one.waypoints"))
    items = json.loads((tmp_path / "one.plan").read_text())["mission"]["items"]
    for one, item in zip(text.wpoints[1:], items, strict=True):
        assert [one.command, one.x, one.y] == [item["command"], *item["params"][4:6]]
        assert one.z == item.get("Altitude", 0)
        needs_the_ground = not mission.terrain and one.command == MAV.MAV_CMD_NAV_WAYPOINT
        assert one.frame in (
            {MAV.MAV_FRAME_GLOBAL_TERRAIN_ALT} if needs_the_ground else BOTH_TAKE[one.command]
        )
    assert flown(tmp_path / "one.plan") == flown(tmp_path / "one.waypoints")


def test_commands_have_mavlinks_numbers() -> None:
    known = [one for one in Command if hasattr(MAV, f"MAV_CMD_{one.name}")]
    assert len(known) > 20 and all(getattr(MAV, f"MAV_CMD_{one.name}") == one for one in known)


@pytest.mark.parametrize("saved", [as_text, as_plan])
@pytest.mark.parametrize(
    ("steps", "places"),
    [
        ([step(22), step(16, A), step(16, first=9), step(16, C), step(20)], [HOME, A, C, HOME]),
        ([step(16, A), step(19, (math.nan, math.nan), 5), step(16, C)], [HOME, A, C]),
        ([step(22, A), step(19, B, 20), step(31, C), step(21)], [HOME, A, B, C]),
        ([step(84), step(16, A, frame=10), step(16, B, frame=6), step(85, C)], [HOME, A, B, C]),
        ([step(16, A), step(21, B)], [HOME, A, B]),
        ([step(16, A), step(17, B), step(20)], [HOME, A, B]),
        ([step(16, A), step(201, B), step(178, first=1, second=5, frame=2), step(16, C)], [HOME, A, C]),
        ([step(16, A), step(16, B), step(177, first=1, second=2), step(16, C)], [HOME, A, B, A, B, A, B, C]),
        ([step(16, A), step(177, first=4, second=1), step(16, B), step(16, C)], [HOME, A, C]),
        ([step(16, A), step(177, first=4, second=0), step(16, B), step(16, C)], [HOME, A, B, C]),
    ],
)
def test_a_mission_is_flown_as_it_is_meant(tmp_path: Path, saved, steps, places) -> None:
    assert flown(saved(tmp_path, steps)) == places


@pytest.mark.parametrize("saved", [as_text, as_plan])
@pytest.mark.parametrize(
    ("second", "why"),
    [
        (step(82, B), r"item 2, NAV_SPLINE_WAYPOINT \(command 82\), cannot be flown"),
        (step(18, B, 3), "NAV_LOITER_TURNS"),
        (step(179, B), "DO_SET_HOME"),
        (step(31_000, B), r"item 2, \(command 31000\)"),
        (step(16, (20, 50), frame=1), r"LOCAL_NED \(1\)"),
        (step(16, frame=7), "LOCAL_OFFSET_NED"),
        (step(16, (107_700_000, 468_060_000), frame=6), "give it in degrees"),
        (step(16, B[::-1]), "km from the survey"),
        (step(16, (B[0], 0)), "km from the survey"),
        (step(21, B), r"NAV_LAND \(command 21\), ends the flight, but item 3 goes on"),
        (step(20), "NAV_RETURN_TO_LAUNCH"),
        (step(17), "NAV_LOITER_UNLIM"),
        (step(177, first=1, second=-1), r"DO_JUMP \(command 177\), repeats for ever"),
        (step(177, first=9, second=1), "jumps to item 9"),
        (step(177, first=1, second=1e9), "over 100,000 steps"),
    ],
)
def test_what_cannot_be_flown_so_is_refused_by_name(tmp_path: Path, saved, second, why: str) -> None:
    with pytest.raises(UserError, match=why):
        flown(saved(tmp_path, [step(16, A), second, step(16, C)]))


def test_a_home_that_was_never_set_is_no_place(tmp_path: Path) -> None:
    assert flown(as_text(tmp_path, [step(22), step(16, A), step(16, B), step(20)], NOWHERE)) == [A, B, A]


def test_a_survey_pattern_is_flown_and_a_scan_that_lists_no_waypoints_is_refused(tmp_path: Path) -> None:
    lanes = {"Items": simple_items([step(16, A), step(206, frame=2), step(16, B)])}
    survey = {"type": "ComplexItem", "complexItemType": "survey", "TransectStyleComplexItem": lanes}
    assert flown(plan_of(tmp_path, [survey])) == [HOME, A, B]
    with pytest.raises(UserError, match="its StructureScan lists no waypoints"):
        flown(plan_of(tmp_path, [survey, {"type": "ComplexItem", "complexItemType": "StructureScan"}]))


def test_the_text_is_read_as_ground_stations_and_editors_save_it(tmp_path: Path) -> None:
    text = as_text(tmp_path, [step(16, A), step(16, B)]).read_text()
    for name, saved in {
        "windows.WAYPOINTS": "\ufeff" + text.replace("\n", "\r\n"),
        "old.txt": text.replace("\t", ","),
        "noted.mission": text.replace("\n1", "\n# the first borehole\n\n1"),
        "homeless.waypoints": text.replace("110", "120"),
    }.items():
        (tmp_path / name).write_text(saved, "utf-8", newline="")
        assert flown(tmp_path / name) == [HOME, A, B]


def test_a_file_that_is_cut_or_has_lost_a_line_is_refused(tmp_path: Path) -> None:
    header, home, first, second = (
        (path := as_text(tmp_path, [step(16, A), step(16, B)])).read_text().splitlines()
    )
    for lines, why in ([home, first, second[:-7]], "line 4: 10 values"), ([first, second], "where item 0"):
        path.write_text("\n".join([header, *lines]))
        with pytest.raises(UserError, match=why):
            flown(path)
    path = as_plan(tmp_path, [step(16, A)])
    path.write_text(path.read_text()[:-9])
    with pytest.raises(UserError, match="not a plan"):
        flown(path)


@pytest.mark.parametrize(
    ("separator", "mark"), [("\t", ","), (" ", ","), (",", "."), (", ", "."), (" , ", ".")]
)
def test_a_mission_has_the_same_path_whatever_its_separator_and_decimal_mark(
    tmp_path, separator, mark
) -> None:
    path = as_text(tmp_path, [step(16, A), step(16, B)])
    true = path_of(path)
    path.write_text(path.read_text().replace(".", mark).replace("\t", separator))
    assert path_of(path) == true
