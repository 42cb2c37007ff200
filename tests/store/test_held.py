"""Held readings free their source, and can seal after it has erased them (promise 3)."""

import random
from contextlib import suppress
from itertools import pairwise

import pytest

from frostline.formats import numbers
from frostline.formats.frames import RoundName
from frostline.formats.limits import BLOCK_BYTES, HOUR_S
from frostline.formats.page_log import KIND_BITS, RECEIPT
from frostline.formats.reading import reading_id, salt_of, sign_reading
from frostline.formats.survey import Survey
from frostline.mote.pages.context import PERIOD_MAX_S
from frostline.mote.ports import Refused
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.state import OwnReading
from frostline.mote.store.ranges import Ranges
from frostline.mote.store.store import NoRoom
from frostline.sim.flash import PowerCut
from tests.support.mote_host import MoteHost
from tests.support.store.chips import id_of
from tests.support.store.histories import WAYS, History, draw_a_fault, sectors_of
from tests.support.stored import blocks_of


def number_of(reading):
    return numbers.serial_of(salt_of(reading))


class Waiting(History):
    """`pages` has the readings of each held page, and `told` the fates that the sensor has heard."""

    def __init__(self, times=1):
        super().__init__(times)
        self.pages, self.told, self.named = {}, {"held": set(), "sealed": set(), "fetched": set()}, 0

    @property
    def source(self):
        return self.host.mote.source

    @property
    def held(self):
        return set().union(*self.pages.values())

    def hold(self, rng, share=1.0, has_share=True):
        """A round holds some of the readings that wait for one."""
        chosen = [one for one in self.store.readings.pending(0, True, True) if rng.random() < share]
        self.named += 1
        name = RoundName(self.named, 1).pack()
        self.pages[name] = set(map(id_of, chosen))
        with suppress(NoRoom, OSError):
            if has_share:
                self.host.mote.state.pages.add_share(name, [bytes(20)], False, 0, bound=3)
        self.source.note_held(name, [OwnReading(0, one.position) for one in chosen], rng.choice([9, 9, 300]))
        return name

    def seal_pages(self, names):
        self.sealed.update(*(self.pages[name] for name in names))
        self.source.seal_pages(names)

    def erased(self):
        """By page: the readings that the source lists for the drone."""
        by_number, listed, start = {number_of(one): one for one in self.held}, {}, 0
        while True:
            start, spans = self.source.held.erased(start)
            for name, first, end in spans:
                listed.setdefault(name, set()).update(map(by_number.get, range(first, end)))
            if not start:
                return listed

    def give_the_drones_word(self, rng, share):
        for name, readings in self.erased().items():
            assert readings <= self.pages[name]
            if rng.random() < share:
                self.fetched |= readings
                self.source.held.note_fetched([(at, at + 1) for at in map(number_of, readings)], 0)

    def check_notices(self):
        true = {"sealed": self.sealed, "held": self.held, "fetched": self.fetched}
        for reading, state in self.host.notices:
            if some := numbers.range_in(reading):
                named = {one for one in self.accepted | self.held if number_of(one) in some}
                assert named <= true[state] and state != "held"
                self.told[state] |= named & self.told["held"]
            else:
                assert reading in true[state]
                self.told[state].add(reading)
        self.host.notices.clear()

    def check(self):
        """Each reading that the flash lacks has a fate that its sensor has heard."""
        self.flash.ways.clear()
        self.boot()
        self.host.wait(HOUR_S + 60)
        self.check_notices()
        on_flash = {id_of(one): one.is_flagged for one in self.store.readings.stream.entries() if one.record}
        assert self.accepted - on_flash.keys() <= self.sealed | self.told["held"] | self.told["fetched"]
        assert {one for one, is_flagged in on_flash.items() if is_flagged} <= self.sealed

    def seal_all_that_it_claims(self):
        self.seal_pages([name for name, _ in self.source.open_receipts()])
        self.host.wait(HOUR_S)
        self.check_notices()
        assert not (self.source.held_count or list(self.source.open_receipts()))


