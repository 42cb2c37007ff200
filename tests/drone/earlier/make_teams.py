"""Makes `0.4.0-teams.tar.xz`. Run it from the root of a checkout of that release, after `make setup`:

    PYTHONPATH=. .venv/bin/python THIS_FILE OUT.tar.xz

The commands and the motes are that release's own. Only the radio and the time are a `Desk`'s.
Each folder has an archive, and what the release exported from it.
"""

import shutil
import sys
import tarfile
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest
from tests.drone.archives import close_early

from tests.support.commands import frostline
from tests.support.desk import Desk

SETTINGS = "--motes", 8, "--readings-per-hour", 8, "--quorum", 3, "--holders", 3
TABLES = "readings.csv", "hours.csv", "health.csv", "links.csv"


def make(folder, patch):
    def keep(name, team="drone"):
        (kept / name).mkdir()
        shutil.copy(folder / team / "archive.sqlite", kept / name)
        frostline("export", kept / name, "--out", folder / f"export-{name}")
        for table in TABLES:
            shutil.copy(folder / f"export-{name}" / table, kept / name)

    close_early(patch)
    (kept := folder / "kept").mkdir()
    desk = Desk(folder, patch, SETTINGS, is_met_at_once=False)
    shutil.copy(desk.survey, kept)
    desk.provision()
    desk.start(*range(8))
    desk.fly("--trust-clock")
    for hour in range(1, 9):
        desk.until(hour + 0.1)
        for host in desk.awake().values():
            host.offer()
        if not hour % 4:
            desk.wait(3_000)
            desk.fly()
    keep("backup")
    desk.kill(7)
    desk.seal(0)
    desk.fly("--sortie", "1/3", "--trust-clock", "--retire", 7, route=range(4))
    keep("paused")

    # Both teams go on with that flight. The first calls the roll, and the second saves more often.
    shutil.copytree(folder / "drone", folder / "backup")
    desk.apart = {4, 5, 6}
    for sortie in [*6 * ["2/3"], "3/3"]:
        desk.wait(200)
        desk.fly_with_the_backup("--sortie", sortie, "--trust-clock", route=range(4, 7))
    keep("second", "backup")
    desk.wait(200)
    desk.frozen = desk.apart
    desk.fly("--sortie", "2/3", "--trust-clock")
    desk.fly("--sortie", "3/3", "--trust-clock", "--roll-call")
    desk.frozen = set()
    keep("first")

    desk.seal(1)
    desk.fly("--trust-clock", route=range(4))
    desk.wait(600)
    desk.fly_with_the_backup("--trust-clock", route=range(4, 7))
    frostline("archive", "merge", desk.survey, folder / "backup")
    keep("merged")
    return kept


if __name__ == "__main__":
    with TemporaryDirectory() as scratch, tarfile.open(sys.argv[1], "w:xz") as packed:
        for one in sorted(make(Path(scratch), pytest.MonkeyPatch()).iterdir()):
            packed.add(one, one.name)
