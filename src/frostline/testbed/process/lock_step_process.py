"""The process of one mote in *lock step*: it does nothing until it is called, and the caller waits for its
answer.

A call has the mote's clock and one argument. The answer has all that the call produced, such as frames to
send (`mote.ports`). The process lasts for one boot.
"""

import gc
import random
import socket
from typing import Any, NamedTuple, NoReturn, cast

from msgspec import msgpack

from frostline.formats.survey import HOUR_S
from frostline.mote.link.orders import Order
from frostline.mote.ports import MoteFactory, ReadingEvent, Refused, SleepingMote
from frostline.record.mote_events import take_events
from frostline.testbed.process import wire
from frostline.testbed.process.flash_file import FileFlash
from frostline.testbed.process.mote_process import MoteSlot
from frostline.testbed.process.packed_orders import pack_order, unpack_result
from frostline.testbed.process.shared_state import SharedState
from frostline.testbed.process.wire import Address, Call, Reply


class Answer(NamedTuple):
    """A mote's answer to one call.

    `returned` is a reading's id, the reason for refusing it, or the frames for the drone end to end.
    """

    returned: bytes
    order: list[Any] | None
    wake_at_s: float
    notices: list[ReadingEvent]
    writes: int  # to flash, which take the board's processor time
    erases: int


class LockStepProcess:
    """The process of one mote in lock step. The mote boots in the first call, which tells it the time.

    `host` is the only caller.
    """

    def __init__(
        self, shared: SharedState, slot: MoteSlot, link: socket.socket, host: Address, factory: MoteFactory
    ) -> None:
        self._shared = shared
        self._slot = slot
        self._link = link
        self._host = host
        self._factory = factory
        self._mote = slot.config.mote
        self._boot = shared.boot[self._mote]
        self._collect_s = shared.now_s() + HOUR_S
        self._orders: list[Order] = []  # since the last result

    def run(self) -> NoReturn:
        last = Reply(0, 0.0, False, b"")
        while True:
            datagram, source = self._link.recvfrom(wire.DATAGRAM_BYTES)
            if source != self._host:
                continue
            call = wire.unpack(datagram, Call)
            # The socket outlives a crash, and a call that took long has been repeated meanwhile.
            if call.boot != self._boot or call.number < last.number:
                continue
            if call.number > last.number:
                last = self._answer(call)
            self._link.sendto(wire.pack(wire.REPLY, last), source)
            if last.at_s >= self._collect_s:  # for the same reason as in `device.host.Host`
                self._collect_s = last.at_s + HOUR_S
                gc.collect()

    def _answer(self, call: Call) -> Reply:
        if call.verb == wire.WRITE_OUT:
            self._flash.write_out()
            return Reply(call.number, self._shared.now_s(), True, b"")
        try:
            returned, is_granted = self._call_mote(call.verb, *msgpack.decode(call.body)), True
        except Refused as refusal:
            returned, is_granted = str(refusal).encode(), False
        core = self._core
        now_s = self._shared.now_s()
        take_events(self._slot.events, self._mote, now_s, core.events)
        if order := core.take_order():
            self._orders.append(order)
        flash = self._flash
        answer = Answer(returned, pack_order(order), core.wake_at_s, core.notices, flash.writes, flash.erases)
        flash.writes = flash.erases = 0
        body = msgpack.encode(answer)
        core.notices.clear()
        return Reply(call.number, now_s, is_granted, body)

    def _call_mote(self, verb: int, clock_s: float, argument: Any) -> bytes:
        if verb == wire.BOOT:
            slot = self._slot
            self._flash = flash = FileFlash(slot.flash, self._shared, self._mote, slot.config.flash_bytes)
            core = self._factory(slot.config, flash, random.SystemRandom(), clock_s, slot.protocol)
            flash.may_fail = True
            self._core = cast(SleepingMote, core)
        elif verb == wire.RADIO:
            result = unpack_result(argument, self._orders)
            self._orders.clear()
            self._core.handle_radio(result, clock_s)
        elif verb == wire.TIMER:
            self._core.handle_timer(clock_s)
        elif verb == wire.OFFER:
            return self._core.submit_reading(argument, clock_s).encode()
        elif verb == wire.URGENT_OFFER:
            return self._core.submit_urgent_reading(argument, clock_s).encode()
        elif verb == wire.SERVE:
            return b"".join(self._core.handle_request(argument, clock_s))
        return b""
