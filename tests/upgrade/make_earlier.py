"""Play a season with an earlier release, and keep the files that it leaves. They are those of earlier/.

    cd RELEASE && PYTHONPATH=$PWD/src:$PWD python THIS_FILE SEASON OUT.tar.xz

It imports that release's own product and desk. `make upgrade-fixtures` runs it for each kept file.
"""

import json
import random
import shutil
import subprocess
import sys
import tarfile
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from frostline.errors import UserError
from frostline.testbed.live.client import LiveMesh
from tests.support.commands import frostline
from tests.support.desk import Desk

CODED = "--motes", 15, "--readings-per-hour", 30, "--quorum", 10, "--holders", 8
LONGEST_WINDOW = "--motes", 6, "--readings-per-hour", 28, "--quorum", 3, "--holders", 3, "--window-hours", 58
SIZES = [
    (6, 4, 3), (6, 28, 3), (12, 12, 5), (15, 30, 10), (15, 45, 10), (40, 24, 0), (64, 40, 0),
    (100, 120, 40), (300, 80, 0), (1000, 800, 0), (3000, 800, 0), (3000, 800, 300), (3000, 1190, 0),
    (3000, 1600, 0), (3000, 3200, 2000), (10000, 2666, 0),
]  # fmt: skip


def payload_of(number):
    return random.Random(number).randbytes(64)


class Season(Desk):
    def __init__(self, folder, options):
        super().__init__(folder, pytest.MonkeyPatch(), options)
        self._patch.undo()  # so its drone is the real one in all but the radio
        self.provision()
        self.readings = []  # in the order of their payloads' numbers
        self.fates = {}

    def offer(self, motes):
        for mote in motes:
            self.readings.append(self.awake()[mote].offer(payload_of(len(self.readings))))

    def offer_steadily(self, each_hour, hours):
        for hour in hours:
            for number in range(each_hour):
                self.until(hour + number / each_hour)
                self.offer([sorted(self.hosts)[len(self.readings) % len(self.hosts)]])

    def kill(self, *motes):
        self.fates |= {reading: fate for mote in motes for reading, fate in self.hosts[mote].notices}
        super().kill(*motes)

    def end(self):
        self.kill(*self.hosts)
        fetched, verdicts = self.export()
        shutil.rmtree(self.folder / "exports")
        (self.folder / "survey" / "archives.txt").unlink(missing_ok=True)  # it has this machine's paths
        fates = {reading: self.fates.get(reading, "pending") for reading in self.readings}
        told = {"now_s": self.now_s, "fates": fates, "fetched": sorted(fetched), "verdicts": verdicts}
        (self.folder / "season.json").write_text(json.dumps(told))


def coded(folder):
    """A batch takes two motes. The key has changed, the drone has set mote 2's clock, and 13 is written off.

    The last whole flight is at hour 8. Then 14 takes readings and is destroyed, and a flight meets only 0.
    Each mote ends with a pending reading, and the added mote 15 has never been started.
    """
    season = Season(folder, CODED)
    season.start(*{*range(15)} - {2})
    season.start(2, lead_hours=5)
    season.fly("--trust-clock")
    season.kill(13)
    season.fly("--trust-clock", "--roll-call", "--new-key")
    season.offer_steadily(2, range(1, 8))
    season.until(8)
    season.fly("--trust-clock", "--roll-call")
    season.offer([14] * 3)
    season.offer_steadily(8, range(8, 10))
    season.until(12)
    season.kill(14)
    shutil.rmtree(folder / "motes" / "14")
    season.fly("--trust-clock", route=[0])
    season.offer_steadily(8, range(12, 14))
    season.offer(season.hosts)
    season.provision("--add", 1)
    season.end()


def full(folder):
    """The longest window that was accepted, at the full rate, with no flight. Each log has turned over."""
    season = Season(folder, LONGEST_WINDOW)
    season.start(*range(6))
    season.offer_steadily(28, range(70))
    season.fly("--trust-clock", route=[])
    season.end()


def one_full(folder):
    """The same with only mote 0's flash, which alone decodes all."""
    full(folder)
    for mote in range(1, 6):
        (folder / "motes" / str(mote) / "flash").unlink()


def _scenario(folder, name, motes, settings):
    flights = "[[flight]]\nat = 1.9\n[[flight]]\nat = 2.9\n"
    basin = f"[basin]\nmotes = {motes}\n[radio]\nneighbours = 10\nloss = 0.1\n"
    path = folder / f"{name}.toml"
    path.write_text(f'name = "{name}"\nseed = 1\nhours = 3\nholders = 8\n{settings}\n{basin}{flights}')
    return path


def runs(folder):
    """A simulation in each field, with what that release decoded from a bare quorum of its last flight."""
    for name, motes, k, quorum in ("gf65536", 15, 30, 10), ("gf256", 40, 24, 28):
        settings = f"readings_per_hour = {k}\nquorum = {quorum}"
        frostline("sim", _scenario(folder, name, motes, settings), "--out", run := folder / name)
        answers = [run / "flights" / "1" / f"{mote}.bin" for mote in range(quorum)]
        frostline("decode", "--survey", run / "survey.toml", *answers, "--out", folder / f"{name}-decoded")
        said = frostline("inspect", "--survey", run / "survey.toml", answers[3]).stdout
        (folder / f"{name}-decoded" / "3.jsonl").write_text(said)


def surveys(folder):
    """Each with the longest window that was accepted, and with its mote 1's settings."""
    for motes, k, quorum in SIZES:
        options = "--motes", motes, "--readings-per-hour", k, "--holders", min(motes // 2, 40)
        options += ("--quorum", quorum) if quorum else ()
        home = folder / f"{motes}-{k}-{quorum}"
        for hours in range(200, 0, -1):
            with suppress(UserError):
                frostline("survey", "new", home, *options, "--window-hours", hours)
                frostline("provision", home / "survey.toml", "--motes", 1, "--out", home)
                (home / "1" / "first-flash.img").unlink()
                break


def live(folder):
    """A mesh that is down. Mote 14 is destroyed, 18 readings are sealed and not fetched, and 14 pending."""
    mesh, numbers = LiveMesh(folder / "run"), iter(range(100))
    mesh.up(_scenario(folder, "live", 15, "readings_per_hour = 30\nquorum = 10"), hour_seconds=10)
    try:
        for reading in [mesh.submit(mote, payload_of(next(numbers))) for mote in (*range(15), 14, 14, 14)]:
            assert mesh.wait(reading.id).state == "sealed"
        mesh.snapshot()
        mesh.inject("destroy", motes=[14])
        for mote in range(14):
            mesh.submit(mote, payload_of(next(numbers)))
    finally:
        mesh.down()


def full_flashes(folder):
    subprocess.run([sys.executable, Path(__file__).with_name("make_full_flashes.py"), folder], check=True)


def boards(folder):
    subprocess.run([sys.executable, Path(__file__).with_name("make_boards.py"), folder], check=True)


def _without_owner(member):
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return member


if __name__ == "__main__":
    with TemporaryDirectory() as scratch:
        globals()[sys.argv[1].replace("-", "_")](Path(scratch))
        with tarfile.open(sys.argv[2], "w:xz") as kept:
            for path in sorted(Path(scratch).iterdir()):
                kept.add(path, path.name, filter=_without_owner)
