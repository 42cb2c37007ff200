"""Vector files of a GIS, through GDAL (pyogrio) and PROJ (pyproj). Shapes are in degrees of WGS 84 here.

The two libraries take 140 MB, which a mote's device has no use for, so they are the optional extra `gis`.
"""

import json
import re
import shutil
import warnings
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from importlib.util import find_spec
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, NamedTuple

import numpy as np
import shapely

from frostline.errors import UserError, how_to_install
from frostline.geo.geojson import require_all_read

INSTALL = how_to_install("gis")
POINTS = "Point", "MultiPoint"
POLYGONS = "Polygon", "MultiPolygon"
FEATURE_ID = "feature id"  # among the attributes: the `id` that a GeoJSON has beside the properties

_WGS_84 = "OGC:CRS84"  # longitude first
_GEOJSON_DRIVERS = "GeoJSON", "GeoJSONSeq", "JSONFG"
_DECIMALS = 9  # of a degree, so 0.1 mm. It removes the noise of a projection there and back
_GEOPACKAGE_VERSION = "1.2"  # older releases of GDAL, and so of QGIS, warn of a newer one
# pyogrio takes any path for a URI, in which these begin a file within an archive, or are dropped.
_OF_A_URI = re.compile(r"[!;?\t\r\n\\]")  # and GDAL parts a path at a backslash


class Feature(NamedTuple):
    """A shape and its attributes, whose keys are in lower case."""

    shape: shapely.Geometry
    attributes: Mapping[str, Any]


def polygons_in(shape: shapely.Geometry | None) -> list[shapely.Polygon]:
    """Also those in a collection, as a GIS leaves them when it clips a shape or makes it valid."""
    if isinstance(shape, shapely.MultiPolygon | shapely.GeometryCollection):
        return [polygon for part in shape.geoms for polygon in polygons_in(part)]
    return [shape] if isinstance(shape, shapely.Polygon) and shape else []


def kinds_of(shape: shapely.Geometry | None) -> set[str]:
    """A collection that has a polygon counts as one."""
    return {shape.geom_type, *(one.geom_type for one in polygons_in(shape))} if shape else set()


def is_installed() -> bool:
    return all(find_spec(name) for name in ("pyogrio", "pyproj"))


@contextmanager
def _plainly_named(path: Path) -> Iterator[Path]:
    """The file, or if need be a link to it. A shapefile's other files get links beside that."""
    path = path.resolve()
    if not _OF_A_URI.search(str(path)):
        yield path
        return
    with TemporaryDirectory() as folder:
        for one in path.parent.iterdir():
            if one == path or one.name.startswith(f"{path.stem}."):
                with suppress(FileExistsError):
                    Path(folder, _OF_A_URI.sub("_", one.name)).symlink_to(one)
        yield Path(folder, _OF_A_URI.sub("_", path.name))


@contextmanager
def _writing(path: Path) -> Iterator[Path]:
    """The file, or if need be a copy that then takes its place."""
    if not _OF_A_URI.search(str(path.resolve())):
        yield path.resolve()
        return
    with TemporaryDirectory() as folder:
        copy = Path(folder, _OF_A_URI.sub("_", path.name))
        if path.exists():
            shutil.copyfile(path, copy)
        yield copy
        for one in copy.parent.iterdir():
            shutil.copyfile(one, path.with_suffix(one.suffix))


@contextmanager
def _reading(path: Path, what: str) -> Iterator[list[str]]:
    """Yields the names of the file's layers that have shapes. `what` is what the file should be."""
    if not is_installed():
        raise UserError(f"{path}: reading it needs the packages pyogrio and pyproj; {INSTALL}")
    import pyogrio

    try:
        with warnings.catch_warnings(action="ignore"):  # such as that heights or measures are dropped
            with _plainly_named(path) as plain:
                names = [name for name, kind in pyogrio.list_layers(plain) if kind]
            yield ["waypoints"] if path.suffix.lower() == ".gpx" else names  # a track's points are no motes
    except (OSError, RuntimeError, ValueError, shapely.errors.ShapelyError) as error:
        reason = " ".join(str(error).split(";")[0].split())
        raise UserError(
            f"{path}: not {what}; give a GeoJSON, a GeoPackage or a shapefile with its other files ({reason})"
        ) from error


def kinds_in(path: Path) -> set[str]:
    """Of all the shapes in the file."""
    return set().union(*map(kinds_of, shapes_in(path)))


def shapes_in(path: Path) -> list[shapely.Geometry | None]:
    """Of all its layers, each in its own coordinates."""
    with _reading(path, "an outline or a layout") as names:
        return [row[0] for name in names for row in _read_rows(path, name)[1]]


def read_features(path: Path, kinds: Sequence[str], what: str, is_counted: bool = False) -> list[Feature]:
    """Those of these kinds, from the one layer that has any. If its order `is_counted`, none may be amiss."""
    with _reading(path, what) as names:
        layers = {
            name: features for name in names if (features := _read_layer(path, name, kinds, is_counted))
        }
    if len(layers) > 1:
        raise UserError(
            f"{path}: the layers {', '.join(layers)} could each be {what}; take one out,"
            f" as in: ogr2ogr one.gpkg {path} {next(iter(layers))}"
        )
    return next(iter(layers.values()), [])


