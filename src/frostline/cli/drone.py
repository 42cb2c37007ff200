"""`frostline fly`, which fills the drone's archive, and `export` and `health`, which read it."""

import math
import re
import sys
from collections import defaultdict
from collections.abc import Iterator, Mapping
from contextlib import nullcontext
from datetime import datetime
from functools import partial
from itertools import zip_longest
from pathlib import Path
from typing import Any

import click

from frostline.cli.decode import INCOMPLETE
from frostline.cli.options import (
    InSections,
    depths_option,
    ids_option,
    json_option,
    parse_origin,
    print_result,
    refuse_options,
    site_option,
    start_option,
)
from frostline.cli.progress import status_line
from frostline.device.radio import RADIO_HELP
from frostline.drone.archive import ARCHIVE, GOOD_LINK_PERCENT, Archive, open_archive
from frostline.drone.coverage import name_spans
from frostline.drone.exports.boreholes import name_left_out, name_times_in_doubt
from frostline.drone.exports.folder import Exported, write_exports
from frostline.drone.exports.metadata import SurveyMetadata
from frostline.drone.exports.selection import Selection
from frostline.drone.sources import Account, accounts_of, source_lines
from frostline.drone.whereabouts import archive_at, folder_to_fly_with
from frostline.errors import UserError
from frostline.formats.dates import Calendar, checked_start
from frostline.formats.origin import Origin
from frostline.formats.probe import probe_at
from frostline.formats.survey import HOUR_S
from frostline.geo.geography import Point
from frostline.geo.places import SAME_PLACE_M, Places, add_layout
from frostline.sites.export import SiteExport
from frostline.sites.history import Holdings
from frostline.sites.site_file import site_at

_TESTBED_OPTIONS = {"flight", "route", "reach_m", "loss", "seed"}
_RADIO_OPTIONS = {"wait_s", "new_key", "new_key_for", "give_key", "trust_clock", "sortie", "start_over"}
_MENDING_OPTIONS = {"start_over", "reinstate", "give_key", "new_key_for", "recover", "trust_layout"}


