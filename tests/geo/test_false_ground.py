"""Rasters that are no terrain are refused, and real terrain is not, however steep or low."""

import subprocess
from pathlib import Path

import numpy as np
import pytest
import rasterio
from matplotlib.cbook import get_sample_data
from matplotlib.colors import LightSource
from scipy.ndimage import gaussian_filter, zoom

from frostline.csv_files import write_rows
from frostline.errors import UserError
from frostline.formats.origin import Origin
from frostline.geo.false_ground import false_cells, why_not_terrain
from frostline.geo.terrain import load_terrain
from frostline.plan.flights import Drone, Flights
from frostline.plan.proposal import Options, read_proposal
from tests.support.commands import frostline
from tests.support.plan.made_up_terrain import write_model

pytestmark = pytest.mark.slow

HERE = Origin.at(10.75, 46.8)
TAKE_OFF_M = -300, 100
CELL_M = 30


def mountain(x, y):
    return 2_900 + y / 6 + 60 * np.sin(x / 170) * np.cos(y / 230)


def tundra(x, y):
    return 150 + x / 80 + 4 * np.sin(y / 200)


def coast(x, y):
    """The sea lies south of a bay that reaches in between the motes."""
    return np.maximum(0, (y + 100 - 250 * np.exp(-(((x - 450) / 70) ** 2))) / 4)


def slope_of(heights, cell_m=CELL_M):
    return np.degrees(np.arctan(np.hypot(*np.gradient(heights, cell_m))))


def aspect_of(heights):
    return np.degrees(np.arctan2(*np.gradient(heights))) % 360


def hillshade_of(heights, cell_m=CELL_M):
    return 255 * LightSource().hillshade(heights, dx=cell_m, dy=cell_m)


def round_about(x_m, y_m, radius_m):
    return lambda x, y: np.hypot(x - x_m, y - y_m) < radius_m


PLACES = {
    "one cell between motes": round_about(450, 150, 22),
    "a few cells under the take-off": round_about(*TAKE_OFF_M, 35),
    "on the way out": lambda x, y: (abs(x + 150) < 30) & (abs(y - 100) < 400),
    "a third of the site": round_about(450, 150, 200),
    "from the edge": lambda x, y: x > 700,
    "a strip from edge to edge": lambda x, y: abs(x - 450) < 30,
    "all but a corner": lambda x, y: x + y > -350,
    "all": lambda x, y: x > -np.inf,
}


