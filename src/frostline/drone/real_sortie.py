"""One sortie of a real drone: when it goes on with an earlier flight, calls the roll, pauses or lands.

A roll call writes off every mote that did not answer, so it is called only if all may have been met.

- It must be the flight's last sortie, and nothing may have cut that short.
- If the radio was down for long, the sorties have no numbers, or the roll call was only inherited from an
  earlier sortie, every member of the roster must have answered.

The command line gives this module a radio and an open archive, and reports what came of the sortie.

To *write off* a mote is to strike it off the roster. The *orders* are what the operator asked of this flight,
and the *survey state* is what the drone remembers of rosters, keys, clocks and devices.
"""

from collections.abc import Callable, Collection, Iterator
from dataclasses import replace
from functools import partial
from math import inf

from frostline.device.drone_radio import DroneTraffic
from frostline.drone.archive import Archive
from frostline.drone.clock_check import ClockCheck
from frostline.drone.encounters import Encounters
from frostline.drone.flight import Flight, FlightSetup, PausedFlight, VisitSummary, find_a_mote
from frostline.drone.orders import Orders, obey
from frostline.drone.sorties import Paused, flight_to_repeat, read_paused
from frostline.drone.state import SurveyState
from frostline.drone.visit_client import probe_for
from frostline.errors import UserError
from frostline.formats.survey import DIRECT, Survey, ids_max
from frostline.geo.places import Places, name_differences

_SORTIES_MIN = 2  # of a flight whose sorties have no numbers


def with_every_id(survey: Survey, archive: Archive, orders: Orders) -> Survey:
    """The survey, extended to the ids that the archive or the orders have.

    Its file may be older than those.
    """
    listed = () if orders.named is None else (*orders.named, *orders.retire)
    counts = (mote + 1 for mote in listed if mote < ids_max(survey.deployed))
    return replace(survey, added=max(survey.motes, len(archive.motes()), *counts) - survey.deployed)


