"""The record of which rows of a logger's file a mote has taken, so that the file can be submitted again and
again.

The record only saves work. If it is lost, rows are offered twice, and an export counts them once. Nor is it
trusted: the mote is asked whether it still knows of each reading that had not sealed.

A row is *replaced* once the mote has taken other values for its logger and time, from another file. To offer
it again would undo a mended value, and to pass over it would keep a wrong one, so the user is told.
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
    counts. The line that adds a payload also has the two words of `slot_of`: one for its logger and time, and
    one for its row's values.
    """

    def __init__(self, path: Path | None = None) -> None:
        self.trouble = ""  # why the file may lack some
        self._path = path
        self._known: dict[str, tuple[str, str]] = {}
        self._pending: deque[bytes] = deque()  # oldest first
        self._is_of_this_life = False
        self.slot_of: Callable[[bytes], tuple[str, str]] | None = None  # only a site file's rows have slots
        self._last: dict[
            str, tuple[str, str]
        ] = {}  # by slot: the word for its values, and a payload's digest
        self._own: set[str] = set()  # the digests of the file that is being submitted
        with suppress(OSError):
            for line in path.read_text("ascii", "replace").splitlines() if path else ():
                if len(words := line.split()) >= 3 and words[2] in _SAFE + _VOID:  # or it is torn
                    self._known.pop(words[0], None)
                    self._known[words[0]] = words[1], words[2]
                    if words[4:] and len(words[4]) == len(words[3]):
                        self._last[words[3]] = words[4], words[0]

    def get(self, payload: bytes) -> tuple[str, str] | None:
        """The id and last known state of a payload's reading, or None if it was not taken or is known to be
        lost.
        """
        known = self._known.get(_digest(payload))
        return known if known and known[1] in _SAFE else None

    def add(self, payload: bytes, reading: str) -> None:
        self._pending.append(payload)
        digest, slot = _digest(payload), self.slot_of(payload) if self.slot_of else ()
        if slot:
            self._last[slot[0]] = slot[1], digest
        self._note({digest: (reading, "pending")}, slot)

    def claim(self, payloads: Iterable[bytes]) -> None:
        """Note that these payloads are of the file being submitted, so they replace none of its rows."""
        if self.slot_of:
            self._own.update(map(_digest, payloads))

    def is_replaced(self, payload: bytes) -> bool:
        return self._rival_of(payload) is not None

    def _rival_of(self, payload: bytes) -> str | None:
        """The digest of the payload that has replaced this one, unless the mote is known to have lost it."""
        if not (self.slot_of and (known := self._known.get(_digest(payload)))) or known[1] == "withdrawn":
            return None
        slot, values = self.slot_of(payload)
        last, rival = self._last.get(slot, (values, ""))
        return rival if last != values and rival not in self._own and self._known[rival][1] in _SAFE else None

    def withdraw(self, payloads: Iterable[bytes]) -> None:
        """Mark these payloads as no longer taken, in the file too, so that a later run still offers them
        again.
        """
        known = ((digest, self._known.get(digest)) for digest in map(_digest, payloads))
        self._note({digest: (one[0], "withdrawn") for digest, one in known if one and one[1] != "withdrawn"})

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
            if (rival := self._rival_of(payload)) and self._known[rival][1] == "pending":
                reading = self._known[rival][0]
                if (state := fate(reading)) != "pending":
                    self._note({rival: (reading, state)})

    def _note(self, news: dict[str, tuple[str, str]], slot: tuple[str, ...] = ()) -> None:
        self._known |= news
        if not self._path or not news:
            return
        try:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            with self._path.open("a", encoding="ascii") as file:
                file.writelines("\n" + " ".join([digest, *one, *slot]) for digest, one in news.items())
        except OSError as error:
            self.trouble = (
                f"cannot write {self._path}: {error.strerror}, so a later run will offer these rows again;"
                " set XDG_STATE_HOME to another folder"
            )


def word_for(data: bytes) -> str:
    """A short word that stands for `data` in the record."""
    return hashlib.blake2b(data, digest_size=8).hexdigest()


def _digest(data: bytes) -> str:
    return hashlib.blake2b(data, digest_size=12).hexdigest()
