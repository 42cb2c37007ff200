"""A daemon takes no flash of another mote, store, size or release, and leaves it as it was."""

import fcntl
import os
import struct
from contextlib import closing
from dataclasses import replace
from random import Random

import pytest

from frostline.device.first_image import first_image, owner_record, prepare_flash
from frostline.device.flash import MtdFlash, open_flash
from frostline.device.flash_contents import newest_format
from frostline.device.image_flash import ERASED, ImageFlash
from frostline.errors import UserError
from frostline.formats.limits import BLOCK_BYTES, FLASH_BYTES
from frostline.formats.survey import Survey
from frostline.formats.version import FORMAT
from frostline.mote.mote import Mote
from frostline.mote.store import chip

SURVEY = Survey("", 4, 4, "guided", bytes(32), 48, 3, 2)
SMALL = SURVEY.config_of(0)
LARGE = replace(SURVEY, master_key=b"another", flash_bytes=4 * FLASH_BYTES).config_of(0)


def used(config, saves=0):
    """After enough `saves`, the registers have left the place where the first image had them."""
    flash = ImageFlash(first_image(config).ljust(config.flash_bytes, ERASED))
    mote = Mote(config, flash, Random(1), 0.0)
    for _ in range(saves):
        mote.state.save_state()
    mote.submit_reading(bytes(range(64)), 1.0)
    return bytes(flash.image)


def refusal(tmp_path, held, config):
    path = tmp_path / "flash"
    path.write_bytes(held)
    with pytest.raises(UserError) as raised, closing(open_flash(path, config.flash_bytes)) as flash:
        prepare_flash(flash, config, tmp_path / "no image")
    assert path.read_bytes() == held
    return str(raised.value)


def test_earlier_releases_find_a_format_that_they_refuse():
    assert newest_format(used(SMALL, 2_000)) == FORMAT


def test_a_later_format_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(chip, "FORMAT", FORMAT + 1)
    assert f"has format {FORMAT + 1}, and this program knows only up to {FORMAT}" in refusal(
        tmp_path, used(SMALL), SMALL
    )


def test_another_motes_flash_is_refused(tmp_path):
    assert "belongs to mote 1," in refusal(tmp_path, used(SURVEY.config_of(1), 2_000), SMALL)


def test_a_file_of_another_size_is_refused_and_nobody_is_told_to_cut_it(tmp_path):
    said = refusal(tmp_path, used(LARGE), SMALL)
    assert "has 1,048,576 bytes, and a mote's flash has 262,144" in said and "truncate" not in said
    grown = used(SMALL).ljust(LARGE.flash_bytes, b"\0")
    assert "belongs to mote 0 under another key" in refusal(tmp_path, grown, LARGE)


@pytest.mark.slow
def test_a_chip_is_refused_if_another_mote_has_used_only_its_far_end(tmp_path, monkeypatch):
    held = used(LARGE, 24_000)
    held = ERASED * FLASH_BYTES + held[FLASH_BYTES:]
    nor = struct.pack("BIIIIIQ", 3, 0xC00, len(held), BLOCK_BYTES, 1, 0, 0)
    monkeypatch.setattr(fcntl, "ioctl", lambda *_: nor)
    path = tmp_path / "chip"
    path.write_bytes(held)
    path.chmod(0o600)
    with closing(MtdFlash(path, os.open(path, os.O_RDWR), FLASH_BYTES)) as flash:
        with pytest.raises(UserError, match="belongs to mote 0 under another key"):
            prepare_flash(flash, SMALL, tmp_path / "no image")
        with pytest.raises(UserError, match="a mote needs 2,097,152"):
            MtdFlash(path, flash._descriptor, 8 * FLASH_BYTES)
    assert path.read_bytes() == held


@pytest.mark.parametrize("config", [SMALL, LARGE], ids=["small", "large"])
def test_a_first_image_is_small_and_gives_one_first_boot(tmp_path, config):
    image, boots = tmp_path / "image", []
    for _ in range(2):
        image.write_bytes(first_image(config))
        assert image.stat().st_size == FLASH_BYTES
        with closing(open_flash(tmp_path / "flash", config.flash_bytes)) as flash:
            prepare_flash(flash, config, image)
            state = Mote(config, flash, Random(1), 0.0).state
        assert state.owner == owner_record(config) and not image.exists()
        boots.append(state.is_first_boot)
    assert boots == [True, False]
