"""Open bugs in how readings leave their mote."""

from contextlib import suppress
from random import Random

from frostline.formats.limits import BLOCK_BYTES
from frostline.mote.ports import Refused
from frostline.sim.flash import deployed
from tests.mote import test_offers
from tests.store.chips import BadFlash
from tests.store.test_turns import TWENTY, rounds_among
from tests.support.known import known_bug, promised
from tests.support.mote_host import MoteHost
from tests.support.seasons_on_a_desk import started
from tests.support.stored import blocks_of


@known_bug("M35")
def test_readings_that_could_not_be_read_while_the_others_were_spread_follow_them():
    host = MoteHost(BadFlash(deployed()), config=TWENTY)
    for _ in range(120):
        host.offer()
    start = blocks_of(host.mote.state.store.readings.stream)[1] * BLOCK_BYTES
    host.flash.unreadable = range(start, start + BLOCK_BYTES)
    assert len(sent := rounds_among(host, *range(10))) == 120 - 46
    host.flash.unreadable = range(0)
    with promised():
        assert len(sent | rounds_among(host, *range(10))) == 120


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
