"""A sector that reads wrong for a while, with no error, costs no pending reading (M35)."""

import pytest

from frostline.formats.limits import FLASH_BYTES
from frostline.sim.flash import blank
from tests.store.chips import Logger, id_of
from tests.support.known import known_bug, promised
from tests.support.stored import address_of

SECTOR_BYTES = 512
WRONG = {"noise": lambda byte: byte ^ 0x55, "zeros": lambda _: 0, "ones": lambda _: 0xFF}


def misread(patch, flash, start, wrong):
    read = flash.read

    def wrongly(offset, size):
        data = bytearray(read(offset, size))
        hit = slice(max(start - offset, 0), max(start + SECTOR_BYTES - offset, 0))
        data[hit] = map(wrong, data[hit])
        return bytes(data)

    patch.setattr(flash, "read", wrongly)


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
        logger.store.try_bad_blocks()
    assert logger.pending
    if boots == "after":
        logger.boot()
    logger.store.try_bad_blocks()


@pytest.mark.parametrize("boots", ["never", "during", "after"])
@pytest.mark.parametrize("wrong", WRONG)
def test_readings_that_were_misread_while_the_others_sealed_are_pending_again(monkeypatch, wrong, boots):
    full, sectors = backlog()
    for start in sectors[:-1] if boots == "during" else sectors:
        seal_while_misread(monkeypatch, logger := full.copy(), start, wrong, boots)
        logger.check()
        seal_and_settle(logger)
        assert logger.store.readings.settled == logger.store.readings.stream.end


@known_bug("M35")
def test_so_are_the_newest_if_a_boot_misread_them(monkeypatch):
    logger, sectors = backlog()
    seal_while_misread(monkeypatch, logger, sectors[-1], "noise", "during")
    with promised():
        logger.check()
