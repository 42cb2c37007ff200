"""What the baseline link layer TSCH does within one time slot, and within a *burst* of slots.

A frame begins at the slot's instant, and is acknowledged as soon as both radios have switched direction. If
its pending bit is set, the two motes take the next slot too, on one channel. A *cell* is a time slot,
repeated at a fixed period, in which a mote listens.

Two things go beyond Contiki's TSCH, both in this baseline's favour. A burst survives a few losses in a row.
And an acknowledgement has a pending bit too, so that an answer need not contend for the asker's cell.

A frame too long for a header goes *bare*, with no address and no pending bit. So it never opens a burst, and
never ends one.
"""

from collections.abc import Generator
from typing import Final

from frostline.formats.cc2420 import DRONE_CALL_S, SAMPLE_S, TICKS_PER_S, WAKE_S, air_s
from frostline.formats.survey import FRAME_BYTES
from frostline.mote.link.layer import LinkContext
from frostline.mote.link.neighbours import percent
from frostline.mote.link.orders import (
    FOREVER,
    SAMPLE_TICKS,
    Listen,
    Order,
    Result,
    Send,
    Sleep,
    air_ticks,
    ticks,
)
from frostline.rivals.duty_cycled import DutyCycled, Steps
from frostline.rivals.tsch.frames import (
    ACK_BYTES,
    Data,
    LinkAck,
    goes_bare,
    open_ack,
    open_data,
    short_address,
)
from frostline.rivals.tsch.peer import Peer
from frostline.rivals.tsch.schedule import GUARD_S, STANDBY_SLOTS, Cells
from frostline.rivals.tsch.slot_clock import SLOT_S, SLOT_TICKS, SlotClock

Answered = Generator[Order, Result, LinkAck | None]
Outcome = Generator[Order, Result, int]

# The outcome of a slot: who sends in the next one, or that a frame was lost.
_NOBODY: Final = 0
_THIS_MOTE: Final = 1
_THE_PEER: Final = 2
_LOST: Final = 3

WAKING: Final = WAKE_S * TICKS_PER_S
FRAME_TICKS: Final = air_ticks(FRAME_BYTES) + ticks(SAMPLE_S)
_ACK_TICKS: Final = air_ticks(ACK_BYTES) + 1
DRONE_DUE: Final = ticks(STANDBY_SLOTS * SLOT_S + 0.05)  # after listening on its channel, to do so again
DRONE_OVERDUE: Final = ticks(DRONE_CALL_S - 0.05)  # and by now a burst must end
BURST_LOSSES: Final = 2  # in a row, that a burst survives
GAP_MAX: Final = 16  # a longer gap in the numbers is a reboot


