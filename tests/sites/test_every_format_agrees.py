"""`load` gives the values and flags that the exports have, of any ordinary site."""

import netCDF4
import pandas as pd
import pytest

from frostline.errors import UserError
from tests.support.sites.camp import ONE, Camp, iso, table

VALLEY = ONE.replace("Ridge", "Valley").replace("mote = 0", "mote = 1")


@pytest.mark.parametrize(
    "edit",
    [f"until = {iso(1)}", f'[[borehole.correction]]\nname = "a"\ndiscard = true\ntaken_until = {iso(25)}'],
)
def test_records_that_have_no_place_in_the_series_are_among_the_raw_ones(camp, edit):
    camp.submit(0, table("0", {0: 1, 1: 2}))
    camp.fly()
    camp.site.write_text(ONE + edit)
    camp.export()
    site, exported = camp.load().site, camp.rows("raw/Ridge.csv")
    assert site.raw("Ridge")[0].tolist() == [float(row[2]) for row in exported] == [1, 2]
    assert site.flags("Ridge")[0].tolist() == [row[5] or "good" for row in exported]


def test_a_borehole_may_have_no_record_or_a_planned_mote(camp):
    planned = f"until = {iso(99)}\n[[borehole.deployment]]\nmote = 9\ndepths_m = [0]\nfrom = {iso(99)}"
    camp.site.write_text(VALLEY + ONE + planned)
    camp.submit(0, table("0", {0: 1}))
    camp.fly()
    assert camp.load().site.flags("Valley").empty
    assert camp.load(motes=["Ridge"]).site.series("Ridge")[0].tolist() == [1]
    with pytest.raises(UserError, match="give a period"):
        camp.load().site.means("Ridge", "0D")


@pytest.mark.parametrize("every", ["7D", "168h", "2MS"])
def test_all_boreholes_have_the_same_periods(camp, every):
    camp.site.write_text((ONE + VALLEY).replace("1h", "1d"))
    for mote in 0, 1:
        camp.submit(mote, table("0", {24 * day: day / 8 for day in range(31 * mote, 140)}), hour=24 * 140)
    camp.fly(24 * 141)
    means = camp.load().to_xarray(every).temperature_c.sel(depth_m=0).dropna("time")
    assert means.size and means[0].values.tolist() == means[1].values.tolist()


def test_a_cell_has_one_flag_in_every_format_wherever_it_is_written(tmp_path, monkeypatch):
    camp = Camp(tmp_path, monkeypatch, (0, 1, 2))
    for cells in "85,1,85", "1,2,", "1,85,":
        camp.submit(0, table("0,1,2", {-24 * 365 * 25: "1,1,1", 0: cells}), site=False)
    camp.fly()
    monkeypatch.chdir(tmp_path)
    camp.out = camp.out.with_name("export-2025-08-01T18:30").relative_to(tmp_path)
    camp.export("--netcdf", "--parquet")
    true = ["impossible_time"] * 3 + ["", "conflict", "error_code"]
    assert camp.load().temperatures["flag"].tolist() == true
    assert pd.read_parquet(tmp_path / camp.out / "temperatures.parquet")["flag"].fillna("").tolist() == true
    with netCDF4.Dataset(tmp_path / camp.out / "boreholes/mote-0.nc") as dataset:
        names = dataset["flag"].flag_meanings.replace("plain", "").split(" ")
        assert [names[code] for code in dataset["flag"][:].ravel()] == true
