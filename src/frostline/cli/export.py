"""`frostline export`: the drone's archive in the formats of other tools."""

import math
import re
from collections.abc import Iterator
from datetime import datetime
from functools import partial
from pathlib import Path

import click

from frostline.cli.options import (
    depths_option,
    json_option,
    parse_origin,
    print_result,
    refuse_options,
    site_option,
    start_option,
)
from frostline.cli.progress import status_line
from frostline.drone.archive import Archive
from frostline.drone.archive.with_office import open_with_office
from frostline.drone.coverage import name_spans
from frostline.drone.whereabouts import archive_at, survey_at
from frostline.errors import UserError
from frostline.exports.boreholes import name_left_out, name_times_in_doubt
from frostline.exports.folder import Exported, write_exports
from frostline.exports.metadata import SurveyMetadata
from frostline.exports.selection import Selection
from frostline.formats.dates import Calendar, checked_start
from frostline.formats.origin import Origin
from frostline.formats.probe import probe_at
from frostline.formats.survey import HOUR_S
from frostline.geo.geography import Point
from frostline.geo.places import SAME_PLACE_M, Places, add_layout
from frostline.sites.export import SiteExport
from frostline.sites.history import Holdings
from frostline.sites.versions import site_at


@click.command()
@click.argument("source", type=Path, metavar="RUN|SURVEY|ARCHIVE")
@click.option("--out", required=True, type=Path, metavar="DIR", help="The folder for the files.")
@site_option
@click.option("--gtnp", is_flag=True, help="Write the site file's boreholes as GTN-P's CSV too.")
@click.option(
    "--from",
    "since",
    metavar="TIME",
    help="Only from this time on, such as 2026, 2026-08, 2026-08-01T06:00 (UTC), or the survey hour 500h.",
)
@click.option("--until", metavar="TIME", help="Only before this time.")
@click.option(
    "--borehole",
    "boreholes",
    multiple=True,
    metavar="NAME",
    help="Only this borehole of the site file, or the mote with this id or name. Repeat it for more.",
)
@click.option(
    "--parquet", is_flag=True, help="Write the readings, temperatures, hours and health as Parquet too."
)
@start_option
@click.option("--places", type=Path, metavar="FILE", help="A layout, if the archive lacks the motes' places.")
@click.option("--trust-layout", is_flag=True, help="Your word that it is right, where the archive differs.")
@depths_option()
@click.option("--netcdf", is_flag=True, help="Write each mote's temperatures as CF NetCDF too.")
@click.option(
    "--origin",
    metavar="LON,LAT",
    callback=parse_origin,
    help="Where x = y = 0 is, in degrees, if that is not known.",
)
@click.option("--outline", type=Path, metavar="FILE", help="Or the outline that the basin was made from.")
@json_option
def export(
    source: Path,
    out: Path,
    site_file: Path | None,
    gtnp: bool,
    since: str | None,
    until: str | None,
    boreholes: tuple[str, ...],
    parquet: bool,
    start: datetime | None,
    places: Path | None,
    trust_layout: bool,
    depths: tuple[float, ...] | None,
    netcdf: bool,
    origin: Origin | None,
    outline: Path | None,
    as_json: bool,
) -> None:
    """Write a drone's archive as CSV, Parquet, NetCDF and GeoJSON.

    Name the archive, the drone's folder, or a survey or a run that `frostline fly` has flown over.

    \b
    Examples:
      frostline export glacier --out exports --netcdf
      frostline export glacier --out august --from 2026-08-01 --until 2026-09-01 --borehole 17
      frostline export runs/small --out exports --start 2023-09-01 \\
        --depths 0,0.2,0.5,1 --netcdf --origin -145.58,65.41
    """
    if outline and origin is not None:
        raise UserError("--origin and --outline both say where the basin is; give one")
    path, of_the_file = archive_at(source), list[str]()
    with open_with_office(path, survey=survey_at(source)) as archive, status_line() as say:
        site = site_at(site_file, source, path, archive, of_the_file.append)
        if gtnp and not site:
            raise UserError("--gtnp writes a site file's boreholes; give --site too")
        positions_m, known = _places(archive.places(), places, trust_layout)
        places_m = list(filter(None, positions_m))
        placed = _origin_of(outline, known.origin, places_m) if outline else _origin(origin, known.origin)
        metadata = SurveyMetadata(start, placed, probe_at(depths or ()), positions_m, known.names)
        metadata = metadata.or_else(archive.start(), archive.depths_m())
        if netcdf and not (metadata.probe or site):
            raise UserError(
                "--netcdf writes ground temperatures; give --depths too, as in --depths 0,0.2,0.5"
            )
        chosen = Selection(
            _seconds(since, "--from", metadata, -math.inf), _seconds(until, "--until", metadata, math.inf)
        )
        if chosen.from_s >= chosen.until_s:
            raise UserError(f"--from {since} is not before --until {until}; swap them, or leave one out")
        only = [
            name if site and name in site.stations else _mote_named(name, archive, metadata)
            for name in boreholes
        ]
        if only:
            chosen = chosen._replace(
                motes=tuple(sorted(set(map(int, site.as_motes(only) if site else only))))
            )
        of_site = SiteExport(site, out, netcdf, gtnp, only, chosen, parquet)
        of_site.lines += of_the_file
        also = partial(of_site.write, partial(Holdings.of, archive, metadata), say=say)
        exported = write_exports(
            archive, metadata, out, netcdf, say, also, chosen, parquet, of_site.remove_stale
        )
    if site:  # it names the payloads that neither has read
        exported = exported._replace(other_payloads=0)
    lines = [*_summary(exported, out, metadata.calendar), *of_site.lines]
    if site and (since or until) and not metadata.start:
        lines.append("without --start, --from and --until do not cut the site's files")
    print_result(exported._asdict() | ({"site": of_site.lines} if of_site.lines else {}), lines, as_json)
    if not places_m and not as_json:
        click.echo("the motes have no places; --places gives them")
    elif metadata.origin is None and not as_json:
        click.echo("places are in the basin's metres; --origin or --outline gives longitude and latitude")


