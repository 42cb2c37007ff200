"""An archive's error codes, impossible times and rows of one time, as an export gives them."""

from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
import pytest
import xarray

from frostline.csv_files import rows_of
from frostline.drone.archive import open_archive
from frostline.drone.decode import Recovered
from frostline.formats.probe import ProbeLayout
from tests.support.commands import frostline
from tests.support.drone.synthetic import SURVEY

PROBE = ProbeLayout([0, 0.5, 1])
START = datetime(2026, 3, 1, tzinfo=UTC)
AT = "2026-03-01T00:00:00Z"


class Export:
    """Of mote 1, which took these profiles in this order."""

    def __init__(self, folder: Path, *profiles: list[float | None], time=START, at_s: float = 3600) -> None:
        with open_archive(folder / "archive", create=True) as archive, archive.saving():
            archive.begin_flight(SURVEY, [(0.0, 0.0), (9.0, 0.0)], 5400.0)
            archive.add_readings(
                Recovered(f"r{number}", 1, at_s + 20 * number, PROBE.pack(one, time), "sealed", "batch")
                for number, one in enumerate(profiles)
            )
        out = folder / "out"
        declared = "--start", AT, "--depths", "0,0.5,1", "--netcdf"
        self.said = frostline("export", folder / "archive", "--out", out, *declared).stdout
        self.lines = (out / "boreholes/mote-1.csv").read_text().splitlines()
        self.dataset = xarray.load_dataset(out / "boreholes/mote-1.nc")
        flags = rows_of(out / "flags.csv") if (out / "flags.csv").exists() else []
        self.flags = [",".join(row.values()) for row in flags]


@pytest.mark.parametrize("code", [85, -127, -99, -99.9, -99.99, 99.99, -273.15, -327.68, 327.67, 655.35])
def test_an_error_code_is_missing_from_the_series_and_kept_as_a_flag(tmp_path: Path, code: float) -> None:
    export = Export(tmp_path, [-67.8, code, 60])
    assert export.lines[-1] == f"{AT},-67.8,,60.0"
    assert export.flags == [f"1,{AT},0.5,{float(code)},error_code,r0"]
    assert f"ERROR CODE: mote 1 at {AT}" in export.said
    np.testing.assert_array_equal(export.dataset.ground_temperature, [[-67.8, np.nan, 60]])
    assert export.dataset.flag.values.tolist() == [[0, 1, 0]]


@pytest.mark.parametrize("at_s", [3600, 0], ids=["stamped", "before hour 0"])
@pytest.mark.parametrize("year", [2062, 2000, 1980])
def test_a_time_that_cannot_be_is_marked(tmp_path: Path, year: int, at_s: float) -> None:
    export, time = Export(tmp_path, [1, 2, 3], time=START.replace(year=year), at_s=at_s), f"{year}{AT[4:]}"
    assert f"# times_in_doubt={time}" in export.lines
    assert export.lines[-1] == f"{time},,,"
    assert export.flags == [
        f"1,{time},{one},impossible_time,r0" for one in (",", "0.0,1.0", "0.5,2.0", "1.0,3.0")
    ]
    assert f"IMPOSSIBLE TIME: mote 1 at {time}" in export.said
    assert export.dataset.time_in_doubt.values.tolist() == [1]


def test_but_it_keeps_its_values_if_the_motes_clock_may_be_the_wrong_one(tmp_path: Path) -> None:
    export = Export(tmp_path, [1, 2, 3], time=START + timedelta(days=30))
    assert export.lines[-1] == "2026-03-31T00:00:00Z,1.0,2.0,3.0"
    assert export.flags == ["1,2026-03-31T00:00:00Z,,,impossible_time,r0"]
    assert "# times_in_doubt=2026-03-31T00:00:00Z" in export.lines


@pytest.mark.parametrize("lead", [timedelta(hours=14), timedelta(days=-3_000)])
def test_an_old_file_or_one_in_another_zone_is_not(tmp_path: Path, lead: timedelta) -> None:
    assert not Export(tmp_path, [1, 2, 3], time=START + lead).flags


@pytest.mark.parametrize("time", [START, None], ids=["own time", "no own time"])
def test_two_loggers_depths_merge(tmp_path: Path, time: datetime | None) -> None:
    export = Export(tmp_path, [5, 4, None], [None, 4, -1], [5, 4, None], time=time)
    expected = ["5.0,4.0,-1.0"] if time else ["5.0,4.0,", ",4.0,-1.0", "5.0,4.0,"]
    assert [line.partition(",")[2] for line in export.lines if line.startswith("2026")] == expected
    assert not export.flags and "CONFLICT" not in export.said


def test_a_value_outweighs_an_error_code(tmp_path: Path) -> None:
    export = Export(tmp_path, [85, 4, 3], [5, 4, 3])
    assert (export.lines[-1], export.flags) == (f"{AT},5.0,4.0,3.0", [f"1,{AT},0.0,85.0,error_code,r0"])
    assert export.dataset.flag.values.tolist() == [[0, 0, 0]]


def test_a_conflict_keeps_every_value_and_is_named_by_mote_and_time(tmp_path: Path) -> None:
    export = Export(tmp_path, [0.25, 1, None], [-0.05, 1, 2], [0.25, 1, 2])
    assert export.lines[-1] == f"{AT},0.25,1.0,2.0" and f"# times_in_conflict={AT}" in export.lines
    assert export.flags == [f"1,{AT},0.0,0.25,conflict,r0", f"1,{AT},0.0,-0.05,conflict,r1"]
    assert f"CONFLICT: mote 1 at {AT}" in export.said
    assert export.dataset.flag.values.tolist() == [[2, 0, 0]]
