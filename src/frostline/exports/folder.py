"""An export's folder: every file that the site's declarations allow, all of one instant of the archive."""

from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import NamedTuple

from frostline.atomic_write import atomic_writes, publishing, sole_writer
from frostline.drone.archive import Archive
from frostline.drone.archive.sources import accounts_of, source_lines
from frostline.exports.boreholes import name_flags, write_flags
from frostline.exports.by_mote import ByMote
from frostline.exports.drafts import Drafts, has_an_export, remove_stale
from frostline.exports.earlier import digest_of
from frostline.exports.geojson import write_motes
from frostline.exports.metadata import SurveyMetadata
from frostline.exports.selection import EVERYTHING, Selection
from frostline.exports.tables import (
    write_hours,
    write_links,
    write_missing,
)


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
    unchanged: int  # files of an earlier export that are left as they are


def write_exports(
    archive: Archive,
    metadata: SurveyMetadata,
    folder: Path,
    netcdf: bool = False,
    say: Callable[[str], None] = lambda _: None,
    also: Callable[[Callable[[Path], Path]], bool | None] = lambda _: None,
    chosen: Selection = EVERYTHING,
    parquet: bool = False,
    remove_also: Callable[[], None] = lambda: None,
) -> Exported:
    """Write an export to `folder`, and return its counts.

    `also` adds further files. It is given the function that says where to draft each, and returns
    whether it has left any of the archive's records out.

    Nothing is removed or replaced until every file is drafted, and the earlier export is known to have no
    data that would be lost.
    """
    if parquet:
        from frostline.exports.parquet import convert
    with sole_writer(folder), ExitStack() as at_last, atomic_writes(may_drop=True) as draft_of:
        say("checking the archive")
        # The files that this export replaces may be of any motes.
        if has_an_export(folder) or chosen.motes is None:
            archive.check_apart()
        else:
            archive.check(chosen.motes)
        files = Drafts(folder, draft_of, archive, metadata, chosen)
        motes = archive.motes()
        for mote, place_m in zip(range(len(motes)), metadata.places_m or (), strict=False):
            x_m, y_m = place_m or (None, None)
            motes[mote] = motes[mote]._replace(x=x_m, y=y_m)
        source = digest_of(*map(archive.version_of, chosen.among(archive.sources())))
        by_mote = ByMote(archive, metadata, chosen, files, netcdf)
        by_mote.write(motes, source, parquet, say)
        counts, flags = by_mote.counts, by_mote.flags
        if flags:
            write_flags(flags, files.draft("flags.csv"))
        write_hours(archive, metadata, files.draft("hours.csv"), chosen)
        motes = [motes[mote] for mote in chosen.among(range(len(motes)))]
        write_motes(archive, motes, metadata, files.draft("motes.geojson"))
        every_account = accounts_of(archive)
        accounts = {mote: every_account[mote] for mote in chosen.among(every_account)}
        if reporting := len(chosen.among(archive.last_health())):
            write_links(archive, files.draft("links.csv"), chosen)
        had_reports = bool(reporting or archive.damage())  # which may have taken them all
        if has_accounts := had_reports or any(one.proved or one.holes for one in accounts.values()):
            write_missing(accounts, metadata, files.draft("missing.csv"))
        state = archive.tables.head().total, archive.office_extent()
        for name, made_of in ("readings", source), ("health", source), ("hours", state):
            if parquet and (table := files.places.get(folder / f"{name}.csv")):
                say(f"writing {name}.parquet")
                files.renew(f"{name}.parquet", made_of, partial(convert, table))
        files.require_no_lost_values(bool(also(files.draft_unchecked)))
        hours = [one for one in archive.every_hour() if chosen.has_hour(one.hour)]
        exported = Exported(
            readings=counts["readings"],
            motes=len(motes),
            hours=dict(Counter(hour.verdict for hour in hours)),
            gaps=archive.gaps(),
            early_hours=archive.early_hours(),
            remarks=archive.early_lines() + source_lines(accounts, archive),
            boreholes=counts["boreholes"],
            profiles=counts["profiles"],
            other_payloads=counts["other_payloads"],
            clashing=counts["clashing"],
            undated=counts["undated"],
            times_in_doubt=counts["times_in_doubt"],
            motes_with_health=reporting,
            sources=len(accounts) * has_accounts,
            damage=archive.damage(),
            unchanged=files.finish(),
            removed=[],
            flagged=list(name_flags(flags)),
        )
        archive.tables.require_unchanged()
        at_last.enter_context(publishing(folder, "run `frostline export` again"))
        remove_also()
        return exported._replace(removed=remove_stale(folder, files.places))
