"""Checking the whole of an archive for damage, for `frostline archive check`. Other commands check only what
they read.
"""

from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from frostline.drone.archive import series
from frostline.drone.archive.building import Progress
from frostline.drone.archive.sharing import in_chunks, shared_out
from frostline.drone.archive.tables import Row, select
from frostline.drone.archive.updates import Archive
from frostline.formats.reading import describe_reading, is_authentic, raw_of
from frostline.formats.survey import Survey


class Checked(NamedTuple):
    """How much a check of the archive has read, and what it has found."""

    flights: int
    readings: int
    reports: int
    forged: list[str] | None  # readings that their sources did not sign so. None without the survey's key
    is_index_true: bool


class _Part(NamedTuple):
    """What the check found in the rows of one group of motes."""

    hours: dict[int, list[int]]  # as in `HourCounts`
    counts: dict[int, int]  # of readings, by mote
    reports: int
    forged: list[str]


def check_archive(archive: Archive, survey: Survey | None, progress: Progress) -> Checked:
    """Check every checksum of the archive and SQLite's own structure, and then every stored reading.

    Readings are compared with the archive's index, and their signatures are checked if `survey` is given.
    Afterwards, `Archive.damage` says what the checksums have shown.
    """
    archive.check_apart()
    hours, counts, reports, forged = series.HourCounts(), Counter[int](), 0, list[str]()
    chunks = in_chunks(sources := archive.sources())
    for part in shared_out(partial(_check_motes, archive, survey), chunks, _Part, [archive.tables]):
        hours.pool(part.hours)
        counts.update(part.counts)
        reports += part.reports
        forged += part.forged
        progress(len(counts), len(sources))
    indexed = {hour: sums for hour, *sums in archive.tables.run(select("hours"))}
    is_true = indexed == hours and +counts == archive.reading_counts()
    return Checked(len(archive.flights()), counts.total(), reports, forged if survey else None, is_true)


def _check_motes(archive: Archive, survey: Survey | None, motes: Sequence[int]) -> _Part:
    hours, counts, reports, forged = series.HourCounts(), {}, 0, []
    for mote in motes:
        readings = series.rows_of(archive.tables, "readings", mote)
        hours.add(readings)
        counts[mote] = len({row[0] for row in readings})
        reports += len(series.columns_of(archive.tables, "health", mote)[0])
        forged += [row[0] for row in readings if survey and not is_signed(survey, row)]
    return _Part(dict(hours), counts, reports, forged)


def is_signed(survey: Survey, row: Row) -> bool:
    with suppress(ValueError, OverflowError):
        raw = raw_of(row[0], row[3])
        return describe_reading(raw) == row[:4] and is_authentic(survey, raw)
    return False
