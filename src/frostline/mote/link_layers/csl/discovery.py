"""Finding neighbours whose clocks a mote does not know, and being found by them.

A mote that has no record of its neighbours, or searches for lost ones (a *sweep*, in search.py), listens
often and sends a series of broadcasts called *beacons* (beacons.py). A neighbour that learns something new
from that answers with a series of its own. One that learns something new from any other beacon calls its
sender.

A *sounding* measures a mote's links on all channels (sounding.py). A *step* is one planned action of the
radio.
"""

from math import inf
from typing import Final

from frostline.mote.link.orders import SAMPLE_TICKS, ticks
from frostline.mote.link.timed_orders import Action, Heard, Outcome, Receive
from frostline.mote.link_layers.csl.agenda import Step
from frostline.mote.link_layers.csl.beacons import (
    BEACONS,
    CALLING,
    CALLING_TICKS,
    SOUNDING_AFTER,
    MeasureLink,
    SendBeacon,
    take_beacon,
    time_in_series,
)
from frostline.mote.link_layers.csl.keep_alive import KeepAlive
from frostline.mote.link_layers.csl.on_time import OnTime
from frostline.mote.link_layers.csl.search import Search
from frostline.mote.link_layers.csl.sounding import Soundings
from frostline.mote.link_layers.csl.station import Station
from frostline.mote.link_layers.csl.timing import (
    DENSE,
    FRAME_TICKS,
    GAP,
    STANDBY_PERIOD,
    guard_after,
    period_of,
)

_POLL_EVERY: Final = ticks(100)
_SWEEP_WITHIN: Final = ticks(30)  # at random, for each mote in range, so that sweeps seldom overlap
_ANSWERED_WITHIN: Final = ticks(3 * 60)  # of a sweep, when the series that answer it are over too
_SWEEP_BEACONS: Final = 3  # for which a mote listens once the sweep has woken it
_CALL_BACK: Final = ticks(20)  # at random, so that those who heard one beacon seldom call together
_CALL_BACK_TRIES: Final = 3
_MET_WITHIN: Final = ticks(20 * 60)  # of a boot with all, a neighbour that has heard this mote calls it
_MEASURED_FRAMES: Final = 16  # a link with more evidence is not measured again


