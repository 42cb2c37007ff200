"""A refill, on one mote whose peers are played by hand."""

from dataclasses import replace

import pytest

from frostline.formats.frames import (
    CODED,
    HELLO_REPAIRED,
    REPEATED,
    Coded,
    Copy,
    CopyRequest,
    Hello,
    RoundName,
    Summary,
    SummaryRequest,
)
from frostline.mote.link_layers.csl.outbox import RELAYED_FRAMES_MAX
from frostline.testbed.flash import MemoryFlash
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import wait_for
from tests.support.small_mesh import SURVEY, FailingFlash, fail
from tests.support.stored import pages_on, store_page

PEERS = 1, 2, 3
ENTRY = RoundName(1, 0)


def repairing() -> MoteHost:
    """A wiped mote that has just sent its first request."""
    host = MoteHost(FailingFlash(MemoryFlash(), "erase"))
    while not host.said(SummaryRequest):
        for peer in PEERS:
            host.hear(peer, Hello(0, 0, ()))
        host.wait(2)
    return host


def answer(host: MoteHost, entries: tuple[int, ...] = (), older: int = 0) -> None:
    request = host.said(SummaryRequest)[-1]
    host.hear(request.to, Summary(0, 0, 0, request.before_tick, older, entries=entries))


def offer_a_page(host: MoteHost) -> list[Copy]:
    """The peer lists it. Return the pieces for which the mote then asks."""
    answer(host, ENTRY)
    wait_for(host, lambda: host.said(CopyRequest))
    request = host.said(CopyRequest)[-1]
    peer = MoteHost(config=SURVEY.config_of(request.to))
    store_page(peer.mote, ENTRY, 4)
    peer.hear(0, request)
    return peer.said(Copy)


def give(host: MoteHost, copies: list[Copy]) -> None:
    for copy in copies:
        host.hear(host.said(CopyRequest)[-1].to, copy)


def test_a_flash_error_is_counted_and_only_puts_a_refill_off() -> None:
    host = repairing()
    copies = offer_a_page(host)
    program, host.flash.program = host.flash.program, fail
    give(host, copies)
    assert host.mote.telemetry.counters["FlashFailed"]
    host.flash.program = program
    host.sent.clear()
    wait_for(host, lambda: host.said(SummaryRequest))
    give(host, offer_a_page(host))
    assert pages_on(host.mote) == {ENTRY}


def test_two_peers_that_lack_the_same_do_not_hide_a_batch() -> None:
    host = repairing()
    for entries in (), (), ENTRY:
        answer(host, entries)
        host.wait(9)
    assert host.said(CopyRequest)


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
    assert bool(host.said(SummaryRequest)) == has_rebooted


def test_copies_do_not_keep_a_rounds_relayed_codewords_from_a_sleeping_radio() -> None:
    layer = MoteHost(config=replace(SURVEY.config_of(0), link_layer="csl")).mote.radio.layer
    layer.mac.send = lambda parcel, to: layer.mac.outbox.add(to, parcel)  # as if both were its peers
    for number in range(RELAYED_FRAMES_MAX):
        layer.send(bytes([8, number]), Copy, [1])
    layer.send(bytes([CODED | REPEATED]), Coded, [2])
    assert [parcel.kind for parcel in layer.mac.outbox.queue_for(2).train] == [Coded]
