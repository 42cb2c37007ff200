"""A mote that has lost whole blocks of its flash, down or running, never vouches for what they held."""

import random
from collections.abc import Iterable
from contextlib import suppress
from functools import cache

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from frostline.formats.batch import BatchName
from frostline.formats.frames import RoundName
from frostline.formats.reading import reading_id
from frostline.formats.records import HintRecord
from frostline.formats.survey import BLOCK_BYTES
from frostline.mote.disseminate.guided import Guided
from frostline.mote.events import Telemetry
from frostline.mote.storage.log import BLOCK_ROOM_BYTES, BLOCKS, FlashLog, footprint, number_in_header
from frostline.mote.storage.store import Store
from frostline.testbed.flash import MemoryFlash, PowerCut, Snapshot, deployed
from tests.mote.test_freshness import ROW, WITHOUT_ANOTHER, go_through_round
from tests.mote.test_source import PartlyUnreadable
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import FULL_SIZE

RETENTION = Guided.shape(FULL_SIZE).retention(FULL_SIZE)
BATCHES = 16  # of a round, so that a hundred rounds fill the flash
FILLS = pytest.mark.parametrize("fill", [b"", bytes(BLOCK_BYTES)], ids=["erased", "zeroed"])


def blocks_of(flash: MemoryFlash) -> list[int]:
    """Those of the log, oldest first."""
    numbers = [number_in_header(held, block) for block, held in enumerate(flash.snapshot())]
    return [number % BLOCKS for number in sorted(number for number in numbers if number is not None)]


def lose(flash: MemoryFlash, blocks: Iterable[int], fill: bytes = b"") -> None:
    flash.sync()
    image = list(flash.snapshot())
    for block in blocks:
        image[block] = fill
    flash.restore(tuple(image))


def open_blocks(store: Store, count: int) -> None:
    """With records that compaction does not keep."""
    last = store.blocks_written + count
    while store.blocks_written < last:
        store.write(HintRecord((0,) * 190))
    store.sync()


def is_current_after_the_next_round(host: MoteHost, nonce: int) -> bool:
    go_through_round(host, nonce)
    return host.visit().current


# Down


@FILLS
@pytest.mark.parametrize("places", [[], [0], [1], [2], [0, 1], [1, 2], [0, 2], [0, 1, 2]], ids=str)
def test_no_round_clears_a_boot_that_found_blocks_lost(
    host: MoteHost, places: list[int], fill: bytes
) -> None:
    go_through_round(host, 1)
    open_blocks(host.mote.store, 1)
    go_through_round(host, 2)
    open_blocks(host.mote.store, 1)
    host.mote.store.save_state()
    lose(host.flash, places, fill)
    for nonce in 3, 4:
        host = host.reboot()
        assert is_current_after_the_next_round(host, nonce) == (not places)


@FILLS
def test_the_newest_block_is_no_rollback_if_compaction_moved_codewords_into_it(
    host: MoteHost, fill: bytes
) -> None:
    """A rollback would bring back the block that they came from. Here only the vote for them is left."""
    store = host.mote.store
    go_through_round(host, 1)
    open_blocks(store, 1)
    store.save_state()
    addresses = store.rounds[RoundName(0, 1)].addresses
    while addresses[0] < BLOCK_BYTES:
        store.write(HintRecord((0,) * 190), sync=True)
    assert addresses[0] // BLOCK_BYTES == blocks_of(host.flash)[-1]
    lose(host.flash, blocks_of(host.flash)[-1:], fill)
    host = host.reboot()
    assert host.mote.store.last_vote == 1 and not host.mote.store.rounds
    assert not is_current_after_the_next_round(host, 2)


@pytest.mark.parametrize("place", [0, -1], ids=["oldest", "newest"])
def test_a_power_cut_at_any_write_of_the_next_boot_does_not_hide_the_loss(host: MoteHost, place: int) -> None:
    for nonce in 1, 2:
        go_through_round(host, nonce)
        open_blocks(host.mote.store, 1)
    lose(host.flash, [blocks_of(host.flash)[place]])
    for operations in range(1, 16):
        for seed in range(4):
            flash = MemoryFlash(host.flash.snapshot())
            flash.arm(operations, random.Random(seed))
            with suppress(PowerCut):
                MoteHost(flash, host.clock_s + 1)
            flash.cut_power(random.Random(seed))
            assert not is_current_after_the_next_round(MoteHost(flash, host.clock_s + 2), 3)


