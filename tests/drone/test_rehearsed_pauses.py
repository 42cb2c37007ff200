"""A rehearsed flight does not turn back at a quorum if it would then be told to meet more motes (A125)."""

import json

import pytest

from tests.support.commands import frostline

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
fault = [{ at = 1.5, kind = "freeze", fraction = 1.0, until = UNTIL }]
flight = [{ at = 8.9, fraction = 1.0 }]
"""


@pytest.mark.parametrize("until_hour", [5, 8.8])
def test_a_route_over_every_mote_goes_on_to_those_that_a_pause_has_left_owed(tmp_path, until_hour):
    (scenario := tmp_path / "paused.toml").write_text(SCENARIO.replace("UNTIL", str(until_hour)))
    assert frostline("sim", scenario, "--out", tmp_path / "run").exit_code == 0
    flight = frostline("fly", tmp_path / "run", "--route", "lawnmower", "--out", tmp_path / "drone", "--json")
    facts = json.loads(flight.stdout)
    assert facts["has_a_cover"]
    assert not facts["may_hold"]
