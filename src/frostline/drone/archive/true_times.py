"""The earliest and latest true time of each reading whose source's clock may have been wrong (docs/data.md).

A reading carries a *stamp* from its source's clock. Each visit compares that clock with the drone's, and then
sets it. So the visits cut a source's life into *periods*, and a visit that finds the clock wrong shows only
that it went wrong somewhere in the period before. The archive stores what the visits saw (clock_errors.py).
This module concludes from that whenever the archive is read, in three steps:

1. A reading's number tells in which period it was taken, if visits met its boot on both sides of it. If not,
   the flight that first brought the reading narrows the periods down.
2. The reading is *in doubt* if the clock was wrong in any of those periods, or if its source has marked it.
3. Its time then lies between the visits around those periods. Only if the mote neither restarted nor saw a
   step does more follow: the error has crept up, so it lies between none and the error that was found.

A visit may also measure how far out the newest stamps are, which moves those readings to their likeliest
time. They stay in doubt, since a crystal that ran fast or slow would have shown the visit the same.

A reading's *salt* is a number in its id, which counts up within one boot of its mote.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cache, cached_property
from itertools import accumulate, pairwise
from math import inf
from typing import NamedTuple

from frostline.drone.archive.dates import Dates
from frostline.drone.archive.rows import HealthRow, Readings
from frostline.drone.clock_check import AGREES_WITHIN_S, allowed_s
from frostline.drone.clock_errors import ClockErrors, Correction
from frostline.drone.decode import Recovered
from frostline.drone.rival_boards import was_up_at
from frostline.drone.visit_rows import BootNumbers
from frostline.formats.numbers import NUMBERS, number_in
from frostline.formats.reading import is_marked_in_doubt, salt_of
from frostline.formats.windows import Windows

VISIT_S_MAX = 300  # a reading may be taken so long after a visit opens, and still be fetched by that visit
_BOOT_NUMBERS_MAX = 1 << 24  # that one boot may use between two visits

Lead = tuple[float, float, float]  # between two true times, a clock may have been so far ahead


class Flights(NamedTuple):
    """The facts about the flights that the times of every source's readings depend on."""

    dates: Dates
    landings_s: Mapping[int, float]
    windows: Windows
    after: Mapping[int, int]  # by flight that is `misleading`: the first that surely came later
    first_numbered: float  # the first flight of release 0.6.0 or later, which keeps numbers at a wrong clock

    def fetched_by_s(self, flight: int) -> float:
        """A time by which all of this flight's readings had arrived, even from visits after its last health
        report.
        """
        return max(self.landings_s.get(flight, inf), self.dates.set_clocks_until_s(flight))

    def landed_s(self, flight: int) -> float:
        """The latest true time at which this flight may have landed.

        If its own clock is in doubt, a later flight's landing is used.
        """
        for one in self.dates.misleading:
            if self.landings_s.get(flight) == self.landings_s.get(one, -1):
                flight = self.after[one]
        return self.dates.latest_s(self.fetched_by_s(flight))

    def follows_closely(self, flight: int, found_s: float) -> bool:
        """Whether `flight` came soon enough after `found_s` to bring readings from before that time.

        That is so within a window of it, and for the first flight after that window.
        """
        return all(one.at_s <= found_s + self.windows.longest_s for one in self.dates.covers[:flight][-1:])


class Visit(NamedTuple):
    """A visit whose true time is known."""

    flight: int
    at_s: float  # when it opened
    by_s: float  # the same, or later if its drone's clock may have been slow
    report: HealthRow | None = None


class Milestone(NamedTuple):
    """A visit that learnt the numbers of a mote's boot, with the indexes of the periods around it."""

    numbers: BootNumbers
    at_s: float
    up_s: float
    before: int  # the period that it ended, or lay within
    after: int  # the period that it began, or lay within


_DEPLOYMENT, _FUTURE = Visit(-1, 0, 0), Visit(1 << 62, inf, inf)


