"""The small tables of an export, with UTC times beside survey hours."""

from collections.abc import Mapping
from itertools import chain, repeat
from math import inf
from pathlib import Path

from frostline.csv_files import write_rows
from frostline.drone.archive import Archive, HourVerdict
from frostline.drone.archive.sources import Account, HourDoubts, accounts_of, doubts_by_hour
from frostline.drone.coverage import in_hours
from frostline.exports.metadata import SurveyMetadata, iso
from frostline.exports.selection import EVERYTHING, Selection
from frostline.formats.health import Link
from frostline.formats.survey import HOUR_S


def write_hours(
    archive: Archive, metadata: SurveyMetadata, path: Path, chosen: Selection = EVERYTHING
) -> None:
    hours = archive.every_hour()
    later = repeat(HourVerdict("unconfirmed", None, 0))
    doubts = doubts_by_hour(accounts_of(archive), len(hours))
    rows = (
        (
            *hour,
            iso(metadata.time_of(hour.hour * HOUR_S)),
            judged.complete_until_flight,
            in_hours(judged.complete_as_of_s),
            int(judged.is_early),
            *of_sources,
        )
        for hour, judged, of_sources in zip(hours, chain(archive.judged(), later), doubts, strict=False)
        if chosen.has_hour(hour.hour)
    )
    header = "hour,verdict,readings,pending,time,complete_until_flight,complete_as_of,before_first_flight"
    write_rows(path, ",".join([header, *HourDoubts._fields]), rows)


def write_missing(accounts: Mapping[int, Account], metadata: SurveyMetadata, path: Path) -> None:
    """Write missing.csv, with each source's holes, refusals and silences.

    It has all times whatever the selection, since a logger may hand its rows over long after it measured
    them.
    """
    rows = []
    for mote, account in accounts.items():
        for kind, from_s, until_s, *readings in account.rows():
            ends_s = from_s, until_s if until_s < inf else None
            times = (None if at_s is None else iso(metadata.time_of(at_s)) for at_s in ends_s)
            rows.append([mote, kind, *map(in_hours, ends_s), *times, *readings])
    write_rows(path, "mote,kind,from,until,from_time,until_time,readings,first_number", rows)


def write_links(archive: Archive, path: Path, chosen: Selection) -> None:
    motes = set(chosen.among(archive.sources()))
    rows = ((mote, *link) for mote, link in archive.links() if mote in motes)
    write_rows(path, ",".join(["mote", *Link._fields]), rows)
