"""A mote with thin shares that lacks pages copies its neighbours' shares, which count for no vote."""

from contextlib import suppress
from itertools import count

import pytest

from frostline.drone.decode import decode
from frostline.drone.runs import MoteLog
from frostline.drone.streams import pack_items
from frostline.formats import page_log
from frostline.formats.answer import parse_answer
from frostline.formats.frames import RoundName
from frostline.formats.limits import BLOCK_BYTES, HOUR_S
from frostline.formats.reading import TICK_S
from frostline.formats.survey_file import read_survey
from frostline.mote.store.store import NoRoom, Store
from tests.support.bench import SIX
from tests.support.mote_host import MoteHost
from tests.support.seasons_on_a_desk import started
from tests.support.small_mesh import breaches, play_mesh
from tests.support.store.thin_mote import accepted, files_of, played
from tests.support.stored import SUM, blocks_of, lose, sealed_pages, store_page

pytestmark = pytest.mark.slow

KEYS = {"k": 12, "window_hours": 96}
WIPE = {"at": 8, "kind": "wipe", "motes": [3], "until": 8.1}


def answer_of(run, mote):
    return parse_answer(run.survey, files_of(run)[mote])


def own_pages(run, mote):
    return {held.name for held in answer_of(run, mote).shares if held.sealed}


def held_pages(run, mote):
    """A mote that is no source hears the outcome of a page only with the next wave, which it may miss."""
    return copied_pages(run, mote) | {held.name for held in answer_of(run, mote).shares}


def copied_pages(run, mote):
    return set(map(page_log.name_in, answer_of(run, mote).copies))


@pytest.mark.parametrize(
    "fault",
    [
        WIPE,
        WIPE | {"kind": "rollback", "to": 2},
        WIPE | {"kind": "crash", "at": 3},
        WIPE | {"kind": "partition", "at": 3},
        WIPE | {"kind": "freeze", "at": 3},
    ],
    ids=lambda fault: fault["kind"],
)
def test_a_lone_mote_refills_within_three_hours_and_does_not_count_for_that(tmp_path, fault):
    run = played(tmp_path, **KEYS, hours=11.2, fault=[fault], flight=[{"at": 11.1}])
    assert len(copied_pages(run, 3)) >= 4 and copied_pages(run, 3).isdisjoint(own_pages(run, 3))
    assert own_pages(run, 0) <= held_pages(run, 3)
    assert answer_of(run, 3).current == (fault["kind"] in ("partition", "freeze"))
    assert not any(copied_pages(run, mote) for mote in range(15) if mote != 3)
    assert not breaches(tmp_path)


def test_it_does_so_on_radios_that_sleep(tmp_path):
    radio = {"model": "cc2420", "neighbours": 8, "loss": 0.1}
    run = played(tmp_path, **KEYS, hours=11.2, radio=radio, fault=[WIPE], flight=[{"at": 11.1}])
    assert own_pages(run, 0) <= held_pages(run, 3)


@pytest.mark.long
def test_of_a_longer_window_it_takes_the_newest_two_days(tmp_path):
    wipe = WIPE | {"at": 70, "until": 70.1}
    run = played(tmp_path, **KEYS, loss=0.3, hours=73.2, fault=[wipe], flight=[{"at": 73.1}])
    hours = {page: page_log.tick_in(page) * TICK_S / HOUR_S for page in own_pages(run, 0)}
    assert {page for page, hour in hours.items() if 22 < hour < 70} <= copied_pages(run, 3)
    assert min(hours[page] for page in copied_pages(run, 3)) > 18


def test_a_region_refills_from_its_edge(tmp_path):
    wipe = {"at": 8, "kind": "wipe", "disc": {"x": 0, "y": 0, "fraction": 0.3}, "until": 8.1}
    run = played(tmp_path, **KEYS, motes=64, quorum=14, hours=11.2, fault=[wipe], flight=[{"at": 11.1}])
    wiped = run.scenario.faults[0].motes
    pages = own_pages(run, min(set(range(64)) - set(wiped)))
    assert len(wiped) > 15 and all(pages <= held_pages(run, one) for one in wiped)


def test_a_mote_whose_nearest_neighbours_were_wiped_too_asks_the_others(tmp_path, monkeypatch):
    desk = started(tmp_path, monkeypatch, *SIX, "--motes", 9, motes=range(9))
    reading = desk.seal(8)
    desk.kill(*range(8))
    desk.wipe(*range(8))
    desk.start(*range(8))
    desk.wait(3 * HOUR_S)
    desk.kill(*range(1, 9))
    desk.fly("--trust-clock")
    assert desk.export()[0] == {reading}


def test_a_running_mote_finds_damage_and_refills(tmp_path, monkeypatch):
    desk = started(tmp_path, monkeypatch, *SIX)
    readings = {desk.seal(mote) for mote in (0, 1, 2)}
    host = desk.hosts[5]
    host.flash.erase(host.mote.state.store.pages.segments[0].place)
    desk.wait(3 * HOUR_S)
    desk.kill(*range(5))
    desk.fly("--trust-clock")
    assert desk.export()[0] == readings


@pytest.mark.parametrize("flipped", [0x01, 0xFF])
def test_so_it_does_if_the_damage_is_in_the_middle_of_a_share(tmp_path, monkeypatch, flipped):
    desk = started(tmp_path, monkeypatch, *SIX)
    readings = {desk.awake()[0].offer(bytes([number]) * 64) for number in range(1, 10)} | {desk.seal(0)}
    host = desk.hosts[5]
    stream = host.mote.state.store.pages
    middle = next(one for one in stream.entries() if one.record[0] == page_log.SHARE)
    host.flash.image[stream.segments[0].place * BLOCK_BYTES + middle.position + 20] ^= flipped
    desk.wait(3 * HOUR_S)
    assert any(page_log.is_copy(one.record) for one in host.mote.state.store.copies.entries())
    desk.kill(*range(5))
    desk.fly("--trust-clock")
    assert desk.export()[0] == readings


