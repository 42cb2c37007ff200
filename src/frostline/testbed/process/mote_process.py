"""The process of one mote on the testbed, for one boot. It runs the real device's loop (device/host.py).

One socket carries its frames, its sensor's calls and the drone's. Its flash is a file that faults can damage.
Its clock is the one that all motes share, and it reports how far it lags behind that.
"""

import socket
from collections import deque
from pathlib import Path
from typing import NamedTuple, NoReturn

from frostline.device.host import Host
from frostline.formats.survey import FRAME_BYTES, MoteConfig
from frostline.mote.events import MoteEvent
from frostline.mote.ports import MoteFactory, ReadingEvent, Refused
from frostline.record.mote_events import take_events
from frostline.sim.channel import OversizedFrame
from frostline.testbed.process import wire
from frostline.testbed.process.flash_file import FileFlash
from frostline.testbed.process.shared_state import SharedState
from frostline.testbed.process.wire import Address, Call, Notice, Reply


class MoteSlot(NamedTuple):
    """One mote's settings, socket and files, which stay the same through all its boots."""

    config: MoteConfig
    protocol: str
    socket: int
    flash: Path
    events: Path  # to which all motes of the machine add theirs
    shard: Address
    trusted: frozenset[Address]  # all that it listens to
    gateway: tuple[Path, str] | None = None  # if it is one: its disk, and the name of what makes its mote


class SharedClock:
    """A mote's `HardwareClock`: the run's true time plus this mote's skew.

    It also notes how late the mote is, by which the runner sets its pace.
    """

    def __init__(self, shared: SharedState, mote: int) -> None:
        self.true_s = shared.now_s()  # at the last reading. It never steps back
        self._shared = shared
        self._mote = mote
        self._due_s = self.true_s

    def now_s(self) -> float:
        self.true_s = max(self.true_s, self._shared.now_s())
        return self.true_s + self._shared.skew_s[self._mote]

    def real_s_until(self, at_s: float) -> float:
        shared = self._shared
        self._due_s = shared.due_s[self._mote] = max(at_s - shared.skew_s[self._mote], self.true_s)
        return shared.wall_s_until(self._due_s)

    def note_timer(self) -> None:
        self._note_lateness(self._due_s)

    def note_frame(self, sent_s: float) -> None:
        if (late_s := self._note_lateness(sent_s)) > self._shared.frame_late_s[self._mote]:
            self._shared.frame_late_s[self._mote] = late_s

    def _note_lateness(self, due_s: float) -> float:
        shared = self._shared
        late_s = self.true_s - max(due_s, shared.up_since_s[self._mote])
        if late_s > shared.late_s[self._mote]:
            shared.late_s[self._mote] = late_s
        return late_s


class MoteProcess:
    """The process of one mote, which boots it and sends its frames and notices as the host's `Outputs`.

    `sensors` is the address for notices.
    """

    def __init__(
        self, shared: SharedState, slot: MoteSlot, link: socket.socket, sensors: Address, factory: MoteFactory
    ) -> None:
        self._shared = shared
        self._link = link
        self._shard = slot.shard
        self._sensors = sensors
        self._mote = slot.config.mote
        self._trusted = slot.trusted
        self._events = slot.events
        self._boot = shared.boot[self._mote]
        self._clock = SharedClock(shared, self._mote)
        self._booted_s = self._clock.true_s
        self._offers: dict[int, Reply] = {}  # by call, so that a repeated call is not a second reading
        self._served = Reply(0, 0.0, False, b"")  # to the drone's last call
        self._unreceipted: dict[bytes, None] = {}
        flash = FileFlash(slot.flash, shared, self._mote, slot.config.flash_bytes)
        self._host = Host(factory, slot.config, slot.protocol, flash, self._clock)
        flash.may_fail = True
        self._core = self._host.mote
        self._host.watch(link.fileno(), self._take)

    def run(self) -> NoReturn:
        self._host.run(self)

    def broadcast(self, frames: list[bytes]) -> None:
        if (size := max(map(len, frames))) > FRAME_BYTES:
            raise OversizedFrame(self._mote, size)
        now_s = self._clock.true_s
        packed = [wire.pack_frame(self._mote, now_s, frame) for frame in frames]
        self._shared.sent_s[self._mote] = now_s
        wire.send_frames(self._link, packed, self._shard)

    def notify(self, notices: list[ReadingEvent]) -> None:
        self._clock.now_s()
        for event in notices:
            self._unreceipted[wire.pack(wire.NOTICE, Notice(self._mote, self._clock.true_s, event))] = None
        self._remind()

    def report(self, events: deque[MoteEvent]) -> None:
        take_events(self._events, self._mote, self._clock.true_s, events)

    def note_timer(self) -> None:
        self._clock.note_timer()

    def _remind(self) -> None:
        for notice in self._unreceipted:
            self._link.sendto(notice, self._sensors)
        if self._unreceipted:
            self._host.later(wire.REPEAT_WALL_S, self._remind)

    def _take(self) -> None:
        datagram, client = self._link.recvfrom(wire.DATAGRAM_BYTES)
        if client not in self._trusted:
            return
        # Read for a nudge too: an alarm that a skew has brought forward is due only from now.
        kind = datagram[:1]
        clock_s = self._clock.now_s()
        if kind == wire.AIR:
            for sender, sent_s, frame in wire.frames_in(datagram):
                if sent_s >= self._booted_s:  # the socket outlives a crash, but a radio's buffer does not
                    self._clock.note_frame(sent_s)
                    self._core.receive_frame(sender, frame, clock_s)
        elif kind == wire.CALL:
            self._answer(wire.unpack(datagram, Call), client, clock_s)
        elif kind == wire.RECEIPT:
            self._unreceipted.pop(wire.NOTICE + datagram[1:], None)

    def _answer(self, call: Call, client: Address, clock_s: float) -> None:
        if call.boot != self._boot or (call.verb == wire.SERVE and call.number < self._served.number):
            return
        if call.verb in (wire.OFFER, wire.URGENT_OFFER):
            if call.number not in self._offers:
                self._offers[call.number] = self._offer(call, clock_s)
            reply = self._offers[call.number]
        elif call.verb == wire.SERVE:
            if call.number != self._served.number:
                burst = b"".join(self._core.handle_request(call.body, clock_s))
                self._served = Reply(call.number, self._clock.true_s, bool(burst), burst)
            reply = self._served
        else:
            reply = Reply(call.number, self._clock.true_s, not self._unreceipted, b"")
        self._link.sendto(wire.pack(wire.REPLY, reply), client)

    def _offer(self, call: Call, clock_s: float) -> Reply:
        core = self._core
        submit = core.submit_urgent_reading if call.verb == wire.URGENT_OFFER else core.submit_reading
        try:
            reading = submit(call.body, clock_s)
        except Refused as refusal:
            return Reply(call.number, self._clock.true_s, False, str(refusal).encode())
        return Reply(call.number, self._clock.true_s, True, reading.encode())
