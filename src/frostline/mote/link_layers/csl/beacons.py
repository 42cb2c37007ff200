"""Sending and hearing *beacons*: broadcasts that tell anyone in range of a mote's clock, and measure its
links.

Beacons come in a *series*. The first few are *calling* beacons. Each follows enough wake-up frames to reach
any mote that is listening often. The rest are *measuring* beacons, for which those motes then listen at known
times. They are seconds apart, because frames that are close together are lost together. The last few say how
well the others were heard. When all motes boot together, a test of all channels (sounding.py) takes the place
of most measuring beacons.

A *sweep* (search.py) is a series whose first wake-up frames last long enough to reach sleeping motes, and a
partial one is a last beacon alone. A *step* is one planned action of the radio.
"""

from typing import Final

from frostline.formats.csl import Beacon, open_beacon, pack_beacon
from frostline.mote.link.orders import SAMPLE_TICKS, ticks
from frostline.mote.link.timed_orders import ANYONE, Action, Heard, Outcome, Receive, Transmit
from frostline.mote.link_layers.csl.agenda import Step
from frostline.mote.link_layers.csl.aim import Aim, wake_ups_for
from frostline.mote.link_layers.csl.peers import Peer
from frostline.mote.link_layers.csl.sounding import Soundings
from frostline.mote.link_layers.csl.station import Station
from frostline.mote.link_layers.csl.timing import (
    DENSE,
    FRAME_TICKS,
    ROUNDING,
    STANDBY_PERIOD,
    period_of,
    place_in_series,
)

CALLING: Final = 10  # so that a link which delivers half is seldom missed
BEACONS: Final = CALLING + 24  # enough to tell a good link from a grey one
_REPORTING: Final = 4
_CALLING_EVERY: Final = ticks(7)  # so that the wake-up frames of a neighbourhood seldom overlap
_MEASURING_EVERY: Final = ticks(2.5)
CALLING_TICKS: Final = CALLING * _CALLING_EVERY
_BEFORE_SOUNDING: Final = 4  # measuring beacons, which give the sender's rate
SOUNDING_AFTER: Final = CALLING_TICKS + _BEFORE_SOUNDING * _MEASURING_EVERY  # from the start of its series
_ANSWER: Final = ticks(2)  # from a search until the answers begin
_SWEEP_TRIES: Final = 8  # on average, while the channel is busy
_ERRORS: Final = 3  # standard deviations of a beacon's time for which a mote listens, either way
_GUARD_MAX: Final = ticks(0.005)
_FAINT: Final = 0.2  # a link that has delivered less, after
_FAINT_AFTER: Final = 8  # so many beacons, is measured no further


def time_in_series(sender: int, number: int) -> int:
    if number < CALLING:
        return place_in_series(sender, number, _CALLING_EVERY)
    return CALLING_TICKS - CALLING * _MEASURING_EVERY + place_in_series(sender, number, _MEASURING_EVERY)


def _number_after(number: int, is_sounded: bool) -> int:
    return BEACONS - _REPORTING if is_sounded and number + 1 == CALLING + _BEFORE_SOUNDING else number + 1


class SendBeacon(Step):
    """The step that sends one beacon, and schedules the next of its series. The series `began` at
    that time.
    """

    def __init__(
        self, station: Station, session: int, is_search: bool, began: float, number: int, window: int = 0
    ) -> None:
        at = began + time_in_series(station.mote, number)
        wake_ups = wake_ups_for(window or period_of(DENSE)) if window or number < CALLING else 0
        self._aim = Aim(2 * at - Aim(at, wake_ups).call_at, wake_ups)
        super().__init__(self._aim.start, at + FRAME_TICKS)
        self._station = station
        self._session = session
        self._is_search = is_search
        self._began = began
        self._number = number
        self._window = window
        self._is_sounded = abs(began + SOUNDING_AFTER - station.sounds_at) < 1
        self._report: tuple[tuple[int, ...], bool] = (), False
        if number >= BEACONS - _REPORTING and not wake_ups:
            station.links.refresh()
            self._report = station.links.links_to_tell()

    def action(self) -> Action | None:
        station = self._station
        if not station.budget.bulk_left():
            return None
        links, lists_all = self._report
        aim = self._aim
        at = station.clock.tick(aim.call_at)
        beacon = Beacon(
            self._is_search,
            station.jumps.is_unsteady,
            station.clock.stamp(at),
            self._session,
            self._number,
            lists_all,
            links,
            self._is_sounded,
        )
        frame = pack_beacon(station.key, station.mote, beacon, station.next_key)
        return Transmit(at, ANYONE, [frame], "discovery", aim.wake_ups > 0, False, aim.wake_ups, aim.lead)

    def finish(self, outcome: Outcome) -> None:
        if outcome.was_busy:
            self.miss()
        else:
            self._go_on()

    def miss(self) -> None:
        """Handle a beacon that could not go on time. Usually it is skipped.

        If it begins a sweep, it is tried again a little later, since the sweep would be wasted without it.
        """
        station = self._station
        if self._window and station.budget.bulk_left() and station.rng.randrange(_SWEEP_TRIES):
            periods = 1 + max(station.clock.now - self.start, 0) // STANDBY_PERIOD
            began = self._began + periods * STANDBY_PERIOD
            station.agenda.add(
                SendBeacon(station, self._session, self._is_search, began, self._number, self._window)
            )
        else:
            self._go_on()

    def _go_on(self) -> None:
        station = self._station
        if self._is_search and self._window:
            station.sampler.expect(
                "discovery", DENSE, station.clock.now, station.clock.now + CALLING_TICKS + _ANSWER
            )
        if (number := _number_after(self._number, self._is_sounded)) < BEACONS:
            station.agenda.add(SendBeacon(station, self._session, self._is_search, self._began, number))


