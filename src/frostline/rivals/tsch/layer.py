"""The TSCH link layer: which cell to use next, and how to get in step and stay so.

schedule.py     the slotframes and each mote's cells
slot_clock.py   network time
peer.py         the queue for each neighbour, its back-off and its keep-alives
slots.py        frames, acknowledgements and bursts

It is a peer to compare with, and is not held to promise 6. journal/tsch.md says what it does not survive.

A *cell* is a time slot, repeated at a fixed period, in which a mote listens. A mote is *active*, and listens
more often, while a round is due or under way.
"""

from collections.abc import Generator, Sequence
from typing import Final

from frostline.formats.cc2420 import DRONE_CHANNEL, TICKS_PER_S
from frostline.mote.link.layer import LinkContext
from frostline.mote.link.neighbours import NEIGHBOURS_MAX, percent
from frostline.mote.link.orders import (
    FOREVER,
    SAMPLE_TICKS,
    WAKE_TICKS,
    Listen,
    Order,
    Result,
    Sampling,
    Send,
    Sleep,
    ticks,
)
from frostline.rivals.duty_cycled import Steps
from frostline.rivals.tsch.frames import BROADCAST, Beacon, goes_bare, open_beacon, open_data, short_address
from frostline.rivals.tsch.peer import Peer
from frostline.rivals.tsch.schedule import (
    FORMED,
    GUARD_S,
    STANDBY_GUARD_S,
    STANDBY_SLOTS,
    UNICAST_SLOTS,
    Cell,
    shared_cell,
)
from frostline.rivals.tsch.slot_clock import SLOT_S, SlotClock
from frostline.rivals.tsch.slots import DRONE_DUE, FRAME_TICKS, WAKING, SlotEngine

_FRAMES_MAX: Final = 192  # in all queues; the last quarter is kept for short frames
_BROADCASTS_MAX: Final = 8
_FORMING_BEACONS: Final = 16  # from each mote, which measure the links
_BEACON_SLOTS: Final = 180_000  # between beacons after that, on average
_KEPT_IN_STEP: Final = 0.2  # a link that completes fewer round trips gets no keep-alives
_OUT_OF_STEP: Final = ticks(15 * 60)  # with no keep-alive either way
_SCAN: Final = ticks(60)
_ROUND_OVER: Final = ticks(5 * 60)  # after its terms, so that a scan spoils no page
_LINGER: Final = ticks(10)  # for what it still has to pass on
_OPENING_S: Final = 5 * 60  # until the first round, by when keep-alives have measured the links both ways
_LATENCY_TURNS: Final = 8  # of the unicast slotframe


