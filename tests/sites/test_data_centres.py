"""A site's export, read by the tools that it is meant for."""

import json
import subprocess

import netCDF4
import numpy as np
import pandas as pd
import pytest

from frostline.errors import UserError
from tests.support.commands import PROGRAM
from tests.support.sites.camp import ABOUT, ONE, at, iso, table

pytestmark = pytest.mark.filterwarnings("ignore:Missing pyRSKtools")
CORRECTED = [[1.15, -0.00005, np.nan], [np.nan, 2, 3], [-12.445, 2, 3]]


@pytest.fixture
def exported(camp):
    camp.site.write_text(
        ABOUT + ONE + '[[borehole.correction]]\nname = "ice bath"\ndepths_m = [0]\noffset = -0.1'
    )
    camp.submit(0, table("0,0.5,2", {0: "1.25,-0.00005,", 1: "85,2,3", 3: "-12.345,2,3"}))
    camp.fly()
    assert "a data centre will want" not in camp.export("--netcdf", "--gtnp")
    return camp.out / "site"


@pytest.mark.slow
@pytest.mark.parametrize(
    ("name", "reader"),
    [
        ("boreholes/Ridge.csv", "read_tsp"),
        ("boreholes/Ridge.nc", "read_netcdf"),
        ("gtnp/Ridge.csv", "read_gtnp"),
    ],
)
def test_tsp_reads_back_the_series(exported, name, reader):
    import tsp  # under the GPL, so only tests use it

    read = getattr(tsp, reader)(str(exported / name))
    np.testing.assert_array_equal(np.ma.filled(read.values, np.nan), CORRECTED)
    assert list(read.depths) == [0, 0.5, 2]
    assert [time.replace(tzinfo=None) for time in read.times] == [
        at(hour).replace(tzinfo=None) for hour in (0, 1, 3)
    ]
    if reader == "read_gtnp":
        assert (read.longitude, read.latitude, read.times[0]) == (-145.58, 65.41, at(0))


@pytest.mark.parametrize("name", ["boreholes/Ridge.csv", "gtnp/Ridge.csv"])
def test_an_export_goes_in_again_as_a_loggers_file(camp, exported, name):
    camp.site.write_text(ONE.replace("mote = 0", "mote = 1"))
    camp.submit(1, (exported / name).read_text(), *["--zone", "UTC"] * ("gtnp" in name), hour=26)
    camp.fly(27)
    np.testing.assert_array_equal(camp.load().borehole("Ridge"), CORRECTED)


@pytest.mark.slow
@pytest.mark.parametrize(("standard", "criteria"), [("cf:1.8", "strict"), ("acdd:1.3", "strict")])
def test_netcdf_passes_the_compliance_checker(exported, standard, criteria):
    checker = [PROGRAM.with_name("compliance-checker"), f"--test={standard}", f"--criteria={criteria}"]
    done = subprocess.run([*checker, exported / "boreholes/Ridge.nc"], capture_output=True, text=True)
    assert done.returncode == 0 and "All tests passed" in done.stdout, done.stdout + done.stderr


def test_netcdf_has_elevation_contact_licence_and_flags(exported):
    with netCDF4.Dataset(exported / "boreholes/Ridge.nc") as dataset:
        assert (dataset.creator_email, dataset.license, dataset["elevation"][...]) == (
            "data@example.org",
            "CC-BY-4.0",
            706,
        )
        assert "Corrected by ice bath: 0 m minus 0.1" in dataset.history
        flags = np.array(dataset["flag"].flag_meanings.split())[dataset["flag"][:2]]
        assert flags.tolist() == [["good", "good", "missing"], ["error_code", "good", "good"]]


def test_what_a_data_centre_needs_is_asked_for_and_not_made_up(camp):
    camp.submit(0, table("0", {0: 1}))
    camp.fly()
    assert "`contact`, `email`, `url`, `licence`" in camp.export("--netcdf")
    with netCDF4.Dataset(camp.out / "site/boreholes/Ridge.nc") as dataset:
        assert not {"license", "creator_name"} & set(dataset.ncattrs())


@pytest.mark.parametrize(
    ("name", "file"), [("=1+1,@SUM(A1);-2", "1-1-SUM-A1-2"), ("../../Юг/<b>", "Юг-b"), ("1E5", "1E5")]
)
def test_a_name_stays_text(camp, name, file):
    import tsp

    quoted = json.dumps(name)
    camp.site.write_text(
        ONE.replace('"Ridge"', quoted) + f"logger = {quoted}\n[[borehole.correction]]\nname = {quoted}"
    )
    camp.submit(0, table("0", {0: 1}))
    camp.fly()
    camp.export("--gtnp", "--netcdf")
    assert sorted(path.name for path in camp.out.glob("site/boreholes/*")) == [f"{file}.csv", f"{file}.nc"]
    assert camp.rows("stations.csv")[0][0].removeprefix("'") == name
    for table_name in "stations", "gaps", "deployments", "corrections", "fields":
        assert not any(cell.startswith(("=", "@")) for row in camp.rows(f"{table_name}.csv") for cell in row)
    series = camp.out / f"site/boreholes/{file}.csv"
    assert ",@" not in series.read_text() and ";" not in series.read_text()
    assert tsp.read_tsp(str(series)).values[0, 0] == 1


