"""Input that is taken as it is, and input past a limit, which is refused before the work."""

import numpy as np
import pytest
import rasterio

from frostline.cli.plan import _place
from frostline.errors import UserError
from frostline.geo.terrain import load_terrain
from frostline.plan.proposal import Options, read_proposal
from frostline.routes.missions import Mission, mission_text
from tests.support.commands import frostline
from tests.support.plan.made_up_terrain import write_model
from tests.support.plan.terrain import BOUNDS_M, HERE, terrain_of

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(
    "unit", ["m a.s.l.", "masl", "meters above sea level", "m (AMSL)", "ft a.s.l.", "mm"]
)
def test_metres_may_name_their_datum(tmp_path, unit) -> None:
    path = write_model(tmp_path / "a!b?c#d.tif", HERE, lambda x, y: 2_000 + x / 9 + y / 5, 700)
    with rasterio.open(path, "r+") as model:
        model.update_tags(1, units=unit)
    if unit in ("ft a.s.l.", "mm"):
        with pytest.raises(UserError, match="give them in metres"):
            load_terrain(path, HERE, BOUNDS_M)
    else:
        assert load_terrain(path, HERE, BOUNDS_M).heights_m([(0, 0)]) == pytest.approx(2_000, abs=0.1)


def test_no_waypoint_has_the_altitude_that_means_stay_level(tmp_path) -> None:
    mission = Mission([(0, 0), (300, 0)], terrain=terrain_of(tmp_path, lambda x, y: 2_000 - x / 5 + y / 9))
    above_m = [30, 0.011, 0.004, 0, -0.004, -0.011, -5]
    vars(mission)["waypoints_m"] = np.array(
        [(40 * at, 0, mission.ground_m + one) for at, one in enumerate(above_m)]
    )
    items = [line.split("\t") for line in mission_text(".waypoints", mission, HERE).splitlines()[2:]]
    assert [float(item[10]) for item in items if item[3] == "16"] == [30, *[0.02] * 5, -5]


def test_a_take_off_may_be_further_off_than_a_small_site_is_broad(tmp_path) -> None:
    rows = (f"{10.76 + n // 2 * 0.0008:.4f},{46.8 + n % 2 * 0.0006:.4f}\n" for n in range(6))
    (path := tmp_path / "site.csv").write_text("lon,lat\n" + "".join(rows))
    site = read_proposal(path, Options(readings_per_hour=6, range_m=200)).site
    assert _place("--take-off", "10.745,46.8", site)
    with pytest.raises(UserError, match="longitude then latitude"):
        _place("--take-off", "46.8,10.745", site)


def test_more_motes_than_a_survey_can_have_are_refused_as_an_option_is_read(tmp_path) -> None:
    with pytest.raises(UserError, match="more motes than any survey has"):
        frostline("provision", tmp_path, "--motes", "0-9999999", "--out", tmp_path)
    assert frostline("torture", "--seeds", 1, "--motes", 35_537).exit_code == 2
