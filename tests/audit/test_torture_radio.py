"""Both tortures on the cc2420 radio."""

from dataclasses import replace
from pathlib import Path

import pytest

from frostline.audit.record import read_record
from frostline.audit.torture.aimed import draw as aimed
from frostline.audit.torture.draw import draw
from frostline.audit.torture.radio import IDEAL_J_PER_HOUR, as_lasting
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.scenario.resolve import load_scenario, resolve_scenario
from frostline.sim.scenario.schema import write_scenario
from frostline.sim.simulator import Simulator


@pytest.mark.long
@pytest.mark.parametrize(("drawing", "shadowed"), [(draw, False), (draw, True), (aimed.draw, False)])
def test_a_seed_draws_the_same_scenario_and_keeps_its_link_layer(drawing, shadowed, tmp_path: Path) -> None:
    """But for a fault that is aimed at a step of a round, which comes when that step does."""
    ideal = drawing(3, tmp_path, shadowed=shadowed).table
    sleeping = drawing(3, tmp_path, shadowed=shadowed, link_layer="csma").table
    assert sleeping == ideal | {"radio": {"links": "links.csv", "model": "cc2420", "link_layer": "csma"}}
    write_scenario(tmp_path / "scenario.toml", sleeping)
    assert load_scenario(tmp_path / "scenario.toml").link_layer == "csma"


@pytest.mark.long
@pytest.mark.parametrize("link_layer", ["csma", DEFAULT_SLEEPING])
def test_a_frail_battery_lasts_about_as_long_as_on_the_ideal_radio(link_layer: str, tmp_path: Path) -> None:
    radio = {"neighbours": 10, "loss": 0.1, "link_layer": link_layer}
    table = {"name": "frail", "seed": 5, "hours": 5, "readings_per_hour": 20, "basin": {"motes": 70}}
    season = resolve_scenario(table | {"radio": radio})
    hours = [1.3, 2.5, 4.2]
    frail_j = as_lasting({mote: hour * IDEAL_J_PER_HOUR for mote, hour in enumerate(hours)}, season)
    basin = replace(season.basin, batteries_j=[*frail_j.values(), *season.basin.batteries_j[len(hours) :]])
    Simulator(replace(season, basin=basin), tmp_path, DEFAULT_PROTOCOL).run()
    assert [fault.at for fault in read_record(tmp_path).faults] == pytest.approx(hours, abs=1)
