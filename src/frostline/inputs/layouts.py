"""Reading a *layout*, which says where each mote stands, from a CSV of metres or degrees, or a GIS's points.

Which row is which mote is told by the first of these that the row has:

1. The mote's id, stated as such. Every file that Frostline writes has it (`_stated_mote`).
2. A column `id` that counts from 0. Any other is a team's own, and so a name.
3. In a survey that exists, the mote's name. In a new one, the order of the rows, unless the file hints at
   another.

The id that a GIS gives a feature is no more than the `id` of a point that has nothing else.
"""

import logging
import math
import re
from collections.abc import Mapping, Sequence
from difflib import get_close_matches
from pathlib import Path
from typing import NamedTuple

from frostline.csv_files import as_text, write_rows
from frostline.drone import mission_path
from frostline.errors import UserError
from frostline.formats.origin import Origin
from frostline.geo.degrees import degree_keys, look_like_degrees, origin_of, origin_relating
from frostline.geo.geography import UNKNOWN, Geography, Point
from frostline.geo.places import Places, checked_names, require_distinct
from frostline.inputs.tables import Row, mote_id, read_rows
from frostline.inputs.text import require_file
from frostline.routes import mission_files

DEFAULT_BATTERY_J = 20_000.0
MOTES_FILE = "motes.csv"  # in the folder of a run, a plan or a survey

_GIS_SUFFIXES = ".geojson", ".json", ".gpkg", ".shp", ".zip", ".gpx", ".kml", ".fgb"
_IN_METRES = {"id", "x", "y"}
_MISSPELT_FROM = "name", "battery_j", "batt", "longitude", "latitude"
_WRITTEN = ["id", "x", "y", "battery_j"]  # the first columns of `write_layout`
_PLANNED = ["id", "name", "battery_j", "x", "y"]  # the fields of the motes in a plan's GeoPackage
_PLANNED_WAYPOINT = re.compile(r"mote (\d+)( \(.*\))?", re.DOTALL)  # its `desc`
_FEATURE_ID = "feature id"
_ROUTE_MAX_M = 200_000  # from the origin. No site is so large, and no flat map
_HEADERS = "id,x,y in metres, or name,longitude,latitude; either may have battery_j too"


class Layout(NamedTuple):
    """Where the motes stand, and the energy in their batteries. Each list is indexed by mote."""

    positions_m: list[Point]
    batteries_j: list[float]
    geography: Geography = UNKNOWN


def load_layout(path: Path, named_by: str = "") -> Layout:
    """Read the layout of a new survey.

    A team's own ids, such as HEF-1 or 101, are names, and the motes are then numbered in the file's order.
    """
    rows = _rows_of(path, named_by, is_counted=True)
    _refuse_degrees_as_metres(rows, path)
    ids = {row.text("id") for row in rows}
    may_be_a_teams = degree_keys(rows[0].cells) or not any(one.lstrip("+-").isdecimal() for one in ids)
    if any(_stated_mote(row) is not None for row in rows):
        rows = _in_stated_order(rows, path)
    elif ids == set(map(str, range(len(rows)))) or not may_be_a_teams:
        return _numbered_layout(rows, path)
    else:
        _refuse_a_second_order(rows, path)
    return _layout_of(rows, _names_in(rows), path)


def layout_of_run(run: Path) -> Layout:
    """Read a run's layout.

    Its motes have their ids, so a file that has lost a row is refused, not renumbered.
    """
    return _numbered_layout(_rows_of(run / MOTES_FILE, ""), run / MOTES_FILE)


def load_places(path: Path, known: Places, motes: int, named_by: str = "") -> Places:
    """Read places for a survey that already has `motes` motes, so that the order of the rows means nothing.

    Each row is for the mote with its id or, in a team's own file, for the one that is `known` by its name.
    """
    rows = _rows_of(path, named_by)
    if not _is_as_written(rows[0]):  # a survey that was made with these metres must still be flown over
        _refuse_degrees_as_metres(rows, path)
    named, motes = _motes_by_name(known), max(motes, len(rows))
    if all(_stated_mote(row) is None for row in rows) and _has_motes_ids(rows, named, motes, path):
        by_mote = _by_id(rows, motes)
        names = {mote: row.text("name") for mote, row in by_mote.items()}
    else:
        by_mote = _by_statement_or_name(rows, named, motes)
        names = {mote: _own_name(row) for mote, row in by_mote.items() if _stated_mote(row) is not None}
    require_distinct(list(names.values()), path)
    positions_m, origin = places_in(list(by_mote.values()), path)
    placed, every = dict(zip(by_mote, positions_m, strict=True)), range(max(by_mote) + 1)
    geography = Geography(origin, tuple(names.get(mote, "") for mote in every))
    return Places(list(map(placed.get, every)), geography)


