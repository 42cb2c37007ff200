"""A rehearsed flight turns back at a quorum, though it will then be told to meet more motes."""

import json

import pytest

from tests.support.commands import frostline
from tests.support.known import known_bug, promised

pytestmark = pytest.mark.slow

SCENARIO = """
name = "paused"
seed = 3
hours = 9
readings_per_hour = 8
quorum = 8
holders = 6
window_hours = 12
basin = { motes = 24 }
radio = { neighbours = 10, loss = 0.05 }
fault = [{ at = 1.5, kind = "freeze", fraction = 1.0, until = 5 }]
flight = [{ at = 8.9, fraction = 1.0 }]
"""


@known_bug("A125")
def test_a_route_over_every_mote_goes_on_to_those_that_a_pause_has_left_owed(tmp_path):
    (scenario := tmp_path / "paused.toml").write_text(SCENARIO)
    assert frostline("sim", scenario, "--out", tmp_path / "run").exit_code == 0
    flight = frostline("fly", tmp_path / "run", "--route", "lawnmower", "--out", tmp_path / "drone", "--json")
    facts = json.loads(flight.stdout)
    assert facts["has_a_cover"]
    with promised():
        assert not facts["may_hold"]
