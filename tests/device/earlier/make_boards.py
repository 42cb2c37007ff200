"""Make `0.5.0-boards.tar.xz`. Run this with release 0.5.0 (ffb2b433) as the `frostline` on the path.

It has three folders of mote 0, as that release's daemon leaves them: one that is `bound` to its first radio,
one that was provisioned again and `moved` to a second, and a copy that a drone has `dismissed`.
"""

import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from frostline.device.binding import Binding
from frostline.device.eui64 import pack_eui64
from frostline.device.settings_file import read_settings

FIRST, SECOND = "00:12:4b:00:00:00:00:01", "00:12:4b:00:00:00:00:02"


def run_on(folder, eui64, moved_to=None):
    binding = Binding(folder / "mote.toml", read_settings(folder / "mote.toml"), moved_to)
    binding.check(eui64)
    return binding


with tempfile.TemporaryDirectory() as name:
    site = Path(name)
    for command in (
        ["survey", "new", "survey", "--motes", "6", "-k", "6", "--quorum", "4", "--holders", "3"],
        ["provision", "survey", "--motes", "0", "--out", "motes"],
    ):
        subprocess.run([sys.executable, "-m", "frostline", *command], cwd=site, check=True)
    bound, moved, dismissed = (
        shutil.copytree(site / "motes/0", site / one) for one in ("bound", "moved", "dismissed")
    )
    run_on(bound, FIRST)
    run_on(moved, SECOND, moved_to=SECOND)
    run_on(dismissed, SECOND).answer_drone(pack_eui64(FIRST))
    with tarfile.open(Path(__file__).with_name("0.5.0-boards.tar.xz"), "w:xz") as kept:
        for folder in bound, moved, dismissed:
            kept.add(folder, folder.name)