def test_ranges_are_a_set():
    rng, ranges, plain = random.Random(1), Ranges(), set()
    for _ in range(500):
        start, count, is_in = rng.randrange(60), rng.randrange(1, 7), rng.random() < 0.5
        ranges.put(start, start + count, is_in)
        (plain.update if is_in else plain.difference_update)(range(start, start + count))
        assert {one for one in range(-1, 70) if ranges.has(one)} == plain and ranges.size() == len(plain)
        assert all(one < later for one, later in pairwise(ranges.edges))


def fill(history, rng, pages, share=1.0):
    for _ in range(pages):
        history.offer(40, rng)
        history.hold(rng, share)


def test_held_readings_are_erased_only_for_room_and_seal_all_the_same_after_a_boot():
    history, rng = Waiting(), random.Random(1)
    fill(history, rng, 4)
    assert len(history.host.pending()) == history.source.held_count == 160
    fill(history, rng, 16)
    assert len(history.accepted) == history.source.held_count == 800 > 1.5 * len(history.host.pending())
    history.check()
    assert history.source.held_count == 800 and not history.source.choose(True, 1.0, True)[0]
    assert [name for name, _ in history.source.open_receipts()] == list(history.pages)
    history.seal_pages(list(history.pages)[::2])
    history.host.wait(HOUR_S)
    history.check_notices()
    assert history.told["sealed"] == history.sealed and history.source.held_count == 400
    history.seal_all_that_it_claims()
    assert history.told["sealed"] == history.accepted and not history.host.pending()


def test_the_drone_is_asked_of_just_the_erased_ones_and_those_that_it_has_can_still_seal(monkeypatch):
    monkeypatch.setattr("frostline.mote.store.held._LISTED_MAX", 3)
    history, rng = Waiting(), random.Random(1)
    fill(history, rng, 20)
    history.seal_pages(list(history.pages)[:2])
    erased = history.accepted - history.sealed - set(history.host.pending())
    assert set().union(*history.erased().values()) == erased and len(erased) > 200
    history.give_the_drones_word(rng, 0.5)
    history.host.notices[:] = [one for one in history.host.notices if one[1] != "fetched"]  # the power went
    history.check()
    assert set() < history.told["fetched"] == history.fetched < erased
    assert set().union(*history.erased().values()) == erased - history.fetched
    assert history.source.held_count == 720 - len(history.fetched)
    history.seal_all_that_it_claims()
    assert history.told["sealed"] == history.accepted


def test_readings_that_are_not_held_are_moved_and_still_go_in_rounds():
    history, rng = Waiting(), random.Random(2)
    history.offer(1, rng)
    (first,) = history.accepted
    for _ in range(20):
        history.offer(40, rng)
        chosen = [
            OwnReading(0, one.position) for one in history.store.readings.pending() if id_of(one) != first
        ]
        history.source.note_held(b"1234567", chosen, 1)
    (chosen,), _ = history.source.choose(True, 1.0, True)
    assert id_of(history.store.readings.stream.entry_at(chosen.address)) == first
    assert len(history.accepted) == 801 and history.source.held_count == 800


def test_readings_that_are_not_held_still_go_when_ram_cannot_tell_all_the_held_ones():
    history = Waiting()
    history.offer(200, random.Random(6))
    every = [OwnReading(0, one.position) for one in history.store.readings.pending()]
    for name in b"1234567", b"2345678", b"3456789":  # those that RAM has forgotten are held again
        history.source.note_held(name, every[::2], 1)
    chosen = {one.address for one in history.source.choose(True, 1.0, True)[0]}
    assert chosen >= {one.address for one in every[1::2]}
    history.offer(500, random.Random(7))
    history.source.seal_pages([name for name, _ in history.source.open_receipts()])
    assert not history.source.held_count and len(history.host.pending()) == len(history.accepted) - 100


