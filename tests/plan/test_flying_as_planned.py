"""The drone's own code, flown along a plan's mission at its speed, over a radio that loses frames."""

from pathlib import Path
from statistics import fmean
from unittest.mock import patch

import pytest

from benchmarks.planned_flight import fly_roll_call
from frostline.plan.visits import longest_visit_s
from tests.support.small_mesh import play_mesh


@pytest.mark.long
def test_the_plan_allows_for_the_waits_of_a_visit_with_a_tenth_of_frames_lost(tmp_path: Path) -> None:
    """The motes hold a whole window. The first visits are the longest, and motes are in reach all through."""
    simulator = play_mesh(tmp_path, hours=25, window_hours=24, flight=[{"at": 24.9}])
    outcome = fly_roll_call(tmp_path, range_m=110, loss=0.1)
    assert outcome.missed == 0
    without_waits_s = fmean(fly_roll_call(tmp_path, range_m=110, loss=0).visits_s[:10])
    assert 1.25 * without_waits_s < fmean(outcome.visits_s[:10]) <= longest_visit_s(simulator.survey)
    with patch("frostline.plan.flights._SPEED_MIN_M_S", 11):
        hovering = fly_roll_call(tmp_path, range_m=110, loss=0.1)
    assert (hovering.speed_m_s, hovering.missed) == (10, 0)
