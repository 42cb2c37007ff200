"""Planning on made-up terrain: links, the number of motes, the missions' clearance, and the map."""

import math
from itertools import groupby, pairwise
from pathlib import Path

import numpy as np
import pytest
import rasterio
from pymavlink import mavutil, mavwp
from scipy.special import fresnel

from frostline.csv_files import write_rows
from frostline.errors import UserError
from frostline.geo import terrain as terrain_module
from frostline.geo.terrain import load_terrain
from frostline.inputs.outlines import load_outline
from frostline.plan.diffraction import knife_edge_db, terrain_loss_db
from frostline.plan.flights import Drone, Flights
from frostline.plan.proposal import Options, read_proposal
from frostline.plan.radio import Radio, shortened_by
from frostline.routes.clearance import SLACK_M
from tests.support.commands import frostline, told_in_json
from tests.support.plan.made_up_terrain import heights_in, ridge, write_model
from tests.support.plan.terrain import BOUNDS_M, HERE, QUICKLY, terrain_of, two_rows
from tests.support.report.browser import PHONE_PX, opened

pytestmark = pytest.mark.slow

CIRQUE = Path(__file__).parents[2] / "scenarios" / "cirque.geojson"


@pytest.fixture(scope="module")
def made(tmp_path_factory: pytest.TempPathFactory) -> tuple[Path, dict]:
    folder = tmp_path_factory.mktemp("ridge")
    model = write_model(folder / "dem.tif", HERE, ridge(250, 60, 45), 900)
    site = two_rows(folder), "--origin", "10.75,46.8", "-k", 6, "--range-m", 150, "--terrain", model
    drone = "--take-off", "10.749,46.8", "--endurance-min", 5
    return folder, told_in_json("plan", *site, *drone, *QUICKLY, "--out", folder / "plan")


def test_heights_are_those_of_the_file(tmp_path: Path) -> None:
    terrain = terrain_of(tmp_path, lambda x, y: 2_000 + 80 * np.sin(x / 50) * np.cos(y / 70) + y / 5)
    places_m = np.random.default_rng(1).uniform(-500, 500, (200, 2))
    expected_m = heights_in(terrain.path, *np.transpose([HERE.locate(*one) for one in places_m]))
    np.testing.assert_allclose(terrain.heights_m(places_m), expected_m, atol=0.05)
    assert terrain.cell_m == pytest.approx(10, rel=0.01)


def test_a_model_may_be_in_degrees_and_in_scaled_integers(tmp_path: Path) -> None:
    transform = rasterio.Affine(0.001, 0, 10.7395, 0, -0.001, 46.8105)
    with rasterio.open(
        tmp_path / "dem.tif", "w", "GTiff", 21, 21, 1, "EPSG:4326", transform, "int16"
    ) as model:
        model.write(np.arange(21 * 21).reshape(21, 21), 1)
        model.scales, model.offsets = [0.5], [1_000]
    terrain = load_terrain(tmp_path / "dem.tif", HERE, BOUNDS_M, in_metres=True)
    assert terrain.heights_m([(0, 0), HERE.metres(10.751, 46.801)]) == pytest.approx([1_110, 1_100], abs=0.01)


@pytest.mark.parametrize(
    ("ground", "profile", "mend"),
    [
        (
            lambda x, y: np.where(abs(x) < 30, 0, 2_000),
            {"nodata": 0},
            "no height at 46.80000° N, 10.75000° E",
        ),
        (lambda x, y: np.where(abs(x) < 30, -9_999, 2_000), {}, "fill its voids"),
        (ridge(0, 1, 1), {"crs": None}, "name its system"),
        (ridge(0, 1, 1), {"crs": "EPSG:32633"}, "does not cover the site"),
    ],
)
def test_no_height_is_guessed(tmp_path: Path, ground, profile: dict, mend: str) -> None:
    with pytest.raises(UserError, match=mend):
        terrain_of(tmp_path, ground, **profile).heights_m([(100, 0), (0, 0)])


def test_what_is_no_model_or_cannot_be_placed_is_refused(tmp_path: Path, monkeypatch) -> None:
    site, options = two_rows(tmp_path), Options(readings_per_hour=6, range_m=150, terrain=CIRQUE)
    with pytest.raises(UserError, match="give --origin"):
        read_proposal(site, options)
    with pytest.raises(UserError, match="not an elevation model"):
        read_proposal(site, options, origin=HERE)
    monkeypatch.setattr(terrain_module, "find_spec", lambda _: None)
    with pytest.raises(UserError, match="needs the package rasterio"):
        read_proposal(site, options, origin=HERE)


