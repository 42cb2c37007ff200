"""`frostline health`: each mote as the drone last heard it."""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from itertools import zip_longest
from pathlib import Path
from typing import Any

import click

from frostline.cli.options import (
    json_option,
    print_result,
)
from frostline.drone.archive import GOOD_LINK_PERCENT, Archive
from frostline.drone.archive.sources import Account, accounts_of, source_lines
from frostline.drone.archive.with_office import open_with_office
from frostline.drone.whereabouts import archive_at
from frostline.formats.dates import Calendar
from frostline.formats.survey import HOUR_S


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
    with open_with_office(path) as archive, archive.snapshot():
        accounts = accounts_of(archive)
        motes = list(_last_health(archive, accounts))
        calendar = Calendar(archive.start())
        for line in *archive.damage(), *source_lines(accounts, archive):
            click.echo(line, err=True)
    print_result(motes, _health_table(motes, calendar), as_json)


def _last_health(archive: Archive, accounts: Mapping[int, Account]) -> Iterator[dict[str, Any]]:
    reports = archive.last_health()
    geography, flash_bytes = archive.geography(), archive.flash_bytes()
    links = defaultdict(list)
    for mote, link in archive.links():
        links[mote].append(link._asdict())
    for row in archive.motes():
        told: dict[str, Any] = {"mote": row.mote, "state": row.state}
        place_m = None if row.x is None or row.y is None else (row.x, row.y)
        told |= dict(zip(geography.columns(), geography.cells(row.mote, place_m), strict=True))
        if report := reports.get(row.mote):
            heard_at = round(report.heard_s / HOUR_S, 5) if report.is_dated else None
            told |= {"heard_at": heard_at, "erase_cycles": report.erase_cycles(flash_bytes)}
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
