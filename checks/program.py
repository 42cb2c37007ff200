"""The vault as it is met from outside: a command, its CSV files and its processes."""

import contextlib
import csv
import os
import subprocess
import sys
import time
from pathlib import Path

PROGRAM = Path(sys.executable).with_name("frostline")
PATIENCE_S = 1500


def attempt(*words, timeout_s=PATIENCE_S, program=PROGRAM, cwd=None):
    command = [program, *map(str, words)]
    return subprocess.run(command, capture_output=True, text=True, timeout=timeout_s, cwd=cwd)


def call(*words, exits=(0,), **options):
    done = attempt(*words, **options)
    if done.returncode not in exits or "Traceback" in done.stderr:
        raise RuntimeError(f"frostline {words[0]} exited {done.returncode}: {done.stderr[-600:]}")
    return done


def start(log, *words):
    with log.open("a") as output:
        return subprocess.Popen([PROGRAM, *map(str, words)], stdout=output, stderr=output)


def wait_until(holds, what, patience_s=PATIENCE_S):
    deadline_s = time.monotonic() + patience_s
    while not holds():
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"gave up waiting until {what}")
        time.sleep(0.02)


def read_table(path):
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def read_verdicts(folder):
    return [(int(row["hour"]), row["verdict"]) for row in read_table(folder / "hours.csv")]


def read_as_of(folder):
    """By hour of an export that is complete: up to when that speaks."""
    rows = read_table(folder / "hours.csv")
    return {int(row["hour"]): float(row["complete_as_of"]) for row in rows if row["complete_as_of"]}


def write_table(path, header, rows):
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([header.split(","), *rows])


def family(root):
    """The process `root` and its descendants, parents first. Nothing else is ever signalled."""
    children = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError, IndexError):
            parent = int(path.read_text().rpartition(")")[2].split()[1])
            children.setdefault(parent, []).append(int(path.parent.name))
    found = [root]
    for process in found:
        found.extend(children.get(process, []))
    return found


def mote_processes(root):
    """Each mote's process, known by the flash file that it holds open."""
    found = {}
    for process in family(root)[1:]:
        with contextlib.suppress(OSError):
            for descriptor in Path(f"/proc/{process}/fd").iterdir():
                target = descriptor.readlink()
                if target.parent.name == "flash" and target.stem.isdigit():
                    found[int(target.stem)] = process
    return found


def signal_all(processes, number):
    for process in processes:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process, number)
