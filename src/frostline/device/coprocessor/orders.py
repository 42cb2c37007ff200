"""Packing orders for the radio, and their outcomes, into messages for the serial line to a co-processor.

An *order* tells the radio what to send or listen for, and when (mote/link/timed_orders.py). Its *outcome*
says what happened. Each struct here has the fields of its class there, under the same names. An outcome names
its order by a number.
"""

from collections import deque
from typing import Annotated, Any

from msgspec import Meta, Struct
from msgspec.structs import astuple

from frostline.formats.cc2420 import CHANNELS, ON_S_PER_HOUR
from frostline.formats.survey import FRAME_BYTES
from frostline.mote.link import timed_orders as timed
from frostline.mote.link.orders import FOREVER, LAP_SLOTS, LATE, Result, Sampling

FRAMES_MAX = 64  # in one message: the longest reply to the drone

_ORDERS_KEPT = 256  # an outcome may be of an order that the mote has tried to replace so many times since

Tick = Annotated[int, Meta(ge=-FOREVER, le=FOREVER)]  # a clock that was set wrong may be before hour 0
Address = Annotated[int, Meta(ge=0, le=timed.ANYONE)]
Number = Annotated[int, Meta(ge=0, lt=1 << 32)]
Frame = Annotated[bytes, Meta(max_length=FRAME_BYTES)]
Frames = Annotated[list[Frame], Meta(max_length=FRAMES_MAX)]

_Ack = Annotated[bytes, Meta(max_length=timed.ACK_BYTES_MAX)]
_Channel = Annotated[int, Meta(ge=0, lt=CHANNELS)]
_Count = Annotated[int, Meta(ge=0, lt=1 << 16)]
_Purpose = Annotated[str, Meta(max_length=32)]
_Slot = Annotated[int, Meta(ge=0, lt=LAP_SLOTS)]
_Span = Annotated[float, Meta(ge=0, le=FOREVER)]


class Fields(Struct, array_like=True, frozen=True, forbid_unknown_fields=True):
    """The base of all messages.

    On the line, each is an array of its fields in order, after its tag if it has one.
    """


class SamplingFields(Fields, frozen=True):
    """A `Sampling` in the form in which it is sent."""

    channels: Annotated[tuple[_Channel, ...], Meta(min_length=1, max_length=LAP_SLOTS)]
    first: Annotated[float, Meta(ge=-FOREVER, le=FOREVER)]
    period: Annotated[float, Meta(ge=1, le=FOREVER)]
    purpose: _Purpose
    window_s: _Span
    slots: Annotated[tuple[_Slot, ...], Meta(max_length=LAP_SLOTS)]


class TransmitFields(Fields, frozen=True, tag=0):
    """A `Transmit` action in the form in which it is sent."""

    at: Tick
    to: Address
    frames: Frames
    purpose: _Purpose
    assess: bool
    wants_ack: bool
    wake_ups: _Count
    lead: _Count
    channel: _Channel
    hops: _Channel


class ReceiveFields(Fields, frozen=True, tag=1):
    """A `Receive` action in the form in which it is sent."""

    at: Tick
    give_up: Tick
    until: Tick
    sender: Address
    purpose: _Purpose
    count: _Count
    ack: _Ack | None
    channel: _Channel
    hops: _Channel


class OrderFields(Fields, frozen=True):
    """A `TimedOrder` in the form in which it is sent."""

    sampling: SamplingFields | None
    ack: _Ack | None
    action: TransmitFields | ReceiveFields | None
    until: Tick
    tells_busy: bool


class HeardFields(Fields, frozen=True):
    """A `Heard` frame in the form in which it is sent."""

    sender: Address
    to: Address
    frame: Frame
    tick: Tick
    rendezvous: Tick | None