def site_in(folder: Path) -> Path:
    write_rows(folder / "site.csv", "id,x,y", [(n, 300 * (n // 2), 300 * (n % 2)) for n in range(8)])
    return folder / "site.csv"


def fly_over(folder: Path, ground, cell_m=CELL_M, tags=None, in_metres=True, **profile):
    model = write_model(folder / "dem.tif", HERE, ground, 1_800, cell_m, "", **profile)
    with rasterio.open(model, "r+") as file:
        for key, value in (tags or {}).items():
            setattr(file, key, [value])
    options = Options(readings_per_hour=6, range_m=450, terrain=model, terrain_in_metres=in_metres)
    proposal = read_proposal(site_in(folder), options, origin=HERE)
    return Flights(proposal, Drone(take_offs_m=[TAKE_OFF_M])).all[-1].sorties[0]


def test_the_command_writes_no_mission_over_a_void_of_zeros(tmp_path: Path) -> None:
    void = round_about(450, 150, 35)
    model = write_model(tmp_path / "dem.tif", HERE, lambda x, y: mountain(x, y) * ~void(x, y), 1_800, CELL_M)
    site = site_in(tmp_path), "--origin", "10.75,46.8", "-k", 6, "--range-m", 450, "--terrain", model
    with pytest.raises(UserError, match=r"no height at 46\.801\d+° N, 10\.75[56]\d+° E"):
        frostline("plan", *site, "--radio", "ideal", "--hours", 2, "--tries", 0, "--out", tmp_path / "plan")
    assert not (tmp_path / "plan").exists()


@pytest.mark.parametrize("value", [0, -1, -9_999, -32_768, np.nan, -3.4e38, 8_888])
@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize("ground", [mountain, tundra])
def test_a_void_that_is_not_declared_is_refused(tmp_path: Path, ground, place: str, value: float) -> None:
    with pytest.raises(UserError, match=r"has no height|may be no elevation model"):
        fly_over(tmp_path, lambda x, y: np.where(PLACES[place](x, y), value, ground(x, y)))


@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize("value", [0, -9_999, -32_768])
def test_a_scale_and_an_offset_do_not_turn_a_void_into_ground(tmp_path: Path, place: str, value: int) -> None:
    def stored(x, y):
        return np.where(PLACES[place](x, y), value, 20 * (mountain(x, y) - 2_400))

    with pytest.raises(UserError, match="has no height"):
        fly_over(tmp_path, stored, tags={"scales": 0.05, "offsets": 2_400}, dtype="int16")


@pytest.mark.parametrize("error_m", [-900, -200, -40, 40, 200, 900])
@pytest.mark.parametrize("place", ["one cell between motes", "a few cells under the take-off"])
def test_a_pit_or_a_spike_is_refused(tmp_path: Path, place: str, error_m: float) -> None:
    with pytest.raises(UserError, match="has no height"):
        fly_over(tmp_path, lambda x, y: mountain(x, y) + error_m * PLACES[place](x, y))


@pytest.mark.parametrize("place", ["a third of the site", "from the edge", "one cell between motes"])
def test_a_void_that_was_resampled_is_refused(tmp_path: Path, place: str) -> None:
    def blurred(x, y):
        return gaussian_filter(mountain(x, y) * ~PLACES[place](x, y), 0.6)

    with pytest.raises(UserError, match="has no height"):
        fly_over(tmp_path, blurred)


@pytest.mark.parametrize(
    ("values", "profile", "why"),
    [
        (lambda z: hillshade_of(z), {"dtype": "uint8"}, "single bytes"),
        (lambda z: hillshade_of(z), {}, "as in a hillshade"),
        (lambda z: hillshade_of(z) / 255, {}, "an index"),
        (slope_of, {}, "a map of slopes"),
        (aspect_of, {}, "a map of slopes"),
        (lambda z: 255 * (z > 2_900), {"dtype": "int16"}, "a mask"),
        (lambda z: z, {"count": 3}, "3 bands"),
        (lambda z: z / 20, {"count": 3, "dtype": "uint8"}, "but an image"),
        (lambda z: np.random.default_rng(1).normal(2_000, 300, z.shape), {"dtype": "uint16"}, "in an image"),
        (lambda z: z / 0.3048, {"tags": {"units": "ft"}}, "heights are in ft"),
        (lambda z: (z - 1_000) / 0.3048, {}, "or feet"),
        (lambda z: (z - 2_900) / 20, {}, "changes in height"),
        (lambda z: np.array([311, 322, 332, 335, 512])[(z // 60 % 5).astype(int)], {}, "a map of classes"),
        (lambda z: 10 * z, {}, "no elevation model in metres"),
    ],
)
def test_what_is_no_terrain_is_refused(tmp_path: Path, values, profile: dict, why: str) -> None:
    with pytest.raises(UserError, match=why):
        fly_over(tmp_path, lambda x, y: values(mountain(x, y)), **profile)


@pytest.mark.parametrize("rows", [1, 2])
def test_a_seam_from_edge_to_edge_is_refused(tmp_path: Path, rows: int) -> None:
    with pytest.raises(UserError, match="has no height"):
        fly_over(tmp_path, lambda x, y: mountain(x, y) - 300 * ((x > 440) & (x <= 440 + rows * CELL_M)))


@pytest.mark.parametrize(("name", "band"), [("dem.tif", 0), ("dem.tif", 1), ("dem_ft.tif", None)])
def test_feet_are_told_by_a_tag_or_the_files_name(tmp_path: Path, name: str, band: int | None) -> None:
    model = write_model(tmp_path / name, HERE, mountain, 1_800, CELL_M, "")
    if band is not None:
        with rasterio.open(model, "r+") as file:
            file.update_tags(band, UNITS="feet")
    with pytest.raises(UserError, match=r"are in feet|says feet"):
        load_terrain(model, HERE, (0, 0, 500, 500))


def test_a_map_in_feet_leaves_the_heights_in_doubt(tmp_path: Path) -> None:
    with pytest.raises(UserError, match="its map is in US survey foot"):
        fly_over(tmp_path, mountain, crs="+proj=utm +zone=32 +datum=WGS84 +units=us-ft")


@pytest.mark.parametrize("cell_m", [5, 30])
@pytest.mark.parametrize(
    "ground",
    [
        mountain,
        tundra,
        coast,
        lambda x, y: coast(x, y).round(),
        lambda x, y: 6 * coast(x, y),  # a fjord
        lambda x, y: coast(x, y) / 30,
        lambda x, y: np.where(y < -60, 0, 120 + y / 10),  # the sea under a cliff
        lambda x, y: np.maximum(0, np.hypot(x - 450, y - 150) - 100) / 20 * (y > -1_000),  # a lagoon
        lambda x, y: mountain(x, y) + 600 * (x + y / 3 > 500),  # a sheer cliff through the site
        lambda x, y: mountain(x, y) + 800 * np.clip((x + y / 3 - 450) / 40, 0, 1),
        lambda x, y: mountain(x, y) + np.maximum(0, 400 - 2 * np.hypot(x - 450, y - 150)),  # a horn
        lambda x, y: mountain(x, y) + 200 * round_about(450, 150, 120)(x, y),  # a tower
        lambda x, y: np.maximum(mountain(x, y), 2_910),  # lakes
    ],
)
def test_steep_and_coastal_ground_is_flown_over(tmp_path: Path, ground, cell_m: float) -> None:
    sortie = fly_over(tmp_path, ground, cell_m)
    assert sortie.ground_m == pytest.approx(ground(*np.array(TAKE_OFF_M, float)), abs=1)


def test_a_file_that_names_its_unit_is_taken_at_its_word(tmp_path: Path) -> None:
    def plain(x, y):
        return 12 + x / 500

    with pytest.raises(UserError, match="gdal_translate -mo unit=metre"):
        fly_over(tmp_path, plain)
    assert fly_over(tmp_path, plain, tags={"units": "metre"}).ground_m == pytest.approx(11.4, abs=0.1)


@pytest.mark.parametrize(
    "values", [mountain, lambda x, y: tundra(x, y) / 0.3048, lambda x, y: 272 + x / 200 + y / 300]
)
def test_metres_feet_and_kelvin_look_alike_so_a_unit_that_is_not_stated_is_asked_for(
    tmp_path, values
) -> None:
    model = write_model(tmp_path / "dem.tif", HERE, values, 1_800, CELL_M, "")
    with pytest.raises(UserError, match="give --terrain-in-metres"):
        load_terrain(model, HERE, (0, 0, 500, 500))


def test_a_vertical_datum_states_the_unit_of_heights_but_not_of_slopes_made_from_them(tmp_path) -> None:
    with_datum = {"crs": "EPSG:32632+5773", "in_metres": None}
    assert fly_over(tmp_path, mountain, **with_datum).ground_m > 2_000
    with pytest.raises(UserError, match="a map of slopes"):
        fly_over(tmp_path, lambda x, y: slope_of(mountain(x, y)), **with_datum)


def test_the_advised_command_settles_a_plain_that_cannot_be_edited_in_place(tmp_path) -> None:
    model = write_model(tmp_path / "dem.tif", HERE, lambda x, y: 12 + x / 500, 1_800, CELL_M, "")
    subprocess.run(["gdal_translate", "-of", "COG", model, "cog.tif"], cwd=tmp_path, check=True)
    with pytest.raises(UserError) as doubt:
        load_terrain(tmp_path / "cog.tif", HERE, (0, 0, 500, 500))
    subprocess.run(str(doubt.value).rpartition("as in: ")[2].split(), cwd=tmp_path, check=True)
    assert load_terrain(tmp_path / "metres.tif", HERE, (0, 0, 500, 500)).heights_m([(0, 0)]) == pytest.approx(
        12
    )


@pytest.fixture(scope="module")
def hills_m() -> np.ndarray:
    """Measured ground, which matplotlib ships: 344 by 403 cells of about 80 m."""
    return get_sample_data("jacksboro_fault_dem.npz")["elevation"].astype(np.float32)


@pytest.mark.parametrize(("cell_m", "finer"), [(80, 1), (30, 1), (20, 4)])
def test_measured_ground_has_no_false_cell(hills_m, cell_m: float, finer: int) -> None:
    """In cells of 30 m it is as steep as the Alps."""
    for heights_m in zoom(hills_m, finer), np.maximum(zoom(hills_m, finer) - 450, 0):
        assert why_not_terrain(heights_m, heights_m, cell_m) is None
        assert not false_cells(heights_m, heights_m <= 0, cell_m).enclosed.any()


def test_what_is_derived_from_measured_ground_is_told_from_it_even_on_a_coast(hills_m) -> None:
    coast_m = np.maximum(hills_m - 450, 0)
    for lowland_m in hills_m / 4, coast_m / 10:
        assert why_not_terrain(lowland_m, lowland_m, 80) is None
    for heights_m in hills_m, coast_m:
        for values in slope_of(heights_m, 80), hillshade_of(heights_m, 80), aspect_of(heights_m):
            assert why_not_terrain(values, values, 80)
