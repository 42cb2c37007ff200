"""*Registers*: small values on flash, such as keys and the clock, of which only the newest of each kind
counts.

RAM has them all. Each block of their log begins with a copy of every one, so a boot reads only its last few
blocks. An entry's flag is set once it is durable, which tells damage from an interrupted write.

A boot that finds no registers begins a new *history* of them, which its blocks' headers name. But the old
history may only be unreadable for now, and must not be believed if it comes back. So that boot does two
things:

- It marks every segment of flash that could hold the old history as *passed over*.
- Since such a segment may take no write, it also names its own history in a block of the roster, as a
  *witness*.

A history that is passed over, or is not the one named, is *outdated*: all its values may be stale.
"""

from collections.abc import Iterator
from contextlib import suppress

from frostline.coding.primitives import crc32
from frostline.formats.limits import BLOCK_BYTES
from frostline.mote.ports import BadBlock
from frostline.mote.store.chip import Chip, past_bad_blocks
from frostline.mote.store.entry import RECORD_BYTES_MAX
from frostline.mote.store.stream import LOSS, REGISTERS, Stream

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
MISSED = 16  # only in format 9: what had settled when a boot missed a segment of readings
FETCHED = 17  # the proof of which pending readings are in the drone's archive
RECEIPTS = 18  # where a source's receipts for held readings begin, while it has any
CLOCK_LEAD = 19  # of a daemon's clock on its uptime
VISIT_NAME = 20  # of the drone's last visit
RIGHTED = 21  # when a real drone last found the clock wrong
HELD_NEWS = 22  # what the mote must tell, and has heard, of pages that may be held (held_news.py)
GROUPS = 24  # of motes, to which this one belongs (formats/census.py)
SIZING = 25  # the settings that a drone has raised (mote/resizing.py)
KEYS_IN_DOUBT = 31  # set while a segment that cannot be read may have newer keys

SEGMENTS_KEPT = 2  # so that each value outlasts the loss of any one
_LATER_HISTORY = 1 << 31  # in its name. In format 9 the name was the number of the history's first block
_BLOCKS_READ = 3  # the newest may have been cut short in its copying, and the one before may be lost


def witness_of(history: Stream) -> int:
    """The number with which a block of the roster names this history of the registers. A 0 there
    names none.
    """
    return history.note | _LATER_HISTORY


def is_outdated(chip: Chip, history: Stream, witness: int) -> bool:
    if not history.segments:
        return False
    return witness not in (0, witness_of(history)) or chip.is_passed_over(history.segments[-1].place)


