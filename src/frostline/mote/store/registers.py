"""Small values, of which only the newest of each kind counts. RAM has them all.

Each block of their stream begins with a copy of every one, so a boot reads only its last few. An entry's flag
is set once it is durable, which tells damage from a torn write.
"""

from frostline.formats.limits import BLOCK_BYTES
from frostline.mote.store.chip import Chip, past_bad_blocks
from frostline.mote.store.entry import RECORD_BYTES_MAX
from frostline.mote.store.stream import LOSS, Stream

# The kinds. A value's record is that byte and then the value.
STATE = 0
MARKS = 1
HINT = 2
KEYS = 3
OWNER = 4
IDS = 5
SPREAD = 6
DEPLOYED = 7  # all that is on a new mote's flash, so that blank flash always means a wipe
REFUSALS = 8
DISOWNED = 9
FATES = 10  # a daemon's, while its disk takes no writes
SENT = 11
LATE = 12  # the positions before which pages and copies were stored under a key that had been given up
VISITS = 13  # that date the pages and the readings
DISMISSED = 14  # the radio that a daemon's board had to give way to, while its disk takes no writes
SEALS = 15  # of readings whose own flags cannot be set
MISSED = 16  # what had settled when a boot missed a segment of readings, while that may still come back
VISIT_NAME = 20  # of the drone's last visit
GROUPS = 24  # of motes, to which this one belongs (formats/census.py)

SEGMENTS_KEPT = 2  # so that each value outlasts the loss of any one
_BLOCKS_READ = 3  # the newest may have been cut short in its copying, and the one before may be lost


class Registers:
    def __init__(self, chip: Chip, stream: Stream) -> None:
        self._chip = chip
        self._stream = stream
        self._values: dict[int, bytes] = {}
        self._blocks: dict[int, int] = {}  # by kind: in which its value was last written
        self._stale: list[int] = []
        self._has_discarded = False
        self.is_damaged = False  # as the boot found it, in the blocks that it read
        self._load()

    def _load(self) -> None:
        stream = self._stream
        start = stream.start_of_last(_BLOCKS_READ)
        was_damaged = self._chip.is_damaged
        for one in stream.entries(start):
            if one.before == LOSS:
                self._stale, self._blocks, self.is_damaged = list(self._values), {}, True
            if one.record:
                kind = one.record[0]
                self._values[kind], self._blocks[kind] = one.record[1:], one.position // BLOCK_BYTES
                self._stale = [other for other in self._stale if other != kind]
        if len(stream.segments) > SEGMENTS_KEPT:
            # Older ones are half erased, or too worn to erase, so only those that are kept can show damage.
            self._chip.is_damaged, self.is_damaged = was_damaged, bool(self._stale)
            for one in stream.entries(max(start, stream.start_of(stream.segments[-SEGMENTS_KEPT]))):
                self.is_damaged |= one.before == LOSS

    def get(self, kind: int) -> bytes:
        """It is empty if there is none."""
        return self._values.get(kind, b"")

    def may_be_stale(self, kind: int) -> bool:
        """Whether the boot found damage that may have been a newer value, or the only one."""
        return kind in self._stale or (self.is_damaged and kind not in self._values)

    def put(self, kind: int, value: bytes) -> None:
        """It is durable when this returns. If this raises `OSError`, a boot finds the old value or this."""
        self._write(kind, value)
        self._values[kind] = value
        self.tidy()

    def update(self, kind: int, value: bytes) -> None:
        """As `put`, unless it has that value."""
        if value != self.get(kind):
            self.put(kind, value)
        elif self._has_discarded:
            self.tidy()

    def discard(self, kind: int) -> None:
        """At a boot, since a later one might believe it. Any `put` or `update` makes this durable."""
        if self.get(kind):
            self._values[kind], self._blocks[kind], self._has_discarded = b"", -1, True

    def copy_again(self) -> None:
        """Leave every value as it now is in two blocks, so that it outlasts the loss of either."""
        self.tidy()
        past_bad_blocks(self._open_block)
        self.tidy()

    def _open_block(self) -> None:
        if not self._chip.free:
            self._give_up_older()
        self._stream.open_block(0)

    def is_cornered(self) -> bool:
        """Whether they may need a new segment, and have none to give up for it."""
        return len(self._stream.segments) < SEGMENTS_KEPT and self._stream.needs_segment(RECORD_BYTES_MAX)

    def has_lost_a_copy(self) -> bool:
        return self._newest > 0 and not self._stream.has_block(self._newest - 1)

    def tidy(self) -> None:
        """Copy all into the newest block, and only then give up any segment beyond those that are kept."""
        while owed := [other for other in self._values if self._blocks.get(other) != self._newest]:
            self._write(min(owed), self._values[min(owed)])
        self._has_discarded = False
        while len(self._stream.segments) > SEGMENTS_KEPT:
            self._stream.drop(self._stream.segments[0])

    @property
    def _newest(self) -> int:
        return self._stream.end // BLOCK_BYTES

    def _give_up_older(self) -> None:
        if len(self._stream.segments) > 1:
            self._stream.drop(self._stream.segments[0])

    def _write(self, kind: int, value: bytes) -> None:
        past_bad_blocks(lambda: self._append(kind, value))

    def _append(self, kind: int, value: bytes) -> None:
        stream = self._stream
        if not self._chip.free and stream.needs_segment(1 + len(value)):
            self._give_up_older()
        stream.set_flag(stream.append(bytes((kind,)) + value, 0))
        self._blocks[kind] = self._newest
