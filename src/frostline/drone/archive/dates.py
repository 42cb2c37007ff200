"""Deciding which of an archive's times can be trusted. Verdicts and the next flight's deadline use only
those.

The archive's tables keep whatever the drone's clock showed. Such a time is a *date* if the motes or the
operator confirmed that clock, and it has not since proved wrong (clock_history.py). A flight with no date is
*filed*: it gets a time just after the flight before it, and confirms no hour.

A flight is *displaced* if its time is after that of a flight which flew later. It has no date while the later
flight's clock is trusted.

A flight's *cover* is the span of time for which it fetched all that sealed. The *survey state* is what the
drone remembers of rosters, keys, clocks and devices (drone/state/).
"""

from bisect import bisect_left, bisect_right
from collections.abc import Container, Sequence
from functools import cached_property
from itertools import pairwise
from math import inf, nextafter
from typing import NamedTuple

from frostline.drone.clock_check import allowed_s
from frostline.drone.clock_history import sortie_at
from frostline.drone.coverage import Cover, date_of
from frostline.drone.slow_clocks import SlowClocks
from frostline.drone.state import SurveyState

DISPLACED = 2  # in the column `is_undated`. Such a row keeps its cover, and its reports their times


class StoredFlight(NamedTuple):
    """A row of `flights`, without its number."""

    at_s: float
    since_s: float
    in_round_s: int
    finished: int
    given_up_s: float
    began_s: float | None
    is_undated: int
    saves: int