class SlotEngine(DutyCycled):
    """Sends and receives in slots that have been chosen already."""

    is_addressed = True
    overhears = False

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        self.clock = SlotClock(0)
        self.is_active = False
        self.drone_heard_at = -FOREVER
        self._mote = context.config.mote
        self._neighbours = context.neighbours
        self._cells = Cells(self._mote)

    def _give(self, order: Order) -> None:
        """Hand `order`, the next thing to send or listen for, to the radio. It does not count against the
        transmit budget.
        """
        self.order = self._given = order
        self._given_at = self.now

    def instant_of(self, frame: bytes) -> float:
        """The time at which `frame` began, given that it has just ended.

        Half a tick is added, since the clock is rounded down.
        """
        return self.now + 0.5 - air_s(len(frame)) * TICKS_PER_S

    # Sending

    def exchange(self, peer: Peer, slot: int, channel: int, frame: bytes, purpose: str) -> Answered:
        yield Send(channel, 0, [frame], purpose)
        result = yield Listen(channel, SAMPLE_TICKS, _ACK_TICKS, purpose)
        ack = open_ack(self.mesh_key, peer.mote, slot, result.frame)
        if ack is None:
            return None
        peer.note_heard(ack.is_active)
        if link := self._neighbours.meet(peer.mote):
            gap = (ack.number - peer.ack_heard) % 256
            link.note_burst(1, gap if peer.ack_heard >= 0 and 0 < gap <= GAP_MAX else 1)
            link.take_report(ack.prr_percent / 100)
        peer.ack_heard = ack.number
        return ack

    def frame_for(self, peer: Peer, is_first: bool) -> tuple[bytes, bool, bool]:
        """The next frame for `peer`, whether it only opens a burst, and whether more frames are pending."""
        waiting = peer.queue[0]
        is_bare = goes_bare(waiting.frame)
        is_opener = is_bare and is_first
        is_pending = is_bare or len(peer.queue) > 1
        frame = waiting.frame
        if is_opener or not is_bare:
            inner = b"" if is_opener else frame
            frame = Data(self.is_active, is_pending, waiting.sequence, short_address(peer.mote), inner).pack()
        return frame, is_opener, is_pending

    def _send_next(self, peer: Peer, slot: int, channel: int, is_first: bool) -> Outcome:
        if not peer.queue:
            return _NOBODY
        waiting = peer.queue[0]
        frame, is_opener, is_pending = self.frame_for(peer, is_first)
        ack = yield from self.exchange(peer, slot, channel, frame, purpose_of(frame))
        if ack is None:
            return _LOST
        peer.data.reset(0)
        if not is_opener and waiting in peer.queue:
            peer.queue.remove(waiting)
        return _THIS_MOTE if is_pending else _THE_PEER if ack.is_pending else _NOBODY

    # Receiving

    def acknowledge(
        self, peer: Peer, slot: int, channel: int, is_pending: bool, late_ticks: int, purpose: str
    ) -> Send:
        peer.acks_sent = (peer.acks_sent + 1) % 256
        prr_percent = percent(self._neighbours[peer.mote].prr_in)
        ack = LinkAck(self.is_active, is_pending, peer.acks_sent, prr_percent, late_ticks)
        return Send(channel, 0, [ack.pack(self.mesh_key, self._mote, slot)], purpose)

    def deliver_from(self, peer: Peer, data: Data | None, frame: bytes) -> None:
        """Deliver a received frame's message to the mote, unless it is a repeat. A bare frame has
        no `data`.
        """
        if data is None:
            self.deliver(peer.mote, frame)
            return
        peer.note_heard(data.is_active)
        if data.inner and data.sequence != peer.sequence_heard:
            peer.sequence_heard = data.sequence
            self.deliver(peer.mote, data.inner)

    def _take(self, peer: Peer, slot: int, channel: int, frame: bytes) -> Outcome:
        data = open_data(frame)
        if not (data.receiver == short_address(self._mote) if data else goes_bare(frame)):
            return _LOST
        self.deliver_from(peer, data, frame)
        is_pending = data is None or data.is_pending
        has_reply = not is_pending and bool(peer.queue)
        yield self.acknowledge(peer, slot, channel, has_reply, 0, purpose_of(frame))
        return _THE_PEER if is_pending else _THIS_MOTE if has_reply else _NOBODY

    # Bursts

    def send_burst(self, peer: Peer, slot: int) -> Steps:
        """Send the queued frames to `peer`, beginning in `slot`, which is one of that neighbour's cells.

        The slot must begin as soon as the radio has woken.
        """
        turn = yield from self._send_next(peer, slot, peer.cells.channel_in(slot), True)
        if turn == _LOST:
            peer.note_unanswered(slot)
        else:
            yield from self._go_on(peer, slot, peer.cells.hopping_channel(slot), turn)

    def receive_burst(self, peer: Peer, slot: int, channel: int, frame: bytes) -> Steps:
        """Acknowledge `frame`, which has arrived in one of this mote's cells, and receive the rest of its
        burst.
        """
        turn = yield from self._take(peer, slot, channel, frame)
        if turn != _LOST:
            yield from self._go_on(peer, slot, self._cells.hopping_channel(slot), turn)

    def _go_on(self, peer: Peer, slot: int, channel: int, turn: int) -> Steps:
        guard = ticks(GUARD_S)
        losses = 0
        while (
            turn != _NOBODY and losses <= BURST_LOSSES and 0 <= self.now - self.drone_heard_at < DRONE_OVERDUE
        ):
            slot += 1
            wakes = round(self.clock.instant(slot) - WAKING - (0 if turn == _THIS_MOTE else guard / 2))
            if not 0 <= wakes - self.now <= SLOT_TICKS:
                return
            yield Sleep((), wakes)
            if turn == _THIS_MOTE:
                after = yield from self._send_next(peer, slot, channel, False)
            else:
                result = yield Listen(channel, guard, guard + FRAME_TICKS, "receiving in bursts")
                frame = result.frame if result.sender == peer.mote else b""
                after = yield from self._take(peer, slot, channel, frame)
            losses, turn = (losses + 1, turn) if after == _LOST else (0, after)


def purpose_of(frame: bytes) -> str:
    return "long frames" if 2 * len(frame) > FRAME_BYTES else "short frames"