def test_the_knife_edge_agrees_with_fresnels_integrals() -> None:
    nu = np.linspace(-0.7, 30, 100)
    sine, cosine = fresnel(nu)
    exact_db = -20 * np.log10(np.hypot(1 - cosine - sine, cosine - sine) / 2)
    np.testing.assert_allclose(knife_edge_db(nu), exact_db, atol=0.15)


def test_a_ridge_costs_what_its_knife_edge_does_and_a_slope_or_a_valley_nothing(tmp_path: Path) -> None:
    """The crest is 8 m over the line of sight, so ν is 8 √(2 / 0.123 × 2 / 50) = 6.45, which costs 29 dB."""
    ends_m = np.array([[-50.0, 0], [100, 0]]), np.array([[50.0, 0], [200, 0]])
    over, beside = terrain_loss_db(terrain_of(tmp_path, ridge(0, 10, 40), cell_m=2), *ends_m, 2, 2)
    assert (over, beside) == (pytest.approx(29, abs=0.4), 0)
    for ground in lambda x, y: 2_000 + x / 2, ridge(0, -10, 40):
        assert terrain_loss_db(terrain_of(tmp_path, ground), *ends_m, 0.3, 0.3) == pytest.approx(
            [0, 0], abs=0.01
        )


@pytest.mark.parametrize("loss", [None, 0.1])
def test_a_ridge_takes_only_the_links_that_cross_it(tmp_path: Path, loss: float | None) -> None:
    points = np.array([(-50.0, 0), (-50, 40), (50, 0), (50, 40)])
    radio = Radio(150, "rough", loss, "")
    level = radio.links(points, 1)
    assert all(len(heard) == 3 for heard in level)
    ridged = radio._replace(terrain=terrain_of(tmp_path, ridge(0, 15, 40)))
    assert ridged.links(points, 1) == [
        [one for one in heard if one[0] == n ^ 1] for n, heard in enumerate(level)
    ]
    assert ridged._replace(antenna_m=20).links(points, 1) == level


def test_a_ridge_calls_for_more_motes_and_a_slope_does_not(tmp_path: Path) -> None:
    origin = load_outline(CIRQUE).origin

    def needed(ground) -> int | None:
        model = ground and write_model(tmp_path / "dem.tif", origin, ground)
        return read_proposal(CIRQUE, Options(readings_per_hour=40, range_m=140, terrain=model)).motes_needed

    assert needed(None) == needed(lambda x, y: 2_500 + x / 4) < needed(ridge(500, 25, 100))
    assert needed(None) < needed(lambda x, y: 2_500 + 2 * np.sin(x / 30)), (
        "swells part nothing, but cost links"
    )


def test_no_leg_comes_under_its_clearance(made) -> None:
    """From the files alone, at every 20 cm or less."""
    folder, told = made
    names = [sortie["name"] for flight in told["flights"] for sortie in flight["sorties"]]
    for name in names:
        mission = mavwp.MAVWPLoader()
        mission.load(str(folder / "plan" / f"{name}.waypoints"))
        placed = (one for one in mission.wpoints if one.command != mavutil.mavlink.MAV_CMD_DO_CHANGE_SPEED)
        _, take_off, *waypoints, _ = placed
        assert {one.frame for one in waypoints} == {mavutil.mavlink.MAV_FRAME_GLOBAL_RELATIVE_ALT}
        legs = pairwise((one.y, one.x, one.z) for one in (take_off, *waypoints))
        *places, altitudes_m = np.concatenate([np.linspace(*leg, 3_000) for leg in legs]).T
        ground_m = heights_in(folder / "dem.tif", *places)
        clearances_m = altitudes_m + ground_m[0] - ground_m
        assert 30 <= clearances_m.min() <= clearances_m.max() <= 30 + SLACK_M + 2
        assert np.ptp(ground_m) > 50 or name != names[-1], "the roll call ends beyond the ridge"


