"""A survey's daemons, their drone and their sensors. Each program may be of either release."""

import json
import random
import shutil
import subprocess
import time
import tomllib
from contextlib import ExitStack, closing
from dataclasses import asdict, dataclass
from typing import NamedTuple

from checks.bench.air import DRONE, Air
from checks.daemons import Daemons
from checks.program import read_table

SPEED = 120  # an hour takes 30 s, and the window 24 minutes
_SEALS_WITHIN_HOURS = 12  # far more than is promised, since a busy machine makes seals late
_DRONE_WAIT_S = 10  # real, for motes that are down
_COMMAND_WITHIN_S = 300  # real


class Size(NamedTuple):
    motes: int
    readings_per_hour: int
    quorum: int
    holders: int


BENCH = Size(6, 12, 3, 3)  # each mote has a copy of every batch
CODED = Size(15, 30, 10, 8)  # no one mote can decode any


@dataclass
class Reading:
    """As its sensor knows it. Times are survey hours."""

    id: str
    mote: int
    payload: str
    offered_at: float
    accepted_at: float
    fate: str = "pending"  # the first that was final


def run(program, *words, exits=(0,)):
    """A program is the first words of a command."""
    command = list(map(str, (*program, *words)))
    done = subprocess.run(command, capture_output=True, text=True, timeout=_COMMAND_WITHIN_S)
    if done.returncode not in exits or "Traceback" in done.stderr:
        raise RuntimeError(f"frostline {words[0]} exited {done.returncode}: {done.stderr[-600:]}")
    return done


class Site(ExitStack):
    """All of a survey's files are in `folder`, so a copy of that is a survey of its own."""

    def __init__(self, folder, lead_s=0, is_linked=True, size=BENCH):
        """The programs' clocks are `lead_s` ahead. Motes that are not linked hear only the drone."""
        super().__init__()
        folder.mkdir(exist_ok=True)
        self.folder = folder
        self.lead_s = lead_s
        self.size = size
        self.motes = motes = range(size.motes)
        self.quorums = motes[: size.quorum], motes[-size.quorum :]  # bare ones, which lack some sources
        self.survey = folder / "survey" / "survey.toml"
        self.archive = folder / "drone" / "archive.sqlite"
        self._program = None  # of the daemons that are being started
        self._daemons = Daemons(folder / "motes", folder, lambda mote: (*self._program, *self.daemon(mote)))
        self.running = self._daemons.running
        record = folder / "readings.json"
        self.readings = [Reading(**one) for one in json.loads(record.read_text())] if record.exists() else []
        links = {mote: [other for other in motes if other != mote and is_linked] for mote in motes}
        self.air = self.enter_context(closing(Air(links, seed=1)))
        self.callback(lambda: self.kill(list(self.running)))

    @property
    def hour(self):
        start_s = tomllib.loads(self.survey.read_text())["start_unix_s"]
        return (time.time() + self.lead_s - start_s) * SPEED / 3600

    def copy(self, name, is_linked=False):
        """Of a site whose daemons are down. Unless they are linked, its motes cannot repair each other."""
        folder = self.folder.with_name(name)
        shutil.copytree(self.folder, folder, ignore=shutil.ignore_patterns("*.sock", "*.log", "exports"))
        return Site(folder, self.lead_s, is_linked, self.size)

    # Daemons

    def home(self, mote):
        return self.folder / "motes" / str(mote)

    def daemon(self, mote):
        return "mote", self.home(mote), "--radio", self.air.radio(mote)

    def start(self, program, motes):
        self._program = program
        self._daemons.start(motes)

    def kill(self, motes):
        self._daemons.kill(motes)
        (self.folder / "readings.json").write_text(json.dumps(list(map(asdict, self.readings)), indent=1))

    def log(self, mote):
        return self._daemons.log(mote)

    # Sensors

    def sensor(self, mote):
        return self._daemons.sensor(mote)

    def offer(self, motes):
        for mote in motes:
            payload, at = random.Random(len(self.readings)).randbytes(64), self.hour
            reading = self.sensor(mote).submit(payload)
            self.readings.append(Reading(reading, mote, payload.hex(), at, self.hour))

    def fate(self, reading):
        return self.sensor(reading.mote).fate(reading.id)

    def that_are(self, fate):
        return [reading for reading in self.readings if reading.fate == fate]

    def follow_fates(self, hours=_SEALS_WITHIN_HOURS):
        """Until none is pending, or for so long."""
        until = self.hour + hours
        while True:
            for reading in self.that_are("pending"):
                reading.fate = self.fate(reading)
            if not self.that_are("pending") or self.hour >= until:
                return
            time.sleep(0.2)

    # The drone

    def fly(self, program, *options, exits=(0, 1)):
        """What it says."""
        words = "--radio", self.air.radio(DRONE), "--out", self.archive.parent, "--wait", _DRONE_WAIT_S
        done = run(program, "fly", self.survey, *words, *options, exits=exits)
        return done.stdout + done.stderr

    def export(self, program):
        """The archive's readings, by id."""
        shutil.rmtree(out := self.folder / "exports", ignore_errors=True)
        run(program, "export", self.archive, "--out", out)
        return {row["reading"]: row for row in read_table(out / "readings.csv")}
