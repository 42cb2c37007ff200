"""One seed of relay_storm.py, and a planted bug that it must see."""

from pathlib import Path

import pytest

from frostline.mote.pages.tally import Tally
from tests.mote.relay_storm import play_storm

SEED = 4


def test_no_count_is_too_high_and_no_seal_is_false(tmp_path: Path) -> None:
    breaches, met = play_storm(SEED, tmp_path)
    assert not breaches
    assert met["sealed"] and met["pages that took another wave"]


def test_a_vote_that_is_counted_twice_is_seen(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    voters = Tally.voters
    monkeypatch.setattr(Tally, "voters", lambda tally: voters(tally) + 1)
    assert any("counted" in breach for breach in play_storm(SEED, tmp_path)[0])
