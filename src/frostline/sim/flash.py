"""A NOR flash chip in memory, which can lose power, go back to an earlier state, rot, lose blocks and fail.

Each block is an immutable `bytes` without its erased tail. So a blank chip costs next to nothing, and a
snapshot shares its blocks with the chip. Reads see every write at once, but it is only safe after `sync`.
"""

import errno
import random
from bisect import bisect_right
from functools import cache
from itertools import accumulate
from typing import Literal

from frostline.formats.survey import BLOCK_BYTES, FLASH_BYTES
from frostline.mote.protocols import DEFAULT_PROTOCOL, is_a_round
from frostline.mote.store.chip import Chip
from frostline.mote.store.store import PAGES_STREAM, deploy

Snapshot = tuple[bytes, ...]
Access = Literal["read", "write"]  # to write is to program, erase or sync

ERASED = b"\xff"
BLOCKS = FLASH_BYTES // BLOCK_BYTES
BLANK: Snapshot = (b"",) * BLOCKS


class PowerCut(BaseException):
    """Raised when the power fails during a flash call. No `except Exception` in a mote can catch it."""


def failure_to(access: Access) -> OSError:
    return OSError(errno.EIO, f"the flash failed to {access}")


def blank(flash_bytes: int) -> Snapshot:
    """The snapshot of an erased chip of `flash_bytes`. A chip is as large as the snapshot it is made from."""
    return (b"",) * (flash_bytes // BLOCK_BYTES)


@cache
def deployed(protocol: str = DEFAULT_PROTOCOL, flash_bytes: int = FLASH_BYTES) -> Snapshot:
    """The flash of a newly deployed mote, as a snapshot. It is blank for a protocol that is only kept for
    comparison.
    """
    flash = MemoryFlash(blank(flash_bytes))
    if is_a_round(protocol):
        deploy(flash, flash_bytes)
    return flash.snapshot()


def snapshot_of(image: bytes, flash_bytes: int = FLASH_BYTES) -> Snapshot:
    """The snapshot of a flat image, such as a flash file."""
    return tuple(
        image[start : start + BLOCK_BYTES].rstrip(ERASED) for start in range(0, flash_bytes, BLOCK_BYTES)
    )


class MemoryFlash:
    """A simulated flash chip, which implements `mote.ports.Flash`.

    `operations` counts programs, erases and syncs. A call that fails raises `OSError`, and does nothing.
    """

    __slots__ = ("_blocks", "_cut", "_safe", "_unsynced", "erases", "failures", "operations", "writes")

    def __init__(self, snapshot: Snapshot = BLANK) -> None:
        self.operations = 0
        self.writes = self.erases = 0  # since the host last took the time for them
        self._cut: tuple[int, random.Random] | None = None
        self.failures: dict[Access, tuple[float, random.Random]] = {}
        self.restore(snapshot)

    def read(self, offset: int, size: int) -> bytes:
        self._may_fail("read")
        self._check_range(offset, size)
        block, start = offset // BLOCK_BYTES, offset % BLOCK_BYTES
        if 0 < size <= BLOCK_BYTES - start:
            return self._blocks[block][start : start + size].ljust(size, ERASED)
        spanned = self._blocks[block : (offset + size) // BLOCK_BYTES + 1]
        return b"".join(held.ljust(BLOCK_BYTES, ERASED) for held in spanned)[start : start + size]

    def program(self, offset: int, data: bytes) -> None:
        self._may_fail("write")
        self._check_range(offset, len(data))
        block, start = offset // BLOCK_BYTES, offset % BLOCK_BYTES
        while data:
            piece = bytes(data[: BLOCK_BYTES - start])
            data = data[BLOCK_BYTES - start :]
            self._note(block, start, piece)
            self._blocks[block] = _programmed(self._blocks[block], start, piece)
            block = block + 1
            start = 0
        self.writes += 1
        self._count_operation()

    def erase(self, block: int) -> None:
        self._may_fail("write")
        self._check_range(block * BLOCK_BYTES, BLOCK_BYTES)
        self._note(block, 0, None)
        self._blocks[block] = b""
        self.erases += 1
        self._count_operation()

    def sync(self) -> None:
        self._may_fail("write")
        self._count_operation()
        self.write_out()

    def write_out(self) -> None:
        """Make the unsynced writes durable, as a write cache may do by itself. It counts as no operation."""
        self._safe.clear()
        self._unsynced.clear()

    def fail(self, access: Access, chance: float, rng: random.Random) -> None:
        """From now on, make each read or write (as `access` says) fail with this `chance`."""
        if chance:
            self.failures[access] = chance, rng
        else:
            self.failures.pop(access, None)

    def arm(self, operations: int, rng: random.Random) -> None:
        """Cut the power during the n-th operation from now, where n is `operations`, and raise `PowerCut`
        from it.
        """
        self._cut = self.operations + operations, rng

    def cut_power(self, rng: random.Random) -> None:
        """Simulate a power cut, which loses some of the unsynced writes and may tear one.

        Either the earlier writes land and the later ones do not, or, as behind a write cache, each lands or
        not by itself. Nothing lands on top of a failed erase.
        """
        unsynced = self._unsynced
        self._cut = None
        self.restore(self.snapshot())
        if not unsynced:
            return
        last = rng.randint(0, len(unsynced))
        in_order = rng.random() < 0.5
        tears = rng.random() < 0.75
        unerased = set()
        for place, (block, start, data) in enumerate(unsynced):
            if block in unerased:
                continue
            lands = place < last if in_order else place != last and rng.random() < 0.5
            held = self._blocks[block]
            written = b"" if data is None else _programmed(held, start, data)
            if lands:
                self._blocks[block] = written
            elif place == last and tears:
                self._blocks[block] = _torn(held, written, rng)
            if data is None and not lands:
                unerased.add(block)

    def snapshot(self) -> Snapshot:
        """A snapshot of the chip's durable contents, without the unsynced writes."""
        return tuple(self._safe.get(block, held) for block, held in enumerate(self._blocks))

    def restore(self, snapshot: Snapshot) -> None:
        self._blocks = list(snapshot)
        self._safe: dict[int, bytes] = {}  # blocks written since the last sync, as they were then
        self._unsynced: list[tuple[int, int, bytes | None]] = []  # block, start, data or None for an erase

    def used_bytes(self) -> int:
        """The bytes in use, counting each block up to its last byte that is not erased."""
        return sum(map(len, self._blocks))

    def flip_bits(self, bits: int, rng: random.Random) -> None:
        """Flip that many different bits of the written part, or all of it if it has fewer."""
        starts = [0, *accumulate(8 * len(held) for held in self._blocks)]
        for bit in rng.sample(range(starts[-1]), min(bits, starts[-1])):
            block = bisect_right(starts, bit) - 1
            self._blocks[block] = _flipped(self._blocks[block], bit - starts[block])
            if block in self._safe and bit - starts[block] < 8 * len(self._safe[block]):
                self._safe[block] = _flipped(self._safe[block], bit - starts[block])

    def lose_blocks(self, blocks: int, place: float | None, rng: random.Random) -> None:
        """Erase so many written `blocks`, or all if there are fewer, to simulate their loss.

        They are drawn at random. With `place`, they are instead consecutive blocks of the mote's shares, at
        that point from 0 (the oldest) to 1 (the newest).
        """
        written = [block for block, held in enumerate(self._blocks) if len(held) > 1]  # more than a probe
        blocks = min(blocks, len(written))
        if place is None:
            lost = rng.sample(written, blocks)
        else:
            in_log = self._pages_in_order(written)
            first = round(place * max(len(in_log) - blocks, 0))
            lost = [block for _, block in in_log[first : first + blocks]]
        self._put_back(lost, blank(len(self._blocks) * BLOCK_BYTES))

    def _pages_in_order(self, written: list[int]) -> list[tuple[int, int]]:
        chip = Chip(MemoryFlash(tuple(self._blocks)), len(self._blocks) * BLOCK_BYTES, lambda _: None)
        headers = [(header, block) for block in written if (header := chip.header_at(block * BLOCK_BYTES))]
        return sorted((header.block, block) for header, block in headers if header.stream == PAGES_STREAM)

    def revert_blocks(self, blocks: int, earlier: Snapshot, rng: random.Random) -> None:
        """Put so many changed `blocks` back to their contents in the snapshot `earlier`, or all if there are
        fewer.
        """
        changed = [block for block, held in enumerate(self._blocks) if held[1:] != earlier[block][1:]]
        self._put_back(rng.sample(changed, min(blocks, len(changed))), earlier)

    def _put_back(self, blocks: list[int], snapshot: Snapshot) -> None:
        for block in blocks:
            self._blocks[block] = snapshot[block]
            self._safe.pop(block, None)
        self._unsynced = [write for write in self._unsynced if write[0] not in blocks]

    def _check_range(self, offset: int, size: int) -> None:
        if not 0 <= offset <= offset + size <= len(self._blocks) * BLOCK_BYTES:
            raise ValueError(f"{size} bytes at {offset} are outside the flash")

    def _may_fail(self, access: Access) -> None:
        if access in self.failures:
            chance, rng = self.failures[access]
            if rng.random() < chance:
                raise failure_to(access)

    def _note(self, block: int, start: int, data: bytes | None) -> None:
        self._safe.setdefault(block, self._blocks[block])
        self._unsynced.append((block, start, data))

    def _count_operation(self) -> None:
        self.operations += 1
        if self._cut and self.operations >= self._cut[0]:
            self.cut_power(self._cut[1])
            raise PowerCut


def _programmed(held: bytes, start: int, data: bytes) -> bytes:
    end = start + len(data)
    if start >= len(held):
        return held + (ERASED * (start - len(held)) + data).rstrip(ERASED)
    under = held[start:end].ljust(len(data), ERASED)
    data = (int.from_bytes(under) & int.from_bytes(data)).to_bytes(len(data))
    view = memoryview(held)  # so that the block is copied only once
    return b"".join((view[:start], data, view[end:])).rstrip(ERASED)


def _torn(before: bytes, after: bytes, rng: random.Random) -> bytes:
    """The contents of a block whose write was torn: only the first bits have changed, or the last, or any."""
    old, new = (int.from_bytes(state.ljust(BLOCK_BYTES, ERASED)) for state in (before, after))
    changing = old ^ new
    tail = (1 << rng.randint((changing & -changing).bit_length(), changing.bit_length())) - 1
    done = rng.choice([~tail, tail, rng.getrandbits(8 * BLOCK_BYTES)])
    return (old ^ (changing & done)).to_bytes(BLOCK_BYTES).rstrip(ERASED)


def _flipped(held: bytes, bit: int) -> bytes:
    block = bytearray(held.ljust(BLOCK_BYTES, ERASED))
    block[bit // 8] ^= 1 << bit % 8
    return bytes(block).rstrip(ERASED)
