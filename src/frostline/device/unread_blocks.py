"""Blocks of a former release that its upgrade could not read, or may have misread.

The upgrade goes on without them, as if they were lost. But the error may pass. So a file of the mote's folder
names them, with the rest of the former flash, which has the fates of their readings. These things hold:

- The file is written before the flash is, and a block that it names is never erased or written.
- A block leaves the file only once it has been read whole, and today's store has each of its readings.

Its codewords are left out, since the mote vouches for nothing from before its upgrade.
"""

import logging
from contextlib import suppress
from typing import NamedTuple

from frostline.device.files import sync_folder, write_private
from frostline.device.flash import BAD_BLOCKS_MAX, DeviceFlash
from frostline.device.folder import MoteFolder
from frostline.errors import UserError
from frostline.formats.limits import BLOCK_BYTES, FLASH_BYTES, mac
from frostline.formats.reading import describe_reading, salt_of, sign_reading
from frostline.formats.survey import MoteConfig
from frostline.mote.events import Telemetry
from frostline.mote.sizes import room_of
from frostline.mote.state import State
from frostline.mote.store.readings import reading_in
from frostline.mote.store.store import NoRoom
from frostline.upgrade.former_mote import SEALED, FormerMote
from frostline.upgrade.ring import damaged_blocks, unused_from

_MAC_BYTES = 8

_log = logging.getLogger("frostline.mote")


class Unread(NamedTuple):
    """What the file has."""

    image: bytes = b""  # the former flash, as far as it has been read
    blocks: frozenset[int] = frozenset()

    def hidden_in(self, image: bytes) -> bytes:
        """With those blocks as the upgrade saw them."""
        for block in self.blocks:
            image = _with_block(image, block, self.image[block * BLOCK_BYTES :][:BLOCK_BYTES])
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
    flash.kept_blocks = frozenset(body[FLASH_BYTES:])
    return Unread(body[:FLASH_BYTES], flash.kept_blocks)


def note_unread(folder: MoteFolder, config: MoteConfig, flash: DeviceFlash, former: bytes) -> None:
    """Before an upgrade from that image writes anything."""
    blocks = frozenset(block for block in flash.bad_blocks if block < unused_from(former))
    # A first image that was cut short has nothing to give.
    if not folder.first_image.exists():
        damaged = [block for block in damaged_blocks(former) if block not in flash.bad_blocks]
        blocks = blocks.union(damaged[: max(BAD_BLOCKS_MAX - len(flash.bad_blocks), 0)])
    readings = FormerMote(former).readings if blocks else {}  # since its owner's name may be unread
    if readings and not any(_is_own(one.raw, config) for one in readings.values()):
        raise UserError(f"wrong key: the flash {flash.path} has another mote's readings; give it its own")
    _keep(folder, config, flash, Unread(former, blocks))


def take_in_unread(
    folder: MoteFolder, config: MoteConfig, flash: DeviceFlash, state: State | None = None
) -> bool:
    """At each start, before the mote boots. What fails is tried again with the running mote's `state`.

    Return whether a sensor should wait for a block. It need not for damage that has outlasted a window.
    """
    unread, unchanged = recall_unread(folder, config, flash), set()
    for block in sorted(unread.blocks.difference(flash.bad_blocks)):
        with suppress(OSError, UserError, NoRoom):
            contents = flash.read(block * BLOCK_BYTES, BLOCK_BYTES)
            image = _with_block(unread.image, block, contents)
            if image == unread.image and block in damaged_blocks(image):
                unchanged.add(block)
                continue
            into = state or State(config, flash, room_of(config), 0, Telemetry())
            _add_readings(FormerMote(unread.image), FormerMote(image), into)
            rest = Unread(image, unread.blocks - {block}.difference(damaged_blocks(image)))
            _keep(folder, config, flash, rest)
            unread = rest
    if unread.blocks and not state:
        _log.warning("blocks %s of the flash wait to be upgraded, with their readings", sorted(unread.blocks))
    if state and unchanged and unchanged == unread.blocks:
        return 0 <= state.now_s - FormerMote(unread.image).state.monotonic_s <= config.window_s
    return bool(unread.blocks)


def _add_readings(before: FormerMote, after: FormerMote, state: State) -> None:
    own = state.store.readings
    had = {reading_in(one.record): one.position for one in own.stream.entries() if one.record}
    for key, one in after.readings.items():
        if key not in before.readings:
            position = had[one.raw] if one.raw in had else state.store.add_reading(one.raw, state.now_s)
            if one.fate == SEALED:
                own.seal(position)


def _keep(folder: MoteFolder, config: MoteConfig, flash: DeviceFlash, unread: Unread) -> None:
    if unread.blocks:
        body = unread.image + bytes(sorted(unread.blocks))
        write_private(folder.unread, body + _mac_of(body, config))
    elif folder.unread.exists():
        folder.unread.unlink()
        sync_folder(folder.path)
    flash.kept_blocks = unread.blocks


def _is_own(raw: bytes, config: MoteConfig) -> bool:
    reading, _, at_s, payload = describe_reading(raw)
    return raw == sign_reading(config.own_key, config.mote, salt_of(reading), at_s, payload)


def _with_block(image: bytes, block: int, contents: bytes) -> bytes:
    return image[: block * BLOCK_BYTES] + contents + image[(block + 1) * BLOCK_BYTES :]


def _mac_of(body: bytes, config: MoteConfig) -> bytes:
    return mac(config.own_key, b"unread", body, _MAC_BYTES)
