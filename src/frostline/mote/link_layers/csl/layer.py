"""Coordinated sampled listening: its parts put together, to give the radio one order at a time.

timing.py       the times on which motes agree
link_clock.py   this mote's clock;  clock_model.py  a neighbour's;  peers.py  all that is known of a neighbour
sampler.py      how often to sample
agenda.py       the steps that have been agreed with neighbours
outbox.py       what waits;  aim.py  where a call is put;  caller.py, callee.py  the ends of an exchange
keep_alive.py   calls to idle and to silent neighbours
beacons.py      frames for anyone;  discovery.py  finding and being found;  search.py  when to sweep
jumps.py        a clock that keeps jumping;  snapshot.py  what outlasts a reboot
drone_cover.py  making up for a standby sample that was left out
on_time.py      the radio's time, against promise 6
"""

from collections.abc import Callable, Sequence
from math import inf
from typing import ClassVar, Final

from frostline.formats.cc2420 import TICKS_PER_S
from frostline.formats.ordering import dict_in_order
from frostline.mote.link.context import LinkContext
from frostline.mote.link.mac import Parcel
from frostline.mote.link.orders import SAMPLE_TICKS, ticks
from frostline.mote.link.timed_orders import ANYONE, Action, Heard, Outcome, TimedOrder, Transmit
from frostline.mote.link_layers.csl.agenda import NOTICE, Step
from frostline.mote.link_layers.csl.beacons import SendBeacon
from frostline.mote.link_layers.csl.callee import HearCall
from frostline.mote.link_layers.csl.caller import Caller
from frostline.mote.link_layers.csl.clock_model import COMPENSATED
from frostline.mote.link_layers.csl.discovery import Discovery, HearBeacon
from frostline.mote.link_layers.csl.drone_cover import ExtraSample, cover_for_drone
from frostline.mote.link_layers.csl.jumps import UNSTEADY_FOR
from frostline.mote.link_layers.csl.keep_alive import KeepAlive
from frostline.mote.link_layers.csl.on_time import OnTime, frames_for
from frostline.mote.link_layers.csl.outbox import Outbox
from frostline.mote.link_layers.csl.station import Station
from frostline.mote.link_layers.csl.timing import (
    FRAME_TICKS,
    GAP,
    STANDBY,
    STANDBY_PERIOD,
    level_for,
    period_of,
)

_ORDER_MAX: Final = ticks(120)  # so that the temperature is followed, and the radio's time is charged
_UNSTEADY_ORDER_MAX: Final = ticks(2)  # so that the mote can leave a jump out of its timers, and little else
_JAMMED_SAMPLE: Final = 2 * FRAME_TICKS + GAP // 8  # the longest. One that senses anything ends its order
_EXCHANGE_FRAMES: Final = 6  # that are reserved between exchanges, so that none waits for the flash
ORDERS_MAX: Final = 3  # that are remembered: the radio's, one on its way, and one that replaces that
_ENGAGED: Final = 3 * GAP // 2  # before a firm step, in which it takes no samples
_AWAITED_MAX: Final = 8  # calls and beacons, since anybody can send a wake-up frame
_CHECK_WITHIN: Final = ticks(12 * 60)  # for a call to each neighbour, when the clock is in doubt


