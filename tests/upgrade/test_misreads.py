"""A misreading during an upgrade costs no reading, and lasting damage is no failing flash (M35)."""

import os
import shutil
from contextlib import contextmanager, suppress
from itertools import count
from pathlib import Path

import pytest

from frostline.device import daemon
from frostline.device.folder import MoteFolder
from frostline.device.settings_file import read_settings
from frostline.device.unread_blocks import take_in_unread
from frostline.device.upgrade import upgraded
from frostline.errors import UserError
from frostline.formats.limits import BLOCK_BYTES, HOUR_S
from frostline.mote.events import FlashFailed
from tests.store.test_misreads import SECTOR_BYTES, WRONG
from tests.support.bench import free_radio
from tests.support.known import known_bug, promised
from tests.support.stored import held
from tests.upgrade.test_power_cuts import Power, PowerCut, cut_files, mote_of
from tests.upgrade.test_unread_blocks import fates_in, has_each_once_with_no_false_seal, started

FULL, YOUNG = ("0.2.0-one-full", 0), ("0.3.0-coded", 3)
OLDEST = 58  # of the full flash's blocks. It has readings, as have these
OTHERS = 4, 8, 9, 13, 14, 18, 21, 22, 27


@contextmanager
def misreading(starts, size, wrong):
    def read(file, length, offset, real=os.pread):
        data = bytearray(real(file, length, offset))
        for start in starts:
            hit = slice(max(start - offset, 0), max(start + size - offset, 0))
            data[hit] = map(WRONG[wrong], data[hit])
        return bytes(data)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(os, "pread", read)
        yield


def has_all_after(folder, fault):
    fates = fates_in(folder.flash.read_bytes())
    with fault, started(folder):
        pass
    with started(folder) as boot:
        return has_each_once_with_no_false_seal(boot(), fates)


def newest_block_after_the_upgrade(folder):
    image = upgraded(folder.flash.read_bytes(), read_settings(folder.settings).config)
    return (len(image.rstrip(b"\xff")) - 1) // BLOCK_BYTES * BLOCK_BYTES


@pytest.mark.parametrize("wrong", WRONG)
def test_none_is_written_into_the_new_store(tmp_path, wrong):
    folder = mote_of(*YOUNG, tmp_path)
    assert has_all_after(folder, misreading([newest_block_after_the_upgrade(folder)], SECTOR_BYTES, wrong))


def test_nor_with_a_cut_at_any_write(tmp_path, monkeypatch):
    kept = mote_of(*YOUNG, tmp_path)
    fates, start = fates_in(kept.flash.read_bytes()), newest_block_after_the_upgrade(kept)
    for writes in count():
        folder, power = MoteFolder(shutil.copytree(kept.path, tmp_path / "cut")), Power(writes)
        with monkeypatch.context() as patch, suppress(PowerCut), misreading([start], SECTOR_BYTES, "noise"):
            cut_files(patch, power)
            with started(folder):
                pass
        with started(folder) as boot:
            assert has_each_once_with_no_false_seal(boot(), fates), writes
        shutil.rmtree(folder.path)
        if power.writes >= 0:
            break


@pytest.mark.parametrize(("block", "wrong"), [(OLDEST, "noise"), (OLDEST, "zeros"), (OTHERS[0], "ones")])
def test_a_block_that_is_missing_from_the_ring_is_kept(tmp_path, block, wrong):
    assert has_all_after(mote_of(*FULL, tmp_path), misreading([block * BLOCK_BYTES], BLOCK_BYTES, wrong))


def test_so_is_one_with_a_blank_sector_before_its_records(tmp_path):
    assert has_all_after(mote_of(*FULL, tmp_path), misreading([0], SECTOR_BYTES, "ones"))


@known_bug("M35")
@pytest.mark.parametrize(("first", "sectors"), [(0, 8), (6, 2)], ids=["the oldest", "its last records"])
def test_so_is_one_that_might_well_be_blank(tmp_path, first, sectors):
    fault = misreading([OLDEST * BLOCK_BYTES + first * SECTOR_BYTES], sectors * SECTOR_BYTES, "ones")
    has_all = has_all_after(mote_of(*FULL, tmp_path), fault)
    with promised():
        assert has_all


