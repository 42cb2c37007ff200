"""Time a network's commands on a dozen boreholes of twelve depths (journal/archive-speed.md).

    python -m benchmarks.long_site FOLDER [--days 365]

A logger's file is read and packed, and not offered to a daemon, whose pace is that of the seals.
"""

import argparse
import os
import shutil
import sys
import time
from datetime import UTC, datetime
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.long_survey import PROGRAM, apart, run
from frostline.cli.main import frostline
from frostline.drone.archive import open_archive
from frostline.drone.coverage import Cover
from frostline.drone.decode import Recovered
from frostline.formats.reading import describe_reading, sign_reading
from frostline.formats.survey_file import read_survey
from frostline.inputs.loggers.profiles import UNTOLD
from frostline.sites.logger_rows import SiteLogger
from frostline.sites.site_file import read_site

BOREHOLES, DEPTHS_M = 12, [step / 2 for step in range(12)]
BOREHOLE = '[[borehole]]\nname = "TH-{0}"\nevery = "1h"\ndeployment = [{{ mote = {0}, depths_m = {1} }}]\n'


def payloads_in(home: Path, mote: int) -> list[bytes]:
    logger = SiteLogger(read_site(home / "site.toml"), mote, (), UNTOLD)
    return [row.payload for row in logger.read(home / "logger.csv").rows]


def build(home: Path, hours: int) -> None:
    with patch("time.time", return_value=time.time() - hours * 3_600):
        frostline(
            ["survey", "new", str(home), "--motes", "60", "--readings-per-hour", "12"], standalone_mode=False
        )
    (home / "site.toml").write_text("".join(BOREHOLE.format(mote, DEPTHS_M) for mote in range(BOREHOLES)))
    survey, rng = read_survey(home / "survey.toml"), np.random.default_rng(1)
    with (home / "logger.csv").open("w") as file:
        print("time", *DEPTHS_M, sep=",", file=file)
        for hour, values in enumerate(rng.normal(-2, 1, (hours, len(DEPTHS_M))).round(3).tolist()):
            print(
                datetime.fromtimestamp(survey.start_unix_s + hour * 3_600, UTC), *values, sep=",", file=file
            )
    (home / "drone").mkdir()
    with open_archive(home / "drone/archive.sqlite", create=True, scratch=True) as archive, archive.saving():
        archive.begin_flight(survey, [], hours * 3_600)
        for mote in range(BOREHOLES):
            key, payloads = survey.key_of(mote), enumerate(payloads_in(home, mote))
            raws = (sign_reading(key, mote, 512 + 2 * hour, hour * 3_600 + 60, one) for hour, one in payloads)
            archive.add_readings(Recovered(*describe_reading(raw), "sealed", "") for raw in raws)
        archive.end_flight(Cover(hours * 3_600, 0), [], 0, True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--days", type=int, default=365)
    options = parser.parse_args()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    if not (home := options.folder / f"site-{options.days}").exists():
        apart(build, home, 24 * options.days)
    shutil.rmtree(out := home / "exports", ignore_errors=True)
    run("site", *PROGRAM, "site", home / "site.toml")
    for command in "status", "health", "report", "archive check":
        run(command, *PROGRAM, *command.split(), home)
    run("export", *PROGRAM, "export", home, "--out", out / "plain")
    run(
        "export, all formats",
        *PROGRAM,
        "export",
        home,
        "--out",
        out / "all",
        "--netcdf",
        "--gtnp",
        "--parquet",
    )
    loaded = f"from frostline.analysis import load; load({str(home)!r})"
    for row, script in {
        "a logger's file": f"from benchmarks.long_site import *; payloads_in(Path({str(home)!r}), 0)",
        "load, a borehole": f"{loaded}.borehole('TH-0')",
        "to_xarray": f"{loaded}.to_xarray()",
    }.items():
        run(row, sys.executable, "-W", "ignore", "-c", script)


if __name__ == "__main__":
    main()
