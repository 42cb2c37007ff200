"""A sector that reads wrong for a while, with no error, costs no pending reading (M35)."""

from functools import cache, partial

import pytest

from frostline.formats.limits import BLOCK_BYTES, FLASH_BYTES
from frostline.mote.retry import succeeds
from frostline.sim.flash import blank
from tests.support.store.chips import Logger, id_of
from tests.support.store.misreads import SECTOR_BYTES, WRONG, misread, misread_blocks
from tests.support.stored import address_of, blocks_of, lose

pytestmark = pytest.mark.slow


def seal_and_settle(logger):
    readings = logger.store.readings
    for one in list(readings.pending()):
        if readings.seal(one.position):
            logger.pending.pop(id_of(one), None)
            logger.sealed.add(id_of(one))
    readings.advance_settled()
    logger.store.save_marks()


def backlog():
    """And the positions of its sectors."""
    logger = Logger(blank(FLASH_BYTES))
    positions = [logger.log() for _ in range(70)]
    return logger, range(0, positions[-1], SECTOR_BYTES)


def seal_while_misread(monkeypatch, logger, start, wrong, boots):
    with monkeypatch.context() as patch:
        misread(patch, logger.flash, address_of(logger.store.readings.stream, start), WRONG[wrong])
        if boots == "during":
            logger.boot()
        seal_and_settle(logger)
        logger.look_again()
    assert logger.pending
    if boots == "after":
        logger.boot()
    logger.look_again()


@pytest.mark.parametrize("boots", ["never", "during", "after"])
@pytest.mark.parametrize("wrong", WRONG)
def test_readings_that_were_misread_while_the_others_sealed_are_pending_again(monkeypatch, wrong, boots):
    full, sectors = backlog()
    for start in sectors[:-1] if boots == "during" else sectors:
        seal_while_misread(monkeypatch, logger := full.copy(), start, wrong, boots)
        logger.check()
        seal_and_settle(logger)
        assert logger.store.readings.settled == logger.store.readings.stream.end


def test_so_are_the_newest_if_a_boot_misread_them(monkeypatch):
    logger, sectors = backlog()
    seal_while_misread(monkeypatch, logger, sectors[-1], "noise", "during")
    logger.check()


@cache
def nearly_full():
    """All is of the window. The third segment has pending readings among sealed ones, as have the later."""
    logger = Logger(blank(FLASH_BYTES))
    while len(logger.store.chip.free) > 9:
        logger.store.roster.open_block(0)
    while len(logger.store.chip.free) > 1:
        log_at_once(logger, seals=logger.taken < 92 or logger.taken % 3)
    return logger


def log_at_once(logger, seals):
    logger.now_s -= 599
    logger.log(seals)


@pytest.mark.parametrize("history", ["lasts", "boots", "all seal and it passes", "begins in the move"])
@pytest.mark.parametrize("wrong", WRONG)
def test_no_misread_reading_is_erased_to_make_room(monkeypatch, wrong, history):
    for sector in range(2 * BLOCK_BYTES, 3 * BLOCK_BYTES, SECTOR_BYTES):
        logger = nearly_full().copy()
        readings = logger.store.readings
        with monkeypatch.context() as patch:
            begin = partial(misread, patch, logger.flash, address_of(readings.stream, sector), WRONG[wrong])
            if history == "begins in the move":
                begin_at_the_first_copy(patch, readings, begin)
            else:
                begin()
            if history == "boots":
                logger.boot()
            if history == "all seal and it passes":
                seal_and_settle(logger)
                patch.undo()
            for _ in range(150):
                log_at_once(logger, seals=True)
        logger.look_again()
        logger.check()


def begin_at_the_first_copy(patch, readings, begin):
    add, awaited = readings.add, [next(readings.pending()).record]

    def adding(record, *others):
        if record in awaited:
            awaited.clear()
            begin()
        return add(record, *others)

    patch.setattr(readings, "add", adding)


@pytest.mark.parametrize("logs", [0, 5, 60])
@pytest.mark.parametrize("wrong", WRONG)
def test_a_boot_that_misreads_the_newest_readings_loses_none(monkeypatch, wrong, logs):
    logger, sectors = backlog()
    logger.store.tidy(logger.now_s)
    with monkeypatch.context() as patch:
        misread(patch, logger.flash, address_of(logger.store.readings.stream, sectors[-1]), WRONG[wrong])
        for _ in range(2):
            logger.boot()
            for _ in range(logs):
                logger.log()
            seal_and_settle(logger)
            logger.store.tidy(logger.now_s)
    logger.look_again()
    logger.check()
    logger.boot()
    logger.check()


@pytest.mark.parametrize("wrong", WRONG)
def test_nor_one_that_misreads_all_of_a_later_segment_while_nothing_seals(monkeypatch, wrong):
    logger = Logger(blank(FLASH_BYTES))
    for _ in range(50):
        logger.log()
    logger.store.tidy(logger.now_s)
    with monkeypatch.context() as patch:
        misread(patch, logger.flash, address_of(logger.store.readings.stream, BLOCK_BYTES), WRONG[wrong])
        logger.boot().readings.advance_settled()
    logger.check()
    logger.look_again()
    assert logger.store.readings.pending_count == 50


