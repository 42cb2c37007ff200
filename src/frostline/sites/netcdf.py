"""A borehole as NetCDF for a data centre: CF 1.8's time series of profiles, with ACDD 1.3's attributes."""

from datetime import UTC, datetime
from importlib.metadata import version
from pathlib import Path

import numpy as np

from frostline.exports.metadata import iso
from frostline.exports.netcdf import Variable, profile_variables, write_dataset
from frostline.sites.gaps import may_lack_more
from frostline.sites.history import History
from frostline.sites.series import Flag
from frostline.sites.stations import About
from frostline.sites.tables import name_correction, time_of

_GRID = "time", "depth"


def write_netcdf(history: History, about: About, path: Path) -> None:
    station, series = history.station, history.series
    variables = profile_variables(station.name, station.place, series.times_s, series.channels, series.values)
    temperature = variables["ground_temperature"].attributes
    temperature["ancillary_variables"] = "flag"
    variables["flag"] = Variable(
        _GRID,
        series.flags,
        {
            "standard_name": "status_flag",
            "long_name": "why a temperature is left out",
            "flag_values": np.array(list(Flag), "i1"),
            "flag_meanings": " ".join(flag.name for flag in Flag),
            "coverage_content_type": "qualityInformation",
            "coordinates": temperature["coordinates"],
        },
    )
    if station.elevation_m is not None:
        of_the_ground = {
            "standard_name": "surface_altitude",
            "long_name": "elevation of the ground",
            "units": "m",
            "coverage_content_type": "referenceInformation",
        }
        variables["elevation"] = Variable((), np.array(station.elevation_m), dict(of_the_ground))
    write_dataset(path, _attributes(history, about), variables)


def _attributes(history: History, about: About) -> dict[str, object]:
    """The file's global attributes. What the site file does not declare is left out."""
    station, series, now = history.station, history.series, iso(datetime.now(UTC))
    first_s, last_s = int(series.times_s[0]), int(series.times_s[-1])
    title = f"Ground temperature in borehole {station.name}"
    corrections = [f"Corrected by {name_correction(one)}" for one in station.corrections]
    person = {
        "name": about.contact,
        "email": about.email,
        "url": about.url,
        "institution": about.institution,
        "type": "person" if about.contact else "",
    }
    attributes: dict[str, object] = {
        "history": "\n".join([f"{now} frostline export, version {version('frostline')}", *corrections]),
        "Conventions": "CF-1.8, ACDD-1.3",
        "title": title,
        "summary": about.summary or f"{title}, at {len(series.channels)} depths.",
        "keywords": "EARTH SCIENCE > CRYOSPHERE > FROZEN GROUND > PERMAFROST, EARTH SCIENCE > CRYOSPHERE >"
        " FROZEN GROUND > SOIL TEMPERATURE",
        "keywords_vocabulary": "GCMD Science Keywords",
        "platform": "GROUND STATIONS",
        "platform_vocabulary": "GCMD Platforms",
        "instrument": "TEMPERATURE SENSORS",
        "instrument_vocabulary": "GCMD Instruments",
        "id": station.file_name,
        "naming_authority": ".".join(reversed(about.email.partition("@")[2].split("."))),
        "project": about.name,
        "institution": about.institution,
        "license": about.licence,
        "acknowledgement": about.acknowledgement,
        **{f"{role}_{key}": text for role in ("creator", "publisher") for key, text in person.items()},
        "source": "; ".join(
            dict.fromkeys(
                ["thermistors in a borehole", *filter(None, (one.logger for one in station.deployments))]
            )
        ),
        "processing_level": f"{'Corrected' if corrections else 'Not corrected'}. Flags are applied.",
        "comment": f"{len(history.gaps)} gaps lack {'at least ' * may_lack_more(history.gaps)}"
        f"{sum(gap.records for gap in history.gaps)} records.",
        "standard_name_vocabulary": "CF Standard Name Table v93",
        **{f"date_{event}": now for event in ("created", "modified", "issued", "metadata_modified")},
        "product_version": f"frostline {version('frostline')}",
        "contributor_name": about.contributors,
        "contributor_role": "contributor" if about.contributors else "",
        "program": about.program,
        "references": about.references,
        "metadata_link": about.url,
        "time_coverage_start": iso(time_of(first_s)),
        "time_coverage_end": iso(time_of(last_s)),
        "time_coverage_duration": f"PT{last_s - first_s}S",
        "time_coverage_resolution": f"PT{station.deployments[-1].every_s}S",
        "geospatial_vertical_min": series.channels[0],
        "geospatial_vertical_max": series.channels[-1],
        "geospatial_vertical_resolution": "that of the sensors' depths",
        "geospatial_vertical_units": "m",
        "geospatial_vertical_positive": "down",
        "geospatial_bounds_vertical_crs": "depth below the ground surface",
    }
    if station.place:
        longitude, latitude = station.place
        attributes |= {
            "geospatial_bounds": f"POINT ({latitude} {longitude})",
            "geospatial_bounds_crs": "EPSG:4326",
        }
        for axis, degrees, way in ("lon", longitude, "east"), ("lat", latitude, "north"):
            attributes |= {
                f"geospatial_{axis}_units": f"degrees_{way}",
                f"geospatial_{axis}_resolution": "point",
            }
            attributes |= {f"geospatial_{axis}_min": degrees, f"geospatial_{axis}_max": degrees}
    return {key: value for key, value in attributes.items() if value != ""}
