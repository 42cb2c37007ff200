"""The histories of test_drawn_clocks.py, with partitions and roll calls among the clocks.

`python -m tests.device.test_drawn_teams FIRST LAST` plays more seeds.
"""

import pytest

from tests.support.device.drawn_clocks import play_seeds
from tests.support.device.drawn_teams import SplitHistory


@pytest.mark.long
@pytest.mark.parametrize("seed", range(1, 16, 2))
def test_no_wrong_clock_leaves_a_false_verdict(tmp_path, monkeypatch, seed: int):
    assert SplitHistory(tmp_path, monkeypatch, seed).play()["not_home"]


if __name__ == "__main__":
    play_seeds(SplitHistory)
