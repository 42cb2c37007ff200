"""An export's folder: every file that the site's declarations allow, all of one instant of the archive."""

import filecmp
import re
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from contextlib import ExitStack, closing
from functools import partial
from importlib.metadata import version
from math import inf
from pathlib import Path
from typing import NamedTuple

import msgspec

from frostline.atomic_write import atomic_writes, begins_as, in_the_way, sole_writer
from frostline.drone.archive import Archive, MoteRow
from frostline.drone.exports.boreholes import Flag, LeftOut, name_flags, site_ids, write_flags
from frostline.drone.exports.earlier import NOTE, Made, Note, digest_of, require_no_loss, stamp_of
from frostline.drone.exports.geojson import write_motes
from frostline.drone.exports.metadata import SurveyMetadata
from frostline.drone.exports.profiles import profiles_of
from frostline.drone.exports.selection import EVERYTHING, Selection
from frostline.drone.exports.tables import (
    write_health,
    write_hours,
    write_links,
    write_missing,
    write_readings,
    write_tsp,
)
from frostline.drone.sources import accounts_of, source_lines
from frostline.errors import UserError, writing
from frostline.formats.probe import ProbeLayout, probe_at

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
_TEMPERATURES = "temperatures.parquet"
_PARQUET = "readings.parquet", "hours.parquet", "health.parquet", _TEMPERATURES
_FOOTER_BYTES = 16_384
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
    unchanged: int  # files of an earlier export that are left as they are


class _Files:
    """Those of one export. Each is drafted, or else kept as the earlier export made it."""

    def __init__(self, folder: Path, draft_of: Callable[[Path], Path], *options: object) -> None:
        self.folder = folder
        self.earlier = Note.of(folder)
        self.places: dict[Path, Path] = {}  # by file: where its content is, until all take their places
        self._made: dict[str, tuple[str, dict[str, int]]] = {}
        self._draft_of = draft_of
        self._options = digest_of(version("frostline"), *options)

    def draft(self, name: str) -> Path:
        if (path := self.folder / name).is_file() and path.stat().st_size and not _is_an_exports(path):
            raise in_the_way(path)
        return self.draft_unchecked(path)

    def draft_unchecked(self, path: Path) -> Path:
        self.places[path] = self._draft_of(path)
        return self.places[path]

    def keep(self, name: str, source: object) -> Made | None:
        """The earlier file, if it was made from the same."""
        made = self.earlier.files.get(name)
        if not made or made.digest != digest_of(self._options, source):
            return None
        self.places[self.folder / name] = self.folder / name
        self.note(name, source, made.counts)
        return made

    def note(self, name: str, source: object, counts: dict[str, int] | None = None) -> None:
        self._made[name] = digest_of(self._options, source), counts or {}

    def renew(self, name: str, source: object, write: Callable[[Path], None]) -> None:
        if not self.keep(name, source):
            write(self.draft(name))
            self.note(name, source)

    def finish(self, archive: Archive, chosen: Selection) -> int:
        """Drop the drafts that change nothing, and draft the note. Return how many files stay."""
        for path in self.places:
            self._drop_if_alike(path)
        unchanged, flights = sum(path == place for path, place in self.places.items()), len(archive.flights())
        files = {
            name: Made(digest, stamp_of(self.places[self.folder / name]), counts)
            for name, (digest, counts) in self._made.items()
        }
        take_offs_s = () if chosen[:2] == EVERYTHING[:2] else tuple(one.at_s for one in archive.flights())
        with writing(note := self.folder / NOTE):
            self.draft_unchecked(note).write_bytes(
                msgspec.json.encode(Note(flights, archive.lineage(flights), files, take_offs_s))
            )
        self._drop_if_alike(note)
        return unchanged

    def _drop_if_alike(self, path: Path) -> None:
        filecmp.clear_cache()
        if (
            self.places[path] != path
            and path.is_file()
            and filecmp.cmp(self.places[path], path, shallow=False)
        ):
            self.places[path].unlink()
            self.places[path] = path


