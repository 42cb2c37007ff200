"""The flash that `survey new` picks holds what a mote logs, and stores, while it is cut off."""

from contextlib import suppress
from random import Random

import pytest

from frostline.mote.ports import Refused
from tests.support.seasons_on_a_desk import started


@pytest.mark.slow
@pytest.mark.parametrize("motes", [2, 6])
def test_a_mote_that_is_cut_off_with_neighbours_logs_for_its_window(tmp_path, monkeypatch, motes):
    options = "--motes", 40, "--boreholes", 1, "--every", "90s", "--record-bytes", 64
    desk, rng, taken = started(tmp_path, monkeypatch, *options, motes=range(motes)), Random(1), 0
    with suppress(Refused):
        while taken < 48 * 40:
            desk.wait(90)
            desk.awake()[0].offer(rng.randbytes(64))
            taken += 1
    assert taken == 48 * 40
