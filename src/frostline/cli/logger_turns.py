"""Commands that give files to one mote take turns, so that none overtakes a row that waits for room.

A mote forgives a refusal only if that row is the next that it takes (mote/refusals.py). So a command keeps
its turn from an offer until the mote has room for it. Turns only spare needless refusals: a command goes on
without one if the other has stalled, if its own time is up, or if the lock cannot be had.
"""

import fcntl
import os
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from frostline.device.sensor import NotAccepted

NO_ROOM = "no room"  # in a refusal's words

_NONE = -1  # for a descriptor
_LOOK_EVERY_S = 0.005
_OFFER_S_MAX = 5.0  # after which another's offer has stalled
_WAIT_S_MAX = 120.0  # likewise between its offers, which come every 30 s
_LAST_S = 2.0  # of a timeout, in which the mote itself must refuse the row, so that it is counted


class Turns:
    """The file at `path` is locked for a turn, rewritten at each offer, and not empty while a row waits."""

    def __init__(self, path: Path, submit: Callable[[bytes, float], str]) -> None:
        self._submit, self._lock = submit, _NONE
        self._seen, self._seen_s = (0, 0), 0.0
        with suppress(OSError):
            path.parent.mkdir(parents=True, exist_ok=True)
            self._lock = os.open(path, os.O_RDWR | os.O_CREAT, 0o666)

    def close(self) -> None:
        with suppress(OSError):
            os.close(self._lock)
        self._lock = _NONE

    def submit(self, payload: bytes, timeout_s: float) -> str:
        if self._lock == _NONE:
            return self._submit(payload, timeout_s)
        give_up_s, has_turn, waits = time.monotonic() + timeout_s, False, False
        with suppress(OSError):
            if has_turn := self._take(give_up_s):
                os.ftruncate(self._lock, 0)
        try:
            return self._submit(payload, give_up_s - time.monotonic())
        except NotAccepted as refusal:
            waits = NO_ROOM in str(refusal)
            raise
        finally:
            with suppress(OSError):
                if not waits:
                    fcntl.flock(self._lock, fcntl.LOCK_UN)
                elif has_turn:
                    os.ftruncate(self._lock, 1)

    def _take(self, give_up_s: float) -> bool:
        while True:
            with suppress(BlockingIOError):
                fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                return True
            found, now_s = os.fstat(self._lock), time.monotonic()
            if self._seen != (found.st_mtime_ns, found.st_size):
                self._seen, self._seen_s = (found.st_mtime_ns, found.st_size), now_s
            stalled_s = self._seen_s + (_WAIT_S_MAX if found.st_size else _OFFER_S_MAX)
            if now_s > min(stalled_s, give_up_s - _LAST_S):
                return False
            if found.st_size:
                raise NotAccepted(f"the mote has {NO_ROOM} for a row of another file, which came first")
            time.sleep(_LOOK_EVERY_S)
