"""A plan is of the whole load and the whole outline, in the units that they were given in."""

import json
import math
from collections import Counter
from itertools import groupby
from pathlib import Path

import numpy as np
import pyogrio
import pytest
import shapely
from pyproj import Geod

from frostline.audit.record import read_record
from frostline.drone.next_flight import HoldingTime
from frostline.errors import UserError
from frostline.formats.survey_file import read_survey
from frostline.inputs import layouts
from frostline.inputs.layouts import load_layout, load_route
from frostline.inputs.outlines import is_outline, load_outline
from frostline.plan.calm_run import CalmRun, play
from frostline.plan.flights import Drone, Flights
from frostline.plan.landslides import landslides
from frostline.plan.proposal import Options, read_proposal
from frostline.plan.survey_plan import SurveyPlan
from tests.support.commands import frostline, told_in_json

pytestmark = pytest.mark.slow

CIRQUE = Path(__file__).parents[2] / "scenarios" / "cirque.geojson"
WEST, EAST = shapely.box(10.75, 46.8, 10.756, 46.804), shapely.box(10.756, 46.8, 10.762, 46.804)
EARTH = Geod(ellps="WGS84")


def table(folder: Path, header: str, rows: list[tuple[float, ...]]) -> Path:
    (folder / "motes.csv").write_text("\n".join([header, *(",".join(map(str, row)) for row in rows), ""]))
    return folder / "motes.csv"


def outline(path: Path, *shapes: shapely.Geometry) -> Path:
    if path.suffix == ".gpkg":
        pyogrio.raw.write(path, shapely.to_wkb(shapes), [], [], geometry_type="Unknown", crs="EPSG:4326")
    else:
        features = [{"type": "Feature", "geometry": json.loads(shapely.to_geojson(one))} for one in shapes]
        path.write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    return path


def test_both_runs_have_k_readings_an_hour_from_fewer_motes(tmp_path: Path) -> None:
    options = Options(motes=12, readings_per_hour=28, range_m=900, window_hours=12)
    SurveyPlan(read_proposal(CIRQUE, options, "ideal"), tmp_path, 2)
    for run in "as-given", "landslide":
        ledger = read_record(tmp_path / run).ledger
        assert set(Counter(int(row.at) for row in ledger).values()) == {28}
        assert set(Counter(row.mote for row in ledger if row.at < 1).values()) == {2, 3}


@pytest.mark.parametrize("first", [11.8, 179.9, -148.0])
@pytest.mark.parametrize("step", [0.0095, 0.1])
def test_degrees_along_a_valley_are_not_taken_for_metres(tmp_path: Path, first: float, step: float) -> None:
    places = [((first + step * mote + 180) % 360 - 180, 78.9 + 0.0003 * (mote % 2)) for mote in range(40)]
    with pytest.raises(UserError, match="call the columns longitude and latitude"):
        load_layout(table(tmp_path, "X,Y,id", [(*place, mote) for mote, place in enumerate(places)]))
    with pytest.raises(UserError, match="call the columns longitude and latitude"):
        load_route(table(tmp_path, "x,y", places), None)


def test_a_bench_is_taken_from_its_corner_and_a_run_is_read_as_it_was_made(tmp_path: Path) -> None:
    path = table(tmp_path, "id,x,y,battery_j", [(mote, 50 + mote / 2, 50, 1) for mote in range(4)])
    with pytest.raises(UserError, match="count them from one of its corners"):
        load_layout(path)
    assert len(layouts.layout_of_run(tmp_path).positions_m) == 4
    assert load_layout(table(tmp_path, "id,x,y", [(mote, mote / 2, 0) for mote in range(4)])).positions_m


@pytest.mark.parametrize("suffix", ["geojson", "gpkg"])
def test_polygons_in_a_collection_are_of_the_outline(tmp_path: Path, suffix: str) -> None:
    stray = shapely.LineString([(10.762, 46.8), (10.77, 46.8)])
    east = shapely.GeometryCollection([shapely.GeometryCollection([shapely.MultiPolygon([EAST])]), stray])
    whole = load_outline(outline(tmp_path / f"plain.{suffix}", WEST, EAST)).ground
    assert load_outline(outline(tmp_path / f"clipped.{suffix}", WEST, east)).ground.equals(whole)
    assert is_outline(outline(tmp_path / f"both.{suffix}", WEST.centroid, east), is_to_be_filled=True)


