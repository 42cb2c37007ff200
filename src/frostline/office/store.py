"""What the office itself reads and writes in its file, whose layout is in drone/archive/office_file.py."""

import sqlite3
from collections.abc import Sequence
from contextlib import suppress
from itertools import count, takewhile
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from frostline.drone.archive import Archive, open_archive, open_for_flight, series
from frostline.drone.archive.office_access import OfficeWriter
from frostline.drone.archive.office_file import (
    ARRIVALS,
    NOBODY,
    TIME_OF_RECORD,
    Arrival,
    OfficeHead,
    add_arrivals,
    is_sound,
    last_number,
    note_extent,
    office_file_of,
)
from frostline.drone.archive.tables import UNREADABLE, Row
from frostline.errors import UserError
from frostline.formats.numbers import number_in
from frostline.formats.reading import describe_reading, is_marked_urgent, salt_of, stamp_s_of
from frostline.formats.survey import Survey
from frostline.geo.places import Places
from frostline.office.alarms import Event
from frostline.office.core import Memory, Outcome

_ROWS_AT_ONCE = 5_000
DAMAGED = "it is damaged in the office's file"  # why an item may be set aside
_ASIDE = "FROM set_aside WHERE key = ? AND is_event = ? AND number = ?"
_FRESH_S = 90 * 60  # a reading's age at which it is part of a backlog


class Destination(NamedTuple):
    """How far the publishing to one broker, database or webhook has got."""

    key: str  # a digest of its address
    name: str  # for people, without any secret. It is empty for the office's own log
    reading: int | None  # the number of the last that it has acknowledged, or None if it takes none
    event: int | None
    trouble: str = ""  # why the last attempt failed


class Item(NamedTuple):
    """A reading or an event, by its number in the office's file."""

    is_event: int
    number: int


class Dating(NamedTuple):
    """What the visits so far have shown of the time of a reading whose mote's clock was wrong."""

    at_s: float
    is_in_doubt: bool