class Csl:
    """Implements `Mac`. The mote calls `read_clock` first, and `next_order` last."""

    station_type: ClassVar[type[Station]] = Station

    def __init__(self, context: LinkContext, train_room: Callable[[int], int]) -> None:
        config = context.config
        self.station = station = self.station_type(
            config.mote, config.mesh_key, context.rng, context.budget, context.neighbours, context.is_member
        )
        self.outbox = Outbox()
        self._on_time = OnTime(context.budget)
        self._keep_alive = KeepAlive(station, self.outbox)
        self._caller = Caller(station, self._keep_alive, self.outbox, train_room)
        self.discovery = Discovery(station, self._keep_alive, self._on_time)
        station.peers.on_doubt = self.doubt_clock
        self._steps: dict[Action, Step] = dict_in_order()  # of the orders that the radio may have
        self._frames_ordered = 0  # at most, by any of those
        self._committed_at = inf  # when the radio begins the action of the last order
        self._busy_since = inf  # the start of a step that has just ended
        self._has_news = True

    # The protocol's side

    def send(self, parcel: Parcel, to: int) -> None:
        peer = self.station.peers.table.get(to)
        if peer and not (peer.failures and self.station.clock.now < peer.held_until):
            self.outbox.add(to, parcel)
            self._has_news = True
        else:
            parcel.end(False)

    def withdraw(self, parcel: Parcel, to: int) -> None:
        if queue := self.outbox.queues.get(to):
            queue.withdraw(parcel)
            self._has_news = True

    def acknowledge_with(self, note: int) -> None:
        self.station.ack_note = note
        self._has_news = True

    def share(self, burst: list[tuple[bytes, Sequence[int]]]) -> None:
        self._caller.share(burst)
        self._has_news = True

    def can_share(self) -> bool:
        return self._caller.shared is None

    def try_briefly(self, neighbour: int) -> None:
        if queue := self.outbox.queues.get(neighbour):
            queue.is_brief = len(queue.messages) + len(queue.sent or ()) == 1 and not queue.train

    def cancel(self, kinds: frozenset[type], neighbour: int | None = None) -> None:
        for mote, queue in self.outbox.queues.items():
            if neighbour is None or mote == neighbour:
                queue.discard(kinds)
                self._has_news = True

    def is_sending(self, kind: type) -> bool:
        return any(queue.holds(kind) for queue in self.outbox.queues.values())

    def expect_calls(self, reason: str, period_s: float, in_s: float, for_s: float) -> None:
        start = self.station.clock.now + in_s * TICKS_PER_S
        if self.station.sampler.expect(reason, level_for(period_s), start, start + for_s * TICKS_PER_S):
            self._has_news = True

    def failures(self, neighbour: int) -> int:
        peer = self.station.peers.table.get(neighbour)
        return peer.failures if peer else 1

    def latency_s(self, neighbour: int) -> float:
        peer = self.station.peers.table.get(neighbour)
        return period_of(self.station.sampler.level_of(peer) if peer else STANDBY) / TICKS_PER_S

    def measure(self, neighbour: int) -> None:
        if peer := self.station.peers.table.get(neighbour):
            self._keep_alive.call_back(peer, 0)
            self._has_news = True

    def note_connected(self, lacks_motes: bool) -> None:
        """If it was cut off until now, the neighbours that it lost meanwhile are on the side it has met."""
        search, now = self.discovery.search, self.station.clock.now
        if search.is_cut_off(now):
            self._keep_alive.call_lost(search.connected_at)
        search.note_connected(now, lacks_motes)

    def note_absence(self, since: float = -inf) -> None:
        """It has been down or paused since then, and may need wide windows to find its neighbours again."""
        self._keep_alive.renew()
        self.doubt_clock(since)

    def doubt_clock(self, since: float = -inf) -> None:
        """It may have jumped since then, or all may be well. The neighbours' answers will tell."""
        station = self.station
        station.peers.doubted_at = station.clock.now
        self.discovery.search.doubt_clock(station.clock.now, since)
        for peer in station.peers.table.values():
            wait = UNSTEADY_FOR / 2 if station.jumps.is_unsteady else _CHECK_WITHIN * station.rng.random()
            self._keep_alive.call_within(peer, wait)

    # The radio's side

    def take_outcome(self, outcome: Outcome) -> None:
        station = self.station
        self._on_time.charge(outcome.frames_sent, outcome.on_s)
        if outcome.celsius is not None:
            station.peers.wander = COMPENSATED
            station.clock.note_temperature(outcome.celsius)
        action, heard = outcome.order.action, outcome.heard
        step = self._steps.get(action) if action else None
        self._end_orders()
        if heard:
            station.listened_at = station.clock.now
        if step and (outcome.has_acted or outcome.was_missed):
            station.agenda.remove(step)
            self._busy_since = step.start
            if outcome.has_acted:
                step.finish(outcome)
            else:
                step.miss()
        if outcome.has_acted:
            if not isinstance(action, Transmit) or action.wants_ack or outcome.was_busy:
                station.listened_at = station.clock.now
            elif isinstance(step, SendBeacon):
                self.discovery.poll()
            return
        if outcome.was_busy or (heard and heard[0].to != ANYONE):
            station.sampler.follow_up()
        if heard and (outcome.frames_sent or station.budget.frames_left()):
            self._take_sampled(heard[0])
        if station.clock.now >= self.discovery.due_at + (_ORDER_MAX if heard else 0):
            self.discovery.poll()

    def take_interruption(self) -> None:
        """The mote was paused or its clock has jumped, so nobody can say what the radio did."""
        self._on_time.charge_unknown(self._frames_ordered)
        self._end_orders()
        self.station.agenda.steps.clear()
        self.station.agenda.add(ExtraSample(self.station))
        self._caller.shared = None
        for queue in self.outbox.queues.values():
            queue.aim = None
        self.station.jumps.note_jump()
        self.note_absence(self.station.clock.before)

    def take_back_order(self) -> None:
        """The radio has not been given the last."""
        self._committed_at = inf
        self._has_news = True

    def _end_orders(self) -> None:
        self._steps.clear()
        self._frames_ordered = 0
        self._committed_at = inf
        self._has_news = True

    def _take_sampled(self, heard: Heard) -> None:
        station = self.station
        if heard.rendezvous is None:
            if heard.to == ANYONE:
                self.discovery.on_beacon(heard)
            else:
                self._caller.callee.take_call(heard)
            return
        at = station.clock.during(heard.rendezvous)
        awaited = 0
        for step in station.agenda.steps:
            if isinstance(step, (HearBeacon, HearCall)):
                awaited += 1
                if step.start <= at <= step.end or awaited >= _AWAITED_MAX:
                    return
        if at > station.clock.now + STANDBY_PERIOD + 2 * GAP:
            return
        if heard.to == ANYONE:
            self.discovery.await_beacon(heard.sender, at)
        else:
            self._caller.callee.await_call(heard.sender, at)

    def next_order(self) -> TimedOrder | None:
        """A new order, if the radio has none, or if anything has changed and there is time to tell it."""
        if not self._has_news:
            return None
        station = self.station
        now, sampler = station.clock.now, station.sampler
        if now >= self._committed_at:
            return None
        if self._keep_alive.due_at <= now + TICKS_PER_S:
            self._keep_alive.poll()
        has_frames = station.budget.frames_left() > 0
        if not has_frames:
            for mote in list(self.outbox.queues):
                self.outbox.give_up(mote)
        sampler.update(has_frames)
        cover_for_drone(station, min(self._busy_since, now))
        self._has_news, self._busy_since = False, inf
        longest = _UNSTEADY_ORDER_MAX if now < station.jumps.unsteady_until else _ORDER_MAX
        until = min(now + longest, sampler.changes_at, self._keep_alive.due_at)
        order = TimedOrder(
            sampler.sampling, station.ack() if has_frames else None, None, station.clock.tick(until) + 1, True
        )
        step = self._add_action(order, until) if station.agenda.steps or self.outbox.queues else None
        # What the order may spend is reserved on flash, so that no crash can make the budget forget it.
        if step and step.is_firm and step.start < now + _ENGAGED:
            order.sampling = None
            frames = max(step.frames, frames_for(step.end - step.start))
        else:
            on_ticks = (
                (step.start if step else until) - now
            ) / sampler.period * SAMPLE_TICKS + _JAMMED_SAMPLE
            frames = (
                max(step.frames, frames_for(on_ticks + step.end - step.start))
                if step
                else frames_for(on_ticks)
            )
            frames += 0 if station.listened_at == now else _EXCHANGE_FRAMES
        station.budget.planned = self._frames_ordered = max(self._frames_ordered, frames)
        self._committed_at = step.start - NOTICE if step else inf
        return order

    def _add_action(self, order: TimedOrder, until: float) -> Step | None:
        """Of the first step that is possible, unless that comes well after the order's end."""
        agenda, now = self.station.agenda, self.station.clock.now
        while True:
            step = agenda.first(now)
            if step and step.start > until + 2 * GAP:
                step = None
            if self.outbox.queues and not (step and step.is_firm and step.start < now + _ENGAGED):
                step = self._caller.next_call(step.start if step else until + 2 * GAP) or step
            if step is None:
                return None
            if action := step.action():
                order.action = action
                self._steps[action] = step
                if len(self._steps) > ORDERS_MAX:
                    del self._steps[next(iter(self._steps))]
                return step
            agenda.remove(step)
            step.miss()
