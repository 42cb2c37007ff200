"""A checksummed ring log on NOR flash (docs/flash-log.md has the bytes).

Blocks are opened in ring order and numbered for ever, so the log is the blocks `oldest..newest`. Each has
its lap in a header at either end, and entries between. `sync` makes entries durable and *then* programs
their *commit markers*, which tells the two kinds of unreadable bytes apart: behind a marker they are damage,
and otherwise a torn write. After a torn write the log goes on with a *resync record*, which is empty.

The blocks vouch for each other, so that one that has vanished, or gone back to an earlier content, is never
taken for one that was dropped or never written. A block's *next mark* says that the one after it is in use.
A *link* is an entry of the log's own, which names the entry before it and the oldest block. One begins each
block, and one drops a block. A block that has no header, or lacks the entry that the next block's link names,
is *lost*, which is damage.
"""

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from struct import Struct
from zlib import crc32

from frostline.formats.survey import BLOCK_BYTES, FLASH_BYTES
from frostline.formats.version import FORMAT
from frostline.mote.ports import Flash
from frostline.mote.storage import log_entry
from frostline.mote.storage.log_entry import COMMIT_MARKER, OVERHEAD_BYTES, RECORD_BYTES_MAX

BLOCKS = FLASH_BYTES // BLOCK_BYTES
_LAP_BYTES = 4  # of which the first is the format, less one
_HEADER_BYTES = _LAP_BYTES + OVERHEAD_BYTES
_ROOM_END = BLOCK_BYTES - _HEADER_BYTES
_HEADER_OFFSETS = (0, _ROOM_END)
# Each is the commit marker of a header, which has no other use. Only logs from before links have first marks.
_FIRST_MARK, _NEXT_MARK = _HEADER_OFFSETS
_LINK_KIND = b"\xfe\x4c"
_LINK = Struct(">2sIB")  # that, the `_sum_of` the entry before, and how many blocks older the oldest is
BLOCK_ROOM_BYTES = _ROOM_END - _HEADER_BYTES
_RESYNC_GAP_BYTES = 4  # so that a resync record cannot supply the last bytes of a torn entry's checksum
_BLANK = b"\xff" * BLOCK_BYTES


class LogFull(Exception):
    """Every block is in use. `drop_oldest` frees one."""


def footprint(record_bytes: int) -> int:
    return record_bytes + OVERHEAD_BYTES


@dataclass(slots=True)
class _Contents:
    """What a block holds. Offsets count from the block's start."""

    records: list[tuple[int, bytes]] = field(default_factory=list)
    uncommitted: list[int] = field(default_factory=list)
    end: int = _HEADER_BYTES
    damage: list[tuple[int, int]] = field(default_factory=list)  # where each stretch of it starts and ends
    corrected: list[int] = field(default_factory=list)  # entries that were read with a bit put right
    sums: list[int] = field(default_factory=list)  # of its records and links
    follows: int | None = None  # the sum that its first link names, if the block begins with that
    oldest: int | None = None  # the block that its last link names

    def add(self, number: int, offset: int, record: bytes) -> None:
        if _is_link(record):
            _, follows, span = _LINK.unpack(record)
            self.oldest = number - span
            if not self.sums and not self.damage:
                self.follows = follows
        else:
            self.records.append((offset, record))
        self.sums.append(_sum_of(number, offset, record))


def _is_link(record: bytes) -> bool:
    return len(record) == _LINK.size and record.startswith(_LINK_KIND)


def _sum_of(number: int, offset: int, record: bytes) -> int:
    return crc32(record, crc32((number * BLOCK_BYTES + offset).to_bytes(8)))


