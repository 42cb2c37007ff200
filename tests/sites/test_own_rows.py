"""A series has only its own rows, as they were given, and a mean has all its values."""

import random

import pytest

from frostline.errors import UserError
from frostline.sites.site_file import read_site
from tests.support.sites.camp import JOINED, ONE, START, Camp, iso, table

SWAPPED = (
    f'{ONE}logger = "old"\nuntil = {iso(2)}\n'
    f'[[borehole.deployment]]\nmote = 0\ndepths_m = [0, 0.5, 2]\nfrom = {iso(2)}\nlogger = "new"\n'
)
CELL = '[[sensor]]\nname = "Cell"\nevery = "1h"\nfield = [{ name = "k", unit = "m2" }]\n'
CELL += 'deployment = [{ mote = 0, logger = "new" }]\n'


@pytest.mark.parametrize("rows", [{1: 21}, {1: 21, 2: -1}])
def test_a_file_of_one_of_several_loggers_must_say_which(camp, rows):
    for text in SWAPPED, SWAPPED.replace('logger = "old"', ""):
        camp.site.write_text(text)
        for options in (), ("--for", "Ridge"):
            with pytest.raises(UserError, match="several loggers"):
                camp.submit(0, table("0", rows), *options)
    camp.site.write_text(SWAPPED + CELL)
    camp.submit(0, table("0", rows | {3: -1}), "--for", "Ridge", "--for", "new")
    camp.fly()
    assert {row[0] for row in camp.series().values()} == {-1}


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(8))
def test_whatever_the_jitter_a_day_has_a_mean_only_with_a_value_for_each_slot(camp, seed):
    rng = random.Random(seed)
    hours = [6 * slot + rng.choice([-1, 0, 0, 1]) / 3_600 for slot in range(1, 400) if rng.random() < 0.9]
    camp.site.write_text(ONE.replace("1h", "6h"))
    camp.submit(0, table("0", dict.fromkeys(hours, 1)), hour=2_400)
    camp.fly(2_401)
    site = camp.load().site
    days = [(day - START).days for day in site.means("Ridge", "1D")[0].dropna().index]
    assert len(days) > 20 and all(sum(hour // 24 == day for hour in hours) >= 4 for day in days)
    assert not {(time - START).days for time in site.gaps["from"]} & set(days)


@pytest.mark.parametrize("taken_until", [24.001, 24.1, 48])
def test_a_file_that_is_given_again_at_once_is_not_withdrawn_with_the_wrong_one(camp, taken_until):
    camp.submit(0, table("0", {0: 14}), hour=24)
    mend = '[[borehole.correction]]\nname = "unit"\ndiscard = true\ntaken_until = '
    camp.site.write_text(ONE + mend + iso(taken_until))
    camp.submit(0, table("0", {0: 14}), "--unit", "F", "--again", hour=24)
    camp.fly()
    assert camp.series() == {0: [-10, None, None]}


def test_a_value_that_a_record_cannot_hold_is_named(camp):
    camp.site.write_text(CELL)
    done = camp.submit(0, table("k", {0: 1.234e-14, 1: 3.2e-16, 2: 5e-12, 3: 0.1 + 0.2}), "--skip-bad-rows")
    assert all(f"line {line}" in done.stderr for line in (2, 3, 5))
    camp.fly()
    assert camp.series("Cell") == {2: [5e-12], 3: [0.3]}


def test_a_vast_error_code_costs_no_other_value(camp):
    camp.site.write_text(ONE)
    camp.submit(0, table("0,0.5,2", {0: "1,-2147483648,9.96921e36"}))
    camp.fly()
    assert camp.series() == {0: [1, None, None]}


def test_a_site_file_that_speaks_of_a_basin_is_found(camp):
    camp.site.write_text(f'summary = """In the upper\nbasin. Drilled in 2025."""\n{ONE}')
    camp.submit(0, table("0", {0: 1}))
    camp.fly()
    assert camp.series() == {0: [1, None, None]}


def test_old_profiles_do_not_join_a_borehole_that_their_motes_records_deny(tmp_path, monkeypatch):
    camp = Camp(tmp_path, monkeypatch, (0, 0.5, 2))
    valley = JOINED.replace("Ridge", "Valley")
    camp.site.write_text(JOINED + valley.replace("mote = 0", "mote = 1"))
    camp.submit(0, table("0", {0: 1}), site=False)
    camp.submit(0, table("0", {1: 2}))
    camp.fly()
    assert len(camp.series()) == 2
    camp.site.write_text(JOINED.replace("mote = 0", "mote = 1") + valley)
    assert camp.series("Valley") == {} and camp.export().count("UNREAD: 1 readings of mote 0") == 2


def test_a_bad_row_is_named_by_its_own_deployment_and_by_no_other(camp):
    old, new = 'columns = { T1 = 0 }\nunit = "C"', 'columns = { T1 = 0, T2 = 1 }\nunit = "C"'
    first = ONE.replace("depths_m = [0, 0.5, 2]", old)
    camp.site.write_text(
        f"{first}until = {iso(1)}\n[[borehole.deployment]]\nmote = 0\nfrom = {iso(1)}\n{new}"
    )
    with pytest.raises(UserError, match="line 3: `T2` is 'OPEN'"):
        camp.submit(0, table("T1,T2", {0: "1,", 1: "1,OPEN"}))
    assert "took every row" in camp.submit(0, table("T1,T2", {0: "1,OPEN", 1: "1,2"})).stdout


def test_an_error_code_in_fahrenheit_flags_no_value_that_has_its_number_in_celsius(camp):
    camp.site.write_text(ONE.replace("every", "error_codes = [0]\nevery") + 'unit = "F"')
    camp.submit(0, table("0", {0: 32, 1: 0}))
    camp.fly()
    assert camp.load().site.flags("Ridge")[0].tolist() == ["good", "error_code"]


def test_a_period_in_which_every_depth_lacks_a_value_is_not_complete(tmp_path, monkeypatch):
    camp = Camp(tmp_path, monkeypatch, (0, 1))
    camp.fly(0.5)
    camp.submit(0, table("0,1", {2: "-9999,1", 2.5: "1,-9999", 3: "1,1", 3.5: "1,1"}), site=False)
    camp.fly()
    assert camp.load().to_xarray("1h").complete.values.tolist() == [[False, True]]


def test_a_new_name_makes_no_row_new(camp):
    camp.submit(0, rows := table("0", {0: 1, 1: 85}))
    camp.site.write_text(ONE.replace('"Ridge"', '"Crest"\nformerly = ["Ridge"]'))
    assert "(0 new)" in camp.submit(0, rows).stdout
    camp.take(0, *read_site(camp.site)["Crest"].pack({0: 1}, START))
    camp.fly()
    camp.export()
    assert len(camp.rows("raw/Crest.csv")) == 2


def test_a_gap_of_withdrawn_records_is_not_put_down_to_the_logger(camp):
    camp.submit(0, table("0", {1: 9}), hour=2)
    camp.site.write_text(f'{ONE}[[borehole.correction]]\nname = "a"\ndiscard = true\nup_to_revision = 1')
    camp.submit(0, table("0", {0: 1, 2: 1}), hour=3)
    camp.fly()
    assert camp.gaps()[0] == (1, 2, 1, "flagged")


def test_a_slip_in_a_deployment_is_told_though_its_rows_are_empty_for_another(camp):
    first = ONE.replace("depths_m = [0, 0.5, 2]", f"columns = {{ T1 = 0 }}\nuntil = {iso(1)}")
    camp.site.write_text(
        f"{first}[[borehole.deployment]]\nmote = 0\nfrom = {iso(1)}\ncolumns = {{ T_2 = 0 }}"
    )
    with pytest.raises(UserError, match="no column headed `T_2`"):
        camp.submit(0, table("T1,T2", {0: "1,", 1: ",2"}))


def test_a_logger_that_drifts_has_its_means(camp):
    camp.site.write_text(ONE.replace("1h", "10min"))
    camp.submit(0, table("0", {row * 602 / 3_600: 1 for row in range(1_010)}), hour=170)
    camp.fly(171)
    assert camp.load().site.means("Ridge", "7D")[0].iloc[0] == 1


def test_noise_around_zero_is_rounded_aloud(camp):
    camp.site.write_text(CELL)
    assert "rounded" in camp.submit(0, table("k", {0: 0.2, 1: 0.1 + 0.2 - 0.3})).stderr
    camp.fly()
    assert camp.series("Cell") == {0: [0.2], 1: [0]}


def test_so_has_one_that_follows_an_exact_one(camp):
    hours = [*range(672), *(672 + row * 61 / 60 for row in range(170))]
    camp.submit(0, table("0", dict.fromkeys(hours, 1)), hour=850)
    camp.fly(851)
    assert camp.load().site.means("Ridge", "7D")[0].tolist()[:5] == [1] * 5
