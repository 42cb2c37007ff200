"""What stays on flash as the log goes round, and what may go."""

import random

import pytest

from frostline.formats.batch import BatchName
from frostline.formats.frames import MOST_BATCHES, RoundName
from frostline.formats.records import CodewordRecord
from frostline.formats.roster import Roster
from frostline.formats.survey import FLASH_BYTES
from frostline.mote.clock import NEVER
from frostline.mote.inventory import codeword_footprint
from frostline.mote.store import Store
from frostline.testbed.flash import MemoryFlash
from tests.mote.camp import MOTES, Desk

ROW_BYTES = 140
LAP = FLASH_BYTES // codeword_footprint(ROW_BYTES)


def shelve(store: Store, tick: int, sealed: int | None) -> set[bytes]:
    rows = [random.Random(f"{tick}/{number}").randbytes(ROW_BYTES) for number in range(MOST_BATCHES)]
    for number, row in enumerate(rows):
        assert store.add_codeword(BatchName(tick, 0, number, 0), store.clock.moment(), row)
    if sealed is not None:
        store.set_outcome(RoundName(tick, 0), sealed)
    return set(rows)


def test_a_crowded_flash_gives_up_only_what_did_not_seal() -> None:
    desk = Desk()
    store, firm, tick = desk.mote.parts.store, set(), 1
    desk.offer()
    desk.brief(0, Roster.of(1, range(MOTES - 1), MOTES))
    while store.room_bytes() > MOST_BATCHES * codeword_footprint(ROW_BYTES):
        firm |= shelve(store, tick, None if tick % 2 else (1 << MOST_BATCHES) - 1)
        tick += 1
    for unsealed in range(tick, tick + 40):
        shelve(store, unsealed, 0)
    store.sync()
    assert desk.pull().current
    answer = desk.reboot().pull()
    assert firm <= {held.row for held in answer.codewords}
    assert answer.readings and answer.roster_version == 1


def test_a_verdict_for_a_round_that_expires_as_it_is_written_is_harmless() -> None:
    desk = Desk()
    store = desk.mote.parts.store
    for tick in range(2 * LAP):
        store.write(CodewordRecord(NEVER, BatchName(tick, 0, 0, 0).pack() + bytes(ROW_BYTES)))
        store.set_outcome(RoundName(tick, 0), 1)
    assert not desk.pull().codewords


def test_a_scrub_cut_short_by_the_chip_still_finds_the_damage_next_time() -> None:
    class Hiccup(MemoryFlash):
        fails_at = -1

        def read(self, address: int, size: int) -> bytes:
            if address == self.fails_at:
                self.fails_at = -1
                raise OSError("the chip does not answer")
            return super().read(address, size)

    flash = Hiccup()
    store = Desk(flash).mote.parts.store
    shelve(store, 1, None)
    store.sync()
    addresses = store.shelves[RoundName(1, 0)].addresses
    flash.program(addresses[7] + 20, bytes(20))
    flash.fails_at = addresses[3]
    with pytest.raises(OSError, match="chip"):
        store.scrub()
    store.scrub()
    assert store.lost and 7 not in addresses
