"""Agreeing on mesh time, after the Gradient Time Synchronization Protocol (Sommer and Wattenhofer, 2009).

Once a period each mote sends a *sync beacon* at a time that follows from its id, and listens for those of a
few neighbours in turn. It then moves its rate and its time towards the middle of their range. (GTSP takes
the mean, with which two clusters that one link joins need many hours to agree.) No mote is a root.

Times that are far apart are not averaged: the earlier steps to the later. A mote whose clock is in doubt is
*unsettled*. It takes the time of any settled neighbour, and none takes its own.
"""

from math import ceil, copysign, inf
from typing import Final

from frostline.mote.link.orders import SAMPLE_TICKS, ticks
from frostline.mote.link.timed_orders import ANYONE, Action, Heard, Outcome, Receive, Transmit
from frostline.mote.link_layers.csl.agenda import Step
from frostline.mote.link_layers.csl.keep_alive import KeepAlive
from frostline.mote.link_layers.csl.peers import Peer
from frostline.mote.link_layers.csl.station import Station
from frostline.mote.link_layers.csl.timing import CYCLE, DENSE, DRIFT_MAX, FRAME_TICKS, GAP, period_of, signed
from frostline.rivals.mesh_time.clock import APART, SILENT_AFTER, MeshClock, phase_of, residual_of
from frostline.rivals.mesh_time.frame import FREE_WRAP, TRIM_MAX, Sync, open_sync, pack_sync

# These were chosen by measurement (journal/keeping-time.md).
PERIOD_CYCLES: Final = 2
_LISTENS: Final = 3  # neighbours a period, and besides them the one whose time is farthest
_SLEW_GAIN: Final = 0.8  # the share of its distance from the middle that a mote makes up in a period
_FAR_GAIN: Final = 0.3  # and more, of what is beyond
_NOISE: Final = 80  # so many ticks, once the mesh is no longer young

_YOUNG: Final = ticks(30 * 60)  # of mesh time
_BEACON_AT: Final = period_of(DENSE) // 2  # of the link clock's period, which is between two samples
_ERRORS: Final = 2.5  # standard deviations of a beacon's time for which a mote listens, either way
_GUARD_MAX: Final = ticks(0.03)
_WIDE_SPREAD: Final = 100  # ticks, above which it listens to every neighbour, to agree sooner
_FAR: Final = 120  # ticks, beyond which the farthest neighbour is followed in every period
_NEAR: Final = 48  # ticks, which an unsettled mote slews like any other
_UNSETTLED_FOR: Final = ticks(60 * 60)  # enough for mesh time to reach the middle of a region that jumped
_TELL_WITHIN: Final = ticks(20)


