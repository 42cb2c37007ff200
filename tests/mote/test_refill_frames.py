"""A refill, on one mote whose peers are played by hand."""

from dataclasses import replace

import pytest

from frostline.formats.frames import (
    HELLO_REPAIRED,
    Copy,
    CopyRequest,
    Hello,
    NoCopy,
    RoundName,
)
from frostline.formats.hops import FRAGMENTS_MAX, Fragment
from frostline.formats.limits import FRAMES_PER_HOUR
from frostline.formats.page_log import COPY
from frostline.formats.reading import TICK_S
from frostline.formats.survey import Survey
from frostline.mote.link.mac import Parcel
from tests.support.known import known_bug, promised
from tests.support.mote.refill_frames import ENTRY, PEERS, give, repairing
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import (
    wait_for,
)
from tests.support.small_mesh import SURVEY, fail
from tests.support.stored import pages_on, store_page

pytestmark = pytest.mark.slow


def has_nothing(host: MoteHost) -> None:
    request = host.said(CopyRequest)[-1]
    host.hear(request.to, NoCopy(0, request.tag, 0, 50, 0, 0))


def offer_a_page(host: MoteHost) -> list[Copy]:
    """The pieces with which a peer that has it answers the last request."""
    request = host.said(CopyRequest)[-1]
    peer = MoteHost(config=SURVEY.config_of(request.to))
    store_page(peer.mote, ENTRY, 4)
    peer.hear(0, request)
    return peer.said(Copy)


def test_a_flash_error_is_counted_and_only_puts_a_refill_off() -> None:
    host = repairing()
    copies = offer_a_page(host)
    program, host.flash.program = host.flash.program, fail
    give(host, copies)
    assert host.mote.telemetry.counters["FlashFailed"]
    host.flash.program = program
    host.sent.clear()
    wait_for(host, lambda: host.said(CopyRequest))
    give(host, offer_a_page(host))
    assert pages_on(host.mote) == {ENTRY}


def test_two_peers_that_lack_the_same_do_not_hide_a_batch() -> None:
    host = repairing()
    has_nothing(host)
    has_nothing(host)
    give(host, offer_a_page(host))
    assert pages_on(host.mote) == {ENTRY}


def refill_among(
    own: list[RoundName], theirs: list[RoundName], at_s: int = 0, survey: Survey = SURVEY
) -> tuple[MoteHost, MoteHost]:
    """A mote that has rebooted and refilled, and one of its peers."""
    host, *peers = (MoteHost(None, at_s, survey.config_of(mote)) for mote in (0, *PEERS))
    for one in host, *peers:
        for name in own if one is host else theirs:
            store_page(one.mote, name)
    host, answered = host.reboot(), 0
    host.sent.clear()
    while not host.mote.telemetry.counters.get("RepairEnded"):
        for peer in PEERS:
            host.hear(peer, Hello(0, 0, ()))
        host.wait(1)
        while len(requests := host.said(CopyRequest)) > answered:
            request, answered = requests[answered], answered + 1
            giver = peers[request.to - 1]
            giver.sent.clear()
            giver.hear(0, request)
            for answer in giver.said(Copy) + giver.said(NoCopy):
                host.hear(request.to, answer)
    return host, peers[0]


TWO_DAYS = [RoundName(60 * number, number * 0x9E3779B1 % (1 << 32)) for number in range(144)]


def test_a_mote_that_has_rebooted_refills_though_a_relay_may_need_its_whole_budget() -> None:
    """At this rate, half of what a relay needs in an hour is more than a mote may send."""
    survey = replace(SURVEY, deployed=3_000, readings_per_hour=3_700, chosen_quorum=920)
    host, _ = refill_among([], TWO_DAYS[:3], survey=survey)
    assert host.mote.radio.budget.backbone_frames > 2 * FRAMES_PER_HOUR
    assert pages_on(host.mote, [COPY]) == set(TWO_DAYS[:3])


