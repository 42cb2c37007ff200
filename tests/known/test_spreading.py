"""Open bugs in how readings leave their mote."""

from contextlib import suppress
from random import Random

import pytest

from frostline.mote.ports import Refused
from tests.mote import test_offers
from tests.support.known import known_bug, promised
from tests.support.seasons_on_a_desk import started


@known_bug("S24")
def test_a_mote_that_is_cut_off_with_one_neighbour_logs_for_its_window(tmp_path, monkeypatch):
    options = "--motes", 40, "--boreholes", 1, "--every", "90s", "--record-bytes", 64
    desk, rng, taken = started(tmp_path, monkeypatch, *options, motes=range(2)), Random(1), 0
    with suppress(Refused):
        while taken < 48 * 40:
            desk.wait(90)
            desk.awake()[0].offer(rng.randbytes(64))
            taken += 1
    assert taken > 12 * 40
    with promised():
        assert taken == 48 * 40


@known_bug("S25")
@pytest.mark.parametrize(("camps", "radio"), [(39, {}), (20, {"model": "board"})], ids=["star", "sleeping"])
def test_a_hub_that_joins_still_more_camps_is_in_time(tmp_path, camps, radio):
    wait_hours = test_offers.longest_wait_at_a_hub(tmp_path, camps, **radio)
    with promised():
        assert wait_hours < 1.5