def layout_at(places: Sequence[Point], path: Path) -> Layout:
    """A layout made from each mote's longitude and latitude, which came from the file at `path`."""
    rows = [
        Row({"longitude": f"{east:.8f}", "latitude": f"{north:.8f}"}, f"{path}: ") for east, north in places
    ]
    return _layout_of(rows, [""] * len(rows), path)


def write_layout(path: Path, layout: Layout) -> None:
    """Write a layout as CSV.

    `load_layout` gives back its metres and names, and its degrees to a centimetre or two.
    """
    positions_m, batteries_j, geography = layout
    rows = (
        (mote, *place_m, batteries_j[mote], *map(as_text, geography.cells(mote, place_m)))
        for mote, place_m in enumerate(positions_m)
    )
    write_rows(path, ",".join([*_WRITTEN, *geography.columns()]), rows)


def load_route(path: Path, origin: Origin | None) -> list[Point]:
    """The waypoints of a mission or of a CSV, in the metres of the survey that has this origin."""
    if mission_files.is_mission(path):
        rows, places = [], mission_path.path_of(path)
    else:
        rows = list(read_rows(path, "--route ", "x,y or longitude,latitude", _is_header_of_a_route))
        places = degrees_in(rows)
    if not rows and not places:
        raise UserError(f"{path}: no waypoints; add a line for each")
    if not places:
        _refuse_degrees_as_metres(rows, path)
        return _metres_in(rows)
    if not origin:
        raise UserError(
            f"{path} is in degrees, and this survey has no place on the Earth; give x,y in metres"
        )
    for longitude, latitude in places:
        if (away_m := math.hypot(*origin.metres(longitude, latitude))) > _ROUTE_MAX_M:
            raise UserError(
                f"{path}: longitude {longitude:g} and latitude {latitude:g} is {away_m / 1_000:,.0f} km"
                " from the survey; mend that place, whose two numbers may be exchanged"
            )
    return [origin.metres(*place) for place in places]


def _is_header_of_a_route(columns: Sequence[str]) -> bool:
    return bool(degree_keys(columns)) or sorted(columns) == ["x", "y"]


def _is_header(columns: Sequence[str]) -> bool:
    """Whether these columns are a layout's header, in degrees or in metres.

    A table from a GIS or a GPS has many other columns too. In a table of metres, none of those may be a
    misspelling.
    """
    is_each_once = len(set(columns)) == len(columns)  # ogr2ogr writes degrees as X,Y beside the fields x,y
    is_misspelt = any(
        get_close_matches(one, _MISSPELT_FROM, cutoff=0.7) for one in set(columns) - {"name", "battery_j"}
    )
    is_in_metres = is_each_once and set(columns) >= _IN_METRES and not is_misspelt
    return bool(degree_keys(columns)) or is_in_metres


def _rows_of_points(path: Path, named_by: str, is_counted: bool) -> list[Row]:
    """Read a GIS's layer of points as if they were the lines of a CSV of degrees."""
    import shapely

    from frostline.geo import gdal

    require_file(path, named_by)
    rows = []
    features = gdal.read_features(path, gdal.POINTS, "a layout", is_counted)
    feature_ids = [_as_text(one.attributes.get(gdal.FEATURE_ID)) for one in features]
    only_count_rows = feature_ids == list(map(str, range(len(features))))
    has_ids = any(_as_text(one.attributes.get(key)) for one in features for key in ("id", "mote"))
    for number, ((shape, attributes), feature_id) in enumerate(zip(features, feature_ids, strict=True), 1):
        cells = {key: _as_text(attributes.get(key)) for key in [*_PLANNED, "mote", "desc"]}
        cells[_FEATURE_ID] = "" if only_count_rows else feature_id
        if not cells["mote"].isdecimal():  # so it is a team's own
            cells["id"] = cells["id"] or cells["mote"]
        if list(attributes)[: len(_PLANNED)] == _PLANNED:
            cells["mote"] = cells["mote"] or cells["id"]
        places = shapely.get_coordinates(shape).tolist()
        if not has_ids and not cells["name"].strip() and len(places) == 1:
            cells["id"] = cells[_FEATURE_ID]
        for longitude, latitude in places:
            degrees = {"longitude": str(longitude), "latitude": str(latitude)}
            rows.append(Row(cells | degrees, f"{path}: point {number}: "))
    return rows


def _as_text(value: object) -> str:
    if isinstance(value, float):  # which is how GDAL gives a column of numbers with an empty cell
        return "" if math.isnan(value) else f"{value:.15g}"
    return "" if value is None else str(value)