@dataclass(frozen=True)
class Period:
    """The time from one visit to the next."""

    since: Visit
    until: Visit
    leads_s: list[float]  # that the clock may have had on true time. Empty if it was sound

    @property
    def span_s(self) -> tuple[float, float]:
        return self.since.at_s, self.until.by_s

    @cached_property
    def drift_s(self) -> float:
        """How far out a sound clock may be by the period's end."""
        return allowed_s(self.until.at_s - self.since.at_s)

    @cached_property
    def is_steady(self) -> bool:
        """Whether the mote ran through the period with no restart and no jump, so that its clock can only
        have drifted.
        """
        has_crept = all(abs(lead_s) > self.drift_s for lead_s in self.leads_s)  # or else it told of a step
        return has_crept and self.is_unbroken

    @cached_property
    def is_one_boot(self) -> bool:
        return self._is_one_boot_without()

    def has_kept_all(self, windows: Windows) -> bool:
        """Whether a mote of release 0.5.0 or earlier still had all this period's readings at its end."""
        is_short = self.until.at_s - self.since.at_s <= windows.after(self.since.at_s)
        return is_short and self._is_one_boot_without("damage_found", "flash_errors")

    @property
    def is_unbroken(self) -> bool:
        """Whether the reports at the period's two ends show no restart and no gap of the clock."""
        return bool(self.since.report) and self._is_one_boot_without("clock_gaps")

    def _is_one_boot_without(self, *events: str) -> bool:
        """Whether one boot ran through the whole period, and counted none of these events in it."""
        before, report = self.since.report, self.until.report
        if not report or not (report.continues(before) if before else self.since.flight < 0):
            return False
        if any(
            getattr(report.vitals, one) > (getattr(before.vitals, one) if before else 0) for one in events
        ):
            return False
        # A fast crystal may make up for the uptime that a restart has cost, but hardly to the minute.
        gained_s = (before.booted_s if before else 0) - report.booted_s
        within_s = AGREES_WITHIN_S if self.leads_s else self.drift_s
        return any(abs(gained_s - lead_s) <= within_s for lead_s in (0, *self.leads_s))

    def late_until_s(self, windows: Windows, landed_s: float, at_s: float) -> float:
        """The latest stamp that a reading of this period may have, if it comes home only with a later flight.

        That happens if the source had erased or lost the reading, so that it came from other motes.
        """
        window_s = windows.longest_s
        lead_s = max([0, *self.leads_s])
        has_reported = self.until.report or (self.since.report and self.since.flight == self.until.flight)
        if self.leads_s and not has_reported:
            lead_s = max(lead_s, window_s)  # the visit did not empty the source
        if at_s <= landed_s + AGREES_WITHIN_S:  # or else the stamp cannot be right
            lead_s = min(lead_s, window_s)
        return self.until.at_s + lead_s + (AGREES_WITHIN_S if lead_s else -AGREES_WITHIN_S)


def periods_of(errors: ClockErrors, reports: Sequence[HealthRow], dates: Dates) -> list[Period]:
    """All the periods of one source, in order. The last has no end."""
    untimed = {*dates.undated, *dates.misleading}  # their visits bound no time
    visits = [one for one in _visits_of(errors, reports, dates) if one.flight not in untimed]
    times_s = [one.at_s for one in visits]
    periods = [Period(*pair, []) for pair in pairwise([_DEPLOYMENT, *visits, _FUTURE])]

    def places_at(clock_s: float) -> Iterator[tuple[int, int]]:
        """For each visit at which the drone's clock may have shown `clock_s`, yield the periods before and
        after it.

        The periods are given by their indexes.
        """
        for flight in dates.flights_at(clock_s):
            if flight in untimed:
                place = sum(one.flight < flight for one in visits)
                yield place, place
                continue
            near = range(*(bisect_left(times_s, clock_s + way * (AGREES_WITHIN_S + 1)) for way in (-1, 1)))
            its = [place for place in near if visits[place].flight == flight]
            between = bisect_left(times_s, clock_s)
            yield (its[0], its[0] + 1) if its else (between, between)

    misled_s = 0  # the most by which such flights can have put the clock out, since the last other one
    for set_s, found_s, lead_s in errors.jumps:
        flights = dates.flights_at(found_s)
        misled_s = 0 if untimed.isdisjoint(flights) else misled_s + abs(lead_s)
        # A flight may get a mote's report before its own clock is trusted, and come back to set the mote's.
        met = [place for place, one in enumerate(visits) if one.flight in flights][:1]
        since, until = [after for _, after in places_at(set_s)], [before for before, _ in places_at(found_s)]
        for one in periods[min(*since, *met, *until) : max(until) + 1]:
            one.leads_s.extend([-misled_s, misled_s] if misled_s else [lead_s])
    if errors.unset_lead_s is not None:
        periods[-1].leads_s.append(errors.unset_lead_s)
    for one in periods if errors.unknown_before else ():
        one.leads_s.extend([0] * (one.since.flight < errors.unknown_before))
    return periods