class Steering:
    """Plans each period's beacons, and steers the clock by what they said."""

    def __init__(self, station: Station, clock: MeshClock, keep_alive: KeepAlive) -> None:
        self.station = station
        self.clock = clock
        self._keep_alive = keep_alive
        self._doubted_at = -inf
        self._unsettled_until = -inf
        self._steer_at = -inf
        self._heard: list[tuple[bool, float, float | None]] = []  # whether settled; its lead; its rate
        self._step: float | None = None  # that waits for the exchanges in hand to end

    @property
    def is_settled(self) -> bool:
        return self.clock.now >= self._unsettled_until

    def doubt(self) -> None:
        """Mark this mote's clock as unsettled, after a pause or a jump.

        The unsteered clock gets a new origin, so that no neighbour measures a rate across the gap.
        """
        clock = self.clock
        self._doubted_at = clock.now
        self._unsettled_until = clock.now + _UNSETTLED_FOR
        self._steer_at, self._step = -inf, None
        self._heard.clear()
        clock.steered = self.station.rng.random() * FREE_WRAP
        for peer in self.station.peers.table.values():
            residual_of(peer).last_free = None

    @property
    def _cycles(self) -> int:
        """The number of the clock's cycles between sync beacons. It is 1 early in the survey, until the rates
        agree.
        """
        return 1 if self.clock.now + self.clock.ahead < _YOUNG else PERIOD_CYCLES

    @property
    def _period(self) -> int:
        return self._cycles * CYCLE

    def poll(self, may_step: bool) -> None:
        """Steer the clock and plan the next beacons, if that is due. Call this when the radio has
        no order.
        """
        steps = self.station.agenda.steps
        if self._step is not None and may_step and all(isinstance(one, SendSync | HearSync) for one in steps):
            self._take_step(self._step)
        if self.clock.now >= self._steer_at:
            self._steer()
            self._plan()

    def _steer(self) -> None:
        clock = self.clock
        followed = [one for one in self._heard if one[0]] or ([] if self.is_settled else self._heard)
        leads = [lead for _, lead, _ in followed]
        rates = [rate for _, _, rate in followed if rate is not None]
        if self.is_settled or not rates:
            rates.append(clock.trim)
        trim = min(max(_middle(rates), -TRIM_MAX), TRIM_MAX)
        lead = _middle([0.0, *leads])
        beyond = copysign(max(abs(lead) - (0 if self._cycles == 1 else _NOISE), 0.0), lead)
        clock.steer(trim, (_SLEW_GAIN * lead + _FAR_GAIN * beyond) / self._period)
        self._heard = []

    def _plan(self) -> None:
        station, clock = self.station, self.clock
        station.agenda.steps = [step for step in station.agenda.steps if not isinstance(step, SendSync)]
        self._steer_at = self._beacon_time(station.mote, 0.0, self._period)
        station.agenda.add(SendSync(self, self._steer_at))
        peers = [peer for peer in station.peers.table.values() if residual_of(peer).misses < SILENT_AFTER]
        peers = [peer for peer in peers if station.peers.is_kept(peer.mote)] or peers
        peers.sort(key=lambda peer: residual_of(peer).listened_at)
        wants_all = clock.spread > _WIDE_SPREAD
        farthest = max(peers, key=lambda peer: abs(residual_of(peer).residual), default=None)
        for place, peer in enumerate(peers):
            model = residual_of(peer)
            is_far = model.is_apart or (peer is farthest and abs(model.residual) > _FAR)
            if wants_all or place < _LISTENS or is_far or peer.stray:
                self.listen_to(peer)

    def _beacon_time(self, mote: int, residual: float, period: int) -> float:
        """The time of the next sync beacon of `mote`, on this mote's link clock."""
        ahead = self.clock.ahead + residual + phase_of(mote) - _BEACON_AT
        return ceil((self.clock.now + 2 * GAP + _GUARD_MAX + ahead) / period) * period - ahead

    def listen_to(self, peer: Peer) -> None:
        """Schedule listening for the next sync beacon of `peer`.

        If that neighbour is on another mesh time, it is not known in which cycle of the clock it will send,
        so each is tried.
        """
        agenda, model = self.station.agenda, residual_of(peer)
        if not any(isinstance(step, HearSync) and step.peer is peer for step in agenda.steps):
            offset = peer.stray[1] if peer.stray else model.offset_at(self.clock.now)
            residual = signed(offset - model.in_step)
            is_unsure = abs(residual) > APART
            at = self._beacon_time(peer.mote, residual, CYCLE if is_unsure else self._period)
            if not is_unsure:
                at -= signed(model.offset_at(at) - offset)
            guard = min(_ERRORS * model.error_at(at) * (1 + model.misses), _GUARD_MAX)
            agenda.add(HearSync(self, peer, at, guard, self._cycles - 1 if is_unsure else 0))
        model.listened_at = self.clock.now

    def beacon(self, tick: int) -> bytes:
        station, clock = self.station, self.clock
        time = clock.at(tick)
        steered = clock.steered + (tick - clock.hardware) * (clock.trim + clock.slew)
        sync = Sync(self.is_settled, round(time + clock.ahead), round(time - steered), clock.trim)
        return pack_sync(station.key, station.mote, sync)

    def take(self, peer: Peer, heard: Heard) -> bool:
        """Handle a frame that was heard from `peer`, and return whether it was that neighbour's
        sync beacon.
        """
        station, clock, model = self.station, self.clock, residual_of(peer)
        if (sync := open_sync(station.key, peer.mote, heard.frame)) is None:
            return False
        time = clock.during(heard.tick)
        station.peers.meet(peer.mote, time, (sync.time + phase_of(peer.mote)) % CYCLE)
        lead = sync.time - time - clock.ahead
        rate = _rate(model.last_free, time - clock.steered, sync)
        model.last_free = time - clock.steered, sync.free
        if sync.is_settled and not self.is_settled and abs(lead) > _NEAR:
            self._step = lead
            if rate is not None:
                clock.steer(rate, 0.0)
            self._heard.append((True, 0.0, rate))
        elif abs(lead) <= APART:
            self._heard.append((sync.is_settled, lead, rate))
        elif lead > 0 and sync.is_settled == self.is_settled and self._step is None:
            self._step = lead
        if sync.is_settled and not self.is_settled and abs(lead) <= _NEAR:
            self._settle(has_rate=rate is not None or clock.spread <= _WIDE_SPREAD)
        return True

    def _settle(self, has_rate: bool) -> None:
        """Stop doubting this mote's time, since it agrees with one settled neighbour, and so with all."""
        for peer in self.station.peers.table.values():
            residual_of(peer).doubt = 0.0
        if has_rate:
            self._unsettled_until = -inf

    def note_miss(self, peer: Peer) -> None:
        """Count a missed beacon of `peer`. After a few, call to look for that neighbour, as `csl` does."""
        model = residual_of(peer)
        model.misses += 1
        if model.misses == SILENT_AFTER and not peer.failures:
            self._keep_alive.call_within(peer, self._period)

    def _take_step(self, by: float) -> None:
        """Step this mote's clock `by` so many ticks, to a neighbour's mesh time.

        Neighbours that knew its old time are told the new one. The rest are taken to have it.
        """
        station, clock = self.station, self.clock
        clock.step(by)
        clock.steer(clock.trim, 0.0)
        self._step, self._steer_at = None, -inf
        self._heard = [(True, 0.0, rate) for is_settled, _, rate in self._heard if is_settled]
        station.agenda.steps.clear()
        for peer in station.peers.table.values():
            model = residual_of(peer)
            is_known = model.at > self._doubted_at and not model.doubt
            model.residual = signed(model.residual - by) if is_known else 0.0
            model.at += signed(by)
            peer.heard_at += signed(by)
            model.doubt, peer.stray, peer.reply_times = 0.0, None, []
            if abs(by) > APART or is_known:
                self._keep_alive.call_within(peer, _TELL_WITHIN * (1 + station.rng.random()))
        self._doubted_at += signed(by)
        station.listened_at += signed(by)
        if self._heard:
            self._settle(has_rate=clock.spread <= _WIDE_SPREAD)


