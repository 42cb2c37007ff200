"""What an archive says of its survey, its flights and their verdicts. Opening it has checked these tables.

A flight's *cover* is the span of time for which it fetched all that sealed, and the *chain* is all flights'
covers together (drone/coverage.py). The *survey state* is what the drone remembers of rosters, keys, clocks
and devices.

A *batch* is a group of a page's readings that are coded together.
"""

from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from datetime import UTC, datetime
from functools import cache, wraps
from math import inf
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from frostline.drone.archive.dates import Dates, StoredFlight
from frostline.drone.archive.rows import ArchivedFlight, Health, HourVerdict, MissingBatch, MoteRow
from frostline.drone.archive.saves import record_in
from frostline.drone.archive.series import period_of
from frostline.drone.archive.tables import CONFINED, LAST_HOUR, STRUCTURE, Row, Tables, checksum, select
from frostline.drone.coverage import (
    SETTLES_WITHIN_S,
    SURELY_LATER_S,
    Cover,
    CoverChain,
    date_of,
    name_spans,
    spans_of,
)
from frostline.drone.rival_boards import Moment
from frostline.drone.state import SurveyState
from frostline.drone.state.stored import unflattened
from frostline.errors import UserError
from frostline.formats.batch import BatchName
from frostline.formats.dates import Calendar
from frostline.formats.frames import RoundName
from frostline.formats.health import Link
from frostline.formats.page_log import PAGE_NAME_BYTES
from frostline.formats.reading import TICK_S
from frostline.formats.survey import FLASH_BYTES, HOUR_S, Survey, mac
from frostline.formats.windows import Windows
from frostline.geo.geography import UNKNOWN, Geography

_Self = TypeVar("_Self", bound="Record")
_Answer = TypeVar("_Answer")


def fingerprint_of(survey: Survey) -> bytes:
    return mac(survey.master_key, b"archive", b"", 16)


def of_another_survey(path: Path, name: str) -> UserError:
    return UserError(f"{path} belongs to another survey ({name}); name another archive")


def remembered(*tables: str) -> Callable[[Callable[[_Self], _Answer]], Callable[[_Self], _Answer]]:
    """A decorator that caches a query's answer until one of `tables` changes, or any table if none is named.

    Callers must not change the answer.
    """
    parts = f"SELECT total FROM totals WHERE name IN ({', '.join(map(repr, tables))})"
    state_query = parts if tables else "SELECT total FROM head"

    def remembering(query: Callable[[_Self], _Answer]) -> Callable[[_Self], _Answer]:
        @wraps(query)
        def ask(record: _Self) -> _Answer:
            # It is asked again if it came upon damage.
            while (state := record.tables.run(state_query).fetchall()) != record.answers.get(query, [0])[0]:
                record.answers[query] = state, query(record)
            answer: _Answer = record.answers[query][1]
            return answer

        return ask

    return remembering


