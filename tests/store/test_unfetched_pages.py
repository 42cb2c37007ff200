"""No rollback, and no load over k, pushes out a page that a flight may still be owed (M67, M68). A drone that
is on time stops no load, and a late one none within k.
"""

from random import Random

import pytest

from frostline.formats.limits import HOUR_S
from frostline.mote.pages.hearsay import Hearsay
from frostline.mote.store.store import NoRoom
from tests.support.mote_host import MoteHost, pull
from tests.support.store.desk import PAGE_BYTES, Desk

pytestmark = pytest.mark.slow


def restarted(window_hours=48):
    desk = Desk(window_hours)
    desk.store.ages.knows_window = False
    return desk


def pages_of(desk, load, hours, clock_rate=1.0, rng=None, from_s=0, thickness=1.0):
    """Offer pages at `load` times k, whose shares take `thickness` times their usual room.

    Yield each one's number, its true hour, and whether it was stored.
    """
    readings = int((PAGE_BYTES + 8) * desk.room.readings_per_hour / desk.room.hour_count / thickness) + 1
    page_hours = readings / desk.room.readings_per_hour / load
    for number in range(int(hours / page_hours)):
        desk.now_s = from_s + int(number * page_hours * clock_rate * HOUR_S)
        try:
            is_stored = desk.add_page(number) >= 0
        except NoRoom:
            is_stored = False
        desk.store.note_fresh(readings, desk.now_s)
        if rng and rng.random() < 0.002:
            desk.store.save_marks()
            desk.boot().ages.knows_window = False
        yield number, number * page_hours, is_stored


def assert_window_is_kept(desk, pages, window_hours, last_visit_s=None):
    """If the drone comes at `last_visit_s`, older pages need go only then."""
    stored = {}
    for number, hour, is_stored in pages:
        stored |= {number: hour} if is_stored else {}
        if number % 100 == 0:
            assert {one for one, at in stored.items() if at > hour - window_hours} <= set(desk.pages())
    if last_visit_s:
        desk.store.note_visit(last_visit_s, last_visit_s, desk.now_s, desk.now_s)
        for number in range(100):
            desk.add_page(number + 1_000_000)
        assert {one for one, at in stored.items() if at > hour - window_hours} <= set(desk.pages())
    assert stored.keys() - set(desk.pages()), "older pages must still go"


@pytest.mark.parametrize("seed", range(4))
def test_a_mote_that_has_lost_a_longer_window_keeps_it_under_any_load(seed):
    rng, desk = Random(seed), restarted()
    longest = desk.room.longest_window_hours()
    pages = pages_of(desk, rng.uniform(1.1, 3), 1.3 * longest, rng=rng)
    assert_window_is_kept(desk, pages, longest)


@pytest.mark.parametrize("seed", range(6))
def test_a_clock_that_visits_found_fast_erases_nothing_of_the_window_under_any_load(seed):
    rng, desk = Random(seed), Desk(window_hours=200)
    clock_rate, load = rng.uniform(1.5, 20), rng.uniform(5.5, 12)
    for true_s in 0, 100 * HOUR_S:
        desk.now_s = int(true_s * clock_rate)
        desk.store.note_visit(true_s, true_s, desk.now_s, desk.now_s)
    pages = pages_of(desk, load, 400, clock_rate, from_s=desk.now_s)
    assert_window_is_kept(desk, pages, 200, 500 * HOUR_S)


@pytest.mark.parametrize("seed", range(6))
def test_a_lost_longer_window_is_kept_within_k_whatever_fills_the_flash_and_whatever_the_clock(seed):
    rng, desk = Random(seed), restarted()
    longest, load = desk.room.longest_window_hours(), rng.uniform(0.5, 1)
    clock_rate, thickness = rng.choice([1, 1.5, 8]), rng.uniform(2.5, 4)
    pages = pages_of(desk, load, 1.3 * longest / load, clock_rate, rng, thickness=thickness)
    assert_window_is_kept(desk, pages, longest)