def test_sealed_readings_go_before_held_ones_and_those_before_fetched_ones():
    history, rng, kinds = Waiting(), random.Random(3), {}
    for kind in "fetched", "held", "sealed":
        before = set(history.accepted)
        kinds[kind] = {history.host.offer(rng.randbytes(64)) for _ in range(96)}  # two whole segments
        new = [
            OwnReading(0, one.position)
            for one in history.store.readings.pending()
            if id_of(one) not in before
        ]
        history.accepted |= kinds[kind]
        if kind == "fetched":
            history.fly()
        elif kind == "held":
            history.source.note_held(b"1234567", new, 1)
        else:
            history.source.seal(new)
    order = []
    with pytest.raises(Refused):
        while True:
            history.host.offer(rng.randbytes(64))
            left = {id_of(one) for one in history.store.readings.stream.entries() if one.record}
            order += [kind for kind, ids in kinds.items() if len(ids & left) < 48 and kind not in order]
    assert order == ["sealed", "held", "fetched"]


def test_a_held_reading_that_seals_in_another_page_needs_no_list():
    history, rng = Waiting(), random.Random(4)
    fill(history, rng, 2)
    history.seal(1, rng)
    for _ in range(2):
        assert not (history.source.held_count or list(history.source.open_receipts()))
        history.boot()


def flip_a_bit_of_a_reading(history):
    tail, flash = next(history.store.readings.pending()).record[-12:], history.flash
    at = flash.read(0, history.host.config.flash_bytes).index(tail)
    flash.program(at, bytes([tail[0] & tail[0] - 1]))
    flash.sync()


def test_a_held_reading_with_a_flipped_bit_is_not_left_pending_once_its_page_has_sealed():
    history, rng = Waiting(), random.Random(4)
    fill(history, rng, 2)
    flip_a_bit_of_a_reading(history)
    assert not all(one.is_sure for one in history.store.readings.pending())
    history.seal_all_that_it_claims()
    assert history.told["sealed"] == history.accepted and not list(history.store.readings.pending())


def test_an_entry_that_is_put_right_but_not_signed_by_its_source_is_not_sealed_by_a_list(monkeypatch):
    """Such an entry may be another reading, whose number the damage has changed."""
    history, rng = Waiting(), random.Random(4)
    fill(history, rng, 2)
    flip_a_bit_of_a_reading(history)
    unsure = {one.position for one in history.store.readings.pending() if not one.is_sure}
    monkeypatch.setattr("frostline.mote.source.is_signed_with", lambda *_: False)
    history.seal_pages(list(history.pages))
    assert unsure and {one.position for one in history.store.readings.pending()} == unsure


def test_no_reading_is_erased_once_its_receipt_is_lost():
    history, rng = Waiting(), random.Random(5)
    fill(history, rng, 4)
    history.flash.spoil(sectors_of(*blocks_of(history.store.pages)), "ones")
    history.offer(600, rng)
    assert len(history.accepted) < 760 and set(history.host.pending()) == history.accepted


def test_a_receipt_tells_apart_two_readings_of_0_2_0_that_have_one_number():
    history = Waiting()
    raws = [sign_reading(history.host.config.own_key, 0, salt, 0, bytes(64)) for salt in (4, 5)]
    first, _ = [OwnReading(0, history.store.add_reading(raw, 0)) for raw in raws]
    history.source.note_held(b"1234567", [first], 1)
    history.source.seal_pages([b"1234567"])
    assert history.host.pending() == [reading_id(raws[1])]


def test_a_boot_takes_no_numbers_that_a_receipt_or_a_pending_reading_has():
    host = MoteHost(rng=random.Random(1))
    first = host.offer()
    again = MoteHost(host.flash, 1.0, rng=random.Random(1))
    assert abs(number_of(again.offer()) - number_of(first)) > 1 << 20


