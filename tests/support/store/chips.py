"""Chips with blocks that have gone bad, and a source that holds its store to promise 3."""

from frostline.formats.limits import BLOCK_BYTES
from frostline.formats.reading import reading_id
from frostline.mote.store.readings import reading_in
from frostline.mote.store.store import NoRoom
from frostline.sim.flash import MemoryFlash
from tests.support.store.desk import Desk, reading


class BadFlash(MemoryFlash):
    """Calls fail that touch these ranges of addresses."""

    unreadable = unwritable = range(0)

    def read(self, offset, size):
        _fail_within(self.unreadable, offset, size)
        return super().read(offset, size)

    def program(self, offset, data):
        _fail_within(self.unwritable, offset, len(data))
        super().program(offset, data)

    def erase(self, block):
        _fail_within(self.unwritable, block * BLOCK_BYTES, BLOCK_BYTES)
        super().erase(block)

    def overwrite(self, address, data):
        blocks, (block, at) = list(self.snapshot()), divmod(address, BLOCK_BYTES)
        held = blocks[block].ljust(BLOCK_BYTES, b"\xff")
        blocks[block] = (held[:at] + data + held[at + len(data) :]).rstrip(b"\xff")
        self.restore(tuple(blocks))


def _fail_within(bad, offset, size):
    if offset < bad.stop and offset + size > bad.start:
        raise OSError("Input/output error")


def id_of(entry):
    return reading_id(reading_in(entry.record))


class Logger(Desk):
    """It takes a reading every ten minutes. A drone comes when it is full, and fetches what it can read.

    `pending` has the time of each reading that is not sealed.
    """

    def __init__(self, snapshot, payload_bytes=64, like=None):
        super().__init__(2, BadFlash(snapshot), len(snapshot) * BLOCK_BYTES)
        self.payload_bytes = payload_bytes
        self.taken, self.pending, self.sealed, self.fetched, self.flights = 0, {}, set(), set(), 0
        if like:
            self.payload_bytes, self.now_s, self.taken = like.payload_bytes, like.now_s, like.taken
            self.pending, self.sealed, self.fetched = dict(like.pending), set(like.sealed), set(like.fetched)

    def copy(self):
        return Logger(self.flash.snapshot(), like=self)

    def log(self, seals=False):
        self.now_s, self.taken = self.now_s + 600, self.taken + 1
        raw = reading(self.taken, self.payload_bytes)
        try:
            position = self.store.add_reading(raw, self.now_s)
        except NoRoom:
            self.flights += 1
            self.fetch(lambda entries: self.fetched.update(map(id_of, entries)))
            position = self.store.add_reading(raw, self.now_s)
        if seals:
            self.sealed.add(reading_id(raw))
            assert self.store.readings.seal(position)
        else:
            self.pending[reading_id(raw)] = self.now_s
        return position

    def look_again(self):
        self.store.try_bad_blocks(self.now_s)

    def log_segments(self, count):
        stream = self.store.readings.stream
        until = stream.end + count * stream.segment_bytes
        while stream.end < until:
            self.log()

    def check(self, hit=()):
        """No reading is lost but those that were `hit` or fetched, and none is falsely sealed."""
        readings = self.store.readings
        assert self.pending.keys() - set(hit) - self.fetched <= {id_of(one) for one in readings.pending()}
        assert {id_of(one) for one in readings.stream.entries() if one.is_flagged} <= self.sealed
