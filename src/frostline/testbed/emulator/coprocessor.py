"""The co-processor's end of the protocol, for one host. Firmware must behave as this does.

A turn has two lengths. In real time it lasts from a report until its reply. In the radios' time it
takes `latency_s` and the time of the two messages' bytes, after which the reply takes effect and the next
report may go.
"""

import logging
import time
from collections import deque
from contextlib import suppress

from frostline.device.coprocessor.line import Line, pack
from frostline.device.coprocessor.messages import (
    VERSION,
    Ask,
    Hello,
    Message,
    NoSession,
    Reply,
    Report,
    VisitFrame,
)
from frostline.device.coprocessor.orders import FRAMES_MAX, NumberedOrders, OutcomeFields
from frostline.device.radio import DRONE, RadioDown
from frostline.formats.cc2420 import TICKS_PER_S
from frostline.mote.link.orders import FOREVER
from frostline.mote.link.timed_orders import Outcome
from frostline.sim.air import ImpossibleOrder
from frostline.sim.event_queue import Priority
from frostline.testbed.emulator.radios import Radios
from frostline.testbed.emulator.visits import Visits

REPEAT_REAL_S = 0.05  # a report that has had no reply

_log = logging.getLogger("frostline.radios")


class Session:
    """From a `Hello` until the next, or until the line is cut or an order is impossible."""

    def __init__(
        self,
        line: Line,
        hello: Hello,
        radios: Radios,
        visits: Visits,
        latency_s: float,
        s_per_byte: float,
        eui64: bytes,
    ) -> None:
        self.number = hello.session
        self.address = hello.address
        self.is_over = False
        self.unanswered: Report | None = None
        self.reported_real_s = 0.0  # when that first went
        self._repeat_real_s = 0.0
        self._line = line
        self._eui64 = eui64
        self._radios = radios
        self._queue = radios.queue
        self._visits = visits
        self._latency_s = latency_s
        self._s_per_byte = s_per_byte
        self._orders = NumberedOrders()
        self._serial = 0
        self._is_hosts_turn = False
        self._is_asked = True
        self._outcome: OutcomeFields | None = None
        self._frames: deque[VisitFrame] = deque(maxlen=2 * FRAMES_MAX)
        if self.address != DRONE:
            radios.begin_session(self.address)
        self._report_if_due()

    def end(self) -> None:
        self.is_over = True
        self.unanswered = None
        if self.address != DRONE:
            self._radios.end_session(self.address)

    # From the host

    def take(self, message: Ask | Reply) -> None:
        if isinstance(message, Ask):
            self._is_asked |= not self.unanswered  # a report that is on its way will do
            self._report_if_due()
        elif self.unanswered and message.serial == self._serial:
            line_s = self._s_per_byte * (len(pack(self.unanswered)) + len(pack(message)))
            self.unanswered = None
            self._queue.add(
                self._queue.now_s + self._latency_s + line_s, Priority.MOTE, self._end_turn, message
            )

    def repeat_if_due(self, real_s: float) -> None:
        if self.unanswered and real_s >= self._repeat_real_s:
            self._repeat_real_s = real_s + REPEAT_REAL_S
            send(self._line, self.unanswered)

    # From the air

    def tell(self, outcome: Outcome) -> None:
        self._outcome = self._orders.pack_outcome(outcome)
        self._report_if_due()

    def hear(self, sender: int, frame: bytes) -> None:
        self._frames.append(VisitFrame(sender, frame))
        self._report_if_due()

    def ask_for_credit(self) -> None:
        self._is_asked = True
        self._report_if_due()

    # Turns

    def _report_if_due(self) -> None:
        if self._is_hosts_turn or self.is_over or not (self._is_asked or self._outcome or self._frames):
            return
        self._serial += 1
        frame = self._frames.popleft() if self._frames else None
        wants_credit = self.address != DRONE and self._visits.is_low(self.address)
        eui64 = self._eui64 if self._serial == 1 else None
        self.unanswered = Report(
            self.number, self._serial, self._tick(), self._outcome, frame, wants_credit, eui64
        )
        self._outcome, self._is_asked, self._is_hosts_turn = None, False, True
        self.reported_real_s = self._repeat_real_s = time.monotonic()
        self.repeat_if_due(self.reported_real_s)

    def _end_turn(self, reply: Reply) -> None:
        if self.is_over:
            return
        if reply.order and not self._outcome and self.address != DRONE:  # an outcome voids the order
            try:
                self._radios.air.carry_out(self.address, self._orders.unpack_order(reply.serial, reply.order))
            except ImpossibleOrder as error:
                _log.error("%s, so its session is ended", error)
                self.end()
                send(self._line, NoSession(VERSION))
                return
        if reply.credit_s and self.address != DRONE:
            self._visits.add_credit(self.address, reply.credit_s)
        if reply.burst:
            self._visits.send(self.address, reply.burst)
        if reply.alarm < FOREVER:
            self._queue.add(self._true_s(reply.alarm), Priority.MOTE, self._ring, reply.serial)
        self._is_hosts_turn = False
        self._report_if_due()

    def _ring(self, serial: int) -> None:
        """Any later report has had an alarm of its own."""
        if serial == self._serial:
            self._is_asked = True
            self._report_if_due()

    # The clock. The drone's is true

    def _tick(self) -> int:
        now_s = self._queue.now_s
        if self.address == DRONE:
            return round(now_s * TICKS_PER_S)
        return self._radios.air.radios[self.address].tick_at(now_s)

    def _true_s(self, tick: int) -> float:
        """When the clock reaches that tick, or now if it has."""
        now_s = self._queue.now_s
        if tick <= self._tick():
            return now_s
        if self.address == DRONE:
            return tick / TICKS_PER_S
        return max(self._radios.air.radios[self.address].true_s(tick, now_s), now_s)


def send(line: Line, message: Message) -> None:
    """A line that is cut is noticed when it is next read."""
    with suppress(RadioDown):
        line.send(message)