def write_exports(
    archive: Archive,
    metadata: SurveyMetadata,
    folder: Path,
    netcdf: bool = False,
    say: Callable[[str], None] = lambda _: None,
    also: Callable[[Callable[[Path], Path]], None] = lambda _: None,
    chosen: Selection = EVERYTHING,
    parquet: bool = False,
) -> Exported:
    """`also` adds files of the same instant. It is given the function that says where to draft each."""
    if parquet:
        from frostline.drone.exports.parquet import convert
    with sole_writer(folder), atomic_writes(may_drop=True) as draft_of, archive.snapshot():
        say("checking the archive")
        archive.check(chosen.motes)
        files = _Files(folder, draft_of, metadata, chosen)
        _require_no_loss(archive, files)
        motes = archive.motes()
        for mote, place_m in zip(range(len(motes)), metadata.places_m or (), strict=False):
            x_m, y_m = place_m or (None, None)
            motes[mote] = motes[mote]._replace(x=x_m, y=y_m)
        counts, flags = Counter[str](), list[Flag]()
        if metadata.probe:
            counts, flags = _write_boreholes(
                archive, motes, metadata, metadata.probe, chosen, files, netcdf, parquet, say
            )
        if flags:
            write_flags(flags, files.draft("flags.csv"))
        sources = chosen.among(archive.sources())
        source = digest_of(*map(archive.version_of, sources))
        say("writing readings.csv")
        if made := files.keep("readings.csv", source):
            counts.update(made.counts)
        else:
            counts.update(written := write_readings(archive, metadata, files.draft("readings.csv"), chosen))
            files.note("readings.csv", source, written)
        write_hours(archive, metadata, files.draft("hours.csv"), chosen)
        motes = [motes[mote] for mote in chosen.among(range(len(motes)))]
        write_motes(archive, motes, metadata, files.draft("motes.geojson"))
        every_account = accounts_of(archive)
        accounts = {mote: every_account[mote] for mote in chosen.among(every_account)}
        if reporting := len(chosen.among(archive.last_health())):
            say("writing health.csv")
            files.renew("health.csv", source, lambda path: write_health(archive, metadata, path, chosen))
            write_links(archive, files.draft("links.csv"), chosen)
        if has_accounts := bool(reporting) or any(one.proved or one.holes for one in accounts.values()):
            write_missing(accounts, metadata, files.draft("missing.csv"))
        for name, made_of in ("readings", source), ("health", source), ("hours", archive.tables.head().total):
            if parquet and (table := files.places.get(folder / f"{name}.csv")):
                say(f"writing {name}.parquet")
                files.renew(f"{name}.parquet", made_of, partial(convert, table))
        also(files.draft_unchecked)
        hours = [one for one in archive.every_hour() if chosen.has_hour(one.hour)]
        return Exported(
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
            unchanged=files.finish(archive, chosen),
            removed=_remove_stale(folder, files.places),
            flagged=list(name_flags(flags)),
        )