def test_an_export_may_be_of_one_borehole_and_period(camp, exported):
    camp.site.write_text(ONE + ONE.replace("Ridge", "Valley").replace("mote = 0", "mote = 1"))
    camp.out = camp.folder / "part"
    camp.export("--borehole", "Ridge", "--from", iso(1), "--until", iso(3), "--gtnp")
    assert camp.rows("gtnp/Ridge.csv") == [["2025-08-01 01:00:00", "-999", "2.0", "3.0"]]
    assert [row[0] for row in camp.rows("raw/Ridge.csv")] == [iso(1)]
    assert [row[:3] for row in camp.rows("gaps.csv")] == [["Ridge", iso(2), iso(3)]]
    assert len(camp.rows("stations.csv")) == 1


def test_an_export_removes_its_own_stale_files_and_no_others(camp, exported):
    (own := exported / "boreholes/Valley.csv").write_text("the team's own")
    before = (exported / "stations.csv").read_text()
    camp.site.write_text(ONE.replace('"Ridge"', '"Valley"\nformerly = ["Ridge"]'))
    with pytest.raises(UserError, match=r"Valley\.csv is in the way"):
        camp.export()
    assert (exported / "stations.csv").read_text() == before
    own = own.rename(own.with_name("notes.csv"))
    assert "removed 5 of an earlier export's files" in camp.export()
    camp.site.write_text(ONE.replace("Ridge", "Empty"))
    with pytest.raises(UserError, match=r"would drop values .*Valley\.csv"):
        camp.export()
    (exported / "raw/Valley.csv").unlink()
    camp.export()
    assert list(exported.glob("*/*")) == [own]


OTHERS = """
[[borehole]]
name = "Valley"
every = "1h"
deployment = [{ mote = 1, depths_m = [0.5, 10] }]
[[borehole]]
name = "Empty"
every = "1h"
deployment = [{ mote = 3, depths_m = [0] }]
[[sensor]]
name = "Crack"
every = "1h"
field = [{ name = "width", unit = "mm" }]
deployment = [{ mote = 2 }]
"""


@pytest.fixture
def several(camp, exported):
    camp.site.write_text(camp.site.read_text() + OTHERS)
    camp.submit(1, table("0.5,10", {2: "-4,-5", 3: "-6,-7"}), hour=26)
    camp.submit(2, table("width", {2: 12.5}), hour=26)
    camp.fly(27)
    return camp


def test_a_dataset_has_each_borehole_at_its_own_times_and_depths(several, tmp_path):
    dataset = several.load().to_xarray()
    assert list(dataset.borehole) == ["Ridge", "Valley", "Empty"] and list(dataset.depth_m) == [0, 0.5, 2, 10]
    ridge, valley, empty = dataset.temperature_c.to_numpy()
    np.testing.assert_array_equal(ridge[[0, 1, 3], :3], CORRECTED)
    assert valley[2:, [1, 3]].tolist() == [[-4, -5], [-6, -7]] and dataset.temperature_c.count() == 7 + 4
    code = dataset.sel(borehole="Ridge", time="2025-08-01T01:00", depth_m=0)
    assert (code.raw_c, dataset.flag.flag_meanings.split()[int(code.flag)]) == (85, "error_code")
    assert code.elevation_m == 706 and np.isnan(empty).all()
    dataset.to_netcdf(tmp_path / "site.nc")
    means = several.load().to_xarray("2h").temperature_c.sel(depth_m=0.5)
    np.testing.assert_allclose(means[:2], [[0.999975, np.nan], [np.nan, -5]])


def test_parquet_has_the_sites_boreholes_and_sensors(several):
    several.export("--parquet")
    boreholes, sensors = (
        pd.read_parquet(several.out / f"site/{one}.parquet") for one in ("boreholes", "sensors")
    )
    np.testing.assert_array_equal(boreholes["temperature_c"], [*np.ravel(CORRECTED), -4, -5, -6, -7])
    assert list(boreholes.iloc[3].dropna()) == ["Ridge", at(1), 0, 85, "error_code"]
    assert list(boreholes.iloc[-1]) == ["Valley", at(3), 10, -7, -7, "good"]
    assert sensors.to_numpy().tolist() == [["Crack", at(2), "width", 12.5, 12.5, "good"]]
    several.export()
    assert not list(several.out.rglob("*.parquet"))
