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

    def troubles(self):
        if "Traceback" in (self.run.parent / "drone.log").read_text():
            yield "an interrupted flight ended in a traceback: see drone.log"
        call("export", self.out / "archive.sqlite", "--out", self.run.parent / "export")
        rows = read_table(self.run.parent / "export" / "readings.csv")
        exported = sorted((row["reading"], (int(row["mote"]), row["payload"], row["state"])) for row in rows)
        if exported != sorted(self.archives[-1].readings.items()):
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
        archive = Archive(f"archives/{copy.name}, {label}", exit_code, "ok", {}, [], outcome)
        with contextlib.closing(sqlite3.connect(copy / "archive.sqlite")) as database:
            archive.integrity = database.execute("PRAGMA integrity_check").fetchone()[0]
            if database.execute("SELECT 1 FROM sqlite_master WHERE name = 'hours'").fetchone():
                rows = database.execute("SELECT reading, mote, payload, state FROM readings")
                archive.readings = {name: (mote, value.hex(), state) for name, mote, value, state in rows}
                query = "SELECT at_s / 3600, hour, verdict FROM hours JOIN flights USING (flight)"
                archive.verdicts = database.execute(query).fetchall()
        self.archives.append(archive)
