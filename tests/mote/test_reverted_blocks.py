"""A flash of which only a part has gone back to an earlier content is damaged, or is a plain rollback."""

import random
from functools import cache

import pytest

from frostline.formats.frames import RoundName
from frostline.formats.records import HintRecord
from frostline.formats.survey import BLOCK_BYTES, FLASH_BYTES
from frostline.mote.events import Telemetry
from frostline.mote.storage import log_entry
from frostline.mote.storage.log import BLOCKS, FlashLog
from frostline.mote.storage.store import Store
from frostline.testbed.flash import MemoryFlash, Snapshot, deployed, snapshot_of
from tests.mote.test_freshness import go_through_round
from tests.mote.test_losing_blocks import (
    BATCHES,
    RETENTION,
    Life,
    blocks_of,
    is_current_after_the_next_round,
    open_blocks,
)
from tests.support.mote_host import MoteHost


def revert(flash: MemoryFlash, earlier: Snapshot, *blocks: int) -> None:
    flash.sync()
    now = flash.snapshot()
    flash.restore(tuple((earlier if block in blocks else now)[block] for block in range(BLOCKS)))


def flat(snapshot: Snapshot) -> bytes:
    return MemoryFlash(snapshot).read(0, FLASH_BYTES)


def replayed(flash: MemoryFlash) -> tuple[list[bytes], bool]:
    log = FlashLog(flash)
    return [record for _, record in log.replay()], log.damaged


@pytest.mark.parametrize("is_running", [False, True])
def test_no_round_clears_a_boot_that_found_a_block_reverted(host: MoteHost, is_running: bool) -> None:
    earlier = host.flash.snapshot()
    go_through_round(host, 1)
    if is_running:
        revert(host.flash, earlier, 0)
        host.mote.store._log.close_block()
    open_blocks(host.mote.store, 1)
    go_through_round(host, 2)
    if not is_running:
        revert(host.flash, earlier, 0)
    host = host.reboot()
    assert host.mote.store.is_damaged and not is_current_after_the_next_round(host, 3)
    assert not host.reboot().mote.store.is_damaged, "it is news only once"


def test_the_newest_block_going_back_is_no_rollback_if_compaction_moved_codewords_into_it(
    host: MoteHost,
) -> None:
    store = host.mote.store
    go_through_round(host, 1)
    open_blocks(store, 1)
    store.save_state()
    while store.rounds[RoundName(0, 1)].addresses[0] < BLOCK_BYTES:
        earlier = host.flash.snapshot()
        store.write(HintRecord((0,) * 190), sync=True)
    revert(host.flash, earlier, blocks_of(host.flash)[-1])
    host = host.reboot()
    assert host.mote.store.last_vote == 1 and not host.mote.store.rounds
    assert not is_current_after_the_next_round(host, 2)


def test_a_block_from_before_a_rollback_does_not_pass_for_the_one_that_replaced_it() -> None:
    def go_on(record: bytes) -> MemoryFlash:
        log = FlashLog(flash := MemoryFlash(deployed()))
        log.append(record)
        log.close_block()
        log.append(b"next")
        log.sync()
        return flash

    revert(flash := go_on(b"frost"), go_on(b"thaws").snapshot(), 0)
    assert replayed(flash)[1]


@cache
def history() -> tuple[list[Snapshot], dict[int, int]]:
    """The flash after each vote, for two laps and more, and when each round was."""
    life, images = Life(deployed(), {}, 0), []
    for _ in range(160):
        life.vote()
        images.append(life.flash.snapshot())
    return images, life.owed


@pytest.mark.parametrize("way", ["one block", "some blocks", "the start", "the end"])
def test_no_mixture_of_two_ages_of_a_flash_is_vouched_for_or_stops_the_log(way: str) -> None:
    images, created = history()
    rng = random.Random(way)
    for _ in range(40):
        late = rng.randrange(1, len(images))
        new, old = images[late], images[max(late - rng.choice([1, 1, 2, 5, 40, 90]), 0)]
        changed = [block for block in range(BLOCKS) if old[block] != new[block]]
        cut = rng.choice(changed) * BLOCK_BYTES + rng.choice([0, 512 * rng.randrange(9)])
        flash = MemoryFlash(new)
        if way.endswith(("block", "blocks")):
            revert(
                flash, old, *rng.sample(changed, 1 if way == "one block" else rng.randint(1, len(changed)))
            )
        else:
            first, rest = (old, new) if way == "the start" else (new, old)
            flash.restore(snapshot_of(flat(first)[:cut] + flat(rest)[cut:]))
        store = Store(flash, 0, RETENTION, Telemetry())
        voted_until = store.state.monotonic_s + 1 if store.state else 0
        vouched = [tick for tick, at in created.items() if store.lost_until < at <= voted_until]
        assert all(store.read_back(RoundName(tick, 0)) == (1 << BATCHES) - 1 for tick in vouched)
        store.save_state()
        open_blocks(store, 3)


def test_blocks_that_come_back_after_their_drop_leave_the_log_as_it_was() -> None:
    images, _ = history()
    flash = MemoryFlash(images[-1])
    before = replayed(flash)
    revert(flash, images[-20], *set(range(BLOCKS)) - set(blocks_of(flash)))
    assert replayed(flash) == before and FlashLog(flash).free_blocks


def unlinked(numbers: range) -> MemoryFlash:
    """A log as 0.2.0 wrote it, with marks and no links. Each block has two records."""
    flash = MemoryFlash()
    for number in numbers:
        lap, index = divmod(number, BLOCKS)
        start = index * BLOCK_BYTES
        for offset, is_marked in (0, number == numbers[0] > 0), (BLOCK_BYTES - 10, number != numbers[-1]):
            header = log_entry.pack(b"\1" + lap.to_bytes(3), start + offset)
            flash.program(start + offset, (b"\0" if is_marked else b"\xff") + header)
        for offset in 10, 17:
            flash.program(
                start + offset, b"\0" + log_entry.pack(bytes([number]), number * BLOCK_BYTES + offset)
            )
    flash.sync()
    return flash


@pytest.mark.parametrize("numbers", [range(3), range(40, 101)], ids=["young", "wrapped"])
def test_a_log_from_before_links_opens_whole_and_goes_on(numbers: range) -> None:
    flash = unlinked(numbers)
    records = [bytes([number]) for number in numbers for _ in range(2)]
    for _ in numbers:
        assert replayed(flash) == (records, False)
        log = FlashLog(flash)
        log.drop_oldest()
        log.close_block()
        log.append(b"new")
        log.sync()
        records = [*records[2:], b"new"] if len(records[0]) == 1 else records
    assert replayed(flash) == ([b"new"] * len(numbers), False)


def test_a_log_from_before_links_shows_a_reverted_block_too() -> None:
    flash = unlinked(range(3))
    revert(flash, tuple(block[:17] + b"\xff" * 7 + block[24:] for block in unlinked(range(2)).snapshot()), 1)
    assert replayed(flash)[1]

    flash = unlinked(range(40, 101))
    earlier = flash.snapshot()
    FlashLog(flash).drop_oldest()
    revert(flash, earlier, 100 % BLOCKS)
    assert replayed(flash)[1]
