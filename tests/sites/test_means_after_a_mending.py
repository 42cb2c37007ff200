"""A restart or a withdrawal costs a day its mean, until the logger's file has gone in again."""

import random
from math import isnan

import pytest

from tests.support.sites.camp import ONE, iso, table

pytestmark = pytest.mark.slow

SLOWER = ONE.replace('"1h"', '"6h"')


def give(camp, hours, *options, hour):
    camp.submit(0, table("0,0.5,2", dict.fromkeys(hours, "-1.5,-1.5,-1.5")), *options, hour=hour)


def means_of(camp) -> list[float]:
    return camp.load().site.means("Ridge", "1D")[0].tolist()


def withdraw(camp, first: float, end: float) -> None:
    camp.site.write_text(
        f'{SLOWER}[[borehole.correction]]\nname = "wrong"\ndiscard = true\nup_to_revision = 1\n'
        f"from = {iso(first)}\nuntil = {iso(end)}\n"
    )


@pytest.mark.parametrize("seed", range(4))
def test_a_second_submission_brings_every_mean_back_whatever_numbers_the_boots_drew(camp, seed):
    camp.site.write_text(ONE)
    number = taken = 0
    for end, base in zip((12, 36, 60, 74), random.Random(seed).sample(range(1, 9), 4), strict=True):
        camp.restart(0, (base << 20) - number)
        give(camp, range(end), hour=end)
        number, taken = (base << 20) + end - taken, end
    give(camp, range(74), "--again", hour=75)
    camp.fly(76, dead=[0])  # so that only the numbers can show that no row was lost
    assert means_of(camp)[:3] == [-1.5] * 3


@pytest.mark.parametrize(("first", "end"), [(7, 11), (0, 3), (13, 16)])
def test_withdrawn_hours_cost_the_mean_though_later_rows_have_gone_in(camp, first, end):
    camp.site.write_text(SLOWER)
    give(camp, range(16), hour=16)
    withdraw(camp, first, end)
    give(camp, range(16, 26), hour=26)
    camp.fly(27)
    assert isnan(means_of(camp)[0])
    give(camp, range(26), "--again", hour=28)
    camp.fly(29)
    assert means_of(camp)[0] == -1.5


def test_rows_that_were_withdrawn_for_their_times_cost_no_mean_once_they_are_replaced(camp):
    camp.site.write_text(SLOWER)
    give(camp, [hour + 0.5 for hour in range(26)], hour=27)
    withdraw(camp, 0, 27)
    give(camp, range(26), hour=28)
    camp.fly(29)
    assert means_of(camp)[0] == -1.5