class OutcomeFields(Fields, frozen=True):
    """An `Outcome` in the form in which it is sent."""

    order: Number
    has_acted: bool
    was_missed: bool
    was_busy: bool
    heard: Annotated[list[HeardFields], Meta(max_length=FRAMES_MAX)]
    frames_sent: _Count
    on_s: _Span
    celsius: Annotated[int, Meta(ge=-128, lt=128)] | None


def _fields_of(thing: object, kind: type[Fields], **changed: object) -> Any:
    return kind(**{name: getattr(thing, name) for name in kind.__struct_fields__} | changed)


def pack_order(order: timed.TimedOrder) -> OrderFields:
    sampling = _fields_of(order.sampling, SamplingFields) if order.sampling else None
    if isinstance(order.action, timed.Transmit):
        action = _fields_of(order.action, TransmitFields, frames=list(order.action.frames))
    else:
        action = _fields_of(order.action, ReceiveFields) if order.action else None
    return OrderFields(sampling, order.ack, action, order.until, order.tells_busy)


def unpack_order(fields: OrderFields) -> timed.TimedOrder:
    action_kind = timed.Transmit if isinstance(fields.action, TransmitFields) else timed.Receive
    sampling = Sampling(*astuple(fields.sampling)) if fields.sampling else None
    action = action_kind(*astuple(fields.action)) if fields.action else None
    return timed.TimedOrder(sampling, fields.ack, action, fields.until, fields.tells_busy)


def pack_outcome(outcome: timed.Outcome, number: int) -> OutcomeFields:
    heard = [_fields_of(one, HeardFields) for one in outcome.heard]
    fields: OutcomeFields = _fields_of(outcome, OutcomeFields, order=number, heard=heard)
    return fields


def unpack_outcome(fields: OutcomeFields, order: timed.TimedOrder) -> timed.Outcome:
    outcome = timed.Outcome(order)
    for name in fields.__struct_fields__:
        if name not in ("order", "heard"):
            setattr(outcome, name, getattr(fields, name))
    outcome.heard = [timed.Heard(*astuple(heard)) for heard in fields.heard]
    return outcome


def _is_possible(fields: OutcomeFields, order: timed.TimedOrder) -> bool:
    """Whether an outcome is plausible for its order: not too many frames sent or heard, nor too long on the
    air.

    A faulty co-processor must not be able to use up its mote's budget for good, or overfill its tables.
    """
    action = order.action
    heard_max = action.count + action.hops if isinstance(action, timed.Receive) else FRAMES_MAX
    is_within_budget = fields.frames_sent <= FRAMES_MAX and fields.on_s <= ON_S_PER_HOUR
    return is_within_budget and len(fields.heard) <= max(heard_max, 1)


class NumberedOrders:
    """The recent orders of one radio. Each end of a line keeps its own, and so can name an order."""

    def __init__(self) -> None:
        self._recent: deque[tuple[int, timed.TimedOrder]] = deque(maxlen=_ORDERS_KEPT)  # newest first

    # The mote's end

    def pack_order(self, number: int, order: timed.TimedOrder) -> OrderFields:
        self._recent.appendleft((number, order))
        return pack_order(order)

    def unpack_outcome(self, fields: OutcomeFields) -> Result:
        """Unpack the outcome of a recent order.

        If the order is unknown, or the outcome is impossible, return `LATE`, which makes the mote start its
        timing afresh.
        """
        order = next((order for number, order in self._recent if number == fields.order), None)
        return unpack_outcome(fields, order) if order and _is_possible(fields, order) else LATE

    # The radio's end

    def unpack_order(self, number: int, fields: OrderFields) -> timed.TimedOrder:
        self._recent.appendleft((number, order := unpack_order(fields)))
        return order

    def pack_outcome(self, outcome: timed.Outcome) -> OutcomeFields:
        """The outcome with its order's number.

        An order that is too old to be known gets 0, which no order has.
        """
        number = next((number for number, order in self._recent if order is outcome.order), 0)
        return pack_outcome(outcome, number)
