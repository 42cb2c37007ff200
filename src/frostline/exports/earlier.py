"""What the folder has of an earlier export: files that need not be written again, and rows not to be lost.

An export leaves a note of what each large file was made from. Without it, or once a file has been touched,
everything is checked and written afresh.
"""

import csv
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import suppress
from hashlib import blake2b
from itertools import groupby, islice
from math import inf
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple

import msgspec

from frostline.atomic_write import TORN
from frostline.drone.archive import Archive
from frostline.errors import UserError
from frostline.formats.health import Vitals
from frostline.formats.survey import HOUR_S

NOTE = ".frostline-export"
_ROWS_AT_ONCE = 500_000
_ROUNDING_S = 0.02  # of an hour with five decimals


class Head(NamedTuple):
    """The beginning of a file: the rows of all readings from before some time."""

    until_s: float
    size: int = 0
    counts: dict[str, int] = {}  # noqa: RUF012
    last_s: float = 0  # of a series: the time of its last row
    flights: int = 0  # of health.csv: it has the reports to so many,
    spans: dict[int, tuple[int, int]] = {}  # noqa: RUF012 (between these bytes, by mote)


class Kept(NamedTuple):
    """An earlier export's file whose first rows, its head, are still right."""

    path: Path
    head: Head


class Made(NamedTuple):
    """The note on one file of an export: what it was made from, and how it was left."""

    digest: str  # of what it was made from
    stamp: tuple[int, int]  # its size, and when it was last changed
    counts: dict[str, int]  # that the export's summary takes from it
    head: Head | None = None


class Note(NamedTuple):
    flights: int = 0
    lineage: int = 0  # of the archive, up to those
    files: dict[str, Made] = {}  # noqa: RUF012
    take_offs_s: tuple[float, ...] = ()  # unused. It keeps its place, for an earlier release's note
    head_s: float = 0  # no head goes further
    past: str = ""  # a digest of all that heads rest on
    is_of_everything: bool = False  # then its readings.csv lists all that its series rest on
    office: tuple[int, ...] = ()  # how far the office's readings went
    selection: str = ""  # a digest of the motes and times that it was limited to

    @classmethod
    def of(cls, folder: Path) -> "Note":
        """Read the folder's note, without the files that have been touched since.

        An export that was cut short has none, since its note may be older than its files.
        """
        if (folder / TORN).exists():
            return cls()
        with suppress(OSError, msgspec.DecodeError):
            note = msgspec.json.decode((folder / NOTE).read_bytes(), type=cls)
            files = {name: one for name, one in note.files.items() if one.stamp == stamp_of(folder / name)}
            return note._replace(files=files)
        return cls()


def stamp_of(path: Path) -> tuple[int, int]:
    with suppress(OSError):
        stat = path.stat()
        return stat.st_size, stat.st_mtime_ns
    return -1, -1


def digest_of(*sources: object) -> str:
    return blake2b(repr(sources).encode(), digest_size=16).hexdigest()


def require_no_loss(archive: Archive, path: Path) -> None:
    """Raise `UserError` if an earlier readings.csv or health.csv has rows that the archive lacks.

    That file may be their only copy.
    """
    is_of_health = path.stem == "health"
    try:
        with path.open(newline="", encoding="utf-8", errors="replace") as file:
            # A row that was cut short before the end of its time holds nothing worth keeping.
            rows = (
                row if is_of_health else row[:3] for row in islice(csv.reader(file), 1, None) if len(row) > 3
            )
            lost = (_reports_lost if is_of_health else _readings_lost)(archive, rows)
    except csv.Error as error:
        raise UserError(f"{path} is damaged ({error}); move it away, or choose another --out") from error
    if lost:
        what = "health reports" if is_of_health else "readings"
        raise UserError(
            f"{archive.path} lacks {lost:,} {what} that {path} has,"
            " as if it was damaged, restored or of another survey; keep that export, and choose another --out"
        )


def readings_in(path: Path) -> set[str]:
    """The ids in a readings.csv."""
    with path.open(encoding="utf-8", errors="replace") as file:
        return {line.partition(",")[0] for line in islice(file, 1, None) if "," in line}


def values_in(path: Path | None) -> set[tuple[str, float]]:
    """Each number of a series, with the time of its row."""
    values = set()
    lines = path.read_text("utf-8", "replace").split("\n")[:-1] if path else []  # a cut row has no end
    rows = (line.split(",") for line in lines if not line.startswith("#"))
    header = next(rows, [""])
    at = next((at for at, name in enumerate(header) if name in ("time", "timestamp")), 0)
    first = header.index("value_c") if "value_c" in header and at else at + 1  # flags.csv has a depth between
    for row in rows:
        for cell in filter(None, row[first:]):
            with suppress(ValueError):
                values.add((row[at], float(cell)))
    return values


def _readings_lost(archive: Archive, rows: Iterator[list[str]]) -> int:
    lost, sources = 0, {str(mote): mote for mote in archive.sources()}
    while some := list(islice(rows, _ROWS_AT_ONCE)):
        wanted = defaultdict[str, set[str]](set)
        for reading, mote, _ in some:
            wanted[mote].add(reading)
        near_s = _seconds(some[0][2]) - 1, _seconds(some[-1][2]) + 1
        for mote, ids in wanted.items():
            for span_s in near_s, (-inf, inf):  # its time may have been corrected since
                if ids and mote in sources:
                    ids.difference_update(archive.columns_of(sources[mote], *span_s).reading)
            lost += len(ids)
    return lost


def _reports_lost(archive: Archive, rows: Iterator[list[str]]) -> int:
    """How many health reports in an earlier export's health.csv the archive lacks.

    Reports cannot be matched by their flight's number alone, since a restore or a merge changes those
    numbers. A flight may also replace a report of its own, and a report has no time if its flight's clock was
    not trusted.
    """
    lost, take_offs_s = 0, {one.flight: one.at_s for one in archive.flights()}
    for mote, told in groupby(rows, itemgetter(0)):
        held = archive.health_of(int(mote)) if mote.isdecimal() else []
        earliest_s = {str(one.flight): min(one.heard_s, take_offs_s.get(one.flight, 0)) for one in held}
        times = Counter(f"{one.heard_s / HOUR_S:.5f}" if one.is_dated else "" for one in held)
        are_dated = {tuple(map(str, one.vitals)): one.is_dated for one in held}
        for _, flight, at, *rest in told:
            if are_dated.get(tuple(rest[-len(Vitals._fields) :])) is (not at):  # it has lost or got its date
                continue
            times[at] -= 1
            is_since = flight in earliest_s and (not at or _seconds(at) >= earliest_s[flight] - _ROUNDING_S)
            lost += times[at] < 0 and not is_since
    return lost


def _seconds(hours: str) -> float:
    with suppress(ValueError):
        return float(hours) * HOUR_S
    return -inf
