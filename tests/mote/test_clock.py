"""A mote's time is its own, and the past is never dated too early."""

import random
from math import ceil

import pytest

from frostline.formats.frames import RoundName
from frostline.formats.reading import describe_reading, tick_of
from frostline.formats.survey import HOUR_S, WINDOW_S
from frostline.mote.time.clock import GAP_S, HEARTBEAT_S, Clock
from frostline.sim.flash import MemoryFlash
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import joined
from tests.support.stored import pending_on, store_page

YEAR_S = 365 * 24 * HOUR_S
NAME = RoundName(0, 0)


def host_with_data() -> MoteHost:
    host = MoteHost()
    host.offer_a_segment()
    store_page(host.mote, NAME)
    return host


def has_its_data(host: MoteHost) -> bool:
    answer = host.pull()
    return NAME.pack() in [held.name for held in answer.shares] and bool(answer.readings)


def stamp_of_a_new_reading(host: MoteHost) -> float:
    host.offer()
    return describe_reading(host.mote.state.readable(pending_on(host.mote)[-1]))[2]


@pytest.mark.slow
@pytest.mark.parametrize("jump_s", [50 * HOUR_S, YEAR_S, -50 * HOUR_S, -YEAR_S])
def test_a_jump_erases_nothing_and_nor_does_a_boot_with_that_clock(jump_s: float) -> None:
    host = host_with_data()
    host.jump(jump_s)
    host.wait(23 * HOUR_S)
    host = host.reboot()
    host.wait(24 * HOUR_S)
    assert not host.erased_for_room() and has_its_data(host)


@pytest.mark.slow
def test_codewords_outlast_the_window_while_there_is_room() -> None:
    host = host_with_data()
    host.wait(4 * WINDOW_S)
    assert NAME.pack() in [held.name for held in host.reboot().pull().shares]


def test_a_jump_back_that_a_later_jump_undoes_erases_nothing() -> None:
    host = MoteHost(clock_s=60 * HOUR_S)
    host.tell_time(host.clock_s)
    host.jump(-50 * HOUR_S)
    host.offer_a_segment()
    host.jump(50 * HOUR_S)
    host.tell_time(host.clock_s)
    host.wait(HOUR_S)
    assert not host.erased_for_room()


def test_a_reading_dated_by_a_slow_clock_is_not_erased_when_the_drone_sets_it() -> None:
    host = MoteHost(clock_s=0)
    host.offer_a_segment()
    for _ in range(2):
        host.tell_time(host.clock_s + 60 * HOUR_S)
        host.wait(HOUR_S)
    assert not host.erased_for_room()


@pytest.mark.parametrize("lie_s", [-5 * HOUR_S, 200, 5 * HOUR_S])
@pytest.mark.parametrize("rebooted", [False, True])
def test_no_neighbour_moves_the_wall_time(lie_s: float, rebooted: bool) -> None:
    host = MoteHost(clock_s=10 * HOUR_S)
    host = host.reboot() if rebooted else host
    joined(host, tick=tick_of(host.clock_s + lie_s))
    assert host.clock_s - 20 < stamp_of_a_new_reading(host) <= host.clock_s


def test_the_drones_setting_outlives_the_power(host: MoteHost) -> None:
    host.jump(YEAR_S)
    host.tell_time(HOUR_S)
    assert stamp_of_a_new_reading(host.reboot(down_s=40)) == HOUR_S + 40


@pytest.mark.parametrize("every_s", [600, HOUR_S, 12 * HOUR_S])
def test_a_loss_keeps_the_date_of_the_first_visit_after_it_through_any_number_of_visits(every_s: int) -> None:
    host = MoteHost(MemoryFlash(), HOUR_S)
    for nonce in range(390):
        store_page(host.mote, RoundName(0, nonce))
        host.jump(every_s)
        host.tell_time(host.clock_s)
    assert 0 <= host.visit().horizon_s - (HOUR_S + every_s) <= 1


@pytest.mark.parametrize(("shown_hour", "hours_run"), [(0, 50), (40, 5)])
def test_a_clock_that_has_crept_dates_nothing_early(shown_hour: int, hours_run: int) -> None:
    """It boots at hour 40, and is visited two hours later."""
    host = MoteHost(MemoryFlash(), shown_hour * HOUR_S)
    host.wait(hours_run * HOUR_S)
    assert 42 * HOUR_S <= host.visit(42 * HOUR_S).horizon_s <= 42 * HOUR_S + 1


@pytest.mark.parametrize("seed", range(20))
def test_no_history_of_jumps_sleeps_and_visits_makes_a_timestamp_older_than_it_is(seed: int) -> None:
    """That needs a clock that does not creep."""
    rng, clock = random.Random(seed), Clock(0, 0)
    true_s = skew_s = 0.0
    timestamps = []
    for _ in range(200):
        true_s += rng.uniform(0, HEARTBEAT_S)
        match rng.randrange(8):
            case 0:
                skew_s += rng.choice([-1, 1]) * rng.uniform(2 * GAP_S, YEAR_S)
            case 1:
                true_s += rng.uniform(GAP_S, WINDOW_S)
        clock.advance(true_s + skew_s)
        match rng.randrange(8):
            case 0:
                clock.synchronise(clock.sample(), ceil(true_s), ceil(true_s))
            case 1:  # by a drone that may have been paused
                paused_s = abs(rng.choice([0, rng.uniform(-YEAR_S, YEAR_S)]))
                clock.synchronise(clock.sample(), int(true_s - rng.uniform(0, 600)), ceil(true_s + paused_s))
        timestamps.append((true_s, clock.timestamp()))
        assert all(clock.age_s(timestamp) <= true_s - at_s + 1e-3 for at_s, timestamp in timestamps)


@pytest.mark.parametrize("reboots", [False, True])
def test_a_flight_with_a_wrong_clock_erases_no_reading(host: MoteHost, reboots: bool) -> None:
    """The first flight's clock was slow, or the second's is fast."""
    reading = host.offer_a_segment()
    host.wait(60)
    host.visit(60)
    host = host.reboot(HOUR_S) if reboots else host
    host.wait(60)
    host.visit(2 * WINDOW_S)
    host.wait(HOUR_S)
    assert not host.erased_for_room() and host.mote.source.is_pending(reading)


@pytest.mark.parametrize("reboots", [False, True])
def test_nor_on_a_board_that_has_booted_at_1970_and_was_set(host: MoteHost, reboots: bool) -> None:
    reading = host.offer_a_segment()
    host.wait(HOUR_S)
    host.visit()
    host = host.reboot(-50 * YEAR_S)
    host.wait(HOUR_S)
    host.jump(50 * YEAR_S)
    host.wait(HOUR_S)
    host = host.reboot() if reboots else host
    host.visit(2 * WINDOW_S)
    host.wait(HOUR_S)
    assert not host.erased_for_room() and host.mote.source.is_pending(reading)


@pytest.mark.parametrize("reboots", [False, True])
def test_nor_if_the_first_visit_found_it_at_1970(host: MoteHost, reboots: bool) -> None:
    reading = host.offer_a_segment()
    host = host.reboot(-50 * YEAR_S)
    host.wait(60)
    host.visit(60)
    host.jump(50 * YEAR_S)
    host.wait(HOUR_S)
    host = host.reboot() if reboots else host
    host.visit(2 * WINDOW_S)
    host.wait(HOUR_S)
    assert not host.erased_for_room() and host.mote.source.is_pending(reading)
