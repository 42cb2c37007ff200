"""The record of which rows of a logger's file a mote has taken, so that the file can be submitted again and
again.

The record only saves work. If it is lost, rows are offered twice, and an export counts them once. Nor is it
trusted: the mote is asked whether it still knows of each reading that had not sealed.

A row is *replaced* once the mote has taken other values for its logger and time, from another file. To offer
it again would undo a mended value, and to pass over it would keep a wrong one, so the user is told.
That file may be another user's, so the rows of a site file are also listed for all users (shared_rows.py).
"""

import hashlib
import os
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from frostline.device.sensor import NoReply, NotAccepted
from frostline.inputs.loggers.shared_rows import TURN_DIGITS, Added, SharedRows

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
    one for its row's values. Its last word is its *turn*, which orders it among other users' payloads.
    """

    def __init__(self, path: Path | None = None, shared: Sequence[SharedRows] = ()) -> None:
        self._trouble = ""  # why the file may lack some
        self._path, self._shared = path, shared
        self._turns: dict[str, int] = {}  # by digest
        self._newest_turn = 0
        self._known: dict[str, tuple[str, str]] = {}
        self._pending: deque[bytes] = deque()  # oldest first
        self._is_of_this_life = False
        self.slot_of: Callable[[bytes], tuple[str, str]] | None = None  # only a site file's rows have slots
        self.former_slots: Callable[[bytes], list[str]] = lambda _: []  # under earlier names of its logger
        # By slot: the word for its values, and a payload's digest.
        self._last: dict[str, tuple[str, str]] = {}
        self._own: set[str] = set()  # the digests of the file that is being submitted
        with suppress(OSError):
            for line in path.read_text("ascii", "replace").splitlines() if path else ():
                if len(words := line.split()) >= 3 and words[2] in _SAFE + _VOID:  # or it is torn
                    self._known.pop(words[0], None)
                    self._known[words[0]] = words[1], words[2]
                    if words[4:] and len(words[4]) == len(words[3]):
                        self._last[words[3]] = words[4], words[0]
                    if words[5:] and len(words[5]) == TURN_DIGITS:
                        with suppress(ValueError):
                            self._note_turn(words[0], int(words[5], 16))
        self._learn_from_others()

    @property
    def trouble(self) -> str:
        """What to tell the user, if this record or a list of all users' rows may lack some."""
        return "; ".join(filter(None, [self._trouble, *(one.trouble for one in self._shared)]))

    def _note_turn(self, digest: str, turn: int) -> None:
        self._turns[digest], self._newest_turn = turn, max(turn, self._newest_turn)

    def _learn_from_others(self) -> None:
        for one in (one for shared in self._shared for one in shared.news()):
            if one.turn <= self._turns.get(one.digest, 0):
                continue
            self._note_turn(one.digest, one.turn)
            if self._known.get(one.digest, ("", ""))[0] != one.reading:
                self._known[one.digest] = one.reading, "pending"
            if one.turn >= self._turns.get(self._last.get(one.slot, ("", ""))[1], 0):
                self._last[one.slot] = one.values, one.digest

    def get(self, payload: bytes) -> tuple[str, str] | None:
        """The id and last known state of a payload's reading, or None if it was not taken or is known to be
        lost.
        """
        known = self._known.get(_digest(payload))
        return known if known and known[1] in _SAFE else None

    def add(self, payload: bytes, reading: str) -> None:
        self._pending.append(payload)
        digest = _digest(payload)
        if not self.slot_of:
            self._note({digest: (reading, "pending")})
            return
        with suppress(NotAccepted, NoReply):  # the payload must be recorded all the same
            self._learn_from_others()
        slot, values = self.slot_of(payload)
        turn = max(time.time_ns(), self._newest_turn + 1)  # so a clock that is set back does no harm
        self._last[slot] = values, digest
        self._note_turn(digest, turn)
        self._note({digest: (reading, "pending")}, (slot, values, f"{turn:0{TURN_DIGITS}x}"))
        for shared in self._shared:
            shared.add(Added(digest, reading, slot, values, turn))

    def claim(self, payloads: Iterable[bytes]) -> None:
        """Note that these payloads are of the file being submitted, so they replace none of its rows."""
        if self.slot_of:
            self._own.update(map(_digest, payloads))

    def is_replaced(self, payload: bytes) -> bool:
        return self._rival_of(payload) is not None

    def _rival_of(self, payload: bytes) -> str | None:
        """The digest of the payload that has replaced this one, unless the mote has lost both.

        A lost rival may still come home, so the user is told of it unless this payload goes in again.
        """
        if not (self.slot_of and (known := self._known.get(_digest(payload)))) or known[1] == "withdrawn":
            return None
        slot, values = self.slot_of(payload)
        found = (self._last[one] for one in (slot, *self.former_slots(payload)) if one in self._last)
        last, rival = max(found, key=lambda one: self._turns.get(one[1], 0), default=(values, ""))
        if last == values or rival in self._own:
            return None
        return rival if known[1] in _SAFE or self._known[rival][1] in _SAFE else None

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
        self._learn_from_others()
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
            self._trouble = (
                f"cannot write {self._path}: {error.strerror}, so a later run will offer these rows again;"
                " set XDG_STATE_HOME to another folder"
            )


def word_for(data: bytes) -> str:
    """A short word that stands for `data` in the record."""
    return hashlib.blake2b(data, digest_size=8).hexdigest()


def _digest(data: bytes) -> str:
    return hashlib.blake2b(data, digest_size=12).hexdigest()
