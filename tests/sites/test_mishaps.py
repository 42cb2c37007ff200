"""What happens to a network in the field, and must never pass for a measurement."""

import shutil

import pytest

from frostline.errors import UserError
from frostline.sites.versions import COPIES
from tests.support.commands import frostline
from tests.support.sites.camp import ONE, iso, table

CRACK = """
[[sensor]]
name = "Crack"
every = "1h"
field = [{ name = "width", unit = "UNIT" }]
deployment = [{ mote = 0, zone = "UTC", columns = { "HEADING" = "width" } }]
"""


def correction(lines: str) -> str:
    return f'\n[[borehole.correction]]\nname = "a correction"\n{lines}\n'


def toa5(unit: str) -> str:
    return (
        '"TOA5","Wall","CR1000X","1","OS","CPU:wall.CR1X","1","Hourly"\n"TIMESTAMP","RECORD","W"\n'
        f'"TS","RN","{unit}"\n"","","Avg"\n"2025-08-01 00:00:00",0,0.5\n'
    )


def test_a_logger_that_runs_on_after_it_was_pulled_out_is_not_in_its_successors_series(camp):
    camp.submit(0, table("0", {0: -1, 1: -1, 2: 21, 3: 22}))  # its device has the old site file
    later = f"[[borehole.deployment]]\nmote = 1\ndepths_m = [0, 0.5, 2]\nfrom = {iso(2)}"
    camp.site.write_text(ONE + f"until = {iso(2)}\n{later}")
    camp.submit(1, table("0", {3: -2}))
    camp.fly()
    assert {hour: row[0] for hour, row in camp.series().items()} == {0: -1, 1: -1, 3: -2}
    camp.export()
    assert [row[2] for row in camp.rows("raw/Ridge.csv") if "not_deployed" in row] == ["21.0", "22.0"]


def test_a_string_that_is_pushed_back_after_a_heave_is_at_its_own_depths_again(camp):
    heave = correction(f"from = {iso(1)}\ndepths_m = [0.5]\ntrue_depths_m = [0.4]")
    back = correction(f"from = {iso(2)}\ndepths_m = [0.5]\ntrue_depths_m = [0.5]")
    camp.site.write_text(ONE + heave + back + correction("offset = 1"))
    camp.submit(0, table("0.5", {0: 0, 1: 1, 2: 2}))
    camp.fly()
    assert [row[1:3] for row in camp.series().values()] == [[None, 1], [2, None], [None, 3]]


@pytest.mark.parametrize("keep", ["first", "last"])
def test_a_file_that_goes_in_again_after_a_wrong_one_is_both_first_and_last(camp, keep):
    camp.site.write_text(ONE + correction(f'keep = "{keep}"'))
    for hour, value in enumerate([1, 9, 1], 1):
        camp.submit(0, table("0", {0: value}), "--again", hour=hour)
    camp.fly()
    assert camp.series() == {0: [1, None, None]}


def test_a_declared_error_code_in_fahrenheit_is_no_temperature(camp):
    with_a_code = ONE.replace("every", "error_codes = [99]\nevery")
    rows = table("0 m (°F)", {0: 32, 1: 99})
    camp.site.write_text(with_a_code)
    with pytest.raises(UserError, match='unit = "F"'):
        camp.submit(0, rows)
    assert not camp.taken
    camp.site.write_text(ONE)
    camp.submit(0, rows)
    camp.fly()
    camp.site.write_text(with_a_code + 'unit = "F"')
    assert camp.load().site.flags("Ridge")[0].tolist() == ["good", "error_code"]


@pytest.mark.parametrize(
    ("declared", "written"),
    [
        ("mm", "inches"),
        ("cm", "m"),
        ("°C", "Deg F"),
        ("m/s", "km/h"),
        ("hPa", "kPa"),
        ("mm", "arb"),
        ("kPa", "ftH2O"),
    ],
)
def test_a_sensors_file_in_another_unit_is_refused(camp, declared, written):
    for heading, text in ("W", toa5(written)), (f"W ({written})", table(f"W ({written})", {0: 0.5})):
        camp.site.write_text(CRACK.replace("UNIT", declared).replace("HEADING", heading))
        with pytest.raises(UserError, match=f"is in {written}, and the site file has `width` in {declared}"):
            camp.submit(0, text)
    assert not camp.taken


