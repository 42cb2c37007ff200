"""No misread erases a reading, seals one, or brings an old key or clock setting back (M35).

Any sectors are misread in any way, across boots, power cuts, flights and a full flash.
"""

import random
from contextlib import suppress
from dataclasses import replace
from functools import cache

import pytest

from frostline.formats.limits import BLOCK_BYTES, FLASH_BYTES, HOUR_S
from frostline.formats.records import KeyRecord
from frostline.mote.ports import Refused
from frostline.mote.store import entry
from frostline.sim.flash import PowerCut, blank, deployed
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import SURVEY
from tests.support.store.chips import BadFlash, Logger, id_of
from tests.support.stored import address_of, blocks_of, pending_on, registers_of

pytestmark = pytest.mark.long

SECTOR_BYTES = 512
WAYS = "ones", "zeros", "inverted", "noise", "flips", "stale", "error", "dead"


class Misread(BadFlash):
    """`ways` has, by sector, how it reads. A dead one fails to be read or written."""

    def __init__(self, snapshot):
        super().__init__(snapshot)
        self.ways, self.stale, self.rng = {}, {}, random.Random(0)

    def spoil(self, sectors, way):
        for sector in sectors:
            self.ways[sector], self.stale[sector] = (
                way,
                BadFlash.read(self, sector * SECTOR_BYTES, SECTOR_BYTES),
            )

    def read(self, offset, size):
        data = bytearray(super().read(offset, size))
        for sector in range(offset // SECTOR_BYTES, (offset + size - 1) // SECTOR_BYTES + 1):
            if way := self.ways.get(sector):
                start, end = (
                    max(sector * SECTOR_BYTES, offset),
                    min((sector + 1) * SECTOR_BYTES, offset + size),
                )
                part = slice(start - offset, end - offset)
                data[part] = self._wrong(way, data[part], self.stale[sector][start % SECTOR_BYTES :])
        return bytes(data)

    def _wrong(self, way, data, stale):
        match way:
            case "ones" | "zeros":
                return bytes([0xFF * (way == "ones")]) * len(data)
            case "inverted":
                return bytes(byte ^ 0xFF for byte in data)
            case "noise":
                return self.rng.randbytes(len(data))
            case "flips":
                return bytes(byte ^ (self.rng.random() < 0.2) << self.rng.randrange(8) for byte in data)
            case "stale":
                return stale[: len(data)]
        raise OSError("Input/output error")

    def program(self, offset, data):
        self._check(range(offset // SECTOR_BYTES, (offset + len(data) - 1) // SECTOR_BYTES + 1))
        super().program(offset, data)

    def erase(self, block):
        self._check(sectors_of(block))
        super().erase(block)

    def _check(self, sectors):
        if any(self.ways.get(sector) == "dead" for sector in sectors):
            raise OSError("Input/output error")


def sectors_of(*blocks):
    each = BLOCK_BYTES // SECTOR_BYTES
    return [block * each + at for block in blocks for at in range(each)]


def key_of(epoch):
    return bytes([epoch]) * 32


class History:
    """A lone mote with few free segments, and what its sensor and its drone know."""

    def __init__(self, times=1):
        config = replace(SURVEY.config_of(0), flash_bytes=times * FLASH_BYTES)
        self.host = MoteHost(Misread(deployed(flash_bytes=config.flash_bytes)), config=config)
        self.flash, self.accepted, self.sealed, self.fetched = self.host.flash, set(), set(), set()
        while len(self.store.chip.free) > 9:
            self.store.roster.open_block(0)

    @property
    def store(self):
        return self.host.mote.state.store

    def offer(self, count, rng):
        for _ in range(count):
            with suppress(Refused):
                self.accepted.add(self.host.offer(rng.randbytes(rng.choice([64, 64, 9])).ljust(64, b"\0")))

    def seal(self, share, rng):
        chosen = [one for one in self.store.readings.pending() if rng.random() < share]
        self.sealed.update(map(id_of, chosen))
        positions = {one.position for one in chosen}
        self.host.mote.source.seal([one for one in pending_on(self.host.mote) if one.address in positions])

    def fly(self):
        self.fetched.update(self.host.fetch())

    def boot(self):
        self.check_notices()
        self.flash.cut_power(random.Random(self.host.clock_s))
        with suppress(OSError):  # and then it runs on as it was
            self.host = MoteHost(self.flash, self.host.clock_s + 1, self.host.config)

    def check_notices(self):
        for reading, state in self.host.notices:
            assert reading in (self.sealed if state == "sealed" else self.fetched)

    def check(self):
        """Once the flash reads truly again."""
        self.flash.ways.clear()
        self.boot()
        self.host.wait(HOUR_S + 60)
        self.check_notices()
        assert self.accepted - self.sealed - self.fetched <= set(self.host.pending())
        assert {id_of(one) for one in self.store.readings.stream.entries() if one.is_flagged} <= self.sealed


def draw_a_fault(history, rng):
    store, each = history.store, history.store.chip.blocks_each
    readings, registers = blocks_of(store.readings.stream) or [0], blocks_of(registers_of(history.host))
    places = rng.choice(
        [readings[:1], readings[-1:], [rng.choice(readings)], registers, registers + readings[-1:], readings]
    )
    sectors = sectors_of(*(place * each + block for place in places for block in range(each)))
    if sectors and rng.random() < 0.6:
        first = rng.randrange(len(sectors))
        sectors = sectors[first : first + rng.choice([1, 1, 2, 5])]
    history.flash.spoil(sectors, rng.choice(WAYS))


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
