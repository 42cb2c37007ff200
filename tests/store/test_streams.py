"""A stream gives back what was written, and shows every place at which something may be missing."""

import random
import tracemalloc
from itertools import count, pairwise

import pytest

from frostline.device.flash_contents import newest_format
from frostline.formats.limits import FLASH_BYTES, HOUR_S
from frostline.formats.version import FORMAT
from frostline.mote.store import registers
from frostline.mote.store.readings import reading_in
from frostline.sim.flash import MemoryFlash, PowerCut
from tests.support.small_mesh import fail
from tests.support.store.desk import CountingFlash, Desk, reading


def filled(pages=100):
    desk = Desk()
    for number in range(pages):
        desk.add_page(number)
    return desk


def assert_no_unseen_hole(desk, newest):
    """Each run is of consecutive pages, and the last one ends with the newest."""
    runs = desk.runs()
    assert all(later == earlier + 1 for run in runs for earlier, later in pairwise(run))
    assert runs[-1][-1:] in ([], [newest])


def test_what_was_written_is_one_run_also_after_a_boot():
    desk = filled()
    assert desk.runs() == [list(range(100))]
    desk.boot()
    desk.add_page(100)
    assert desk.runs() == [list(range(101))]


def test_reading_goes_on_from_any_entry():
    desk = filled()
    entries = list(desk.store.pages.entries())
    for place, one in enumerate(entries[:-1]):
        rest = list(desk.store.pages.entries(one.position))
        assert [(each.record, each.before) for each in rest] == [(e.record, 0) for e in entries[place:]]


def test_trailing_zeros_of_a_payload_take_no_flash():
    desk = Desk()
    position = desk.store.add_reading(reading(1, size=10), 0)
    assert desk.store.readings.stream.end - position == 10 + 22
    assert reading_in(desk.store.readings.stream.entry_at(position).record) == reading(1, size=10)


def test_a_release_that_lacks_this_store_sees_a_later_format():
    assert newest_format(filled(1).flash.read(0, FLASH_BYTES)) == FORMAT


@pytest.mark.slow
@pytest.mark.parametrize("boots", [False, True])
@pytest.mark.parametrize("seed", range(40))
def test_no_damage_hides_a_missing_page(seed, boots):
    rng, desk = random.Random(seed), filled(60)
    earlier = desk.flash.snapshot()
    for number in range(60, 130):
        desk.add_page(number)
    match seed % 3:
        case 0:
            desk.flash.flip_bits(rng.choice([2, 30, 300, 3_000]), rng)
        case 1:
            desk.flash.lose_blocks(rng.randint(1, 3), None, rng)
        case 2:
            desk.flash.revert_blocks(rng.randint(1, 3), earlier, rng)
    if boots:  # the newest may be gone unseen, as in a rollback. A boot ends its run anyway
        desk.boot()
        assert_no_unseen_hole(desk, desk.pages()[-1] if desk.pages() else None)
    else:
        assert_no_unseen_hole(desk, 129)
        desk.add_page(130)
        assert_no_unseen_hole(desk, 130)
        assert desk.pages()[-1] == 130


@pytest.mark.slow
def test_one_flipped_bit_costs_no_record():
    desk = filled(30)
    sound = desk.flash.snapshot()
    for seed in range(300):
        desk.flash.restore(sound)
        desk.flash.flip_bits(1, random.Random(seed))
        desk.boot()
        assert desk.pages() == list(range(30))


def test_a_flipped_bit_where_nothing_was_written_yet_ends_no_run():
    desk = filled(5)
    desk.flash.program(3_000, b"\xef")
    for number in range(5, 30):
        desk.add_page(number)
    assert desk.runs() == [list(range(30))]


def test_a_block_of_another_history_does_not_follow():
    desk = filled(10)
    before = desk.flash.snapshot()
    for number in range(10, 30):
        desk.add_page(number)
    first_history = desk.flash.snapshot()
    desk.flash.restore(before)
    desk.boot()
    for number in range(110, 130):
        desk.add_page(number)
    desk.flash.restore((first_history[0], *desk.flash.snapshot()[1:]))
    desk.boot()
    assert desk.runs() == [list(range(19)), list(range(119, 130))]


def step(desk, number, owed):
    """One hour of a busy mote. `owed` is changed only when a write has returned."""
    desk.now_s += HOUR_S
    desk.add_page(number)
    desk.store.note_fresh(800, desk.now_s)
    owed["pages"] = [*owed["pages"][-47:], number]
    for own in 3 * number, 3 * number + 1, 3 * number + 2:
        position = desk.add_reading(own)
        if own % 7:
            desk.store.readings.seal(position)
            owed["sealed"] = [*owed["sealed"][-100:], own]
        else:
            owed["pending"].append(own)
    owed["state"] = [owed["state"][-1], number.to_bytes(200)]
    desk.store.registers.put(registers.STATE, owed["state"][-1])
    owed["state"] = owed["state"][-1:]


