"""Motes off the drone's route date their pages by its visits to the others (S20, M33)."""

from contextlib import suppress
from random import Random

import pytest

from frostline.formats.limits import FLASH_BYTES, HOUR_S
from frostline.formats.survey import Survey
from frostline.mote.pages.context import PERIOD_MAX_S
from frostline.mote.pages.hearsay import Hearsay
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.settings import longest_window_hours
from frostline.mote.store.room import Room
from frostline.mote.store.store import NoRoom
from tests.support.bench import SIX
from tests.support.mote.evidence import fill_with_pages, has_room_for_a_page
from tests.support.mote.hearsay import real_pages_missed
from tests.support.seasons_on_a_desk import share_sealed, started
from tests.support.store.desk import Desk

K = 800


@pytest.mark.long
def test_motes_that_no_flight_meets_get_back_the_room_of_failed_rounds(tmp_path, monkeypatch):
    desk = started(tmp_path, monkeypatch, *SIX, "--readings-per-hour", 28)
    for host in desk.awake().values():
        fill_with_pages(host)
        with pytest.raises(NoRoom):
            while True:
                host.mote.state.store.add_to_pages(b"\0", host.mote.state.now_s)
    for hour in 2, 30, 58:
        desk.until(hour)
        desk.fly("--trust-clock", route=[0, 1, 2])
    assert share_sealed(desk, 1, range(59, 65)) == 1
    assert all(has_room_for_a_page(host) for host in desk.awake().values())