def _visits_of(errors: ClockErrors, reports: Sequence[HealthRow], dates: Dates) -> list[Visit]:
    """The visits that got a dated report from the source, or that found its clock wrong, in order."""
    met: dict[int, list[tuple[float, HealthRow | None]]] = {
        row.flight: [(row.heard_s, row)] for row in reports if row.is_dated
    }
    times_s = [found_s for _, found_s, _ in errors.jumps]
    if not reports:  # a finished run has none, so its only known visits are those around a wrong clock
        times_s += (
            *(set_s for set_s, *_ in errors.jumps if set_s),
            *(one.made_s for one in errors.corrections),
        )
    for at_s in sorted(times_s):
        flight, *others = dates.flights_at(at_s)
        if not others:
            known = met.setdefault(flight, [])
            known += [(at_s, None)] * all(abs(at_s - other_s) > AGREES_WITHIN_S for other_s, _ in known)
    visits = (
        Visit(flight, at_s, dates.latest_s(at_s), report)
        for flight, its in met.items()
        for at_s, report in its
    )
    return sorted(visits, key=lambda one: (one.at_s, one.flight))


def _milestones_of(errors: ClockErrors, periods: Sequence[Period], dates: Dates) -> list[Milestone]:
    """The dated visits that learnt the mote's numbers, in order.

    A visit that has no row has kept the next number only if it came around a wrong clock.
    """
    told = [(row.at_s, row.flight, row.numbers, row.up_s) for row in errors.visits]
    for one in errors.corrections:
        flight, *others = dates.flights_at(one.made_s)
        if one.next_salt is not None and not others:
            number = number_in(one.next_salt)
            if not any((row.flight, row.next_number) == (flight, number) for row in errors.visits):
                first = next((row.first_number for row in errors.visits if row.numbers.follows(number)), None)
                told.append((one.made_s, flight, BootNumbers(first, number), 0))
    milestones, ends_s = [], [one.until.at_s for one in periods]
    for at_s, flight, numbers, up_s in sorted(told, key=lambda one: one[:2]):
        if flight not in dates.undated and flight not in dates.misleading:
            near = range(*(bisect_left(ends_s, at_s + way * (AGREES_WITHIN_S + 1)) for way in (-1, 1)))
            ended = [place for place in near if periods[place].until.flight == flight]
            places = (ended[0], ended[0] + 1) if ended else (bisect_left(ends_s, at_s),) * 2
            milestones.append(Milestone(numbers, at_s, up_s, *places))
    return milestones


