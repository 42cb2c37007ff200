"""What a flight writes to its archive.

Writes are made inside `saving()`, which is all or nothing, so a flight that is killed leaves an archive that
the next one simply continues.

A flight's *cover* is the span of time for which it fetched all that sealed. The *survey state* is what the
drone remembers of rosters, keys, clocks and devices.

A *batch* is a group of a page's readings that are coded together.
"""

import secrets
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from itertools import starmap
from math import inf, isfinite, nextafter
from pathlib import Path
from typing import Any

import msgspec

from frostline.drone.archive import blocks, series
from frostline.drone.archive.blocks import TIME
from frostline.drone.archive.dates import DISPLACED
from frostline.drone.archive.queries import KeptSummary, Queries
from frostline.drone.archive.record import doubted, fingerprint_of, remembered
from frostline.drone.archive.rows import Health, HealthRow, MissingBatch, MoteState
from frostline.drone.archive.saves import Saver
from frostline.drone.archive.series import BATCH, SERIES, STATE, Closer, HourCounts, period_of
from frostline.drone.archive.sources import accounts_of
from frostline.drone.archive.tables import ARCHIVE_FORMAT, Row, Tables, into, select
from frostline.drone.archive.visits import add_visit, visits_of
from frostline.drone.coverage import Cover
from frostline.drone.decode import Recovered
from frostline.drone.state import SurveyState
from frostline.drone.state.visit_names import VisitName
from frostline.drone.visit_rows import VisitRow
from frostline.errors import UserError
from frostline.formats.batch import BatchName
from frostline.formats.dates import Calendar
from frostline.formats.frames import RoundName
from frostline.formats.health import Link
from frostline.formats.survey import HOUR_S, Survey
from frostline.geo.geography import Geography, Point

# A flight that is not told a mote's place leaves the one that an earlier flight was told.
_PLACE_MOTE = """
INSERT INTO motes (mote, x, y) VALUES (?, ?, ?) ON CONFLICT DO UPDATE
SET x = coalesce(excluded.x, x), y = coalesce(excluded.y, y)
"""
_ADD_TO_LANDING = f"""
INSERT {into("landings")} ON CONFLICT DO UPDATE SET readings = readings + excluded.readings,
heard_s = coalesce(max(heard_s, excluded.heard_s), heard_s, excluded.heard_s)
"""
_AWAITS_A_SEAL = "(state = 'pending' OR batch = '')"


