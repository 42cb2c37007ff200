"""The files of one export. Each is drafted aside, or else kept as the earlier export made it."""

import filecmp
import re
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from importlib.metadata import version
from pathlib import Path

import msgspec

from frostline.atomic_write import begins_as, in_the_way
from frostline.drone.archive import Archive
from frostline.errors import Malformed, UserError, writing
from frostline.exports.earlier import (
    NOTE,
    Head,
    Kept,
    Made,
    Note,
    digest_of,
    readings_in,
    require_no_loss,
    stamp_of,
    values_in,
)
from frostline.exports.metadata import SurveyMetadata, iso
from frostline.exports.selection import EVERYTHING, Selection
from frostline.formats.survey import HOUR_S

_LAYOUT = 2  # of the files. Raise it when one gains a column, so that no earlier file is continued
_OPEN_HOURS = 48  # before the last take-off. Later flights seldom change anything older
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
_RAW = "site/raw/*.csv"
# Every value of an export's other series is in one of these too.
_SERIES = {
    "boreholes/mote-*.csv": _OPENINGS[".csv"],
    "flags.csv": _OPENINGS["flags.csv"],
    _RAW: rb"time,mote,",
}
TEMPERATURES = "temperatures.parquet"
_PARQUET = "readings.parquet", "hours.parquet", "health.parquet", TEMPERATURES
_FOOTER_BYTES = 16_384
_NOT_ALWAYS = "health", "links", "missing", "flags"  # tables that an export leaves out if they would be empty

Known = dict[str, tuple[bool, Made | None]]  # by name: whether the earlier file is kept, and its note


