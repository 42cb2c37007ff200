"""Plain CSV: the tables of a decode's folder and the motes' health, with UTC times beside survey hours."""

from pathlib import Path

from frostline.csv_files import write_rows
from frostline.drone.archive import Archive
from frostline.drone.exports.metadata import SurveyMetadata, iso
from frostline.formats.health import Battery, Link, Vitals
from frostline.formats.survey import HOUR_S


def write_readings(archive: Archive, metadata: SurveyMetadata, path: Path) -> None:
    rows = (
        (
            one.reading,
            one.mote,
            f"{one.at_s / HOUR_S:.5f}",
            one.payload.hex(),
            one.state,
            one.batch,
            iso(metadata.time_of(one.at_s)),
            one.dating,
            f"{one.stamp_s / HOUR_S:.5f}",
        )
        for one in archive.readings()
    )
    write_rows(path, "reading,mote,at,payload,state,batch,time,dating,stamped_at", rows)


def write_hours(archive: Archive, metadata: SurveyMetadata, path: Path) -> None:
    complete_until = {hour: one.complete_until_flight for hour, one in enumerate(archive.judged())}
    rows = (
        (*hour, iso(metadata.time_of(hour.hour * HOUR_S)), complete_until.get(hour.hour))
        for hour in archive.every_hour()
    )
    write_rows(path, "hour,verdict,readings,pending,time,complete_until_flight", rows)


def write_health(archive: Archive, metadata: SurveyMetadata, path: Path) -> None:
    header = "mote", "flight", "at", "time", *Battery._fields, "erase_cycles", *Vitals._fields
    rows = (
        (
            row.mote,
            row.flight,
            f"{row.heard_s / HOUR_S:.5f}" if row.is_dated else None,
            iso(metadata.time_of(row.heard_s)) if row.is_dated else None,
            *row.battery,
            row.erase_cycles,
            *row.vitals,
        )
        for row in archive.health()
    )
    write_rows(path, ",".join(header), rows)


def write_links(archive: Archive, path: Path) -> None:
    write_rows(path, ",".join(["mote", *Link._fields]), ((mote, *link) for mote, link in archive.links()))