class Registers:
    """The newest value of each kind in `stream`. `rivals` are the other histories that the boot has found."""

    def __init__(
        self, chip: Chip, stream: Stream, rivals: list[Stream] | None = None, witness: int = 0
    ) -> None:
        self._chip = chip
        self._stream = stream
        self._rivals = bytes([one.place for rival in rivals or [] for one in rival.segments])
        self._values: dict[int, bytes] = {}
        self._blocks: dict[int, int] = {}  # by kind: in which its value was last written
        self._stale: list[int] = []
        self._has_discarded = False
        self.is_damaged = False  # as the boot found it, in the blocks that it read
        self._load()
        self._is_outdated = is_outdated(chip, stream, witness)
        if self._is_outdated or not all(is_outdated(chip, one, witness) for one in rivals or []):
            self._doubt_all()
        if stream.is_of_an_earlier_format():  # its release must see a block that it refuses
            stream.skip(0)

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

    @property
    def blocks_written(self) -> int:
        note = self._stream.note
        return -(-self._stream.end // BLOCK_BYTES) - (note if note < _LATER_HISTORY else 0)

    # Other histories

    def _doubt_all(self) -> None:
        self._stale, self.is_damaged, self._chip.is_damaged = list(self._values), True, True

    def outdate(self) -> None:
        """At a boot, treat every value as possibly stale, because a later history and its witness may both be
        unreadable.
        """
        self._is_outdated = True
        self._doubt_all()

    def of_every_history(self, kind: int) -> Iterator[bytes]:
        yield self.get(kind)
        for place in self._rivals:
            with suppress(BadBlock):
                if header := self._chip.header_in(place, True):
                    other = Stream(self._chip, REGISTERS)
                    other.claim(place, header)
                    other.find_head()
                    yield Registers(self._chip, other).get(kind)

    def drop_rivals(self) -> None:
        while self._rivals:
            place, self._rivals = self._rivals[0], self._rivals[1:]
            with suppress(BadBlock):  # in case it cannot be erased
                self._chip.pass_over(place)
            self._chip.release(place)

    def may_lack_keys(self) -> bool:
        """Whether newer mesh keys than the ones found may be on the flash, but unreadable."""
        may_have_had = not self._stream.segments or self.is_damaged or self._stream.note >= _LATER_HISTORY
        is_lost = may_have_had and KEYS not in self._values
        return is_lost or self._is_outdated or bool(self.get(KEYS_IN_DOUBT))

    def pass_over_others(self, roster: Stream) -> bool:
        """Mark as passed over every segment that may hold registers which this boot has not found.

        Returns whether any such segment cannot be read.
        """
        chip, stream, hidden = self._chip, self._stream, b""
        own = [one.place for one in stream.segments if self.is_damaged and KEYS not in self._values]
        for place in chip.free + chip.worn + chip.unread + own:
            is_hidden = True
            with suppress(BadBlock):
                reads_truly, header = chip.pass_over(place), chip.header_in(place)
                has_come_back = header is not None and header.stream == REGISTERS and place not in own
                is_hidden = has_come_back or not reads_truly
            hidden += bytes((place,)) * is_hidden
        if not stream.segments:  # an earlier history that is hidden now was not, when it got its name
            stream.note = _LATER_HISTORY | crc32(hidden)
        if (hidden or roster.note) and roster.note != witness_of(stream) and len(chip.free) > 1:
            roster.note = witness_of(stream)
            past_bad_blocks(lambda: roster.open_block(roster.newest_stamp_s))
        if self._is_outdated or own:
            self.put(KEYS_IN_DOUBT, b"\x01" * bool(hidden))
            self.renew()
        self._is_outdated = False
        return bool(hidden)

    # Values

    def get(self, kind: int) -> bytes:
        """The value of this kind, or empty bytes if there is none."""
        return self._values.get(kind, b"")

    def may_be_stale(self, kind: int) -> bool:
        """Whether the value of this kind may be out of date or missing, because the boot found damage where
        it might be.
        """
        return kind in self._stale or (self.is_damaged and kind not in self._values)

    def put(self, kind: int, value: bytes) -> None:
        """Store a value durably.

        If this raises `OSError`, the next boot finds either the old value or the new.
        """
        self._write(kind, value)
        self._values[kind] = value
        self.tidy()

    def update(self, kind: int, value: bytes) -> None:
        """Store a value as `put` does, unless the register already has that value."""
        if value != self.get(kind):
            self.put(kind, value)
        elif self._has_discarded:
            self.tidy()

    def discard(self, kind: int) -> None:
        """At a boot, empty the value of this kind, so that no later boot believes it.

        The next `put` or `update` writes that to the flash.
        """
        if self.get(kind):
            self._values[kind], self._blocks[kind], self._has_discarded = b"", -1, True

    def copy_again(self) -> None:
        """Leave every value as it now is in two blocks, so that it outlasts the loss of either."""
        self.tidy()
        past_bad_blocks(self._open_block)
        self.tidy()

    def renew(self) -> None:
        """Copy every value into new segments, and erase all earlier values."""
        for _ in range(SEGMENTS_KEPT):
            self.tidy()
            self._stream.close_segment()
            self.copy_again()

    def take_second_segment(self) -> None:
        if len(self._stream.segments) == 1:
            self._stream.close_segment()
            self.copy_again()

    def _open_block(self) -> None:
        if not self._chip.free:
            self._give_up_older()
        self._stream.open_block(0)

    def is_cornered(self) -> bool:
        """Whether the registers may soon need a new segment of flash, and have no older one of their own to
        erase for it.
        """
        return len(self._stream.segments) < SEGMENTS_KEPT and self._stream.needs_segment(RECORD_BYTES_MAX)

    def has_lost_a_copy(self) -> bool:
        return self._newest > 0 and not self._stream.has_block(self._newest - 1)

    def tidy(self) -> None:
        """Copy every value into the newest block, and only then erase any segments beyond `SEGMENTS_KEPT`."""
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
