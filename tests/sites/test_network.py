"""The dozen boreholes of docs/loggers.md: by its commands on daemons, and through a whole month on a desk."""

import json
import re
import runpy
import shutil
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

from frostline.csv_files import rows_of
from frostline.inputs.loggers.profiles import UNTOLD
from frostline.sites.logger_rows import SiteLogger
from frostline.sites.site_file import read_site
from tests.support.bench import PATIENCE_S
from tests.support.commands import frostline
from tests.support.desk import Desk
from tests.support.device.guide import script_of
from tests.support.shell import run_script

ROOT = Path(__file__).parents[2]
GUIDE = (ROOT / "docs/loggers.md").read_text()
pytestmark = pytest.mark.filterwarnings("ignore:Missing pyRSKtools", "ignore:TSP.set_utc_offset")


def logged(folder: Path, number: int) -> pd.DataFrame:
    """A logger's file, read without the product."""
    skipped, time, layout, columns = [
        ([0, 2, 3], 0, "%Y-%m-%d %H:%M:%S", slice(3, None)),
        ([0], 1, "%m/%d/%y %I:%M:%S %p", slice(2, None)),
        ([0], 1, "%d.%m.%Y %H:%M:%S", slice(2, -1)),
    ][(number - 1) // 4]
    table = pd.read_csv(folder / f"loggers/TH-{number:02}.csv", skiprows=skipped, na_values=[-99.99])
    return table.iloc[:, columns].set_index(
        pd.to_datetime(table.iloc[:, time], format=layout) + pd.Timedelta("9h")
    )


def assert_all_came_home(folder: Path, stalled: frozenset[str] = frozenset()) -> None:
    """A mote that has `stalled` cannot say what its logger offered meanwhile, and the export may say so."""
    import tsp  # under the GPL, so only tests use it

    out, site = folder / "exports/site", read_site(ROOT / "examples/network/site.toml")
    for number in range(1, 13):
        name, table = (
            f"TH-{number:02}",
            logged(folder, number).drop(columns=["AirT_Avg", "Snow"], errors="ignore"),
        )
        expected = np.round(table.to_numpy() + ([-0.04, 0.02, 0, 0] if number == 1 else 0), 4)
        for read in (
            tsp.read_tsp(f"{out}/boreholes/{name}.csv"),
            tsp.read_netcdf(f"{out}/boreholes/{name}.nc"),
            tsp.read_gtnp(f"{out}/gtnp/{name}.csv"),
        ):
            np.testing.assert_array_equal(np.ma.filled(read.values, np.nan), expected, name)
            assert [time.replace(tzinfo=None) for time in read.times] == list(table.index)
            assert list(read.depths) == list(site[name].fields)
    np.testing.assert_array_equal(
        pd.read_csv(out / "sensors/Mast.csv", index_col=0), logged(folder, 1).iloc[:, :2]
    )
    rows = [row for row in rows_of(out / "gaps.csv") if row["from"] < "2025-10-01T09"]
    doubts = [row for row in rows if (row["records"], row["cause"]) == ("0", "silent")]
    gaps = [list(row.values())[:5] for row in rows if row not in doubts or row["mote"] not in stalled]
    assert gaps == [["TH-02", "2025-09-13T21:00:00Z", "2025-09-14T03:00:00Z", "6", "not_offered_then"]]
    flagged = {row["name"]: row["flagged_values"] for row in rows_of(out / "stations.csv")}
    assert flagged == dict.fromkeys(site.stations, "0") | {"TH-10": "4"}
    assert [row["mote"] for row in rows_of(out / "raw/TH-11.csv")] == ["10"] * 59 + ["12"] * 61


@pytest.mark.long
def test_the_guide_works_as_it_is_written(tmp_path):
    shutil.copytree(ROOT / "examples", tmp_path / "examples")
    said = run_script(script_of(GUIDE), tmp_path, 3 * PATIENCE_S)
    # On this bench's clock, a second without the processor is five minutes.
    stalled = frozenset(log.stem for log in tmp_path.glob("motes/*.log") if "ClockGap" in log.read_text())
    assert_all_came_home(tmp_path, stalled)
    motes = json.loads((tmp_path / "exports/motes.geojson").read_text())["features"]
    assert motes[1]["geometry"]["coordinates"] == pytest.approx([-145.598, 65.401], abs=1e-6)
    assert "UNREAD" not in said and "a data centre will" not in said


def test_the_manuals_own_site_file_is_sound(tmp_path):
    (tmp_path / "site.toml").write_text(re.findall(r"```toml\n(.*?)```", GUIDE, re.S)[0])
    assert read_site(tmp_path / "site.toml").describe() == "1 borehole and 1 sensor"


@pytest.mark.long
def test_a_whole_month_passes_between_two_flights(tmp_path, monkeypatch):
    """The guide's survey takes each row in its own hour. Mote 10 dies on the 16th, long before the flight."""
    monkeypatch.chdir(ROOT)
    monkeypatch.setattr(sys, "argv", ["", str(tmp_path / "loggers")])
    runpy.run_path("examples/network/loggers.py", run_name="__main__")
    options = re.findall(r"survey new transect (.*) --speed", GUIDE)[0].split()
    desk, site = Desk(tmp_path, monkeypatch, options), read_site("examples/network/site.toml")
    due = defaultdict(list)
    for name, station in site.stations.items():
        file = tmp_path / f"loggers/{name.replace('Mast', 'TH-01')}.csv"
        for mote in station.motes:
            for row in SiteLogger(site, mote, [name], UNTOLD).read(file).rows:
                due[row.time] += [(mote, payload) for payload in row.payloads]
    desk.provision()
    desk.start(*range(12))
    desk.fly()
    for hour, time in enumerate(sorted(due), 1):
        desk.until(hour)
        for mote, payload in due[time]:
            if mote not in desk.hosts:
                desk.kill(10)
                desk.provision("--add", 1)
                desk.start(12)
            desk.awake()[mote].offer(payload)
    assert hour == 720
    desk.fly("--retire", 10, "--roll-call")
    frostline(
        "export",
        tmp_path / "drone",
        "--out",
        tmp_path / "exports",
        "--site",
        "examples/network/site.toml",
        "--netcdf",
        "--gtnp",
    )
    assert_all_came_home(tmp_path)
