"""An export's folder: every file that the site's declarations allow, all of one instant of the archive."""

import re
from collections import Counter
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from typing import NamedTuple

from frostline.atomic_write import atomic_writes, begins_as, require_replaceable, sole_writer
from frostline.csv_files import rows_of
from frostline.drone.archive import Archive
from frostline.drone.exports.boreholes import (
    Borehole,
    Flag,
    LeftOut,
    name_flags,
    read_boreholes,
    write_flags,
    write_tsp,
)
from frostline.drone.exports.geojson import write_motes
from frostline.drone.exports.metadata import SurveyMetadata
from frostline.drone.exports.tables import (
    write_health,
    write_hours,
    write_links,
    write_missing,
    write_readings,
)
from frostline.drone.sources import accounts_of, source_lines
from frostline.errors import UserError
from frostline.formats.probe import probe_at
from frostline.formats.survey import HOUR_S

# How each file of an export begins, by its name or else its suffix. A run or a team may have a namesake.
_OPENINGS = {
    "readings.csv": rb"reading,mote,at,payload,state,batch,time\b",
    "hours.csv": rb"hour,verdict,readings,pending,time\b",
    "motes.geojson": rb'{"type": "FeatureCollection", (.*{"mote": .*"heard_at": |.*"features": \[])',
    "health.csv": rb"mote,flight,at,time,",
    "links.csv": rb"mote,neighbour,percent_in,percent_out\b",
    "flags.csv": rb"mote,time,depth_m,value_c,flag,",
    "missing.csv": rb"mote,kind,from,until,",
    ".csv": rb"# indexing_variable=depth\n# site_id=",
    ".nc": rb"CDF.*frostline export",
}
_NOT_ALWAYS = "health", "links", "missing", "flags"  # tables that an export leaves out if they would be empty


class Exported(NamedTuple):
    """What an export holds, in counts."""

    readings: int
    motes: int
    hours: dict[str, int]  # by verdict
    gaps: list[tuple[int, int]]  # the first and last of each run of hours that is a gap
    early_hours: list[tuple[int, int]]  # likewise of those before the first flight
    remarks: list[str]  # on those, and on the sources' refusals and silences
    boreholes: int
    profiles: int
    other_payloads: int  # not packed for the probe, so in readings.csv alone
    clashing: int  # times at which a mote has several values for one depth
    undated: int  # in readings.csv alone, as neither their sensor nor their mote's clock gave a time
    times_in_doubt: int
    motes_with_health: int
    sources: int  # of which missing.csv gives an account
    damage: list[str]
    removed: list[str]  # files of an earlier export that this one has no successor to
    flagged: list[str]  # in words; flags.csv has each