@pytest.mark.parametrize("logs", ["never", "meanwhile", "afterwards"])
@pytest.mark.parametrize("block", range(3))
@pytest.mark.parametrize("wrong", WRONG)
def test_nor_one_that_misreads_a_whole_block(monkeypatch, wrong, block, logs):
    logger = Logger(blank(FLASH_BYTES))
    for _ in range(100):
        logger.log()
    logger.store.tidy(logger.now_s)
    start = address_of(logger.store.readings.stream, block * BLOCK_BYTES)
    with monkeypatch.context() as patch:
        for sector in range(start, start + BLOCK_BYTES, SECTOR_BYTES):
            misread(patch, logger.flash, sector, WRONG[wrong])
        logger.boot()
        seal_and_settle(logger)
        logger.log_segments(2 * (logs == "meanwhile"))
    logger.log_segments(2 * (logs == "afterwards"))
    logger.look_again()
    logger.store.tidy(logger.now_s)
    logger.check()


@pytest.mark.parametrize("passes", [True, False])
@pytest.mark.parametrize("wrong", WRONG)
def test_readings_that_are_misread_during_flights_stay_and_the_mote_logs_on(monkeypatch, wrong, passes):
    logger = Logger(blank(FLASH_BYTES))
    logger.log_segments(3)
    del logger.store.chip.free[3:]
    misread(monkeypatch, logger.flash, address_of(logger.store.readings.stream, SECTOR_BYTES), WRONG[wrong])
    logger.log_segments(6)
    assert logger.flights and logger.store.bad_segments() == 1
    if passes:
        monkeypatch.undo()
        logger.look_again()
        logger.check()
    logger.log_segments(6)
    assert logger.store.bad_segments() == (not passes)
    monkeypatch.undo()
    logger.boot()
    logger.check()


@pytest.mark.parametrize("is_whole", [False, True], ids=["a sector after its window", "a block since a boot"])
def test_a_full_mote_drops_none_untold(monkeypatch, is_whole):
    logger = nearly_full().copy()
    logger.store.tidy(logger.now_s)
    start = address_of(logger.store.readings.stream, 2 * BLOCK_BYTES)
    with monkeypatch.context() as patch:
        for sector in range(8) if is_whole else [1]:
            misread(patch, logger.flash, start + sector * SECTOR_BYTES, WRONG["noise"])
        logger.boot()
        logger.log_segments(5 if is_whole else 15)
    logger.look_again()
    logger.check()


def test_a_full_mote_logs_on_when_a_block_that_it_uses_again_is_still_misread(monkeypatch):
    logger = nearly_full().copy()
    logger.store.tidy(logger.now_s)
    start = address_of(logger.store.readings.stream, 2 * BLOCK_BYTES)
    for sector in range(8):
        misread(monkeypatch, logger.flash, start + sector * SECTOR_BYTES, WRONG["noise"])
    logger.boot()
    assert succeeds(lambda: logger.log_segments(15), tries=1)


@pytest.mark.parametrize("ends_at_a_boot", [False, True])
@pytest.mark.parametrize("others_seal", [False, True])
@pytest.mark.parametrize("boots", [1, 2, 3])
@pytest.mark.parametrize("wrong", WRONG)
def test_a_block_that_is_misread_through_boots_keeps_its_readings(
    monkeypatch, wrong, boots, others_seal, ends_at_a_boot
):
    sound = Logger(blank(FLASH_BYTES))
    sound.log_segments(3)
    sound.store.tidy(sound.now_s)
    for block in blocks_of(sound.store.readings.stream):
        logger = sound.copy()
        with monkeypatch.context() as patch:
            misread_blocks(patch, logger.flash, [block], wrong)
            for _ in range(boots):
                logger.boot().tidy(logger.now_s)
            logger.log_segments(3)
            if others_seal:
                seal_and_settle(logger)
        store = logger.boot() if ends_at_a_boot else logger.store
        logger.look_again()
        store.tidy(logger.now_s)
        logger.check()
        logger.boot()
        logger.check()


def test_a_block_that_is_really_lost_is_free_at_the_next_boot():
    logger = nearly_full().copy()
    logger.store.tidy(logger.now_s)
    lose(logger.flash, lost := blocks_of(logger.store.readings.stream)[:1])
    chip = logger.boot().chip
    assert lost[0] in chip.free and chip.is_damaged and not chip.unread


def test_a_block_that_comes_back_in_part_keeps_the_rest(monkeypatch):
    logger = Logger(blank(FLASH_BYTES))
    logger.log_segments(3)
    logger.store.tidy(logger.now_s)
    block = blocks_of(logger.store.readings.stream)[1]
    with monkeypatch.context() as patch:
        misread_blocks(patch, logger.flash, [block], "noise")
        store = logger.boot()
        patch.undo()
        misread(patch, logger.flash, block * BLOCK_BYTES + SECTOR_BYTES, WRONG["noise"])
        logger.look_again()
        store.tidy(logger.now_s)
    logger.boot()
    logger.check()