@pytest.mark.parametrize("blocks", [8, pytest.param(9, marks=known_bug("M35"))])
def test_so_are_many(tmp_path, blocks):
    starts = [block * BLOCK_BYTES for block in OTHERS[:blocks]]
    has_all = has_all_after(mote_of(*FULL, tmp_path), misreading(starts, BLOCK_BYTES, "noise"))
    with promised():
        assert has_all


def test_of_too_many_the_newest_are_kept(tmp_path):
    starts = [block * BLOCK_BYTES for block in OTHERS]
    with misreading(starts, BLOCK_BYTES, "noise"), started(mote_of(*FULL, tmp_path)) as boot:
        assert boot().flash.kept_blocks == set(OTHERS[1:])


def test_a_flash_that_reads_back_wrong_all_over_is_refused_until_that_passes(tmp_path):
    fates = fates_in((folder := mote_of(*YOUNG, tmp_path)).flash.read_bytes())
    fault = misreading([2 * BLOCK_BYTES], 62 * BLOCK_BYTES, "noise")
    with fault, pytest.raises(UserError, match="do not keep"), started(folder):
        pass
    with started(folder) as boot:
        assert has_each_once_with_no_false_seal(boot(), fates)


def with_old_damage(tmp_path):
    folder = mote_of(*YOUNG, tmp_path)
    with folder.flash.open("r+b") as flash:
        flash.seek(1_000)
        flash.write(bytes(20))
    return folder


def test_a_block_that_is_kept_is_no_failure_of_the_flash(tmp_path):
    with started(with_old_damage(tmp_path)) as boot:
        host = boot()
        readings = {host.offer() for _ in range(200)}
        host.wait(3 * HOUR_S)
        assert host.flash.kept_blocks == {0} and readings <= held(host).keys()
        assert not host.mote.telemetry.count(FlashFailed)


def test_a_sensor_waits_only_a_window_for_lasting_damage(tmp_path, monkeypatch):
    def fate_of_a_stranger():
        told = []
        monkeypatch.setattr(daemon.Daemon, "run", lambda made: told.append(made._fate("3-0")))
        daemon.run_daemon(folder.path, free_radio(), None, Path("sock"))
        return told[0]

    def run_for(seconds):
        with started(folder) as boot:
            (host := boot()).wait(seconds)
            host.mote.state.save_state()

    folder = with_old_damage(tmp_path)
    monkeypatch.chdir(tmp_path)
    run_for(read_settings(folder.settings).config.window_s - HOUR_S)
    assert "failed" not in fate_of_a_stranger()["error"] and folder.unread.exists()
    run_for(6 * HOUR_S)
    assert fate_of_a_stranger() == {"state": "unknown"} and folder.unread.exists()


def test_a_kept_block_outlasts_a_boot_that_misreads_it_as_blank(tmp_path):
    folder, block = mote_of(*FULL, tmp_path), [OTHERS[0] * BLOCK_BYTES]
    fates = fates_in(folder.flash.read_bytes())
    for wrong in "noise", "ones":
        with misreading(block, BLOCK_BYTES, wrong), started(folder):
            pass
    with started(folder) as boot:
        assert has_each_once_with_no_false_seal(boot(), fates)


@pytest.mark.parametrize(
    "wrong", ["ones", *(pytest.param(one, marks=known_bug("M35")) for one in ("noise", "zeros"))]
)
def test_nor_at_all_once_the_flash_has_been_replaced(tmp_path, wrong):
    folder = mote_of(*FULL, tmp_path)
    with misreading([OTHERS[0] * BLOCK_BYTES], BLOCK_BYTES, wrong), started(folder):
        pass
    folder.flash.unlink()
    with started(folder) as boot:
        host = boot()
        assert not take_in_unread(folder, host.config, host.flash, host.mote.state)
        with promised():
            assert wrong == "ones" or not folder.unread.exists()


@known_bug("M35")
def test_the_newest_blocks_are_kept_if_they_read_as_blank(tmp_path):
    fault = misreading([51 * BLOCK_BYTES], 4 * BLOCK_BYTES, "ones")
    has_all = has_all_after(mote_of(*FULL, tmp_path), fault)
    with promised():
        assert has_all
