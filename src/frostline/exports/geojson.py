"""The motes and their health as a layer of points for a GIS."""

import json
from collections.abc import Iterable
from pathlib import Path

from frostline.drone.archive import Archive, Health, HealthRow, MoteRow
from frostline.exports.metadata import SurveyMetadata, iso
from frostline.formats.health import Battery
from frostline.formats.survey import HOUR_S

# GeoJSON is in degrees unless it says otherwise. GDAL, and so QGIS, takes this as a plain grid in metres.
_LOCAL_METRES = {"type": "name", "properties": {"name": 'LOCAL_CS["basin",UNIT["metre",1]]'}}


def write_motes(archive: Archive, motes: Iterable[MoteRow], metadata: SurveyMetadata, path: Path) -> None:
    counts = archive.reading_counts()
    in_doubt = archive.counts_in_doubt()
    reports, flash_bytes = archive.last_health(), archive.flash_bytes()
    layer = {
        "type": "FeatureCollection",
        **({} if metadata.origin else {"crs": _LOCAL_METRES}),
        "features": [
            _feature(
                row, counts.get(row.mote, 0), in_doubt[row.mote], reports.get(row.mote), metadata, flash_bytes
            )
            for row in motes
        ],
    }
    path.write_text(json.dumps(layer) + "\n")


def _feature(
    row: MoteRow,
    readings: int,
    in_doubt: int,
    report: HealthRow | None,
    metadata: SurveyMetadata,
    flash_bytes: int,
) -> dict[str, object]:
    mote, x_m, y_m, state, health, is_dated = row
    told = health._asdict() if health else dict.fromkeys(Health._fields)
    del told["heard_s"]
    if not is_dated:
        told["clock_error_s"] = None
    properties = {
        "mote": mote,
        **({"name": metadata.geography.name_of(mote)} if metadata.names else {}),
        "state": state,
        "readings": readings,
        "times_in_doubt": in_doubt,
        "heard_at": None if row.heard_s is None else round(row.heard_s / HOUR_S, 5),
        "heard_time": None if row.heard_s is None else iso(metadata.time_of(row.heard_s)),
        **told,
        **(report.battery if report else Battery())._asdict(),
        "erase_cycles": report.erase_cycles(flash_bytes) if report else None,
        "x": x_m,
        "y": y_m,
    }
    if x_m is None or y_m is None:
        return {"type": "Feature", "geometry": None, "properties": properties}
    place = metadata.origin.locate(x_m, y_m) if metadata.origin else (x_m, y_m)
    return {"type": "Feature", "geometry": {"type": "Point", "coordinates": place}, "properties": properties}