class Tsch(SlotEngine):
    """The TSCH link layer, with Orchestra's schedule, in which each receiver has its own cells.

    Its short unicast slotframe is used only while a round needs it.
    """

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        self.peers: dict[int, Peer] = {}
        self._rng = context.rng
        self._broadcasts: list[bytes] = []
        self._beacon_from = 0  # a slot
        self._is_forming = context.is_first_boot
        # In ticks
        self._expected: dict[str, tuple[int, int]] = {}  # by reason, the ticks between which calls are
        self._in_step_at = -FOREVER
        self._is_unsure = False  # it has scanned, and no round has shown since that its time is the mesh's
        self._rescan_at = 0  # or 0, for never

    # What the mote asks of it

    def send(self, frame: bytes, kind: type, to: Sequence[int]) -> None:
        self.has_news = True
        if not to and frame not in self._broadcasts and len(self._broadcasts) < _BROADCASTS_MAX:
            self._broadcasts.append(frame)
        room = _FRAMES_MAX * 3 // 4 if goes_bare(frame) else _FRAMES_MAX
        for mote in to:
            waiting = sum([len(peer.queue) for peer in self.peers.values()])
            if waiting < room:
                self._peer(mote).add(kind, frame)

    def latency_s(self, neighbour: int) -> float:
        """How long a frame may wait for `neighbour`.

        It allows for a few tries, or the round would give up on a link that is only backing off.
        """
        peer = self.peers.get(neighbour)
        return SLOT_S * (_LATENCY_TURNS * UNICAST_SLOTS if peer and peer.is_active else STANDBY_SLOTS)

    def cancel(self, kind: type, neighbour: int) -> None:
        if peer := self.peers.get(neighbour):
            peer.discard(kind)

    def try_briefly(self, neighbour: int) -> None:
        if peer := self.peers.get(neighbour):
            peer.is_optional = len(peer.queue) == 1

    def failures(self, neighbour: int) -> int:
        return self.peers[neighbour].failures if neighbour in self.peers else 0

    def expect_calls(self, reason: str, period_s: float, in_s: float, for_s: float) -> None:
        """Be active, and so listen in the unicast cells, from `in_s` on and for `for_s`."""
        self._expected[reason] = self.now + ticks(in_s), self.now + ticks(in_s + for_s) + _LINGER
        self.has_news = True

    def note_connected(self, lacks_motes: bool) -> None:
        self._is_unsure, self._rescan_at = False, 0

    def note_too_few(self) -> None:
        """Look for another time, since motes that lost the mesh's together may have taken each other's."""
        if self._is_unsure and not self._rescan_at:
            self._rescan_at, self.has_news = self.now + _ROUND_OVER, True

    @property
    def _is_opening(self) -> bool:
        """Whether the survey begins now, so that all clocks agree."""
        return self._is_forming and 0 <= self.now < TICKS_PER_S

    def _peer(self, mote: int) -> Peer:
        if mote not in self.peers:
            if len(self.peers) >= NEIGHBOURS_MAX:
                del self.peers[min(self.peers, key=lambda other: self._neighbours[other].prr_in)]
            self.peers[mote] = Peer(mote, self._rng)
        return self.peers[mote]

    # The main loop

    def run(self) -> Steps:
        self.clock = SlotClock(self.now)
        if self._is_opening:
            self.expect_calls("opening", 0.0, 0, _OPENING_S)
            self._in_step_at = self.now
            self._beacon_from = self._rng.randrange(FORMED // _FORMING_BEACONS)
        while True:
            if abs(self.now - self._in_step_at) > _OUT_OF_STEP:
                yield from self._scan(False)
            elif 0 < self._rescan_at <= self.now:
                yield from self._scan(True)
            elif abs(self.now - self.drone_heard_at) >= DRONE_DUE:  # it was busy during its standby cell
                yield from self._hear_the_drone()
            else:
                yield from self._use_next_cell()

    def _hear_the_drone(self) -> Steps:
        yield Listen(DRONE_CHANNEL, SAMPLE_TICKS, SAMPLE_TICKS, "standby cells")
        self.drone_heard_at = self.now

    def _use_next_cell(self) -> Steps:
        """Sleep until there is something to send, unless a frame arrives or the mote has new work first."""
        soonest = self.clock.slot_after(self.now + WAKE_TICKS)
        self._update_state(soonest)
        slot, to, is_keepalive = self._next_sending(soonest)
        tick = round(self.clock.instant(slot) - WAKING)
        samplings = self._samplings(soonest)
        drone_from = samplings[0].tick_of(samplings[0].number_from(self.now + WAKE_TICKS))
        self.is_idle = True
        result = yield Sleep(samplings, self._wake_by(tick, drone_from))
        if result.is_late:
            self._in_step_at = -FOREVER
            return
        if (heard_at := samplings[0].tick_of(samplings[0].number_from(self.now + 1) - 1)) >= drone_from:
            self.drone_heard_at = heard_at
        if result.sensed >= 0:
            yield from self._receive(result.sensed)
        elif self.now != tick:
            return
        elif to is None:
            yield self._broadcast(slot)
        elif is_keepalive:
            yield from self._keep_alive(to, slot)
        elif to.queue:
            yield from self.send_burst(to, slot)

    def _next_sending(self, soonest: int) -> tuple[int, Peer | None, bool]:
        """Find the next slot in which to send. Return it, the neighbour (None for all), and if it is a
        keep-alive.
        """
        broadcast_from = soonest if self._broadcasts else max(soonest, self._beacon_from)
        slot = shared_cell(soonest).slot_from(broadcast_from)
        to: Peer | None = None
        is_keepalive = False
        for peer in self.peers.values():
            if peer.queue and (data_slot := peer.data.slot_from(soonest, peer.is_active)) <= slot:
                slot, to, is_keepalive = data_slot, peer, False
            if (peer.keepalive.tries or peer.keepalive.not_before < slot) and self._is_kept_in_step(peer):
                keepalive_slot = peer.keepalive.slot_from(soonest, peer.is_active)
                if keepalive_slot < slot:
                    slot, to, is_keepalive = keepalive_slot, peer, True
        return slot, to, is_keepalive

    def _update_state(self, slot: int) -> None:
        is_active = any(since <= self.now < until for since, until in self._expected.values())
        if self.is_active and not is_active:
            for peer in self.peers.values():
                peer.is_active &= bool(peer.queue)
        self.is_active = is_active
        if self._is_forming and slot >= FORMED:
            self._is_forming = False
            self._beacon_from = slot + self._rng.randrange(2 * _BEACON_SLOTS)
            for peer in self.peers.values():
                peer.is_active = True
                peer.start_afresh(slot)
                if link := self._neighbours.meet(peer.mote):
                    link.note_burst(peer.beacons_heard - 1, _FORMING_BEACONS - 1)

    def _is_kept_in_step(self, peer: Peer) -> bool:
        link = self._neighbours.table.get(peer.mote)
        return link is not None and (link.prr_round_trip >= _KEPT_IN_STEP or link.sent < _FORMING_BEACONS)

    def _samplings(self, slot: int) -> tuple[Sampling, ...]:
        """The cells in which this mote now listens, as periodic listens for the radio. The first hears the
        drone.
        """
        if self._is_forming:
            return (self._sampling(shared_cell(0), slot, "forming", GUARD_S),)
        idle = (
            self._sampling(self._cells.standby, slot, "standby cells", STANDBY_GUARD_S),
            self._sampling(shared_cell(FORMED), slot, "shared cells", GUARD_S),
        )
        if not self.is_active:
            return idle
        return *idle, self._sampling(self._cells.unicast, slot, "unicast cells", GUARD_S)

    def _sampling(self, cell: Cell, slot: int, purpose: str, guard_s: float) -> Sampling:
        first = cell.slot_from(slot)
        turn = first // cell.length % len(cell.channels)
        opens = self.clock.instant(first) - guard_s * TICKS_PER_S / 2
        period = cell.length * self.clock.slot_ticks
        return Sampling(cell.channels, opens - turn * period, period, purpose, guard_s)

    def _wake_by(self, tick: int, drone_from: int) -> int:
        deadlines = [
            *[tick for span in self._expected.values() for tick in span],
            self._in_step_at + _OUT_OF_STEP + 1,
            self._rescan_at,
        ]
        if self._is_forming:
            deadlines.append(int(self.clock.instant(FORMED)))
        if drone_from > self.drone_heard_at + DRONE_DUE:
            deadlines.append(self.drone_heard_at + DRONE_DUE)
        return min([tick, *[deadline for deadline in deadlines if deadline > self.now]])

    def _receive(self, channel: int) -> Steps:
        result = yield Listen(channel, SAMPLE_TICKS, FRAME_TICKS, "receiving in cells")
        sender, frame = result.sender, result.frame
        if sender < 0:
            return
        instant = self.instant_of(frame)
        slot = round(self.clock.slots_at(instant))
        if beacon := open_beacon(self.mesh_key, sender, frame):
            if beacon.slot == slot:
                late_ticks = instant - self.clock.instant(slot)
                yield from self._take_beacon(self._peer(sender), channel, beacon, late_ticks)
        elif open_data(frame):
            yield from self.receive_burst(self._peer(sender), slot, channel, frame)
        elif slot == shared_cell(slot).slot_from(slot):
            self.deliver(sender, frame)

    # Beacons and keep-alives

    def _broadcast(self, slot: int) -> Send:
        if self._broadcasts:
            return Send(DRONE_CHANNEL, 0, [self._broadcasts.pop(0)], "broadcasts")
        if self._is_forming:  # one in each equal part of that time
            part = FORMED // _FORMING_BEACONS
            self._beacon_from = ((slot - 1) // part + 1) * part + 1 + self._rng.randrange(part)
        else:
            self._beacon_from = slot + self._rng.randrange(1, 2 * _BEACON_SLOTS)
        beacon = Beacon(self.is_active, BROADCAST, slot, 0)
        return Send(DRONE_CHANNEL, 0, [beacon.pack(self.mesh_key, self._mote)], "broadcasts")

    def _keep_alive(self, peer: Peer, slot: int) -> Steps:
        channel = peer.cells.channel_in(slot)
        prr_percent = percent(self._neighbours[peer.mote].prr_in)
        beacon = Beacon(self.is_active, short_address(peer.mote), slot, prr_percent)
        frame = beacon.pack(self.mesh_key, self._mote)
        if ack := (yield from self.exchange(peer, slot, channel, frame, "keep-alives")):
            self._approach(peer, slot, ack.late_ticks)
        else:
            peer.note_keepalive_unanswered(slot)

    def _take_beacon(self, peer: Peer, channel: int, beacon: Beacon, late_ticks: float) -> Steps:
        if self._is_forming:
            peer.beacons_heard += 1
            self.clock.approach(self.now, -late_ticks)
        elif beacon.receiver == BROADCAST:
            if link := self._neighbours.meet(peer.mote):
                link.note_burst(1, 1)  # so that a link which was given up is tried again in the end
        elif beacon.receiver == short_address(self._mote):
            if link := self._neighbours.meet(peer.mote):
                link.take_report(beacon.prr_percent / 100)
            peer.note_heard(beacon.is_active)
            self._approach(peer, beacon.slot, -round(late_ticks))
            yield self.acknowledge(peer, beacon.slot, channel, False, round(late_ticks), "keep-alives")

    def _approach(self, peer: Peer, slot: int, ahead_ticks: int) -> None:
        self.clock.approach(self.now, ahead_ticks)
        self._in_step_at = self.now
        peer.note_in_step(slot, ahead_ticks)

    def _hear_any(self, until: int) -> Generator[Order, Result, tuple[int, bytes, float]]:
        """Listen until `until`, and return the first frame's sender, its bytes and when it began."""
        result = yield Listen(DRONE_CHANNEL, FOREVER, until - self.now, "scanning")
        return result.sender, result.frame, self.instant_of(result.frame)

    def _scan(self, wants_another: bool) -> Steps:
        """Listen for anybody's beacon or keep-alive, and take its time. If none comes, keep the old one.

        A mote that `wants_another` time passes over those that are in step with it.
        """
        ends, self._is_unsure, self._rescan_at = self.now + _SCAN, True, 0
        while 0 < ends - self.now <= _SCAN:
            sender, frame, instant = yield from self._hear_any(ends)
            beacon = open_beacon(self.mesh_key, sender, frame)
            if beacon and not (wants_another and beacon.slot == round(self.clock.slots_at(instant))):
                self.clock.set(self.now, beacon.slot, instant)
                self._neighbours.meet(self._peer(sender).mote)
                break
        else:
            if wants_another:
                self.drone_heard_at = self.now
                return
        if self.clock.slots_at(self.now) < 0:  # after a jump back. No beacon can name such a slot
            self.clock.set(self.now, FORMED, self.now)
        self._in_step_at = self.drone_heard_at = self.now
        self._is_forming = False
        self._expected.clear()
        self._beacon_from = slot = self.clock.slot_after(self.now)
        for peer in self.peers.values():
            peer.start_afresh(slot)