class Dates:
    """Works out each flight's date and cover, or, for a flight with no date, the time at which it is filed.

    Lists and keys are by flight number.
    """

    def __init__(self, stored: Sequence[StoredFlight], rosters: SurveyState) -> None:
        self.covers: list[Cover] = []
        self.joins_from_s: dict[int, float] = {}  # as in a `CoverChain`
        self.undated: dict[int, float] = {}  # when it is filed
        self.misdated: set[int] = set()  # of those: its clock has proved wrong
        self.without_times: set[int] = set()  # of those: all but the ones whose row damage has taken
        self.given_up_s = 0.0
        self._rosters = rosters
        self._sorties: dict[int, dict[int, int]] = {}  # that were trusted, as in `SurveyState.in_the_air_s`
        in_the_air = rosters.clocks.in_the_air_s
        self._wrong = rosters.clocks.history.misdated(in_the_air)
        self._void: dict[int, int] = {}  # the sorties of `misdated`
        self._noted_since_s: float = min(in_the_air, default=inf)  # the first releases noted no sorties
        wrong_s = rosters.clocks.history.misdated_flights_s(in_the_air)
        wrong_s |= _displacing_in_vain(stored, rosters, wrong_s)
        self._filed_s = set[float]()  # the times that the tables give to visits with no date
        starts_s, take_offs_s = sorted(in_the_air), {date_of(one.began_s or 0) for one in stored}
        self._stored = _put_back(stored, in_the_air.keys() - wrong_s)
        at_s = 0.0
        for flight, one in enumerate(self._stored):
            take_off_s = date_of(one.at_s if one.began_s is None else one.began_s)
            is_filed = one.is_undated or one.at_s == nextafter(stored[flight - 1].at_s if flight else 0, inf)
            if take_off_s in in_the_air and (one.is_undated == DISPLACED or not is_filed):
                sorties = self._sorties[flight] = {take_off_s: in_the_air[take_off_s]}
                for place in range(bisect_left(starts_s, take_off_s) + 1, len(starts_s)):
                    if starts_s[place] in take_offs_s:
                        break
                    sorties[starts_s[place]] = in_the_air[starts_s[place]]
            if take_off_s in wrong_s or one.is_undated == DISPLACED:
                self.misdated.add(flight)
                self._void |= self._sorties.get(flight, {})
            if was_never_trusted := self._was_never_trusted(one):
                self._noted_since_s = min(self._noted_since_s, one.began_s or 0)
            if one.is_undated or was_never_trusted or flight in self.misdated:
                self.without_times.add(flight)
            if is_filed or flight in self.without_times:
                self._filed_s.add(one.at_s)
                at_s = self.undated[flight] = nextafter(at_s, inf)
                self.covers.append(Cover(at_s))
            else:
                at_s, self.given_up_s = one.at_s, max(self.given_up_s, one.given_up_s)
                doubts = rosters.clocks.slow_clocks
                if stored[flight].is_undated:  # the clocks that displaced it have dated nothing that it saw
                    later_s = {date_of(other.began_s or 0) for other in stored[flight + 1 :]}
                    doubts = SlowClocks(
                        spells=tuple(spell for spell in doubts.spells if spell.from_s not in later_s)
                    )
                since_s = doubts.latest_s(one.since_s, date_of(at_s))
                self.covers.append(Cover(at_s, since_s, one.in_round_s))
                if joins_s := rosters.deadline.joins_from_s.get(flight):
                    self.joins_from_s[flight] = doubts.latest_s(joins_s, date_of(at_s))

    def _was_never_trusted(self, flight: StoredFlight) -> bool:
        """Whether this is a real flight that was killed, or is still waiting, before motes agreed with its
        clock.
        """
        rosters = self._rosters
        if flight.finished or flight.began_s is None or not rosters.devices.lives:
            return False
        if not rosters.clocks.in_the_air_s:
            return not rosters.clocks.set_s
        return date_of(flight.began_s) not in rosters.clocks.in_the_air_s

    def has_sorties(self, flight: int) -> bool:
        """Whether the survey state says when this flight was in the air, by a clock that was trusted."""
        return flight in self._sorties

    def is_report_dated(self, flight: int, heard_s: float) -> bool:
        """Whether `heard_s`, the time of a mote's report to this flight, can be trusted.

        A dated flight may have had a sortie that was killed before its clock was trusted.
        """
        if flight in self.undated:
            return flight not in self.without_times and heard_s != self._stored[flight].at_s
        if flight not in self._sorties or _is_within(self._sorties[flight], heard_s):
            return True
        sortie = sortie_at(
            self._rosters.clocks.in_the_air_s, heard_s
        )  # another team may have taken off in between
        is_a_first = any(sortie == next(iter(some)) for some in self._sorties.values())
        return sortie is not None and not is_a_first

    def is_visit_dated(self, heard_s: float) -> bool:
        """Whether `heard_s`, the time of a mote's last visit, can be trusted.

        It is judged by the time alone, since the archive does not store which flight made that visit.
        """
        if heard_s in self._filed_s:
            return False
        is_trusted = heard_s < self._noted_since_s or _is_within(self._rosters.clocks.in_the_air_s, heard_s)
        return is_trusted and not _is_within(self._void, heard_s)

    def flights_at(self, clock_s: float) -> list[int]:
        """The flights during which a drone's clock may have shown `clock_s`, or [-1] if that is before them
        all.

        There are several only if a wrong clock has shown the time of another flight.
        """
        found = [
            flight
            for first_s, (last_s, flights) in self._undated_sorties.items()
            if first_s - 1 <= clock_s <= last_s
            for flight in flights
        ]
        place = bisect_right(self._dated, clock_s + 1, key=lambda flight: self.covers[flight].at_s)
        flight = self._dated[place - 1] if place else -1
        return [*found, flight] if not found or _is_within(self._sorties.get(flight, {}), clock_s) else found

    @cached_property
    def _dated(self) -> list[int]:
        return [flight for flight in range(len(self.covers)) if flight not in self.undated]

    @cached_property
    def _undated_sorties(self) -> dict[int, tuple[int, list[int]]]:
        """The sorties that set motes' clocks but have no date.

        It maps each one's start to its end, and to the flights that it may belong to.
        """
        flights = {first_s: flight for flight, some in self._sorties.items() for first_s in some}
        flights |= {date_of(self._stored[one].began_s or 0): one for one in self.undated}
        unplaced = [flight for flight in self.undated if flight not in self._sorties]
        return {
            first_s: (last_s, [flights[first_s]] if first_s in flights else unplaced)
            for first_s, last_s in self._rosters.clocks.in_the_air_s.items()
            if first_s not in flights or flights[first_s] in self.undated
        }

    @cached_property
    def misleading(self) -> list[int]:
        """The flights that may have set a mote's clock wrongly.

        Only the operator confirmed such a flight's clock, and a later visit had to undo its correction of a
        mote. Either the drone's clock was wrong, or that mote's jumped there and back. One mote cannot show
        which.
        """
        clocks = self._rosters.clocks
        unproved = {first_s: clocks.in_the_air_s.get(first_s, first_s) for first_s in clocks.history.unproved}
        undone_s = (
            found_s
            for jumps in clocks.jumps.values()
            for (_, found_s, lead_s), (_, next_s, next_lead_s) in pairwise(jumps)
            if abs(lead_s + next_lead_s) <= allowed_s(abs(next_s - found_s) + abs(lead_s)) < abs(lead_s)
        )
        flights = {one for at_s in undone_s if _is_within(unproved, at_s) for one in self.flights_at(at_s)}
        return sorted(flights.intersection(self._dated))

    def set_clocks_until_s(self, flight: int) -> float:
        """The last time at which a dated flight is known to have been in the air, and so able to
        set clocks.
        """
        return 0 if flight in self.undated else max(self._sorties.get(flight, {}).values(), default=0)

    def latest_s(self, dated_s: float) -> float:
        """The latest true time that the date `dated_s` may stand for, if the drone's clock may have been
        slow.
        """
        return self._rosters.clocks.slow_clocks.latest_s(dated_s)

    def may_be_wrong(self, dated_s: float) -> bool:
        """Whether a clock that has proved slow or fast may have shown this time."""
        is_undated = not self.undated.keys().isdisjoint(self.flights_at(dated_s))
        return is_undated or self._rosters.clocks.slow_clocks.may_be_wrong(dated_s)

    def filed_if_wrong_s(self, clock_s: float) -> list[float]:
        """For the flights whose wrong clocks showed `clock_s`, the times at which the archive files them
        instead.
        """
        wrong = self.misdated & self._sorties.keys()
        return [self.undated[flight] for flight in wrong if _is_within(self._sorties[flight], clock_s)]

    def fetched_s(self, in_doubt_from_s: float = inf, has_emptied_all: bool = False) -> float:
        """The latest time at which the archive is known to have had all that the motes held, or 0.

        Times that depend on a wrong clock are ignored. So are times from `in_doubt_from_s` on, when a flight
        that this archive lacks may have flown, unless the drone then emptied every mote (`has_emptied_all`).
        """
        unshown = {sortie: one.shown_s - 2 for sortie, one in self._wrong.items()}
        claimed_s, emptied_s = self._rosters.deadline.claimed_s, self._rosters.deadline.emptied_s
        times_s = [at_s for at_s in (claimed_s, emptied_s) if at_s + 1 < in_doubt_from_s]
        times_s += [emptied_s] * has_emptied_all
        sound_s = (
            at_s for at_s in times_s if not (_is_within(self._void, at_s) or _is_within(unshown, at_s))
        )
        return max(sound_s, default=0)

    def undated_at(self, take_off_s: float) -> int | None:
        """The undated flight whose clock showed `take_off_s` at its take-off, or None."""
        began_s = {flight: self._stored[flight].began_s for flight in self.undated}
        return next(
            (flight for flight, at_s in began_s.items() if at_s and date_of(at_s) == take_off_s), None
        )


