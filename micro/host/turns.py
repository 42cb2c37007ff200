"""A mote over a co-processor: each of its reports becomes a few calls of the mote, and then a reply.

frostline/device/coprocessor/messages.py names the fields of these lists.
"""

from typing import Any

from frostline.device.coprocessor.credit import Credit
from frostline.formats.cc2420 import TICKS_PER_S
from frostline.mote.link.orders import FOREVER, LATE
from frostline.mote.link.timed_orders import Receive, Transmit
from frostline.mote.mote import Mote
from frostline.mote.ports import Refused
from frostline.testbed.traces.records import FIELDS, outcome_from

HELLO, ASK, REPLY, REPORT, NO_SESSION = range(1, 6)
_TAGS: dict[type, list[int]] = {Transmit: [0], Receive: [1]}
_ORDERS_KEPT = 8  # after an outcome of an older one, the link layer starts afresh


def _fields_of(value: Any) -> Any:
    if not (names := FIELDS.get(type(value))):
        return value
    fields = [_fields_of(getattr(value, name)) for name in names.split()]
    if isinstance(value, Transmit):  # a train's frames are made only now
        fields[names.split().index("frames")] = list(value.frames)
    return _TAGS.get(type(value), []) + fields


class Turns:
    """It prints what becomes of each reading."""

    def __init__(self, mote: Mote) -> None:
        self._mote = mote
        self._credit = Credit(mote.radio.budget)
        self._orders: list[tuple[int, Any]] = []  # each with the serial number of its reply

    def reply_to(self, report: list[Any], payloads: list[bytes]) -> list[Any]:
        mote = self._mote
        _, session, serial, tick, outcome, from_drone, wants_credit, _ = report
        clock_s, burst = tick / TICKS_PER_S, None
        if outcome:
            order = dict(self._orders).get(outcome[0])
            mote.handle_radio(outcome_from(outcome[1:], order) if order else LATE, clock_s)
            self._tell()
        if from_drone:
            frames = list(mote.handle_request(from_drone[1], clock_s))
            burst = [from_drone[0], frames] if frames else None
            self._tell()
        while payloads:
            try:
                print("accepted", mote.submit_reading(payloads.pop(0), clock_s))
            except Refused as refusal:
                print("refused", refusal)
            self._tell()
        if mote.wake_at_s <= clock_s:
            mote.handle_timer(clock_s)
            self._tell()
        credit_s = self._credit.grant_s(wants_credit, mote.clock.monotonic_s)
        if order := mote.take_order():
            self._orders = self._orders[1 - _ORDERS_KEPT :] + [(serial, order)]
        alarm = int(min(mote.wake_at_s * TICKS_PER_S + 1, FOREVER))
        return [REPLY, session, serial, alarm, _fields_of(order), burst, credit_s]

    def _tell(self) -> None:
        for notice in self._mote.notices:
            print(notice.state, notice.reading)
        self._mote.notices.clear()
