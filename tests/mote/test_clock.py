"""A mote's time is its own, and the past is never dated too early."""

import random
from collections.abc import Collection
from math import ceil

import pytest

from frostline.formats.batch import BatchName
from frostline.formats.frames import TreeBeacon
from frostline.formats.reading import describe_reading, tick_of
from frostline.formats.records import RECORDS, SyncRecord
from frostline.formats.survey import HOUR_S, WINDOW_S
from frostline.mote.storage.log_entry import RECORD_BYTES_MAX
from frostline.mote.time.clock import GAP_S, HEARTBEAT_S, LAST_S, VISITS_MAX, Clock, Visit
from tests.support.mote_host import MoteHost

YEAR_S = 365 * 24 * HOUR_S
NAME = BatchName(0, 0, 0, 0)


def host_with_data() -> MoteHost:
    host = MoteHost()
    host.offer()
    assert host.mote.store.add_codeword(NAME, host.mote.clock.timestamp(), bytes(99))
    host.mote.store.sync()
    return host


def has_its_data(host: MoteHost) -> bool:
    answer = host.pull()
    return NAME in [held.name for held in answer.codewords] and bool(answer.readings)


def stamp_of_a_new_reading(host: MoteHost) -> float:
    host.offer()
    store = host.mote.store
    return describe_reading(store.raw_of(list(store.pending.values())[-1]))[2]


def creep(clock: Clock, seconds: float) -> None:
    """In steps too small to notice."""
    for _ in range(round(seconds / 100)):
        assert clock.advance(clock.hardware_s + 100)


@pytest.mark.parametrize("jump_s", [50 * HOUR_S, YEAR_S, -50 * HOUR_S, -YEAR_S])
def test_a_jump_expires_nothing_and_nor_does_a_boot_with_that_clock(jump_s: float) -> None:
    host = host_with_data()
    host.jump(jump_s)
    host.wait(23 * HOUR_S)
    host = host.reboot()
    host.wait(24 * HOUR_S)
    assert not host.expired_for_room() and has_its_data(host)


def test_codewords_outlast_the_window_while_there_is_room() -> None:
    host = host_with_data()
    host.wait(4 * WINDOW_S)
    assert NAME in [held.name for held in host.reboot().pull().codewords]


def test_a_jump_back_that_a_later_jump_undoes_expires_nothing() -> None:
    host = MoteHost(clock_s=60 * HOUR_S)
    host.tell_time(host.clock_s)
    host.jump(-50 * HOUR_S)
    host.offer()
    host.jump(50 * HOUR_S)
    host.tell_time(host.clock_s)
    host.wait(HOUR_S)
    assert not host.expired_for_room()


def test_a_reading_dated_by_a_slow_clock_does_not_expire_when_the_drone_sets_it() -> None:
    host = MoteHost(clock_s=0)
    host.offer()
    for _ in range(2):
        host.tell_time(host.clock_s + 60 * HOUR_S)
        host.wait(HOUR_S)
    assert not host.expired_for_room()


@pytest.mark.parametrize("lie_s", [-5 * HOUR_S, 200, 5 * HOUR_S])
@pytest.mark.parametrize("rebooted", [False, True])
def test_no_neighbour_moves_the_wall_time(lie_s: float, rebooted: bool) -> None:
    host = MoteHost(clock_s=10 * HOUR_S)
    host = host.reboot() if rebooted else host
    host.hear(1, TreeBeacon(tick_of(host.clock_s + lie_s), 7, 0, 8))
    assert host.clock_s - 20 < stamp_of_a_new_reading(host) <= host.clock_s


def test_the_drones_setting_outlives_the_power(host: MoteHost) -> None:
    host.jump(YEAR_S)
    host.tell_time(HOUR_S)
    assert stamp_of_a_new_reading(host.reboot(down_s=40)) == HOUR_S + 40


def test_a_timestamp_is_undated_until_a_visit_follows_it() -> None:
    clock = Clock(0, 100)
    clock.synchronise(clock.sample(), 0, 0)
    assert clock.latest_s(clock.timestamp()) == LAST_S


def test_a_visit_in_the_very_second_of_a_boot_dates_that_boot() -> None:
    clock = Clock(HOUR_S, 100)
    booted = clock.timestamp()
    clock.synchronise(clock.sample(), HOUR_S, HOUR_S)
    clock.advance(9 * HOUR_S)
    woken = clock.timestamp()
    clock.synchronise(clock.sample(), 9 * HOUR_S, 9 * HOUR_S)
    assert HOUR_S <= clock.latest_s(booted) <= HOUR_S + 2 and clock.latest_s(woken) >= 9 * HOUR_S


def visit(clock: Clock, true_s: int, losses: Collection[int] = ()) -> None:
    clock.synchronise(clock.sample(), true_s, true_s)
    clock.thin_visits(losses, WINDOW_S)


