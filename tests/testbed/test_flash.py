import random

import pytest

from frostline.formats.survey import BLOCK_BYTES, FLASH_BYTES
from frostline.mote.store.chip import Chip
from frostline.mote.store.store import streams_on
from frostline.sim.flash import MemoryFlash, PowerCut, snapshot_of


def test_it_behaves_as_a_flat_nor_image() -> None:
    rng, flash, image = random.Random(1), MemoryFlash(), bytearray(b"\xff" * FLASH_BYTES)
    for _ in range(400):
        size = rng.choice([0, 1, 100, 5_000])
        offset = FLASH_BYTES - size - rng.choice([0, rng.randrange(5 * BLOCK_BYTES)])
        if rng.random() < 0.3:
            block = (offset - 1) // BLOCK_BYTES
            flash.erase(block)
            image[block * BLOCK_BYTES : (block + 1) * BLOCK_BYTES] = b"\xff" * BLOCK_BYTES
        else:
            data = rng.randbytes(size)
            flash.program(offset, data)
            image[offset : offset + size] = bytes(map(int.__and__, image[offset : offset + size], data))
        assert flash.read(offset - 7, size) == image[offset - 7 : offset - 7 + size]
    flash.sync()
    assert flash.read(0, FLASH_BYTES) == image
    assert flash.snapshot() == snapshot_of(bytes(image))


def test_nothing_fits_outside_the_chip() -> None:
    flash = MemoryFlash()
    for misuse in (
        lambda: flash.program(FLASH_BYTES - 1, b"ab"),
        lambda: flash.read(-1, 1),
        lambda: flash.erase(FLASH_BYTES // BLOCK_BYTES),
    ):
        with pytest.raises(ValueError, match="outside the flash"):
            misuse()


def fate(seen: bytes, before: bytes, after: bytes) -> str:
    return {before: "lost", after: "landed"}.get(seen, "torn")


def test_a_power_cut_spares_synced_bytes_and_may_lose_reorder_or_tear_the_rest() -> None:
    zeros, erased, fates = bytes(32), b"\xff" * 32, set()
    for seed in range(300):
        flash = MemoryFlash()
        flash.program(0, b"safe")
        flash.program(BLOCK_BYTES, zeros)
        flash.sync()
        flash.program(4, zeros)
        flash.erase(1)
        flash.cut_power(random.Random(seed))
        assert flash.read(0, 4) + flash.read(36, 32) == b"safe" + erased
        fates.add((fate(flash.read(4, 32), erased, zeros), fate(flash.read(BLOCK_BYTES, 32), zeros, erased)))
    kinds = ("lost", "landed", "torn")
    assert fates == {(program, erase) for program in kinds for erase in kinds} - {("torn", "torn")}


def test_an_armed_cut_comes_once_at_its_operation_and_passes_except_exception() -> None:
    flash = MemoryFlash()
    flash.arm(3, random.Random(1))
    flash.program(0, b"kept")
    flash.sync()
    with pytest.raises(PowerCut):
        flash.program(4, b"doubtful")
    flash.sync()
    assert flash.read(0, 4) == b"kept"
    assert not issubclass(PowerCut, Exception)


def test_a_snapshot_holds_only_what_was_synced_and_does_not_follow_the_chip() -> None:
    flash = MemoryFlash()
    flash.program(0, b"old")
    flash.sync()
    flash.program(3, b"unsynced")
    snapshot = flash.snapshot()
    flash.erase(0)
    flash.sync()
    flash.restore(snapshot)
    assert (flash.read(0, 4), flash.used_bytes()) == (b"old\xff", 3)


def test_more_flips_than_written_bits_flip_them_all() -> None:
    flash = MemoryFlash()
    flash.flip_bits(5, random.Random(1))
    flash.program(BLOCK_BYTES, b"\x0f\x00")
    flash.flip_bits(100, random.Random(1))
    assert flash.read(BLOCK_BYTES - 1, 4) == b"\xff\xf0\xff\xff"


@pytest.mark.parametrize(("place", "lost"), [(0, {62, 63}), (0.5, {0, 1}), (1, {2, 3})])
def test_blocks_are_lost_by_their_place_in_a_stream_that_has_wrapped(place: float, lost: set[int]) -> None:
    flash = MemoryFlash()
    _, stream, *_ = streams_on(Chip(flash, FLASH_BYTES, print))
    for _ in range(68):
        stream.open_block(0)
        if len(stream.segments) > 6:
            stream.drop(stream.segments[0])
    flash.lose_blocks(2, place, random.Random(1))
    assert {block for block, held in enumerate(flash.snapshot()) if held} == {62, 63, 0, 1, 2, 3} - lost


def test_only_written_blocks_are_lost_and_a_power_cut_brings_none_back() -> None:
    survivors = set()
    for seed in range(20):
        flash, rng = MemoryFlash(), random.Random(seed)
        for block in 3, 9, 40:
            flash.program(block * BLOCK_BYTES, b"old")
            flash.sync()
        flash.program(9 * BLOCK_BYTES + 3, b"unsynced")
        flash.lose_blocks(2, None, rng)
        flash.cut_power(rng)
        [left] = [block for block, held in enumerate(flash.snapshot()) if held]
        survivors.add(left)
    assert survivors == {3, 9, 40}
