"""What a team buys and flies by: the radio, the motes, the 40% loss, and the files for the field."""

import json
import math
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest
import shapely
from pymavlink import mavutil, mavwp
from pyproj import Geod

from frostline.csv_files import rows_of, write_rows
from frostline.errors import UserError
from frostline.formats.survey import Survey
from frostline.geo import gdal
from frostline.inputs.layouts import load_layout, load_route
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.plan.landslides import can_seal
from frostline.plan.proposal import Options, read_proposal
from frostline.plan.radio import Radio
from frostline.routes.paths import met_along, sweep
from frostline.sim.scenario.resolve import load_scenario
from tests.support.commands import frostline, told_in_json

pytestmark = pytest.mark.slow

OUTLINE = Path(__file__).parents[2] / "scenarios" / "long-tongue.geojson"
RANGE_M = 120
QUICKLY = "--radio", "ideal", "--hours", 3, "--jobs", 1
MAVLINK = mavutil.mavlink


def named_site(folder: Path, motes: int) -> Path:
    """Rows of ten, about 33 m apart both ways."""
    rows = [(f"HEF-{n + 1}", 10.75 + 0.00044 * (n % 10), 46.8 + 0.0003 * (n // 10)) for n in range(motes)]
    write_rows(folder / "site.csv", "name,longitude,latitude", rows)
    return folder / "site.csv"


def arguments(folder: Path, motes: int, *options: object) -> list[object]:
    return [
        "plan",
        named_site(folder, motes),
        "--range-m",
        RANGE_M,
        "--out",
        folder / "plan",
        *QUICKLY,
        *options,
    ]


@pytest.fixture(scope="module")
def made(tmp_path_factory: pytest.TempPathFactory) -> tuple[Path, dict]:
    folder = tmp_path_factory.mktemp("named")
    return folder / "plan", told_in_json(*arguments(folder, 100, "-k", 20))


def test_a_link_budget_gives_the_range() -> None:
    """40.2 dB go in the first metre, and 33 dB in each decade after it."""
    options = Options(readings_per_hour=50, power_dbm=-1, sensitivity_dbm=-94.2, antenna_dbi=6.5)
    assert read_proposal(OUTLINE, options).range_m == pytest.approx(100)


def test_the_median_link_delivers_half_at_the_range() -> None:
    pairs = np.array([(10_000.0 * pair + x, 0) for pair in range(2_000) for x in (0, RANGE_M)])
    links = Radio(RANGE_M, "rough", None, "").links(pairs, 1)
    assert np.median([heard[0][1] if heard else 0 for heard in links]) == pytest.approx(0.5, abs=0.04)


def test_an_outline_gets_the_motes_that_it_needs() -> None:
    near, far = (read_proposal(OUTLINE, Options(readings_per_hour=50, range_m=one)) for one in (150, 300))
    assert near.motes_needed / far.motes_needed == pytest.approx(4, rel=0.2)
    for proposal in near, far:
        site = proposal.site
        assert len(site.basin) == proposal.motes_needed
        assert shapely.contains_xy(site.ground, site.points).all()
        assert site.graph.largest_part().all() and site.covered > 0.9


def test_it_does_not_say_that_fewer_motes_than_it_tried_are_what_is_needed() -> None:
    proposal = read_proposal(OUTLINE, Options(300, 20, 400))
    said = proposal.describe_motes_needed()
    assert said.startswith(
        f"Only these 300 motes were held against the budgets. {proposal.motes_needed} would"
    )
    assert "needs" not in said and said.endswith("but may fail them.")


def test_it_needs_more_motes_if_the_loss_would_leave_no_quorum() -> None:
    proposal = read_proposal(OUTLINE, Options(motes=333, readings_per_hour=400, range_m=300, quorum=460))
    assert len(proposal.site.basin) == 333
    assert 0.6 * proposal.motes_needed > proposal.scenario.quorum == 460
    assert "keep a quorum" in proposal.describe_motes_needed()


def test_motes_that_only_cover_it_are_not_said_to_keep_a_quorum_that_was_fitted_to_more() -> None:
    proposal = read_proposal(OUTLINE, Options(motes=333, readings_per_hour=400, range_m=300))
    assert 0.6 * proposal.motes_needed < proposal.scenario.quorum <= 0.6 * 333
    assert "quorum" not in proposal.describe_motes_needed()


@pytest.mark.long
def test_sixty_motes_at_five_readings_an_hour_stop_sealing_after_the_loss(tmp_path: Path) -> None:
    result = frostline(*arguments(tmp_path, 60, "-k", 5))
    assert result.exit_code == 1
    assert result.output.count("fails") == 1
    assert "fails: 0% sealed within 3 hours" in result.output
    assert "36 survivors are too few for a quorum of 6 and 40 holders" in result.output


def test_with_stripes_a_plan_knows_that_a_seal_takes_a_third() -> None:
    survey = Survey("striped", 4_000, 1_600, DEFAULT_PROTOCOL, bytes(32))
    assert survey.stripes == 2
    assert can_seal(survey, 1_420) and not can_seal(survey, 4_000 // 3)


def test_a_sound_plan_seals_after_losing_forty_percent(made) -> None:
    out, told = made
    assert told["holds"] and told["landslide"]["sealed_percent"] == 100
    assert len(list((out / "landslide/flights/0").glob("*.bin"))) == 60


def test_a_landslide_may_be_placed_but_only_at_the_site(tmp_path: Path) -> None:
    with pytest.raises(UserError, match="give longitude then latitude"):
        frostline(*arguments(tmp_path, 20, "-k", 5, "--landslide", "46.8,10.75"))
    told = told_in_json(*arguments(tmp_path, 20, "-k", 5, "--landslide", "10.751,46.8"))
    assert told["landslide"]["place"] == [10.751, 46.8]


@pytest.mark.parametrize("name", ["plan.gpkg", "motes.gpx", "as-given/motes.csv"])
def test_every_mote_comes_back_with_its_name_and_place(made, name: str) -> None:
    out, _ = made
    positions_m, _, geography = load_layout(out / name)
    given = list(rows_of(out.parent / "site.csv"))
    assert geography.names == tuple(row["name"] for row in given)
    expected = [(float(row["longitude"]), float(row["latitude"])) for row in given]
    np.testing.assert_allclose([geography.locate(*one) for one in positions_m], expected, rtol=0, atol=3e-7)


@pytest.mark.parametrize(("name", "layer"), [("plan.gpkg", "motes"), ("motes.gpx", "waypoints")])
def test_a_plans_motes_keep_their_ids_when_sorted_or_thinned(made, tmp_path, name: str, layer: str) -> None:
    def copy(path: Path, features: list[gdal.Feature]) -> Path:
        gdal.write_layer(path, layer, features)
        return path

    keys = ("id", "name", "battery_j", "x", "y", "desc")
    motes = [
        gdal.Feature(shape, {key: fields[key] for key in keys if key in fields})
        for shape, fields in gdal.read_features(made[0] / name, gdal.POINTS, "a layout")
    ]
    assert load_layout(copy(tmp_path / f"sorted-{name}", motes[::-1])) == load_layout(made[0] / name)
    with pytest.raises(UserError, match="no mote 0"):
        load_layout(copy(tmp_path / f"thinned-{name}", motes[1:]))


@pytest.mark.skipif(not shutil.which("ogrinfo"), reason="GDAL's ogrinfo is not installed")
@pytest.mark.parametrize(
    ("name", "layer", "count"),
    [
        ("plan.gpkg", "motes", 100),
        ("plan.gpkg", "routes", 3),
        ("plan.gpkg", "ground", 1),
        ("motes.gpx", "waypoints", 100),
    ],
)
def test_ogrinfo_opens_the_files(made, name: str, layer: str, count: int) -> None:
    told = subprocess.run(
        ["ogrinfo", "-so", made[0] / name, layer], capture_output=True, text=True, check=True
    )
    assert not told.stderr
    assert f"Feature Count: {count}\n" in told.stdout and "Extent: (10.7" in told.stdout


def test_pymavlink_loads_each_mission_and_it_is_as_long_as_was_said(made) -> None:
    out, told = made
    assert [flight["name"] for flight in told["flights"]] == ["pull", "next", "roll-call"]
    for flight in told["flights"]:
        mission = mavwp.MAVWPLoader()
        mission.load(str(out / f"{flight['name']}.waypoints"))
        _, take_off, above, speed, *waypoints, back = mission.wpoints
        waypoints.insert(0, above)
        assert (take_off.command, back.command) == (
            MAVLINK.MAV_CMD_NAV_TAKEOFF,
            MAVLINK.MAV_CMD_NAV_RETURN_TO_LAUNCH,
        )
        assert (speed.command, speed.param2) == (MAVLINK.MAV_CMD_DO_CHANGE_SPEED, flight["speed_m_s"])
        assert {(one.frame, one.z) for one in waypoints} == {(MAVLINK.MAV_FRAME_GLOBAL_TERRAIN_ALT, 30)}
        assert (waypoints[-1].x, waypoints[-1].y) == (take_off.x, take_off.y)
        flown = [take_off, *waypoints]
        length_m = Geod(ellps="WGS84").line_length([one.y for one in flown], [one.x for one in flown])
        assert flight["length_m"] == pytest.approx(length_m, rel=0.01)
        assert flight["time_s"] == pytest.approx(length_m / speed.param2 + 30 / 2.5 + 30 / 1.5, rel=0.02)


def test_the_missions_reach_a_quorum_and_every_mote(made) -> None:
    out, _ = made
    scenario = load_scenario(out / "scenario.toml")
    basin = scenario.basin
    pull, other, roll_call = (
        met_along(
            load_route(out / name, basin.geography.origin), basin.positions_m, math.sqrt(RANGE_M**2 - 30**2)
        )
        for name in ("pull.waypoints", "next.waypoints", "roll-call.waypoints")
    )
    assert min(len(pull), len(other)) > scenario.quorum and len(roll_call) == 100
    assert len(other.keys() - pull.keys()) > scenario.quorum / 2


@pytest.mark.parametrize("reach_m", [20, 100, 5_000])
def test_a_sweep_passes_every_mote(reach_m: float) -> None:
    places = read_proposal(OUTLINE, Options(300, 50, 300)).site.basin.positions_m
    assert len(met_along(sweep(places, reach_m), places, reach_m)) == 300


def test_without_the_gis_extra_it_writes_the_missions_and_says_what_is_missing(tmp_path, monkeypatch) -> None:
    monkeypatch.setattr(gdal, "is_installed", lambda: False)
    said = frostline(*arguments(tmp_path, 20, "-k", 5)).output
    assert "pull.waypoints" in said and "plan.gpkg" not in said and "pip install" in said


def test_a_site_in_metres_is_put_on_the_earth_by_its_origin(tmp_path: Path) -> None:
    write_rows(tmp_path / "site.csv", "id,x,y", [(n, 30 * (n % 4), 30 * (n // 4)) for n in range(16)])
    site = "plan", tmp_path / "site.csv", "-k", 5, "--range-m", 50, "--out", tmp_path / "plan", *QUICKLY
    with pytest.raises(UserError, match="fly lower"):
        frostline(*site, "--height-m", 50)
    told = json.loads(frostline(*site, "--origin", "-145.5,65", "--json").stdout)
    assert {flight["height_m"] for flight in told["flights"]} == {25}
    assert gdal.read_features(tmp_path / "plan/plan.gpkg", gdal.POINTS, "")[0].shape.coords[0] == (-145.5, 65)


@pytest.mark.longest
def test_what_it_proposes_holds_where_a_landslide_splits_the_survivors(tmp_path: Path) -> None:
    """The landslide cuts the end off a strip of ground: too many motes for another quorum to mend it."""
    write_rows(tmp_path / "strip.csv", "id,x,y", [(n, 30 * (n // 5), 30 * (n % 5)) for n in range(150)])
    site = "plan", tmp_path / "strip.csv", "-k", 10, "--range-m", 70, "--loss", 0.1, "--landslide", "200,60"
    told = told_in_json(*site, *QUICKLY, "--out", tmp_path / "split")
    assert told["landslide"]["holds"] is False and told["landslide"]["stopping"]
    (remedy,) = told["remedies"]
    assert told_in_json(*site, *QUICKLY, *remedy, "--out", tmp_path / "mended")["landslide"]["holds"]
