"""The mote's side of a visit: what it answers, to whom, and for how long."""

import random

import pytest

from frostline.drone.talk import Lost, Talk
from frostline.errors import Malformed
from frostline.formats.survey import FRAME_BYTES, HOUR_S
from frostline.formats.visit import Exchange, FetchReadings, Goods, Hail, SetTime, WantMarks, in_pieces
from frostline.mote.serving import VISIT_S
from frostline.testbed.drone_link import DroneLink
from tests.mote.camp import SURVEY, Desk


class Caller:
    """A drone at a desk, which keeps what it sent."""

    def __init__(self, desk: Desk, loss: float = 0.0) -> None:
        self.desk, self.sent = desk, list[bytes]()
        self.link = DroneLink(self._serve, lambda: desk.clock_s, loss, random.Random(1))

    def hail(self, nonce: bytes = b"eight by") -> Talk:
        return Talk(self.link, 0, self.desk.rom.own_key, nonce)

    def _serve(self, mote: int, frame: bytes) -> bytes | None:
        self.sent.append(frame)
        return self.desk.call("serve", frame)


def test_a_lost_frame_costs_only_itself_again() -> None:
    desk = Desk()
    for number in range(20):
        desk.offer(bytes([number]) * 64)
    received = []
    for caller in Caller(desk), Caller(desk, loss=0.4):
        talk = caller.hail()
        readings = talk.ask(FetchReadings(talk.ask(WantMarks(), Goods).raw), Goods).raw
        received.append((readings, caller.link.total().received_bytes))
    assert received[0] == received[1] and len(received[0][0]) > 12 * FRAME_BYTES


def test_every_byte_of_a_request_and_of_a_reply_is_guarded() -> None:
    desk = Desk()
    exchange = Exchange(desk.rom.own_key, b"", Hail(bytes(8)))
    frame = exchange.request_frame(had=2)
    (reply,) = in_pieces(desk.call("serve", frame), FRAME_BYTES)
    for at in range(len(frame)):
        assert desk.call("serve", frame[:at] + bytes([frame[at] ^ 1]) + frame[at + 1 :]) is None
    for at in range(len(reply)):
        with pytest.raises(Malformed):
            exchange.open_frame(reply[:at] + bytes([reply[at] ^ 1]) + reply[at + 1 :])
    assert desk.call("serve", Exchange(SURVEY.key_of(1), b"", Hail(bytes(8))).request_frame(0)) is None
    assert desk.call("serve", Exchange(desk.rom.own_key, b"", WantMarks()).request_frame(0)) is None


def test_a_visit_ends_with_time_and_with_the_next_hail() -> None:
    caller = Caller(Desk())
    first = caller.hail()
    caller.hail()
    first.ask(WantMarks(), Goods)
    second = caller.hail(b"another!")
    caller.desk.wait(VISIT_S - 1)
    second.ask(WantMarks(), Goods)
    with pytest.raises(Lost):
        first.ask(WantMarks(), Goods)
    caller.desk.wait(1)
    with pytest.raises(Lost):
        second.ask(WantMarks(), Goods)


def test_a_replayed_visit_cannot_turn_the_clock_back() -> None:
    caller = Caller(Desk(clock_s=9 * HOUR_S))
    desk = caller.desk
    caller.hail().ask(SetTime(HOUR_S), Goods)
    desk.wait(100)
    hail, set_time = caller.sent
    assert [bool(desk.call("serve", frame)) for frame in (set_time, hail, set_time)] == [False, True, False]
    assert caller.hail(b"another!").report.stamp_s == HOUR_S + 100
