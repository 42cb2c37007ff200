"""Flies `frostline fly`, interrupts it, and keeps what its archive held after each attempt."""

import contextlib
import json
import random
import shutil
import signal
import sqlite3
import time

from program import PATIENCE_S, call, read_table, start
from record import Archive


class Drone:
    def __init__(self, run):
        self.run, self.out, self.archives = run, run.parent / "drone", []
        self.stored = {}  # the readings in the archive's own table
        self.dice = random.Random(run.parent.name)

    def fly(self, *options):
        done = call(*self._command(options), exits=(0, 1))
        self._keep(f"fly {options}", done.returncode, json.loads(done.stdout))

    def interrupt(self, *options, strike=None):
        """Soon after the drone first touches its folder, kills it, or calls `strike` with its process."""
        before = self._stamps()
        process = start(self.run.parent / "drone.log", *self._command(options))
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
        process = start(self.run.parent / "drone.log", *self._command(("--roll-call", *options)))
        while process.poll() is None and not has_called_roll():
            time.sleep(0.001)
        process.kill()
        fell = process.wait(PATIENCE_S) == -signal.SIGKILL
        self._keep(f"fallen roll call {options}", None, {})
        return fell

    def troubles(self):
        log = self.run.parent / "drone.log"
        if log.exists() and "Traceback" in log.read_text():
            yield "an interrupted flight ended in a traceback: see drone.log"
        if self.archives[-1].readings != self.stored:
            yield "the export differs from the archive"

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
                (archive.at,) = database.execute(
                    "SELECT coalesce(max(at_s) / 3600, -1) FROM flights"
                ).fetchone()
                rows = database.execute("SELECT reading, mote, payload, state FROM readings")
                self.stored = {name: (mote, value.hex(), state) for name, mote, value, state in rows}
        if archive.at >= 0:
            done = call("export", copy / "archive.sqlite", "--out", copy / "export")
            archive.says_gap = "GAP" in done.stdout + done.stderr
            rows = read_table(copy / "export" / "readings.csv")
            archive.readings = {r["reading"]: (int(r["mote"]), r["payload"], r["state"]) for r in rows}
            archive.verdicts = [
                (int(r["hour"]), r["verdict"]) for r in read_table(copy / "export" / "hours.csv")
            ]
        self.archives.append(archive)