def test_a_block_that_was_opened_as_the_power_went_is_missed_like_any_other() -> None:
    full = MemoryFlash()
    log = FlashLog(full)
    for _ in range(BLOCK_ROOM_BYTES // footprint(200)):
        log.append(bytes(200))
    log.sync()
    for operations in range(1, 10):
        for seed in range(8):
            flash = MemoryFlash(full.snapshot())
            flash.arm(operations, random.Random(seed))
            with suppress(PowerCut):
                FlashLog(flash).append(bytes(200))
            flash.cut_power(random.Random(seed))
            log = FlashLog(flash)
            log.append(bytes(200))
            log.sync()
            lose(flash, [1])
            log = FlashLog(flash)
            assert list(log.replay()) and log.damaged


@FILLS
@pytest.mark.parametrize("place", [0, 1, 2])
def test_a_lost_block_is_news_only_once(host: MoteHost, place: int, fill: bytes) -> None:
    """Or every later boot would keep the mote behind for a window more."""
    open_blocks(host.mote.store, 2)
    lose(host.flash, [place], fill)
    host = host.reboot()
    assert host.mote.store.is_damaged
    assert not host.reboot().mote.store.is_damaged


def test_the_deployment_record_alone_is_no_first_boot_if_blocks_followed_it() -> None:
    flash = MemoryFlash(deployed())
    log = FlashLog(flash)
    flash.program(BLOCK_BYTES - 12, b"\xf0")  # a flaw in the blank part, which leaves the block no room
    flash.sync()
    assert Store(MemoryFlash(flash.snapshot()), 0, RETENTION, Telemetry()).is_first_boot
    log.append(b"\x08")
    log.sync()
    lose(flash, [1])
    assert not Store(flash, 0, RETENTION, Telemetry()).is_first_boot


def is_set_right_after_losing(host: MoteHost, block: int, true_s: float) -> bool:
    flash = MemoryFlash(host.flash.snapshot())
    lose(flash, [block])
    return abs(MoteHost(flash, host.clock_s).mote.clock.wall_s - true_s) < 30


@pytest.mark.parametrize("blocks", [0, 2, 2 * BLOCKS])
@pytest.mark.parametrize("errors_s", [[18_000], [18_000, -900], [18_000, 0]], ids=str)
def test_no_one_block_holds_the_setting_of_the_clock(
    host: MoteHost, errors_s: list[int], blocks: int
) -> None:
    host.jump(20_000)
    open_blocks(host.mote.store, blocks)
    for error_s in errors_s:
        host.wait(600)
        host.visit(true_s := host.clock_s - error_s)
    assert all(is_set_right_after_losing(host, block, true_s) for block in blocks_of(host.flash))


@pytest.mark.parametrize("place", [-2, -1])
def test_a_visit_replaces_a_copy_of_the_setting_that_was_lost(host: MoteHost, place: int) -> None:
    open_blocks(host.mote.store, 2)
    host.visit(host.clock_s + 18_000)
    lose(host.flash, [blocks_of(host.flash)[place]])
    host.wait(60)
    host.visit(true_s := host.clock_s + 18_000)
    assert all(is_set_right_after_losing(host, block, true_s) for block in blocks_of(host.flash))


def test_a_visit_that_finds_the_clock_right_opens_no_block(host: MoteHost) -> None:
    for error_s, blocks in (0, 1), (900, 2), (900, 2):
        host.wait(1_000)
        host.visit(host.clock_s - error_s)
        assert host.mote.store.blocks_written == blocks


def test_a_loss_is_dated_after_every_visit_even_if_time_and_roster_go_back(host: MoteHost) -> None:
    go_through_round(host, 1)
    host.wait(3_000)
    host.visit()
    open_blocks(host.mote.store, 1)
    first = host.offer()
    host.wait(3_000)
    host.visit()
    host.mote.freshness.adopt(WITHOUT_ANOTHER)
    lose(host.flash, blocks_of(host.flash)[1:])
    lost_at_s = host.clock_s
    host = host.reboot()
    assert host.offer() != first and host.mote.freshness.roster.version == 0
    go_through_round(host, 2)
    host.tell_time(host.clock_s)
    assert host.mote.freshness.lost_s() >= lost_at_s


# Running


@FILLS
def test_a_block_that_was_written_and_lost_between_two_visits_is_noticed(host: MoteHost, fill: bytes) -> None:
    assert host.visit().current
    open_blocks(host.mote.store, 1)
    go_through_round(host, 1)
    lose(host.flash, [1], fill)
    host.mote.store.scrub()
    assert host.mote.store.found_damage and not host.visit().current


@FILLS
@pytest.mark.parametrize("places", [[2], [1, 2], [0, 1, 2]], ids=str)
def test_a_mote_that_loses_the_block_that_it_writes_into_keeps_what_it_accepts_next(
    host: MoteHost, places: list[int], fill: bytes
) -> None:
    open_blocks(host.mote.store, 2)
    lose(host.flash, places, fill)
    reading = host.offer()
    go_through_round(host, 1)
    answer = host.reboot().pull()
    assert [reading_id(own.raw) for own in answer.readings] == [reading] and answer.codewords


@FILLS
def test_a_codeword_lost_before_its_vote_is_not_read_back(host: MoteHost, fill: bytes) -> None:
    store = host.mote.store
    assert store.add_codeword(BatchName(0, 1, 0, 0), store.clock.timestamp(), ROW)
    lose(host.flash, [0], fill)
    assert store.add_codeword(BatchName(0, 1, 1, 0), store.clock.timestamp(), ROW)
    assert host.mote.freshness.make_durable()
    assert store.read_back(RoundName(0, 1)) == 0b10


@pytest.mark.parametrize("block", [0, 40], ids=["of the log", "blank"])
def test_a_mote_gives_the_rest_while_a_block_cannot_be_read_and_loses_nothing_by_it(block: int) -> None:
    host = MoteHost(flash := PartlyUnreadable(deployed()))
    first = host.offer()
    go_through_round(host, 1)
    open_blocks(host.mote.store, 1)
    second = host.offer()
    go_through_round(host, 2)
    whole = len(host.pull().codewords)
    flash.failing = range(block * BLOCK_BYTES, (block + 1) * BLOCK_BYTES)
    answer = host.pull()
    assert [reading_id(own.raw) for own in answer.readings] == ([first, second] if block else [second])
    assert len(answer.codewords) == (whole if block else whole // 2) > 0
    assert host.visit().current == bool(block)
    flash.failing = ()
    assert host.visit().current and len(host.pull().codewords) == whole


# Any blocks, at any point of a log's life


class Life:
    """A store that votes in round after round. `owed` has the timestamp of each that it may yet vouch for."""

    def __init__(self, image: Snapshot, owed: dict[int, int], rounds: int) -> None:
        self.flash = MemoryFlash(image)
        self.owed = dict(owed)
        self.rounds = rounds
        self.owned_up_until = 0  # no later boot may take this back
        self.has_lost = False
        self.boot()

    def boot(self) -> None:
        is_wiped = not blocks_of(self.flash)  # and then no round can clear the boot
        self.store = store = Store(self.flash, 0, RETENTION, Telemetry())
        assert self.has_lost or not store.is_damaged, "an erase or a power cut was taken for a loss"
        assert not (store.is_first_boot and self.rounds)
        if store.is_damaged or is_wiped:
            assert is_wiped or store.lost_until >= store.clock.timestamp()
            store.save_state()
            self.owed.clear()
            self.owned_up_until = store.lost_until
        self.check()

    def vote(self) -> None:
        store = self.store
        for _ in range(30):
            store.clock.advance(store.clock.hardware_s + 120)
        self.rounds += 1
        created = store.clock.timestamp()
        for number in range(BATCHES):
            assert store.add_codeword(BatchName(self.rounds, 0, number, 0), created, bytes(range(140)))
        store.save_state()
        self.owed[self.rounds] = created
        store.set_outcome(RoundName(self.rounds, 0), (1 << BATCHES) - 1, self.rounds, accepted=800)

    def check(self) -> None:
        store = self.store
        vouched = [tick for tick, created in self.owed.items() if created > store.lost_until]
        assert store.lost_until >= self.owned_up_until
        assert all(store.read_back(RoundName(tick, 0)) == (1 << BATCHES) - 1 for tick in vouched)


@cache
def after_rounds(rounds: int) -> tuple[Snapshot, dict[int, int], int]:
    life = Life(deployed(), {}, 0)
    for _ in range(rounds):
        life.vote()
    life.store.sync()
    return life.flash.snapshot(), life.owed, rounds


PLACES = st.sets(st.integers(-3, 2), min_size=1) | st.sets(st.integers(0, BLOCKS - 1), min_size=1)
STEPS = st.one_of(
    st.tuples(st.just("vote"), st.integers(1, 6)),
    st.tuples(
        st.just("lose"), PLACES | st.just(range(BLOCKS)), st.sampled_from([b"", b"", bytes(BLOCK_BYTES)])
    ),
    st.tuples(st.just("visit")),
    st.tuples(st.just("boot")),
    st.tuples(st.just("cut"), st.integers(1, 120), st.integers(0, 99)),
)


@settings(max_examples=300, deadline=None, derandomize=True, database=None)
@given(st.sampled_from([0, 3, 88, 94, 140]), st.lists(STEPS, min_size=2, max_size=8))
def test_any_blocks_lost_at_any_time_are_never_vouched_for(rounds: int, steps: list[tuple]) -> None:
    """The log is young, about to drop its first block, or evicting rounds on its second lap."""
    life = Life(*after_rounds(rounds))
    for step in [*steps, ("visit",), ("boot",)]:
        match step:
            case "vote", count:
                for _ in range(count):
                    life.vote()
            case "lose", places, fill if blocks := blocks_of(life.flash):
                lose(life.flash, [blocks[place % len(blocks)] for place in places], fill)
                life.has_lost = True
            case ("visit",):
                life.store.scrub()
                life.check()
            case ("boot",):
                life.flash.cut_power(random.Random(0))
                life.boot()
            case "cut", operations, seed:
                life.flash.arm(operations, random.Random(seed))
                with suppress(PowerCut):
                    while True:
                        life.vote()
                life.boot()