class Discovery:
    """Sends series of beacons, and follows those of others."""

    def __init__(
        self, station: Station, keep_alive: KeepAlive, on_time: OnTime, soundings: Soundings
    ) -> None:
        self._soundings = soundings
        self.search = Search(station.peers)
        self._station = station
        self._keep_alive = keep_alive
        self._on_time = on_time
        self._session = station.rng.randrange(256)
        self.due_at = -inf
        self._sweep_at = inf
        self._answered_until = -inf  # while the last sweep has had no answer
        self._covered = station.rng.randrange(STANDBY_PERIOD)  # the phase of the next partial sweep

    def boot(self, is_with_all: bool) -> None:
        """Start discovery for a mote that has booted with no record of its neighbours.

        `is_with_all` means that all motes boot together. All then listen often, and none needs a long sweep.
        """
        if is_with_all:
            self.search.boot_with_all(self._station.clock.now)
        else:
            self.search.boot_alone(self._station.clock.now)
        began = self._send_series(is_search=True)
        if is_with_all:
            self._soundings.begin(began + SOUNDING_AFTER)
            self._station.knows_all_until = began + _MET_WITHIN
        now = self._station.clock.now
        self._station.sampler.expect("discovery", DENSE, now, now + CALLING_TICKS)

    def poll(self) -> None:
        """Start a sweep for lost neighbours, or a sounding, if one is due. Call this within two minutes of
        `due_at`.
        """
        station = self._station
        now = station.clock.now
        self.due_at = now + _POLL_EVERY
        if station.agenda.steps and self._is_sending():
            return
        if not self.search.wants_sweep(now):
            self._sweep_at = inf
            self._soundings.poll()
            if (window := self.search.take_partial(now)) and not station.budget.is_half_spent:
                self._sweep_partly(window)
            return
        if self._sweep_at == inf:
            self._sweep_at = now + _SWEEP_WITHIN * len(station.peers.table) * station.rng.random()
        if self._sweep_at <= now and self._on_time.prepay(STANDBY_PERIOD):
            self._sweep_at = inf
            self.search.note_sweep(now)
            station.peers.own_jump_until = self._answered_until = now + _ANSWERED_WITHIN
            self._send_series(is_search=True, window=STANDBY_PERIOD)

    def _is_sending(self) -> bool:
        return any(isinstance(step, SendBeacon) for step in self._station.agenda.steps)

    def _sweep_partly(self, window: int) -> None:
        station = self._station
        earliest = station.clock.now + window + 8 * GAP
        self._covered += window
        at = earliest + (self._covered - earliest) % STANDBY_PERIOD
        last = BEACONS - 1
        began = at - time_in_series(station.mote, last)
        station.agenda.add(SendBeacon(station, self._session, False, began, last, window))

    def _send_series(self, is_search: bool, window: int = 0) -> float:
        """Schedule a series of beacons, and return the time at which it begins."""
        station = self._station
        now = station.clock.now
        began = now + window + 8 * GAP
        if window:
            began -= time_in_series(station.mote, 0)
        station.agenda.add(SendBeacon(station, self._session, is_search, began, 0, window))
        return began

    def await_beacon(self, sender: int, at: float) -> None:
        """Schedule listening for a beacon from `sender`, at the time `at` that its wake-up frame
        has named.
        """
        station = self._station
        may_be_sweep = at > station.clock.now + 2 * period_of(DENSE)
        peer = station.peers.table.get(sender)
        if may_be_sweep or not (peer and at < peer.followed_until):
            station.agenda.add(HearBeacon(self, station, sender, at, 0 if may_be_sweep else _SWEEP_BEACONS))

    def on_beacon(self, heard: Heard) -> None:
        station = self._station
        before = station.peers.table.get(heard.sender)
        was_lost = before is None or before.failures > 0
        if (taken := take_beacon(station, heard)) is None:
            return
        peer, beacon = taken
        is_news = was_lost or peer.stray is not None or peer.session not in (beacon.session, -1)
        is_news |= beacon.is_search and peer.session == -1
        peer.session = beacon.session
        time = station.clock.during(heard.tick)
        if time < self._answered_until:  # it now knows where those are that missed the sweep
            self._answered_until = -inf
            self._keep_alive.call_lost()
        wants_more = peer.stray is not None or station.links[peer.mote].sent < _MEASURED_FRAMES
        if wants_more and beacon.number + 1 < BEACONS:
            for step in list(station.agenda.steps):
                if isinstance(step, MeasureLink) and (
                    step.peer.mote == peer.mote or step.peer.mote not in station.peers.table
                ):
                    station.agenda.remove(step)
            if not is_news and beacon.number < CALLING:  # two stamps give its rate
                peer.followed_until = time + CALLING_TICKS - time_in_series(peer.mote, beacon.number)
            number = max(beacon.number + 1, CALLING)
            soundings = self._soundings if beacon.is_sounded else None
            station.agenda.add(MeasureLink(station, peer, number, time, beacon.number, (0, 0), soundings))
        if is_news and beacon.is_search and not self._is_sending():
            self._send_series(is_search=False)
        elif is_news and beacon.number == BEACONS - 1:
            self._keep_alive.call_back(peer, _CALL_BACK * station.rng.random())
        elif beacon.is_search and not beacon.number and not self._is_sending():
            # This mote knows the searcher's clock, but the searcher may have lost this mote's.
            self._keep_alive.call_back(peer, _CALL_BACK * station.rng.random(), _CALL_BACK_TRIES)


class HearBeacon(Step):
    """The step that listens for a beacon at an announced time, and for the next if a sweep's
    beacon is lost.
    """

    def __init__(self, discovery: Discovery, station: Station, sender: int, at: float, number: int) -> None:
        guard = guard_after(at - station.clock.now)
        super().__init__(at - guard, at + guard + FRAME_TICKS, is_firm=False)
        self.sender = sender
        self._discovery = discovery
        self._station = station
        self._at = at
        self._number = number

    def action(self) -> Action:
        start, until = self._station.clock.tick(self.start), self._station.clock.tick(self.end)
        return Receive(start, max(until - FRAME_TICKS, start + SAMPLE_TICKS), until, self.sender, "discovery")

    def finish(self, outcome: Outcome) -> None:
        if outcome.heard:
            self._discovery.on_beacon(outcome.heard[0])
        else:
            self.miss()

    def miss(self) -> None:
        if (number := self._number + 1) < _SWEEP_BEACONS:
            at = self._at + time_in_series(self.sender, number) - time_in_series(self.sender, self._number)
            self._station.agenda.add(HearBeacon(self._discovery, self._station, self.sender, at, number))
