"""Writing the CSV files that grow with every flight: readings.csv, health.csv, and each mote's series.

Each may begin with a copy of the earlier export's older rows, which are called its *head*. So an export after
a flight works out only the last days' rows.
"""

import os
import shutil
from bisect import bisect_left
from collections import Counter, deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, closing
from datetime import UTC, datetime
from itertools import compress, pairwise
from math import inf, isnan
from pathlib import Path
from struct import Struct
from tempfile import TemporaryFile
from typing import IO, Any, BinaryIO, NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.drone.archive import Archive, Readings
from frostline.drone.archive.rows import erase_cycles_of
from frostline.drone.archive.sharing import shared_out
from frostline.errors import writing
from frostline.exports import cells
from frostline.exports.cells import Cells, Piece, lines_of, text_of
from frostline.exports.earlier import Head, Kept
from frostline.exports.metadata import SurveyMetadata, iso
from frostline.exports.profiles import Profiles
from frostline.exports.selection import Selection
from frostline.formats.health import Battery, Vitals
from frostline.formats.reading import stamp_s_of
from frostline.formats.survey import HOUR_S

_SIZES = Struct("=QQ")  # of a piece's times, and of its lines
_DATINGS = np.array([b"stamped,", b"corrected,", b"in doubt,"])
_LINES_AT_ONCE = 32_768
_TEXTS_BEHIND = 8  # of so many lines each


class ReadingLines(NamedTuple):
    """What one mote adds to readings.csv."""

    pieces: dict[float, bytes]  # by the end of their stretch of time
    counts: dict[str, int]
    head_counts: dict[str, int]


class ReadingsTable:
    """Writes readings.csv.

    The archive gives one mote at a time, but the file is in order of time. So lines wait on disk, by stretch
    of time.
    """

    def __init__(
        self, archive: Archive, metadata: SurveyMetadata, path: Path, kept: Kept | None, head_s: float
    ) -> None:
        self.from_s = kept.head.until_s if kept else -inf
        self.counts = Counter(kept.head.counts if kept else {})
        self._metadata, self._path, self._kept = metadata, path, kept
        self._head_s, self._head_counts = head_s, self.counts.copy()
        self._ends_s = sorted({head_s, *(until_s for _, until_s in archive.stretches())})
        self._waiting: dict[float, IO[bytes]] = {}  # by its end

    def lines_of(self, readings: Readings) -> ReadingLines:
        """One mote's lines, for `add`. This changes nothing, so a worker may do it."""
        if not readings.at_s:
            return ReadingLines({}, {}, {})
        ats_s, in_doubt = np.array(readings.at_s, float), readings.are_in_doubt()
        in_doubt = in_doubt if any(in_doubt) else []
        lines, pieces = _reading_lines(readings, ats_s, bool(in_doubt), self._metadata), {}
        stops = np.searchsorted(ats_s, self._ends_s).tolist()
        for end_s, (first, stop) in zip(self._ends_s, pairwise([0, *stops]), strict=True):
            if first < stop:
                piece = ats_s[first:stop].tobytes(), lines[first:stop].view(np.uint8).data
                pieces[end_s] = b"".join([_SIZES.pack(*map(len, piece)), *piece])
        stops = [len(lines), bisect_left(readings.at_s, self._head_s)]
        return ReadingLines(pieces, *({"readings": at, "times_in_doubt": sum(in_doubt[:at])} for at in stops))

    def add(self, lines: ReadingLines) -> None:
        with writing(self._path):
            for end_s, piece in lines.pieces.items():
                if end_s not in self._waiting:
                    self._waiting[end_s] = TemporaryFile(dir=self._path.parent)  # noqa: SIM115
                self._waiting[end_s].write(piece)
        self.counts.update(lines.counts)
        self._head_counts.update(lines.head_counts)

    def finish(self) -> Head:
        header = "reading,mote,at,payload,state,batch,time,dating,stamped_at"
        header += ",earliest,latest,earliest_time,latest_time"
        with writing(self._path), _begun(self._path, header, self._kept) as file:
            _write_behind(file, self._texts_until(self._head_s))
            size = file.tell()
            _write_behind(file, self._texts_until(inf))
        return Head(self._head_s, size, dict(self._head_counts))

    def _texts_until(self, until_s: float) -> Iterator[bytes]:
        for end_s in sorted(one for one in self._waiting if one <= until_s):
            with self._waiting.pop(end_s) as waiting:
                yield from _in_order(waiting)

    def close(self) -> None:
        for waiting in self._waiting.values():
            waiting.close()


