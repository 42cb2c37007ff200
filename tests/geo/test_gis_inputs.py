"""Outlines and layouts as a GIS or a GPS writes them."""

import json
import shutil
import subprocess
from itertools import product
from pathlib import Path

import numpy as np
import pyogrio
import pyproj
import pytest
import shapely

from frostline.errors import UserError
from frostline.geo import gdal
from frostline.geo.places import Places, add_layout
from frostline.inputs.layouts import load_layout, load_places, write_layout
from frostline.inputs.outlines import load_outline
from frostline.plan.proposal import Options, read_proposal

OUTLINE = Path(__file__).parents[2] / "scenarios" / "long-tongue.geojson"
GROUND = shapely.from_geojson(OUTLINE.read_text())
DEGREES, UTM, POLAR = "EPSG:4326", "EPSG:32634", "EPSG:3413"
PLACES = {"HEF-1": (20.01, 70.0), "HEF-2": (20.0, 70.001), "Zunge ö": (20.02, 70.002)}
OPTIONS = Options(readings_per_hour=50, range_m=300)

in_each_format = pytest.mark.parametrize("suffix", ["geojson", "gpkg", "shp"])
in_each_system = pytest.mark.parametrize("system", [DEGREES, UTM, POLAR])


def written(path: Path, shapes: list[shapely.Geometry], system: str, layer: str = "site", **columns) -> Path:
    project = pyproj.Transformer.from_crs(DEGREES, system, always_xy=True).transform
    packed = shapely.to_wkb(shapely.transform(shapes, project, interleaved=False))
    values = [np.array(column, dtype=object) for column in columns.values()]
    kind = shapes[0].geom_type
    pyogrio.raw.write(path, packed, values, list(columns), layer=layer, geometry_type=kind, crs=system)
    return path


def table(folder: Path, text: str) -> Path:
    (folder / "site.csv").write_text(text.removesuffix("\n") + "\n")
    return folder / "site.csv"


@pytest.mark.slow
@in_each_format
@in_each_system
def test_an_outline_gives_the_same_motes_in_any_format_and_system(tmp_path, suffix, system) -> None:
    given = read_proposal(OUTLINE, OPTIONS).site
    site = read_proposal(written(tmp_path / f"ice.{suffix}", [GROUND], system), OPTIONS).site
    np.testing.assert_allclose(site.points, given.points, rtol=0, atol=0.011)
    np.testing.assert_allclose(site.basin.geography.origin[:2], given.basin.geography.origin[:2], atol=1e-8)


@in_each_format
@in_each_system
def test_a_layout_keeps_its_names_and_degrees(tmp_path, suffix, system) -> None:
    points = list(shapely.points(list(PLACES.values())))
    layout = load_layout(written(tmp_path / f"motes.{suffix}", points, system, Name=list(PLACES)))
    write_layout(tmp_path / "again.csv", layout)
    for positions_m, _, geography in layout, load_layout(tmp_path / "again.csv"):
        assert geography.names == tuple(PLACES)
        places = [geography.locate(*place_m) for place_m in positions_m]
        np.testing.assert_allclose(places, list(PLACES.values()), rtol=0, atol=3e-7)
        true_m = pyproj.Geod(ellps="WGS84").line_length(*zip(*PLACES.values(), strict=True))
        assert shapely.LineString(positions_m).length == pytest.approx(true_m, rel=0.01)


def test_a_csv_that_ends_where_it_began_is_an_outline(tmp_path: Path) -> None:
    corners = "lon,lat\n10,46\n10.02,46\n10.02,46.01\n10,46.01\n"
    assert len(read_proposal(table(tmp_path, corners), Options(None, 3, 2_000)).site.basin) == 4
    proposal = read_proposal(table(tmp_path, corners + "10,46\n"), OPTIONS)
    assert proposal.site.ground.area == pytest.approx(1_549 * 1_112, rel=0.01)
    assert len(proposal.site.basin) == proposal.motes_needed


def test_a_teams_own_ids_are_names(tmp_path: Path) -> None:
    layout = load_layout(table(tmp_path, "id,lat,lon,height\n101,46,10,3000\n102,46.001,10,3010\n"))
    assert [layout.geography.label(mote) for mote in (0, 1)] == ["0 (101)", "1 (102)"]


