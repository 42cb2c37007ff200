"""Making a new archive of plain rows: those of a damaged one, of an earlier release's, or of a merge."""

import sqlite3
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing, contextmanager
from functools import partial
from math import inf, nextafter
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple

from frostline.drone.archive.blocks import TIME
from frostline.drone.archive.series import FLIGHT, SERIES, Closer, HourCounts, blocks_of, united
from frostline.drone.archive.sharing import in_chunks, shared_out
from frostline.drone.archive.tables import COLUMNS, DERIVED, Row, Tables, create_tables, keep_checksums
from frostline.drone.archive.updates import Archive
from frostline.drone.coverage import Cover

SMALL = [table for table in COLUMNS if table not in (*SERIES, "blocks", *DERIVED, "rosters_copy")]

Progress = Callable[[int, int], object]  # is told how many steps are done, and of how many


class Contents(NamedTuple):
    """All the facts of an archive. Rows have no checksums."""

    tables: dict[str, list[Row]]  # those of `SMALL`
    sources: list[int]
    rows_of: Callable[[str, int], Iterable[Row]]  # by series and source. A row may come twice
    read: Sequence[Tables] = ()  # all that `rows_of` reads, if workers may call it


class _Part(NamedTuple):
    """The rows and counts that a group of motes adds to a new archive."""

    blocks: list[list[Row]]
    loose: dict[str, list[Row]]  # by series
    hours: dict[int, list[int]]  # as in `HourCounts`
    brought: dict[int, int]  # readings, by flight
    heard_s: dict[int, float]  # by flight: its last report


@contextmanager
def new_archive(path: Path) -> Iterator[Archive]:
    """Create an empty archive at `path`, and yield it to be filled. It is whole only on exit, and is not
    synced.
    """
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute("PRAGMA synchronous = OFF")
        create_tables(connection)
        keep_checksums(connection)
        archive = Archive(path, Tables(connection))
        archive.tables.require(*COLUMNS)
        with archive.saving():
            yield archive
        if path.is_file():  # it now stands still, so workers can read it
            archive.tables.open_again = partial(
                sqlite3.connect, f"{path.absolute().as_uri()}?immutable=1", uri=True
            )
            archive.summarise_apart()
        with archive.saving():
            archive.settle()
        connection.execute("PRAGMA journal_mode = WAL")


def fill(archive: Archive, contents: Contents, progress: Progress = lambda *_: None) -> None:
    """Write `contents` into a new archive, one source at a time, so that years of readings need little
    memory.
    """
    tables, hours = archive.tables, HourCounts()
    for table in SMALL:
        tables.insert(table, contents.tables.get(table, ()), "IGNORE")
    tables.insert("rosters_copy", contents.tables.get("rosters", ()))
    number_without_holes(tables, contents.sources)
    closer, settled = Closer(tables), archive.settled_flights()
    brought, heard_s = Counter[int](), dict[int, float]()
    loose: dict[str, list[Row]] = {table: [] for table in SERIES}
    done, chunks = 0, in_chunks(contents.sources)
    parts = shared_out(partial(_part_of, contents, settled), chunks, _Part, contents.read)
    for chunk, part in zip(chunks, parts, strict=True):
        hours.pool(part.hours)
        brought.update(part.brought)
        for flight, at_s in part.heard_s.items():
            heard_s[flight] = max(at_s, heard_s.get(flight, -inf))
        for made in part.blocks:
            closer.add(made)
        for table in SERIES:
            loose[table] += part.loose[table]
        progress(done := done + len(chunk), len(contents.sources))
    closer.finish()
    hours.save(tables)
    for table in SERIES:  # in order of time, so that a page which is lost touches few hours
        tables.insert(table, sorted(loose[table], key=lambda row: row[TIME]), "IGNORE")
    filed_s = dict(tables.run("SELECT flight, at_s FROM flights WHERE is_undated = 1"))
    heard_s = {flight: filed_s.get(flight, at_s) for flight, at_s in heard_s.items()}
    tables.insert("landings", ((one, heard_s.get(one), brought[one]) for one in sorted({*brought, *heard_s})))
    number_without_holes(tables, contents.sources)


def _part_of(contents: Contents, settled: int, motes: Sequence[int]) -> _Part:
    part, hours, brought = (
        _Part([], {table: [] for table in SERIES}, {}, {}, {}),
        HourCounts(),
        Counter[int](),
    )
    for mote in motes:
        readings, reports = both = [united(table, contents.rows_of(table, mote)) for table in SERIES]
        hours.add(readings)
        brought.update(map(itemgetter(FLIGHT["readings"]), readings))
        for report in reports:
            part.heard_s[report[1]] = max(report[TIME], part.heard_s.get(report[1], -inf))
        for table, rows in zip(SERIES, both, strict=True):
            made, closed = blocks_of(table, mote, rows, settled, is_first=True)
            part.blocks.append(made)
            in_blocks = set(map(id, closed))
            part.loose[table] += [row for row in rows if id(row) not in in_blocks]
    return part._replace(hours=dict(hours), brought=dict(brought))


def number_without_holes(tables: Tables, sources: list[int]) -> None:
    """Add blank rows for any motes and flights that damage has taken, so that their numbers stay
    consecutive.
    """

    def last(column: str, *names: str) -> int:
        query = "SELECT coalesce(max({}), -1) FROM {}"
        return max(int(tables.run(query.format(column, table)).fetchone()[0]) for table in names)

    motes = range(max([last("mote", "motes", "links"), *sources]) + 1)
    tables.connection.executemany("INSERT OR IGNORE INTO motes (mote) VALUES (?)", zip(motes))
    times_s, at_s = dict(tables.run("SELECT flight, at_s FROM flights")), 0.0
    for flight in range(max(last("flight", "flights", "landings") + 1, last("flight", "damage"))):
        at_s = times_s.get(flight, nextafter(at_s, inf))  # as an undated flight is filed
        tables.insert("flights", [(flight, *Cover(at_s), 0, 0, None, 0, 0)], "IGNORE")
