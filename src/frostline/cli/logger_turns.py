"""Commands that give files to one mote take turns, so that none overtakes a row that waits for room.

A mote forgives a refusal only if that row is the next that it takes (mote/refusals.py). So a command keeps
its turn from an offer until the mote has room for it. Turns only spare needless refusals: a command goes on
without one if the other has stalled, if its own time is up, or if the lock cannot be had.
One that has asked for a turn gets the next, so a long file shuts no other out.
"""

import fcntl
import os
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

from frostline.device.sensor import NotAccepted

NO_ROOM = "no room"  # in a refusal's words

_LOOK_EVERY_S = 0.005
_OFFER_S_MAX = 5.0  # after which another's offer has stalled
_WAIT_S_MAX = 120.0  # likewise between its offers, which come every 30 s
_LAST_S = 2.0  # of a timeout, in which the mote itself must refuse the row, so that it is counted


class NotItsTurn(NotAccepted):
    """Nothing was offered, so to ask again costs the mote nothing."""


class Turns:
    """The file at `path` is locked for a turn, rewritten at each offer, and not empty while a row waits.

    Another beside it is locked by the command that is next.
    """

    def __init__(self, path: Path, submit: Callable[[bytes, float], str]) -> None:
        self._submit, self._files = submit, ExitStack()
        self._seen, self._seen_s = (0, 0), 0.0
        self._has_locks = self._has_turn = self._next_has_stalled = False
        with suppress(OSError):
            path.parent.mkdir(parents=True, exist_ok=True)
            self._turn, self._next = (
                self._files.enter_context(one.open("ab")).fileno()
                for one in (path, path.with_suffix(".next"))
            )
            self._has_locks = True

    def close(self) -> None:
        self._files.close()

    def submit(self, payload: bytes, timeout_s: float) -> str:
        give_up_s, waits = time.monotonic() + timeout_s, False
        with suppress(OSError):
            if self._has_locks and (self._has_turn or self._take(give_up_s - _LAST_S)):
                self._has_turn = True
                fcntl.flock(self._next, fcntl.LOCK_UN)
                os.ftruncate(self._turn, 0)
        try:
            return self._submit(payload, give_up_s - time.monotonic())
        except NotAccepted as refusal:
            waits = NO_ROOM in str(refusal)
            raise
        finally:
            with suppress(OSError):
                if self._has_turn and waits:
                    os.ftruncate(self._turn, 1)
                elif self._has_locks:
                    self._has_turn = False
                    for lock in self._turn, self._next:
                        fcntl.flock(lock, fcntl.LOCK_UN)

    def _take(self, give_up_s: float) -> bool:
        while True:
            if is_next := _lock(self._next):
                self._next_has_stalled = False
            found, now_s = os.fstat(self._turn), time.monotonic()
            if self._seen != (found.st_mtime_ns, found.st_size):
                self._seen, self._seen_s = (found.st_mtime_ns, found.st_size), now_s
            if is_free := _lock(self._turn):
                self._next_has_stalled |= not is_next and now_s > self._seen_s + _OFFER_S_MAX
                if is_next or self._next_has_stalled:
                    return True
                fcntl.flock(self._turn, fcntl.LOCK_UN)
            a_row_waits = found.st_size and not is_free
            if now_s > min(self._seen_s + (_WAIT_S_MAX if a_row_waits else _OFFER_S_MAX), give_up_s):
                return False
            if a_row_waits:
                raise NotItsTurn(f"the mote has {NO_ROOM} for a row of another file, which came first")
            time.sleep(_LOOK_EVERY_S)


def _lock(file: int) -> bool:
    with suppress(BlockingIOError):
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    return False
