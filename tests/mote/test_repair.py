"""A repair's states, on one mote whose peers are played by hand."""

from dataclasses import replace
from zlib import crc32

import pytest

from frostline.formats.batch import BatchName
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
    SummaryEntry,
    SummaryRequest,
)
from frostline.mote.events import RepairEnded
from frostline.mote.link_layers.csl.outbox import RELAYED_FRAMES_MAX
from frostline.testbed.flash import MemoryFlash
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import wait_for
from tests.support.small_mesh import SURVEY, FailingFlash, fail

PEERS = 1, 2, 3
ENTRY = SummaryEntry(1, 0, 0, 0, sealed=1, held=1)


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


def hold(host: MoteHost, tick: int) -> None:
    assert host.mote.store.add_codeword(BatchName(tick, 0, 0, 0), host.mote.clock.timestamp(), bytes(50))


def test_a_flash_error_is_counted_and_does_not_stop_a_repair() -> None:
    host = repairing()
    hold(host, 1)
    host.flash.program = fail
    for _ in PEERS:
        answer(host, ENTRY)
    assert host.mote.telemetry.counters["FlashFailed"]
    assert RepairEnded(copies=0, will_retry=False) in host.mote.events


def test_two_peers_that_lack_the_same_do_not_hide_a_batch() -> None:
    host = repairing()
    answer(host)
    answer(host)
    answer(host, ENTRY)
    assert host.said(CopyRequest)


@pytest.mark.parametrize(("peer_also_holds", "pages"), [((1,), 1), ((1, 2), 2)])
def test_older_rounds_are_listed_only_if_they_differ(peer_also_holds: tuple[int, ...], pages: int) -> None:
    host = repairing()
    peer = MoteHost(config=SURVEY.config_of(1))
    for mote, ticks in (host, (1, *range(3, 20))), (peer, (*peer_also_holds, *range(3, 20))):
        for tick in ticks:
            hold(mote, tick)
            mote.mote.store.set_outcome(RoundName(tick, 0), 1)
    while not host.said(CopyRequest) and not host.mote.telemetry.counters.get("RepairEnded"):
        request = host.said(SummaryRequest)[-1]
        peer.hear(0, request._replace(to=1))
        host.hear(request.to, peer.said(Summary)[-1])
    assert len({request.before_tick for request in host.said(SummaryRequest)}) == pages
    assert bool(host.said(CopyRequest)) == (pages == 2)


def give(host: MoteHost, number: int, *halves: int) -> None:
    request, row = host.said(CopyRequest)[-1], bytes(range(50))
    for half in halves:
        host.hear(request.to, Copy(request.nonce, number, crc32(row), half, row[25 * half :][:25]))


def test_a_retry_asks_only_for_missing_halves_and_for_further_batches() -> None:
    host = repairing()
    answer(host, ENTRY._replace(sealed=0xFFF, held=0xFFF))
    give(host, 0, 0, 1)
    give(host, 1, 0)
    give(host, 2, 1)
    wait_for(host, lambda: len(host.said(CopyRequest)) > 1)
    request = host.said(CopyRequest)[-1]
    assert (request.firsts, request.seconds) == (0b111_1111_1100, 0b111_1111_1010)
    peer = MoteHost(config=SURVEY.config_of(request.to))
    for number in range(3):
        assert peer.mote.store.add_codeword(BatchName(1, 0, number, 0), 1, bytes(50))
    peer.hear(0, request)
    assert [(copy.number, copy.half) for copy in peer.said(Copy)] == [(1, 1), (2, 0)]


def test_the_next_peer_goes_on_where_copies_ended_and_lists_the_newest_rounds_later() -> None:
    host = repairing()
    answer(host, ENTRY._replace(start_tick=9), older=1)
    give(host, 0, 0, 1)
    wait_for(host, lambda: len(host.said(SummaryRequest)) > 1)
    first, second = host.said(SummaryRequest)
    assert second.to != first.to and second.before_tick == 9
    for _ in range(3):
        answer(host)
    assert first._replace(to=second.to) in host.said(SummaryRequest)


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_a_neighbours_gain_is_news_only_to_a_mote_that_may_have_missed_something(
    host: MoteHost, has_rebooted: bool
) -> None:
    host = host.reboot() if has_rebooted else host
    host.mote.repair._timers.cancel(host.mote.repair._begin)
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
