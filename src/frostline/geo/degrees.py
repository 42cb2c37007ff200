"""From longitudes and latitudes to a basin's metres."""

import math
from collections.abc import Collection, Sequence
from pathlib import Path

from frostline.errors import UserError
from frostline.formats.origin import Origin
from frostline.geo.geography import Point

_LONGITUDE_KEYS = "longitude", "lon", "long", "lng"
_LATITUDE_KEYS = "latitude", "lat"
_AGREEMENT_M = 0.2  # between a place's metres and its degrees, which are each rounded to a centimetre
_SCALE_ERROR_MAX = 0.05  # of a flat map. Up to 80° of latitude, a site may be 100 km from south to north
_BASELINE_MIN_M = 10  # two places that are closer do not show the length of a degree
_SPACING_MIN_M = 0.05  # no motes stand so close, and as degrees it is 5 km
_SPAN_MAX_DEGREES = 10  # of any site. As metres it is a bench, which is measured from a corner of its room
_ROOM_M = 20  # and as degrees, no cold ground is so near to 0, 0


def degree_keys(keys: Collection[str]) -> tuple[str, str] | None:
    """Which of a table's columns are the longitude and the latitude, if it has both."""
    longitude, latitude = (
        next((key for key in usual if key in keys), None) for usual in (_LONGITUDE_KEYS, _LATITUDE_KEYS)
    )
    return (longitude, latitude) if longitude and latitude else None


def origin_of(places: Sequence[Point], path: Path) -> Origin:
    """The south-west corner of these places' bounding box, which may lie across the 180th meridian."""
    if not all(abs(longitude) <= 360 and abs(latitude) <= 90 for longitude, latitude in places):
        raise UserError(
            f"{path}: its coordinates are not degrees, and it names no other system; name it,"
            f" as in: ogr2ogr -a_srs EPSG:32632 placed.gpkg {path}"
        )
    first = places[0][0]
    west = min((longitude for longitude, _ in places), key=lambda one: math.remainder(one - first, 360))
    latitudes = [latitude for _, latitude in places]
    south, north = min(latitudes), max(latitudes)
    origin = Origin.of_box(west, south, north)
    if not _is_to_scale(origin, south) or not _is_to_scale(origin, north):
        raise UserError(
            f"{path}: from latitude {south:g} to {north:g} is too far for one flat map; give a single site"
        )
    return origin


def origin_relating(places_m: Sequence[Point], places: Sequence[Point]) -> Origin | None:
    """The flat map on which these metres are these degrees, as in a motes.csv that this program wrote.

    There is none for the metres of another grid, such as UTM, whose north is not true north.
    """
    local = Origin.at(*places[0])
    degree_m = [local.east_degree_m, local.north_degree_m]
    for axis in 0, 1:
        low, high = (pick(range(len(places)), key=lambda one: places_m[one][axis]) for pick in (min, max))
        baseline_m = places_m[high][axis] - places_m[low][axis]
        degrees = math.remainder(places[high][axis] - places[low][axis], 360)
        if baseline_m >= _BASELINE_MIN_M and degrees > 0:
            degree_m[axis] = baseline_m / degrees
    longitude, latitude = (places[0][axis] - places_m[0][axis] / degree_m[axis] for axis in (0, 1))
    origin = Origin(longitude, latitude, *degree_m)
    worst_m = max(math.dist(origin.metres(*one), its) for one, its in zip(places, places_m, strict=True))
    return origin if worst_m <= _AGREEMENT_M and _is_to_scale(origin, places[0][1]) else None


def map_scales(origin: Origin, latitude: float) -> tuple[float, float]:
    """The map's metres to one on the ground there, eastwards and northwards."""
    true = Origin.at(origin.longitude, latitude)
    return origin.east_degree_m / true.east_degree_m, origin.north_degree_m / true.north_degree_m


def _is_to_scale(origin: Origin, latitude: float) -> bool:
    return all(abs(scale - 1) <= _SCALE_ERROR_MAX for scale in map_scales(origin, latitude))


def look_like_degrees(places_m: Sequence[Point]) -> bool:
    """Whether supposed metres are in the range of degrees, and would put the motes on top of each other."""
    if any(abs(value) > 360 for place in places_m for value in place):
        return False
    axes = list(zip(*places_m, strict=True))
    if all(abs(x) > 180 - _SPAN_MAX_DEGREES for x in axes[0]):  # it may lie across the 180th meridian
        axes[0] = tuple(x % 360 for x in axes[0])
    span: float = max(max(axis) - min(axis) for axis in axes)
    is_far_out = all(math.hypot(*place) > _ROOM_M for place in places_m)
    return 0 < span < (_SPAN_MAX_DEGREES if is_far_out else _SPACING_MIN_M * math.sqrt(len(places_m)))
