"""An outline's file: a GIS's polygons (geo/outlines.py), or a CSV of its corners in degrees."""

from pathlib import Path

import shapely

from frostline.errors import UserError
from frostline.geo import gdal
from frostline.geo.degrees import degree_keys
from frostline.geo.outlines import Outline, kinds_in, outline_of, read_outline
from frostline.inputs.layouts import degrees_in, degrees_of_table
from frostline.inputs.tables import read_rows
from frostline.inputs.text import require_file

_CORNERS_MIN = 3


def load_outline(path: Path, named_by: str = "") -> Outline:
    require_file(path, named_by)
    if path.suffix.lower() != ".csv":
        return read_outline(path)
    corners = degrees_in(list(read_rows(path, named_by, "longitude,latitude", degree_keys)))
    shapes = [shapely.Polygon(corners)] if len(set(corners)) >= _CORNERS_MIN else []
    if shapes and not shapes[0].is_valid:
        raise UserError(f"{path}: the outline crosses itself; list its corners in their order round it")
    return outline_of([gdal.Feature(one, {}) for one in shapes], path)


def is_outline(path: Path, is_to_be_filled: bool) -> bool:
    """Or else it is a layout. A CSV of degrees, or a file with both points and polygons, could be either.

    Such a file is an outline if it `is_to_be_filled` with motes, or if it is a CSV that ends where it began.
    """
    require_file(path)
    if path.suffix.lower() == ".csv":
        corners = degrees_of_table(path)
        return len(corners) >= _CORNERS_MIN and (is_to_be_filled or corners[0] == corners[-1])
    kinds = kinds_in(path)
    return kinds.isdisjoint(gdal.POINTS) or (is_to_be_filled and not kinds.isdisjoint(gdal.POLYGONS))
