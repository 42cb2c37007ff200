"""Which polygons of an outline are ground, and outlines or sites that are very large."""

import json
import subprocess
from pathlib import Path

import numpy as np
import pytest
import shapely

from frostline.cli import progress
from frostline.errors import UserError
from frostline.formats.origin import Origin
from frostline.inputs.outlines import load_outline
from frostline.plan.proposal import Options, read_proposal
from frostline.sim.scenario.resolve import resolve_scenario

pytestmark = pytest.mark.slow

HERE = Origin.of_box(10.7, 46.8, 46.809)
ICE, ROCK, ISLAND = (
    shapely.box(0, 0, 1_000, 1_000),
    shapely.box(200, 200, 600, 700),
    shapely.box(300, 300, 400, 400),
)
LAKE = shapely.box(900, 0, 1_200, 100)  # it reaches 100 m into the ice


def saved(folder: Path, *features, suffix: str = ".geojson") -> Path:
    def in_degrees(places_m):
        return places_m / HERE[2:] + HERE[:2]

    listed = [
        {
            "type": "Feature",
            "properties": its,
            "geometry": shapely.transform(shape, in_degrees).__geo_interface__,
        }
        for shape, its in features
    ]
    (path := folder / "ice.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": listed}))
    if suffix != path.suffix:
        subprocess.run(["ogr2ogr", "-t_srs", "EPSG:32632", path.with_suffix(suffix), path], check=True)
    return path.with_suffix(suffix)


def glims(shape, line_type: str, date: str = "2015-08-26T00:00:00"):
    return shape, {"LINE_TYPE": line_type, "src_date": date}


@pytest.mark.parametrize("suffix", [".geojson", ".gpkg", ".shp"])
@pytest.mark.parametrize(
    ("features", "hectares"),
    [
        ([glims(ICE, "glac_bound"), glims(ROCK, "intrnl_rock")], 80),
        ([glims(ROCK, "supra_lake"), glims(LAKE, "pro_lake"), glims(ICE, "glac_bound")], 79),
        ([glims(ICE, "glac_bound"), glims(ROCK, "debris_cov"), glims(ICE.buffer(50), "basin_bound")], 100),
        ([glims(ICE, "glac_bound"), glims(ROCK, "intrnl_rock"), glims(ISLAND, "glac_bound")], 81),
        ([glims(ICE - ROCK, "glac_bound"), glims(ROCK, "intrnl_rock")], 80),
        ([glims(ROCK, "intrnl_rock")], 20),
        ([(ICE, {"class": "glacier"}), (ROCK, {"class": "Nunatak"})], 80),
        ([(ICE, {"name": "site"}), (ROCK, {"name": "rock glacier"})], 100),
        ([(ICE - ROCK, {})], 80),
        ([(ICE - ROCK, {"class": "ice"}), (ROCK, {"class": "rock"})], 80),
        ([(ICE, {"name": "site"}), (ROCK, {"name": "Nunatak 1"})], 80),
        ([(ICE, {"exclude": 0}), (ROCK, {"exclude": 1})], 80),
        ([(ICE, {"class": "ice"}), (LAKE, {"class": "lake"})], 99),
        ([(ICE, {"name": "Toolik Lake"}), (LAKE, {"name": "rock"})], 102),
        ([(shapely.MultiPolygon([ICE, ROCK, ISLAND]), {})], 81),
        ([(ICE - ROCK, {"use": "ice"}), (ISLAND, {"use": "ice"}), (ROCK, {"use": "exclude"})], 80),
        *(
            ([(ICE, {"line_type": "glac_bound", "use": ""}), (ROCK, {"line_type": "", "use": use})], 80)
            for use in ("exclude", "hole", "rock outcrop")
        ),
    ],
)
def test_holes_are_no_ground(tmp_path: Path, features, hectares: int, suffix: str) -> None:
    ground = load_outline(saved(tmp_path, *features, suffix=suffix)).ground
    assert ground.area == pytest.approx(hectares * 10_000, rel=1e-3)


@pytest.mark.parametrize("suffix", [".geojson", ".gpkg"])
@pytest.mark.parametrize(
    "rock", [ROCK.boundary, (ROCK - ISLAND).boundary, shapely.GeometryCollection([ROCK.boundary])]
)
def test_rock_that_is_drawn_as_a_line_is_not_passed_over_in_silence(tmp_path, caplog, rock, suffix) -> None:
    load_outline(saved(tmp_path, (ICE, {"class": "ice"}), (rock, {"class": "rock"}), suffix=suffix))
    assert "still gets motes" in caplog.text


