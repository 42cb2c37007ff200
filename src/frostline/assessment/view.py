"""Everything that is known of a survey at one instant.

The *site file* is where the user describes the survey's boreholes and other sensors. A *run* is a rehearsal
of a survey, in the simulator or on the testbed's processes.
"""

import secrets
from collections import Counter, defaultdict
from collections.abc import Sequence
from functools import cached_property
from itertools import groupby, repeat
from math import ceil, inf
from operator import attrgetter
from typing import TYPE_CHECKING, Any, Literal, NamedTuple

from frostline.assessment.archive_view import ArchiveView
from frostline.assessment.losses import Loss, losses_in
from frostline.assessment.motes import Defect, MoteFigures, Thresholds, mote_figures
from frostline.assessment.office_view import OfficeFile, OfficeView
from frostline.assessment.profiles import ShownReading, flags_of, latest_of, shown_readings
from frostline.assessment.site_view import SiteView
from frostline.assessment.states import Fate, FateCount, Waiting, tally
from frostline.assessment.stations import StationStatus
from frostline.assessment.wording import find_name
from frostline.drone.change_progress import ChangeProgress
from frostline.drone.coverage import CoverChain, name_spans
from frostline.drone.next_flight import NextFlight, next_flight
from frostline.drone.verdicts import Verdict
from frostline.exports.metadata import SurveyMetadata
from frostline.formats.survey import HOUR_S, Survey
from frostline.geo.geography import UNKNOWN, Point

if TYPE_CHECKING:  # it needs the testbed, and a real survey has none
    from frostline.assessment.mesh_view import MeshView

NOT_FETCHED: Literal["not fetched"] = "not fetched"  # later than the archive's last take-off
EARLY = "before the first flight"
_NEWS_LASTS_HOURS = 1.5  # a healthy mesh seals within this time, so older news says nothing of the present
_NO_ROUND_SEALS = (
    "The rounds that the gateways hear do not seal",
    "If many motes are silent, fly a roll call over the whole basin to write the dead off.",
)
_STEPS = 744  # a month of single hours, and about as many for all the time before
_JUDGEMENT = attrgetter(
    "verdict", "is_early", "complete_until", "refusing_sources", "silent_sources", "lacking_sources"
)


class Hour(NamedTuple):
    """One survey hour, and where its readings are. No reading is counted twice."""

    hour: int
    verdict: Verdict | Literal["not fetched"]
    archived: int
    sealed_only: int  # in the mesh, and not in the archive. Only the testbed knows this and the rest
    unsealed_only: int
    missing: int  # lost or in doubt
    is_early: bool = False
    complete_until: float | None = None  # the hour of the last flight as of which it lacked nothing
    refusing_sources: int = 0
    silent_sources: int = 0
    lacking_sources: int = 0

    @property
    def label(self) -> str:
        return EARLY if self.is_early else self.verdict


class HourSpan(NamedTuple):
    """Consecutive hours with one verdict."""

    name: str
    verdict: str
    complete_until: float | None  # the hour of the last flight as of which they lacked nothing
    archived: int
    refusing_sources: int  # in the hour that has the most, as is the next
    silent_sources: int


class Temperatures(NamedTuple):
    """The latest values that have come home from one mote, or from one borehole on it."""

    mote: int
    borehole: str  # empty unless the values are of a site file's series
    by_depth: dict[float, float]
    age_s: float | None


class NewestValues(NamedTuple):
    """The latest values of one mote or station, of any kind."""

    mote: int
    station: str  # empty unless the values are of a site file's series
    age_s: float | None
    values: dict[str, float]  # by a depth such as "0.5 m", or by a field's name
    units: dict[str, str]

    def as_text(self) -> dict[str, str]:
        return {f"{name}:": f"{value:.10g} {self.units[name]}".strip() for name, value in self.values.items()}


