"""An unreadable block stops no upgrade, and its readings come back when it does."""

import os
import shutil
from contextlib import suppress
from itertools import count
from pathlib import Path

import pytest

from frostline.device import daemon
from frostline.device.folder import MoteFolder
from frostline.errors import UserError
from frostline.formats.limits import BLOCK_BYTES
from frostline.formats.reading import sign_reading
from frostline.mote.store.store import NoRoom, Store
from frostline.upgrade.former_mote import FormerMote
from tests.support.bench import free_radio
from tests.support.stored import held
from tests.support.upgrade.power_cuts import Power, PowerCut, cut_files, mote_of
from tests.support.upgrade.unread_blocks import fates_in, has_each_once_with_no_false_seal, started

pytestmark = pytest.mark.long


@pytest.mark.parametrize("first_byte", [0, 1_000])
@pytest.mark.parametrize(
    ("name", "mote", "blocks"),
    [*(("0.3.0-coded", 3, blocks) for blocks in ([0], [1], [1, 2])), ("0.2.0-one-full", 0, [4, 27, 63])],
)
def test_they_come_back_though_the_flash_was_filled_meanwhile(tmp_path, name, mote, blocks, first_byte):
    folder = mote_of(name, mote, tmp_path)
    fates = fates_in(old := folder.flash.read_bytes())
    with started(folder, blocks, first_byte) as boot:
        host = boot()
        assert fates.keys() - held(host)
        fates |= {host.offer(): False for _ in range(3)}
        for block in host.mote.state.store.chip.free:  # as the store does in time
            with suppress(OSError):
                host.flash.erase(block)
        host.flash.sync()
    assert folder.unread.exists() and folder.flash.read_bytes() != old
    for still_bad in blocks[1:], (), ():
        with started(folder, still_bad, first_byte) as boot:
            assert still_bad or has_each_once_with_no_false_seal(boot(), fates)
    assert not folder.unread.exists()


def test_they_wait_while_there_is_no_room(tmp_path):
    folder = mote_of("0.2.0-one-full", 0, tmp_path)
    fates, block = fates_in(old := folder.flash.read_bytes()), slice(27 * BLOCK_BYTES, 28 * BLOCK_BYTES)
    with started(folder, [27], 1_000) as boot, suppress(NoRoom):
        state = boot().mote.state
        for salt in count():
            state.store.add_reading(sign_reading(bytes(16), 0, salt, 0, b"x" * 64), state.now_s)
    with started(folder) as boot:
        assert fates.keys() - held(boot())
    assert folder.unread.exists() and folder.flash.read_bytes()[block] == old[block]


@pytest.mark.parametrize("is_upgraded", [False, True], ids=["in the upgrade", "in taking them in"])
def test_a_cut_at_every_write_loses_none(tmp_path, monkeypatch, is_upgraded):
    kept = mote_of("0.3.0-coded", 3, tmp_path)
    fates = fates_in(kept.flash.read_bytes())
    if is_upgraded:
        with started(kept, [0]) as boot:
            assert fates.keys() - held(boot())
    for writes in count():
        folder, power = MoteFolder(shutil.copytree(kept.path, tmp_path / "cut")), Power(writes)
        with monkeypatch.context() as patch, suppress(PowerCut):
            cut_files(patch, power)
            with started(folder, [] if is_upgraded else [0]):
                pass
        with started(folder) as boot:
            assert has_each_once_with_no_false_seal(boot(), fates), writes
        shutil.rmtree(folder.path)
        if power.writes >= 0:
            break
    assert writes > 5


def test_another_motes_flash_is_refused_though_its_name_is_unread(tmp_path):
    folder = mote_of("0.3.0-coded", 3, tmp_path)
    folder.flash.write_bytes(other := (folder.path.with_name("4") / "flash").read_bytes())
    with pytest.raises(UserError, match="wrong key"), started(folder, [0]):
        pass
    assert folder.flash.read_bytes() == other


def test_a_daemon_calls_none_unknown_and_takes_them_in_once_it_has_room(tmp_path, monkeypatch):
    def no_room(*_):
        raise NoRoom

    def run(made):
        before = [made._fate(one).get("state") for one in fates]
        monkeypatch.setattr(Store, "add_reading", add)
        made._tend()
        told.extend([before, [made._fate(one).get("state") for one in fates]])

    folder, told, add = mote_of("0.3.0-coded", 3, tmp_path), [], Store.add_reading
    fates = fates_in(folder.flash.read_bytes())
    with started(folder, [0], 1_000):
        pass
    monkeypatch.setattr(Store, "add_reading", no_room)
    monkeypatch.setattr(daemon.Daemon, "run", run)
    monkeypatch.chdir(tmp_path)
    daemon.run_daemon(folder.path, free_radio(), None, Path("sock"))
    assert None in told[0] and "unknown" not in told[0]
    assert set(told[1]) <= {"pending", "sealed"} and not folder.unread.exists()


@pytest.mark.parametrize("size", [512, BLOCK_BYTES], ids=["a sector", "the block"])
@pytest.mark.parametrize("starts", [1, 2])
def test_so_do_those_that_were_misread_with_no_error(tmp_path, monkeypatch, size, starts):
    def read(file, length, offset, real=os.pread):
        return bytes(
            byte ^ 0x55 * (0 <= at - first < size)
            for at, byte in enumerate(real(file, length, offset), offset)
        )

    folder = mote_of("0.2.0-one-full", 0, tmp_path)
    fates = fates_in(old := folder.flash.read_bytes())
    first = old.index([*FormerMote(old).readings.values()][30].raw) // size * size
    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", read)
        for _ in range(starts):
            with started(folder) as boot:
                assert fates.keys() - held(boot())
    with started(folder) as boot:
        assert has_each_once_with_no_false_seal(boot(), fates) and not folder.unread.exists()
