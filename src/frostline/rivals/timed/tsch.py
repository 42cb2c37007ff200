"""A baseline link layer: TSCH, rewritten so that the radio keeps the timing by itself (*timed orders*).

The schedule, the queues, the back-off and the averaging of time are those of `tsch`. A *cell* is a time slot,
repeated at a fixed period, in which a mote listens. The radio acknowledges with bytes that it was given
before it knew the sender, so an acknowledgement says only whether the mote is active. What else it said in
`tsch` now follows in the next slot of a burst:

- A sender that has no more listens there once, in case its frame has an answer.
- A keep-alive is answered there by another, whose arrival gives the time. Both are numbered, in the field
  that named the receiver, and gaps in the numbers measure the link.

An order can repeat only one listen, which is used for the unicast cell. Each other cell takes an order of its
own.
"""

from collections.abc import Generator
from typing import Final

from frostline.formats.cc2420 import BYTE_S, DRONE_CHANNEL, TICKS_PER_S
from frostline.mote.link.layer import LinkContext
from frostline.mote.link.neighbours import percent
from frostline.mote.link.orders import FOREVER, SAMPLE_TICKS, WAKE_TICKS, Order, Result, Sampling, ticks
from frostline.mote.link.timed_orders import ANYONE, Action, Heard, Outcome, Receive
from frostline.rivals.duty_cycled import Steps
from frostline.rivals.timed.clock import ORDER, SteadyClock, only
from frostline.rivals.tsch.frames import BROADCAST, Beacon, goes_bare, open_beacon, open_data
from frostline.rivals.tsch.layer import Tsch
from frostline.rivals.tsch.peer import Peer
from frostline.rivals.tsch.schedule import FORMED, GUARD_S, STANDBY_GUARD_S, shared_cell
from frostline.rivals.tsch.slots import (
    BURST_LOSSES,
    DRONE_OVERDUE,
    FRAME_TICKS,
    GAP_MAX,
    purpose_of,
)

Turn = Generator[Order, Result, int]

# Who sends in a burst's next slot, or that a frame was lost.
_NOBODY: Final = 0
_THIS_MOTE: Final = 1
_THE_PEER: Final = 2
_THIS_MOTE_ONCE: Final = 3  # an answer, which the peer does not know to expect
_THE_PEER_PERHAPS: Final = 4
_LOST: Final = 5

_HALF_GUARD: Final = GUARD_S * TICKS_PER_S / 2
_HALF_STANDBY_GUARD: Final = STANDBY_GUARD_S * TICKS_PER_S / 2
_AHEAD: Final = ORDER + WAKE_TICKS + ticks(STANDBY_GUARD_S / 2)  # of a slot's instant, to give its order
_NUMBERS: Final = 256