def _rows_of(path: Path, named_by: str, is_counted: bool = False) -> list[Row]:
    if path.suffix.lower() in _GIS_SUFFIXES:
        rows = _rows_of_points(path, named_by, is_counted)
    else:
        rows = list(read_rows(path, named_by, _HEADERS, _is_header))
    if not rows:
        raise UserError(f"{path}: no motes; add a line or a point for each")
    if all(re.fullmatch(r"\d+[.,]0", row.text("id")) for row in rows):  # as pandas writes whole numbers
        for row in rows:
            row.cells["id"] = row.text("id")[:-2]
    return rows


def _numbered_layout(rows: list[Row], path: Path) -> Layout:
    rows = list(_by_id(rows, len(rows)).values())
    return _layout_of(rows, [row.text("name") for row in rows], path)


def _layout_of(rows: list[Row], names: list[str], path: Path) -> Layout:
    """The layout that these rows give. `rows` and `names` are both in the order of the motes."""
    checked = checked_names(names, path)
    positions_m, origin = places_in(rows, path)
    batteries_j = [
        row.number("battery_j", "0 or more joules", lambda joules: joules >= 0)
        if row.text("battery_j")
        else DEFAULT_BATTERY_J
        for row in rows
    ]
    return Layout(positions_m, batteries_j, Geography(origin, checked))


def _is_as_written(row: Row) -> bool:
    return list(row.cells)[: len(_WRITTEN)] == _WRITTEN


def _refuse_degrees_as_metres(rows: list[Row], path: Path) -> None:
    if not degree_keys(rows[0].cells) and look_like_degrees(_metres_in(rows)):
        raise UserError(
            f"{path}: as metres, x and y put everything on one spot; if they are degrees, call the columns"
            " longitude and latitude, and if they are a bench's metres, count them from one of its corners"
        )


def _has_motes_ids(rows: list[Row], named: Mapping[str, int], motes: int, path: Path) -> bool:
    """Whether the column `id` has the motes' ids, rather than a team's own numbers for its boreholes.

    A team's own numbers usually start at 1 or higher. In a file of metres the column always has the motes'
    ids.
    """
    ids = [row.text("id") for row in rows]
    if not all(one.isdecimal() for one in ids):
        return False
    if not degree_keys(rows[0].cells):
        return True
    if not all(_own_name(row) in named for row in rows):
        return "0" in ids
    by_id, by_name = list(map(int, ids)), [named[_own_name(row)] for row in rows]
    # An `id` that stands alone was made a name, so it is a team's if that is another mote's.
    is_anothers = any(not row.text("name") and named[row.text("id")] != int(row.text("id")) for row in rows)
    if max(by_id) >= motes or is_anothers:
        return False
    if "0" not in ids and by_id != by_name and sorted(by_id) == sorted(by_name):
        raise UserError(
            f"{path}: its ids give these motes each other's names; if they are the motes' ids,"
            " add the row of mote 0, and if they are a team's own, leave out the column `id`"
        )
    return "0" in ids


def _by_id(rows: list[Row], motes: int) -> dict[int, Row]:
    """The rows by the mote in their column `id`, in the order of the ids."""
    by_mote: dict[int, Row] = {}
    for row in rows:
        if "id" not in row.cells:
            raise UserError(f"{row.where}there is no `id`; give each mote's")
        if by_mote.setdefault(mote := row.mote("id", motes), row) is not row:
            raise UserError(f"{row.where}`id` {mote} is given twice; keep one")
    return {mote: by_mote[mote] for mote in sorted(by_mote)}


def _motes_by_name(known: Places) -> dict[str, int]:
    """The id of each known mote by its name.

    A nameless mote's id stands in for its name, as in a GPX file, unless another mote has that name.
    """
    placed = (mote for mote, place_m in enumerate(known.positions_m) if place_m)
    unnamed = {str(mote): mote for mote in placed if not known.geography.name_of(mote)}
    return unnamed | {name: mote for mote, name in enumerate(known.geography.names) if name}


def _by_statement_or_name(rows: list[Row], named: Mapping[str, int], motes: int) -> dict[int, Row]:
    by_mote: dict[int, Row] = {}
    for row in rows:
        stated, name = _stated_mote(row), _own_name(row)
        if stated is None and name not in named:
            raise UserError(
                f"{row.where}the archive knows no mote as {name!r:.40}, and the order of rows does not tell"
                f" which it is; use the survey's own {MOTES_FILE}, or a column `id` of the motes' ids from 0"
            )
        mote = named[name] if stated is None else mote_id(stated, motes, row.where)
        if by_mote.setdefault(mote, row) is not row:
            raise UserError(f"{row.where}mote {mote} is given twice; keep one")
    return {mote: by_mote[mote] for mote in sorted(by_mote)}


