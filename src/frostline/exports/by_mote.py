"""The large files of an export, made one mote at a time, so that years need little memory."""

from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from functools import cache, partial
from math import inf
from typing import TYPE_CHECKING, NamedTuple

from frostline.atomic_write import draft_path
from frostline.drone.archive import Archive, MoteRow, Readings
from frostline.drone.archive.sharing import shared_out
from frostline.drone.archive.with_office import WithOffice
from frostline.errors import UserError, writing
from frostline.exports.boreholes import Flag, LeftOut, site_ids
from frostline.exports.bulk import ReadingLines, ReadingsTable, write_health, write_tsp
from frostline.exports.drafts import TEMPERATURES, Drafts, Known
from frostline.exports.earlier import Head, Kept
from frostline.exports.metadata import SurveyMetadata
from frostline.exports.profiles import profiles_of
from frostline.exports.selection import Selection
from frostline.formats.probe import ProbeLayout, probe_at

if TYPE_CHECKING:
    from frostline.exports.parquet import Temperatures


_Found = tuple[dict[str, int], Sequence[Flag]]  # in one borehole: its counts, and its flags


class _Part(NamedTuple):
    """What one mote adds to an export. A worker may have made it, and has then drafted its own files."""

    files: Known
    counts: dict[str, int]
    flags: Sequence[Flag]
    lines: ReadingLines | None


