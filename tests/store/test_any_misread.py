"""No misread erases a reading, seals one, or brings an old key or clock setting back (M35).

Any sectors are misread in any way, across boots, power cuts, flights and a full flash.
"""

import random
from functools import cache

import pytest

from frostline.formats.limits import FLASH_BYTES, HOUR_S
from frostline.formats.records import KeyRecord
from frostline.mote.store import entry
from frostline.sim.flash import PowerCut, blank, deployed
from tests.support.mote_host import MoteHost
from tests.support.store.chips import Logger
from tests.support.store.histories import SECTOR_BYTES, WAYS, History, Misread, draw_a_fault, sectors_of
from tests.support.stored import address_of, blocks_of, registers_of

pytestmark = pytest.mark.long


def key_of(epoch):
    return bytes([epoch]) * 32


def play(seed):
    rng, history = random.Random(seed), History(2 if seed % 4 == 3 else 1)
    for _ in range(50):
        if rng.random() < 0.25:
            history.flash.arm(rng.randrange(1, 200), rng)
        try:
            match rng.choice(
                ["offer"] * 4 + ["seal", "seal", "fly", "wait", "boot", "fault", "fault", "pass"]
            ):
                case "offer":
                    history.offer(rng.randrange(90), rng)
                case "seal":
                    history.seal(rng.choice([0.2, 0.9, 1]), rng)
                case "fly":
                    history.flash.cut_power(rng)  # so that the drone's record is whole
                    history.fly()
                case "wait":
                    history.host.wait(rng.choice([300, HOUR_S]))
                case "boot":
                    history.boot()
                case "fault":
                    draw_a_fault(history, rng)
                case "pass":
                    history.flash.ways.clear()
        except PowerCut:
            history.boot()
    history.flash.cut_power(rng)
    history.check()


@pytest.mark.parametrize("seed", range(24))
def test_drawn_histories_lose_no_reading_and_seal_none(seed):
    play(seed)


@cache
def after_two_keys():
    """Its newest readings are younger than its marks."""
    history, rng = History(), random.Random(1)
    for epoch in 1, 2:
        history.offer(60, rng)
        history.host.tell_time(history.host.clock_s + epoch * HOUR_S)
        history.host.mote.state.write(KeyRecord(epoch, epoch, key_of(epoch)))
        history.boot()
    history.seal(0.2, rng)
    history.offer(3, rng)
    return history


@pytest.mark.parametrize("way", WAYS)
def test_each_sector_and_each_block_in_turn_from_a_boot_until_the_mote_is_full(way):
    sound = after_two_keys()
    registers = blocks_of(registers_of(sound.host))
    blocks = [*registers, *blocks_of(sound.store.readings.stream), sound.store.chip.free[0]]
    singles = [[one] for one in sectors_of(*blocks)]
    for sectors in [*singles, *map(sectors_of, blocks), sectors_of(*registers), sectors_of(*blocks)]:
        history = History.__new__(History)
        history.flash, history.fetched = Misread(sound.flash.snapshot()), set()
        history.accepted, history.sealed = set(sound.accepted), set(sound.sealed)
        history.flash.spoil(sectors, way)
        history.host = MoteHost(history.flash, sound.host.clock_s + 1)
        check_settings(history.host.mote)
        del history.store.chip.free[3:]
        before, rng = len(history.accepted), random.Random(2)
        for _ in range(4):
            history.offer(50, rng)
            history.seal(1, rng)
        assert len(sectors) > 8 or len(history.accepted) > before + 190, "one bad segment stopped the logging"
        history.check()
        check_settings(history.host.mote)
        assert history.host.mote.radio.layer.mesh_key == key_of(2)


def check_settings(mote):
    assert mote.radio.layer.mesh_key not in (mote.config.mesh_key, key_of(1))
    assert mote.clock.is_in_doubt or abs(mote.clock.correction_s - 2 * HOUR_S) < 5


@pytest.mark.parametrize("has_torn_write", [False, True])
@pytest.mark.parametrize("is_accepted_visibly", [False, True], ids=["format 9", "format 10"])
def test_no_probe_lands_inside_a_newest_reading_that_a_misread_cuts_short(
    monkeypatch, is_accepted_visibly, has_torn_write
):
    """A flash that is a file would lose that byte, and not only a bit of it."""
    if not is_accepted_visibly:
        monkeypatch.setattr(entry, "FLAG_ACCEPTED", b"\xff")
    for first_bytes in range(65):
        logger = Logger(blank(FLASH_BYTES), first_bytes)
        logger.log()
        if has_torn_write:
            logger.flash.overwrite(
                address_of(stream := logger.store.readings.stream, stream.end), b"\xff\x50ab"
            )
            logger.boot()
        logger.payload_bytes = 64
        for _ in range(8):
            logger.log()
        block = blocks_of(logger.store.readings.stream)[0]
        entries = [one for one in logger.store.readings.stream.entries() if one.record]
        if any(one.position == SECTOR_BYTES - 1 for one in entries) and not is_accepted_visibly:
            continue  # only its blank flag shows, which format 9 cannot tell from the end
        logger.flash = Misread(logger.flash.snapshot())
        logger.flash.spoil(sectors_of(block)[1:], "ones")
        logger.boot()
        logger.log()
        logger.flash.ways.clear()
        found = list(logger.boot().readings.stream.entries())
        assert all(one.is_sure for one in found)
        logger.check()


@pytest.mark.parametrize("way", WAYS)
def test_nor_do_settings_that_took_no_mark_come_back_while_all_that_replaced_them_is_hidden(way):
    host = MoteHost(flash := Misread(deployed()))
    for epoch in 1, 2:
        host.tell_time(host.clock_s + epoch * HOUR_S)
        host.mote.state.write(KeyRecord(epoch, epoch, key_of(epoch)))
        store = host.mote.state.store
        flash.ways.clear()
        places = blocks_of(registers_of(host)) + blocks_of(store.roster)
        flash.spoil(sectors_of(*places), "dead" if epoch == 1 else way)
        (host := host.reboot()).wait(600)
    check_settings(host.mote)
