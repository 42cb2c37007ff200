"""The folder `site` of an export. It lists its own files, so that it replaces and removes no other.

It has the series of the site's *stations*, which are its boreholes and other sensors.
"""

from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import ExitStack, closing
from datetime import datetime
from functools import cache
from pathlib import Path

from frostline.atomic_write import in_the_way, require_replaceable
from frostline.csv_files import as_text, write_rows
from frostline.errors import UserError, writing
from frostline.exports.metadata import iso
from frostline.exports.selection import EVERYTHING, Selection
from frostline.sites import csv_series, tables
from frostline.sites.history import History, Holdings, doubts_of, history_of, unread_in
from frostline.sites.stations import About, Site, name_stations

_LIST = "files.txt"
_LIST_TITLE = "frostline export wrote these, and the next export replaces or removes them:"

_Writer = Callable[[History, About, Path], None]
_DraftOf = Callable[[Path], Path]  # as `atomic_writes` gives it


class SiteExport:
    """Writes the folder `site` of an export. `write` and then `remove_stale` are the export's last steps."""

    def __init__(
        self,
        site: Site | None,
        out: Path,
        netcdf: bool = False,
        gtnp: bool = False,
        only: Collection[int | str] = (),
        times: Selection = EVERYTHING,
        parquet: bool = False,
    ) -> None:
        """Prepare the export.

        `only` has the names of the stations to write, or their motes' ids, if not all.
        """
        self._only, self._times, self._parquet = set(only), times, parquet
        self.lines: list[str] = []  # for the user, once it is written
        self._site, self._folder = site, out / "site"
        self._unread: list[str] = []
        self._written: list[str] = []
        self._earlier: set[str] = set()
        self._for_data_centres: dict[str, _Writer] = {}
        if netcdf and site:
            from frostline.sites.netcdf import write_netcdf

            self._for_data_centres["boreholes/{}.nc"] = write_netcdf
        if gtnp:
            self._for_data_centres["gtnp/{}.csv"] = csv_series.write_gtnp
            self._for_data_centres["gtnp/{}.metadata.txt"] = csv_series.write_gtnp_metadata

    def write(self, holdings: Callable[[], Holdings], draft_of: _DraftOf, say: Callable[[str], None]) -> bool:
        """Draft the files, and return whether they may leave out records that readings.csv has."""
        listed = self._folder / _LIST
        if self._site:
            require_replaceable(listed, _LIST_TITLE.encode())
        if listed.is_file():
            title, *names = listed.read_text("utf-8", "replace").split("\n")
            self._earlier = {_LIST, *names} if title == _LIST_TITLE else set()
        if self._site:
            draft = draft_of(listed)  # first, so that it takes its place first
            self._write_site(self._site, holdings(), draft_of, say)
            with writing(listed):
                draft.write_text("\n".join([_LIST_TITLE, *self._written, ""]), "utf-8")
            self._written.append(_LIST)
        elif self._earlier:
            raise UserError(
                f"{self._folder} was made with a site file, and without that it is the only copy that can be"
                " read; give --site, or choose another --out"
            )
        return bool(self._only or self._unread) or self._times[:2] != EVERYTHING[:2]

    def _write_site(
        self, site: Site, holdings: Holdings, draft_of: _DraftOf, say: Callable[[str], None]
    ) -> None:
        def draft(name: str) -> Path:
            if (path := self._folder / name).exists() and name not in self._earlier:
                raise in_the_way(path)
            self._written.append(name)
            return draft_of(path)

        stations: list[tables.Row] = []
        gaps: list[tables.Row] = []
        chosen = [
            one for one in site.stations.values() if not self._only or self._only & {one.name, *one.motes}
        ]
        if self._only:
            holdings = holdings._replace(motes=sorted({mote for one in chosen for mote in one.motes}))
        with ExitStack() as stack:
            add_to_parquet = self._parquet_tables(stack, draft)
            for station in chosen:
                say(f"writing the site: {len(stations):,} of {len(chosen):,}")
                history = history_of(site, station, holdings)
                self.lines += doubts_of(history, holdings)
                if start := holdings.metadata.start:  # or the times are survey hours, which no sensor knows
                    hour_0_s = start.timestamp()
                    history = history.between(hour_0_s + self._times.from_s, hour_0_s + self._times.until_s)
                stations.append(tables.station_row(history))
                gaps += tables.gap_rows(history)
                for pattern, write in self._writers_of(history):
                    write(history, site.about, draft(pattern.format(station.file_name)))
                add_to_parquet(history)
        _write_table(draft("stations.csv"), tables.STATIONS, stations)
        _write_table(draft("gaps.csv"), tables.GAPS, gaps)
        for name, header, rows_of in (
            ("deployments.csv", tables.DEPLOYMENTS, tables.deployment_rows),
            ("fields.csv", tables.FIELDS, tables.field_rows),
            ("corrections.csv", tables.CORRECTIONS, tables.correction_rows),
        ):
            _write_table(draft(name), header, (row for one in chosen for row in rows_of(one)))
        self.lines.append(f"{self._folder}: {name_stations(chosen)}, listed in stations.csv, with gaps.csv")
        self._unread = list(map(str, unread_in(site, holdings)))
        self.lines += [*tables.remarks_on(stations), *self._unread]
        if self._for_data_centres and (lacking := site.lacking_for_data_centres()):
            self.lines.append(f"a data centre will want what the site file lacks: {', '.join(lacking)}")

    def _parquet_tables(self, stack: ExitStack, draft: Callable[[str], Path]) -> Callable[[History], None]:
        if not self._parquet:
            return lambda _: None
        from frostline.sites.parquet import StationsTable

        @cache
        def table_of(kind: str) -> StationsTable:
            stack.enter_context(writing(self._folder / f"{kind}s.parquet"))
            return stack.enter_context(closing(StationsTable(draft(f"{kind}s.parquet"), kind)))

        return lambda history: table_of(history.station.kind).add(history)

    def _writers_of(self, history: History) -> Iterator[tuple[str, _Writer]]:
        if len(history.raw.times_s):
            yield "raw/{}.csv", csv_series.write_raw
        if len(history.series.times_s):
            yield f"{history.station.kind}s/{{}}.csv", csv_series.write_series
            if history.station.kind == "borehole":
                yield from self._for_data_centres.items()

    def remove_stale(self) -> None:
        """Remove the files of the earlier export that this one did not write, or they would pass
        for current.
        """
        names = self._earlier.difference(self._written)
        found = [*self._folder.glob("*"), *self._folder.glob("*/*")] if names else []
        stale = sorted(
            path for path in found if path.is_file() and str(path.relative_to(self._folder)) in names
        )
        for path in stale:
            path.unlink()
        if stale:
            self.lines.append(f"removed {len(stale):,} of an earlier export's files, such as {stale[0]}")


def _write_table(path: Path, header: str, rows: Iterable[tables.Row]) -> None:
    write_rows(path, header, (list(map(_cell, row)) for row in rows))


def _cell(value: object) -> object:
    if isinstance(value, bool):
        return int(value)
    return iso(value) if isinstance(value, datetime) else as_text(value)