@pytest.mark.long
@pytest.mark.parametrize("first", [0, 1_700], ids=["young", "full"])
def test_a_power_cut_at_every_write_loses_nothing_that_was_confirmed(first):
    desk, owed = Desk(), {"pages": [], "sealed": [], "pending": [], "state": [b""]}
    desk.store.registers.put(registers.KEYS, b"the key")
    for number in range(first):
        step(desk, number, owed)
    snapshot, now_s = desk.flash.snapshot(), desk.now_s
    for operations in count(1):
        cut, still_owed = Desk(flash=MemoryFlash(snapshot)), {key: list(one) for key, one in owed.items()}
        cut.now_s = now_s
        cut.flash.arm(operations, random.Random(operations))
        try:
            for number in range(first, first + 22):
                step(cut, number, still_owed)
        except PowerCut:
            pass
        else:
            break
        store = cut.boot()
        assert store.registers.get(registers.KEYS) == b"the key"
        assert store.registers.get(registers.STATE) in still_owed["state"]
        assert not store.registers.may_be_stale(registers.STATE)
        step(cut, 5_000, dict(still_owed, pending=[]))
        cut.boot()
        held = cut.readings()
        assert {*still_owed["pages"], 5_000} <= set(cut.pages())
        assert all(held[own] for own in still_owed["sealed"])
        assert set(still_owed["pending"]) <= set(cut.pending()) and cut.store.chip.free
    assert operations > 400


def test_a_flaky_chip_keeps_all_that_it_confirmed():
    desk, rng, confirmed = Desk(), random.Random(1), []
    desk.flash.fail("write", 0.55, rng)
    desk.flash.fail("read", 0.3, rng)
    for number in range(600):
        try:
            desk.add_reading(number)
            confirmed.append(number)
        except OSError:
            pass
    desk.flash.failures.clear()
    desk.store.readings.stream.settle()
    desk.boot()
    assert 300 < len(confirmed) < 600
    assert desk.pending() == confirmed


def test_a_seal_whose_sync_failed_is_made_durable_and_given_at_the_next_try():
    desk = Desk(flash=CountingFlash(FLASH_BYTES))
    position = desk.add_reading(1)
    desk.flash.sync = fail
    with pytest.raises(OSError):
        desk.store.readings.seal(position)
    del desk.flash.sync
    assert reading_in(desk.store.readings.seal(position)) == reading(1)
    assert desk.store.readings.pending_count == 0


def test_damage_to_the_newest_state_is_known_and_the_one_before_is_used():
    desk = Desk()
    for value in b"old", b"new":
        desk.store.registers.put(registers.STATE, value * 10)
    image = bytearray(desk.flash.snapshot()[0])
    at = image.index(b"newnew")
    image[at : at + 2] = b"\0\0"
    desk.flash.restore((bytes(image), *desk.flash.snapshot()[1:]))
    saved = desk.boot().registers
    assert (saved.get(registers.STATE), saved.may_be_stale(registers.STATE)) == (b"old" * 10, True)
    saved.put(registers.STATE, b"newer")
    assert not desk.boot().registers.may_be_stale(registers.STATE)


@pytest.mark.parametrize("lost", [0, 1], ids=["older", "newest"])
def test_every_register_outlasts_the_loss_of_a_block(lost):
    desk = Desk()
    desk.store.registers.put(registers.KEYS, b"the key")
    for number in range(110):
        desk.store.registers.put(registers.STATE, number.to_bytes(200))
    blocks = list(desk.flash.snapshot())
    blocks[[place for place, held in enumerate(blocks) if held][lost]] = b""
    desk.flash.restore(tuple(blocks))
    saved = desk.boot().registers
    assert saved.get(registers.KEYS) == b"the key"
    assert saved.may_be_stale(registers.STATE) == bool(lost)


@pytest.mark.parametrize("lost", [0, 1], ids=["older", "newest"])
def test_a_value_that_was_copied_again_outlasts_the_loss_of_a_block_at_once(lost):
    desk = Desk()
    desk.store.registers.put(registers.STATE, b"the setting")
    desk.store.registers.copy_again()
    desk.flash.restore(
        tuple(b"" if place == lost else held for place, held in enumerate(desk.flash.snapshot()))
    )
    assert desk.boot().registers.get(registers.STATE) == b"the setting"


@pytest.mark.long
def test_a_boot_reads_and_keeps_no_more_for_a_year_than_for_a_month():
    def boot_of(flash_bytes, hours):
        desk = Desk(hours, CountingFlash(flash_bytes), flash_bytes)
        desk.store.registers.put(registers.KEYS, b"the key")  # or each boot would search for it
        for number in range(hours):
            desk.now_s += HOUR_S
            desk.add_page(number)
            desk.add_reading(number, is_sealed=True)
        desk.store.readings.advance_settled()
        desk.store.save_marks()
        desk.flash.reads = 0
        tracemalloc.start()
        desk.boot()
        kept, _ = tracemalloc.get_traced_memory()
        tracemalloc.stop()
        reads = desk.flash.reads
        assert desk.pages() == list(range(hours)) and desk.flash.longest <= 512
        return reads, kept

    month, year = boot_of(FLASH_BYTES, 720), boot_of(16 * FLASH_BYTES, 8_760)
    assert year[0] <= 2 * month[0] and year[1] <= 1.2 * month[1]
