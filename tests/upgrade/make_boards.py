"""Run by make_earlier.py under release 0.5.0, with the folder to fill.

`folders` has what real daemons left after each way in which that release bound an id. `clones` has an archive
that found two copies of one mote by their uptimes, with the `missing.csv` which that release exported.
"""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from frostline.device.settings_file import read_settings
from tests.device.test_rival_boards import Boards
from tests.support.bench import SIX, Bench, wait_until
from tests.support.commands import PROGRAM, frostline

FIRST, SECOND = "00:12:4b:00:00:00:00:01", "00:12:4b:00:00:00:00:02"


def make_folders(home):
    """Mote 0 bound itself, 1 was moved, 2 is a dismissed copy, 3 had no address, and 4 never started."""

    def run(mote, address):
        bench.radio = air + f"@{address}" * bool(address)
        bench.start(mote)

    with Bench(home, SIX, speed=1) as bench:
        air = bench.radio
        shutil.copytree(bench.folder(2), home / "copy")
        fly = "fly", bench.survey, "--radio", air, "--wait", 3, "--trust-clock", "--out", home / "drone"
        for mote in range(4):
            run(mote, FIRST * (mote < 3))
            bench.sensor(mote).submit(b"pending")
        frostline(*fly)
        bench.kill(*range(4))
        command = PROGRAM, "mote", bench.folder(1), "--radio", f"{air}@{SECOND}", "--moved-to", SECOND
        with subprocess.Popen(command) as moved:
            wait_until(lambda: read_settings(bench.folder(1) / "mote.toml").eui64 == SECOND, "it has moved")
            moved.kill()
        shutil.rmtree(bench.folder(2))
        (home / "copy").rename(bench.folder(2))
        run(2, SECOND)
        bench.sensor(2).submit(b"pending")
        frostline(*fly)
    for socket in home.rglob("*.sock"):
        socket.unlink()


def make_clones(home):
    with pytest.MonkeyPatch.context() as patch:
        boards = Boards(home, patch)
        for _ in range(3):
            boards.log_on_both()
            boards.fly("--trust-clock")
            boards.swap()
        boards.export()
    for folder in "motes", "copy":
        shutil.rmtree(home / folder)


if __name__ == "__main__":
    for name, make in ("folders", make_folders), ("clones", make_clones):
        (home := Path(sys.argv[1], name)).mkdir()
        make(home)