def _middle(values: list[float]) -> float:
    return (min(values) + max(values)) / 2


def _rate(last: tuple[float, int] | None, free: float, sync: Sync) -> float | None:
    """The adjustment to this clock's rate that would match the sender's, from two of its beacons, or None."""
    if last is None or free <= last[0]:
        return None
    span = free - last[0]
    faster = ((sync.free - last[1] - span + FREE_WRAP / 2) % FREE_WRAP - FREE_WRAP / 2) / span
    return faster + sync.trim if abs(faster) < DRIFT_MAX else None


class SendSync(Step):
    """The step that sends this mote's sync beacon."""

    def __init__(self, steering: Steering, at: float) -> None:
        super().__init__(at, at + FRAME_TICKS)
        self._steering = steering

    def action(self) -> Action | None:
        station = self._steering.station
        tick = station.clock.tick(self.start)
        return (
            Transmit(tick, ANYONE, [self._steering.beacon(tick)], "sync")
            if station.budget.bulk_left()
            else None
        )


class HearSync(Step):
    """The planned action of listening for a neighbour's sync beacon, and again in so many `more` cycles if it
    fails.
    """

    def __init__(self, steering: Steering, peer: Peer, at: float, guard: float, more: int) -> None:
        super().__init__(at - guard, at + guard + FRAME_TICKS, is_firm=False)
        self.peer = peer
        self._steering = steering
        self._at = at
        self._guard = guard
        self._more = more

    def action(self) -> Action:
        clock = self._steering.clock
        start = clock.tick(self.start) - 1
        give_up = max(clock.tick(self._at + self._guard) + 1, start + SAMPLE_TICKS)
        return Receive(start, give_up, give_up + FRAME_TICKS, self.peer.mote, "sync")

    def finish(self, outcome: Outcome) -> None:
        steering = self._steering
        if outcome.heard and steering.take(self.peer, outcome.heard[0]):
            return
        if self._more:
            steering.station.agenda.add(
                HearSync(steering, self.peer, self._at + CYCLE, self._guard, self._more - 1)
            )
        else:
            steering.note_miss(self.peer)
