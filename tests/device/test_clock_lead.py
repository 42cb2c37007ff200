"""A fast clock and a load over k together erase no page of the window from a daemon whose uptime is right."""

import random
from contextlib import suppress
from dataclasses import replace

import pytest

from frostline.formats.frames import RoundName
from frostline.formats.survey import HOUR_S
from frostline.mote.store.store import NoRoom
from tests.support.device.board import CONFIG, Board
from tests.support.stored import MANY_BATCHES, pages_on, store_page

SHORT = replace(CONFIG, window_s=4 * HOUR_S)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(6))
def test_with_any_fast_clock_steps_and_restarts_the_window_stays_and_older_pages_go(
    tmp_path, monkeypatch, seed
):
    monkeypatch.setattr(Board, "settings", replace(Board.settings, config=SHORT))
    board, rng, stored = Board(tmp_path, monkeypatch), random.Random(seed), {}
    with board.stack:
        while len(board.mote.state.store.chip.free) > 7:
            board.mote.state.store.roster.open_block(0)
        for number in range(1, 60):
            if number % 12 == 1:
                board.rate = rng.choice([0.5, 1, 1.5, 3, 3.9]) if number > 1 else 3.9
            board.mote.state.store.ages.knows_window = True  # or no page would go until the drone came (M67)
            board.wait(1_200)
            board.mote.state.store.note_fresh(15 * SHORT.readings_per_hour, board.mote.state.now_s)
            with suppress(NoRoom):
                store_page(board.mote, name := RoundName(number, 0), MANY_BATCHES)
                stored[name] = board.up_s
            owed = {name for name, at_s in stored.items() if at_s > board.up_s - SHORT.window_s}
            assert owed <= pages_on(board.mote)
            if rng.random() < 0.15:
                board.restart()
        assert stored.keys() - pages_on(board.mote)
