"""A misreading during an upgrade costs no reading, and lasting damage is no failing flash (M35)."""

import random
import shutil
from contextlib import nullcontext, suppress
from itertools import count
from pathlib import Path
from zlib import crc32

import pytest

from frostline.device import daemon
from frostline.device.folder import MoteFolder
from frostline.device.settings_file import read_settings
from frostline.device.unread_blocks import take_in_unread
from frostline.device.upgrade import upgraded
from frostline.errors import UserError
from frostline.formats.limits import BLOCK_BYTES, FLASH_BYTES, HOUR_S
from frostline.mote.events import FlashFailed
from frostline.mote.store import entry
from frostline.upgrade.ring import ends_in
from tests.support.bench import free_radio
from tests.support.store.misreads import SECTOR_BYTES, WRONG
from tests.support.stored import held
from tests.support.upgrade.misreads import misreading
from tests.support.upgrade.power_cuts import Power, PowerCut, cut_files, mote_of
from tests.support.upgrade.unread_blocks import fates_in, has_each_once_with_no_false_seal, started

FULL, YOUNG = ("0.2.0-one-full", 0), ("0.3.0-coded", 3)
OLDEST = 58  # of the full flash's blocks. It has readings, as have these
OTHERS = 4, 8, 9, 13, 14, 18, 21, 22, 27


def has_all_after(folder, fault):
    fates = fates_in(folder.flash.read_bytes())
    with fault, started(folder):
        pass
    with started(folder) as boot:
        return has_each_once_with_no_false_seal(boot(), fates)


def newest_block_after_the_upgrade(folder):
    image = upgraded(folder.flash.read_bytes(), read_settings(folder.settings).config)
    return (len(image.rstrip(b"\xff")) - 1) // BLOCK_BYTES * BLOCK_BYTES


@pytest.mark.slow
@pytest.mark.parametrize("wrong", WRONG)
def test_none_is_written_into_the_new_store(tmp_path, wrong):
    folder = mote_of(*YOUNG, tmp_path)
    assert has_all_after(folder, misreading([newest_block_after_the_upgrade(folder)], SECTOR_BYTES, wrong))


@pytest.mark.slow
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


@pytest.mark.slow
@pytest.mark.parametrize(("block", "wrong"), [(OLDEST, "noise"), (OLDEST, "zeros"), (OTHERS[0], "ones")])
def test_a_block_that_is_missing_from_the_ring_is_kept(tmp_path, block, wrong):
    assert has_all_after(mote_of(*FULL, tmp_path), misreading([block * BLOCK_BYTES], BLOCK_BYTES, wrong))


def test_so_is_one_with_a_blank_sector_before_its_records(tmp_path):
    assert has_all_after(mote_of(*FULL, tmp_path), misreading([0], SECTOR_BYTES, "ones"))


@pytest.mark.slow
@pytest.mark.parametrize(("first", "sectors"), [(0, 8), (6, 2)], ids=["the oldest", "its last records"])
def test_so_is_one_that_might_well_be_blank(tmp_path, first, sectors):
    fault = misreading([OLDEST * BLOCK_BYTES + first * SECTOR_BYTES], sectors * SECTOR_BYTES, "ones")
    assert has_all_after(mote_of(*FULL, tmp_path), fault)


@pytest.mark.slow
@pytest.mark.parametrize("blocks", [8, 9])
def test_so_are_many(tmp_path, blocks):
    starts = [block * BLOCK_BYTES for block in OTHERS[:blocks]]
    assert has_all_after(mote_of(*FULL, tmp_path), misreading(starts, BLOCK_BYTES, "noise"))


def drawn_misreading(rng):
    """Of a few sectors, a few blocks or a long stretch, in any way."""
    size, most = rng.choice(
        [(SECTOR_BYTES, 30), (BLOCK_BYTES, 30), (3 * SECTOR_BYTES, 9), (20 * BLOCK_BYTES, 3)]
    )
    starts = rng.sample(range(0, FLASH_BYTES, min(size, BLOCK_BYTES)), rng.randint(1, most))
    return misreading([0, *starts][rng.random() < 0.7 :], size, rng.choice(list(WRONG)))


