"""A site whose quorum is just too low for it to count as small escapes the limit for lossy links."""

import pytest

from frostline.formats.survey import Survey
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.settings import is_accepted, last_that
from tests.support.known import known_bug, promised
from tests.support.mote.sites import grid, in_turn, offered, play_site, share_within


@pytest.mark.long
@known_bug("S111")
def test_the_highest_rate_at_a_quorum_of_under_two_fifths_seals_in_time_on_links_that_lose_half(tmp_path):
    def is_allowed(k):
        return is_accepted(Survey("", 100, k, DEFAULT_PROTOCOL, bytes(32), 6, 39, 2, flash_bytes=8 << 20))

    k = last_that(1, 5_000, is_allowed)
    survey = {"k": k, "quorum": 39, "holders": 2, "window_hours": 6, "flash_bytes": 8 << 20}
    run = play_site(tmp_path, grid(100, 0.5), in_turn(range(100), k, 0, 5), hours=5, seed=1, **survey)
    with promised():
        assert share_within(90, offered(run, 0, 3.5)) >= 0.99
