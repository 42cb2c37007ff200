"""The height of the ground, from an elevation model in a GeoTIFF. rasterio is the extra `terrain`."""

import re
import warnings
from collections.abc import Callable
from dataclasses import dataclass
from importlib.util import find_spec
from pathlib import Path
from typing import Any

import numpy as np
import shapely
from numpy.typing import ArrayLike, NDArray
from scipy.interpolate import RectBivariateSpline
from scipy.ndimage import map_coordinates

from frostline.errors import UserError
from frostline.formats.origin import Origin
from frostline.geo.false_ground import LOWEST_M, Cells, false_cells, highest_m, why_not_terrain
from frostline.geo.geography import Geography, Point

Floats = NDArray[np.float64]
Bounds = tuple[float, float, float, float]  # west, south, east and north, in the site's metres

_KNOTS = 17  # along each side of the bounds. Between them a spline follows any projection to a millimetre
_CELLS_MAX = 100_000_000  # which take 400 MB
_SAMPLED_CELLS = 256  # along each side of the whole file
_METRES = re.compile(  # with any words for its datum
    r"(m|met(re|er)s?)[\s_.(]*(a\.? ?(m\.? ?)?s\.? ?l|msl"
    r"|above[ _](mean[ _])?sea[ _]level|ü\.? ?(m|nh?n))?[.) ]*",
    re.IGNORECASE,
)
_UNIT_TAG = re.compile(r"((vertical|elevation|z)_?)?unit(s|type)?", re.IGNORECASE)
_NAMED_FEET = re.compile(r"(?<![a-z])(ft(us)?|feet)(?![a-z])", re.IGNORECASE)
_USUAL_VOIDS = -32_768, -32_767, -9_999, 32_767, 65_535  # which a scale and an offset may turn into heights
_COLOURS = "red", "green", "blue", "palette"
_IMAGE_BANDS_MIN = 3


@dataclass(frozen=True, eq=False)
class Terrain:
    """The file's own cells within `bounds_m`. They are not resampled, since that would lower every crest."""

    path: Path
    origin: Origin
    bounds_m: Bounds
    cell_m: float  # the shorter side
    cells_m: Cells  # nan in a void
    row_and_column: Callable[[Floats, Floats], list[Floats]]
    flaws_m: Floats  # the x and y of each cell of a pit, a spike or a void that the file does not declare

    def known_heights_m(self, places_m: ArrayLike) -> Floats:
        """Bilinear between the cells' centres, and nan where the model has none. The last axis is x and y."""
        x_m, y_m = np.moveaxis(np.asarray(places_m, dtype=np.float64), -1, 0)
        rows, columns = self.row_and_column(x_m.ravel(), y_m.ravel())
        heights_m = map_coordinates(self.cells_m, [rows, columns], np.float64, 1, "constant", np.nan)
        west, south, east, north = self.bounds_m
        is_inside = (west <= x_m) & (x_m <= east) & (south <= y_m) & (y_m <= north)
        return np.where(is_inside, heights_m.reshape(x_m.shape), np.nan)

    def heights_m(self, places_m: ArrayLike) -> Floats:
        """A height that is not known is refused, since a guess could fly the drone into the ground."""
        heights_m = self.known_heights_m(places_m)
        if (voids := np.isnan(heights_m)).any():
            raise self._no_height(np.asarray(places_m)[voids][0])
        return heights_m

    def require_sound(self, ground: shapely.Geometry) -> None:
        """A model with a false height anywhere on the site is not trusted, wherever the drone would fly."""
        if (is_on_it := shapely.contains_xy(ground, self.flaws_m)).any():
            raise self._no_height(self.flaws_m[is_on_it][0])

    def _no_height(self, place_m: Point) -> UserError:
        return UserError(
            f"{self.path} has no height at {Geography(self.origin).place_text(*place_m)}, or one that cannot"
            " be the ground's: a void, a pit, a spike, or feet. Give a model in metres that reaches beyond"
            " the site and its take-offs. Mark false cells as nodata, and fill its voids, as with"
            " gdal_fillnodata"
        )


def load_terrain(path: Path, origin: Origin, bounds_m: Bounds, in_metres: bool = False) -> Terrain:
    """The file may be in any coordinate system. Its first band has the heights.

    `in_metres` is the user's word, which a file that states no unit needs.
    """
    if not find_spec("rasterio"):
        raise UserError(
            f"{path}: reading it needs the package rasterio; install that, or the extra `terrain`"
        )
    import rasterio

    try:
        with warnings.catch_warnings(action="ignore"), rasterio.open(path.resolve()) as model:
            return _read(path, model, origin, bounds_m, in_metres)
    except rasterio.errors.RasterioError as error:
        raise UserError(f"{path}: not an elevation model; give a GeoTIFF ({error})") from error


