"""One boot of one mote: the thin adapter between a mote and its socket, its flash file and the clock.

Whatever waits in the socket is taken before any timer, so that a mote which was kept waiting for a processor
does not give up on a neighbour whose answer has already come.
"""

import gc
import random
import select
import socket
import time
from pathlib import Path
from typing import NamedTuple, NoReturn

from frostline.formats.survey import FRAME_BYTES, HOUR_S, MoteConfig
from frostline.mote.ports import MoteFactory, Refused
from frostline.record.mote_events import take_events
from frostline.testbed.channel import OversizedFrame
from frostline.testbed.process import wire
from frostline.testbed.process.flash_file import FileFlash
from frostline.testbed.process.shared_state import SharedState
from frostline.testbed.process.wire import Address, Call, Notice, Reply

_SLEEP_WALL_S_MAX = 60.0


class MoteSlot(NamedTuple):
    """Where one mote lives, whichever process it is at the time."""

    config: MoteConfig
    protocol: str
    socket: int
    flash: Path
    events: Path  # to which all motes of the machine add theirs
    shard: Address
    trusted: frozenset[Address]  # all that it listens to


class MoteProcess:
    """It boots the mote when it is made. `sensors` is the address to which notices go."""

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
        self._booted_s = self._now_s = shared.now_s()
        self._offers: dict[int, Reply] = {}  # by call, so that a repeated call is not a second reading
        self._served = Reply(0, 0.0, False, b"")  # to the drone's last call
        self._unreceipted: dict[bytes, None] = {}
        self._remind_wall_s = 0.0
        self._collect_s = self._now_s + self._mote % HOUR_S  # so that not all do it at once
        flash = FileFlash(slot.flash, shared, self._mote)
        self._core = factory(slot.config, flash, random.SystemRandom(), self._clock_s(), slot.protocol)

    def run(self) -> NoReturn:
        shared = self._shared
        core = self._core
        watched = [self._link]
        while True:
            self._pass_on()
            if shared.battery_warning[self._mote]:
                core.warn_of_battery()
            due_s = max(core.wake_at_s - shared.skew_s[self._mote], self._now_s)
            shared.due_s[self._mote] = due_s
            longest_wall_s = wire.REPEAT_WALL_S if self._unreceipted else _SLEEP_WALL_S_MAX
            if select.select(watched, (), (), min(shared.wall_s_until(due_s), longest_wall_s))[0]:
                self._take(*self._link.recvfrom(wire.DATAGRAM_BYTES))
            elif (clock_s := self._clock_s()) >= core.wake_at_s:
                self._note_lateness(due_s)
                core.handle_timer(clock_s)
                self._collect_hourly()

    def _collect_hourly(self) -> None:
        """Ended rounds are cycles, and a mote makes too few objects for Python to look for them unasked."""
        if self._now_s >= self._collect_s:
            self._collect_s = self._now_s + HOUR_S
            gc.collect()

    def _clock_s(self) -> float:
        """Notes true time, which never steps back here, and gives the mote's own."""
        self._now_s = max(self._now_s, self._shared.now_s())
        return self._now_s + self._shared.skew_s[self._mote]

    def _note_lateness(self, due_s: float, is_frame: bool = False) -> None:
        shared = self._shared
        mote = self._mote
        late_s = self._now_s - max(due_s, shared.up_since_s[mote])
        if late_s > shared.late_s[mote]:
            shared.late_s[mote] = late_s
        if is_frame and late_s > shared.frame_late_s[mote]:
            shared.frame_late_s[mote] = late_s

    def _take(self, datagram: bytes, client: Address) -> None:
        if client not in self._trusted:
            return
        # Read for a nudge too: an alarm that a skew has brought forward is due only from now.
        kind = datagram[:1]
        clock_s = self._clock_s()
        if kind == wire.AIR:
            for sender, sent_s, frame in wire.frames_in(datagram):
                if sent_s >= self._booted_s:  # the socket outlives a crash, but a radio's buffer does not
                    self._note_lateness(sent_s, is_frame=True)
                    self._core.receive_frame(sender, frame, clock_s)
        elif kind == wire.CALL:
            self._answer(wire.unpack(datagram, Call), client)
        elif kind == wire.RECEIPT:
            self._unreceipted.pop(wire.NOTICE + datagram[1:], None)

    def _answer(self, call: Call, client: Address) -> None:
        if call.boot != self._boot or (call.verb == wire.SERVE and call.number < self._served.number):
            return
        if call.verb == wire.OFFER:
            if call.number not in self._offers:
                self._offers[call.number] = self._offer(call)
            reply = self._offers[call.number]
        elif call.verb == wire.SERVE:
            if call.number != self._served.number:
                burst = b"".join(self._core.handle_request(call.body, self._clock_s()))
                self._served = Reply(call.number, self._now_s, bool(burst), burst)
            reply = self._served
        else:
            reply = Reply(call.number, self._now_s, not self._unreceipted, b"")
        self._link.sendto(wire.pack(wire.REPLY, reply), client)

    def _offer(self, call: Call) -> Reply:
        try:
            reading = self._core.submit_reading(call.body, self._clock_s())
        except Refused as refusal:
            return Reply(call.number, self._now_s, False, str(refusal).encode())
        return Reply(call.number, self._now_s, True, reading.encode())

    def _pass_on(self) -> None:
        core = self._core
        if core.events:
            take_events(self._events, self._mote, self._now_s, core.events)
        if core.notices:
            self._clock_s()
            for event in core.notices:
                self._unreceipted[wire.pack(wire.NOTICE, Notice(self._mote, self._now_s, event))] = None
            core.notices.clear()
            self._remind_wall_s = 0.0
        if self._unreceipted and time.monotonic() >= self._remind_wall_s:
            self._remind_wall_s = time.monotonic() + wire.REPEAT_WALL_S
            for notice in self._unreceipted:
                self._link.sendto(notice, self._sensors)
        if core.outbox:
            if (size := max(map(len, core.outbox))) > FRAME_BYTES:
                raise OversizedFrame(self._mote, size)
            packed = [wire.pack_frame(self._mote, self._now_s, frame) for frame in core.outbox]
            core.outbox.clear()
            self._shared.sent_s[self._mote] = self._now_s
            wire.send_frames(self._link, packed, self._shard)