def write_readings(archive: Archive, metadata: SurveyMetadata, path: Path) -> None:
    with closing(ReadingsTable(archive, metadata, path, None, 0)) as table:
        for mote in archive.sources():
            table.add(table.lines_of(archive.columns_of(mote)))
        table.finish()


def _write_behind(file: BinaryIO, texts: Iterator[bytes]) -> None:
    """Write these `texts` to the file in a thread, so that the next can be prepared meanwhile."""
    with ThreadPoolExecutor(1) as writer:
        writes = deque[Future[int]]()
        for text in texts:
            writes.append(writer.submit(file.write, text))
            if len(writes) > _TEXTS_BEHIND:
                writes.popleft().result()
        for write in writes:
            write.result()


def _in_order(waiting: IO[bytes]) -> Iterator[bytes]:
    times_s, pieces = [], []
    waiting.seek(0)
    while sizes := waiting.read(_SIZES.size):
        its_times, its_lines = map(waiting.read, _SIZES.unpack(sizes))
        times_s.append(np.frombuffer(its_times))
        pieces.append(np.frombuffer(its_lines, f"S{len(its_lines) // len(times_s[-1])}"))
    order, lines = np.argsort(np.concatenate(times_s), kind="stable"), np.concatenate(pieces)
    for first in range(0, len(order), _LINES_AT_ONCE):
        yield text_of(lines.take(order[first : first + _LINES_AT_ONCE]))


def _reading_lines(
    readings: Readings, ats_s: NDArray[np.float64], has_doubts: bool, metadata: SurveyMetadata
) -> Piece:
    ats, times = _time_cells(ats_s, metadata)
    datings: Cells = [b"stamped,", *ats]
    if has_doubts or any(readings.is_corrected):
        kinds = np.where(readings.are_in_doubt(), 2, readings.is_corrected)
        stamps_s, moved = ats_s.copy(), np.flatnonzero(readings.is_corrected).tolist()
        stamps_s[moved] = [stamp_s_of(readings.reading[place]) for place in moved]
        datings = [_DATINGS.take(kinds), *cells.with_five_decimals(stamps_s / HOUR_S)]
    bounds = _bound_cells(readings, metadata) if has_doubts else [[]] * 4
    ids, batches, mote = (
        cells.words(readings.reading),
        cells.words(readings.batch),
        [b"%d" % readings.mote[0]],
    )
    states = cells.words(readings.state) if "pending" in readings.state else [b"sealed"]
    return lines_of(ids, mote, ats, cells.in_hex(readings.payload), states, batches, times, datings, *bounds)


def _bound_cells(readings: Readings, metadata: SurveyMetadata) -> list[Cells]:
    """The cells for each reading's earliest and latest true time, rounded outwards: in survey hours, then in
    UTC.
    """
    earliest_s, latest_s = readings.bounds_s()
    in_hours, in_utc = [], []
    for ends_s in np.floor(earliest_s), np.ceil(latest_s):
        is_empty = ~np.isfinite(ends_s)
        ats, times = _time_cells(np.where(is_empty, 0, ends_s), metadata)
        in_hours.append(cells.unless(is_empty, ats))
        in_utc.append(cells.unless(is_empty, times))
    return in_hours + in_utc


def write_tsp(
    profiles: Profiles,
    metadata: SurveyMetadata,
    name: str,
    place: tuple[float, float] | None,
    depths_m: Sequence[float],
    path: Path,
    kept: Kept | None,
    head_rows: int,
) -> int:
    """Write the wide table that `tsp.read_tsp` reads.

    Return the file's size after the first `head_rows` profiles.
    """
    facts = {"indexing_variable": "depth", "site_id": name}
    if place:
        facts |= {"longitude": f"{place[0]:.7f}", "latitude": f"{place[1]:.7f}"}
    if in_doubt := [one.time for one in profiles.unusual.values() if one.is_in_doubt]:
        facts["times_in_doubt"] = " ".join(f"{iso(time)}" for time in in_doubt)
        if any(one.between_s for one in profiles.unusual.values()):
            bounds_s = profiles.unix_bounds_s(metadata)[profiles.are_in_doubt].tolist()
            facts["their_bounds"] = " ".join("/".join(map(_bound_in_iso, pair)) for pair in bounds_s)
    if conflicts := dict.fromkeys(flag.time for flag in profiles.flags if flag.flag == "conflict"):
        facts["times_in_conflict"] = " ".join(f"{iso(time)}" for time in conflicts)
    lines = lines_of(cells.in_iso(profiles.times_s), *cells.temperatures(profiles.values_c))
    preamble = "".join(f"# {key}={value}\n" for key, value in facts.items())
    with writing(path), _begun(path, preamble + ",".join(["timestamp", *map(str, depths_m)]), kept) as file:
        file.write(text_of(lines[:head_rows]))
        size = file.tell()
        file.write(text_of(lines[head_rows:]))
    return size


