"""A mote of those parts that MicroPython can import: `csl`, the neighbour table, and their frames.

The rest is a stand-in, which only gives them work. Readings are called up a tree to mote 0, the owner, which
shares them with its neighbours in one train. Each mote logs what it gets, and what it needs after a reboot.
"""

from frostline.formats.limits import BLOCK_BYTES, HOUR_S
from frostline.formats.packing import pack_integers, unpack_integers
from frostline.mote.link.context import LinkContext
from frostline.mote.link.mac import Parcel
from frostline.mote.link.neighbours import NeighbourTable
from frostline.mote.link.timed_orders import Outcome
from frostline.mote.link_layers.csl import snapshot
from frostline.mote.link_layers.csl.layer import Csl

OWNER = 0
_TURN_S = 300
_FAR = 255
_HOPS, _READING, _SHARED = range(3)
_SLOT_BYTES = 256
_LOG_BLOCKS = 2  # after block 0, which has the snapshot. So few that the log soon wraps


class Budget:
    """As much of `TxBudget` as `csl` uses, by the hour and with no flash."""

    is_half_spent = is_nearly_spent = False
    planned = spent = 0

    def charge(self, frames=1):
        self.spent += frames

    def frames_left(self):
        return max(1_400 - self.spent, 0)

    bulk_left = frames_left


class LinkMote:
    def __init__(self, config, flash, rng, clock_s, protocol):
        self.outbox, self.notices, self.events = [], [], []
        self.wake_at_s = clock_s + rng.uniform(0.5, 1) * _TURN_S
        self.hops = 0 if config.mote == OWNER else _FAR
        self.parent = None
        self._flash, self._rng = flash, rng
        self._budget = Budget()
        self._links = NeighbourTable(config.mote)
        self._order = None
        self._turns = self._slot = 0
        self._held = []
        context = LinkContext(config, rng, self._budget, self._links, False, lambda _: True, lambda: 0)
        self._mac = mac = Csl(context, lambda frames: frames)
        mac.station.clock.read(clock_s)
        saved = flash.read(0, _SLOT_BYTES)
        if saved[0] != 0xFF and snapshot.resume(mac.station, unpack_integers(saved[1 : 1 + saved[0]])):
            mac.note_absence()
        else:
            mac.discovery.boot(clock_s < 1)
        self._end_call()

    def take_order(self):
        order, self._order = self._order, None
        return order

    def handle_radio(self, result, clock_s):
        station = self._mac.station
        station.clock.read(clock_s)
        if isinstance(result, Outcome):
            self._mac.take_outcome(result)
        else:
            self._mac.take_interruption()
        while station.inbox:
            self._take(*station.inbox.pop(0))
        self._end_call()

    def submit_reading(self, payload, clock_s):
        self._mac.station.clock.read(clock_s)
        self._take(None, bytes((_READING,)) + payload)
        self._end_call()
        return self._rng.randbytes(8).hex()

    def handle_timer(self, clock_s):
        mac = self._mac
        mac.station.clock.read(clock_s)
        self.wake_at_s = clock_s + _TURN_S
        self._turns += 1
        neighbours = self._links.best(4)
        mac.expect_calls("sampling", 0.5, 0, 20)
        for mote in neighbours:
            mac.send(Parcel(bytes((_HOPS, self.hops)), int, replaces=True), mote)
        if self.parent is not None:
            for frame in self._held:
                mac.send(Parcel(frame, bytes, is_bulk=True), self.parent)
        elif self.hops == 0 and self._held and mac.can_share():
            mac.share([(bytes((_SHARED,)) + frame[1:], neighbours) for frame in self._held])
        self._held = []
        if self._turns % (HOUR_S // _TURN_S) == 0:
            self._budget.spent = 0
            self._links.age()
            self._links.refresh()
            mac.note_connected(lacks_motes=False)
            saved = pack_integers(snapshot.take(mac.station, [link.mote for link in self._links.hints(())]))
            self._write(0, bytes((len(saved),)) + saved)
        self._end_call()

    def _take(self, sender, frame):
        if frame[0] == _HOPS:
            if frame[1] + 1 < self.hops and self._links.is_usable(sender):
                self.hops, self.parent = frame[1] + 1, sender
            return
        if frame[0] == _READING:
            self._held = self._held[-40:] + [frame]  # noqa: RUF005
        self._write(BLOCK_BYTES + self._slot * _SLOT_BYTES % (_LOG_BLOCKS * BLOCK_BYTES), frame)
        self._slot += 1

    def _write(self, offset, record):
        try:
            if offset % BLOCK_BYTES == 0:
                self._flash.erase(offset // BLOCK_BYTES)
            self._flash.program(offset, record)
            self._flash.sync()
        except OSError:
            pass

    def _end_call(self):
        self._order = self._mac.next_order() or self._order