def _scan(block: bytes, number: int, start: int = _HEADER_BYTES) -> _Contents:
    room = block[:_ROOM_END]
    base = number * BLOCK_BYTES
    written = len(room.rstrip(b"\xff"))
    contents = _Contents(end=start)
    offset = start
    torn = False
    while offset < written:
        record = intact = log_entry.unpack(room, offset, base + offset, repair=False)
        if record is None and log_entry.is_committed(room[offset]):  # a torn write is noise
            record = log_entry.unpack(room, offset, base + offset)
        if record is None:
            found = log_entry.search(room, range(offset + 1, written), base)
            if log_entry.is_committed(room[offset]):
                contents.damage.append((offset, found[0] if found else written))
            else:
                torn = True
            if found is None:
                break
            offset, record = found
            intact = log_entry.unpack(room, offset, base + offset, repair=False)
        if intact is None:
            contents.corrected.append(offset)
        committed = log_entry.is_committed(room[offset])
        # An unsynced entry that outlived an earlier one is left out, so that what survives is a prefix.
        if committed or not record or not torn:
            if record:
                if torn:  # nothing is synced after a real tear without a resync record between
                    contents.damage.append((contents.end, offset))
                contents.add(number, offset, record)
            if not committed:
                contents.uncommitted.append(offset)
            contents.end = offset + footprint(len(record))
            torn = False
        offset += footprint(len(record))
    return contents


def _lap_in(header: bytes, address: int) -> bytes:
    """It is empty if the header cannot be read."""
    lap = log_entry.unpack(header, 0, address)
    return lap if lap is not None and len(lap) == _LAP_BYTES else b""


def _lap_of(block: bytes, index: int) -> bytes:
    for offset in _HEADER_OFFSETS:
        if lap := _lap_in(block[offset : offset + _HEADER_BYTES], index * BLOCK_BYTES + offset):
            return lap
    return b""


def number_in_header(block: bytes, index: int) -> int | None:
    lap = _lap_of(block, index)
    return int.from_bytes(lap[1:]) * BLOCKS + index if lap else None


def newest_format(flash: Flash, blocks: int = BLOCKS) -> int:
    """The highest format among the blocks' headers. The first byte of a lap is the format, less one."""
    newest = 1
    for index in range(blocks):
        for offset in _HEADER_OFFSETS:
            address = index * BLOCK_BYTES + offset
            if lap := _lap_in(flash.read(address, _HEADER_BYTES), address):
                newest = max(newest, lap[0] + 1)
    return newest


def records_in(block: bytes, index: int, start: int = 0) -> tuple[list[bytes], int]:
    """For the audit: the records of a block from an offset on, and the offset at which they end."""
    number = number_in_header(block, index)
    if number is None:
        return [], 0
    contents = _scan(block, number, max(start, _HEADER_BYTES))
    return [record for _, record in contents.records], contents.end


def _address_of(number: int) -> int:
    return number % BLOCKS * BLOCK_BYTES


