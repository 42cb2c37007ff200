"""`frostline site`, which checks a site file, says how it is understood, and gives back a lost one.

The *site file* is where the user describes the survey's boreholes and other sensors.
"""

from collections.abc import Iterator
from contextlib import nullcontext
from pathlib import Path

import click

from frostline.atomic_write import atomic_writes
from frostline.cli.options import json_option, print_result, refuse_options
from frostline.drone.archive import open_archive, open_for_flight
from frostline.drone.archive.file import awaits_upgrade
from frostline.drone.whereabouts import archive_at, survey_at
from frostline.errors import UserError, writing
from frostline.sites import tables
from frostline.sites.ancestry import Ancestry, Version
from frostline.sites.site_file import SITE_FILE, text_of
from frostline.sites.stations import Station, name_interval
from frostline.sites.versions import choose, is_in_conflict, keep_versions, read_and_copy, versions_of


@click.command()
@click.argument("path", type=Path, metavar="SITE.toml|SURVEY|ARCHIVE")
@click.option("--keep", is_flag=True, help="Add the survey's site file to its archive now, as a flight does.")
@click.option("--versions", "lists_versions", is_flag=True, help="List the versions that have been kept.")
@click.option("--restore", is_flag=True, help="Write the newest kept version out again, as site.toml.")
@click.option("--number", type=click.IntRange(1), metavar="N", help="Restore this version of that list.")
@click.option("--out", type=Path, metavar="FILE", help="Restore it to this new file.")
@json_option
def site(
    path: Path,
    keep: bool,
    lists_versions: bool,
    restore: bool,
    number: int | None,
    out: Path | None,
    as_json: bool,
) -> None:
    """Check a site file, and list its boreholes, other sensors and traffic. Or get a lost one back.

    \b
    Examples:
      frostline site site.toml
      frostline site transect --versions
      frostline site transect --restore
    """
    if keep + lists_versions + restore > 1:
        raise UserError("give only one of --keep, --versions and --restore")
    if not restore:
        refuse_options({"number", "out"}, "without --restore")
    if not (keep or lists_versions or restore):
        _check(path / SITE_FILE if path.is_dir() else path, as_json)
        return
    source = path.parent if path.name == SITE_FILE else path
    if keep:
        _keep(source)
    known, own = _versions_of(source)
    if restore:
        _restore(source, known, number, out, as_json)
    else:
        _list(known, own, as_json)


def _list(known: Ancestry, own: Version | None, as_json: bool) -> None:
    rows, lines, own_number = [], [], own and known.number_of(own)
    for number, one in enumerate(known.versions, 1):
        is_a_rival, is_own = is_in_conflict(known) and one in known.heads, number == own_number
        rows.append({"number": number, "saved": one.saved, "in_conflict": is_a_rival, "in_the_file": is_own})
        marks = ", in conflict" * is_a_rival + f", now in {SITE_FILE}" * is_own
        lines.append(f"version {number}: saved {one.saved}{marks}")
    print_result({"versions": rows}, lines, as_json)


def _keep(source: Path) -> None:
    path, survey = archive_at(source), survey_at(source)
    if not path.is_file():
        raise UserError(
            f"{path}: there is no such archive; the first flight makes it, and keeps the site file"
        )
    if awaits_upgrade(path):
        raise UserError(
            f"{path} is of an earlier release; the next flight upgrades it, and keeps the site file"
        )

    def refuse(words: str) -> None:
        raise UserError(words)

    with open_for_flight(path, survey) as archive:
        if survey:
            archive.require_of(survey)
        keep_versions(source, archive, refuse)


def _versions_of(source: Path) -> tuple[Ancestry, Version | None]:
    path = archive_at(source)
    with open_archive(path, survey=survey_at(source)) if path.exists() else nullcontext() as archive:
        known, own = versions_of(
            source, path, archive, lambda line: click.echo(f"frostline: {line}", err=True)
        )
        if not known.versions:
            raise UserError(
                f"{source} has no version of a site file; name a backup of the archive, or fetch the file"
                " from a mote's board"
            )
    return known, own


def _restore(source: Path, known: Ancestry, given: int | None, out: Path | None, as_json: bool) -> None:
    versions, number = known.versions, given or len(known.versions)
    if not given and is_in_conflict(known):
        rivals = " and ".join(str(known.number_of(one)) for one in known.heads)
        raise UserError(f"versions {rivals} of the site file were edited apart; choose one with --number")
    if number > len(versions):
        raise UserError(f"--number is {number}, and there are only {len(versions)} versions; see --versions")
    own, version = (source if source.is_dir() else source.parent) / SITE_FILE, versions[number - 1]
    is_own = (out := out or own).resolve() == own.resolve()
    if out.exists() and not (given and is_own and text_of(out) == version.text):
        raise UserError(f"{out} is in the way; move it, or name a new file with --out")
    with atomic_writes() as draft, writing(out):
        if is_own:
            choose(version, known, own.parent)
        draft(out).write_text(version.text, "utf-8")
    facts = {"file": str(out), "number": number, "saved": version.saved}
    print_result(facts, [f"{out}: version {number} of {len(versions)}, saved {version.saved}"], as_json)


def _check(path: Path, as_json: bool) -> None:
    declared = read_and_copy(path)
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