@pytest.mark.slow
@pytest.mark.parametrize("seed", [*range(24), 119, 218, 250])
def test_no_misreadings_and_no_cuts_over_several_starts_cost_a_reading(tmp_path, monkeypatch, seed):
    rng, folder = random.Random(seed), mote_of(*[FULL, YOUNG][seed % 2], tmp_path)
    fates = fates_in(folder.flash.read_bytes())
    for _ in range(rng.randint(1, 3)):
        with monkeypatch.context() as patch, drawn_misreading(rng), suppress(PowerCut, UserError):
            cut_files(patch, Power(rng.choice([-1, rng.randrange(400)])))
            with started(folder):
                pass
    with started(folder) as boot:
        assert has_each_once_with_no_false_seal(boot(), fates)
    assert not folder.unread.exists()


@pytest.mark.slow
@pytest.mark.parametrize("wrong", WRONG)
def test_nor_does_one_of_every_block_that_was_in_use(tmp_path, wrong):
    folder = mote_of(*YOUNG, tmp_path)
    assert has_all_after(folder, misreading([0], len(folder.flash.read_bytes().rstrip(b"\xff")), wrong))


def test_a_block_that_the_former_release_went_on_in_after_a_torn_write_is_not_kept(tmp_path):
    image = bytearray((folder := mote_of(*YOUNG, tmp_path)).flash.read_bytes())
    block = (len(image.rstrip(b"\xff")) - 1) // BLOCK_BYTES
    at = block * BLOCK_BYTES + ends_in(image[block * BLOCK_BYTES :][:BLOCK_BYTES], block)[0]
    torn = b"\xff\x40torn" + b"\xff" * 4
    image[at : at + 16] = torn + b"\0" + entry.pack(b"", crc32((at + len(torn)).to_bytes(8)))
    folder.flash.write_bytes(image)
    assert has_all_after(folder, nullcontext()) and not folder.unread.exists()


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


@pytest.mark.slow
def test_a_block_that_is_kept_is_no_failure_of_the_flash(tmp_path):
    with started(with_old_damage(tmp_path)) as boot:
        host = boot()
        readings = {host.offer() for _ in range(200)}
        host.wait(3 * HOUR_S)
        assert host.flash.kept_blocks == {0} and readings <= held(host).keys()
        assert not host.mote.telemetry.count(FlashFailed)


@pytest.mark.slow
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


@pytest.mark.slow
def test_a_kept_block_outlasts_a_boot_that_misreads_it_as_blank(tmp_path):
    folder, block = mote_of(*FULL, tmp_path), [OTHERS[0] * BLOCK_BYTES]
    fates = fates_in(folder.flash.read_bytes())
    for wrong in "noise", "ones":
        with misreading(block, BLOCK_BYTES, wrong), started(folder):
            pass
    with started(folder) as boot:
        assert has_each_once_with_no_false_seal(boot(), fates)


@pytest.mark.slow
@pytest.mark.parametrize("wrong", WRONG)
def test_nor_at_all_once_the_flash_has_been_replaced(tmp_path, wrong):
    folder = mote_of(*FULL, tmp_path)
    with misreading([OTHERS[0] * BLOCK_BYTES], BLOCK_BYTES, wrong), started(folder):
        pass
    folder.flash.unlink()
    with started(folder) as boot:
        host = boot()
        assert not take_in_unread(folder, host.config, host.flash, host.mote.state)
        assert not folder.unread.exists()


def test_the_newest_blocks_are_kept_if_they_read_as_blank(tmp_path):
    fault = misreading([51 * BLOCK_BYTES], 4 * BLOCK_BYTES, "ones")
    assert has_all_after(mote_of(*FULL, tmp_path), fault)