class ByMote:
    """Writes an export's large files. After `write`, it has the `counts` for the summary, and the `flags`."""

    def __init__(
        self, archive: Archive, metadata: SurveyMetadata, chosen: Selection, files: Drafts, netcdf: bool
    ) -> None:
        self.counts, self.flags = Counter[str](), list[Flag]()
        self._archive, self._metadata, self._chosen, self._files = archive, metadata, chosen, files
        self._suffixes = ["csv", "nc"] if netcdf else ["csv"]
        self._temperatures: Temperatures | None = None
        self._last_read = -1, inf, -inf, Readings()

    def write(self, motes: Sequence[MoteRow], source: str, parquet: bool, say: Callable[[str], None]) -> None:
        """Draft readings.csv, health.csv and the boreholes' files.

        `source` is a digest of the chosen readings.
        """
        archive, files, probe = self._archive, self._files, self._metadata.probe
        survey, geography = archive.survey_name(), self._metadata.geography
        names = site_ids([f"{survey}-{geography.title(row.mote)}" for row in motes])
        with ExitStack() as stack:
            table = None
            if made := files.keep("readings.csv", source):
                self.counts.update(made.counts)
            else:
                path, kept = files.draft("readings.csv"), files.head_of("readings.csv")
                table = ReadingsTable(archive, self._metadata, path, kept, files.head_s)
                stack.enter_context(closing(table))
            if probe and parquet and not files.keep(TEMPERATURES, source):
                from frostline.exports.parquet import Temperatures

                stack.enter_context(writing(files.folder / TEMPERATURES))
                self._temperatures = Temperatures(files.draft(TEMPERATURES), probe.depths_m)
                stack.enter_context(closing(self._temperatures))
            sources = self._chosen.among(archive.sources())
            stack.push(partial(self._drop_drafts, sources))
            # Workers cannot share one Parquet file, or the connection to an office's file.
            read = [] if self._temperatures or isinstance(archive, WithOffice) else [archive.tables]
            parts = shared_out(
                lambda mote: self._part_of(motes[mote], names[mote], table), sources, _Part, read
            )
            stack.callback(parts.close)
            for mote, part in zip(sources, parts, strict=True):
                say(f"writing readings and boreholes: mote {mote:,} of {len(motes):,}")
                files.adopt(part.files)
                self.counts.update(part.counts)
                self.flags += part.flags
                if table and part.lines:
                    table.add(part.lines)
            # The survey's own depths must not keep other payloads from being exported.
            has_profiles = any(map(self.counts.get, ("boreholes", "clashing", "undated")))
            if self.counts["other_payloads"] and not has_profiles and probe != probe_at(archive.depths_m()):
                raise UserError(
                    f"no payload in {archive.path} was packed for these --depths; give the sensors' own"
                )
            if self._temperatures:
                files.note(TEMPERATURES, None if self.flags else source)
            say("writing readings.csv and health.csv")
            # The first mostly waits for the disk and for numpy, so a thread does it meanwhile.
            helper = stack.enter_context(ThreadPoolExecutor(1))
            begin = cache(lambda: helper.submit(table.finish) if table else None)
            if self._chosen.among(archive.last_health()) and not files.keep("health.csv", source):
                path, kept = files.draft("health.csv"), files.head_of("health.csv")
                its_head = write_health(
                    archive, self._metadata, path, self._chosen, kept, files.head_s, begin
                )
                files.note("health.csv", source, head=its_head)
            if table and (head := begin()):
                files.note("readings.csv", source, table.counts, head.result())
                self.counts.update(table.counts)

    def _drop_drafts(self, motes: Sequence[int], failure: object, *_: object) -> None:
        """After a failure, remove the draft files that worker processes may have left without
        reporting them.
        """
        for mote in motes if failure else ():
            for name in self._names_of(mote):
                with suppress(OSError):
                    draft_path(self._files.folder / name).unlink()

    def _part_of(self, row: MoteRow, name: str, table: ReadingsTable | None) -> _Part:
        probe, chosen = self._metadata.probe, self._chosen
        counts, flags = self._renew_borehole(row, name, probe) if probe else ({}, [])
        lines = None
        if table:
            lines = table.lines_of(self._read(row.mote, max(table.from_s, chosen.from_s), chosen.until_s))
        return _Part(self._files.known_of(self._names_of(row.mote)), counts, flags, lines)

    def _read(self, mote: int, from_s: float, until_s: float) -> Readings:
        last, first_s, stop_s, readings = self._last_read
        if mote != last or from_s < first_s or until_s > stop_s:
            readings = self._archive.columns_of(mote, from_s, until_s)
            self._last_read = mote, from_s, until_s, readings
        return readings.between(from_s, until_s)

    def _names_of(self, mote: int) -> list[str]:
        return [f"boreholes/mote-{mote}.{suffix}" for suffix in self._suffixes]

    def _renew_borehole(self, row: MoteRow, name: str, probe: ProbeLayout) -> _Found:
        own, its_version = self._names_of(row.mote), self._archive.version_of(row.mote)
        kept = [made for one in own if (made := self._files.keep(one, its_version))]
        if len(kept) == len(own) and not self._temperatures:
            return kept[0].counts, []
        needs_all = self._temperatures or len(own) > 1
        return self._write_borehole(row, name, probe, None if needs_all else self._files.head_of(own[0]))

    def _write_borehole(self, row: MoteRow, name: str, probe: ProbeLayout, kept: Kept | None) -> _Found:
        (mote, x_m, y_m, *_), metadata, files = row, self._metadata, self._files
        left_out: LeftOut = Counter()
        # A profile is chosen by its own time, unless nothing relates that to the survey's hours.
        from_s, until_s = (-inf, inf) if metadata.start else self._chosen[:2]
        readings = self._read(mote, kept.head.until_s if kept else from_s, until_s)
        profiles = profiles_of(readings, metadata, probe, left_out)
        is_plain = not (left_out or profiles.unusual)
        if kept and not (is_plain and (profiles.times_s > kept.head.last_s).all()):
            return self._write_borehole(row, name, probe, None)
        if metadata.start:
            profiles = profiles.between(*(metadata.start.timestamp() + at_s for at_s in self._chosen[:2]))
        counts = {str(key): count for key, count in left_out.items()}
        before = kept.head if kept else Head(0, counts={"profiles": 0})
        if total := before.counts["profiles"] + len(profiles.times_s):
            counts |= {"boreholes": 1, "profiles": total}
            place = None if x_m is None or y_m is None else metadata.geography.locate(x_m, y_m)
            are_older = profiles.readings < bisect_left(readings.at_s, files.head_s)
            own, older = self._names_of(mote), int(are_older.sum())
            size = write_tsp(
                profiles, metadata, name, place, probe.depths_m, files.draft(own[0]), kept, older
            )
            head = None
            if is_plain and are_older[:older].all():
                last_s = float(profiles.times_s[:older].max(initial=before.last_s))
                head = Head(files.head_s, size, {"profiles": before.counts["profiles"] + older}, last_s)
            if len(own) > 1:
                from frostline.exports.netcdf import write_netcdf

                write_netcdf(profiles.as_borehole(name, place, probe.depths_m, metadata), files.draft(own[1]))
            if self._temperatures:
                self._temperatures.add(mote, profiles, metadata)
            for one in own:  # flags are found anew each time, and may depend on the present
                files.note(one, None if profiles.flags else self._archive.version_of(mote), counts, head)
        return counts, profiles.flags