def _bound_in_iso(unix_s: float) -> str:
    """One end of an interval in ISO 8601, which writes an open end as two dots."""
    return ".." if isnan(unix_s) else f"{iso(datetime.fromtimestamp(unix_s, UTC))}"


def write_health(
    archive: Archive,
    metadata: SurveyMetadata,
    path: Path,
    chosen: Selection,
    kept: Kept | None,
    head_s: float,
    begin_other_work: Callable[[], object] = lambda: None,
) -> Head:
    """Write health.csv, and return a description of its head, which the next export may copy.

    The file is in order of mote, so each mote has its own head. `begin_other_work` is called for each mote.
    That is the first moment at which it may safely start a thread, since any workers have been forked by
    then.
    """
    head = Head(head_s, flights=archive.settled_flights(), spans={})
    if kept and not all(one.finished for one in archive.flights()[kept.head.flights :]):
        kept = None  # a flight that was killed may have given its reports any time
    from_s, first = (kept.head.until_s, kept.head.flights) if kept else (-inf, 0)
    header = "mote", "flight", "at", "time", *Battery._fields, "erase_cycles", *Vitals._fields

    def texts_of(mote: int) -> tuple[bytes, bytes]:
        """The mote's lines of the head, and the rest."""
        columns = archive.health_columns_of(mote, from_s)
        flights, lines = _health_lines(columns, metadata, chosen, archive.flash_bytes())
        stop = bisect_left(flights, head.flights)
        return text_of(lines[bisect_left(flights, first) : stop]), text_of(lines[stop:])

    motes = chosen.among(archive.sources())
    texts = shared_out(texts_of, motes, tuple[bytes, bytes], [archive.tables])
    with ExitStack() as stack, writing(path), _begun(path, ",".join(header), None) as file:
        earlier = stack.enter_context(kept.path.open("rb")) if kept else None
        for mote, (older, newer) in zip(motes, texts, strict=True):
            begin_other_work()
            start = file.tell()
            if kept and earlier and (span := kept.head.spans.get(mote)):
                file.write(os.pread(earlier.fileno(), span[1] - span[0], span[0]))
            file.write(older)
            head.spans[mote] = start, file.tell()
            file.write(newer)
    return head


def _health_lines(
    columns: list[list[Any]], metadata: SurveyMetadata, chosen: Selection, flash_bytes: int
) -> tuple[list[int], Piece]:
    """The flight of each of one mote's chosen health reports, and their lines of CSV."""
    motes, flights, heard_s, mv, percent, *vitals = columns
    cycles = [erase_cycles_of(written, flash_bytes) for written in vitals[0]]
    figures = map(cells.numbers, [mv, percent, cycles, *vitals])
    ats_s = np.array(heard_s, float)
    is_undated = np.isnan(ats_s)
    times = (cells.unless(is_undated, one) for one in _time_cells(np.where(is_undated, 0, ats_s), metadata))
    lines = lines_of(cells.numbers(motes), cells.numbers(flights), *times, *figures)
    are_chosen = ~((ats_s < chosen.from_s) | (ats_s >= chosen.until_s))
    return list(compress(flights, are_chosen.tolist())), lines[are_chosen]


def _begun(path: Path, header: str, kept: Kept | None) -> BinaryIO:
    """Open a file to append to, which begins with a copy of the `kept` head, or else with `header`.

    The earlier file itself is not appended to, since a failure would then spoil the earlier export.
    """
    if kept:
        os.truncate(shutil.copyfile(kept.path, path), kept.head.size)
    else:
        path.write_bytes(f"{header}\n".encode())
    return path.open("ab")


def _time_cells(ats_s: NDArray[np.float64], metadata: SurveyMetadata) -> tuple[Cells, Cells]:
    """The cells for these times, as survey hours and in UTC."""
    times = cells.in_iso(np.round(ats_s, 6) + metadata.start.timestamp()) if metadata.start else []
    return cells.with_five_decimals(ats_s / HOUR_S), times
