"""Damage costs only the records that it hits, makes no seal, and stops no logging (M31, M35, M38)."""

import random
from functools import cache

import pytest

from frostline.formats.limits import BLOCK_BYTES, FLASH_BYTES
from frostline.mote.store import registers
from frostline.mote.store.entry import OVERHEAD_BYTES
from frostline.sim.flash import PowerCut, blank, deployed
from tests.support.store.chips import Logger, id_of
from tests.support.stored import address_of

SECTOR_BYTES = 512
FAULTS = "zeroed", "erased", "garbled", "unreadable", "unwritable"


@cache
def in_use(flash_bytes):
    """It has registers, pages, and readings of which some have sealed. Six segments are free."""
    logger = Logger(blank(flash_bytes), 31)
    store = logger.store
    store.registers.put(registers.KEYS, b"the key")
    store.registers.copy_again()
    for number in range(25):
        logger.add_page(number)
    for number in range(170):
        logger.log(seals=number % 5 == 0)
    store.tidy(logger.now_s)
    used = [block for block, held in enumerate(logger.flash.snapshot()) if held]
    while len(store.chip.free) > 6:
        store.roster.open_block(0)
    each, stream = store.chip.blocks_each, store.readings.stream
    unused = {
        each * store.chip.free[0],
        each * store.chip.free[-1],
        address_of(stream, stream.end) // BLOCK_BYTES + 1,
    }
    return logger, sorted({*used, *unused})


def damage(logger, fault, address, size):
    """Return the readings that it hits."""
    stream, bad = logger.store.readings.stream, range(address, address + size)
    hit = {
        id_of(one)
        for one in stream.entries()
        if one.record
        and -len(one.record) - OVERHEAD_BYTES < address_of(stream, one.position) - address < size - 1
    }
    if fault in ("unreadable", "unwritable"):
        setattr(logger.flash, fault, bad)
    else:
        fills = {
            "zeroed": bytes(size),
            "erased": b"\xff" * size,
            "garbled": random.Random(address).randbytes(size),
        }
        logger.flash.overwrite(address, fills[fault])
    return set() if fault == "unwritable" else hit


def seal_all(logger):
    """Round by round, as a source would."""
    readings = logger.store.readings
    for _ in range(10):
        for one in list(readings.pending()):
            if readings.seal(one.position):
                logger.sealed.add(id_of(one))
                del logger.pending[id_of(one)]
        readings.advance_settled()
        logger.store.save_marks()


@pytest.mark.long
@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize(("times", "size"), [(1, BLOCK_BYTES), (1, SECTOR_BYTES), (5, BLOCK_BYTES)])
def test_each_block_and_each_sector_in_turn(times, size, fault):
    sound, blocks = in_use(times * FLASH_BYTES)
    addresses = [block * BLOCK_BYTES + at for block in blocks for at in range(0, BLOCK_BYTES, size)]
    for address in addresses:
        for boots in False, True:
            logger = sound.copy()
            hit = damage(logger, fault, address, size)
            if boots:
                assert logger.boot().registers.get(registers.KEYS) == b"the key"
            logger.check(hit)
            assert logger.store.chip.is_damaged or not hit, "the drone would not hear of it"
            logger.payload_bytes = 64
            while not logger.flights:
                logger.log_segments(1)
            logger.boot()
            logger.log_segments(2)
            logger.check(hit)


@pytest.mark.parametrize("fault", FAULTS)
def test_the_readings_beside_damage_still_seal_and_stay_so(fault):
    logger = in_use(FLASH_BYTES)[0].copy()
    readings = logger.store.readings
    end = address_of(readings.stream, list(readings.pending())[30].position) + 1
    hit = damage(logger, fault, end - SECTOR_BYTES, SECTOR_BYTES)
    logger.boot()
    seal_all(logger)
    assert len(logger.pending.keys() - hit) <= 2 * (fault == "unreadable")
    assert not list(logger.boot().readings.pending())


@pytest.mark.slow
@pytest.mark.parametrize("size", [1, 2, 5, 60, SECTOR_BYTES])
def test_no_damage_that_ends_on_a_flag_sets_it(size):
    sound = in_use(FLASH_BYTES)[0]
    position = list(sound.store.readings.pending())[20].position
    end = address_of(sound.store.readings.stream, position) + 1
    for value in range(256) if size > 2 else (0, 0xFF):
        logger = sound.copy()
        logger.flash.overwrite(end - size, bytes([value]) * size)
        stream = logger.store.readings.stream
        assert not stream.entry_at(position).is_flagged and not next(stream.entries(position)).is_flagged
        assert position in [one.position for one in logger.store.readings.pending()]


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["zeroed", "erased", "unreadable"])
@pytest.mark.parametrize("segments", [0, 1])
def test_a_young_segment_of_a_large_chip_outlasts_its_first_two_blocks(fault, segments):
    logger = Logger(blank(16 * FLASH_BYTES))
    logger.add_page(0)
    for _ in range(46 * (16 * segments + 4)):
        logger.log()
    stream = logger.store.readings.stream
    first = address_of(stream, stream.start_of(stream.segments[-1]))
    hit = damage(logger, fault, first, BLOCK_BYTES) | damage(logger, fault, first + BLOCK_BYTES, BLOCK_BYTES)
    if fault == "unreadable":
        logger.flash.unreadable = range(first, first + 2 * BLOCK_BYTES)
    assert logger.boot().chip.is_damaged and len(hit) == 92
    logger.check(hit)