@pytest.mark.parametrize("every_s", [600, HOUR_S, 12 * HOUR_S])
def test_a_loss_keeps_the_date_of_the_first_visit_after_it_through_any_number_of_visits(every_s: int) -> None:
    clock = Clock(HOUR_S, 100)
    booted = clock.timestamp()
    for _ in range(30 * VISITS_MAX):
        creep(clock, every_s)
        visit(clock, int(clock.hardware_s), [booted])
        assert clock.latest_s(booted) == HOUR_S + every_s and len(clock.visits) <= VISITS_MAX


@pytest.mark.parametrize("every_s", [600, HOUR_S, 5 * HOUR_S, 12 * HOUR_S])
def test_however_often_the_drone_comes_what_is_twelve_hours_out_of_the_window_is_dated_out_of_it(
    every_s: int,
) -> None:
    clock, timestamps = Clock(0, 100), []
    for true_s in range(every_s, 6 * WINDOW_S, every_s):
        timestamps.append((clock.hardware_s, clock.timestamp()))
        creep(clock, every_s)
        visit(clock, true_s)
        old = [timestamp for at_s, timestamp in timestamps if at_s <= true_s - WINDOW_S - 12 * HOUR_S]
        assert not old or clock.latest_s(old[-1]) <= true_s - WINDOW_S


def test_a_clock_that_was_set_back_and_then_crept_dates_nothing_early() -> None:
    """It boots at hour 40 reading 0, and runs 50 hours in 2."""
    clock = Clock(0, 100)
    booted = clock.timestamp()
    creep(clock, 50 * HOUR_S)
    clock.synchronise(clock.sample(), 42 * HOUR_S, 42 * HOUR_S)
    assert 42 * HOUR_S <= clock.latest_s(booted) <= 42 * HOUR_S + 1


def test_the_most_visits_with_the_longest_numbers_fit_one_record() -> None:
    longest = SyncRecord((LAST_S, 2 * LAST_S, LAST_S) * VISITS_MAX)
    assert len(RECORDS.pack(longest)) <= RECORD_BYTES_MAX


@pytest.mark.parametrize("creeps", [False, True])
@pytest.mark.parametrize("seed", range(20))
def test_no_history_of_jumps_sleeps_and_visits_makes_a_timestamp_older_than_it_is(
    seed: int, creeps: bool
) -> None:
    """By its age, which needs a clock that does not creep; and by its date, which needs nothing."""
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
            case 2 | 3 | 4:
                skew_s += creeps * rng.uniform(0, HEARTBEAT_S)
        clock.advance(true_s + skew_s)
        match rng.randrange(8):
            case 0:
                visit(clock, ceil(true_s))
            case 1:  # by a drone that may have been paused
                paused_s = abs(rng.choice([0, rng.uniform(-YEAR_S, YEAR_S)]))
                clock.synchronise(clock.sample(), int(true_s - rng.uniform(0, 600)), ceil(true_s + paused_s))
                clock.thin_visits((), WINDOW_S)
        timestamps.append((true_s, clock.timestamp()))
        assert creeps or all(clock.age_s(timestamp) <= true_s - at_s + 1e-3 for at_s, timestamp in timestamps)
        assert all(clock.latest_s(timestamp) >= at_s for at_s, timestamp in timestamps)


def test_a_visit_says_nothing_of_the_age_of_what_came_after_it():
    """Even if its record is nonsense. One that named a time beyond the end of time expired a new reading."""
    clock = Clock(0, WINDOW_S, visits=[Visit(0, 4, 1 << 49)])
    assert clock.age_at_last_visit_s(clock.timestamp()) < 0


@pytest.mark.parametrize("reboots", [False, True])
def test_a_flight_with_a_wrong_clock_expires_no_reading(host: MoteHost, reboots: bool) -> None:
    """The first flight's clock was slow, or the second's is fast."""
    reading = host.offer()
    host.wait(60)
    host.visit(60)
    host = host.reboot(HOUR_S) if reboots else host
    host.wait(60)
    host.visit(2 * WINDOW_S)
    host.wait(HOUR_S)
    assert not host.expired_for_room() and host.mote.source.is_pending(reading)


@pytest.mark.parametrize("reboots", [False, True])
def test_nor_on_a_board_that_has_booted_at_1970_and_was_set(host: MoteHost, reboots: bool) -> None:
    reading = host.offer()
    host.wait(HOUR_S)
    host.visit()
    host = host.reboot(-50 * YEAR_S)
    host.wait(HOUR_S)
    host.jump(50 * YEAR_S)
    host.wait(HOUR_S)
    host = host.reboot() if reboots else host
    host.visit(2 * WINDOW_S)
    host.wait(HOUR_S)
    assert not host.expired_for_room() and host.mote.source.is_pending(reading)


@pytest.mark.parametrize("reboots", [False, True])
def test_nor_if_the_first_visit_found_it_at_1970(host: MoteHost, reboots: bool) -> None:
    reading = host.offer()
    host = host.reboot(-50 * YEAR_S)
    host.wait(60)
    host.visit(60)
    host.jump(50 * YEAR_S)
    host.wait(HOUR_S)
    host = host.reboot() if reboots else host
    host.visit(2 * WINDOW_S)
    host.wait(HOUR_S)
    assert not host.expired_for_room() and host.mote.source.is_pending(reading)