class Store:
    """One connection to the office's file, for one thread at a time. Writes are durable when they return."""

    def __init__(self, archive: Path, survey: Survey) -> None:
        self.archive, self.path = archive, office_file_of(archive)
        try:
            self._writer = OfficeWriter(self.path, survey)
        except (OSError, *UNREADABLE) as error:
            raise UserError(
                f"cannot use {self.path} ({error}); make room on its disk, or if it is damaged stop the"
                " office and try again, which repairs it"
            ) from error
        self.repair = self._writer.repair  # what was done to a damaged file, if anything
        self._connection, self._writing = self._writer.connection, self._writer.writing
        self._run = self._connection.execute

    def close(self) -> None:
        self._writer.close()

    def settle(self) -> None:
        """Return once a copy of the file alone would have all that was saved. Any thread may call this."""
        self._writer.settle()

    def has_lost_its_memory(self) -> bool:
        """Whether the file has events, and so once had a memory, but has none that can be read."""
        return self.memory() == Memory() and bool(self.events_after(0, 1))

    def memory(self) -> Memory:
        return memory_in(self._connection)

    def save(self, outcome: Outcome, memory: Memory, gateway: int = -1) -> int:
        """Save the readings, events and memory in one transaction. Return how many readings are new."""
        arrivals = (Arrival(*describe_reading(raw), memory.at_s, gateway) for raw in outcome.readings)
        with self._writing():
            new = add_arrivals(self._connection, arrivals)
            urgent = (one for one in new if is_marked_urgent(one.reading))
            events = [
                Event("urgent_reading", one.came_s, (one.mote,), one.at_s, one.reading) for one in urgent
            ]
            records = zip(map(msgspec.msgpack.encode, [*events, *outcome.events]))
            self._connection.executemany("INSERT INTO events (record) VALUES (?)", records)
            self._run("DELETE FROM memory")
            self._run("INSERT INTO memory VALUES (?)", (msgspec.msgpack.encode(memory),))
        return len(new)

    def keep_layout(self, places: Places) -> None:
        with self._writing():
            self._run("UPDATE head SET places = ?", (msgspec.json.encode(places),))

    # Publishing

    def use_destinations(self, unused: Sequence[Destination]) -> list[Destination]:
        """Make these the destinations in use, and return how far the publishing to each has got.

        A new destination is sent every stored reading, but no earlier event.
        """
        with self._writing():
            self._run("UPDATE destinations SET is_used = 0")
            (last,) = self._run("SELECT coalesce(max(number), 0) FROM events").fetchone()
            query = "INSERT INTO destinations VALUES (?, ?, ?, ?, ?, 1) ON CONFLICT DO UPDATE SET is_used = 1"
            for one in unused:
                self._run(query, one._replace(event=None if one.event is None else last))
        found = {one.key: one for one in destinations_in(self._connection)}
        return [found[one.key] for one in unused]

    def note_progress(self, done: Destination) -> None:
        query = "UPDATE destinations SET reading = ?, event = ?, trouble = ? WHERE key = ?"
        with self._writing():
            self._run(query, (*done[2:], done.key))

    def events_after(self, number: int, count: int) -> list[tuple[int, Event | None]]:
        """Up to `count` events after this number, each with its own number. A damaged event is None."""
        rows = self._run("SELECT * FROM events WHERE number > ? ORDER BY number LIMIT ?", (number, count))
        return [(number, event_in(record)) for number, record in rows.fetchall()]

    def arrivals_after(self, number: int, count: int) -> list[tuple[int, Arrival | None]]:
        """Up to `count` readings that came after this number, each with its own number. A damaged one is
        None.
        """
        rows = self._run(f"{ARRIVALS} WHERE number > ? ORDER BY number LIMIT ?", (number, count)).fetchall()
        return _numbered(rows)

    def fresh_after(self, number: int, count: int) -> tuple[list[tuple[int, Arrival | None]], int]:
        """Up to `count` fresh readings after this number, and the number at which the search ended.

        A reading is fresh if it was taken shortly before the office last saved its memory.
        """
        last = last_number(self._connection)
        query = f"{ARRIVALS} WHERE number > ? AND number <= ? AND at_s > ? - ? ORDER BY number LIMIT ?"
        rows = self._run(query, (number, last, self.memory().at_s, _FRESH_S, count)).fetchall()
        return _numbered(rows), rows[-1][-1] if len(rows) == count else last

    def arrival(self, mote: int, reading: str) -> Arrival | None:
        query = f"{ARRIVALS} WHERE mote = ? AND at_s = ? AND reading = ?"
        rows = self._run(query, (mote, stamp_s_of(reading), reading)).fetchall()
        return next((Arrival(*row[:-2]) for row in rows if is_sound(row)), None)

    def of_the_same_time(self, one: Arrival) -> list[tuple[int, Arrival]]:
        """The mote's sound readings whose payloads have this one's time of measurement, each with its number.

        They include this reading, and are in the order of their stamps.
        """
        query = f"{ARRIVALS} INDEXED BY readings_by_time WHERE mote = ? AND {TIME_OF_RECORD} = ?"
        rows = self._run(f"{query} ORDER BY at_s, reading", (one.mote, one.payload[4:8])).fetchall()
        return [(number, found) for number, found in _numbered(rows) if found]

    def serial_numbers(self, mote: int) -> NDArray[np.int64]:
        """The serial numbers of the mote's readings, in order and once each."""
        rows = self._run("SELECT reading FROM readings WHERE mote = ? AND payload NOTNULL", (mote,))
        return np.unique(np.array([_serial_number(reading) for (reading,) in rows.fetchall()], np.int64))

    def ordered_by(self, number: int, one: Arrival) -> list[tuple[int, Arrival | None]]:
        """The readings that this one has proved to be later than another of the same time of measurement.

        It proves that if it came late, and closed the last gap between their serial numbers.
        """
        own, earlier = _serial_number(one.reading), "FROM readings WHERE mote = ? AND +number < ?"
        newer = self._run(f"SELECT reading {earlier} AND at_s >= ?", (one.mote, number, one.at_s)).fetchall()
        if own + 1 not in (_serial_number(reading) for (reading,) in newer):
            return []
        query = f"SELECT reading, {TIME_OF_RECORD}, number {earlier} AND payload NOTNULL"
        rows = {_serial_number(row[0]): row for row in self._run(query, (one.mote, number)).fetchall()}
        times = {rows[below][1] for below in takewhile(rows.__contains__, count(own - 1, -1))}
        later = [rows[above] for above in takewhile(rows.__contains__, count(own + 1))]
        return [
            found for _, time, came in later if time in times for found in self.arrivals_after(came - 1, 1)
        ]

    def set_aside(self, key: str, item: Item, why: str) -> None:
        """Note that the destination has not got this item, though it may go on to later ones."""
        query = "INSERT INTO set_aside VALUES (?, ?, ?, ?) ON CONFLICT DO UPDATE SET why = excluded.why"
        if not self._run(f"SELECT 1 {_ASIDE} AND why = ?", (key, *item, why)).fetchone():
            with self._writing():
                self._run(query, (key, *item, why))

    def take_back(self, key: str, item: Item) -> None:
        with self._writing():
            self._run(f"DELETE {_ASIDE}", (key, *item))

    def next_set_aside(self, key: str, after: Item) -> Item | None:
        query = "SELECT is_event, number FROM set_aside WHERE key = ? AND (is_event, number) > (?, ?)"
        row = self._run(f"{query} ORDER BY is_event, number LIMIT 1", (key, *after)).fetchone()
        return row and Item(*row)

    # The archive beside it

    def datings(self, arrivals: Sequence[Arrival]) -> dict[str, Dating]:
        """The times that an export would give those of these readings whose clocks were wrong, by id.

        While the archive cannot be read, a fresh reading goes by its stamp, as it does between flights. A
        flight may have found the clock of an older one wrong, so its time is in doubt.
        """
        try:
            return self._datings(arrivals)
        except (UserError, *UNREADABLE):
            return {
                one.reading: Dating(one.at_s, True) for one in arrivals if one.came_s - one.at_s > _FRESH_S
            }

    def _datings(self, arrivals: Sequence[Arrival]) -> dict[str, Dating]:
        found: dict[str, Dating] = {}
        if not self.archive.exists():
            return found
        with open_archive(self.archive) as archive:
            for mote in {one.mote for one in arrivals} if archive.flights() else ():
                for one in archive.dated_as_arrived([one for one in arrivals if one.mote == mote]).rows():
                    if one.is_corrected or one.between_s:
                        found[one.reading] = Dating(one.at_s, bool(one.between_s))
        return found

    def mark_flown(self, archive: Archive) -> None:
        """Mark the office's readings that finished flights have also put in the archive, so that readers can
        skip them.
        """
        head, flights = self._head(), archive.settled_flights()
        has_grown = head.flights <= flights and archive.lineage(head.flights) == head.lineage
        mark, lineage = head.mark + (not has_grown), archive.lineage(flights)
        with self._writing():
            self._run("UPDATE head SET mark = ?, flights = ?, lineage = ?", (mark, flights, lineage))
        query = """
            SELECT number, reading, at_s FROM readings INDEXED BY readings_by_mark
            WHERE mote = ? AND mark < ?"""
        for mote in archive.sources():
            if rows := self._run(query, (mote, mark)).fetchall():
                stamps_s = [row[2] for row in rows]
                ids, *_, by = series.columns_of(
                    archive.tables, "readings", mote, min(stamps_s), max(stamps_s)
                )
                flown = {reading for reading, flight in zip(ids, by, strict=True) if flight < flights}
                numbers = [(mark, number) for number, reading, _ in rows if reading in flown]
                for start in range(0, len(numbers), _ROWS_AT_ONCE):  # so that no upload waits long
                    with self._writing():
                        some = numbers[start : start + _ROWS_AT_ONCE]
                        self._connection.executemany("UPDATE readings SET mark = ? WHERE number = ?", some)

    def add_copies(self, rows: Sequence[Row], file_id: int) -> int:
        """Add sound rows of the office's file that has this id. Return how many this file lacked."""
        query = f"SELECT reading, number FROM readings WHERE mote = {NOBODY}"
        with self._writing():
            places, is_own = dict(self._run(query).fetchall()), file_id == self._head().id
            numbers = [places.get(_place_in(file_id, row), row[-1] * is_own) for row in rows]
            return len(add_arrivals(self._connection, [Arrival._make(row[:-2]) for row in rows], numbers))

    def add_losses(self, rows: Sequence[Row], file_id: int, last: int) -> int:
        """Add lost rows of the office's file that has this id. Return how many this file may lack.

        `last` is this file's last number before the merge. Up to that, a copy of it has the same readings.
        """
        query, lacking = "INSERT OR IGNORE INTO readings (reading, mote, at_s) VALUES (?, ?, ?)", 0
        with self._writing():
            shared = last * (file_id == self._head().id)
            for row in rows:
                if row[1] == NOBODY and row[-1] <= shared:
                    lacking += not any(one for _, one in self.arrivals_after(row[-1] - 1, 1))
                elif row[1] == NOBODY or not self.arrival(row[1], row[0]):
                    self._run(query, (row[0] or _place_in(file_id, row), *row[1:3]))
                    lacking += 1
            note_extent(self._connection)
        return lacking

    def last_number(self) -> int:
        return last_number(self._connection)

    def _head(self) -> OfficeHead:
        return OfficeHead(*self._run("SELECT * FROM head").fetchone())


