"""The ground of a site, from a GIS's polygons: which of them are ground, which are holes, and in metres."""

import json
import logging
import re
from collections.abc import Sequence
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import shapely

from frostline.errors import UserError
from frostline.formats.origin import Origin
from frostline.garbage import seldom_collecting
from frostline.geo import gdal
from frostline.geo.degrees import origin_of
from frostline.geo.gdal import Feature
from frostline.geo.geojson import require_numbers

# The values of GLIMS's field `line_type`. Its holes are polygons of their own, which lie on the glacier's.
_GLACIER = "glac_bound"
_GLIMS_HOLES = {"intrnl_rock", "pro_lake", "supra_lake"}
_GLIMS_OTHERS = {"debris_cov", "basin_bound", "snow_line", "snowline", "centerline"}
_EXCLUDE = "exclude"
_AS_HOLES = "holes by their fields, and get no motes"
_NO_GROUND = {"hole", _EXCLUDE, "lake", "water"}  # as the whole of a field, wherever the polygon lies
# As a word in any field, of a polygon that lies within another. A rock glacier is ground.
_HOLES = {*_NO_GROUND, "inner", "nunatak", "rock", "bedrock", "outcrop"}
_TICKED = True, "1", "yes", "true"  # in a field that is named so
_SAME_GLACIER_SHARE = 0.5  # of the smaller of two outlines, which the other covers

_CORNERS_MAX = 20_000  # more only slow the plan, and swell its page
_TOLERANCES_M = 0.1, 0.3, 1, 3, 10  # by which an outline that has more may be simplified
_DEGREE_M = Origin.of_box(0, 0, 0).north_degree_m  # no degree is longer
_RING_MIN = 4  # corners, with the first again at the end


class Outline(NamedTuple):
    """`ground` is in metres east and north of `origin`, the south-west corner of its bounding box."""

    ground: shapely.Geometry
    origin: Origin


def read_outline(path: Path) -> Outline:
    plain = _plain_geojson(path)
    outline = outline_of(plain or gdal.read_features(path, gdal.POLYGONS, "an outline"), path)
    if lines := sum(map(_lines_in, [one.shape for one in plain] if plain else gdal.shapes_in(path))):
        _warn(
            f"{path}: its lines ({lines:,}) are left out, so what they ring or cross still gets motes; draw"
            " any rock or water as a polygon, with a field whose value is `exclude`"
        )
    return outline


def _lines_in(shape: shapely.Geometry | None) -> int:
    if isinstance(shape, shapely.MultiLineString | shapely.GeometryCollection):
        return sum(map(_lines_in, shape.geoms))
    return isinstance(shape, shapely.LineString) and not shape.is_empty


def _warn(words: str) -> None:
    logging.getLogger("frostline").warning("frostline: %s", words)


def kinds_in(path: Path) -> set[str]:
    """Of all the shapes in the file."""
    features = _plain_geojson(path)
    return set().union(*(gdal.kinds_of(one.shape) for one in features)) if features else gdal.kinds_in(path)


def outline_of(features: Sequence[Feature], path: Path) -> Outline:
    """Their shapes are in degrees."""
    features = [one for one in _simplified(features, path) if gdal.polygons_in(one.shape)]
    features = [one._replace(shape=_valid(one.shape)) for one in features]
    kept = [one for one in features if _EXCLUDE not in _said_by(one)] or features
    grounds, holes = _grounds_and_holes(kept, path)
    polygons = [polygon for one in grounds for polygon in gdal.polygons_in(_less(one, holes))]
    if count := len(features) - len(kept):  # unlike a lake, these have no islands
        _warn(f"{path}: {count:,} of its {len(features):,} polygons count as {_AS_HOLES}")
        excluded = shapely.union_all([one.shape for one in features if _EXCLUDE in _said_by(one)])
        polygons = [part for one in polygons for part in gdal.polygons_in(one.difference(excluded))]
    if not polygons:
        raise UserError(f"{path}: holds no polygon with an area; give the site's outline as a polygon")
    origin = origin_of(shapely.get_coordinates(polygons).tolist(), path)
    parts = shapely.transform(polygons, lambda places: np.array([origin.metres(*one) for one in places]))
    return Outline(parts[0] if len(parts) == 1 else shapely.union_all(shapely.make_valid(parts)), origin)


