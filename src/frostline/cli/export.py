"""`frostline export`: the drone's archive as CSV, NetCDF and GeoJSON."""

import json
from collections.abc import Iterator
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

import click

from frostline.cli.progress import tracked
from frostline.cli.scripting import json_option
from frostline.errors import UserError

if TYPE_CHECKING:
    from frostline.exports.folder import Exported
    from frostline.formats.origin import Origin
    from frostline.formats.probe import ProbeLayout


@click.command()
@click.argument("path", type=Path, metavar="ARCHIVE")
@click.option("--out", required=True, type=Path, metavar="DIR", help="The folder for the files.")
@click.option("--start", metavar="TIME", help="When survey hour 0 was, in ISO 8601; UTC if no zone is given.")
@click.option("--depths", metavar="M,M,...", help="The probes' depths: adds a file for `tsp` for each mote.")
@click.option("--netcdf", is_flag=True, help="With --depths, also write each mote as CF NetCDF.")
@click.option("--origin", metavar="LON,LAT", help="Where x = y = 0 is, in degrees.")
@click.option("--outline", type=Path, metavar="FILE", help="Or the outline that the basin was made from.")
@json_option
def export(
    path: Path,
    out: Path,
    start: str | None,
    depths: str | None,
    netcdf: bool,
    origin: str | None,
    outline: Path | None,
    as_json: bool,
) -> None:
    """Write a drone's archive as CSV, NetCDF and GeoJSON.

    \b
    Example:
      frostline export RUN/drone/archive.sqlite --out exports --start 2023-09-01 \\
        --depths 0,0.2,0.5,1 --netcdf --origin -145.58,65.41
    """
    from frostline.drone.archive import open_archive
    from frostline.exports.folder import write_exports
    from frostline.exports.site import Site

    if netcdf and depths is None:
        raise UserError("--netcdf writes ground temperatures; give --depths too, as in --depths 0,0.2,0.5")
    site = Site(_start(start), _origin(origin, outline), _probe(depths))
    with open_archive(path) as archive:
        exported = write_exports(archive, site, out, netcdf, partial(tracked, "boreholes"))
    click.echo(json.dumps(exported._asdict(), indent=2) if as_json else "\n".join(_summary(exported, out)))
    if site.origin is None and not as_json:
        click.echo("places are in the basin's metres; --origin or --outline gives longitude and latitude")


def _start(text: str | None) -> datetime | None:
    if text is None:
        return None
    try:
        start = datetime.fromisoformat(text)
        if 1900 <= start.year <= 2200:
            return start.replace(tzinfo=start.tzinfo or UTC, microsecond=0)
    except ValueError:
        pass
    raise UserError(f"--start is {text!r}; make it a time such as 2023-09-01T06:00Z")


def _origin(text: str | None, outline: Path | None) -> "Origin | None":
    from frostline.formats.origin import Origin

    if outline and text is not None:
        raise UserError("--origin and --outline both say where the basin is; give one")
    if outline:
        from frostline.testbed.scenario.placement import locate_outline

        return locate_outline(outline, "--outline: ")[1]
    if text is None:
        return None
    try:
        longitude, latitude = map(float, text.split(","))
        if abs(longitude) <= 180 and abs(latitude) < 90:
            return Origin.at(longitude, latitude)
    except ValueError:
        pass
    raise UserError(f"--origin is {text!r}; make it longitude then latitude, such as -145.58,65.41")


def _probe(text: str | None) -> "ProbeLayout | None":
    from frostline.formats.probe import ProbeLayout

    try:
        return None if text is None else ProbeLayout([float(depth) for depth in text.split(",")])
    except ValueError as error:
        raise UserError(f"--depths is {text!r}: {error}; write them as in 0,0.2,0.5") from error


def _summary(exported: "Exported", out: Path) -> Iterator[str]:
    from frostline.drone.coverage import name_spans

    verdicts = ", ".join(f"{count} {verdict}" for verdict, count in sorted(exported.hours.items()))
    yield f"{out / 'readings.csv'}: {exported.readings:,} readings"
    yield f"{out / 'hours.csv'}: {verdicts or 'none, for no flight has begun'}"
    if exported.gaps:
        yield f"GAP: {name_spans(exported.gaps)} may lack sealed readings"
    yield f"{out / 'motes.geojson'}: {exported.motes:,} motes"
    if exported.boreholes:
        yield f"{out / 'boreholes'}: {exported.profiles:,} profiles from {exported.boreholes:,} motes"
    if exported.other_payloads:
        yield f"only in readings.csv: {exported.other_payloads:,} payloads not packed for these depths"
    if exported.clashing:
        yield f"only in readings.csv: {exported.clashing:,} profiles with the mote and time of an earlier one"