@pytest.mark.long
@pytest.mark.parametrize("motes, k, page_bytes", [(300, 80, 112), (3_000, 800, 104)])
def test_a_busy_source_refuses_nothing_and_misses_no_page_for_720_hours(motes, k, page_bytes):
    """The shares have the sizes of journal/late-seal.md. It takes a reading every seven minutes."""
    host = MoteHost(config=Survey("", motes, k, DEFAULT_PROTOCOL, bytes(32), 720).config_of(0))
    state, source, rng = host.mote.state, host.mote.source, random.Random(1)
    rounds = 720 * HOUR_S // PERIOD_MAX_S
    for number in range(rounds):
        for _ in range(4):
            host.jump(PERIOD_MAX_S / 4)
            host.offer(rng.randbytes(64))
        chosen, name = source.choose(True, 1.0, True)[0], RoundName(number, 1).pack()
        state.pages.add_share(name, [bytes(page_bytes)], False, state.now_s, bound=57)
        source.note_held(name, chosen, 200)
    assert source.held_count == 4 * rounds == host.reboot().mote.source.held_count
    sizes = [
        len(one.record)
        for one in state.store.pages.entries()
        if one.record[:1] and one.record[0] & KIND_BITS == RECEIPT
    ]
    assert len(sizes) >= rounds and sum(sizes) < 3.7 * rounds
    assert state.store.pages.segments[0].number == 0 and state.store.pages.end > 45 * BLOCK_BYTES


def play(seed, has_faults, more=()):
    rng, history = random.Random(seed), Waiting(2 if seed % 4 == 3 else 1)
    steps = ["offer"] * 5 + ["hold"] * 4 + ["list", "seal", "fly", "wait", "boot", *more]
    for _ in range(50):
        if rng.random() < 0.3:
            history.flash.arm(rng.randrange(1, rng.choice([12, 300])), rng)
        try:
            match rng.choice(steps + ["fault", "fault", "pass"] * has_faults):
                case "offer":
                    history.offer(rng.randrange(90), rng)
                case "hold":
                    history.hold(rng, rng.choice([0.3, 0.9, 1, 1]), rng.random() < 0.8)
                case "list":
                    history.seal_pages([name for name in history.pages if rng.random() < 0.3])
                case "seal":
                    history.seal(rng.choice([0.05, 0.2]), rng)
                case "fly":
                    history.flash.cut_power(rng)  # so that the drone's record is whole
                    history.fly()
                case "word":
                    with suppress(OSError):
                        history.give_the_drones_word(rng, 0.7)
                case "wait":
                    history.host.wait(rng.choice([300, HOUR_S]))
                case "boot":
                    history.boot()
                case "fault" if rng.random() < 0.5:
                    draw_a_fault(history, rng)
                case "fault":
                    sectors = sectors_of(*blocks_of(history.store.pages))
                    history.flash.spoil(rng.sample(sectors, len(sectors) // 4), rng.choice(WAYS))
                case "pass":
                    history.flash.ways.clear()
        except PowerCut:
            history.boot()
    history.flash.cut_power(rng)
    history.check()
    history.seal_all_that_it_claims()
    return history


@pytest.mark.long
@pytest.mark.parametrize("seed", range(12))
def test_after_any_power_cuts_every_held_reading_seals_once_and_none_is_lost(seed):
    history = play(seed, False)
    assert history.told["held"] <= history.told["sealed"]
    assert len(pending := history.host.pending()) == len(set(pending))


@pytest.mark.long
@pytest.mark.parametrize("seed", range(12))
def test_no_misread_erases_a_reading_that_is_not_held_or_seals_one(seed):
    play(seed, True)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(20, 24))
def test_nor_does_the_drones_word_of_erased_ones(seed):
    play(seed, seed % 2, ["offer", "hold"] * 9 + ["word"] * 4)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(4))
def test_blocks_of_receipts_that_go_back_or_are_lost_erase_and_seal_nothing_falsely(seed):
    history, rng = Waiting(), random.Random(seed)
    for _ in range(6):
        earlier = history.flash.snapshot()
        fill(history, rng, 3, 0.9)
        blocks, used = list(history.flash.snapshot()), blocks_of(history.store.pages)
        for block in rng.sample(used, min(len(used), 1)):
            blocks[block] = rng.choice([earlier[block], b""])
        history.flash.restore(tuple(blocks))
        if rng.random() < 0.5:
            history.boot()
        history.seal_pages([name for name in history.pages if rng.random() < 0.2])
    history.check()
