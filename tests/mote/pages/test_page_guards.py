"""Histories that the round of trees was held to, and that can happen in a wave too."""

from random import Random

import pytest

from frostline.coding.primitives import crc32
from frostline.drone.runs import MoteLog
from frostline.formats import hops
from frostline.formats.cargo import CARGO_BYTES, first_within
from frostline.formats.census import GROUPS_MAX, REPORTED_MAX, Census
from frostline.formats.frames import Hello
from frostline.formats.limits import HOUR_S
from frostline.formats.marks import HERE
from frostline.formats.survey import FRAMES_PER_HOUR
from frostline.formats.waves import SUMS, Links, Offer, Outcome, Report, Wave
from frostline.mote.events import RoundDecided
from frostline.mote.pages import branch, child
from frostline.mote.pages.cars import cars_of
from frostline.mote.pages.courier import AWAKE_S
from frostline.mote.pages.page import Page
from frostline.mote.pages.stakes import number_of
from frostline.sim.faults import Destroy
from tests.support.in_step import SamplingPeriods
from tests.support.mote.aimed import Watch
from tests.support.ram_tables import assert_small_tables_are_small
from tests.support.scripted_round import (
    CHILD,
    PARENT,
    changed,
    has_voted,
    joined,
    offer_for,
    report_for,
    sealing,
    serve,
    tell,
    told,
    wait_for,
    wave,
)
from tests.support.small_mesh import SURVEY, breaches, fail, small_mesh
from tests.support.stages import GATHERING, SERVING, VOTED, branch_of, is_owner, stage_of


def test_a_hop_with_any_bit_flipped_is_not_opened():
    frame = hops.Hop(Outcome, [1, 2, 3, 4], 1, b"\0" + sealing().pack(), 1).pack(SURVEY.mesh_key)
    flips = [(int.from_bytes(frame) ^ 1 << bit).to_bytes(len(frame)) for bit in range(8 * len(frame))]
    assert hops.open_hop(SURVEY.mesh_key, 2, 3, frame)
    assert not any(hops.is_hop(one) and hops.open_hop(SURVEY.mesh_key, 2, 3, one) for one in flips)


@pytest.mark.parametrize("item_bytes", [16, 32, CARGO_BYTES])
def test_the_longest_report_and_the_longest_offer_fit_a_train(item_bytes):
    report = changed(report_for(wave(), 1 << 14, [1], HERE), sums=[1 << 30] * SUMS, candidates=[1 << 30] * 3)
    report.life, report.groups = branch._LIVES - 1, [(1 << 48, 65_535)] * REPORTED_MAX
    census = Census(65_535, report.groups[: GROUPS_MAX + 1])
    unlike = [bytes([number]) * item_bytes for number in range(256)]
    report.parts, report.cargo = bytes(branch._PARTS_BYTES_MAX), first_within(unlike, branch._CARGO_BYTES_MAX)
    offer = offer_for(joined(), heirs=[65_535] * 3, before=[bytes(7)] * 2, census=census, twins=[65_535] * 3)
    for message in report, changed(offer, data=bytes(child._DATA_BYTES_MAX)):
        assert len(message.pack()) <= hops.FRAGMENTS_MAX * hops.FRAGMENT_BYTES


@pytest.mark.parametrize("is_cut_short", [False, True])
def test_a_share_whose_second_record_fails_is_no_vote_and_backs_nobody(host, monkeypatch, is_cut_short):
    pages, shares_in = host.mote.state.pages, Page.shares_in

    def add_one(*arguments, add=pages._add):
        pages._add = fail if is_cut_short else add
        return add(*arguments)

    monkeypatch.setattr(Page, "shares_in", lambda *given: 2 * shares_in(*given))
    pages._add = add_one
    serve(joined(host))
    del pages._add
    assert pages.recent and has_voted(host) != is_cut_short
    assert any(run.pages for run in MoteLog.of(host.visit().page_items, 0).runs) != is_cut_short


def test_a_pages_name_reaches_back_over_the_hours_for_which_a_source_was_down(host):
    host.offer()
    host = host.reboot(down_s=5 * HOUR_S)
    wait_for(host, lambda: branch_of(host.mote))
    tell(host, CHILD, report_for(branch_of(host.mote).wave, 2, range(1, 64), HERE))
    wait_for(host, lambda: told(host, Offer))
    assert told(host, Offer)[0].terms.max_age_hours == 6


def test_reports_that_nobody_answers_leave_most_of_the_budget(host):
    joined(host).wait(20 * 60)
    assert told(host, Report) and host.mote.radio.budget.spent() < FRAMES_PER_HOUR / 4


def test_nor_does_a_second_dead_parent_cost_more_than_the_first(host):
    joined(host).wait(10 * 60)
    first = host.mote.radio.budget.spent()
    tell(host, PARENT + 10, changed(wave(), turn=branch_of(host.mote).wave.turn + 1))
    assert branch_of(host.mote).parent == PARENT + 10
    host.wait(10 * 60)
    assert host.mote.radio.budget.spent() < 2.1 * first < FRAMES_PER_HOUR / 3