@pytest.mark.parametrize(
    ("declared", "written"),
    [("mm", "millimeters"), ("°C", "Deg C"), ("hPa", "mbar"), ("mm", "")],
)
def test_a_sensors_unit_may_be_spelt_otherwise(camp, declared, written):
    camp.site.write_text(CRACK.replace("UNIT", declared).replace("HEADING", "W"))
    camp.submit(0, toa5(written))
    camp.fly()
    assert camp.series("Crack") == {0: [0.5]}


def test_a_logger_left_at_15_minutes_fills_no_interval_of_10(camp):
    camp.site.write_text(ONE.replace("1h", "10min") + f"until = {iso(1)}")
    camp.submit(0, table("0", {(5 + 15 * step) / 60: 1 for step in range(4)}))
    camp.fly()
    assert camp.load().site.means("Ridge", "1h")[0].isna().all()
    assert camp.gaps()


@pytest.mark.parametrize("every", ["ME", "QE", "YE"])
def test_septembers_mean_is_never_given_as_augusts(camp, every):
    camp.site.write_text(ONE.replace("1h", "1d"))
    camp.submit(0, table("0", {24 * day: 8 if day < 31 else 2 for day in range(61)}), hour=24 * 70)
    camp.fly(24 * 71)
    site = camp.load().site
    assert site.means("Ridge", "MS")[0].tolist() == [8, 2]
    with pytest.raises(UserError, match="MS"):
        site.means("Ridge", every)


def test_an_older_file_that_went_in_later_and_was_lost_is_not_put_down_to_the_logger(camp):
    camp.submit(0, table("0", {0: 1, 3: 1}), hour=3.1)
    camp.submit(0, table("0", {1: 1, 2: 1}), hour=3.5)
    camp.submit(0, table("0", {4: 1}), hour=4.1)
    camp.fly(4.5, lost=[2, 3])
    # The two lost rows may as well have been measured between hours 3 and 4, so that gap has no count.
    assert camp.gaps() == [(1, 3, 2, "not_offered_then missing"), (10_801 / 3_600, 4, 0, "missing")]


def test_an_export_without_the_site_file_keeps_the_only_readable_copy(camp):
    camp.submit(0, table("0", {0: 1}))
    camp.fly()
    camp.export()
    before = {path: path.read_bytes() for path in camp.out.rglob("*.csv")}
    camp.site.unlink()
    shutil.rmtree(camp.folder / COPIES)  # the only other copy, since this stand-in flight keeps none
    with pytest.raises(UserError, match="give --site"):
        camp.export()
    assert {path: path.read_bytes() for path in camp.out.rglob("*.csv")} == before


def test_a_rate_that_fits_only_short_profiles_is_never_said_to_fit_long_ones(tmp_path):
    frostline("survey", "new", tmp_path, "--boreholes", 12, "--thermistors", 30, "--every", "10min")
    with pytest.raises(UserError, match="give --thermistors"):
        frostline("survey", "change", tmp_path, "--every", "5min")
    with pytest.raises(UserError, match="576 readings an hour"):
        frostline("survey", "change", tmp_path, "--every", "2.5min", "--thermistors", 30)
    frostline("survey", "change", tmp_path, "--every", "2.5min", "--thermistors", 5)


def test_a_backup_does_not_replace_a_months_export_whose_rows_were_taken_after_that_month(camp):
    archive = camp.folder / "drone/archive.sqlite"
    camp.fly(3)
    backup = archive.read_bytes()
    camp.export("--until", iso(2))
    camp.submit(0, table("0", {0: 1}))
    camp.fly()
    camp.export("--until", iso(2))
    archive.write_bytes(backup)
    with pytest.raises(UserError, match="keep that export"):
        camp.export("--until", iso(2))
    assert camp.rows("raw/Ridge.csv")[0][:3] == [iso(0), "0", "1.0"]
