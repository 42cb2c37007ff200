"""Whoever records the drone, or calls as it does, gets no frame outside the budget (promise 6)."""

import pytest

from frostline.formats.call import ANSWER, pack_call
from frostline.formats.frames import RosterRequest
from frostline.formats.survey import FRAMES_PER_HOUR, HOUR_S
from frostline.formats.visit import DumpRequest, OpenRequest
from tests.drone.flights import kind_of_request
from tests.mote.test_serving import stocked, traced
from tests.support.mote_host import MoteHost, call_on

CALL = pack_call([])


def record_a_visit(host: MoteHost) -> list[bytes]:
    trace: list[bytes] = []
    assert call_on(traced(host.ask, trace), host.config, host.clock_s)
    return trace


@pytest.mark.parametrize("later_s", [0, 60, HOUR_S])
def test_no_frame_of_a_visit_is_answered_twice(later_s: int) -> None:
    host = stocked(20)
    trace = record_a_visit(host)
    host.wait(later_s)
    for _ in range(200):
        assert not any(map(host.ask, trace))
        host.wait(1)


def test_nor_is_it_while_the_visit_goes_on() -> None:
    host, trace = stocked(20), []

    def ask(frame: bytes) -> list[bytes]:
        reply = host.ask(frame)
        if kind_of_request(frame) is not OpenRequest:
            trace.append(frame)
            assert not any(map(host.ask, trace))
        return reply

    assert len(call_on(ask, host.config, host.clock_s).body.unpack().codewords) == 20


def test_frames_that_were_held_back_do_not_prolong_a_visit() -> None:
    """The drone's sixteen tries of one request are jammed and recorded, and then played two seconds apart."""
    host, held = stocked(20), []

    def ask(frame: bytes) -> list[bytes]:
        is_jammed = held or kind_of_request(frame) is DumpRequest
        return (held.append(frame) or []) if is_jammed else host.ask(frame)

    assert not call_on(ask, host.config, host.clock_s, tries=16, is_real=True)
    left_s, answered_s = host.clock_s, []
    for frame in held[:16]:
        host.wait(2)
        answered_s += [host.clock_s - left_s] * bool(host.ask(frame))
    assert answered_s and max(answered_s) <= 5


def test_a_replayed_opening_reopens_nothing() -> None:
    host = stocked(20)
    opening, *others = record_a_visit(host)
    record_a_visit(host)
    assert len(host.ask(opening)) == 1 and not any(map(host.ask, others))


@pytest.mark.parametrize("up_s", [2, 600, HOUR_S], ids=["a crash loop", "reboots", "no reboot"])
@pytest.mark.parametrize("is_busy", [False, True])
def test_answers_to_calls_and_to_old_openings_are_within_the_budget(up_s: int, is_busy: bool) -> None:
    host = MoteHost()
    recorded = [record_a_visit(host)[0], CALL, record_a_visit(host)[0]]
    to_the_drone = to_neighbours = 0
    for second in range(1, HOUR_S):
        for _ in range(2 * is_busy):
            host.hear(1, RosterRequest(0))
        to_the_drone += sum(len(host.ask(frame)) for frame in recorded)
        host.wait_until(second)
        if second % up_s == 0 or second == HOUR_S - 1:
            to_neighbours += len(host.sent)
            host = host.reboot(down_s=0)
    assert to_the_drone and to_the_drone + to_neighbours <= FRAMES_PER_HOUR
    assert up_s < HOUR_S or to_the_drone <= FRAMES_PER_HOUR // 5


def test_the_drone_is_answered_however_many_calls_came_before(host: MoteHost) -> None:
    while host.ask(CALL):
        pass
    assert host.visit().current and host.ask(CALL) == [ANSWER]
    assert not host.ask(pack_call([host.config.mote]))


@pytest.mark.parametrize("reboots", [False, True])
def test_and_by_a_mote_that_has_spent_its_budget_at_no_cost_to_it(host: MoteHost, reboots: bool) -> None:
    while host.mote.radio.budget.frames_left():
        host.mote.radio.budget.charge()
        host.call("handle_timer")
    host = host.reboot() if reboots else host
    spent = host.mote.radio.budget.spent()
    for _ in range(100):
        assert host.ask(CALL) or host.mote.radio.budget.spent() > spent
        host.visit()
    assert host.mote.radio.budget.spent() <= spent + 10
