"""A flash whose sectors are misread, and the history of a lone mote on one."""

import random
from contextlib import suppress
from dataclasses import replace

from frostline.formats.limits import BLOCK_BYTES, FLASH_BYTES, HOUR_S
from frostline.mote.ports import Refused
from frostline.sim.flash import deployed
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import SURVEY
from tests.support.store.chips import BadFlash, id_of
from tests.support.stored import blocks_of, pending_on, registers_of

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