@pytest.mark.parametrize(("spent", "helps"), [(900, True), (1_200, False)])
def test_a_helper_keeps_the_last_of_its_frames_for_itself(host, spent, helps):
    raw, way, key = offer_for(joined()).pack() + bytes(500), [PARENT, 0, CHILD], SURVEY.mesh_key
    host.hear(CHILD, Hello(0, 0, ()))
    for _ in range(spent):
        host.mote.radio.budget.charge()
    cars = cars_of(raw, 0, hops.FRAGMENT_BYTES, crc32(raw) & 0xFF, -1)
    opening = hops.Hop(Offer, way, 0, bytes([len(cars)]) + hops.digest_of(key, raw) + cars[0][1:2])
    for hop in *(hops.Hop(hops.Fragment, way, 0, car) for car in cars), opening:
        host.call("receive_frame", PARENT, hop.pack(key))
    assert any(one.helpers for one in host.mote.rounds._courier.transfers) == helps


@pytest.mark.long
@pytest.mark.parametrize("stage", [GATHERING, SERVING, VOTED])
def test_a_page_outlives_a_relay_on_the_bare_link(tmp_path, stage):
    def is_ripe(core):
        return stage_of(core) == stage and not is_owner(core) and branch_of(core).motes() > 30

    watch = Watch(tmp_path, "ideal", neighbours=12, motes=200, k=54, hours=2.5)
    watch.wait(0.3 * HOUR_S)
    [relay, *_] = watch.until(lambda: list(filter(is_ripe, watch.cores.values())), step_s=0.1)
    struck = number_of(branch_of(relay).wave.name)
    watch.strike(Destroy, [relay.config.mote])
    watch.wait(0.4 * HOUR_S)
    watch.fly()
    watch.finish(0.01)
    decided = next(event for _, _, event in watch.events(RoundDecided) if event.round == struck)
    assert decided.sealed == decided.batches > 0
    assert not breaches(tmp_path)


@pytest.mark.long
def test_branches_beyond_detours_listen_when_the_next_turn_begins(tmp_path):
    fade = {"at": 0.5, "until": 5, "kind": "fade", "chance": 0.2, "minutes": 10}
    radio, periods = {"neighbours": 8, "loss": 0.1, "model": "cc2420"}, SamplingPeriods()
    simulator = small_mesh(tmp_path, factory=periods.mote, radio=radio, hours=5, fault=[fade])
    by_detour, listened = {}, []  # the turn whose terms each has had so
    for seconds in range(3_600, 5 * 3_600):
        simulator.run_until(seconds / 3_600)
        branches = {mote: branch_of(core) for mote, core in simulator.mesh.cores.items() if branch_of(core)}
        newest = max(one.wave.turn for one in branches.values())
        for mote, one in branches.items():
            if one.wave.turn == newest and one.terms and one._courier.scouts.helper_for(one.parent):
                by_detour[mote] = newest
            elif by_detour.get(mote, newest) < newest:
                del by_detour[mote]
                listened.append(periods[mote] < AWAKE_S)
    assert listened and all(listened), (sum(listened), len(listened))


@pytest.mark.parametrize("seed", range(4))
def test_a_share_of_a_page_that_cannot_seal_outlasts_a_power_cut_at_once(host, seed):
    offer = offer_for(joined(host))
    offer.terms.forecast = changed(offer.terms.forecast.copy(), can_seal=0)
    tell(host, PARENT, offer)
    host.flash.cut_power(Random(seed))
    assert [held.name for held in host.reboot().pull().shares] == [wave().name]


@pytest.mark.parametrize("is_overtaken", [False, True])
def test_a_page_that_a_later_one_has_overtaken_is_not_stored(host, is_overtaken):
    first, second = wave(7).name, wave(8).name
    offers = [offer_for(joined(host)), offer_for(joined(host, nonce=8), before=[first])]
    for offer in reversed(offers) if is_overtaken else offers:
        tell(host, PARENT, offer)
    assert host.mote.state.pages.recent == [first, second][is_overtaken:]


@pytest.mark.parametrize("is_late", [False, True])
def test_a_relay_echoes_only_a_child_that_it_had_heard_before_the_close(host, is_late):
    report = report_for(branch_of(joined(host).mote).wave, 2, [CHILD], HERE)
    if not is_late:
        tell(host, CHILD, report)
    offer = offer_for(host)
    tell(host, CHILD, report)
    tell(host, PARENT, offer)
    wait_for(host, lambda: told(host, Offer))
    assert bool(told(host, Offer)[0].echo) != is_late


@pytest.mark.parametrize("kind", [Links, Wave, Offer])
def test_a_crowd_of_strangers_that_all_want_an_answer_overfills_no_table(host, kind):
    question = {Links: Links(1, {}), Wave: wave(1), Offer: offer_for(joined(host))}[kind]
    for stranger in range(100, 300):
        tell(host, stranger, question)
    assert_small_tables_are_small(host.mote)


@pytest.mark.parametrize(("turn", "delay_s"), [(-5, 0), (5, -50)])
def test_an_absurd_hint_does_not_stop_the_mote_as_it_starts_a_turn(host, turn, delay_s):
    host.mote.rounds._timetable.resume((turn, host.mote.rounds._mote.now_s() + 100, delay_s))
    wait_for(host, lambda: host.hear(CHILD, Hello(0, 0, ())) or told(host, Wave))
    assert told(host, Wave)[0].turn == max(turn, 0) + 1
