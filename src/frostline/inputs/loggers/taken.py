"""Which rows a mote has taken, so that a file can be given again and again.

The record only saves work. If it is lost, rows are offered twice, and an export counts them once. And it is
not trusted: the mote is asked whether it still knows of each reading that had not sealed.
"""

import hashlib
import os
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

_SAFE = "pending", "sealed"


def record_for(*mote: object) -> Path:
    """With the user's state, since a sensor's user may not write in the daemon's folder."""
    state = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")  # noqa: PTH111 (no error)
    return Path(state, "frostline", f"taken-{_digest(repr(mote).encode())}.txt")


class Taken:
    """Each line has a payload's digest, its reading's id and a state. The last of a digest counts."""

    def __init__(self, path: Path | None = None, afresh: bool = False) -> None:
        self.trouble = ""  # why the file may lack some
        self._path = path
        self._known: dict[str, tuple[str, str]] = {}
        self._pending: deque[str] = deque()  # their digests, oldest first
        with suppress(OSError):
            for line in path.read_text("ascii", "replace").splitlines() if path and not afresh else ():
                if len(words := line.split()) == 3 and words[2] in _SAFE:  # or it is torn
                    self._known[words[0]] = words[1], words[2]

    def get(self, payload: bytes) -> tuple[str, str] | None:
        """Its reading's id, and its state when that was last asked."""
        return self._known.get(_digest(payload))

    def add(self, payload: bytes, reading: str) -> None:
        self._pending.append(_digest(payload))
        self._note({self._pending[-1]: (reading, "pending")})

    def settle(self, wait: Callable[[str, float], str], within_s: float = 0) -> None:
        """Notes the fates of the oldest, and waits so long for the first. A mote is slow to find old ones."""
        settled = {}
        try:
            while self._pending:
                reading, _ = self._known[self._pending[0]]
                if (state := wait(reading, within_s)) == "pending":
                    break
                settled[self._pending.popleft()] = reading, state
                within_s = 0
        finally:
            self._note(settled)

    def check(self, payloads: Iterable[bytes], fate: Callable[[str], str]) -> None:
        """Forgets those that expired, or that went with a wiped flash."""
        asked = {one: self._known[one] for one in map(_digest, payloads) if one in self._known}
        sealed = [reading for reading, state in asked.values() if state == "sealed"]
        if sealed and fate(sealed[-1]) == "sealed":  # or the record is not of this mote's life
            asked = {digest: known for digest, known in asked.items() if known[1] != "sealed"}
        states = {digest: (reading, fate(reading)) for digest, (reading, _) in asked.items()}
        self._note({digest: now for digest, now in states.items() if now[1] == "sealed"})
        for digest, (_, state) in states.items():
            if state not in _SAFE:
                del self._known[digest]
            elif state == "pending":
                self._pending.append(digest)

    def _note(self, news: dict[str, tuple[str, str]]) -> None:
        self._known |= news
        if not self._path or not news:
            return
        try:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            with self._path.open("a", encoding="ascii") as file:
                file.writelines(f"\n{digest} {reading} {state}" for digest, (reading, state) in news.items())
        except OSError as error:
            self.trouble = (
                f"cannot write {self._path}: {error.strerror}, so a later run will offer these rows again;"
                " set XDG_STATE_HOME to another folder"
            )


def _digest(data: bytes) -> str:
    return hashlib.blake2b(data, digest_size=12).hexdigest()
