"""The drone's own code, flown along a plan's mission at its speed, over a radio that loses frames."""

from dataclasses import replace
from pathlib import Path
from statistics import fmean
from unittest.mock import patch

import pytest

from benchmarks.planned_flight import fly_roll_call
from frostline.formats.survey import HOUR_S
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.plan.proposal import Options, read_proposal
from frostline.plan.visits import Hover, longest_visit_s
from frostline.sim.scenario.resolved import FlightPlan
from frostline.sim.simulator import Simulator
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


@pytest.mark.long
def test_a_stop_lasts_for_as_long_as_its_visits_take_but_not_for_twice_as_long(tmp_path: Path) -> None:
    """Twelve motes hold a whole window at the full load. It takes as long if five of them have just died."""
    rows = (f"{n},{n % 4 * 20},{n // 4 * 20}\n" for n in range(12))
    (layout := tmp_path / "layout.csv").write_text("id,x,y\n" + "".join(rows))
    options = Options(
        readings_per_hour=144,
        range_m=300,
        loss=0.1,
        quorum=6,
        holders=4,
        window_hours=20,
        flash_bytes=1 << 20,
    )
    scenario = read_proposal(layout, options, "ideal").scenario
    scenario = replace(scenario, hours=20, flights=[FlightPlan(0, 19.9 * HOUR_S, tuple(range(12)), False)])
    (simulator := Simulator(scenario.fully_loaded(), tmp_path / "run", DEFAULT_PROTOCOL)).run()
    stop_s = Hover(simulator.survey).stop_s(12, 0)
    for dead in 0, 5:
        outcome = fly_roll_call(tmp_path / "run", range_m=300, loss=0.1, dead=dead)
        assert outcome.missed == 0 and outcome.busy_s < stop_s < 2 * outcome.busy_s
