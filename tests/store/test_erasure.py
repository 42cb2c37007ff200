"""Room is made in the one order of promise 3, and only when it is wanted."""

import pytest

from frostline.formats.limits import FLASH_BYTES, HOUR_S
from frostline.mote.store.room import Room
from frostline.mote.store.store import NoRoom
from tests.support.store.desk import Desk


def hours_of(desk, hours, each):
    for hour in hours:
        desk.now_s = hour * HOUR_S
        each(hour)


def test_time_alone_erases_nothing():
    desk = Desk()
    hours_of(desk, range(0, 25_000, 10), desk.add_reading)
    assert desk.pending() == list(range(0, 25_000, 10))


@pytest.mark.slow
@pytest.mark.parametrize("are_pages_old", [False, True])
def test_first_go_the_sealed_and_fetched_then_old_pages_then_the_sealed_and_last_the_fetched(are_pages_old):
    desk = Desk()
    for number in range(188):
        desk.add_reading(number, is_sealed=number >= 94)
    desk.fetch()
    for number in range(188, 282):
        desk.add_reading(number, is_sealed=True)
    for number in range(39):
        desk.add_page(number)
    desk.visit()
    desk.now_s = 1_000 * HOUR_S
    if are_pages_old:
        desk.visit()
    gone = []
    for number in range(1_000, 3_800):
        try:
            desk.add_reading(number)
        except NoRoom:
            break
        del desk.store.chip.free[8:]
        held = desk.readings() if len(desk.store.chip.free) < 3 and number % 20 == 0 else None
        if held:
            kept = {
                "both": 100 in held,
                "pages": 0 in desk.pages(),
                "sealed": 250 in held,
                "fetched": 0 in held,
            }
            gone.extend(kind for kind in kept if not kept[kind] and kind not in gone)
    assert gone == ["both", *["pages"] * are_pages_old, "sealed", "fetched"]
    assert set(range(1_000, number)) <= set(desk.pending())
    assert desk.store.is_full(desk.now_s)


@pytest.mark.slow
def test_within_the_window_sealed_readings_go_before_one_is_refused_and_the_pending_among_them_stay():
    desk = Desk(720)
    hours_of(desk, range(700), desk.add_page)
    for number in range(5_000):
        desk.add_reading(number, is_sealed=number % 10 > 0)
    assert sorted(desk.pending()) == list(range(0, 5_000, 10))
    assert desk.pages() == list(range(700))


def test_pending_readings_leave_room_for_a_window_of_pages():
    desk = Desk(720)
    with pytest.raises(NoRoom):
        for number in range(5_000):
            desk.add_reading(number)
    assert number > 722
    hours_of(desk, range(722), desk.add_page)
    assert (desk.pages(), desk.pending()) == (list(range(722)), list(range(number)))


def test_pages_of_the_window_are_never_given_up_and_never_take_all_the_room():
    desk = Desk(720)
    with pytest.raises(NoRoom):
        for number in range(5_000):
            desk.add_page(number)
    assert desk.store.page_room_bytes(desk.now_s) < 256
    for own in range(150):
        desk.add_reading(own)
    assert desk.pages() == list(range(number))


@pytest.mark.slow
def test_a_month_that_cannot_seal_but_has_flights_refuses_nothing_and_goes_on():
    desk = Desk(720)

    def add(hour):
        desk.add_page(hour)
        desk.store.note_fresh(800, desk.now_s)
        desk.add_reading(hour)
        if hour % 500 == 0:
            desk.fetch()
        if hour % 50 == 0:
            window = set(range(max(hour - 720, 0), hour + 1))
            assert window <= set(desk.pages()) and window <= set(desk.pending())

    hours_of(desk, range(3_000), add)


@pytest.mark.slow
def test_thick_shares_stop_before_they_cost_the_window_whatever_the_clock_says():
    desk = Desk(720)
    number = 0
    for hour in range(1_500):
        desk.now_s += 100 * HOUR_S
        for _ in range(3 if desk.store.spare_bytes() >= 2 * 205 else 1):
            desk.store.add_to_pages(hour.to_bytes(4).ljust(199), desk.now_s)
            number += 1
        desk.store.note_fresh(800, desk.now_s)
        if hour % 20 == 0:
            assert desk.pages()[0] <= max(hour - 720, 0)
    assert number > 1_600


@pytest.mark.parametrize(
    ("k", "flash_bytes", "hours"), [(800, FLASH_BYTES, 920), (3_200, FLASH_BYTES, 168), (800, 4 << 20, 8_760)]
)
def test_the_longest_window(k, flash_bytes, hours):
    assert Room(flash_bytes, 48 * HOUR_S, k, 53, 12).longest_window_hours() >= hours
