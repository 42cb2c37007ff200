"""A mote whose flash or index has been full for long still keeps what matters most."""

from pathlib import Path
from random import Random

import pytest

from frostline.formats.batch import BatchName
from frostline.formats.frames import BATCHES_MAX, Decision, Outcome, RoundName, SubtreeReport, Vote
from frostline.formats.records import ReadingState
from frostline.formats.survey import BLOCK_BYTES, HOUR_S
from frostline.mote.events import DamageFound
from frostline.mote.round.collect import Collector
from frostline.mote.storage.index import codeword_footprint
from frostline.mote.storage.log import BLOCKS
from frostline.mote.storage.retention import CAPACITY_BYTES, ROUNDS_MAX
from frostline.mote.storage.store import Store
from tests.mote.test_noise import overwrite
from tests.mote.test_overflow import add_round
from tests.mote.test_store import ROW_BYTES, store_round
from tests.support.bench import SIX
from tests.support.known import known_bug, promised
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import PARENT, assign, joined, wait_for
from tests.support.seasons_on_a_desk import offer_steadily, started

EVERY_BATCH = (1 << BATCHES_MAX) - 1


def fill(store: Store) -> None:
    tick = 1
    while store.room_bytes() > BATCHES_MAX * codeword_footprint(ROW_BYTES):
        store_round(store, tick, EVERY_BATCH)
        tick += 1


def write_blocks(store: Store, blocks: int) -> None:
    until = store.blocks_written + blocks
    while store.blocks_written < until:
        store.save_state()


def pass_four_days(host: MoteHost) -> None:
    host.tell_time(host.clock_s)
    host.wait(96 * HOUR_S)
    host.tell_time(host.clock_s)


def test_a_full_index_gives_up_rounds_that_are_long_past_before_unsealed_ones(host: MoteHost) -> None:
    assert all(add_round(host, tick) for tick in range(1, ROUNDS_MAX + 1))
    pass_four_days(host)
    store, unsealed = host.mote.store, {RoundName(1_000 + n, 0) for n in range(10)}
    for name in sorted(unsealed):
        assert store.add_codeword(BatchName(*name, 0, 0), store.clock.timestamp(), bytes(50))
        store.set_outcome(name, 0)
    store.sync()
    assert unsealed <= store.rounds.keys()
    assert unsealed <= host.reboot().mote.store.rounds.keys()


def test_so_does_a_full_flash(host: MoteHost) -> None:
    store = host.mote.store
    fill(store)
    pass_four_days(host)
    for tick in 1_000, 1_001:
        store_round(store, tick, 0)
    write_blocks(store, BLOCKS)
    assert store.rounds[RoundName(1_000, 0)].held == store.rounds[RoundName(1_001, 0)].held == EVERY_BATCH


def test_copies_of_one_timestamp_go_in_the_order_of_their_serials(host: MoteHost) -> None:
    store = host.mote.store
    for serial in range(12, 0, -1):  # as they are fetched
        for number in range(BATCHES_MAX):
            assert store.add_copy(
                BatchName(2_000 - serial, 0, number, 0), store.clock.timestamp(), bytes(ROW_BYTES)
            )
        store.set_outcome(RoundName(2_000 - serial, 0), EVERY_BATCH, serial)
    for tick in range(1, 60):
        if sum(index.is_copy for index in store.rounds.values()) == 12:
            store_round(store, tick, EVERY_BATCH)
    left = {store.serial_of(index) for index in store.rounds.values() if index.is_copy}
    assert 12 in left and 1 not in left


@pytest.mark.parametrize("boots", [1, 2])
def test_compaction_keeps_a_fate_until_the_host_has_taken_it(host: MoteHost, boots: int) -> None:
    """The power goes before the call that sealed it returns, and again before the next boot's does."""
    reading, mote = host.offer(), host.mote
    fill(mote.store)
    mote.source.finalise(list(mote.store.pending.values()), ReadingState.SEALED)
    for _ in range(boots):
        write_blocks(host.mote.store, BLOCKS)
        host = host.reboot()
    assert (reading, "sealed") in host.notices
    host.wait(1)
    write_blocks(host.mote.store, BLOCKS)
    assert not host.mote.store.readings


