"""The queue of frames that wait to be sent by the polling link layer."""

from typing import Final

from frostline.formats.hops import Fragment
from frostline.rivals.polling.frame import INNER_BYTES

_ENTRIES_MAX: Final = 200
TRAIN_FRAMES: Final = 56  # so that a turn is over within a quarter of a second
_OPTIONAL_ATTEMPTS: Final = 4  # none of which strobes for a whole period, if the phase is known


class Entry:
    """A queued frame for one `peer`, or for all. A long one does not fit in a link frame, and
    goes by itself.
    """

    def __init__(self, frame: bytes, kind: type, peer: int) -> None:
        self.frame = frame
        self.kind = kind
        self.peer = peer
        self.is_long = kind is Fragment or len(frame) >= INNER_BYTES
        self.is_optional = False  # worth only the cheap tries
        self.attempts = 0  # calls that went unanswered


class Backlog:
    """The queue of frames to send.

    The frames for one peer keep their order, since short ones ask about the long ones before them.
    """

    def __init__(self) -> None:
        self.entries: list[Entry] = []

    def add(self, entry: Entry) -> None:
        if any(other.peer == entry.peer and other.frame == entry.frame for other in self.entries):
            return
        if len(self.entries) < _ENTRIES_MAX:
            self.entries.append(entry)

    def first(self, peer: int) -> Entry | None:
        for entry in self.entries:
            if entry.peer == peer:
                return entry
        return None

    def holds(self, peer: int) -> bool:
        return any(entry.peer == peer for entry in self.entries)

    def count(self, peer: int) -> int:
        return sum([entry.peer == peer for entry in self.entries])

    def take_train(self, peer: int) -> list[bytes]:
        train = [entry for entry in self.entries if entry.peer == peer and entry.is_long][:TRAIN_FRAMES]
        self.remove(train)
        return [entry.frame for entry in train]

    def short(self, peer: int) -> list[Entry]:
        """The first short frames for `peer`, as many as fit in one link frame. They stay queued until
        removed.
        """
        fitting: list[Entry] = []
        room = INNER_BYTES
        for entry in self.entries:
            if entry.peer == peer:
                room -= len(entry.frame) + 1
                if entry.is_long or room < 0:
                    break
                fitting.append(entry)
        return fitting

    def remove(self, entries: list[Entry]) -> None:
        if entries:
            self.entries = [entry for entry in self.entries if entry not in entries]

    def note_failure(self, peer: int, attempts_max: int) -> bool:
        """Handle a failed call: move the frames for `peer` to the back, or drop those tried `attempts_max`
        times.

        Return whether any was dropped.
        """
        failed = [entry for entry in self.entries if entry.peer == peer]
        self.remove(failed)
        for entry in failed:
            entry.attempts += 1
        kept = [e for e in failed if e.attempts < (_OPTIONAL_ATTEMPTS if e.is_optional else attempts_max)]
        self.entries += kept
        return len(kept) < len(failed)
