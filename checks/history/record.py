"""The files that a run leaves for the checker.

Each line of `record.jsonl` is an event of some `kind`, which took effect between `t0` and `t1` of real time,
and between `h0` and `h1` of survey time. An export or a probe names the `folder` that holds its tables.
"""

import json
import struct
from collections import defaultdict
from dataclasses import dataclass

from checks.program import read_table

EVENTS_FILE = "record.jsonl"
FRAMES_FILE = "frames.bin"
FRAME = struct.Struct("<dH")  # its real time, and the mote that sent it
OF_A_TWIN = 1 << 15  # is added to that
WITNESSED = "WITNESSED: "  # begins a line that checks/witness.py adds to a log
FLASH_BYTES = 262_144
DEPTHS_M = 0, 1.5  # of a survey that has gateways


@dataclass
class Record:
    events: list
    frames: dict  # by mote: the real time of each frame to its neighbours
    logs: dict  # by the file's path in the record. A mote's own has only its name

    def of(self, kind):
        return [event for event in self.events if event["kind"] == kind]


def some(events):
    """For a mutation, which cannot be made in a record that lacks them."""
    if not events:
        raise IndexError("the record has no such event")
    return events


def read_record(root):
    """It may be of a run that is still going."""
    lines = (root / EVENTS_FILE).read_text().split("\n")[:-1]
    events = [json.loads(line) for line in lines]
    for event in events:
        if "folder" in event:
            event["readings"] = rows_of(root / event["folder"] / "readings.csv")
            event["hours"] = rows_of(root / event["folder"] / "hours.csv")
            event["sources"] = rows_of(root / event["folder"] / "missing.csv")
            event["health"] = rows_of(root / event["folder"] / "health.csv")
    raw = (root / FRAMES_FILE).read_bytes() if (root / FRAMES_FILE).exists() else b""
    frames = defaultdict(list)
    for at, mote in FRAME.iter_unpack(raw[: len(raw) - len(raw) % FRAME.size]):
        frames[mote].append(at)
    paths = *root.glob("*/*.log"), *root.glob("*.log")
    logs = {str(path.relative_to(root)).removeprefix("motes/"): path.read_text() for path in paths}
    return Record(events, frames, logs)


def rows_of(path):
    return read_table(path) if path.exists() else []
