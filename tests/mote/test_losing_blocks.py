"""A mote that has lost whole blocks of its flash, down or running, never vouches for what they held."""

import random
from contextlib import suppress
from functools import cache

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from frostline.formats.reading import reading_id
from frostline.formats.survey import BLOCK_BYTES
from frostline.mote.events import DamageFound
from frostline.mote.store.chip import ROOM_END
from frostline.mote.time.clock import HEARTBEAT_S
from frostline.sim.flash import BLOCKS, MemoryFlash, PowerCut, Snapshot, deployed
from tests.support.mote.losing_blocks import Life
from tests.support.mote.source import PartlyUnreadable
from tests.support.mote.standing import WITHOUT_ANOTHER
from tests.support.mote_host import MoteHost
from tests.support.stored import (
    blocks_of,
    horizon_among_sound_s,
    lose,
    registers_of,
    vote_in,
    write_blocks,
)

FILLS = pytest.mark.parametrize("fill", [b"", bytes(BLOCK_BYTES)], ids=["erased", "zeroed"])


def vote_in_blocks(host: MoteHost, *nonces: int) -> list[int]:
    """Each round has a block of its own. Return those."""
    stream = host.mote.state.store.pages
    for nonce in nonces:
        if nonce != nonces[0]:
            stream.open_block(host.mote.state.now_s)
        vote_in(host, nonce)
    return blocks_of(stream)


# Down


@FILLS
@pytest.mark.parametrize("places", [[], [0], [1], [2], [0, 1], [1, 2], [0, 2], [0, 1, 2]], ids=str)
def test_no_round_clears_a_boot_that_found_blocks_lost(
    host: MoteHost, places: list[int], fill: bytes
) -> None:
    blocks = vote_in_blocks(host, 1, 2, 3)
    lose(host.flash, [blocks[place] for place in places], fill)
    for nonce in 4, 5:
        host = host.reboot()
        vote_in(host, nonce)
        horizon_s = horizon_among_sound_s(host, nonce)
        assert horizon_s >= 180 if places else horizon_s == 0


@pytest.mark.parametrize("place", [0, -1], ids=["oldest", "newest"])
def test_a_power_cut_at_any_write_of_the_next_boot_does_not_hide_the_loss(host: MoteHost, place: int) -> None:
    lose(host.flash, [vote_in_blocks(host, 1, 2)[place]])
    for operations in range(1, 16):
        for seed in range(4):
            flash = MemoryFlash(host.flash.snapshot())
            flash.arm(operations, random.Random(seed))
            with suppress(PowerCut):
                vote_in(MoteHost(flash, host.clock_s + 1), 3)
            flash.cut_power(random.Random(seed))
            vote_in(later := MoteHost(flash, host.clock_s + 62), 4)
            assert later.visit().horizon_s >= 120


def test_the_deployment_record_alone_is_no_first_boot_if_blocks_followed_it() -> None:
    flash = MemoryFlash(deployed())
    flash.program(ROOM_END - 2, b"\xf0")  # a flaw in the blank part, which leaves the block no room
    flash.sync()
    assert MoteHost(flash).mote.state.is_first_boot
    lose(flash, range(1, BLOCKS))
    assert not MoteHost(flash).mote.state.is_first_boot


def is_set_right_after_losing(host: MoteHost, block: int, true_s: float) -> bool:
    flash = MemoryFlash(host.flash.snapshot())
    lose(flash, [block])
    return abs(MoteHost(flash, host.clock_s).mote.clock.wall_s - true_s) < 30


@pytest.mark.slow
@pytest.mark.parametrize("blocks", [0, 2, 2 * BLOCKS])
@pytest.mark.parametrize("errors_s", [[18_000], [18_000, -900], [18_000, 0]], ids=str)
def test_no_one_block_holds_the_setting_of_the_clock(
    host: MoteHost, errors_s: list[int], blocks: int
) -> None:
    host.jump(20_000)
    write_blocks(host, blocks)
    for error_s in errors_s:
        host.wait(600)
        host.visit(true_s := host.clock_s - error_s)
    assert all(is_set_right_after_losing(host, block, true_s) for block in blocks_of(registers_of(host)))


@pytest.mark.parametrize("place", [-2, -1])
def test_a_visit_replaces_a_copy_of_the_setting_that_was_lost(host: MoteHost, place: int) -> None:
    write_blocks(host, 2)
    host.visit(host.clock_s + 18_000)
    lose(host.flash, [blocks_of(registers_of(host))[place]])
    host.wait(60)
    host.visit(true_s := host.clock_s + 18_000)
    assert all(is_set_right_after_losing(host, block, true_s) for block in blocks_of(registers_of(host)))


