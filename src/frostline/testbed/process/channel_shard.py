"""One shard of the radio channel. It takes the frames of its own senders, draws who gets each, counts what
that costs, and sends each receiver one datagram with all that is waiting for it.

The busier it is, the more frames share a datagram. While the clock is held nothing is delivered, so a flight
sees one consistent instant of the mesh.

Most receptions are of a hop between other motes, and waking a process costs more than such a frame does.
So where the clock cannot slow down, those may wait for the receiver's next datagram, in their order
(journal/pages-on-many-machines.md).
"""

import heapq
import math
import random
import select
import socket
from collections import defaultdict
from collections.abc import Mapping
from multiprocessing.connection import Connection

from frostline.sim.channel import Channel, OutLinks
from frostline.sim.eavesdropping import motes_named_in
from frostline.sim.faults import ChannelChange
from frostline.sim.meter import SavedTally, Tally
from frostline.testbed.process import wire
from frostline.testbed.process.shared_state import DOWN, SharedState
from frostline.testbed.process.wire import Address
from frostline.testbed.process.worker import answer

_DATAGRAMS_A_TURN_MAX = 512
_HELD_POLL_WALL_S = 0.002


class ChannelShard:
    """A `Service`. It listens only to its motes and to `hubs`, the testbed's own addresses."""

    def __init__(
        self,
        shared: int,
        link: int,
        links: list[OutLinks],
        addresses: Mapping[int, Address],
        hubs: frozenset[Address],
        bystanders_wait_s: float,
    ) -> None:
        self._shared = SharedState(shared)
        self._link = socket.socket(fileno=link)
        self._channel = Channel(links, random.Random())
        self._addresses = addresses
        self._trusted = hubs.union(addresses.values())
        self._motes = len(links)
        self._tally = Tally(self._motes)
        self._bystanders_wait_s = bystanders_wait_s
        self._waiting: defaultdict[int, list[bytes]] = defaultdict(list)
        self._due: dict[int, None] = {}  # the receivers whose frames go at once
        self._bystanders: dict[int, float] = {}  # the others, and until when theirs wait, soonest first
        self._duplicates: list[tuple[float, int, bytes]] = []
        self._overheard: list[tuple[float, int, bytes]] | None = None

    def serve(self, parent: Connection) -> None:
        poll = select.poll()
        poll.register(self._link, select.POLLIN)
        poll.register(parent, select.POLLIN)
        while True:
            ready = poll.poll(self._patience_ms())
            self._receive()
            while self._duplicates and self._duplicates[0][0] <= self._shared.now_s():
                self._broadcast(*heapq.heappop(self._duplicates))
            if self._waiting and not self._shared.paused:
                self._deliver()
            if any(descriptor == parent.fileno() for descriptor, _ in ready):
                answer(parent, self)

    def change_channel(self, change: ChannelChange) -> None:
        change(self._channel)

    def take_tally(self) -> SavedTally:
        """All that was counted since the last time."""
        tally = self._tally
        self._tally = Tally(self._motes)
        return tally.saved()

    def take_frames(self) -> list[tuple[float, int, bytes]]:
        """The time, sender and bytes of each frame since the last call. None is kept before the first."""
        frames = self._overheard or []
        self._overheard = []
        return frames

    def _patience_ms(self) -> int | None:
        if self._waiting:
            return math.ceil(1_000 * _HELD_POLL_WALL_S)
        if self._duplicates:
            return math.ceil(1_000 * min(self._shared.wall_s_until(self._duplicates[0][0]), 60))
        return None

    def _deliver(self) -> None:
        now_s = self._shared.now_s()
        due_s = self._shared.due_s
        for receiver, until_s in self._bystanders.items():
            if until_s > now_s:
                break
            self._due[receiver] = None
        for receiver in self._due:
            due_s[receiver] = min(due_s[receiver], now_s)
            self._bystanders.pop(receiver, None)
            wire.send_frames(self._link, self._waiting.pop(receiver), self._addresses[receiver])
        self._due.clear()

    def _receive(self) -> None:
        for _ in range(_DATAGRAMS_A_TURN_MAX):
            try:
                datagram, source = self._link.recvfrom(wire.DATAGRAM_BYTES, socket.MSG_DONTWAIT)
            except BlockingIOError:
                return
            if datagram[:1] != wire.AIR or source not in self._trusted:
                continue
            for sender, sent_s, frame in wire.frames_in(datagram):
                self._shared.sent_s[sender] = 0
                up_since_s = self._shared.up_since_s[sender]  # read once, since the runner may change it
                if up_since_s != DOWN:  # it may have been frozen with this frame in its hand
                    sent_s = max(sent_s, up_since_s)
                if sender in self._addresses:  # any other is metered on its own machine
                    self._tally.sent(sender, frame, sent_s)
                if self._overheard is not None:
                    self._overheard.append((sent_s, sender, frame))
                self._broadcast(sent_s, sender, frame)
                for delay_s in self._channel.duplicate_delays_s(sender):
                    heapq.heappush(self._duplicates, (sent_s + delay_s, sender, frame))

    def _broadcast(self, sent_s: float, sender: int, frame: bytes) -> None:
        """Only to those who have been up since it was sent, however late this shard is."""
        up_since_s = self._shared.up_since_s
        reached = self._channel.receivers(sender, sent_s)
        receivers = [receiver for receiver in reached if up_since_s[receiver] <= sent_s]
        self._tally.received(receivers, frame)
        packed = wire.pack_frame(sender, sent_s, frame)
        named = motes_named_in(frame) if self._bystanders_wait_s else None
        for receiver in receivers:
            self._waiting[receiver].append(packed)
            if named is None or receiver in named:
                self._due[receiver] = None
            elif receiver not in self._bystanders:
                self._bystanders[receiver] = self._shared.now_s() + self._bystanders_wait_s