def test_a_mote_that_lacks_nothing_asks_each_peer_once() -> None:
    host, _ = refill_among(TWO_DAYS, TWO_DAYS)
    assert len(host.said(CopyRequest)) == len(PEERS) and not pages_on(host.mote, [COPY])


@pytest.mark.parametrize(
    "lacking", [[0], [143], [40, 103, 104], range(20, 120), range(0, 144, 2), range(144)]
)
def test_it_copies_just_what_it_lacks_and_then_has_its_peers_room(lacking) -> None:
    lost = {TWO_DAYS[number] for number in lacking}
    host, peer = refill_among([name for name in TWO_DAYS if name not in lost], TWO_DAYS)
    store = host.mote.state.store
    assert pages_on(host.mote, [COPY]) == lost and len(list(store.copies.entries())) == len(lost) + 1
    assert store.spare_bytes() >= peer.mote.state.store.spare_bytes()


def test_a_retry_asks_from_the_first_piece_that_is_missing() -> None:
    host = repairing()
    copies = offer_a_page(host)
    give(host, copies[:2] + copies[3:])
    wait_for(host, lambda: len(host.said(CopyRequest)) > 1)
    assert host.said(CopyRequest)[-1].piece == 2


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_a_neighbours_gain_is_news_only_to_a_mote_that_may_have_missed_something(
    host: MoteHost, has_rebooted: bool
) -> None:
    host = host.reboot() if has_rebooted else host
    host.mote._refill._timers.cancel(host.mote._refill._begin)
    host.hear(1, Hello(HELLO_REPAIRED, 0, ()))
    host.wait(120)
    assert bool(host.said(CopyRequest)) == has_rebooted


def test_copies_do_not_keep_a_rounds_cars_from_a_sleeping_radio() -> None:
    layer = MoteHost(config=replace(SURVEY.config_of(0), link_layer="csl")).mote.radio.layer
    waiting = layer.waiting
    layer.post = lambda parcel, to: waiting.add(to, parcel)  # as if both were its peers
    for number in range(200):
        layer.send(bytes([8, number]), Copy, [1])
    parcel = Parcel(b"offer", Fragment)
    parcel.cars = [b"car"] * FRAGMENTS_MAX
    waiting.add(2, parcel)
    assert [len(one.cars) for one in waiting.queue_for(2).parcels] == [FRAGMENTS_MAX]


@pytest.mark.parametrize("has_the_others", [False, True])
def test_a_page_that_a_slow_clock_has_named_is_copied_too_and_only_once(has_the_others: bool) -> None:
    slow, others = RoundName(5, 5), [one._replace(start_tick=one.start_tick + 50_000) for one in TWO_DAYS]
    theirs = [RoundName(9, 9), *others[:70], slow, *others[70:]]
    host, _ = refill_among(others * has_the_others, theirs, TICK_S * others[-1].start_tick)
    assert pages_on(host.mote) == {slow, *others}
    assert sum(slow.pack() in one.record for one in host.mote.state.store.copies.entries()) == 1


def test_a_peer_keeps_frames_to_relay_a_backlog() -> None:
    request = repairing().said(CopyRequest)[-1]
    peer = MoteHost(config=SURVEY.config_of(request.to))
    store_page(peer.mote, ENTRY, 8)
    while not peer.said(NoCopy):
        peer.hear(0, request)
        peer.wait(5)
    assert 450 < peer.mote.radio.budget.bulk_left() <= 500


@pytest.mark.parametrize("news", [0, pytest.param(HELLO_REPAIRED, marks=known_bug("S74"))])
def test_a_mote_that_boots_with_no_frames_left_asks_for_copies_once_it_has_some(news: int) -> None:
    """For its first quarter of an hour, its neighbours may tell of their own refills."""
    host = MoteHost().reboot()
    host.mote.radio.budget.charge(FRAMES_PER_HOUR)
    for minute in range(0, 180, 3):
        for peer in PEERS:
            host.hear(peer, Hello(news * (minute < 15), 0, ()))
        host.wait(180)
    with promised():
        assert host.said(CopyRequest)