def test_a_geopackages_key_may_be_the_teams_id(tmp_path: Path) -> None:
    points = shapely.to_wkb(shapely.points(list(PLACES.values())))
    path, options = tmp_path / "site.gpkg", {"geometry_type": "Point", "crs": DEGREES}
    pyogrio.raw.write(path, points, [np.array([1, 5, 9])], ["id"], layer_options={"FID": "id"}, **options)
    assert load_layout(path).geography.names == ("1", "5", "9")


def test_a_site_may_lie_across_the_180th_meridian(tmp_path: Path) -> None:
    positions_m, _, geography = load_layout(table(tmp_path, "lon,lat\n-179.999,-78\n179.999,-78\n"))
    assert positions_m[0][0] - positions_m[1][0] == pytest.approx(46.4, abs=0.3)
    assert geography.place_text(*positions_m[0]) == "78.00000° S, 179.99900° W"


@pytest.mark.parametrize(
    ("text", "mend"),
    [
        ("id,x,y\n0,10.75,46.80\n1,10.76,46.81\n2,10.77,46.80\n", "call the columns longitude and latitude"),
        ("name,lon,lat\nA,10,46\nA,10.001,46\n", "give each its own name"),
        ("name,lon,lat\nA,634000,5185000\n", "degrees from -180 to 180"),
        ("name,lon,lat\nA,10,46\nB,10,66\n", "give a single site"),
    ],
)
def test_a_table_that_would_mislead_is_refused(tmp_path: Path, text: str, mend: str) -> None:
    with pytest.raises(UserError, match=mend):
        load_layout(table(tmp_path, text))


def test_no_coordinate_system_is_guessed(tmp_path: Path) -> None:
    written(tmp_path / "ice.shp", [GROUND], UTM).with_suffix(".prj").unlink()
    with pytest.raises(UserError, match="does not say where on the Earth"):
        load_outline(tmp_path / "ice.shp")
    document = json.loads(written(tmp_path / "ice.geojson", [GROUND], UTM).read_text())
    del document["crs"]
    (tmp_path / "ice.geojson").write_text(json.dumps(document))
    with pytest.raises(UserError, match="not degrees"):
        load_outline(tmp_path / "ice.geojson")


def test_of_two_layers_neither_is_guessed(tmp_path: Path) -> None:
    for layer in "summer", "winter":
        written(tmp_path / "ice.gpkg", [GROUND], UTM, layer)
    with pytest.raises(UserError, match="summer, winter could each be an outline"):
        load_outline(tmp_path / "ice.gpkg")