def _write_boreholes(
    archive: Archive,
    motes: Sequence[MoteRow],
    metadata: SurveyMetadata,
    probe: ProbeLayout,
    chosen: Selection,
    files: _Files,
    netcdf: bool,
    parquet: bool,
    say: Callable[[str], None],
) -> tuple[Counter[str], list[Flag]]:
    """One mote at a time, so that years of them need little memory."""
    if netcdf:
        from frostline.drone.exports.netcdf import write_netcdf
    counts, flags, sources = Counter[str](), list[Flag](), chosen.among(archive.sources())
    names = site_ids([f"{archive.survey_name()}-{metadata.geography.title(row.mote)}" for row in motes])
    start_s = metadata.start.timestamp() if metadata.start else 0
    with ExitStack() as stack:
        table, source = None, digest_of(*map(archive.version_of, sources))
        if parquet and not files.keep(_TEMPERATURES, source):
            from frostline.drone.exports.parquet import Temperatures

            stack.enter_context(writing(files.folder / _TEMPERATURES))
            table = stack.enter_context(closing(Temperatures(files.draft(_TEMPERATURES), probe.depths_m)))
        for mote, x_m, y_m, *_ in (motes[mote] for mote in sources):
            say(f"writing boreholes: mote {mote:,} of {len(motes):,}")
            own = [f"boreholes/mote-{mote}.{suffix}" for suffix in ["csv", "nc"][: 1 + netcdf]]
            its_version = archive.version_of(mote)
            kept = [made for name in own if (made := files.keep(name, its_version))]
            if len(kept) == len(own) and not table:
                counts.update(kept[0].counts)
                continue
            left_out: LeftOut = Counter()
            # A profile is chosen by its own time, unless nothing relates that to the survey's hours.
            readings = archive.columns_of(mote, *((-inf, inf) if metadata.start else chosen[:2]))
            profiles = profiles_of(readings, metadata, probe, left_out)
            if metadata.start:
                profiles = profiles.between(start_s + chosen.from_s, start_s + chosen.until_s)
            its_counts = {str(key): count for key, count in left_out.items()}
            if len(profiles.times_s):
                its_counts |= {"boreholes": 1, "profiles": len(profiles.times_s)}
                place = None if x_m is None or y_m is None else metadata.geography.locate(x_m, y_m)
                write_tsp(profiles, names[mote], place, probe.depths_m, files.draft(own[0]))
                if netcdf:
                    write_netcdf(
                        profiles.as_borehole(names[mote], place, probe.depths_m), files.draft(own[1])
                    )
                if table:
                    table.add(mote, profiles)
                for name in own:  # flags are found anew each time, and may depend on the present
                    files.note(name, None if profiles.flags else its_version, its_counts)
            counts.update(its_counts)
            flags += profiles.flags
        if table:
            files.note(_TEMPERATURES, None if flags else source)
    # The survey's own depths must not keep other payloads from being exported.
    if counts.keys() == {"other_payloads"} and probe != probe_at(archive.depths_m()):
        raise UserError(f"no payload in {archive.path} was packed for these --depths; give the sensors' own")
    return counts, flags


def _is_an_exports(path: Path) -> bool:
    if path.suffix != ".parquet":
        return begins_as(path, _OPENINGS.get(path.name) or _OPENINGS[path.suffix])
    if not path.is_file():
        return False
    with path.open("rb") as file:  # such a file describes itself at its end
        file.seek(max(path.stat().st_size - _FOOTER_BYTES, 0))
        return b"frostline export" in file.read()


def _remove_stale(folder: Path, written: Collection[Path]) -> list[str]:
    """Beside a newer hours.csv they would pass for complete. They go before that takes its place."""
    boreholes = (
        path for path in folder.glob("boreholes/*") if re.fullmatch(r"mote-\d+\.(csv|nc)", path.name)
    )
    stale = [
        path
        for path in (
            *(folder / f"{name}.csv" for name in _NOT_ALWAYS),
            *(folder / name for name in _PARQUET),
            *sorted(boreholes),
        )
        if path not in written and _is_an_exports(path)
    ]
    for path in stale:
        path.unlink()
    return [str(path.relative_to(folder)) for path in stale]


def _require_no_loss(archive: Archive, files: _Files) -> None:
    earlier = files.earlier
    has_only_grown = earlier.lineage == archive.lineage(earlier.flights)
    for path in files.folder / "readings.csv", files.folder / "health.csv":
        if _is_an_exports(path) and not (has_only_grown and path.name in earlier.files):
            require_no_loss(archive, path)
    lacking = set(earlier.take_offs_s).difference(one.at_s for one in archive.flights())
    if earlier.take_offs_s and not has_only_grown and (lacking or archive.damage()):
        raise UserError(
            f"{archive.path} is damaged, or lacks flights that {files.folder} was made from;"
            " keep that export, and choose another --out"
        )
