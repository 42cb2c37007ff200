"""Upgrading the flash of a former release, with a power cut allowed at any instant.

A full flash has no room for a second copy of itself. So its old and new images first go into one file of the
mote's folder. The flash is rewritten from that, from the beginning if need be. The file is deleted only once
all of the new image has been read back. Blocks that may have been misread are left as they are
(unread_blocks.py).
"""

import logging
from collections.abc import Callable, Collection
from contextlib import suppress
from functools import partial
from pathlib import Path

from frostline.device.files import sync_folder, write_private
from frostline.device.flash import BAD_BLOCKS_MAX, DeviceFlash
from frostline.device.flash_contents import has_store, records_in
from frostline.device.folder import MoteFolder
from frostline.device.image_flash import ERASED, ImageFlash
from frostline.device.settings_file import format_of, read_settings, write_settings
from frostline.device.stamp import is_from_before_stamps, stamp
from frostline.device.unread_blocks import note_unread, recall_unread
from frostline.errors import UserError
from frostline.formats.limits import BLOCK_BYTES, FLASH_BYTES, mac
from frostline.formats.reading import describe_reading, salt_of, sign_reading
from frostline.formats.records import OwnerRecord
from frostline.formats.survey import MoteConfig
from frostline.formats.version import FORMAT, FORMER_FORMATS
from frostline.mote.store.store import NoRoom
from frostline.upgrade.flash import write_store
from frostline.upgrade.former_mote import FormerMote
from frostline.upgrade.ring import LOSS, has_ring, read_ring

_MAC_BYTES = 8

_log = logging.getLogger("frostline.mote")


def is_former(image: bytes) -> bool:
    """Whether the image is a former release's flash.

    Beside any of today's blocks, former ones are only damage.
    """
    return len(image) == FLASH_BYTES and not has_store(image) and has_ring(image)


def former_owner(image: bytes) -> OwnerRecord | None:
    """The record of which mote a former release's image belongs to, or None. Its `life` is set to 0."""
    owner = FormerMote(image).owner if is_former(image) else None
    return owner and OwnerRecord(*owner)._replace(life=0)


def upgraded(image: bytes, config: MoteConfig, bad_blocks: Collection[int] = ()) -> bytes:
    write_store(FormerMote(image), config, flash := ImageFlash(), bad_blocks)
    return bytes(flash.image)


def upgrade_file(path: Path, config: MoteConfig) -> None:
    """Upgrade the flash file of a testbed's mote that is off, if need be.

    The file is replaced in one step.
    """
    if is_former(held := path.read_bytes()):
        write_private(path, upgraded(held, config))


def upgrade_mote(folder: MoteFolder, config: MoteConfig, flash: DeviceFlash, held: bytes) -> bytes:
    """Upgrade the mote's flash and folder if need be, and return what the flash has afterwards.

    `held` is what the flash has now. It must be no other mote's.
    """
    old, new = _read_images(folder, config)
    first = folder.first_image.read_bytes() if folder.first_image.exists() else b""
    bits = int.from_bytes(first)
    is_unused = is_former(first) and int.from_bytes(held) & bits == bits
    unread = recall_unread(folder, config, flash)
    if new:
        is_due = is_former(held) and _is_outrun(old, held, unread.hidden_in(held))
    else:  # a misreading may hide all of the ring, or all of today's store beside the blocks that were kept
        is_owed = bool(old) or format_of(folder.settings) in FORMER_FORMATS
        is_due = is_former(held if is_owed else unread.blanked_in(held))
        is_due |= is_owed and not (first or has_store(held))
    if not (is_due or new or is_former(first)):
        if format_of(folder.settings) < FORMAT:  # 0.4.0 and 0.5.0 would misread what this release adds
            with suppress(OSError, UserError):  # a disk that takes no writes stops no mote
                _upgrade_settings(folder)
        return held
    _refuse_anothers_readings(held, config, flash)
    _upgrade_settings(folder)
    if is_unused and held.strip(ERASED):  # its first start was cut short
        _keep_images(folder, config, old := held, new := upgraded(first, config))
    elif is_due:
        _keep_images(folder, config, held, b"")
        old = note_unread(folder, config, flash, held)
        new = _redo(folder, config, flash, old, flash.kept_blocks)
    if is_former(first):
        write_private(folder.first_image, upgraded(first, config))
    if new:
        held = (
            held if _has_more(held, new) else _rewrite(flash, new, partial(_redo, folder, config, flash, old))
        )
        folder.upgrade.unlink()
        sync_folder(folder.path)
    return held


def _upgrade_settings(folder: MoteFolder) -> None:
    """Write the mote's settings in today's format, after which no former release starts.

    The stamp goes first, since only the old settings show that the folder is owed one.
    """
    if is_from_before_stamps(folder):
        stamp(folder)
    write_settings(folder.settings, read_settings(folder.settings))


def _refuse_anothers_readings(held: bytes, config: MoteConfig, flash: DeviceFlash) -> None:
    """Raise `UserError` if a former release's flash that names no owner has only another mote's readings.

    The record that names the owner may be in a block that cannot be read.
    """
    readings = FormerMote(held).readings if is_former(held) and not former_owner(held) else {}
    if readings and not any(_is_own(one.raw, config) for one in readings.values()):
        raise UserError(f"wrong key: the flash {flash.path} has another mote's readings; give it its own")


