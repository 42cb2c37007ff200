"""Carries the motes' own events (record/mote_events.py) from each host to the run's folder.

A *host* is one machine of the run. Its motes append their events to a file beside their flash. The host sends
the new lines to the observer like any other event, so they outlast the machine. A line is known by its text
and its offset in that file, since a restarted host may send it again, and a mote may repeat itself.
"""

import json
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from frostline.errors import writing
from frostline.record.mote_events import parse_mote_events

Lines = dict[int, str]  # each event's line, by its offset in the host's file


def resume_at(path: Path, sent_bytes: int | None) -> int:
    """Prepare a host's file before its motes boot, and return the offset from which to send it.

    `sent_bytes` is how much of it had been sent, or None on a disk that is new to this run. The file is never
    synced, so a power cut may have left it shorter than that, and may have torn its last line.
    """
    with writing(path), path.open("wb" if sent_bytes is None else "ab") as file:
        if size := file.tell():
            file.write(b"\n")  # so that a torn line does not spoil the next
    return min(sent_bytes or 0, size)


def read_lines(path: Path, offset: int = 0) -> tuple[Lines, int]:
    """The events in a host's file from `offset` on, and the next offset. Damaged lines are left out."""
    lines = {}
    with suppress(FileNotFoundError), path.open("rb") as file:
        file.seek(offset)
        for line in file:
            if not line.endswith(b"\n"):  # a mote is still writing it
                break
            if line.isascii() and b"\0" not in line and any(parse_mote_events([line])):
                lines[offset] = line.decode()
            offset += len(line)
    return lines, offset


def joined(parts: Iterable[Lines]) -> str:
    """The text of a run's mote-events.jsonl, which has each event of these parts once, in order of time."""
    distinct = {one for part in parts for one in part.items()}
    return "".join(line for _, line in sorted(distinct, key=lambda one: (json.loads(one[1])[0], one)))