@pytest.mark.parametrize("is_damaged_again", [False, True])
@pytest.mark.parametrize("bits", [1, 3])
def test_known_damage_is_no_news_once_a_part_of_it_is_erased(
    host: MoteHost, bits: int, is_damaged_again: bool
) -> None:
    def flip(block: int) -> None:
        at = block * BLOCK_BYTES + 28
        overwrite(host.flash, at, bytes([host.flash.read(at, 1)[0] ^ bits]))

    write_blocks(host.mote.store, 45)
    flip(2)
    flip(40)
    host = host.reboot()
    assert host.mote.store.is_damaged
    if is_damaged_again:
        flip(41)
    write_blocks(host.mote.store, 30)
    assert host.reboot().mote.store.is_damaged == is_damaged_again


def test_a_reading_that_only_its_cut_off_source_stored_is_spread_while_nothing_seals(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    desk = started(tmp_path, monkeypatch, "--motes", 12, *SIX[2:], "--quorum", 4, motes=range(6))
    desk.until(2)
    desk.apart = {0}
    reading = desk.awake()[0].offer()
    desk.until(5)
    assert [one.was_sent for one in desk.hosts[0].mote.store.pending.values()] == [True]
    desk.apart = set()
    desk.until(12)
    assert len(desk.hosts[1].mote.store.rounds) == 1, "it goes once more, and no oftener"
    desk.kill(0)
    desk.fly("--trust-clock")
    assert reading in desk.export()[0]


def test_so_is_one_that_a_sealing_round_had_no_room_for(tmp_path, monkeypatch) -> None:
    desk = started(tmp_path, monkeypatch, "--motes", 8, *SIX[2:], "--quorum", 3, motes=range(8))
    desk.until(2)
    source = desk.hosts[0]
    readings = {source.offer() for _ in range(200)}
    while len(source.mote.store.pending) == len(readings):
        desk.wait(10)
    desk.kill(4, 5, 6, 7)
    desk.wait(10 * HOUR_S)
    assert source.mote.store.pending
    desk.kill(0)
    desk.fly("--trust-clock")
    assert readings <= set(desk.export()[0])


@pytest.mark.parametrize("more", [0, 1])
def test_one_that_a_quorum_stored_goes_again_once_another_quorum_has_joined(
    host: MoteHost, more: int
) -> None:
    host.offer()
    source, quorum = host.mote.source, host.config.quorum
    readings, _ = source.choose(False, 0)
    source.note_spread(readings, quorum)
    source.note_spread([], 2 * quorum - 1 + more)
    assert len(source.choose(False, 0)[0]) == more
    source.note_spread(readings, 2 * quorum)
    source.note_spread([], 2 * quorum)
    assert not source.choose(False, 0)[0]


@pytest.mark.parametrize("quorums", [0.25, 1])
def test_a_link_that_comes_and_goes_spreads_no_reading_again_and_again(host: MoteHost, quorums: float):
    source, half = host.mote.source, int(quorums * host.config.quorum)
    for _ in range(5):
        host.wait(HOUR_S)
        host.offer()
        for motes, due in (half, 1), (2 * half, 0), (2 * half, 1), (2 * half, 0):
            readings, _ = source.choose(False, 0)
            assert len(readings) == due
            source.note_spread(readings, motes)


@pytest.mark.parametrize("quorums", [0.25, 1])
def test_nor_if_it_is_up_for_one_round_at_a_time(host: MoteHost, quorums: float) -> None:
    source, half, sent = host.mote.source, int(quorums * host.config.quorum), 0
    for _ in range(10):
        host.wait(20)  # too short for a round of its own
        host.offer()
        for motes in half, 2 * half:
            readings, _ = source.choose(False, 0)
            source.note_spread(readings, motes)
            sent += len(readings)
    assert 10 < sent <= 20


@pytest.mark.parametrize(
    "dead", [(1, 2), pytest.param((1,), marks=known_bug("M21"))], ids=["both", "in turn"]
)
def test_a_reading_goes_again_when_others_have_taken_the_place_of_its_holders(tmp_path, monkeypatch, dead):
    desk = started(tmp_path, monkeypatch, "--motes", 14, *SIX[2:], "--quorum", 3, motes=range(3))
    reading = desk.hosts[0].offer()
    desk.wait(3 * HOUR_S)
    desk.kill(*dead)
    desk.start(*range(3, 3 + 2 * len(dead)))
    desk.wait(10 * HOUR_S)
    desk.kill(*{0, 1, 2} - {*dead})
    desk.fly("--trust-clock")
    with promised():
        assert reading in desk.export()[0]


@pytest.mark.parametrize("share", [0.85, pytest.param(0.97, marks=known_bug("M19"))])
def test_unsealed_rounds_stay_beside_old_ones_that_no_visit_has_dated(host: MoteHost, share: float) -> None:
    store, tick = host.mote.store, 0
    while store.room_bytes() > (1 - share) * CAPACITY_BYTES + BATCHES_MAX * codeword_footprint(ROW_BYTES):
        store_round(store, tick := tick + 1, EVERY_BATCH)
    host.wait(96 * HOUR_S)
    store_round(store, 1_000, 0)
    while store._live_bytes() < 0.96 * CAPACITY_BYTES:  # with readings that have sealed, which give way
        host.offer()
        host.mote.source.seal(list(store.pending.values()))
    host.wait(1)
    write_blocks(store, BLOCKS)
    assert len(store.protected()) == tick
    with promised():
        assert RoundName(1_000, 0) in store.rounds and store.rounds[RoundName(1_000, 0)].held == EVERY_BATCH


def test_a_full_flash_keeps_a_dead_motes_readings_through_two_days_without_a_seal(tmp_path, monkeypatch):
    desk = started(tmp_path, monkeypatch, *SIX, "--motes", 8, "--readings-per-hour", 28, motes=range(8))
    rng = Random(1)
    sealed = offer_steadily(desk, 25, range(1, 70), 12, rng)
    desk.wait(3 * HOUR_S)
    desk.kill(4, 5, 6, 7)
    pending = offer_steadily(desk, 25, range(73, 83), 0, rng)
    desk.wait(2 * HOUR_S)
    desk.kill(0)
    pending += offer_steadily(desk, 25, range(85, 114), 0, rng)
    desk.fly("--trust-clock")
    assert {*sealed[-4 * 25 :], *pending} <= set(desk.export()[0])


def test_rounds_that_cannot_seal_age_no_round_of_the_window_whatever_the_clocks_say(tmp_path, monkeypatch):
    """Each counts the same readings again."""
    desk = started(tmp_path, monkeypatch, *SIX)
    desk.seal(0)
    desk.kill(3, 4, 5)
    store = desk.hosts[0].mote.store
    protected = store.protected()
    for number in range(store.retention.readings - 1):
        desk.awake()[number % 3].offer()
    desk.wait(60 * HOUR_S)  # or a few hours, by fast clocks
    assert protected and store.protected() == protected
    desk.awake()[1].offer()
    desk.wait(3 * HOUR_S)
    assert not store.protected()


@pytest.mark.parametrize(("previous", "is_old"), [(3, True), (4, False)])
def test_their_count_holds_only_if_it_began_at_the_motes_own_last_vote(
    host: MoteHost, previous: int, is_old: bool
) -> None:
    store = host.mote.store
    assert store.add_codeword(BatchName(1, 3, 0, 0), store.clock.timestamp(), bytes(50))
    store.set_outcome(RoundName(1, 3), 1, 1, 1)
    host.wait(50 * HOUR_S)
    store.last_vote = 3
    wait_for(joined(host), lambda: host.said(SubtreeReport))
    assign(host, can_seal=0, previous=previous)
    wait_for(host, lambda: host.said(Vote))
    children = (2 * host.said(Vote)[-1].join_nonce,)
    host.hear(PARENT, Decision(Outcome.STORED_UNSEALED, accepted=store.retention.readings, children=children))
    assert (not store.protected()) == is_old


def test_a_round_that_has_just_left_the_window_goes_before_an_unsealed_one(host: MoteHost) -> None:
    store, tick = host.mote.store, 0
    while store._live_bytes() <= 0.95 * CAPACITY_BYTES:
        store_round(store, tick := tick + 1, EVERY_BATCH)
    host.wait(60)
    host.tell_time(host.clock_s)
    host.wait(50 * HOUR_S)
    host.tell_time(host.clock_s)
    assert not store.protected()
    store_round(store, 1_000, 0)
    write_blocks(store, BLOCKS)
    assert store.rounds[RoundName(1_000, 0)].held == EVERY_BATCH
    assert len(store.rounds) > tick - 3, "no more go than must"


def test_a_reading_that_expires_and_is_erased_in_a_round_is_no_damage(host: MoteHost) -> None:
    host.offer()
    mote = host.mote
    fill(mote.store)
    collector = Collector(mote.store, mote.shape.readings)
    collector.close_batches(list(mote.store.pending.values()), is_root=True)
    mote.source.finalise(list(mote.store.pending.values()), ReadingState.EXPIRED)
    host.wait(HOUR_S)
    write_blocks(mote.store, BLOCKS)
    assert not mote.store.readings and not collector.readings_of(0)
    assert not mote.telemetry.count(DamageFound)