def test_lanes_are_narrowed_until_no_mote_is_hidden(tmp_path: Path) -> None:
    """On level ground one lane would do, midway between two rows that each lie in a trench."""
    write_rows(tmp_path / "site.csv", "id,x,y", [(n, 160 * (n % 2), 100 * (n // 2)) for n in range(30)])
    model = write_model(
        tmp_path / "dem.tif", HERE, lambda x, y: 2_500 + np.minimum(60, 3 * abs(abs(x - 80) - 80))
    )
    options = Options(readings_per_hour=6, range_m=200)
    level, trenched = (
        Flights(read_proposal(tmp_path / "site.csv", one, origin=HERE), Drone()).all[-1]
        for one in (options, options._replace(terrain=model))
    )
    assert level.motes == trenched.motes == 30
    assert math.isclose(level.sorties[0].path_m[1][0], 80) and trenched.length_m > level.length_m


def test_it_says_what_ground_it_took(made, tmp_path: Path) -> None:
    assert "knife-edge diffraction, with antennas 2 m up" in (made[0] / "plan/plan.html").read_text()
    said = frostline(
        "plan", two_rows(tmp_path), "-k", 6, "--range-m", 150, *QUICKLY, "--out", tmp_path / "plan"
    )
    for text in said.output, (tmp_path / "plan/plan.html").read_text():
        assert "Flat ground was assumed" in text


def test_the_map_shows_the_ridge_lit_from_the_west(made) -> None:
    row_of_pixels = """
        const map = document.getElementById("map");
        return [...map.getContext("2d").getImageData(0, map.height / 2 - 45, map.width, 1).data];"""
    with opened(made[0] / "plan/plan.html", PHONE_PX) as page:
        greys = page.driver.execute_script(row_of_pixels)[::4]
        crest = len(greys) // 2
        west, east = np.median(greys[crest - 15 : crest - 5]), np.median(greys[crest + 5 : crest + 15])
        assert west > east + 50 > 100
        assert page.overflow_px() == 0


def test_the_wait_lasts_until_the_first_mote_comes_out_from_behind_a_ridge(tmp_path: Path) -> None:
    """They are all in range from the take-off, which is across the ridge."""
    write_rows(tmp_path / "site.csv", "id,x,y", [(n, 500 + 20 * (n // 2), 20 * (n % 2)) for n in range(12)])
    model = write_model(tmp_path / "dem.tif", HERE, ridge(450, 100, 45))
    options = Options(readings_per_hour=6, range_m=900, terrain=model)
    proposal = read_proposal(tmp_path / "site.csv", options, origin=HERE)
    for flight in Flights(proposal, Drone(speed_m_s=1, take_offs_m=[(0, 0)])).all:
        assert flight.wait_s > 200


@pytest.mark.long
@pytest.mark.parametrize("steepness", [2, 3, 4])
def test_a_radio_that_sleeps_in_a_trench_is_heard_for_two_calls(tmp_path: Path, steepness: int) -> None:
    write_rows(tmp_path / "site.csv", "id,x,y", [(n, 160 * (n % 2), 100 * (n // 2)) for n in range(30)])
    model = write_model(
        tmp_path / "dem.tif", HERE, lambda x, y: 2_500 + np.minimum(60, steepness * abs(abs(x - 80) - 80))
    )
    options = Options(readings_per_hour=6, range_m=200, terrain=model)
    proposal = read_proposal(tmp_path / "site.csv", options, origin=HERE)
    [sortie] = Flights(proposal, Drone(speed_m_s=20)).all[-1].sorties
    terrain, antenna_m = sortie.terrain, proposal.antenna_m
    times_s = np.arange(0, sortie.arrivals_s[-1], 0.25)
    drone = np.column_stack([np.interp(times_s, sortie.arrivals_s, axis) for axis in sortie.waypoints_m.T])
    up_m = drone[:, 2] - terrain.heights_m(drone[:, :2])
    for place in proposal.site.points:
        away_m = np.linalg.norm(drone - [*place, terrain.heights_m([place])[0] + antenna_m], axis=1)
        losses_db = terrain_loss_db(terrain, np.tile(place, (len(drone), 1)), drone[:, :2], antenna_m, up_m)
        spells = groupby(away_m <= shortened_by(200, losses_db))
        assert max(len(list(looks)) / 4 for is_heard, looks in spells if is_heard) >= 2 * 8
