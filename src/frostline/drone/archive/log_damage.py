"""Telling damage to SQLite's write-ahead log from a write that a power cut tore.

SQLite stops at the first frame with a bad checksum, and says nothing. But a flight syncs each commit before
it writes on, so only the last can be torn. The layout is in https://sqlite.org/fileformat2.html#walformat.
"""

import fcntl
import struct
from pathlib import Path

from frostline.drone.archive.images import LOG, beside, size_of
from frostline.drone.archive.tables import PAGE_BYTES

_HEADER_BYTES = 32
_FRAME_BYTES = 24 + PAGE_BYTES
_WORD = 0xFFFFFFFF


def log_faults(path: Path) -> list[str]:
    """A line for the user if the archive's log is damaged. A log that a flight is writing is not examined."""
    file = path.resolve()
    if not size_of(log := beside(file, LOG)):
        return []
    with file.open("rb") as held:
        try:
            fcntl.flock(held, fcntl.LOCK_SH | fcntl.LOCK_NB)
            raw = log.read_bytes()
        except (BlockingIOError, FileNotFoundError):
            return []
    fault = (
        f"DAMAGED LOG: {log} is damaged, so the archive may lack what a killed flight saved last. The motes"
        " were not told that it is fetched, so fly again"
    )
    return [fault] if is_damaged(raw) else []


def is_damaged(log: bytes) -> bool:
    """Whether the log has a bad checksum in a commit that is not its last."""
    header = log[:_HEADER_BYTES]
    starts = range(_HEADER_BYTES, len(log) - _FRAME_BYTES + 1, _FRAME_BYTES)
    if not starts:
        return False
    order = ">" if header[3] & 1 else "<"
    is_sound, has_committed = _summed(order, bytes(8), header[:24]) == header[24:], False
    before = header[24:]
    for frame in (log[at : at + _FRAME_BYTES] for at in starts):
        # Frames from before the log was begun anew differ in both salts, and damage seldom takes both.
        is_own = frame[8:12] == header[16:20] or frame[12:16] == header[20:24]
        if is_own and has_committed:
            return True
        is_sound = is_sound and frame[8:16] == header[16:24]
        is_sound = is_sound and _summed(order, before, frame[:8] + frame[24:]) == frame[16:24]
        has_committed |= is_own and not is_sound and any(frame[4:8])
        before = frame[16:24]
    return False


def _summed(order: str, before: bytes, raw: bytes) -> bytes:
    """SQLite's running checksum, carried on from `before` over `raw`."""
    first, second = struct.unpack(">II", before)
    for one, other in struct.iter_unpack(f"{order}II", raw):
        first = (first + one + second) & _WORD
        second = (second + other + first) & _WORD
    return struct.pack(">II", first, second)
