"""The drone's archive: one SQLite file with all that its flights have learnt.

It holds what is finished (readings, what each flight covers, each mote's health), what is not (the codewords
of batches still short of rank), and the drone's record of rosters. Writes are made inside `saving()`, which
is all or nothing, so a flight that is killed leaves an archive that the next one simply continues. It holds
no key. Times are survey seconds. `archive_file.py` checks the file before anything here reads it.
"""

import fcntl
import heapq
import os
import sqlite3
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from datetime import UTC, datetime
from functools import lru_cache
from itertools import starmap
from math import inf, isfinite, nextafter
from operator import attrgetter
from pathlib import Path
from statistics import median_low
from typing import Any, Literal, NamedTuple

import msgspec

from frostline.drone.archive_file import begin_session, fingerprint_of, of_another_survey, reading, updating
from frostline.drone.archive_mending import STRUCTURE
from frostline.drone.archive_tables import COLUMNS, LAST_HOUR, into, select
from frostline.drone.corrections import Correction, Doubt, corrected
from frostline.drone.coverage import Cover, CoverChain, date_of, name_spans, spans_of
from frostline.drone.decode import HourSummary, Recovered
from frostline.drone.rosters import Rosters
from frostline.drone.verdicts import Verdict
from frostline.errors import UserError
from frostline.formats.batch import BatchName
from frostline.formats.dates import Calendar
from frostline.formats.frames import RoundName
from frostline.formats.health import Battery, Link, Vitals
from frostline.formats.reading import is_authentic, raw_of
from frostline.formats.survey import BLOCK_BYTES, FLASH_BYTES, HOUR_S, Survey
from frostline.geo.geography import UNKNOWN, Geography, Point
from frostline.geo.places import Places

GOOD_LINK_PERCENT = 50  # both ways, as in promise 7
ARCHIVE = "archive.sqlite"  # in the drone's folder

_STORED = Recovered._fields.index("is_corrected")  # the fields before it are in a reading's row
_READING = ", ".join(Recovered._fields[:_STORED])
_BY_TIME = attrgetter("at_s")
_AS_TAKEN = "at_s, mote, length(reading), reading"  # within a stamp an id counts up, with no leading zeros
# A flight that is not told a mote's place leaves the one that an earlier flight was told.
_PLACE_MOTE = """
INSERT INTO motes (mote, x, y) VALUES (?, ?, ?) ON CONFLICT DO UPDATE
SET x = coalesce(excluded.x, x), y = coalesce(excluded.y, y)
"""
# A reading is kept once: sealed if anyone says so, and with a sealed batch's name if it has one.
_ADD_READING = f"""
INSERT {into("readings")} ON CONFLICT DO UPDATE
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
    is_dated: bool = True  # or else `health` has the time at which it is filed, and the clock's lead on that

    @property
    def heard_s(self) -> float | None:
        return self.health.heard_s if self.health and self.is_dated else None


class HealthRow(NamedTuple):
    """One mote's health report to one flight."""

    mote: int
    flight: int
    heard_s: float
    battery: Battery
    vitals: Vitals
    is_dated: bool = True  # or else it came at some unknown time after `heard_s`

    @property
    def erase_cycles(self) -> float:
        """Of each block of its flash."""
        return round(self.vitals.blocks_written * BLOCK_BYTES / FLASH_BYTES, 2)

    @property
    def booted_s(self) -> float:
        """At the latest, since its uptime leaves out any gap of its clock."""
        return self.heard_s - self.vitals.up_s

    def continues(self, before: "HealthRow") -> bool:
        """Whether both are of one boot of one mote, so that their counts can be compared."""
        has_counted_on = all(now >= then for now, then in zip(self.vitals, before.vitals, strict=True))
        was_up = self.booted_s <= before.heard_s + 1 or not (self.is_dated and before.is_dated)
        may_have_stalled = self.vitals.clock_gaps > before.vitals.clock_gaps
        return self.mote == before.mote and has_counted_on and (was_up or may_have_stalled)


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
    # Of one that is known to have sealed: 0 if it had by this flight's take-off, and else 1, for the next's.
    due_in_flights: int | None = None


