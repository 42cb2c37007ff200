"""A daemon's first start on a former flash, cut short at each write, or with the wrong files beside it."""

import errno
import os
import random
import shutil
import tomllib
from contextlib import closing, suppress
from functools import cache
from itertools import count
from pathlib import Path

import pytest

from frostline.device import upgrade
from frostline.device.first_image import first_image, prepare_flash
from frostline.device.flash import open_flash
from frostline.device.folder import MoteFolder
from frostline.device.image_flash import ERASED, ImageFlash
from frostline.device.settings_file import read_settings
from frostline.errors import UserError
from frostline.formats.limits import BLOCK_BYTES, FLASH_BYTES, FORMAT
from tests.support.mote_host import MoteHost
from tests.support.upgrade.power_cuts import Power, PowerCut, cut_files, mote_of
from tests.support.upgrade.seasons import each_release


class Nor(ImageFlash):
    """As an MTD device: each write lands at once, and one that is cut short leaves any of its bits."""

    path, size, bad_blocks = Path("/dev/mtd0"), FLASH_BYTES, ()

    def __init__(self, image: bytes, power: Power) -> None:
        super().__init__(image)
        self._power, self._rng = power, random.Random(power.writes)

    def contents(self) -> bytes:
        return bytes(self.image)

    def beyond(self) -> bytes:
        return b""

    def _partly(self, data: bytes) -> bytes:
        start = self._rng.randrange(len(data))
        return data[:start] + bytes(byte | self._rng.getrandbits(8) for byte in data[start:])

    def program(self, offset: int, data: bytes) -> None:
        super().program(offset, self._partly(data) if (fails := self._power.fails()) else data)
        if fails:
            raise PowerCut

    def erase(self, block: int) -> None:
        if self._power.fails():
            span = slice(block * BLOCK_BYTES, (block + 1) * BLOCK_BYTES)
            self.image[span] = self._partly(bytes(self.image[span]))
            raise PowerCut
        super().erase(block)


def start(folder: MoteFolder, flash=None) -> None:
    config = read_settings(folder.settings).config
    if flash:
        prepare_flash(flash, config, folder.first_image)
    else:
        with closing(open_flash(folder.flash)) as file:
            prepare_flash(file, config, folder.first_image)


@pytest.mark.slow
@pytest.mark.parametrize("is_mtd", [True, False], ids=["mtd", "file"])
@pytest.mark.parametrize(
    ("name", "mote"),
    [("0.2.0-one-full", 0), ("0.3.0-coded", 3), ("0.3.0-coded", 15)],
    ids=["full", "young", "new"],
)
def test_a_cut_at_every_write_and_again_in_the_next_start(tmp_path, monkeypatch, name, mote, is_mtd) -> None:
    kept = mote_of(name, mote, tmp_path)
    config = read_settings(kept.settings).config
    if kept.first_image.exists():  # the earlier release had begun to move it onto the flash
        kept.flash.write_bytes(kept.first_image.read_bytes()[:26].ljust(FLASH_BYTES, ERASED))
    old = kept.flash.read_bytes()
    new = first_image(config) if kept.first_image.exists() else upgrade.upgraded(old, config)
    monkeypatch.setattr(upgrade, "upgraded", cache(upgrade.upgraded))
    monkeypatch.setattr(upgrade, "records_in", cache(upgrade.records_in))
    for writes in count():
        folder = MoteFolder(shutil.copytree(kept.path, tmp_path / str(writes)))
        power = Power(writes)
        flash = Nor(old, power) if is_mtd else None
        with monkeypatch.context() as patch:
            cut_files(patch, power)
            with suppress(PowerCut):
                start(folder, flash)
                break
            if (flash.image if flash else folder.flash.read_bytes()) != old:
                assert tomllib.loads(folder.settings.read_text())["format"] == FORMAT
            power.writes = writes // 2
            with suppress(PowerCut):
                start(folder, flash)
            power.writes = -1
            start(folder, flash)
        assert (flash.image if flash else folder.flash.read_bytes()) == new, writes
        assert not (folder.upgrade.exists() or folder.first_image.exists())
        shutil.rmtree(folder.path)
    assert writes > 64