@pytest.mark.slow
@pytest.mark.parametrize("times", [1, 8])
@pytest.mark.parametrize("blocks", [1, 2, 4])
@pytest.mark.parametrize("passes_at_once", [False, True])
def test_a_read_error_at_a_boot_loses_nothing_once_it_has_passed(times, blocks, passes_at_once):
    sound = Logger(blank(times * FLASH_BYTES))
    sound.store.registers.put(registers.KEYS, b"the key")
    for _ in range(5):
        sound.store.registers.copy_again()
    for _ in range(500):
        sound.log()
    for first in [block for block, held in enumerate(sound.flash.snapshot()) if held]:
        logger = sound.copy()
        logger.flash.unreadable = range(first * BLOCK_BYTES, (first + blocks) * BLOCK_BYTES)
        has_key = logger.boot().registers.get(registers.KEYS) == b"the key"
        assert has_key or (logger.store.are_keys_in_doubt and blocks > times)
        for _ in range(150):
            logger.flash.unreadable = range(0) if passes_at_once else logger.flash.unreadable
            logger.log()
        seal_all(logger)
        logger.flash.unreadable = range(0)
        assert b"the key" in logger.boot().registers.of_every_history(registers.KEYS)
        logger.check()


@pytest.mark.parametrize("fault", ["unreadable", "unwritable"])
def test_a_whole_block_whose_flags_cannot_be_set_seals_behind_a_reading_that_stays_pending(fault):
    logger = Logger(blank(FLASH_BYTES))
    positions = [logger.log() for _ in range(100)]
    address = address_of(logger.store.readings.stream, positions[60]) + 40
    logger.flash.unwritable = range(start := address - address % BLOCK_BYTES, start + BLOCK_BYTES)
    logger.flash.unreadable = range(address, address + 1) if fault == "unreadable" else range(0)
    for position in reversed(positions[1:]):
        logger.store.readings.seal(position)
    logger.flash.unreadable = range(0)
    left = {one.position for one in logger.boot().readings.pending()} - {positions[0]}
    assert left <= set(positions[59:62]) and (positions[60] in left) == (fault == "unreadable")


def test_a_block_whose_opening_failed_halfway_does_not_displace_the_sound_one():
    logger = Logger(blank(FLASH_BYTES))
    logger.log()
    end = (logger.store.chip.free[0] + 1) * BLOCK_BYTES
    logger.flash.unwritable = range(end - SECTOR_BYTES, end)
    logger.log_segments(3)
    logger.boot()
    logger.check()


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["unreadable", "unwritable"])
@pytest.mark.parametrize("blocks", [1, 4])
@pytest.mark.parametrize("first", range(2, 8))
def test_bad_blocks_that_the_registers_have_yet_to_reach_cost_no_value(first, blocks, fault):
    logger = Logger(blank(8 * FLASH_BYTES))
    logger.store.registers.put(registers.KEYS, b"the key")
    logger.store.registers.copy_again()
    setattr(logger.flash, fault, range(first * BLOCK_BYTES, (first + blocks) * BLOCK_BYTES))
    for _ in range(10):
        saved = logger.boot().registers
        assert saved.get(registers.KEYS) == b"the key" and not saved.may_be_stale(registers.KEYS)
        saved.copy_again()


@pytest.mark.parametrize("blocks", [1, 2, 3])
def test_pages_that_one_boot_could_not_read_come_back(blocks):
    logger = Logger(blank(FLASH_BYTES))
    logger.log()
    for number in range(50):
        logger.add_page(number)
    end = (logger.store.pages.segments[-1].place + 1) * BLOCK_BYTES
    logger.flash.unreadable = range(end - blocks * BLOCK_BYTES, end)
    logger.boot()
    for number in range(50, 100):
        logger.add_page(number)
    logger.flash.unreadable = range(0)
    logger.boot()
    assert logger.pages() == list(range(100))


def test_an_unread_block_comes_back_though_the_worn_one_before_it_names_no_successor():
    logger = Logger(blank(FLASH_BYTES))
    start = address_of(logger.store.readings.stream, logger.log()) // BLOCK_BYTES * BLOCK_BYTES
    logger.flash.unwritable = range(start, start + BLOCK_BYTES)
    start = address_of(logger.store.readings.stream, logger.log()) // BLOCK_BYTES * BLOCK_BYTES
    logger.flash.unreadable = range(start, start + BLOCK_BYTES)
    logger.boot()
    logger.log_segments(3)
    logger.flash.unreadable = range(0)
    logger.boot()
    logger.check()


