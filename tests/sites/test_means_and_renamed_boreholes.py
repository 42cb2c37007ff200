"""A renamed borehole knows which rows were replaced, and a day has a mean just if it lacks no row."""

from math import isnan

import pytest

from tests.support.sites.camp import ONE, Camp, iso, table

pytestmark = pytest.mark.slow


@pytest.fixture
def camp(tmp_path, monkeypatch) -> Camp:
    return Camp(tmp_path, monkeypatch)


def rows(hours, value: float = -1.5) -> str:
    return table("0,0.5,2", dict.fromkeys(hours, f"{value},{value},{value}"))


def first_mean(camp: Camp) -> float:
    return camp.load().site.means("Ridge", "1D").iloc[0, 0]


def test_a_grown_file_is_told_of_its_replaced_rows_after_a_rename(camp):
    site = ONE + '[[borehole.correction]]\nname = "wrong file"\nkeep = "last"\n'
    camp.site.write_text(site)
    camp.submit(0, rows([0]))
    camp.submit(0, rows([0], -7.5))
    camp.site.write_text(site.replace('name = "Ridge"', 'name = "Crest"\nformerly = ["Ridge"]'))
    said = camp.submit(0, rows([0, 1])).stderr
    camp.fly()
    assert camp.series("Crest")[0][0] != -7.5 or "--again" in said


def test_a_second_submission_brings_a_mean_back_though_the_new_numbers_are_lower(camp):
    camp.site.write_text(ONE)
    camp.restart(0)
    camp.submit(0, rows(range(12)), hour=12)
    camp.restart(0, -(1 << 19) - 12)
    camp.submit(0, rows(range(26)), hour=26)
    camp.submit(0, rows(range(26)), "--again", hour=27)
    camp.fly(28, dead=[0])  # so that only the numbers can show that no row was lost
    assert first_mean(camp) == -1.5


def test_a_day_with_withdrawn_hours_has_no_mean_if_the_logger_is_faster_than_declared(camp):
    camp.site.write_text(site := ONE.replace('"1h"', '"6h"'))
    camp.submit(0, rows(range(26)), hour=26)
    camp.fly(27)
    assert first_mean(camp) == -1.5
    withdrawal = f'name = "wrong"\ndiscard = true\nup_to_revision = 1\nfrom = {iso(7)}\nuntil = {iso(11)}\n'
    camp.site.write_text(f"{site}[[borehole.correction]]\n{withdrawal}")
    assert isnan(first_mean(camp))