class Archive(Queries):
    """The queries and updates of an open archive. `open_archive` makes one."""

    def __init__(self, path: Path, tables: Tables) -> None:
        super().__init__(path, tables)
        self._saver = Saver(tables)
        self._flight = -1
        self._has_saved = False
        self._unsaved_visits: list[VisitRow] = []
        self._has_new_rosters = False

    @remembered()
    def hours_with_holes(self) -> set[int]:
        holes = (hole for one in accounts_of(self).values() for hole in one.holes)
        return {int(one.from_s // HOUR_S) for one in holes if one.from_s // HOUR_S == one.until_s // HOUR_S}

    @contextmanager
    def saving(self) -> Iterator[None]:
        """A transaction: what is written inside is on disk at its end, or none of it is. It may be nested."""
        if self.tables.connection.in_transaction:
            yield
            return
        self._has_new_rosters = False
        self._run("BEGIN IMMEDIATE")
        try:
            with self.tables.connection:
                if not self._has_saved:  # so that a later program can tell which file the log belongs to
                    query = "UPDATE head SET session = ?, began_at_total = total"
                    self._run(query, (secrets.token_bytes(16),))
                while self._unsaved_visits:
                    add_visit(self.tables, self._unsaved_visits.pop(0))
                yield
        except BaseException:
            self._kept = None, {}
            raise
        self._has_saved = True
        if self._has_new_rosters:  # so that a copy of this one file, without SQLite's log, has them too
            self.move_log_into_file()

    def move_log_into_file(self) -> bool:
        """Move all that is saved from SQLite's log into the archive's own file, and sync that.

        Returns False if some must stay in the log, because another program is reading an earlier state. This
        does not wait for that program, since the drone flies on meanwhile.
        """
        is_busy, frames, moved = self._run("PRAGMA wal_checkpoint(PASSIVE)").fetchone()
        return not is_busy and moved == frames

    def keep_rosters(self, rosters: SurveyState, may_stay_in_log: bool = False) -> VisitName:
        """Save the survey state, and return the name of this save, which the next visits leave with the
        motes.

        The state is on disk when this returns, or when the `saving` around it ends.
        """
        with self.saving():
            name = self._saver.save(rosters)
            # By which a merge tells the later of two copies that were made during one flight.
            self._run("UPDATE flights SET saves = saves + 1 WHERE flight = (SELECT max(flight) FROM flights)")
            self._has_new_rosters |= not may_stay_in_log
        return name

    def has_made_visit(self, name: VisitName) -> bool:
        return self._saver.has(name)

    def begin_flight(
        self, survey: Survey, places_m: Sequence[Point | None], at_s: float, is_provisional: bool = False
    ) -> int:
        """Add a new flight that takes off at `at_s`, and return its number.

        If `is_provisional`, that time is not trusted until the motes or the operator confirm the drone's
        clock.
        """
        self.require_of(survey)
        if self._flight >= 0:  # a testbed makes many flights before it closes the archive
            self.settle()
        self._run("DELETE FROM branches")  # it goes on from them all
        began_s = at_s
        self.declare(survey)
        self.place_motes(places_m or [None] * survey.motes)
        self._flight, last_s = self._run("SELECT count(*), coalesce(max(at_s), 0) FROM flights").fetchone()
        if is_provisional:
            at_s = max(at_s, nextafter(last_s, inf))  # two flights of one instant would share their verdicts
        if at_s < last_s:
            last = Calendar.of(survey).when(last_s / HOUR_S, "g")
            raise UserError(f"{self.path} already has a later flight, at {last}; name another archive")
        self._run(f"INSERT {into('flights')}", (self._flight, *Cover(at_s), 0, 0, began_s, 0, 0))
        self.tables.insert("flown_by", [(self._flight, ARCHIVE_FORMAT)])
        return int(self._flight)

    def keep_paused(self, record: bytes) -> None:
        with self.saving():
            self.tables.replace("paused", [(self._flight, record)])

    def resume_flight(self, places_m: Sequence[Point | None]) -> int:
        """Go on with the `paused` flight, and return its number. Motes may have been added meanwhile."""
        self.place_motes(places_m)
        (self._flight,) = self._run("SELECT max(flight) FROM flights").fetchone()
        return int(self._flight)

    def date_flight(self, at_s: float) -> list[int]:
        """Give this flight the trusted time `at_s`, and return the earlier flights whose times are later than
        that.

        Their clocks must have been wrong, so they lose their dates and covers.
        """
        query = "SELECT flight FROM flights WHERE at_s > ? AND flight < ? ORDER BY 1"
        later, dates = self._run(query, (at_s, self._flight)).fetchall(), self.dates()
        for (flight,) in later:
            if dates.has_sorties(flight):  # so that it has its date again, if this clock proves wrong
                query = "UPDATE flights SET at_s = ?, is_undated = ? WHERE flight = ?"
                self._run(query, (self._just_after(flight - 1), DISPLACED, flight))
            else:
                self.undate_flight(flight)
        self._run("UPDATE flights SET at_s = ?, began_s = ? WHERE flight = ?", (at_s, at_s, self._flight))
        return [flight for (flight,) in later if flight not in dates.undated]

    def mark_misdated(self) -> None:
        """Mark the flights whose clocks proved wrong in the table of flights too, in case the survey state is
        damaged.
        """
        query = "UPDATE flights SET is_undated = ? WHERE flight = ? AND NOT is_undated"
        for flight in sorted(self.dates().misdated):
            self._run(query, (DISPLACED, flight))

    def _just_after(self, flight: int) -> float:
        query = "SELECT coalesce(max(at_s), 0) FROM flights WHERE flight <= ?"
        return nextafter(self._run(query, (flight,)).fetchone()[0], inf)

    def undate_flight(self, flight: int) -> float:
        """Take away a flight's date, since its clock is not trusted, and return the time that it gets
        instead.

        The flight, and the motes' reports to it, are put just after the flight before.
        """
        at_s = self._just_after(flight - 1)
        query = """
            UPDATE flights SET at_s = ?, since_s = ?, in_round_s = ?, given_up_s = 0, is_undated = 1
            WHERE flight = ?"""
        self._run(query, (*Cover(at_s), flight))
        # A visit that was begun again is later than its health report.
        query = """
            UPDATE motes SET heard_s = :at_s, clock_error_s = clock_error_s + heard_s - :at_s
            WHERE (mote, heard_s) IN (SELECT mote, heard_s FROM health WHERE flight = :flight)
            OR mote IN (SELECT mote FROM health GROUP BY mote HAVING max(flight) = :flight)
            AND heard_s >= (SELECT min(heard_s) FROM health WHERE flight = :flight)"""
        self._run(query, {"at_s": at_s, "flight": flight})
        self._run("UPDATE health SET heard_s = ? WHERE flight = ?", (at_s, flight))
        self._run("UPDATE landings SET heard_s = ? WHERE flight = ? AND heard_s NOTNULL", (at_s, flight))
        return self.undated_flights()[flight]

    def void_covers(self, from_s: float, rosters: SurveyState) -> None:
        """Cancel the covers of the flights since `from_s`, so that they confirm no hour.

        Those flights may have counted motes that were not on some roster under which readings could still
        seal.
        """
        self._saver.note_voiding()
        covers = list(
            starmap(Cover, self._run("SELECT at_s, since_s, in_round_s FROM flights ORDER BY flight"))
        )
        query = "UPDATE flights SET since_s = ?, in_round_s = ?, given_up_s = 0 WHERE flight = ?"
        for flight, left in enumerate(doubted(covers, from_s, rosters)):
            if left != covers[flight]:
                self._run(query, (*left[1:], flight))

    def keep_geography(self, geography: Geography) -> None:
        self.tables.replace("geography", [(msgspec.json.encode(geography).decode(),)])

    def note_mote(self, mote: int, state: MoteState, health: Health | None) -> None:
        self._run("UPDATE motes SET state = ? WHERE mote = ?", (state, mote))
        if health:
            columns = ", ".join(f"{field} = ?" for field in Health._fields)
            self._run(f"UPDATE motes SET {columns} WHERE mote = ?", (*health, mote))

    def note_visit(self, row: VisitRow) -> None:
        """Add the row to the next transaction, which spares each visit a write to the disk."""
        self._unsaved_visits.append(row)

    def note_health(self, row: HealthRow, links: Iterable[Link]) -> None:
        for visit in visits_of(self.tables, row.mote):
            if visit[:3] == row[:3]:
                add_visit(self.tables, visit._replace(is_emptied=True))
        values = (row.mote, row.flight, row.heard_s, *row.battery, *row.vitals)
        self._run(f"INSERT OR REPLACE {into('health')}", values)
        self._run(_ADD_TO_LANDING, (row.flight, row.heard_s, 0))
        self._run("DELETE FROM links WHERE mote = ?", (row.mote,))
        rows = ((row.mote, *link) for link in links)
        self.tables.connection.executemany(f"INSERT OR REPLACE {into('links')}", rows)

    def add_codeword(self, name: BatchName, mote: int, row: bytes) -> None:
        self._run(f"INSERT OR IGNORE {into('codewords')}", (name.pack(), mote, row))

    def add_readings(self, readings: Iterable[Recovered]) -> None:
        """Add readings, each only once: as sealed if anyone says so, and with a sealed batch's name if it has
        one.
        """
        counts, added = HourCounts(), 0
        for one in readings:
            if row := self._run(f"{select('readings')} WHERE reading = ?", one[:1]).fetchone():
                if row[STATE] == "pending" and (one.state == "sealed" or not row[BATCH]):
                    self._restate(row, one.state, one.batch, counts)
            elif not self._is_closed(one):
                self._run(f"INSERT {into('readings')}", (*one[: BATCH + 1], self._flight))
                counts.add([one])
                added += 1
        counts.save(self.tables)
        if added:
            self._run(_ADD_TO_LANDING, (self._flight, None, added))

    def _is_closed(self, one: Recovered) -> bool:
        if one.at_s > self.closed_until_s(one.mote):
            return False
        self.tables.require_part("blocks", one.mote)
        closed = series.closed_blocks(self.tables, "readings", one.mote, one.at_s, one.at_s)
        return any(one.reading in blocks.columns_in(block)[0] for block in closed)

    def _restate(self, row: Row, state: str, batch: str, counts: HourCounts) -> None:
        self._run("UPDATE readings SET state = ?, batch = ? WHERE reading = ?", (state, batch, row[0]))
        counts.add([row], -1)
        counts.add([(*row[:STATE], state, batch)])

    def add_batch(self, name: BatchName, readings: Sequence[Recovered]) -> None:
        """Add a decoded batch of readings. They stay pending until `seal_batch`, perhaps in a
        later flight.
        """
        packed = name.pack()
        self.add_readings(readings)
        self._run(
            f"INSERT {into('batches')} ON CONFLICT DO UPDATE SET sealed = 0, is_in_doubt = 0",
            (packed, 0, 0, period_of(packed)),
        )
        awaiting = ((packed, found.reading) for found in readings)
        self.tables.connection.executemany(f"INSERT OR IGNORE {into('awaiting_seal')}", awaiting)
        self.drop_codewords(name)
        self.note_found(name)

    def drop_codewords(self, name: BatchName) -> None:
        self._run("DELETE FROM codewords WHERE name = ?", (name.pack(),))

    def note_lacking(self, name: BatchName, hours: range) -> None:
        """Record that a batch with readings of these `hours` has sealed, and is not in the archive."""
        packed = name.pack()
        self._run("DELETE FROM missing WHERE name = ? AND NOT spoils AND due_at_flight IS NULL", (packed,))
        if not self._run("SELECT 1 FROM missing WHERE name = ?", (packed,)).fetchone():
            row = packed, hours.start, hours.stop - 1, False, 0, self._flight + 1
            self._run(f"INSERT {into('missing')}", row)

    def note_found(self, name: BatchName) -> None:
        """Record that all the readings of this batch are here, so that it is no longer missing."""
        self._run("DELETE FROM missing WHERE name = ?", (name.pack(),))

    def seal_batch(self, name: BatchName) -> None:
        packed = name.pack()
        counts, awaiting = HourCounts(), "SELECT reading FROM awaiting_seal WHERE name = ?"
        query = f"{select('readings')} WHERE {_AWAITS_A_SEAL} AND reading IN ({awaiting})"
        for row in self._run(query, (packed,)).fetchall():
            self._restate(row, "sealed", str(name), counts)
        counts.save(self.tables)
        self._run("DELETE FROM awaiting_seal WHERE name = ?", (packed,))
        self._run("UPDATE batches SET sealed = 1 WHERE period = ? AND name = ?", (period_of(packed), packed))

    def retry_gaps(self) -> None:
        """Have flights try again to fill the gaps that earlier ones gave up."""
        self._run("UPDATE flights SET given_up_s = 0 WHERE given_up_s > 0")

    def end_flight(
        self, cover: Cover, missing: Iterable[MissingBatch], window_start_s: int, tried_all: bool
    ) -> None:
        """Mark the flight as finished, with its cover and the batches that are still missing.

        If it `tried_all` motes, later flights stop trying to fill gaps from before its window.
        """
        query = "UPDATE flights SET since_s = ?, in_round_s = ?, finished = 1 WHERE flight = ?"
        self._run(query, (*cover[1:], self._flight))
        if tried_all and isfinite(cover.since_s):
            self._run("UPDATE flights SET given_up_s = ? WHERE flight = ?", (window_start_s, self._flight))
        # A batch that is known to have sealed stays missing until it is found, whoever later flights meet.
        self._run("DELETE FROM missing WHERE NOT spoils AND due_at_flight IS NULL")
        for name, first_hour, last_hour, spoils, rank, due_in_flights in missing:
            packed = name.pack()
            if spoils or due_in_flights is not None:  # in place of what this flight noted on its way
                query = "DELETE FROM missing WHERE name = ? AND due_at_flight > ?"
                self._run(query, (packed, self._flight))
            if not self._run("UPDATE missing SET rank = ? WHERE name = ?", (rank, packed)).rowcount:
                due = None if due_in_flights is None else self._flight + due_in_flights
                self._run(f"INSERT {into('missing')}", (packed, first_hour, last_hour, spoils, rank, due))
            elif spoils:
                query = """
                    UPDATE missing SET spoils = 1, first_hour = min(first_hour, ?),
                    last_hour = max(last_hour, ?) WHERE name = ?"""
                self._run(query, (first_hour, last_hour, packed))

    def keep_frontier(self, pages: Iterable[RoundName]) -> None:
        self.tables.insert("frontiers", ((self._flight, *name) for name in pages))

    def place_motes(self, places_m: Sequence[Point | None]) -> None:
        rows = ((mote, *(place or (None, None))) for mote, place in enumerate(places_m))
        self.tables.connection.executemany(_PLACE_MOTE, rows)

    def declare(self, survey: Survey) -> None:
        self._declare("survey", [(survey.name, fingerprint_of(survey))])
        self._declare("start", [] if survey.hour_0_unix_s is None else [(survey.hour_0_unix_s,)])
        self._declare("depths", zip(survey.depths_m))

    def _declare(self, table: str, rows: Iterable[Sequence[Any]]) -> None:
        """Fill a table that describes the survey, but only if it is empty, as at first or after damage."""
        if not self._run(select(table)).fetchone():
            self.tables.replace(table, rows)

    def settle(self) -> None:
        """Tidy the archive: compact the survey state, pack old rows into blocks, and store the summaries.

        Closing the archive does this.
        """
        self._saver.compact()
        self.summaries()
        kept, closer = self._kept_summaries(), Closer(self.tables)
        stored = dict(self._run("SELECT mote, record FROM summaries"))
        for mote in self.sources():
            for table in SERIES:
                kept[mote] = self._close(closer, table, mote, kept[mote])
            if (record := msgspec.msgpack.encode(kept[mote])) != stored.get(mote):
                self.tables.insert("summaries", [(mote, record)], "REPLACE")
        closer.finish()
        awaiting = f"SELECT 1 FROM readings WHERE reading = awaiting_seal.reading AND {_AWAITS_A_SEAL}"
        self._run(f"DELETE FROM awaiting_seal WHERE NOT EXISTS ({awaiting})")

    def _close(self, closer: Closer, table: str, mote: int, kept: KeptSummary) -> KeptSummary:
        place, query = SERIES.index(table), "SELECT 1 FROM blocks WHERE mote = ? AND what = ?"
        is_first = not self._run(query, (mote, table)).fetchone()
        if kept.loose[place] < blocks.next_size(table, mote, is_first) + blocks.LOOSE_MIN[table]:
            return kept
        rows = (row[:-1] for row in self.tables.rows(table, mote))
        closed = closer.close(table, mote, rows, kept.flights, is_first)
        key = "reading = ? AND mote = ?" if table == "readings" else "mote = ? AND flight = ?"
        self.tables.connection.executemany(f"DELETE FROM {table} WHERE {key}", (row[:2] for row in closed))
        if table == "readings":
            kept = kept._replace(closed_until_s=max([kept.closed_until_s, *(row[TIME] for row in closed)]))
        return kept._replace(
            loose=tuple(count - len(closed) * (at == place) for at, count in enumerate(kept.loose)),
            totals=kept.totals and tuple(self.tables.total(one, mote) for one in SERIES),
        )