def test_both_lobes_of_a_polygon_that_crosses_itself_are_of_the_outline(tmp_path: Path) -> None:
    crossed = shapely.Polygon([(10.756, 46.8), (10.762, 46.804), (10.762, 46.8), (10.756, 46.804)])
    lobes, box = (load_outline(outline(tmp_path / "ice.geojson", one)).ground for one in (crossed, EAST))
    assert lobes.area == pytest.approx(box.area / 2)


@pytest.mark.parametrize("motes", range(40, 45))
def test_a_landslide_may_bury_the_whole_loss(motes: int) -> None:
    site = read_proposal(CIRQUE, Options(motes=motes, readings_per_hour=10, range_m=600)).site
    assert {int(one.lost.sum()) for one in landslides(site, 1, buried_percent=40)} == {motes * 2 // 5}


def test_far_north_no_sortie_outlasts_the_endurance(tmp_path: Path) -> None:
    """The site is 50 km from south to north, and its map understates the southern edge by 2.5%."""
    east, north = (
        [EARTH.fwd(13, 79, heading, km * 1_000)[:2] for km in kms]
        for heading, kms in ((90, range(2, 27, 2)), (0, range(0, 51, 2)))
    )
    options = Options(readings_per_hour=10, range_m=3_000)
    proposal = read_proposal(table(tmp_path, "lon,lat", east + north), options)
    origin = proposal.site.basin.geography.origin
    inland = [(longitude, latitude) for longitude, _ in east[2::5] for _, latitude in north[5::5]]
    take_offs_m = [origin.metres(*place) for place in east[2::5] + north[::4] + inland]
    times_s = []
    for flight in Flights(proposal, Drone(take_offs_m=take_offs_m, endurance_s=2_400)).all:
        for sortie in flight.sorties:
            flown = zip(*(origin.locate(*place_m) for place_m in sortie.round_trip_m), strict=True)
            times_s.append(sortie.time_s + (EARTH.line_length(*flown) - sortie.length_m) / sortie.speed_m_s)
    assert 2_300 < max(times_s) <= 2_400


@pytest.mark.long
def test_the_flash_budget_does_not_depend_on_how_many_hours_are_simulated(tmp_path: Path) -> None:
    """Flash is metered in whole blocks, so a few hours of it cannot be scaled up."""
    proposal = read_proposal(CIRQUE, Options(122, 488, range_m=140), "ideal")
    for hours in 2, 3:
        play(proposal.scenario, proposal.site, hours, tmp_path / str(hours), lambda _: None)
        budgets = {one.name: one for one in CalmRun(proposal.site, tmp_path / str(hours)).budgets}
        assert budgets["Flash"][1:3] == (True, "48 hours take 86 of the 194 KB that they may")


def test_a_radio_that_sleeps_is_in_reach_for_two_calls(tmp_path: Path) -> None:
    """At 46 m a mote at the edge of its lane is in reach for 48 m of the flight, and a call takes 8 s."""
    site = table(tmp_path, "id,x,y", [(mote, 23 * (mote // 2), 23 * (mote % 2)) for mote in range(20)])
    listening, sleeping = (
        Flights(read_proposal(site, Options(readings_per_hour=6, range_m=46), radio), Drone()).all
        for radio in ("ideal", "cc2420")
    )
    for quick, slow in zip(listening, sleeping, strict=True):
        rounding_m_s = 0.1
        assert 48 / slow.sorties[0].speed_m_s > 48 / (quick.sorties[0].speed_m_s + rounding_m_s) + 2 * 8


@pytest.mark.parametrize("endurance_s", [600, 400])
def test_it_is_also_where_a_lane_or_a_sortie_ends(tmp_path: Path, endurance_s: int) -> None:
    east_m = (
        "-23 -12 -3 16 -30 -47 43 -51 -58 -78 -56 -67 -46 -90 -20"
        " -24 -74 3 19 -96 33 -119 52 74 0 -6 23 32 25 6"
    )
    north_m = (
        "3 -23 -45 -15 -38 -18 -20 -50 7 -45 30 -70 -81 -80 -86"
        " -59 -99 -73 -48 -108 -74 -113 -52 -64 0 23 23 50 75 53"
    )
    places_m = zip(east_m.split(), north_m.split(), strict=True)
    site = table(tmp_path, "id,x,y", [(mote, *place_m) for mote, place_m in enumerate(places_m)])
    proposal = read_proposal(site, Options(readings_per_hour=4, range_m=46))
    longest_s = np.zeros(30)
    for sortie in Flights(proposal, Drone(endurance_s=endurance_s)).all[-1].sorties:
        route = shapely.LineString(sortie.round_trip_m)
        looks = shapely.line_interpolate_point(route, np.arange(0, route.length, sortie.speed_m_s / 10))
        for mote, place_m in enumerate(proposal.site.points):
            is_heard = np.hypot(shapely.distance(looks, shapely.Point(place_m)), sortie.height_m) <= 46
            passes_s = (len(list(run)) / 10 for heard, run in groupby(is_heard) if heard)
            longest_s[mote] = max([longest_s[mote], *passes_s])
    assert longest_s.min() >= 2 * 8 - 0.1


def test_the_batches_are_those_of_the_survey_that_is_made_from_it(tmp_path: Path) -> None:
    site = table(tmp_path, "id,x,y", [(mote, 10 * (mote // 5), 10 * (mote % 5)) for mote in range(30)])
    options = "-k", 120, "--window-hours", 60, "--range-m", 140, "--hours", 2, "--radio", "ideal"
    told = told_in_json("plan", site, *options, "--jobs", 1, "--tries", 0, "--out", tmp_path / "plan")
    frostline("survey", "new", tmp_path / "survey", "--scenario", tmp_path / "plan/scenario.toml")
    made = read_survey(tmp_path / "survey/survey.toml")
    assert made.shape and read_survey(tmp_path / "plan/as-given/survey.toml").shape == made.shape
    assert told["holding_time"]["flash_hours"] == HoldingTime.of(made).flash_hours
    frostline("sim", tmp_path / "plan/scenario.toml", "--hours", 1, "--out", tmp_path / "run")
    assert read_survey(tmp_path / "run/survey.toml").shape == made.shape


def test_no_sortie_is_refused_for_a_leg_that_has_no_mote(tmp_path: Path) -> None:
    """The lanes cross the empty corner between two arms, far from any take-off."""
    places_m = [(along, along) for along in range(0, 6_001, 300)]
    places_m += [(-along, along) for along in range(300, 6_001, 300)]
    site = table(tmp_path, "id,x,y", [(mote, *place_m) for mote, place_m in enumerate(places_m)])
    proposal = read_proposal(site, Options(readings_per_hour=10, range_m=900), "ideal")
    roll_call = Flights(proposal, Drone(take_offs_m=places_m[::2], endurance_s=400)).all[-1]
    assert roll_call.motes == len(places_m) and max(one.time_s for one in roll_call.sorties) <= 400


def test_the_drone_is_slow_enough_for_the_densest_part_of_its_route(tmp_path: Path) -> None:
    """Two hundred motes stand within 30 m of each other, at the end of a line of 10 km."""
    places_m = [(100 * mote, 0) for mote in range(100)]
    places_m += [(10_000 + mote // 20, mote % 20) for mote in range(200)]
    site = table(tmp_path, "id,x,y", [(mote, *place_m) for mote, place_m in enumerate(places_m)])
    proposal = read_proposal(site, Options(readings_per_hour=600, range_m=140, quorum=180), "ideal")
    (sortie,) = Flights(proposal, Drone()).all[-1].sorties
    hover_s = sum(one.hover_s for one in sortie.stops if math.dist(one.place_m, places_m[-1]) < 135)
    in_reach_s = (2 * 140 + 30) / sortie.speed_m_s + hover_s
    # A window's readings may come from their sources and in shares, at 20,000 bytes a second at best.
    assert in_reach_s >= 2 * 600 * 48 * (64 + 14) / 20_000 + 200 * 1  # and each mote has a second besides


def test_a_small_surveys_window_takes_time_to_fetch_too(tmp_path: Path) -> None:
    """Each of these motes holds 100 KB, and a flight takes 286 KB, which is over 10 s on the air."""
    site = table(tmp_path, "id,x,y", [(mote, 30 * (mote // 4), 30 * (mote % 4)) for mote in range(20)])
    proposal = read_proposal(site, Options(readings_per_hour=40, range_m=46), "ideal")
    (sortie,) = Flights(proposal, Drone()).all[-1].sorties
    assert 10 * sortie.speed_m_s < 48  # for which a mote at the edge of its lane is in reach
