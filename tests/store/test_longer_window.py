"""A store whose window is lengthened."""

import pytest

from frostline.formats.survey import FLASH_BYTES, HOUR_S
from frostline.mote.store.room import Room
from tests.support.store.desk import Desk

LONGER = Room(FLASH_BYTES, 700 * HOUR_S, 800, 53, 12)
CHANGED_AT = 1_300  # hours, by when the flash is full


@pytest.mark.slow
@pytest.mark.parametrize("reboots", [False, True])
def test_it_keeps_all_from_the_start_of_the_old_window_and_older_pages_still_make_room(reboots: bool) -> None:
    """No fresh reading shows these pages' ages, and the visits that did have been forgotten."""
    desk = Desk()
    for hour in range(CHANGED_AT + 652):
        desk.now_s = hour * HOUR_S
        desk.add_page(hour)
        if hour <= CHANGED_AT and hour % 20 == 0:
            desk.visit()
        if hour == CHANGED_AT:
            assert desk.pages()[0] > 0
            desk.store.ages.keep_old(LONGER.kept_s)
            desk.store.resize(LONGER)
            desk.store.save_marks()
            if reboots:
                desk.boot().resize(LONGER)
    assert set(range(CHANGED_AT - 48, CHANGED_AT + 652)) <= set(desk.pages())
    assert desk.store.ages.old()[-1].stamp_s < (CHANGED_AT - 48) * HOUR_S
