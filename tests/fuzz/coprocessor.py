"""A seeded fuzzer for a co-processor's line. A case is one hostile frame, half of them with a valid CRC.

The parser must give the same messages however the stream is cut up, and the good frame that follows. What it
lets through goes on to the emulated co-processor and to a host's session, as from a peer gone mad.
"""

import logging
import random
from collections import Counter
from contextlib import suppress
from typing import Any
from unittest.mock import patch

from msgspec import msgpack, to_builtins
from msgspec.structs import replace

from frostline.device.coprocessor.line import FRAME_BYTES_MAX, Parser, frame_of, pack
from frostline.device.coprocessor.messages import (
    VERSION,
    Ask,
    Burst,
    Hello,
    Message,
    NoSession,
    Reply,
    Report,
    VisitFrame,
)
from frostline.device.coprocessor.orders import HeardFields, NumberedOrders, OutcomeFields
from frostline.device.coprocessor.session import Session
from frostline.device.radio import DRONE, RadioDown
from frostline.mote.link.orders import FOREVER, Sampling
from frostline.mote.link.timed_orders import ANYONE, Receive, TimedOrder, Transmit
from frostline.testbed.emulator import server
from tests.support import hostile
from tests.support.emulated_radios import HandHost, Rig, emulated_radios

_CASES_PER_BENCH = 250
_ODD = (
    None,
    True,
    -1,
    0,
    1,
    255,
    ANYONE,
    DRONE,
    FOREVER,
    -FOREVER,
    1 << 63,
    0.5,
    1e300,
    float("nan"),
    "",
    b"",
    [],
)
_MARK = Ask(0x600D)


def run(seed: int, cases: int) -> Counter[str]:
    """Raise on a crash, a buffer past its cap, or a message made of damage. Return how far cases got."""
    with patch.object(server, "REPEAT_REAL_S", 0.0), patch.object(logging.Logger, "handle"):
        return hostile.run_cases(_attack_a_bench, seed, range(0, cases, _CASES_PER_BENCH))


def _attack_a_bench(rng: random.Random, reached: Counter[str]) -> None:
    with emulated_radios(patience_real_s=0.0) as rig:
        hosts = {address: rig.host(address) for address in (0, 1, DRONE)}
        parser = Parser()
        for _ in range(_CASES_PER_BENCH):
            address = rng.choice(list(hosts))
            host = hosts[address]
            report = _take_turn(rig, host, address, reached)
            raw = _hostile_frame(rng, _honest_message(rng, report), reached)
            for message in _parse_in_pieces(rng, parser, raw):
                reached[type(message).__name__] += 1
                host.line.send(message)
                _tell_a_host(report, message)
            rig.allow(rng.choice([0.001, 0.05, 1]))


def _take_turn(rig: Rig, host: HandHost, address: int, reached: Counter[str]) -> Report:
    """However the last case left the session, a new one can begin."""
    if not host.session.report:
        host.session.prompt(0.0)
    rig.allow(0.01)
    with suppress(RadioDown):
        host.session.read()
    ours = rig.server._by_address[address]
    if not (ours.unanswered and ours.number == host.session._number):
        reached["session ended"] += ours.is_over
        for other in rig.server._sessions:  # a hostile `Hello` may have taken this address on another line
            if rig.server._sessions[other] is ours:
                rig.server._end_session(other)
        host.session = Session(host.line, address)
        host.session.prompt(0.0)
        return host.next_report()
    reached["outcome"] += ours.unanswered.outcome is not None
    host.session.report = None
    host.session._last_reply = Reply(ours.number, ours.unanswered.serial, FOREVER, None, None)
    return ours.unanswered


def _honest_message(rng: random.Random, report: Report) -> Message:
    at, peer = report.tick + rng.choice([0, 400, 20_000]), rng.choice([0, 1, ANYONE])
    frames = [rng.randbytes(rng.choice([0, 5, 116])) for _ in range(rng.randrange(3))]
    action = rng.choice(
        [
            None,
            Transmit(at, peer, frames, "t", True, peer != ANYONE, 4, 4),
            Receive(at, at + 9, at + 99, peer, "r"),
        ]
    )
    sampling = rng.choice([None, Sampling((0,), 0.5, rng.choice([100.0, 9_999.5]), "s")])
    order = NumberedOrders().pack_order(1, TimedOrder(sampling, b"ack", action, at))
    reply = Reply(report.session, report.serial, at, order, rng.choice([None, Burst(peer, frames)]))
    outcome = OutcomeFields(1, True, False, False, [HeardFields(1, 0, b"frame", at, at)], 1, 0.1, -5)
    full = replace(report, outcome=outcome, visit_frame=VisitFrame(DRONE, b"request"))
    others = full, Hello(VERSION, 1, 2, at), Ask(report.session), NoSession(VERSION)
    return reply if rng.random() < 0.7 else rng.choice(others)


def _hostile_frame(rng: random.Random, message: Message, reached: Counter[str]) -> bytes:
    kind = rng.choices(["random", "damaged", "too long", "bytes", "fields"], [10, 30, 1, 20, 40])[0]
    if kind in ("bytes", "fields"):
        tree = to_builtins(message, builtin_types=[bytes])
        body = msgpack.encode(_bend(rng, tree) if kind == "fields" else tree)
        raw = frame_of(hostile.mutate(rng, body) if kind == "bytes" else body)
        reached["no message"] += not Parser().feed(raw)
        return raw
    reached[kind] += 1
    if kind == "damaged":
        raw = hostile.mutate(rng, pack(message))
    else:
        raw = rng.randbytes(rng.randrange(300)) if kind == "random" else b"\1" * (3 * FRAME_BYTES_MAX)
    assert Parser().feed(raw + b"\0") in ([], [message])
    return raw


def _bend(rng: random.Random, tree: Any) -> Any:
    """One field, at any depth, gets an odd value."""
    if not isinstance(tree, list | tuple) or not tree or rng.random() < 0.05:
        return rng.choice(_ODD)
    nested = [place for place, field in enumerate(tree) if isinstance(field, list | tuple)]
    place = rng.choice(nested) if nested and rng.random() < 0.6 else rng.randrange(len(tree))
    return [_bend(rng, field) if at == place else field for at, field in enumerate(tree)]


def _parse_in_pieces(rng: random.Random, parser: Parser, raw: bytes) -> list[Message]:
    stream, messages = raw + pack(_MARK), []
    size = rng.choice([1, 7, 100, len(stream)]) if len(stream) < FRAME_BYTES_MAX else 5_000
    for start in range(0, len(stream), size):
        messages += parser.feed(stream[start : start + size])
        assert len(parser.unfinished) <= FRAME_BYTES_MAX + 1
    assert messages == Parser().feed(stream) and messages.pop() == _MARK
    return messages


class _OneMessage:
    """In place of a `Line`."""

    def __init__(self, message: Message) -> None:
        self.receive = lambda: [message]
        self.send = lambda *_: None


def _tell_a_host(genuine: Report, message: Message) -> None:
    session, orders = Session(_OneMessage(message), 0), NumberedOrders()  # type: ignore[arg-type]
    session._number = genuine.session
    session._last_reply = Reply(genuine.session, genuine.serial - 1, FOREVER, None, None)
    orders.pack_order(1, TimedOrder(None, None, None, 0))
    with suppress(RadioDown):
        if (report := session.read()) and report.outcome:
            orders.unpack_outcome(report.outcome)
