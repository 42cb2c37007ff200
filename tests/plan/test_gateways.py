"""`plan --gateways`: where they stand, and what they cost."""

import json
import math

import pytest

from frostline.errors import UserError
from frostline.plan.gateways import best_places
from frostline.plan.site import Site
from frostline.sim.scenario.resolve import load_scenario, resolve_scenario
from tests.support.commands import frostline
from tests.support.stub_motes import scenario, write_toy


@pytest.mark.parametrize("seed", range(4))
def test_gateways_stand_far_apart_at_motes_with_many_links(seed):
    basin = resolve_scenario(scenario(200, 50, 10, 0.1, seed=seed)).basin
    site = Site.of(basin, None)
    first, second = best_places(site, 2)
    assert len(basin.links[first]) == max(map(len, basin.links)) and len(basin.links[second]) >= 10
    away_m = [math.dist(basin.positions_m[first], place) for place in basin.positions_m]
    assert away_m[second] > max(away_m) / 2
    assert sorted(best_places(site, 200)) == list(range(200))
    with pytest.raises(UserError, match="give fewer"):
        best_places(site, 201)


@pytest.mark.long
def test_a_plan_says_what_its_gateways_cost_and_passes_them_on(tmp_path):
    site, out = write_toy(tmp_path, motes=20, k=6, neighbours=9, holders=4), tmp_path / "plan"
    options = "--gateways", 2, "--hours", 3, "--tries", 0, "--jobs", 1, "--out", out, "--json"
    found = json.loads(frostline("plan", site, *options).stdout)["gateways"]
    motes = [one["mote"] for one in found["each"]]
    assert found["percent_in_an_hour"] == 100
    assert all(0 < one["uplink_bytes_per_hour"] < one["limit_that_suffices"] for one in found["each"])
    assert [one.mote for one in load_scenario(out / "scenario.toml").gateways] == motes
    assert all(f"Gateway at mote {mote}," in (out / "plan.html").read_text() for mote in motes)
