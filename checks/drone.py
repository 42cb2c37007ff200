"""Flies `frostline fly`, interrupts it, and keeps what its archive held after each attempt."""

import contextlib
import json
import random
import shutil
import signal
import sqlite3
import time
from collections import Counter
from dataclasses import dataclass, field

from checks.program import PATIENCE_S, call, read_as_of, read_table, read_verdicts, start
from checks.record import ROUNDING

LAST_FLIGHT = "SELECT coalesce(max(at_s) / 3600, -1) FROM flights"
AT_THE_LAST_INSTANT = """
    SELECT max(flight), count(*) FROM flights WHERE at_s > (SELECT max(at_s) FROM flights) - 1
"""
FOUND_BY_A_LANDING = """
    SELECT state, count(*) FROM motes, (SELECT at_s, finished FROM flights ORDER BY flight DESC LIMIT 1)
    WHERE finished AND (state = 'silent' OR heard_s >= at_s) GROUP BY state
"""


@dataclass
class Archive:
    """The export of the drone's archive, as one `fly` left it."""

    label: str
    exit: int | None  # None if it was interrupted
    outcome: dict
    integrity: str = "ok"
    at: float = -1  # of the last flight that it holds, landed or not
    readings: dict = field(default_factory=dict)  # id -> (mote, payload, state)
    verdicts: list = field(default_factory=list)  # (hour, verdict)
    as_of: dict = field(default_factory=dict)  # by hour that is complete
    take_offs: list = field(default_factory=list)
    says_gap: bool = False
    motes: dict | None = None  # how many its last flight found in each state, if that has landed

    @property
    def complete(self):
        return {hour for hour, verdict in self.verdicts if verdict == "complete"}

    @property
    def fresh(self):
        """The hours that are complete as of its last flight."""
        return {hour for hour in self.complete if self.as_of.get(hour, -1) >= self.at - ROUNDING}


def motes_of_a_landing(database, visits=()):
    """A flight that is killed after landing prints no report, but leaves this. A silence may be older.

    Only the rows of `visits.csv` tell flights of one instant apart, so they count if it got to write them.
    """
    states = dict(database.execute(FOUND_BY_A_LANDING))
    last, flights = database.execute(AT_THE_LAST_INSTANT).fetchone()
    if states and flights > 1:
        states = Counter(row["state"] for row in visits if row["flight"] == str(last)) or states
    return {state: states.get(state, 0) for state in ("current", "behind", "silent")}


class Drone:
    """The one drone of a season, with a copy of its archive from after each flight."""

    def __init__(self, run):
        self.run = run
        self.out = run.parent / "drone"
        self.log = run.parent / "drone.log"
        self.archives = []
        self.stored = {}  # the readings in the archive's own table, which lacks those in closed blocks
        self.count = 0  # of all that its flights brought
        self.dice = random.Random(run.parent.name)

    def fly(self, *options):
        done = call(*self._command(options), exits=(0, 1))
        self._keep(f"fly {options}", done.returncode, json.loads(done.stdout))

    def interrupt(self, *options, strike=None):
        """Soon after the drone first touches its folder, kills it, or calls `strike` with its process."""
        before = self._stamps()
        process = start(self.log, *self._command(options))
        while process.poll() is None and self._stamps() == before:
            time.sleep(0.001)
        time.sleep(self.dice.choice([0, 0.005, 0.02, 0.05, 0.1, 0.2]))
        if strike:
            strike(process)
        else:
            process.send_signal(self.dice.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGINT]))
        process.wait(PATIENCE_S)
        self._keep(f"interrupted fly {options}", 0 if process.returncode == 0 else None, {})

    def fall(self, has_called_roll, *options):
        """Kills a roll call once its new roster stands. False if it had landed by then."""
        process = start(self.log, *self._command(("--roll-call", *options)))
        while process.poll() is None and not has_called_roll():
            time.sleep(0.001)
        process.kill()
        fell = process.wait(PATIENCE_S) == -signal.SIGKILL
        self._keep(f"fallen roll call {options}", None, {})
        return fell

    def add_to(self, record):
        record.archives = self.archives
        if self.log.exists() and "Traceback" in self.log.read_text():
            record.troubles.append("an interrupted flight ended in a traceback: see drone.log")
        if (
            not self.archives[-1].readings.items() >= self.stored.items()
            or len(self.archives[-1].readings) != self.count
        ):
            record.troubles.append("the export differs from the archive")
        return record

    def _command(self, options):
        return "fly", self.run, "--out", self.out, "--json", "--seed", len(self.archives), *options

    def _stamps(self):
        with contextlib.suppress(FileNotFoundError):
            return {file: file.stat().st_mtime_ns for file in self.out.glob("archive*")}

    def _keep(self, label, exit_code, outcome):
        """Reads a copy, so that mending a torn archive is left to the next flight."""
        copy = self.run.parent / "archives" / str(len(self.archives))
        shutil.copytree(self.out, copy)
        archive = Archive(f"archives/{copy.name}, {label}", exit_code, outcome)
        with contextlib.closing(sqlite3.connect(copy / "archive.sqlite")) as database:
            archive.integrity = database.execute("PRAGMA integrity_check").fetchone()[0]
            if database.execute("SELECT 1 FROM sqlite_master").fetchone():
                archive.at = database.execute(LAST_FLIGHT).fetchone()[0]
                archive.take_offs = [at for (at,) in database.execute("SELECT at_s / 3600 FROM flights")]
                visits = copy / "visits.csv"
                archive.motes = motes_of_a_landing(database, read_table(visits) if visits.exists() else ())
                rows = database.execute("SELECT reading, mote, payload, state FROM readings")
                self.stored = {name: (mote, value.hex(), state) for name, mote, value, state in rows}
                self.count = database.execute("SELECT total(readings) FROM landings").fetchone()[0]
        if archive.at >= 0:
            done = call("export", copy / "archive.sqlite", "--out", copy / "export")
            archive.says_gap = "GAP" in done.stdout + done.stderr
            rows = read_table(copy / "export" / "readings.csv")
            archive.readings = {r["reading"]: (int(r["mote"]), r["payload"], r["state"]) for r in rows}
            archive.verdicts = read_verdicts(copy / "export")
            archive.as_of = read_as_of(copy / "export")
        self.archives.append(archive)
