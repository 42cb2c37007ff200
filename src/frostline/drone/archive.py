"""The drone's archive: one SQLite file with all that its flights have learnt.

It holds what is finished (readings, what each flight covers, each mote's health), what is not (the codewords
of batches still short of rank), and the drone's record of rosters. Writes are made inside `saving()`, which
is all or nothing, so a flight that is killed leaves an archive that the next one simply continues. It holds
no key. Times are survey seconds.
"""

import fcntl
import os
import sqlite3
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from datetime import UTC, datetime
from math import inf, isfinite, nextafter
from pathlib import Path
from typing import Any, Literal, NamedTuple

import msgspec

from frostline.drone.coverage import Cover, CoverChain, spans_of
from frostline.drone.decode import HourSummary, Recovered
from frostline.drone.rosters import Rosters
from frostline.drone.verdicts import Verdict
from frostline.errors import UserError
from frostline.formats.batch import BatchName
from frostline.formats.dates import Calendar
from frostline.formats.frames import RoundName
from frostline.formats.health import Battery, Link, Vitals
from frostline.formats.survey import BLOCK_BYTES, FLASH_BYTES, HOUR_S, Survey, mac
from frostline.formats.version import FORMAT, refuse_newer
from frostline.geo.geography import UNKNOWN, Geography, Point
from frostline.geo.places import Places

GOOD_LINK_PERCENT = 50  # both ways, as in promise 7
ARCHIVE = "archive.sqlite"  # in the drone's folder

_APPLICATION_ID = 0x46524F32  # "FRO2". The format is SQLite's `user_version`
_SCHEMA = """
CREATE TABLE survey (name TEXT NOT NULL, fingerprint BLOB NOT NULL);
CREATE TABLE flights (
    flight INTEGER PRIMARY KEY, at_s REAL NOT NULL, since_s REAL NOT NULL, in_round_s INTEGER NOT NULL,
    finished INTEGER NOT NULL DEFAULT 0, given_up_s REAL NOT NULL DEFAULT 0);
CREATE TABLE motes (
    mote INTEGER PRIMARY KEY, x REAL, y REAL, state TEXT NOT NULL DEFAULT 'unvisited',
    heard_s REAL, pending INTEGER, codewords INTEGER, room_bytes INTEGER, neighbours INTEGER,
    clock_error_s REAL, roster_version INTEGER);
CREATE TABLE readings (
    reading TEXT PRIMARY KEY, mote INTEGER NOT NULL, at_s REAL NOT NULL, payload BLOB NOT NULL,
    state TEXT NOT NULL, batch TEXT NOT NULL, flight INTEGER NOT NULL);
CREATE INDEX readings_by_mote ON readings (mote, at_s);
CREATE TABLE missing (
    name BLOB NOT NULL, first_hour INTEGER NOT NULL, last_hour INTEGER NOT NULL, spoils INTEGER NOT NULL,
    rank INTEGER NOT NULL);
CREATE INDEX missing_by_name ON missing (name);
CREATE TABLE batches (name BLOB PRIMARY KEY, sealed INTEGER NOT NULL);
CREATE TABLE awaiting_seal (name BLOB NOT NULL, reading TEXT NOT NULL, PRIMARY KEY (name, reading));
CREATE TABLE codewords (
    name BLOB NOT NULL, mote INTEGER NOT NULL, row BLOB NOT NULL,
    PRIMARY KEY (name, mote, row)) WITHOUT ROWID;
"""
# Archives from before formats were numbered have `user_version` 0, and lack these tables.
# Two programs may find that at once.
_SCHEMA_1 = f"""
CREATE TABLE IF NOT EXISTS start (unix_s REAL NOT NULL);
CREATE TABLE IF NOT EXISTS rosters (record TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS health (
    mote INTEGER NOT NULL, flight INTEGER NOT NULL, heard_s REAL NOT NULL,
    {" INTEGER, ".join(Battery._fields + Vitals._fields)} INTEGER, PRIMARY KEY (mote, flight)) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS links (
    mote INTEGER NOT NULL, neighbour INTEGER NOT NULL, percent_in INTEGER NOT NULL,
    percent_out INTEGER NOT NULL, PRIMARY KEY (mote, neighbour)) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS open_rounds (
    flight INTEGER NOT NULL, start_tick INTEGER NOT NULL, nonce INTEGER NOT NULL);
PRAGMA user_version = {FORMAT};
"""
_READING = ", ".join(Recovered._fields)
# A flight that is not told a mote's place leaves the one that an earlier flight was told.
_PLACE_MOTE = """
INSERT INTO motes (mote, x, y) VALUES (?, ?, ?) ON CONFLICT DO UPDATE
SET x = coalesce(excluded.x, x), y = coalesce(excluded.y, y)
"""
# A reading is kept once: sealed if anyone says so, and with a sealed batch's name if it has one.
_ADD_READING = """
INSERT INTO readings VALUES (?, ?, ?, ?, ?, ?, ?) ON CONFLICT DO UPDATE
SET state = excluded.state, batch = excluded.batch
WHERE state = 'pending' AND (excluded.state = 'sealed' OR batch = '')
"""


