"""One seed of support/mote/relay_storm.py, and a planted bug that it must see."""

from pathlib import Path

import pytest

from frostline.mote.pages.tally import Tally
from tests.support.mote.relay_storm import play_storm

SEED = 4


@pytest.mark.long
def test_no_count_is_too_high_and_no_seal_is_false(tmp_path: Path) -> None:
    """Most cuts are mended within their wave, so it plays on until it has met one that is not."""
    for seed in range(SEED, SEED + 12):
        breaches, met = play_storm(seed, tmp_path / str(seed))
        assert not breaches and met["sealed"]
        if met["pages that took another wave"]:
            break
    assert met["pages that took another wave"]


@pytest.mark.long
def test_a_vote_that_is_counted_twice_is_seen(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    voters = Tally.voters
    monkeypatch.setattr(Tally, "voters", lambda tally: voters(tally) + 1)
    assert any("counted" in breach for breach in play_storm(SEED, tmp_path)[0])