def _read_rows(
    path: Path, layer: str, needs_ids: bool = False
) -> tuple[dict[str, Any], list[tuple[Any, ...]]]:
    """What the layer says of itself, and each shape with its attributes. A shape may be None or empty."""
    import pyogrio

    with _plainly_named(path) as plain:
        info = pyogrio.read_info(plain, layer)
        source: tuple[Path | bytes, str | int] = plain, layer
        key = info["fid_column"]
        if needs_ids and info["driver"] in _GEOJSON_DRIVERS:
            source, key = (_with_ids_set_aside(path), 0), None
        facts, ids, packed, columns = pyogrio.raw.read(*source, force_2d=True, return_fids=True)
    if info["driver"] in _GEOJSON_DRIVERS:
        require_all_read(path, sum(one is not None for one in packed))
    # GDAL does not count a table's key among its fields, though a GIS shows it as one.
    if key and key not in facts["fields"]:
        facts["fields"], columns = [*facts["fields"], key], [*columns, ids]
    rows = zip(shapely.from_wkb(packed), *(column.tolist() for column in columns), strict=True)
    return facts, list(rows)


def _with_ids_set_aside(path: Path) -> bytes:
    """A GeoJSON in which each feature's id is its property `FEATURE_ID`, and GDAL sees only a count.

    GDAL would sort the features by their ids, make up missing ones, and pass text off as the field `id`.
    """
    try:
        document = json.loads(path.read_text("utf-8-sig", "surrogateescape"))
        for count, feature in enumerate(document.get("features", [])):
            given = feature.get("id")
            text = f"{given:.15g}" if isinstance(given, float) else str(given)
            own = {} if given is None else {FEATURE_ID: text}
            feature.update(id=count, properties={**(feature.get("properties") or {}), **own})
    except (OSError, ValueError, TypeError, AttributeError) as error:
        raise UserError(
            f"{path}: not plain GeoJSON ({error}); mend or unpack it, or convert it, as in: ogr2ogr"
            f" plain.gpkg {path}"
        ) from error
    return json.dumps(document, ensure_ascii=False).encode("utf-8", "surrogateescape")


def _read_layer(path: Path, layer: str, kinds: Sequence[str], is_counted: bool) -> list[Feature]:
    import pyproj

    facts, rows = _read_rows(path, layer, needs_ids=kinds == POINTS)
    keys = [key.lower() for key in facts["fields"]]
    wanted = [row for row in rows if not kinds_of(row[0]).isdisjoint(kinds)]
    if not wanted:
        return []
    if is_counted:
        _require_every_point(path, [row[0] for row in rows])
    system = pyproj.CRS(facts["crs"]) if facts["crs"] else None
    # A GeoPackage must name a system, so GDAL writes one called "Undefined ..." when it has none.
    if system is None or system.is_engineering or system.name.lower().startswith("undefined"):
        raise UserError(
            f"{path}: it does not say where on the Earth its coordinates are. Put a shapefile's .prj beside"
            f" it, or name the system, as in: ogr2ogr -a_srs EPSG:32632 placed.gpkg {path}"
        )
    if system.is_geocentric:  # a place needs its Z too, which is not read
        raise UserError(
            f"{path}: its coordinates are counted from the Earth's centre. Turn them into degrees,"
            f" as in: ogr2ogr -t_srs EPSG:4979 degrees.gpkg {path}"
        )
    project = pyproj.Transformer.from_crs(system, _WGS_84, always_xy=True).transform
    shapes = shapely.transform(
        [row[0] for row in wanted], lambda places: np.column_stack(project(*places.T)).round(_DECIMALS)
    )
    return [
        Feature(shape, dict(zip(keys, row[1:], strict=True)))
        for shape, row in zip(shapes, wanted, strict=True)
    ]


def _require_every_point(path: Path, shapes: Sequence[shapely.Geometry | None]) -> None:
    """Motes are numbered by their points, so one that was passed over would shift all those after it.

    Lines and polygons may share the layer, as an outline does.
    """
    for number, shape in enumerate(shapes, 1):
        is_collection = isinstance(shape, shapely.GeometryCollection)
        if not shape or (is_collection and any(one.geom_type in POINTS for one in shapely.get_parts(shape))):
            raise UserError(f"{path}: feature {number} is not a point; give it one, or take it out")


def write_layer(path: Path, layer: str, features: Sequence[Feature]) -> None:
    """Add a layer to a GeoPackage, or write a GPX file. All have the first one's kind and attributes."""
    import pyogrio

    keys = list(features[0].attributes)
    columns = [np.array([feature.attributes[key] for feature in features]) for key in keys]
    try:
        with _writing(path) as plain:
            pyogrio.raw.write(
                plain,
                shapely.to_wkb([feature.shape for feature in features]),
                [column.astype(object) if column.dtype.kind == "U" else column for column in columns],
                keys,
                layer=layer,
                geometry_type=features[0].shape.geom_type,
                crs="EPSG:4326",
                dataset_options={"VERSION": _GEOPACKAGE_VERSION} if path.suffix == ".gpkg" else None,
            )
    except (OSError, RuntimeError) as error:
        raise UserError(f"cannot write {path}: {error}; make room, or use another folder") from error