def _place_in(file_id: int, row: Row) -> str:
    """The name of a merged lost row whose reading is unknown, by which a sound copy of its file finds it."""
    return f"{file_id}:{row[-1]}"


def _serial_number(reading: str) -> int:
    return number_in(salt_of(reading))


def _numbered(rows: list[Any]) -> list[tuple[int, Arrival | None]]:
    return [(row[-1], Arrival(*row[:-2]) if is_sound(row) else None) for row in rows]


def begin_archive(path: Path, survey: Survey) -> None:
    """Make an empty archive if no flight has yet, since readers find the office's file beside that."""
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        with open_for_flight(path, survey) as archive, archive.saving():
            archive.declare(survey)
    with open_archive(path, survey=survey) as archive:
        archive.require_of(survey)


def memory_in(connection: sqlite3.Connection) -> Memory:
    """The office's saved memory, or an empty one if that is damaged. The next rounds refill it."""
    with suppress(msgspec.DecodeError, TypeError):
        for (record,) in connection.execute("SELECT record FROM memory").fetchall():
            return msgspec.msgpack.decode(record, type=Memory)
    return Memory()


def destinations_in(connection: sqlite3.Connection) -> list[Destination]:
    rows = connection.execute(f"SELECT {', '.join(Destination._fields)} FROM destinations WHERE is_used")
    return list(map(Destination._make, rows.fetchall()))


def set_aside_in(connection: sqlite3.Connection, key: str) -> tuple[int, str]:
    """How many items the destination has not got though their turn has passed, and why it refused one."""
    query = "SELECT count(*), max(nullif(why, ?)) FROM set_aside WHERE key = ?"
    count, why = connection.execute(query, (DAMAGED, key)).fetchone()
    return count, why or ""


def event_in(record: bytes) -> Event | None:
    with suppress(msgspec.DecodeError, TypeError):
        return msgspec.msgpack.decode(record, type=Event)
    return None
