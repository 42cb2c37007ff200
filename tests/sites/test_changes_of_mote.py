"""A series shows what it lacks where one mote takes over from another, or a logger stops for a while."""

import json

import pytest

from tests.support.commands import frostline
from tests.support.sites.camp import ONE, iso, table

pytestmark = pytest.mark.slow


def change(camp, every: str, until: int, begins: int) -> None:
    camp.site.write_text(
        f'[[borehole]]\nname = "Ridge"\nevery = "{every}"\ndeployment = [\n'
        f"{{ mote = 0, depths_m = [0], from = {iso(0)}, until = {iso(until)} }},\n"
        f"{{ mote = 1, depths_m = [0], from = {iso(begins)} }},\n]\n"
    )


def give(camp, mote: int, hours: range) -> None:
    camp.submit(mote, table("0", dict.fromkeys(hours, 1)), hour=hours[-1])


@pytest.mark.parametrize(("until", "begins", "whole"), [(33, 40, [0, 2]), (46, 50, [0]), (33, 33, [0, 1, 2])])
def test_no_day_has_a_mean_if_the_time_between_two_deployments_touches_it(camp, until, begins, whole):
    change(camp, "6h", until, begins)
    give(camp, 0, range(until))
    give(camp, 1, range(begins, 73))
    camp.fly(73)
    means = camp.load().site.means("Ridge", "1D")[0]
    assert [day for day, is_whole in enumerate(means.notna()) if is_whole] == whole


def test_an_ended_deployment_has_its_gap_once_later_records_have_come(camp):
    """The records are newer than the last take-off, as those are that come through a gateway."""
    change(camp, "1h", 14, 16)
    give(camp, 0, range(10))
    give(camp, 1, range(16, 20))
    camp.fly(5)
    assert camp.gaps() == [(10, 14, 4, "silent"), (14, 16, 2, "not_deployed")]


@pytest.mark.parametrize("works_again", [False, True])
def test_a_logger_is_stopped_only_until_a_later_record_has_come(camp, works_again):
    camp.site.write_text(ONE)
    give(camp, 0, range(10))
    if works_again:
        give(camp, 0, range(22, 25))
    camp.fly(20)
    risks = json.loads(frostline("status", camp.folder, "--json").stdout)["risks"]
    assert ("site_stopped" in risks) != works_again
