"""What happens within a slot, and within a *burst* of slots.

A frame begins at the slot's instant, and is acknowledged as soon as both radios have turned round. If its
pending bit is set, the two motes take the next slot too, on one channel. In the standard a lost frame ends
the burst. Here a few may be lost in a row, which suits lossy links better.

A bare frame has no address and no pending bit. So it never opens a burst, and never ends one.
"""

from collections.abc import Generator
from typing import Final

from frostline.formats.cc2420 import SAMPLE_S, TICKS_PER_S, WAKE_S, air_s
from frostline.formats.survey import FRAME_BYTES
from frostline.formats.tsch_frames import (
    ACK_BYTES,
    Data,
    LinkAck,
    goes_bare,
    open_ack,
    open_data,
    short_address,
)
from frostline.mote.link.layer import DutyCycled, LinkContext, Steps
from frostline.mote.link.neighbours import percent
from frostline.mote.link.orders import SAMPLE_TICKS, Listen, Order, Result, Send, Sleep, air_ticks, ticks
from frostline.mote.link_layers.tsch import schedule
from frostline.mote.link_layers.tsch.peer import Peer
from frostline.mote.link_layers.tsch.schedule import Cells
from frostline.mote.link_layers.tsch.slot_clock import SLOT_TICKS, SlotClock

Answered = Generator[Order, Result, LinkAck | None]

WAKING: Final = WAKE_S * TICKS_PER_S
FRAME_TICKS: Final = air_ticks(FRAME_BYTES) + ticks(SAMPLE_S)
_ACK_TICKS: Final = air_ticks(ACK_BYTES) + 1
_BURST_SLOTS = 48  # short enough to hear the drone's call between two bursts
_BURST_LOSSES = 2  # in a row, that a burst survives
_ACK_GAP_MAX: Final = 16  # a longer gap in the numbers is a reboot


class SlotEngine(DutyCycled):
    """Sends and receives in slots that have been chosen already."""

    is_addressed = True
    overhears = False

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        self.clock = SlotClock(0)
        self.is_active = False
        self._mote = context.config.mote
        self._mesh_key = context.config.mesh_key
        self._neighbours = context.neighbours
        self._cells = Cells(self._mote)

    def _give(self, order: Order) -> None:
        """The budget counts each message once. It would not stretch to acknowledgements and retries."""
        self.order = self._given = order
        self._given_at = self.now

    def instant_of(self, frame: bytes) -> float:
        """When the frame began that has just ended. The clock's reading is half a tick early on average."""
        return self.now + 0.5 - air_s(len(frame)) * TICKS_PER_S

    def _nap(self, until: float) -> Generator[Order, Result, bool]:
        """Between two slots of a burst. Return False if the next has been missed."""
        tick = round(until - WAKING)
        if not 0 <= tick - self.now <= SLOT_TICKS:
            return False
        yield Sleep((), tick)
        return self.now == tick

    # Sending

    def exchange(self, peer: Peer, slot: int, channel: int, frame: bytes, purpose: str) -> Answered:
        yield Send(channel, 0, [frame], purpose)
        result = yield Listen(channel, SAMPLE_TICKS, _ACK_TICKS, purpose)
        ack = open_ack(self._mesh_key, peer.mote, slot, result.frame)
        if ack is None:
            return None
        peer.note_heard(ack.is_active)
        if link := self._neighbours.meet(peer.mote):
            gap = (ack.number - peer.ack_heard) % 256
            link.note_burst(1, gap if peer.ack_heard >= 0 and 0 < gap <= _ACK_GAP_MAX else 1)
            link.take_report(ack.prr_percent / 100)
        peer.ack_heard = ack.number
        return ack

    def send_burst(self, peer: Peer, first: int) -> Steps:
        channel = peer.cell.channel_in(first)
        losses = 0
        for slot in range(first, first + _BURST_SLOTS):
            waiting = peer.queue[0]
            is_bare = goes_bare(waiting.frame)
            is_opener = is_bare and slot == first
            is_pending = is_bare or len(peer.queue) > 1
            frame = waiting.frame
            if is_opener or not is_bare:
                inner = b"" if is_opener else frame
                frame = Data(
                    self.is_active, is_pending, waiting.sequence, short_address(peer.mote), inner
                ).pack()
            purpose = "long frames" if is_bare else "short frames"
            if (yield from self.exchange(peer, slot, channel, frame, purpose)):
                losses = 0
                if not is_opener and waiting in peer.queue:
                    peer.queue.remove(waiting)
                if not is_pending:
                    return
            elif slot == first or (losses := losses + 1) > _BURST_LOSSES:
                peer.note_unanswered(slot)
                return
            channel = peer.cells.hopping_channel(first)
            if not peer.queue or not (yield from self._nap(self.clock.instant(slot + 1))) or not peer.queue:
                return

    # Receiving

    def acknowledge(self, peer: Peer, slot: int, channel: int, late_ticks: int, purpose: str) -> Send:
        peer.acks_sent = (peer.acks_sent + 1) % 256
        ack = LinkAck(self.is_active, peer.acks_sent, percent(self._neighbours[peer.mote].prr_in), late_ticks)
        return Send(channel, 0, [ack.pack(self._mesh_key, self._mote, slot)], purpose)

    def receive_burst(self, peer: Peer, first: int, channel: int, frame: bytes) -> Steps:
        """The frame has arrived in one of this mote's cells."""
        losses = 0
        guard = schedule.GUARD_S * TICKS_PER_S
        for slot in range(first, first + _BURST_SLOTS):
            purpose = "long frames" if goes_bare(frame) else "short frames"
            if slot > first:
                if not (yield from self._nap(self.clock.instant(slot) - guard / 2)):
                    return
                channel = self._cells.hopping_channel(first)
                frame = yield from self._await_frame(peer, channel, round(guard), purpose)
            data = open_data(frame)
            if data and data.receiver == short_address(self._mote):
                yield self.acknowledge(peer, slot, channel, 0, purpose)
                self._take(peer, data)
                if not data.is_pending:
                    return
            elif slot > first and not data and goes_bare(frame):
                yield self.acknowledge(peer, slot, channel, 0, purpose)
                self.deliver(peer.mote, frame)
            elif slot == first or (losses := losses + 1) > _BURST_LOSSES:
                return
            else:
                continue
            losses = 0

    def _await_frame(
        self, peer: Peer, channel: int, guard: int, purpose: str
    ) -> Generator[Order, Result, bytes]:
        result = yield Listen(channel, guard, guard + FRAME_TICKS, purpose)
        return result.frame if result.sender == peer.mote else b""

    def _take(self, peer: Peer, data: Data) -> None:
        peer.note_heard(data.is_active)
        if data.inner and data.sequence != peer.sequence_heard:
            peer.sequence_heard = data.sequence
            self.deliver(peer.mote, data.inner)
