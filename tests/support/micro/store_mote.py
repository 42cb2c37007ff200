"""A mote that is only the store of `thin`. A stand-in gives it readings and shares, and answers a visit."""

from frostline.formats.limits import FLASH_BYTES, HOUR_S
from frostline.mote.store import registers
from frostline.mote.store.pages import Pages
from frostline.mote.store.room import Room
from frostline.mote.store.store import NoRoom, Store


class StoreMote:
    def __init__(self, config, flash, rng, clock_s, protocol):
        self.outbox, self.notices, self.events = [], [], []
        self.wake_at_s = clock_s + 60
        self._rng = rng
        self._store = Store(flash, Room(FLASH_BYTES, 2 * HOUR_S, 800, 53, 12), lambda why: None)
        self._pages = Pages(self._store)

    def handle_timer(self, clock_s):
        store, pages, rng, now_s = self._store, self._pages, self._rng, int(clock_s)
        self.wake_at_s = clock_s + 60
        try:
            name = rng.randbytes(7)
            pages.note_outcome(name, pages.add_share(name, [rng.randbytes(180)], True, now_s), 1, 1, now_s)
            store.note_fresh(800, now_s)
            position = store.add_reading(bytes(3) + rng.randbytes(75), now_s)
            if rng.randrange(9):
                store.readings.seal(position)
            store.registers.put(registers.STATE, rng.randbytes(40))
        except (NoRoom, OSError) as error:
            self.outbox.append(type(error).__name__.encode())

    def receive_frame(self, sender, frame, clock_s):
        pass

    def submit_reading(self, payload, clock_s):
        return self._rng.randbytes(8).hex()

    def handle_request(self, request, clock_s):
        for stream in self._store.pages, self._store.readings.stream:
            for entry in stream.entries():
                yield bytes((entry.marks,)) + entry.record