@pytest.mark.parametrize("seed", range(6))
def test_a_clock_that_turns_fast_after_a_visit_erases_nothing_of_the_window_under_a_load_over_k(seed):
    """The load is over k by that clock too."""
    rng, desk = Random(seed), Desk(window_hours=600)
    desk.visit()
    clock_rate = rng.uniform(1.5, 6)
    pages = list(pages_of(desk, clock_rate * rng.uniform(1.1, 2), 590, clock_rate))
    assert desk.pages() == [number for number, _, is_stored in pages if is_stored]
    assert not pages[-1][2]


@pytest.mark.parametrize("seed", range(6))
def test_flights_on_time_keep_a_mote_storing_through_restarts_overloads_and_large_shares(seed):
    rng, desk = Random(seed), restarted(window_hours=200)
    load, thickness = rng.choice([(3, 1), (1, 3), (1.5, 2)])
    due_hour = 0.0
    for _, hour, is_stored in pages_of(desk, load, 900, rng=rng, thickness=thickness):
        assert is_stored
        if hour >= due_hour:
            desk.store.ages.knows_window, due_hour = True, hour + rng.uniform(40, 70)
            desk.visit()


def test_with_no_flight_a_mote_that_knows_its_window_stores_a_load_over_k():
    desk = Desk()
    assert all(one[2] for one in pages_of(desk, 10, 0.3 * desk.room.longest_window_hours()))


@pytest.mark.parametrize("load", [0.5, 1.0])
def test_with_no_flight_a_load_within_k_is_always_stored(load):
    desk = restarted()
    assert all(one[2] for one in pages_of(desk, load, 2 * desk.room.longest_window_hours() / load))


def test_news_of_a_visit_to_another_mote_frees_no_page_and_the_drone_itself_does():
    desk = restarted()
    assert not [*pages_of(desk, 10, 0.15 * desk.room.longest_window_hours())][-1][2]
    desk.store.hear_of_visit(desk.now_s, desk.now_s, desk.now_s)
    with pytest.raises(NoRoom):
        desk.add_page(0)
    desk.store.ages.knows_window = True
    assert desk.add_page(0) >= 0


@pytest.mark.parametrize("longer_hours", [0, 1, 100, 250, 500])
@pytest.mark.parametrize("is_sure", [False, True])
def test_only_news_of_a_mote_that_is_sure_of_no_longer_window_ends_the_doubt(longer_hours, is_sure):
    hearer, visited = MoteHost().reboot().mote.state, MoteHost()
    visited.mote.state.store.room.kept_s += longer_hours * HOUR_S
    teller = Hearsay(visited.mote.state)
    teller.to_tell_in(7)
    visited.tell_time(100_000)
    visited.mote.state.store.ages.knows_window = is_sure
    Hearsay(hearer).hear(teller.to_tell_in(8))
    assert hearer.store.ages.knows_window == (is_sure and not longer_hours)
    assert 0 <= 100_000 - hearer.store.ages._visited_s < 256


def test_no_time_that_release_0_6_0_tells_ends_the_doubt():
    hearer = MoteHost().reboot().mote.state
    for true_s in range(100_000, 100_300):
        Hearsay(hearer).hear(true_s)
    assert not hearer.store.ages.knows_window


def test_a_restart_after_months_over_k_makes_nothing_wait_for_the_next_flight():
    desk = Desk()
    for number, _, is_stored in pages_of(desk, 3, desk.room.longest_window_hours()):
        assert is_stored
        if number % 150 == 0:
            desk.visit()
    desk.visit()
    desk.boot().ages.knows_window = False
    assert all(one[2] for one in pages_of(desk, 3, 48, from_s=desk.now_s))


def test_a_mote_doubts_its_window_from_a_restart_until_the_drone_meets_it():
    host = MoteHost()
    assert host.mote.state.store.ages.knows_window
    host = host.reboot()
    assert not host.mote.state.store.ages.knows_window
    pull(host.mote, host.config, host.clock_s)
    assert host.mote.state.store.ages.knows_window