def test_without_the_extra_only_plain_geojson_is_read(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr(gdal, "is_installed", lambda: False)
    assert load_outline(OUTLINE).ground.area > 0
    with pytest.raises(UserError, match="pip install"):
        load_outline(written(tmp_path / "ice.gpkg", [GROUND], UTM))


@pytest.mark.parametrize("lacking", ["null", "POINT EMPTY", "GEOMETRYCOLLECTION (POINT (20 70))"])
def test_a_feature_without_a_point_is_refused_and_shifts_no_mote(tmp_path: Path, lacking: str) -> None:
    def layer(second: shapely.Geometry | None) -> Path:
        shapes = [shapely.Point(20.01, 70), second, shapely.Point(20.02, 70)]
        names = [np.array(list(PLACES), dtype=object)]
        (path := tmp_path / "motes.gpkg").unlink(missing_ok=True)
        pyogrio.raw.write(path, shapely.to_wkb(shapes), names, ["name"], geometry_type="Unknown", crs=DEGREES)
        return path

    with pytest.raises(UserError, match="feature 2 is not a point; give it one"):
        load_layout(layer(None if lacking == "null" else shapely.from_wkt(lacking)))
    assert load_layout(layer(shapely.Point(20, 70.001))).geography.names == tuple(PLACES)


@pytest.mark.skipif(not shutil.which("ogr2ogr"), reason="GDAL is not installed")
def test_a_geocentric_layout_is_refused_until_it_is_in_degrees(tmp_path: Path) -> None:
    project = pyproj.Transformer.from_crs("EPSG:4979", "EPSG:4978", always_xy=True).transform
    packed = shapely.to_wkb([shapely.Point(project(*place, 2_900)) for place in PLACES.values()])
    pyogrio.raw.write(tmp_path / "gnss.gpkg", packed, [], [], geometry_type="Point Z", crs="EPSG:4978")
    with pytest.raises(UserError, match="the Earth's centre") as refusal:
        load_layout(tmp_path / "gnss.gpkg")
    subprocess.run(str(refusal.value).split("as in: ")[1].split(), cwd=tmp_path, check=True)
    positions_m, _, geography = load_layout(tmp_path / "degrees.gpkg")
    places = [geography.locate(*place_m) for place_m in positions_m]
    np.testing.assert_allclose(places, list(PLACES.values()), rtol=0, atol=3e-7)


@pytest.mark.parametrize("ids", [(0, 10, 20), (0, 2, 3), (2, 0, 7), (0, 1, 2)])
@pytest.mark.parametrize("columns", ["id", "name", "id,name"])
def test_the_file_that_a_survey_was_made_from_is_taken_again_in_any_order(tmp_path, ids, columns) -> None:
    cells = {"id": "{0}", "name": "{0}", "id,name": "{0},HEF-{0}"}[columns]
    header, lines = f"lon,lat,{columns}", [f"10,46.00{n},{cells.format(one)}" for n, one in enumerate(ids)]
    positions_m, _, geography = load_layout(table(tmp_path, "\n".join([header, *lines])))
    known, path = Places(positions_m, geography), table(tmp_path, "\n".join([header, *reversed(lines)]))
    assert add_layout(known, load_places(path, known, 3), path) == known


@pytest.mark.parametrize("prefix", ["", "B"])
def test_a_sheet_with_the_motes_ids_corrects_names_that_are_numbers_too(tmp_path: Path, prefix: str) -> None:
    def sheet(holes: dict[int, int], header: str = "id,name,lon,lat") -> Path:
        lines = (f"{mote},{prefix}{hole},10,46.00{hole}" for mote, hole in holes.items())
        return table(tmp_path, "\n".join([header, *lines]))

    def after(path: Path) -> Places:
        return add_layout(known, load_places(path, known, 4), path, is_trusted=True)

    positions_m, _, geography = load_layout(sheet({0: 1, 1: 2, 2: 3, 3: 4}))
    known = Places(positions_m, geography)
    for swapped in {0: 1, 1: 3, 2: 2, 3: 4}, {0: 1, 1: 3, 2: 2}:
        names = after(sheet(swapped)).geography.names
        assert list(names) == [prefix + hole for hole in "1324"]
    with pytest.raises(UserError, match="add the row of mote 0"):
        after(sheet({1: 3, 2: 2}))
    assert after(sheet({1: 3, 2: 2}, "number,name,lon,lat")).geography.names == geography.names
    assert after(sheet({1: 1, 2: 2})).geography.names == geography.names  # a team's ids, from 1


def test_only_a_waypoint_that_a_plan_had_to_name_has_no_name(tmp_path: Path) -> None:
    told = {"0": "mote 0", "1": "mote 1 (1)", "2": "by the lake"}
    waypoints = [
        gdal.Feature(shapely.Point(10, 46 + int(name) / 1_000), {"name": name, "desc": desc})
        for name, desc in told.items()
    ]
    gdal.write_layer(tmp_path / "motes.gpx", "waypoints", waypoints)
    assert load_layout(tmp_path / "motes.gpx").geography.names == ("", "1", "2")


def numbered(folder: Path, suffix: str, numbers: list[int | None], track: str = "") -> Path:
    """A plan's waypoints, or features with ids beside their properties. Each lies north by its number."""
    places = [(number, 46 + (number or 0) / 1_000) for number in numbers]
    waypoints = [f'<wpt lat="{y}" lon="10"><name>{n}</name><desc>mote {n}</desc></wpt>' for n, y in places]
    features = [
        {"type": "Feature", "id": n, "properties": {}, "geometry": {"type": "Point", "coordinates": [10, y]}}
        for n, y in places
    ]
    texts = {
        "gpx": f'<?xml version="1.0"?><gpx version="1.1" creator="a GPS">{"".join(waypoints)}{track}</gpx>',
        "geojson": json.dumps({"type": "FeatureCollection", "features": features}),
    }
    (path := folder / f"motes.{suffix}").write_text(texts[suffix])
    return path


WHOLE, WITH_GAPS = [[0, 1, 2], [2, 0, 1]], [[0, 2, 3], [3, 0, 2], [101, 103, 102]]


@pytest.mark.parametrize("numbers", WITH_GAPS)
def test_a_plans_waypoints_are_not_numbered_afresh(tmp_path: Path, numbers: list[int]) -> None:
    with pytest.raises(UserError, match=f"it has mote {max(numbers)} but no mote"):
        load_layout(numbered(tmp_path, "gpx", numbers))


@pytest.mark.parametrize(
    ("suffix", "numbers"), [*product(["gpx"], WHOLE), *product(["geojson"], WHOLE + WITH_GAPS)]
)
def test_a_points_number_is_its_motes_id_or_name(tmp_path: Path, suffix: str, numbers: list[int]) -> None:
    positions_m, _, geography = load_layout(numbered(tmp_path, suffix, numbers))
    for mote, place_m in enumerate(positions_m):
        number = int(geography.name_of(mote) or mote)
        assert geography.locate(*place_m)[1] == pytest.approx(46 + number / 1_000, abs=1e-6)
    assert any(geography.names) == (max(numbers) > 2)
    known, path = Places(positions_m, geography), numbered(tmp_path, suffix, sorted(numbers, reverse=True))
    assert add_layout(known, load_places(path, known, 3), path) == known


@pytest.mark.parametrize("numbers", [[0, 1, 2, 1], [0, 1, 1, 2], [0, 1, 1]])
def test_a_waypoint_that_is_given_twice_is_no_further_mote(tmp_path: Path, numbers: list[int]) -> None:
    with pytest.raises(UserError, match="mote 1 is given twice"):
        load_layout(numbered(tmp_path, "gpx", numbers))
    assert len(load_layout(numbered(tmp_path, "gpx", sorted(set(numbers)))).positions_m) == len(numbers) - 1


def test_no_features_id_is_made_up(tmp_path: Path) -> None:
    assert load_layout(numbered(tmp_path, "geojson", [7, None, 5])).geography.names == ("7", "", "5")
    with pytest.raises(UserError, match="1"):
        load_layout(numbered(tmp_path, "geojson", [1, 1, 2]))


def test_a_tracks_points_are_no_motes(tmp_path: Path) -> None:
    track = '<trk><trkseg><trkpt lat="46" lon="10.1"/><trkpt lat="46" lon="10.2"/></trkseg></trk>'
    assert len(load_layout(numbered(tmp_path, "gpx", [0, 1, 2], track)).positions_m) == 3
    with pytest.raises(UserError, match="no motes"):
        load_layout(numbered(tmp_path, "gpx", [], track))


def features(path: Path, *rows: tuple[int, shapely.Geometry, dict[str, object]]) -> Path:
    every = [
        {"type": "Feature", "id": number, "properties": given, "geometry": shapely.geometry.mapping(shape)}
        for number, shape, given in rows
    ]
    path.write_text(json.dumps({"type": "FeatureCollection", "features": every}))
    return path


def test_a_features_id_does_not_outweigh_its_name(tmp_path: Path) -> None:
    named = [(shapely.Point(place), {"name": name}) for name, place in PLACES.items()]
    rows = [(number, *one) for number, one in zip([2, 0, 1], named, strict=True)]
    layout = load_layout(features(tmp_path / "new.geojson", *((n, *one) for n, one in enumerate(named))))
    known = Places(layout.positions_m, layout.geography)
    for kept in rows, rows[:2]:
        path = features(tmp_path / "team.geojson", *kept)
        assert add_layout(known, load_places(path, known, 3), path) == known


def test_nor_does_it_name_many_points_or_fill_a_gap_among_a_teams_ids(tmp_path: Path) -> None:
    path, points = tmp_path / "motes.geojson", list(map(shapely.Point, PLACES.values()))
    assert len(load_layout(features(path, (1, shapely.MultiPoint(points), {}))).positions_m) == 3
    rows = zip([1, 2, 3], points, [{"id": 101}, {"id": None}, {"id": 103}], strict=True)
    assert load_layout(features(path, *rows)).geography.names == ("101", "", "103")


def test_degrees_called_x_and_y_are_not_dropped_for_the_metres_beside_them(tmp_path: Path) -> None:
    path, rows = tmp_path / "motes.csv", "10,46,0,0,0\n10,46.001,1,0,111.15\n"
    path.write_text("X,Y,id,x,y\n" + rows)
    with pytest.raises(UserError, match="longitude,latitude"):
        load_layout(path)
    path.write_text("longitude,latitude,id,x,y\n" + rows)
    assert load_layout(path).geography.locate(0, 0) == pytest.approx((10, 46))