def test_a_polygon_within_another_is_not_silently_ground(tmp_path: Path, caplog) -> None:
    load_outline(saved(tmp_path, (ICE, {}), (ROCK, {"name": "Fels"})))
    assert "1 of its 2 polygons count as ground, though within others" in caplog.text


def test_no_mote_is_planned_on_the_rock(tmp_path: Path) -> None:
    path = saved(tmp_path, glims(ICE, "glac_bound"), glims(ROCK, "intrnl_rock"))
    points = read_proposal(path, Options(readings_per_hour=20, range_m=140)).site.points
    assert len(points) > 100 and not shapely.contains_xy(ROCK.buffer(-1), points).any()


@pytest.mark.parametrize("suffix", [".geojson", ".gpkg"])
def test_what_glims_leaves_in_doubt_is_refused(tmp_path: Path, suffix: str) -> None:
    dates = glims(ICE, "glac_bound", "1850-09-01T00:00:00"), glims(ROCK, "glac_bound")
    with pytest.raises(UserError, match="the same ice as of 1850-09-01 and of 2015-08-26"):
        load_outline(saved(tmp_path, *dates, suffix=suffix))
    with pytest.raises(UserError, match="line_type is 'moraine'"):
        load_outline(saved(tmp_path, glims(ICE, "glac_bound"), glims(ROCK, "moraine")))


@pytest.mark.parametrize("value", ["null", '"n/a"', "NaN"])
def test_a_polygon_with_a_broken_corner_is_not_passed_over(tmp_path: Path, value: str) -> None:
    path = saved(tmp_path, glims(ICE, "glac_bound"), glims(ROCK, "intrnl_rock"))
    path.write_text(path.read_text().replace("10.7,", f"{value},", 1))
    with pytest.raises(UserError, match=f"feature 1: a coordinate is {value}"):
        load_outline(path)


def test_neighbours_may_be_of_two_dates(tmp_path: Path) -> None:
    path = saved(tmp_path, glims(ICE, "glac_bound"), glims(LAKE, "glac_bound", "2003-08-01T00:00:00"))
    assert load_outline(path).ground.area == pytest.approx(1_020_000, rel=1e-3)


@pytest.mark.long
def test_an_outline_of_very_many_corners_is_simplified(tmp_path: Path) -> None:
    """Noise makes it cross itself all the way round."""
    turns = np.linspace(0, 2 * np.pi, 100_000)
    noise_m = np.random.default_rng(1).normal(0, 0.1, (len(turns), 2))
    ring = 500 * np.column_stack([np.cos(turns), np.sin(turns)]) + 500 + noise_m
    ground = load_outline(saved(tmp_path, (shapely.Polygon(ring, [ROCK.exterior]), {}))).ground
    assert shapely.count_coordinates(ground) < 25_000
    assert ground.area == pytest.approx(np.pi * 500**2 - ROCK.area, rel=2e-3)


def test_too_many_motes_are_refused_before_any_is_placed(tmp_path: Path) -> None:
    path = saved(tmp_path, (shapely.box(0, 0, 20_000, 20_000), {}))
    with pytest.raises(UserError, match=r"needs at least 55,\d+ motes, .* a plan takes 30,000"):
        read_proposal(path, Options(readings_per_hour=40, range_m=140))
    with pytest.raises(UserError, match="--motes asks for 900,000 motes"):
        read_proposal(path, Options(900_000, 40, range_m=1_400))
    ground = {"basin": {"motes": 900_000}, "radio": {"neighbours": 10, "loss": 0.1}}
    with pytest.raises(UserError, match="`motes` is 900,000; make it 35,536 or less"):
        resolve_scenario({"name": "vast", "seed": 1, "hours": 1, "readings_per_hour": 40, **ground})


def test_long_work_says_what_it_does_off_a_terminal_too(monkeypatch, capsys) -> None:
    monkeypatch.setattr(progress.time, "monotonic", lambda: now_s)
    now_s = 0
    with progress.status_line(is_logged=True) as say:
        for now_s in range(50):
            say(f"second {now_s}")
    assert capsys.readouterr().err == "frostline: second 20\nfrostline: second 40\n"


def test_ground_that_is_added_to_glims_is_not_silently_a_hole_by_its_name(tmp_path, caplog) -> None:
    load_outline(
        saved(tmp_path, (ICE, {"line_type": "glac_bound"}), (LAKE, {"name": "Black Rock forefield"}))
    )
    assert "1 of its 2 polygons count as holes" in caplog.text