class View:
    """Everything that is known of a survey at the present `hour`.

    Only a testbed's run has a `mesh`, and only a survey that has been flown has an `archive`.
    """

    def __init__(
        self,
        hour: float,
        survey: Survey | None,
        mesh: "MeshView | None",
        archive: ArchiveView | None,
        metadata: SurveyMetadata,
        thresholds: Thresholds,
        site: SiteView | str | None = None,
        office: OfficeFile | None = None,
    ) -> None:
        self.version = secrets.token_hex(8)
        self.mesh = mesh
        self.site = None if isinstance(site, str) else site
        self.site_error = site if isinstance(site, str) else ""  # why the site file cannot be read
        self.archive = archive
        self.thresholds = thresholds
        self.name = survey.name if survey else archive.name if archive else ""
        self.hour = max(hour, mesh.record.hours if mesh else 0, archive.hour if archive else 0)
        state = archive.state if archive else None
        self.survey = state.as_changed(survey) if survey and state else survey
        self.change = ChangeProgress.of(survey, state) if survey else None
        self.office = None
        if office and survey:  # an archive alone does not know what time it is
            accounted, unused = (archive.found_gone, archive.unused) if archive else ({}, set[int]())
            self.office = OfficeView(office, survey, self.hour, accounted, unused)
        self.metadata = metadata.or_else(archive.start, archive.depths_m) if archive else metadata
        self.calendar = self.metadata.calendar
        self.places_m: Sequence[Point | None] = []
        self.geography = UNKNOWN
        if mesh:
            self.places_m = [(x_m, y_m) for x_m, y_m in mesh.record.positions_m.tolist()]
            self.geography = mesh.record.geography
        elif archive:
            self.places_m, self.geography = archive.places
            if self.site and (origin := self.geography.origin):  # it has the place of a replacement
                places = ((known, self.site.place_of(mote)) for mote, known in enumerate(self.places_m))
                self.places_m = [known or (place and origin.metres(*place)) for known, place in places]

    @property
    def known_at(self) -> float | None:
        """The hour of the latest news of the motes, or None if there is none. Nothing later is known."""
        hours = self.visited_at, self.office.known_at if self.office else None
        return max((hour for hour in hours if hour is not None), default=None)

    @property
    def visited_at(self) -> float | None:
        """The hour as of which batteries, links and pending readings are known. No gateway reports those."""
        return self.hour if self.mesh else self.archive.known_at if self.archive else None

    @property
    def is_current(self) -> bool:
        """Whether the latest news still speaks for the present.

        An archive alone does not know what time it is.
        """
        return self.are_visits_current or bool(self.office and self.office.heard)

    @property
    def are_visits_current(self) -> bool:
        knows_the_time, at = bool(self.mesh or self.survey), self.visited_at
        return knows_the_time and at is not None and self.hour <= at + _NEWS_LASTS_HOURS

    @property
    def is_sealing_by_the_office(self) -> bool | None:
        """Whether the office finds that the mesh is sealing.

        None if the office does not know, or if a flight has later news.
        """
        office, visited_at = self.office, self.visited_at
        if not office or office.known_at is None or (visited_at is not None and office.known_at < visited_at):
            return None
        return office.is_sealing

    @cached_property
    def losses(self) -> list[Loss]:
        return losses_in(self.mesh, self.archive)

    def losses_of(self, *motes: int) -> list[Loss]:
        return [loss for loss in self.losses if loss.mote in motes]

    def others_not_home(self, mote: int) -> list[FateCount]:
        """The mote's readings that are neither in the archive nor missing. Only the testbed knows them."""
        fates = (fate for row, fate in (self.mesh.ledger if self.mesh else ()) if row.mote == mote)
        return tally(fate for fate in fates if not fate.is_missing and fate is not Fate.HOME)

    @cached_property
    def stations(self) -> dict[str, StationStatus]:
        """The site file's boreholes and other sensors, by name."""
        if self.site is None:
            return {}
        lost = defaultdict(set)
        for row, fate in self.mesh.ledger if self.mesh else ():
            if fate.is_missing and (record := self.site.record_in(row.payload)):
                lost[record[0]].add((row.mote, record[1]))
        stations = {one.station.name: one.with_lost(lost[one.station]) for one in self.site.stations}
        if not (self.office and self.office.gateways and self.calendar.start):
            return stations
        start_s, heard = self.calendar.start.timestamp(), enumerate(self.office.heard_at)
        due_s = {mote: start_s + (at - _NEWS_LASTS_HOURS) * HOUR_S for mote, at in heard if at is not None}
        unheard = (
            () if self.are_visits_current else set(range(len(self.office.states))) - {*self.office.heard}
        )
        return {name: one.between_flights(due_s, unheard) for name, one in stations.items()}

    @cached_property
    def giving_error_codes(self) -> list[int]:
        """The motes whose latest profile has an error code, apart from those that the site file describes."""
        by_mote = defaultdict(list)
        for one in self.archive.last_readings if self.archive else ():
            latest = self.last_readings[one.mote]
            if one.payload == latest.payload and not (self.site and self.site.site.by_mote.get(one.mote)):
                by_mote[one.mote].append(one)
        retired = {one.mote for one in self.motes if one.is_retired}
        return [
            mote
            for mote, its_own in by_mote.items()
            if mote not in retired
            and any(one.flag == "error_code" for one in flags_of(its_own, self.metadata))
        ]

    def is_made_good(self, mote: int) -> bool:
        """Whether the site file's series from this mote are whole, even if the archive lacks some of its
        readings.

        That is so when a logger's rows were offered again.
        """
        served = [one for one in self.stations.values() if mote in one.station.motes]
        is_all_read = self.site is not None and all(one.mote != mote for one in self.site.unread)
        return bool(served) and is_all_read and not self.mesh and all(one.is_whole for one in served)

    def where(self, mote: int) -> str:
        place_m = self.places_m[mote]
        return self.geography.place_text(*place_m) if place_m else "place unknown"

    def find_mote(self, text: str) -> int | None:
        """The mote with the id or else the name `text`, or None.

        With no text, it is the first mote that has a temperature, or else any reading. If `text` is one
        mote's id and another's name, the id wins.
        """
        if text:
            by_id = (mote for mote in range(len(self.motes)) if str(mote) == text)
            return next(by_id, self.mote_named(text))
        last = self.last_readings
        offered = (row.mote for row, _ in (self.mesh.ledger if self.mesh else ()))
        return min(last or offered, key=lambda mote: (mote not in self.boreholes, mote), default=None)

    def mote_named(self, name: str) -> int | None:
        return find_name(name, map(self.geography.name_of, range(len(self.motes))))

    @cached_property
    def boreholes(self) -> set[int]:
        """The motes that have any temperatures in the archive."""
        return {mote for mote, reading in self.last_readings.items() if reading.profile}

    @cached_property
    def last_readings(self) -> dict[int, ShownReading]:
        """For each mote, its archived profile that was measured last, or else its last archived reading."""
        archived = self.archive.last_readings if self.archive else []
        fetched_s = self.archive.fetched_s if self.archive else {}
        by_mote = defaultdict(list)
        for one in shown_readings(archived, (), self.metadata, fetched_s):
            by_mote[one.mote].append(one)
        latest = {mote: latest_of(readings) for mote, readings in by_mote.items()}
        if self.site is None:
            return latest
        return {mote: self.site.without_discarded(one, self.metadata) for mote, one in latest.items()}

    def age_s(self, reading: ShownReading) -> float | None:
        """The seconds since the reading was measured, or None.

        In a survey without dates, they count from the time at which its mote took it.
        """
        if reading.is_undated:
            return None
        now = self.calendar.time_of(self.hour)
        if now and reading.time and not reading.is_postdated:
            return max((now - reading.time).total_seconds(), 0)
        if reading.is_ahead:
            return None
        return max(self.hour - reading.at, 0) * HOUR_S

    @cached_property
    def next_flight(self) -> NextFlight | None:
        """When the next flight is due.

        None if a run has ended, or for an archive alone, which knows neither the window nor the time.
        """
        if self.survey is None or (self.mesh and self.mesh.phase in ("finished", "unfinished")):
            return None
        return self.deadline(self.survey, self.archive.chain if self.archive else CoverChain([]))

    def deadline(self, survey: Survey, flights: CoverChain) -> NextFlight:
        """When the next flight after `flights` is due."""
        due = next_flight(
            survey, flights, self.hour * HOUR_S, self.archive.damaged_hours if self.archive else {}
        )
        return due._replace(start_unix_s=self.calendar.start.timestamp() if self.calendar.start else None)

    @cached_property
    def temperatures(self) -> list[Temperatures]:
        """The latest temperatures: from a site file's corrected series, or else from each mote's latest
        profile.
        """
        now, found = self.calendar.time_of(self.hour), dict[tuple[int, str], Temperatures]()
        for name, status in self.stations.items():
            latest = status.latest if status.station.kind == "borehole" else ()
            for mote, time_s, by_depth in latest:  # two loggers on one mote have the older one's age
                newer = found[mote, name].by_depth if (mote, name) in found else {}
                age_s = max(now.timestamp() - time_s, 0) if now else None
                found[mote, name] = Temperatures(mote, name, newer | by_depth, age_s)
        in_a_series = {mote for mote, _ in found}
        for mote, reading in self.last_readings.items():
            if reading.profile and self.metadata.probe and mote not in in_a_series:
                values = zip(self.metadata.probe.depths_m, reading.profile.temperatures_c, strict=True)
                by_depth = {depth_m: value for depth_m, value in values if value is not None}
                found[mote, ""] = Temperatures(mote, "", by_depth, self.age_s(reading))
        return list(found.values())

    @cached_property
    def sensor_values(self) -> list[NewestValues]:
        """The latest values of the site file's sensors, apart from boreholes."""
        now, found = self.calendar.time_of(self.hour), dict[tuple[int, str], NewestValues]()
        for name, status in self.stations.items():
            for mote, time_s, values in status.latest if status.station.kind == "sensor" else ():
                values = (found[mote, name].values if (mote, name) in found else {}) | values
                units = {field: status.station.fields[field].unit for field in values}
                age_s = max(now.timestamp() - time_s, 0) if now else None
                found[mote, name] = NewestValues(mote, name, age_s, values, units)
        return list(found.values())

    @cached_property
    def newest_values(self) -> list[NewestValues]:
        """The latest values of every borehole and sensor, the most recent first."""
        found = list(self.sensor_values)
        for mote, borehole, by_depth, age_s in self.temperatures:
            values = {f"{depth_m:g} m": value for depth_m, value in by_depth.items()}
            found.append(NewestValues(mote, borehole, age_s, values, dict.fromkeys(values, "°C")))
        return sorted(found, key=lambda one: inf if one.age_s is None else one.age_s)

    @cached_property
    def placed(self) -> list[MoteFigures]:
        return [figures for figures in self.motes if self.places_m[figures.mote]]

    @cached_property
    def motes(self) -> list[MoteFigures]:
        return mote_figures(self.mesh, self.archive, self.thresholds, self.hour)

    @cached_property
    def to_replace(self) -> list[MoteFigures]:
        """The motes that should be replaced, the most urgent first."""
        by_life = sorted(self.motes, key=lambda one: inf if one.battery_hours is None else one.battery_hours)
        return [figures for defect in Defect for figures in by_life if figures.defect is defect]

    @property
    def defects(self) -> Counter[Defect]:
        return Counter(figures.defect for figures in self.to_replace if figures.defect)

    @cached_property
    def waiting(self) -> list[Waiting]:
        if self.mesh:
            return self.mesh.waiting
        return self.archive.waiting(self.survey) if self.archive else []

    @cached_property
    def stoppage(self) -> tuple[str, str] | None:
        """What holds up the whole mesh, and its cure. No reading need be waiting yet."""
        if self.mesh:
            return self.mesh.stoppage.value if self.mesh.stoppage else None
        if (is_sealing := self.is_sealing_by_the_office) is not None:
            return None if is_sealing else _NO_ROUND_SEALS
        return self.archive.stoppage(self.survey) if self.archive and self.survey else None

    @property
    def has_sealing_stopped(self) -> bool | None:
        """Whether sealing has stopped, or None if unknown.

        A stoppage stands until news ends it, but good news ages.
        """
        if not self.mesh and self.is_sealing_by_the_office:
            return False
        if self.stoppage or (self.archive and not self.mesh and self.archive.stalled):
            return True
        return False if self.are_visits_current else None

    @property
    def hours_to_fly(self) -> float | None:
        """The hours left until a flight is due.

        None are left while nothing seals, since a new reading is then safe only once it is fetched.
        """
        if self.next_flight is None:
            return None
        return min(self.next_flight.hours_left, 0) if self.stoppage else self.next_flight.hours_left

    @cached_property
    def hours(self) -> list[Hour]:
        """Every hour since the survey began. Only the archive can call one complete (promise 4)."""
        mesh, archive = self.mesh, self.archive
        home = Counter(
            {one.hour: one.readings for one in archive.hours + archive.later_hours} if archive else {}
        )
        away = (mesh.sealed_only, mesh.unsealed_only, mesh.missing) if mesh else [Counter[int]()] * 3
        numbers = range(max(ceil(self.hour), len(home), 1))
        judged, doubts, flights = (
            (archive.judged, archive.doubts, archive.flights) if archive else ([], [], [])
        )
        take_offs: dict[int | None, float] = {one.flight: one.at_s / HOUR_S for one in flights}
        counts = zip(*(map(some.get, numbers, repeat(0)) for some in (home, *away)), strict=True)
        hours = [
            Hour._make(
                (number, one.verdict, *its, one.is_early, take_offs.get(one.complete_until_flight), *doubt)
            )
            for number, one, doubt, its in zip(numbers, judged, doubts, counts, strict=False)
        ]
        return hours + [Hour(number, NOT_FETCHED, *its) for number, its in enumerate(counts, len(hours))]

    @cached_property
    def complete_hours(self) -> Counter[float | None]:
        """How many hours are `complete`, counted by the time of the flight that confirmed them."""
        return Counter(hour.complete_until for hour in self.hours if hour.verdict == "complete")

    @cached_property
    def steps(self) -> list[Hour]:
        """Group the hours into the steps of a chart.

        Each recent hour is a step. Older hours share a step if their verdicts and doubts are alike.
        """
        older, latest = self.hours[:-_STEPS], self.hours[-_STEPS:]
        size, steps = max(ceil(len(older) / _STEPS), 1), []
        for _, run in groupby(older, _JUDGEMENT):
            alike = list(run)
            steps += [_added_up(alike[first : first + size]) for first in range(0, len(alike), size)]
        return steps + latest

    @cached_property
    def spans(self) -> list[HourSpan]:
        spans = []
        for (label, until), run in groupby(self.hours, lambda one: (one.label, one.complete_until)):
            hours = list(run)
            name = name_spans([(hours[0].hour, hours[-1].hour)], self.calendar)
            refusing = max(one.refusing_sources for one in hours)
            silent = max(one.silent_sources for one in hours)
            spans.append(HourSpan(name, label, until, sum(one.archived for one in hours), refusing, silent))
        return spans

    @cached_property
    def gaps(self) -> list[tuple[int, int]]:
        """The spans of hours that are not complete: the archive's, or else those that a run's own flights
        leave.
        """
        if self.archive:
            return self.archive.gaps
        return self.mesh.gaps() if self.mesh else []

    @property
    def gap_hours(self) -> int:
        return sum(last - first + 1 for first, last in self.gaps)

    @property
    def unwatched_hours(self) -> int:
        return sum(hour.is_early for hour in self.hours)

    @property
    def archived(self) -> int:
        return sum(self.archive.reading_counts.values()) if self.archive else 0


def _added_up(hours: Sequence[Hour]) -> Hour:
    counts = "archived", "sealed_only", "unsealed_only", "missing"
    sums: dict[str, Any] = {field: sum(map(attrgetter(field), hours)) for field in counts}
    return hours[0]._replace(**sums)
