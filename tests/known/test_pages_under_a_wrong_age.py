"""Two histories in which a mote erases pages too soon. To the mote, each looks just like one in which it
owes seals and has no other room (journal/unfetched-pages.md).
"""

import pytest

from frostline.formats.limits import HOUR_S
from tests.support.known import known_bug, promised
from tests.support.store.desk import Desk

pytestmark = pytest.mark.slow


def first_page_lasts(desk, pages, page_s, readings):
    for number in range(pages):
        desk.now_s = number * page_s
        desk.add_page(number)
        desk.store.note_fresh(readings, desk.now_s)
    return 0 in desk.pages()


@known_bug("M67")
def test_a_mote_that_has_lost_a_window_of_700_hours_keeps_it_when_shares_are_larger_than_usual():
    """The load is k, and shares take three times their usual room, as when many motes are silent."""
    desk = Desk(window_hours=48)
    desk.store.ages.knows_window = False
    is_kept = first_page_lasts(desk, 4 * 600, HOUR_S // 4, 200)
    with promised():
        assert is_kept


@known_bug("M68")
def test_a_clock_that_has_run_fast_only_since_the_last_visit_erases_nothing_of_the_window():
    """In 450 true hours, of a window of 600, the clock shows 900, and the load is three times k."""
    desk = Desk(window_hours=600)
    desk.visit()
    is_kept = first_page_lasts(desk, 1_200, 3 * HOUR_S // 4, 900)
    with promised():
        assert is_kept