class Health(NamedTuple):
    """What a mote told of itself when it was last heard."""

    heard_s: float
    pending: int  # its own readings that await a seal
    codewords: int
    room_bytes: int | None  # of flash. This and the next two are not in a finished run's record
    neighbours: int | None
    clock_error_s: float | None  # its stamps' lead on true time
    roster_version: int


# A silent mote did not answer when it was last called. A retired one is called no more.
MoteState = Literal["current", "behind", "silent", "unvisited", "retired"]


class MoteRow(NamedTuple):
    """A mote as the archive knows it."""

    mote: int
    x: float | None  # metres. The drone need not know where its motes are
    y: float | None
    state: MoteState
    health: Health | None  # None if it was never heard


class HealthRow(NamedTuple):
    """One mote's health report to one flight."""

    mote: int
    flight: int
    heard_s: float
    battery: Battery
    vitals: Vitals

    @property
    def erase_cycles(self) -> float:
        """Of each block of its flash."""
        return round(self.vitals.blocks_written * BLOCK_BYTES / FLASH_BYTES, 2)


class ArchivedFlight(NamedTuple):
    """A flight as the archive knows it. One that was killed is not `finished`."""

    flight: int
    at_s: float
    finished: bool
    new_readings: int


class MissingBatch(NamedTuple):
    """A batch that a flight left short of rank, and the hours that it may have held."""

    name: BatchName
    first_hour: int
    last_hour: int
    spoils: bool  # the flights' cover says that it should have decoded, so that cover is not to be trusted
    rank: int  # that it lacks


class HourVerdict(NamedTuple):
    """All that the archive says of an hour, but for its counts of readings."""

    verdict: Verdict
    complete_until_flight: int | None  # it lacks nothing that sealed before this flight
    missing_rank: int


@contextmanager
def open_archive(path: Path, create: bool = False, scratch: bool = False) -> Iterator["Archive"]:
    """Any failure of the file becomes a `UserError`. A `scratch` one need not outlast a power cut."""
    if not create and not path.is_file():
        raise UserError(f"{path}: there is no such archive; `frostline fly` makes one")
    try:
        connection = sqlite3.connect(path, isolation_level=None)
        try:
            connection.execute(f"PRAGMA synchronous = {'OFF' if scratch else 'FULL'}")
            if create and not connection.execute("SELECT * FROM sqlite_master").fetchone():
                connection.execute("PRAGMA journal_mode = WAL")
                connection.executescript(f"BEGIN; {_SCHEMA} PRAGMA application_id = {_APPLICATION_ID}; END")
            if connection.execute("PRAGMA application_id").fetchone() != (_APPLICATION_ID,):
                raise UserError(f"{path} is not a drone's archive; name another file")
            (found,) = connection.execute("PRAGMA user_version").fetchone()
            refuse_newer(str(path), found)
            if found < FORMAT:
                connection.executescript(f"BEGIN IMMEDIATE; {_SCHEMA_1} END")
            yield Archive(path, connection)
        finally:
            connection.close()
    except sqlite3.Error as error:
        raise UserError(f"{path}: {error}; what earlier flights saved there is untouched") from error


