"""Only a seal makes a reading's mark (M31)."""

import random

import pytest

from frostline.formats.limits import BLOCK_BYTES, FLASH_BYTES, SOURCES_MAX
from frostline.formats.reading import SALTS, sign_reading
from frostline.mote.store.entry import FLAG_SET
from frostline.sim.flash import blank
from tests.support.store.chips import Logger
from tests.support.stored import address_of, held, overwrite
from tests.support.upgrade.full_flashes import boot

pytestmark = pytest.mark.slow

MARK_BYTES = 7  # with the length and the minute, which lie within it


def three_pending(payload_bytes):
    """And the position of the second, and its addresses."""
    logger = Logger(blank(FLASH_BYTES), payload_bytes)
    _, second, third = (logger.log() for _ in range(3))
    stream = logger.store.readings.stream
    return logger, second, range(address_of(stream, second), address_of(stream, third))


@pytest.mark.parametrize("payload_bytes", [0, 8, 64])
def test_no_value_of_any_one_byte_seals(payload_bytes):
    logger, position, addresses = three_pending(payload_bytes)
    sound = logger.flash.snapshot()
    for address in addresses:
        for value in range(256):
            logger.flash.overwrite(address, bytes([value]))
            one = logger.store.readings.stream.entry_at(position)
            assert not (one and one.is_flagged)
        logger.flash.restore(sound)


@pytest.mark.parametrize("value", [0, 0x10, 0xFF, None])
def test_nor_does_any_stretch_of_zeros_ones_or_noise(value):
    sound, _, addresses = three_pending(8)
    for start in range(addresses.start - 2, addresses.stop):
        for size in range(1, addresses.stop + 3 - start):
            logger = sound.copy()
            noise = random.Random(start * size).randbytes(size)
            logger.flash.overwrite(start, noise if value is None else bytes([value]) * size)
            assert not any(one.is_flagged for one in logger.store.readings.stream.entries())


def test_a_torn_mark_is_no_seal_and_can_be_finished():
    sound, position, addresses = three_pending(8)
    sealed, address = sound.copy(), addresses.start
    sealed.store.readings.seal(position)
    mark = int.from_bytes(sealed.flash.read(address, MARK_BYTES))
    before, rng = int.from_bytes(sound.flash.read(address, MARK_BYTES)), random.Random(1)
    unlanded = [1 << bit for bit in range(56)] + [(2 << bit) - 1 for bit in range(56)]
    unlanded += [rng.getrandbits(56) for _ in range(200)]
    for torn in {mark | bits & before for bits in unlanded} - {mark}:
        logger = sound.copy()
        logger.flash.overwrite(address, torn.to_bytes(MARK_BYTES))
        readings = logger.boot().readings
        if (torn ^ mark).bit_count() > 1:
            logger.check()
            assert readings.seal(position) and not readings.stream.flagged_elsewhere
        assert logger.boot().readings.pending_count == 2


@pytest.mark.parametrize("is_sealed", [False, True])
def test_a_flipped_bit_loses_no_reading_and_no_seal(is_sealed):
    sound, position, addresses = three_pending(8)
    record = sound.store.readings.stream.entry_at(position).record
    if is_sealed:
        sound.store.readings.seal(position)
    for address in addresses:
        for bit in range(8):
            logger = sound.copy()
            logger.flash.overwrite(address, bytes([logger.flash.read(address, 1)[0] ^ 1 << bit]))
            readings = logger.boot().readings
            one = readings.stream.entry_at(position)
            assert one.record == record
            assert one.is_flagged == is_sealed
            readings.seal(position)
            assert logger.boot().readings.stream.entry_at(position).is_flagged


def test_every_reading_of_a_source_takes_a_mark_whatever_its_salt():
    rng = random.Random(1)
    for source in 0, 1, SOURCES_MAX - 1:
        logger = Logger(blank(FLASH_BYTES))
        for _ in range(100):
            raw = sign_reading(bytes(32), source, rng.randrange(4 * SALTS), 0, rng.randbytes(64))
            position = logger.store.add_reading(raw, 0)
            logger.flash.overwrite(address_of(logger.store.readings.stream, position), FLAG_SET)
        assert logger.boot().readings.pending_count == 100


def test_the_readings_of_a_large_segment_outlast_the_headers_of_all_but_one_of_its_blocks():
    logger = Logger(blank(4 * FLASH_BYTES))
    for number in range(150):
        logger.log(seals=number % 2)
    start = address_of(logger.store.readings.stream, 0)
    for block in range(start, start + 3 * BLOCK_BYTES, BLOCK_BYTES):
        logger.flash.overwrite(block, bytes(30))
        logger.flash.overwrite(block + BLOCK_BYTES - 20, bytes(20))
    assert logger.boot().readings.pending_count == 75
    logger.check()


def test_a_flash_of_0_4_0_has_marks_from_its_next_segment_on(tmp_path):
    host, _ = boot("young", tmp_path)
    reading = [host.offer() for _ in range(200)][-1]
    readings = host.mote.state.store.readings
    overwrite(host.flash, address_of(readings.stream, list(readings.pending())[-1].position), b"\x10")
    assert not held(host.reboot())[reading]