def write_exports(
    archive: Archive,
    metadata: SurveyMetadata,
    folder: Path,
    netcdf: bool = False,
    say: Callable[[str], None] = lambda _: None,
    also: Callable[[Callable[[Path], Path]], None] = lambda _: None,
) -> Exported:
    """`also` adds files of the same instant. It is given the function that says where to draft each."""
    writers: dict[str, Callable[[Borehole, Path], None]] = {"csv": write_tsp}
    if netcdf:
        from frostline.drone.exports.netcdf import write_netcdf

        writers["nc"] = write_netcdf
    left_out: LeftOut = Counter()
    profiles = []
    flags: list[Flag] = []
    written: set[Path] = set()
    with sole_writer(folder), atomic_writes() as draft_of, archive.snapshot():

        def draft(path: Path) -> Path:
            require_replaceable(path, _opening_of(path))
            written.add(path)
            return draft_of(path)

        archive.check()
        _require_no_loss(archive, folder)
        motes = archive.motes()
        for mote, place_m in zip(range(len(motes)), metadata.places_m or (), strict=False):
            x_m, y_m = place_m or (None, None)
            motes[mote] = motes[mote]._replace(x=x_m, y=y_m)
        for mote, borehole in read_boreholes(archive, motes, metadata, left_out):
            say(f"writing boreholes: mote {mote:,} of {len(motes):,}")
            profiles.append(len(borehole.series))
            flags += borehole.flags
            for suffix, write in writers.items():
                write(borehole, draft(folder / "boreholes" / f"mote-{mote}.{suffix}"))
        # The survey's own depths must not keep other payloads from being exported.
        if (
            left_out.keys() == {"other_payloads"}
            and not profiles
            and metadata.probe != probe_at(archive.depths_m())
        ):
            raise UserError(
                f"no payload in {archive.path} was packed for these --depths; give the sensors' own"
            )
        if flags:
            write_flags(flags, draft(folder / "flags.csv"))
        write_readings(archive, metadata, draft(folder / "readings.csv"))
        write_hours(archive, metadata, draft(folder / "hours.csv"))
        write_motes(archive, motes, metadata, draft(folder / "motes.geojson"))
        accounts = accounts_of(archive)
        if reporting := len(archive.last_health()):
            write_health(archive, metadata, draft(folder / "health.csv"))
            write_links(archive, draft(folder / "links.csv"))
        if has_accounts := bool(reporting) or any(one.proved or one.holes for one in accounts.values()):
            write_missing(accounts, metadata, draft(folder / "missing.csv"))
        also(draft_of)
        return Exported(
            readings=sum(archive.reading_counts().values()),
            motes=len(motes),
            hours=dict(Counter(hour.verdict for hour in archive.every_hour())),
            gaps=archive.gaps(),
            early_hours=archive.early_hours(),
            remarks=archive.early_lines() + source_lines(accounts, archive),
            boreholes=len(profiles),
            profiles=sum(profiles),
            other_payloads=left_out["other_payloads"],
            clashing=left_out["clashing"],
            undated=left_out["undated"],
            times_in_doubt=archive.counts_in_doubt().total(),
            motes_with_health=reporting,
            sources=len(accounts) * has_accounts,
            damage=archive.damage(),
            removed=_remove_stale(folder, written),
            flagged=list(name_flags(flags)),
        )


def _opening_of(path: Path) -> bytes:
    return _OPENINGS.get(path.name) or _OPENINGS[path.suffix]


def _remove_stale(folder: Path, written: Collection[Path]) -> list[str]:
    """Beside a newer hours.csv they would pass for complete. They go before that takes its place."""
    boreholes = (
        path for path in folder.glob("boreholes/*") if re.fullmatch(r"mote-\d+\.(csv|nc)", path.name)
    )
    stale = [
        path
        for path in (*(folder / f"{name}.csv" for name in _NOT_ALWAYS), *sorted(boreholes))
        if path not in written and begins_as(path, _opening_of(path))
    ]
    for path in stale:
        path.unlink()
    return [str(path.relative_to(folder)) for path in stale]


def _require_no_loss(archive: Archive, folder: Path) -> None:
    """An earlier export may be the only copy of what a damaged, restored or new archive lacks."""
    for earlier, what, lost in _losses(archive, folder):
        if lost:
            raise UserError(
                f"{archive.path} lacks {lost:,} {what} that {earlier} has, as if it was damaged, restored"
                " or of another survey; keep that export, and choose another --out"
            )


def _losses(archive: Archive, folder: Path) -> Iterator[tuple[Path, str, int]]:
    if rows := _earlier_rows(path := folder / "readings.csv"):
        held = {found.reading for found in archive.readings()}
        yield path, "readings", sum(row["reading"] not in held for row in rows)
    if rows := _earlier_rows(path := folder / "health.csv"):
        # After a restore a later flight has the same number. A flight may also replace a report of its own.
        take_offs_s = {one.flight: one.at_s for one in archive.flights()}
        earliest = {
            (str(one.mote), str(one.flight)): min(one.heard_s, take_offs_s.get(one.flight, 0)) / HOUR_S
            for one in archive.health()
        }
        kept = (_is_since(row["at"], earliest.get((row["mote"], row["flight"]))) for row in rows)
        yield path, "health reports", len(rows) - sum(kept)


def _is_since(at: str, hour: float | None) -> bool:
    """An undated flight's report has no time."""
    try:
        return hour is not None and (not at or float(at) >= round(hour, 5))
    except ValueError:
        return False


def _earlier_rows(path: Path) -> list[dict[str, str]]:
    """A row that was cut short before the end of its time holds nothing worth keeping."""
    rows = rows_of(path) if begins_as(path, _opening_of(path)) else []
    return [row for row in rows if list(row.values())[3] is not None]
