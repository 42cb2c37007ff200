"""Check the fates of readings after an upgrade that could not read every block."""

import errno
import os
from contextlib import closing, contextmanager

import pytest

from frostline.device.first_image import prepare_flash
from frostline.device.flash import open_flash
from frostline.device.settings_file import read_settings
from frostline.formats.limits import BLOCK_BYTES
from frostline.formats.reading import reading_id
from frostline.upgrade.former_mote import SEALED, FormerMote
from tests.support.mote_host import MoteHost


@contextmanager
def started(folder, blocks=(), first_byte=0):
    """As the daemon starts, while those blocks cannot be read from that byte on."""

    def read(file, size, offset, real=os.pread):
        if any(first_byte - size < offset - block * BLOCK_BYTES < BLOCK_BYTES for block in blocks):
            raise OSError(errno.EIO, "Input/output error")
        return real(file, size, offset)

    config = read_settings(folder.settings).config
    with closing(open_flash(folder.flash)) as flash, pytest.MonkeyPatch.context() as patch:
        patch.setattr(os, "pread", read)
        flash.skip_bad_blocks(is_new=folder.upgrade.exists())
        prepare_flash(flash, config, folder.first_image)
        yield lambda: MoteHost(flash, 100_000, config)


def fates_in(image):
    return {reading_id(one.raw): one.fate == SEALED for one in FormerMote(image).readings.values()}


def has_each_once_with_no_false_seal(host, fates):
    given = [(reading_id(one.raw), one.sealed) for one in host.pull().readings]
    return sorted(name for name, _ in given) == sorted(fates) and all(
        fates[name] >= its for name, its in given
    )
