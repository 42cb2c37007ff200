"""Open pages are listed with their own bounds, and a late vote covers only shares that read back whole."""

import random
from contextlib import suppress
from zlib import crc32

import pytest

from frostline.formats import page_log
from frostline.formats.limits import BLOCK_BYTES
from frostline.mote.store.pages import Pages
from frostline.sim.flash import MemoryFlash, PowerCut
from tests.support.store.chips import BadFlash
from tests.support.store.desk import Desk
from tests.support.stored import address_of

OPEN = page_log.OPENS_SHARE | page_log.CANNOT_SEAL


def name(number):
    return number.to_bytes(3) + random.Random(number).randbytes(4)


def add(pages, number, bound=7, records=1, can_seal=False):
    shares = [random.Random(number).randbytes(110)] * records
    return pages.add_share(name(number), shares, can_seal, 0, bound=bound)


def test_a_bound_that_repeats_is_stored_once_in_a_block_and_the_drone_sees_none():
    pages = Pages(store := Desk().store)
    for number in range(200):
        add(pages, number)
    kinds = [one.record[0] & page_log.KIND_BITS for one in store.pages.entries() if one.record]
    assert kinds.count(page_log.BOUND) == store.pages.end // BLOCK_BYTES + 1
    assert list(pages.open_pages()) == [(name(number), 7, False) for number in range(200)]
    *given, end = pages.entries(0)
    assert [page_log.name_in(one.record) for one in given] == [name(number) for number in range(200)]
    assert given[0].record[0] & page_log.AFTER_BOOT and not any(one.before for one in [*given, end])


def test_a_late_vote_names_the_oldest_share_that_it_covers_and_a_seal_flags_only_its_pages():
    pages = Pages(Desk().store)
    positions = {number: add(pages, number, records=2) for number in range(300) if number != 151}
    assert pages.vote_late(name(999), [name(151)], 0) == 0
    assert pages.vote_late(name(999), [name(152), name(151), name(150)], 0) == 0b101
    digest = crc32(b"".join(name(number) * 2 for number in positions if number >= 150))
    votes = [one.record for one in pages.entries(0) if one.record[:1] == bytes((page_log.LATE_VOTE,))]
    assert votes == [page_log.late_vote_record(name(999), name(150), digest)]
    pages.note_sealed([name(number) for number in range(100, 250)])
    flagged = [one.position for one in pages.entries(0) if one.is_flagged]
    assert flagged == [at for number in range(100, 250) for at in positions.get(number, [])]
    assert not pages.watch.scrub(0)


def test_a_flash_that_may_be_a_twins_lists_nothing_and_votes_for_nothing():
    pages = Pages(Desk().store)
    add(pages, 1)
    pages.disown()
    add(pages, 2)
    assert [one for one, _, _ in pages.open_pages()] in ([], [name(2)])
    assert pages.vote_late(name(9), [name(1), name(2)], 0) == 0b10


@pytest.mark.parametrize("seed", range(20))
def test_power_cuts_damage_and_rollbacks_give_no_page_a_false_bound_or_a_false_vote(seed):
    rng, desk = random.Random(seed), Desk(flash=BadFlash(MemoryFlash().snapshot()))
    pages, bounds, sizes, bound, earlier = Pages(desk.store), {}, {}, 1, desk.flash.snapshot()
    for number in range(150):
        bound = rng.choice([bound] * 4 + [0, rng.randrange(1, 900)])
        bounds[name(number)], sizes[name(number)] = bound, rng.choice([1, 1, 3])
        if rng.random() < 0.1:
            desk.flash.arm(rng.randrange(1, 8), rng)
        with suppress(PowerCut):
            add(pages, number, bound, sizes[name(number)], rng.random() < 0.1)
            if rng.random() < 0.9:
                continue
        desk.flash.cut_power(rng)
        if (fault := rng.random()) < 0.1:
            desk.flash.restore(earlier)
        elif fault < 0.5 and seed % 2 and desk.store.pages.segments:
            at = rng.choice([one.position for one in desk.store.pages.entries()])
            desk.flash.overwrite(address_of(desk.store.pages, at) + 2, rng.randbytes(2))
        earlier, pages = desk.flash.snapshot(), Pages(desk.boot())
    desk.flash.cut_power(rng)
    listed = list(pages.open_pages())
    assert listed and all(bounds[one] == its for one, its, _ in listed)
    sure = [page_log.name_in(one.record) for one in pages.entries(0) if one.is_sure]
    if not seed % 2:  # with no damage, no bound is lost
        firsts = [one.record for one in pages.entries(0) if one.record[:1] and one.record[0] & OPEN == OPEN]
        wanted = [one for one in map(page_log.name_in, firsts) if bounds[one]]
        assert [one for one, _, _ in listed] == wanted
    found = pages.vote_late(name(999), list(sizes), 0)
    whole = [sure.count(one) == size for one, size in sizes.items()]
    assert [bool(found >> at & 1) for at in range(len(sizes))] == whole