class HourVerdict(NamedTuple):
    """All that the archive says of an hour, but for its counts of readings."""

    verdict: Verdict
    complete_until_flight: int | None  # it lacks nothing that sealed before this flight
    missing_rank: int
    complete_as_of_s: float | None = None  # that flight's take-off, if the hour is complete
    is_early: bool = False  # it is unconfirmed, and began before the survey's first flight had landed

    @property
    def is_gap(self) -> bool:
        return self.verdict != "complete" and not self.is_early


@contextmanager
def open_archive(
    path: Path, create: bool = False, scratch: bool = False, survey: Survey | None = None
) -> Iterator["Archive"]:
    """Any failure of the file becomes a `UserError`. Only with `create` can it be written to.

    A `scratch` one need not outlast a power cut. `survey` checks the readings of one from before checksums.
    """
    if not create and not path.is_file():
        raise UserError(f"{path}: there is no such archive; `frostline fly` makes one")
    try:
        file = path.resolve()  # SQLite keeps its log beside the file, and not beside a link to it
        with updating(file, survey, not scratch) if create else reading(file) as connection:
            yield Archive(path, connection)
    except sqlite3.Error as error:
        raise UserError(
            f"{path}: {error}; nothing that was saved is lost, but some may be only in {path.name}-wal,"
            " so keep the two together"
        ) from error