class Record:
    """The part of `Archive` that reads no reading and no health report."""

    def __init__(self, path: Path, tables: Tables) -> None:
        self.path = path
        self.tables = tables
        self.answers: dict[object, Sequence[Any]] = {}
        self._run = tables.run

    @contextmanager
    def snapshot(self) -> Iterator[None]:
        """A context in which all reads see the archive at one instant, even while a flight saves. That is
        checked on exit.
        """
        yield
        self.tables.require_unchanged()

    def survey_name(self) -> str:
        return "".join(name for (name,) in self._run("SELECT name FROM survey"))

    def damage(self) -> list[str]:
        """Warnings for the user that say what damage to the archive has lost.

        Damage is no longer mentioned once two flights have followed it.
        """
        query = """
            SELECT flight, what, first_hour, last_hour FROM damage
            WHERE flight > (
                SELECT coalesce(max(flight), -1) FROM flights
                WHERE finished AND flight < (SELECT max(flight) FROM flights)
            ) ORDER BY 1, 3"""
        rows = self._run(query).fetchall()
        if not rows:
            return []
        tables = sorted({what for _, what, *_ in rows} - {"readings", STRUCTURE})
        lost = [f"some of its {', '.join(tables)}"] if tables else []
        if any(last == LAST_HOUR for *_, last in rows):
            lost.append("perhaps readings of any hour")
        elif any(what == "readings" for _, what, *_ in rows):
            lately = (
                range(first, last + 1)
                for flight, first, last in self._damaged_spans()
                if flight >= rows[0][0]
            )
            spans = spans_of(sorted(set[int]().union(*lately)))
            lost.append(f"readings of {name_spans(spans, Calendar(self.start()))}")
        has_flown = self._run(
            "SELECT 1 FROM flights WHERE finished AND flight >= ?", (rows[-1][0],)
        ).fetchone()
        way_on = (
            "a flight has since fetched again what it could, and only a GAP, or a time that is named MISSING"
            " or SILENT, may still lack readings"
            if has_flown
            else "restore a backup with `frostline archive merge`, or fly at once: a flight fetches again"
            " what the motes still hold"
        )
        told = f"it lost {', and '.join(lost)}; {way_on}" if lost else "all that it held could still be read"
        if self.tables.is_a_copy and not lost:
            told += "; `frostline archive check --mend` repairs the file"
        return [f"DAMAGED: {self.path} was found damaged: {told}"]

    def has_lost_its_rosters(self) -> bool:
        was_damaged = self._run("SELECT 1 FROM damage WHERE what = 'rosters'").fetchone()
        return bool(was_damaged) and self.rosters() is None

    def rosters_lost_s(self) -> float:
        """The time before which damage to the archive has erased the survey state, or 0 if it never has."""
        (flight,) = self._run("SELECT max(flight) FROM damage WHERE what = 'rosters'").fetchone()
        return 0 if flight is None else self.landings_s().get(flight, inf)

    def start(self) -> datetime | None:
        """When hour 0 was. A scenario that names no `start` has no such time."""
        row = self._run("SELECT unix_s FROM start").fetchone()
        return datetime.fromtimestamp(row[0], UTC) if row else None

    def depths_m(self) -> tuple[float, ...]:
        """The depths of the probe's sensors, if the survey declares them."""
        return tuple(depth_m for (depth_m,) in self._run("SELECT depth_m FROM depths ORDER BY 1"))

    def geography(self) -> Geography:
        """The site's geography, as the last flight that knew any was told it."""
        row = self._run("SELECT record FROM geography").fetchone()
        try:
            return msgspec.json.decode(row[0], type=Geography) if row else UNKNOWN
        except msgspec.DecodeError as error:
            raise UserError(f"{self.path}: its record of places is damaged ({error})") from error

    def rosters(self) -> SurveyState | None:
        """The survey state as it was last saved, or None before the first flight."""
        try:
            state = unflattened(SurveyState, fields) if (fields := record_in(self.tables)) else None
        except msgspec.DecodeError as error:
            raise UserError(f"{self.path}: its record of rosters is damaged ({error})") from error
        if state and state.clocks.set_s and not state.clocks.in_the_air_s:  # so it is of the first releases
            query = "SELECT mote, heard_s, clock_error_s FROM motes WHERE heard_s NOTNULL AND clock_error_s"
            state.clocks.note_last_errors(self._run(query))
        return state

    def paused(self) -> bytes | None:
        """What the last flight's latest sortie saved for the next, or None if that flight has ended."""
        query = """
            SELECT record FROM paused JOIN flights USING (flight)
            WHERE NOT finished AND flight = (SELECT max(flight) FROM flights)"""
        self.tables.require("paused")
        return next((record for (record,) in self._run(query).fetchall()), None)

    @remembered("flights", "rosters")
    def dates(self) -> Dates:
        rows = self._run(f"SELECT {', '.join(StoredFlight._fields)} FROM flights ORDER BY flight")
        return Dates(list(map(StoredFlight._make, rows)), self._rosters())

    def undated_flights(self) -> dict[int, float]:
        """The flights whose clocks cannot be trusted, each with the time that it gets instead, just after the
        flight before.

        A flight's date may also have been lost to damage.
        """
        return self.dates().undated

    @remembered("flights", "landings", "rosters")
    def numbered_s(self) -> int | None:
        """The time since which the motes have given their readings serial numbers, or None if they do not
        yet.

        If the flight that noted this has no date, a time just after the earlier flights is used.
        """
        since_s = self._rosters().facts.numbered_s
        if not since_s or (first := self.dates().undated_at(since_s)) is None:
            return since_s
        earlier = range(first) - self.undated_flights().keys()
        return date_of(max((self.landings_s()[flight] for flight in earlier), default=0)) + SURELY_LATER_S

    def links(self) -> Iterator[tuple[int, Link]]:
        """Yield each mote with each of its links, as it last reported them."""
        return ((mote, Link(*link)) for mote, *link, _ in self._ask("links", "*", "ORDER BY 1, 2"))

    def flash_bytes(self) -> int:
        """The size of a mote's flash.

        An earlier release did not note it, so until a flight does it is the default.
        """
        return self._rosters().facts.flash_bytes or FLASH_BYTES

    @remembered()
    def windows(self) -> Windows:
        """The windows that the motes have been promised to keep."""
        return self._rosters().windows(self._first_window_s())

    def _first_window_s(self) -> float:
        """The survey's first window in seconds, or inf if it is unknown.

        An earlier release did not record the window, so it is then worked out from where a flight's window
        began.
        """
        if window_s := self._rosters().facts.window_s:
            return window_s
        spans_s = self._run("SELECT at_s - given_up_s FROM flights WHERE given_up_s > 0")
        return min((span_s // HOUR_S * HOUR_S for (span_s,) in spans_s), default=inf)

    @remembered()
    def judged(self) -> list[HourVerdict]:
        """The verdict on each hour, from hour 0 to the hour of the last flight."""
        chain = self.chain()
        last = len(chain.covers) - 1
        since = self.damaged_hours()
        chains = {first: chain.without_those_before(first) for first in set(since.values())}
        ranks = Counter[int]()
        due: dict[int, int] = {}  # by hour: the first flight that lacked a batch which had sealed before it
        sealed_by, sealed_late = cache(self._last_hour_before), self._rosters().deadline.sealed_late
        query = "SELECT name, first_hour, last_hour, iif(spoils, 0, due_at_flight), rank FROM missing"
        for name, first_hour, last_hour, flight, rank in self._run(query).fetchall():
            if flight and last_hour > (by_hour := sealed_by(flight)) + 1:  # so its owner's clock was fast
                first_hour, last_hour = first_hour - (last_hour - by_hour), by_hour
            was_rebuilt = self._is_batch_in_doubt(name)
            may_be_slow = flight and not was_rebuilt and name[:PAGE_NAME_BYTES] not in sealed_late
            if may_be_slow and since.keys().isdisjoint(range(first_hour, last_hour + 1)):
                # An earlier flight fetched all that had sealed until three hours after the time in its name.
                # So its leader's clock was slow, and it sealed after that flight.
                earlier = chain.confirmed_before(last_hour, flight)
                if earlier is not None and chain.lasts(last_hour, earlier):
                    first_hour = int((chain.covers[earlier].at_s - SETTLES_WITHIN_S) // HOUR_S)
                    last_hour = max(sealed_by(flight), first_hour)
            for hour in range(max(first_hour, 0), min(last_hour + 1, chain.hours.stop)):
                if hour in since or not was_rebuilt:  # or else its readings of this hour are still here
                    ranks[hour] += rank
                    if flight is not None:
                        due[hour] = min(flight, due.get(hour, flight))
        judged = []
        complete = cache(lambda until: HourVerdict("complete", until, 0, chain.covers[until].at_s))
        for hour in chain.hours:
            its_chain = chains[since[hour]] if hour in since else chain
            until = its_chain.complete_until(hour)
            if until is not None and until >= due.get(hour, inf):
                until = its_chain.confirmed_before(hour, due[hour])
            # What sealed in mid-flight is the next flight's to fetch, and no loss yet.
            is_lacking = hour in due and until != last
            stands = chain.stands(hour, until)
            if stands and not (is_lacking and hour in self.hours_with_holes()):
                judged.append(complete(until))
            elif ranks[hour] or is_lacking:  # a flight that was killed has noted no rank
                judged.append(HourVerdict("undecodable", until, ranks[hour]))
            else:
                is_early = hour * HOUR_S < chain.unwatched_s and until is None
                is_early &= hour not in due and hour not in since
                judged.append(HourVerdict("unconfirmed", until, 0, is_early=is_early))
        return judged

    def _is_just_merged(self, flights: int) -> bool:
        """Whether the archive was merged with another team's since its last flight.

        That flight may then have known nothing of the other team's doubts.
        """
        query = "SELECT 1 FROM damage WHERE what = 'branches' AND flight = ?"
        return bool(self._ask("branches", "1") or self._run(query, (flights,)).fetchone())

    def _last_hour_before(self, flight: int) -> int:
        """The last hour in which anything that this flight could fetch may have sealed."""
        landings_s = self.landings_s()
        at_s = max(landings_s.get(one, inf) for one in range(flight + 1))
        return int(at_s // HOUR_S) if at_s < inf else LAST_HOUR

    def hours_with_holes(self) -> set[int]:
        """The hours that surely lack a reading, as gaps in the sources' serial numbers show.

        A batch of readings that fails to decode shows only the span of hours that it may hold. Of that span,
        only these hours lose their verdicts.
        """
        raise NotImplementedError

    def gaps(self) -> list[tuple[int, int]]:
        """The first and last hour of each run of hours that are not `complete`.

        The hours before a real survey's first flight are left out (`early_hours`).
        """
        return spans_of([hour for hour, one in enumerate(self.judged()) if one.is_gap])

    def early_hours(self) -> list[tuple[int, int]]:
        """The first and last hour of each run of hours before a real survey's first flight.

        Those hours can never be confirmed.
        """
        return spans_of([hour for hour, one in enumerate(self.judged()) if one.is_early])

    def early_lines(self) -> list[str]:
        """A line for the user about the `early_hours`, if there are any."""
        if not (spans := self.early_hours()):
            return []
        line = (
            f"before the first flight: {name_spans(spans, Calendar(self.start()))} cannot be confirmed,"
            " since no mote can show that it lost nothing before the drone met it"
        )
        if self.was_first_flight_late():
            line += "; what the motes took over a window before it may have been erased"
        return [line]

    def was_first_flight_late(self) -> bool:
        """Whether some of the `early_hours` had left the window by the time of the first flight."""
        return any(last * HOUR_S >= self.windows().first_s for _, last in self.early_hours())

    def unwatched_hours(self) -> int:
        return sum(one.is_early for one in self.judged())

    @remembered()
    def chain(self) -> CoverChain:
        """The times for which the flights have fetched all that sealed.

        Verdicts and the deadline rest on this.
        """
        chain, rosters = self.chain_if_upheld(), self._rosters()
        # Release 0.4.0 could be killed between a flight's cover and the rest of its landing.
        is_upheld = (
            bool(chain.covers) and chain.covers[-1].since_s < inf and not rosters.members.newly_retired
        )
        is_upheld &= bool(rosters.staleness.upholders)  # of whom a merge of two records leaves none
        if rosters.staleness.upholders is None or (is_upheld and not self._is_just_merged(len(chain.covers))):
            return chain
        emptied = (rosters.deadline.holders or set()) | rosters.members.retired
        has_emptied_all = all(mote in emptied for (mote,) in self._run("SELECT mote FROM motes").fetchall())
        fetched_s = self.dates().fetched_s(rosters.in_doubt_from_s, has_emptied_all)
        covers = doubted(chain.covers, rosters.in_doubt_from_s, rosters)
        return CoverChain(
            covers, chain.unwatched_s, fetched_s, chain.undated, chain.joins_from_s, chain.held_since_s
        )

    @remembered("flights", "rosters")
    def chain_if_upheld(self) -> CoverChain:
        """The `chain` of covers, as it would be if no flight that this archive lacks has changed the roster.

        A flight may plan by this, since it gets a cover of its own only after it has ruled such a change out.
        """
        rosters, covers = self._rosters(), self.dates().covers
        if rosters.deadline.reopened_s is not None:  # as a merge leaves it, for the next flight to write
            covers = doubted(covers, rosters.deadline.reopened_s, rosters)
        held_s = rosters.deadline.held_since_s
        unwatched_s, dates = rosters.deadline.unwatched_s or 0, self.dates()
        return CoverChain(covers, unwatched_s, dates.fetched_s(), dates.undated, dates.joins_from_s, held_s)

    def given_up_s(self) -> float:
        """The time before which flights no longer try to fill gaps, because a flight over every mote has
        failed to.
        """
        return self.dates().given_up_s

    def needed_s(self) -> float:
        """How far back in time the next flight must fetch, to leave no gap that can still be filled."""
        chain = self.chain_if_upheld()
        from_s = max(self.given_up_s(), chain.unwatched_s)
        needed_s = [chain.covered_until_s(from_s)]
        for flight, first_hour, last_hour in self._damaged_spans():
            if max(first_hour * HOUR_S, from_s) < (last_hour + 1) * HOUR_S:
                later = chain.without_those_before(flight)
                needed_s.append(later.covered_until_s(max(first_hour * HOUR_S, from_s)))
        return min(needed_s)

    @remembered()
    def _listed_motes(self) -> list[MoteRow]:
        retired, dates = self._rosters().members.retired, self.dates()
        return [
            MoteRow(
                mote,
                x,
                y,
                "retired" if mote in retired else state,
                None if health[0] is None else Health(*health),
                health[0] is None or dates.is_visit_dated(health[0]),
            )
            for mote, x, y, state, *health in self._run(f"{select('motes')} ORDER BY mote")
        ]

    @remembered("flights", "landings", "rosters")
    def flights(self) -> list[ArchivedFlight]:
        new = dict(self._run("SELECT flight, readings FROM landings"))
        covers = self.dates().covers
        return [
            ArchivedFlight(flight, covers[flight].at_s, bool(finished), new.get(flight, 0))
            for flight, finished in self._run("SELECT flight, finished FROM flights ORDER BY 1")
        ]

    def lineage(self, flights: int) -> int:
        """A checksum of the archive's first `flights` flights and its damage, which shows if a merge has
        altered them.
        """
        query = "SELECT began_s, landings.* FROM landings LEFT JOIN flights USING (flight) WHERE flight < ?"
        others = (self._run(select(table)).fetchall() for table in ("survey", "damage"))
        return checksum("flights", [self._run(query, (flights,)).fetchall(), *others])

    def times_in_the_air(self) -> list[tuple[float, float]]:
        """For each flight that had a dated health report: its take-off, and the time of its last report."""
        query = "SELECT flight, at_s, heard_s FROM flights JOIN landings USING (flight) WHERE heard_s NOTNULL"
        timeless = self.dates().without_times
        return [(at_s, heard_s) for flight, at_s, heard_s in self._run(query) if flight not in timeless]

    @remembered()
    def landings_s(self) -> dict[int, float]:
        """For each flight, a time by which all its readings had arrived.

        For a flight whose clock cannot be trusted, that of a trusted flight which surely came later is used.
        """
        undated, last_reports_s = self.undated_flights(), dict(self.times_in_the_air())
        landings_s: dict[int, float] = {}
        for flight, at_s in self._run("SELECT flight, at_s FROM flights ORDER BY 1 DESC").fetchall():
            if flight in undated:
                landings_s[flight] = landings_s.get(self.surely_after(flight), inf)
            else:
                landings_s[flight] = max(at_s, last_reports_s.get(at_s, 0))
        return landings_s

    def surely_after(self, flight: int) -> int:
        """The first flight that is known to have come after this one, whatever their clocks showed.

        Only their dates put two teams' flights in order, so among those it is the first after their merge.
        """
        return max([flight + 1, *(stop for first, stop in self._merges() if first <= flight)])

    @remembered("merges", "damage")
    def _merges(self) -> list[Row]:
        return [*self._ask("merges", "first_flight, flights"), (0, self.lost_before("merges"))]

    def lost_before(self, table: str) -> int:
        """The first flight after the last damage to this table, or 0 if it has had none."""
        query = "SELECT coalesce(max(flight), 0) FROM damage WHERE what = ?"
        return int(self._run(query, (table,)).fetchone()[0])

    def is_dated(self, visit: Moment) -> bool:
        return self.dates().is_report_dated(*visit)

    def earliest_s(self, visit: Moment) -> float:
        """The true time of a visit, or a lower bound if it has no date."""
        filed = self.dates().covers[visit.flight : visit.flight + 1]  # unless damage has taken its row
        return (
            visit.clock_s
            if self.is_dated(visit)
            else min(sum(one.at_s for one in filed), max(visit.clock_s, 0))
        )

    def latest_s(self, visit: Moment, its_clock_s: float) -> float:
        """The latest true time that a visit may have had. `its_clock_s` is what the visited board's clock
        showed.

        A flight with an untrusted clock may be placed too early in a merge. So the bound must be allowed by
        the drone's clock or by the board's.
        """
        later_s = (at_s for flight, at_s in self.landings_s().items() if flight > visit.flight)
        by_s = min((at_s for at_s in later_s if at_s >= min(visit.clock_s, its_clock_s)), default=inf)
        at_s = visit.clock_s if self.is_dated(visit) else by_s
        return max(at_s, self._rosters().clocks.slow_clocks.latest_s(date_of(at_s))) if at_s < inf else inf

    def earliest_setting_s(self, clock_s: float) -> float:
        """The earliest true time of a visit that is known only by the time that it told the mote."""
        return min([clock_s, *self.dates().filed_if_wrong_s(clock_s)])

    def last_visit_to(self, mote: int) -> Health | None:
        query = f"SELECT {', '.join(Health._fields)} FROM motes WHERE mote = ? AND heard_s NOTNULL"
        return next(map(Health._make, self._run(query, (mote,)).fetchall()), None)

    def batches(self, period: int | None = None) -> dict[BatchName, bool]:
        """The decoded batches of one 15-day `period`, or of all, and whether each is known to have sealed."""
        periods = self.tables.totals("batches") if period is None else [period]
        rows = (row for one in periods for row in self.tables.rows("batches", one))
        return {BatchName.unpack(name): bool(sealed) for name, sealed, in_doubt, *_ in rows if not in_doubt}

    def _is_batch_in_doubt(self, name: bytes) -> bool:
        return bool(
            self.tables.some("batches", "period = ? AND name = ? AND is_in_doubt", period_of(name), name)
        )

    def names_of_codewords(self) -> set[BatchName]:
        return {BatchName.unpack(name) for (name,) in self._ask("codewords", "DISTINCT name")}

    def codewords(self, name: BatchName) -> list[tuple[int, bytes]]:
        """The weighted sums that are kept of a batch that is not yet decoded, each with the mote that gave
        it.
        """
        return self._ask("codewords", "mote, row", "WHERE name = ?", name.pack())

    def frontiers(self) -> list[tuple[int, RoundName]]:
        """For each flight, the last pages that it fetched or ruled out, from which the next goes on
        (page_cover.py).
        """
        rows = self._ask("frontiers", "flight, start_tick, nonce")
        return [(flight, RoundName(*name)) for flight, *name in rows]

    def maybe_sealed(self) -> list[MissingBatch]:
        """The batches that the last flight failed to decode, and that nobody knew to have sealed."""
        rows = self._run(f"{select('missing')} WHERE NOT spoils AND due_at_flight IS NULL")
        return [MissingBatch(BatchName.unpack(name), *others) for name, *others in rows]

    def lacking_pages(self) -> set[bytes]:
        """The names of the pages of which some batch is missing."""
        return {name[:PAGE_NAME_BYTES] for (name,) in self._run("SELECT name FROM missing")}

    def first_sound_flight(self) -> int:
        """The number of the first flight after the archive's last damage. What earlier flights fetched may be
        lost.
        """
        query = "SELECT coalesce(max(flight), 0) FROM damage WHERE what != ?"
        return int(self._run(query, (STRUCTURE,)).fetchone()[0])

    def damaged_hours(self) -> dict[int, int]:
        """The hours that may have lost readings to damage, each with the first flight after that damage."""
        hours, rows = self.chain().hours, self._damaged_spans()
        return {hour: flight for flight, first, last in rows for hour in hours[max(first, 0) : last + 1]}

    @remembered("damage", "rosters")
    def _damaged_spans(self) -> list[tuple[int, int, int]]:
        """For each time that the archive was damaged: the next flight, and the first and last hour that may
        have lost readings.

        The table `damage` has the hours by the motes' clocks. The true hours are added wherever a clock was
        wrong.
        """
        spans, rosters = set(), self._rosters()
        query = (
            "SELECT flight, first_hour, last_hour FROM damage WHERE first_hour <= last_hour AND ids IS NOT ?"
        )
        for flight, first, last in self._run(query, (CONFINED,)).fetchall():
            from_s, until_s = first * HOUR_S, (last + 1) * HOUR_S
            for first_s, last_s, lead_s in (-inf, inf, 0), *_leads_s(rosters):
                first_s, last_s = max(first_s, from_s - lead_s), min(last_s, until_s - lead_s - 1)
                if first_s <= last_s:
                    spans.add((flight, int(first_s // HOUR_S), int(last_s // HOUR_S)))
        return sorted(spans)

    @remembered("damage")
    def damaged_times_s(self) -> list[tuple[int, float, float]]:
        """For each time that the archive was damaged: the next flight, and between which times it may have
        lost readings.

        The times are by the motes' own clocks.
        """
        rows = self._run("SELECT flight, first_hour, last_hour FROM damage WHERE first_hour <= last_hour")
        return sorted((flight, first * HOUR_S, (last + 1) * HOUR_S) for flight, first, last in rows)

    def _ask(self, table: str, columns: str, rest: str = "", *values: Any) -> list[Row]:
        """Check a table that opening the archive has not checked, and select `columns` from it."""
        self.tables.require(table)
        return self._run(f"SELECT {columns} FROM {table} {rest}", values).fetchall()

    @remembered("rosters")
    def _rosters(self) -> SurveyState:
        return self.rosters() or SurveyState.at_deployment(0)


def _leads_s(rosters: SurveyState) -> Iterator[tuple[float, float, float]]:
    """Yield each interval in which some mote's clock may have been ahead: from when, until when, and by how
    much.
    """
    for mote in {*rosters.clocks.jumps, *rosters.clocks.corrections}:
        yield from (jumps := rosters.clocks.jumps.get(mote, []))
        for one in (one for one in rosters.clocks.corrections.get(mote, ()) if one.step_s):
            set_s = (before_s for before_s, at_s, _ in jumps if before_s < one.made_s <= at_s + HOUR_S)
            yield min(set_s, default=0), one.made_s + TICK_S, -one.step_s


def doubted(covers: Sequence[Cover], from_s: float, rosters: SurveyState) -> list[Cover]:
    certain_s = rosters.deadline.certain_since_s
    return [one.doubted_from(from_s, certain_s.get(flight, inf)) for flight, one in enumerate(covers)]