def _seconds(text: str | None, option: str, metadata: SurveyMetadata, default_s: float) -> float:
    if text is None:
        return default_s
    is_a_year = metadata.start and re.fullmatch(r"(19|20|21)\d\d", text)
    if not is_a_year and re.fullmatch(r"\d{1,6}(\.\d*)?h?", text):
        return float(text.removesuffix("h")) * HOUR_S
    its_first_day = "-01-01" if is_a_year else "-01" if re.fullmatch(r"\d{4}-(0[1-9]|1[0-2])", text) else ""
    time = checked_start(text + its_first_day, option)
    if not metadata.start:
        raise UserError(
            f"{option} is a date, and this survey's hour 0 has none; give --start, or a survey hour"
        )
    return (time - metadata.start).total_seconds()


def _mote_named(text: str, archive: Archive, metadata: SurveyMetadata) -> int:
    """The id of the mote that `text` names. If `text` is one mote's name and another's id, the name wins."""
    for names in metadata.names, [str(row.mote) for row in archive.motes()]:
        if text and text in names:
            return names.index(text)
    raise UserError(f"--borehole: none is called {text!r}; `frostline health` lists the motes' ids and names")


def _origin(given: Origin | None, known: Origin | None) -> Origin | None:
    """The longitude and latitude of the map's point (0, 0), or None.

    `known` came with the motes' places. The user's `given` one is refused if it contradicts that.
    """
    if known and given and math.hypot(*known.metres(given.longitude, given.latitude)) > SAME_PLACE_M:
        degrees = f"{known.longitude:.5f},{known.latitude:.5f}"
        raise UserError(f"--origin is elsewhere, but x = y = 0 is known to be at {degrees}; leave it out")
    return known or given


def _origin_of(path: Path, known: Origin | None, places_m: list[Point]) -> Origin:
    """The longitude and latitude of the map's point (0, 0), taken from the site's outline at `path`.

    The outline is refused if motes would lie outside it, since that is the only sign that it is the wrong
    one.
    """
    import shapely

    from frostline.inputs.outlines import load_outline

    outline = load_outline(path, "--outline: ")
    origin = known or outline.origin
    points = (shapely.Point(outline.origin.metres(*origin.locate(*place_m))) for place_m in places_m)
    if outside := sum(outline.ground.distance(point) > SAME_PLACE_M for point in points):
        mend = "leave it out, since their degrees are known" if known else "give the one that placed them"
        raise UserError(f"--outline: {outside:,} of {len(places_m):,} motes lie outside {path}; {mend}")
    return origin


def _places(known: Places, path: Path | None, is_trusted: bool) -> Places:
    if not path:
        refuse_options({"trust_layout"}, "without --places")
        return known
    from frostline.inputs.layouts import load_places

    return add_layout(known, load_places(path, known, len(known.positions_m), "--places: "), path, is_trusted)


def _summary(exported: Exported, out: Path, calendar: Calendar) -> Iterator[str]:
    verdicts = ", ".join(f"{count} {verdict}" for verdict, count in sorted(exported.hours.items()))
    yield f"{out / 'readings.csv'}: {exported.readings:,} readings"
    yield f"{out / 'hours.csv'}: {verdicts or 'none, for no flight has begun in that time'}"
    yield from exported.damage
    if exported.gaps:
        yield f"GAP: {name_spans(exported.gaps, calendar)} may lack sealed readings"
    yield from exported.remarks
    yield f"{out / 'motes.geojson'}: {exported.motes:,} motes"
    if exported.motes_with_health:
        yield f"{out / 'health.csv'} and links.csv: of {exported.motes_with_health:,} motes"
    if exported.sources:
        yield f"{out / 'missing.csv'}: the losses and silences of {exported.sources:,} sources"
    if exported.boreholes:
        motes = "mote" if exported.boreholes == 1 else "motes"
        yield f"{out / 'boreholes'}: {exported.profiles:,} profiles from {exported.boreholes:,} {motes}"
    for words in name_left_out(exported.other_payloads, 0, exported.undated):
        yield f"only in readings.csv: {words}"
    yield from (f"{words}; see flags.csv" for words in exported.flagged)
    if exported.times_in_doubt:
        yield f"{name_times_in_doubt(exported.times_in_doubt)}; `dating` in readings.csv marks them"
    if exported.unchanged:
        yield f"left {exported.unchanged:,} of an earlier export's files as they were, since they still hold"
    if exported.removed:
        yield (
            f"removed {len(exported.removed):,} of an earlier export's files that this one does not renew,"
            f" such as {exported.removed[-1]}; that export's options write them again"
        )
