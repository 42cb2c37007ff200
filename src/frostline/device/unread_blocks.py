"""The blocks of a former release's flash that an upgrade must not erase, because it may have misread them.

One rule decides: a block is erased only once it has been *read whole*. That takes two things. Every entry in
it passes its checksum, and wherever its entries seem to stop, a bit that is cleared there reads back as
cleared. A read alone cannot show that, since a failing chip may return blank bytes in place of entries.

Every other block is *kept*, however many there are, and the upgrade goes on without them. The file
`unread.img` names them, with the rest of the former flash, which has the fates of their readings.

- The file is written before anything is erased, and the store never erases or writes a block that it names.
- A block leaves the file once it has been read whole, and today's store has each of its readings.

A kept block's codewords are left out, since the mote vouches for nothing from before its upgrade.
"""

import logging
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import NamedTuple

from frostline.device.files import sync_folder, write_private
from frostline.device.flash import DeviceFlash
from frostline.device.flash_contents import records_in
from frostline.device.folder import MoteFolder
from frostline.device.image_flash import ERASED
from frostline.errors import UserError
from frostline.formats.limits import BLOCK_BYTES, FLASH_BYTES, mac
from frostline.formats.survey import MoteConfig
from frostline.mote.events import Telemetry
from frostline.mote.sizes import room_of
from frostline.mote.state import State
from frostline.mote.store.readings import reading_in
from frostline.mote.store.store import NoRoom
from frostline.upgrade.former_mote import SEALED, FormerMote, FormerReading
from frostline.upgrade.ring import BLOCKS, ends_in

_MAC_BYTES = 8
_TAKEN = 0x80  # in the file, added to a block's number
_TESTED, _SET = b"\xfe", b"\x00"  # of an entry's commit marker

_log = logging.getLogger("frostline.mote")


class Unread(NamedTuple):
    """The contents of `unread.img`: the former flash, and which of its blocks are kept."""

    image: bytes = b""  # the former flash, as far as it has been read
    blocks: frozenset[int] = frozenset()
    taken: frozenset[int] = frozenset()  # of those: read whole and taken in, so only their erasure is left

    def hidden_in(self, image: bytes) -> bytes:
        """A copy of the flash `image`, in which each kept block has the contents that the upgrade read from
        it.
        """
        for block in self.blocks:
            image = _with_block(image, block, _block_of(self.image, block))
        return image

    def blanked_in(self, image: bytes) -> bytes:
        for block in self.blocks:
            image = _with_block(image, block, ERASED * BLOCK_BYTES)
        return image


def recall_unread(folder: MoteFolder, config: MoteConfig, flash: DeviceFlash) -> Unread:
    if not folder.unread.exists():
        flash.kept_blocks = frozenset()
        return Unread()
    raw = folder.unread.read_bytes()
    if raw[-_MAC_BYTES:] != _mac_of(body := raw[:-_MAC_BYTES], config):
        raise UserError(
            f"{folder.unread} is damaged, or is another mote's. Move it away to go on without the readings of"
            " any block that the upgrade could not read"
        )
    flash.kept_blocks = frozenset(byte & ~_TAKEN for byte in body[FLASH_BYTES:])
    taken = frozenset(byte & ~_TAKEN for byte in body[FLASH_BYTES:] if byte & _TAKEN)
    return Unread(body[:FLASH_BYTES], flash.kept_blocks, taken)


def note_unread(folder: MoteFolder, config: MoteConfig, flash: DeviceFlash, former: bytes) -> bytes:
    """Test whether each block of an old flash was read whole, and record those that were not in `unread.img`.

    `former` is the image that was read. Returns that image, updated with what the tests read.
    """
    blocks = set(flash.bad_blocks)
    for block in sorted(set(range(BLOCKS)) - blocks):
        contents, is_whole = _test(flash, block, _block_of(former, block))
        former = _with_block(former, block, contents)
        blocks.update(() if is_whole else [block])
    _keep(folder, config, flash, Unread(former, frozenset(blocks)))
    return former


def _test(flash: DeviceFlash, block: int, contents: bytes) -> tuple[bytes, bool]:
    """Test whether a block was read whole, by clearing one bit and reading it back. Return its contents and
    the answer.

    The bit is where the next entry would begin, so it harms no entry that is really there. If the test fails,
    the contents are returned with that place marked as damaged.
    """
    if (ends := ends_in(contents, block)) is None:
        return contents, False
    with suppress(OSError), _unlocked(flash, block):
        for offset in ends:
            flash.program(block * BLOCK_BYTES + offset, _TESTED)
        flash.sync()
        if flash.read(block * BLOCK_BYTES, BLOCK_BYTES) == _with_markers(contents, ends, _TESTED):
            return contents, True
    return _with_markers(contents, ends, _SET), False


