"""A real device's flash: an MTD partition, or a file. Both implement `mote.ports.Flash`."""

import errno
import fcntl
import logging
import os
import stat
import struct
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from math import inf
from pathlib import Path

from frostline.device.files import OWNER_ONLY, is_private, open_locked, sync_folder
from frostline.device.flash_contents import has_store, records_in
from frostline.device.image_flash import ERASED, ImageFlash, programmed
from frostline.errors import UserError
from frostline.formats.limits import BLOCK_BYTES, FLASH_BYTES, FLASH_BYTES_MAX
from frostline.mote.ports import BadBlock
from frostline.mote.retry import succeeds
from frostline.mote.store.chip import readable_part
from frostline.upgrade.ring import has_ring, unused_from

# From the kernel's mtd/mtd-abi.h. The numbers of the ioctls are those of x86, Arm and RISC-V.
_MEMGETINFO = 0x80204D01
_MEMERASE = 0x40084D02
_MTD_INFO = struct.Struct("BIIIIIQ")  # type, flags, size, erase size, write size, and two more
_MTD_BIT_WRITEABLE = 0x800

BAD_BLOCKS_MAX = 8  # more are a fault of the whole chip, which may pass

_COMPLAIN_EVERY_S = 60.0
_READS_MAX = 3  # of a block at the start, before the mote goes without it
_SYNCS_MAX = 5  # fewer than the store's tries, each of which programs its bytes again

_log = logging.getLogger("frostline.mote")


class _Device:
    """What the two kinds share: the locked descriptor, saying so when it fails, and bad blocks."""

    def __init__(self, path: Path, descriptor: int, size: int) -> None:
        self.path = path
        self.size = size  # that the mote uses
        self._device_bytes = size
        self.last_error = ""  # since the daemon started
        self.bad_blocks: frozenset[int] = frozenset()  # that could not be read at the start
        self.kept_blocks: frozenset[int] = frozenset()  # that must not be changed (unread_blocks.py)
        self._descriptor = descriptor
        self._is_read_only = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY
        self._complained_s = -inf

    def close(self) -> None:
        os.close(self._descriptor)

    def check(self) -> None:
        """Raise `OSError` if it must not be written."""

    def skip_bad_blocks(self, is_new: bool = False) -> None:
        """Find the blocks that cannot be read. The store goes on without them, and leaves them alone.

        Unless the flash `is_new`, or is being rewritten from a file, they may be all that it has.
        """
        blocks = self.size // BLOCK_BYTES
        self.bad_blocks = frozenset(block for block in range(blocks) if not self._can_read(block))
        if not self.bad_blocks or has_store(image := self.contents()):
            return
        if not has_ring(image):
            if is_new and len(self.bad_blocks) <= BAD_BLOCKS_MAX:
                return
            raise OSError(errno.EIO, self.last_error)
        if len(self.bad_blocks) > BAD_BLOCKS_MAX and min(self.bad_blocks) < unused_from(image):
            with self._doing("upgrade"):
                raise OSError(
                    errno.EIO,
                    f"block {min(self.bad_blocks)} cannot be read, and nor can {len(self.bad_blocks) - 1}"
                    " more; to go on without them, give the daemon a copy made by"
                    f" `dd bs={BLOCK_BYTES} count={blocks} conv=noerror,sync`",
                )

    def contents(self) -> bytes:
        """All of it, with zeros for what cannot be read of the `bad_blocks`."""
        return b"".join(
            readable_part(self._read, at)
            if at // BLOCK_BYTES in self.bad_blocks
            else self._read(at, BLOCK_BYTES)
            for at in range(0, self.size, BLOCK_BYTES)
        )

    def beyond(self) -> bytes:
        """The rest of a chip that is larger than this mote needs, which another may have used."""
        with suppress(OSError):
            return os.pread(self._descriptor, min(self._device_bytes, FLASH_BYTES_MAX) - self.size, self.size)
        return b""

    def is_whole_again(self) -> bool:
        """Whether it was read-only or had bad blocks, and a boot would now find it otherwise."""
        if self._is_read_only:
            return succeeds(lambda: os.close(os.open(self.path, os.O_RDWR)), tries=1)
        return any(map(self._can_read, self.bad_blocks))

    def _check_not_kept(self, block: int) -> None:
        if block in self.kept_blocks:
            raise BadBlock(errno.EIO, f"block {block} waits to be upgraded")

    def _can_read(self, block: int) -> bool:
        return succeeds(partial(self._read, block * BLOCK_BYTES, BLOCK_BYTES), _READS_MAX)

    def _read(self, offset: int, size: int) -> bytes:
        with self._doing("read"):
            if len(data := os.pread(self._descriptor, size, offset)) < size:
                raise OSError(errno.EIO, "it has become too short")
            return data

    def _write(self, offset: int, data: bytes) -> None:
        if self._is_read_only:
            raise OSError(errno.EROFS, os.strerror(errno.EROFS))
        while data:
            written = os.pwrite(self._descriptor, data, offset)
            if not written:
                raise OSError(errno.EIO, "it takes no more bytes")
            offset += written
            data = data[written:]

    @contextmanager
    def _doing(self, operation: str) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            self.last_error = f"cannot {operation} {self.path}: {error.strerror}"
            if time.monotonic() >= self._complained_s + _COMPLAIN_EVERY_S:
                self._complained_s = time.monotonic()
                _log.error(
                    "the flash is failing: %s. While all of it does,"
                    " this mote refuses readings and does not vote",
                    self.last_error,
                )
            raise


