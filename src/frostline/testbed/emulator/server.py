"""Serves a test rig's emulated radio co-processors on one Unix socket, and keeps the rig's time.

Time stands still while any mote's daemon has yet to answer its radio. So the motes behave the same however
slow the machine is. Otherwise time runs as fast as it can, but never ahead of the survey's clock, so that a
server which is started again does not turn it back. A daemon that is silent for too long is no longer waited
for.
"""

import logging
import random
import secrets
import select
import socket
import time
from typing import NamedTuple

from frostline.device.clock import SurveyClock, uptime_s
from frostline.device.coprocessor.line import Line
from frostline.device.coprocessor.messages import VERSION, Ask, Hello, Message, NoSession, Reply
from frostline.device.eui64 import emulated_eui64, pack_eui64
from frostline.device.radio import DRONE, RadioDown
from frostline.formats.cc2420 import TICKS_PER_S
from frostline.mote.link.orders import Result
from frostline.mote.link.timed_orders import Outcome
from frostline.testbed.emulator.coprocessor import REPEAT_REAL_S, Session, send
from frostline.testbed.emulator.radios import Radios
from frostline.testbed.emulator.visits import Visits

_INSTANTS_A_STEP_MAX = 1_000  # between looks at the sockets
_PAUSED_REAL_S = 9.0  # between two steps. A host may have given up, and gone on by the survey's clock

_log = logging.getLogger("frostline.radios")


class BenchSettings(NamedTuple):
    """How the emulated radios behave."""

    motes: int  # their ids are below this
    loss: float
    latency_s: float  # of the radios' time, that a host takes over a report
    patience_real_s: float = 3.0  # less than a host's with its co-processor, which may be waiting meanwhile
    s_per_byte: float = 0.0  # of each line
    batch: int = 1  # of radios. An EUI-64 is this and then the radio's address, in four bytes each


class Server:
    """The emulator's server. Call `step` in a loop to run it."""

    def __init__(self, listener: socket.socket, clock: SurveyClock, settings: BenchSettings) -> None:
        self.radios = Radios(settings.motes, clock.now_s(), settings.loss, secrets.randbits(32), self._tell)
        self._visits = Visits(
            self.radios, settings.loss, random.Random(), self._deliver, self._ask_for_credit
        )
        self._listener = listener
        self._clock = clock
        self._settings = settings
        self._sessions: dict[Line, Session | None] = {}
        self._by_address: dict[int, Session] = {}  # the last of each, which may be over
        self._refusal = ""  # the last that was logged
        self._stepped_s = uptime_s()

    def step(self) -> None:
        queue = self.radios.queue
        wait_s = REPEAT_REAL_S
        if not self._is_held():
            wait_s = min(wait_s, self._clock.real_s_until(queue.next_s))
        sources: list[socket.socket | Line] = [self._listener, *self._sessions]
        ready = select.select(sources, (), (), wait_s)[0]
        before_s, self._stepped_s = self._stepped_s, uptime_s()
        if self._stepped_s - before_s > _PAUSED_REAL_S:  # so time goes on without the hosts, and never back
            queue.run_until(self._clock.now_s())
        self._let_time_pass()
        for source in ready:
            if isinstance(source, Line):
                self._read(source)
            else:
                self._accept()
        real_s = time.monotonic()
        for session in self._by_address.values():
            session.repeat_if_due(real_s)

    def close(self) -> None:
        """Read the meter for the last time, and close every daemon's connection."""
        self.radios.read_meter()
        for line in self._sessions:
            line.close()

    def _is_held(self) -> bool:
        since_s = time.monotonic() - self._settings.patience_real_s
        return any(one.unanswered and one.reported_real_s > since_s for one in self._by_address.values())

    def _let_time_pass(self) -> None:
        queue = self.radios.queue
        limit_s = self._clock.now_s()
        for _ in range(_INSTANTS_A_STEP_MAX):
            if self._is_held():
                return
            queue.run_until(min(queue.next_s, limit_s))
            if queue.now_s >= limit_s:
                return

    def _accept(self) -> None:
        try:
            link, _ = self._listener.accept()
        except OSError:
            return
        self._sessions[Line(link.detach(), "to a host")] = None

    def _read(self, line: Line) -> None:
        try:
            messages = line.receive()
        except RadioDown:
            self._end_session(line)
            del self._sessions[line]
            line.close()
            return
        for message in messages:
            self._take(line, message)

    def _take(self, line: Line, message: Message) -> None:
        if not isinstance(message, Hello | Ask | Reply):
            return
        session = self._sessions[line]
        if session and not session.is_over and message.session == session.number:
            if not isinstance(message, Hello):  # whose first report is being repeated
                session.take(message)
        elif isinstance(message, Hello) and message.version == VERSION:
            self._end_session(line)
            self._begin_session(line, message)
        else:
            send(line, NoSession(VERSION))

    def _begin_session(self, line: Line, hello: Hello) -> None:
        address, motes = hello.address, self._settings.motes
        if address != DRONE and address >= motes:
            self._refuse(f"there are radios for motes 0 to {motes - 1}, not {address}; start them again")
        elif (other := self._by_address.get(address)) and not other.is_over:
            self._refuse(
                f"a second host asks for the radio of address {address}, and must wait for the first"
            )
        else:
            self.radios.set_clock_once(address, hello.tick / TICKS_PER_S - self._clock.now_s())
            eui64 = pack_eui64(emulated_eui64(address, self._settings.batch))
            session = Session(
                line,
                hello,
                self.radios,
                self._visits,
                self._settings.latency_s,
                self._settings.s_per_byte,
                eui64,
            )
            self._sessions[line] = self._by_address[address] = session

    def _end_session(self, line: Line) -> None:
        if (session := self._sessions[line]) and not session.is_over:
            session.end()
        self._sessions[line] = None

    def _refuse(self, why: str) -> None:
        if why != self._refusal:
            _log.warning("%s", why)
        self._refusal = why

    def _tell(self, mote: int, result: Result) -> None:
        assert isinstance(result, Outcome)  # no emulated radio is paused, and no clock jumps
        self._by_address[mote].tell(result)

    def _ask_for_credit(self, mote: int) -> None:
        if session := self._by_address.get(mote):
            session.ask_for_credit()

    def _deliver(self, receiver: int, sender: int, frame: bytes) -> None:
        if session := self._by_address.get(receiver):
            session.hear(sender, frame)
