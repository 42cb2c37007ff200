"""Making room is safe to cut short and to repeat (M30)."""

import random
from contextlib import suppress
from functools import cache

import pytest

from frostline.formats.limits import FLASH_BYTES
from frostline.mote.store import registers
from frostline.sim.flash import PowerCut, blank
from tests.support.store.chips import Logger, id_of

pytestmark = pytest.mark.long


@cache
def about_to_move(flash_bytes, payload_bytes):
    """Its next reading needs room, and its oldest segment has one sealed reading. The roster is vast."""
    logger = Logger(blank(flash_bytes), payload_bytes)
    store = logger.store
    while len(store.registers._stream.segments) < registers.SEGMENTS_KEPT:
        store.registers.copy_again()
    while len(store.chip.free) > 5:
        store.roster.open_block(0)
    logger.log(seals=True)
    while len(store.chip.free) > 1 or not store.readings.stream.needs_segment(16 + payload_bytes):
        logger.log()
    return logger


def has_sealed(logger):
    return any(one.is_flagged for one in logger.store.readings.stream.entries())


def operations_of_the_move(full):
    sound = full.copy()
    sound.log()
    assert not sound.flights and not has_sealed(sound)
    return sound.flash.operations


def cut(logger, operation, seed):
    logger.flash.arm(operation, random.Random(seed))
    with suppress(PowerCut):
        logger.log()
    logger.flash.cut_power(random.Random(seed))
    logger.boot()


def fail_from(logger, operation):
    flash, first = logger.flash, logger.flash.operations + operation

    class Later(random.Random):
        def random(self):
            return float(flash.operations + 1 < first)

    flash.fail("write", 1, Later())
    with suppress(OSError):  # unless the reading is durable by then
        logger.log()
    assert logger.store.chip.failures
    flash.failures.clear()


@pytest.mark.parametrize("fault", ["cut", "failure"])
@pytest.mark.parametrize(
    ("times", "payload_bytes", "step"), [(1, 64, 1), (1, 24, 1), (5, 64, 9), (5, 24, 31)]
)
def test_a_fault_at_any_write_of_a_move_and_a_cut_in_the_recovery_cost_nothing(
    times, payload_bytes, step, fault
):
    """On the large chip it takes the first and the last writes, and a sample of the copies between."""
    full = about_to_move(times * FLASH_BYTES, payload_bytes)
    last = operations_of_the_move(full)
    for operation in sorted({*range(1, 12), *range(1, last, step), *range(last - 20, last + 1)}):
        logger = full.copy()
        if fault == "cut":
            cut(logger, operation, operation)
        else:
            fail_from(logger, operation)
        cut(logger, 1 + 7 * operation % (last - operation + 2), -operation)
        logger.log()
        assert not (logger.flights and has_sealed(logger)), "a pending reading went before a sealed one"
        logger.log_segments(2)
        logger.check()
        pending = [id_of(one) for one in logger.boot().readings.pending()]
        assert logger.flights and len(pending) == len(set(pending))


def test_a_move_ends_though_every_other_write_is_torn():
    logger = about_to_move(FLASH_BYTES, 64).copy()
    for seed in range(150):
        cut(logger, 3 + seed % 5, seed)
    logger.log_segments(2)
    logger.check()


@pytest.mark.parametrize("seed", range(5))
def test_one_whose_room_torn_writes_have_taken_begins_again_and_needs_no_flight(seed):
    logger = about_to_move(FLASH_BYTES, 64).copy()
    for number in range(12):
        cut(logger, 9 if number == 0 else 3, 100 * seed + number)
    logger.log()
    logger.check()
    assert not logger.flights


def test_an_empty_newest_block_does_not_make_the_segment_before_it_pass_for_moved():
    logger = Logger(blank(FLASH_BYTES))
    for number in range(30):
        logger.log(seals=number == 0)
    logger.store.readings.stream.open_block(logger.now_s)
    store = logger.boot()
    del store.chip.free[1:]
    store.add_to_roster(b"a part", logger.now_s)
    assert not any(one.is_flagged for one in store.readings.stream.entries())
    logger.check()
