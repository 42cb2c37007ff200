"""Orders and results as plain lists, in which they travel between a mote's process and the radio layer.

Their compiled classes are no plain data. Timed orders and their outcomes have the fields that go to a radio
co-processor, and an outcome names its order by its place among the latest.
"""

from collections.abc import Sequence
from typing import Any

from msgspec import convert

from frostline.device.coprocessor import orders as timed
from frostline.mote.link.orders import Listen, Order, Result, Sampling, Send, Sleep
from frostline.mote.link.timed_orders import Outcome, TimedOrder


def _pack_sampling(s: Sampling) -> list[Any]:
    return [s.channels, s.first, s.period, s.purpose, s.window_s]


def _unpack_sampling(packed: list[Any]) -> Sampling:
    channels, *rest = packed
    return Sampling(tuple(channels), *rest)


def pack_order(order: Order | None) -> list[Any] | None:
    if isinstance(order, TimedOrder):
        return ["timed", timed.pack_order(order)]
    if isinstance(order, Sleep):
        return ["sleep", [_pack_sampling(sampling) for sampling in order.samplings], order.until]
    if isinstance(order, Listen):
        return ["listen", order.channel, order.quiet, order.most, order.purpose, order.peek]
    if isinstance(order, Send):
        return ["send", order.channel, order.tone, order.frames, order.purpose]
    return None


def unpack_order(packed: list[Any]) -> Order:
    kind, *fields = packed
    if kind == "timed":
        return timed.unpack_order(convert(fields[0], timed.OrderFields))
    if kind == "sleep":
        samplings, until = fields
        return Sleep(tuple(map(_unpack_sampling, samplings)), until)
    return Listen(*fields) if kind == "listen" else Send(*fields)


def pack_result(result: Result, orders: Sequence[Order] = ()) -> list[Any]:
    """`orders` are those that the mote has given since the last result."""
    if not isinstance(result, Outcome):
        return [result.sensed, result.sender, result.frame, result.is_partial, result.is_late]
    return ["outcome", timed.pack_outcome(result, orders.index(result.order))]


def unpack_result(packed: list[Any], orders: list[Order]) -> Result:
    kind, *fields = packed
    if kind != "outcome":
        return Result(*packed)
    outcome = convert(fields[0], timed.OutcomeFields)
    order = orders[outcome.order]
    assert isinstance(order, TimedOrder)
    return timed.unpack_outcome(outcome, order)