class RealSortie:
    """One sortie of a real drone, from its take-off to its pause or landing.

    Call `find_a_mote` and `take_off`, exhaust `visits` and `briefings`, and then `pause` or land `flight`.
    Nothing is written before `take_off`, so a sortie that meets no mote leaves the archive as it was.
    """

    flight: Flight

    def __init__(
        self,
        survey: Survey,
        places: Places,
        orders: Orders,
        archive: Archive,
        link: DroneTraffic,
        speed: float,
        is_told_to_land: Callable[[], bool],
    ) -> None:
        """Prepare the sortie. `speed` is how many seconds of the survey pass in one second of the link's."""
        self._archive, self._link, self._is_told_to_land = archive, link, is_told_to_land
        self.rosters = rosters = _state_to_fly_with(archive, survey, places)
        self.earlier = earlier = _flight_that_goes_on(archive, survey, link.now_s(), orders)
        self.is_call_inherited = earlier is not None and orders.inherits_a_call(earlier)
        self.changes = (earlier or orders).changes
        self.orders = _carry_out(orders, earlier, rosters, survey, link.now_s())
        self.motes = [mote for mote in range(survey.motes) if mote not in rosters.members.retired]
        if strangers := set(orders.give_key).difference(self.motes):
            raise UserError(
                f"--give-key: mote {min(strangers)} is retired, or is not in the survey's file; --reinstate"
                " it, or give the drone the newest file"
            )
        sortie = self.orders.sortie
        clock = ClockCheck(
            orders.trust_clock, len(self.motes), rosters.clocks.set_s, sortie.of or _SORTIES_MIN
        )
        lead_s = max([0, *(one.at_s - link.now_s() for one in archive.flights()[-1:])])
        self.setup = FlightSetup(
            survey,
            places.positions_m,
            rosters,
            lambda _: None,
            places.geography,
            clock,
            roster_witnesses=inf,
            may_be_a_backup=True,
            expect=link.expect,
            is_recovery=orders.recover is not None,  # also if its first sortie is flown again
            vouched_for={*orders.give_key, *self.changes.vouched_for},
            calls_roll=self.orders.roll_call,
            nonce_lead_s=lead_s,
            has_later_sorties=not sortie.is_last,
        )
        self.encounters = Encounters(
            link.call,
            link.now_s,
            orders.wait_s * speed,
            self.is_cut_short,
            lambda heard, unheard: link.verify(
                partial(probe_for, survey, link.now_s() + lead_s), heard, unheard
            ),
            radios_sleep=survey.link_layer != DIRECT,
        )
        self.other_formats: dict[int, int] = {}  # by mote that refused the drone before the take-off
        self.spared: set[int] = set()  # the members for whose sake it called no roll
        is_begun_anew = not (earlier or orders.start_over or sortie.is_last)
        self.has_given_up_a_flight = is_begun_anew and archive.paused() is not None

    def is_cut_short(self) -> bool:
        return self._is_told_to_land() or self._link.is_down

    def find_a_mote(self) -> bool:
        """Wait until a mote opens a visit, and return whether one did."""
        return find_a_mote(self.setup, self._link, self.encounters, self.motes, self.other_formats)

    def take_off(self) -> None:
        """Begin the flight in the archive, or go on with it, and save the operator's orders to the disk."""
        if earlier := self.earlier:
            self._link.traffic.update(earlier.traffic)
            self.encounters.answered |= earlier.answered
            self.encounters.verified |= earlier.flight.answered | earlier.flight.replied
        with self._archive.saving():
            self.flight = Flight(self.setup, self._link, self._archive, earlier and earlier.flight)
            self.flight.other_formats.update(self.other_formats)
            self.flight.retire(self.orders.retire)
            if not (earlier or self.orders.sortie.is_last):  # so that a kill loses no order and no mote
                self._keep_for_the_next(self.flight.so_far(), flown=())

    def visits(self) -> Iterator[VisitSummary]:
        return self.flight.fly_past(self.encounters, self._ends_the_flight)

    def briefings(self) -> Iterator[int]:
        """Call the roll if that is ordered and safe. Yields each mote that the drone goes back to."""
        if not self.orders.roll_call or not self._ends_the_flight() or self.is_cut_short():
            return
        if self._link.may_have_missed_motes or not self.orders.sortie.of or self.is_call_inherited:
            self.spared = {mote for mote in self._unanswered() if mote in self.rosters.members.standing}
        if not self.spared:
            yield from self.flight.call_roll(self.encounters.meet)

    @property
    def has_added_nothing(self) -> bool:
        """Whether this sortie continues a flight, and no visit of it got far enough even to
        compare clocks.
        """
        return self.earlier is not None and not self.flight.clock.is_trusted and not self.flight.clock.leads_s

    @property
    def must_land(self) -> bool:
        """Whether the flight ends with this sortie. It ends early if the clock is in doubt or the archive is
        stale.
        """
        flight = self.flight
        is_in_doubt = not flight.clock.is_trusted or flight.has_two_clocks
        return self._ends_the_flight() or is_in_doubt or flight.has_met_a_newer_roster

    def pause(self) -> Paused:
        """Leave the flight for its next sortie."""
        is_whole = not (self._link.may_have_missed_motes or self.is_cut_short())
        with self._archive.saving():
            return self._keep_for_the_next(self.flight.pause(), [self.orders.sortie.number] * is_whole)

    def _unanswered(self) -> set[int]:
        return set(self.motes) - self.flight.answered

    def _ends_the_flight(self) -> bool:
        """Whether this sortie is the flight's last, and went well enough to end it.

        If its radio failed, the flight stays open, so that only this sortie need be flown again.
        """
        has_missed = self._link.is_down or (self._link.may_have_missed_motes and self._unanswered())
        return self.orders.sortie.is_last and not (self.earlier and has_missed and not self.flight.roll_call)

    def _keep_for_the_next(self, state: PausedFlight, flown: Collection[int]) -> Paused:
        paused = Paused(
            state,
            self._link.now_s(),
            self.orders.roll_call,
            False,
            self._link.traffic,
            self.encounters.answered,
            frozenset(flown).union(self.earlier.flown if self.earlier else ()),
            self.orders.sortie.of,
            self.changes,
            self.is_call_inherited,
        )
        paused.keep_in(self._archive)
        return paused


def _state_to_fly_with(archive: Archive, survey: Survey, places: Places) -> SurveyState:
    rosters = archive.rosters() or SurveyState.at_deployment(survey.deployed)
    if archive.has_lost_its_rosters():
        rosters.staleness.note_lost()
    if name_differences(archive.places(), places):
        rosters.facts.note_mended_layout()
    rosters.upgrade(survey, {row.mote: row.health.roster_version for row in archive.motes() if row.health})
    return rosters


def _flight_that_goes_on(archive: Archive, survey: Survey, now_s: float, orders: Orders) -> Paused | None:
    if not orders.sortie.is_first:
        return read_paused(archive, survey, now_s)
    if orders.start_over:
        return None
    return flight_to_repeat(archive, survey, now_s, orders.sortie, orders.changes)


def _carry_out(
    orders: Orders, earlier: Paused | None, rosters: SurveyState, survey: Survey, now_s: float
) -> Orders:
    """Apply the orders to the survey state in memory, and return those that are left for this sortie."""
    if earlier or orders.named is None:  # or else the operator lists the motes anew
        rosters.retire_the_unnamed(survey)
    if earlier:
        return orders.after(earlier)
    rosters.staleness.date_recovery(0)  # a recovery that still has no date was killed
    return obey(orders, rosters, survey, now_s)
