"""What stays on flash as the log goes round, and what may go."""

import random

import pytest

from frostline.drone.rosters import Rosters
from frostline.formats.batch import BatchName
from frostline.formats.frames import BATCHES_MAX, RoundName
from frostline.formats.records import CodewordRecord, OutcomeRecord
from frostline.formats.roster import Roster
from frostline.formats.survey import FLASH_BYTES
from frostline.mote.events import Telemetry
from frostline.mote.storage.index import codeword_footprint
from frostline.mote.storage.retention import ROUNDS_MAX
from frostline.mote.storage.store import Store
from frostline.mote.time.clock import NEVER
from frostline.testbed.flash import MemoryFlash
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import FULL_SIZE, MOTES, SURVEY

ROW_BYTES = 140
LAP = FLASH_BYTES // codeword_footprint(ROW_BYTES)


def store_round(store: Store, tick: int, sealed: int | None) -> set[bytes]:
    rows = [random.Random(f"{tick}/{number}").randbytes(ROW_BYTES) for number in range(BATCHES_MAX)]
    for number, row in enumerate(rows):
        assert store.add_codeword(BatchName(tick, 0, number, 0), store.clock.timestamp(), row)
    if sealed is not None:
        store.set_outcome(RoundName(tick, 0), sealed)
    return set(rows)


def test_a_crowded_flash_gives_up_only_what_did_not_seal(host: MoteHost) -> None:
    store, pinned, tick = host.mote.store, set(), 1
    host.offer()
    rosters = Rosters(Roster.of(1, range(MOTES - 1), MOTES))
    host.visit(0, rosters)
    while store.room_bytes() > BATCHES_MAX * codeword_footprint(ROW_BYTES):
        pinned |= store_round(store, tick, None if tick % 2 else (1 << BATCHES_MAX) - 1)
        tick += 1
    for unsealed in range(tick, tick + 40):
        store_round(store, unsealed, 0)
    store.sync()
    assert host.visit(0, rosters).current
    answer = host.reboot().pull()
    assert pinned <= {held.row for held in answer.codewords}
    assert answer.readings and answer.roster_version == 1


def test_a_decision_for_a_round_that_is_evicted_as_it_is_written_is_harmless(host: MoteHost) -> None:
    host.tell_time(2 * SURVEY.window_s)
    store = host.mote.store
    for tick in range(2 * LAP):
        store.write(CodewordRecord(NEVER, BatchName(tick, 0, 0, 0).pack() + bytes(ROW_BYTES)))
        store.set_outcome(RoundName(tick, 0), 1)
    assert RoundName(0, 0) not in store.rounds and store.rounds[RoundName(2 * LAP - 1, 0)].sealed == 1


@pytest.mark.parametrize("hours_a_round", [1, 30], ids=["a sound clock", "a clock thirty times fast"])
def test_sealed_rounds_go_only_for_room_oldest_first_and_the_mote_says_how_far(hours_a_round: int) -> None:
    host = MoteHost(config=FULL_SIZE)
    store, created = host.mote.store, []
    for tick in range(200):
        for _ in range(30 * hours_a_round):
            store.clock.advance(store.clock.hardware_s + 120)
        created.append(store.clock.timestamp())
        for number in range(16):
            assert store.add_codeword(BatchName(tick, 0, number, 0), created[-1], bytes(ROW_BYTES))
        store.set_outcome(RoundName(tick, 0), (1 << 16) - 1, tick, accepted=800)
        if tick % 10 == 9:
            store.sync()
            rebooted = Store(MemoryFlash(host.flash.snapshot()), 0, store.retention, Telemetry())
            for life in store, rebooted:
                whole = {name.start_tick for name, index in life.rounds.items() if len(index.addresses) == 16}
                claimed = {one for one in range(tick + 1) if created[one] > life.lost_until}
                assert claimed <= whole and len(claimed) >= min(tick + 1, 80)
    assert store.lost_until > created[100]


