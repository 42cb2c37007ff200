"""What a device must know of a flash's bytes before a mote has booted on them. Nothing here writes.

Each block is read by itself, so a flash is known whatever size it was made for.
"""

from collections.abc import Iterator
from contextlib import suppress

from frostline.device.image_flash import ImageFlash
from frostline.errors import Malformed
from frostline.formats.records import RECORDS, OwnerRecord
from frostline.formats.survey import BLOCK_BYTES, FLASH_BYTES
from frostline.mote.store import registers
from frostline.mote.store.chip import Chip
from frostline.mote.store.stream import REGISTERS, Stream


def has_store(image: bytes) -> bool:
    return any(map(_by_blocks(ImageFlash(image)).header_at, range(0, len(image), BLOCK_BYTES)))


def newest_format(image: bytes) -> int:
    """The newest format of any block in the image, or 0 if no release has written there."""
    return max(map(_by_blocks(ImageFlash(image)).format_at, range(0, len(image), BLOCK_BYTES)))


def owner_of(image: bytes) -> OwnerRecord | None:
    """The record of which mote the flash image belongs to, or None.

    The flash's random id in that record (`life`) is set to 0.
    """
    chip = _by_blocks(ImageFlash(image))
    for index in range(len(image) // BLOCK_BYTES):
        for raw in _records_in(chip, index, REGISTERS):
            with suppress(Malformed):
                if raw[0] == registers.OWNER and isinstance(record := RECORDS.unpack(raw[1:]), OwnerRecord):
                    return record._replace(life=0)
    return None


def records_in(block: bytes, index: int) -> set[bytes]:
    """The records in one block, whose place on the flash is `index`."""
    return set(_records_in(_by_blocks(_LoneBlock(block)), index))


class _LoneBlock(ImageFlash):
    """A flash on which one block appears at every place."""

    def read(self, offset: int, size: int) -> bytes:
        return super().read(offset % BLOCK_BYTES, size)


def _by_blocks(flash: ImageFlash) -> Chip:
    """A `Chip` over this flash that treats each block by itself, so that it works for a flash of any size."""
    return Chip(flash, FLASH_BYTES, lambda _: None)


def _records_in(chip: Chip, index: int, kind: int | None = None) -> Iterator[bytes]:
    if (header := chip.header_at(index * BLOCK_BYTES)) and kind in (None, header.stream):
        stream = Stream(chip, header.stream)
        stream.claim(index, header)
        stream.find_head()
        yield from (one.record for one in stream.entries(header.block * BLOCK_BYTES) if one.record)
