"""Flipped bits, noise and torn writes of any shape give no wrong reading, and no loss that is not told."""

import random

import pytest

from frostline.formats.limits import BLOCK_BYTES, FLASH_BYTES
from frostline.mote.store.chip import SEGMENTS
from frostline.mote.store.entry import OVERHEAD_BYTES
from frostline.mote.store.store import NoRoom
from frostline.sim.flash import PowerCut, blank, snapshot_of
from tests.support.store.chips import Logger
from tests.support.stored import address_of

pytestmark = pytest.mark.slow


def logged(count, seed, snapshot=None):
    logger, rng = Logger(snapshot or blank(FLASH_BYTES)), random.Random(seed)
    for _ in range(count):
        logger.payload_bytes = rng.randrange(65)
        logger.log()
    logger.store.tidy(logger.now_s)
    return logger, rng


def records(store):
    return [(one.position, one.record) for one in store.readings.stream.entries() if one.record]


def flip(logger, address, bits):
    logger.flash.overwrite(address, bytes([logger.flash.read(address, 1)[0] ^ bits]))


def test_any_one_flipped_bit_is_put_right():
    logger, _ = logged(5, 4)
    written, stream = records(logger.store), logger.store.readings.stream
    for position in [*range(stream.end + 2), *range(BLOCK_BYTES - 30, BLOCK_BYTES)]:
        for bit in range(8):
            flip(logger, address_of(stream, position), 1 << bit)
            assert records(logger.boot()) == written and not logger.store.chip.is_damaged
            logger.check()
            flip(logger, address_of(stream, position), 1 << bit)


def test_worse_damage_costs_that_record_alone_though_the_others_have_a_flipped_bit():
    """But for the next, since a search through noise puts no bit right."""
    sound, rng = logged(80, 5)
    written, stream = records(sound.store), sound.store.readings.stream
    for victim in written:
        logger, others = sound.copy(), [one for one in written if one != victim]
        noise = rng.randbytes(len(victim[1]) + OVERHEAD_BYTES - 1)
        logger.flash.overwrite(address_of(stream, victim[0]) + 1, noise)
        at = written.index(victim)
        for position, _ in written[:at] + written[at + 2 :]:
            flip(logger, address_of(stream, position) + rng.randint(1, 9), 4)
        assert records(logger.boot()) == others and logger.store.chip.is_damaged


@pytest.mark.parametrize("bits", [30, 300, 3_000, 30_000, 300_000])
def test_flipped_bits_never_give_a_wrong_record_a_seal_or_a_silent_loss(bits):
    logger, rng = logged(2_600, bits)
    written = set(records(logger.store))
    logger.flash.flip_bits(bits, rng)
    found = set(records(store := logger.boot()))
    assert found <= written and not any(one.is_flagged for one in store.readings.stream.entries())
    assert found == written or store.chip.is_damaged or store.registers.is_damaged


@pytest.mark.parametrize("is_noise", [False, True])
def test_any_image_boots_and_is_left_alone_since_it_may_be_misread(is_noise):
    image = random.Random(7).randbytes(FLASH_BYTES) if is_noise else bytes(FLASH_BYTES)
    store = (logger := Logger(snapshot_of(image))).store
    assert store.chip.is_damaged and store.is_full(0) and store.bad_segments() == SEGMENTS
    with pytest.raises(NoRoom):
        logger.add_reading(1)
    assert [one[1:] for one in logger.flash.snapshot()] == [one[1:] for one in snapshot_of(image)]


def test_power_cuts_again_and_again_on_a_full_flash_lose_nothing_and_pass_for_no_damage():
    logger, rng = logged(5_000, 3)
    for _ in range(100):
        logger.flash.arm(rng.randint(1, 12), rng)
        with pytest.raises(PowerCut):
            logger.log_segments(9)
        assert not logger.boot().chip.is_damaged
    logger.check()
