"""Full flashes that 0.4.0 and 0.5.0 left in the middle of making room, and the seals of 0.4.0 (M31)."""

import pytest

from frostline.device.flash_contents import newest_format
from frostline.formats.limits import FLASH_BYTES, FORMAT, HOUR_S
from frostline.sim.flash import MemoryFlash, snapshot_of
from tests.support.mote_host import MoteHost
from tests.support.store.chips import BadFlash, id_of
from tests.support.store.misreads import misread_blocks
from tests.support.stored import address_of, blocks_of, held, overwrite, pending_on, seal_all
from tests.support.upgrade.full_flashes import boot


@pytest.mark.slow
@pytest.mark.parametrize(
    ("release", "name"),
    [("0.4.0", "half-moved"), ("0.4.0", "stuck"), ("0.5.0", "half-moved"), ("0.5.0", "expiring")],
)
def test_it_opens_whole_and_logs_again(release, name, tmp_path):
    """Readings that had expired, but were not yet erased, are pending again."""
    host, fates = boot(name, tmp_path, release)
    pending = {one for one, fate in fates.items() if fate != "sealed"}
    assert pending == {one for one, is_sealed in held(host).items() if not is_sealed}
    fetched = set(host.fetch())
    for _ in range(200):
        host.wait(HOUR_S / 40)
        pending.add(host.offer())
    left = set(host.pending())
    assert pending - fetched <= left < pending and held(host) == dict.fromkeys(left, False)
    assert host.mote.source.pending_count == len(left)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("release", "name"),
    [("0.4.0", "half-moved"), ("0.4.0", "stuck"), ("0.5.0", "half-moved"), ("0.5.0", "expiring")],
)
def test_its_backlog_can_be_held_makes_room_and_seals_by_a_list(release, name, tmp_path):
    host, _ = boot(name, tmp_path, release)
    source, backlog = host.mote.source, set(host.pending())
    source.note_held(b"1234567", pending_on(host.mote), 1)
    later = {host.offer() for _ in range(200)}
    assert backlog - set(host.pending()) and source.held_count == len(backlog)
    source.seal_pages([b"1234567"])
    host.wait(HOUR_S)
    assert set(host.pending()) == later and not source.held_count


@pytest.mark.parametrize("hit", [1, 20])
def test_a_zero_that_follows_damage_is_no_seal(hit, tmp_path):
    host, fates = boot("young", tmp_path)
    stream, readings = host.mote.state.store.readings.stream, list(fates)
    overwrite(host.flash, address_of(stream, list(stream.entries())[hit + 1].position) - 19, bytes(20))
    host = host.reboot()
    del readings[hit]
    assert held(host) == dict.fromkeys(readings, False)
    seal_all(host)
    assert held(host.reboot()) == dict.fromkeys(readings, True)


@pytest.mark.slow
def test_no_value_of_a_pending_readings_flag_is_a_seal(tmp_path):
    host, fates = boot("young", tmp_path)
    stream, snapshot = host.mote.state.store.readings.stream, host.flash.snapshot()
    position = next(one.position for one in stream.entries() if fates[id_of(one)] == "pending")
    for value in range(256):
        overwrite(flash := MemoryFlash(snapshot), address_of(stream, position), bytes([value]))
        assert MoteHost(flash, host.clock_s).pending() == list(fates)


def test_its_seals_that_had_not_settled_are_made_again_and_then_last(tmp_path):
    host, fates = boot("young", tmp_path)
    assert "sealed" in fates.values() and held(host) == dict.fromkeys(fates, False)
    seal_all(host)
    for _ in range(2):
        (host := host.reboot()).wait(HOUR_S)
        assert held(host) == dict.fromkeys(fates, True) and not host.pending()


@pytest.mark.parametrize("wrong", ["noise", "zeros", "ones"])
def test_a_block_that_its_first_boot_misreads_keeps_its_readings(wrong, tmp_path, monkeypatch):
    host, fates = boot("young", tmp_path)
    flash = BadFlash(snapshot_of(next(tmp_path.rglob("young.img")).read_bytes()))
    with monkeypatch.context() as patch:
        misread_blocks(patch, flash, blocks_of(host.mote.state.store.readings.stream)[:1], wrong)
        (host := MoteHost(flash, host.clock_s)).wait(HOUR_S)
        for _ in range(3):
            host.offer_a_segment()
    host.wait(2 * HOUR_S)
    assert {one for one, fate in fates.items() if fate == "pending"} <= held(host.reboot()).keys()


def test_the_first_boot_leaves_a_block_that_0_5_0_refuses(tmp_path):
    host, _ = boot("expiring", tmp_path, "0.5.0")
    host.wait(1)
    assert newest_format(host.flash.read(0, FLASH_BYTES)) == FORMAT
