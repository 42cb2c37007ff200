"""Ground temperatures through a live mesh and a landslide, and out as files for the `tsp` package.

    python examples/ground_temperature.py temperatures.csv runs/ground --hours 72 --zone UTC-9

The CSV has an ISO 8601 `timestamp`, then a column of °C for each depth, headed by that depth in metres. Every
sixth mote stands on a borehole, and replays a stretch of it, one row each survey hour.
"""

import argparse
import subprocess
import sys
from pathlib import Path

from frostline.inputs.loggers.profiles import Told, read_profiles
from frostline.inputs.loggers.zones import zone_named
from frostline.testbed.live import LiveMesh

MOTES_A_BOREHOLE = 6
HOURS_BETWEEN_FLIGHTS = 36  # within the 48 that the mesh keeps


def frostline(*arguments: str | Path) -> None:
    subprocess.run([sys.executable, "-m", "frostline", *arguments], check=True)


def survey(temperatures: Path, run: Path, hours: int, zone: str = "") -> None:
    probe, payloads = read_profiles(temperatures, told=Told(zone_named(zone)))
    stretches = [payloads[start : start + hours] for start in range(0, len(payloads) - hours + 1, hours)]
    mesh = LiveMesh(run)
    motes = mesh.up(hour_seconds=2, depths_m=probe.depths_m).motes
    boreholes = dict(zip(range(0, motes, MOTES_A_BOREHOLE), stretches, strict=False))
    try:
        readings = []
        for hour in range(hours):
            mesh.wait_until(hour)
            if hour and hour % HOURS_BETWEEN_FLIGHTS == 0:
                frostline("fly", run)
            readings += [mesh.submit(mote, stretch[hour]) for mote, stretch in boreholes.items()]
        sealed = sum(mesh.wait(reading.id).state == "sealed" for reading in readings)
        print(f"{sealed:,} of {len(readings):,} profiles sealed", flush=True)

        lost = mesh.inject("destroy", disc=(0, 0, 0.25)).motes + mesh.inject("destroy", fraction=0.15).motes
        print(f"{len(lost)} motes destroyed, {len(boreholes.keys() & lost)} of them on boreholes", flush=True)
        frostline("fly", run, "--roll-call")
    finally:
        mesh.down()
    frostline("export", run, "--out", run / "exports", "--netcdf")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("temperatures", type=Path)
    parser.add_argument("run", type=Path, help="a new folder")
    parser.add_argument("--hours", type=int, default=72)
    parser.add_argument("--zone", default="", help="of the times, if they name none")
    survey(**vars(parser.parse_args()))