@contextmanager
def open_for_flight(path: Path, survey: Survey | None = None) -> Iterator["Archive"]:
    """Two flights with one record of rosters could give one version two meanings, so a second is refused."""
    folder = os.open(path.parent, os.O_RDONLY)  # SQLite has locks of its own on the file
    try:
        try:
            fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise UserError(f"another flight is using {path}; wait until it has landed") from error
        with open_archive(path, create=True, survey=survey) as archive:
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
        self._has_saved = False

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
        if known := self._run("SELECT fingerprint FROM survey").fetchone():
            return bool(known[0] == fingerprint_of(survey))
        some = self._run("SELECT reading, payload FROM readings LIMIT 1")  # that row was lost to damage
        return all(is_authentic(survey, raw_of(*row)) for row in some)

    def require_of(self, survey: Survey) -> None:
        if not self.is_of(survey):
            raise of_another_survey(self.path, self.survey_name())

    def damage(self) -> list[str]:
        """What it was found to have lost, since before its last flight. Each is a line for the user."""
        query = f"{select('damage')} WHERE flight + 1 >= (SELECT count(*) FROM flights)"
        rows = self._run(query).fetchall()
        if not rows:
            return []
        tables = sorted({what for _, what, *_ in rows} - {"readings", STRUCTURE})
        lost = [f"some of its {', '.join(tables)}"] if tables else []
        if any(last == LAST_HOUR for *_, last in rows):
            lost.append("perhaps readings of any hour")
        elif spans := [span for _, what, *span in rows if what == "readings"]:
            lost.append(f"readings of {name_spans(spans, Calendar(self.start()))}")
        has_flown = self._run(
            "SELECT 1 FROM flights WHERE finished AND flight >= ?", (rows[-1][0],)
        ).fetchone()
        way_on = (
            "a flight has since fetched again what it could, and only a GAP may still lack readings"
            if has_flown
            else "restore a backup, or fly at once: a flight fetches again what the motes still hold"
        )
        told = f"it lost {', and '.join(lost)}; {way_on}" if lost else "all that it held could still be read"
        return [f"DAMAGED: {self.path} was found damaged: {told}"]

    def has_lost_its_rosters(self) -> bool:
        was_damaged = self._run("SELECT 1 FROM damage WHERE what = 'rosters'").fetchone()
        return bool(was_damaged) and self.rosters() is None

    def start(self) -> datetime | None:
        """When hour 0 was. A scenario that names no `start` has no such time."""
        row = self._run("SELECT unix_s FROM start").fetchone()
        return datetime.fromtimestamp(row[0], UTC) if row else None

    def depths_m(self) -> tuple[float, ...]:
        """Of the probe's sensors, if the survey declares them."""
        return tuple(depth_m for (depth_m,) in self._run("SELECT depth_m FROM depths ORDER BY 1"))

    def geography(self) -> Geography:
        """As the last flight that knew any was told it."""
        row = self._run("SELECT record FROM geography").fetchone()
        try:
            return msgspec.json.decode(row[0], type=Geography) if row else UNKNOWN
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
        query = """
            SELECT record FROM paused JOIN flights USING (flight)
            WHERE NOT finished AND flight = (SELECT max(flight) FROM flights)"""
        return next((record for (record,) in self._run(query).fetchall()), None)

    def health(self) -> Iterator[HealthRow]:
        """Every report, by mote and then by flight."""
        undated = self.undated_flights()
        return (_health_row(row, undated) for row in self._run(f"{select('health')} ORDER BY mote, flight"))

    def undated_flights(self) -> dict[int, float]:
        """When each is filed, which is just after the flight before. Damage may have taken the date."""
        ats_s = [0.0, *(cover.at_s for cover in self.chain().covers)]
        return {
            flight: at_s for flight, at_s in enumerate(ats_s[1:]) if at_s == nextafter(ats_s[flight], inf)
        }

    def reported_to(self, flight: int) -> list[int]:
        """The motes that gave it their health."""
        return [mote for (mote,) in self._run("SELECT mote FROM health WHERE flight = ?", (flight,))]

    def last_health(self) -> dict[int, HealthRow]:
        """By mote, for those that ever gave a report."""
        # SQLite takes the other columns from the row that has the maximum.
        query = f"SELECT {', '.join(COLUMNS['health'])}, max(flight) FROM health GROUP BY mote"
        undated = self.undated_flights()
        return {row[0]: _health_row(row[:-1], undated) for row in self._run(query)}

    def links(self) -> Iterator[tuple[int, Link]]:
        """Each mote's, as it last told them."""
        return ((mote, Link(*link)) for mote, *link in self._run(f"{select('links')} ORDER BY 1, 2"))

    def readings(self) -> Iterator[Recovered]:
        """In order of time."""
        query = f"SELECT {_READING} FROM readings ORDER BY {_AS_TAKEN}"
        moved = {one.reading: one for one in self._corrected_readings()}
        others = (Recovered(*row) for row in self._run(query) if row[0] not in moved)
        return heapq.merge(others, sorted(moved.values(), key=_BY_TIME), key=_BY_TIME)

    def readings_of(self, mote: int) -> Iterator[Recovered]:
        """In order of time."""
        query = f"SELECT flight, {_READING} FROM readings WHERE mote = ? ORDER BY {_AS_TAKEN}"
        brought = ((Recovered(*row), flight) for flight, *row in self._run(query, (mote,)))
        if corrections := self._corrections().get(mote):
            return iter(
                sorted((corrected(one, flight, *corrections) for one, flight in brought), key=_BY_TIME)
            )
        return (one for one, _ in brought)

    def _corrections(self) -> dict[int, tuple[list[Correction], list[Doubt]]]:
        """A reading's row keeps the time that was signed."""
        row = self._run("SELECT record FROM rosters").fetchone()
        return _corrections_in(row[0]) if row else {}

    def _corrected_readings(self) -> Iterator[Recovered]:
        readings = (one for mote in self._corrections() for one in self.readings_of(mote))
        return (one for one in readings if one.is_corrected or one.is_doubted)

    def reading_counts(self) -> dict[int, int]:
        """By mote, for those that have any."""
        return dict(self._run("SELECT mote, count(*) FROM readings GROUP BY mote"))

    def first_stamps_s(self) -> dict[int, float]:
        """By mote, for those that have any reading."""
        return dict(self._run("SELECT mote, min(at_s) FROM readings GROUP BY mote"))

    def window_s(self) -> float:
        """An earlier release noted only where a flight's window began, once that was after hour 0."""
        if (rosters := self.rosters()) and rosters.window_s:
            return rosters.window_s
        spans_s = self._run("SELECT at_s - given_up_s FROM flights WHERE given_up_s > 0")
        return min((span_s // HOUR_S * HOUR_S for (span_s,) in spans_s), default=inf)

    def counts_in_doubt(self) -> Counter[int]:
        """By mote: its readings whose times are."""
        return Counter(one.mote for one in self.readings() if one.is_in_doubt)

    def judged(self) -> list[HourVerdict]:
        """By hour, from hour 0 to that of the last flight."""
        chain = self.chain()
        last = len(chain.covers) - 1
        rosters = self.rosters()
        if rosters and rosters.upholders is not None and chain.covers and chain.covers[-1].since_s == inf:
            # The flights since a missed one may have met only motes that it wrote off.
            covers = _doubted(chain.covers, rosters.missed_s, rosters)
            chain = CoverChain(covers, chain.unwatched_s)
        since = self.damaged_hours()
        chains = {first: chain.without_those_before(first) for first in set(since.values())}
        ranks = Counter[int]()
        due: dict[int, int] = {}  # by hour: the first flight that lacked a batch which had sealed before it
        query = """
            SELECT first_hour, last_hour, iif(spoils, 0, due_at_flight), rank, is_in_doubt
            FROM missing LEFT JOIN batches USING (name)"""
        for first_hour, last_hour, flight, rank, was_rebuilt in self._run(query):
            for hour in range(max(first_hour, 0), min(last_hour + 1, chain.hours.stop)):
                if hour in since or not was_rebuilt:  # or else its readings of this hour are still here
                    ranks[hour] += rank
                    if flight is not None:
                        due[hour] = min(flight, due.get(hour, flight))
        judged = []
        for hour in chain.hours:
            until = (chains[since[hour]] if hour in since else chain).complete_until(hour)
            if until is not None and until >= due.get(hour, inf):
                until = None
            # What sealed in mid-flight is the next flight's to fetch, and no loss yet.
            is_lacking = hour in due and until != last
            if until is not None and chain.stands(hour, until) and not is_lacking:
                judged.append(HourVerdict("complete", until, 0, chain.covers[until].at_s))
            elif ranks[hour] or is_lacking:  # a flight that was killed has noted no rank
                judged.append(HourVerdict("undecodable", until, ranks[hour]))
            else:
                is_early = hour * HOUR_S < chain.unwatched_s and until is None
                is_early &= hour not in due and hour not in since
                judged.append(HourVerdict("unconfirmed", until, 0, is_early=is_early))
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
        for one in self._corrected_readings():
            for at_s, change in (one.stamp_s, -1), (one.at_s, 1):
                of_hour = counts.setdefault(int(at_s // HOUR_S), [0, 0])
                of_hour[0] += change
                of_hour[1] += change * (one.state == "pending")
        verdicts: list[Verdict] = [one.verdict for one in self.judged()]
        # A clock that runs ahead stamps hours that have yet to begin.
        heard_s = self._last_heard_s()
        last = max((hour for hour in counts if counts[hour][0] and hour * HOUR_S <= heard_s), default=-1)
        while len(verdicts) <= last:
            verdicts.append("unconfirmed")
        return [HourSummary(hour, one, *counts.get(hour, (0, 0))) for hour, one in enumerate(verdicts)]

    def _last_heard_s(self) -> float:
        """An undated flight has only the motes' clocks to go by."""
        heard = [(row.health, row.is_dated) for row in self._listed_motes() if row.health]
        clocks_s = [one.heard_s + (one.clock_error_s or 0) for one, is_dated in heard if not is_dated]
        return max([median_low(clocks_s or [0]), *(one.heard_s for one, _ in heard)])

    def gaps(self) -> list[tuple[int, int]]:
        """The first and last of each run of hours that are not complete, but for the early ones."""
        return spans_of([hour for hour, one in enumerate(self.judged()) if one.is_gap])

    def early_hours(self) -> list[tuple[int, int]]:
        """Likewise of the hours before a real survey's first flight, for which no mote can vouch."""
        return spans_of([hour for hour, one in enumerate(self.judged()) if one.is_early])

    def early_lines(self) -> list[str]:
        """Those hours in words, if there are any."""
        if not (spans := self.early_hours()):
            return []
        line = (
            f"before the first flight: {name_spans(spans, Calendar(self.start()))} cannot be confirmed,"
            " since no mote vouches for the time before the drone met it"
        )
        if self.was_first_flight_late():
            line += "; what the motes took over a window before it may have been erased"
        return [line]

    def was_first_flight_late(self) -> bool:
        """Whether some of those hours had left the window by then."""
        return any(last * HOUR_S >= self.window_s() for _, last in self.early_hours())

    def unwatched_hours(self) -> int:
        return sum(one.is_early for one in self.judged())

    def chain(self) -> CoverChain:
        rosters = self.rosters() or Rosters.at_deployment(0)
        query = "SELECT at_s, since_s, in_round_s FROM flights ORDER BY flight"
        covers = [
            Cover(at_s, rosters.slow_clocks.latest_s(since_s, date_of(at_s)), in_round_s)
            for at_s, since_s, in_round_s in self._run(query)
        ]
        return CoverChain(covers, rosters.unwatched_s or 0, max(rosters.claimed_s, rosters.emptied_s))

    def given_up_s(self) -> float:
        """A flight that called every mote has failed to close any gap before this."""
        return float(self._run("SELECT coalesce(max(given_up_s), 0) FROM flights").fetchone()[0])

    def needed_s(self) -> float:
        """How far back the next flight must cover to leave no gap, but for those that were given up."""
        chain = self.chain()
        from_s = max(self.given_up_s(), chain.unwatched_s)
        needed_s = [chain.covered_until_s(from_s)]
        for flight, first_hour, last_hour in self._run("SELECT flight, first_hour, last_hour FROM damage"):
            if max(first_hour * HOUR_S, from_s) < (last_hour + 1) * HOUR_S:
                later = chain.without_those_before(flight)
                needed_s.append(later.covered_until_s(max(first_hour * HOUR_S, from_s)))
        return min(needed_s)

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
        filed_s = set(self.undated_flights().values())
        return [
            MoteRow(
                mote,
                x,
                y,
                "retired" if mote in retired else state,
                None if health[0] is None else Health(*health),
                health[0] not in filed_s,
            )
            for mote, x, y, state, *health in self._run(f"{select('motes')} ORDER BY mote")
        ]

    def flights(self) -> list[ArchivedFlight]:
        new = dict(self._run("SELECT flight, count(*) FROM readings GROUP BY flight"))
        return [
            ArchivedFlight(flight, at_s, bool(finished), new.get(flight, 0))
            for flight, at_s, finished in self._run("SELECT flight, at_s, finished FROM flights ORDER BY 1")
        ]

    def times_in_the_air(self) -> list[tuple[float, float]]:
        """By flight that had a health report: its take-off, and the last of them."""
        query = "SELECT at_s, max(heard_s) FROM flights JOIN health USING (flight) GROUP BY flight"
        return self._run(query).fetchall()

    def emptied_s(self) -> dict[int, float]:
        """By mote: when it last gave a flight all that it held. A report comes at the end of a visit."""
        finished = {one.flight for one in self.flights() if one.finished}
        emptied_s = {}
        for before, row in with_the_one_before(self.health()):
            errors = before.vitals.flash_errors if before and row.continues(before) else 0
            if row.is_dated and row.flight in finished and row.vitals.flash_errors == errors:
                emptied_s[row.mote] = row.heard_s
        return emptied_s

    def landings_s(self) -> dict[int, float]:
        """By flight: when all its readings had come. For an undated one only a later flight can tell."""
        undated, last_reports_s = self.undated_flights(), dict(self.times_in_the_air())
        landings_s, by_s = {}, inf
        for flight, at_s in self._run("SELECT flight, at_s FROM flights ORDER BY 1 DESC"):
            by_s = landings_s[flight] = by_s if flight in undated else max(at_s, last_reports_s.get(at_s, 0))
        return landings_s

    def fetching_flights(self, mote: int) -> dict[str, int]:
        """By reading of this mote: the flight that first brought it."""
        return dict(self._run("SELECT reading, flight FROM readings WHERE mote = ?", (mote,)))

    def batches(self) -> dict[BatchName, bool]:
        """Those that were rebuilt, and whether each is known to have sealed."""
        rows = self._run("SELECT name, sealed FROM batches WHERE NOT is_in_doubt")
        return {BatchName.unpack(name): bool(sealed) for name, sealed in rows}

    def names_of_codewords(self) -> set[BatchName]:
        return {BatchName.unpack(name) for (name,) in self._run("SELECT DISTINCT name FROM codewords")}

    def codewords(self, name: BatchName) -> list[tuple[int, bytes]]:
        """Each with its mote, of a batch that is not yet rebuilt."""
        return self._run("SELECT mote, row FROM codewords WHERE name = ?", (name.pack(),)).fetchall()

    # Writing

    @contextmanager
    def saving(self) -> Iterator[None]:
        """What is written inside is on disk when it ends, or none of it is."""
        self._run("BEGIN IMMEDIATE")
        with self._connection:
            if not self._has_saved:
                begin_session(self._connection)
            yield
        self._has_saved = True

    def keep_rosters(self, rosters: Rosters) -> None:
        """The record is on disk when this returns. Do not call it inside `saving`."""
        with self.saving():
            for table in "rosters", "rosters_copy":
                self._replace(table, [(msgspec.json.encode(rosters).decode(),)])
        # So that a copy of this one file, without SQLite's log beside it, has the record too.
        self._run("PRAGMA wal_checkpoint(PASSIVE)")

    def begin_flight(
        self, survey: Survey, places_m: Sequence[Point | None], at_s: float, is_provisional: bool = False
    ) -> int:
        """A provisional time stands until `date_flight` or `undate_flight`, so a killed flight keeps it."""
        self.require_of(survey)
        self._declare("survey", [(survey.name, fingerprint_of(survey))])
        self._declare("start", [] if survey.hour_0_unix_s is None else [(survey.hour_0_unix_s,)])
        self._declare("depths", zip(survey.depths_m))
        self.place_motes(places_m or [None] * survey.motes)
        self._flight, last_s = self._run("SELECT count(*), coalesce(max(at_s), 0) FROM flights").fetchone()
        if is_provisional:
            at_s = max(at_s, nextafter(last_s, inf))  # two flights of one instant would share their verdicts
        if at_s < last_s:
            last = Calendar.of(survey).when(last_s / HOUR_S, "g")
            raise UserError(f"{self.path} already has a later flight, at {last}; name another archive")
        self._run(f"INSERT {into('flights')}", (self._flight, *Cover(at_s), 0, 0))
        return int(self._flight)

    def keep_paused(self, record: bytes) -> None:
        """Do not call this inside `saving`."""
        with self.saving():
            self._replace("paused", [(self._flight, record)])

    def resume_flight(self, places_m: Sequence[Point | None]) -> int:
        """In place of `begin_flight`, for one that is `paused`. Motes may have been added meanwhile."""
        self.place_motes(places_m)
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
        # A visit that was begun again is later than its health report.
        query = """
            UPDATE motes SET heard_s = :at_s, clock_error_s = clock_error_s + heard_s - :at_s
            WHERE (mote, heard_s) IN (SELECT mote, heard_s FROM health WHERE flight = :flight)
            OR mote IN (SELECT mote FROM health GROUP BY mote HAVING max(flight) = :flight)
            AND heard_s >= (SELECT min(heard_s) FROM health WHERE flight = :flight)"""
        self._run(query, {"at_s": at_s, "flight": flight})
        self._run("UPDATE health SET heard_s = ? WHERE flight = ?", (at_s, flight))
        return at_s

    def void_covers(self, from_s: float, rosters: Rosters) -> None:
        """The flights since then may have counted motes that a roster which could still seal had left out."""
        covers = list(
            starmap(Cover, self._run("SELECT at_s, since_s, in_round_s FROM flights ORDER BY flight"))
        )
        query = "UPDATE flights SET since_s = ?, in_round_s = ?, given_up_s = 0 WHERE flight = ?"
        for flight, left in enumerate(_doubted(covers, from_s, rosters)):
            if left != covers[flight]:
                self._run(query, (*left[1:], flight))

    def keep_geography(self, geography: Geography) -> None:
        self._replace("geography", [(msgspec.json.encode(geography).decode(),)])

    def note_mote(self, mote: int, state: MoteState, health: Health | None) -> None:
        self._run("UPDATE motes SET state = ? WHERE mote = ?", (state, mote))
        if health:
            columns = ", ".join(f"{field} = ?" for field in Health._fields)
            self._run(f"UPDATE motes SET {columns} WHERE mote = ?", (*health, mote))

    def note_health(self, row: HealthRow, links: Iterable[Link]) -> None:
        values = (row.mote, row.flight, row.heard_s, *row.battery, *row.vitals)
        self._run(f"INSERT OR REPLACE {into('health')}", values)
        self._run("DELETE FROM links WHERE mote = ?", (row.mote,))
        rows = ((row.mote, *link) for link in links)
        self._connection.executemany(f"INSERT OR REPLACE {into('links')}", rows)

    def add_codeword(self, name: BatchName, mote: int, row: bytes) -> None:
        self._run(f"INSERT OR IGNORE {into('codewords')}", (name.pack(), mote, row))

    def add_readings(self, readings: Iterable[Recovered]) -> None:
        self._connection.executemany(_ADD_READING, ((*one[:_STORED], self._flight) for one in readings))

    def add_batch(self, name: BatchName, readings: Sequence[Recovered]) -> None:
        """A rebuilt batch. Its readings stay pending until `seal_batch`, perhaps in a later flight."""
        packed = name.pack()
        self.add_readings(readings)
        self._run(
            f"INSERT {into('batches')} ON CONFLICT DO UPDATE SET sealed = 0, is_in_doubt = 0", (packed, 0, 0)
        )
        awaiting = ((packed, found.reading) for found in readings)
        self._connection.executemany(f"INSERT OR IGNORE {into('awaiting_seal')}", awaiting)
        self.drop_codewords(name)
        self.note_found(name)

    def drop_codewords(self, name: BatchName) -> None:
        self._run("DELETE FROM codewords WHERE name = ?", (name.pack(),))

    def note_lacking(self, name: BatchName) -> None:
        """It has sealed, so no later flight is complete without it. `end_flight` may say more."""
        packed, hours = name.pack(), name.hours()
        self._run("DELETE FROM missing WHERE name = ? AND NOT spoils AND due_at_flight IS NULL", (packed,))
        if not self._run("SELECT 1 FROM missing WHERE name = ?", (packed,)).fetchone():
            row = packed, hours.start, hours.stop - 1, False, 0, self._flight + 1
            self._run(f"INSERT {into('missing')}", row)

    def note_found(self, name: BatchName) -> None:
        """All the readings of this batch are here."""
        self._run("DELETE FROM missing WHERE name = ?", (name.pack(),))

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

    def open_rounds(self) -> set[RoundName]:
        """The rounds that were under way at earlier flights, and that no flight has settled since."""
        return set(map(RoundName._make, self._run("SELECT start_tick, nonce FROM open_rounds")))

    def frontiers(self) -> list[tuple[int, RoundName]]:
        """With thin shares the rounds that a flight leaves to the next are its frontier (page_cover.py)."""
        return [(flight, RoundName(*name)) for flight, *name in self._run(select("open_rounds"))]

    def maybe_sealed(self) -> list[MissingBatch]:
        """The batches that the last flight failed to decode, and that nobody knew to have sealed."""
        rows = self._run(f"{select('missing')} WHERE NOT spoils AND due_at_flight IS NULL")
        return [MissingBatch(BatchName.unpack(name), *others) for name, *others in rows]

    def first_sound_flight(self) -> int:
        """Damage may have taken some of what the flights before it fetched."""
        query = "SELECT coalesce(max(flight), 0) FROM damage WHERE what != ?"
        return int(self._run(query, (STRUCTURE,)).fetchone()[0])

    def note_rounds(self, left_open: Iterable[RoundName], settled: Iterable[RoundName]) -> None:
        """Once all the rounds that a flight left open are settled, its cover reaches to its take-off."""
        rows = ((self._flight, *name) for name in left_open)
        self._connection.executemany(f"INSERT {into('open_rounds')}", rows)
        query = "SELECT flight FROM open_rounds"
        waiting = set(self._run(query))
        self._connection.executemany("DELETE FROM open_rounds WHERE start_tick = ? AND nonce = ?", settled)
        done = waiting - set(self._run(query))
        self._connection.executemany("UPDATE flights SET in_round_s = 0 WHERE flight = ?", done)

    def place_motes(self, places_m: Sequence[Point | None]) -> None:
        rows = ((mote, *(place or (None, None))) for mote, place in enumerate(places_m))
        self._connection.executemany(_PLACE_MOTE, rows)

    def _replace(self, table: str, rows: Iterable[Sequence[Any]]) -> None:
        self._run(f"DELETE FROM {table}")
        self._connection.executemany(f"INSERT {into(table)}", rows)

    def _declare(self, table: str, rows: Iterable[Sequence[Any]]) -> None:
        """What the survey says of itself is kept as it was first told, or told again after damage."""
        if not self._run(select(table)).fetchone():
            self._replace(table, rows)

    def damaged_hours(self) -> dict[int, int]:
        """By hour that may have lost readings to damage: the first flight after that."""
        hours = self.chain().hours
        rows = self._run("SELECT flight, first_hour, last_hour FROM damage ORDER BY flight")
        return {hour: flight for flight, first, last in rows for hour in hours[max(first, 0) : last + 1]}


def _doubted(covers: Sequence[Cover], from_s: float, rosters: Rosters) -> list[Cover]:
    certain_s = rosters.certain_since_s
    return [one.doubted_from(from_s, certain_s.get(flight, inf)) for flight, one in enumerate(covers)]


def with_the_one_before(rows: Iterable[HealthRow]) -> Iterator[tuple[HealthRow | None, HealthRow]]:
    before = None
    for row in rows:
        yield before, row
        before = row


@lru_cache(1)
def _corrections_in(rosters: str) -> dict[int, tuple[list[Correction], list[Doubt]]]:
    record = msgspec.json.decode(rosters, type=Rosters)
    motes = sorted({*record.corrections, *record.doubts, *record.set_in_ram_s})
    return {mote: (record.sound_corrections(mote), record.all_doubts(mote)) for mote in motes}


def _health_row(row: tuple[Any, ...], undated: dict[int, float]) -> HealthRow:
    mote, flight, heard_s, battery_mv, battery_percent, *vitals = row
    battery = Battery(battery_mv, battery_percent)
    return HealthRow(mote, flight, heard_s, battery, Vitals(*vitals), heard_s != undated.get(flight))
