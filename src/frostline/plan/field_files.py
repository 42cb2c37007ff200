"""What a team takes into the field: the plan for a GIS, the motes for a GPS, and missions for the drone."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
import shapely

from frostline.formats.origin import Origin
from frostline.geo import gdal
from frostline.geo.gdal import Feature
from frostline.plan.flights import Flights
from frostline.plan.survey_plan import SurveyPlan
from frostline.routes.mission_files import PLAN, TEXT
from frostline.routes.missions import write_mission

_GEOPACKAGE, _GPX = "plan.gpkg", "motes.gpx"


def write_field_files(plan: SurveyPlan, flights: Flights) -> list[Path]:
    """Write the files for the field, and return their paths. `why_some_are_missing` explains any that are
    not.
    """
    origin = plan.proposal.site.basin.geography.origin
    if not origin:
        return []
    sorties = {name: one for flight in flights.all for name, one in flight.named_sorties.items()}
    missions = [plan.out / f"{name}{suffix}" for name in sorties for suffix in (TEXT, PLAN)]
    for path in missions:
        write_mission(path, sorties[path.stem], origin)
    if not gdal.is_installed():
        return missions
    motes = _motes(plan)
    routes = [
        Feature(shapely.LineString(one.round_trip_m), {"name": name, **one.figures()})
        for name, one in sorties.items()
    ]
    ground = shapely.multipolygons(shapely.get_parts(plan.proposal.site.ground))
    for layer, features in {"motes": motes, "routes": routes, "ground": [Feature(ground, {})]}.items():
        gdal.write_layer(plan.out / _GEOPACKAGE, layer, _in_degrees(features, origin))
    label = plan.proposal.site.basin.geography.label
    waypoints = [
        Feature(place, {"name": its["name"] or str(its["id"]), "desc": f"mote {label(its['id'])}"})
        for place, its in motes
    ]
    gdal.write_layer(plan.out / _GPX, "waypoints", _in_degrees(waypoints, origin))
    return [plan.out / _GEOPACKAGE, plan.out / _GPX, *missions]


def why_some_are_missing(plan: SurveyPlan) -> str | None:
    if not plan.proposal.site.basin.geography.origin:
        return "No GeoPackage, GPX or mission was written, for the site is in metres; give --origin LON,LAT."
    if not gdal.is_installed():
        return f"No GeoPackage or GPX was written, for they need pyogrio and pyproj; {gdal.INSTALL}"
    return None


def _motes(plan: SurveyPlan) -> list[Feature]:
    basin = plan.proposal.site.basin
    return [
        Feature(
            shapely.Point(x_m, y_m),
            {
                "id": mote,
                "name": basin.geography.name_of(mote) or "",
                "battery_j": basin.batteries_j[mote],
                "x": x_m,
                "y": y_m,
            },
        )
        for mote, (x_m, y_m) in enumerate(basin.positions_m)
    ]


def _in_degrees(features: Sequence[Feature], origin: Origin) -> list[Feature]:
    shapes = shapely.transform(
        [feature.shape for feature in features],
        lambda places: np.array([origin.locate(*one) for one in places]),
    )
    return [feature._replace(shape=shape) for feature, shape in zip(features, shapes, strict=True)]