def test_a_page_that_could_not_seal_is_offered_to_neighbours_once_a_list_has_sealed_it():
    state = (mote := MoteHost().mote).state
    for tick in 1, 2:
        store_page(mote, RoundName(tick, 0), 5, can_seal=False)
    state.pages.note_sealed([name := RoundName(2, 0).pack()])
    (held,) = state.holdings.since(0, is_for_others=True)
    assert held.name == name and len(list(state.holdings.items_of(held))) == held.records == 3


def test_copies_cost_no_share_of_the_window_however_fast_the_clock():
    mote = MoteHost().mote
    state, own = mote.state, [RoundName(tick, 1) for tick in range(20)]
    for name in own:
        store_page(mote, name, 20)
        state.clock.monotonic_s += 2 * mote.config.window_s
        with suppress(NoRoom):
            for tick in range(2_500):
                share = page_log.share_record(RoundName(tick, 0).pack(), SUM, 0)
                state.holdings.add_copy(page_log.copy_record(1, share), state.now_s)
    assert len(state.store.chip.free) == 1 and sealed_pages(mote) == set(own)


@pytest.mark.parametrize("refills", [1, 2])
def test_the_copies_of_the_oldest_pages_go_first_and_that_is_no_damage(refills):
    state, each = MoteHost().mote.state, 1_800 // refills
    store = state.store
    for first in range(0, 1_800, each):
        for tick in reversed(range(first, first + each)):
            share = page_log.share_record(RoundName(tick, 0).pack(), SUM, 0)
            state.holdings.add_copy(page_log.copy_record(1, share), state.now_s)
    assert not state.holdings.watch.scrub(0)
    while len(store.copies.segments) > 10:
        store.add_to_pages(bytes(200), state.now_s)
    ticks = {page_log.tick_in(page_log.name_in(one.record)) for one in store.copies.entries() if one.record}
    assert ticks >= set(range(1_520, 1_800)) and not state.holdings.watch.scrub(0)
    assert not store.chip.is_damaged and not Store(store.chip._flash, store.room, print).chip.is_damaged


@pytest.mark.parametrize(("tick", "goes_first"), [(1, True), (10_000, False)])
def test_a_new_copy_in_an_old_segment_outlasts_pages_from_before_the_window(tick, goes_first):
    mote = MoteHost().mote
    state, pages = mote.state, count(2)

    def copy(tick):
        share = page_log.share_record(RoundName(tick, 0).pack(), SUM, 0)
        state.holdings.add_copy(page_log.copy_record(1, share), state.now_s)

    def store_pages_until(is_done):
        while not is_done():
            state.clock.monotonic_s += HOUR_S
            state.store.note_fresh(mote.config.readings_per_hour, state.now_s)
            store_page(mote, RoundName(next(pages), 1), 20)

    copy(0)
    store_pages_until(lambda: len(state.store.chip.free) == 1)
    copy(tick)
    store_pages_until(lambda: state.store.pages.segments[0].number > 2)
    assert bool(state.store.copies.segments) != goes_first


def test_a_visit_dates_a_loss_that_took_the_last_visit_too():
    host = MoteHost()
    pages, stream = host.mote.state.pages, host.mote.state.store.pages
    pages.note_visit(100, host.mote.state.now_s)
    lose(host.flash, blocks_of(stream))
    pages.note_visit(200, host.mote.state.now_s)
    items = pack_items((one.record, one.marks) for one in pages.entries(0))
    assert MoteLog.of(items, 300).runs[-1].since_s == 200


def test_copies_alone_give_readings_and_no_verdict(tmp_path):
    """With a quorum of three, one mote's share is all of a batch."""
    keys = KEYS | {"motes": 6, "neighbours": 5, "quorum": 3, "k": 6}
    run = played(tmp_path, **keys, hours=11.2, fault=[WIPE], flight=[{"at": 11.1}])
    decoded = decode(run.survey, [files_of(run)[3]])
    assert accepted(run, 6).items() <= {one.reading: one.payload for one in decoded.readings}.items()
    assert "complete" not in {hour.verdict for hour in decoded.hours} and not decoded.suspects


def test_a_real_flight_brings_them_home_too(tmp_path, monkeypatch):
    desk = started(tmp_path, monkeypatch, *SIX, "--protocol", "guided")
    readings = {desk.seal(mote) for mote in (0, 1, 2)}
    desk.kill(5)
    desk.wipe(5)
    desk.start(5)
    desk.wait(HOUR_S)
    desk.kill(*range(5))
    desk.fly("--trust-clock")
    assert desk.export()[0] == readings and desk.verdicts() == {"unconfirmed"}


def test_a_mote_that_is_wiped_after_a_list_has_sealed_a_backlog_refills_that_too(tmp_path):
    slide = {"at": 1.2, "kind": "destroy", "motes": list(range(18, 30))}
    site = {"motes": 30, "k": 24, "quorum": 10, "holders": 4, "neighbours": 12}
    faults, flights = [slide, WIPE | {"at": 5, "until": 5.1}], [{"at": 3.5}, {"at": 8.3}]
    play_mesh(tmp_path, **site, hours=8.4, fault=faults, flight=flights)
    answer = parse_answer(read_survey(tmp_path / "survey.toml"), (tmp_path / "flights/1/3.bin").read_bytes())
    hours = [page_log.tick_in(page_log.name_in(one)) * TICK_S / HOUR_S for one in answer.copies]
    assert sum(1.3 < hour < 3.4 for hour in hours) >= 3 and not breaches(tmp_path)
