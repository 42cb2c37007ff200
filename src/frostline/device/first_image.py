"""Whose a flash is, and how a mote's first image gets onto it once and only once.

The first image says that the mote has never voted, and so can have lost nothing. Given to a mote that has
been used, that is false, and the drone could call an hour complete that is not (docs/threats.md). A copy
of the image can always be put back, so each first boot also draws a random *life*, by which the drone knows a
flash that it has met before.
"""

import logging
from contextlib import suppress
from pathlib import Path

from frostline.device.files import sync_folder
from frostline.device.flash import ERASED, DeviceFlash, ImageFlash
from frostline.device.randomness import BootRandom
from frostline.errors import Malformed, UserError
from frostline.formats.records import RECORDS, OwnerRecord
from frostline.formats.survey import BLOCK_BYTES, FLASH_BYTES, MoteConfig, mac
from frostline.formats.version import refuse_newer
from frostline.mote.storage.log import FlashLog, newest_format
from frostline.mote.storage.store import Store, deploy

_FINGERPRINT_BYTES = 8
_LIVES = 1 << 42  # six bytes of a reply

_log = logging.getLogger("frostline.mote")


def owner_record(config: MoteConfig) -> OwnerRecord:
    return OwnerRecord(config.mote, 0, mac(config.own_key, b"owner", b"", _FINGERPRINT_BYTES))


def begin_life(store: Store, config: MoteConfig) -> None:
    """Durably, if the flash is new, wiped or damaged. May raise OSError."""
    if not (store.owner and store.owner.life):
        store.write(owner_record(config)._replace(life=BootRandom().randrange(1, _LIVES)), sync=True)


def first_image(config: MoteConfig) -> bytes:
    flash = ImageFlash()
    deploy(flash)
    log = FlashLog(flash)
    log.append(RECORDS.pack(owner_record(config)))
    log.sync()
    return bytes(flash.image)


def prepare_flash(flash: DeviceFlash, config: MoteConfig, image_path: Path) -> None:
    """Refuse another mote's flash, or a newer format, without writing. Move any first image onto it."""
    held = flash.read(0, FLASH_BYTES)
    refuse_newer(f"the flash {flash.path}", newest_format(ImageFlash(held)))
    owner = _owner_of(held)
    if owner is not None and owner != owner_record(config):
        whose = f"mote {owner.mote}" + (" under another key" if owner.mote == config.mote else "")
        raise UserError(
            f"wrong key: the flash {flash.path} belongs to {whose}, and these settings are for mote"
            f" {config.mote}. It was left as it is; give it its own settings, or erase it once the drone has"
            " what it holds"
        )
    if not image_path.exists():
        if not held.strip(ERASED):
            _log.warning("the flash is blank, so this mote is behind until it has caught up")
        return
    image = image_path.read_bytes()
    if len(image) != FLASH_BYTES or _owner_of(image) != owner_record(config):
        raise UserError(f"{image_path} is damaged, or is another mote's; delete it")
    if int.from_bytes(held) & int.from_bytes(image) == int.from_bytes(image):  # blank, or a part of the image
        _install(flash, image)
    elif owner is not None:
        _log.warning("this mote has been used, so its first image is deleted and its flash is kept")
    else:
        raise UserError(f"{flash.path} is not blank, and is no mote's flash; erase it if it is the right one")
    # Before the mote boots: from then on the image would be a lie.
    image_path.unlink()
    sync_folder(image_path.parent)


def _install(flash: DeviceFlash, image: bytes) -> None:
    for start in range(0, FLASH_BYTES, BLOCK_BYTES):
        if block := image[start : start + BLOCK_BYTES].rstrip(ERASED):
            flash.program(start, block)
    flash.sync()


def _owner_of(image: bytes) -> OwnerRecord | None:
    """As `owner_record` makes it."""
    for _, raw in FlashLog(ImageFlash(image)).replay():
        with suppress(Malformed):
            if isinstance(record := RECORDS.unpack(raw), OwnerRecord):
                return record._replace(life=0)
    return None