def _read(path: Path, model: Any, origin: Origin, bounds_m: Bounds, in_metres: bool) -> Terrain:
    from rasterio.warp import transform

    if not model.crs or not (model.crs.is_geographic or model.crs.is_projected):
        raise UserError(
            f"{path}: it does not say where on the Earth it is; name its system,"
            f" as in: gdal_translate -a_srs EPSG:32632 {path} placed.tif"
        )
    is_vouched_for = _is_vouched_for(path, model, in_metres)
    west, south, east, north = bounds_m
    xs_m, ys_m = np.linspace(west, east, _KNOTS), np.linspace(south, north, _KNOTS)
    degrees = np.array([origin.locate(x_m, y_m) for x_m in xs_m for y_m in ys_m])
    elsewhere = UserError(f"{path} does not cover the site, which is at {Geography(origin).place_text(0, 0)}")
    try:
        own = np.array(transform("OGC:CRS84", model.crs, *degrees.T))
    except Exception as error:  # PROJ's refusal of a place outside the projection has no public class
        raise elsewhere from error
    to_cells = np.reshape(~model.transform, (3, 3))
    # GDAL counts from a cell's corner, and an array from its centre.
    cells = (to_cells[:2, :2] @ own + to_cells[:2, 2:] - 0.5)[::-1].reshape(2, _KNOTS, _KNOTS)
    first = np.maximum(np.floor(cells.min(axis=(1, 2))) - 1, 0)
    stop = np.minimum(np.ceil(cells.max(axis=(1, 2))) + 2, model.shape)
    if not (first < stop).all():
        raise elsewhere
    if np.prod(stop - first) > _CELLS_MAX:
        raise UserError(
            f"{path} is too fine for so large a site; make it coarser, as with gdalwarp -r max -tr"
        )
    window = tuple((int(low), int(high)) for low, high in zip(first, stop, strict=True))
    splines = [RectBivariateSpline(xs_m, ys_m, axis - low) for axis, low in zip(cells, first, strict=True)]
    cells_per_m = [
        (cells[:, -1, 0] - cells[:, 0, 0]) / (east - west),
        (cells[:, 0, -1] - cells[:, 0, 0]) / (north - south),
    ]
    cell_m = 1 / float(np.linalg.norm(cells_per_m, 2))
    raw, cells_m = _values(model, window=window)
    is_undeclared = np.isnan(raw) & (model.read_masks(1, window=window) > 0)
    if not is_vouched_for:
        _, whole_m = _values(model, out_shape=tuple(min(side, _SAMPLED_CELLS) for side in model.shape))
        if doubt := why_not_terrain(cells_m, whole_m, cell_m):
            raise _in_doubt(path, doubt)
        if not (in_metres or model.units[0]):
            raise UserError(
                f"{path} states no unit, and feet or kelvin would look the same. Check it against a height"
                " that you know, and if these are metres, give --terrain-in-metres"
            )
    is_impossible = (cells_m < LOWEST_M) | (cells_m > highest_m(origin.longitude, origin.latitude))
    cells_m[is_impossible] = np.nan
    false = false_cells(cells_m, ((raw == 0) | (cells_m <= 0)) & ~np.isnan(cells_m), cell_m)
    cells_m[false.enclosed | false.open] = np.nan
    # Over one site, a plane fits the projection well enough to tell what lies on it.
    knots = np.column_stack([*(cells.reshape(2, -1) - first[:, None]), np.ones(_KNOTS**2)])
    to_metres = np.linalg.lstsq(knots, [(x_m, y_m) for x_m in xs_m for y_m in ys_m])[0]
    flaws_m = np.argwhere(false.enclosed | is_impossible | is_undeclared) @ to_metres[:2] + to_metres[2]
    return Terrain(
        path, origin, bounds_m, cell_m, cells_m, lambda x, y: [one.ev(x, y) for one in splines], flaws_m
    )


def _is_vouched_for(path: Path, model: Any, in_metres: bool) -> bool:
    """Whether it says that its own values are metres. If not, it is refused if anything else is amiss.

    GDAL also takes a unit from the coordinate system, which a map of slopes inherits from its model.
    """
    tagged = [value for key, value in (model.tags() | model.tags(1)).items() if _UNIT_TAG.fullmatch(key)]
    for unit in filter(None, [model.units[0], *tagged]):
        if not _METRES.fullmatch(unit):
            raise UserError(f"{path}: its heights are in {unit}; give them in metres")
    if model.colorinterp[0].name in _COLOURS or model.dtypes[0].startswith("complex"):
        raise UserError(f"{path}: not an elevation model, but an image; give a GeoTIFF of heights")
    if any(tagged) or (model.units[0] and (in_metres or not model.crs.wkt.startswith("COMP"))):
        return True
    if _NAMED_FEET.search(path.stem):
        raise _in_doubt(path, "its name says feet")
    if model.count >= _IMAGE_BANDS_MIN:
        raise _in_doubt(path, f"it has {model.count} bands, as an image has")
    if model.dtypes[0].endswith("int8") and (model.scales[0], model.offsets[0]) == (1, 0):
        raise _in_doubt(path, "its cells are single bytes, as in a hillshade, a mask or an image")
    if model.crs.is_projected and model.crs.linear_units_factor[1] != 1:
        raise _in_doubt(path, f"its map is in {model.crs.linear_units}, so its heights may be too")
    return False


def _in_doubt(path: Path, why: str) -> UserError:
    return UserError(
        f"{path} may be no elevation model in metres: {why}. Give one, or if these are heights in metres,"
        f" say so, as in: gdal_translate -mo unit=metre {path} metres.tif"
    )


def _values(model: Any, **part: Any) -> tuple[Cells, Cells]:
    """As they are stored, and in metres."""
    raw = model.read(1, masked=True, out_dtype=np.float32, **part).filled(np.nan)
    raw[np.isin(raw, _USUAL_VOIDS) | np.isinf(raw)] = np.nan
    return raw, raw * np.float32(model.scales[0]) + np.float32(model.offsets[0])


def bounds_around(places_m: ArrayLike, margin_m: float) -> Bounds:
    (west, south), (east, north) = np.min(places_m, axis=0) - margin_m, np.max(places_m, axis=0) + margin_m
    return float(west), float(south), float(east), float(north)
