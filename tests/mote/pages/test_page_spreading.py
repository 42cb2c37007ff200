"""The histories of tests/store/test_spreading.py, under `--protocol pages`."""

import pytest

from frostline.formats.limits import HOUR_S
from frostline.mote.pages.branch import Branch
from frostline.mote.pages.context import PAGES
from tests.store import test_spreading as histories
from tests.store.test_spreading import (  # noqa: F401
    comes_home_without,
    desk,
    part,
    test_a_reading_outlives_three_sets_of_holders_within_a_window,
    test_a_source_that_restarts_after_its_only_partner_has_died_spreads_what_the_two_held,
    test_an_earlier_partition_costs_a_later_reading_no_turn,
    test_however_often_a_link_has_blinked_two_rounds_in_a_row_carry_a_reading,
    test_new_readings_are_spread_while_days_of_old_ones_go_again,
    test_rounds_in_which_a_source_was_alone_do_not_pass_for_having_spread_its_readings,
    test_sources_that_keep_restarting_do_not_crowd_out_a_dead_motes_readings,
    test_what_two_motes_took_while_cut_off_is_spread_though_its_source_restarts_with_little_room,
)


def share_one_turn(desk) -> None:  # noqa: F811
    """Until mote 0 has heard the end of a wave that all were in, and that began after they met."""
    desk.apart = set()
    earlier = [branch.wave.name for host in desk.hosts.values() for branch in host.mote.rounds._branches]
    for _ in range(3_000):
        desk.wait(10)
        first, *others = [host.mote.rounds._branches[-1] for host in desk.hosts.values()]
        is_shared = all(other.wave.name == first.wave.name for other in others)
        if is_shared and first.is_over() and first.wave.name not in earlier:
            return
    raise AssertionError("they never shared a turn")


@pytest.fixture(autouse=True)
def under_pages(monkeypatch):
    monkeypatch.setattr(histories, "SIX", (*histories.SIX, "--protocol", PAGES))
    monkeypatch.setattr(histories, "share_one_round", share_one_turn)


@pytest.mark.parametrize(("side", "hours"), [((0,), 20), ((0,), 0), ((0, 1), 20)], ids=str)
def test_a_reading_crosses_a_link_that_first_came_back_for_only_one_turn(desk, side, hours):  # noqa: F811
    histories.test_a_reading_crosses_a_link_that_first_came_back_for_only_one_round(desk, side, hours)


def test_a_page_that_reached_nobody_has_spread_nothing(desk, monkeypatch):  # noqa: F811
    close = Branch.close

    def close_and_be_cut_off(self, terms):
        if terms.batches:
            desk.apart = {self.parent}
        close(self, terms)

    while not (heirs := [mote for mote, host in desk.hosts.items() if host.mote.rounds._timetable.is_heir]):
        desk.wait(60)
    owner = min(heirs, key=lambda mote: desk.hosts[mote].mote.rounds._timetable.precedence)
    reading = desk.awake()[owner].offer()
    with monkeypatch.context() as patch:
        patch.setattr(Branch, "close", close_and_be_cut_off)
        while not desk.apart:
            desk.wait(10)
    assert desk.apart == {owner}
    desk.wait(HOUR_S / 3)
    part(desk, 8)
    assert comes_home_without(desk, reading, owner)