class MtdFlash(_Device):
    """The start of a NOR partition. The kernel's writes and erases are done when they return.

    Worn NOR may fail without a word, so each is read back.
    """

    def __init__(self, path: Path, descriptor: int, size: int = FLASH_BYTES) -> None:
        super().__init__(path, descriptor, size)
        try:
            info = fcntl.ioctl(descriptor, _MEMGETINFO, bytes(_MTD_INFO.size))
        except OSError as error:
            raise UserError(f"{path} is not an MTD device; /proc/mtd lists those that are") from error
        _, flags, self._device_bytes, erase_bytes, write_bytes, _, _ = _MTD_INFO.unpack(info)
        if not flags & _MTD_BIT_WRITEABLE or write_bytes != 1:
            raise UserError(f"{path} cannot program single bits as NOR flash does; use a file on it instead")
        if self._device_bytes < size or BLOCK_BYTES % erase_bytes:
            raise UserError(
                f"{path} has {self._device_bytes:,} bytes in erase blocks of {erase_bytes:,},"
                f" and a mote needs {size:,} in blocks of {BLOCK_BYTES:,} or less"
            )
        if os.fstat(descriptor).st_mode & stat.S_IRWXO:  # its group is how the daemon's user is let in
            raise UserError(f"{path} holds keys, but every user may read or change it; run `chmod o= {path}`")

    def read(self, offset: int, size: int) -> bytes:
        return self._read(offset, size)

    def program(self, offset: int, data: bytes) -> None:
        self.check()
        self._check_not_kept(offset // BLOCK_BYTES)
        expected = programmed(self.read(offset, len(data)), data)
        with self._doing("program"):
            self._write(offset, expected)
            self._verify(offset, expected)

    def erase(self, block: int) -> None:
        self.check()
        self._check_not_kept(block)
        with self._doing("erase"):
            fcntl.ioctl(self._descriptor, _MEMERASE, struct.pack("II", block * BLOCK_BYTES, BLOCK_BYTES))
            self._verify(block * BLOCK_BYTES, ERASED * BLOCK_BYTES)

    def sync(self) -> None:
        pass

    def _verify(self, offset: int, expected: bytes) -> None:
        if os.pread(self._descriptor, len(expected), offset) != expected:
            raise OSError(errno.EIO, f"block {offset // BLOCK_BYTES} reads back wrong")


class FileFlash(_Device):
    """A file. Blocks that were written stay in memory until a `sync` has succeeded.

    After a failed fsync Linux forgets which pages it has yet to write, and the next one succeeds without
    them. So every `sync` writes those blocks again. One whose own write fails, or whose syncs keep failing,
    is given up, so that it holds up no other.

    Others can get at a file. It fails like a chip once it is not the one that the next start would open, or
    has records that this process did not write, as a restored backup may. To lose records is only damage.
    """

    def __init__(self, path: Path, descriptor: int, size: int = FLASH_BYTES) -> None:
        super().__init__(path, descriptor, size)
        self._unsynced: dict[int, bytes] = {}  # by block
        self._touched: dict[int, tuple[int, int]] = {}  # of each of those: the start and end of its changes
        self._failed_syncs = 0  # in a row
        self._known: dict[int, bytes] = {}  # each block, as `check` first read it or it was last written
        self._half_written: set[int] = set()  # by a `sync` that failed, so they may hold the old or the new
        self._changed_ns: int | None = None  # the file's time, when it was last found to have nothing else
        found = os.fstat(descriptor).st_size
        # A new or half-made file is written in full, so that it never needs more of the disk.
        if found < size and not self._read(0, found).strip(ERASED):
            try:
                self._write(0, ERASED * size)
                os.fsync(descriptor)
                sync_folder(path.parent)
            except OSError as error:
                raise UserError(f"cannot make the flash {path}: {error.strerror}; make room") from error
        elif found != size:
            mend = f". If this one was cut short, `truncate -s {size}` saves what is left of it"
            raise UserError(
                f"{path} has {found:,} bytes, and a mote's flash has {size:,} in this survey;"
                f" give another file{mend if found < size else ''}"
            )

    def check(self) -> None:
        """It also shuts other users out, so call it only once the file is known to be this mote's flash."""
        super().check()
        with self._doing("use"):
            self._keep_private()
            self._check_same_file()
            if (changed_ns := os.fstat(self._descriptor).st_mtime_ns) != self._changed_ns:
                self._check_nothing_added()
                self._changed_ns = changed_ns

    def read(self, offset: int, size: int) -> bytes:
        if not self._unsynced:
            return self._read(offset, size)
        blocks = b"".join(map(self._block, _blocks_of(offset, size)))
        return blocks[offset % BLOCK_BYTES :][:size]

    def program(self, offset: int, data: bytes) -> None:
        self._check_not_kept(offset // BLOCK_BYTES)
        numbers = _blocks_of(offset, len(data))
        blocks = ImageFlash(b"".join(map(self._block, numbers)))
        blocks.program(offset % BLOCK_BYTES, data)
        for place, number in enumerate(numbers):
            start = offset - number * BLOCK_BYTES
            self._change(number, blocks.read(place * BLOCK_BYTES, BLOCK_BYTES), start, start + len(data))

    def erase(self, block: int) -> None:
        self._check_not_kept(block)
        self._change(block, ERASED * BLOCK_BYTES, 0, BLOCK_BYTES)

    def _change(self, number: int, block: bytes, start: int, end: int) -> None:
        before = self._touched[number] if number in self._unsynced else (start, end)
        self._touched[number] = max(min(start, before[0]), 0), max(end, before[1])
        self._unsynced[number] = block

    def sync(self) -> None:
        self.check()
        with self._doing("write"):
            for number in list(self._unsynced):
                self._half_written.add(number)
                block = self._unsynced.pop(number)
                (start, end), known = self._touched[number], self._known.get(number, block)
                self._write(number * BLOCK_BYTES + start, block[start:end])  # the rest may have been misread
                self._known[number] = known[:start] + block[start:end] + known[end:]
                self._unsynced[number] = block
            self._changed_ns = os.fstat(self._descriptor).st_mtime_ns
            self._make_durable()
        self._half_written -= self._unsynced.keys()
        self.check()
        self._unsynced.clear()

    def _make_durable(self) -> None:
        try:
            os.fdatasync(self._descriptor)
            self._failed_syncs = 0
        except OSError:
            self._failed_syncs += 1
            if self._failed_syncs >= _SYNCS_MAX:
                self._unsynced.clear()
            raise

    def _keep_private(self) -> None:
        if is_private(os.fstat(self._descriptor)):
            return
        try:
            os.fchmod(self._descriptor, OWNER_ONLY)
        except OSError as error:
            why = "it holds keys, but is open to other users; give it to the daemon's user, with mode 600"
            raise OSError(error.errno, why) from error
        _log.warning("%s is now private. If it held a new mesh key, others may know that key", self.path)

    def _check_same_file(self) -> None:
        opened = os.fstat(self._descriptor)
        if not (self.path.exists() and os.path.samestat(opened, self.path.stat())):
            raise OSError(errno.ESTALE, "it has been replaced or removed; put it back, or restart the daemon")
        if opened.st_size != self.size:
            raise OSError(errno.ESTALE, "its size has been changed; restart the daemon")

    def _check_nothing_added(self) -> None:
        for number in range(self.size // BLOCK_BYTES):
            try:
                block = self._read(number * BLOCK_BYTES, BLOCK_BYTES)
            except OSError:
                continue
            known = self._known.setdefault(number, block)
            if block == known or number in self._half_written:
                continue
            if not records_in(block, number) <= records_in(known, number):
                raise OSError(errno.ESTALE, "another flash has been copied over it; restart the daemon")

    def _block(self, number: int) -> bytes:
        return self._unsynced.get(number) or self._read(number * BLOCK_BYTES, BLOCK_BYTES)


DeviceFlash = MtdFlash | FileFlash


def open_flash(path: Path, size: int = FLASH_BYTES) -> DeviceFlash:
    """It is this process's alone until it is closed. A file that does not exist is made, and is blank."""
    # A mistyped device must not become a file in memory, which the next boot would find gone.
    flags = os.O_RDWR if path.resolve().is_relative_to("/dev") else os.O_RDWR | os.O_CREAT
    if_taken = "another daemon, and two would ruin it; stop that one first"
    try:
        descriptor = open_locked(path, flags, if_taken)
    except OSError as error:  # a failing card is made read-only, and its mote can still answer the drone
        is_protected = error.errno == errno.EACCES and os.access(path, os.W_OK)  # as an MTD partition can be
        if not (is_protected or (error.errno == errno.EROFS and path.exists())):
            raise
        descriptor = open_locked(path, os.O_RDONLY, if_taken)
    try:
        mode = os.fstat(descriptor).st_mode
        if not stat.S_ISCHR(mode) and not stat.S_ISREG(mode):
            raise UserError(f"{path} cannot be a flash; give a file, or a device such as /dev/mtd0")
        return (MtdFlash if stat.S_ISCHR(mode) else FileFlash)(path, descriptor, size)
    except BaseException:
        os.close(descriptor)
        raise


def _blocks_of(offset: int, size: int) -> range:
    return range(offset // BLOCK_BYTES, -(-(offset + size) // BLOCK_BYTES))
