"""A file of a GIS is the one that was named, whatever a library would make of its path."""

from pathlib import Path

import pytest
import shapely

from frostline.geo import gdal

ODD = ["!a", "b!a", "a:b", "zip:a", "a#b", "a?b", "a?", "a%20b", "a;b", "a b", "b\\a", "Écrins"]


@pytest.mark.slow
@pytest.mark.parametrize("suffix", [".gpkg", ".shp", ".geojson"])
@pytest.mark.parametrize("odd", ODD)
def test_it_is_written_and_read_where_it_was_named(tmp_path, monkeypatch, odd, suffix) -> None:
    monkeypatch.chdir(tmp_path)
    paths = [Path(folder, name + suffix) for folder, name in (("a", "a"), (odd, "a"), (".", "a"), (".", odd))]
    for number, path in enumerate(paths):
        path.parent.mkdir(exist_ok=True)
        gdal.write_layer(path, "motes", [gdal.Feature(shapely.Point(number, 46), {"name": "A"})])
    for number, path in enumerate(paths):
        assert path.exists()
        assert [one.shape.x for one in gdal.read_features(path, gdal.POINTS, "a layout")] == [number]