class Drafts:
    """The files of an export that is being made, each drafted aside or kept from the earlier export.

    `head_s` is the time up to which each file's rows count as its *head*, which the next export may copy.
    """

    def __init__(
        self,
        folder: Path,
        draft_of: Callable[[Path], Path],
        archive: Archive,
        metadata: SurveyMetadata,
        chosen: Selection,
    ) -> None:
        self.folder, self._metadata = folder, metadata
        self.earlier = Note.of(folder)
        self.places: dict[Path, Path] = {}  # by file: where its content is, until all take their places
        self.head_s = max(len(archive.chain().hours) - 1 - _OPEN_HOURS, 0) * HOUR_S
        self._made: dict[str, Made] = {}
        self._draft_of, self._archive, self._motes = draft_of, archive, chosen.among(archive.sources())
        self._options = digest_of(version("frostline"), _LAYOUT, metadata, chosen, archive.flash_bytes())
        self._is_of_all_times, self._is_of_everything = chosen[:2] == EVERYTHING[:2], chosen == EVERYTHING
        self._selection = digest_of(chosen)
        self._has_only_grown = self.earlier.lineage == archive.lineage(self.earlier.flights)
        self._has_only_grown &= archive.has_office_extent(self.earlier.office)
        self._require_no_loss()
        self._do_heads_hold = (
            self._has_only_grown and self._is_of_all_times and 0 < self.earlier.head_s <= self.head_s
        )
        self._do_heads_hold = self._do_heads_hold and self.earlier.past == self._past(self.earlier.head_s)

    def head_of(self, name: str) -> Kept | None:
        made = self.earlier.files.get(name)
        return Kept(self.folder / name, made.head) if self._do_heads_hold and made and made.head else None

    def _past(self, until_s: float) -> str:
        return digest_of(self._options, self._archive.version_before(until_s, self._motes))

    def draft(self, name: str) -> Path:
        if (path := self.folder / name).is_file() and path.stat().st_size and not _is_an_exports(path):
            raise in_the_way(path)
        return self.draft_unchecked(path)

    def draft_unchecked(self, path: Path) -> Path:
        self.places[path] = self._draft_of(path)
        return self.places[path]

    def keep(self, name: str, source: object) -> Made | None:
        """Keep the earlier export's file if it was made from the same `source`, and return its note.

        Otherwise None.
        """
        made = self.earlier.files.get(name)
        if not made or made.digest != digest_of(self._options, source):
            return None
        self.places[self.folder / name] = self.folder / name
        self.note(
            name, source, made.counts, made.head if made.head and made.head.until_s <= self.head_s else None
        )
        return made

    def note(
        self, name: str, source: object, counts: dict[str, int] | None = None, head: Head | None = None
    ) -> None:
        self._made[name] = Made(
            digest_of(self._options, source), (0, 0), dict(sorted((counts or {}).items())), head
        )

    def known_of(self, names: Iterable[str]) -> Known:
        """What has been drafted or kept of these files, for a worker to tell its parent."""
        paths = ((name, self.folder / name) for name in names)
        return {
            name: (self.places[path] == path, self._made.get(name))
            for name, path in paths
            if path in self.places
        }

    def adopt(self, known: Known) -> None:
        for name, (is_kept, made) in known.items():
            path = self.folder / name
            self.places[path] = path if is_kept else self._draft_of(path)
            self._made |= {name: made} if made else {}

    def renew(self, name: str, source: object, write: Callable[[Path], None]) -> None:
        if not self.keep(name, source):
            write(self.draft(name))
            self.note(name, source)

    def finish(self) -> int:
        """Drop the drafts that change nothing, and draft the note. Return how many files stay."""
        for path in self.places:
            self._drop_if_alike(path)
        unchanged, flights = (
            sum(path == place for path, place in self.places.items()),
            self._archive.flights(),
        )
        files = {
            name: made._replace(stamp=stamp_of(self.places[self.folder / name]))
            for name, made in self._made.items()
        }
        lineage, past = self._archive.lineage(len(flights)), self._past(self.head_s)
        office = self._archive.office_extent()
        with writing(note := self.folder / NOTE):
            self.draft_unchecked(note).write_bytes(
                msgspec.json.encode(
                    Note(
                        len(flights),
                        lineage,
                        files,
                        (),
                        self.head_s,
                        past,
                        self._is_of_everything,
                        office,
                        self._selection,
                    )
                )
            )
        self._drop_if_alike(note)
        return unchanged

    def _require_no_loss(self) -> None:
        archive, earlier = self._archive, self.earlier
        for path in self.folder / "readings.csv", self.folder / "health.csv":
            if _is_an_exports(path) and not (self._has_only_grown and path.name in earlier.files):
                require_no_loss(archive, path)

    def require_no_lost_values(self, leaves_records_out: bool = False) -> None:
        """Raise `UserError` if this export would drop readings or values that an earlier export has.

        Call it once all is drafted. The series must be checked themselves, since an export of a selection may
        have values there that its readings.csv lacks. An export `leaves_records_out` if its site file cannot
        read them all, or only some boreholes or times are chosen. The series are cut by the loggers' times.
        """
        self._require_no_narrower()
        self._require_the_series()
        if leaves_records_out:
            self._require_the_raw_values()

    def _require_the_series(self) -> None:
        if self._has_only_grown or (self.earlier.is_of_everything and "readings.csv" in self.earlier.files):
            return
        for pattern, opening in _SERIES.items():
            for path in sorted(self.folder.glob(pattern)):
                if begins_as(path, opening) and (lost := self._lost_with(path)):
                    raise UserError(
                        f"this export would drop values of {min(lost)[0]} from {path}, which may be their"
                        f" only copy if {self._archive.path} was damaged or restored;"
                        " keep that export, and choose another --out"
                    )

    def _require_no_narrower(self) -> None:
        if self._is_of_everything or self._selection == self.earlier.selection:
            return
        path = self.folder / "readings.csv"
        if _is_an_exports(path) and (lost := readings_in(path) - readings_in(self.places[path])):
            raise UserError(
                f"{path} has {len(lost):,} readings that this export's motes and times leave out; choose"
                " another --out, or remove that export"
            )

    def _require_the_raw_values(self) -> None:
        raw = self.folder / "site" / "raw"
        for path in sorted(raw.glob("*.csv")):
            draft = self.places.get(path)
            if not begins_as(path, _SERIES[_RAW]) or (draft and filecmp.cmp(path, draft, shallow=False)):
                continue
            lost = values_in(path) - values_in(draft)
            for other, place in self.places.items():  # its borehole may have been renamed
                if lost and other.parent == raw and not other.exists():
                    lost -= values_in(place)
            if lost:
                raise UserError(
                    f"this export would drop values of {min(lost)[0]} from {path}, since its site file or its"
                    " choice of boreholes or times leaves them out; give --site the file that made them, or"
                    " choose another --out"
                )

    def _lost_with(self, path: Path) -> set[tuple[str, float]]:
        """The values of the earlier export's file at `path` that neither the new file nor the archive has."""
        lost, metadata = values_in(path) - values_in(self.places.get(path)), self._metadata
        own, probe = path.stem.removeprefix("mote-"), metadata.probe
        if not probe or path.parent == self.folder / "site" / "raw":  # only the site file can read those
            return lost
        for mote in [int(own)] if own.isdecimal() else self._archive.sources():
            for one in self._archive.readings_of(mote) if lost else ():
                with suppress(Malformed):
                    profile = probe.unpack(one.payload)
                    time = iso(profile.time or metadata.time_of(one.at_s))
                    lost.difference_update((time, value_c) for value_c in profile.temperatures_c)
        return lost

    def _drop_if_alike(self, path: Path) -> None:
        filecmp.clear_cache()
        if (
            self.places[path] != path
            and path.is_file()
            and filecmp.cmp(self.places[path], path, shallow=False)
        ):
            self.places[path].unlink()
            self.places[path] = path


def has_an_export(folder: Path) -> bool:
    return any(any(folder.glob(pattern)) for pattern in ("readings.csv", "health.csv", *_SERIES))


def _is_an_exports(path: Path) -> bool:
    if path.suffix != ".parquet":
        return begins_as(path, _OPENINGS.get(path.name) or _OPENINGS[path.suffix])
    if not path.is_file():
        return False
    with path.open("rb") as file:  # such a file describes itself at its end
        file.seek(max(path.stat().st_size - _FOOTER_BYTES, 0))
        return b"frostline export" in file.read()


def remove_stale(folder: Path, written: Collection[Path]) -> list[str]:
    """Remove the earlier export's files that this one did not write, and return their names.

    They go before the new hours.csv is put in place, since its verdicts would make them look complete.
    """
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