def _with_markers(contents: bytes, offsets: list[int], marker: bytes) -> bytes:
    for offset in offsets:
        contents = contents[:offset] + marker + contents[offset + 1 :]
    return contents


@contextmanager
def _unlocked(flash: DeviceFlash, block: int) -> Iterator[None]:
    kept, flash.kept_blocks = flash.kept_blocks, flash.kept_blocks - {block}
    try:
        yield
    finally:
        flash.kept_blocks = kept


def take_in_unread(
    folder: MoteFolder, config: MoteConfig, flash: DeviceFlash, state: State | None = None
) -> bool:
    """Try the kept blocks again, move their readings into today's store, and erase those that read whole.

    This runs at each start, before the mote boots. Whatever fails is tried again later, with the running
    mote's `state`. Returns whether a block is still unread, so that a sensor should wait for its fates.
    Damage that has lasted over a window is not waited for.
    """
    unread, unchanged = recall_unread(folder, config, flash), set()
    for block in sorted(unread.blocks.difference(flash.bad_blocks)):
        with suppress(OSError, UserError, NoRoom):
            contents = flash.read(block * BLOCK_BYTES, BLOCK_BYTES)
            is_reused = bool(records_in(contents, block))  # by today's store, so the flash has been replaced
            if not (is_reused or block in unread.taken):
                if readings := _new_readings(unread.image, _with_block(unread.image, block, contents)):
                    _add_readings(readings, state or State(config, flash, room_of(config), 0, Telemetry()))
                contents, is_whole = _test(flash, block, contents)
                taken = unread.taken.union([block] if is_whole else ())
                later = Unread(_with_block(unread.image, block, contents), unread.blocks, taken)
                if later == unread:
                    unchanged.add(block)
                else:
                    unread = _keep(folder, config, flash, later)
            if block in unread.taken and not is_reused:
                with _unlocked(flash, block):
                    flash.erase(block)
                    flash.sync()
            if block in unread.taken or is_reused:
                rest = Unread(unread.image, unread.blocks - {block}, unread.taken - {block})
                unread = _keep(folder, config, flash, rest)
    if unread.blocks and not state:
        _log.warning("blocks %s of the flash wait to be upgraded, with their readings", sorted(unread.blocks))
    if state and unchanged and unchanged == unread.blocks:
        return 0 <= state.now_s - FormerMote(unread.image).state.monotonic_s <= config.window_s
    return bool(unread.blocks)


def _new_readings(before: bytes, after: bytes) -> list[FormerReading]:
    if after == before:
        return []
    known = FormerMote(before).readings
    return [one for key, one in FormerMote(after).readings.items() if key not in known]


def _add_readings(readings: list[FormerReading], state: State) -> None:
    state.store.chip.try_worn()  # a block that was kept took no writes, and may have been freed since
    own = state.store.readings
    had = {reading_in(one.record): one.position for one in own.stream.entries() if one.record}
    for one in readings:
        position = had[one.raw] if one.raw in had else state.store.add_reading(one.raw, state.now_s)
        if one.fate == SEALED:
            own.seal(position)


def _keep(folder: MoteFolder, config: MoteConfig, flash: DeviceFlash, unread: Unread) -> Unread:
    if unread.blocks:
        body = unread.image + bytes(one | _TAKEN * (one in unread.taken) for one in sorted(unread.blocks))
        write_private(folder.unread, body + _mac_of(body, config))
    elif folder.unread.exists():
        folder.unread.unlink()
        sync_folder(folder.path)
    flash.kept_blocks = unread.blocks
    return unread


def _block_of(image: bytes, block: int) -> bytes:
    return image[block * BLOCK_BYTES : (block + 1) * BLOCK_BYTES]


def _with_block(image: bytes, block: int, contents: bytes) -> bytes:
    return image[: block * BLOCK_BYTES] + contents + image[(block + 1) * BLOCK_BYTES :]


def _mac_of(body: bytes, config: MoteConfig) -> bytes:
    return mac(config.own_key, b"unread", body, _MAC_BYTES)
