"""A mote's flash as a flat file, and what faults do to that file from outside.

Writes stay in the process's memory until `sync`, so SIGKILL drops whatever was not synced. A kill would
hardly ever meet a write, so tearing one takes a brown-out: told by the shared state that its power is
failing, the flash tears one of its next operations, leaves the result in the file, and kills its own process.
"""

import os
import random
import signal
from collections.abc import Callable
from pathlib import Path

from frostline.formats.survey import BLOCK_BYTES, FLASH_BYTES
from frostline.sim.flash import ERASED, Access, MemoryFlash, PowerCut, deployed, failure_to, snapshot_of
from frostline.testbed.process.shared_state import SharedState

_Operation = Callable[[MemoryFlash], None]


class FileFlash:
    """Implements `mote.ports.Flash`."""

    def __init__(self, path: Path, shared: SharedState, mote: int, flash_bytes: int = FLASH_BYTES) -> None:
        self._flash_bytes = flash_bytes
        self._file = os.open(path, os.O_RDWR)
        self._shared = shared
        self._mote = mote
        self.writes = self.erases = 0  # as in `MemoryFlash`
        self._unsynced: list[_Operation] = []
        self._dirty: dict[int, None] = {}  # blocks, in the order of their first unsynced write
        self.may_fail = False  # not in the boot, since nothing would start the process again
        self._load()

    def read(self, offset: int, size: int) -> bytes:
        self._risk("read")
        return self._fresh_chip().read(offset, size)

    def program(self, offset: int, data: bytes) -> None:
        data = bytes(data)
        blocks = range(offset // BLOCK_BYTES, (offset + len(data) - 1) // BLOCK_BYTES + 1)
        self._write(blocks, lambda chip: chip.program(offset, data))
        self.writes += 1

    def erase(self, block: int) -> None:
        self._write(range(block, block + 1), lambda chip: chip.erase(block))
        self.erases += 1

    def sync(self) -> None:
        self._risk("write")
        self._operate(MemoryFlash.sync)
        self.write_out()

    def write_out(self) -> None:
        """Put the unsynced writes into the file, as a write cache may at any time."""
        self._fresh_chip().write_out()
        self._store()
        self._unsynced.clear()
        self._dirty.clear()

    def _risk(self, access: Access) -> None:
        if self.may_fail and random.random() < self._shared.failing[access][self._mote]:
            raise failure_to(access)

    def _write(self, blocks: range, operation: _Operation) -> None:
        self._risk("write")
        self._dirty |= dict.fromkeys(blocks)
        self._operate(operation)
        self._unsynced.append(operation)

    def _operate(self, operation: _Operation) -> None:
        shared = self._shared
        mote = self._mote
        chip = self._fresh_chip()
        if shared.power_left[mote]:
            chip.arm(int(shared.power_left[mote]), random.Random())
            shared.power_left[mote] = 0
        try:
            operation(chip)
        except PowerCut:
            self._store()
            shared.cut_at_s[mote] = shared.now_s()
            shared.switch_off(mote)
            os.kill(os.getpid(), signal.SIGKILL)

    def _fresh_chip(self) -> MemoryFlash:
        if self._shared.flash_edits[self._mote] != self._edits:
            self._load()
        return self._chip

    def _load(self) -> None:
        self._edits = self._shared.flash_edits[self._mote]
        self._chip = MemoryFlash(snapshot_of(os.pread(self._file, self._flash_bytes, 0), self._flash_bytes))
        for operation in self._unsynced:
            operation(self._chip)
        self._shared.flash_bytes[self._mote] = self._chip.used_bytes()

    def _store(self) -> None:
        for block in self._dirty:
            os.pwrite(self._file, self._chip.read(block * BLOCK_BYTES, BLOCK_BYTES), block * BLOCK_BYTES)
        os.fdatasync(self._file)
        self._shared.flash_bytes[self._mote] = self._chip.used_bytes()


def deployed_image(protocol: str, flash_bytes: int) -> bytes:
    return MemoryFlash(deployed(protocol, flash_bytes)).read(0, flash_bytes)


def is_image(path: Path, flash_bytes: int) -> bool:
    return path.exists() and path.stat().st_size >= flash_bytes


def image_in(path: Path, flash_bytes: int) -> bytes:
    """A file that is missing, or was cut short, counts as blank flash."""
    return path.read_bytes() if is_image(path, flash_bytes) else ERASED * flash_bytes


def put_image(path: Path, image: bytes) -> None:
    """Written in full and in place, so that the mote's own writes never need more of the disk."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:  # noqa: PTH123
        file.write(image)
        file.flush()
        os.fdatasync(file)


def corrupt(path: Path, damage: _Operation, flash_bytes: int) -> None:
    """Only the bytes that change are written, since the mote may be writing too. A lost block goes whole."""
    with path.open("r+b", buffering=0) as file:
        before = file.readall()
        chip = MemoryFlash(snapshot_of(before, flash_bytes))
        damage(chip)
        for start in range(0, flash_bytes, BLOCK_BYTES):
            block = chip.read(start, BLOCK_BYTES)
            if before.startswith(block, start):
                continue
            if not block.strip(ERASED):
                os.pwrite(file.fileno(), block, start)
                continue
            for offset, byte in enumerate(block, start):
                if byte != before[offset]:
                    os.pwrite(file.fileno(), bytes([byte]), offset)
