"""Whose a flash is, and how a mote's first image gets onto it once and only once.

The first image says that the mote has never voted, and so can have lost nothing. Given to a mote that has
been used, that is false, and the drone could call an hour complete that is not (docs/design.md). A copy
of the image can always be put back, so each first boot also draws a random *life*, by which the drone knows a
flash that it has met before.
"""

import logging
from collections.abc import Container, Mapping
from functools import partial
from pathlib import Path

from frostline.device.files import sync_folder
from frostline.device.flash import BAD_BLOCKS_MAX, DeviceFlash
from frostline.device.flash_contents import has_store, newest_format, owner_of
from frostline.device.folder import MoteFolder
from frostline.device.image_flash import ERASED, ImageFlash
from frostline.device.randomness import BootRandom
from frostline.device.unread_blocks import take_in_unread
from frostline.device.upgrade import former_owner, is_former, upgrade_mote
from frostline.errors import UserError
from frostline.formats.records import RECORDS, OwnerRecord
from frostline.formats.survey import BLOCK_BYTES, FLASH_BYTES, MoteConfig, mac
from frostline.formats.version import FORMAT, NewerFormat
from frostline.mote.retry import succeeds
from frostline.mote.state import State
from frostline.mote.store.chip import SEGMENTS
from frostline.mote.store.store import deploy

_FINGERPRINT_BYTES = 8
_LEFT = "It was left as it is; give it its own settings, or erase it once the drone has what it holds"
_LIVES = 1 << 42  # six bytes of a reply

_log = logging.getLogger("frostline.mote")


def owner_record(config: MoteConfig) -> OwnerRecord:
    return OwnerRecord(config.mote, 0, mac(config.own_key, b"owner", b"", _FINGERPRINT_BYTES))


def begin_life(store: State, config: MoteConfig) -> None:
    """Durably, if the flash is new, wiped or damaged. May raise OSError."""
    if not (store.owner and store.owner.life):
        store.write(owner_record(config)._replace(life=BootRandom().randrange(1, _LIVES)))


def first_image(config: MoteConfig) -> bytes:
    """The first 256 KB of a new mote's flash. The rest is blank."""
    flash = ImageFlash()
    deploy(flash, config.flash_bytes, RECORDS.pack(owner_record(config)))
    return bytes(flash.image)


def prepare_flash(flash: DeviceFlash, config: MoteConfig, image_path: Path) -> None:
    """Refuse the flash of another mote or release without writing. Move any first image onto it."""
    held = flash.contents()
    owner = former_owner(held) or _owner_of(flash, held) or _owner_of(flash, held + flash.beyond())
    if owner is not None and owner != owner_record(config):
        whose = f"mote {owner.mote}" + (" under another key" if owner.mote == config.mote else "")
        raise UserError(
            f"wrong key: the flash {flash.path} belongs to {whose}, and these settings are for mote"
            f" {config.mote}. {_LEFT}"
        )
    held = upgrade_mote(MoteFolder(image_path.parent), config, flash, held)
    take_in_unread(MoteFolder(image_path.parent), config, flash)
    if not image_path.exists():
        if not held.strip(ERASED):
            _log.warning("the flash is blank, so this mote is behind until it has caught up")
        return
    image = image_path.read_bytes()
    if len(image) != FLASH_BYTES or owner_of(image) != owner_record(config):
        raise UserError(f"{image_path} is damaged, or is another mote's; delete it")
    homes = _homes_of(image, config, flash)
    if _is_blank_but_for(homes, held, flash.bad_blocks):
        _install(flash, homes)
    elif owner is not None:
        _log.warning("this mote has been used, so its first image is deleted and its flash is kept")
    else:
        raise UserError(f"{flash.path} is not blank, and is no mote's flash; erase it if it is the right one")
    # Before the mote boots: from then on the image would be a lie.
    image_path.unlink()
    sync_folder(image_path.parent)


def _owner_of(flash: DeviceFlash, image: bytes) -> OwnerRecord | None:
    """Raises `UserError` if it is of another release, whose blocks this store would take for free ones."""
    if (found := newest_format(image)) > FORMAT:
        raise NewerFormat(f"the flash {flash.path}", found, FORMAT)
    if 0 < found < FORMAT and not (has_store(image) or is_former(image[: flash.size])):
        raise UserError(f"the flash {flash.path} has format {found}, and could not be upgraded. {_LEFT}")
    return owner_of(image)


def _homes_of(image: bytes, config: MoteConfig, flash: DeviceFlash) -> dict[int, bytes]:
    """The image has one block. By number: that, and what may stand for it where its own place is bad."""
    homes = {0: image[:BLOCK_BYTES]}
    for place in range(1, BAD_BLOCKS_MAX + 1):
        deploy(
            moved := ImageFlash(ERASED * flash.size), flash.size, RECORDS.pack(owner_record(config)), place
        )
        block = place * flash.size // BLOCK_BYTES // SEGMENTS
        homes[block] = moved.read(block * BLOCK_BYTES, BLOCK_BYTES)
    return homes


def _is_blank_but_for(homes: Mapping[int, bytes], held: bytes, bad_blocks: Container[int]) -> bool:
    """Or but for a part of them, as a start that was cut short leaves."""
    for block, at in enumerate(range(0, len(held), BLOCK_BYTES)):
        bits = int.from_bytes(homes.get(block, ERASED * BLOCK_BYTES))
        if block not in bad_blocks and int.from_bytes(held[at : at + BLOCK_BYTES]) & bits != bits:
            return False
    return True


def _install(flash: DeviceFlash, homes: Mapping[int, bytes]) -> None:
    def put(block: int) -> None:
        flash.program(block * BLOCK_BYTES, homes[block].rstrip(ERASED))
        flash.sync()

    *others, last = sorted(homes, key=flash.bad_blocks.__contains__)
    if not any(succeeds(partial(put, block)) for block in others):
        put(last)
