"""A bad block that the mote has never used costs it neither its first start nor its standing (M35)."""

from contextlib import closing, suppress
from dataclasses import replace

import pytest

from frostline.device.first_image import first_image, prepare_flash
from frostline.device.flash import open_flash
from frostline.formats.limits import BLOCK_BYTES, FLASH_BYTES
from frostline.mote.store.stream import LOSS
from frostline.sim.flash import blank
from tests.support.device.board import CONFIG
from tests.support.device.worn_flash import fail_at
from tests.support.mote_host import MoteHost
from tests.support.store.chips import Logger
from tests.support.stored import address_of


@pytest.mark.slow
@pytest.mark.parametrize("flash_bytes", [FLASH_BYTES, 2 * FLASH_BYTES])
@pytest.mark.parametrize("blocks", [[0], [0, 1, 2], [40]])
@pytest.mark.parametrize("call", ["pread", "pwrite"])
def test_it_stops_no_first_start(tmp_path, monkeypatch, call, blocks, flash_bytes):
    config = replace(CONFIG, flash_bytes=flash_bytes)
    (image := tmp_path / "first-flash.img").write_bytes(first_image(config))
    with closing(open_flash(tmp_path / "flash", flash_bytes)) as flash:
        with monkeypatch.context() as patch:
            for block in blocks:
                fail_at(patch, call, block * BLOCK_BYTES)
            flash.skip_bad_blocks(is_new=True)
            prepare_flash(flash, config, image)
            host = MoteHost(flash, config=config)
            assert host.mote.state.is_first_boot and not image.exists()
            reading = host.offer()
        assert MoteHost(flash, 1, config).mote.source.is_pending(reading)


@pytest.mark.parametrize("call", ["pread", "pwrite"])
def test_but_a_chip_that_fails_everywhere_keeps_its_first_image(tmp_path, monkeypatch, call):
    (image := tmp_path / "first-flash.img").write_bytes(first_image(CONFIG))
    with closing(open_flash(tmp_path / "flash")) as flash, suppress(OSError):
        for address in range(0, FLASH_BYTES, BLOCK_BYTES):
            fail_at(monkeypatch, call, address)
        flash.skip_bad_blocks(is_new=True)
        prepare_flash(flash, CONFIG, image)
    assert image.exists()


@pytest.mark.parametrize("is_end_lost", [False, True])
def test_the_numbers_that_are_left_out_for_it_are_no_loss_and_hide_none(is_end_lost):
    logger = Logger(blank(FLASH_BYTES))
    logger.store.save_marks()
    logger.add_page(0)
    logger.flash.unreadable = range(60 * BLOCK_BYTES, 61 * BLOCK_BYTES)
    pages = logger.boot().pages
    for number in range(1, 40):
        logger.add_page(number)
    assert [one.number for one in pages.segments[:2]] == [0, 2]
    if is_end_lost:
        last = [one for one in pages.entries() if one.position < BLOCK_BYTES][-1]
        logger.flash.overwrite(address_of(pages, last.position), b"\xff" * (len(last.record) + 6))
    for stream in pages, logger.boot().pages:
        assert any(one.before == LOSS for one in stream.entries()) == is_end_lost
