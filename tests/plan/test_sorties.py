"""Routes that are split to fit the drone's endurance."""

import math
from itertools import pairwise
from pathlib import Path

import pytest
from pymavlink import mavutil, mavwp
from pyproj import Geod

from frostline.errors import UserError
from frostline.inputs.layouts import load_route
from frostline.plan.flights import Drone, Flights
from frostline.plan.proposal import Options, Proposal, read_proposal
from frostline.routes.missions import write_mission
from frostline.routes.paths import met_along
from tests.support.commands import frostline, told_in_json
from tests.support.small_mesh import MOTES, play_mesh

pytestmark = pytest.mark.slow

OUTLINE = Path(__file__).parents[2] / "scenarios" / "long-tongue.geojson"
ENDURANCE_S = 25 * 60


@pytest.fixture(scope="module")
def tongue() -> Proposal:
    return read_proposal(OUTLINE, Options(readings_per_hour=160, range_m=200))


def test_each_sortie_fits_and_together_they_meet_every_mote(tongue: Proposal, tmp_path: Path) -> None:
    """From the files alone. The drone climbs at 2.5 m/s, and descends at 1.5."""
    basin = tongue.site.basin
    origin, take_off_m = basin.geography.origin, basin.positions_m[len(basin) // 2]
    roll_call = Flights(tongue, Drone(take_offs_m=[take_off_m], endurance_s=ENDURANCE_S)).all[-1]
    times_s, met = [], set()
    for name, sortie in roll_call.named_sorties.items():
        write_mission(path := tmp_path / f"{name}.waypoints", sortie, origin)
        mission = mavwp.MAVWPLoader()
        mission.load(str(path))
        _, take_off, above, *steps, land, back = mission.wpoints
        assert (above.x, above.y, above.z) == (take_off.x, take_off.y, take_off.z)
        assert back.command == mavutil.mavlink.MAV_CMD_NAV_RETURN_TO_LAUNCH
        assert (take_off.y, take_off.x) == (land.y, land.x) == origin.locate(*take_off_m)
        time_s, at, speeds_m_s = take_off.z / 2.5 + take_off.z / 1.5, take_off, []
        for step in *steps, land:
            if step.command == mavutil.mavlink.MAV_CMD_DO_CHANGE_SPEED:
                speeds_m_s.append(step.param2)
            else:
                time_s += Geod(ellps="WGS84").line_length([at.y, step.y], [at.x, step.x]) / speeds_m_s[-1]
                at = step
        times_s.append(time_s)
        assert [one for one in speeds_m_s if one != 10] == [sortie.speed_m_s]
        visiting_m = load_route(path, origin)[
            3 if speeds_m_s[0] == 10 else 0 : -2 if speeds_m_s[-1] == 10 else None
        ]
        met |= met_along(visiting_m, basin.positions_m, math.sqrt(200**2 - 30**2)).keys()
    assert len(times_s) > 2 and max(times_s) <= ENDURANCE_S and min(times_s[:-1]) > 0.95 * ENDURANCE_S
    assert len(met) == roll_call.motes == len(basin)


def test_what_is_out_of_reach_needs_another_take_off(tongue: Proposal) -> None:
    places_m = tongue.site.basin.positions_m
    with pytest.raises(UserError, match=r"the shortest sortie to 70\.\d+° N.* add a --take-off"):
        Flights(tongue, Drone(take_offs_m=places_m[:1], endurance_s=12 * 60))
    take_offs_m = [places_m[0], places_m[len(places_m) // 2], places_m[-1]]
    sorties = Flights(tongue, Drone(take_offs_m=take_offs_m, endurance_s=12 * 60)).all[-1].sorties
    assert {sortie.path_m[0] for sortie in sorties} == set(take_offs_m)
    assert max(sortie.time_s for sortie in sorties) <= 12 * 60


def test_the_wait_outlasts_the_way_to_the_first_mote(tongue: Proposal) -> None:
    x_m, y_m = tongue.site.basin.positions_m[0]
    assert Flights(tongue, Drone(take_offs_m=[(x_m, y_m - 3_000)])).all[0].wait_s >= 2_800 / 10


def test_the_testbed_calls_one_roll_over_several_routes(tmp_path: Path) -> None:
    play_mesh(run := tmp_path / "run", flight=[{"at": 1.9}])
    rows = (run / "motes.csv").read_text().splitlines()[1:]
    routes = []
    for half in 0, 1:
        places = [",".join(row.split(",")[1:3]) for row in rows[half::2]]
        (tmp_path / f"{half}.csv").write_text("\n".join(["x,y", *places]))
        routes += "--route", tmp_path / f"{half}.csv"
    with pytest.raises(UserError, match="leaves out"):
        frostline("fly", run, "--roll-call", "--reach", 1, *routes[:2])
    assert told_in_json("fly", run, "--roll-call", "--reach", 1, *routes)["roll_call"]["heard"] == MOTES


def test_the_roll_calls_wait_outlasts_the_way_over_any_landslide(tongue: Proposal) -> None:
    places_m = tongue.site.basin.positions_m
    roll_call = Flights(tongue, Drone()).all[-1]
    (sortie,) = roll_call.sorties
    met_m = met_along(sortie.path_m, places_m, math.sqrt(200**2 - 30**2))
    for middle_m in places_m[::10]:
        buried = sorted(met_m, key=lambda mote: math.dist(places_m[mote], middle_m))[: len(met_m) // 4]
        living_m = [0, *(along_m for mote, along_m in met_m.items() if mote not in buried)]
        assert max(b - a for a, b in pairwise(living_m)) / sortie.speed_m_s < roll_call.wait_s