class FlashLog:
    """An append-only ring of records, which survives a power cut at any write.

    If flash raises `OSError` the log stays usable. The record of a failed `append` is like any unsynced one:
    the next boot may or may not find it. It never holds more than a block or two in RAM.
    """

    def __init__(self, flash: Flash) -> None:
        self._flash = flash
        self._head = _ROOM_END  # where the newest block's next entry goes
        self._uncommitted: list[int] = []
        written, numbers = self._survey_blocks()
        self._newest = max(numbers, default=-1)
        numbers = sorted(number for number in numbers if number > self._newest - BLOCKS)
        self._last_sum, linked_oldest = self._read_last_link(numbers)
        self._oldest = min((number for number in numbers if number >= (linked_oldest or 0)), default=0)
        self._keep_evidence_of_loss(linked_oldest)
        self._is_begun = True  # the newest block has its first link, or is from before links
        in_use = {number % BLOCKS for number in self._numbers()}
        self._orphan_blocks = set(written) - in_use
        self._is_broken = False  # there are entries, and no header to place them
        self._has_lost_blocks = False
        self.corrections = 0  # how often an entry has been read with a bit put right
        self.damage_sum = 0  # a checksum of the damage, by which a later boot can know it again
        self._summed_blocks = 0  # a bitmap of those that have a part in it
        self._damaged_until = 0  # the position of the last damaged entry
        self.gaps_passed = 0  # lost blocks and stretches of damage, before the record that `replay` is at
        self.replayed_sums = [0] * BLOCKS  # a checksum of each block, as `replay` read it
        self._is_former = False  # the newest block's header names an earlier format
        if in_use:
            block = self._block(self._newest)
            lap = _lap_of(block, self._newest % BLOCKS)
            self._is_former = bool(lap) and lap[0] + 1 < FORMAT
            contents = _scan(block, self._newest)
            self._head = contents.end
            self._is_begun = bool(contents.sums)
            self._uncommitted = [_address_of(self._newest) + offset for offset in contents.uncommitted]
        else:
            self._is_broken = any(
                self._block(index)[_HEADER_BYTES:_ROOM_END].strip(b"\xff") for index in written
            )

    def _survey_blocks(self) -> tuple[list[int], list[int]]:
        """The indices of the blocks that are not blank, and the numbers in their headers."""
        written = []
        numbers = []
        for index in range(BLOCKS):
            if (block := self._block(index)) != _BLANK:
                written.append(index)
                if (number := number_in_header(block, index)) is not None:
                    numbers.append(number)
        return written, numbers

    def _read_last_link(self, numbers: list[int]) -> tuple[int, int | None]:
        """The sum of the last entry in these blocks, and the oldest block by their last link, if any."""
        last_sum = 0
        for number in reversed(numbers):
            contents = _scan(self._block(number), number)
            last_sum = last_sum or (contents.sums or [0])[-1]
            if contents.oldest is not None:
                return last_sum, contents.oldest
        return last_sum, None

    def _keep_evidence_of_loss(self, linked_oldest: int | None) -> None:
        """If either end is missing, one lost block stays in the log until it is dropped like any other.

        A block that was dropped by a link that is no longer there is as good as lost: its copies went too.
        """
        if not self._numbers() or not self.free_blocks:
            return
        if self._is_marked(self._newest, _NEXT_MARK):
            self._newest += 1
            return
        if linked_oldest is None:
            linked_oldest = self._oldest if self._is_marked(self._oldest, _FIRST_MARK) else 0
        if self._oldest > max(linked_oldest, 0):
            self._oldest -= 1

    def replay(self) -> Iterator[tuple[int, bytes]]:
        """Every record with its address, oldest first. Afterwards `damaged` says whether something that had
        been synced may be lost."""
        sums_before: list[int] | None = None  # of the block before, unless that is known to be lost
        for number in self._numbers():
            damage_sum = self.damage_sum
            block = self._block(number)
            self.replayed_sums[number % BLOCKS] = crc32(block)
            contents = _scan(block, number)
            if sums_before is not None and not self._follows(contents, number - 1, sums_before):
                self._note_lost(number - 1)
            for first, end in contents.damage:
                self._damaged_until = number * BLOCK_BYTES + first
                stretch = self._damaged_until.to_bytes(8) + block[first:end].rstrip(b"\xff")
                self.damage_sum = crc32(stretch, self.damage_sum)
            for offset in contents.corrected:
                self.corrections += 1
                self.damage_sum = crc32((number * BLOCK_BYTES + offset).to_bytes(8), self.damage_sum)
            sums_before = contents.sums if self._has_header(number) else None
            if sums_before is None:
                self._note_lost(number)
            if self.damage_sum != damage_sum:  # its link may tell of the block before
                self._summed_blocks |= 1 << number % BLOCKS | 1 << (number - 1) % BLOCKS
            start = _address_of(number)
            for offset, record in contents.records:
                while contents.damage and contents.damage[0][0] < offset:
                    del contents.damage[0]
                    self.gaps_passed += 1
                yield start + offset, record
            self.gaps_passed += len(contents.damage)

    def _follows(self, contents: _Contents, before: int, sums_before: list[int]) -> bool:
        """Whether the block before still has all that it had when this one was begun."""
        if contents.follows is not None:
            return contents.follows in sums_before
        return not contents.records or self._is_marked(before, _NEXT_MARK)

    def _note_lost(self, number: int) -> None:
        self._has_lost_blocks = True
        self.damage_sum = crc32(number.to_bytes(8), self.damage_sum)
        self.gaps_passed += 1

    def records(self) -> Iterator[tuple[int, bytes]]:
        """As `replay`, without taking note of damage."""
        for number in self._numbers():
            for offset, record in _scan(self._block(number), number).records:
                yield _address_of(number) + offset, record

    @property
    def damaged(self) -> bool:
        return self._is_broken or self._has_lost_blocks or self._damaged_until > 0

    def may_include(self, index: int) -> bool:
        """Whether that block may be of the log. Any may be if an end is lost, since more may lie beyond."""
        return self._number_of(index) >= self._oldest or not (
            self._has_header(self._oldest) and self._has_header(self._newest)
        )

    def has_new_damage(self, known_sum: int) -> bool:
        """A corrected entry counts, since noise passes for one flipped bit far more often than 2⁻³²."""
        is_in_doubt = self.damaged or self.corrections > 0
        return self._is_broken or (is_in_doubt and self.damage_sum != known_sum)

    def is_damaged_after(self, address: int) -> bool:
        """Whether an entry written later than this one is damaged. A lost block counts as a rollback."""
        index, offset = divmod(address, BLOCK_BYTES)
        return self._is_broken or self._damaged_until > self._number_of(index) * BLOCK_BYTES + offset

    def append(self, record: bytes) -> int:
        """Returns the record's address. It is durable after `sync`."""
        if not 1 <= len(record) <= RECORD_BYTES_MAX:
            raise ValueError(f"a record has 1 to {RECORD_BYTES_MAX} bytes, not {len(record)}")
        if _is_link(record):
            raise ValueError("a record may not look like a link")
        self._prepare_for(len(record))
        return self._write(record, self._head)

    def close_block(self) -> None:
        """The next record goes into a new block."""
        self._head = _ROOM_END

    def close_former_block(self) -> None:
        """Only a new block's header tells an earlier program to refuse the flash.

        A block with no entry stays open, since the next one's link could name none in it.
        """
        if self._is_former and self._is_begun:
            self.close_block()

    def read(self, address: int) -> bytes | None:
        """The record at an address that `append` or `replay` gave, or None if it is beyond repair."""
        index, offset = divmod(address, BLOCK_BYTES)
        number = self._number_of(index)
        if number < self._oldest:
            return None
        entry = self._flash.read(address, min(footprint(RECORD_BYTES_MAX), BLOCK_BYTES - offset))
        position = number * BLOCK_BYTES + offset
        record = log_entry.unpack(entry, 0, position, repair=False)
        if record is None and (record := log_entry.unpack(entry, 0, position)):
            self.corrections += 1
        return record or None

    def sync(self) -> None:
        if not self._uncommitted:
            return
        self._flash.sync()
        # A failure must not undo the markers made so far, or a flaky chip would fall ever further behind.
        while len(self._uncommitted) > 1:
            self._flash.program(self._uncommitted[0], COMMIT_MARKER)
            del self._uncommitted[0]
        self._flash.program(self._uncommitted[0], COMMIT_MARKER)
        self._flash.sync()
        self._uncommitted.clear()

    @property
    def free_blocks(self) -> int:
        return BLOCKS - len(self._numbers())

    @property
    def blocks_opened(self) -> int:
        """Since the flash was blank. Each costs one erase, sooner or later."""
        return self._newest + 1

    def oldest_block(self) -> range:
        start = _address_of(self._oldest)
        return range(start, start + BLOCK_BYTES) if self._numbers() else range(0)

    def drop_oldest(self) -> None:
        """Syncs, then erases the oldest block. The caller has appended again what it still needs of it.

        `damage_sum` follows, or the next boot would take the rest of the known damage for new.
        """
        if not self._numbers():
            return
        bit = 1 << self._oldest % BLOCKS
        is_all_known = self._summed_blocks & bit and self._sum_at_a_boot() == self.damage_sum
        if self._oldest == self._newest:
            self.close_block()
        with suppress(LogFull):  # then a boot before the next link takes the block for lost
            self._prepare_for(_LINK.size)
            self._write_link(self._oldest + 1)
        self.sync()
        self._orphan_blocks.add(self._oldest % BLOCKS)
        self._oldest += 1
        self._summed_blocks &= ~bit
        self._erase_orphans()
        if is_all_known and (damage_sum := self._sum_at_a_boot()) is not None:
            self.damage_sum = damage_sum

    def _sum_at_a_boot(self) -> int | None:
        try:
            log = FlashLog(self._flash)
            for _ in log.replay():
                pass
        except OSError:
            return None
        return log.damage_sum

    def _numbers(self) -> range:
        return range(self._oldest, self._newest + 1)

    def _number_of(self, index: int) -> int:
        return self._newest - (self._newest - index) % BLOCKS

    def _block(self, number: int) -> bytes:
        return self._flash.read(_address_of(number), BLOCK_BYTES)

    def _has_header(self, number: int) -> bool:
        for offset in _HEADER_OFFSETS:
            address = _address_of(number) + offset
            if lap := _lap_in(self._flash.read(address, _HEADER_BYTES), address):
                return int.from_bytes(lap[1:]) == number // BLOCKS
        return False

    def _is_marked(self, number: int, mark: int) -> bool:
        return log_entry.is_committed(self._flash.read(_address_of(number) + mark, 1)[0])

    def _prepare_for(self, record_bytes: int) -> None:
        """Leave the head where such a record can go."""
        if not self._make_room(footprint(record_bytes) + (0 if self._is_begun else footprint(_LINK.size))):
            self._open_block()
        if not self._is_begun:
            self._write_link(self._oldest)
            self._is_begun = True

    def _write_link(self, oldest: int) -> None:
        self._write(_LINK.pack(_LINK_KIND, self._last_sum, self._newest - oldest), self._head)

    def _make_room(self, size: int) -> bool:
        """Whether the newest block can take `size` more bytes, after a resync record if one is needed.

        A lost block takes nothing, since a boot might not find it.
        """
        if self._head + size > _ROOM_END or not self._has_header(self._newest):
            return False
        rest = self._flash.read(_address_of(self._newest) + self._head, _ROOM_END - self._head)
        if _BLANK.startswith(rest):
            return True
        resync_at = self._head + len(rest.rstrip(b"\xff")) + _RESYNC_GAP_BYTES
        if resync_at + footprint(0) + size > _ROOM_END:
            return False
        self._write(b"", resync_at)
        return True

    def _write(self, record: bytes, offset: int) -> int:
        # Here and not as the block is opened, so that a power cut between the two cannot leave it undone.
        if self._head == _HEADER_BYTES and self._oldest < self._newest:
            self._flash.program(_address_of(self._newest - 1) + _NEXT_MARK, COMMIT_MARKER)
            self._flash.sync()
        address = _address_of(self._newest) + offset
        self._flash.program(
            address + len(COMMIT_MARKER), log_entry.pack(record, self._newest * BLOCK_BYTES + offset)
        )
        self._head = offset + footprint(len(record))
        self._uncommitted.append(address)
        if record:
            self._last_sum = _sum_of(self._newest, offset, record)
        return address

    def _open_block(self) -> None:
        if not self.free_blocks:
            raise LogFull
        self.sync()  # so that a tear never spans two blocks
        number = self._newest + 1
        lap, index = divmod(number, BLOCKS)
        if self._block(number) != _BLANK:
            self._orphan_blocks.add(index)
        self._erase_orphans()
        self._head = _ROOM_END
        self._orphan_blocks.add(index)
        for offset in _HEADER_OFFSETS:
            address = _address_of(number) + offset
            header = log_entry.pack(bytes([FORMAT - 1]) + lap.to_bytes(_LAP_BYTES - 1), address)
            self._flash.program(address + len(COMMIT_MARKER), header)
        self._flash.sync()
        self._orphan_blocks.clear()
        self._newest = number
        self._head = _HEADER_BYTES
        self._is_begun = self._is_former = False

    def _erase_orphans(self) -> None:
        for index in sorted(self._orphan_blocks):
            self._flash.erase(index)
            self._flash.sync()
            self._orphan_blocks.remove(index)