def _plain_geojson(path: Path) -> list[Feature] | None:
    """One that names no coordinate system is in degrees, and can be read without the extra `gis`."""
    with path.open("rb") as file:
        if b"{" not in file.read(100):
            return None
    return _features_in(path.read_bytes(), path)


@lru_cache(maxsize=1)  # a command asks first what kind of file it is
@seldom_collecting()
def _features_in(text: bytes, path: Path) -> list[Feature] | None:
    try:
        document = json.loads(text)
        features = document.get("features", [document])
        for number, one in enumerate(features, 1):
            require_numbers(
                (one.get("geometry") or one).get("coordinates", []), f"{path}: feature {number}: "
            )
        if "crs" in document:
            return None
        return [
            Feature(
                shapely.from_geojson(msgspec.json.encode(one.get("geometry", one))),
                {key.lower(): value for key, value in (one.get("properties") or {}).items()},
            )
            for one in features
        ]
    except (ValueError, TypeError, AttributeError, shapely.errors.ShapelyError):
        return None


def _simplified(features: Sequence[Feature], path: Path) -> Sequence[Feature]:
    """Ring by ring, since any work on a whole polygon that crosses itself may take hours."""

    def simpler(polygon: shapely.Polygon, tolerance_m: float) -> shapely.Polygon:
        lines = (shapely.linestrings(shapely.get_coordinates(ring)) for ring in shapely.get_rings(polygon))
        shell, *holes = (
            shapely.get_coordinates(one.simplify(tolerance_m / _DEGREE_M, preserve_topology=False))
            for one in lines
        )
        kept = [one for one in holes if len(one) >= _RING_MIN]
        return shapely.Polygon(shell, kept) if len(shell) >= _RING_MIN else shapely.Polygon()

    def corners_in(some: Sequence[Feature]) -> int:
        return sum(shapely.count_coordinates(gdal.polygons_in(one.shape)) for one in some)

    if (corners := corners_in(features)) <= _CORNERS_MAX:
        return features
    for tolerance_m in _TOLERANCES_M:
        parts = ([simpler(part, tolerance_m) for part in gdal.polygons_in(one.shape)] for one in features)
        shapes = map(shapely.MultiPolygon, parts)
        features = [one._replace(shape=shape) for one, shape in zip(features, shapes, strict=True)]
        if corners_in(features) <= _CORNERS_MAX:
            return features
    raise UserError(
        f"{path}: it has {corners:,} corners, and needs over {_CORNERS_MAX:,} to stay within"
        f" {_TOLERANCES_M[-1]} m of them; give the outline of one site, and smooth it"
    )


def _valid(shape: shapely.Geometry) -> shapely.Geometry:
    """The two lobes of a polygon that crosses itself would count against each other.

    A part within another part of the same shape is a hole whose ring runs the wrong way round.
    """
    parts = [one for part in gdal.polygons_in(shape) for one in gdal.polygons_in(shapely.make_valid(part))]
    if isinstance(shape, shapely.MultiPolygon) and len(parts) > 1:
        _, within = shapely.STRtree(parts).query(parts, "contains_properly")
        is_hole = np.bincount(within, minlength=len(parts)) % 2 == 1
        holes = [part for part, its in zip(parts, is_hole, strict=True) if its]
        kept = (_less(part, holes) for part, its in zip(parts, is_hole, strict=True) if not its)
        parts = [one for part in kept for one in gdal.polygons_in(part)]
    return parts[0] if len(parts) == 1 else shapely.GeometryCollection(parts)


def _less(ground: shapely.Geometry, holes: Sequence[shapely.Geometry]) -> shapely.Geometry:
    """Ground that lies wholly within a hole is an island in it."""
    cuts = [one for one in holes if one.intersects(ground) and not one.contains(ground)]
    return shapely.union_all([ground]).difference(shapely.union_all(cuts)) if cuts else ground


