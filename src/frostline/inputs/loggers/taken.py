"""The record of which rows of a logger's file a mote has taken, so that the file can be submitted again and
again.

The record only saves work. If it is lost, rows are offered twice, and an export counts them once. Nor is it
trusted: the mote is asked whether it still knows of each reading that had not sealed.
"""

import hashlib
import os
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path

_SAFE = "pending", "sealed", "fetched"
_VOID = "expired", "unknown", "withdrawn"  # the last by `--again`


def record_for(*mote: object, kind: str = "taken") -> Path:
    """The path of the file that records what this mote has taken.

    It is in the user's state folder, since a sensor's user may not write in the daemon's.
    """
    state = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")  # noqa: PTH111 (no error)
    return Path(state, "frostline", f"{kind}-{_digest(repr(mote).encode())}.txt")


class Taken:
    """The record of which payloads one mote has taken, and what became of them.

    Each line of its file has a payload's digest, its reading's id and a state. The last line of a digest
    counts.
    """

    def __init__(self, path: Path | None = None) -> None:
        self.trouble = ""  # why the file may lack some
        self._path = path
        self._known: dict[str, tuple[str, str]] = {}
        self._pending: deque[bytes] = deque()  # oldest first
        self._is_of_this_life = False
        with suppress(OSError):
            for line in path.read_text("ascii", "replace").splitlines() if path else ():
                if len(words := line.split()) == 3 and words[2] in _SAFE + _VOID:  # or it is torn
                    self._known.pop(words[0], None)
                    self._known[words[0]] = words[1], words[2]

    def get(self, payload: bytes) -> tuple[str, str] | None:
        """The id and last known state of a payload's reading, or None if it was not taken or is known to be
        lost.
        """
        known = self._known.get(_digest(payload))
        return known if known and known[1] in _SAFE else None

    def add(self, payload: bytes, reading: str) -> None:
        self._pending.append(payload)
        self._note({_digest(payload): (reading, "pending")})

    def withdraw(self, payloads: Iterable[bytes]) -> None:
        """Mark these payloads as no longer taken, in the file too, so that a later run still offers them
        again.
        """
        self._note({_digest(one): (known[0], "withdrawn") for one in payloads if (known := self.get(one))})

    def settled(self, wait: Callable[[str, float], str], within_s: float = 0) -> Iterator[tuple[bytes, str]]:
        """Ask the mote about its pending payloads, oldest first, and record and yield each one's fate.

        It stops at the first that is still pending, and waits up to `within_s` for the very first.
        """
        while self._pending:
            reading, _ = self._known[digest := _digest(self._pending[0])]
            if (state := wait(reading, within_s)) == "pending":
                return
            self._note({digest: (reading, state)})
            within_s = 0
            yield self._pending.popleft(), state

    def newest_sealed(self, wait: Callable[[str, float], str]) -> Iterator[tuple[bytes, str]]:
        """If the newest pending payload has sealed, record that and yield it.

        It is worth asking, since in a backlog the fresh readings seal first.
        """
        if self._pending:
            reading, _ = self._known[digest := _digest(self._pending[-1])]
            if wait(reading, 0) == "sealed":
                self._note({digest: (reading, "sealed")})
                yield self._pending.pop(), "sealed"

    def check(self, payloads: Iterable[bytes], fate: Callable[[str], str]) -> None:
        """Ask the mote about these payloads, and forget those that expired or went with a wiped flash."""
        if not self._is_of_this_life:
            sealed = {
                digest: reading for digest, (reading, state) in self._known.items() if state == "sealed"
            }
            if sealed and fate(next(reversed(sealed.values()))) != "sealed":
                self._note({digest: (reading, "pending") for digest, reading in sealed.items()})
            self._is_of_this_life = True
        for payload in dict.fromkeys(payloads):
            if (known := self.get(payload)) and known[1] == "pending":
                if (state := fate(known[0])) == "pending":
                    self._pending.append(payload)
                else:
                    self._note({_digest(payload): (known[0], state)})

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
