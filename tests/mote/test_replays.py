"""Whoever records the drone, or calls as it does, gets no frame outside the budget (promise 6)."""

import random
from collections.abc import Callable, Iterator
from dataclasses import replace
from itertools import pairwise
from types import SimpleNamespace

import pytest

from frostline.drone.dump import Drone
from frostline.drone.visit_client import probe_for
from frostline.formats.call import ANSWER, pack_call
from frostline.formats.frames import RosterRequest
from frostline.formats.survey import FRAMES_PER_HOUR, HOUR_S
from frostline.formats.visit import STAMP_S, LogRequest, OpenRequest
from frostline.mote.link.timed_orders import Outcome
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.mote.time.clock import GAP_S
from tests.support.drone.flights import kind_of_request
from tests.support.mote.replays import open_a_visit
from tests.support.mote.serving import stocked, traced
from tests.support.mote_host import MoteHost, call_on
from tests.support.scripted_round import tell, wave
from tests.support.small_mesh import SURVEY

CALL = pack_call([])
VALID_S = 5  # of a real drone's request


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

    assert len(call_on(ask, host.config, host.clock_s).shares) == 20


@pytest.mark.parametrize("apart_s", [2, 600])
def test_frames_that_were_held_back_do_not_prolong_a_visit(apart_s: int) -> None:
    """The drone's sixteen tries of one request are jammed and recorded, and then played one by one."""
    host, held = stocked(20), []

    def ask(frame: bytes) -> list[bytes]:
        is_jammed = held or kind_of_request(frame) is LogRequest
        return (held.append(frame) or []) if is_jammed else host.ask(frame)

    assert not call_on(ask, host.config, host.clock_s, tries=16, is_real=True)
    left_s, answered_s = host.clock_s, []
    for frame in held[:16]:
        host.wait(apart_s)
        answered_s += [host.clock_s - left_s] * bool(host.ask(frame))
    assert bool(answered_s) == (apart_s < VALID_S) and max(answered_s, default=0) <= VALID_S


@pytest.mark.parametrize("clock", ["sound", "asleep", "set back"])
def test_nor_does_any_clock_let_a_late_request_pass(clock: str) -> None:
    host = MoteHost(clock_s=9 * HOUR_S)
    request = open_a_visit(host)
    (host.jump if clock == "asleep" else host.wait)(VALID_S + GAP_S)
    host.jump(-HOUR_S if clock == "set back" else 0)
    assert not host.ask(request.request_frame(0, stamp=round(VALID_S / STAMP_S)))


def test_a_visit_lasts_for_as_long_as_the_drone_is_asking(host: MoteHost) -> None:
    request = open_a_visit(host)
    for since_s in range(600, 2 * HOUR_S, 600):
        host.wait(600)
        assert host.ask(request.request_frame(0, stamp=round((since_s + VALID_S) / STAMP_S)))


def test_a_replayed_opening_reopens_nothing() -> None:
    host = stocked(20)
    opening, *others = record_a_visit(host)
    record_a_visit(host)
    assert len(host.ask(opening)) == 1 and not any(map(host.ask, others))


def test_an_old_opening_does_not_break_off_a_visit() -> None:
    host = stocked(20)
    opening, *_ = record_a_visit(host)
    host.wait(HOUR_S)

    def ask(frame: bytes) -> list[bytes]:
        reply = host.ask(frame)
        host.ask(opening)
        return reply

    assert call_on(ask, host.config, host.clock_s, is_real=True)


def test_but_a_drone_whose_clock_was_set_back_opens_one_once_the_last_is_over(host: MoteHost) -> None:
    assert call_on(host.ask, host.config, host.clock_s + HOUR_S, is_real=True)
    host.wait(1.5)  # in which it tries sixteen times
    assert call_on(host.ask, host.config, host.clock_s, is_real=True)


def test_probes_neither_break_off_a_visit_nor_take_the_replies_of_the_next(host: MoteHost) -> None:
    request = open_a_visit(host)
    replies = [host.ask(probe_for(SURVEY, 0, host.config.mote).request_frame(0)) for _ in range(100)]
    assert replies[0] and not replies[-1] and host.ask(request.request_frame(0))
    while host.ask(probe_for(SURVEY, 0, host.config.mote).request_frame(0)):
        pass
    assert host.visit().current


def test_calls_that_never_cease_are_answered_every_few_seconds_for_two_minutes(host: MoteHost) -> None:
    answered_s = []
    for _ in range(4 * 120):
        answered_s += [host.clock_s] * len(host.ask(CALL))
        host.wait(0.25)
    assert max(later - earlier for earlier, later in pairwise([*answered_s, host.clock_s - 5])) < 3


@pytest.mark.long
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


def test_and_by_a_mote_whose_radio_has_been_on_for_longer_than_its_budget_pays_for() -> None:
    """That time is charged as frames. In aimed torture seed 278 it took those that are kept for the drone."""
    host = MoteHost(config=replace(SURVEY, link_layer=DEFAULT_SLEEPING).config_of(0))
    end_order(host, on_s=100)
    assert not host.mote.radio.budget.frames_left() and host.visit().current
    host.wait(2 * HOUR_S)
    end_order(host, on_s=0)
    assert host.mote.radio.budget.spent() > 1_000  # 100 s is 2,500 frames, and the rest was not forgiven


