"""Open bugs in how readings leave their mote."""

from contextlib import suppress
from random import Random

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
def test_a_hub_that_joins_many_small_camps_has_frames_enough(tmp_path):
    with promised():
        test_offers.test_a_hub_that_joins_several_camps_has_frames_enough(tmp_path, 13)
