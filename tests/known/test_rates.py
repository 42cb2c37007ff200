"""Open bugs of rates that a survey is promised and cannot carry."""

from dataclasses import replace

import pytest

from frostline.formats.survey import Survey
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.settings import is_accepted, last_that
from tests.support.known import known_bug, promised
from tests.support.mote.hearsay import real_pages_missed
from tests.support.mote.sites import clique, grid, in_turn, offered, play_site, share_within

pytestmark = pytest.mark.long


@known_bug("S86")
def test_the_highest_rate_of_a_small_site_of_boards_seals_in_time_on_links_that_lose_half(tmp_path):
    def is_allowed(k):
        survey = Survey("", 25, k, DEFAULT_PROTOCOL, bytes(32), 6, 13, 8, flash_bytes=4 << 20)
        return is_accepted(replace(survey, link_layer="csl"))

    k = last_that(1, 5_000, is_allowed)
    survey = {"k": k, "quorum": 13, "holders": 8, "window_hours": 6, "flash_bytes": 4 << 20}
    run = play_site(tmp_path, grid(25, 0.5), in_turn(range(25), k, 0, 5), "board", hours=5, **survey)
    with promised():
        assert share_within(90, offered(run, 0, 3.5)) >= 0.99


@known_bug("S87")
def test_a_surge_seals_in_minutes_with_a_small_quorum(tmp_path):
    rows = in_turn(range(6), 36, 0, 1) + in_turn(range(6), 1_100, 1, 3.3)
    survey = {"k": 36, "quorum": 3, "holders": 2, "flash_bytes": 16 << 20}
    run = play_site(tmp_path, clique(range(6)), rows, record_bytes=28, hours=3.3, **survey)
    with promised():
        assert share_within(15, offered(run, 2, 3)) >= 0.99


@known_bug("S87")
def test_a_surge_seals_in_minutes_where_slow_loggers_read_together(tmp_path):
    rows = [(half / 2, mote, 0) for half in range(1, 13) for mote in range(12)]
    survey = {"k": 4, "quorum": 6, "holders": 4, "flash_bytes": 1 << 20}
    run = play_site(tmp_path, clique(range(12)), rows, hours=6.5, **survey)
    with promised():
        assert share_within(15, offered(run, 1.6, 6.1)) >= 0.99


@known_bug("S20")
def test_a_window_that_only_release_0_5_0_accepted_has_room_at_half_of_its_load():
    missed = real_pages_missed(830, 0.5, 830)
    with promised():
        assert missed == 0
