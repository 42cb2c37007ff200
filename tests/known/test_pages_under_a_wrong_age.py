"""Two histories in which a mote erases pages too soon. To the mote, each looks just like one in which it
owes seals and has no other room (journal/unfetched-pages.md).
"""

from contextlib import suppress

import pytest

from frostline.formats.limits import HOUR_S
from frostline.mote.store.store import NoRoom
from tests.support.known import known_bug, promised
from tests.support.store.desk import Desk

pytestmark = pytest.mark.slow


def first_page_lasts(desk, pages, page_s, readings):
    for number in range(pages):
        desk.now_s = number * page_s
        with suppress(NoRoom):
            desk.add_page(number)
        desk.store.note_fresh(readings, desk.now_s)
    return 0 in desk.pages()


@known_bug("M68")
def test_a_fast_clock_by_which_the_load_is_just_k_erases_nothing_of_the_window():
    """In 450 true hours, of a window of 600, the clock shows 900, and the load is twice k."""
    desk = Desk(window_hours=600)
    desk.visit()
    is_kept = first_page_lasts(desk, 1_200, 3 * HOUR_S // 4, 600)
    with promised():
        assert is_kept


@known_bug("M68")
def test_a_fast_clock_erases_nothing_of_the_window_before_the_first_visit():
    """The clock is as fast, and the load is three times k."""
    is_kept = first_page_lasts(Desk(window_hours=600), 1_200, 3 * HOUR_S // 4, 900)
    with promised():
        assert is_kept
