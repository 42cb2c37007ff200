"""A whole mote on a chip with bad blocks (M35, M38)."""

from contextlib import suppress

import pytest

from frostline.formats.limits import BLOCK_BYTES, HOUR_S
from frostline.formats.reading import is_marked_in_doubt
from frostline.formats.visit import DOUBTS_NOTICE
from frostline.mote.events import DamageFound, RepairStarted
from frostline.mote.ports import Refused
from frostline.sim.flash import deployed
from tests.support.mote.bad_blocks import Worn
from tests.support.mote.source import PartlyUnreadable
from tests.support.mote_host import MoteHost
from tests.support.store.chips import BadFlash
from tests.support.stored import (
    address_of,
    blocks_of,
    held,
    lose,
    overwrite,
    registers_of,
    vote_in,
    write_blocks,
)


def test_it_logs_on_though_the_last_free_block_and_one_of_the_registers_wear_out():
    host = MoteHost(Worn(deployed()))
    readings = {host.offer() for _ in range(600)}
    write_blocks(host, 2)
    host.fetch()
    host.wait(HOUR_S)
    free = host.mote.state.store.chip.free
    del free[1:]
    host.flash.worn = free[0], blocks_of(registers_of(host))[0]
    with suppress(OSError):
        write_blocks(host, 1)
    for _ in range(200):
        host.wait(120)
        with suppress(Refused):
            readings.add(host.offer())
    assert len(readings) >= 798 and readings == held(host).keys() | {one for one, _ in host.notices}


def test_and_though_a_boot_can_read_neither():
    host = MoteHost(flash := PartlyUnreadable(deployed()))
    readings = {host.offer() for _ in range(600)}
    write_blocks(host, 2)
    host.fetch()
    host.wait(HOUR_S)
    store = host.mote.state.store
    while len(store.chip.free) > 1:
        store.roster.open_block(0)
    write_blocks(host, 2)
    bad = store.chip.free[0], blocks_of(registers_of(host))[-1]
    flash.failing = {block * BLOCK_BYTES + at for block in bad for at in range(BLOCK_BYTES)}
    host = host.reboot()
    for _ in range(200):
        host.wait(120)
        with suppress(Refused):
            readings.add(host.offer())
    assert len(readings) >= 798


def test_shares_that_can_no_longer_be_read_start_a_refill():
    host = MoteHost(BadFlash(deployed()))
    vote_in(host, 1)
    host.wait(2 * HOUR_S)
    start = blocks_of(host.mote.state.store.pages)[0] * BLOCK_BYTES
    host.flash.unreadable = range(start, start + BLOCK_BYTES)
    assert not host.mote.telemetry.count(RepairStarted)
    host.wait(2 * HOUR_S)
    assert host.mote.telemetry.count(RepairStarted)


def test_with_no_register_readable_it_answers_the_drone_and_logs_on_outside_the_mesh():
    host = MoteHost(BadFlash(deployed()))
    reading, before = host.offer(), host.flash.snapshot()
    host.flash.unreadable = range(BLOCK_BYTES)
    (host := host.reboot()).wait(HOUR_S)
    assert (
        is_marked_in_doubt(later := host.offer()) and host.mote.radio.layer.mesh_key != host.config.mesh_key
    )
    assert held(host) == {reading: False, later: False} and host.flash.snapshot()[0][1:] == before[0][1:]
    assert host.mote.radio.layer.mesh_key == host.config.mesh_key, "the drone has no newer key"


@pytest.mark.slow
@pytest.mark.parametrize("hours", [1, 60])
@pytest.mark.parametrize("blocks", [0, 1, 2, 5])
def test_if_that_lasts_it_logs_on_and_loses_nothing_when_they_come_back(blocks, hours):
    host = MoteHost(flash := PartlyUnreadable(deployed()))
    readings = {host.offer() for _ in range(60)}
    write_blocks(host, blocks)
    bad = blocks_of(registers_of(host))
    flash.failing = {block * BLOCK_BYTES + at for block in bad for at in range(BLOCK_BYTES)}
    (host := host.reboot()).wait(3 * HOUR_S)
    for _ in range(hours):
        readings.add(reading := host.offer())
        assert is_marked_in_doubt(reading)
        host.wait(HOUR_S)
    readings.add((host := host.reboot()).offer())
    flash.failing = set()
    readings.add((host := host.reboot()).offer())
    assert held(host) == dict.fromkeys(readings, False) and host.mote.source.pending_count == len(readings)


@pytest.mark.parametrize("passes_early", [False, True])
def test_registers_that_come_back_do_not_displace_those_that_followed_them(passes_early):
    host = MoteHost(flash := PartlyUnreadable(deployed()))
    write_blocks(host, 9)
    flash.failing = {
        block * BLOCK_BYTES + at for block in blocks_of(registers_of(host)) for at in range(BLOCK_BYTES)
    }
    host = host.reboot()
    flash.failing = set() if passes_early else flash.failing
    host.wait(3 * HOUR_S)
    host.offer()
    host.tell_time(host.clock_s + 2 * HOUR_S)
    flash.failing = set()
    host = host.reboot()
    assert host.mote.clock.wall_s == pytest.approx(host.clock_s + 2 * HOUR_S, abs=5)
    assert host.mote.state.store.blocks_written < 20


def test_the_drone_has_not_fetched_what_could_not_be_read():
    host = MoteHost(BadFlash(deployed()))
    for _ in range(120):
        host.offer()
    start = blocks_of(host.mote.state.store.readings.stream)[1] * BLOCK_BYTES
    host.flash.unreadable = range(start, start + BLOCK_BYTES)
    fetched = (host := host.reboot()).fetch()
    host.flash.unreadable = range(0)
    host.wait(2 * HOUR_S)
    source = host.mote.source
    assert (source.pending_count, source.fetched_count) == (120, len(fetched)) == (120, 74)
    assert {one for one, _ in host.notices} == set(
        fetched
    ) and host.mote._view.freshness().marks & DOUBTS_NOTICE


@pytest.mark.parametrize("may_be_misread", [False, True])
def test_each_boot_tells_of_a_loss_until_a_visit_and_of_damage_while_it_lasts(host, may_be_misread):
    host.offer()
    host.wait(300)
    stream = host.mote.state.store.readings.stream
    if may_be_misread:
        overwrite(host.flash, address_of(stream, stream.end) - 30, b"ab")
    else:
        lose(host.flash, blocks_of(stream))
    for _ in range(3):
        (host := host.reboot()).offer()
        host.wait(300)
        assert host.mote.telemetry.count(DamageFound)
    host.tell_time(host.clock_s)
    host = host.reboot()
    assert host.mote.telemetry.count(DamageFound)
    host.mote._view.health()
    host.wait(300)
    assert bool(host.reboot().mote.telemetry.count(DamageFound)) == may_be_misread
