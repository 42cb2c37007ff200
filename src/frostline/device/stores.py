"""What a device must know of each store's bytes before a mote has booted on them. Nothing here writes."""

from collections.abc import Collection, Iterator
from contextlib import suppress
from typing import Protocol

from frostline.device.image_flash import ImageFlash
from frostline.errors import Malformed
from frostline.formats.records import RECORDS, OwnerRecord
from frostline.formats.survey import BLOCK_BYTES, FLASH_BYTES
from frostline.formats.version import FORMAT
from frostline.mote.protocols import RING, THIN
from frostline.mote.storage import log
from frostline.mote.storage import store as ring
from frostline.mote.store import registers
from frostline.mote.store import store as segments
from frostline.mote.store.chip import STORE_FORMAT, Chip
from frostline.mote.store.stream import LOSS, Stream


class StoreLayout(Protocol):
    protocol: str  # by which users know it
    format: int

    def first_image(self, owner: OwnerRecord, flash_bytes: int) -> bytes:
        """The first 256 KB of a new mote's flash. The rest is blank."""

    def is_on(self, image: bytes) -> bool: ...
    def owner_of(self, image: bytes) -> OwnerRecord | None: ...

    def records_in(self, block: bytes, index: int) -> set[bytes]:
        """`index` is the block's place on the flash."""

    def may_include(self, image: bytes, blocks: Collection[int]) -> bool:
        """Whether any of these blocks, which could not be read, may be in use."""


class _Ring:
    """mote/storage."""

    protocol = RING
    format = FORMAT

    def first_image(self, owner: OwnerRecord, flash_bytes: int) -> bytes:
        flash = ImageFlash()
        ring.deploy(flash)
        written = log.FlashLog(flash)
        written.append(RECORDS.pack(owner))
        written.sync()
        return bytes(flash.image)

    def is_on(self, image: bytes) -> bool:
        return any(log.FlashLog(ImageFlash(image)).replay()) and newest_format(image) <= FORMAT

    def owner_of(self, image: bytes) -> OwnerRecord | None:
        return _owner_among(raw for _, raw in log.FlashLog(ImageFlash(image)).replay())

    def records_in(self, block: bytes, index: int) -> set[bytes]:
        return set(log.records_in(block, index)[0])

    def may_include(self, image: bytes, blocks: Collection[int]) -> bool:
        found = log.FlashLog(ImageFlash(image))
        list(found.replay())
        return any(map(found.may_include, blocks))


class _Segments:
    """mote/store. Each block is read by itself, so a flash is known whatever size it was made for."""

    protocol = THIN
    format = STORE_FORMAT

    def first_image(self, owner: OwnerRecord, flash_bytes: int) -> bytes:
        flash = ImageFlash()
        segments.deploy(flash, flash_bytes, RECORDS.pack(owner))
        return bytes(flash.image)

    def is_on(self, image: bytes) -> bool:
        chip = _by_blocks(ImageFlash(image))
        return any(map(chip.header_at, range(0, len(image), BLOCK_BYTES)))

    def owner_of(self, image: bytes) -> OwnerRecord | None:
        chip = _by_blocks(ImageFlash(image))
        blocks = range(len(image) // BLOCK_BYTES)
        records = (record for index in blocks for record in _records_in(chip, index, segments.REGISTERS))
        return _owner_among(record[1:] for record in records if record[0] == registers.OWNER)

    def records_in(self, block: bytes, index: int) -> set[bytes]:
        return set(_records_in(_by_blocks(_LoneBlock(block)), index))

    def may_include(self, image: bytes, blocks: Collection[int]) -> bool:
        """Any may be, unless the pages and the readings are whole from their first block to their last."""
        streams = segments.streams_on(Chip(ImageFlash(image), len(image), lambda _: None))
        saved, pages, readings, _ = streams
        return (
            not (saved.segments and pages.segments and readings.segments)
            or any(stream.has_lost_newest for stream in streams)
            or any(one.before == LOSS for stream in (pages, readings) for one in stream.entries())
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


def _owner_among(records: Iterator[bytes]) -> OwnerRecord | None:
    """Without its life."""
    for raw in records:
        with suppress(Malformed):
            if isinstance(record := RECORDS.unpack(raw), OwnerRecord):
                return record._replace(life=0)
    return None


def newest_format(image: bytes) -> int:
    return log.newest_format(ImageFlash(image), len(image) // BLOCK_BYTES)


RING: StoreLayout = _Ring()
SEGMENTS: StoreLayout = _Segments()
LAYOUTS = RING, SEGMENTS


def layout_of(protocol: str) -> StoreLayout:
    return SEGMENTS if protocol == THIN else RING
