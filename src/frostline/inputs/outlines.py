"""An outline: the ground of a site, from a GIS's polygons or from a CSV of its corners in degrees."""

import json
from pathlib import Path
from typing import NamedTuple

import numpy as np
import shapely

from frostline.errors import UserError
from frostline.formats.origin import Origin
from frostline.geo import gdal
from frostline.geo.degrees import degree_keys, origin_of
from frostline.inputs.layouts import degrees_in, degrees_of_table
from frostline.inputs.tables import read_rows
from frostline.inputs.text import require_file

_CORNERS_MIN = 3


class Outline(NamedTuple):
    """`ground` is in metres east and north of `origin`, the south-west corner of its bounding box."""

    ground: shapely.Geometry
    origin: Origin


def load_outline(path: Path, named_by: str = "") -> Outline:
    """All the polygons of the file together."""
    require_file(path, named_by)
    if path.suffix.lower() == ".csv":
        corners = degrees_in(list(read_rows(path, named_by, "longitude,latitude", degree_keys)))
        shapes = [shapely.Polygon(corners)] if len(set(corners)) >= _CORNERS_MIN else []
        if shapes and not shapes[0].is_valid:
            raise UserError(f"{path}: the outline crosses itself; list its corners in their order round it")
    else:
        shapes = _plain_geojson(path) or [
            feature.shape for feature in gdal.read_features(path, gdal.POLYGONS, "an outline")
        ]
    # The two lobes of one that crosses itself would count against each other.
    valid = (shapely.make_valid(one) for shape in shapes for one in gdal.polygons_in(shape))
    polygons = [one for shape in valid for one in gdal.polygons_in(shape)]
    if not polygons:
        raise UserError(f"{path}: holds no polygon with an area; give the site's outline as a polygon")
    origin = origin_of(shapely.get_coordinates(polygons).tolist(), path)
    parts = shapely.transform(polygons, lambda places: np.array([origin.metres(*one) for one in places]))
    return Outline(parts[0] if len(parts) == 1 else shapely.union_all(shapely.make_valid(parts)), origin)


def _plain_geojson(path: Path) -> list[shapely.Geometry] | None:
    """One that names no coordinate system is in degrees, and can be read without the extra `gis`."""
    with path.open("rb") as file:
        if b"{" not in file.read(100):
            return None
    try:
        document = json.loads(path.read_bytes())
        if "crs" in document:
            return None
        features = document.get("features", [document])
        return [shapely.from_geojson(json.dumps(one.get("geometry", one))) for one in features]
    except (ValueError, TypeError, AttributeError, shapely.errors.ShapelyError):
        return None


def is_outline(path: Path, is_to_be_filled: bool) -> bool:
    """Or else it is a layout. A CSV of degrees, or a file with both points and polygons, could be either.

    Such a file is an outline if it `is_to_be_filled` with motes, or if it is a CSV that ends where it began.
    """
    require_file(path)
    if path.suffix.lower() == ".csv":
        corners = degrees_of_table(path)
        return len(corners) >= _CORNERS_MIN and (is_to_be_filled or corners[0] == corners[-1])
    shapes = _plain_geojson(path)
    kinds = set().union(*map(gdal.kinds_of, shapes)) if shapes else gdal.kinds_in(path)
    return kinds.isdisjoint(gdal.POINTS) or (is_to_be_filled and not kinds.isdisjoint(gdal.POLYGONS))
