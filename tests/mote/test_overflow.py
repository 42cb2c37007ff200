"""Protected rounds that the index has no room for are kept, given and watched like any others."""

import random

import pytest

from frostline.formats.answer import BatchState
from frostline.formats.batch import BatchName
from frostline.formats.frames import RoundName, SummaryEntry
from frostline.formats.survey import BLOCK_BYTES
from frostline.mote.storage.log import BLOCKS
from frostline.mote.storage.retention import ROUNDS_MAX
from frostline.mote.time.clock import NEVER
from frostline.testbed.flash import MemoryFlash, PowerCut, deployed
from tests.support.mote_host import MoteHost
from tests.support.ram_tables import assert_within_caps
from tests.support.small_mesh import FULL_SIZE

ROUNDS = ROUNDS_MAX + 200
TICKS = random.Random(1).sample(range(1, 10_000), ROUNDS)  # by their roots' clocks, which are in no order


class BadBlock(MemoryFlash):
    bad = -1

    def read(self, offset: int, size: int) -> bytes:
        if offset // BLOCK_BYTES == self.bad:
            raise OSError("unreadable")
        return super().read(offset, size)


def row_of(tick: int) -> bytes:
    return random.Random(tick).randbytes(50)


def add_round(host: MoteHost, tick: int, accepted: int = 0) -> bool:
    """Of its two batches the first seals."""
    store = host.mote.store
    store.clock.advance(store.clock.hardware_s + 2)
    host.clock_s += 2
    created = store.clock.timestamp()
    if not all(store.add_codeword(BatchName(tick, 0, n, 0), created, row_of(tick)) for n in range(2)):
        return False
    store.set_outcome(RoundName(tick, 0), 1, 1, accepted)
    store.sync()
    return True


@pytest.fixture
def full() -> MoteHost:
    host = MoteHost(BadBlock(deployed()), config=FULL_SIZE)
    assert all(add_round(host, tick, accepted=place == 100) for place, tick in enumerate(TICKS))
    return host


def given(host: MoteHost) -> set[int]:
    held = [one for one in host.pull().codewords if one.state is BatchState.SEALED]
    assert all(one.row == row_of(one.name.start_tick) for one in held)
    return {one.name.start_tick for one in held}


def test_they_outlast_laps_of_the_log_and_cuts_of_the_power(full: MoteHost) -> None:
    host, rng = full, random.Random(1)
    while host.mote.store.blocks_written < 3 * BLOCKS:
        host.flash.arm(1 + rng.randrange(3_000), rng)
        with pytest.raises(PowerCut):
            while True:
                host.mote.store.save_state()
        host = host.reboot()
    assert_within_caps(host.mote)
    assert host.mote.store.lost_until == NEVER and given(host) == set(TICKS)


def test_they_fill_the_flash_and_no_more() -> None:
    host, tick = MoteHost(config=FULL_SIZE), 0
    while host.mote.store.room_bytes() > 2 * host.mote.shape.footprint:
        assert add_round(host, tick := tick + 1)
    assert tick > 6 * ROUNDS_MAX
    host = host.reboot()
    assert_within_caps(host.mote)
    assert given(host) == set(range(1, tick + 1))


def test_damage_to_one_is_a_loss_and_hides_no_other(full: MoteHost) -> None:
    store = full.mote.store
    index = store.find(RoundName(TICKS[50], 0))
    full.flash.program(index.addresses[0] + 10, bytes(30))
    store.scrub()
    assert store.lost_until >= index.created
    assert given(full) == set(TICKS) - {TICKS[50]}


def test_a_block_that_cannot_be_read_hides_only_its_own_and_only_meanwhile(full: MoteHost) -> None:
    full.flash.bad = 1
    assert not full.visit(100).current and 0 < len(set(TICKS) - given(full)) < 40
    full.flash.bad = -1
    assert given(full) == set(TICKS) and full.mote.store.lost_until == NEVER


def test_they_go_oldest_first_once_they_are_outnumbered_and_old(full: MoteHost) -> None:
    store = full.mote.store
    last_old = store.find(RoundName(TICKS[99], 0)).created
    store.set_outcome(RoundName(0, 1), 0, 1, store.retention.readings - 1)
    store.evict_overflow()
    assert store.lost_until == NEVER
    full.wait(store.retention.period_s + 1_800)
    assert store.lost_until == last_old and given(full) == set(TICKS[100:])


def test_no_copy_is_fetched_in_place_of_one(full: MoteHost) -> None:
    assert not full.mote.repair._lacking(SummaryEntry(TICKS[0], 0, 0, 0, 1, 1))
