"""Registers that a boot went without do not displace later ones when they come back (M35)."""

from dataclasses import replace

import pytest

from frostline.formats.limits import BLOCK_BYTES, FLASH_BYTES, HOUR_S
from frostline.formats.records import KeyRecord
from frostline.sim.flash import deployed
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import SURVEY
from tests.support.store.chips import BadFlash
from tests.support.store.misreads import WRONG, misread_blocks
from tests.support.stored import blocks_of, held, registers_of, write_blocks

FAULTS = ["unreadable", *WRONG]


@pytest.fixture
def host():
    return MoteHost(BadFlash(deployed()))


def hide_registers(patch, host, fault):
    def failing(offset, size, read=host.flash.read):
        if offset // BLOCK_BYTES in blocks:
            raise OSError("Input/output error")
        return read(offset, size)

    each = host.mote.state.store.chip.blocks_each
    blocks = [one.place * each + block for one in registers_of(host).segments for block in range(each)]
    if fault == "unreadable":
        patch.setattr(host.flash, "read", failing)
    else:
        misread_blocks(patch, host.flash, blocks, fault)


def take_settings(host, number):
    host.tell_time(host.clock_s + number * HOUR_S)
    host.mote.state.write(KeyRecord(number, number, bytes([number]) * 16))
    return host.reboot()


def has_settings(host, number):
    state = host.mote.state
    return state.keys.epoch == number and abs(state.clock.correction_s - number * HOUR_S) < 5


def used(host):
    """Its registers lie behind free blocks, so new ones go elsewhere."""
    host.offer()
    host = take_settings(host, 1)
    write_blocks(host, 30)
    return host


def after_a_spell(patch, host, fault, number):
    hide_registers(patch, host, fault)
    host = host.reboot()
    host.wait(600)
    host.mote.state.save_state()
    return take_settings(host.reboot(), number)


@pytest.mark.slow
@pytest.mark.parametrize("fault", FAULTS)
def test_after_one_spell(host, monkeypatch, fault):
    with monkeypatch.context() as patch:
        host = after_a_spell(patch, used(host), fault, 2)
    for _ in range(2):
        host = host.reboot()
        assert has_settings(host, 2) and host.mote.state.store.blocks_written < 20
        write_blocks(host, 3)


def test_the_key_counts_again_and_the_clock_is_in_doubt_if_no_drone_came_meanwhile(host, monkeypatch):
    with monkeypatch.context() as patch:
        hide_registers(patch, host := used(host), "noise")
        (host := host.reboot()).wait(600)
    mote = host.reboot().mote
    assert mote.radio.layer.mesh_key == bytes([1]) * 16 and mote.clock.is_in_doubt


@pytest.mark.slow
@pytest.mark.parametrize("first_passes", [False, True])
@pytest.mark.parametrize("second", FAULTS)
@pytest.mark.parametrize("first", FAULTS)
def test_after_two(host, monkeypatch, first, second, first_passes):
    with monkeypatch.context() as patch:
        host = after_a_spell(patch, used(host), first, 2)
        if first_passes:
            patch.undo()
            host = host.reboot()
        write_blocks(host, 12)
        host = after_a_spell(patch, host, second, 3)
    assert has_settings(host.reboot(), 3)


def test_nor_at_a_boot_that_can_read_only_the_old_ones(host, monkeypatch):
    with monkeypatch.context() as patch:
        host = after_a_spell(patch, used(host), "unreadable", 2)
    hide_registers(monkeypatch, host, "unreadable")
    host = host.reboot()
    assert has_settings(host, 2) or host.mote.clock.is_in_doubt


@pytest.mark.slow
@pytest.mark.parametrize("stream", ["roster", "copies"])
def test_a_late_block_of_another_stream_does_not_rank_the_first_spell_higher(host, monkeypatch, stream):
    (host := used(host)).wait(9 * HOUR_S)
    getattr(host.mote.state.store, stream).open_block(host.mote.state.now_s)
    with monkeypatch.context() as patch:
        for number in 2, 3:
            host = after_a_spell(patch, host, "unreadable", number)
    assert has_settings(host.reboot(), 3)


def test_nor_does_a_late_block_of_a_large_segment():
    config = replace(SURVEY.config_of(0), flash_bytes=4 * FLASH_BYTES)
    (host := used(MoteHost(BadFlash(deployed(flash_bytes=config.flash_bytes)), config=config))).wait(
        9 * HOUR_S
    )
    host.offer_a_segment()
    with pytest.MonkeyPatch.context() as patch:
        for number in 2, 3:
            host = after_a_spell(patch, host, "unreadable", number)
    assert has_settings(host.reboot(), 3)


@pytest.mark.slow
@pytest.mark.parametrize("wrong", ["noise", "zeros", "ones"])
def test_readings_that_are_misread_with_them_are_kept(host, monkeypatch, wrong):
    readings = {host.offer() for _ in range(100)}
    with monkeypatch.context() as patch:
        hide_registers(patch, host, wrong)
        misread_blocks(patch, host.flash, blocks_of(host.mote.state.store.readings.stream)[:1], wrong)
        host = host.reboot()
        readings |= {host.offer() for _ in range(200)}
    host.wait(2 * HOUR_S)
    assert readings <= held(host.reboot()).keys()