@click.command(
    cls=InSections,
    sections={
        "Only when a message asks for it": _MENDING_OPTIONS,
        "Only in a rehearsal, over a run or a live mesh": _TESTBED_OPTIONS,
    },
)
@click.argument("run", type=Path, metavar="SURVEY|RUN")
@click.option("--radio", metavar="SPEC", help=f"The drone's radio: {RADIO_HELP}")
@click.option(
    "--wait",
    "wait_s",
    default=60.0,
    show_default=True,
    metavar="S",
    help="Land after so many seconds without a new mote.",
)
@click.option(
    "--sortie",
    metavar="N/M",
    help="One of several sorties of a flight, such as 2/3. The last gives the verdicts, and calls any roll.",
)
@click.option(
    "--trust-clock", is_flag=True, help="You have checked this machine's clock: set every mote's by it."
)
@click.option(
    "--roll-call", is_flag=True, help="Fly on to the last mote, and write off those that are silent."
)
@ids_option("--retire", "These motes will never speak again; 3-7 is a range.")
@click.option(
    "--new-key", is_flag=True, help="Change the key, which shuts the retired motes out, and call the roll."
)
@click.option("--start-over", is_flag=True, help="Abandon a flight that waits for another sortie.")
@ids_option("--reinstate", "Take back the retirement of these motes.")
@ids_option("--give-key", "These motes, which missed a change of key, are still yours.")
@ids_option(
    "--new-key-for",
    "As --new-key, for an archive that has missed a flight. Name every mote that is still yours; the others"
    " are retired.",
)
@ids_option(
    "--recover",
    "Go on though the newest archive is lost. Name every mote that is still yours; the others are retired."
    " Earlier hours may turn unconfirmed.",
)
@click.option(
    "--trust-layout", is_flag=True, help="motes.csv is right, where the archive has another name or place."
)
@click.option(
    "--flight", type=int, metavar="N", help="Meet the motes as this flight did.  [default: live, or the last]"
)
@click.option(
    "--route",
    multiple=True,
    default=["random"],
    show_default=True,
    metavar="random|lawnmower|FILE",
    help="Take whoever answers, sweep the basin, or follow a mission or a CSV of x,y or longitude,latitude."
    " Repeat it for each sortie of a flight.",
)
@click.option("--reach", "reach_m", default=100.0, show_default=True, help="The radio's, in metres.")
@click.option("--loss", default=0.1, show_default=True, help="The chance that a frame is lost.")
@click.option("--seed", default=1, show_default=True, help="Of the random order and the losses.")
@click.option(
    "--out",
    type=Path,
    metavar="DIR",
    help="The drone's folder.  [default: that of earlier flights, or else drone in the survey's]",
)
@json_option
def fly(
    run: Path,
    radio: str | None,
    wait_s: float,
    sortie: str | None,
    start_over: bool,
    flight: int | None,
    route: tuple[str, ...],
    reach_m: float,
    loss: float,
    seed: int,
    roll_call: bool,
    retire: list[int] | None,
    reinstate: list[int] | None,
    recover: list[int] | None,
    new_key: bool,
    new_key_for: list[int] | None,
    give_key: list[int] | None,
    trust_clock: bool,
    trust_layout: bool,
    out: Path | None,
    as_json: bool,
) -> None:
    """Fly over real motes, a live mesh or a finished run, and bring what is new into the archive.

    Each warning says what to do next. Exits 0 if a quorum was heard and the archive has no gap that a flight
    might close, 1 if not, and 2 on misuse.

    \b
    Examples:
      frostline fly survey --radio wpan:wpan0
      frostline sim scenarios/small.toml --out runs/small
      frostline fly runs/small --route lawnmower
    """
    from frostline.cli.flight_warnings import warnings_of

    refuse_options(_TESTBED_OPTIONS if radio else _RADIO_OPTIONS, f"{'with' if radio else 'without'} --radio")
    if both := set(retire or ()).intersection(reinstate or ()):
        raise UserError(f"mote {min(both)} is in --retire and in --reinstate; leave it out of one")
    if both := set(retire or ()).intersection(give_key or ()):
        raise UserError(f"mote {min(both)} is in --retire and in --give-key; leave it out of one")
    if recover is not None and new_key_for is not None:
        raise UserError("--recover changes the key too; leave out --new-key-for")
    if radio:
        from frostline.cli.flying_by_radio import Orders, fly_by_radio, radio_lines
        from frostline.cli.sorties import Sortie

        if not 0 < wait_s < math.inf:
            raise UserError(f"--wait is {wait_s:g}; make it a number of seconds above 0")
        roll_call |= new_key
        orders = Orders(
            wait_s,
            roll_call,
            retire or (),
            new_key,
            trust_clock,
            Sortie.parse("1/1" if sortie is None else sortie),
            start_over,
            trust_layout,
        )
        orders = orders._replace(
            reinstate=reinstate or (), recover=recover, new_key_for=new_key_for, give_key=give_key or ()
        )
        facts = fly_by_radio(run / "survey.toml" if run.is_dir() else run, radio, orders, out)
        lines_of = radio_lines
    else:
        from frostline.cli.flying import testbed_lines

        facts = _fly_in_the_testbed(
            run, flight, route, reach_m, loss, seed, roll_call, retire, reinstate, recover, out, trust_layout
        )
        lines_of = testbed_lines
    with open_archive(Path(facts["folder"]) / ARCHIVE) as archive:
        geography = archive.geography()
    warnings = warnings_of(facts, geography)
    facts["warnings"] = [warning._asdict() for warning in warnings]
    print_result(facts, [*lines_of(facts, geography), *map(str, warnings)], as_json)
    # A flight that goes on has fallen short only if this sortie was to be its last.
    if facts["is_last"] if facts.get("paused") else not facts.get("has_a_cover") or facts["open_gaps"]:
        sys.exit(INCOMPLETE)


def _fly_in_the_testbed(
    run: Path,
    flight: int | None,
    route: tuple[str, ...],
    reach_m: float,
    loss: float,
    seed: int,
    roll_call: bool,
    retire: list[int] | None,
    reinstate: list[int] | None,
    recover: list[int] | None,
    out: Path | None,
    trust_layout: bool,
) -> dict[str, Any]:
    from frostline.cli.flying import fly_and_file, plan_route
    from frostline.inputs.layouts import MOTES_FILE
    from frostline.inputs.tables import mote_id
    from frostline.testbed.drone_link import DroneLink
    from frostline.testbed.live import LiveMesh
    from frostline.testbed.live.folder import is_live
    from frostline.testbed.random_streams import stream
    from frostline.testbed.replayed_motes import ReplayedMotes

    if run.is_file():
        raise UserError(f"{run} is no run's folder; to fly over real motes, give --radio too")
    if not 0 <= loss < 1:
        raise UserError(f"--loss is {loss:g}; make it at least 0 and less than 1")
    if not 1 <= reach_m < math.inf:
        raise UserError(f"--reach is {reach_m:g}; make it a metre or more")
    if flight is not None and is_live(run) and not out:
        raise UserError(f"an old flight must stay out of the archive of {run}; give it a folder with --out")
    live = flight is None and is_live(run)
    if recover is not None and not live:
        raise UserError("--recover means nothing without --radio or a live mesh; remove it")
    with LiveMesh(run).take_off() if live else nullcontext(ReplayedMotes(run, flight)) as motes:
        plan = plan_route(route, motes.setup, reach_m, stream(seed, "route", motes.now_s()))
        link = DroneLink(motes.serve, motes.now_s, loss, stream(seed, "drone link"))
        retired = [mote_id(mote, motes.setup.survey.motes, "--retire: ") for mote in retire or ()]
        out = folder_to_fly_with(run, motes.setup.survey, out)
        motes.setup.rosters.reinstate(motes.setup.survey, reinstate or ())
        if recover is not None:
            motes.setup.rosters.retire(motes.setup.survey, retired, None)
            motes.setup.rosters.recover(motes.setup.survey, recover)
            roll_call = True
        # A finished run may be flown again into any number of archives, so none is noted as its own.
        home, layout = run if live else None, run / MOTES_FILE
        return fly_and_file(motes.setup, link, plan, roll_call, retired, out, home, layout, trust_layout)