def test_a_fast_clock_and_light_rounds_evict_nothing_until_the_drone_has_dated_it() -> None:
    """By the mote's clock each round takes an hour, and by the drone's six minutes."""
    host = MoteHost(config=FULL_SIZE)
    store = host.mote.store

    def takes(tick: int) -> bool:
        for _ in range(30):
            store.clock.advance(store.clock.hardware_s + 120)
        taken = store.add_codeword(BatchName(tick, 0, 0, 0), store.clock.timestamp(), bytes(50))
        store.set_outcome(RoundName(tick, 0), 1)
        return taken

    def visit(hour: float) -> None:
        store.clock.synchronise(store.clock.sample(), hour * 3_600, hour * 3_600)

    assert all(map(takes, range(ROUNDS_MAX)))
    visit(32)
    assert takes(ROUNDS_MAX) and len(list(store.all_rounds())) == ROUNDS_MAX + 1 and store.lost_until == NEVER
    visit(82)
    assert takes(ROUNDS_MAX + 1) and len(list(store.all_rounds())) == ROUNDS_MAX


@pytest.mark.parametrize("are_new", [True, False])
def test_a_backlog_is_no_evidence_that_the_rounds_before_it_are_old(are_new: bool) -> None:
    host = MoteHost()
    store = host.mote.store
    store_round(store, 1, None)
    store.set_outcome(RoundName(1, 0), 1, 1, accepted=0)
    host.wait(store.retention.period_s + 600)
    for tick in range(2, 12):
        assert store.add_codeword(BatchName(tick, 0, 0, 0), store.clock.timestamp(), bytes(50))
        readings = BATCHES_MAX * host.mote.shape.readings
        store.set_outcome(RoundName(tick, 0), (1 << BATCHES_MAX) - 1, tick, accepted=are_new * readings)
    store.sync()
    for life in store, host.reboot().mote.store:
        assert (life.rounds[RoundName(1, 0)] in life.protected()) != are_new


def test_rounds_of_format_2_are_no_evidence_of_age_but_are_outnumbered_like_any_others() -> None:
    """They may be the same few readings, sealed again and again under a fast clock."""
    host = MoteHost()
    store = host.mote.store
    for tick in range(1, 12):
        assert store.add_codeword(BatchName(tick, 0, 0, 0), store.clock.timestamp(), bytes(50))
        store.write(OutcomeRecord(tick, 0, (1 << BATCHES_MAX) - 1), sync=True)
        host.wait(600)
    assert 10 * (BATCHES_MAX - 1) * host.mote.shape.readings > store.retention.readings
    host.wait(store.retention.period_s)
    store.save_state()
    store = host.reboot().mote.store
    for tick, accepted in enumerate([0, store.retention.readings - 1, 1], 12):
        assert len(store.protected()) == len(store.rounds) == tick - 1
        assert store.add_codeword(BatchName(tick, 0, 0, 0), store.clock.timestamp(), bytes(50))
        store.set_outcome(RoundName(tick, 0), 1, tick, accepted)
    assert len(store.protected()) == 3


def test_a_full_index_of_the_window_gives_up_nothing() -> None:
    store = MoteHost().mote.store
    taken = [
        store.add_codeword(BatchName(tick, 0, 0, 0), store.clock.timestamp(), bytes(50))
        for tick in range(400)
    ]
    assert all(taken) and len(store.rounds) == ROUNDS_MAX and store.lost_until == NEVER
    assert [name.start_tick for name, _ in store.all_rounds()] == list(range(400))


@pytest.mark.parametrize("fails_once", [False, True])
def test_a_scrub_cut_short_by_the_chip_still_finds_the_damage_next_time(fails_once: bool) -> None:
    """A read that fails only once is tried again, so that scrub finds it."""

    class Hiccup(MemoryFlash):
        fails_at = -1

        def read(self, address: int, size: int) -> bytes:
            if address == self.fails_at:
                self.fails_at = -1 if fails_once else address
                raise OSError("the chip does not answer")
            return super().read(address, size)

    flash = Hiccup()
    store = MoteHost(flash).mote.store
    store_round(store, 1, None)
    store.sync()
    addresses = store.rounds[RoundName(1, 0)].addresses
    flash.program(addresses[7] + 20, bytes(20))
    flash.fails_at = addresses[3]
    if not fails_once:
        with pytest.raises(OSError, match="chip"):
            store.scrub()
        flash.fails_at = -1
    store.scrub()
    assert flash.fails_at == -1
    assert store.lost_until == store.clock.timestamp() and 7 not in addresses