def test_a_visit_that_finds_the_clock_right_opens_no_block(host: MoteHost) -> None:
    for error_s, blocks in (0, 1), (900, 2), (900, 2):
        host.wait(1_000)
        host.visit(host.clock_s - error_s)
        assert registers_of(host).end // BLOCK_BYTES == blocks - 1


def test_a_loss_is_dated_after_every_visit_even_if_time_and_roster_go_back(host: MoteHost) -> None:
    vote_in(host, 1)
    host.wait(3_000)
    host.visit()
    later_blocks = list(host.mote.state.store.chip.free)
    write_blocks(host, 1)
    host.mote.state.store.pages.open_block(host.mote.state.now_s)
    first = host.offer()
    host.wait(3_000)
    host.visit()
    host.mote.roster.commit(WITHOUT_ANOTHER)
    lose(host.flash, later_blocks)
    lost_at_s = host.clock_s
    host = host.reboot()
    assert host.offer() != first and host.mote.roster.version == 0
    vote_in(host, 2)
    assert host.visit().horizon_s >= lost_at_s


# Running


@FILLS
def test_a_block_that_was_written_and_lost_between_two_visits_is_noticed(host: MoteHost, fill: bytes) -> None:
    assert host.visit().current
    lose(host.flash, vote_in_blocks(host, 1, 2)[1:], fill)
    assert not host.visit().current
    host.wait(HEARTBEAT_S + 1)
    assert host.mote.telemetry.count(DamageFound)


@FILLS
@pytest.mark.parametrize("places", [[2], [1, 2], [0, 1, 2]], ids=str)
def test_a_mote_that_loses_the_block_that_it_writes_into_keeps_what_it_accepts_next(
    host: MoteHost, places: list[int], fill: bytes
) -> None:
    store = host.mote.state.store
    for stream in store.pages, store.readings.stream:
        while len(stream.segments) < 3:
            stream.open_block(0)
        lose(host.flash, [blocks_of(stream)[place] for place in places], fill)
    lose(host.flash, blocks_of(registers_of(host)), fill)
    reading = host.offer()
    vote_in(host, 1)
    answer = host.reboot().pull()
    assert [reading_id(own.raw) for own in answer.readings] == [reading] and answer.shares


@pytest.mark.parametrize("is_blank", [False, True])
def test_a_mote_gives_the_rest_while_a_block_cannot_be_read_and_loses_nothing_by_it(is_blank: bool) -> None:
    host = MoteHost(flash := PartlyUnreadable(deployed()))
    first, readings = host.offer(), host.mote.state.store.readings.stream
    readings.open_block(0)
    second = host.offer()
    blocks = vote_in_blocks(host, 1, 2)[0], blocks_of(readings)[0]
    flash.failing = {
        block * BLOCK_BYTES + at for block in ([40] if is_blank else blocks) for at in range(BLOCK_BYTES)
    }
    answer = host.pull()
    assert [reading_id(own.raw) for own in answer.readings] == ([first, second] if is_blank else [second])
    assert len(answer.shares) == 1 + is_blank and answer.current == is_blank
    flash.failing = ()
    assert host.visit().current and len(host.pull().shares) == 2


# Any blocks, at any point of a flash's life


@cache
def after_rounds(rounds: int) -> Snapshot:
    life = Life(deployed(), 0)
    for _ in range(rounds):
        life.vote()
    return life.flash.snapshot()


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


@pytest.mark.slow
@settings(max_examples=300, deadline=None, derandomize=True, database=None)
@given(st.sampled_from([0, 3, 88, 94, 140]), st.lists(STEPS, min_size=2, max_size=8))
def test_any_blocks_lost_at_any_time_are_never_vouched_for(rounds: int, steps: list[tuple]) -> None:
    """The stream is young, about to drop its first block, or erasing rounds on its second lap."""
    life = Life(after_rounds(rounds), rounds)
    for step in [*steps, ("visit",), ("boot",), ("visit",)]:
        match step:
            case "vote", count:
                for _ in range(count):
                    life.vote()
            case "lose", places, fill if blocks := blocks_in_use(life):
                lose(life.flash, [blocks[place % len(blocks)] for place in places], fill)
                life.has_lost = True
            case ("visit",):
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


def blocks_in_use(life: Life) -> list[int]:
    """The pages', oldest first, with the registers' in their midst."""
    store = life.state.store
    pages = blocks_of(store.pages)
    return pages[:2] + blocks_of(store.registers._stream) + pages[2:]