@click.command()
@click.argument("path", type=archive_at, metavar="RUN|SURVEY|ARCHIVE")
@json_option
def health(path: Path, as_json: bool) -> None:
    """Show each mote's battery, flash wear, links and counters, as the drone last heard them.

    Counters run from the mote's last boot, but `refused` counts all that it has told of.
    `frostline export` writes every flight's figures.

    \b
    Example:
      frostline health drone/archive.sqlite
    """
    with open_archive(path) as archive, archive.snapshot():
        accounts = accounts_of(archive)
        motes = list(_last_health(archive, accounts))
        calendar = Calendar(archive.start())
        for line in *archive.damage(), *source_lines(accounts, archive):
            click.echo(line, err=True)
    print_result(motes, _health_table(motes, calendar), as_json)


def _last_health(archive: Archive, accounts: Mapping[int, Account]) -> Iterator[dict[str, Any]]:
    reports = archive.last_health()
    geography = archive.geography()
    links = defaultdict(list)
    for mote, link in archive.links():
        links[mote].append(link._asdict())
    for row in archive.motes():
        told: dict[str, Any] = {"mote": row.mote, "state": row.state}
        place_m = None if row.x is None or row.y is None else (row.x, row.y)
        told |= dict(zip(geography.columns(), geography.cells(row.mote, place_m), strict=True))
        if report := reports.get(row.mote):
            heard_at = round(report.heard_s / HOUR_S, 5) if report.is_dated else None
            told |= {"heard_at": heard_at, "erase_cycles": report.erase_cycles}
            told |= report.battery._asdict() | report.vitals._asdict() | {"links": links[row.mote]}
            told["refused"] = sum(one.readings for one in accounts[row.mote].refusals)
        yield told


def _health_table(motes: list[dict[str, Any]], calendar: Calendar) -> Iterator[str]:
    header = "state,heard at,up hours,mV,%,erase cycles,good links,rounds,left early,flash faults,refused"
    places = [key for key in ("name", "longitude", "latitude") if motes and key in motes[0]]
    rows = [["mote", *places, *header.split(",")]]
    for told in motes:
        cells = [told[key] for key in ("mote", *places, "state")]
        cells += _health_cells(told, calendar) if "links" in told else []
        rows.append(["-" if cell is None else str(cell) for cell in cells])
    columns = zip_longest(*rows, fillvalue="")
    widths = [max(map(len, column)) for column in columns]
    return ("  ".join(map(str.rjust, row, widths)) for row in rows)


def _health_cells(told: Mapping[str, Any], calendar: Calendar) -> list[object]:
    worse_ways = [min(link["percent_in"], link["percent_out"]) for link in told["links"]]
    return [
        None if told["heard_at"] is None else calendar.when(told["heard_at"], ".1f").removeprefix("hour "),
        f"{told['up_s'] / HOUR_S:.1f}",
        told["battery_mv"],
        told["battery_percent"],
        told["erase_cycles"],
        f"{sum(percent >= GOOD_LINK_PERCENT for percent in worse_ways)} of {len(worse_ways)}",
        told["rounds_started"] + told["rounds_joined"],
        told["rounds_left"],
        told["flash_errors"] + told["damage_found"],
        told["refused"],
    ]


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
    site = site_at(site_file, source, path := archive_at(source))
    if gtnp and not site:
        raise UserError("--gtnp writes a site file's boreholes; give --site too")
    with open_archive(path) as archive, status_line() as say:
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
        also = partial(of_site.write, partial(Holdings.of, archive, metadata), say=say)
        exported = write_exports(archive, metadata, out, netcdf, say, also, chosen, parquet)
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
    """A team's name outranks an id, since that is what the team calls a borehole."""
    for names in metadata.names, [str(row.mote) for row in archive.motes()]:
        if text and text in names:
            return names.index(text)
    raise UserError(f"--borehole: none is called {text!r}; `frostline health` lists the motes' ids and names")


def _origin(given: Origin | None, known: Origin | None) -> Origin | None:
    """`known` came with the motes' places, and no option may contradict it."""
    if known and given and math.hypot(*known.metres(given.longitude, given.latitude)) > SAME_PLACE_M:
        degrees = f"{known.longitude:.5f},{known.latitude:.5f}"
        raise UserError(f"--origin is elsewhere, but x = y = 0 is known to be at {degrees}; leave it out")
    return known or given


def _origin_of(path: Path, known: Origin | None, places_m: list[Point]) -> Origin:
    """Any outline has a corner to count metres from, so only motes outside it show that it is wrong."""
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