def take_beacon(station: Station, heard: Heard) -> tuple[Peer, Beacon] | None:
    """Check a received beacon, and record its sender's clock and links. Return the sender and the beacon, or
    None.

    A sender that is searching for neighbours is added even if the table is full, since it may have no other
    way into the mesh.
    """
    beacon = open_beacon(station.key, heard.sender, heard.frame)
    if beacon is None:
        return None
    time = station.clock.during(heard.tick)
    peer = station.meet(heard.sender, time, beacon.stamp, beacon.is_unsteady)
    if peer is None and beacon.is_search:
        station.peers.make_room_for(heard.sender)
        peer = station.meet(heard.sender, time, beacon.stamp, beacon.is_unsteady)
    if peer is None:
        return None
    if beacon.links or beacon.lists_all:
        station.links.take_early_report(peer.mote, beacon.links, beacon.lists_all)
    return peer, beacon


class MeasureLink(Step):
    """The step that listens for the next beacon of a neighbour's series, timed from the last that
    was heard.
    """

    def __init__(
        self,
        station: Station,
        peer: Peer,
        number: int,
        heard_at: float,
        heard_number: int,
        tally: tuple[int, int],
        soundings: Soundings | None = None,
    ) -> None:
        wait = time_in_series(peer.mote, number) - time_in_series(peer.mote, heard_number)
        clock = peer.clock
        at = heard_at + wait - (clock.offset_at(heard_at + wait) - clock.offset_at(heard_at))
        guard = min(ROUNDING + _ERRORS * clock.error_at(at), _GUARD_MAX)
        super().__init__(at - guard, at + guard, is_firm=False)
        self.peer = peer
        self._station = station
        self._number = number
        self._last = heard_at, heard_number
        self._tally = tally  # of beacons heard, and listened for
        self._soundings = soundings  # if a sounding follows the series

    def action(self) -> Action:
        clock = self._station.clock
        start = clock.tick(self.start)
        give_up = max(clock.tick(self.end), start + SAMPLE_TICKS)
        return Receive(start, give_up, give_up + FRAME_TICKS, self.peer.mote, "discovery")

    def finish(self, outcome: Outcome) -> None:
        station = self._station
        taken = take_beacon(station, outcome.heard[0]) if outcome.heard else None
        is_heard = taken is not None and taken[1].number == self._number
        if is_heard:
            self._last = station.clock.during(outcome.heard[0].tick), self._number
        self._tally = heard, listened = self._tally[0] + int(is_heard), self._tally[1] + 1
        if (link := station.links.table.get(self.peer.mote)) and not self.peer.channels.best:
            link.note_beacons(int(is_heard), 1)
        if listened < _FAINT_AFTER or heard >= _FAINT * listened:
            self.miss()

    def miss(self) -> None:
        station, peer, soundings = self._station, self.peer, self._soundings
        heard_at, heard_number = self._last
        if station.peers.table.get(peer.mote) is not peer:
            return
        if (number := _number_after(self._number, soundings is not None)) < BEACONS:
            station.agenda.add(
                MeasureLink(station, peer, number, heard_at, heard_number, self._tally, soundings)
            )
        if soundings and number > self._number + 1:
            began = heard_at + peer.clock.offset_at(heard_at) - time_in_series(peer.mote, heard_number)
            soundings.follow(peer, began + SOUNDING_AFTER)