def _is_within(sorties: dict[int, int], at_s: float) -> bool:
    """Whether one of these sorties was in the air at `at_s`.

    Unlike `sortie_at`, it is quick for recent times.
    """
    return any(first_s - 1 <= at_s <= last_s for first_s, last_s in reversed(sorties.items()))


def _displacing_in_vain(stored: Sequence[StoredFlight], rosters: SurveyState, wrong_s: set[int]) -> set[int]:
    """The take-off times of the flights that displaced another, but whose own clocks must have been the slow
    ones.

    That shows when the motes that such a flight set are later found to lag, or other motes agree with the
    displaced clock.
    """
    standing_s = rosters.clocks.in_the_air_s.keys() - wrong_s
    take_offs_s = [at_s for one in stored if (at_s := date_of(one.began_s or 0)) in standing_s]
    if take_offs_s == sorted(take_offs_s):
        return set()
    unproved, seem_slow = (
        rosters.clocks.history.unproved,
        rosters.clocks.history.findings(rosters.clocks.in_the_air_s),
    )
    clocks = [unproved[at_s].clock if at_s in unproved else None for at_s in take_offs_s]
    slow_s = set()
    for place, (at_s, clock) in enumerate(zip(take_offs_s, clocks, strict=True)):
        if clock is not None:
            displaced = {clocks[other] for other in range(place) if take_offs_s[other] > at_s} - {clock}
            if displaced and (clock in seem_slow or not displaced.isdisjoint(clocks[place:])):
                slow_s.add(at_s)
    return slow_s


def _put_back(stored: Sequence[StoredFlight], standing_s: Container[int]) -> list[StoredFlight]:
    """The flights, with the date given back to each that was displaced only by a clock which has proved
    wrong.

    `standing_s` has the take-offs of the flights whose clocks have not proved wrong.
    """
    flights, later_s = list(stored), inf
    for flight, one in reversed(list(enumerate(stored))):
        if one.began_s is None:  # damage has taken its row, which may have displaced any
            break
        if date_of(one.began_s) in standing_s and one.began_s <= later_s:
            later_s = one.began_s
            if one.is_undated == DISPLACED:
                flights[flight] = one._replace(at_s=one.began_s, is_undated=0)
    return flights