class TrueTimes:
    """Gives one source's readings their times. It reads the health reports only if it needs them."""

    def __init__(self, errors: ClockErrors, flights: Flights, reports: Callable[[], Sequence[HealthRow]]):
        self._errors = errors
        self._flights = flights
        self._reports = reports
        self._candidates: dict[int, list[int]] = {}  # by flight
        self._landed_s = cache(flights.landed_s)

    def of(self, stamped: Readings) -> Readings:
        """These readings with their true times, in order of those.

        They must come in order of their stamps.
        """
        if not (places := self._places_to_judge(stamped)):
            return stamped
        at_s, is_corrected, between_s = [*stamped.at_s], [*stamped.is_corrected], [*stamped.between_s]
        for place, one in zip(places, stamped.at(places).rows(), strict=True):
            judged = self._judged(one, stamped.flight[place])
            at_s[place], is_corrected[place] = judged.at_s, judged.is_corrected
            between_s[place] = judged.between_s
        dated = stamped._replace(at_s=at_s, is_corrected=is_corrected, between_s=between_s)
        return dated.at(sorted(range(len(at_s)), key=at_s.__getitem__)) if any(is_corrected) else dated

    def _places_to_judge(self, stamped: Readings) -> Sequence[int]:
        """The indexes of the readings that may be in doubt. Leaving out the others only saves time."""
        errors, window_s = self._errors, self._flights.windows.longest_s
        if errors.has_conclusions or errors.unknown_before:
            return range(len(stamped.at_s))
        places = set(stamped.marked_places())
        if errors.unset_lead_s is not None or not all(self._are_over(stamped)):
            wrong = [one for one in self._periods if one.leads_s]
            last_s = max((one.until.by_s + max(window_s, *one.leads_s) for one in wrong), default=-inf)
            first_s = min((one.since.at_s for one in wrong), default=inf)
            last = max((one.until.flight for one in wrong), default=-1)
            found_s = max((one.until.at_s for one in wrong), default=-inf)
            is_close = cache(lambda flight: self._flights.follows_closely(flight, found_s))
            places.update(
                place
                for place, (flight, at_s) in enumerate(zip(stamped.flight, stamped.at_s, strict=True))
                if first_s <= self._landed_s(flight)
                and (flight <= last or at_s <= last_s + VISIT_S_MAX or is_close(flight))
            )
        if suspects := list(self._suspect_numbers()):
            numbers = enumerate(number_in(salt_of(one)) for one in stamped.reading)
            places.update(place for place, number in numbers if any(test(number) for test in suspects))
        return sorted(places)

    def _suspect_numbers(self) -> Iterator[Callable[[int], bool]]:
        """Yield tests for the numbers of the readings that a wrong clock may have stamped, however late they
        have come home.
        """
        rows = self._errors.visits if self._errors.jumps else ()
        for before, row in zip([None, *rows], rows, strict=False):
            if not row.has_news_of_clock(before):
                continue
            if before and row.numbers.continues(before.numbers):
                yield BootNumbers(before.next_number, row.next_number).follows
            else:
                yield row.numbers.follows
                yield from [before.numbers.precedes] if before else []

    def _are_over(self, stamped: Readings) -> Iterator[bool]:
        """For each jump of the clock, yield whether it was put right long before any of the readings in
        `stamped`.
        """
        dates, window_s, first = self._flights.dates, self._flights.windows.longest_s, min(stamped.flight)
        for _, found_s, lead_s in self._errors.jumps:
            is_dated = not dates.may_be_wrong(found_s) and dates.flights_at(found_s)[0] < first
            is_dated &= not self._flights.follows_closely(first, found_s + VISIT_S_MAX)
            yield is_dated and found_s + 2 * VISIT_S_MAX + max(window_s, lead_s) < stamped.at_s[0]

    @cached_property
    def _periods(self) -> list[Period]:
        return periods_of(self._errors, self._reports(), self._flights.dates)

    @cached_property
    def _milestones(self) -> list[Milestone]:
        return _milestones_of(self._errors, self._periods, self._flights.dates)

    @cached_property
    def _numbers_at_end(self) -> dict[int, BootNumbers]:
        """By the index of a period: the numbers that the visit at its end learnt, if they are known."""
        return {one.before: one.numbers for one in self._milestones if one.before != one.after}

    @cached_property
    def _with_any_stamps(self) -> list[int]:
        """The indexes of the periods whose readings' stamps may lie outside them."""
        return [at for at, one in enumerate(self._periods) if one.leads_s or not one.is_one_boot]

    @cached_property
    def _last_flights(self) -> list[int]:
        """For each period, the number of the last flight whose visit ended it or an earlier period."""
        return list(accumulate((one.until.flight for one in self._periods), max))

    def _candidates_of(self, flight: int) -> list[int]:
        """The indexes of the periods that began before this flight landed, but for the earlier ones in which
        one boot had a sound clock. A reading's stamp shows whether it may be of one of those.
        """
        if flight not in self._candidates:
            periods, landed_s, late = self._periods, self._landed_s(flight), self._with_any_stamps
            stop = bisect_right(periods, landed_s, 1, key=lambda one: one.since.at_s)
            ending = range(bisect_left(self._last_flights, flight), stop)
            places = {
                *late[: bisect_left(late, stop)],
                *(at for at in ending if flight <= periods[at].until.flight),
            }
            self._candidates[flight] = [at for at in sorted(places) if periods[at].since.at_s <= landed_s]
        return self._candidates[flight]

    def _judged(self, reading: Recovered, flight: int) -> Recovered:
        errors, stamp_s, salt = self._errors, reading.at_s, salt_of(reading.reading)
        periods = self._periods_at(stamp_s, salt, flight)
        measured = errors.correction_of(salt, stamp_s, self._flights.dates.may_be_wrong)
        is_marked = is_marked_in_doubt(reading.reading) or errors.was_doubted(salt, stamp_s)
        if not (is_marked or any(one.leads_s for one in periods)):
            return reading
        if measured and abs(measured.step_s) <= AGREES_WITHIN_S:
            return reading._replace(at_s=max(stamp_s + measured.step_s, 0.0), is_corrected=True)
        if leads_s := _creeping_leads_s(periods, measured, is_marked):
            drift_s = max(one.drift_s for one in periods)
            bounds_s = stamp_s - max(0, *leads_s) - drift_s, stamp_s - min(0, *leads_s) + drift_s
            return reading._replace(between_s=self._within(periods, flight, *bounds_s))
        if measured:
            reading = reading._replace(at_s=max(stamp_s + measured.step_s, 0.0), is_corrected=True)
            periods = self._periods_at(reading.at_s, salt, flight)
        return reading._replace(between_s=self._within(periods, flight))

    def _places_by_number(self, number: int) -> tuple[int, int]:
        """The indexes of the first and the last period in which the reading with this number may have been
        taken.
        """
        first, milestones = 0, self._milestones
        for place, one in enumerate(milestones):
            if one.numbers.follows(number):
                for before in reversed(milestones[:place]):
                    # A boot that was running when a visit met another is a second board's.
                    if one.numbers.continues(before.numbers) or not was_up_at(
                        before.at_s, one.at_s, one.up_s
                    ):
                        return min(before.after, one.before), one.before
                return 0, one.before
            if one.numbers.precedes(number):
                first = one.after
        return first, len(self._periods) - 1

    def _periods_at(self, at_s: float, salt: int, flight: int) -> list[Period]:
        """The periods in which a reading may have been taken, if it has this time and this flight
        brought it.
        """
        periods, number = self._periods, number_in(salt)
        first, last = self._places_by_number(number)
        if first == last:
            return [periods[first]]
        windows, landed_s, dates = self._flights.windows, self._landed_s(flight), self._flights.dates
        is_unordered = flight in dates.undated or flight in dates.misleading
        stamped = bisect_left(periods, at_s + AGREES_WITHIN_S, key=lambda one: one.until.at_s)
        places = {*self._candidates_of(flight), *[stamped] * (periods[stamped].since.at_s <= landed_s)}
        found: list[Period] = []
        for place in sorted(at for at in places if first <= at <= last):
            one, numbers = periods[place], self._numbers_at_end.get(place)
            if flight <= one.since.flight:  # so it reached the drone through other motes, after the visit
                found += [one] * (is_unordered or at_s > one.since.at_s + AGREES_WITHIN_S or not found)
            elif flight <= one.until.flight:
                found.append(one)
            elif self._rules_out(one, numbers, number):
                continue
            elif at_s <= one.late_until_s(windows, landed_s, at_s):
                found.append(one)
            # A clock that was found wrong may have been further ahead before. So any stamp may be of a boot
            # that ended in that period, or of one that no visit met, if it came home soon after.
            elif one.leads_s and numbers:
                has_ended_there = 0 < first == place and last == len(periods) - 1
                found += [one] * (has_ended_there or self._flights.follows_closely(flight, one.until.at_s))
        return found or periods[first : last + 1]

    def _rules_out(self, period: Period, numbers: BootNumbers | None, number: int) -> bool:
        """Whether a reading that a later flight brought is not of this period, whatever its stamp.

        `numbers` are those at the period's end. They decide if one boot ran through all of it.
        """
        if not period.is_one_boot:
            return False
        if numbers and numbers.first is not None:
            return not numbers.follows(number)
        if numbers:
            return (numbers.next - 1 - number) % NUMBERS >= _BOOT_NUMBERS_MAX
        is_early = bool(period.leads_s) and period.until.flight < self._flights.first_numbered
        return is_early and period.has_kept_all(self._flights.windows)

    def _within(
        self, periods: Sequence[Period], flight: int, from_s: float = -inf, until_s: float = inf
    ) -> tuple[float, float]:
        """The span from `from_s` to `until_s`, cut to the times that the visits around `periods` allow.

        If nothing is left, the span must have been wrong, and the visits' own times are returned.
        """
        first_s = max(periods[0].since.at_s - AGREES_WITHIN_S, 0.0)
        last_s = max(min(periods[-1].until.by_s, self._landed_s(flight)) + VISIT_S_MAX, first_s)
        from_s, until_s = max(from_s, first_s), min(until_s, last_s)
        return (from_s, until_s) if from_s <= until_s else (first_s, last_s)


def _creeping_leads_s(periods: Sequence[Period], measured: Correction | None, is_marked: bool) -> list[float]:
    """The errors of the mote's clock that bound a reading's time, if the clock has only drifted.

    If it may have jumped, the list is empty.
    """
    if measured and abs(measured.step_s) <= max(one.drift_s for one in periods) < inf:
        return [-measured.step_s]
    if is_marked or not all(one.is_steady for one in periods if one.leads_s):
        return []
    return [lead_s for one in periods for lead_s in one.leads_s]
