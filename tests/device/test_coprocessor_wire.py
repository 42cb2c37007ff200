"""The bytes between a host and its co-processor."""

import re
from pathlib import Path
from typing import Any

import pytest
from msgspec import msgpack

from frostline.device.coprocessor.line import FRAME_BYTES_MAX, Parser, frame_of, line_opener, pack
from frostline.device.coprocessor.messages import VERSION, Ask, Burst, Hello, Reply, Report
from frostline.device.coprocessor.orders import FRAMES_MAX, NumberedOrders
from frostline.device.radio import DRONE, RadioDown, radio_opener
from frostline.errors import UserError
from frostline.formats.survey import FRAME_BYTES
from frostline.mote.link.orders import FOREVER, LATE, Sampling
from frostline.mote.link.timed_orders import ANYONE, Heard, Outcome, Receive, TimedOrder, Transmit

PAGE = Path(__file__).parents[2] / "docs" / "porting.md"
SAMPLING = Sampling((3, 4), -0.1, 700.25, "a", 0.5)
ORDERS = [
    TimedOrder(SAMPLING, b"ack", Transmit(1, 2, [b"\0b", b"c"], "d", True, False, 3, 4, 5), 6),
    TimedOrder(None, None, Receive(1, 2, 3, ANYONE, "e", 4, b"\0", 5), FOREVER),
    TimedOrder(SAMPLING, b"", None, -7),
]


def over_the_line(message: Any) -> Any:
    [arrived] = Parser().feed(pack(message))
    return arrived


def as_tree(thing: Any) -> object:
    if isinstance(thing, list):
        return list(map(as_tree, thing))
    if hasattr(thing, "__dict__"):
        return type(thing), {name: as_tree(field) for name, field in vars(thing).items()}
    return thing


@pytest.mark.parametrize("order", ORDERS)
def test_no_field_of_an_order_or_its_outcome_is_lost_on_the_way(order: TimedOrder) -> None:
    host, radio = NumberedOrders(), NumberedOrders()
    reply = over_the_line(Reply(1, 9, 0, host.pack_order(9, order), None))
    given = radio.unpack_order(reply.serial, reply.order)
    assert as_tree(given) == as_tree(order)

    outcome = Outcome(given)
    for name in vars(outcome).keys() - vars(LATE).keys() - {"order", "heard"}:
        setattr(outcome, name, isinstance(getattr(outcome, name), bool) or len(name))  # none is its default
    outcome.heard = [Heard(1, 2, b"f", 3), Heard(4, ANYONE, b"", 5, 6)]
    told = host.unpack_outcome(over_the_line(Report(1, 10, 0, radio.pack_outcome(outcome), None)).outcome)
    assert as_tree(told) == as_tree(outcome) and told.order is order


def test_the_outcome_of_an_order_that_was_never_given_makes_the_mote_start_afresh() -> None:
    assert NumberedOrders().unpack_outcome(NumberedOrders().pack_outcome(Outcome(ORDERS[0]))) is LATE


def test_the_longest_reply_to_the_drone_fits_beside_a_long_order() -> None:
    frame = b"\1" * FRAME_BYTES
    order = TimedOrder(
        SAMPLING, bytes(16), Transmit(FOREVER, ANYONE, [frame] * FRAMES_MAX, "p" * 32), FOREVER
    )
    most = (1 << 32) - 1
    reply = Reply(
        most, most, FOREVER, NumberedOrders().pack_order(1, order), Burst(DRONE, [frame] * FRAMES_MAX)
    )
    assert len(pack(reply)) <= FRAME_BYTES_MAX and over_the_line(reply) == reply


def test_every_flipped_bit_loses_that_message_and_no_other() -> None:
    first, second = Reply(1, 2, 3, NumberedOrders().pack_order(2, ORDERS[0]), None), Ask(1)
    raw = pack(first)
    for bit in range(8 * len(raw)):
        damaged = (int.from_bytes(raw) ^ 1 << bit).to_bytes(len(raw))
        assert Parser().feed(damaged + pack(second)) == [second]


def test_a_valid_crc_does_not_pass_a_purpose_that_is_no_text_or_endless_nesting() -> None:
    body = msgpack.encode(Reply(1, 2, 3, NumberedOrders().pack_order(2, ORDERS[2]), None))
    parser = Parser()
    assert not parser.feed(frame_of(body.replace(b"\xa1a", b"\xa1\xff")) + frame_of(b"\x91" * 10_000))
    assert parser.dropped == 2


def test_the_examples_for_the_firmwares_author_are_right() -> None:
    order = TimedOrder(Sampling((0,), 0.0, 16_384.0, "idle"), None, None, 131_072)
    examples = [
        Hello(VERSION, 7, 2, 65_536),
        Report(7, 1, 65_536, None, None, eui64=bytes.fromhex("00124b0001020304")),
        Reply(7, 1, 98_304, NumberedOrders().pack_order(1, order), None),
    ]
    shown = re.findall(r"`(00(?: [0-9a-f]{2})+)`", PAGE.read_text())
    assert shown == [pack(message).hex(" ") for message in examples]


@pytest.mark.parametrize(
    ("spec", "mend"),
    [("udp:4000", "serial:DEVICE"), ("socket:", "socket:PATH"), ("serial:/dev/x:12", "baud")],
)
def test_a_line_that_cannot_be_is_refused(spec: str, mend: str) -> None:
    with pytest.raises(UserError, match=mend):
        line_opener(spec)


def test_a_survey_whose_radios_are_always_on_refuses_a_coprocessor() -> None:
    with pytest.raises(UserError, match="survey new --radio coprocessor"):
        radio_opener("socket:radios.sock", 0)


@pytest.mark.parametrize(
    ("spec", "mend"),
    [
        ("socket:/nowhere", "frostline radios"),
        ("serial:/nowhere", "plug"),
        ("serial:/dev/null", "no serial line"),
    ],
)
def test_a_line_that_is_not_there_is_down(spec: str, mend: str) -> None:
    with pytest.raises(RadioDown, match=mend):
        line_opener(spec)()


@pytest.mark.parametrize(
    "fault", [{"on_s": 1e9}, {"frames_sent": 60_000}, {"heard": [Heard(1, 2, b"f", 3)] * 5}]
)
def test_an_outcome_that_no_radio_can_have_had_makes_the_mote_start_afresh(fault: dict[str, object]) -> None:
    host, radio = NumberedOrders(), NumberedOrders()
    outcome = Outcome(radio.unpack_order(9, host.pack_order(9, ORDERS[1])))
    vars(outcome).update(fault)
    assert host.unpack_outcome(radio.pack_outcome(outcome)) is LATE