@contextmanager
def open_for_flight(path: Path) -> Iterator["Archive"]:
    """Two flights with one record of rosters could give one version two meanings, so a second is refused."""
    folder = os.open(path.parent, os.O_RDONLY)  # SQLite has locks of its own on the file
    try:
        try:
            fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise UserError(f"another flight is using {path}; wait until it has landed") from error
        with open_archive(path, create=True) as archive:
            yield archive
    finally:
        os.close(folder)


class Archive:
    """The queries and updates of an open archive. `open_archive` makes one."""

    def __init__(self, path: Path, connection: sqlite3.Connection) -> None:
        self.path = path
        self._connection = connection
        self._run = connection.execute
        self._flight = -1

    # Reading

    @contextmanager
    def snapshot(self) -> Iterator[None]:
        """All that is read inside is of one instant, even while a flight is saving."""
        self._run("BEGIN")
        with self._connection:
            yield

    def survey_name(self) -> str:
        return "".join(name for (name,) in self._run("SELECT name FROM survey"))

    def is_of(self, survey: Survey) -> bool:
        """One that has had no flight yet may become any survey's."""
        return all(known == _fingerprint(survey) for (known,) in self._run("SELECT fingerprint FROM survey"))

    def require_of(self, survey: Survey) -> None:
        if not self.is_of(survey):
            name = self.survey_name()
            raise UserError(f"{self.path} belongs to another survey ({name}); name another archive")

    def start(self) -> datetime | None:
        """When hour 0 was. A scenario that names no `start` has no such time."""
        row = self._run("SELECT unix_s FROM start").fetchone()
        return datetime.fromtimestamp(row[0], UTC) if row else None

    def depths_m(self) -> tuple[float, ...]:
        """Of the probe's sensors, if the survey declares them."""
        if not self._has_table("depths"):
            return ()
        return tuple(depth_m for (depth_m,) in self._run("SELECT depth_m FROM depths ORDER BY 1"))

    def geography(self) -> Geography:
        """As the last flight that knew any was told it."""
        if not self._has_table("geography"):
            return UNKNOWN
        (record,) = self._run("SELECT record FROM geography").fetchone()
        try:
            return msgspec.json.decode(record, type=Geography)
        except msgspec.DecodeError as error:
            raise UserError(f"{self.path}: its record of places is damaged ({error})") from error

    def rosters(self) -> Rosters | None:
        """The record as it was last kept, or None before the first flight."""
        row = self._run("SELECT record FROM rosters").fetchone()
        try:
            return msgspec.json.decode(row[0], type=Rosters) if row else None
        except msgspec.DecodeError as error:
            raise UserError(f"{self.path}: its record of rosters is damaged ({error})") from error

    def paused(self) -> bytes | None:
        """What its latest sortie left, if the last flight has yet to end."""
        if not self._has_table("paused"):
            return None
        query = """
            SELECT record FROM paused JOIN flights USING (flight)
            WHERE NOT finished AND flight = (SELECT max(flight) FROM flights)"""
        return next((record for (record,) in self._run(query).fetchall()), None)

    def health(self) -> Iterator[HealthRow]:
        """Every report, by mote and then by flight."""
        return map(_health_row, self._run("SELECT * FROM health ORDER BY mote, flight"))

    def reported_to(self, flight: int) -> list[int]:
        """The motes that gave it their health."""
        return [mote for (mote,) in self._run("SELECT mote FROM health WHERE flight = ?", (flight,))]

    def last_health(self) -> dict[int, HealthRow]:
        """By mote, for those that ever gave a report."""
        query = "SELECT *, max(flight) FROM health GROUP BY mote"  # SQLite takes the rest from that row
        return {row[0]: _health_row(row[:-1]) for row in self._run(query)}

    def links(self) -> Iterator[tuple[int, Link]]:
        """Each mote's, as it last told them."""
        return ((mote, Link(*link)) for mote, *link in self._run("SELECT * FROM links ORDER BY 1, 2"))

    def readings(self) -> Iterator[Recovered]:
        """In order of time."""
        query = f"SELECT {_READING} FROM readings ORDER BY at_s, reading"
        return map(Recovered._make, self._run(query))

    def readings_of(self, mote: int) -> Iterator[Recovered]:
        """In order of time."""
        query = f"SELECT {_READING} FROM readings WHERE mote = ? ORDER BY at_s, reading"
        return map(Recovered._make, self._run(query, (mote,)))

    def reading_counts(self) -> dict[int, int]:
        """By mote, for those that have any."""
        return dict(self._run("SELECT mote, count(*) FROM readings GROUP BY mote"))

    def judged(self) -> list[HourVerdict]:
        """By hour, from hour 0 to that of the last flight."""
        chain = self.chain()
        last = len(self._covers()) - 1
        ranks = Counter[int]()
        spoilt = set[int]()
        for _, first_hour, last_hour, spoils, rank in self._run("SELECT * FROM missing"):
            for hour in range(max(first_hour, 0), min(last_hour + 1, chain.hours.stop)):
                ranks[hour] += rank
                spoilt.update([hour] if spoils else [])
        judged = []
        for hour in chain.hours:
            until = None if hour in spoilt else chain.complete_until(hour)
            if until == last:
                judged.append(HourVerdict("complete", until, 0))
            else:
                judged.append(
                    HourVerdict("undecodable" if ranks[hour] else "unconfirmed", until, ranks[hour])
                )
        return judged

    def hours(self) -> list[HourSummary]:
        """From the survey's start to the last take-off."""
        return self.every_hour()[: len(self.chain().hours)]

    def every_hour(self) -> list[HourSummary]:
        """With the later ones from which a long flight has brought readings. The next flight judges those."""
        query = f"""
            SELECT CAST(at_s / {HOUR_S} AS INTEGER), count(*), sum(state = 'pending')
            FROM readings GROUP BY 1"""
        counts = {hour: counts for hour, *counts in self._run(query)}
        verdicts: list[Verdict] = [one.verdict for one in self.judged()]
        # A clock that runs ahead stamps hours that have yet to begin.
        (heard_s,) = self._run("SELECT coalesce(max(heard_s), 0) FROM motes").fetchone()
        last = max((hour for hour in counts if hour * HOUR_S <= heard_s), default=-1)
        while len(verdicts) <= last:
            verdicts.append("unconfirmed")
        return [HourSummary(hour, one, *counts.get(hour, (0, 0))) for hour, one in enumerate(verdicts)]

    def gaps(self) -> list[tuple[int, int]]:
        """The first and last of each run of hours that are not complete."""
        return spans_of([hour for hour, one in enumerate(self.judged()) if one.verdict != "complete"])

    def chain(self) -> CoverChain:
        return CoverChain(self._covers())

    def given_up_s(self) -> float:
        """A flight that called every mote has failed to close any gap before this."""
        return float(self._run("SELECT coalesce(max(given_up_s), 0) FROM flights").fetchone()[0])

    def needed_s(self) -> float:
        """How far back the next flight must cover to leave no gap, but for those that were given up."""
        return self.chain().covered_until_s(self.given_up_s())

    def motes(self) -> list[MoteRow]:
        """By id, up to the last that has a reading, even if no flight was told of that one."""
        rows = {row.mote: row for row in self._listed_motes()}
        every = range(max([*rows, *self.reading_counts()], default=-1) + 1)
        return [rows.get(mote) or MoteRow(mote, None, None, "unvisited", None) for mote in every]

    def places(self) -> Places:
        positions_m = [None if x is None or y is None else (x, y) for _, x, y, *_ in self.motes()]
        return Places(positions_m, self.geography())

    def _listed_motes(self) -> list[MoteRow]:
        rosters = self.rosters()
        retired = rosters.retired if rosters else set()
        return [
            MoteRow(
                mote,
                x,
                y,
                "retired" if mote in retired else state,
                None if health[0] is None else Health(*health),
            )
            for mote, x, y, state, *health in self._run("SELECT * FROM motes ORDER BY mote")
        ]

    def flights(self) -> list[ArchivedFlight]:
        new = dict(self._run("SELECT flight, count(*) FROM readings GROUP BY flight"))
        return [
            ArchivedFlight(flight, at_s, bool(finished), new.get(flight, 0))
            for flight, at_s, finished in self._run("SELECT flight, at_s, finished FROM flights ORDER BY 1")
        ]

    def batches(self) -> dict[BatchName, bool]:
        """Those that were rebuilt, and whether each is known to have sealed."""
        return {BatchName.unpack(name): bool(sealed) for name, sealed in self._run("SELECT * FROM batches")}

    def codewords(self, name: BatchName) -> list[tuple[int, bytes]]:
        """Each with its mote, of a batch that is not yet rebuilt."""
        return self._run("SELECT mote, row FROM codewords WHERE name = ?", (name.pack(),)).fetchall()

    # Writing

    @contextmanager
    def saving(self) -> Iterator[None]:
        """What is written inside is on disk when it ends, or none of it is."""
        self._run("BEGIN IMMEDIATE")
        with self._connection:
            yield

    def keep_rosters(self, rosters: Rosters) -> None:
        """The record is on disk when this returns. Do not call it inside `saving`."""
        with self.saving():
            self._run("DELETE FROM rosters")
            self._run("INSERT INTO rosters VALUES (?)", (msgspec.json.encode(rosters).decode(),))
        # So that a copy of this one file, without SQLite's log beside it, has the record too.
        self._run("PRAGMA wal_checkpoint(PASSIVE)")

    def begin_flight(
        self, survey: Survey, places_m: Sequence[Point | None], at_s: float, is_provisional: bool = False
    ) -> int:
        """A provisional time stands until `date_flight` or `undate_flight`, so a killed flight keeps it."""
        self.require_of(survey)
        if not self._run("SELECT 1 FROM survey").fetchone():
            self._run("INSERT INTO survey VALUES (?, ?)", (survey.name, _fingerprint(survey)))
            if survey.hour_0_unix_s is not None:
                self._run("INSERT INTO start VALUES (?)", (survey.hour_0_unix_s,))
            if survey.depths_m:  # the table is optional, as that of `keep_geography` is
                self._run("CREATE TABLE depths (depth_m REAL NOT NULL)")
                self._connection.executemany("INSERT INTO depths VALUES (?)", zip(survey.depths_m))
        self._place_motes(places_m or [None] * survey.motes)
        self._flight, last_s = self._run("SELECT count(*), coalesce(max(at_s), 0) FROM flights").fetchone()
        if is_provisional:
            at_s = max(at_s, nextafter(last_s, inf))  # two flights of one instant would share their verdicts
        if at_s < last_s:
            last = Calendar.of(survey).when(last_s / HOUR_S, "g")
            raise UserError(f"{self.path} already has a later flight, at {last}; name another archive")
        self._run("INSERT INTO flights VALUES (?, ?, ?, ?, 0, 0)", (self._flight, *Cover(at_s)))
        return int(self._flight)

    def keep_paused(self, record: bytes) -> None:
        """The table is optional, like that of `keep_geography`. Do not call this inside `saving`."""
        with self.saving():
            self._run("CREATE TABLE IF NOT EXISTS paused (flight INTEGER NOT NULL, record BLOB NOT NULL)")
            self._run("DELETE FROM paused")
            self._run("INSERT INTO paused VALUES (?, ?)", (self._flight, record))

    def resume_flight(self, places_m: Sequence[Point | None]) -> int:
        """In place of `begin_flight`, for one that is `paused`. Motes may have been added meanwhile."""
        self._place_motes(places_m)
        (self._flight,) = self._run("SELECT max(flight) FROM flights").fetchone()
        return int(self._flight)

    def date_flight(self, at_s: float) -> list[int]:
        """Return the earlier flights that are dated after it. They lose their dates, and cover nothing."""
        query = "SELECT flight FROM flights WHERE at_s > ? AND flight < ? ORDER BY 1"
        misdated = [flight for (flight,) in self._run(query, (at_s, self._flight))]
        for flight in misdated:
            self.undate_flight(flight)
        self._run("UPDATE flights SET at_s = ? WHERE flight = ?", (at_s, self._flight))
        return misdated

    def undate_flight(self, flight: int) -> float:
        """File it, and the motes' reports to it, just after the flight before. Return that time."""
        query = "SELECT coalesce(max(at_s), 0) FROM flights WHERE flight < ?"
        at_s: float = nextafter(self._run(query, (flight,)).fetchone()[0], inf)
        query = "UPDATE flights SET at_s = ?, since_s = ?, in_round_s = ?, given_up_s = 0 WHERE flight = ?"
        self._run(query, (*Cover(at_s), flight))
        reports = "SELECT mote, heard_s FROM health WHERE flight = ?"
        self._run(f"UPDATE motes SET heard_s = ? WHERE (mote, heard_s) IN ({reports})", (at_s, flight))
        self._run("UPDATE health SET heard_s = ? WHERE flight = ?", (at_s, flight))
        return at_s

    def keep_geography(self, geography: Geography) -> None:
        """The table is optional, so that an archive with it is of the same format as one without."""
        self._run("CREATE TABLE IF NOT EXISTS geography (record TEXT NOT NULL)")
        self._run("DELETE FROM geography")
        self._run("INSERT INTO geography VALUES (?)", (msgspec.json.encode(geography).decode(),))

    def note_mote(self, mote: int, state: MoteState, health: Health | None) -> None:
        self._run("UPDATE motes SET state = ? WHERE mote = ?", (state, mote))
        if health:
            columns = ", ".join(f"{field} = ?" for field in Health._fields)
            self._run(f"UPDATE motes SET {columns} WHERE mote = ?", (*health, mote))

    def note_health(self, row: HealthRow, links: Iterable[Link]) -> None:
        values = (row.mote, row.flight, row.heard_s, *row.battery, *row.vitals)
        self._run(f"INSERT OR REPLACE INTO health VALUES ({', '.join('?' * len(values))})", values)
        self._run("DELETE FROM links WHERE mote = ?", (row.mote,))
        rows = ((row.mote, *link) for link in links)
        self._connection.executemany("INSERT OR REPLACE INTO links VALUES (?, ?, ?, ?)", rows)

    def add_codeword(self, name: BatchName, mote: int, row: bytes) -> None:
        self._run("INSERT OR IGNORE INTO codewords VALUES (?, ?, ?)", (name.pack(), mote, row))

    def add_readings(self, readings: Iterable[Recovered]) -> None:
        self._connection.executemany(_ADD_READING, ((*reading, self._flight) for reading in readings))

    def add_batch(self, name: BatchName, readings: Sequence[Recovered]) -> None:
        """A rebuilt batch. Its readings stay pending until `seal_batch`, perhaps in a later flight."""
        packed = name.pack()
        self.add_readings(readings)
        self._run("INSERT OR IGNORE INTO batches VALUES (?, 0)", (packed,))
        awaiting = ((packed, found.reading) for found in readings)
        self._connection.executemany("INSERT OR IGNORE INTO awaiting_seal VALUES (?, ?)", awaiting)
        self._run("DELETE FROM codewords WHERE name = ?", (packed,))
        self._run("DELETE FROM missing WHERE name = ?", (packed,))

    def seal_batch(self, name: BatchName) -> None:
        packed = name.pack()
        self._run(
            "UPDATE readings SET state = 'sealed', batch = ?"
            " WHERE (state = 'pending' OR batch = '')"
            " AND reading IN (SELECT reading FROM awaiting_seal WHERE name = ?)",
            (str(name), packed),
        )
        self._run("DELETE FROM awaiting_seal WHERE name = ?", (packed,))
        self._run("UPDATE batches SET sealed = 1 WHERE name = ?", (packed,))

    def end_flight(
        self, cover: Cover, missing: Iterable[MissingBatch], window_start_s: int, tried_all: bool
    ) -> None:
        """After a flight that `tried_all` motes, later ones stop trying to close gaps before its window."""
        query = "UPDATE flights SET since_s = ?, in_round_s = ?, finished = 1 WHERE flight = ?"
        self._run(query, (*cover[1:], self._flight))
        if tried_all and isfinite(cover.since_s):
            self._run("UPDATE flights SET given_up_s = ? WHERE flight = ?", (window_start_s, self._flight))
        self._run("DELETE FROM missing WHERE NOT spoils")
        if cover.since_s <= window_start_s:  # it judges the window afresh, but not what has left it
            self._run("UPDATE missing SET last_hour = min(last_hour, ?)", (window_start_s // HOUR_S - 1,))
        rows = ((one.name.pack(), *one[1:]) for one in missing)
        self._connection.executemany("INSERT INTO missing VALUES (?, ?, ?, ?, ?)", rows)

    def open_rounds(self) -> set[RoundName]:
        """The rounds that were under way at earlier flights, and that no flight has settled since."""
        return set(map(RoundName._make, self._run("SELECT start_tick, nonce FROM open_rounds")))

    def note_rounds(self, left_open: Iterable[RoundName], settled: Iterable[RoundName]) -> None:
        """Once all the rounds that a flight left open are settled, its cover reaches to its take-off."""
        rows = ((self._flight, *name) for name in left_open)
        self._connection.executemany("INSERT INTO open_rounds VALUES (?, ?, ?)", rows)
        query = "SELECT flight FROM open_rounds"
        waiting = set(self._run(query))
        self._connection.executemany("DELETE FROM open_rounds WHERE start_tick = ? AND nonce = ?", settled)
        done = waiting - set(self._run(query))
        self._connection.executemany("UPDATE flights SET in_round_s = 0 WHERE flight = ?", done)

    def _place_motes(self, places_m: Sequence[Point | None]) -> None:
        rows = ((mote, *(place or (None, None))) for mote, place in enumerate(places_m))
        self._connection.executemany(_PLACE_MOTE, rows)

    def _has_table(self, name: str) -> bool:
        return bool(self._run("SELECT 1 FROM sqlite_master WHERE name = ?", (name,)).fetchone())

    def _covers(self) -> list[Cover]:
        query = "SELECT at_s, since_s, in_round_s FROM flights ORDER BY flight"
        return list(map(Cover._make, self._run(query)))


def _fingerprint(survey: Survey) -> bytes:
    return mac(survey.master_key, b"archive", b"", 16)


def _health_row(row: tuple[Any, ...]) -> HealthRow:
    mote, flight, heard_s, battery_mv, battery_percent, *vitals = row
    return HealthRow(mote, flight, heard_s, Battery(battery_mv, battery_percent), Vitals(*vitals))
