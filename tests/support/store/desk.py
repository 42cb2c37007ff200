"""A store on a chip in memory, with time that the test moves."""

import random
from zlib import crc32

from frostline.formats.limits import FLASH_BYTES, HOUR_S
from frostline.formats.reading import sign_reading
from frostline.mote.store.readings import MINUTE_BYTES, reading_in
from frostline.mote.store.room import Room
from frostline.mote.store.store import Store
from frostline.mote.store.stream import NOTHING
from frostline.sim.flash import MemoryFlash

PAGE_BYTES = 199


class CountingFlash:
    """A chip of any size, which counts its reads and notes the longest."""

    def __init__(self, size):
        self.image = bytearray(b"\xff" * size)
        self.reads = self.longest = 0

    def read(self, offset, size):
        self.reads, self.longest = self.reads + 1, max(self.longest, size)
        return bytes(self.image[offset : offset + size])

    def program(self, offset, data):
        for at, byte in enumerate(data, offset):
            self.image[at] &= byte

    def erase(self, block):
        self.image[block * 4096 : (block + 1) * 4096] = b"\xff" * 4096

    def sync(self):
        pass


def reading(number, size=64):
    return sign_reading(bytes(32), 7, number, number, random.Random(number).randbytes(size).ljust(64, b"\0"))


def page(number):
    return number.to_bytes(4) + random.Random(number).randbytes(PAGE_BYTES - 4)


class Desk:
    def __init__(self, window_hours=48, flash=None, flash_bytes=FLASH_BYTES):
        self.flash = flash or MemoryFlash()
        self.room = Room(flash_bytes, window_hours * HOUR_S, 800, 53, 12)
        self.now_s = 0
        self.boot()

    def boot(self):
        self.store = Store(self.flash, self.room, lambda _: None)
        return self.store

    def fetch(self, archive=list):
        """As a drone does, which archives the entries before it says so."""
        *entries, end = self.store.readings.stream.entries(0, -1, True)
        archive(entries)
        digest = crc32(b"".join(one.record[MINUTE_BYTES:] for one in entries))
        assert self.store.readings.note_fetched(0, end.position, digest)

    def visit(self):
        """The drone tells the time, which is the desk's."""
        self.store.note_visit(self.now_s, self.now_s, self.now_s, self.now_s)

    def add_page(self, number):
        return self.store.add_to_pages(page(number), self.now_s)

    def add_reading(self, number, is_sealed=False):
        position = self.store.add_reading(reading(number), self.now_s)
        if is_sealed:
            self.store.readings.seal(position)
        return position

    def pages(self):
        return [int.from_bytes(one.record[:4]) for one in self.store.pages.entries() if one.record]

    def runs(self):
        """The numbers of the pages, cut wherever something may be missing."""
        runs = [[]]
        for one in self.store.pages.entries():
            if one.before != NOTHING:
                runs.append([])
            if one.record:
                runs[-1].append(int.from_bytes(one.record[:4]))
        return runs

    def readings(self):
        """By number: whether it is sealed."""
        entries = [one for one in self.store.readings.stream.entries() if one.record]
        return {self.number_of(one): one.is_flagged for one in entries}

    def pending(self):
        return [self.number_of(one) for one in self.store.readings.pending()]

    @staticmethod
    def number_of(one):
        raw = reading_in(one.record)
        number = int.from_bytes(raw[3:7])
        assert raw == reading(number)
        return number
