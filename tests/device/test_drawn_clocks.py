"""Drawn histories of wrong clocks, of drones and of motes, with few motes, sorties, kills, teams and damage.

Once the teams' archives are merged and a right clock has met every mote, the archive's statements are true,
and no wrong clock that set a quorum of motes has a date. Between two such *reckonings* one mote at most loses
its time. Every right clock has its date too, if each wrong one has left two motes to witness against it.
`python -m tests.device.test_drawn_clocks FIRST LAST` plays more seeds.
"""

import pytest

from tests.support.device.drawn_clocks import RECKONINGS, History, play_seeds


@pytest.mark.long
@pytest.mark.parametrize("seed", [*range(24), 75, 78, 273])  # 17 and the last three found faults
def test_only_right_clocks_keep_their_dates(tmp_path, monkeypatch, seed: int):
    assert History(tmp_path, monkeypatch, seed).play()["right"] > RECKONINGS


if __name__ == "__main__":
    play_seeds(History)