def _stated_mote(row: Row) -> int | None:
    """The mote's id if the row states it as Frostline's own files do, or else None.

    Those are an export's layer, a plan's GeoPackage and waypoints, and a `motes.csv` in degrees.
    """
    if waypoint := _PLANNED_WAYPOINT.fullmatch(row.text("desc")):
        return int(waypoint[1])
    return _whole_number(row, "id" if _is_as_written(row) and degree_keys(row.cells) else "mote")


def _whole_number(row: Row, column: str) -> int | None:
    digits = row.text(column).removesuffix(".0")  # as pandas writes a column that has had an empty cell
    return int(digits) if digits.isdecimal() else None


def _own_name(row: Row) -> str:
    name, own_id = row.text("name"), row.text("id")
    if _stated_mote(row) is None:
        return name or own_id
    if row.text("desc") == f"mote {name}":  # a GPX file must name every waypoint, so it has its id
        return ""
    return name or (own_id if _whole_number(row, "id") is None else "")


def _names_in(rows: list[Row]) -> list[str]:
    """The name of each mote, from rows in the order of the motes.

    A row with no name is named by its column `id`, unless that column just counts the motes from 0.
    """
    numbers = [_whole_number(row, "id") for row in rows]
    are_the_motes = all(number in (None, mote) for mote, number in enumerate(numbers))
    if are_the_motes or set(numbers) == set(range(len(rows))):
        return list(map(_own_name, rows))
    return [_own_name(row) or row.text("id") for row in rows]


def _in_stated_order(rows: list[Row], path: Path) -> list[Row]:
    """The rows in the order of the mote ids that they state.

    If some row states no id, as when it was added to a plan by hand, the others must be in order already.
    """
    stated = list(map(_stated_mote, rows))
    if all(mote in (None, count) for count, mote in enumerate(stated)):
        return rows
    by_mote: dict[int, Row] = {}
    for mote, row in zip(stated, rows, strict=True):
        if mote is None:
            raise UserError(f"{row.where}it does not say which mote it is; give it an id as the others have")
        if by_mote.setdefault(mote, row) is not row:
            raise UserError(f"{row.where}mote {mote} is given twice; keep one")
    if lacking := set(range(len(rows))) - by_mote.keys():
        raise UserError(
            f"{path}: it has mote {max(by_mote)} but no mote {min(lacking)}, and ids count from 0 with no"
            " gap; add that mote, or give its id to the last. A team's own numbers belong in `name`"
        )
    return [by_mote[mote] for mote in range(len(rows))]


def _refuse_a_second_order(rows: list[Row], path: Path) -> None:
    """Raise `UserError` if a column counts from 0 in another order than the rows.

    Such numbers may be meant as the motes' ids, or be left over from another order.
    """
    in_order = list(range(len(rows)))
    for key in "id", "name", _FEATURE_ID:
        numbers = [_whole_number(row, key) for row in rows]
        if numbers != in_order and set(numbers) == set(in_order):
            raise UserError(
                f"{path}: its {key}s count from 0 in another order than its rows, so either could number"
                " the motes; add a field `mote` with each one's id"
            )


def degrees_of_table(path: Path) -> list[Point]:
    """The longitude and latitude of each row of a layout, or an empty list if it is in metres."""
    return degrees_in(list(read_rows(path, "", _HEADERS, _is_header)))


def places_in(rows: Sequence[Row], path: Path) -> tuple[list[Point], Origin | None]:
    """Each row's place in metres, and the origin if the table has degrees.

    Where a table has both, its metres are kept only if they agree with its degrees.
    """
    places = degrees_in(rows)
    if not places:
        return _metres_in(rows), None
    origin = origin_of(places, path)
    if all(row.text("x") and row.text("y") for row in rows):
        places_m = _metres_in(rows)
        if own := origin_relating(places_m, places):
            return places_m, own
        if _is_as_written(rows[0]):
            logging.getLogger("frostline").warning(
                "frostline: %s: its x and y no longer agree with its degrees, and only the degrees count."
                " If you meant the metres, mend the degrees too, or take their columns out",
                path,
            )
    return [(round(x, 2), round(y, 2)) for x, y in (origin.metres(*place) for place in places)], origin


def degrees_in(rows: Sequence[Row]) -> list[Point]:
    """Each row's longitude and latitude, or nothing if the table has no such columns."""
    if not rows or not (keys := degree_keys(rows[0].cells)):
        return []
    return [
        (
            row.number(keys[0], "degrees from -180 to 180", lambda degrees: abs(degrees) <= 360),
            row.number(keys[1], "degrees from -90 to 90", lambda degrees: abs(degrees) <= 90),
        )
        for row in rows
    ]


def _metres_in(rows: Sequence[Row]) -> list[Point]:
    return [(row.number("x", "a number of metres"), row.number("y", "a number of metres")) for row in rows]
