"""What a device must know of a flash's bytes before a mote has booted on them. Nothing here writes.

Each block is read by itself, so a flash is known whatever size it was made for.
"""

from collections.abc import Collection, Iterator
from contextlib import suppress

from frostline.device.image_flash import ImageFlash
from frostline.errors import Malformed
from frostline.formats.records import RECORDS, OwnerRecord
from frostline.formats.survey import BLOCK_BYTES, FLASH_BYTES
from frostline.mote.store import registers
from frostline.mote.store.chip import Chip
from frostline.mote.store.store import REGISTERS, streams_on
from frostline.mote.store.stream import Stream


def has_store(image: bytes) -> bool:
    return any(map(_by_blocks(ImageFlash(image)).header_at, range(0, len(image), BLOCK_BYTES)))


def newest_format(image: bytes) -> int:
    """It is 0 if no release has written there."""
    return max(map(_by_blocks(ImageFlash(image)).format_at, range(0, len(image), BLOCK_BYTES)))


def owner_of(image: bytes) -> OwnerRecord | None:
    """Without its life."""
    chip = _by_blocks(ImageFlash(image))
    for index in range(len(image) // BLOCK_BYTES):
        for raw in _records_in(chip, index, REGISTERS):
            with suppress(Malformed):
                if raw[0] == registers.OWNER and isinstance(record := RECORDS.unpack(raw[1:]), OwnerRecord):
                    return record._replace(life=0)
    return None


def records_in(block: bytes, index: int) -> set[bytes]:
    """`index` is the block's place on the flash."""
    return set(_records_in(_by_blocks(_LoneBlock(block)), index))


def may_be_in_use(image: bytes, bad: Collection[int]) -> bool:
    """Of the blocks that could not be read: any may be, unless the pages and the readings lack no block.

    A stream that seems empty may lie wholly in them, unless they are beyond all that has been used, since
    segments are first taken in the order of their places.
    """
    chip = Chip(ImageFlash(image), len(image), lambda _: None)
    saved, pages, readings, *_ = streams = streams_on(chip)
    if not saved.segments or any(stream.has_lost_newest for stream in streams):
        return True
    used = sum(stream.segments[-1].number + 1 for stream in streams if stream.segments)
    if min(bad) // chip.blocks_each >= used + len(bad):
        return False
    headers = filter(None, map(chip.header_at, range(0, len(image), BLOCK_BYTES)))
    found = {(header.stream, header.block) for header in headers}
    return not all(
        (streams.index(stream), block) in found
        for stream in (pages, readings)
        for block in range(stream.end // BLOCK_BYTES + 1)
    )


class _LoneBlock(ImageFlash):
    """It stands at every place."""

    def read(self, offset: int, size: int) -> bytes:
        return super().read(offset % BLOCK_BYTES, size)


def _by_blocks(flash: ImageFlash) -> Chip:
    """One whose segments are single blocks."""
    return Chip(flash, FLASH_BYTES, lambda _: None)


def _records_in(chip: Chip, index: int, kind: int | None = None) -> Iterator[bytes]:
    if (header := chip.header_at(index * BLOCK_BYTES)) and kind in (None, header.stream):
        stream = Stream(chip, header.stream)
        stream.claim(index, header)
        stream.find_head()
        yield from (one.record for one in stream.entries(header.block * BLOCK_BYTES) if one.record)