class TimedTsch(Tsch):
    """The TSCH link layer on timed orders. Here a peer's `acks_sent` and `ack_heard` number its
    keep-alives.
    """

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        self._steady = SteadyClock()

    def read_clock(self, clock_s: float) -> None:
        self.now = self._steady.read(clock_s)

    def resume(self, result: Result) -> None:
        self._steady.note(result)
        if isinstance(result, Outcome):
            self.air_bytes += result.on_s / BYTE_S
            action = result.order.action
            if self._is_forming or (
                result.has_acted and isinstance(action, Receive) and action.channel == DRONE_CHANNEL
            ):
                self.drone_heard_at = self.now
        elif result.is_late:
            self._in_step_at = -FOREVER
        super().resume(result)

    def _account(self, elapsed: int) -> None:
        """Do nothing, since the radio's own report on each action already says how long it was on."""

    @property
    def _ack(self) -> bytes:
        return bytes((self.is_active,))

    def _instant_of(self, heard: Heard) -> float:
        """When a received frame began, on the steady clock. Half a tick is added, since stamps are rounded
        down.
        """
        return self._steady.steady(heard.tick) + 0.5

    # The main loop

    def _hear_the_drone(self) -> Steps:
        at = self.now + _AHEAD
        yield only(self._steady.receive(at, SAMPLE_TICKS / 2, 0, self._mote, "standby cells", None))

    def _use_next_cell(self) -> Steps:
        """Listen in this mote's cells until it is time to send, or a frame arrives, or the mote
        has new work.
        """
        soonest = self.clock.slot_after(self.now + _AHEAD)
        self._update_state(soonest)
        slot, to, is_keepalive = self._next_sending(self.clock.slot_after(self.now + 2 * ORDER + WAKE_TICKS))
        tick = round(self.clock.instant(slot)) - WAKE_TICKS - ORDER
        standby = self._cells.standby.slot_from(soonest)
        until = min(self._wake_by(tick, round(self.clock.instant(standby))), self._steady.next_reading())
        action = None if self._is_forming else self._next_reception(soonest, standby, until)
        order = self._steady.sample(self._frequent_cell(soonest), self._ack, action, until)
        self.is_idle = True
        result = yield order
        if not isinstance(result, Outcome):
            return
        if result.heard:
            yield from self._take_first(result.heard[0])
        elif result.order is not order or action or until != tick:
            return
        elif to is None:
            frames = self._broadcast(slot).frames
            yield only(self._steady.transmit(self.clock.instant(slot), ANYONE, frames, "broadcasts", False))
        elif is_keepalive:
            yield from self._keep_alive(to, slot)
        elif to.queue:
            yield from self.send_burst(to, slot)

    def _frequent_cell(self, slot: int) -> Sampling | None:
        return self._samplings(slot)[-1] if self._is_forming or self.is_active else None

    def _next_reception(self, soonest: int, standby: int, until: int) -> Action | None:
        shared = shared_cell(FORMED).slot_from(soonest)
        instant = self.clock.instant(min(standby, shared))
        if instant >= until:
            return None
        guard, purpose = (
            (_HALF_STANDBY_GUARD, "standby cells") if standby < shared else (_HALF_GUARD, "shared cells")
        )
        return self._steady.receive(instant, guard, FRAME_TICKS, ANYONE, purpose, self._ack)

    def _take_first(self, heard: Heard) -> Steps:
        """Handle a frame that has arrived in one of this mote's cells, and go on with any burst that it
        opens.
        """
        instant = self._instant_of(heard)
        slot = round(self.clock.slots_at(instant))
        if beacon := open_beacon(self.mesh_key, heard.sender, heard.frame):
            if beacon.slot == slot and beacon.receiver != BROADCAST:
                yield from self._answer_keep_alive(self._peer(heard.sender), beacon, instant)
            elif beacon.slot == slot:
                yield from self._take_beacon(
                    self._peer(heard.sender), DRONE_CHANNEL, beacon, instant - self.clock.instant(slot)
                )
        elif heard.to == ANYONE:
            self.deliver(heard.sender, heard.frame)
        else:
            peer = self._peer(heard.sender)
            yield from self._go_on(
                peer, slot, self._cells.hopping_channel(slot), self._take_frame(peer, heard.frame)
            )

    def _hear_any(self, until: int) -> Generator[Order, Result, tuple[int, bytes, float]]:
        """Listen until `until`, and return the first frame's sender, its bytes and when it began.

        Only beacons and keep-alives for this mote can come, since the radio drops a frame that is for
        another.
        """
        at = self.now + _AHEAD
        longest = self._steady.crystal(max(until, at))
        result = yield only(Receive(self._steady.crystal(at), longest, longest, ANYONE, "scanning"))
        for heard in result.heard if isinstance(result, Outcome) else []:
            return heard.sender, heard.frame, self._instant_of(heard)
        return -1, b"", 0.0

    # Slots

    def _send_in(
        self, peer: Peer, slot: int, channel: int, frame: bytes, purpose: str
    ) -> Generator[Order, Result, bool]:
        """Send `frame` to `peer` in this `slot`, and return whether it was acknowledged."""
        result = yield only(
            self._steady.transmit(self.clock.instant(slot), peer.mote, [frame], purpose, True, channel)
        )
        if not isinstance(result, Outcome) or not result.heard:
            return False
        peer.note_heard(result.heard[0].frame == b"\x01")
        return True

    def _hear_in(
        self, peer: Peer, slot: int, channel: int, guard: float, purpose: str
    ) -> Generator[Order, Result, Heard | None]:
        instant = self.clock.instant(slot)
        result = yield only(
            self._steady.receive(instant, guard, FRAME_TICKS, peer.mote, purpose, self._ack, channel)
        )
        return result.heard[0] if isinstance(result, Outcome) and result.heard else None

    # Keep-alives

    def _keep_alive_for(self, peer: Peer, slot: int) -> bytes:
        peer.acks_sent = (peer.acks_sent + 1) % _NUMBERS
        prr_percent = percent(self._neighbours[peer.mote].prr_in)
        return Beacon(self.is_active, peer.acks_sent, slot, prr_percent).pack(self.mesh_key, self._mote)

    def _take_keep_alive(self, peer: Peer, beacon: Beacon, instant: float) -> None:
        if link := self._neighbours.meet(peer.mote):
            gap = (beacon.receiver - peer.ack_heard) % _NUMBERS
            link.note_burst(1, gap if peer.ack_heard >= 0 and 0 < gap <= GAP_MAX else 1)
            link.take_report(beacon.prr_percent / 100)
        peer.ack_heard = beacon.receiver
        peer.note_heard(beacon.is_active)
        self._approach(peer, beacon.slot, round(self.clock.instant(beacon.slot) - instant))

    def _keep_alive(self, peer: Peer, slot: int) -> Steps:
        frame = self._keep_alive_for(peer, slot)
        if (yield from self._send_in(peer, slot, peer.cells.channel_in(slot), frame, "keep-alives")):
            heard = yield from self._hear_in(
                peer, slot + 1, DRONE_CHANNEL, _HALF_STANDBY_GUARD, "keep-alives"
            )
            beacon = open_beacon(self.mesh_key, peer.mote, heard.frame) if heard else None
            if heard and beacon and beacon.slot == slot + 1:
                self._take_keep_alive(peer, beacon, self._instant_of(heard))
                return
        peer.note_keepalive_unanswered(slot)

    def _answer_keep_alive(self, peer: Peer, beacon: Beacon, instant: float) -> Steps:
        """Answer a keep-alive from `peer` with one of this mote's own, in the next slot.

        The answer is timed by the clock as it was before this correction, so both motes correct by the same
        difference.
        """
        slot = beacon.slot + 1
        at = self.clock.instant(slot)
        self._take_keep_alive(peer, beacon, instant)
        yield only(
            self._steady.transmit(at, peer.mote, [self._keep_alive_for(peer, slot)], "keep-alives", False)
        )

    # Bursts

    def send_burst(self, peer: Peer, slot: int) -> Steps:
        turn = yield from self._send_next(peer, slot, peer.cells.channel_in(slot), True)
        if turn == _LOST:
            peer.note_unanswered(slot)
        else:
            yield from self._go_on(peer, slot, peer.cells.hopping_channel(slot), turn)

    def _send_next(self, peer: Peer, slot: int, channel: int, is_first: bool) -> Turn:
        if not peer.queue:
            return _NOBODY
        waiting = peer.queue[0]
        frame, is_opener, is_pending = self.frame_for(peer, is_first)
        if not (yield from self._send_in(peer, slot, channel, frame, purpose_of(frame))):
            return _LOST
        peer.data.reset(0)
        if not is_opener and waiting in peer.queue:
            peer.queue.remove(waiting)
        return _THIS_MOTE if is_pending else _THE_PEER_PERHAPS

    def _take_frame(self, peer: Peer, frame: bytes) -> int:
        data = open_data(frame)
        if data is None and not goes_bare(frame):
            return _NOBODY
        self.deliver_from(peer, data, frame)
        return _THE_PEER if data is None or data.is_pending else _THIS_MOTE_ONCE if peer.queue else _NOBODY

    def _go_on(self, peer: Peer, slot: int, channel: int, turn: int) -> Steps:
        losses = 0
        while (
            turn != _NOBODY and losses <= BURST_LOSSES and 0 <= self.now - self.drone_heard_at < DRONE_OVERDUE
        ):
            slot += 1
            if turn in (_THIS_MOTE, _THIS_MOTE_ONCE):
                after = yield from self._send_next(peer, slot, channel, False)
            else:
                heard = yield from self._hear_in(peer, slot, channel, _HALF_GUARD, "receiving in bursts")
                after = self._take_frame(peer, heard.frame) if heard else _LOST
            if after != _LOST:
                losses, turn = 0, after
            elif turn in (_THIS_MOTE_ONCE, _THE_PEER_PERHAPS):
                return
            else:
                losses += 1
