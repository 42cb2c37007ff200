"""What an archive says of each source: its readings, its health reports, and their summary.

Each query checks what it reads. One that comes upon damage goes on with a sound copy, whose verdicts allow
for the loss. So whoever gives both readings and verdicts must `check` those readings first.

A *source* is a mote that takes readings, and a *stamp* is the time that it signed into one. The *survey
state* is what the drone remembers of rosters, keys, clocks and devices.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from itertools import chain, pairwise
from math import inf
from operator import lt
from pathlib import Path
from statistics import median_low
from types import NoneType
from typing import Any, NamedTuple

import msgspec

from frostline.drone.archive import series
from frostline.drone.archive.blocks import MEMBERS_MAX, TIME
from frostline.drone.archive.record import Record, fingerprint_of, of_another_survey, remembered
from frostline.drone.archive.rows import HealthRow, MoteRow, Readings, with_the_one_before
from frostline.drone.archive.series import FLIGHT, SERIES
from frostline.drone.archive.sharing import in_chunks, shared_out
from frostline.drone.archive.summaries import VERSION, Basis, Summary, sum_of_times
from frostline.drone.archive.tables import SUM_MASK, Row, Tables, checksum
from frostline.drone.archive.true_times import Flights, Period, TrueTimes, periods_of
from frostline.drone.archive.visits import visits_of, with_visits
from frostline.drone.clock_errors import ClockErrors
from frostline.drone.decode import HourSummary, Recovered
from frostline.drone.numbered import Numbered
from frostline.drone.verdicts import Verdict
from frostline.drone.visit_rows import VisitRow, with_news
from frostline.formats.health import Battery, Vitals
from frostline.formats.reading import is_authentic, raw_of
from frostline.formats.survey import HOUR_S, Survey
from frostline.geo.places import Places

_RECENT_BLOCKS = 10_000  # that a flight checks: about a month's at k = 800, which motes may still hold
_RECENT_PERIODS = 3  # of batches, likewise
_READINGS_AT_ONCE = 400_000  # of all motes in order of time, which take about 200 MB


class KeptSummary(NamedTuple):
    """A row of the table `summaries`: one source's summary, with the facts that show whether it is still up
    to date.
    """

    summary: Summary = Summary()
    flights: int = 0  # it has the rows of so many
    loose: tuple[int, ...] = (0, 0)  # by series: how many of those rows are
    basis: int = 0  # a digest of all else that it rests on
    totals: tuple[int, ...] | None = None  # of its mote's loose rows, unless it lacks some
    closed_until_s: float = -inf  # no block has a later stamp


_KEPT = msgspec.msgpack.Decoder(KeptSummary)


class Queries(Record):
    """The part of `Archive` that writes nothing."""

    def __init__(self, path: Path, tables: Tables) -> None:
        super().__init__(path, tables)
        self._kept: tuple[object, dict[int, KeptSummary]] = None, {}  # and the connection that they are of

    def is_of(self, survey: Survey) -> bool:
        """Whether this is the archive of `survey`. An archive with no flight yet may become any survey's."""
        if known := self._run("SELECT fingerprint FROM survey").fetchone():
            return bool(known[0] == fingerprint_of(survey))
        some = self.tables.some("readings", "1 LIMIT 1")  # that row was lost to damage
        return all(is_authentic(survey, raw_of(row[0], row[3])) for row in some)

    def require_of(self, survey: Survey) -> None:
        if not self.is_of(survey):
            raise of_another_survey(self.path, self.survey_name())

    def check(self, motes: Iterable[int] | None = None) -> None:
        """Check these motes' readings for damage now, or the whole archive if `motes` is None."""
        if motes is None:
            self.tables.require_all()
            return
        self.tables.require("hours", "summaries")
        for mote in motes:
            self.tables.require_part("readings", mote)
            self.tables.require_part("blocks", mote)

    def check_apart(self) -> None:
        """Check the whole archive, on several cores if it is large. The program must have no other thread
        that uses SQLite.
        """
        self.tables.require_all(partial(shared_out, kind=NoneType, read=[self.tables]))

    def check_recent(self) -> None:
        """Find any damage to what motes may still hold, and a flight could fetch again."""
        self.tables.require("readings", "hours", "summaries", "links")
        self.tables.require_newest("blocks", _RECENT_BLOCKS)
        self.tables.require_newest("parities", _RECENT_BLOCKS // MEMBERS_MAX)
        for period in sorted(self.tables.totals("batches"))[-_RECENT_PERIODS:]:
            self.tables.require_part("batches", period)

    # Readings

    def columns_of(self, mote: int, from_s: float = -inf, until_s: float = inf) -> Readings:
        """The mote's readings from `from_s` to just before `until_s`, as columns, in order of time."""
        stamps_s = (-inf, inf) if from_s <= self._errors_of(mote).moved_until_s else (from_s, until_s)
        found = self._dated(series.columns_of(self.tables, "readings", int(mote), *stamps_s))
        return found.between(from_s, until_s)

    def closed_until_s(self, mote: int) -> float:
        """The latest stamp in the mote's closed blocks of readings, or -inf if it has none."""
        return self._kept_summaries().get(mote, KeptSummary()).closed_until_s

    def readings_of(self, mote: int) -> Iterator[Recovered]:
        """All of the mote's readings, in order of time."""
        return self.columns_of(mote).rows()

    def recent_readings_of(self, mote: int, since_s: float = inf) -> Readings:
        """The mote's readings that are not yet packed in blocks, and those of its blocks since `since_s`.

        All pending readings are among the first kind.
        """
        closed = series.closed_blocks(self.tables, "readings", mote, since_s) if since_s < inf else []
        return self._dated(series.joined("readings", closed, self.tables.rows("readings", mote)))

    def pending_or_since(self, mote: int, since_s: float) -> Readings:
        """The mote's readings that are pending or stamped from `since_s` on, which must follow
        `closed_until_s`.
        """
        self.tables.require_part("readings", mote)
        rows = self.tables.some("readings", "mote = ? AND (at_s >= ? OR state = 'pending')", mote, since_s)
        return self._dated(series.joined("readings", (), rows))

    def readings(self) -> Iterator[Recovered]:
        """All readings of all motes, in order of time."""
        for from_s, until_s in self.stretches():
            every = (self.columns_of(mote, from_s, until_s).rows() for mote in self.sources())
            yield from sorted(chain.from_iterable(every), key=lambda one: one.at_s)

    def stretches(self) -> list[tuple[float, float]]:
        """Spans of whole hours that together cover all time, each with few enough readings to fit
        in memory.
        """
        cuts_s, count = [-inf], 0
        for hour, readings in sorted(self._stored_by_hour().items()):
            if (count := count + readings) > _READINGS_AT_ONCE:
                cuts_s, count = [*cuts_s, hour * HOUR_S], readings
        return list(pairwise([*cuts_s, inf]))

    def _stored_by_hour(self) -> Counter[int]:
        return Counter(dict(self._ask("hours", "hour, readings")))

    def dated_as_arrived(self, rows: Sequence[Sequence[Any]]) -> Readings:
        """One mote's readings that came through gateways, with the times that the visits give them.

        Each row begins as an `Arrival` does (office_file.py). A reading counts as brought by the first flight
        that took off after it arrived.
        """
        ids, motes, ats_s, payloads, came_s, *_ = zip(*rows, strict=True)
        take_offs_s = [flight.at_s for flight in self.flights()]
        flights = [bisect_left(take_offs_s, one) for one in came_s]
        return self._dated([ids, motes, ats_s, payloads, ["pending"] * len(ids), [""] * len(ids), flights])

    def _dated(self, stored: Sequence[Sequence[Any]]) -> Readings:
        """One mote's stored columns of readings, with their true times.

        The rows keep the times that were signed.
        """
        if not any(stored):
            return Readings()
        if not all(map(lt, stored[TIME], stored[TIME][1:])):
            stored = list(zip(*sorted(zip(*stored, strict=True), key=series.as_taken), strict=True))
        *columns, flights = stored
        stamped = Readings._make([*columns, [False] * len(flights), [None] * len(flights), flights])
        errors, mote = self._errors_of(stamped.mote[0]), stamped.mote[0]
        return TrueTimes(errors, self._flights(), lambda: self.health_of(mote)).of(stamped)

    @remembered("flights", "landings", "rosters", "merges", "damage")
    def _flights(self) -> Flights:
        after = {flight: self.surely_after(flight) for flight in self.dates().misleading}
        first_numbered = min((flight for (flight,) in self._ask("flown_by", "flight")), default=inf)
        return Flights(self.dates(), self.landings_s(), self.windows(), after, first_numbered)

    @remembered("rosters")
    def _errors(self) -> dict[int, ClockErrors]:
        return self._rosters().clocks.errors()

    def _errors_of(self, mote: int) -> ClockErrors:
        if (errors := self._errors_with_visits().get(mote)) is None:
            rows = self.visits_of(mote)  # first, since it may come upon damage
            known, reports = self._errors().get(mote, ClockErrors()), partial(self.health_of, mote)
            errors = with_visits(known, rows, self.dates(), reports, self._clocks_lost_before())
            errors = self._errors_with_visits()[mote] = self._with_lost_witness(mote, errors)
        return errors

    def _with_lost_witness(self, mote: int, errors: ClockErrors) -> ClockErrors:
        """A mote that has died or been wiped cannot tell what a flight that the archive lacks has found.

        So the time after this archive's last visit to it is in doubt, until a merge brings that flight.
        """
        state = self._rosters()
        staleness, clocks = state.staleness, state.clocks
        if not any(staleness.missed_visits):
            return errors
        met_s = state.devices.replaced_s.get(mote, 0)
        if mote in state.devices.reflashed and staleness.may_have_missed_visits_after(met_s, clocks):
            errors = errors._replace(jumps=sorted([*errors.jumps, (met_s, met_s, 0)], key=lambda one: one[1]))
        is_gone = mote in self._silent_motes() and mote not in (staleness.upholders or ())
        if is_gone and staleness.may_have_missed_visits_after(clocks.set_s.get(mote, 0), clocks):
            errors = errors._replace(unset_lead_s=errors.unset_lead_s or 0)
        return errors

    @remembered()
    def _silent_motes(self) -> set[int]:
        return {row.mote for row in self._listed_motes() if row.state in ("silent", "retired")}

    @remembered()
    def _errors_with_visits(self) -> dict[int, ClockErrors]:
        """The answers that `_errors_of` has given since the archive last changed."""
        return {}

    @remembered("damage")
    def _clocks_lost_before(self) -> tuple[int, int]:
        return self.lost_before("rosters"), self.lost_before("visits")

    def numbered_since_flight(self, mote: int) -> list[Numbered]:
        """The ends of each run of numbers that gateways have brought of the time since the last flight."""
        return []

    def visits_of(self, mote: int) -> list[VisitRow]:
        """What the visits to the mote have seen of its clock and its numbers, in order of their flights."""
        if (rows := self._visits().get(mote)) is None:
            rows = self._visits()[mote] = visits_of(self.tables, int(mote))
        return rows

    @remembered()
    def _visits(self) -> dict[int, list[VisitRow]]:
        """The answers that `visits_of` has given since the archive last changed."""
        return {}

    def landed_s(self, flight: int) -> float:
        """The latest true time at which this flight may have landed."""
        return self._flights().landed_s(flight)

    def _dating_of(self, mote: int) -> object:
        """A value that changes whenever anything changes that bears on the true times of the
        mote's readings.
        """
        errors, misleading = self._errors_of(mote), self.dates().misleading
        if not (errors.has_any or misleading or any(one.was_in_doubt for one in errors.visits)):
            return None
        news = [one._replace(is_emptied=False) for one in with_news(errors.visits)]
        return errors._replace(visits=news), self._rosters().clocks.slow_clocks, misleading

    @remembered()
    def _undated_s(self) -> list[tuple[int, float, float]]:
        """Each flight with no date, with the times between which it flew."""
        return [(flight, at_s, self.landings_s()[flight]) for flight, at_s in self.undated_flights().items()]

    def wrong_periods(self) -> dict[int, list[Period]]:
        """The periods in which each source's clock was wrong, by mote."""
        summaries, dates = self.summaries(), self.dates()
        return {
            mote: [one for one in periods_of(errors, summary.reports, dates) if one.leads_s]
            for mote, summary in summaries.items()
            if (errors := self._errors_of(mote)).has_any
        }

    def version_of(self, mote: int) -> object:
        """A value that changes with any of the mote's readings or reports, or with their times."""
        totals = [self.tables.total(table, mote) for table in (*SERIES, "blocks")]
        return totals, self._dating_of(mote), self._undated_s()

    def version_before(self, until_s: float, motes: Iterable[int]) -> int:
        """A checksum that changes with any of these motes' readings from before `until_s`, or with their
        times.
        """
        summaries = self.summaries()
        chosen = sorted(summaries.keys() & motes)
        unsummed = [mote for mote in chosen if (span := summaries[mote].redated_s) and span[1] >= until_s]
        redated = sum(summaries[mote].redated_sum for mote in set(chosen).difference(unsummed))
        redated += sum(
            shared_out(
                lambda mote: self._redated_sum(mote, summaries[mote], until_s), unsummed, int, [self.tables]
            )
        )
        stamped = self._ask("hours", "checksum", "WHERE hour < ? ORDER BY hour", until_s / HOUR_S)
        return checksum("hours", [stamped, redated & SUM_MASK, self._undated_s()])

    def office_extent(self) -> tuple[int, ...]:
        """A few numbers that identify how much of the office's file is included. Here none is, so it is
        empty.

        with_office.py overrides this.
        """
        return ()

    def has_office_extent(self, extent: Sequence[int]) -> bool:
        """Whether the archive still has all the office's readings that it had when `office_extent` gave
        `extent`.
        """
        return not extent

    def _redated_sum(self, mote: int, summary: Summary, until_s: float) -> int:
        rows = self._dated(series.columns_of(self.tables, "readings", mote, *summary.redated_s or ())).rows()
        redated = (one for one in rows if one.is_corrected or one.between_s)
        return sum_of_times(one for one in redated if min(one.at_s, one.stamp_s) < until_s)

    # Health reports

    def health(self) -> Iterator[HealthRow]:
        """Every report, by mote and then by flight."""
        return chain.from_iterable(map(self.health_of, self.sources()))

    def health_columns_of(self, mote: int, from_s: float = -inf) -> list[list[Any]]:
        """The mote's health reports as the table's columns, by flight.

        A report with no date has None as its time.
        """
        columns = series.columns_of(self.tables, "health", mote, from_s)
        if all(map(self.dates().is_report_dated, *columns[1:3])) and columns[1] == sorted(columns[1]):
            return columns
        rows = (
            (mote, one.flight, one.heard_s if one.is_dated else None, *one.battery, *one.vitals)
            for one in self._reports(zip(*columns, strict=True))
        )
        return list(map(list, zip(*rows, strict=True)))

    def health_of(self, mote: int) -> list[HealthRow]:
        return self._reports(series.rows_of(self.tables, "health", mote))

    def reported_to(self, flight: int) -> list[int]:
        """The motes that gave their health to this flight, which is the last."""
        return [mote for (mote,) in self._ask("health", "mote", "WHERE flight = ?", flight)]

    def _reports(self, rows: Iterable[Row]) -> list[HealthRow]:
        """These rows as `HealthRow`s, by flight.

        A report whose time cannot be trusted gets a time just after the flight before.
        """
        dates = self.dates()
        return [
            HealthRow(mote, flight, at_s, Battery(mv, percent), Vitals(*vitals), is_dated)
            for mote, flight, heard_s, mv, percent, *vitals in sorted(rows, key=lambda row: row[1])
            for is_dated in [dates.is_report_dated(flight, heard_s)]
            for at_s in [float(heard_s) if is_dated else dates.covers[flight].at_s]
        ]

    # Summaries

    @remembered()
    def sources(self) -> list[int]:
        """The motes that have given a reading or a report.

        Each always has some such rows outside its blocks.
        """
        return sorted({mote for table in SERIES for mote in self.tables.totals(table)})

    @remembered()
    def summaries(self) -> dict[int, Summary]:
        """The up-to-date summary of each source, by mote."""
        return self._summaries_of(self.sources())

    def summarise_apart(self) -> None:
        """Bring the kept summaries up to date, on several cores if the archive is large."""
        kept = self._kept_summaries()

        def work(motes: Sequence[int]) -> bytes:
            self._summaries_of(motes)
            ours = self._kept_summaries()
            return msgspec.msgpack.encode({mote: ours[mote] for mote in motes if mote in ours})

        for some in shared_out(work, in_chunks(self.sources()), bytes, [self.tables]):
            kept.update(msgspec.msgpack.decode(some, type=dict[int, KeptSummary]))

    @remembered()
    def _basis(self) -> Basis:
        flights = self.flights()
        finished = {one.flight for one in flights if one.finished}
        fetched_s = {one.flight: self._flights().fetched_by_s(one.flight) for one in flights}
        return Basis(
            self.windows(), self.numbered_s(), self.landings_s(), finished, self._after_damage(), fetched_s
        )

    @remembered()
    def _loose_totals(self) -> list[dict[int, int]]:
        return [self.tables.totals(table) for table in SERIES]

    def _summaries_of(self, motes: Iterable[int]) -> dict[int, Summary]:
        kept, basis = self._kept_summaries(), self._basis()
        totals, summaries = self._loose_totals(), {}
        for mote in motes:
            one, its_totals = kept.get(mote, KeptSummary()), tuple(some.get(mote, 0) for some in totals)
            if one.basis != self._basis_of(mote, one) or one.summary.longest_s > basis.windows.longest_s:
                one = KeptSummary()
            summaries[mote] = one.summary
            if one.totals != its_totals:
                its_basis = basis._replace(
                    breaks=[*basis.breaks, *self._after_sightings(mote), *self._at_jumps(mote)]
                )
                kept[mote], summaries[mote] = self._brought_up(mote, one, its_basis, its_totals)
        return summaries

    def _kept_summaries(self) -> dict[int, KeptSummary]:
        self.tables.require("summaries")
        if self._kept[0] is not self.tables.connection:
            rows = self._run("SELECT mote, record FROM summaries")
            self._kept = self.tables.connection, {mote: _KEPT.decode(record) for mote, record in rows}
        return self._kept[1]

    def _basis_of(self, mote: int, kept: KeptSummary) -> int:
        numbered_s = self.numbered_s()
        has_numbers = numbered_s is not None and numbered_s <= kept.summary.last_s
        undated = [one for one in self._undated_s() if one[0] < kept.flights]
        damaged = [flight for flight in self._after_damage() if flight < kept.flights]
        damaged += [flight for flight in self._after_sightings(mote) if flight < kept.flights]
        basis = VERSION, has_numbers and [numbered_s], undated, damaged, self._dating_of(mote)
        return checksum("summaries", basis)

    def _after_damage(self) -> list[int]:
        return sorted({flight for flight, *_ in self.damaged_times_s()})

    def _after_sightings(self, mote: int) -> list[int]:
        """The flights that saw a duplicate board under this mote's id, and the flight after each of those.

        The next flight counts too, since a flight may meet the duplicate after it has the real mote's report.
        """
        seen = (
            one.at.flight for one in self._rosters().devices.sightings.get(mote, ()) if one.kind != "later"
        )
        return sorted({flight + later for flight in seen for later in (0, 1)})

    def _at_jumps(self, mote: int) -> list[int]:
        """The flights that have found the mote's clock wrong."""
        found_s = (found_s for _, found_s, _ in self._errors_of(mote).jumps)
        return [flight for at_s in found_s for flight in self.dates().flights_at(at_s)]

    def _brought_up(
        self, mote: int, kept: KeptSummary, basis: Basis, totals: tuple[int, ...]
    ) -> tuple[KeptSummary, Summary]:
        """Add new rows to a mote's `kept` summary. Return two summaries: one to keep, and one of all flights.

        The one to keep has only the *settled* flights, which will bring nothing more.
        """

        def after(summary: Summary | None, rows: Sequence[Sequence[Row]]) -> Summary | None:
            if not summary or not any(rows):
                return summary
            return summary.after(self._dated(list(zip(*rows[0], strict=True))), self._reports(rows[1]), basis)

        settled, new, later, loose = self.settled_flights(), [], [], []
        is_in_step = kept.flights <= settled
        for table, counted in zip(SERIES, kept.loose, strict=True):
            rows = self._rows_since(table, mote, kept.flights)
            (count,) = self._run(f"SELECT count(*) FROM {table} WHERE mote = ?", (mote,)).fetchone()
            is_in_step &= not kept.flights or count == counted + len(rows)
            new.append([row for row in rows if row[FLIGHT[table]] < settled])
            later.append([row for row in rows if row[FLIGHT[table]] >= settled])
            loose.append(count - len(later[-1]))
        if not is_in_step or not (summary := after(kept.summary if kept.flights else Summary(), new)):
            return self._brought_up(mote, kept._replace(flights=0), basis, totals)
        if not kept.flights:
            query = "SELECT coalesce(max(last_s), ?) FROM blocks WHERE mote = ? AND what = 'readings'"
            kept = kept._replace(closed_until_s=self._run(query, (-inf, mote)).fetchone()[0])
        kept = KeptSummary(summary, settled, tuple(loose), 0, None if any(later) else totals, kept[-1])
        whole = after(summary, later) or after(Summary(), [self._rows_since(one, mote, 0) for one in SERIES])
        assert whole
        return kept._replace(basis=self._basis_of(mote, kept)), whole

    def _rows_since(self, table: str, mote: int, flight: int) -> list[Row]:
        if not flight:
            return series.rows_of(self.tables, table, mote)
        self.tables.require_part(table, mote)
        return [row[:-1] for row in self.tables.some(table, "mote = ? AND flight >= ?", mote, flight)]

    @remembered("flights")
    def settled_flights(self) -> int:
        undated = self.undated_flights()
        return series.settled_flights([(one.finished, one.flight in undated) for one in self.flights()])

    # What the summaries say

    def reading_counts(self) -> dict[int, int]:
        """The number of readings of each mote that has any."""
        return {mote: one.readings for mote, one in self.summaries().items() if one.readings}

    def counts_in_doubt(self) -> Counter[int]:
        """The number of each mote's readings whose times are in doubt."""
        return +Counter({mote: one.in_doubt for mote, one in self.summaries().items()})

    def last_health(self) -> dict[int, HealthRow]:
        """The last health report of each mote that ever gave one."""
        last = (row for one in self.summaries().values() for row in one.reports[-1:])
        return {row.mote: row._replace(is_bridged=False) for row in last}

    def emptied_s(self) -> dict[int, float]:
        """When each mote last gave a flight all that it held, as shown by its report at the end
        of a visit.
        """
        finished = {one.flight for one in self.flights() if one.finished}
        sound = (row for row, has_failed in self._with_failures() if not has_failed)
        return {row.mote: row.heard_s for row in sound if row.is_dated and row.flight in finished}

    def _with_failures(self) -> Iterator[tuple[HealthRow, bool]]:
        """Yield each report, and whether its mote's flash had failed since the report before."""
        reports = (row for one in self.summaries().values() for row in one.reports)
        for before, row in with_the_one_before(reports):
            errors = before.vitals.flash_errors if before and (row.is_bridged or row.continues(before)) else 0
            yield row, row.vitals.flash_errors != errors

    def motes(self) -> list[MoteRow]:
        """A row for each mote by id, up to the last id with a reading, even if no flight was told of that
        mote.
        """
        rows = {row.mote: row for row in self._listed_motes()}
        every = range(max([*rows, *self.reading_counts()], default=-1) + 1)
        return [rows.get(mote) or MoteRow(mote, None, None, "unvisited", None) for mote in every]

    def places(self) -> Places:
        positions_m = [None if x is None or y is None else (x, y) for _, x, y, *_ in self.motes()]
        return Places(positions_m, self.geography())

    def hours(self) -> list[HourSummary]:
        """The verdict and counts of each hour, from the survey's start to the last take-off."""
        return self.every_hour()[: len(self.chain().hours)]

    def counts_by_hour(self) -> dict[int, list[int]]:
        """How many readings each hour has by their true times, and how many of those are pending."""
        counts = {hour: counts for hour, *counts in self._ask("hours", "hour, readings, pending")}
        for mote in (mote for mote, one in self.summaries().items() if one.moved):
            for hour, moved in self.summaries()[mote].moved:
                counts.setdefault(hour, [0, 0])[0] += moved
            for one in self.recent_readings_of(mote).rows():
                if one.is_corrected and one.state == "pending":
                    counts[int(one.stamp_s // HOUR_S)][1] -= 1
                    counts[int(one.at_s // HOUR_S)][1] += 1
        return counts

    @remembered()
    def every_hour(self) -> list[HourSummary]:
        """The `hours`, and any later hours from which a long flight brought readings.

        The next flight judges those.
        """
        counts = self.counts_by_hour()
        verdicts: list[Verdict] = [one.verdict for one in self.judged()]
        # A clock that runs ahead stamps hours that have yet to begin.
        heard_s = self._last_heard_s()
        last = max((hour for hour in counts if counts[hour][0] and hour * HOUR_S <= heard_s), default=-1)
        while len(verdicts) <= last:
            verdicts.append("unconfirmed")
        return [HourSummary(hour, one, *counts.get(hour, (0, 0))) for hour, one in enumerate(verdicts)]

    def _last_heard_s(self) -> float:
        """When a mote was last heard. For an undated flight, the median of the motes' clocks stands in."""
        heard = [(row.health, row.is_dated) for row in self._listed_motes() if row.health]
        clocks_s = [one.heard_s + (one.clock_error_s or 0) for one, is_dated in heard if not is_dated]
        return max([median_low(clocks_s or [0]), *(one.heard_s for one, is_dated in heard if is_dated)])
