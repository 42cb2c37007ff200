"""One seed of relay_storm.py, and a planted bug that it must see."""

from pathlib import Path

import pytest

from frostline.formats.frames import Vote
from frostline.mote.round.aggregate import VoteCount, add_votes
from tests.mote.relay_storm import play_storm

SEED = 4


def test_no_count_is_too_high_and_no_seal_is_false(tmp_path: Path) -> None:
    breaches, met = play_storm(SEED, tmp_path)
    assert not breaches
    assert met["sealed"] and met["grafts with indices"] and met["grafts before the report"]


def test_a_vote_that_is_counted_twice_is_seen(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def twice_the_last(batches: int, votes: list[Vote]) -> VoteCount:
        return add_votes(batches, [*votes, *votes[-1:]] if len(votes) > 3 else votes)

    monkeypatch.setattr("frostline.mote.round.commit.add_votes", twice_the_last)
    monkeypatch.setattr("frostline.mote.round.commit.is_within", lambda *_: True)
    assert any("counted" in breach for breach in play_storm(SEED, tmp_path)[0])