def cut_short(folder: MoteFolder, patch: pytest.MonkeyPatch) -> None:
    """Just before the first erase."""
    with patch.context() as inner, pytest.raises(ZeroDivisionError):
        inner.setattr(upgrade, "_rewrite", lambda *_: 1 / 0)
        start(folder)


def test_a_file_of_images_that_comes_back_from_a_backup_undoes_nothing(tmp_path, monkeypatch) -> None:
    cut_short(folder := mote_of("0.3.0-coded", 3, tmp_path), monkeypatch)
    images = folder.upgrade.read_bytes()
    start(folder)
    host = MoteHost(ImageFlash(folder.flash.read_bytes()), 15 * 3600, read_settings(folder.settings).config)
    host.offer()
    folder.flash.write_bytes(host.flash.image)
    folder.upgrade.write_bytes(images)
    start(folder)
    assert folder.flash.read_bytes() == host.flash.image and not folder.upgrade.exists()


def test_nor_does_one_that_the_former_release_has_outrun(tmp_path, monkeypatch) -> None:
    folder = mote_of("0.3.0-coded", 3, tmp_path)
    later = folder.flash.read_bytes()
    newest = len(later.rstrip(ERASED)) // BLOCK_BYTES * BLOCK_BYTES - BLOCK_BYTES
    folder.flash.write_bytes(later[:newest].ljust(FLASH_BYTES, ERASED))
    cut_short(folder, monkeypatch)
    folder.flash.write_bytes(later)
    start(folder)
    assert folder.flash.read_bytes() == upgrade.upgraded(later, read_settings(folder.settings).config)


def contents(folder: MoteFolder) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in folder.path.iterdir()}


@pytest.mark.slow
@each_release
@pytest.mark.parametrize(
    ("file", "said"), [("flash", "belongs to mote 4"), ("upgrade.img", "another mote's")]
)
def test_another_motes_file_is_refused_and_nothing_changes(
    tmp_path, monkeypatch, release, file, said
) -> None:
    folder = mote_of(f"{release}-coded", 3, tmp_path)
    cut_short(other := MoteFolder(folder.path.with_name("4")), monkeypatch)
    shutil.copy(other.path / file, folder.path)
    before = contents(folder)
    with pytest.raises(UserError, match=said):
        start(folder)
    assert contents(folder) == before


def test_a_full_disk_leaves_the_flash_as_it_was(tmp_path, monkeypatch) -> None:
    def sync(file) -> None:
        if os.fstat(file if isinstance(file, int) else file.fileno()).st_size > FLASH_BYTES:
            raise OSError(errno.ENOSPC, "No space left on device")

    folder = mote_of("0.3.0-coded", 3, tmp_path)
    before = contents(folder)
    monkeypatch.setattr(os, "fsync", sync)
    with pytest.raises(UserError, match=r"upgrade\.img.*No space"):
        start(folder)
    assert contents(folder).keys() == before.keys() and contents(folder)["flash"] == before["flash"]


def test_nine_blocks_that_cannot_be_read_are_named_with_the_way_on(tmp_path, monkeypatch) -> None:
    def read(file: int, size: int, offset: int, real=os.pread) -> bytes:
        if offset < 10 * BLOCK_BYTES and offset + size > BLOCK_BYTES:
            raise OSError(errno.EIO, "Input/output error")
        return real(file, size, offset)

    with closing(open_flash(mote_of("0.3.0-coded", 3, tmp_path).flash)) as flash:
        monkeypatch.setattr(os, "pread", read)
        with pytest.raises(OSError, match="block 1 cannot be read"):
            flash.skip_bad_blocks()
    assert "dd bs=4096" in flash.last_error