def pages_missed(window_hours, load, flies_every):
    desk, missed, flown_s = Desk(), 0, 1
    desk.room = Room(FLASH_BYTES, window_hours * HOUR_S, K, 53, 12, 22)
    store, readings = desk.boot(), round(load * K * PERIOD_MAX_S / HOUR_S)
    for now_s in range(0, 4 * window_hours * HOUR_S, PERIOD_MAX_S):
        if now_s > flown_s:
            store.hear_of_visit(flown_s, now_s, now_s)
            flown_s += flies_every * HOUR_S
        try:
            store.add_to_pages(bytes(15 + 12 * -(-readings // 53)), now_s)
        except NoRoom:
            missed += 1
        store.note_fresh(readings, now_s)
    return missed


@pytest.mark.slow
@pytest.mark.parametrize("load", [0.1, 0.3, 0.45, 0.6])
@pytest.mark.parametrize(("window_hours", "flies_every"), [(720, 540), (830, 24), (830, 415)])
def test_with_one_clock_any_load_is_stored_for_months(window_hours, flies_every, load):
    assert pages_missed(window_hours, load, flies_every) == 0


@pytest.mark.slow
@pytest.mark.parametrize("load", [0.01, 0.2, 0.4, 0.5, 0.6, 0.8, 1])
@pytest.mark.parametrize("window_hours", [48, 720])
def test_so_it_is_if_flights_are_a_whole_window_apart(window_hours, load):
    assert real_pages_missed(window_hours, load, window_hours) == 0


@pytest.mark.slow
def test_with_no_flight_for_windows_a_light_load_waits_and_the_full_load_does_not():
    """A limit of the design: to the mote, the first looks like the full load under fast clocks."""
    assert real_pages_missed(720, 0.2, 10**6) > 0 == real_pages_missed(720, 1, 10**6)


@pytest.mark.slow
def test_an_older_survey_with_a_still_longer_window_needs_a_flight_after_three_quarters_of_it():
    """A limit of the design (docs/known-issues.md). Release 0.5.0 accepted 830 hours."""
    assert real_pages_missed(830, 0.5, 830) > 0 == real_pages_missed(830, 0.5, 830 * 3 // 4)


@pytest.mark.slow
@pytest.mark.parametrize("load", [0.3, 0.45, 0.5, 0.55, 0.7, 1])
@pytest.mark.parametrize(("motes", "k"), [(3_000, K), (1_000, 270), (300, 80), (100, 40), (60, 20)])
def test_and_if_that_window_is_the_longest_that_a_survey_may_have(motes, k, load):
    hours = longest_window_hours(Survey("", motes, k, DEFAULT_PROTOCOL, bytes(32)))
    assert real_pages_missed(hours, load, hours, motes, k) == 0 and (hours >= 720 or k < K)


@pytest.mark.slow
@pytest.mark.parametrize("rate", [1.7, 5, 20, 300])
@pytest.mark.parametrize("load", [0.02, 0.3, 1])
def test_nor_do_rounds_that_fast_clocks_bring_on_age_a_page(rate, load):
    """All clocks are as fast, so each round has few readings. No drone comes, and the flash is full."""
    desk, stored, owed, page_s = Desk(window_hours=6), [], 0, PERIOD_MAX_S / rate
    del desk.store.chip.free[5:]
    for number in range(int(9 * HOUR_S / page_s)):
        desk.now_s += PERIOD_MAX_S
        readings, owed = divmod(owed + load * K * page_s / HOUR_S, 1)
        desk.store.note_fresh(int(readings), desk.now_s)
        with suppress(NoRoom):
            for _ in range(20):
                desk.add_page(len(stored))
                stored.append(number * page_s)
        oldest = int.from_bytes(next(one.record for one in desk.store.pages.entries() if one.record)[:4])
        assert oldest == 0 or stored[oldest - 1] < number * page_s - 6 * HOUR_S
    assert (oldest > 0) <= (load == 1)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(30))
def test_whatever_its_clock_does_a_full_mote_erases_no_page_of_the_window(seed):
    rng, desk = Random(seed), Desk(window_hours=12)
    stored, true_s, hardware_s = {}, 0, 0
    for _ in range(30):
        rate, load = rng.choice([0, 0.5, 1, 1.5, 3, 50]), rng.choice([0, 0.3, 1])
        flies = rng.choice([0, 0.1, 0.5])
        for _ in range(rng.randrange(1, 25)):
            true_s += PERIOD_MAX_S
            desk.now_s += int(rate * PERIOD_MAX_S)
            hardware_s += int(rate * PERIOD_MAX_S)
            if rng.random() < flies:
                desk.store.hear_of_visit(max(true_s - rng.randrange(2 * HOUR_S), 1), hardware_s, desk.now_s)
            if rng.random() < flies / 5:
                desk.store.note_visit(true_s, true_s, hardware_s, desk.now_s)
            with suppress(NoRoom):
                for _ in range(60):
                    desk.add_page(len(stored))
                    stored[len(stored)] = true_s
            desk.store.note_fresh(int(load * K * PERIOD_MAX_S / HOUR_S), desk.now_s)
            oldest = int.from_bytes(next(one.record for one in desk.store.pages.entries() if one.record)[:4])
            assert oldest == 0 or stored[oldest - 1] < true_s - 12 * HOUR_S
        hardware_s += rng.choice([0, 0, 30, -30]) * HOUR_S
        if rng.random() < 0.3:
            desk.boot()
    assert oldest > 0


@pytest.mark.slow
def test_a_crystal_that_visits_show_to_be_fast_ages_no_page(host):
    fill_with_pages(host)
    host.tell_time(0)
    host.wait(1.7 * 20 * HOUR_S)
    host.tell_time(20 * HOUR_S)
    host = host.reboot()
    host.wait(1.7 * 25 * HOUR_S)
    assert not has_room_for_a_page(host)
    host.wait(1.7 * 6 * HOUR_S)
    host.tell_time(51 * HOUR_S)
    assert has_room_for_a_page(host)


@pytest.mark.parametrize(
    ("turns", "wait_s", "told"),
    [([8, 9, 10], 60, [True, True, False]), ([90], 60, [False]), ([3], 60, [False]), ([8], HOUR_S, [False])],
)
def test_a_visit_is_told_only_while_both_the_turns_and_the_clock_call_it_news(host, turns, wait_s, told):
    hearsay = Hearsay(host.mote.state)
    assert not hearsay.to_tell_in(7)
    host.tell_time(500)
    host.wait(wait_s)
    host.offer()
    heard = []
    host.mote.state.store.hear_of_visit = lambda true_s, *_: heard.append(true_s)
    for turn in turns:
        hearsay.hear(hearsay.to_tell_in(turn))
    assert heard == [256, 500][: sum(told)]  # the first is rounded down, to make room for the window