def _is_own(raw: bytes, config: MoteConfig) -> bool:
    reading, _, at_s, payload = describe_reading(raw)
    return raw == sign_reading(config.own_key, config.mote, salt_of(reading), at_s, payload)


def _is_outrun(old: bytes, held: bytes, seen: bytes) -> bool:
    """Whether the former release has written to the flash since the upgrade saved its image as `old`.

    `held` is the flash now. `seen` is the same, with any unreadable blocks as the upgrade first saw them.
    """
    saved, now, unkept = ({*read_ring(image).records} - {LOSS} for image in (old, held, seen))
    return saved < now or not unkept <= saved


def _keep_images(folder: MoteFolder, config: MoteConfig, old: bytes, new: bytes) -> None:
    write_private(folder.upgrade, old + new + _mac_of(old + new, config))


def _redo(
    folder: MoteFolder, config: MoteConfig, flash: DeviceFlash, old: bytes, bad_blocks: Collection[int]
) -> bytes:
    """Make the upgraded image with nothing in `bad_blocks`, save it in the folder, and return it."""
    try:
        new = upgraded(old, config, bad_blocks) if has_ring(old) else ERASED * FLASH_BYTES
    except (NoRoom, OSError):  # only its room can fail an image in memory
        raise _cannot_upgrade(flash, bad_blocks) from None
    _keep_images(folder, config, old, new)
    return new


def _cannot_upgrade(flash: DeviceFlash, blocks: Collection[int]) -> UserError:
    return UserError(
        f"cannot upgrade the flash {flash.path}: blocks {sorted(blocks)} are damaged, or do not keep what is"
        " written. Start the daemon again. If that lasts, erase those blocks, or give it another flash"
    )


def _read_images(folder: MoteFolder, config: MoteConfig) -> tuple[bytes, bytes]:
    """The saved old and new images. There is no new image until the blocks of the flash have been tested."""
    if not folder.upgrade.exists():
        return b"", b""
    raw = folder.upgrade.read_bytes()
    if raw[-_MAC_BYTES:] != _mac_of(images := raw[:-_MAC_BYTES], config):
        raise UserError(
            f"{folder.upgrade} is damaged, or is another mote's. If an upgrade of this one was cut short, put"
            f" the file's first {FLASH_BYTES:,} bytes back on the flash; then move the file away"
        )
    return images[:FLASH_BYTES], images[FLASH_BYTES:]


def _mac_of(images: bytes, config: MoteConfig) -> bytes:
    return mac(config.own_key, b"upgrade", images, _MAC_BYTES)


def _has_more(held: bytes, new: bytes) -> bool:
    """Whether the flash (`held`) has records that the upgraded image `new` lacks.

    The mote has then run since its upgrade, so the saved images must have come back from a backup.
    """
    return any(
        records_in(held[at : at + BLOCK_BYTES], index) - records_in(new[at : at + BLOCK_BYTES], index)
        for index, at in enumerate(range(0, FLASH_BYTES, BLOCK_BYTES))
    )


def _block_of(image: bytes, block: int) -> bytes:
    return image[block * BLOCK_BYTES : (block + 1) * BLOCK_BYTES].rstrip(ERASED)


def _rewrite(flash: DeviceFlash, image: bytes, without: Callable[[Collection[int]], bytes]) -> bytes:
    """Write `image` to the flash, read it back, and return the image that was written.

    If some blocks turn out to be worn, `without` is called to make an image that leaves them empty.
    """
    blocks, worn = range(FLASH_BYTES // BLOCK_BYTES), set[int]()
    while len(worn) <= BAD_BLOCKS_MAX:
        _erase_for(flash, image, worn)
        if any(_block_of(image, block) for block in worn):
            image = without(flash.bad_blocks | flash.kept_blocks | worn)
        used = {block: data for block in blocks if (data := _block_of(image, block))}
        for block, data in used.items():
            flash.program(block * BLOCK_BYTES, data)
        flash.sync()
        if not (wrong := {block for block, data in used.items() if _read_back(flash, block) != data}):
            _log.info("the flash %s was of an earlier release, and has been upgraded", flash.path)
            return image
        worn |= wrong
    raise _cannot_upgrade(flash, worn)


def _erase_for(flash: DeviceFlash, image: bytes, worn: set[int]) -> None:
    """Erase the flash for `image`, and add the blocks that fail to `worn`."""
    for block in range(FLASH_BYTES // BLOCK_BYTES):
        try:
            if _block_of(image, block) or block not in {*flash.bad_blocks, *flash.kept_blocks}:
                flash.erase(block)  # also one that reads as blank, since an erase that was cut short may
                flash.sync()
        except OSError:
            worn.add(block)
            if len(worn) > BAD_BLOCKS_MAX:
                raise


def _read_back(flash: DeviceFlash, block: int) -> bytes:
    with suppress(OSError):
        return flash.read(block * BLOCK_BYTES, BLOCK_BYTES).rstrip(ERASED)
    return b""
