"""A file that was edited by hand is read as meant, or refused with the cause."""

import json
import unicodedata
from pathlib import Path

import pytest

from frostline.errors import UserError
from frostline.inputs.layouts import load_layout
from frostline.inputs.links import read_links
from frostline.inputs.outlines import load_outline
from frostline.inputs.toml_tables import read_toml


def point(east: float) -> dict:
    return {"type": "Point", "coordinates": [east, 46]}


def triangle(east: float) -> dict:
    return {"type": "Polygon", "coordinates": [[[east, 46], [east + 0.01, 46], [east, 46.01], [east, 46]]]}


@pytest.mark.parametrize(("shape", "load"), [(point, load_layout), (triangle, load_outline)])
@pytest.mark.parametrize(
    ("of_the_feature", "of_its_shape", "cause"),
    [
        ({"type": "feature"}, {}, "feature 2: a `type` is 'feature'; make it Feature"),
        ({}, {"type": "Punkt"}, "feature 2: a `type` is 'Punkt'"),
        ({}, {"coordinates": ["10.01", "46"]}, 'feature 2: a coordinate is "10.01"'),
    ],
)
def test_no_feature_is_passed_over(shape, load, of_the_feature, of_its_shape, cause, tmp_path: Path) -> None:
    features = [{"type": "Feature", "properties": {}, "geometry": shape(10 + n / 100)} for n in range(3)]
    features[1] |= of_the_feature
    features[1]["geometry"] |= of_its_shape
    system = {"type": "name", "properties": {"name": "urn:ogc:def:crs:OGC:1.3:CRS84"}}
    path = tmp_path / "site.geojson"
    path.write_text(json.dumps({"type": "FeatureCollection", "crs": system, "features": features}))
    with pytest.raises(UserError, match=cause):
        load(path)


def test_links_may_have_a_column_of_remarks(tmp_path: Path) -> None:
    (path := tmp_path / "links.csv").write_text(
        "src,rssi,dst,delivery,remarks\n0,-80,1,0.9,ridge\n1,-85,0,0.6,\n"
    )
    assert read_links(path, "", 2) == [[(1, 0.9)], [(0, 0.6)]]


@pytest.mark.parametrize("name", ["no-break space", "left double quotation mark"])
def test_a_word_processors_character_is_named(name: str, tmp_path: Path) -> None:
    (path := tmp_path / "site.toml").write_text(f'\nname ={unicodedata.lookup(name)}"Ridge"\n', "utf-8")
    with pytest.raises(UserError, match=f"line 2.* {name}"):
        read_toml(path)
