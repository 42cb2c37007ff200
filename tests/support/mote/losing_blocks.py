"""The life of a mote whose flash loses whole blocks."""

from collections import Counter
from math import inf

from frostline.drone.runs import MoteLog
from frostline.formats import page_log
from frostline.formats.frames import RoundName
from frostline.formats.limits import HOUR_S
from frostline.formats.survey import BLOCK_BYTES
from frostline.mote.events import Telemetry
from frostline.mote.sizes import room_of
from frostline.mote.state import State
from frostline.mote.store.store import NoRoom
from frostline.sim.flash import MemoryFlash, Snapshot
from tests.support.small_mesh import FULL_SIZE
from tests.support.stored import (
    SUM,
    store_page,
)

ROOM = room_of(FULL_SIZE)
BATCHES = 24  # of a round, so that ninety rounds fill the flash
SPARE_BLOCKS = 20  # beside the rounds of a window, the registers and the room that is kept for readings


class Life:
    """A mote that votes in a round each hour, and is visited after every fifth."""

    def __init__(self, image: Snapshot, rounds: int) -> None:
        self.flash = MemoryFlash(image)
        self.rounds = rounds
        self.voted = list(range(1, rounds + 1))
        self.has_lost = False
        self.boot()

    def boot(self) -> None:
        self.state = State(FULL_SIZE, self.flash, ROOM, 0, Telemetry())
        assert self.has_lost or not self.state.store.registers.is_damaged, "a power cut was taken for a loss"
        assert not (self.state.is_first_boot and self.rounds)

    def vote(self) -> None:
        """Blocks of zeros may be misread, and are kept. It fails only if they take the window's room."""
        try:
            self._vote()
        except (NoRoom, OSError):
            assert self.flash.snapshot().count(bytes(BLOCK_BYTES)) > SPARE_BLOCKS
            self.flash.sync()  # so that a power cut that is due still comes

    def _vote(self) -> None:
        self.state.clock.monotonic_s += HOUR_S
        self.rounds += 1
        self.state.store.note_fresh(FULL_SIZE.readings_per_hour, self.state.now_s)
        self.state.save_state()
        store_page(self, RoundName(self.rounds, 0), BATCHES)
        self.voted.append(self.rounds)
        if self.rounds % 5 == 0:
            self.state.pages.note_visit(self.rounds * HOUR_S, self.state.now_s)

    def check(self) -> None:
        """Each run has all that the mote voted for between its first date or page and its last page."""
        entries = list(self.state.pages.entries(0))
        items = b"".join(page_log.pack_item(one.record, one.marks) for one in entries)
        sums = Counter()
        for one in entries:
            sums[page_log.name_in(one.record)] += one.record.count(SUM)
        runs = MoteLog.of(items, self.rounds * HOUR_S).runs
        for run in runs:
            hours = [page_log.tick_in(page) for page in run.pages]
            first, last = (
                min([*hours, run.since_s / HOUR_S + 1]),
                inf if run is runs[-1] else max([0, *hours]),
            )
            voted = [hour for hour in hours if hour in self.voted]  # a share may land as the power goes
            assert voted == [hour for hour in self.voted if first <= hour <= last]
            assert all(sums[page] == BATCHES for page in run.pages)
