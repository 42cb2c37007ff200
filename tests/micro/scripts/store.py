"""The store fills its flash, erases, boots again and meets damage, with the same bytes on both Pythons."""

from frostline.coding.primitives import Random, crc32
from frostline.mote.store import registers
from frostline.mote.store.pages import Pages
from frostline.mote.store.room import Room
from frostline.mote.store.store import Store, deploy

FLASH_BYTES = 262_144
YEAR_S = 365 * 86_400


class Flash:
    def __init__(self):
        self.blocks = [bytearray(b"\xff" * 4096) for _ in range(64)]

    def read(self, offset, size):
        return bytes(memoryview(self.blocks[offset >> 12])[offset & 4095 : (offset & 4095) + size])

    def program(self, offset, data):
        block = self.blocks[offset >> 12]
        for at, byte in enumerate(data):
            block[(offset & 4095) + at] &= byte

    def erase(self, block):
        for at in range(4096):
            self.blocks[block][at] = 0xFF

    def sync(self):
        pass


flash, rng = Flash(), Random(1)
deploy(flash, FLASH_BYTES)
for first in range(0, 1_200, 300):
    store = Store(flash, Room(FLASH_BYTES, 720 * 3600, 800, 53, 12), print)
    pages = Pages(store)
    for hour in range(first, first + 300):
        now_s = YEAR_S + 3600 * hour
        position = store.add_reading(bytes(3) + rng.randbytes(75), now_s)
        name = rng.randbytes(7)
        pages.note_outcome(name, pages.add_share(name, [rng.randbytes(180)], True, now_s), 1, 1, now_s)
        store.note_fresh(800, now_s)
        if hour % 9:
            store.readings.seal(position)
        store.registers.put(registers.STATE, rng.randbytes(40))
    flash.blocks[rng.randrange(64)][rng.randrange(4096)] ^= 0x11
    marks = sum(one.marks for one in pages.entries(0))
    print(marks, store.readings.pending_count, store.spare_bytes(), store.blocks_written)
    print([crc32(block) for block in flash.blocks])