def end_order(host: MoteHost, on_s: float) -> None:
    """The radio has heard nothing, and was on for so long."""
    outcome = Outcome(host.mote.take_order())
    outcome.on_s = on_s
    host.call("handle_radio", outcome)


@pytest.mark.long
def test_an_opening_that_was_jammed_stays_within_the_budget_though_each_boot_takes_it_for_new() -> None:
    host, jammed, frames = MoteHost(clock_s=60), [], 0
    assert not call_on(traced(lambda _: [], jammed), host.config, host.clock_s)
    for _ in range(HOUR_S // 2):
        frames += len(host.ask(jammed[0]) + host.ask(CALL) + host.sent)
        host = host.reboot(down_s=2)
    assert FRAMES_PER_HOUR // 3 < frames <= FRAMES_PER_HOUR


@pytest.mark.parametrize("recordings", [1, 2, 30])
def test_and_however_many_old_openings(host: MoteHost, recordings: int) -> None:
    recorded = []
    for _ in range(recordings + 1):
        recorded.append(record_a_visit(host)[0])
        host.wait(60)
    for second in range(HOUR_S):
        host.ask(recorded[second % recordings])
        host.wait(1)
        assert second % 400 or host.visit().current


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


def test_a_visit_refunds_only_the_replies_to_its_own_opening_and_only_once(host: MoteHost) -> None:
    budget = host.mote.radio.budget
    spent = budget.spent()
    for nonce in range(20):
        open_a_visit(host, nonce.to_bytes(8))
    host.visit()
    assert budget.spent() == spent + 20


def test_each_unproven_reply_is_on_flash_before_it_leaves() -> None:
    """The power fails with the frame on the air, before the mote's call has returned."""
    for replies in range(1, 12):
        host = MoteHost()
        spent = host.mote.radio.budget.spent()
        for _ in range(replies - 1):
            assert host.ask(CALL)
        leaving = host.mote.handle_request(CALL, host.clock_s)
        assert next(leaving) == ANSWER
        host = host.reboot()
        assert host.mote.radio.budget.spent() >= spent + replies + len(host.sent)


def test_a_count_of_frames_that_cannot_be_true_frees_no_budget_and_shuts_out_no_drone(host: MoteHost) -> None:
    budget = host.mote.radio.budget
    for _ in range(2):
        host.wait(600)
        for _ in range(FRAMES_PER_HOUR):
            budget.charge()
        budget.reserve()
    host = host.reboot()
    assert not host.mote.radio.budget.frames_left() and host.visit()


def test_a_reboot_just_short_of_the_budget_does_not_shut_out_the_drone() -> None:
    """What was reserved counts as sent. No more may be reserved than the mesh has left."""
    for short_by in range(0, 64, 4):
        host = MoteHost()
        budget = host.mote.radio.budget
        while budget.frames_left() > short_by:
            budget.charge()
        budget.reserve()
        assert host.reboot().visit()


def test_a_call_that_is_longer_than_a_frame_is_none(host: MoteHost) -> None:
    assert host.ask(CALL) and not host.ask(pack_call(range(1, 40)))


def test_probes_that_are_never_heard_take_at_most_half_the_budget_and_recorded_ones_less() -> None:
    host = MoteHost()
    probes = [probe_for(SURVEY, at_s, host.config.mote).request_frame(0) for at_s in range(0, HOUR_S, 2)]
    for most in FRAMES_PER_HOUR * 0.6, FRAMES_PER_HOUR / 5:
        assert sum(host.wait(2) or len(host.ask(probe)) for probe in probes) <= most


def test_a_flight_whose_clock_was_far_ahead_costs_only_the_next_its_kept_frames(host: MoteHost) -> None:
    assert call_on(host.ask, host.config, 1_000 * HOUR_S, is_real=True)
    host.wait(60)
    recorded, *_ = record_a_visit(host)
    host.wait(60)
    record_a_visit(host)
    host.wait(600)
    for _ in range(100):
        host.ask(recorded)
        host.wait(0.05)
    assert call_on(host.ask, host.config, host.clock_s, is_real=True)


def test_more_recorded_waves_than_it_remembers_seal_nothing_and_keep_the_budget(host: MoteHost) -> None:
    reading, sent = host.offer(), []
    for _ in range(3):
        host.sent.clear()
        for nonce in [*range(1, 61)] * 6:
            tell(host, 1, wave(nonce, tick=1))
            host.wait(10)
        sent.append(len(host.sent))
    assert max(sent) <= FRAMES_PER_HOUR and host.mote.source.is_pending(reading) and host.visit()


@pytest.mark.parametrize("held_s", [VALID_S - 1, VALID_S + 1])
def test_a_testbeds_request_is_not_answered_long_after_the_drone_has_left(held_s: int) -> None:
    host, held = stocked(20), []

    def exchange(motes: list[int], request_for: Callable[[int], bytes]) -> Iterator[tuple[int, bytes]]:
        for mote in motes:
            frame = request_for(mote)
            if held or kind_of_request(frame) is LogRequest:
                held.append(frame)
            else:
                yield mote, b"".join(host.ask(frame))

    link = SimpleNamespace(now_s=lambda: host.clock_s, exchange=exchange)
    assert not list(Drone(SURVEY, random.Random(1)).pull([host.config.mote], link))
    host.wait(held_s)
    assert bool(host.ask(held[0])) == (held_s < VALID_S)
