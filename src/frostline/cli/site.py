"""`frostline site`, which checks a site file and says how it is understood."""

from collections.abc import Iterator
from pathlib import Path

import click

from frostline.cli.options import json_option, print_result
from frostline.sites import tables
from frostline.sites.site_file import SITE_FILE, read_site
from frostline.sites.stations import Station, name_interval


@click.command()
@click.argument("path", type=Path, metavar="SITE.toml")
@json_option
def site(path: Path, as_json: bool) -> None:
    """Check a site file, and list its boreholes, other sensors and traffic.

    For example: frostline site site.toml
    """
    declared = read_site(path / SITE_FILE if path.is_dir() else path)
    stations, traffic = declared.stations.values(), declared.traffic()
    lines = [line for station in stations for line in _lines_of(station)]
    lines.append(
        f"{declared.describe()}: up to {traffic.readings_per_hour:,.1f} readings an hour, of"
        f" {traffic.payload_bytes} bytes on average"
    )
    if lacking := declared.lacking_for_data_centres():
        lines.append(f"a data centre will also want {', '.join(lacking)}")
    keys = tables.DEPLOYMENTS.split(",")
    deployments = [
        dict(zip(keys, row, strict=True)) for one in stations for row in tables.deployment_rows(one)
    ]
    print_result(traffic._asdict() | {"deployments": deployments}, lines, as_json)


def _lines_of(station: Station) -> Iterator[str]:
    place = " at longitude {}, latitude {}".format(*station.place) if station.place else ""
    height = "" if station.elevation_m is None else f", {station.elevation_m:g} m above the sea"
    yield f"{station.name}: a {station.kind}{place}{height}"
    for one in station.deployments:
        if station.kind == "borehole":
            what = f"{len(one.channels)} depths, {one.channels[0]:g} to {one.channels[-1]:g} m"
        else:
            what = ", ".join(f"{name} ({station.fields[name].unit})" for name in one.channels)
        logger = f" with logger {one.logger!r}" if one.logger else ""
        yield f"  mote {one.mote}{logger}{tables.name_span(one)}, every {name_interval(one.every_s)}: {what}"
    yield from (f"  corrected by {tables.name_correction(one)}" for one in station.corrections)
    if station.revision > 1:
        yield f"  rows now go in as revision {station.revision}"
