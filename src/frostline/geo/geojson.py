"""Faults of a GeoJSON for which GDAL would pass a feature over, and give the others as if they were all."""

import json
import math
from pathlib import Path

from frostline.errors import UserError

_KINDS = (
    "Point",
    "LineString",
    "Polygon",
    "MultiPoint",
    "MultiLineString",
    "MultiPolygon",
    "GeometryCollection",
)


def require_all_read(path: Path, shapes_read: int) -> None:
    try:
        features = json.loads(path.read_text("utf-8-sig", "surrogateescape"))["features"]
        given = [(number, one) for number, one in enumerate(features, 1) if one.get("geometry")]
        if len(given) <= shapes_read:
            return
    except (OSError, ValueError, LookupError, TypeError, AttributeError):  # it is no plain collection
        return
    for number, one in given:
        where, shape = f"{path}: feature {number}: ", one["geometry"]
        shape = shape if isinstance(shape, dict) else {}
        for word, known in (one.get("type"), ("Feature",)), (shape.get("type"), _KINDS):
            if word not in known:
                raise UserError(f"{where}a `type` is {word!r:.30}; make it {' or '.join(known[:3])}")
        require_numbers(shape.get("coordinates", []), where)
    raise UserError(f"{path}: only {shapes_read:,} of its {len(given):,} shapes can be read; mend the others")


def require_numbers(coordinates: object, where: str) -> None:
    if isinstance(coordinates, list):
        for one in coordinates:
            require_numbers(one, where)
    elif not isinstance(coordinates, int | float) or not math.isfinite(coordinates):
        raise UserError(f"{where}a coordinate is {json.dumps(coordinates):.20}; make it a number")
