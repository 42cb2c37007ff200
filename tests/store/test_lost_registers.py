"""Registers that a boot went without do not displace later ones when they come back (M35)."""

import pytest

from frostline.formats.limits import BLOCK_BYTES, HOUR_S
from frostline.formats.records import KeyRecord
from frostline.sim.flash import deployed
from tests.store.chips import BadFlash
from tests.store.test_misreads import WRONG, misread_blocks
from tests.support.known import known_bug, promised
from tests.support.mote_host import MoteHost
from tests.support.stored import blocks_of, registers_of, write_blocks

FAULTS = ["unreadable", *WRONG]


@pytest.fixture
def host():
    return MoteHost(BadFlash(deployed()))


def hide_registers(patch, host, fault):
    def failing(offset, size, read=host.flash.read):
        if offset // BLOCK_BYTES in blocks:
            raise OSError("Input/output error")
        return read(offset, size)

    blocks = blocks_of(registers_of(host))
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
    host.wait(3 * HOUR_S if host.mote.state.store.chip.is_frozen else 600)
    host.mote.state.save_state()
    return take_settings(host.reboot(), number)


@pytest.mark.parametrize("fault", FAULTS)
def test_after_one_spell(host, monkeypatch, fault):
    with monkeypatch.context() as patch:
        host = after_a_spell(patch, used(host), fault, 2)
    for _ in range(2):
        host = host.reboot()
        assert has_settings(host, 2) and host.mote.state.store.blocks_written < 20
        write_blocks(host, 3)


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


@known_bug("M35")
def test_nor_at_a_boot_that_can_read_only_the_old_ones(host, monkeypatch):
    with monkeypatch.context() as patch:
        host = after_a_spell(patch, used(host), "unreadable", 2)
    hide_registers(monkeypatch, host, "unreadable")
    host = host.reboot()
    with promised():
        assert has_settings(host, 2) or host.mote.clock.is_in_doubt
