"""A flash of which only a part has gone back to an earlier content is damaged, or is a plain rollback."""

import random
from functools import cache

import pytest

from frostline.formats.survey import BLOCK_BYTES, FLASH_BYTES
from frostline.sim.flash import BLOCKS, MemoryFlash, Snapshot, deployed, snapshot_of
from tests.support.mote.losing_blocks import Life
from tests.support.mote_host import MoteHost
from tests.support.stored import blocks_of, horizon_among_sound_s, pages_on, vote_in


def revert(flash: MemoryFlash, earlier: Snapshot, *blocks: int) -> None:
    flash.sync()
    now = flash.snapshot()
    flash.restore(tuple((earlier if block in blocks else now)[block] for block in range(BLOCKS)))


def flat(snapshot: Snapshot) -> bytes:
    return MemoryFlash(snapshot).read(0, FLASH_BYTES)


@pytest.mark.parametrize("is_running", [False, True])
def test_no_round_clears_a_block_that_has_reverted(host: MoteHost, is_running: bool) -> None:
    earlier, stream = host.flash.snapshot(), host.mote.state.store.pages
    vote_in(host, 1)
    if is_running:
        revert(host.flash, earlier, blocks_of(stream)[0])
    else:
        stream.open_block(host.mote.state.now_s)
    vote_in(host, 2)
    if not is_running:
        revert(host.flash, earlier, blocks_of(stream)[0])
    assert not host.visit().current
    vote_in(host := host.reboot(), 3)
    assert horizon_among_sound_s(host, 3) >= 60


@cache
def history() -> list[Snapshot]:
    """The flash after each vote, for two laps and more."""
    life, images = Life(deployed(), 0), []
    for _ in range(160):
        life.vote()
        images.append(life.flash.snapshot())
    return images


@pytest.mark.slow
@pytest.mark.parametrize("way", ["one block", "some blocks", "the start", "the end"])
def test_no_mixture_of_two_ages_of_a_flash_is_vouched_for_or_stops_the_log(way: str) -> None:
    images = history()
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
        life = Life(deployed(), 0)
        life.flash, life.rounds, life.voted, life.has_lost = flash, late + 1, list(range(1, late + 2)), True
        life.boot()
        life.check()
        for _ in range(5):
            life.vote()
        life.check()


def test_blocks_that_come_back_after_their_drop_hide_no_page() -> None:
    images = history()
    life = Life(images[-1], len(images))
    before = pages_on(life)
    revert(life.flash, images[-20], *life.state.store.chip.free)
    life.has_lost = True
    life.boot()
    assert before <= pages_on(life)
    for _ in range(5):
        life.vote()
    life.check()