def test_the_newest_block_comes_back_though_it_is_unread_at_boot_after_boot():
    logger = Logger(blank(FLASH_BYTES))
    logger.log_segments(1)
    for readings in 10, 250:
        start = address_of(logger.store.readings.stream, logger.log()) // BLOCK_BYTES * BLOCK_BYTES
        logger.flash.unreadable = range(start, start + BLOCK_BYTES)
        logger.boot()
        for _ in range(readings):
            logger.log()
    logger.flash.unreadable = range(0)
    logger.boot()
    logger.check()


def test_readings_whose_segment_has_lost_its_number_are_taken_in():
    logger = Logger(blank(FLASH_BYTES))
    for _ in range(30):
        place = address_of(logger.store.readings.stream, logger.log()) // BLOCK_BYTES
    block = logger.flash.snapshot()[place]
    logger.flash.restore(blank(FLASH_BYTES))  # with the marks, which would keep its number from being used
    logger.boot().chip.free.remove(place)
    logger.log()
    logger.flash.overwrite(place * BLOCK_BYTES, block)
    logger.boot()
    logger.flash.arm(20, random.Random(1))
    with pytest.raises(PowerCut):
        logger.look_again()
    logger.boot()
    logger.look_again()
    logger.check()
    assert logger.store.readings.pending_count == 31 and place in logger.store.chip.free


def test_so_are_those_of_a_segment_that_was_blank_for_one_boot_while_the_marks_stayed():
    logger = Logger(blank(FLASH_BYTES))
    for _ in range(30):
        place = address_of(logger.store.readings.stream, logger.log()) // BLOCK_BYTES
    block = logger.flash.snapshot()[place]
    logger.flash.overwrite(place * BLOCK_BYTES, b"\xff" * BLOCK_BYTES)
    logger.boot().chip.free.remove(place)
    logger.log()
    logger.flash.overwrite(place * BLOCK_BYTES, block)
    logger.boot()
    logger.look_again()
    logger.check()
    assert logger.store.readings.pending_count == 31


def test_a_worn_segment_is_used_again_once_it_works():
    logger = Logger(blank(FLASH_BYTES))
    logger.flash.unwritable = range(2 * BLOCK_BYTES, 5 * BLOCK_BYTES)
    logger.log_segments(3)
    chip = logger.boot().chip
    chip.try_worn()
    assert chip.worn == [2, 3, 4]
    logger.flash.unwritable = range(0)
    chip.try_worn()
    assert not chip.worn and {2, 3, 4} <= set(chip.free)


@pytest.mark.parametrize("then", ["runs on", "boots", "logs and boots"])
def test_damage_to_the_newest_reading_is_not_taken_for_a_torn_write(then):
    logger = Logger(blank(FLASH_BYTES))
    logger.log()
    address = address_of(logger.store.readings.stream, logger.log())
    logger.store.tidy(logger.now_s)
    if then == "logs and boots":
        logger.log()
    logger.flash.overwrite(address + 30, b"ab")
    if then != "runs on":
        logger.boot()
    list(logger.store.readings.stream.entries())
    assert logger.store.chip.is_damaged


@pytest.mark.parametrize("seed", range(20))
def test_nor_is_a_torn_write_taken_for_damage(seed):
    logger = Logger(blank(FLASH_BYTES))
    logger.log()
    logger.store.tidy(logger.now_s)
    logger.flash.arm(1, random.Random(seed))
    with pytest.raises(PowerCut):
        logger.log()
    assert not logger.boot().chip.is_damaged
    logger.log()
    assert not logger.boot().chip.is_damaged


def test_readings_seal_at_nine_bad_places_behind_one_that_stays_pending():
    logger = Logger(blank(FLASH_BYTES))
    readings, positions = logger.store.readings, [logger.log() for _ in range(18)]
    for position in positions[1::2]:
        for of_mark in 0, 5:
            logger.flash.overwrite(address_of(readings.stream, position) + of_mark, b"\0")
    assert all(map(readings.seal, positions[1::2]))


def test_and_at_any_number_once_that_one_seals_too():
    logger = Logger(blank(FLASH_BYTES))
    readings, positions = logger.store.readings, [logger.log() for _ in range(200)]
    for position in positions:
        for of_mark in 0, 5:
            logger.flash.overwrite(address_of(readings.stream, position) + of_mark, b"\0")
    for position in positions[1::2]:
        if readings.seal(position):
            logger.pending.pop(id_of(readings.stream.entry_at(position)))
    seal_all(logger)
    assert not logger.pending and not list(logger.boot().readings.pending())


def test_a_mote_whose_registers_stay_unreadable_logs_on():
    logger = Logger(deployed())
    logger.flash.unreadable = range(BLOCK_BYTES)
    logger.boot()
    logger.log_segments(2)
    logger.check()
