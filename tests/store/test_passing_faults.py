"""Drawn histories of blocks that fail or misread for a while: once all is well, no reading is missing."""

import random
from contextlib import suppress

import pytest

from frostline.formats.census import Census
from frostline.formats.limits import BLOCK_BYTES, HOUR_S
from frostline.formats.reading import reading_id
from frostline.mote.ports import Refused
from frostline.sim.flash import deployed
from tests.support.mote.bad_blocks import Worn
from tests.support.mote_host import MoteHost
from tests.support.store.chips import BadFlash
from tests.support.store.misreads import SECTOR_BYTES, WRONG, misread
from tests.support.stored import blocks_of, lose, pending_on, registers_of, write_blocks


def pending_ids(mote):
    return {reading_id(mote.state.readable(one)) for one in pending_on(mote)}


def begin_a_fault(host, patch, rng):
    used = blocks_of(host.mote.state.store.readings.stream) or [0]
    block = rng.choice([used[0], used[-1], rng.choice(used), rng.randrange(64)])
    start = block * BLOCK_BYTES + SECTOR_BYTES * rng.randrange(8)
    if (kind := rng.choice(["unreadable", "unwritable", *WRONG])) in WRONG:
        misread(patch, host.flash, start, WRONG[kind])
    else:
        whole = range(block * BLOCK_BYTES, (block + 1) * BLOCK_BYTES)
        patch.setattr(host.flash, kind, rng.choice([whole, range(start, start + SECTOR_BYTES)]))


@pytest.mark.long
@pytest.mark.parametrize("seed", range(20))
def test_every_reading_is_pending_or_was_told_its_fate(monkeypatch, seed):
    rng, host = random.Random(seed), MoteHost(BadFlash(deployed()))
    while len(host.mote.state.store.chip.free) > 12:
        host.mote.state.store.roster.open_block(0)
    accepted, told = set(), set()
    for _ in range(60):
        step = rng.choice(["offer", "offer", "offer", "seal", "seal", "wait", "boot", "fault"])
        if step == "offer":
            with suppress(Refused):
                accepted.update(host.offer(b"\1" * 64) for _ in range(rng.randrange(80)))
        elif step == "seal":
            share = rng.choice([0.5, 0.9, 1])
            host.mote.source.seal([one for one in pending_on(host.mote) if rng.random() < share])
        elif step == "boot":
            told.update(one for one, _ in host.notices)
            host = host.reboot()
        elif step == "fault":
            monkeypatch.undo()
            begin_a_fault(host, monkeypatch, rng)
        host.wait(HOUR_S if step == "wait" else 300)
    monkeypatch.undo()
    told.update(one for one, _ in host.notices)
    (host := host.reboot()).wait(HOUR_S)
    assert not accepted - told - {one for one, _ in host.notices} - pending_ids(host.mote)


@pytest.mark.parametrize("worn", [1, 2, 3])
def test_worn_blocks_that_the_registers_have_left_are_no_damage_at_a_boot(worn):
    host = MoteHost(Worn(deployed()))
    for _ in range(worn):
        write_blocks(host, 2)
        host.flash.worn += (blocks_of(registers_of(host))[0],)
    write_blocks(host, 3)
    store = host.reboot().mote.state.store
    assert not store.registers.is_damaged and not store.chip.is_damaged


@pytest.mark.parametrize("boots", [1, 2])
@pytest.mark.parametrize("lost", [slice(None), slice(1, None)], ids=["all", "the newest"])
def test_positions_in_the_registers_hide_no_reading_once_their_blocks_are_lost(host, lost, boots):
    for _ in range(150):
        host.offer(b"\1" * 64)
    source, earlier = host.mote.source, pending_on(host.mote)
    source.note_spread(earlier, Census(50, []), 0, 50, 0, 0)
    source.seal(earlier)
    host.wait(300)
    lose(host.flash, blocks_of(host.mote.state.store.readings.stream)[lost])
    host = host.reboot()
    readings = {host.offer(b"\1" * 64) for _ in range(200)}
    mote = (host.reboot() if boots == 2 else host).mote
    for can_seal in False, True:
        assert {
            reading_id(mote.state.readable(one)) for one in mote.source.choose(can_seal, 0)[0]
        } == readings