def _grounds_and_holes(
    features: Sequence[Feature], path: Path
) -> tuple[list[shapely.Geometry], list[shapely.Geometry]]:
    kinds = [_word(one.attributes.get("line_type")) for one in features]
    if _GLACIER not in kinds:
        return _by_their_fields(features, path)
    kinds = [  # one that the user has added has none
        kind or min(_GLIMS_HOLES) * bool(_named_by(one) & _HOLES)
        for one, kind in zip(features, kinds, strict=True)
    ]
    if added := sum(not _word(one.attributes.get("line_type")) for one in features) - kinds.count(""):
        _warn(f"{path}: {added:,} of its {len(features):,} polygons count as {_AS_HOLES}")
    if unknown := set(kinds) - {_GLACIER, "", *_GLIMS_HOLES, *_GLIMS_OTHERS}:
        raise UserError(
            f"{path}: a polygon's line_type is {min(unknown)!r:.40}, which may be ground or a hole; make it"
            f" {_GLACIER} or intrnl_rock, or take it out"
        )
    glaciers = [one for one, kind in zip(features, kinds, strict=True) if kind in (_GLACIER, "")]
    _require_one_date(glaciers, path)
    holes = [one.shape for one, kind in zip(features, kinds, strict=True) if kind in _GLIMS_HOLES]
    return [one.shape for one in glaciers], holes


def _by_their_fields(
    features: Sequence[Feature], path: Path
) -> tuple[list[shapely.Geometry], list[shapely.Geometry]]:
    """A polygon within the rim of another adds no ground, or fills a hole. So it may be meant as one."""
    shapes = [one.shape for one in features]
    rims = [
        shapely.union_all(shapely.polygons(shapely.get_exterior_ring(gdal.polygons_in(one))))
        for one in shapes
    ]
    pairs = shapely.STRtree(rims).query(shapes, "covered_by").T if shapes else ()
    inner = {one for one, other in pairs if rims[one].area < rims[other].area}
    is_hole = []
    for number, one in enumerate(features):
        said, named = _said_by(one), _named_by(one)
        is_hole.append(bool(said & _NO_GROUND or (number in inner and named & _HOLES)))
    if all(is_hole):
        return shapes, []
    holes = [one for one, its in zip(shapes, is_hole, strict=True) if its]
    for numbers, what in (
        ([one for one, its in enumerate(is_hole) if its], _AS_HOLES),
        (
            [one for one in inner if not is_hole[one]],
            "ground, though within others, as no field says `hole`",
        ),
    ):
        if numbers:
            _warn(f"{path}: {len(numbers):,} of its {len(shapes):,} polygons count as {what}")
    return [one for one, its in zip(shapes, is_hole, strict=True) if not its], holes


def _said_by(feature: Feature) -> set[str]:
    fields = feature.attributes.items()
    ticked = {key.lower() for key, value in fields if (_word(value) or value) in _TICKED}
    return ticked | {_word(value) for _, value in fields}


def _named_by(feature: Feature) -> set[str]:
    return {
        word for text in _said_by(feature) if "glacier" not in text for word in re.findall("[a-z]+", text)
    }


def _word(value: object) -> str:
    return value.strip().lower() if isinstance(value, str) else ""


def _require_one_date(glaciers: Sequence[Feature], path: Path) -> None:
    """GLIMS gives every outline that was ever drawn. Together they are the most that the ice has been."""
    shapes = [one.shape for one in glaciers]
    dates = [str(one.attributes.get("src_date") or "")[: len("2000-01-01")] for one in glaciers]
    for one, other in shapely.STRtree(shapes).query(shapes, "intersects").T:
        if dates[one] < dates[other] and shapes[one].intersection(shapes[other]).area > (
            _SAME_GLACIER_SHARE * min(shapes[one].area, shapes[other].area)
        ):
            raise UserError(
                f"{path}: it has the same ice as of {dates[one] or 'no date'} and of {dates[other]}; keep one"
                f" date, as in: ogr2ogr -where \"src_date >= '{max(dates)}'\" latest.gpkg {path}"
            )
